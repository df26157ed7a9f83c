//! Histories that every disk which answers has forgotten.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use blindnotary_log_client::{LogClient, State};
use blindnotary_log_tools::LostSource;
use blindnotary_trust::Attestation;
use testbed::{Call, copy_folder, roll_back_disk};

use crate::{
    harness::{Cluster, a_while, deadline, until},
    restore::{backed_up_log, power_cut, run_ahead},
};

const HOUR_MS: i64 = 3_600_000;

/// Stops every replica, and copies its disk to `NAME-SEAT`.
pub fn snapshot(cluster: &mut Cluster, name: &str) {
    (0..cluster.nodes.len()).for_each(|seat| cluster.crash(seat));
    for (seat, node) in cluster.nodes.iter().enumerate() {
        copy_folder(&node.config.data_dir, &cluster.path(&format!("{name}-{seat}"))).unwrap();
    }
}

pub fn revert(cluster: &Cluster, name: &str, seat: usize) {
    roll_back_disk(&cluster.path(&format!("{name}-{seat}")), &cluster.nodes[seat].config.data_dir).unwrap();
}

/// A log of three that runs, with the snapshots `first`.
pub async fn snapshotted_log() -> Cluster {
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

/// Loses every batch that is sent to `seat`, until the flag returned is cleared.
fn lose_batches(cluster: &Cluster, seat: usize) -> Arc<AtomicBool> {
    let is_deaf = Arc::new(AtomicBool::new(true));
    for from in (0..3).filter(|&from| from != seat) {
        let is_deaf = is_deaf.clone();
        cluster.guard(from, seat, move |call| call == Call::Store && is_deaf.load(Relaxed));
    }
    is_deaf
}

fn set_clocks(cluster: &Cluster, ahead_ms: i64) {
    cluster.nodes.iter().for_each(|node| node.skew.store(ahead_ms, Relaxed));
}

/// A stopped log of three whose disks have all gone back. The snapshots `ahead` have the history that they forgot, in
/// which more leaders were elected.
struct TwoHistories {
    cluster: Cluster,
    forgotten: Attestation,
    /// Confirmed after the disks went back.
    confirmed: Attestation,
}

impl TwoHistories {
    /// The forgotten history ends with an outage, in which all clocks are `ahead_ms` ahead.
    async fn new(ahead_ms: i64) -> Self {
        let mut cluster = snapshotted_log().await;
        let forgotten = run_ahead(&mut cluster).await.remove(1);
        for seat in 0..3 {
            await_seen(&cluster, seat, &forgotten).await;
        }
        power_cut(&mut cluster, |cluster| set_clocks(cluster, ahead_ms));
        cluster.await_leader().await;
        power_cut(&mut cluster, |cluster| {
            snapshot(cluster, "ahead");
            (0..3).for_each(|seat| revert(cluster, "first", seat));
            set_clocks(cluster, 0);
        });
        let confirmed = cluster.notary().await.issue(1).await.remove(0);
        for seat in 0..3 {
            await_seen(&cluster, seat, &confirmed).await;
        }
        (0..3).for_each(|seat| cluster.crash(seat));
        Self { cluster, forgotten, confirmed }
    }

    /// No replica then knows that its last batches were confirmed, as after a power cut.
    fn lose_seen(&self) {
        for node in &self.cluster.nodes {
            fs::remove_file(node.config.data_dir.join("seen")).unwrap();
        }
    }
}

/// Waits for the alarm of `seat`, stops it, and checks that `log recover` would find `attestation` in its data folder.
async fn assert_recoverable(cluster: &mut Cluster, seat: usize, attestation: &Attestation) {
    let kept = async || cluster.reader(seat).needs().await.ok()?.kept.pop();
    until("it raises the alarm", kept).await;
    cluster.await_leader().await;
    cluster.crash(seat);
    assert!(is_recoverable(cluster, seat, attestation).await);
}

async fn is_recoverable(cluster: &Cluster, seat: usize, attestation: &Attestation) -> bool {
    let live = cluster.reader((seat + 1) % 3);
    let mut entries = Vec::new();
    for layer in LostSource::layers(&cluster.nodes[seat].config.data_dir) {
        let mut source = LostSource::open(&layer, cluster.root.key(), &live).await.unwrap();
        while let Some(part) = source.next().await.unwrap() {
            entries.extend(part.entries);
        }
    }
    entries.retain(|entry| entry.session == attestation.session);
    entries.iter().any(|entry| entry.signed.is_none()) && entries.iter().any(|entry| entry.signed.is_some())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_from_a_forgotten_history_gives_way_in_a_power_cut_and_keeps_all_its_entries() {
    for has_seen in [true, false] {
        let log = TwoHistories::new(0).await;
        revert(&log.cluster, "ahead", 0);
        if !has_seen {
            log.lose_seen();
        }
        let TwoHistories { mut cluster, forgotten, confirmed } = log;
        (0..3).for_each(|seat| cluster.boot(seat));
        let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
        let found = log.attestation(confirmed.session, deadline()).await;
        assert!(matches!(found, Ok(Some(_))), "the log keeps what two intact disks hold");
        cluster.verify(&[confirmed]).await;
        assert_recoverable(&mut cluster, 0, &forgotten).await;
        assert!(cluster.survey().await.needs().all(|needs| needs.kept.is_empty()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_goes_back_and_forward_within_one_history_raises_no_alarm() {
    let mut cluster = snapshotted_log().await;
    let mut issued = cluster.notary().await.issue(1).await;
    power_cut(&mut cluster, |cluster| {
        snapshot(cluster, "ahead");
        revert(cluster, "first", 0);
    });
    issued.extend(cluster.notary().await.issue(1).await);
    power_cut(&mut cluster, |cluster| revert(cluster, "ahead", 0));
    cluster.verify(&issued).await;
    assert!(cluster.survey().await.needs().all(|needs| needs.kept.is_empty()));
}

/// Waits until the log names `rival`, checks that it has given nothing up, and follows its advice.
async fn give_up_rival(cluster: &mut Cluster, rival: usize) {
    (0..3).for_each(|seat| cluster.boot(seat));
    let remedy = format!("Stop seat {rival}, declare it gone");
    let advice = async || cluster.survey().await.waiting_advice().filter(|it| it.contains(&remedy));
    until("it names the seat", advice).await;
    assert!(LogClient::anonymous(&cluster.addresses, cluster.root.key()).status(a_while()).await.is_err());
    assert!(cluster.survey().await.needs().all(|needs| needs.kept.is_empty()));
    cluster.crash(rival);
    cluster.declare_gone(&[rival]).await;
    cluster.await_leader().await;
    cluster.boot(rival);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_waits_for_the_word_if_most_disks_are_from_a_forgotten_history() {
    let TwoHistories { mut cluster, forgotten, confirmed } = TwoHistories::new(0).await;
    (0..2).for_each(|seat| revert(&cluster, "ahead", seat));
    give_up_rival(&mut cluster, 2).await;
    cluster.verify(&[forgotten]).await;
    assert_recoverable(&mut cluster, 2, &confirmed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn intact_disks_wait_for_the_word_if_wrong_clocks_rank_a_forgotten_history_first() {
    let TwoHistories { mut cluster, forgotten, confirmed } = TwoHistories::new(HOUR_MS).await;
    revert(&cluster, "ahead", 0);
    give_up_rival(&mut cluster, 0).await;
    cluster.verify(&[confirmed]).await;
    assert_recoverable(&mut cluster, 0, &forgotten).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn intact_disks_that_know_of_no_commit_keep_their_entries_even_with_wrong_clocks() {
    let log = TwoHistories::new(HOUR_MS).await;
    log.lose_seen();
    let TwoHistories { mut cluster, confirmed, .. } = log;
    revert(&cluster, "ahead", 0);
    (0..3).for_each(|seat| cluster.boot(seat));
    assert_recoverable(&mut cluster, 1, &confirmed).await;
}

/// The log resumes while the clocks are behind, so the forgotten history keeps the later terms. They are right again when
/// its disk returns, and no replica knows that its last batches were confirmed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_erased_though_the_log_resumed_while_the_clocks_were_behind() {
    let mut cluster = snapshotted_log().await;
    run_ahead(&mut cluster).await;
    run_ahead(&mut cluster).await;
    let forgotten = cluster.notary().await.issue(1).await.remove(0);
    cluster.verify(std::slice::from_ref(&forgotten)).await;
    power_cut(&mut cluster, |cluster| {
        snapshot(cluster, "ahead");
        (0..3).for_each(|seat| revert(cluster, "first", seat));
        set_clocks(cluster, -HOUR_MS);
    });
    cluster.await_leader().await;
    set_clocks(&cluster, 0);
    let confirmed = cluster.notary().await.issue(1).await.remove(0);
    cluster.verify(std::slice::from_ref(&confirmed)).await;
    power_cut(&mut cluster, |cluster| {
        revert(cluster, "ahead", 0);
        for node in &cluster.nodes {
            fs::remove_file(node.config.data_dir.join("seen")).ok();
        }
    });
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    match log.attestation(confirmed.session, deadline()).await.unwrap() {
        None => assert_recoverable(&mut cluster, 1, &confirmed).await,
        // A slow machine has held more elections in the later history.
        Some(_) => assert_recoverable(&mut cluster, 0, &forgotten).await,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_checkpoint_from_before_the_word_does_not_halt_a_replica_that_was_waiting_to_compare_it() {
    let mut cluster = snapshotted_log().await;
    let notary = cluster.notary().await;
    let [leader, holder, laggard] = cluster.seats().await[..] else { unreachable!() };
    let greetings = cluster.count_calls(laggard, holder, Call::Hello);
    let is_deaf = lose_batches(&cluster, laggard);
    notary.issue(20).await;
    // It greets again only once it has dealt with the last answer.
    let before = greetings.load(Relaxed);
    until("it has heard of them", async || (greetings.load(Relaxed) > before + 1).then_some(())).await;
    [leader, holder].into_iter().for_each(|seat| cluster.crash(seat));
    is_deaf.store(false, Relaxed);
    revert(&cluster, "first", holder);
    cluster.boot(holder);
    cluster.declare_gone(&[leader]).await;
    cluster.verify(&cluster.notary().await.issue(21).await).await;
    assert!(cluster.survey().await.needs().all(|needs| needs.kept.is_empty()));
}

/// Seat 0 stops after the leader has overwritten its last batches, and before it has checked its copy of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_batches_that_were_never_checked_can_be_recovered() {
    let log = TwoHistories::new(0).await;
    revert(&log.cluster, "ahead", 0);
    log.lose_seen();
    let TwoHistories { mut cluster, forgotten, .. } = log;
    let is_deaf = lose_batches(&cluster, 0);
    (0..3).for_each(|seat| cluster.boot(seat));
    let folder = cluster.nodes[0].config.data_dir.clone();
    let is_whole = |file: fs::DirEntry| file.file_name().to_str()?.parse::<u64>().ok();
    let copy = async || fs::read_dir(folder.join("unchecked")).ok()?.flatten().find_map(is_whole);
    let copy = folder.join("unchecked").join(until("it has copied them", copy).await.to_string());
    let bytes = fs::read(&copy).unwrap();
    is_deaf.store(false, Relaxed);
    assert_recoverable(&mut cluster, 0, &forgotten).await;
    fs::remove_dir_all(folder.join("lost")).ok();
    fs::write(copy, bytes).unwrap();
    assert!(is_recoverable(&cluster, 0, &forgotten).await);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_record_of_starts_raises_no_alarm_on_a_busy_log() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let mut load = tokio::task::JoinSet::new();
    for notary in std::iter::repeat_n(notary.clone(), 16) {
        load.spawn(async move { notary.issue(usize::MAX).await });
    }
    let follower = cluster.seats().await[1];
    cluster.crash(follower);
    fs::write(cluster.nodes[follower].config.data_dir.join("starts"), "damaged").unwrap();
    cluster.boot(follower);
    until("it has caught up", async || cluster.state(follower).await.filter(|it| *it != State::Recovering))
        .await;
    load.shutdown().await;
    cluster.verify(&notary.issue(1).await).await;
    for node in &cluster.nodes {
        assert!(!["unchecked", "lost"].iter().any(|name| node.config.data_dir.join(name).exists()));
    }
}

/// The copy takes a Raft id of its own, and the log's last voter in that seat is then on no disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_starts_twice_from_one_backup_needs_no_operator() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seat = cluster.seats().await[1];
    cluster.back_up(seat);
    cluster.roll_back(seat);
    cluster.boot(seat);
    let issued = notary.issue(1).await;
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |cluster| cluster.roll_back(seat));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_while_a_moved_folder_asks_for_its_seat_needs_no_operator() {
    let mut cluster = Cluster::start(3).await;
    let issued = cluster.notary().await.issue(1).await;
    let moved = cluster.seats().await[1];
    cluster.back_up(moved);
    cluster.roll_back(moved);
    // What an earlier rebuild has left changes nothing.
    fs::create_dir(cluster.nodes[moved].config.data_dir.join("damaged")).unwrap();
    // Without batches it stays a learner.
    let is_deaf = lose_batches(&cluster, moved);
    let label = cluster.nodes[moved].config.data_dir.join("replica.toml");
    let former = fs::read(&label).unwrap();
    cluster.boot(moved);
    until("it has an id of its own", async || fs::read(&label).ok().filter(|it| *it != former)).await;
    power_cut(&mut cluster, |_| is_deaf.store(false, Relaxed));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_was_declared_gone_gives_way_though_wrong_clocks_gave_it_later_terms() {
    let mut cluster = snapshotted_log().await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |cluster| set_clocks(cluster, HOUR_MS));
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    set_clocks(&cluster, 0);
    for seat in 0..2 {
        revert(&cluster, "first", seat);
        cluster.boot(seat);
    }
    cluster.declare_gone(&[2]).await;
    let issued = cluster.notary().await.in_touch().await.issue(1).await;
    power_cut(&mut cluster, |cluster| {
        // No replica then knows that its last batches were confirmed.
        cluster.nodes.iter().for_each(|node| drop(fs::remove_file(node.config.data_dir.join("seen"))));
    });
    until("it is set aside", async || cluster.reader(2).needs().await.ok()?.kept.pop()).await;
    cluster.declare_gone(&[2]).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folder_that_a_move_left_behind_is_no_answer_for_its_copy() {
    waits_for_the_last_copy(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_middle_folder_of_two_moves_is_no_answer_for_the_last() {
    waits_for_the_last_copy(true).await;
}

/// Seat 2 moves its folder, and later starts on the one that it left. That one may itself be a copy that has never voted.
async fn waits_for_the_last_copy(was_moved_before: bool) {
    let mut cluster = Cluster::start(3).await;
    let first = cluster.notary().await.issue(1).await;
    cluster.verify(&first).await;
    let folder = cluster.nodes[2].config.data_dir.clone();
    let [left, unmounted] = ["left", "unmounted"].map(|name| cluster.path(name));
    if was_moved_before {
        cluster.back_up(2);
        cluster.notary().await.issue(1).await;
        cluster.roll_back(2);
        let (is_deaf, label) = (lose_batches(&cluster, 2), folder.join("replica.toml"));
        let former = fs::read(&label).unwrap();
        cluster.boot(2);
        until("it has an id of its own", async || fs::read(&label).ok().filter(|it| *it != former)).await;
        until("it runs under that id", async || cluster.state(2).await).await;
        cluster.crash(2);
        is_deaf.store(false, Relaxed);
    }
    cluster.crash(2);
    fs::rename(&folder, &left).unwrap();
    copy_folder(&left, &folder).unwrap();
    cluster.boot(2);
    until("the copy votes under its own id", async || {
        let is_renamed =
            fs::read(folder.join("replica.toml")).ok()? != fs::read(left.join("replica.toml")).ok()?;
        let needs = cluster.reader(2).needs().await.ok()?;
        (is_renamed && needs.holds_seat && needs.nonce.is_none()).then_some(())
    })
    .await;
    let second = cluster.notary().await.issue(1).await;
    cluster.verify(&second).await;
    snapshot(&mut cluster, "moved");
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.await_leader().await;
    cluster.crash(0);
    let issued = cluster.notary().await.issue(1).await;
    power_cut(&mut cluster, |cluster| {
        revert(cluster, "moved", 1);
        fs::rename(&folder, &unmounted).unwrap();
        fs::rename(&left, &folder).unwrap();
    });
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    assert!(log.attestation(issued[0].session, a_while()).await.is_err(), "the log went on");
    until("it waits for that seat", async || (cluster.survey().await.missing() == [2]).then_some(())).await;
    cluster.crash(2);
    fs::rename(&folder, &left).unwrap();
    fs::rename(&unmounted, &folder).unwrap();
    cluster.boot(2);
    cluster.verify(&issued).await;
}

/// A leader is backed up with a commitment that no other replica ever got. The log resumes once before that backup returns.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "no confirmed entry is lost")]
async fn known_issue_a_backup_with_an_entry_that_was_never_confirmed_raises_the_alarm() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seat = until("a leader has written it before it notices the cut", async || {
        cluster.heal();
        notary.issue(1).await;
        let (leader, session) = (cluster.await_leader().await, notary.session(0));
        cluster.isolate(leader);
        let soon = tokio::time::Instant::now() + std::time::Duration::from_millis(200);
        notary.log.commit(session, [1; 32], soon).await.err()?;
        let has_written = |seat: &usize| {
            let journal = fs::read(cluster.nodes[*seat].config.data_dir.join("batches/0000000000")).unwrap();
            journal.windows(32).any(|window| window == session.to_bytes())
        };
        (0..3).filter(has_written).eq([leader]).then_some(leader)
    })
    .await;
    cluster.back_up(seat);
    notary.issue(1).await;
    power_cut(&mut cluster, |cluster| cluster.heal());
    cluster.verify(&notary.issue(1).await).await;
    cluster.crash(seat);
    revert(&cluster, "backup", seat);
    cluster.boot(seat);
    cluster.await_leader().await;
    let unchecked = cluster.nodes[seat].config.data_dir.join("unchecked");
    let has_checked = async || (fs::read_dir(&unchecked).map_or(0, Iterator::count) == 0).then_some(());
    until("it has checked its last batches", has_checked).await;
    assert!(cluster.metric(seat, "keeps_lost_entries") == 0.0, "no confirmed entry is lost");
}
