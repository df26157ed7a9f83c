//! Staged runs. Each lines up the steps that one rule of the log is for, which random faults seldom do. The seed still
//! decides the timing. Nothing else goes wrong meanwhile, so the log gets less time to resume.

use std::{path::PathBuf, time::Duration};

use blindnotary_log_client::{LogClient, LogError, Refusal, State, Survey};
use blindnotary_net::Credentials;
use blindnotary_trust::{Entry, KeyId, SessionId, SigningKey};
use futures::future::join_all;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    clones, damage,
    faults::{change, close_port, cut, hang_disk, heal, machines, partition, send_malformed},
    fleet::{Ending, Fleet, Seat},
    leftovers,
    notary::Work,
    pause,
    promises::{Promise, broken},
    reseats, restores, rollbacks,
    scenario::{Run, lay_out},
    world::{self, MachineId, add_machine, chance, draw, event, now_ms, pick, wait_ms, world},
};

const RESUME_MS: u64 = 8000;
/// For a cut that lasts until it is healed.
const LONG_MS: u64 = 60_000;
/// Long enough for the leader to drop the batches that an absent follower lacks.
const PURGE_MS: u64 = 8000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Case {
    /// The log is restored up to three times, perhaps from one copy, and folders from before come back.
    Restores,
    /// Any disks are rolled back in an outage, some seats stay away, and the operator may declare those gone.
    Rollbacks,
    /// Every disk is rolled back, the log goes on, and then some seats get their later disks again.
    Forward,
    /// Bits flip in the files of every replica.
    Damage,
    /// A leader that has been replaced gets its last acknowledgements late, and is asked about newer entries.
    DeposedLeader,
    /// A leader that has been replaced gets the answer to a snapshot late, and is asked about newer entries.
    LateSnapshotReply,
    /// A follower loses power while it receives a snapshot.
    CutSnapshot,
    /// The quorum needs a follower that is 200 ms away and behind the snapshot.
    FarStraggler,
    /// The first step of a swap reaches only the heir, and a new leader overwrites it.
    OverwrittenRoster,
    /// After a power cut, only a learner has the leader's last entries.
    LongestLearner,
    /// The leader and an heir are cut off during a swap, and the seat's last holder comes back to the others.
    TwoHolders,
    /// A replica with an old disk hears two voters of five and an empty heir, none of whom has the last entries.
    EmptyWitness,
    /// Two whole disks of five are rolled back while the leader is away.
    TwoOldDisks,
    /// Two hours pass while the leader hears no other clock.
    StaleTime,
    /// Nobody can connect to the leader, whose own connections work.
    UnreachableLeader,
    /// The leader gets unsigned revocations, in every spelling.
    Malformed,
    /// All three replicas restart, one of them empty and at an address that the others don't know.
    MovedSeat,
    /// A clone of a replica's disk starts while that replica is cut off, and the others are parted between the two.
    Clones,
    /// The syncs of most replicas, or of all, begin to take seconds.
    SlowDisks,
    /// Every replica starts while its syncs take seconds.
    SlowStart,
    /// Two seats of five come back while the quorum needs a follower with a slow disk.
    SlowFollower,
    /// The log goes from three seats to five or seven and back, and no append waits long.
    Reseats,
    /// Any disks are rolled back in an outage, during a change of seats or after it.
    ReseatRollbacks,
    /// A follower loses power just after a change of seats, with an append from before it unanswered.
    ReseatPowerCut,
    /// The log is restored into more seats before the added ones have joined.
    RestoredGrowth,
    /// The log is restored into more seats, and a majority of the earlier ones keep their folders and start first.
    LeftoverVoters,
    /// A seat is in the middle of a catch-up when all lose power, and the other disks are rolled back.
    CutCatchUp,
}

use Case::*;

impl Case {
    pub async fn play(self, folder: PathBuf) -> String {
        event(format_args!("case: {self:?}"));
        let sites = match self {
            Rollbacks if chance(12) => &[0, 0, 0, 1, 1, 2, 2][..],
            Restores | Rollbacks | Forward | Damage | Clones | SlowDisks | SlowStart | LeftoverVoters
                if chance(60) =>
            {
                &[0, 0, 1, 1, 2][..]
            }
            LateSnapshotReply | OverwrittenRoster | EmptyWitness | TwoOldDisks | SlowFollower => {
                &[0, 0, 1, 1, 2][..]
            }
            _ => &[0, 1, 2],
        };
        let distance_percent = match self {
            FarStraggler => 100,
            LateSnapshotReply => 25,
            Rollbacks | Forward | Reseats | ReseatRollbacks => pick(&[0, 0, 10, 100]),
            _ => 0,
        };
        lay_out(distance_percent, pick(&[0, 3, 20]));
        let mut fleet = Fleet::found(&folder, sites, pick(&[0, 2, 10]));
        if matches!(self, Reseats | ReseatRollbacks | ReseatPowerCut | RestoredGrowth | LeftoverVoters) {
            fleet.add_spare_machines();
        }
        let work = Work { gap_ms: 150, varied: false };
        let mut run = Run::start(fleet, &[0, 1], work);
        run.await_service().await;
        restores::perhaps_earlier(&mut run, work).await;
        run.resume_ms = RESUME_MS;
        run.until("one leads", || run.fleet.leader().is_some()).await;
        let fleet = run.fleet.clone();
        let seats = fleet.shuffled(true);
        // A step that isn't reached in time ends the case early.
        let staged = match self {
            Restores => restores::play(&mut run).await,
            Rollbacks => rollbacks::play(&mut run).await,
            Forward => rollbacks::go_forward(&mut run).await,
            Reseats => reseats::under_load(&mut run).await,
            ReseatRollbacks => reseats::roll_back(&mut run).await,
            ReseatPowerCut => reseats::cut_power(&run).await,
            RestoredGrowth => reseats::restore_in_growth(&mut run).await,
            LeftoverVoters => leftovers::play(&mut run).await,
            CutCatchUp => rollbacks::cut_catch_up(&mut run).await,
            Damage => damage::play(&mut run).await,
            Clones => clones::play(&mut run).await,
            SlowDisks => slow_disks(&mut run).await,
            SlowStart => slow_start(&mut run).await,
            SlowFollower => slow_follower(&mut run, &seats).await,
            DeposedLeader => deposed_leader(&run, &seats).await,
            // Its steps line up only every other time, so it gets a second try.
            LateSnapshotReply if late_snapshot_reply(&run, &seats).await.is_some() => Some(()),
            LateSnapshotReply => {
                heal(&machines(&seats), &machines(&seats));
                wait_ms(1000).await;
                run.await_service().await;
                late_snapshot_reply(&run, &fleet.shuffled(true)).await
            }
            CutSnapshot => cut_snapshot(&seats).await,
            FarStraggler => far_straggler(&run).await,
            OverwrittenRoster => overwritten_roster(&run, &seats).await,
            LongestLearner => longest_learner(&run, &seats).await,
            TwoHolders => two_holders(&run, &seats).await,
            EmptyWitness => empty_witness(&run, &seats).await,
            TwoOldDisks => two_old_disks(&run, &seats).await,
            StaleTime => stale_time(&run, seats[0]).await,
            UnreachableLeader => unreachable_leader(&run, seats[0]).await,
            Malformed => malformed(&run, seats[0]).await,
            MovedSeat => moved_seat(&run, &seats).await,
        };
        let all: Vec<_> = (1..world(|world| world.machines.len())).collect();
        heal(&all, &all);
        run.check().await;
        format!("{self:?} {}, {} s", if staged.is_some() { "staged" } else { "ended early" }, now_ms() / 1000)
    }
}

fn deadline() -> Instant {
    Instant::now() + Duration::from_millis(RESUME_MS)
}

/// Restarts the replica with an empty disk, and returns once it has caught up and has no vote yet.
pub async fn make_learner(run: &Run, seat: &Seat) -> Option<()> {
    seat.stop(Ending::Kill).await;
    seat.wipe();
    seat.start();
    run.fleet.await_status(seat, |status| status.state == State::Learner).await.map(drop)
}

async fn deposed_leader(run: &Run, seats: &[&Seat]) -> Option<()> {
    let (leader, followers) = (machines(&seats[..1]), machines(&seats[1..]));
    let credentials = run.fleet.enroll_notary("asker");
    let (addresses, asker) = (run.fleet.addresses.clone(), credentials.clone());
    let (tell, told) = oneshot::channel();
    // This client knows only the old leader.
    let machine = add_machine("asker".into(), 0);
    cut(&[machine], &followers, LONG_MS);
    let answers = world::start(machine, async move {
        let log = LogClient::connect(&addresses, &asker);
        let (session, key_id) = told.await.ok()?;
        let retirement = Entry::KeyRetired { key_id };
        match tokio::join!(log.attestation(session, deadline()), log.append(&retirement, deadline())) {
            (Ok(None), _) => broken(Promise::Saved, "a lookup missed an attestation"),
            (_, Err(LogError::Refused(refusal))) => broken(Promise::Sound, refusal),
            (found, retired) => found.and(retired).ok().map(drop),
        }
    });
    wait_ms(draw(500..1000)).await;
    cut(&followers, &leader, LONG_MS);
    wait_ms(draw(100..250)).await;
    cut(&leader, &followers, LONG_MS);

    tell.send(attest_at(&seats[1..], &credentials).await?).ok()?;
    heal(&following(run, &seats[1..]).await?, &leader);
    wait_ms(1000).await;
    heal(&[machine], &followers);
    answers.await.ok()?
}

/// Has these replicas log a new key and its attestation of a new session.
async fn attest_at(seats: &[&Seat], credentials: &Credentials) -> Option<(SessionId, KeyId)> {
    let addresses: Vec<_> = seats.iter().map(|seat| seat.address()).collect();
    let log = LogClient::connect(&addresses, credentials);
    let key = SigningKey::generate_strict(credentials.identity());
    log.append(&Entry::KeyRegistered(Box::new(key.certificate().clone())), deadline()).await.ok()?;
    let session = SessionId::mint(log.now_ms()?, credentials.certificate().node_id());
    log.commit(session, [0; 32], deadline()).await.ok()?;
    log.append(&key.attest(session, [0; 32]), deadline()).await.ok()?;
    Some((session, key.id()))
}

/// Their machines but the new leader's, whose appends would depose the old one at once.
async fn following(run: &Run, seats: &[&Seat]) -> Option<Vec<MachineId>> {
    let mut followers = Vec::new();
    for seat in seats {
        let status = run.fleet.reader(seat).status().await.ok()?;
        if status.state != State::Leader && !status.taking_over {
            followers.push(seat.machine);
        }
    }
    Some(followers)
}

/// The leader keeps one follower of four. With the straggler's old answer, it would seem to have a quorum.
async fn late_snapshot_reply(run: &Run, seats: &[&Seat]) -> Option<()> {
    let mut seats = seats.to_vec();
    let leader = seats[0];
    // The straggler's answer must still be on its way when its new size is seen.
    seats[1..].sort_by_key(|seat| seat.site() != leader.site());
    let (straggler, kept, lost) = (seats[4], machines(&seats[..2]), machines(&seats[2..]));
    let credentials = run.fleet.enroll_notary("asker");
    let (address, asker) = (leader.address(), credentials.clone());
    let (tell, told) = oneshot::channel();
    let machine = add_machine("asker".into(), leader.site());
    cut(&[machine], &machines(&seats[1..]), LONG_MS);
    let answers = world::start(machine, async move {
        let log = LogClient::connect(&[address], &asker);
        let (session, _) = told.await.ok()?;
        let ask = async |number: u64| {
            wait_ms(50 * number).await;
            if log.attestation(session, Instant::now() + Duration::from_secs(1)).await == Ok(None) {
                broken(Promise::Saved, "a lookup missed an attestation");
            }
        };
        join_all((0..30).map(ask)).await;
        Some(())
    });
    partition(&[straggler.machine], &machines(&seats), PURGE_MS);
    // The leader's latest snapshot brings it more than this, and what was held back less.
    wait_ms(5000).await;
    let before = run.fleet.reader(leader).status().await.ok()?.size;
    wait_ms(PURGE_MS - 5000).await;
    run.fleet.await_status(straggler, |status| status.size > before).await?;
    (run.fleet.leader()?.number == leader.number).then_some(())?;
    // The leader must hear nothing until just before it would step down.
    let heal_ms = now_ms() + draw(1250..1350);
    cut(&lost, &kept, LONG_MS);
    wait_ms(draw(150..200)).await;
    cut(&kept, &lost, LONG_MS);
    let attested = async { tell.send(attest_at(&seats[2..], &credentials).await?).ok() };
    let healed = async {
        wait_ms(heal_ms - now_ms()).await;
        following(run, &seats[2..]).await.map(|followers| heal(&followers, &[leader.machine]))
    };
    let (attested, healed) = tokio::join!(attested, healed);
    attested.and(healed)?;
    answers.await.ok()?
}

async fn cut_snapshot(seats: &[&Seat]) -> Option<()> {
    let follower = seats[1];
    partition(&[follower.machine], &machines(seats), PURGE_MS);
    wait_ms(PURGE_MS).await;
    // The leader's request waits for the disk.
    hang_disk(follower, 2000);
    wait_ms(draw(1000..1700)).await;
    follower.stop(Ending::PowerCut).await;
    follower.start();
    Some(())
}

async fn far_straggler(run: &Run) -> Option<()> {
    let [middle, near, far] = &run.fleet.seats[..] else { return None };
    partition(&[far.machine], &[middle.machine, near.machine], PURGE_MS);
    wait_ms(PURGE_MS).await;
    middle.stop(Ending::PowerCut).await;
    run.await_issuance("the two far replicas issue").await;
    middle.start();
    Some(())
}

async fn overwritten_roster(run: &Run, seats: &[&Seat]) -> Option<()> {
    let [leader, heir, ..] = seats[..] else { return None };
    let voters = machines(&seats[2..]);
    make_learner(run, heir).await?;
    cut(&[leader.machine], &voters, LONG_MS);
    // The heir's log is the longest, and it would be elected.
    cut(&[heir.machine], &voters, draw(1500..2500));
    wait_ms(draw(200..500)).await;
    leader.stop(Ending::PowerCut).await;
    run.await_issuance("three replicas issue").await;
    world(|world| world.network.reset(leader.machine));
    leader.start();
    Some(())
}

async fn longest_learner(run: &Run, seats: &[&Seat]) -> Option<()> {
    let [leader, heir, voter] = seats[..] else { return None };
    make_learner(run, heir).await?;
    // Its request for the seat stays out.
    cut(&[heir.machine], &[leader.machine], LONG_MS);
    cut(&[leader.machine], &[voter.machine], LONG_MS);
    hang_disk(leader, 1000);
    wait_ms(draw(200..400)).await;
    join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    seats.iter().for_each(|seat| seat.start());
    Some(())
}

async fn two_holders(run: &Run, seats: &[&Seat]) -> Option<()> {
    let [leader, holder, voter] = seats[..] else { return None };
    let heir = run.fleet.heir(holder);
    let one_side = [leader.machine, heir.machine];
    partition(&one_side, &[holder.machine], LONG_MS);
    heir.start();
    let learned = run.fleet.await_status(&heir, |status| status.state == State::Learner).await;
    partition(&one_side, &[voter.machine], LONG_MS);
    wait_ms(draw(2000..4000)).await;
    heal(&[leader.machine, voter.machine], &[leader.machine, voter.machine]);
    wait_ms(2000).await;
    heir.stop(Ending::Kill).await;
    learned.map(drop)
}

/// The log must wait for the leader, which has the entries.
async fn empty_witness(run: &Run, seats: &[&Seat]) -> Option<()> {
    let [leader, old, emptied, ..] = seats[..] else { return None };
    let (quorum, rest) = (machines(&seats[..3]), machines(&seats[3..]));
    old.back_up();
    cut(&quorum[..1], &rest, LONG_MS);
    partition(&quorum[1..], &rest, LONG_MS);
    wait_ms(draw(500..1000)).await;
    leader.stop(Ending::PowerCut).await;
    join_all([old, emptied].map(|seat| seat.stop(Ending::PowerCut))).await;
    old.restore(true);
    emptied.wipe();
    quorum.iter().for_each(|&machine| world(|world| world.network.reset(machine)));
    heal(&machines(seats), &machines(seats));
    old.start();
    emptied.start();
    wait_ms(draw(6000..9000)).await;
    leader.start();
    run.await_issuance("the leader is back").await;
    Some(())
}

/// To the four that run, this is a power cut with one dead host. They must wait for the leader all the same.
async fn two_old_disks(run: &Run, seats: &[&Seat]) -> Option<()> {
    join_all(seats[3..].iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    seats[1..3].iter().for_each(|seat| seat.back_up());
    wait_ms(draw(2000..4000)).await;
    join_all(seats[..3].iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    seats[1..3].iter().for_each(|seat| seat.roll_back());
    seats[1..].iter().for_each(|seat| seat.start());
    wait_ms(draw(6000..9000)).await;
    seats[0].start();
    run.await_issuance("the leader is back").await;
    Some(())
}

async fn stale_time(run: &Run, leader: &Seat) -> Option<()> {
    let credentials = run.fleet.enroll_notary("thief");
    let log = LogClient::connect(&run.fleet.addresses, &credentials);
    let until_ms = now_ms() + 4000;
    change(leader, |machine| machine.gossip_stalls_until = until_ms);
    wait_ms(draw(1100..1500)).await;
    event("two hours pass");
    let then_ms = world(|world| world.true_time_ms());
    world(|world| world.epoch_ms += 7_200_000);
    // The other replicas hear each other's clocks first.
    wait_ms(500).await;
    match log.commit(SessionId::mint(then_ms, credentials.certificate().node_id()), [0; 32], deadline()).await
    {
        Ok(_) => broken(Promise::Time, "an expired session id was logged"),
        Err(error) => matches!(error, LogError::Refused(Refusal::OutsideWindow)).then_some(()),
    }
}

async fn unreachable_leader(run: &Run, leader: &Seat) -> Option<()> {
    let all: Vec<_> = (1..world(|world| world.machines.len())).collect();
    close_port(&all, leader, LONG_MS);
    let closed_ms = now_ms();
    run.await_issuance("another replica leads").await;
    event(format_args!("receipts stopped for {} ms", now_ms() - closed_ms));
    Some(())
}

/// The log must go on giving receipts. The last step is reached if its leader then stays.
async fn slow_disks(run: &mut Run) -> Option<()> {
    let fleet = run.fleet.clone();
    let seats = fleet.shuffled(false);
    let slow = &seats[..pick(&[seats.len() / 2 + 1, seats.len()])];
    let sync_ms = pick(&[1600, 2200]);
    event(format_args!("syncs take {sync_ms} ms on machines {:?}", machines(slow)));
    slow.iter().for_each(|seat| change(seat, |machine| machine.sync_ms = sync_ms));
    run.resume_ms = 20 * sync_ms;
    run.await_issuance("slow disks give receipts").await;
    run.await_issuance("they give more").await;
    let term = fleet.term_after(seats[0], 0).await?;
    run.await_issuance("they go on").await;
    let last = run.notaries[0].1.lock().last().map(|it| it.attested_ms - it.begun_ms)?;
    tracing::info!("the last session took {last} ms");
    let is_steady = fleet.term_after(seats[0], 0).await? == term;
    slow.iter().for_each(|seat| change(seat, |machine| machine.sync_ms = 2));
    is_steady.then_some(())
}

async fn slow_start(run: &mut Run) -> Option<()> {
    let fleet = run.fleet.clone();
    let sync_ms = pick(&[1600, 2000, 2200]);
    let set_syncs =
        |sync_ms| fleet.seats.iter().for_each(|seat| change(seat, |machine| machine.sync_ms = sync_ms));
    join_all(fleet.seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
    set_syncs(sync_ms);
    let begun_ms = now_ms();
    fleet.seats.iter().for_each(Seat::start);
    run.resume_ms = 30 * sync_ms;
    let watch = async {
        run.until("all run", || fleet.seats.iter().all(|seat| seat.state.lock().is_some())).await;
        loop {
            wait_ms(1000).await;
            if let missing @ [_, ..] =
                Survey::take(&fleet.addresses, fleet.root.key(), Duration::from_secs(1)).await.missing()
            {
                broken(Promise::Resumes, format_args!("seats {missing:?} run, and are called missing"));
            }
        }
    };
    tokio::select! {
        biased;
        () = run.await_issuance("slow disks resume the log") => {}
        () = watch => {}
    }
    event(format_args!("receipts after {} syncs of {sync_ms} ms", (now_ms() - begun_ms) / sync_ms));
    set_syncs(2);
    Some(())
}

/// The slow follower must save the claim of each start, and the leader must stay meanwhile.
async fn slow_follower(run: &mut Run, seats: &[&Seat]) -> Option<()> {
    run.resume_ms = 2 * RESUME_MS;
    let (leader, slow, absent) = (seats[0], seats[1], &seats[3..]);
    let term = run.fleet.term_after(leader, 0).await?;
    join_all(absent.iter().map(|seat| seat.stop(Ending::Kill))).await;
    change(slow, |machine| machine.sync_ms = 600);
    wait_ms(draw(6000..7000)).await;
    // Now and then the slow disk alone has cost the leader its place.
    let is_staged = pause::last_election() == term;
    for seat in absent {
        seat.start();
        wait_ms(draw(200..600)).await;
    }
    run.until("both are back", || absent.iter().all(|seat| seat.serves())).await;
    change(slow, |machine| machine.sync_ms = 2);
    run.await_service().await;
    is_staged.then_some(())?;
    if run.fleet.term_after(leader, 0).await? != term {
        broken(Promise::Resumes, "a slow follower cost the leader its place");
    }
    Some(())
}

async fn malformed(run: &Run, leader: &Seat) -> Option<()> {
    join_all((0..8).map(|_| send_malformed(&run.fleet, leader))).await;
    Some(())
}

async fn moved_seat(run: &Run, seats: &[&Seat]) -> Option<()> {
    let moved = pick(seats);
    // Its folder may also be a backup from when it was empty, whose id has the seat at the old address.
    let has_seat = world::chance(50);
    if has_seat {
        moved.stop(Ending::Kill).await;
        moved.wipe();
        moved.start();
        run.fleet.await_status(moved, |_| true).await?;
        moved.back_up();
        run.fleet.await_status(moved, |status| status.state.serves()).await?;
    }
    join_all(seats.iter().map(|seat| seat.stop(Ending::Kill))).await;
    run.fleet.replace(moved, true);
    has_seat.then(|| moved.restore(true));
    seats.iter().for_each(|seat| seat.start());
    Some(())
}
