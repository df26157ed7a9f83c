//! Rolls back any number of disks in an outage, and checks the recovery rule itself:
//!
//! - While a seat is missing and fewer than a quorum have run on, the log doesn't go on without the operator's word.
//! - An entry with a receipt stays at its index if the disk of any seat that isn't declared gone still holds it.
//! - If only a seat that is declared gone holds it, that seat keeps it aside on its return, and raises the alarm.
//! - So does a disk from a history that all had forgotten, and the log loses nothing that it has confirmed since.

use std::{collections::BTreeMap, path::Path, sync::atomic::Ordering::Relaxed};

use blindnotary_log::read_lost;
use blindnotary_log_tools::{Holdings, holdings};
use blindnotary_trust::Entry;
use futures::future::join_all;
use testbed::copy_folder;

use crate::{
    faults::{change, cut, heal, machines, partition},
    fleet::{Ending, Fleet, Seat},
    last_copies,
    notary::Work,
    promises::{Promise, broken},
    scenario::{RESUME_MS, Run},
    world::{chance, draw, event, now_ms, pick, wait_ms, world},
};

/// For a cut that lasts until it is healed.
const LONG_MS: u64 = 600_000;

/// What the outage does to a seat.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    RunsOn,
    Restarts,
    RolledBack,
    /// It starts with a fresh volume, and its own is lost.
    Emptied,
    /// It stays down for now, and its disk is intact.
    Down,
    /// It runs on, and nobody reaches it for now.
    CutOff,
}

use Fate::*;

impl Fate {
    fn is_away(self) -> bool {
        matches!(self, Down | CutOff)
    }

    fn is_missing(self) -> bool {
        self.is_away() || self == Emptied
    }
}

/// Entries that got receipts, by index.
type Receipts = BTreeMap<u64, Entry>;

pub async fn play(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    for _ in 0..draw(1..=2) {
        spread_entries(&run.fleet).await;
        outage(run).await;
        run.await_service().await;
    }
    Some(())
}

/// Has every disk go back, and a minority go forward again: to a log that runs, or in an outage.
pub async fn go_forward(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    let seats = fleet.shuffled(false);
    let stop = async |seats: &[&Seat]| {
        join_all(seats.iter().map(|seat| seat.stop(pick(&[Ending::Kill, Ending::PowerCut])))).await;
    };
    let backups = || seats.iter().map(|seat| seat.latest_backup()).collect::<Option<Vec<_>>>();
    spread_entries(&fleet).await;
    let earlier = backups()?;
    heal(&machines(&seats), &machines(&seats));
    // Outages give the history that will be forgotten later terms and claims.
    for _ in 0..draw(0..4) {
        stop(&seats).await;
        seats.iter().for_each(|seat| seat.start());
        run.await_service().await;
    }
    stop(&seats).await;
    run.stop_notaries();
    wait_ms(2500).await;
    let forgotten = run.receipts();
    seats.iter().for_each(|seat| world(|world| world.network.reset(seat.machine)));
    seats.iter().for_each(|seat| seat.back_up());
    let later = backups()?;
    seats.iter().zip(earlier).for_each(|(seat, backup)| seat.put_back(&backup));
    run.begin_history(&[0, 1], Work { gap_ms: 150, varied: false });
    let disks =
        join_all(seats.iter().map(async |seat| read_copy(&fleet, seat, &seat.data_dir()).await)).await;
    run.forget_lost_trees(disks.iter());
    seats.iter().for_each(|seat| seat.start());
    run.await_issuance("the log goes on from the earlier disks").await;
    wait_ms(pick(&[0, 500, 8000])).await;

    let forward = &seats[..draw(1..=seats.len() / 2)];
    let stopped = if chance(70) { &seats[..] } else { forward };
    stop(stopped).await;
    let mut held = Vec::new();
    for (seat, backup) in forward.iter().zip(later) {
        seat.put_back(&backup);
        change(seat, |machine| machine.is_harmed = true);
        held.push(held_by(&forgotten, [&read_copy(&fleet, seat, &backup).await].into_iter()));
    }
    held.iter().for_each(|held| drop(last_copies::watch(&forgotten, held)));
    stopped.iter().for_each(|seat| seat.start());
    run.await_service().await;
    for (seat, held) in forward.iter().zip(held) {
        check_kept(run, seat, held).await;
    }
    Some(())
}

/// Cuts the power while a seat copies the log, and rolls the other disks back. Its sealed segments are then the last copies.
pub async fn cut_catch_up(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    let seats = fleet.shuffled(true);
    let (late, others) = seats.split_last()?;
    late.stop(Ending::Kill).await;
    others.iter().for_each(|seat| seat.back_up());
    wait_ms(12_000).await;
    let sealed = || std::fs::read_dir(late.data_dir().join("entries/segments")).map_or(0, Iterator::count);
    let wanted = sealed() + 6;
    late.start();
    let deadline_ms = now_ms() + RESUME_MS;
    while sealed() < wanted {
        (now_ms() < deadline_ms).then_some(())?;
        wait_ms(1).await;
    }
    world(|world| world.machines[late.machine].disk.borrow_mut().stop());
    join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    run.stop_notaries();
    wait_ms(2500).await;
    let receipts = run.receipts();
    seats.iter().for_each(|seat| world(|world| world.network.reset(seat.machine)));
    others.iter().for_each(|seat| seat.roll_back());
    change(late, |machine| machine.is_harmed = true);
    let disks =
        join_all(seats.iter().map(async |seat| read_copy(&fleet, seat, &seat.data_dir()).await)).await;
    let held = held_by(&receipts, disks.iter());
    let watched = last_copies::watch(&receipts, &held);
    run.begin_history(&[0, 1], Work { gap_ms: 150, varied: false });
    run.forget_lost_trees(disks.iter());
    seats.iter().for_each(|seat| seat.start());
    run.await_service().await;
    wait_ms(pick(&[0, 12_000])).await;
    let is_staged = watched.len() > held.len();
    check_kept(run, late, watched).await;
    is_staged.then_some(())
}

/// Takes each seat's backup at a moment of its own, while cuts and restarts leave entries with few holders.
async fn spread_entries(fleet: &Fleet) {
    let span_ms = pick(&[500, 3000, 7000]);
    let backups = join_all(fleet.seats.iter().map(async |seat| {
        wait_ms(draw(0..span_ms)).await;
        seat.back_up();
    }));
    let trouble = async {
        wait_ms(draw(0..span_ms)).await;
        let seats = fleet.shuffled(chance(30));
        let (few, most) = seats.split_at(draw(0..=seats.len() / 2));
        partition(&machines(few), &machines(most), LONG_MS);
        // New terms, which only some disks will remember.
        if chance(30) {
            let leader = pick(most);
            wait_ms(draw(0..1500)).await;
            cut(&[leader.machine], &machines(most), draw(900..2000));
        }
    };
    tokio::join!(backups, trouble);
    wait_ms(draw(0..span_ms)).await;
}

/// Fewer than half of the seats are missing, or only a restore would help.
fn draw_fates(count: usize) -> Vec<Fate> {
    let usual =
        pick(&[&[RolledBack, RolledBack, Restarts][..], &[RolledBack], &[RolledBack, RolledBack, RunsOn]]);
    let missing = draw(0..=count / 2);
    let fate = |place| if place < missing { pick(&[Down, Down, CutOff, Emptied]) } else { pick(usual) };
    (0..count).map(fate).collect()
}

async fn outage(run: &mut Run) {
    let fleet = run.fleet.clone();
    let seats: Vec<_> = fleet.shuffled(chance(60)).into_iter().zip(draw_fates(fleet.seats.len())).collect();
    event(format_args!("fates: {:?}", Vec::from_iter(seats.iter().map(|(seat, fate)| (seat.number, fate)))));
    let those = |wanted: fn(Fate) -> bool| -> Vec<&Seat> {
        seats.iter().filter(|(_, fate)| wanted(*fate)).map(|(seat, _)| *seat).collect()
    };
    let everyone: Vec<_> = (1..world(|world| world.machines.len())).collect();
    let cut_off = those(|fate| fate == CutOff);
    partition(&machines(&cut_off), &everyone, LONG_MS);
    let stopped = those(|fate| !matches!(fate, RunsOn | CutOff));
    join_all(stopped.iter().map(|seat| seat.stop(pick(&[Ending::Kill, Ending::PowerCut])))).await;
    run.stop_notaries();
    // What the observer was told before must have arrived, and no leader is left unless a quorum runs on.
    wait_ms(2500).await;
    let receipts = run.receipts();
    // A dead leader's last messages would change a disk after it has been read.
    stopped.iter().for_each(|seat| world(|world| world.network.reset(seat.machine)));
    for (seat, fate) in &seats {
        match fate {
            RolledBack => seat.restore(true),
            Emptied => seat.wipe(),
            CutOff => seat.is_left_behind.store(true, Relaxed),
            _ => {}
        }
    }
    let mut held = BTreeMap::new();
    for seat in those(|fate| fate != Emptied) {
        held.insert(seat.number, read_copy(&fleet, seat, &seat.data_dir()).await);
    }
    last_copies::watch(&receipts, &held_by(&receipts, held.values()));
    run.begin_history(&[0, 1], Work { gap_ms: 150, varied: false });
    let everyone: Vec<_> = (1..world(|world| world.machines.len())).collect();
    heal(&everyone, &everyone);
    partition(&machines(&cut_off), &everyone, LONG_MS);
    those(|fate| matches!(fate, Restarts | RolledBack | Emptied)).into_iter().for_each(Seat::start);

    let away = those(Fate::is_away);
    let must_wait = !away.is_empty() && those(|fate| fate == RunsOn).len() <= seats.len() / 2;
    if must_wait {
        let end_ms = now_ms() + draw(2500..6000);
        while now_ms() < end_ms {
            if stopped.iter().any(|seat| seat.serves()) || !run.receipts().is_empty() {
                broken(Promise::Waits, "the log goes on, though a seat is missing and no word was given");
            }
            wait_ms(50).await;
        }
    }
    let gives_word = must_wait && chance(75);
    // Every holder of some entries may have gone back, and without a word nothing shows that.
    if !gives_word && those(|fate| matches!(fate, RolledBack | Emptied)).len() > seats.len() / 2 {
        run.forget_lost_trees(held.values());
    }
    let gone = if gives_word { away } else { Vec::new() };
    let is_gone = |number: &u8| gone.iter().any(|seat| seat.number == *number);
    let due = held_by(&receipts, held.iter().filter(|(number, _)| !is_gone(number)).map(|(_, held)| held));
    if gives_word {
        let missing: Vec<_> = those(Fate::is_missing).iter().map(|seat| seat.number).collect();
        if fleet.declare_gone(&missing).await.is_none() {
            broken(Promise::Resumes, "no replica has taken the operator's word");
        }
        run.await_issuance("the log goes on by the word").await;
        wait_ms(pick(&[0, 500, 8000])).await;
    }
    run.expect(due);

    // The seats that were away return to a leader, or in another power cut.
    let restarted = if chance(35) { those(|fate| !fate.is_away()) } else { Vec::new() };
    join_all(restarted.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    heal(&everyone, &everyone);
    restarted.into_iter().chain(those(|fate| fate == Down)).for_each(Seat::start);
    run.await_service().await;
    cut_off.iter().for_each(|seat| seat.is_left_behind.store(false, Relaxed));
    for seat in gone {
        check_kept(run, seat, held_by(&receipts, [&held[&seat.number]].into_iter())).await;
    }
}

/// The entries with receipts that these disks hold between them.
///
/// A deposed leader may hold an entry at its index by chance, since its notary sent it again. So only the disks with the
/// latest term are read. They hold whatever a disk of an earlier term helped to confirm.
pub fn held_by<'a>(receipts: &Receipts, disks: impl Iterator<Item = &'a Holdings> + Clone) -> Receipts {
    let term = disks.clone().map(|disk| disk.term).max();
    let is_held = |index: u64, entry: &Entry| {
        disks.clone().any(|disk| Some(disk.term) == term && disk.entries.get(index as usize) == Some(entry))
    };
    receipts
        .iter()
        .filter(|(index, entry)| is_held(**index, entry))
        .map(|(at, it)| (*at, it.clone()))
        .collect()
}

/// Checks that each entry that `seat` had `held` is in the log, or set aside under an alarm.
async fn check_kept(run: &Run, seat: &Seat, mut held: Receipts) {
    let (fleet, reader) = (&run.fleet, run.fleet.reader(seat));
    let deadline_ms = now_ms() + RESUME_MS;
    while !held.is_empty() {
        if now_ms() > deadline_ms {
            let indexes = Vec::from_iter(held.keys());
            broken(Promise::Kept, format_args!("replica {} has erased entries {indexes:?}", seat.number));
        }
        wait_ms(500).await;
        let mut found = reader.entries(0, u64::MAX).await.unwrap_or_default();
        for name in reader.needs().await.map(|needs| needs.kept).unwrap_or_default() {
            let mut aside = seat.data_dir().join(&name);
            if name == "lost" {
                found.extend(read_lost(&aside).unwrap_or_else(|error| broken(Promise::Kept, error)));
            }
            while aside.join("forked.txt").exists() {
                found.extend(read_copy(fleet, seat, &aside).await.entries);
                aside.push("again");
            }
        }
        held.retain(|_, entry| !found.contains(entry));
    }
}

pub async fn read_copy(fleet: &Fleet, seat: &Seat, folder: &Path) -> Holdings {
    let copy = seat.data_dir().with_extension("read");
    copy_folder(folder, &copy).expect("the folder can be copied");
    let read = holdings(&copy, fleet.root.key(), seat.number).await;
    read.unwrap_or_else(|error| broken(Promise::Sound, format_args!("{}: {error}", folder.display())))
}
