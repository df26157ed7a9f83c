//! Changes the number of seats: under load alone, and with an outage in which any disks go back.

use std::{fs, path::PathBuf, sync::atomic::Ordering::Relaxed, time::Duration};

use blindnotary_log_client::{Signed, State};
use blindnotary_trust::{Entry, canonical};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    faults::{change, hang_disk, heal, machines, partition},
    fleet::{Ending, Seat},
    last_copies,
    notary::Work,
    promises::{Promise, broken},
    restores,
    rollbacks::{held_by, read_copy},
    scenario::{RESUME_MS, Run},
    world::{chance, draw, event, now_ms, pick, wait_ms, world},
};

/// The longest that an append may wait because the seats change.
const PAUSE_MS: u64 = 2000;

/// Goes from three seats to five, to seven and back, with the notaries' configuration of the first day.
pub async fn under_load(run: &mut Run) -> Option<()> {
    let (fleet, since_ms) = (run.fleet.clone(), now_ms());
    for &count in pick(&[&[5, 3][..], &[7, 3], &[5, 7, 5, 3]]) {
        fleet.prepare_seats(count).await;
        fleet.commit_seats().await;
        fleet.retire_keys().await;
        run.until("the seats that left have erased their keys", || {
            fleet.seats[count..].iter().all(Seat::has_left)
        })
        .await;
        fleet.retire_seats().await;
        run.await_service().await;
        run.until("the old keys are erased", || fleet.seats.iter().all(|seat| seat.key_files().len() == 1))
            .await;
    }
    let sessions = run.notaries.iter().flat_map(|(_, finished)| finished.lock().clone());
    let waits = sessions.filter(|it| it.begun_ms >= since_ms);
    let longest_ms =
        waits.map(|it| (it.committed_ms - it.begun_ms).max(it.attested_ms - it.committed_ms)).max()?;
    event(format_args!("the longest append took {longest_ms} ms"));
    if longest_ms > PAUSE_MS {
        broken(Promise::Resumes, format_args!("an append waited {longest_ms} ms while the seats changed"));
    }
    Some(())
}

/// The change replaces the leader's connection to the follower, so no greeting shows that the earlier one is dead.
pub async fn cut_power(run: &Run) -> Option<()> {
    let fleet = &run.fleet;
    fleet.prepare_seats(5).await;
    run.until("one leads", || fleet.leader().is_some()).await;
    let leader = fleet.leader()?;
    let follower = fleet.seats[..3].iter().find(|seat| seat.number != leader.number)?;
    hang_disk(follower, 20_000);
    wait_ms(500).await;
    fleet.commit_seats().await;
    wait_ms(draw(500..1000)).await;
    follower.stop(Ending::PowerCut).await;
    change(follower, |machine| machine.disk_hangs_until = 0);
    follower.start();
    run.until("the follower is back", || follower.serves()).await;
    fleet.retire_seats().await;
    Some(())
}

/// Restores the log into more seats before the added ones have joined, so that no membership has their addresses. The
/// earlier seats' configurations lack those too. Each must find the added seats all the same, since any may lead.
pub async fn restore_in_growth(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    let all = Vec::from_iter(&fleet.seats.all);
    let (old, added) = all.split_at(fleet.seats.len());
    partition(&machines(old), &machines(added), 600_000);
    fleet.prepare_seats(all.len()).await;
    join_all(all.iter().map(|seat| seat.stop(Ending::Kill))).await;
    heal(&machines(&all), &machines(&all));
    if added[0].describe().await.is_ok() {
        broken(Promise::Sound, "the folder of a seat that never joined passes for a copy of the log");
    }
    restores::from_the_furthest(&fleet, &all).await;
    all.iter().for_each(|seat| seat.start());
    run.await_service().await;
    for seat in old {
        seat.stop(Ending::Terminate).await;
        seat.start();
        run.await_service().await;
        if fleet.await_status(seat, |status| status.members.iter().all(|it| it.alive)).await.is_none() {
            broken(Promise::Resumes, format_args!("seat {} can't find the added seats", seat.number));
        }
    }
    Some(())
}

/// Cuts the power during a change or after it, and rolls back any disks: often all those of the earlier roster, with
/// their keys and all that their hosts knew. Each entry must stay that a voter's disk still holds.
pub async fn roll_back(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    if chance(40) {
        fleet.change_seats(pick(&[5, 7])).await;
        run.await_service().await;
    }
    let before = fleet.seats.len();
    let count = pick(&Vec::from_iter([3, 5, 7].into_iter().filter(|count| *count != before)));
    let read = |path| (fs::read(&path).expect("the key is there"), path);
    let keys =
        Vec::from_iter(fleet.seats.iter().map(|seat| Vec::from_iter(seat.key_files().into_iter().map(read))));
    fleet.seats.iter().for_each(Seat::back_up);
    fleet.prepare_seats(count).await;
    let (old, added) = fleet.seats.split_at(before);
    for seat in added {
        run.until("a new seat learns", || *seat.state.lock() == Some(State::Learner)).await;
        seat.back_up();
    }

    let later = Vec::from_iter(fleet.seats.iter().filter(|_| chance(25)));
    let backups = join_all(later.iter().map(async |seat| {
        wait_ms(draw(0..1500)).await;
        seat.back_up();
    }));
    let cut_after = Duration::from_millis(draw(0..pick(&[700, 2000, RESUME_MS])));
    let change_seats = async {
        tokio::join!(backups, fleet.commit_seats());
    };
    let is_complete = timeout(cut_after, change_seats).await.is_ok();
    if is_complete {
        if count > before && chance(50) {
            fleet.retire_seats().await;
        }
        // As few of the earlier seats as can be get the last entries.
        let seats = Vec::from_iter(&fleet.seats[..count]);
        let (few, most) = seats.split_at(draw(0..=count / 2));
        partition(&machines(few), &machines(most), RESUME_MS);
        wait_ms(draw(0..4000)).await;
    }
    join_all(fleet.seats.iter().map(|seat| seat.stop(pick(&[Ending::Kill, Ending::PowerCut])))).await;
    run.stop_notaries();
    wait_ms(2500).await;
    let receipts = run.receipts();
    let everyone: Vec<_> = (1..world(|world| world.machines.len())).collect();
    heal(&everyone, &everyone);

    let (first_spared, takes_hosts) = (pick(&[0, before, before.min(count)]), chance(60));
    let (mut held, mut learned) = (Vec::new(), Vec::new());
    for (number, seat) in fleet.seats.iter().enumerate() {
        world(|world| world.network.reset(seat.machine));
        change(seat, |machine| machine.is_harmed = true);
        if number < first_spared || chance(if first_spared > 0 { 20 } else { 60 }) {
            seat.roll_back();
            if takes_hosts {
                forget(seat, keys.get(number).into_iter().flatten());
            }
        }
        let disk = read_copy(&fleet, seat, &seat.data_dir()).await;
        // No commit has counted on a learner.
        if number < before || disk.votes { &mut held } else { &mut learned }.push(disk);
    }
    let due = held_by(&receipts, held.iter());
    last_copies::watch(&receipts, &held_by(&receipts, held.iter().chain(&learned)));

    // The earlier seats come back first. If none of them knows of the change, nothing can keep them from going on.
    fleet.seats.iter().for_each(|seat| seat.is_left_behind.store(true, Relaxed));
    old.iter().for_each(Seat::start);
    let must_wait = is_complete && count > before && !takes_hosts;
    let end_ms = now_ms() + pick(&[0, 5000]);
    while now_ms() < end_ms {
        if must_wait && old.iter().any(Seat::has_caught_up) {
            broken(Promise::Waits, "the earlier seats go on without the added ones, and without a word");
        }
        wait_ms(50).await;
    }
    added.iter().for_each(Seat::start);
    run.until("every seat has caught up", || fleet.seats[..count].iter().all(Seat::has_caught_up)).await;
    let is_restored = restore_if_stopped(run, count).await.is_some();
    run.begin_history(&[0, 1], Work { gap_ms: 150, varied: false });
    if !is_restored {
        run.forget_lost_trees(held.iter());
    }
    run.expect(due);
    fleet.commit_seats().await;
    fleet.retire_seats().await;
    fleet.seats.iter().for_each(|seat| seat.is_left_behind.store(false, Relaxed));
    Some(())
}

/// If a host has a roster's proof whose entries the log lacks, the log must stop, and the operator restores it.
/// A log that stops for no such reason is left so, and fails to resume.
async fn restore_if_stopped(run: &Run, count: usize) -> Option<()> {
    let fleet = &run.fleet;
    wait_ms(3000).await;
    run.until("every seat has caught up", || fleet.seats[..count].iter().all(Seat::has_caught_up)).await;
    // No notary runs, so the log has only grown if it has noted a loss, on the operator's word.
    let size = fleet.await_status(&fleet.seats[0], |status| status.state != State::Recovering).await?.size;
    if let [Entry::Loss(_)] =
        fleet.reader(&fleet.seats[0]).entries(size.saturating_sub(1), size).await.ok()?[..]
    {
        return None;
    }
    let shows_loss = |seat: &Seat| {
        let read = |path| canonical::decode::<(u8, Signed)>(&fs::read(path).ok()?).ok();
        proof_files(seat).filter_map(read).any(|(_, proof)| proof.checkpoint.size > size)
    };
    fleet.seats.iter().any(shows_loss).then_some(())?;
    let deadline_ms = now_ms() + RESUME_MS;
    for seat in fleet.seats[..count].iter().filter(|seat| shows_loss(seat)) {
        while !fleet.reader(seat).needs().await.is_ok_and(|needs| needs.is_rolled_back) {
            if now_ms() > deadline_ms {
                broken(Promise::Waits, format_args!("seat {} has proof of a loss, and goes on", seat.number));
            }
            wait_ms(200).await;
        }
    }
    event("the operator restores the log");
    join_all(fleet.seats.iter().map(|seat| seat.stop(Ending::Kill))).await;
    restores::from_the_furthest(fleet, &Vec::from_iter(&fleet.seats[..count])).await;
    fleet.seats.iter().for_each(Seat::start);
    Some(())
}

/// The proofs of rosters that the seat's host keeps.
fn proof_files(seat: &Seat) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(seat.credentials().join("epochs")).into_iter().flatten().flatten();
    files.map(|file| file.path()).filter(|path| path.extension().is_some_and(|it| it == "roster"))
}

/// Has a stopped seat's host forget every roster, and gives it its earlier `keys` back.
fn forget<'a>(seat: &Seat, keys: impl Iterator<Item = &'a (Vec<u8>, PathBuf)>) {
    proof_files(seat).for_each(|path| fs::remove_file(path).expect("the file is there"));
    for (key, path) in keys {
        blindnotary_net::disk::write(path, key, 0o600, blindnotary_net::disk::Existing::Replace)
            .expect("it can be written");
    }
}
