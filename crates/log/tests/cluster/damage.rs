//! Lost and damaged files, and a replica that judges otherwise than the rest.

use std::{fs, io::Write, path::Path};

use blindnotary_log::{Replica, ReplicaError};
use blindnotary_log_client::{LogError, Refusal, WallClock};
use blindnotary_trust::{Attestation, Entry};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    failover::Traffic,
    harness::{Cluster, Notary, deadline, until},
};

fn remove(path: &Path) {
    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
}

/// Changes a stopped replica's snapshot, so that its checksum still fits.
pub fn edit_snapshot(cluster: &Cluster, seat: usize, edit: impl FnOnce(&mut [u8])) {
    let path = cluster.nodes[seat].config.data_dir.join("entries/snapshot");
    let mut record = fs::read(&path).unwrap();
    edit(&mut record[12..]);
    let checksum = xxh3_64(&record[12..]);
    record[4..12].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, record).unwrap();
}

/// Enough batches for a snapshot, so that a start doesn't simply apply everything again.
pub async fn issue_past_a_snapshot(notary: &Notary) -> Vec<Attestation> {
    notary.issue(300).await
}

/// Offers entries whose verdicts rest on old rows. A replica that judged one otherwise would have another tree.
pub async fn probe_verdicts(notary: &Notary, old: &Attestation) {
    let rival = Entry::Commitment { session: old.session, digest: [7; 32] };
    assert_eq!(notary.log.append(&rival, deadline()).await, Err(LogError::Refused(Refusal::Conflict)));
    assert_eq!(notary.log.append(&old.entry(), deadline()).await.unwrap().index, old.receipt.index);
    let registration = Entry::KeyRegistered(Box::new(notary.key.certificate().clone()));
    assert_eq!(notary.log.append(&registration, deadline()).await.unwrap().index, 0);
}

/// Loses each part for which `chosen` holds in turn, from a follower under load.
async fn lose_each(chosen: fn(&Path) -> bool) {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let old = issue_past_a_snapshot(&notary).await;
    let seat = cluster.seats().await[1];
    cluster.crash(seat);
    let folder = cluster.nodes[seat].config.data_dir.clone();
    let sound = cluster.path("sound");
    testbed::copy_folder(&folder, &sound).unwrap();
    let parts: Vec<_> =
        testbed::list_folder(&sound).unwrap().into_iter().filter(|part| chosen(part)).collect();
    assert!(parts.len() > 4, "{parts:?}");

    let traffic = Traffic::start(&notary);
    for part in parts {
        testbed::copy_folder(&sound, &folder).unwrap();
        remove(&folder.join(&part));
        cluster.boot(seat);
        cluster.await_leader().await;
        probe_verdicts(&notary, &old[0]).await;
        let size = notary.issue(1).await[0].receipt.checkpoint.size;
        let reader = cluster.reader(seat);
        until("it has those", async || reader.heads().await.ok().filter(|(own, _)| own.size >= size)).await;
        let audit = blindnotary_log_tools::audit(&cluster.addresses, cluster.root.key(), |_, _| ()).await;
        assert!(audit.as_ref().is_ok_and(|audit| audit.replicas[seat].1.is_ok()), "{part:?}: {audit:?}");
        assert!(!folder.join("forked").exists(), "{part:?} was noticed only by its effect");
        cluster.crash(seat);
    }
    cluster.boot(seat);
    cluster.verify(&[old, traffic.finish().await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_lost_part_of_the_ledger_changes_an_entry_or_a_verdict() {
    lose_each(|part| part.starts_with("entries")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_lost_part_outside_the_ledger_changes_an_entry_or_a_verdict() {
    lose_each(|part| !part.starts_with("entries")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_replica_knows_that_it_has_lost_what_it_confirmed() {
    let mut cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let issued = notary.issue(20).await;
    cluster.crash(0);
    let config = cluster.nodes[0].config.clone();
    let journal = config.data_dir.join("batches/0000000000");
    let mut bytes = fs::read(&journal).unwrap();
    let lost = issued[10].session.to_bytes();
    bytes.truncate(bytes.windows(lost.len()).position(|window| window == lost).unwrap());
    fs::write(&journal, bytes).unwrap();

    for _ in 0..2 {
        let refusal = Replica::open(&config, WallClock::default()).await.err().expect("it opened");
        assert!(matches!(refusal, ReplicaError::Damaged(..)), "{refusal}");
        assert!(
            ["had confirmed", "--describe"].iter().all(|words| refusal.to_string().contains(words)),
            "{refusal}"
        );
    }
    crate::restore::adopt_own(&cluster).await;
    cluster.boot(0);
    cluster.verify(&[&issued[..10], &notary.in_touch().await.issue(1).await].concat()).await;
}

/// Gives a replica a later log time, which no check of its folder can find. It then refuses sessions that the
/// others accept.
fn fork(cluster: &mut Cluster, seat: usize) {
    cluster.crash(seat);
    // After the height come the size in two bytes, the hash, and the time in six.
    edit_snapshot(cluster, seat, |snapshot| snapshot[1 + 2 + 32 + 5] += 1);
    cluster.boot(seat);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_whose_tree_differs_stops_and_is_rebuilt() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let mut issued = issue_past_a_snapshot(&notary).await;
    for seat in cluster.seats().await.into_iter().take(2) {
        fork(&mut cluster, seat);
        issued.extend(notary.issue(1).await);
        let note = cluster.nodes[seat].config.data_dir.join("forked/forked.txt");
        until("it sets its history aside", async || note.exists().then_some(())).await;
        cluster.verify(&issued).await;
        issued.extend(issue_past_a_snapshot(&notary).await);
    }
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_that_nothing_reads_is_found_and_repaired_once_the_replica_can_be_spared() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let issued = issue_past_a_snapshot(&notary).await;
    let [_, seat, other] = cluster.seats().await[..] else { unreachable!() };
    cluster.crash(seat);
    cluster.boot(seat);
    cluster.await_leader().await;
    cluster.crash(other);

    let folder = cluster.nodes[seat].config.data_dir.clone();
    let label = || fs::read(folder.join("replica.toml")).ok();
    let before = label();
    let tail = folder.join("entries/tail-000000");
    let mut bytes = fs::read(&tail).unwrap();
    bytes[100] ^= 1;
    // In place, since a snapshot may be adding to the file.
    fs::File::options().write(true).open(tail).unwrap().write_all(&bytes[..101]).unwrap();
    until("it finds the damage", async || (cluster.metric(seat, "repair_due") > 0.0).then_some(())).await;
    notary.issue(1).await;
    cluster.boot(other);
    until("it starts afresh", async || label().filter(|now| Some(now) != before.as_ref())).await;
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
    assert_eq!(cluster.metric(seat, "repairs_total{reason=\"Damaged\"}"), 1.0);
    until("the damaged copy is gone", async || {
        assert_eq!(cluster.metric(seat, "keeps_lost_entries"), 0.0);
        (!folder.join("damaged").exists()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_segment_is_copied_anew_while_the_replica_serves() {
    let mut cluster = Cluster::start(3).await;
    let seat = cluster.seats().await[1];
    cluster.crash(seat);
    // Segments of 16 entries.
    edit_snapshot(&cluster, seat, |snapshot| snapshot[0] = 4);
    cluster.boot(seat);
    let issued = issue_past_a_snapshot(&cluster.notary().await).await;

    let folder = cluster.nodes[seat].config.data_dir.clone();
    let file = folder.join("entries/segments/000003");
    until("later ones are sealed", async || folder.join("entries/keys/1-000000").exists().then_some(()))
        .await;
    let sound = fs::read(&file).unwrap();
    fs::write(&file, &sound[..100]).unwrap();
    until("it is mended", async || (cluster.metric(seat, "mended_segments_total") == 1.0).then_some(()))
        .await;
    assert_eq!(fs::read(&file).unwrap(), sound);
    assert_eq!(cluster.metric(seat, "repairs_total{reason=\"Damaged\"}"), 0.0);
    assert!(cluster.metric(seat, "disk_left_seconds") > 0.0);
    cluster.verify(&issued).await;
}
