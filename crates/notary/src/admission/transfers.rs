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
/// Until more has been seen, the link is taken to carry 1 Gbit/s, in bytes a second.
const ASSUMED_RATE: f64 = 125e6;
/// The same while sessions are slow: 400 Mbit/s.
const DOUBTED_RATE: f64 = 50e6;
/// By how much admissions may outrun the best recent rate, so that the rate can grow.
const HEADROOM: f64 = 2.0;
/// The part of a closed window up to which there is room to spare. The window lies above what fills the link.
const SPARE: f64 = 0.6;
/// How many times over the bytes of held sessions count. Those inside the window are already a queue of seconds, and
/// after a burst every admitted session must drain through the little room that the usual load leaves.
const HELD_WEIGHT: f64 = 4.0;
/// The seconds in which the best rate fades by a factor of e.
const FADE: f64 = 600.0;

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
    backed_up_since: Option<Duration>,
    has_witnessed: bool,
}

#[derive(Default)]
pub(super) struct Transfers {
    line: BTreeMap<Slot, Transfer>,
    /// How many sessions in the line are held back.
    held: usize,
    window: Window,
    health: Health,
    /// The bytes a second in the last sample, and the most lately.
    rate: f64,
    best_rate: f64,
    /// The present sample, as sums that become its means when it ends.
    sums: Sample,
    length: Duration,
    now: Duration,
}

impl Transfers {
    /// `queued` sessions have been waiting for a thread since the last call.
    pub fn advance(&mut self, now: Duration, queued: usize, orders: &mut Vec<(Slot, Order)>) {
        let elapsed = now - replace(&mut self.now, now);
        let running = self.line.len() - self.held;
        self.sums.running += running as f64 * elapsed.as_secs_f64();
        self.sums.queued += queued.min(running) as f64 * elapsed.as_secs_f64();
        self.sums.held += self.held as f64 * elapsed.as_secs_f64();
        self.length += elapsed;
        if self.length >= SAMPLE {
            let seconds = take(&mut self.length).as_secs_f64();
            let Sample { rate, pace, running, queued, held } = take(&mut self.sums);
            let pace = pace / rate.max(1.0);
            let [rate, running, queued, held] = [rate, running, queued, held].map(|sum| sum / seconds);
            self.window.observe(Sample { rate, pace, running, queued, held });
            if self.health.observe(now, rate) {
                self.line.values_mut().for_each(|transfer| transfer.has_witnessed = false);
            }
            self.rate = rate;
            self.best_rate = rate.max(self.best_rate * (-seconds / FADE).exp());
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
            let seconds = (self.now - transfer.since).max(HEARTBEAT).as_secs_f64();
            self.sums.pace += new_bytes as f64 * transfer.delivered as f64 / seconds;
        }
        if !progress.transferring {
            return self.remove(slot, orders);
        }
        let is_new = !self.line.contains_key(&slot);
        let transfer = self.line.entry(slot).or_insert(Transfer { since: self.now, ..Transfer::default() });
        transfer.owed = total.saturating_sub(progress.delivered);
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
        if transfer.held {
            self.held -= 1;
            orders.push((slot, Order::Send));
        }
        self.reorder(orders);
    }

    /// The seconds that the link needs for the sessions that are held back, times [`HELD_WEIGHT`].
    pub fn backlog(&self) -> f64 {
        let held = self.line.values().rev().take(self.held);
        HELD_WEIGHT * held.map(|transfer| transfer.owed as f64).sum::<f64>() / self.rate.max(ACK_STEP as f64)
    }

    /// The bytes a second at which to admit, at most. It bounds what a burst can bring in before the window closes.
    pub fn plausible_rate(&self) -> f64 {
        if self.window.is_in_doubt() {
            DOUBTED_RATE.max(HEADROOM * self.rate)
        } else {
            ASSUMED_RATE.max(HEADROOM * self.best_rate)
        }
    }

    /// Whether one more session would leave the others as fast as on an idle link.
    pub fn has_spare_room(&self) -> bool {
        (self.line.len() as f64) < SPARE * self.window.limit() as f64
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn is_sick(&self) -> bool {
        self.health.is_sick(self.now)
    }

    /// Lets the oldest sessions send, as many as the window allows, and holds back the rest.
    fn reorder(&mut self, orders: &mut Vec<(Slot, Order)>) {
        let limit = self.window.limit();
        if self.held == 0 && self.line.len() <= limit {
            return;
        }
        for (place, (&slot, transfer)) in self.line.iter_mut().enumerate() {
            let held = place >= limit;
            if replace(&mut transfer.held, held) != held {
                (transfer.since, transfer.delivered) = (self.now, 0);
                orders.push((slot, if held { Order::Hold } else { Order::Send }));
            }
        }
        self.held = self.line.len().saturating_sub(limit);
    }
}
