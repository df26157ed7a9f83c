//! Restores with `adopt`, and the folders that they leave behind.

use std::{fs, ops::Range, time::Duration};

use blindnotary_log::ReplicaError;
use blindnotary_log_client::{EpochMemory, Reader, State};
use blindnotary_log_tools::Description;
use blindnotary_trust::{Attestation, Epoch};
use testbed::copy_folder;
use tokio::time::Instant;

use crate::{
    damage::issue_past_a_snapshot,
    forgotten::{revert, snapshot},
    harness::{CLIENTS, Cluster, free_address, until},
    histories::{assert_waits, await_halt},
};

/// Signs the next epoch, for the copy in the data folders of the stopped `seats`.
pub async fn sign_for(cluster: &Cluster, seats: Range<usize>) -> Epoch {
    let mut copies = Vec::new();
    for node in &cluster.nodes[seats.clone()] {
        copies.push(blindnotary_log_tools::describe(&node.config).await.unwrap());
    }
    let (node, copy) = (&cluster.nodes[seats.start], &copies[0]);
    let folders = copies.iter().map(|copy| copy.folder).collect();
    let operator = EpochMemory::open(copy.root, [cluster.path("operator")]);
    let restore = copy.to_restore(node.clock().now_ms());
    let epoch = cluster.root.sign_restore(operator.highest_number() + 1, restore, folders).unwrap();
    operator.keep_signed(&epoch);
    epoch
}

/// Signs the next epoch, for the data folder of one stopped `seat`.
pub async fn sign(cluster: &Cluster, seat: usize) -> Epoch {
    sign_for(cluster, seat..seat + 1).await
}

/// Restores a stopped log of one seat from its own folder.
pub async fn adopt_own(cluster: &Cluster) -> Description {
    blindnotary_log_tools::adopt(&cluster.nodes[0].config, &sign(cluster, 0).await).await.unwrap()
}

/// Gives the stopped `seats` the backup of seat `from`.
pub fn put_backup(cluster: &Cluster, from: usize, seats: Range<usize>) {
    for node in &cluster.nodes[seats] {
        copy_folder(&cluster.path(&format!("backup-{from}")), &node.config.data_dir).unwrap();
    }
}

/// Has a stopped `seat` adopt the folder that it has.
pub async fn adopt_as(cluster: &Cluster, seat: usize, epoch: &Epoch) -> Result<Description, ReplicaError> {
    blindnotary_log_tools::adopt(&cluster.nodes[seat].config, epoch).await
}

/// Stops every replica, and has `seats` adopt the backup of seat `from` for a new epoch.
pub async fn adopt(cluster: &mut Cluster, from: usize, seats: Range<usize>) -> Epoch {
    (0..cluster.nodes.len()).for_each(|seat| cluster.crash(seat));
    put_backup(cluster, from, seats.clone());
    let epoch = sign_for(cluster, seats.clone()).await;
    for seat in seats {
        adopt_as(cluster, seat, &epoch).await.unwrap();
    }
    epoch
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

pub fn label(cluster: &Cluster, seat: usize) -> String {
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
    cluster.declare_gone(&[4]).await;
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
    cluster.declare_gone(&[4]).await;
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
    // Only the entry that notes the loss has come between.
    assert!(issued[0].receipt.index <= lost[0].receipt.index + 1);
    cluster.verify(&[kept, issued].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_mistaken_adoption_displaces_nothing_even_in_a_power_cut() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.verify(&issued).await;
    adopt(&mut cluster, 0, 0..1).await;
    (0..3).for_each(|seat| cluster.boot(seat));
    let is_refused = async || {
        let refusal = cluster.survey().await.propose(&[0], 0);
        (refusal == Err(blindnotary_log_client::GoneError::Pledged { seat: 0, epoch: 1 })).then_some(())
    };
    until("its pledge bars the word", is_refused).await;
    cluster.crash(0);
    cluster.declare_gone(&[0]).await;
    cluster.await_leader().await;
    cluster.boot(0);
    cluster.verify(&issued).await;
    assert!(is_kept_aside(&cluster, 0, &issued[0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_starts_late_after_a_restore_keeps_its_copy_and_an_empty_one_joins_too() {
    let (mut cluster, kept) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..5).await;
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[4]).await;
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.boot(4);
    cluster.verify(&issued).await;
    assert!(!cluster.nodes[4].config.data_dir.join("forked").exists());
    power_cut(&mut cluster, |cluster| cluster.wipe(1));
    cluster.declare_gone(&[1]).await;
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

    assert!(adopt_own(&cluster).await.is_cut_short);
    cluster.boot(0);
    let issued = [&first, &issued[..50], &notary.in_touch().await.issue(1).await].concat();
    power_cut(&mut cluster, |_| ());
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

/// A leader that is cut off takes entries which it can't commit, and may so hold more than any other seat.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_term_shows_that_a_deposed_leaders_copy_does_not_go_furthest() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    cluster.isolate(seats[0]);
    futures::future::join_all((0..20).map(|_| notary.try_issue(Instant::now() + Duration::from_millis(200))))
        .await;
    cluster.crash(seats[0]);
    let issued = notary.issue(1).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    let mut copies = Vec::new();
    for node in &cluster.nodes {
        let copy = blindnotary_log_tools::describe(&node.config).await.unwrap();
        copies.push((copy.term, copy.checkpoint.size));
    }
    let furthest = (0..3).max_by_key(|&seat| copies[seat]).unwrap();
    assert!(copies[seats[0]].0 < copies[furthest].0, "{copies:?}");
    cluster.heal();
    cluster.back_up(furthest);
    restore(&mut cluster, furthest, 0..3).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_runs_on_through_a_restore_is_not_read_for_the_log() {
    let (mut cluster, _) = backed_up_log(5).await;
    cluster.verify(&cluster.notary().await.issue(20).await).await;
    cluster.isolate(4);
    // The notary would tell it of the restore.
    let from_clients = |cluster: &Cluster, is_cut| {
        cluster.route(CLIENTS, 4).link().block(testbed::link::Direction::Up, is_cut)
    };
    from_clients(&cluster, true);
    let straggler = cluster.nodes[4].process.take();
    restore(&mut cluster, 0, 0..4).await;
    cluster.declare_gone(&[4]).await;
    let size = cluster.notary().await.issue(1).await[0].receipt.index + 1;
    until("it sees no commits", async || (cluster.state(4).await? == State::Stalled).then_some(())).await;
    // It answers first.
    from_clients(&cluster, false);
    (0..4).for_each(|seat| cluster.route(CLIENTS, seat).reroute(Duration::from_millis(100)).unwrap());
    until("the restored log is read", async || {
        let read = Reader::up_to_date(&cluster.addresses, cluster.root.key()).await;
        read.ok().filter(|(_, read)| *read == size)
    })
    .await;
    drop(straggler);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_was_about_to_be_rewound_restores_the_log() {
    let (mut cluster, issued) = backed_up_log(3).await;
    let copy = cluster.path("backup-0");
    fs::copy(copy.join("replica.toml"), copy.join("rewinding")).unwrap();
    restore(&mut cluster, 0, 0..3).await;
    cluster.verify(&issued).await;
}

/// Both holders of an entry go back: seat 0 to a snapshot, and seat 2 to the volume that it had before the restore.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_of_an_earlier_epoch_is_no_answer_for_a_seat_that_has_voted_since() {
    // Seat 2 gets its vote by adopting the copy, or by joining later.
    for adopters in [3, 2] {
        let (mut cluster, kept) = backed_up_log(3).await;
        snapshot(&mut cluster, "earlier");
        adopt(&mut cluster, 0, 0..adopters).await;
        power_cut(&mut cluster, |_| ());
        cluster.verify(&kept).await;
        cluster.verify(&cluster.notary().await.issue(1).await).await;
        power_cut(&mut cluster, |cluster| snapshot(cluster, "restored"));
        cluster.await_leader().await;
        cluster.crash(1);
        let issued = cluster.notary().await.issue(1).await;
        power_cut(&mut cluster, |cluster| {
            snapshot(cluster, "latest");
            revert(cluster, "restored", 0);
            revert(cluster, "earlier", 2);
        });
        assert_waits(&cluster).await;
        until("it waits for that seat", async || (cluster.survey().await.missing() == [2]).then_some(()))
            .await;
        power_cut(&mut cluster, |cluster| revert(cluster, "latest", 2));
        cluster.verify(&issued).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshots_from_just_after_an_adoption_do_not_begin_the_epoch_again() {
    let (mut cluster, _) = backed_up_log(3).await;
    adopt(&mut cluster, 0, 0..3).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "adopted"));
    let issued = cluster.notary().await.issue(1).await;
    cluster.verify(&issued).await;
    snapshot(&mut cluster, "latest");
    power_cut(&mut cluster, |cluster| (0..3).for_each(|seat| revert(cluster, "adopted", seat)));
    assert_waits(&cluster).await;
    await_halt(&cluster, 3, "from before its epoch began").await;
    // One such folder rejoins a log that goes on.
    power_cut(&mut cluster, |cluster| (0..2).for_each(|seat| revert(cluster, "latest", seat)));
    cluster.declare_gone(&[2]).await;
    cluster.verify(&issued).await;
    assert!(!cluster.nodes[2].config.data_dir.join("forked").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comparison_names_a_copy_whose_last_entries_lie_behind_damage_or_aside() {
    let (mut cluster, kept) = backed_up_log(3).await;
    cluster.verify(&cluster.notary().await.issue(1).await).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    let config = cluster.nodes[0].config.clone();
    let copies = [cluster.path("backup-0"), config.data_dir.clone()];
    let named = async || {
        let choice = blindnotary_log_tools::compare(&config, &copies).await.unwrap();
        Vec::from_iter(choice.damaged.into_iter().map(|(path, _)| path).chain(choice.with_more))
    };
    assert!(named().await.is_empty());
    let journal = config.data_dir.join("batches/0000000000");
    let (mut bytes, session) = (fs::read(&journal).unwrap(), kept[0].session.to_bytes());
    let at = bytes.windows(session.len()).position(|window| window == session).unwrap();
    bytes[at] ^= 1;
    fs::write(&journal, bytes).unwrap();
    assert_eq!(named().await, copies[1..]);
    cluster.boot(0);
    until("it runs on an empty log", async || cluster.state(0).await).await;
    cluster.crash(0);
    let aside = config.data_dir.join("damaged");
    assert_eq!(named().await, [copies[1].clone(), aside]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comparison_chooses_the_log_that_the_last_replica_has_set_aside() {
    let mut cluster = Cluster::start(3).await;
    let issued = cluster.notary().await.issue(1).await;
    cluster.verify(&issued).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    let config = cluster.nodes[0].config.clone();
    fs::write(config.data_dir.join("confirmed"), "damaged").unwrap();
    cluster.boot(0);
    until("it runs on an empty log", async || cluster.state(0).await).await;
    cluster.crash(0);
    let choice =
        blindnotary_log_tools::compare(&config, std::slice::from_ref(&config.data_dir)).await.unwrap();
    assert_eq!(choice.best, config.data_dir.join("damaged"));
    assert!(choice.description.checkpoint.size > issued[0].receipt.index);
}

/// Seats 3 and 4 miss a restore, and only seat 3 returns. The `rebuilt` seats have no founder's id in the copy.
async fn restored_log_with_a_late_seat(rebuilt: &[usize]) -> (Cluster, Vec<Attestation>) {
    let mut cluster = Cluster::start(5).await;
    for &seat in rebuilt {
        cluster.wipe(seat);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    let kept = cluster.notary().await.issue(1).await;
    cluster.verify(&kept).await;
    cluster.back_up(0);
    restore(&mut cluster, 0, 0..3).await;
    cluster.declare_gone(&[3, 4]).await;
    cluster.await_leader().await;
    cluster.boot(3);
    cluster.await_leader().await;
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    cluster.verify(&issued).await;
    (cluster, issued)
}

/// Cuts the power while seat 3 alone has the log's last entries, which it returns.
async fn cut_with_the_joiner_ahead(cluster: &mut Cluster) -> Vec<Attestation> {
    for seat in 0..3 {
        cluster.back_up(seat);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    let issued = cluster.notary().await.issue(1).await;
    cluster.verify(&issued).await;
    power_cut(cluster, |cluster| (0..3).for_each(|seat| cluster.roll_back(seat)));
    issued
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_never_voted_in_the_epoch_halts_nothing_once_another_has_joined() {
    let (mut cluster, kept) = restored_log_with_a_late_seat(&[4]).await;
    // The adopters have the longest log.
    cluster.crash(3);
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    power_cut(&mut cluster, |_| ());
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_joiner_with_the_longest_log_does_not_wait_for_a_founder_that_never_voted_in_the_epoch() {
    let (mut cluster, kept) = restored_log_with_a_late_seat(&[1]).await;
    let issued = cut_with_the_joiner_ahead(&mut cluster).await;
    cluster.verify(&[kept, issued].concat()).await;
}

/// The joiner adopted no copy, so only the others can tell it that seat 4's id is older than the epoch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_joiner_with_the_longest_log_does_not_wait_for_a_rebuilt_seat_that_missed_the_restore() {
    let (mut cluster, kept) = restored_log_with_a_late_seat(&[4]).await;
    let issued = cut_with_the_joiner_ahead(&mut cluster).await;
    cluster.verify(&[kept, issued].concat()).await;
}

/// Four seats adopt a copy, and the epoch begins without seat 3's pledge.
async fn restored_log_with_an_unpledged_adopter() -> (Cluster, Vec<Attestation>) {
    let (mut cluster, kept) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..4).await;
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[3, 4]).await;
    cluster.await_leader().await;
    cluster.boot(3);
    cluster.verify(&kept).await;
    (cluster, kept)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_never_voted_in_the_epoch_halts_nothing_once_an_unpledged_adopter_is_rebuilt() {
    let (mut cluster, kept) = restored_log_with_an_unpledged_adopter().await;
    cluster.wipe(3);
    cluster.boot(3);
    cluster.await_leader().await;
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |_| ());
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comparison_passes_no_backup_that_never_finished() {
    let (mut cluster, _) = backed_up_log(3).await;
    cluster.await_leader().await;
    let (config, copies) =
        (cluster.nodes[0].config.clone(), ["unfinished", "backup-0"].map(|it| cluster.path(it)));
    // A replica that never joined leaves what a first backup does that is cut short.
    cluster.wipe(1);
    cluster.isolate(1);
    cluster.boot(1);
    until("it runs on an empty log", async || cluster.state(1).await).await;
    cluster.crash(1);
    copy_folder(&cluster.nodes[1].config.data_dir, &copies[0]).unwrap();
    let refusal = blindnotary_log_tools::compare(&config, &copies[..1]).await.unwrap_err();
    assert!(refusal.to_string().contains("never finished"), "{refusal}");
    let choice = blindnotary_log_tools::compare(&config, &copies).await.unwrap();
    assert_eq!([&choice.damaged[0].0, &choice.best], copies.each_ref());
}
