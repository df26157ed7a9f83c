//! Damage on several replicas, and damage that something other than the scrub meets first.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_log::ReplicaError;
use blindnotary_trust::Attestation;
use tokio::time::{sleep, timeout};

use crate::{
    damage::{edit_snapshot, issue_past_a_snapshot, probe_verdicts},
    harness::{Cluster, Notary, until},
    restore::{restore, sign},
};

/// A log with segments of 16 entries, and dozens of them sealed.
async fn sealed_log(seats: usize) -> (Cluster, Notary, Vec<Attestation>) {
    sealed_log_of_height(seats, 4).await
}

async fn sealed_log_of_height(seats: usize, height: u8) -> (Cluster, Notary, Vec<Attestation>) {
    let mut cluster = Cluster::enroll(seats).await;
    for seat in 0..seats {
        blindnotary_log::create(&cluster.nodes[seat].config).unwrap();
        edit_snapshot(&cluster, seat, |snapshot| snapshot[0] = height);
        cluster.boot(seat);
    }
    let notary = cluster.notary().await;
    let issued = issue_past_a_snapshot(&notary).await;
    cluster.verify(&issued).await;
    (cluster, notary, issued)
}

fn file(cluster: &Cluster, seat: usize, name: &str) -> PathBuf {
    cluster.nodes[seat].config.data_dir.join(name)
}

/// Flips a bit in the file's first byte.
fn flip(cluster: &Cluster, seat: usize, name: &str) {
    flip_at(&file(cluster, seat, name), |_| 0);
}

/// Writes in place, since the replica may be adding to the file.
fn flip_at(path: &Path, place: impl FnOnce(&[u8]) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = place(&bytes);
    bytes[at] ^= 1;
    fs::File::options().write(true).open(path).unwrap().write_all(&bytes[..=at]).unwrap();
}

fn rebuilds(cluster: &Cluster, seat: usize) -> f64 {
    cluster.metric(seat, "repairs_total{reason=\"Damaged\"}")
}

/// Checks every entry on every replica, and that none gave up its folder.
async fn verify_mended(cluster: &Cluster, issued: &[Attestation]) {
    cluster.verify(issued).await;
    (0..cluster.nodes.len()).for_each(|seat| assert_eq!(rebuilds(cluster, seat), 0.0));
}

/// Has every read of the file fail with `EIO`, as Linux does at the start of a process's memory. Gives the real file.
#[cfg(target_os = "linux")]
fn make_unreadable(path: &Path) -> PathBuf {
    let kept = path.with_extension("kept");
    fs::rename(path, &kept).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    kept
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_error_at_the_start_costs_a_folder_only_if_the_log_serves_without_it() {
    let mut cluster = Cluster::start(3).await;
    let issued = cluster.notary().await.issue(3).await;
    cluster.verify(&issued).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    let paths = [0, 1, 2].map(|seat| file(&cluster, seat, "replica.toml"));
    let kept = paths.each_ref().map(|path| make_unreadable(path));
    (0..3).for_each(|seat| cluster.boot(seat));
    for node in &mut cluster.nodes {
        let error = node.process.take().unwrap().exit(false).await.unwrap_err();
        assert!(error.to_string().contains("the disk failed a read"), "{error}");
    }
    kept.iter().zip(&paths).for_each(|(kept, path)| fs::rename(kept, path).unwrap());
    (0..3).for_each(|seat| cluster.boot(seat));
    verify_mended(&cluster, &issued).await;

    cluster.crash(0);
    cluster.await_leader().await;
    make_unreadable(&paths[0]);
    cluster.boot(0);
    cluster.verify(&issued).await;
    assert_eq!(rebuilds(&cluster, 0), 1.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_that_meet_damage_on_every_replica_are_answered_once_it_is_mended() {
    let (cluster, _, issued) = sealed_log(3).await;
    (0..3).for_each(|seat| flip(&cluster, seat, &format!("entries/segments/00000{seat}")));
    for seat in 0..3 {
        assert_eq!(cluster.reader(seat).entries(0, 100).await.unwrap()[2], issued[0].entry());
    }
    verify_mended(&cluster, &issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_log_mends_its_segments_too() {
    let (mut cluster, _, issued) = sealed_log(3).await;
    cluster.back_up(0);
    restore(&mut cluster, 0, 0..3).await;
    cluster.await_leader().await;
    (0..3).for_each(|seat| flip(&cluster, seat, &format!("entries/segments/00000{seat}")));
    verify_mended(&cluster, &issued).await;
}

/// The judge reads the oldest segment for the repeated entries, and the merged index for the keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quorum_that_meets_damage_while_it_applies_entries_mends_that_and_goes_on() {
    let (cluster, notary, issued) = sealed_log(3).await;
    (0..2).for_each(|seat| flip(&cluster, seat, "entries/segments/000000"));
    (0..3).for_each(|seat| flip(&cluster, seat, "entries/keys/1-000000"));
    probe_verdicts(&notary, &issued[0]).await;
    let later = cluster.notary().await.issue(1).await;
    verify_mended(&cluster, &[issued, later].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_each_start_without_a_sealed_file_get_it_from_one_another() {
    let (mut cluster, _, issued) = sealed_log(3).await;
    for seat in 0..3 {
        cluster.crash(seat);
        fs::remove_file(file(&cluster, seat, &format!("entries/segments/00000{seat}"))).unwrap();
    }
    (0..3).for_each(|seat| cluster.boot(seat));
    verify_mended(&cluster, &issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_segment_that_every_replica_has_lost_costs_no_folder_and_stops_no_new_entry() {
    let (cluster, notary, _) = sealed_log(3).await;
    let name = "entries/segments/000002";
    let sound = fs::read(file(&cluster, 0, name)).unwrap();
    (0..3).for_each(|seat| flip(&cluster, seat, name));
    for seat in 0..3 {
        until("it finds the damage", async || (cluster.metric(seat, "repair_due") > 0.0).then_some(())).await;
    }
    let issued = notary.issue(1).await;
    // As an operator would, from a backup.
    fs::write(file(&cluster, 0, name), sound).unwrap();
    for seat in 0..3 {
        until("it is mended", async || (cluster.metric(seat, "repair_due") == 0.0).then_some(())).await;
    }
    verify_mended(&cluster, &issued).await;
}

/// Replicas that start together scrub together. Were two of three to give up their folders, the log would never return.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_all_need_a_rebuild_take_turns() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let issued = notary.issue(5).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.await_leader().await;
    // Each loses another batch, which the first to be rebuilt then needs.
    for (seat, attestation) in issued.iter().enumerate().take(3) {
        let session = attestation.session.to_bytes();
        let place = |bytes: &[u8]| bytes.windows(session.len()).position(|window| window == session).unwrap();
        flip_at(&file(&cluster, seat, "batches/0000000000"), place);
    }
    let labels = || [0, 1, 2].map(|seat| fs::read(file(&cluster, seat, "replica.toml")).ok());
    let before = labels();
    for count in 1..=3 {
        let rebuilt = || labels().iter().zip(&before).filter(|(now, then)| now != then).count();
        until("one more is rebuilt", async || (rebuilt() >= count).then_some(())).await;
        notary.issue(1).await;
    }
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
    (0..3).for_each(|seat| assert_eq!(rebuilds(&cluster, seat), 1.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_meets_damage_while_it_stops_keeps_its_folder() {
    let (mut cluster, _, issued) = sealed_log(3).await;
    let leader = cluster.await_leader().await;
    flip(&cluster, leader, "entries/segments/000000");
    // Its hand-over then takes its whole second.
    cluster.isolate(leader);
    let reader = cluster.reader(leader);
    let read = async {
        sleep(Duration::from_millis(100)).await;
        timeout(Duration::from_secs(1), reader.entries(0, 1)).await.ok();
    };
    let (exit, ()) = tokio::join!(cluster.nodes[leader].process.take().unwrap().exit(true), read);
    exit.unwrap();
    assert!(!file(&cluster, leader, "damaged").exists() && !file(&cluster, leader, "damaged.txt").exists());
    cluster.heal();
    cluster.boot(leader);
    verify_mended(&cluster, &issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_with_a_flipped_bit_in_any_sealed_file_is_not_adopted() {
    let (mut cluster, _, issued) = sealed_log(1).await;
    cluster.crash(0);
    let config = cluster.nodes[0].config.clone();
    let epoch = sign(&cluster, 0).await;
    for name in ["entries/segments/000001", "entries/keys/1-000000"] {
        flip(&cluster, 0, name);
        let refusal = blindnotary_log_tools::adopt(&config, &epoch).await.unwrap_err();
        assert!(matches!(&refusal, ReplicaError::Damaged(_, why) if why.contains(name)), "{refusal}");
        flip(&cluster, 0, name);
    }
    let adopted = blindnotary_log_tools::adopt(&config, &epoch).await.unwrap();
    assert_eq!((adopted.checkpoint.size, adopted.is_cut_short), (601, false));
    cluster.boot(0);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_segment_with_other_damage_on_each_copy_is_pieced_together() {
    let (cluster, notary, issued) = sealed_log_of_height(3, 9).await;
    let segment = |seat| file(&cluster, seat, "entries/segments/000000");
    // A replica keeps its newest sealed segment in memory.
    notary.issue(600).await;
    until("all have sealed the next", async || {
        (0..3).all(|seat| segment(seat).with_file_name("000002").exists()).then_some(())
    })
    .await;
    // No replica may mend its copy from one that is still sound.
    (0..3).for_each(|seat| cluster.isolate(seat));
    for seat in 0..3 {
        flip_at(&segment(seat), |_| seat * 3 * 4096);
    }
    cluster.heal();
    for seat in 0..3 {
        until("it is mended", async || cluster.reader(seat).entries(0, 512).await.ok()).await;
    }
    verify_mended(&cluster, &issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_starts_without_its_newest_sealed_file_copies_only_that() {
    let (mut cluster, _, issued) = sealed_log(3).await;
    cluster.crash(0);
    // The snapshot ends in its tail. A crash may have left a second, and segments beyond it.
    for part in testbed::list_folder(&file(&cluster, 0, "entries")).unwrap() {
        if let Some(number) = part.to_str().unwrap().strip_prefix("tail-") {
            let newest = number.parse::<u64>().unwrap().saturating_sub(1);
            fs::remove_file(file(&cluster, 0, &format!("entries/segments/{newest:06}"))).unwrap();
        }
    }
    cluster.boot(0);
    verify_mended(&cluster, &issued).await;
}
