//! Histories that every disk which answers has forgotten.

use std::fs;

use blindnotary_log::LogClient;
use blindnotary_trust::Attestation;
use testbed::{copy_folder, roll_back_disk};

use crate::{
    harness::{Cluster, a_while, until},
    restore::{backed_up_log, power_cut, run_ahead},
};

/// Stops every replica, and copies its disk to `NAME-SEAT`.
fn snapshot(cluster: &mut Cluster, name: &str) {
    (0..cluster.nodes.len()).for_each(|seat| cluster.crash(seat));
    for (seat, node) in cluster.nodes.iter().enumerate() {
        copy_folder(&node.config.data_dir, &cluster.path(&format!("{name}-{seat}"))).unwrap();
    }
}

fn revert(cluster: &Cluster, name: &str, seat: usize) {
    roll_back_disk(&cluster.path(&format!("{name}-{seat}")), &cluster.nodes[seat].config.data_dir).unwrap();
}

/// A log of three that runs, with the snapshots `first`.
async fn snapshotted_log() -> Cluster {
    let (mut cluster, _) = backed_up_log(3).await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
    cluster
}

/// Waits until the file `seen` of `seat` covers `attestation`.
pub async fn await_seen(cluster: &Cluster, seat: usize, attestation: &Attestation) {
    let path = cluster.nodes[seat].config.data_dir.join("seen");
    let seen = || postcard::from_bytes::<(u8, u32, u64)>(fs::read(&path).ok()?.get(12..)?).ok();
    until("it has noted the commit", async || seen().filter(|(.., size)| *size > attestation.receipt.index))
        .await;
}

/// All three disks go back, and confirm the attestation returned. In a power cut seat 0 then gets the disk that it had
/// before, whose log ends in a later term.
async fn one_disk_goes_forward_again() -> (Cluster, Attestation) {
    let mut cluster = snapshotted_log().await;
    run_ahead(&mut cluster).await;
    power_cut(&mut cluster, |cluster| {
        snapshot(cluster, "ahead");
        (0..3).for_each(|seat| revert(cluster, "first", seat));
    });
    let confirmed = cluster.notary().await.issue(1).await.remove(0);
    for seat in 1..3 {
        await_seen(&cluster, seat, &confirmed).await;
    }
    power_cut(&mut cluster, |cluster| revert(cluster, "ahead", 0));
    (cluster, confirmed)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_a_forgotten_history_erases_nothing_that_was_confirmed_since() {
    let (mut cluster, confirmed) = one_disk_goes_forward_again().await;
    // Once one has given up its folder, the other may never hear a leader.
    let is_alarmed = async || cluster.survey().await.needs().any(|needs| needs.kept == ["forked"]);
    until("one raises the alarm", async || is_alarmed().await.then_some(())).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    for node in &cluster.nodes[1..] {
        let holds = |folder: &str| {
            let journal = fs::read(node.config.data_dir.join(folder).join("0000000000")).unwrap_or_default();
            journal.windows(32).any(|window| window == confirmed.session.to_bytes())
        };
        assert!(holds("forked/batches") || holds("batches"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the log keeps what two intact disks hold")]
async fn known_issue_a_disk_from_a_forgotten_history_outranks_intact_ones_in_a_power_cut() {
    let (cluster, confirmed) = one_disk_goes_forward_again().await;
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    let found = log.attestation(confirmed.session, a_while()).await;
    assert!(matches!(found, Ok(Some(_))), "the log keeps what two intact disks hold");
}

/// It remembers starts of the others that they have forgotten. If it took those for the later ones, it would have them
/// all recover anew, and they would wait for the seat that is still gone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_declared_gone_unseats_nobody_when_it_returns() {
    let (mut cluster, issued) = backed_up_log(5).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
    for _ in 0..2 {
        cluster.await_leader().await;
        power_cut(&mut cluster, |_| ());
    }
    cluster.await_leader().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..3).for_each(|seat| revert(&cluster, "first", seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[3, 4]).await;
    cluster.await_leader().await;
    cluster.boot(3);
    cluster.verify(&issued).await;
}
