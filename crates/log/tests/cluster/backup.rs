//! Backups of a log that runs.

use std::fs;

use blindnotary_log::Replica;
use blindnotary_log_tools::{Backup, BackupError, back_up, describe};
use blindnotary_trust::{Entry, Scope, SessionId};
use testbed::copy_folder;

use crate::{
    damage::edit_snapshot,
    harness::{Cluster, deadline, until},
    restore::restore,
};

/// Brings the folder up to date from which [`restore`] takes seat 0's copy.
async fn take(cluster: &Cluster, seat: usize) -> Result<Backup, BackupError> {
    back_up(&cluster.path("backup-0"), cluster.root.key(), &cluster.reader(seat), &[]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_copies_only_what_is_new_and_restores_the_log_in_any_epoch() {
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
        assert!(matches!(take(&cluster, 0).await, Err(BackupError::OtherHistory)));
        fs::remove_dir_all(cluster.path("backup-0")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_fails_leaves_the_last_backup_and_the_next_keeps_its_segments() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let mut issued = notary.issue(1).await;
    cluster.verify(&issued).await;
    let first = take(&cluster, 0).await.unwrap();
    // A fourth node, which never runs, has the backup for its folder. Its segments get 16 entries.
    let folder = cluster.path("backup-0");
    let config = cluster.nodes[0].config.clone();
    let mut node = cluster.new_replica("vault", 0, config.listen, config.replicas);
    node.config.data_dir = folder.clone();
    cluster.nodes.push(node);
    edit_snapshot(&cluster, 3, |snapshot| snapshot[0] = 4);
    let vault = cluster.nodes.pop().unwrap().config;

    issued.extend(notary.issue(16).await);
    cluster.verify(&issued).await;
    let in_the_way = folder.join("entries/tail-000002");
    fs::create_dir(&in_the_way).unwrap();
    assert!(matches!(take(&cluster, 0).await, Err(BackupError::Folder(_))));
    assert_eq!(describe(&vault).await.unwrap().checkpoint, first.checkpoint);

    fs::remove_dir(&in_the_way).unwrap();
    let second = take(&cluster, 0).await.unwrap();
    assert_eq!((second.checkpoint.size, second.copied), (35, 3));
    let described = describe(&vault).await.unwrap();
    assert_eq!((described.checkpoint, described.is_cut_short), (second.checkpoint, false));

    // A run vouches for the files of earlier ones too.
    for name in ["entries/segments/000000", "entries/segments/000001"] {
        let file = folder.join(name);
        let sound = fs::read(&file).unwrap();
        for harmed in [sound[..100].to_vec(), vec![0; sound.len()]] {
            fs::write(&file, harmed).unwrap();
            let refusal = take(&cluster, 0).await.unwrap_err();
            assert!(refusal.to_string().contains(name), "{refusal}");
        }
        fs::write(&file, sound).unwrap();
    }
    restore(&mut cluster, 0, 0..3).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_outlasts_a_rollback_and_is_never_mixed_up_with_a_replicas_folder() {
    let mut cluster = Cluster::start(1).await;
    let (data, early) = (cluster.nodes[0].config.data_dir.clone(), cluster.path("early"));
    cluster.crash(0);
    copy_folder(&data, &early).unwrap();
    cluster.boot(0);
    cluster.notary().await.issue(1).await;
    take(&cluster, 0).await.unwrap();
    let refusal = back_up(&early, cluster.root.key(), &cluster.reader(0), &[]).await.unwrap_err();
    assert!(refusal.to_string().contains("a replica's data folder"), "{refusal}");

    let snapshot = cluster.path("backup-0/entries/snapshot");
    let saved = fs::read(&snapshot).unwrap();
    cluster.crash(0);
    copy_folder(&early, &data).unwrap();
    cluster.boot(0);
    for attestations in [0, 2] {
        cluster.notary().await.issue(attestations).await;
        assert!(matches!(take(&cluster, 0).await, Err(BackupError::OtherHistory)));
    }
    assert_eq!(fs::read(&snapshot).unwrap(), saved);

    cluster.roll_back(0);
    let refusal = Replica::open(&cluster.nodes[0].config, Default::default()).await.err().unwrap();
    assert!(refusal.to_string().contains("it is a backup"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_takes_many_reads_holds_every_entry() {
    let mut cluster = Cluster::enroll(1).await;
    let (config, node) = (&cluster.nodes[0].config, cluster.nodes[0].credentials.certificate().node_id());
    let commitment = |time_ms| Entry::Commitment { session: SessionId::mint(time_ms, node), digest: [1; 32] };
    blindnotary_log::create(config).unwrap();
    blindnotary_log_tools::fill(config, 1 << 16, 1 << 16, |range| range.map(commitment).collect())
        .await
        .unwrap();
    cluster.boot(0);
    cluster.notary().await.issue(1).await;
    let backup = take(&cluster, 0).await.unwrap();
    assert_eq!(backup.copied, (1 << 16) + 3);
    assert_eq!(backup.checkpoint, cluster.reader(0).heads().await.unwrap().0);
    cluster.roll_back(0);
    assert_eq!(describe(&cluster.nodes[0].config).await.unwrap().checkpoint, backup.checkpoint);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_lags_is_not_said_to_have_lost_entries() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    cluster.verify(&notary.issue(1).await).await;
    let [leader, lagging, _] = cluster.seats().await[..] else { unreachable!() };
    take(&cluster, lagging).await.unwrap();
    cluster.isolate(lagging);
    let size = notary.issue(1).await[0].receipt.checkpoint.size;
    until("it is backed up", async || {
        take(&cluster, leader).await.ok().filter(|it| it.checkpoint.size == size)
    })
    .await;
    let outcome = take(&cluster, lagging).await;
    assert!(matches!(outcome, Err(BackupError::Behind { has: 3, held: 5 })), "{outcome:?}");
}
