//! Each loss begins a new origin, and nothing else does.

use blindnotary_trust::Origin;

use crate::{
    damage::issue_past_a_snapshot,
    harness::{Cluster, until},
    restore::{backed_up_log, power_cut},
};

/// Checks that `seat` serves the tree of `origin`, and none of the `earlier` ones.
async fn assert_serves(cluster: &Cluster, seat: usize, origin: Origin, earlier: &[Origin]) {
    let get = |origin: Origin, path: &str| cluster.get(seat, &format!("{}/{path}", origin.prefix()));
    let (_, note) =
        until("it has a checkpoint", async || Some(get(origin, "checkpoint")).filter(|it| it.0 == 200)).await;
    assert!(note.starts_with(format!("{}\n", origin.line(cluster.root.cluster())).as_bytes()));
    assert_eq!(get(origin, "tile/0/000.p/1").0, 200);
    for &other in earlier {
        assert_eq!(["checkpoint", "tile/0/000.p/1"].map(|path| get(other, path).0), [404; 2]);
    }
}

/// Two disks go back to the same backups twice, so three trees part at one index.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_word_that_gives_entries_up_begins_a_new_origin_with_new_addresses() {
    let (mut cluster, _) = backed_up_log(3).await;
    cluster.await_leader().await;
    cluster.verify(&cluster.notary().await.issue(1).await).await;
    power_cut(&mut cluster, |cluster| (0..2).for_each(|seat| cluster.back_up(seat)));
    let mut earlier = vec![cluster.notary().await.issue(1).await[0].receipt.cosignatures.origin];
    assert_eq!(earlier, [Origin::Founded], "a power cut is no loss");
    for _ in 0..2 {
        (0..3).for_each(|seat| cluster.crash(seat));
        (0..2).for_each(|seat| cluster.roll_back(seat));
        (0..2).for_each(|seat| cluster.boot(seat));
        cluster.declare_gone(&[2]).await;
        let origin = cluster.reader(cluster.await_leader().await).origin().await.unwrap();
        assert!(!earlier.contains(&origin), "one origin signs one tree");
        assert_eq!(cluster.notary().await.issue(1).await[0].receipt.cosignatures.origin, origin);
        for seat in 0..2 {
            assert_serves(&cluster, seat, origin, &earlier).await;
        }
        earlier.push(origin);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_origin_of_a_word_outlasts_an_empty_disk_and_a_power_cut() {
    let mut cluster = Cluster::start(3).await;
    cluster.verify(&cluster.notary().await.issue(1).await).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[2]).await;
    let issued = issue_past_a_snapshot(&cluster.notary().await).await;
    let origin = issued[0].receipt.cosignatures.origin;
    cluster.wipe(2);
    cluster.boot(2);
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |_| ());
    cluster.await_leader().await;
    // No quorum is left without the seat that copied the log.
    cluster.crash(0);
    assert_eq!(cluster.notary().await.issue(1).await[0].receipt.cosignatures.origin, origin);
    assert_serves(&cluster, 2, origin, &[Origin::Founded]).await;
}
