//! Promises that the log is known to break. Each test fails on the line that states its promise.

use blindnotary_log_client::LogClient;

use blindnotary_trust::Role;

use crate::harness::{Cluster, a_while, deadline};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a majority of the replicas is enough")]
async fn known_issue_a_new_log_waits_for_every_founder() {
    let mut cluster = Cluster::enroll(5).await;
    for seat in 0..4 {
        blindnotary_log::create(&cluster.nodes[seat].config).unwrap();
        cluster.boot(seat);
    }
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    let answer = log.ready(a_while()).await;
    blindnotary_log::create(&cluster.nodes[4].config).unwrap();
    cluster.boot(4);
    log.ready(deadline()).await.unwrap();
    assert!(answer.is_ok(), "a majority of the replicas is enough");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a majority of the replicas is enough")]
async fn known_issue_one_dead_replica_and_one_restart_halt_a_log_of_three() {
    let mut cluster = Cluster::start(3).await;
    cluster.notary().await;
    [0, 1].into_iter().for_each(|seat| cluster.crash(seat));
    cluster.boot(1);
    let (_, log) = cluster.node("operator", Role::Operator);
    let answer = log.attestation(blindnotary_trust::SessionId::earliest(0), a_while()).await;
    cluster.boot(0);
    log.ready(deadline()).await.unwrap();
    assert!(answer.is_ok(), "a majority of the replicas is enough");
}
