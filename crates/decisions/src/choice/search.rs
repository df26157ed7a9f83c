//! Finding one node: whom to dial, how long to wait for a better answer, and when to try again after a refusal.
//!
//! A search runs in rounds. Each dials a few nodes and ends by taking one. If that one refuses, another follows.

use std::time::Duration;

use blindnotary_wire::Load;

use super::{
    AWAY, CROWDED, Chooser, DIALS_IN_A_SESSION, Distance, FIRST_PAUSE, LIGHT, MAX_FAILURES, Node, Prospect,
    Purpose, Reply,
};

/// A node that answers within this time is near enough: its round trip is at most 60 ms.
const NEAR: Duration = Duration::from_millis(120);
/// How long all dials may stay silent before one more address is dialled beside them.
const NEXT_ADDRESS: Duration = Duration::from_millis(200);
/// How many dials a round may make in the hope of a nearer node. A list of up to this many needs no regions.
const MAX_EXPLORING: usize = 16;
/// How many addresses that are only hearsay a round may have dialled, and still add another.
const HEARSAY_IN_A_ROUND: usize = 8;
/// How much sooner another notary must promise to finish, to be worth one more dial.
const WORTH_A_DIAL: Duration = Duration::from_millis(150);
/// A dial that is late may come to nothing, so a millisecond of waiting for it must promise to save this many.
const COST_OF_WAITING: u32 = 4;
/// The least time from one round's start to the next, once two notaries are full. A round takes about this long from
/// the far side of the world, so a near borrower gets no more tries than a far one.
const LEAST_PACE: Duration = Duration::from_millis(750);
/// Ahead of a login, a notary that has no room even for those who are waiting is left alone for this many times its load.
const AHEAD_OF_A_CROWD: u32 = 4;

/// What a [`Search`] wants done next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Dial this address beside the others, and ask again at once.
    Dial(String),
    /// Ask again when a dial has ended, or at this time if there is one.
    Wait(Option<Duration>),
    /// Use the connection to this address, and close the others.
    Take(String),
    /// Close every connection, and ask again at this time.
    Rest(Duration),
    /// Close every connection. No node was found.
    GiveUp(GiveUp),
}

/// Why a search found no node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiveUp {
    /// Notaries refused for longer than the borrower waits.
    NoRoom,
    /// Every address has failed.
    NoneLeft,
}

/// One search for a node. Call [`next`](Self::next), do as it says, report what came of it, and repeat.
pub struct Search {
    purpose: Purpose,
    /// How long to wait for room.
    patience: Duration,
    /// When the first round began that was refused.
    refused_since: Option<Duration>,
    /// The last refusal's hint.
    hint: Option<Duration>,
    /// The shortest wait announced by a notary that wasn't taken.
    rivals_wait: Option<Duration>,
    /// When the last round began, and the earliest that the next may.
    began: Duration,
    not_before: Duration,
    round: Round,
}

#[derive(Default)]
struct Round {
    dials: Vec<Dial>,
    /// Addresses that are about to be dialled, the last one first.
    planned: Vec<String>,
    planned_at: Duration,
    /// An answer that takes longer than this is reason to look farther afield.
    expected: Duration,
    /// The regions of the dials that came to nothing, and haven't been made up for.
    to_replace: Vec<Option<String>>,
    /// Whether a node was dialled because the best answer was loaded, or farther than expected.
    has_tried_another: bool,
    /// When the last dial began that might beat an earlier one's answer. The others only stand in for silent ones.
    last_rival: Duration,
    /// The best answer so far.
    best: Option<Candidate>,
}

struct Dial {
    address: String,
    region: Option<String>,
    began: Duration,
    pending: bool,
}

#[derive(Clone)]
struct Candidate {
    address: String,
    dial_time: Duration,
    load: Load,
    answered: Duration,
}

impl Candidate {
    fn predicted(&self, chooser: &Chooser) -> Duration {
        chooser.unloaded(self.dial_time, chooser.nearest()) + chooser.queue(self.load)
    }
}

impl Search {
    /// A search that waits for room for as long as `patience`. Only one for a session ever waits, or has a
    /// second round.
    pub fn new(purpose: Purpose, patience: Duration) -> Self {
        let (began, not_before, round) = Default::default();
        Self {
            purpose,
            patience,
            refused_since: None,
            hint: None,
            rivals_wait: None,
            began,
            not_before,
            round,
        }
    }

    /// What to do now.
    pub fn next(&mut self, chooser: &mut Chooser, now: Duration) -> Step {
        chooser.wait.is_late |= self.purpose == Purpose::Session
            && self.refused_since.is_some_and(|since| now - since >= self.patience / 2);
        if self.round.planned.is_empty() {
            let prospects = chooser.prospects(self.purpose);
            let is_new = self.round.dials.is_empty();
            let is_hearsay = |dial: &&Dial| chooser.node(&dial.address).is_some_and(Node::is_hearsay);
            let trusts_hearsay = self.round.dials.iter().filter(is_hearsay).count() < HEARSAY_IN_A_ROUND;
            let is_open = |it: &&Prospect| {
                !it.node.is_resting(self.purpose, now)
                    && (trusts_hearsay || !it.node.is_hearsay())
                    && self.round.dials.iter().all(|dial| dial.address != it.node.address)
            };
            let open: Vec<_> = prospects.iter().filter(is_open).collect();
            if is_new && let Some(step) = self.before_round(&prospects, open.first().copied(), now) {
                return step;
            }
            let planned = if is_new {
                self.first_dials(chooser, &open, now)
            } else {
                self.more_dials(chooser, &open, now)
            };
            self.round.planned_at = now;
            self.round.planned = planned.iter().rev().map(|it| it.node.address.clone()).collect();
        }
        match self.round.planned.pop() {
            Some(address) => {
                let region = chooser.node(&address).and_then(|node| node.region.clone());
                self.round.dials.push(Dial {
                    address: address.clone(),
                    region,
                    began: self.round.planned_at,
                    pending: true,
                });
                Step::Dial(address)
            }
            None => self.wait_or_take(chooser, now),
        }
    }

    /// The node at this address has answered its dial.
    pub fn answered(&mut self, chooser: &mut Chooser, address: &str, reply: &Reply, now: Duration) {
        let Some(dial_time) = self.end_dial(address, now) else { return };
        if !chooser.answered(self.purpose, address, reply, dial_time, now) {
            self.round.to_replace.push(chooser.node(address).and_then(|node| node.region.clone()));
            return;
        }
        let candidate = Candidate { address: address.to_owned(), dial_time, load: reply.load, answered: now };
        let is_beaten = |best: &Candidate| {
            candidate.predicted(chooser) < best.predicted(chooser)
                || !chooser.may_take(self.purpose, &best.address)
        };
        let loser = match self.round.best.as_ref().is_none_or(is_beaten) {
            true => self.round.best.replace(candidate),
            false => Some(candidate),
        };
        let wait = loser.filter(|it| it.load < Load::CLOSED).map(|it| it.load.wait());
        self.rivals_wait = self.rivals_wait.into_iter().chain(wait).min();
    }

    /// The dial has failed. Unless it is `worth_retrying`, the address is given up.
    pub fn failed(&mut self, chooser: &mut Chooser, address: &str, worth_retrying: bool, now: Duration) {
        self.end_dial(address, now);
        self.round.to_replace.push(chooser.node(address).and_then(|node| node.region.clone()));
        chooser.false_leads += u32::from(chooser.node(address).is_some_and(Node::is_hearsay));
        if worth_retrying { chooser.failed(address, now) } else { chooser.give_up(address) }
    }

    /// The notary that was taken has refused, with the `hint` that [`Chooser::refused`] returned.
    pub fn refused(&mut self, chooser: &Chooser, hint: Duration, now: Duration) {
        let refused_for = self.began - *self.refused_since.get_or_insert(self.began);
        // The notary's hint is brief, and each greeting costs it work, so the pauses double.
        if chooser.wait.is_ahead {
            let refuser = chooser.wait.last_refuser.as_ref().and_then(|(address, _)| chooser.node(address));
            let load =
                refuser.and_then(|node| node.load).filter(|&load| load > Load::FULL && load < Load::CLOSED);
            let crowd = Duration::from_millis(load.map_or(0, |load| load.0.into())) * AHEAD_OF_A_CROWD;
            (self.hint, self.not_before) = (Some(hint), self.began + refused_for.max(crowd).max(LEAST_PACE));
            return;
        }
        // One notary's hint mustn't keep a borrower from all the others, so it counts only as far as a second agrees.
        let second_opinion =
            self.hint.replace(hint).or(self.rivals_wait.filter(|wait| *wait >= Load::FULL.wait()));
        if let Some(other) = second_opinion {
            // The next round takes as long to reach a notary as this one did, unless this one waited in line.
            let start = self.began.max(now.saturating_sub(LEAST_PACE));
            let end = (start + other.min(hint)).min(self.deadline().unwrap_or(Duration::MAX));
            self.not_before = end.max(self.began + LEAST_PACE);
        }
    }

    /// When the borrower stops waiting for room.
    fn deadline(&self) -> Option<Duration> {
        self.refused_since.map(|since| since.saturating_add(self.patience))
    }

    fn was_refused(&self) -> bool {
        self.hint.is_some()
    }

    fn end_dial(&mut self, address: &str, now: Duration) -> Option<Duration> {
        let dial = self.round.dials.iter_mut().find(|dial| dial.pending && dial.address == address)?;
        dial.pending = false;
        Some(now - dial.began)
    }

    /// What to do in place of beginning a round with the node `first`, if anything.
    fn before_round(&self, all: &[Prospect], first: Option<&Prospect>, now: Duration) -> Option<Step> {
        if self.purpose != Purpose::Session {
            return first.is_none().then_some(Step::GiveUp(GiveUp::NoneLeft));
        }
        let Some(earliest) = all.iter().map(|it| it.node.not_before).min() else {
            return Some(Step::GiveUp(GiveUp::NoneLeft));
        };
        let nearer = first.and_then(|first| self.worth_waiting_for(all, first.predicted, now));
        let start = nearer.unwrap_or(earliest).max(self.not_before).max(now);
        // A hint from before this search has no deadline yet, and may be of any length. No failure's pause is longer.
        let longest = self.patience.max(FIRST_PAUSE * (1 << MAX_FAILURES));
        if start > self.deadline().unwrap_or(now.saturating_add(longest))
            && (start > now || self.was_refused())
        {
            return Some(Step::GiveUp(GiveUp::NoRoom));
        }
        (start > now).then_some(Step::Rest(start))
    }

    /// When a notary that has refused may be asked again, if waiting for that promises to beat `predicted`.
    fn worth_waiting_for(&self, all: &[Prospect], predicted: Duration, now: Duration) -> Option<Duration> {
        // The hint may be from before this search, as when a spare was refused.
        let deadline = self.deadline().unwrap_or(now.saturating_add(self.patience));
        let resting = all.iter().filter(|it| it.class == (false, 0) && now < it.node.not_before);
        let better = resting.filter(|it| it.node.not_before - now + it.predicted + WORTH_A_DIAL < predicted);
        better.map(|it| it.node.not_before).min().filter(|&time| time <= deadline)
    }

    /// A round begins with the best few nodes. So long as no region is known to be near, it tries each.
    fn first_dials<'p>(
        &mut self,
        chooser: &Chooser,
        open: &[&'p Prospect<'p>],
        now: Duration,
    ) -> Vec<&'p Prospect<'p>> {
        let first = open[0];
        (self.began, self.round.last_rival) = (now, now);
        self.round.expected =
            NEAR.max(first.dial_time.filter(|_| !chooser.fixed).unwrap_or_default() * 3 / 2);
        if chooser.fixed || self.was_refused() {
            return vec![first];
        }
        let (in_a_region, elsewhere) = if self.purpose == Purpose::Relay { (1, 1) } else { (2, 3) };
        let mut chosen: Vec<&Prospect> = Vec::new();
        for &it in open.iter().filter(|it| it.class == first.class && it.unloaded <= first.unloaded) {
            let neighbours = chosen.iter().filter(|other| other.node.region == it.node.region).count();
            if neighbours < if it.node.region.is_some() { in_a_region } else { elsewhere } {
                chosen.push(it);
            }
        }
        // A notary may have been lost with its region, and a spare can't wait to find that out.
        if self.purpose == Purpose::Spare {
            for &it in open.iter().filter(|it| it.class == first.class && it.node.region.is_some()) {
                if chosen.iter().all(|other| other.node.region != it.node.region) {
                    chosen.push(it);
                }
            }
        }
        chosen.truncate(MAX_EXPLORING);
        chosen
    }

    /// The dials that join a round under way.
    fn more_dials<'p>(
        &mut self,
        chooser: &Chooser,
        open: &[&'p Prospect<'p>],
        now: Duration,
    ) -> Vec<&'p Prospect<'p>> {
        let Some(&first) = open.first() else { return Vec::new() };
        let sound = || open.iter().copied().filter(|it| it.class == (false, 0));
        if self.exploring_time(chooser).is_some_and(|time| time <= now) {
            let mut regions: Vec<_> =
                self.round.dials.iter().filter_map(|dial| dial.region.as_ref()).collect();
            let unexplored = sound().filter(|it| match &it.node.region {
                Some(region) if regions.contains(&region) => false,
                Some(region) => {
                    regions.push(region);
                    true
                }
                // Relays are all alike to a borrower, and each dial takes a place at one.
                None => self.purpose != Purpose::Relay,
            });
            let unexplored: Vec<_> =
                unexplored.take(MAX_EXPLORING.saturating_sub(self.round.dials.len())).collect();
            if !unexplored.is_empty() {
                self.round.last_rival = now;
                return unexplored;
            }
        }
        let Some(best) = &self.round.best else {
            let Some(region) = self.round.to_replace.pop() else {
                return (self.next_address_time() <= now).then_some(first).into_iter().collect();
            };
            // Its region may be the near one, and must not drop out of the race.
            let mut equals =
                open.iter().copied().filter(|it| (it.class, it.predicted) <= (first.class, first.predicted));
            return vec![equals.find(|it| !chooser.fixed && it.node.region == region).unwrap_or(first)];
        };
        let is_final = self.purpose == Purpose::Lookup || self.round.has_tried_another || self.was_refused();
        if is_final || self.better_answer_until(chooser, best) > now {
            return Vec::new();
        }
        let is_lagging = |it: &&Prospect| match &it.node.region {
            // One notary that is silent says nothing against a region from which another has answered.
            Some(_) => {
                let mut dials =
                    self.round.dials.iter().filter(|dial| dial.region == it.node.region).peekable();
                dials.peek().is_some() && dials.all(|dial| dial.pending)
            }
            None => matches!(it.node.distance, Some(Distance::Guessed(_))),
        };
        // One more dial takes its time, and may show that the load which was heard of is out of date.
        let price = WORTH_A_DIAL.max(best.dial_time * 3 / 2);
        // The better of two, since all borrowers would go to the lightest of all at once.
        let other = sound()
            .filter(|it| chooser.fixed || !is_lagging(it))
            .take(2)
            .min_by_key(|it| it.predicted)
            .filter(|it| {
                let is_nearer = it.unloaded + chooser.queue(best.load) < best.predicted(chooser);
                let is_worth_a_look = is_nearer || best.load > LIGHT;
                is_worth_a_look && it.predicted + price < best.predicted(chooser)
            });
        if other.is_some() {
            (self.round.has_tried_another, self.round.last_rival) = (true, now);
        }
        other.into_iter().collect()
    }

    fn wait_or_take(&mut self, chooser: &mut Chooser, now: Duration) -> Step {
        let Some(best) = self.round.best.clone() else {
            if self.round.dials.iter().any(|dial| dial.pending) {
                let times = self.exploring_time(chooser).into_iter().chain([self.next_address_time()]);
                return Step::Wait(times.filter(|&time| time > now).min());
            }
            self.round = Round::default();
            return match self.purpose {
                Purpose::Session => self.next(chooser, now),
                _ => Step::GiveUp(GiveUp::NoneLeft),
            };
        };
        let until = self.better_answer_until(chooser, &best);
        if until > now {
            return Step::Wait(Some(until));
        }
        let best_began = best.answered - best.dial_time;
        for dial in std::mem::take(&mut self.round).dials.iter().filter(|dial| dial.pending) {
            if now - dial.began >= best.dial_time {
                chooser.note_distance(&dial.address, Distance::Guessed(now - dial.began + NEAR), now);
            }
            // Distance doesn't order a fixed list, so the next search would begin with the same wait.
            if chooser.fixed && dial.began + NEXT_ADDRESS <= best_began {
                chooser.doubt(&dial.address, now);
            }
        }
        match self.worth_waiting_for(&chooser.prospects(self.purpose), best.predicted(chooser), now) {
            Some(time) => Step::Rest(time),
            None => Step::Take(best.address),
        }
    }

    /// From when on nearer nodes are looked for, unless one has answered as soon as expected.
    fn exploring_time(&self, chooser: &Chooser) -> Option<Duration> {
        let Round { best, expected, .. } = &self.round;
        let is_content =
            best.as_ref().is_some_and(|best| best.dial_time <= *expected || self.purpose == Purpose::Lookup);
        (!chooser.fixed && !is_content && !self.was_refused()).then_some(self.began + *expected)
    }

    fn next_address_time(&self) -> Duration {
        let last = self.round.dials.last().map_or(self.began, |dial| dial.began);
        (last + NEXT_ADDRESS).max(self.began + self.round.expected)
    }

    /// Until when a pending dial could still beat `best`, were its node unloaded.
    fn better_answer_until(&self, chooser: &Chooser, best: &Candidate) -> Duration {
        let pending =
            self.round.dials.iter().rfind(|dial| dial.pending && dial.began <= self.round.last_rival);
        let Some(last) = pending.filter(|_| matches!(self.purpose, Purpose::Session | Purpose::Spare)) else {
            return Duration::ZERO;
        };
        let due = last.began + best.dial_time;
        // At home, a crowd is no reason to wait for a far answer: it may be another tenant's.
        let is_displaced =
            best.dial_time > AWAY || self.purpose == Purpose::Spare && best.load == Load::CLOSED;
        let most = if is_displaced { CROWDED } else { Load::FULL };
        let queue = chooser.queue(best.load.min(most));
        // Beyond the noise in a dial's time, a late answer also means a longer way for each round trip.
        let noise = chooser.nearest().saturating_sub(best.dial_time);
        due + (queue / COST_OF_WAITING).min(noise + queue / DIALS_IN_A_SESSION)
    }
}
