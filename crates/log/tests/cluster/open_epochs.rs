//! What signed epochs don't prevent.

use std::fs;

use blindnotary_log_client::{EpochMemory, LogClient, Reader, State};

use blindnotary_trust::{Checkpoint, Epoch, Identity, PledgedEpoch, Restore, Role};

use crate::{
    harness::{Cluster, a_while, until},
    restore::{backed_up_log, restore},
};

/// A record of epoch 1 that no running replica has adopted.
fn unused_record(cluster: &Cluster) -> Epoch {
    let checkpoint = Checkpoint { size: 0, root: [0; 32] };
    let restore = Restore { checkpoint, copy: 0, copy_ends_ms: 0, signed_ms: 0 };
    cluster.root.sign_restore(1, restore, Vec::new()).unwrap()
}

/// Has a caller who knows that record, with the pledges of these replicas, call a sound log.
async fn assert_outlasts_unused_record(cluster: &Cluster, pledgers: &[&Identity]) {
    #[derive(serde::Serialize)]
    struct File {
        version: u32,
        record: PledgedEpoch,
    }
    cluster.await_leader().await;
    let epoch = unused_record(cluster);
    let pledges = pledgers.iter().map(|replica| epoch.pledge(replica)).collect();
    let text = toml::to_string(&File { version: 1, record: PledgedEpoch::new(epoch, pledges) }).unwrap();
    fs::create_dir_all(cluster.path("caller/epochs")).unwrap();
    fs::write(cluster.path("caller/epochs/1.toml"), text).unwrap();
    for address in &cluster.addresses {
        until("it has been told", async || {
            let caller = EpochMemory::open(cluster.root.key(), [cluster.path("caller")]);
            Reader::new(address, caller).status().await.ok();
            let status = Reader::new(address, cluster.root.key()).status().await.ok()?;
            (status.state == State::Recovering).then_some(())
        })
        .await;
    }
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    assert!(log.ready(a_while()).await.is_ok(), "a sound log has halted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a sound log has halted")]
async fn known_issue_an_unused_record_halts_the_epoch_that_has_its_number() {
    let (mut cluster, _) = backed_up_log(3).await;
    restore(&mut cluster, 0, 0..3).await;
    assert_outlasts_unused_record(&cluster, &[]).await;
}

/// The test signs the pledges that two seats would have sent in their greetings, each before it gave the record up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a sound log has halted")]
async fn known_issue_pledges_for_a_record_that_was_given_up_still_add_up() {
    let cluster = Cluster::start(3).await;
    assert_outlasts_unused_record(&cluster, &[0, 1].map(|seat| cluster.nodes[seat].credentials.identity()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a sound log has halted")]
async fn known_issue_a_restore_that_was_rehearsed_on_other_hosts_ends_the_live_log() {
    let cluster = Cluster::start(3).await;
    let hosts = [0, 1].map(|seat| cluster.root.enroll("rehearsal", Role::Replica, Some(seat)).unwrap());
    assert_outlasts_unused_record(&cluster, &hosts.each_ref()).await;
}
