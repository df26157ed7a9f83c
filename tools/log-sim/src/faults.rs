//! What goes wrong in a run. Faults overlap freely, within the two limits: one wrong clock, and fewer than a quorum of
//! old or empty disks at a time, so that every entry keeps a holder. `rollbacks` goes beyond that.

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc, time::Duration};

use blindnotary_net::{read_frame, write_frame};
use blindnotary_trust::{Role, Scope, canonical};
use futures::future::join_all;
use rand::seq::SliceRandom;

use crate::{
    damage,
    fleet::{Ending, Fleet, Seat},
    network, restores,
    world::{Machine, MachineId, chance, draw, event, now_ms, pick, wait_ms, world},
};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// One replica stops, and starts again.
    Restart,
    /// Several do, at about the same moment.
    Restarts,
    /// All lose power, for seconds or for hours.
    Outage,
    /// A replica comes back with an earlier copy of its disk.
    OldDisk,
    EmptyDisk,
    /// A seat gets a new key, disk and address.
    Replacement,
    /// The leader is lost while it gives a seat to a replica with an empty disk.
    InterruptedSwap,
    /// A bare quorum commits, one of its members forgets that, and the others go away.
    ForgetfulQuorum,
    /// A leader counts an acknowledgement, or a candidate a vote, that is then forgotten. Its last one comes late.
    ForgottenReply,
    /// Nothing passes between two groups of machines, in one direction or in both.
    Partition,
    /// The same for random pairs.
    Cuts,
    /// Nobody, or only some, can connect to one replica. The connections that it opens still work.
    ClosedPort,
    /// A member sends every replica an unsigned revocation, in any spelling.
    MalformedAppend,
    BrokenConnections,
    Freeze,
    HungDisk,
    WrongClock,
    /// All stop, and a majority adopts the folder that goes furthest for a new epoch. So no entry may be lost.
    Restore,
    /// A replica comes back with flipped bits in its files.
    DamagedDisk,
}

use Fault::*;

pub struct Faults {
    fleet: Arc<Fleet>,
    notaries: Vec<MachineId>,
    /// The seats whose disks are old or empty, each from when it is made so until its replica serves again.
    forgetful: parking_lot::Mutex<BTreeSet<u8>>,
    /// The only seat whose clock or files may go wrong, and the only one that may move, so that the notaries' list stays of use.
    unlucky: usize,
}

/// A time around the log's own limits, which are mostly between half a second and three.
fn a_while() -> u64 {
    draw(0..=pick(&[100, 1000, 3000, 6000]))
}

fn an_ending() -> Ending {
    pick(&[Ending::Terminate, Ending::Kill, Ending::PowerCut, Ending::PowerCut])
}

pub fn change(seat: &Seat, change: impl FnOnce(&mut Machine)) {
    world(|world| change(&mut world.machines[seat.machine]));
}

pub fn cut(from: &[MachineId], to: &[MachineId], for_ms: u64) {
    event(format_args!("machines {from:?} can't reach {to:?} for {for_ms} ms"));
    world(|world| {
        let until_ms = world.now_ms() + for_ms;
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            world.network.cut(from, to, until_ms);
        }
    });
}

pub fn partition(one: &[MachineId], other: &[MachineId], for_ms: u64) {
    cut(one, other, for_ms);
    cut(other, one, for_ms);
}

/// Attempts to connect fail in one of the ways that a firewall has, or go unanswered.
pub fn close_port(from: &[MachineId], seat: &Seat, for_ms: u64) {
    let errors =
        [ErrorKind::ConnectionRefused, ErrorKind::PermissionDenied, ErrorKind::HostUnreachable].map(Some);
    let error = if chance(25) { None } else { pick(&errors) };
    event(format_args!(
        "machines {from:?} can't connect to replica {} for {for_ms} ms: {error:?}",
        seat.number
    ));
    let until_ms = now_ms() + for_ms;
    world(|world| from.iter().for_each(|&from| world.network.wall_off(from, seat.machine, until_ms, error)));
}

pub async fn send_malformed(fleet: &Fleet, seat: &Seat) {
    let member = fleet.enroll_notary("member");
    let signed = fleet.root.revoke(member.certificate(), Scope::CompromisedSince(1));
    let (name, scope) =
        (pick(&["", "", "x"]), pick(&[Scope::FromIndex(0), Scope::FromIndex(0), Scope::Retired]));
    // The version, the call's number, an append, a revocation, and the empty name that begins its second form.
    let frame = canonical::encode(&([1u8, 0, 1, 4, 0], name, signed.key, scope, signed.signature));
    let send = async {
        let socket = network::dial(seat.address().parse().ok()?).await.ok()?;
        let (mut stream, _) = member.connector(Role::Replica).secure(socket).await.ok()?;
        write_frame(&mut stream, &frame).await.ok()?;
        read_frame(&mut stream, usize::MAX).await.ok()
    };
    tokio::time::timeout(Duration::from_secs(1), send).await.ok();
}

pub fn heal(from: &[MachineId], to: &[MachineId]) {
    event(format_args!("machines {from:?} reach {to:?} again"));
    world(|world| from.iter().for_each(|&from| to.iter().for_each(|&to| world.network.heal(from, to))));
}

pub fn freeze(seat: &Seat, for_ms: u64) {
    event(format_args!("replica {} freezes for {for_ms} ms", seat.number));
    let until_ms = now_ms() + for_ms;
    change(seat, |machine| machine.frozen_until = until_ms.max(machine.frozen_until));
}

pub fn hang_disk(seat: &Seat, for_ms: u64) {
    event(format_args!("the disk of replica {} hangs for {for_ms} ms", seat.number));
    let until_ms = now_ms() + for_ms;
    change(seat, |machine| machine.disk_hangs_until = until_ms.max(machine.disk_hangs_until));
}

pub fn machines(seats: &[&Seat]) -> Vec<MachineId> {
    seats.iter().map(|seat| seat.machine).collect()
}

/// Stops the replica, does `meanwhile`, and starts it again. One that is being restarted already is left alone.
async fn restart(seat: &Seat, ending: Ending, down_ms: u64, meanwhile: impl FnOnce()) {
    let Ok(_in_hand) = seat.in_hand.try_lock() else { return };
    seat.stop(ending).await;
    meanwhile();
    wait_ms(down_ms).await;
    seat.start();
}

impl Faults {
    pub fn new(fleet: Arc<Fleet>, notaries: Vec<MachineId>) -> Self {
        Self { unlucky: draw(0..fleet.seats.fewest), fleet, notaries, forgetful: Default::default() }
    }

    /// Whether every disk holds all that its replica has acknowledged, as far as the log needs it to.
    pub fn no_disk_is_old(&self) -> bool {
        let mut forgetful = self.forgetful.lock();
        forgetful.retain(|seat| self.fleet.seats.get(usize::from(*seat)).is_some_and(|seat| !seat.serves()));
        forgetful.is_empty()
    }

    /// Restarts the replica, and lets `lose` take something from its disk unless too many are old.
    async fn forget(&self, seat: &Seat, ending: Ending, down_ms: u64, lose: impl FnOnce()) {
        let meanwhile = || {
            let others = || self.forgetful.lock().iter().filter(|other| **other != seat.number).count();
            if self.no_disk_is_old() || others() < self.fleet.seats.fewest / 2 {
                self.forgetful.lock().insert(seat.number);
                lose();
            }
        };
        restart(seat, ending, down_ms, meanwhile).await;
    }

    /// Returns when the fault is over.
    pub async fn inflict(self: Arc<Self>, fault: Fault) {
        event(format_args!("fault: {fault:?}"));
        let seats = self.fleet.shuffled(chance(50));
        let seat = seats[0];
        let unlucky = &self.fleet.seats[self.unlucky];
        let for_ms = a_while();
        let mut all = [machines(&seats), self.notaries.clone()].concat();
        match fault {
            Restart => return restart(seat, an_ending(), for_ms, || ()).await,
            Restarts => {
                let some = &seats[..draw(2..=seats.len())];
                join_all(some.iter().map(|seat| restart(seat, an_ending(), a_while(), || ()))).await;
                return;
            }
            Restore => return self.restore().await.unwrap_or(()),
            Outage => return self.outage().await,
            OldDisk => {
                seat.back_up();
                wait_ms(a_while()).await;
                return self.forget(seat, an_ending(), for_ms, || seat.restore(chance(70))).await;
            }
            EmptyDisk => return self.forget(seat, an_ending(), for_ms, || seat.wipe()).await,
            DamagedDisk => return self.forget(unlucky, an_ending(), for_ms, || damage::harm(unlucky)).await,
            Replacement => {
                let moves = chance(70);
                return self
                    .forget(unlucky, an_ending(), for_ms, || self.fleet.replace(unlucky, moves))
                    .await;
            }
            InterruptedSwap => return self.interrupted_swap().await,
            ForgetfulQuorum => return self.forgetful_quorum().await,
            ForgottenReply => return self.forgotten_reply().await,
            Partition => {
                world(|world| all[1..].shuffle(&mut world.rng));
                let (one, other) = all.split_at(draw(1..=all.len() / 2));
                match draw(0..3) {
                    0 => partition(one, other, for_ms),
                    1 => cut(one, other, for_ms),
                    _ => cut(other, one, for_ms),
                }
            }
            Cuts => (0..draw(1..12)).for_each(|_| cut(&[pick(&all)], &[pick(&all)], for_ms)),
            ClosedPort => {
                all.retain(|_| chance(90));
                close_port(&all, seat, for_ms);
            }
            MalformedAppend => {
                join_all(seats.iter().map(|seat| send_malformed(&self.fleet, seat))).await;
            }
            BrokenConnections => {
                let machine = pick(&all);
                return world(|world| world.network.reset(machine));
            }
            Freeze => freeze(seat, for_ms),
            HungDisk => hang_disk(seat, for_ms),
            WrongClock => {
                let skew_ms = pick(&[-1, 1]) * pick(&[0, 8000, 90_000, 3_600_000, 400 * 86_400_000]);
                event(format_args!("the clock of replica {} is off by {skew_ms} ms", unlucky.number));
                return change(unlucky, |machine| machine.skew_ms = skew_ms);
            }
        }
        wait_ms(for_ms).await;
    }

    async fn outage(&self) {
        let seats = &self.fleet.seats[..];
        let Ok(_in_hand) = seats.iter().map(|seat| seat.in_hand.try_lock()).collect::<Result<Vec<_>, _>>()
        else {
            return;
        };
        join_all(seats.iter().map(|seat| seat.stop(Ending::PowerCut))).await;
        if chance(40) {
            // Receipts that were on their way arrive first.
            wait_ms(500).await;
            event("two hours pass");
            world(|world| world.epoch_ms += 7_200_000);
        }
        join_all(seats.iter().map(async |seat| {
            wait_ms(a_while()).await;
            seat.start();
        }))
        .await;
    }

    async fn restore(&self) -> Option<()> {
        let _root_key = self.fleet.root_key.try_lock().ok()?;
        let seats = self.fleet.shuffled(false);
        let _in_hand: Vec<_> =
            seats.iter().map(|seat| seat.in_hand.try_lock().ok()).collect::<Option<_>>()?;
        self.no_disk_is_old().then_some(())?;
        join_all(seats.iter().map(|seat| seat.stop(an_ending()))).await;
        self.forgetful.lock().extend(seats.iter().map(|seat| seat.number));
        restores::from_the_furthest(&self.fleet, &seats).await;
        join_all(seats.iter().map(async |seat| {
            wait_ms(a_while()).await;
            seat.start();
        }))
        .await;
        Some(())
    }

    async fn interrupted_swap(&self) {
        let seats = self.fleet.shuffled(true);
        let [leader, heir, ..] = seats[..] else { return };
        self.forget(heir, an_ending(), 0, || heir.wipe()).await;
        self.fleet.term_after(heir, 0).await;
        wait_ms(draw(0..1500)).await;
        // Its last entries reach only some.
        cut(&[leader.machine], &machines(&seats[draw(1..seats.len())..]), a_while());
        wait_ms(draw(0..400)).await;
        restart(leader, an_ending(), a_while(), || ()).await;
    }

    /// Random faults seldom line up like this, and it is what the log's recovery is for.
    async fn forgetful_quorum(&self) {
        let seats = self.fleet.shuffled(true);
        let (quorum, rest) = seats.split_at(seats.len() / 2 + 1);
        let (&forgetful, keepers) = quorum.split_last().expect("a quorum is not empty");
        let alone_ms = draw(50..700);
        let away_ms = draw(3000..9000);
        forgetful.back_up();
        cut(&machines(keepers), &machines(rest), alone_ms + away_ms + draw(0..4000));
        wait_ms(alone_ms).await;
        match draw(0..3) {
            0 => keepers.iter().for_each(|seat| freeze(seat, away_ms)),
            1 => partition(&machines(keepers), &machines(&seats[keepers.len()..]), away_ms),
            _ => partition(&machines(&keepers[..keepers.len().min(1)]), &machines(&seats), away_ms),
        }
        self.forget(forgetful, Ending::Kill, draw(0..1500), || forgetful.restore(true)).await;
        wait_ms(away_ms + 4000).await;
    }

    /// The counter is the leader, or a follower that is made to stand. It freezes with one reply in hand, and thaws
    /// when the replica that gave it has recovered from an old disk, through witnesses that know nothing of it.
    async fn forgotten_reply(&self) {
        const LONG_MS: u64 = 30_000;
        let mut seats = self.fleet.shuffled(true);
        let stands = chance(60);
        seats.rotate_left(usize::from(stands));
        let [counter, forgetful, late, ..] = seats[..] else { return };
        let all = machines(&seats);
        let (counting, others, witnesses) = (&all[..1], &all[1..], &all[2..]);
        let Some(term) = self.fleet.term_after(counter, 0).await else { return };
        forgetful.back_up();
        cut(others, others, LONG_MS);
        if stands {
            cut(&all[all.len() - 1..], counting, LONG_MS);
            self.fleet.term_after(counter, term).await;
            cut(others, counting, LONG_MS);
        }
        cut(counting, &witnesses[usize::from(stands && chance(50))..], LONG_MS);
        wait_ms(if stands { draw(0..150) } else { draw(50..600) }).await;
        freeze(counter, LONG_MS);
        heal(others, counting);
        wait_ms(200).await;
        cut(counting, others, LONG_MS);
        self.forget(forgetful, Ending::Kill, 0, || forgetful.restore(true)).await;
        heal(&[forgetful.machine], witnesses);
        heal(witnesses, &[forgetful.machine]);
        self.fleet.term_after(forgetful, 0).await;

        partition(&[late.machine], others, LONG_MS);
        heal(&all[3..], &all[3..]);
        wait_ms(draw(0..4000)).await;
        heal(counting, &[late.machine]);
        wait_ms(500).await;
        change(counter, |machine| machine.frozen_until = 0);
        wait_ms(draw(0..1000)).await;
        heal(&all, &all);
    }
}
