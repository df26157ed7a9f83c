//! Does a fault to a fleet under load.

use std::slice;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::fault::{Cut, Disk, Plain, Victim};
use super::fleet::{Launch, Testbed};
use super::{restore, storm};
use crate::load::{Held, Load, Point, RECEIPT_DEADLINE};
use crate::record::{Effect, Kind};

/// How long a fault lasts, in milliseconds. It outlasts the 2 s in which the log must do without the victim.
const OUTAGE_MS: std::ops::Range<u64> = 2200..3200;
/// Long enough for the log to confirm some dozens of entries.
const MOMENT: Duration = Duration::from_secs(1);
/// Long enough for a signal to take effect, and for a receipt that was on its way to arrive.
const TAKES_EFFECT: Duration = Duration::from_millis(50);
/// About how long an append takes on one machine, in microseconds.
const APPEND_US: u64 = 4000;
/// How many borrowers may fail before the step that a fault is aimed at.
const AIMS: usize = 5;

pub(super) struct Saboteur<'a> {
    pub fleet: &'a mut Testbed,
    pub load: &'a Load,
    pub rng: ChaCha8Rng,
    /// Sessions that the fleet can hold.
    pub capacity: usize,
    /// The fault under way, and its victims.
    pub what: String,
    /// The log's leader when the fleet was last healthy.
    pub leader: String,
}

impl Saboteur<'_> {
    /// Does a fault to a healthy fleet, and undoes it.
    pub fn inflict(&mut self, fault: Plain) -> Result<()> {
        match fault {
            Plain::Kill(victim) => {
                let names = self.choose(victim);
                self.fleet.kill(&names)?;
                self.endure(loss_of(victim));
                self.fleet.revive()?;
            }
            Plain::Stop(victim) => {
                let name = self.choose(victim).remove(0);
                self.fleet.cluster.terminate(&name)?;
                self.endure(Effect::Loss);
                self.fleet.cluster.wait_for_exit(&name)?;
                self.fleet.revive()?;
            }
            Plain::Pause(victim) => {
                let names = self.choose(victim);
                self.fleet.pause(&names)?;
                self.endure(loss_of(victim));
                self.fleet.resume(&names)?;
            }
            Plain::Partition(victim, cut) => self.partition(victim, cut, Duration::ZERO),
            Plain::Swap(victim, disk) => self.swap(victim, disk)?,
            Plain::Amnesia(disk) => self.amnesia(disk)?,
            Plain::Skew(victim) => self.skew(victim)?,
            Plain::Replace => self.replace()?,
            Plain::Restore => restore::from_the_furthest(self)?,
            Plain::Rotate => {
                let from = self.load.now();
                self.fleet.operate(&["keys", "rotate"])?;
                self.load.note(&self.what, from, Effect::Rotation);
            }
            Plain::Crowd => self.load.crowd(5 * self.capacity),
            Plain::CrashAt(victim, point) => {
                let held = self.aim(point)?;
                self.crash(victim, held, None)?;
            }
            Plain::CrashAfter(victim, point) => {
                let delay = Duration::from_micros(self.rng.random_range(0..APPEND_US));
                let held = self.aim(point)?;
                self.crash(victim, held, Some(delay))?;
            }
            Plain::FreezeAt(point) => self.freeze(point, Duration::ZERO)?,
            Plain::PauseAt(point) => {
                let held = self.aim(point)?;
                let names = self.name(vec![held.notary.clone()]);
                self.fleet.pause(&names)?;
                drop(held);
                self.endure(Effect::Loss);
                self.fleet.resume(&names)?;
            }
            Plain::Halt => self.freeze(Point::Commit, RECEIPT_DEADLINE)?,
            Plain::Strand => self.partition(Victim::Notary, Cut::Log, RECEIPT_DEADLINE),
            Plain::Storm => {
                let forgetful = self.choose(Victim::Follower).remove(0);
                let from = self.load.now();
                storm::rage(self.fleet, &forgetful, &mut self.rng)?;
                self.fleet.await_health()?;
                self.load.note(&self.what, from, Effect::Storm);
            }
        }
        Ok(())
    }

    fn partition(&mut self, victim: Victim, cut: Cut, longer: Duration) {
        let names = self.choose(victim);
        let is_victim = |name: &str| names.iter().any(|victim| victim == name);
        let is_replica = |name: &str| self.fleet.replicas.iter().any(|replica| replica == name);
        let stopped = |near: &str, far: &str, outward: bool| {
            is_victim(near)
                && !is_victim(far)
                && match cut {
                    Cut::Both => true,
                    Cut::Outward => outward,
                    Cut::Inward => !outward,
                    Cut::Log => is_replica(far),
                }
        };
        self.fleet.network.part(|from, to| stopped(from, to, true) || stopped(to, from, false));
        // A notary whose heartbeats still reach its borrowers has not died, as far as they can tell.
        let stranded = victim == Victim::Notary && matches!(cut, Cut::Inward | Cut::Log);
        self.endure_longer(if stranded { Effect::Stranding } else { Effect::Loss }, longer);
        self.fleet.network.heal();
    }

    fn swap(&mut self, victim: Victim, disk: Disk) -> Result<()> {
        let losers = self.choose(if victim == Victim::All { Victim::Leader } else { victim });
        losers.iter().try_for_each(|loser| self.prepare_disk(loser, disk))?;
        let names = if victim == Victim::All { self.fleet.everyone() } else { losers.clone() };
        self.fleet.kill(&names)?;
        losers.iter().try_for_each(|loser| self.fleet.swap_disk(loser))?;
        self.endure(loss_of(victim));
        self.fleet.revive()?;
        // Only a log that has lost its quorum may need the word.
        if victim == Victim::All { self.give_up(&losers, disk) } else { Ok(()) }
    }

    /// An empty folder is no answer for its seat, so the log waits for the operator. An old one is.
    fn give_up(&mut self, losers: &[String], disk: Disk) -> Result<()> {
        if disk == Disk::Empty { self.fleet.give_up(losers) } else { Ok(()) }
    }

    /// The forgetful replica and the laggards are a majority, and none of them has the latest entries.
    fn amnesia(&mut self, disk: Disk) -> Result<()> {
        let forgetful = self.choose(Victim::Follower).remove(0);
        self.prepare_disk(&forgetful, disk)?;
        let mut laggards = self.followers();
        laggards.retain(|name| *name != forgetful);
        laggards.truncate(self.spare());
        let lags = |name: &str| laggards.iter().any(|laggard| laggard == name);
        self.fleet.network.part(|from, to| lags(from) || lags(to));
        sleep(MOMENT);

        let holders: Vec<_> = self.fleet.replicas.iter().filter(|name| !lags(name)).cloned().collect();
        self.fleet.kill(&holders)?;
        self.fleet.swap_disk(&forgetful)?;
        // Healing would deliver what the dead leader had sent, unless its receivers are gone too.
        self.fleet.kill(&laggards)?;
        self.fleet.network.heal();
        for name in laggards.iter().chain([&forgetful]) {
            self.fleet.launch(name, Launch::Plain)?;
        }
        // Long enough for a log that wrongly made do with these to give receipts.
        self.endure_longer(Effect::NoQuorum, Duration::from_secs(2));
        self.fleet.revive()?;
        self.give_up(&[forgetful], disk)
    }

    /// Gives a replica the past that `swap_disk` will return it to.
    fn prepare_disk(&mut self, replica: &String, disk: Disk) -> Result<()> {
        if disk == Disk::Old {
            self.fleet.kill(slice::from_ref(replica))?;
            self.fleet.back_up(replica)?;
            self.fleet.revive()?;
            self.leader = self.fleet.await_health()?;
            sleep(MOMENT);
        }
        Ok(())
    }

    /// A skewed leader is made by stopping each other leader until the skewed replica wins, or luck runs out.
    fn skew(&mut self, victim: Victim) -> Result<()> {
        let name = self.choose(if victim == Victim::Leader { Victim::Follower } else { victim }).remove(0);
        let skew = *["+2h", "-2h", "+3y", "-3y"].choose(&mut self.rng).expect("there are skews");
        self.what += &format!(" {skew}");
        self.fleet.launch(&name, Launch::Skewed(skew))?;
        self.leader = self.fleet.await_health()?;
        for _ in 0..2 * self.fleet.replicas.len() {
            if victim == Victim::Leader && self.leader != name {
                self.fleet.kill(slice::from_ref(&self.leader))?;
                self.endure(Effect::Loss);
                self.fleet.revive()?;
                self.leader = self.fleet.await_health()?;
            }
        }
        self.what += if self.leader == name { ", which leads" } else { "" };
        self.endure(Effect::Loss);
        self.fleet.launch(&name, Launch::Plain)
    }

    fn replace(&mut self) -> Result<()> {
        let victim = if self.rng.random() { Victim::Leader } else { Victim::Follower };
        let names = self.choose(victim);
        self.fleet.kill(&names)?;
        let retired = self.fleet.reseat(&names[0], &format!("heir-{}", self.load.now()))?;
        self.endure(Effect::Loss);
        self.fleet.revive()?;
        self.fleet.await_health()?;
        self.fleet.operate(&["revoke", "--name", &retired, "--retired"])
    }

    /// Crashes the notary of a request with a PIN, where a dishonest one could have tested a guess.
    pub fn kill_with_pin(&mut self) -> Result<()> {
        let held = self.hold(Kind::Pin, Point::Commit)?;
        self.crash(Victim::Notary, held, None)
    }

    /// Crashes the victims while the message is held, or `delay` after it has passed.
    fn crash(&mut self, victim: Victim, held: Held, delay: Option<Duration>) -> Result<()> {
        let names = match victim {
            Victim::Notary => self.name(vec![held.notary.clone()]),
            _ => self.choose(victim),
        };
        if let Some(delay) = delay {
            drop(held);
            sleep(delay);
            self.fleet.pause(&names)?;
        } else {
            self.fleet.pause(&names)?;
            drop(held);
        }
        self.fleet.kill(&names)?;
        self.endure(loss_of(victim));
        self.fleet.revive()
    }

    /// Half the time the leader stays awake, so that it has the entry on its own disk and no quorum.
    fn freeze(&mut self, point: Point, longer: Duration) -> Result<()> {
        let mut names = self.followers()[..=self.spare()].to_vec();
        if self.rng.random() {
            names[0] = self.leader.clone();
        }
        let names = self.name(names);
        let held = self.aim(point)?;
        self.fleet.pause(&names)?;
        sleep(TAKES_EFFECT);
        let from = self.load.now();
        drop(held);
        sleep(self.outage() + longer);
        self.load.note(&self.what, from, Effect::NoQuorum);
        self.fleet.resume(&names)
    }

    fn aim(&mut self, point: Point) -> Result<Held> {
        let kind = if self.rng.random() { Kind::Get } else { Kind::Post };
        self.what += &format!(" in a {kind:?}");
        self.hold(kind, point)
    }

    /// Sends borrowers until one's session is stopped at `point`.
    pub fn hold(&self, kind: Kind, point: Point) -> Result<Held> {
        let held = (0..AIMS).find_map(|_| self.load.hold(kind, point));
        held.with_context(|| format!("{AIMS} borrowers in a row failed on a healthy fleet"))
    }

    /// Lets the fault last, and records it.
    pub fn endure(&mut self, effect: Effect) {
        self.endure_longer(effect, Duration::ZERO);
    }

    /// Waits as long as [`endure`](Self::endure), for a fault that goes on afterwards and is recorded at its end.
    pub fn linger(&mut self) {
        sleep(TAKES_EFFECT + self.outage());
    }

    pub fn endure_longer(&mut self, effect: Effect, longer: Duration) {
        sleep(TAKES_EFFECT);
        let from = self.load.now();
        sleep(self.outage() + longer);
        self.load.note(&self.what, from, effect);
    }

    fn outage(&mut self) -> Duration {
        Duration::from_millis(self.rng.random_range(OUTAGE_MS))
    }

    pub fn choose(&mut self, victim: Victim) -> Vec<String> {
        let names = match victim {
            Victim::Notary => self.fleet.notaries.choose(&mut self.rng).cloned().into_iter().collect(),
            Victim::Leader => vec![self.leader.clone()],
            Victim::Follower => self.followers()[..1].to_vec(),
            Victim::Minority => {
                let spare = self.spare();
                let followers = self.followers();
                [self.leader.clone()].into_iter().chain(followers).take(spare).collect()
            }
            Victim::Majority => self.followers()[..=self.spare()].to_vec(),
            Victim::Followers => self.followers(),
            Victim::All => return self.fleet.everyone(),
        };
        self.name(names)
    }

    /// Adds the victims to the fault's description.
    pub fn name(&mut self, names: Vec<String>) -> Vec<String> {
        self.what += &format!(" ({})", names.join(", "));
        names
    }

    /// The replicas other than the leader, shuffled.
    pub fn followers(&mut self) -> Vec<String> {
        let mut followers = self.fleet.replicas.clone();
        followers.shuffle(&mut self.rng);
        followers.retain(|name| *name != self.leader);
        followers
    }

    /// How many replicas the log can do without.
    pub fn spare(&self) -> usize {
        (self.fleet.replicas.len() - 1) / 2
    }
}

fn loss_of(victim: Victim) -> Effect {
    match victim {
        Victim::Majority | Victim::Followers | Victim::All => Effect::NoQuorum,
        _ => Effect::Loss,
    }
}
