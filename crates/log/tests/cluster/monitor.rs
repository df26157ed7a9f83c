//! The log as outsiders see it: HTTP, and the audit.

use std::{fs, path::Path, time::Duration};

use blindnotary_log_tools::{AuditError, audit_from};
use blindnotary_trust::{Entry, Origin};
use futures::future::join_all;
use signed_note::{Note, StandardVerifier, Verifier, VerifierList};
use tlog_tiles::{Checkpoint, Tile, TileHashReader, TileReader, check_record, prove_record, record_hash};

use crate::{
    harness::{Cluster, deadline, until},
    restore::{backed_up_log, restore},
};

/// Leaves in an audit's folder only what release 0.6.0 kept there.
fn keep_only_the_mirror(state: &Path) {
    fs::remove_file(state.join("seen")).unwrap();
    fs::remove_dir_all(state.join("findings")).ok();
}

struct Monitor<'a>(&'a Cluster, usize);

impl Monitor<'_> {
    fn get(&self, path: &str) -> (u16, Vec<u8>) {
        self.0.get(self.1, &format!("/{path}"))
    }
}

impl TileReader for Monitor<'_> {
    fn height(&self) -> u8 {
        8
    }

    fn read_tiles(&self, tiles: &[Tile]) -> Result<Vec<Vec<u8>>, tlog_tiles::Error> {
        Ok(tiles.iter().map(|tile| self.get(&tile.path().replacen("tile/8/", "tile/", 1)).1).collect())
    }

    fn save_tiles(&self, _: &[Tile], _: &[Vec<u8>]) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_libraries_verify_a_followers_checkpoint_and_tiles() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.verify(&join_all((0..30).map(|_| notary.issue(10))).await.concat()).await;
    let seats = cluster.seats().await;
    let monitor = Monitor(&cluster, seats[1]);

    let keys =
        cluster.nodes.iter().map(|node| node.credentials.certificate().note_verifier_key(Origin::Founded));
    let verifiers = keys.map(|key| Box::new(StandardVerifier::new(&key).unwrap()) as Box<dyn Verifier>);
    let note = Note::from_bytes(&monitor.get("checkpoint").1).unwrap();
    assert_eq!(note.verify(&VerifierList::new(verifiers.collect())).unwrap().0.len(), 2);
    let checkpoint = Checkpoint::from_bytes(note.text()).unwrap();
    assert_eq!(checkpoint.size(), 601);

    let bundles =
        ["000", "001", "002.p/89"].map(|name| monitor.get(&format!("tile/entries/{name}")).1).concat();
    let hashes = TileHashReader::new(601, *checkpoint.hash(), &monitor);
    let mut rest = &bundles[..];
    for index in 0..601 {
        let leaf;
        (leaf, rest) = rest[2..].split_at(u16::from_be_bytes([rest[0], rest[1]]).into());
        Entry::from_leaf(leaf).unwrap();
        if index % 50 == 0 {
            let proof = prove_record(601, index, &hashes).unwrap();
            check_record(&proof, 601, *checkpoint.hash(), index, record_hash(leaf)).unwrap();
        }
    }
    assert!(rest.is_empty());
    let far = "0/x018/x446/x744/x073/x709/x551/615";
    for absent in
        ["0/002", "0/002.p/90", "0/000.p/0", "1/000.p/3", "0/0", "data/000", "63/000", "255/000", far, "../x"]
    {
        assert_eq!(monitor.get(&format!("tile/{absent}")).0, 404, "{absent}");
    }

    assert!(String::from_utf8(monitor.get("metrics").1).unwrap().contains("\nblindnotary_log_entries 601"));
    until("it is ready", async || (monitor.get("readyz").0 == 200).then_some(())).await;
    [seats[0], seats[2]].into_iter().for_each(|seat| cluster.crash(seat));
    until("it is not ready", async || (cluster.get(seats[1], "/readyz").0 == 503).then_some(())).await;
    assert_eq!(cluster.get(seats[1], "/healthz").0, 200);
    let audit = blindnotary_log_tools::audit(&cluster.addresses, cluster.root.key(), |_, _| ()).await;
    assert!(matches!(audit, Err(AuditError::Incomplete(_))), "{audit:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_outlasts_a_restart_and_the_next_reads_only_what_is_new() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let commit = async |count| {
        let commits = (0..count).map(|_| notary.log.commit(notary.session(0), [0; 32], deadline()));
        assert!(join_all(commits).await.iter().all(Result::is_ok));
    };
    // More than two reads' worth.
    commit(9000).await;
    for seat in 0..3 {
        let has_all = async || cluster.reader(seat).heads().await.ok().filter(|(head, _)| head.size == 9001);
        until("it has applied them all", has_all).await;
    }
    cluster.verify(&[]).await;
    let (state, addresses, root) = (cluster.path("audit"), cluster.addresses.clone(), cluster.root.key());
    let seat = cluster.seats().await[1];
    let mut restarted = false;
    let restart = |_, _| {
        if !std::mem::replace(&mut restarted, true) {
            cluster.crash(seat);
            cluster.boot(seat);
        }
    };
    let first = audit_from(&state, &addresses, root, restart).await.unwrap();
    assert!(first.replicas.iter().all(|(_, checked)| *checked == Ok(9001)), "{first:?}");

    commit(10).await;
    cluster.verify(&[]).await;
    let mut reads = Vec::new();
    let second = audit_from(&state, &addresses, root, |done, _| reads.push(done)).await.unwrap();
    assert_eq!((second.resumed_at, second.head.size, second.kinds["commitment"]), (9001, 9011, 9010));
    assert!(reads.iter().all(|done| *done > 9001), "{reads:?}");
}

/// Founding a log twice is the one way to get two histories under the same keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_audit_finds_two_histories() {
    let mut cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    notary.issue(1).await;
    let (state, root) = (cluster.path("audit"), cluster.root.key());
    assert_eq!(audit_from(&state, &cluster.addresses, root, |_, _| ()).await.unwrap().cosigned, 3);

    let mut config = cluster.nodes[0].config.clone();
    config.listen = crate::harness::free_address();
    config.http = None;
    config.data_dir = cluster.path("twin");
    config.replicas = vec![config.listen.to_string()];
    blindnotary_log::create(&config).unwrap();
    let _twin = crate::harness::Process::start(config.clone(), Default::default());
    let log = blindnotary_log_client::LogClient::connect(&config.replicas, &notary.credentials);
    log.ready(deadline()).await.unwrap();
    log.append(&Entry::KeyRegistered(Box::new(notary.key.certificate().clone())), deadline()).await.unwrap();
    // So far it looks like a quorum that was restored from a backup, beside a replica that was left running.
    let both = [&cluster.addresses[..], &config.replicas].concat();
    let restored = audit_from(&state, &both, root, |_, _| ()).await;
    assert!(restored.unwrap_err().to_string().contains("a quorum holds 1 at most"));
    let of_first = async || audit_from(&state, &cluster.addresses, root, |_, _| ()).await;
    assert!(of_first().await.unwrap_err().to_string().contains("until you move"));
    fs::remove_dir_all(state.join("findings")).unwrap();
    assert_eq!(of_first().await.unwrap().resumed_at, 3);
    log.commit(notary.session(0), [0; 32], deadline()).await.unwrap();

    // The twin alone is a sound log, but not the one that was audited before.
    let twin = config.replicas.clone();
    let against_earlier = async || {
        keep_only_the_mirror(&state);
        audit_from(&state, &twin, root, |_, _| ()).await.unwrap_err().to_string()
    };
    assert!(against_earlier().await.starts_with("the log has shrunk to 2 entries"));
    for _ in 0..2 {
        log.commit(notary.session(0), [0; 32], deadline()).await.unwrap();
        blindnotary_log_tools::audit(&twin, root, |_, _| ()).await.unwrap();
        assert!(against_earlier().await.contains("gives another hash"));
    }
    // Nor is the first in order, now that the twin's checkpoint has been seen.
    fs::remove_dir_all(state.join("findings")).unwrap();
    assert!(of_first().await.unwrap_err().to_string().contains("a quorum signed 4 entries"));

    cluster.addresses.extend(config.replicas);
    let audit = blindnotary_log_tools::audit(&cluster.addresses, cluster.root.key(), |_, _| ()).await;
    assert!(
        matches!(&audit, Err(AuditError::Violation(why)) if why.contains("a quorum signed")),
        "{audit:?}"
    );

    // An audit ends at that finding. A monitor goes on to compare the entries.
    let state = cluster.path("monitor");
    let monitor = blindnotary_log_tools::Monitor::open(
        &state,
        cluster.addresses.clone(),
        root.into(),
        Default::default(),
    );
    let finding =
        until("it has compared them", async || fs::read_to_string(state.join("findings/invalid.txt")).ok());
    tokio::select! {
        Err(error) = monitor.await.unwrap().run(None) => panic!("{error}"),
        why = finding => assert!(why.starts_with("entry 1 differs"), "{why}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_reports_what_a_restore_has_lost_once_and_blames_no_entry() {
    let (mut cluster, _) = backed_up_log(1).await;
    let (state, root) = (cluster.path("audit"), cluster.root.key());
    cluster.notary().await.issue(1).await;
    audit_from(&state, &cluster.addresses, root, |_, _| ()).await.unwrap();
    let earlier = cluster.path("earlier");
    testbed::copy_folder(&state, &earlier).unwrap();
    keep_only_the_mirror(&earlier);
    restore(&mut cluster, 0, 0..1).await;
    // Its key takes the place of one that the audit remembers.
    let issued = cluster.notary().await.issue(3).await;
    cluster.verify(&issued).await;
    for state in [state, earlier] {
        let audit = async || audit_from(&state, &cluster.addresses, root, |_, _| ()).await;
        for _ in 0..2 {
            let why = audit().await.unwrap_err().to_string();
            assert!(why.contains("gives another hash") && why.contains("has noted a loss"), "{why}");
        }
        fs::remove_dir_all(state.join("findings")).unwrap();
        audit().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_audit_on_a_narrow_link_does_not_keep_a_monitor_from_seeing_the_log() {
    let mut cluster = Cluster::enroll(1).await;
    let (config, node) = (&cluster.nodes[0].config, cluster.nodes[0].credentials.certificate().node_id());
    let commitment =
        |ms| Entry::Commitment { session: blindnotary_trust::SessionId::mint(ms, node), digest: [1; 32] };
    blindnotary_log::create(config).unwrap();
    blindnotary_log_tools::fill(config, 1 << 19, 1 << 19, |range| range.map(commitment).collect())
        .await
        .unwrap();
    cluster.boot(0);
    let notary = cluster.notary().await;
    // A first audit takes minutes here.
    let narrow = testbed::Route::new(cluster.nodes[0].config.listen).unwrap();
    narrow.link().limit(testbed::link::Direction::Down, 1.0);
    let (state, addresses) = (cluster.path("monitor"), vec![narrow.addr().to_string()]);
    let monitor = blindnotary_log_tools::Monitor::open(
        &state,
        addresses,
        cluster.root.key().into(),
        Default::default(),
    );
    let watch = async {
        let seen = async || fs::read(state.join("seen")).ok();
        until("it has looked", seen).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let before = seen().await;
        notary.log.commit(notary.session(0), [0; 32], deadline()).await.unwrap();
        until("it sees the new entry", async || (seen().await != before).then_some(())).await;
    };
    tokio::select! {
        Err(error) = monitor.await.unwrap().run(None) => panic!("{error}"),
        () = watch => {}
    }
}

/// The second history is read for a while, and then lost, before the audit has compared any hash.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_that_is_cut_off_in_another_history_keeps_none_of_it() {
    let mut cluster = Cluster::start(1).await;
    let notary = cluster.notary().await.restarted(&cluster);
    let (state, addresses, root) = (cluster.path("audit"), cluster.addresses.clone(), cluster.root.key());
    let commit = async |count| {
        // A client that remembered the other history would stop the log.
        let log = blindnotary_log_client::LogClient::connect(&addresses, &notary.credentials);
        let commits = (0..count).map(|_| log.commit(notary.session(0), [0; 32], deadline()));
        assert!(join_all(commits).await.iter().all(Result::is_ok));
    };
    let first = cluster.nodes[0].config.data_dir.clone();
    commit(10).await;
    audit_from(&state, &addresses, root, |_, _| ()).await.unwrap();

    cluster.crash(0);
    cluster.nodes[0].config.data_dir = cluster.path("second");
    blindnotary_log::create(&cluster.nodes[0].config).unwrap();
    // More than an audit reads ahead of its judge.
    let (node, now_ms) = (notary.credentials.certificate().node_id(), notary.session(0).time_ms());
    let commitment =
        |_| Entry::Commitment { session: blindnotary_trust::SessionId::mint(now_ms, node), digest: [0; 32] };
    let make = |range: std::ops::Range<u64>| range.map(commitment).collect();
    blindnotary_log_tools::fill(&cluster.nodes[0].config, 1 << 18, now_ms, make).await.unwrap();
    cluster.boot(0);
    commit(1).await;
    keep_only_the_mirror(&state);
    let cut_off = audit_from(&state, &addresses, root, |_, _| cluster.crash(0)).await;
    assert!(matches!(cut_off, Err(AuditError::Incomplete(_))), "{cut_off:?}");

    cluster.nodes[0].config.data_dir = first;
    cluster.boot(0);
    commit(1).await;
    keep_only_the_mirror(&state);
    assert_eq!(audit_from(&state, &addresses, root, |_, _| ()).await.unwrap().resumed_at, 11);
}
