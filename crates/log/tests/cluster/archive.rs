//! Archives of a log that runs.

use std::{
    fs,
    path::{Path, PathBuf},
};

use blindnotary_log::{Replica, ReplicaConfig};
use blindnotary_log_tools::{
    Archive, ArchiveError, Archived, Archiver, Audit, AuditError, LostSource, Share, Source, Whereabouts,
    audit_with, describe, fetch_for_restore, fetch_to_join,
};
use blindnotary_trust::{Entry, Scope, SessionId};
use testbed::{copy_folder, list_folder};

use crate::{
    harness::{Cluster, deadline, until},
    restore::restore,
};

const SEGMENT: u64 = 1 << 16;

/// The folder from which [`restore`] takes seat 0's copy.
fn place(cluster: &Cluster) -> PathBuf {
    cluster.path("backup-0")
}

fn archiver(cluster: &Cluster) -> Archiver {
    Archiver::new(place(cluster).to_str().unwrap(), cluster.root.key()).unwrap()
}

fn reader(cluster: &Cluster) -> Archive {
    Archive::new(place(cluster).to_str().unwrap(), cluster.root.key()).unwrap()
}

/// One step of a new archiver, on the word of one seat.
async fn take(cluster: &Cluster, seat: usize) -> Result<Archived, ArchiveError> {
    archiver(cluster).step(&[Source::named(cluster.reader(seat))]).await
}

async fn stored_size(cluster: &Cluster) -> u64 {
    reader(cluster).latest().await.unwrap().unwrap().checkpoint.size
}

/// The objects in one of the archive's folders, in order.
fn objects(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let folder = place(cluster).join(folder);
    list_folder(&folder).unwrap().iter().map(|name| folder.join(name)).collect()
}

fn contents(folder: &Path) -> Vec<(PathBuf, Option<Vec<u8>>)> {
    list_folder(folder)
        .unwrap()
        .into_iter()
        .map(|name| (name.clone(), fs::read(folder.join(name)).ok()))
        .collect()
}

/// A host with seat 0's key and an empty data folder, on which no replica runs.
fn vault(cluster: &Cluster, name: &str) -> ReplicaConfig {
    let mut config = cluster.nodes[0].config.clone();
    config.data_dir = cluster.path(name);
    config
}

/// A log of one seat that begins with this many full segments.
async fn long_log(segments: u64) -> Cluster {
    let mut cluster = Cluster::enroll(1).await;
    let (config, node) = (&cluster.nodes[0].config, cluster.nodes[0].credentials.certificate().node_id());
    let commitment = |time_ms| Entry::Commitment { session: SessionId::mint(time_ms, node), digest: [1; 32] };
    blindnotary_log::create(config).unwrap();
    let size = segments * SEGMENT;
    blindnotary_log_tools::fill(config, size, size, |range| range.map(commitment).collect()).await.unwrap();
    cluster.boot(0);
    cluster.notary().await.issue(1).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_takes_only_what_is_new_and_restores_the_log_in_any_epoch() {
    let mut cluster = Cluster::start(3).await;
    // The voters are then no longer the founders.
    cluster.wipe(2);
    cluster.boot(2);
    let mut issued = Vec::new();
    for epoch in 0..2 {
        let (notary, revoked) = (cluster.notary().await, cluster.notary().await);
        let notary = notary.in_touch().await;
        let follower = cluster.seats().await[1];
        let (more, busy) = tokio::join!(notary.issue(20), take(&cluster, follower));
        assert_eq!(busy.unwrap().epoch, epoch);
        issued.extend(more);
        cluster.verify(&issued).await;
        let before = take(&cluster, 0).await.unwrap();

        let revocation = cluster.root.revoke(revoked.credentials.certificate(), Scope::Retired);
        notary.log.append(&Entry::Revocation(revocation.into()), deadline()).await.unwrap();
        issued.extend(notary.issue(2).await);
        cluster.verify(&issued).await;
        let after = take(&cluster, 1).await.unwrap();
        assert_eq!((after.copied, after.checkpoint.size), (5, before.checkpoint.size + 5));
        assert_eq!(take(&cluster, 2).await.unwrap().copied, 0);

        restore(&mut cluster, 0, 0..3).await;
        issued.extend(notary.in_touch().await.issue(1).await);
        cluster.verify(&issued).await;
        assert_eq!(cluster.reader(0).status().await.unwrap().revocations.len(), epoch as usize + 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_log_shares_the_segments_and_leaves_the_lost_history_to_be_recovered() {
    let mut cluster = long_log(3).await;
    let first = take(&cluster, 0).await.unwrap();
    assert_eq!(
        (first.copied, first.checkpoint),
        (3 * SEGMENT + 3, cluster.reader(0).heads().await.unwrap().0)
    );
    let (early, later) = (cluster.path("early"), cluster.path("later"));
    copy_folder(&place(&cluster), &early).unwrap();
    let lost = cluster.notary().await.issue(2).await;
    take(&cluster, 0).await.unwrap();
    let tail = contents(&place(&cluster).join("tails/founded"));

    copy_folder(&place(&cluster), &later).unwrap();
    copy_folder(&early, &place(&cluster)).unwrap();
    restore(&mut cluster, 0, 0..1).await;
    copy_folder(&later, &place(&cluster)).unwrap();
    cluster.notary().await.in_touch().await.issue(1).await;
    let restored = take(&cluster, 0).await.unwrap();
    assert_eq!((restored.epoch, restored.copied), (1, restored.checkpoint.size - 3 * SEGMENT));
    assert_eq!(objects(&cluster, "segments").len(), 3);
    assert_eq!(contents(&place(&cluster).join("tails/founded")), tail);

    let archive = reader(&cluster);
    assert_eq!(archive.latest().await.unwrap().unwrap().checkpoint, restored.checkpoint);
    for range in [SEGMENT - 2..SEGMENT, 3 * SEGMENT + 1..restored.checkpoint.size] {
        let live = cluster.reader(0).entries(range.start, range.end).await.unwrap();
        assert_eq!(archive.entries(range.start, range.end).await.unwrap(), live);
    }
    let sources = LostSource::open_all(&place(&cluster), cluster.root.key(), &cluster.reader(0)).await;
    let [Ok(mut source)] = <[_; 1]>::try_from(sources).ok().unwrap() else { panic!("it doesn't open") };
    let found = source.next().await.unwrap().unwrap();
    let attested = found.entries.iter().filter(|it| it.signed.is_some()).map(|it| it.session);
    assert!(found.is_confirmed && attested.count() == lost.len());
    assert!(source.next().await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_segment_leaves_those_before_it_to_restore_and_is_stored_again() {
    let cluster = long_log(3).await;
    let (archiver, sources) = (archiver(&cluster), [Source::from(cluster.reader(0))]);
    let whole = archiver.step(&sources).await.unwrap().checkpoint;
    let stored = contents(&place(&cluster).join("segments"));
    let harms: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, &fs::read(file).unwrap()[..100]).unwrap(),
        |file| {
            let mut bytes = fs::read(file).unwrap();
            bytes[50] ^= 1;
            fs::write(file, bytes).unwrap();
        },
    ];
    for (number, (file, harm)) in (0..).zip(objects(&cluster, "segments").iter().zip(harms)) {
        archiver.check(Share::All).await.unwrap();
        harm(file);
        let host = vault(&cluster, &format!("vault-{number}"));
        assert!(fetch_for_restore(&host, &place(&cluster)).await.unwrap().unwrap().contains("segment"));
        let copy = describe(&host).await.unwrap();
        assert_eq!((copy.checkpoint.size, copy.is_cut_short), (number * SEGMENT, true));

        assert!(matches!(archiver.check(Share::All).await, Err(ArchiveError::Damaged(_))));
        assert_eq!(archiver.step(&sources).await.unwrap().copied, SEGMENT + 3);
        assert!(contents(&place(&cluster).join("segments")) == stored);
    }
    // A link to itself fails as a store does, and not as damage.
    let (host, last) = (vault(&cluster, "vault"), objects(&cluster, "segments").remove(2));
    fs::rename(&last, cluster.path("aside")).unwrap();
    std::os::unix::fs::symlink(&last, &last).unwrap();
    let fetched = fetch_for_restore(&host, &place(&cluster)).await;
    assert!(matches!(fetched, Err(ArchiveError::Store(_))), "{fetched:?}");
    assert!(describe(&host).await.is_err());
    // This goes on from the segments that the last attempt had sealed, so it needn't read the first.
    fs::rename(cluster.path("aside"), &last).unwrap();
    fs::write(objects(&cluster, "segments").remove(0), []).unwrap();
    assert_eq!(fetch_for_restore(&host, &place(&cluster)).await.unwrap(), None);
    let copy = describe(&host).await.unwrap();
    assert_eq!((copy.checkpoint, copy.is_cut_short), (whole, false));
    let refusal = fetch_for_restore(&host, &place(&cluster)).await.unwrap_err();
    assert!(refusal.to_string().contains("in use"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_piece_leaves_an_earlier_copy_that_says_so_until_the_next_step() {
    let cluster = Cluster::start(1).await;
    let (notary, archiver, sources) =
        (cluster.notary().await, archiver(&cluster), [cluster.reader(0).into()]);
    let mut sizes = Vec::new();
    for _ in 0..3 {
        notary.issue(1).await;
        sizes.push(archiver.step(&sources).await.unwrap().checkpoint.size);
    }
    let watcher = reader(&cluster);
    assert_eq!(watcher.latest().await.unwrap().unwrap().checkpoint.size, sizes[2]);
    fs::remove_file(&objects(&cluster, "tails/founded")[1]).unwrap();
    assert_eq!(watcher.latest().await.unwrap().unwrap().checkpoint.size, sizes[0]);

    let host = vault(&cluster, "vault");
    assert!(fetch_for_restore(&host, &place(&cluster)).await.unwrap().unwrap().contains("missing"));
    let copy = describe(&host).await.unwrap();
    assert_eq!((copy.checkpoint.size, copy.is_cut_short), (sizes[0], true));

    assert!(matches!(archiver.step(&sources).await, Err(ArchiveError::Damaged(_))));
    archiver.step(&sources).await.unwrap();
    assert_eq!(watcher.latest().await.unwrap().unwrap().checkpoint.size, sizes[2]);
    assert_eq!(fetch_for_restore(&vault(&cluster, "second"), &place(&cluster)).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_step_that_fails_leaves_the_last_copy_and_the_next_keeps_its_segments() {
    let cluster = long_log(3).await;
    let in_the_way = place(&cluster).join("tails");
    let archiver = archiver(&cluster);
    fs::create_dir(&in_the_way).unwrap();
    // A folder can't be made where a link leads nowhere.
    std::os::unix::fs::symlink("unmounted/disk", in_the_way.join("founded")).unwrap();
    assert!(matches!(archiver.step(&[cluster.reader(0).into()]).await, Err(ArchiveError::Store(_))));
    fs::remove_dir_all(&in_the_way).unwrap();
    assert_eq!(reader(&cluster).latest().await.unwrap(), None);

    // The crash may have come before the last segment was read back.
    fs::write(&objects(&cluster, "segments")[2], "cut").unwrap();
    assert_eq!(take(&cluster, 0).await.unwrap().copied, SEGMENT + 3);
    assert_eq!(fetch_for_restore(&vault(&cluster, "vault"), &place(&cluster)).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leftover_piece_is_deleted_only_if_a_segment_has_its_entries() {
    let cluster = long_log(1).await;
    let (archiver, sources) = (archiver(&cluster), [Source::from(cluster.reader(0))]);
    archiver.step(&sources).await.unwrap();
    let root = cluster.reader(0).root(9).await.unwrap().unwrap();
    let own = u64::from_be_bytes(*root.first_chunk().unwrap());
    let [own, other] = [own, !own].map(|hash| {
        place(&cluster).join(format!("tails/founded/{:015}-{:015}-{hash:016x}-{:016x}", 9, 4, 0))
    });
    [&own, &other].iter().for_each(|file| fs::write(file, "its name says enough").unwrap());
    for _ in 0..3 {
        archiver.step(&sources).await.unwrap();
    }
    assert_eq!([own.exists(), other.exists()], [false, true]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_archivers_keep_one_whole_copy_of_few_pieces() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let archivers = [archiver(&cluster), archiver(&cluster)];
    let sources = Vec::from_iter((0..3).map(|seat| Source::from(cluster.reader(seat))));
    for round in 0..300 {
        let size = notary.issue(1).await[0].receipt.checkpoint.size;
        let (one, other) = tokio::join!(archivers[0].step(&sources), async {
            if round % 3 > 0 { Some(archivers[1].step(&sources).await.unwrap()) } else { None }
        });
        assert!(other.into_iter().chain([one.unwrap()]).all(|it| it.checkpoint.size >= size));
        if round % 50 == 49 {
            assert_eq!(stored_size(&cluster).await, size);
        }
    }
    assert!(objects(&cluster, "tails/founded").len() <= 40);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_outlasts_a_rollback_and_is_never_mixed_up_with_a_replicas_folder() {
    let mut cluster = Cluster::start(1).await;
    let (data, early) = (cluster.nodes[0].config.data_dir.clone(), cluster.path("early"));
    cluster.crash(0);
    copy_folder(&data, &early).unwrap();
    cluster.boot(0);
    cluster.notary().await.issue(1).await;
    let running = archiver(&cluster);
    running.step(&[cluster.reader(0).into()]).await.unwrap();
    let refusal = Archiver::new(early.to_str().unwrap(), cluster.root.key()).err().unwrap();
    assert!(refusal.to_string().contains("a replica's data folder"), "{refusal}");

    let saved = contents(&place(&cluster));
    cluster.crash(0);
    copy_folder(&early, &data).unwrap();
    cluster.boot(0);
    for attestations in [0, 2] {
        cluster.notary().await.issue(attestations).await;
        assert!(matches!(take(&cluster, 0).await, Err(ArchiveError::OtherHistory)));
        assert!(matches!(running.step(&[cluster.reader(0).into()]).await, Err(ArchiveError::OtherHistory)));
    }
    assert_eq!(contents(&place(&cluster)), saved);

    cluster.roll_back(0);
    let refusal = Replica::open(&cluster.nodes[0].config, Default::default()).await.err().unwrap();
    assert!(refusal.to_string().contains("it is a backup"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_lags_is_not_said_to_have_lost_entries_and_holds_up_no_step() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.verify(&notary.issue(1).await).await;
    let [_, lagging, _] = cluster.seats().await[..] else { unreachable!() };
    take(&cluster, lagging).await.unwrap();
    cluster.isolate(lagging);
    let size = notary.issue(1).await[0].receipt.checkpoint.size;
    let sources = Vec::from_iter((0..3).map(|seat| Source::from(cluster.reader(seat))));
    let archived = until("it is archived", async || archiver(&cluster).step(&sources).await.ok()).await;
    assert_eq!(archived.checkpoint.size, size);
    let outcome = take(&cluster, lagging).await;
    assert!(matches!(outcome, Err(ArchiveError::Behind { has: 3, held: 5 })), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_replica_keeps_the_segments_that_it_took_from_the_archive() {
    use std::os::unix::fs::MetadataExt;
    let mut cluster = Cluster::enroll(3).await;
    let (config, node) = (&cluster.nodes[0].config, cluster.nodes[0].credentials.certificate().node_id());
    let commitment = |time_ms| Entry::Commitment { session: SessionId::mint(time_ms, node), digest: [1; 32] };
    blindnotary_log::create(config).unwrap();
    blindnotary_log_tools::fill(config, SEGMENT, SEGMENT, |range| range.map(commitment).collect())
        .await
        .unwrap();
    for other in &cluster.nodes[1..] {
        copy_folder(&config.data_dir, &other.config.data_dir).unwrap();
        blindnotary_log_tools::take_seat(&other.config).unwrap();
    }
    (0..3).for_each(|seat| cluster.boot(seat));
    let notary = cluster.notary().await;
    let mut issued = notary.issue(1).await;
    take(&cluster, cluster.seats().await[0]).await.unwrap();

    cluster.wipe(2);
    issued.extend(notary.issue(1).await);
    let config = cluster.nodes[2].config.clone();
    assert_eq!(fetch_to_join(&config, &place(&cluster)).await.unwrap(), SEGMENT);
    let segment = || {
        fs::metadata(config.data_dir.join("entries/segments/000000")).map(|it| (it.ino(), it.mtime_nsec()))
    };
    let fetched = segment().unwrap();
    cluster.boot(2);
    let head = cluster.reader(cluster.seats().await[0]).heads().await.unwrap().0;
    until("it has caught up", async || cluster.reader(2).heads().await.ok().filter(|it| it.0 == head)).await;
    assert_eq!(segment().unwrap(), fetched);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_seat_of_three_is_no_quorum_and_seats_that_were_found_are_remembered() {
    let mut cluster = Cluster::start(3).await;
    cluster.verify(&cluster.notary().await.issue(1).await).await;
    let alone = archiver(&cluster).step(&[cluster.reader(0).into()]).await;
    assert!(matches!(alone, Err(ArchiveError::Log(_))), "{alone:?}");
    take(&cluster, 0).await.unwrap();

    let mut whereabouts = Whereabouts::new(cluster.addresses[..1].into(), cluster.root.key().into());
    let seats = whereabouts.look().await.seats;
    cluster.crash(0);
    assert_eq!((seats.len(), &whereabouts.look().await.seats[1..]), (3, &seats[1..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_finds_later_damage_and_an_archiver_gives_old_segments_their_seals() {
    let cluster = long_log(3).await;
    let (archiver, sources, watcher) = (archiver(&cluster), [cluster.reader(0).into()], reader(&cluster));
    archiver.step(&sources).await.unwrap();
    let seals = objects(&cluster, "seals/founded");
    fs::remove_dir_all(place(&cluster).join("seals")).unwrap();
    archiver.check(Share::Sample(0)).await.unwrap();
    assert_eq!(objects(&cluster, "seals/founded"), seals[2..]);
    archiver.check(Share::All).await.unwrap();

    for object in [objects(&cluster, "segments").remove(1), objects(&cluster, "tails/founded").remove(0)] {
        watcher.latest().await.unwrap();
        let sound = fs::read(&object).unwrap();
        fs::write(&object, &sound[..100]).unwrap();
        watcher.reread(Share::Turn(0)).await.unwrap();
        let harm = watcher.check_whole().unwrap_err().to_string();
        assert!(harm.contains(object.file_name().unwrap().to_str().unwrap()), "{harm}");
        fs::write(&object, sound).unwrap();
        watcher.reread(Share::Sample(0)).await.unwrap();
        watcher.check_whole().unwrap();
    }
    // The seals that were made later vouch for the segments as well as the first did.
    fs::remove_dir_all(place(&cluster).join("tails")).unwrap();
    let host = vault(&cluster, "vault");
    fetch_for_restore(&host, &place(&cluster)).await.unwrap();
    assert_eq!(describe(&host).await.unwrap().checkpoint.size, 3 * SEGMENT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_from_an_archive_whose_log_time_was_ahead_counts_every_later_session_as_lost() {
    let mut cluster = Cluster::start(1).await;
    let kept_ms = cluster.notary().await.issue(1).await[0].session.time_ms();
    cluster.nodes[0].skew.store(7_200_000, std::sync::atomic::Ordering::Relaxed);
    cluster.notary().await;
    assert!(take(&cluster, 0).await.unwrap().ends_ms > kept_ms + 3_600_000);
    cluster.nodes[0].skew.store(0, std::sync::atomic::Ordering::Relaxed);
    restore(&mut cluster, 0, 0..1).await;
    let lost = cluster.notary().await.log.lost_intervals(deadline()).await.unwrap();
    assert!(lost[0].since_ms < kept_ms && lost[0].until_ms < kept_ms + 3_600_000, "{lost:?}");
}

async fn audit(cluster: &Cluster, state: &str) -> Result<Audit, AuditError> {
    let (state, archive) = (cluster.path(state), reader(cluster));
    audit_with(&state, &cluster.addresses, cluster.root.key(), Some(&archive), |_, _| ()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_loss_of_the_newest_piece_shows_after_a_backup_and_once_an_archivers_log_is_quiet() {
    for steps in [1, 2] {
        let cluster = Cluster::start(1).await;
        let archiver = if steps == 1 { archiver(&cluster) } else { archiver(&cluster).deferring() };
        let sources = [cluster.reader(0).into()];
        for _ in 0..2 {
            cluster.notary().await.issue(1).await;
            for _ in 0..steps {
                archiver.step(&sources).await.unwrap();
            }
            archiver.tidy().await.unwrap();
        }
        assert_eq!(archiver.step(&sources).await.unwrap().sent, 0);
        audit(&cluster, "sound").await.unwrap();
        fs::remove_file(&objects(&cluster, "tails/founded")[1]).unwrap();
        assert!(audit(&cluster, "first").await.unwrap_err().to_string().contains("entries that are missing"));
        assert!(fetch_for_restore(&vault(&cluster, "vault"), &place(&cluster)).await.unwrap().is_some());
    }
}

/// An archive from which every object of its second backup is gone, though the audit in `earlier` has seen them.
async fn archive_that_went_back() -> Cluster {
    let cluster = Cluster::start(1).await;
    cluster.notary().await.issue(1).await;
    take(&cluster, 0).await.unwrap();
    copy_folder(&place(&cluster), &cluster.path("early")).unwrap();
    cluster.notary().await.issue(1).await;
    for archived in [3, 6] {
        let audit = audit(&cluster, "earlier").await.unwrap();
        assert_eq!((audit.archived, audit.cosigned), (Some(archived), 6), "one that lags is in order");
        take(&cluster, 0).await.unwrap();
    }
    copy_folder(&cluster.path("early"), &place(&cluster)).unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_fails_while_the_archive_has_less_than_at_an_earlier_one() {
    let cluster = archive_that_went_back().await;
    assert!(audit(&cluster, "earlier").await.unwrap_err().to_string().contains("it has 3, and had 6"));
    take(&cluster, 0).await.unwrap();
    audit(&cluster, "earlier").await.unwrap();
}

/// It is, byte for byte, an archive whose next backup is due.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the audit notices that the archive has gone back")]
async fn known_issue_a_first_audit_takes_an_archive_that_went_back_whole_for_one_that_lags() {
    let cluster = archive_that_went_back().await;
    assert!(audit(&cluster, "first").await.is_err(), "the audit notices that the archive has gone back");
}
