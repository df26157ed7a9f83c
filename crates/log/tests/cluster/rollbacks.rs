//! Disks that have gone back in time, the log's wait for every seat, and the operator's word that a seat is gone.

use std::{fs, io, path::Path};

use blindnotary_log::read_lost;
use blindnotary_log_client::GoneError;
use blindnotary_trust::{Attestation, GoneSeats, Root, SecretKey};
use testbed::{copy_folder, roll_back_disk};

use crate::{
    damage::issue_past_a_snapshot,
    forgotten::await_seen,
    harness::{Cluster, Notary, deadline, free_address, until},
    restore::{backed_up_log, is_kept_aside, label, power_cut, restore},
};

/// A log of five in which only the leader, the `keeper`, and two others have confirmed the attestations `issued`.
struct Forgetful {
    cluster: Cluster,
    notary: Notary,
    issued: Vec<Attestation>,
    keeper: usize,
    /// The two other holders, which have backups from before.
    forgetful: [usize; 2],
}

impl Forgetful {
    async fn start(issue: impl AsyncFnOnce(&Notary) -> Vec<Attestation>) -> Self {
        let mut cluster = Cluster::start(5).await;
        let notary = cluster.notary().await;
        let seats = cluster.seats().await;
        for &seat in &seats[1..3] {
            cluster.back_up(seat);
            cluster.boot(seat);
            cluster.await_leader().await;
        }
        seats[3..].iter().for_each(|&seat| cluster.crash(seat));
        let issued = issue(&notary).await;
        Self { cluster, notary, issued, keeper: seats[0], forgetful: [seats[1], seats[2]] }
    }

    /// Has the two go back to their backups, and starts all but the keeper again.
    fn forget(&mut self, mut put_back: impl FnMut(&Path, &Path) -> io::Result<()>) {
        let cluster = &mut self.cluster;
        for seat in self.forgetful {
            cluster.crash(seat);
            put_back(&cluster.path(&format!("backup-{seat}")), &cluster.nodes[seat].config.data_dir).unwrap();
        }
        (0..5).filter(|&seat| seat != self.keeper).for_each(|seat| cluster.boot(seat));
    }

    /// One attestation, a power cut, and the two go back. No running process has seen the log go further.
    async fn after_a_power_cut(put_back: impl FnMut(&Path, &Path) -> io::Result<()>) -> Self {
        let mut log = Self::start(async |notary| notary.issue(1).await).await;
        log.cluster.crash(log.keeper);
        log.forget(put_back);
        log.notary = log.notary.restarted(&log.cluster);
        log
    }

    /// Gives the word, and has a new notary fill the places of the attestations that are lost.
    async fn give_up_the_keeper(&self) -> Vec<Attestation> {
        self.cluster.declare_gone(&[self.keeper]).await;
        let issued = self.cluster.notary().await.issue(3).await;
        assert!(self.notary.log.attestation(self.issued[0].session, deadline()).await.unwrap().is_none());
        issued
    }

    /// Waits for the keeper's alarm, which must name this folder.
    async fn await_alarm(&self, folder: &str) {
        let kept = async || Some(self.cluster.reader(self.keeper).needs().await.ok()?.kept);
        until("it raises the alarm", async || kept().await.filter(|kept| kept.iter().any(|it| it == folder)))
            .await;
        self.cluster.await_leader().await;
        assert_eq!(self.cluster.metric(self.keeper, "keeps_lost_entries"), 1.0);
    }
}

/// Writes each file of `backup` over its namesake, as `cp` does.
fn overwrite(backup: &Path, folder: &Path) -> io::Result<()> {
    let mut files = testbed::list_folder(backup)?.into_iter().filter(|part| backup.join(part).is_file());
    files.try_for_each(|part| fs::write(folder.join(&part), fs::read(backup.join(&part))?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_disks_that_go_back_in_any_way_wait_for_the_seat_that_holds_what_they_lack() {
    for put_back in [roll_back_disk, copy_folder, overwrite] {
        assert_waits_for_the_keeper(put_back).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_rolled_back_disk_and_one_backup_lose_no_entry() {
    let mut ways = [roll_back_disk, copy_folder].into_iter();
    assert_waits_for_the_keeper(|from, to| ways.next().unwrap()(from, to)).await;
}

async fn assert_waits_for_the_keeper(put_back: impl FnMut(&Path, &Path) -> io::Result<()>) {
    let Forgetful { mut cluster, notary, issued, keeper, .. } = Forgetful::after_a_power_cut(put_back).await;
    notary.expect_halt().await;
    cluster.boot(keeper);
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fresh_volume_is_no_answer_even_with_a_log_founded_on_it() {
    let Forgetful { mut cluster, notary, issued, keeper, .. } =
        Forgetful::after_a_power_cut(roll_back_disk).await;
    cluster.back_up(keeper);
    for is_founded in [false, true] {
        cluster.wipe(keeper);
        if is_founded {
            blindnotary_log::create(&cluster.nodes[keeper].config).unwrap();
        }
        cluster.boot(keeper);
        notary.expect_halt().await;
        cluster.sign_gone(&[keeper]).await;
    }
    cluster.roll_back(keeper);
    cluster.boot(keeper);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_waits_names_the_seat_and_the_command() {
    let (mut cluster, issued) = backed_up_log(5).await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |_| ());
    cluster.await_leader().await;
    assert_eq!(cluster.metric(0, "waiting_for{seat=\"4\"}"), 0.0);
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    let says = async || {
        cluster.state(0).await?;
        let (code, text) = cluster.get(0, "/readyz");
        let text = String::from_utf8(text).unwrap();
        let gauges = [3, 4].map(|seat| cluster.metric(0, &format!("waiting_for{{seat=\"{seat}\"}}")));
        (text.contains("waits for seat 4,") && gauges == [0.0, 1.0]).then_some((code, text))
    };
    let (code, text) = until("it names the seat", says).await;
    assert!(
        code == 503 && text.contains("blindnotary log declare-gone") && text.contains("--seat 4`"),
        "{text}"
    );
    cluster.declare_gone(&[4]).await;
    cluster.verify(&issued).await;
    assert_eq!(cluster.survey().await.missing(), [0u8; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_word_works_once_and_only_from_the_root_for_this_epoch_and_these_seats() {
    let (mut cluster, issued) = backed_up_log(5).await;
    let notary = cluster.notary().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    let (survey, word) = cluster.sign_gone(&[4]).await;
    assert_eq!(survey.propose(&[3], 0), Err(GoneError::OtherSeats(vec![4])));
    let gone = || word.gone.clone();
    let stranger = Root::new(SecretKey::generate(), "test", 5).unwrap();
    let mut altered = word.clone();
    altered.gone.term += 1;
    let unsigned = [stranger.declare_gone(gone()), altered];
    let unfit = [
        GoneSeats { epoch: 1, ..gone() },
        GoneSeats { nonces: Vec::new(), ..gone() },
        GoneSeats { term: u64::MAX, ..gone() },
    ];
    for word in unsigned.into_iter().chain(unfit.map(|gone| cluster.root.declare_gone(gone))) {
        assert!(matches!(survey.deliver(&word).await, Err(GoneError::Unheeded(_))), "{word:?}");
    }
    survey.deliver(&cluster.root.declare_gone(GoneSeats { seats: vec![3], ..gone() })).await.unwrap();
    notary.expect_halt().await;
    survey.deliver(&word).await.unwrap();
    cluster.verify(&issued).await;

    (0..4).for_each(|seat| cluster.crash(seat));
    (0..4).for_each(|seat| cluster.boot(seat));
    let (survey, next) = cluster.sign_gone(&[4]).await;
    assert!(matches!(survey.deliver(&word).await, Err(GoneError::Unheeded(_))));
    notary.expect_halt().await;
    survey.deliver(&next).await.unwrap();
    cluster.verify(&[issued, notary.in_touch().await.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_word_is_proposed_for_a_seat_that_only_the_replicas_cannot_hear_or_for_most_seats() {
    let (mut cluster, issued) = backed_up_log(3).await;
    cluster.await_leader().await;
    assert_eq!(cluster.survey().await.propose(&[2], 0), Err(GoneError::NobodyWaits));
    power_cut(&mut cluster, |cluster| cluster.isolate(2));
    let refusal = async |cluster: &Cluster, seats: &[u8], error: GoneError| {
        let is_refused =
            async || (cluster.survey().await.propose(seats, 0) == Err(error.clone())).then_some(());
        until("it is refused", is_refused).await;
    };
    refusal(&cluster, &[2], GoneError::Answers(2)).await;
    (1..3).for_each(|seat| cluster.crash(seat));
    refusal(&cluster, &[1, 2], GoneError::NoQuorum(vec![1, 2])).await;
    let survey = cluster.survey().await;
    let nonces = survey.needs().filter_map(|needs| needs.nonce).collect();
    let word = cluster.root.declare_gone(GoneSeats { epoch: 0, seats: vec![1, 2], nonces, term: 100 });
    assert!(survey.deliver(&word).await.unwrap_err().to_string().contains("no quorum"));
    cluster.heal();
    (1..3).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_of_five_dead_the_rest_restart_one_after_another_and_then_bear_a_second_death() {
    let (mut cluster, mut issued) = backed_up_log(5).await;
    let notary = cluster.notary().await;
    cluster.await_leader().await;
    cluster.crash(4);
    for seat in 0..4 {
        cluster.crash(seat);
        issued.extend(notary.issue(1).await);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    cluster.crash(cluster.await_leader().await);
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_declared_gone_and_lost_nothing_returns_without_an_alarm() {
    let (mut cluster, issued) = backed_up_log(3).await;
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[2]).await;
    let issued = [issued, cluster.notary().await.issue(1).await].concat();
    let before = label(&cluster, 2);
    cluster.boot(2);
    cluster.verify(&issued).await;
    let unchecked = cluster.nodes[2].config.data_dir.join("unchecked");
    until("it has checked its last batches", async || {
        fs::read_dir(&unchecked).ok()?.next().is_none().then_some(())
    })
    .await;
    assert_eq!((cluster.metric(2, "keeps_lost_entries"), label(&cluster, 2)), (0.0, before));
}

/// Without the file `seen`, as after a power cut, it can't tell that its last batches were confirmed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_declared_gone_keeps_its_last_entries_and_raises_the_alarm() {
    for in_a_power_cut in [false, true] {
        let mut log = Forgetful::after_a_power_cut(roll_back_disk).await;
        let issued = log.give_up_the_keeper().await;
        let folder = log.cluster.nodes[log.keeper].config.data_dir.clone();
        fs::remove_file(folder.join("seen")).ok();
        match in_a_power_cut {
            true => power_cut(&mut log.cluster, |_| ()),
            false => log.cluster.boot(log.keeper),
        }
        let entry = log.issued[0].entry();
        // On a slow machine a snapshot may have covered it.
        let is_forked = || is_kept_aside(&log.cluster, log.keeper, &log.issued[0]);
        let is_kept =
            async || (is_forked() || read_lost(&folder.join("lost")).ok()?.contains(&entry)).then_some(());
        until("it keeps the attestation", is_kept).await;
        log.await_alarm(if is_forked() { "forked" } else { "lost" }).await;
        log.cluster.verify(&issued).await;
    }
}

/// Its log is longer than theirs, and all that time it has run, cut off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_declared_gone_and_never_stopped_overwrites_nothing_and_keeps_its_folder() {
    let mut log = Forgetful::start(async |notary| notary.issue(20).await).await;
    let keeper = log.keeper;
    log.cluster.verify(&log.issued).await;
    log.cluster.isolate(keeper);
    log.cluster.cut(crate::harness::CLIENTS, keeper);
    let hidden = log.cluster.nodes[keeper].process.take();
    log.forget(roll_back_disk);
    let issued = log.give_up_the_keeper().await;
    log.cluster.nodes[keeper].process = hidden;
    log.cluster.heal();
    log.await_alarm("forked").await;
    assert!(is_kept_aside(&log.cluster, keeper, &log.issued[0]));
    log.cluster.verify(&issued).await;
}

/// Its log ends in a later term than any that the others remember.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seat_that_was_declared_gone_does_not_pass_for_the_longest_log_in_a_later_power_cut() {
    let mut log = Forgetful::start(issue_past_a_snapshot).await;
    let stopped = Vec::from_iter((0..5).filter(|&seat| log.cluster.nodes[seat].process.is_none()));
    // An earlier word, which the others are about to forget, takes the keeper's term far ahead.
    log.cluster.crash(log.forgetful[0]);
    log.cluster.boot(log.forgetful[0]);
    log.cluster.declare_gone(&stopped).await;
    log.cluster.verify(&log.notary.in_touch().await.issue(1).await).await;
    log.cluster.crash(log.keeper);
    log.forget(roll_back_disk);
    let issued = log.give_up_the_keeper().await;
    power_cut(&mut log.cluster, |_| ());
    log.await_alarm("forked").await;
    log.cluster.verify(&issued).await;
}

/// No word is given here: the operator has put a backup in the keeper's place, and its own disk turns up later.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_that_turns_up_after_its_seat_was_filled_anew_keeps_the_entries_that_the_log_lacks() {
    let mut log = Forgetful::start(async |notary| notary.issue(1).await).await;
    let (keeper, folder) = (log.keeper, log.cluster.nodes[log.keeper].config.data_dir.clone());
    await_seen(&log.cluster, keeper, &log.issued[0]).await;
    log.cluster.back_up(keeper);
    fs::remove_dir_all(&folder).unwrap();
    log.cluster.boot(keeper);
    log.forget(roll_back_disk);
    let issued = log.give_up_the_keeper().await;
    log.cluster.await_leader().await;
    log.cluster.roll_back(keeper);
    log.cluster.boot(keeper);
    log.await_alarm("forked").await;
    assert!(is_kept_aside(&log.cluster, keeper, &log.issued[0]));
    log.cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_with_its_seats_earlier_id_is_no_answer_and_rejoins() {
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
    cluster.declare_gone(&[0, 4]).await;
    cluster.verify(&issued).await;
}

/// Only the label of the one folder that holds the entry is damaged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_was_set_aside_at_a_start_is_not_taken_for_lost() {
    let Forgetful { mut cluster, notary, issued, keeper, .. } =
        Forgetful::after_a_power_cut(roll_back_disk).await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_folder_that_has_only_heard_of_the_word_stays_under_an_alarm() {
    let mut log = Forgetful::after_a_power_cut(roll_back_disk).await;
    log.give_up_the_keeper().await;
    let [folder, other] =
        [log.keeper, log.forgetful[0]].map(|seat| log.cluster.nodes[seat].config.data_dir.clone());
    // As if it had saved the others' claims, and lost power before a leader reached it.
    fs::copy(other.join("starts"), folder.join("starts")).unwrap();
    ["seen", "confirmed"].iter().for_each(|name| fs::write(folder.join(name), "").unwrap());
    log.cluster.boot(log.keeper);
    log.await_alarm("damaged").await;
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
    cluster.declare_gone(&[2]).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_that_damages_fewer_than_half_of_the_folders_needs_only_the_word() {
    for seats in [3, 5] {
        let (mut cluster, issued) = backed_up_log(seats).await;
        cluster.await_leader().await;
        power_cut(&mut cluster, |cluster| {
            let damaged = &cluster.nodes[..seats / 2];
            damaged.iter().for_each(|node| fs::remove_file(node.config.data_dir.join("confirmed")).unwrap());
        });
        cluster.declare_gone(&Vec::from_iter(0..seats / 2)).await;
        cluster.verify(&issued).await;
    }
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
