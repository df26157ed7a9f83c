//! The sessions that are using the notary's link, oldest first, and what they have been seen to achieve.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_wire::{ACK_STEP, HEARTBEAT};

use super::health::Health;
use super::window::{Sample, Window};
use super::{Order, Slot};

/// How long a sample is. It spans a whole fast session, and several round trips of a far one.
const SAMPLE: Duration = Duration::from_secs(1);
/// A session that has had bytes on their way for this long without a break is a witness to a slow link.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// Until more has been seen, the link is taken to carry 400 Mbit/s, in bytes a second.
const ASSUMED_RATE: f64 = 50e6;
/// The bytes for each thread that are promised on trust, whatever the link has shown: under a second of its work.
const TRUSTED: f64 = 50e6;
/// By how much admissions may outrun the best recent rate, so that the rate can grow.
const HEADROOM: f64 = 2.0;
/// For how long a notary counts as lately full, so that its best rate is taken for its limit. A burst's leftovers are
/// gone by then.
const FULL_FOR: Duration = Duration::from_secs(90);
/// How many sessions may transfer before the link has shown anything, and how many may always join in one sample.
const RAMP: (f64, f64) = (16.0, 12.0);
/// The bytes a second of a weak link, 1 Mbit/s, and of a tolerable one.
const WEAK: f64 = 125e3;
const TOLERABLE: f64 = 10.0 * WEAK;
/// How long sessions may be held back only to see whether their number matters.
const EXPERIMENT: Duration = Duration::from_secs(3);
/// The bytes that even a slow session may have acknowledged at once, after a lost packet or as it starts.
const BUNCH: u64 = 3 * ACK_STEP;
/// How many times over the bytes of held sessions count. Those inside the window are already a queue of seconds, and
/// after a burst every admitted session must drain through the little room that the usual load leaves.
const HELD_WEIGHT: f64 = 4.0;
/// The seconds in which the best rate fades by a factor of e, and those over which the mean rate is taken.
const FADE: f64 = 600.0;
const MEAN_OVER: f64 = 3.0;
/// The part of its best rate below which a notary has room, however much its sessions are owed.
const SLACK: f64 = 0.6;

/// What a session says about its link, several times a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The bytes that it has produced for its borrower so far.
    pub produced: u64,
    /// How many of those the borrower has acknowledged.
    pub delivered: u64,
    /// Whether it is in a phase that moves bulk, and not waiting for a login or a server.
    pub transferring: bool,
}

impl Progress {
    /// Whether more bytes are on their way than a late acknowledgement explains.
    pub fn is_backed_up(self) -> bool {
        self.produced >= self.delivered + 2 * ACK_STEP
    }
}

#[derive(Default)]
struct Transfer {
    /// The bytes that it has yet to be sent.
    owed: u64,
    /// When it was last let onto the link, and the bytes delivered since.
    since: Duration,
    delivered: u64,
    held: bool,
    /// The bytes delivered in the present sample.
    sampled: u64,
    /// When its borrower last acknowledged any, or it was held back.
    heard: Duration,
    backed_up_since: Option<Duration>,
    has_witnessed: bool,
}

#[derive(Default)]
pub(super) struct Transfers {
    line: BTreeMap<Slot, Transfer>,
    /// How many sessions in the line are held back.
    held: usize,
    /// The bytes that the line has yet to be sent.
    owed: u64,
    /// How many of those would be left if the link went at its [plausible rate](Self::plausible_rate).
    promised: f64,
    window: Window,
    /// How many sessions were let onto the link when the present sample began.
    first_running: usize,
    health: Health,
    /// The bytes a second in the last sample, in the last few, and the most lately.
    rate: f64,
    mean_rate: f64,
    best_rate: f64,
    /// When sessions were last held back, or refused for the length of a queue.
    full_at: Option<Duration>,
    /// When they were last held back.
    held_at: Option<Duration>,
    /// The present sample, as sums that become its means when it ends.
    sums: Sample,
    length: Duration,
    now: Duration,
}

impl Transfers {
    /// `queued` sessions have been waiting for a thread since the last call.
    pub fn advance(&mut self, now: Duration, queued: usize, orders: &mut Vec<(Slot, Order)>) {
        let elapsed = now - replace(&mut self.now, now);
        self.promised = (self.promised - elapsed.as_secs_f64() * self.plausible_rate()).max(0.0);
        let running = self.line.len() - self.held;
        self.sums.running += running as f64 * elapsed.as_secs_f64();
        self.sums.queued += queued.min(running) as f64 * elapsed.as_secs_f64();
        self.sums.held += self.held as f64 * elapsed.as_secs_f64();
        self.length += elapsed;
        if self.length >= SAMPLE {
            let seconds = take(&mut self.length).as_secs_f64();
            let Sample { rate, pace, top, running, queued, held } = take(&mut self.sums);
            let pace = pace / rate.max(1.0);
            let [rate, top, running, queued, held] =
                [rate, top, running, queued, held].map(|sum| sum / seconds);
            self.window.observe(Sample { rate, pace, top, running, queued, held });
            if self.health.observe(now, rate) {
                self.line.values_mut().for_each(|transfer| transfer.has_witnessed = false);
            }
            self.line.values_mut().for_each(|transfer| transfer.sampled = 0);
            self.first_running = self.line.len() - self.held;
            self.rate = rate;
            self.mean_rate = rate + (self.mean_rate - rate) * (-seconds / MEAN_OVER).exp();
            self.best_rate = rate.max(self.best_rate * (-seconds / FADE).exp());
            if held >= 1.0 {
                self.held_at = Some(now);
                self.note_full();
            }
            self.reorder(orders);
        }
    }

    /// Notes a session's `progress`, of which `new_bytes` are news. It needs `total` bytes in all.
    pub fn note(
        &mut self,
        slot: Slot,
        progress: Progress,
        new_bytes: u64,
        total: u64,
        orders: &mut Vec<(Slot, Order)>,
    ) {
        self.sums.rate += new_bytes as f64;
        if let Some(transfer) = self.line.get_mut(&slot) {
            transfer.delivered += new_bytes;
            transfer.sampled += new_bytes;
            // It shares the link until its socket is empty, which takes seconds on a weak link.
            if transfer.held && new_bytes > 0 {
                self.sums.running +=
                    (self.now - replace(&mut transfer.heard, self.now)).min(SAMPLE).as_secs_f64();
            }
            let seconds = (self.now - transfer.since).max(HEARTBEAT).as_secs_f64();
            self.sums.pace += new_bytes as f64 * transfer.delivered as f64 / seconds;
            let kept_up = transfer.delivered.saturating_sub(BUNCH) as f64 / seconds;
            self.sums.top = self.sums.top.max(kept_up.min(transfer.sampled as f64));
        }
        if !progress.transferring {
            return self.remove(slot, orders);
        }
        let is_new = !self.line.contains_key(&slot);
        let transfer = self.line.entry(slot).or_insert(Transfer { since: self.now, ..Transfer::default() });
        let owed = total.saturating_sub(progress.delivered);
        self.owed = self.owed - replace(&mut transfer.owed, owed) + owed;
        self.promised = (self.promised + if is_new { owed as f64 } else { 0.0 }).min(self.owed as f64);
        transfer.backed_up_since =
            progress.is_backed_up().then(|| transfer.backed_up_since.unwrap_or(self.now));
        if transfer.backed_up_since.is_some_and(|since| self.now - since >= LONG_WAIT)
            && !replace(&mut transfer.has_witnessed, true)
        {
            self.health.witness(self.now);
        }
        if is_new {
            self.reorder(orders);
        }
    }

    pub fn remove(&mut self, slot: Slot, orders: &mut Vec<(Slot, Order)>) {
        let Some(transfer) = self.line.remove(&slot) else { return };
        self.owed -= transfer.owed;
        self.promised = self.promised.min(self.owed as f64);
        if transfer.held {
            self.held -= 1;
            orders.push((slot, Order::Send));
        }
        self.reorder(orders);
    }

    /// How many sessions wait for a link that is known to be full, and not just for an experiment.
    fn queued(&self) -> usize {
        if self.window.is_full() { self.held } else { 0 }
    }

    /// The seconds that the link needs for the sessions that are held back, times [`HELD_WEIGHT`].
    pub fn backlog(&self) -> f64 {
        let held = self.line.values().rev().take(self.queued());
        HELD_WEIGHT * held.map(|transfer| transfer.owed as f64).sum::<f64>() / self.rate.max(ACK_STEP as f64)
    }

    /// The sessions that are held past any experiment, and would wait over `seconds` more for those held ahead of them.
    pub fn held_beyond(&self, seconds: f64) -> impl Iterator<Item = Slot> {
        let mut room = seconds * self.rate.max(ACK_STEP as f64);
        let first = self.line.keys().rev().take(self.queued()).next_back();
        let held = first.into_iter().flat_map(|first| self.line.range(first..));
        let is_in_time = move |(_, transfer): &(_, &Transfer)| {
            let is_in_time = room > 0.0;
            room -= transfer.owed as f64;
            is_in_time
        };
        held.skip_while(is_in_time).filter(|(_, it)| self.now - it.since >= EXPERIMENT).map(|(&slot, _)| slot)
    }

    /// The seconds that the link would need for what has been promised beyond the trust in so many `threads`, even
    /// at the most that it may be able to send. It bounds what a burst can bring in before the window closes.
    pub fn least_backlog(&self, threads: usize) -> f64 {
        (self.promised - TRUSTED * threads as f64).max(0.0) / self.plausible_rate()
    }

    /// The most bytes a second that the link is believed to send.
    fn plausible_rate(&self) -> f64 {
        ASSUMED_RATE.max(HEADROOM * if self.window.is_in_doubt() { self.rate } else { self.best_rate })
    }

    /// Notes that the notary is sending all that it can, whether its link or its processor is the limit.
    pub fn note_full(&mut self) {
        (self.full_at, self.mean_rate) = (Some(self.now), self.best_rate);
    }

    /// Whether the link isn't what sessions wait for: none was held back lately, or the notary sends far less than it
    /// has been seen to. Sessions are then owed bytes because of their round trips, or their borrowers' own links.
    pub fn is_slack(&self) -> bool {
        self.held_at.is_none_or(|at| self.now - at >= FULL_FOR) || self.mean_rate < SLACK * self.best_rate
    }

    /// The seconds that the notary needs to send all that sessions are owed, if it was lately full. Otherwise its rate
    /// isn't known, and this is zero. Unlike the threads' backlog, it shows sessions that wait in the kernel or on the link.
    pub fn queue(&self) -> f64 {
        if self.full_at.is_none_or(|at| self.now - at >= FULL_FOR) {
            return 0.0;
        }
        self.owed as f64 / self.best_rate.max(ACK_STEP as f64)
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn is_sick(&self) -> bool {
        self.health.is_sick(self.now)
    }

    /// The most sessions that may transfer in this sample. A sudden crowd is let onto the link over a few seconds, so
    /// that its growth shows a narrow link before most of it has met its servers.
    fn ramp(&self) -> usize {
        let running = self.first_running as f64;
        let fed = running.min(self.rate / WEAK);
        let joining = RAMP.1.max(fed / 2.0).max(self.best_rate / TOLERABLE);
        RAMP.0.max(running + joining) as usize
    }

    /// Lets the oldest sessions send, as many as the window allows, and holds back the rest.
    fn reorder(&mut self, orders: &mut Vec<(Slot, Order)>) {
        let limit = self.window.limit().min(self.ramp());
        if self.held == 0 && self.line.len() <= limit {
            return;
        }
        for (place, (&slot, transfer)) in self.line.iter_mut().enumerate() {
            let held = place >= limit;
            if replace(&mut transfer.held, held) != held {
                (transfer.since, transfer.heard, transfer.delivered) = (self.now, self.now, 0);
                orders.push((slot, if held { Order::Hold } else { Order::Send }));
            }
        }
        self.held = self.line.len().saturating_sub(limit);
    }
}
