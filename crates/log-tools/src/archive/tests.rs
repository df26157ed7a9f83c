//! Replicas and stores that lie. The archive's other tests need a whole cluster, and are in the log's crate.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use blindnotary_log::{Replica, ReplicaConfig, consensus::lineage::Lineage, protocol::backup::RestorePoint};
use blindnotary_log_client::{LogClient, Reader};
use blindnotary_net::Credentials;
use blindnotary_trust::{Checkpoint, Cosignatures, Origin, Role, Root, Scope, SecretKey, SessionId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::Instant,
};

use super::{layout::Piece, *};

type Lie = fn(&mut RestorePoint);

/// A running log of this many seats, which holds one revocation.
async fn start(dir: &Path, seats: u8) -> (Root, Vec<Credentials>, Vec<Source>) {
    let root = Root::new(SecretKey::generate(), "test", seats).unwrap();
    let (keys, addresses) = start_under(&root, dir, seats, 0).await;
    let readers = addresses.iter().map(|address| Reader::new(address, root.key()).into()).collect();
    (root, keys, readers)
}

/// Starts a log, and gives its replicas' keys and addresses. A log of one seat can have whole segments, of `filled` commitments, before
/// its revocation.
pub(crate) async fn start_under(
    root: &Root,
    dir: &Path,
    seats: u8,
    filled: u64,
) -> (Vec<Credentials>, Vec<String>) {
    // A socket that is bound and doesn't listen keeps the port for the replica.
    let holds = Vec::from_iter((0..seats).map(|_| tokio::net::TcpSocket::new_v4().unwrap()));
    for hold in &holds {
        hold.set_reuseaddr(true).unwrap();
        hold.bind(([127, 0, 0, 1], 0).into()).unwrap();
    }
    let addresses = Vec::from_iter(holds.iter().map(|hold| hold.local_addr().unwrap().to_string()));
    let mut keys = Vec::new();
    for (seat, hold) in (0..).zip(&holds) {
        let own = Credentials::from(root.enroll("replica", Role::Replica, Some(seat)).unwrap());
        let host = dir.join(seat.to_string());
        own.save(&host).unwrap();
        let config = ReplicaConfig::new(
            host.clone(),
            host.join("data"),
            hold.local_addr().unwrap(),
            addresses.clone(),
        );
        blindnotary_log::create(&config).unwrap();
        if filled > 0 {
            let node = own.certificate().node_id();
            let commitment =
                |time_ms| Entry::Commitment { session: SessionId::mint(time_ms, node), digest: [1; 32] };
            let make = |range: std::ops::Range<u64>| range.map(commitment).collect();
            crate::fill(&config, filled, filled, make).await.unwrap();
        }
        tokio::spawn(Replica::open(&config, Default::default()).await.unwrap().run(std::future::pending()));
        keys.push(own);
    }
    let other = root.enroll("other", Role::Operator, None).unwrap();
    let entry = Entry::Revocation(root.revoke(other.certificate(), Scope::Retired).into());
    let deadline = Instant::now() + Duration::from_secs(90);
    LogClient::connect(&addresses, &keys[0]).append(&entry, deadline).await.unwrap();
    (keys, addresses)
}

/// An address for one connection to `replica`, whose answers are each held for 3 s while `is_slow`.
async fn detour(replica: &str, is_slow: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, replica) = (listener.local_addr().unwrap().to_string(), replica.to_owned());
    tokio::spawn(async move {
        let (mut questions, mut back) = listener.accept().await?.0.into_split();
        let (mut answers, mut on) = TcpStream::connect(replica).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut questions, &mut on).await });
        let mut bytes = vec![0; 1 << 16];
        while let count @ 1.. = answers.read(&mut bytes).await? {
            if is_slow.load(SeqCst) {
                tokio::time::sleep(Duration::from_secs(3)).await;
            }
            back.write_all(&bytes[..count]).await?;
        }
        io::Result::Ok(())
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_replica_is_left_in_a_step_that_ends_a_segment() {
    let (dir, root) = (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
    let (keys, addresses) = start_under(&root, dir.path(), 1, SEGMENT).await;
    let (key, sources) = (root.key(), [Source::from(Reader::new(&addresses[0], root.key()))]);
    let archiver = Archiver::new(&dir.path().join("archive").display().to_string(), key).unwrap();
    let (replica, point) = (&sources[0].reader, sources[0].ask(&key).await.unwrap().point);
    let (mut early, size) = (point.clone(), SEGMENT - 1);
    let tree = Checkpoint { size, root: replica.root(size).await.unwrap().unwrap() };
    (early.signed.checkpoint, early.saved.head.checkpoint) = (tree, tree);
    let signature = tree.sign(keys[0].identity(), Origin::Founded);
    early.signed.cosignatures = Cosignatures::new(Origin::Founded, vec![signature]);
    assert_eq!(archiver.extend_to(early, replica, false).await.unwrap().checkpoint, tree);

    let is_slow = Arc::new(AtomicBool::new(false));
    let slow = Reader::new(&detour(&addresses[0], is_slow.clone()).await, key);
    slow.heads().await.unwrap();
    is_slow.store(true, SeqCst);
    let far_behind = Archiver::new(&dir.path().join("new").display().to_string(), key).unwrap();
    for archiver in [&archiver, &far_behind] {
        let error = archiver.extend_to(point.clone(), &slow, true).await.unwrap_err();
        assert!(error.to_string().contains("it is too slow"), "{error}");
    }
    assert_eq!(archiver.step(&sources).await.unwrap().checkpoint.size, SEGMENT + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quorum_must_agree_on_what_no_signature_covers() {
    let dir = tempfile::tempdir().unwrap();
    let (root, keys, sources) = start(dir.path(), 3).await;
    let (key, deadline) = (root.key(), Instant::now() + Duration::from_secs(120));
    let honest = loop {
        match futures::future::try_join_all(sources.iter().map(|source| source.ask(&key))).await {
            Ok(answers) if answers[0].is_borne_out(&answers) => break answers,
            _ => assert!(Instant::now() < deadline, "no quorum agrees with a sound replica"),
        }
    };
    let lies: [Lie; 5] = [
        |it| it.saved.head.time_ms += 86_400_000,
        |it| it.saved.head.time_ms = 0,
        |it| it.saved.members = Default::default(),
        |it| it.saved.applied.as_mut().unwrap().leader_id.term = u64::MAX,
        |it| it.saved.applied.as_mut().unwrap().index = u64::MAX / 2,
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut answers = honest.clone();
        lie(&mut answers[0].point);
        assert!(!answers[0].is_borne_out(&answers), "lie {number} passed");
    }

    // A replica that leaves out its own revocation is given away by the others.
    let mut answers = honest.clone();
    let revoked = Arc::new(vec![root.revoke(keys[0].certificate(), Scope::FromIndex(0))]);
    answers[1..].iter_mut().for_each(|answer| answer.point.saved.head.revocations = Arc::clone(&revoked));
    assert!(!answers[0].is_borne_out(&answers));
}

#[tokio::test]
async fn nothing_is_stored_that_the_signatures_do_not_bear_out() {
    let dir = tempfile::tempdir().unwrap();
    let (root, keys, sources) = start(dir.path(), 1).await;
    let (key, place) = (root.key(), dir.path().join("archive").display().to_string());
    let honest = sources[0].ask(&key).await.unwrap().point;
    let lies: [(&str, Lie); 3] = [
        ("an epoch", |it| it.lineage = Lineage::Pending),
        ("no quorum's", |it| it.signed.checkpoint.root[0] ^= 1),
        ("no quorum's", |it| it.saved.head.checkpoint.size += 1),
    ];
    for (said, lie) in lies {
        let mut point = honest.clone();
        lie(&mut point);
        let error = point::check_signatures(&point, &key).unwrap_err();
        assert!(matches!(error, ArchiveError::Unsigned(what) if what.starts_with(said)), "{error}");
    }

    let (archiver, replica) = (Archiver::new(&place, key).unwrap(), &sources[0].reader);
    let mut forged = honest.clone();
    forged.signed.checkpoint.root[0] ^= 1;
    let signature = forged.signed.checkpoint.sign(keys[0].identity(), Origin::Founded);
    forged.signed.cosignatures = Cosignatures::new(Origin::Founded, vec![signature]);
    let error = archiver.extend_to(forged, replica, false).await.unwrap_err();
    assert!(error.to_string().contains("other entries"), "{error}");

    // A state from before the revocation doesn't hold for the tree that has it.
    let mut early = honest.clone();
    early.saved.head = Default::default();
    let error = archiver.extend_to(early, replica, false).await.unwrap_err();
    assert!(error.to_string().contains("being changed"), "{error}");

    assert_eq!(Archive::new(&place, key).unwrap().latest().await.unwrap(), None);
    assert_eq!(archiver.extend_to(honest, replica, false).await.unwrap().checkpoint.size, 1);
}

#[tokio::test]
async fn a_store_can_change_no_entry_and_nothing_else_that_a_restored_log_believes() {
    let dir = tempfile::tempdir().unwrap();
    let (root, _, sources) = start(dir.path(), 1).await;
    let (key, path) = (root.key(), dir.path().join("archive"));
    let place = path.display().to_string();
    Archiver::new(&place, key).unwrap().step(&sources).await.unwrap();
    let file =
        path.join("tails/founded").join(&testbed::list_folder(&path.join("tails/founded")).unwrap()[0]);
    let honest = fs::read(&file).unwrap();
    let rewrite = |lie: &dyn Fn(&mut Piece)| {
        let mut piece = Piece::decode(&honest).unwrap();
        lie(&mut piece);
        fs::write(&file, piece.encode(&Piece::footing(&honest))).unwrap();
    };
    let other = Leaves::of(&[Entry::TimeReset { from_ms: 2, to_ms: 1 }]).unwrap();
    let lies: [&dyn Fn(&mut Piece); 4] = [
        &|it| it.leaves = other.clone(),
        &|it| it.leaves = Leaves::default(),
        &|it| it.point.saved.head.checkpoint.size = 0,
        &|it| it.point.signed.cosignatures.origin = Origin::Resumed { epoch: 0, id: [1; 8] },
    ];
    for lie in lies {
        rewrite(lie);
        let read = Archive::new(&place, key).unwrap().latest().await;
        assert!(matches!(read, Err(ArchiveError::Damaged(_))), "{read:?}");
    }

    rewrite(&|it| {
        let saved = &mut it.point.saved;
        (saved.head.revocations, saved.head.time_ms, saved.members) =
            (Arc::default(), u64::MAX, Default::default());
        saved.applied.as_mut().unwrap().leader_id.term = u64::MAX;
    });
    let unpacked = dir.path().join("unpacked");
    Shelf::open(&path, key).await.unwrap().unpack(0, &unpacked).await.unwrap();
    let saved = blindnotary_log::store::machine::Saved::read(&unpacked.join("entries")).unwrap();
    assert_eq!((saved.head.revocations.len(), saved.head.time_ms), (1, 0));
    assert_eq!((saved.members.voter_ids().count(), saved.applied.unwrap().leader_id.term), (1, 1));

    let stranger = Root::new(SecretKey::generate(), "other", 1).unwrap().key();
    let refusal = Archive::new(&place, stranger).unwrap().latest().await.unwrap_err();
    assert!(refusal.to_string().contains("another fleet"), "{refusal}");
}

#[tokio::test]
async fn a_stored_archive_of_version_1_opens() {
    let dir = tempfile::tempdir().unwrap();
    let (path, unpacked) = (dir.path().join("archive"), dir.path().join("unpacked"));
    testbed::copy_sample("v7-archive", &path).unwrap();
    let root = "a278103eb9b04bd695b8c03a0ae211423dffa59c617c259fa5836ec62ce8e253".parse().unwrap();
    let shelf = Shelf::open(&path, root).await.unwrap();
    shelf.unpack(0, &unpacked).await.unwrap();
    let saved = blindnotary_log::store::machine::Saved::read(&unpacked.join("entries")).unwrap();
    let tree = "1f0f7e521c473a89c6604f741a277d1a974939bb29bf71d7977c418dd9162b99";
    assert_eq!((&*hex::encode(saved.head.checkpoint.root), shelf.harm), (tree, None));
    assert_eq!((saved.head.revocations.len(), saved.members.voter_ids().count()), (1, 3));
}

#[tokio::test]
async fn an_earlier_releases_backup_isnt_called_a_damaged_archive() {
    let dir = tempfile::tempdir().unwrap();
    let root = "a278103eb9b04bd695b8c03a0ae211423dffa59c617c259fa5836ec62ce8e253".parse().unwrap();
    assert!(matches!(Shelf::open(dir.path(), root).await, Err(ArchiveError::Damaged(_))));
    testbed::copy_sample("v5-fleet/backup", dir.path()).unwrap();
    let refusal = Shelf::open(dir.path(), root).await.err().unwrap().to_string();
    assert!(refusal.ends_with("leave out --fetch"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_asks_which_of_two_histories_of_one_epoch_it_is_to_take() {
    let (dir, root) = (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
    let (key, place) = (root.key(), dir.path().join("archive"));
    let store = async |keys: &[Credentials], address: &str, id| {
        let (source, origin) =
            (Source::from(Reader::new(address, key)), Origin::Resumed { epoch: 0, id: [id; 8] });
        let mut point = source.ask(&key).await.unwrap().point;
        let signature = point.signed.checkpoint.sign(keys[0].identity(), origin);
        point.signed.cosignatures = Cosignatures::new(origin, vec![signature]);
        let archiver = Archiver::new(place.to_str().unwrap(), key).unwrap();
        archiver.extend_to(point, &source.reader, false).await.unwrap().checkpoint
    };
    let chosen = async |place: &Path| {
        let shelf = Shelf::open(place, key).await?;
        Ok::<_, ArchiveError>(shelf.trees()[shelf.choose().await?.unwrap()])
    };
    let (keys, addresses) = start_under(&root, &dir.path().join("one"), 1, 0).await;
    store(&keys, &addresses[0], 9).await;
    let other = root.enroll("another", Role::Operator, None).unwrap();
    let entry = Entry::Revocation(root.revoke(other.certificate(), Scope::Retired).into());
    let deadline = Instant::now() + Duration::from_secs(90);
    LogClient::connect(&addresses, &keys[0]).append(&entry, deadline).await.unwrap();
    let longer = store(&keys, &addresses[0], 1).await;
    assert_eq!(chosen(&place).await.unwrap(), longer, "it has all of the other's entries");

    let (keys, addresses) = start_under(&root, &dir.path().join("two"), 1, 0).await;
    let (rival, name) = (store(&keys, &addresses[0], 2).await, "tails/epoch-0-0202020202020202");
    let question = chosen(&place).await.unwrap_err().to_string();
    assert!(question.contains(&format!("/{name} (1 entries)")), "{question}");
    assert_eq!(chosen(&place.join(name)).await.unwrap(), rival);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_place_goes_to_the_first_fleet_whose_label_is_mended_if_it_changes() {
    let dir = tempfile::tempdir().unwrap();
    let fleets = [start(&dir.path().join("a"), 1).await, start(&dir.path().join("b"), 1).await];
    let step = async |place: &Path, fleet: usize| {
        let (root, _, sources) = &fleets[fleet];
        Archiver::new(place.to_str().unwrap(), root.key()).unwrap().step(sources).await
    };
    for round in 0..20 {
        let place = dir.path().join(round.to_string());
        let (one, other) = tokio::join!(step(&place, 0), step(&place, 1));
        assert_ne!(one.is_ok(), other.is_ok(), "{one:?} {other:?}");
        let (winner, label) = (usize::from(other.is_ok()), fs::read(place.join(LABEL)).unwrap());
        assert_eq!(label, layout::label(fleets[winner].0.key()));
        fs::write(place.join(LABEL), layout::label(Root::new(SecretKey::generate(), "x", 1).unwrap().key()))
            .unwrap();
        step(&place, winner).await.unwrap();
        assert!(step(&place, 1 - winner).await.is_err());
        assert_eq!(fs::read(place.join(LABEL)).unwrap(), label);
    }
}

/// The restore point that the one replica, which has `key`, would have given at this size.
async fn point_at(source: &Source, key: &Credentials, size: u64) -> RestorePoint {
    let mut point = source.ask(&key.root()).await.unwrap().point;
    let tree = Checkpoint { size, root: source.reader.root(size).await.unwrap().unwrap() };
    (point.signed.checkpoint, point.saved.head.checkpoint) = (tree, tree);
    point.signed.cosignatures =
        Cosignatures::new(Origin::Founded, vec![tree.sign(key.identity(), Origin::Founded)]);
    point
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_step_of_a_running_archiver_sends_much_and_a_crash_before_a_segment_is_stored_loses_nothing() {
    let (dir, root) = (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
    let (keys, addresses) = start_under(&root, dir.path(), 1, 2 * SEGMENT).await;
    let (key, source) = (root.key(), Source::from(Reader::new(&addresses[0], root.key())));
    // One step ends exactly at the segment's end, or none does.
    for first in [SEGMENT - 200, SEGMENT - 203] {
        let place = dir.path().join(first.to_string());
        let start = || Archiver::new(place.to_str().unwrap(), key).unwrap().deferring();
        let step = async |archiver: &Archiver, size| {
            let point = point_at(&source, &keys[0], size).await;
            let sent = archiver.extend_to(point, &source.reader, false).await.unwrap().sent;
            archiver.tidy().await.unwrap();
            sent
        };
        let held = async || {
            let shelf = Shelf::open(&place, key).await.unwrap();
            let unpacked = shelf.unpack(0, tempfile::tempdir().unwrap().path()).await.unwrap();
            assert_eq!((shelf.harm, unpacked.shortfall), (None, None));
            unpacked.size
        };
        let pieces = || fs::read_dir(place.join("tails/founded")).unwrap().count();
        let archivers = [start(), start()];
        step(&archivers[0], first).await;
        for number in 1..=60 {
            assert!(step(&archivers[number as usize % 3 / 2], first + 5 * number).await < 50_000);
        }
        assert_eq!((held().await, place.join("segments").exists()), (first + 300, false));
        assert!(pieces() <= 10);

        let heir = start();
        step(&heir, first + 300).await;
        heir.check(Share::All).await.unwrap();
        assert!(heir.store_segment().await.unwrap() > 1_000_000);
        step(&archivers[0], first + 301).await;
        step(&heir, first + 302).await;
        step(&archivers[1], first + 303).await;
        assert_eq!((held().await, pieces()), (first + 303, 2));
    }
}

/// The two logs are founded apart under one root, so they stand for a log before and after a rollback.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seal_without_a_piece_holds_the_log_and_never_displaces_pieces_that_differ() {
    let (dir, root) = (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
    let (key, mut logs) = (root.key(), Vec::new());
    for (name, filled) in [("before", SEGMENT), ("after", 0)] {
        let addresses = start_under(&root, &dir.path().join(name), 1, filled).await.1;
        logs.push([Source::from(Reader::new(&addresses[0], key))]);
    }
    let step = async |place: &Path, log: usize| {
        Archiver::new(place.to_str().unwrap(), key).unwrap().step(&logs[log]).await
    };
    let [place, other] = ["archive", "other"].map(|name| dir.path().join(name));
    // The second round shows that the log which has the seal's entries may go on.
    for _ in 0..2 {
        assert_eq!(step(&place, 0).await.unwrap().checkpoint.size, SEGMENT + 1);
        fs::remove_dir_all(place.join(TAILS)).unwrap();
        let refusal = step(&place, 1).await.unwrap_err();
        assert!(matches!(refusal, ArchiveError::Behind { .. } | ArchiveError::OtherHistory), "{refusal}");
    }
    assert_eq!(Shelf::open(&place, key).await.unwrap().trees()[0].size, SEGMENT);

    // Release 0.6.0 knows no seals, and stores the piece.
    let tree = step(&other, 1).await.unwrap().checkpoint;
    fs::rename(other.join(TAILS), place.join(TAILS)).unwrap();
    let shelf = Shelf::open(&place, key).await.unwrap();
    assert_eq!(shelf.trees(), [tree]);
    assert!(shelf.has_strays() && shelf.histories[0].shortfall.is_some());
}

#[tokio::test]
async fn junk_under_a_pieces_name_has_the_entries_stored_again_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let (root, _, sources) = start(dir.path(), 1).await;
    let place = dir.path().join("archive");
    let start = || Archiver::new(place.to_str().unwrap(), root.key()).unwrap();
    start().step(&sources).await.unwrap();
    let junk = PieceName { end: 9000, start: 8000, after: 0, random: 0 };
    fs::write(place.join(junk.path("founded")), "junk").unwrap();
    let archiver = start();
    assert_ne!(archiver.step(&sources).await.unwrap().sent, 0);
    assert_eq!(archiver.step(&sources).await.unwrap().sent, 0);

    fs::remove_dir_all(place.join(TAILS)).unwrap();
    archiver.check(Share::All).await.unwrap_err();
    assert_ne!(archiver.step(&sources).await.unwrap().sent, 0);
}

/// Release 0.6.0 passes over a piece that reaches a segment's end. It reports any other that it can't use.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_release_sees_that_an_archive_goes_on_past_a_segments_end() {
    let (dir, root) = (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
    let (keys, addresses) = start_under(&root, dir.path(), 1, SEGMENT).await;
    let source = Source::from(Reader::new(&addresses[0], root.key()));
    for end in [SEGMENT, SEGMENT + 1] {
        let place = dir.path().join(end.to_string());
        let start = || Archiver::new(place.to_str().unwrap(), root.key()).unwrap().deferring();
        let step = async |archiver: &Archiver, size| {
            let point = point_at(&source, &keys[0], size).await;
            let sent = archiver.extend_to(point, &source.reader, false).await.unwrap().sent;
            archiver.tidy().await.unwrap();
            sent
        };
        let last_seen = async || {
            let names = Archive::new(place.to_str().unwrap(), root.key()).unwrap().list_pieces(None).await;
            names.unwrap()["founded"]
                .iter()
                .copied()
                .rfind(|it| it.start >> HEIGHT == it.end >> HEIGHT)
                .unwrap()
        };
        let is_whole = async || {
            let shelf = Shelf::open(&place, root.key()).await.unwrap();
            let unpacked = shelf.unpack(0, tempfile::tempdir().unwrap().path()).await.unwrap();
            (shelf.harm, unpacked.shortfall, unpacked.size) == (None, None, end)
        };
        let archiver = start();
        step(&archiver, SEGMENT - 5).await;
        step(&archiver, end).await;
        assert!(last_seen().await.end == end && is_whole().await);
        assert_eq!(step(&archiver, end).await, 0);

        // A crash between a step's two objects leaves this.
        fs::remove_file(place.join(last_seen().await.path("founded"))).unwrap();
        let heir = start();
        step(&heir, end).await;
        assert!(last_seen().await.end == end && is_whole().await);

        heir.store_segment().await.unwrap();
        step(&heir, end).await;
        assert!(last_seen().await.end == end && is_whole().await);
        assert_eq!(step(&heir, end).await, 0);
    }
}
