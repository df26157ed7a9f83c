//! Restores with `adopt`, the folders that they leave behind, and backups of single replicas.

use std::{fs, io, ops::Range, path::Path, time::Duration};

use blindnotary_log::{Reader, State};
use blindnotary_trust::Attestation;
use testbed::copy_folder;
use tokio::time::sleep_until;

use crate::{
    damage::issue_past_a_snapshot,
    harness::{CLIENTS, Cluster, Notary, a_while, deadline, free_address, until},
};

/// Stops every replica, and has `seats` adopt the backup of seat `from`.
pub async fn adopt(cluster: &mut Cluster, from: usize, seats: Range<usize>) {
    (0..cluster.nodes.len()).for_each(|seat| cluster.crash(seat));
    for seat in seats {
        let node = &cluster.nodes[seat];
        copy_folder(&cluster.path(&format!("backup-{from}")), &node.config.data_dir).unwrap();
        blindnotary_log::adopt(&node.config, node.clock()).await.unwrap();
    }
}

pub async fn restore(cluster: &mut Cluster, from: usize, seats: Range<usize>) {
    adopt(cluster, from, seats.clone()).await;
    seats.for_each(|seat| cluster.boot(seat));
}

pub fn power_cut(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    (0..cluster.nodes.len()).for_each(|seat| cluster.crash(seat));
    meanwhile(cluster);
    (0..cluster.nodes.len()).for_each(|seat| cluster.boot(seat));
}

/// Raises the term well above any that a restored log soon reaches, and adds entries.
pub async fn run_ahead(cluster: &mut Cluster) -> Vec<Attestation> {
    for _ in 0..5 {
        let leader = cluster.await_leader().await;
        cluster.nodes[leader].process.take().unwrap().exit(true).await.unwrap();
        cluster.boot(leader);
    }
    let issued = cluster.notary().await.issue(2).await;
    cluster.verify(&issued).await;
    issued
}

/// A log with a backup of seat 0 that holds the attestations returned.
pub async fn backed_up_log(seats: usize) -> (Cluster, Vec<Attestation>) {
    let mut cluster = Cluster::start(seats).await;
    let issued = cluster.notary().await.issue(2).await;
    cluster.verify(&issued).await;
    cluster.back_up(0);
    cluster.boot(0);
    (cluster, issued)
}

pub fn is_kept_aside(cluster: &Cluster, seat: usize, attestation: &Attestation) -> bool {
    let journal = cluster.nodes[seat].config.data_dir.join("forked/batches/0000000000");
    let session = attestation.session.to_bytes();
    fs::read(journal).is_ok_and(|bytes| bytes.windows(session.len()).any(|window| window == session))
}

fn label(cluster: &Cluster, seat: usize) -> String {
    fs::read_to_string(cluster.nodes[seat].config.data_dir.join("replica.toml")).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_from_before_a_restore_erases_nothing_and_is_kept() {
    let (mut cluster, kept) = backed_up_log(5).await;
    let lost = run_ahead(&mut cluster).await;
    cluster.back_up(4);
    restore(&mut cluster, 0, 0..5).await;
    let issued = [kept, cluster.notary().await.issue(10).await].concat();
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |cluster| cluster.roll_back(4));
    cluster.verify(&issued).await;
    assert!(is_kept_aside(&cluster, 4, &lost[0]));
}

/// Seat 4 misses the second restore, which is from the same copy as the first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_missed_a_restore_erases_nothing_even_if_an_earlier_one_used_that_copy() {
    let (mut cluster, kept) = backed_up_log(5).await;
    restore(&mut cluster, 0, 0..5).await;
    let lost = run_ahead(&mut cluster).await;
    restore(&mut cluster, 0, 0..4).await;
    let issued = [kept, cluster.notary().await.issue(10).await].concat();
    power_cut(&mut cluster, |_| ());
    cluster.verify(&issued).await;
    assert!(is_kept_aside(&cluster, 4, &lost[0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_runs_through_a_restore_has_no_say_in_it() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let lost = run_ahead(&mut cluster).await;
    let straggler = cluster.nodes[2].process.take();
    restore(&mut cluster, 0, 0..2).await;
    cluster.nodes[2].process = straggler;
    until("it sets its folder aside", async || is_kept_aside(&cluster, 2, &lost[0]).then_some(())).await;
    let issued = cluster.notary().await.issue(1).await;
    assert!(issued[0].receipt.index <= lost[0].receipt.index);
    cluster.verify(&[kept, issued].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_mistaken_adoption_displaces_nothing_even_in_a_power_cut() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.verify(&issued).await;
    adopt(&mut cluster, 0, 0..1).await;
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
    assert!(is_kept_aside(&cluster, 0, &issued[0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_starts_late_after_a_restore_keeps_its_copy_and_an_empty_one_joins_too() {
    let (mut cluster, kept) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..5).await;
    (0..4).for_each(|seat| cluster.boot(seat));
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.boot(4);
    cluster.verify(&issued).await;
    assert!(!cluster.nodes[4].config.data_dir.join("forked").exists());
    power_cut(&mut cluster, |cluster| cluster.wipe(1));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_from_before_a_restore_do_not_bring_their_history_back_even_as_a_majority() {
    let (mut cluster, kept) = backed_up_log(3).await;
    cluster.back_up(1);
    restore(&mut cluster, 0, 0..3).await;
    let notary = cluster.notary().await;
    let issued = [kept, notary.issue(2).await].concat();
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |cluster| (0..2).for_each(|seat| cluster.roll_back(seat)));
    notary.expect_halt().await;
    cluster.back_up(2);
    restore(&mut cluster, 2, 0..3).await;
    cluster.verify(&issued).await;
}

/// The journal is read up to its first record, so it ends with a vote far below the snapshot's term.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_has_lost_its_later_votes_serves_once_it_is_adopted() {
    let mut cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let first = notary.issue(1).await;
    for _ in 0..3 {
        power_cut(&mut cluster, |_| ());
        cluster.await_leader().await;
    }
    let issued = issue_past_a_snapshot(&notary).await;
    let config = cluster.nodes[0].config.clone();
    let snapshot = config.data_dir.join("entries/tail-000000");
    until("there is a snapshot", async || (snapshot.metadata().ok()?.len() > 0).then_some(())).await;
    cluster.nodes[0].process.take().unwrap().exit(true).await.unwrap();
    let journal = config.data_dir.join("batches/0000000000");
    let mut bytes = fs::read(&journal).unwrap();
    let session = first[0].session.to_bytes();
    let at = bytes.windows(session.len()).position(|window| window == session).unwrap();
    bytes[at] ^= 1;
    fs::write(&journal, bytes).unwrap();

    assert!(blindnotary_log::adopt(&config, Default::default()).await.unwrap().is_cut_short);
    cluster.boot(0);
    let issued = [&first, &issued[..50], &notary.issue(1).await].concat();
    power_cut(&mut cluster, |_| ());
    cluster.verify(&issued).await;
}

/// Who can tell that a folder has gone back.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    Nobody,
    /// The two replicas that lack the attestation have seen the others further on than their copies.
    Replicas,
    /// The notary has run all the while.
    Notary,
}

/// Has only the leader and two others confirm an attestation. Those two then go back to earlier copies of their folders,
/// and all start again but the leader, whose seat is returned.
async fn forget_twice(
    mut put_back: impl FnMut(&Path, &Path) -> io::Result<()>,
    witness: Witness,
) -> (Cluster, Notary, Vec<Attestation>, usize) {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let (keeper, forgetful, ignorant) = loop {
        let seats = cluster.seats().await;
        for &seat in &seats[1..3] {
            cluster.back_up(seat);
            cluster.boot(seat);
            cluster.await_leader().await;
        }
        if cluster.await_leader().await == seats[0] {
            break (seats[0], [seats[1], seats[2]], [seats[3], seats[4]]);
        }
    };
    for seat in forgetful.into_iter().filter(|_| witness == Witness::Replicas) {
        await_sighting(&cluster, ignorant[0], seat).await;
    }
    ignorant.iter().for_each(|&seat| cluster.crash(seat));
    let issued = notary.issue(1).await;
    if witness == Witness::Notary {
        sleep_until(a_while()).await;
    }
    (0..5).for_each(|seat| cluster.crash(seat));
    let notary = if witness == Witness::Notary { notary } else { notary.restarted(&cluster) };
    for seat in forgetful {
        put_back(&cluster.path(&format!("backup-{seat}")), &cluster.nodes[seat].config.data_dir).unwrap();
    }
    for node in cluster.nodes.iter().filter(|_| witness != Witness::Replicas) {
        fs::remove_file(node.config.data_dir.join("seen")).ok();
    }
    forgetful.into_iter().for_each(|seat| cluster.boot(seat));
    if witness == Witness::Notary {
        // It has 2 s to reach them in any case, which a loaded machine may not allow.
        sleep_until(a_while()).await;
    }
    ignorant.into_iter().for_each(|seat| cluster.boot(seat));
    (cluster, notary, issued, keeper)
}

/// Waits until `by` has noted a position of `seat` that was reached after this call.
async fn await_sighting(cluster: &Cluster, by: usize, seat: usize) {
    type Sighting = (u64, Option<(u64, u64, u64)>);
    let noted = || {
        let record = fs::read(cluster.nodes[by].config.data_dir.join("seen")).ok()?;
        let sightings: Vec<Sighting> = postcard::from_bytes(record.get(12..)?).ok()?;
        sightings.into_iter().find(|(id, _)| usize::from(*id as u8) == seat)
    };
    for _ in 0..3 {
        let before = noted();
        until("it is seen again", async || noted().filter(|now| Some(*now) != before)).await;
    }
}

/// Writes each file of `backup` over its namesake, as `cp` does.
fn overwrite(backup: &Path, folder: &Path) -> io::Result<()> {
    let mut files = testbed::list_folder(backup)?.into_iter().filter(|part| backup.join(part).is_file());
    files.try_for_each(|part| fs::write(folder.join(&part), fs::read(backup.join(&part))?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_backups_of_five_wait_for_the_seat_that_holds_what_they_lack() {
    for put_back in [copy_folder, overwrite] {
        let (mut cluster, notary, issued, keeper) = forget_twice(put_back, Witness::Nobody).await;
        notary.expect_halt().await;
        cluster.boot(keeper);
        cluster.verify(&[issued, notary.issue(1).await].concat()).await;
    }
}

/// Their stamps fit, as do those of folders that a move has left behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_whole_disks_that_the_others_have_seen_further_on_wait_too() {
    let (mut cluster, notary, issued, keeper) =
        forget_twice(testbed::roll_back_disk, Witness::Replicas).await;
    notary.expect_halt().await;
    cluster.boot(keeper);
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_whole_disks_that_hold_less_than_a_running_notary_has_seen_wait_too() {
    let (mut cluster, notary, issued, keeper) = forget_twice(testbed::roll_back_disk, Witness::Notary).await;
    notary.expect_halt().await;
    cluster.boot(keeper);
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_was_set_aside_is_not_passed_over_for_disks_that_hold_less_than_a_notary_has_seen() {
    let (mut cluster, notary, issued, keeper) = forget_twice(testbed::roll_back_disk, Witness::Notary).await;
    cluster.back_up(keeper);
    fs::remove_file(cluster.nodes[keeper].config.data_dir.join("confirmed")).unwrap();
    cluster.boot(keeper);
    notary.expect_halt().await;
    cluster.roll_back(keeper);
    cluster.boot(keeper);
    cluster.verify(&issued).await;
}

/// The first power cut follows a restore that has given up all that the notary remembers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_notary_does_not_hold_up_four_sound_disks_or_a_restore() {
    let (mut cluster, kept) = backed_up_log(5).await;
    let notary = cluster.notary().await;
    run_ahead(&mut cluster).await;
    sleep_until(a_while()).await;
    restore(&mut cluster, 0, 0..4).await;
    cluster.await_leader().await;
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    sleep_until(a_while()).await;
    (0..4).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
    drop(notary);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_with_its_seats_earlier_id_helps_the_log_to_return() {
    let (mut cluster, issued) = backed_up_log(5).await;
    cluster.await_leader().await;
    cluster.wipe(0);
    cluster.boot(0);
    cluster.await_leader().await;
    // Its receipt shows that the swap is committed.
    let issued = [issued, cluster.notary().await.issue(1).await].concat();
    (0..5).for_each(|seat| cluster.crash(seat));
    cluster.roll_back(0);
    // With two seats that have no vote, every other one is needed.
    cluster.wipe(4);
    (0..5).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
}

/// A disk that is rolled back as a whole has a stamp that fits, and here no replica or notary that runs has seen it further on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed attestation is lost")]
async fn known_issue_two_whole_disks_that_are_rolled_back_can_lose_an_entry() {
    assert_nothing_is_lost(testbed::roll_back_disk).await;
}

/// To the four that run, this is one backup and one dead host.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_rolled_back_disk_and_one_backup_lose_no_entry() {
    let mut ways = [testbed::roll_back_disk, copy_folder].into_iter();
    assert_nothing_is_lost(|from, to| ways.next().unwrap()(from, to)).await;
}

/// Only the label of the one folder that holds the entry is damaged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_was_set_aside_at_a_start_is_not_taken_for_lost() {
    let (mut cluster, notary, issued, keeper) = forget_twice(copy_folder, Witness::Nobody).await;
    let folder = cluster.nodes[keeper].config.data_dir.clone();
    let sound = label(&cluster, keeper);
    fs::write(folder.join("replica.toml"), sound.replace("root", "riot")).unwrap();
    cluster.boot(keeper);
    until("it is set aside", async || folder.join("damaged/damaged.txt").exists().then_some(())).await;
    notary.expect_halt().await;

    let mended = cluster.path(&format!("backup-{keeper}"));
    copy_folder(&folder.join("damaged"), &mended).unwrap();
    fs::write(mended.join("replica.toml"), sound).unwrap();
    fs::remove_file(mended.join("damaged.txt")).unwrap();
    cluster.roll_back(keeper);
    cluster.boot(keeper);
    cluster.verify(&issued).await;
}

/// The emptied folder belongs to no history yet, and is no witness in the restored one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_was_set_aside_is_not_taken_for_lost_in_a_restored_log() {
    let (mut cluster, kept) = backed_up_log(3).await;
    restore(&mut cluster, 0, 0..3).await;
    cluster.await_leader().await;
    cluster.back_up(1);
    cluster.boot(1);
    cluster.await_leader().await;
    cluster.crash(2);
    let notary = cluster.notary().await;
    let issued = [kept, notary.issue(1).await].concat();
    cluster.back_up(0);
    power_cut(&mut cluster, |cluster| {
        cluster.roll_back(1);
        fs::remove_file(cluster.nodes[0].config.data_dir.join("confirmed")).unwrap();
    });
    notary.expect_halt().await;
    cluster.roll_back(0);
    cluster.boot(0);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_log_without_a_leader_finds_an_empty_seat_at_a_new_address() {
    let (mut cluster, issued) = backed_up_log(3).await;
    restore(&mut cluster, 0, 0..3).await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |cluster| {
        cluster.wipe(2);
        let moved = &mut cluster.nodes[2].config;
        moved.listen = free_address();
        moved.replicas[2] = moved.listen.to_string();
    });
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_replica_joins_a_restored_log_though_it_has_an_old_address_for_another_seat() {
    let (mut cluster, issued) = backed_up_log(3).await;
    restore(&mut cluster, 0, 0..3).await;
    cluster.await_leader().await;
    // Its new Raft id puts its address into the roster.
    cluster.wipe(2);
    cluster.boot(2);
    cluster.await_leader().await;
    let issued = [issued, cluster.notary().await.issue(1).await].concat();
    cluster.wipe(1);
    cluster.nodes[1].config.replicas[2] = free_address().to_string();
    cluster.boot(1);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_that_damages_fewer_than_half_of_the_folders_halts_nothing() {
    for seats in [3, 5] {
        let (mut cluster, issued) = backed_up_log(seats).await;
        cluster.await_leader().await;
        power_cut(&mut cluster, |cluster| {
            let damaged = &cluster.nodes[..seats / 2];
            damaged.iter().for_each(|node| fs::remove_file(node.config.data_dir.join("confirmed")).unwrap());
        });
        cluster.verify(&issued).await;
    }
}

async fn assert_nothing_is_lost(put_back: impl FnMut(&Path, &Path) -> io::Result<()>) {
    let (mut cluster, notary, issued, keeper) = forget_twice(put_back, Witness::Nobody).await;
    if notary.try_issue(deadline()).await.is_err() {
        cluster.boot(keeper);
    }
    let found = notary.log.attestation(issued[0].session, deadline()).await.unwrap();
    assert!(found.is_some(), "a confirmed attestation is lost");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_backup_of_five_waits_for_a_dead_host_until_its_seat_is_started_empty() {
    let (mut cluster, kept) = backed_up_log(5).await;
    let notary = cluster.notary().await;
    let issued = [kept, notary.issue(1).await].concat();
    cluster.verify(&issued).await;
    (0..5).for_each(|seat| cluster.crash(seat));
    cluster.roll_back(0);
    (0..4).for_each(|seat| cluster.boot(seat));
    notary.expect_halt().await;
    cluster.wipe(4);
    cluster.boot(4);
    cluster.verify(&issued).await;

    // The backup has caught up, and counts as any other folder.
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
}

/// If both had one Raft id, each side of a partition could count the seat.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_on_a_second_host_takes_the_seat_away_from_an_original_that_is_cut_off() {
    let (mut cluster, kept) = backed_up_log(3).await;
    cluster.await_leader().await;
    cluster.crash(0);
    let original = cluster.nodes[0].config.clone();
    let before = label(&cluster, 0);
    let data_dir = cluster.path("second");
    copy_folder(&original.data_dir, &data_dir).unwrap();
    let second = &mut cluster.nodes[0].config;
    (second.data_dir, second.listen) = (data_dir, free_address());
    second.replicas[0] = second.listen.to_string();
    cluster.boot(0);
    cluster.verify(&kept).await;
    assert_ne!(label(&cluster, 0), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_runs_on_through_a_restore_is_not_read_for_the_log() {
    let (mut cluster, _) = backed_up_log(5).await;
    cluster.verify(&cluster.notary().await.issue(20).await).await;
    cluster.isolate(4);
    let straggler = cluster.nodes[4].process.take();
    restore(&mut cluster, 0, 0..4).await;
    let size = cluster.notary().await.issue(1).await[0].receipt.index + 1;
    until("it sees no commits", async || (cluster.state(4).await? == State::Stalled).then_some(())).await;
    // It answers first.
    (0..4).for_each(|seat| cluster.route(CLIENTS, seat).reroute(Duration::from_millis(100)).unwrap());
    until("the restored log is read", async || {
        let read = Reader::up_to_date(&cluster.addresses, cluster.root.key()).await;
        read.ok().filter(|(_, read)| *read == size)
    })
    .await;
    drop(straggler);
}
