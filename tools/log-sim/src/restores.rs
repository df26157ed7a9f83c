//! Restores the log, and brings back folders that have missed that: of replicas that were down, backups, and
//! the volumes that were lost.

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed};

use blindnotary_log_tools::holdings;
use futures::future::join_all;
use testbed::copy_folder;

use crate::{
    cases::make_learner,
    faults::{change, cut, machines},
    fleet::{Ending, Fleet, Seat},
    notary::Work,
    promises::{Promise, broken},
    scenario::{RESUME_MS, Run},
    world::{chance, draw, pick, wait_ms, world},
};

pub async fn play(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    let mut copy = None;
    for round in 0..draw(1..=3) {
        let seats = fleet.shuffled(false);
        if chance(25) {
            copy = back_up_in_a_swap(run).await;
        } else if copy.is_none() || chance(40) {
            seats[0].back_up();
            copy = seats[0].latest_backup();
        }
        // A swap that couldn't be staged gives no copy, and the case must end while the replicas run.
        let copy = copy.as_ref()?;
        // The folders that are left behind get a higher term than the restored log has.
        for _ in 0..draw(0..4) {
            let leader = fleet.shuffled(true)[0];
            leader.stop(Ending::Terminate).await;
            leader.start();
            run.await_service().await;
        }
        seats.iter().for_each(|seat| seat.back_up());
        run.check().await;
        join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
        // What the observer was told before must have arrived.
        wait_ms(1500).await;
        run.begin_history(&[0, 1], Work { gap_ms: 150, varied: false });

        let (restored, stragglers) = seats.split_at(seats.len() - draw(0..=seats.len() / 2));
        restored.iter().for_each(|seat| seat.change_volume("lost", None));
        // An epoch that is signed and never used, and a wrong clock, must make no difference.
        if chance(25) {
            fleet.sign_restore(copy, restored, 7_200_000).await;
        }
        let ahead_ms = if round == 0 { pick(&[0, 7_200_000]) } else { 0 };
        let epoch = fleet.sign_restore(copy, restored, ahead_ms).await;
        for seat in restored {
            seat.adopt(&epoch).await;
        }
        stragglers.iter().for_each(|seat| change(seat, |machine| machine.is_harmed = true));
        // On the operator's word four of five go on without the last, which then returns with a power cut.
        if restored.len() == 4 && chance(60) {
            start(restored).await;
            if fleet.declare_gone(&[stragglers[0].number]).await.is_none() {
                broken(Promise::Resumes, "four restored seats of five took no word for the last");
            }
            run.await_issuance("the restored log issues").await;
            join_all(restored.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
        }
        start(&seats).await;
        run.await_service().await;

        if chance(40) {
            return_volumes(run, &seats, draw(seats.len() / 2 + 1..=restored.len())).await;
        } else if chance(60) {
            join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
            let seat = pick(&seats);
            change(seat, |machine| machine.is_harmed = true);
            seat.restore(chance(70));
            start(&seats).await;
            run.await_service().await;
        }
    }
    Some(())
}

/// Gives some runs a log that was restored earlier, with no trouble. Its replicas name their history in each request,
/// and an empty one is an outsider to them.
pub async fn perhaps_earlier(run: &mut Run, work: Work) {
    if !chance(25) {
        return;
    }
    run.check().await;
    let fleet = run.fleet.clone();
    join_all(fleet.seats.iter().map(|seat| seat.stop(Ending::Kill))).await;
    wait_ms(1500).await;
    fleet.seats[0].change_volume("copy", None);
    let copy = fleet.seats[0].data_dir().with_extension("copy");
    let sites = world(|world| Vec::from_iter(run.notaries.iter().map(|(id, _)| world.machines[*id].site)));
    run.begin_history(&sites, work);
    let epoch = fleet.sign_restore(&copy, &Vec::from_iter(&fleet.seats), 0).await;
    for seat in &fleet.seats {
        seat.adopt(&epoch).await;
    }
    fleet.seats.iter().for_each(Seat::start);
    run.await_service().await;
}

/// Has a majority of the stopped `seats`, or more, adopt the folder whose log goes furthest.
pub async fn from_the_furthest(fleet: &Fleet, seats: &[&Seat]) {
    let mut folders = Vec::new();
    // Only one seat's files are ever damaged, so another holder has each entry.
    for seat in seats.iter().filter(|seat| !seat.is_damaged.load(Relaxed)) {
        let [read, kept] = ["read", "furthest"].map(|name| seat.data_dir().with_extension(name));
        [&read, &kept]
            .iter()
            .for_each(|to| copy_folder(&seat.data_dir(), to).expect("the folder can be copied"));
        match holdings(&read, fleet.root.key(), seat.number).await {
            // A seat that has yet to join has no log, though a founder's may have neither a term nor an entry.
            Ok(held) => folders.push((held.term, held.entries.len(), held.votes, seat.number, kept)),
            Err(error) => broken(Promise::Sound, error),
        }
    }
    let (.., copy) = folders.into_iter().max().expect("a log has seats");
    // A restore completes any change of seats that has been prepared.
    fleet.drop_left_seats();
    let seats = Vec::from_iter(seats.iter().copied().filter(|seat| !seat.has_left()));
    let mut stragglers = draw(0..=seats.len() / 2);
    let epoch = loop {
        match fleet.try_restore(&copy, &seats[stragglers..], 0).await {
            Ok(epoch) => break epoch,
            Err(why) if stragglers == 0 => broken(Promise::Sound, why),
            Err(_) => stragglers -= 1,
        }
    };
    for (place, seat) in seats.iter().enumerate() {
        // Its folder, or a backup that a later fault puts back, is of a history that has ended.
        if place < stragglers || seat.latest_backup().is_some() {
            change(seat, |machine| machine.is_harmed = true);
        }
        if place >= stragglers {
            seat.adopt(&epoch).await;
        }
    }
}

/// The leader's folder, once it has logged the first step of a swap and can't commit that.
async fn back_up_in_a_swap(run: &Run) -> Option<PathBuf> {
    run.until("one leads", || run.fleet.leader().is_some()).await;
    let seats = run.fleet.shuffled(true);
    make_learner(run, seats[1]).await?;
    cut(&machines(&seats[..1]), &machines(&seats[2..]), 600);
    wait_ms(draw(200..500)).await;
    seats[0].back_up();
    run.await_service().await;
    seats[0].latest_backup()
}

/// After a power cut the first `count` seats mount the volumes that they had lost, until the operator notices.
async fn return_volumes(run: &Run, seats: &[&Seat], count: usize) {
    let power_cut = || join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut)));
    power_cut().await;
    seats[..count].iter().for_each(|seat| seat.change_volume("restored", Some("lost")));
    start(&seats[..count]).await;
    for others in [&seats[count..], &[]] {
        wait_ms(draw(3000..6000)).await;
        if seats.iter().any(|seat| seat.serves()) {
            broken(Promise::Saved, "the history from before a restore serves again");
        }
        start(others).await;
    }
    power_cut().await;
    seats[..count].iter().for_each(|seat| seat.change_volume("lost", Some("restored")));
    start(seats).await;
    run.await_service().await;
}

/// Starts the replicas together, or some seconds apart.
async fn start(seats: &[&Seat]) {
    let spread_ms = pick(&[0, 300, 6000]);
    join_all(seats.iter().map(async |seat| {
        wait_ms(draw(0..=spread_ms)).await;
        seat.start();
    }))
    .await;
}
