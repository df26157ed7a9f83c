//! Folders of a history that a restore has given up come back, and meet the restored one or don't.

use std::{fs, sync::atomic::Ordering::Relaxed};

use blindnotary_log::{LogClient, State};
use blindnotary_trust::Attestation;
use tokio::time::sleep_until;

use crate::{
    harness::{Cluster, a_while, deadline, until},
    restore::{adopt, backed_up_log, is_kept_aside, power_cut, restore, run_ahead},
};

/// Takes away the folders of the first `seats` under the name `out`, and puts those named `back` in their place.
fn mount(cluster: &Cluster, seats: usize, out: &str, back: Option<&str>) {
    for folder in cluster.nodes[..seats].iter().map(|node| &node.config.data_dir) {
        fs::rename(folder, folder.with_extension(out)).unwrap();
        back.inspect(|back| fs::rename(folder.with_extension(back), folder).unwrap());
    }
}

/// As if each replica's key had been installed on another host, which knows of no `--adopt`.
fn change_hosts(cluster: &Cluster) {
    let files = cluster.nodes.iter().flat_map(|node| fs::read_dir(&node.config.credentials).unwrap());
    let notes = files.flatten().filter(|file| file.file_name().to_string_lossy().starts_with("adopted-"));
    notes.for_each(|note| fs::remove_file(note.path()).unwrap());
}

async fn assert_waits(cluster: &Cluster) {
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    assert!(log.ready(a_while()).await.is_err(), "the earlier history went on");
}

/// A log that has lost the folders of the first `seats` and been restored, and all that it has confirmed and kept.
async fn restored_without(seats: usize) -> (Cluster, Vec<Attestation>) {
    let (mut cluster, kept) = backed_up_log(5).await;
    cluster.await_leader().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    mount(&cluster, seats, "lost", None);
    restore(&mut cluster, 0, 0..5).await;
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.verify(&issued).await;
    (cluster, issued)
}

/// Stops every replica, and starts the first `seats` on the folders that they had lost.
fn bring_back(cluster: &mut Cluster, seats: usize) {
    (0..5).for_each(|seat| cluster.crash(seat));
    mount(cluster, seats, "restored", Some("lost"));
    (0..seats).for_each(|seat| cluster.boot(seat));
}

/// Waits until the first four have stopped serving, and have that on their disks.
async fn await_superseded(cluster: &Cluster) {
    let forked = cluster.nodes[4].config.data_dir.join("forked");
    for seat in 0..4 {
        until("it stops", async || {
            assert!(!forked.exists(), "the restored history gave way");
            (cluster.state(seat).await? == State::Recovering).then_some(())
        })
        .await;
    }
}

/// Three volumes drop away, the log is restored without them, and a reboot mounts them again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn original_folders_that_return_after_a_restore_do_not_undo_it() {
    for was_restored_before in [false, true] {
        let (mut cluster, kept) = backed_up_log(5).await;
        if was_restored_before {
            restore(&mut cluster, 0, 0..5).await;
        }
        run_ahead(&mut cluster).await;
        (0..5).for_each(|seat| cluster.crash(seat));
        mount(&cluster, 3, "lost", None);
        restore(&mut cluster, 0, 0..5).await;
        let notary = cluster.notary().await;
        let issued = [kept, notary.issue(2).await].concat();
        cluster.verify(&issued).await;

        drop(notary);
        change_hosts(&cluster);
        power_cut(&mut cluster, |cluster| mount(cluster, 3, "restored", Some("lost")));
        assert_waits(&cluster).await;
        power_cut(&mut cluster, |cluster| mount(cluster, 3, "lost", Some("restored")));
        cluster.verify(&issued).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_that_return_to_the_hosts_of_a_restore_wait_though_no_restored_replica_runs() {
    for seats in [4, 5] {
        let (mut cluster, issued) = restored_without(seats).await;
        bring_back(&mut cluster, seats);
        assert_waits(&cluster).await;
        power_cut(&mut cluster, |cluster| mount(cluster, seats, "lost", Some("restored")));
        cluster.verify(&issued).await;
    }
}

/// Release 0.3.0 wrote none, and the guide says to delete it after a rollback.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_without_a_stamp_undo_no_restore() {
    let (mut cluster, issued) = restored_without(5).await;
    for node in &cluster.nodes {
        fs::remove_file(node.config.data_dir.with_extension("lost").join("stamp")).unwrap();
    }
    bring_back(&mut cluster, 5);
    assert_waits(&cluster).await;
    power_cut(&mut cluster, |cluster| {
        mount(cluster, 5, "lost", Some("restored"));
        delete_stamps(cluster);
    });
    cluster.verify(&issued).await;
}

/// Release 0.3.0 wrote neither `stamp` nor `adoption`, so those of the restored folders stay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_folders_that_are_written_over_the_restored_ones_undo_no_restore() {
    let (mut cluster, _) = restored_without(5).await;
    power_cut(&mut cluster, |cluster| {
        mount(cluster, 5, "restored", Some("lost"));
        for folder in cluster.nodes.iter().map(|node| &node.config.data_dir) {
            fs::copy(folder.with_extension("restored").join("adoption"), folder.join("adoption")).unwrap();
        }
        delete_stamps(cluster);
    });
    assert_waits(&cluster).await;
}

fn delete_stamps(cluster: &mut Cluster) {
    cluster.nodes.iter().for_each(|node| fs::remove_file(node.config.data_dir.join("stamp")).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_joined_a_restore_late_knows_its_folder_without_a_stamp() {
    let (mut cluster, issued) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..5).await;
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.await_leader().await;
    cluster.boot(4);
    cluster.await_leader().await;
    power_cut(&mut cluster, delete_stamps);
    cluster.verify(&issued).await;
}

/// That host keeps a note of a restore which never began.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mistaken_adoption_halts_nothing_when_the_stamps_are_deleted_later() {
    let mut cluster = Cluster::start(3).await;
    let issued = cluster.notary().await.issue(1).await;
    cluster.crash(0);
    blindnotary_log::adopt(&cluster.nodes[0].config, Default::default()).await.unwrap();
    cluster.boot(0);
    cluster.await_leader().await;
    power_cut(&mut cluster, delete_stamps);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_of_an_attempt_that_was_never_started_undo_no_restore() {
    let (mut cluster, _) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..5).await;
    mount(&cluster, 5, "lost", None);
    restore(&mut cluster, 0, 0..5).await;
    cluster.await_leader().await;
    bring_back(&mut cluster, 5);
    assert_waits(&cluster).await;
}

/// Neither leaves a note that holds up a later power cut with one dead host.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mistaken_adoption_and_the_trial_of_a_backup_cost_nothing_later() {
    let (mut cluster, issued) = backed_up_log(5).await;
    cluster.await_leader().await;
    cluster.crash(0);
    blindnotary_log::adopt(&cluster.nodes[0].config, Default::default()).await.unwrap();
    cluster.boot(0);
    cluster.await_leader().await;
    let issued = [issued, cluster.notary().await.issue(1).await].concat();
    for node in &cluster.nodes {
        let mut trial = node.config.clone();
        trial.data_dir.set_file_name("trial");
        testbed::copy_folder(&cluster.path("backup-0"), &trial.data_dir).unwrap();
        assert!(blindnotary_log::adopt(&trial, Default::default()).await.unwrap().is_noted);
    }
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_hosts_wait_while_a_notary_runs_that_has_seen_the_restored_log() {
    let (mut cluster, _) = restored_without(4).await;
    let notary = cluster.notary().await;
    sleep_until(a_while()).await;
    change_hosts(&cluster);
    (0..5).for_each(|seat| cluster.crash(seat));
    mount(&cluster, 4, "restored", Some("lost"));
    // The notary has 2 s to reach them in any case, which a loaded machine may not allow.
    (0..2).for_each(|seat| cluster.boot(seat));
    sleep_until(a_while()).await;
    (2..4).for_each(|seat| cluster.boot(seat));
    notary.expect_halt().await;
}

/// Nothing that runs has seen the restore, so this is a power cut with one dead host.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed attestation is lost")]
async fn known_issue_four_earlier_hosts_that_hear_nothing_of_a_restore_serve_without_its_entries() {
    let (mut cluster, issued) = restored_without(4).await;
    change_hosts(&cluster);
    bring_back(&mut cluster, 4);
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    let found = log.attestation(issued.last().unwrap().session, deadline()).await;
    assert!(!matches!(found, Ok(None)), "a confirmed attestation is lost");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_history_that_has_resumed_stops_for_good_once_it_hears_of_the_restore() {
    let (mut cluster, issued) = restored_without(4).await;
    change_hosts(&cluster);
    bring_back(&mut cluster, 4);
    cluster.await_leader().await;
    cluster.boot(4);
    await_superseded(&cluster).await;
    assert_waits(&cluster).await;

    cluster.crash(4);
    assert_waits(&cluster).await;
    // One that remembers is enough.
    (0..4).for_each(|seat| cluster.crash(seat));
    (1..4).for_each(|seat| fs::remove_file(cluster.nodes[seat].config.data_dir.join("superseded")).unwrap());
    (0..4).for_each(|seat| cluster.boot(seat));
    assert_waits(&cluster).await;
    power_cut(&mut cluster, |cluster| mount(cluster, 4, "lost", Some("restored")));
    cluster.verify(&issued).await;
}

/// The clocks are behind that restore's, so only what the copy has heard makes a new restore the later one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_operator_can_keep_a_history_that_has_heard_of_a_later_one() {
    let (mut cluster, _) = restored_without(4).await;
    change_hosts(&cluster);
    bring_back(&mut cluster, 4);
    let issued = cluster.notary().await.issue(2).await;
    cluster.verify(&issued).await;
    cluster.back_up(4);
    cluster.boot(4);
    await_superseded(&cluster).await;
    cluster.back_up(0);
    set_clocks(&cluster, -TWO_HOURS_MS);
    adopt(&mut cluster, 0, 0..4).await;
    set_clocks(&cluster, 0);
    (0..5).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;

    // A backup of the history that was dropped has no say from now on.
    cluster.roll_back(4);
    cluster.boot(4);
    cluster.verify(&issued).await;
}

const TWO_HOURS_MS: i64 = 2 * 3600 * 1000;

fn set_clocks(cluster: &Cluster, skew_ms: i64) {
    cluster.nodes.iter().for_each(|node| node.skew.store(skew_ms, Relaxed));
}

/// Restores the log under clocks that are ahead, and then again under right ones on four seats. Then the fifth returns.
async fn abandon_a_restore(between: fn(&Cluster)) {
    let (mut cluster, kept) = backed_up_log(5).await;
    set_clocks(&cluster, TWO_HOURS_MS);
    restore(&mut cluster, 0, 0..5).await;
    let abandoned = cluster.notary().await.issue(1).await;
    cluster.verify(&abandoned).await;
    set_clocks(&cluster, 0);
    between(&cluster);
    restore(&mut cluster, 0, 0..4).await;
    let notary = cluster.notary().await;
    cluster.boot(4);
    until("one side gives way", async || {
        let has_stopped = cluster.nodes[0].config.data_dir.join("superseded").exists();
        assert!(!has_stopped, "an abandoned restore halts the log");
        is_kept_aside(&cluster, 4, &abandoned[0]).then_some(())
    })
    .await;
    cluster.verify(&[kept, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folder_of_an_abandoned_restore_halts_nothing_though_its_clocks_were_ahead() {
    abandon_a_restore(|_| ()).await;
}

/// To the four, this is a later restore that they have missed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "an abandoned restore halts the log")]
async fn known_issue_an_abandoned_restore_whose_clocks_were_ahead_halts_a_log_on_other_hosts() {
    abandon_a_restore(change_hosts).await;
}
