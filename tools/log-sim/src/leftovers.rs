//! Restores the log into seven seats, four of which are a majority without most of the earlier voters.

use std::time::Duration;

use blindnotary_log_client::{GoneError, Survey};

use futures::future::join_all;

use crate::{
    faults::{change, heal, machines, partition},
    fleet::{Ending, Seat},
    promises::{Promise, broken},
    restores,
    scenario::{RESUME_MS, Run},
    world::{chance, now_ms, wait_ms, world},
};

pub async fn play(run: &mut Run) -> Option<()> {
    run.resume_ms = RESUME_MS;
    let fleet = run.fleet.clone();
    let all = Vec::from_iter(&fleet.seats.all);
    let (old, added) = all.split_at(fleet.seats.len());
    partition(&machines(old), &machines(added), 600_000);
    fleet.prepare_seats(all.len()).await;
    join_all(all.iter().map(|seat| seat.stop(Ending::Kill))).await;
    heal(&machines(&all), &machines(&all));
    all.iter().for_each(|seat| seat.back_up());
    let copy = old[0].latest_backup()?;

    let (majority, others) = all.split_at(old.len() / 2 + 1);
    if fleet.try_restore(&copy, others, 0).await.is_ok() {
        broken(Promise::OneOrder, "a restore is signed though the earlier voters can go on without it");
    }
    // One more is described, and then gets its own folder back in place of the epoch.
    let (last, undescribed) = majority.split_last()?;
    let epoch = fleet.sign_restore(&copy, &all[undescribed.len()..], 0).await;
    last.roll_back();
    let adopters = &others[..old.len() - majority.len()];
    for seat in adopters {
        seat.adopt(&epoch).await;
    }
    majority.iter().chain(adopters).for_each(|seat| seat.start());
    refuse_the_word(old, &Vec::from_iter(adopters.iter().map(|seat| seat.number)), run).await;

    // The operator starts over, and the seats that are left out may run meanwhile.
    join_all(old.iter().map(|seat| seat.stop(Ending::Kill))).await;
    all.iter().for_each(|seat| seat.roll_back());
    old.iter().for_each(|seat| change(seat, |machine| machine.is_harmed = true));
    restores::from_the_furthest(&fleet, &all).await;
    old.iter().for_each(|seat| seat.start());
    if chance(50) {
        wait_ms(5000).await;
    }
    added.iter().for_each(|seat| seat.start());
    run.await_service().await;
    Some(())
}

/// Waits until the earlier voters ask for the word that the `adopters` are gone, which must be refused.
async fn refuse_the_word(old: &[&Seat], adopters: &[u8], run: &Run) {
    let addresses = Vec::from_iter(old.iter().map(|seat| seat.address()));
    let deadline_ms = now_ms() + RESUME_MS;
    while now_ms() < deadline_ms {
        let survey = Survey::take(&addresses, run.fleet.root.key(), Duration::from_secs(1)).await;
        if survey.needs().count() == old.len() && survey.missing() == adopters {
            return match survey.propose(adopters, world(|world| world.true_time_ms())) {
                Err(GoneError::Pledged { .. }) => (),
                other => broken(Promise::Waits, format_args!("seats that adopted are given up: {other:?}")),
            };
        }
        wait_ms(200).await;
    }
    broken(Promise::Waits, "the earlier voters don't wait for the seats that adopted the copy")
}
