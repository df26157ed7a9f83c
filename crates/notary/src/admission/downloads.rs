//! The downloads under way. They are limited to what the link has lately delivered in the time that a bank waits, so a
//! link whose rate is unstated, or overstated, doesn't collapse.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_wire::ACK_STEP;

use super::Slot;
use super::health::Health;
use super::shares::Shares;

/// The seconds in which the link must be able to deliver all downloads. A handshake is aborted at 25.
const WINDOW: f64 = 16.0;
/// The least that it shrinks to. Where a link's buffer is small, many downloads at once stall, and their borrowers leave.
const LEAST_WINDOW: f64 = 3.0;
/// The part of the window that is lost with each of those, and the seconds that each whole download gives back.
const NARROWING: f64 = 0.25;
const WIDENING: f64 = 0.05;
/// The most bytes that one download counts for. So while each gets 6 Mbit/s, there is room for more.
const MOST_COUNTED: u64 = 12_000_000;
/// The bytes a second, 40 Mbit/s, that a link is trusted with before it has shown more.
const TRUSTED_RATE: f64 = 5e6;
/// The bytes a second, 16 Mbit/s, at which downloads start however slow the others are. One fast one then clears them.
const LEAST_RATE: f64 = 2e6;
/// The time over which the link's rate is measured.
const SAMPLE: Duration = Duration::from_secs(1);
/// The seconds in which that rate fades by a factor of e, unless the link keeps it up.
const FADE: f64 = 5.0;
/// A session that has had bytes on their way for this long without a break is a witness to a slow link.
const LONG_WAIT: Duration = Duration::from_secs(1);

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

struct Download {
    origin: Origin,
    began: Duration,
    /// Its bytes, or zero once it is known to be slow by itself.
    counted: u64,
    delivered: u64,
    backed_up_since: Option<Duration>,
    has_witnessed: bool,
}

#[derive(Default)]
pub(super) struct Downloads {
    running: BTreeMap<Slot, Download>,
    /// How many each address has.
    pub origins: Shares<Origin>,
    counted: u64,
    /// The seconds that are missing from the [`WINDOW`].
    narrowed: f64,
    /// When one more may start in any case.
    next_due: Duration,
    /// The bytes a second that the link has lately delivered.
    rate: f64,
    sampled_bytes: u64,
    sampled_since: Duration,
    health: Health,
    now: Duration,
}

impl Downloads {
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        if now < self.sampled_since + SAMPLE {
            return;
        }
        let seconds = (now - replace(&mut self.sampled_since, now)).as_secs_f64();
        let rate = take(&mut self.sampled_bytes) as f64 / seconds;
        self.rate = rate.max(self.rate * (-seconds / FADE).exp());
        if self.health.observe(now, rate) {
            self.running.values_mut().for_each(|download| download.has_witnessed = false);
        }
    }

    /// The bytes of all downloads, but for those that are slow by themselves.
    pub fn bytes(&self) -> u64 {
        self.counted
    }

    /// The part of the window that is taken, on a link whose rate may be `stated`.
    pub fn fullness(&self, stated: Option<u64>) -> f64 {
        self.counted as f64
            / (WINDOW - self.narrowed)
            / self.rate.max(stated.map_or(TRUSTED_RATE, |rate| rate as f64))
    }

    pub fn has_room(&self, stated: Option<u64>) -> bool {
        self.fullness(stated) < 1.0 || self.now >= self.next_due
    }

    /// A download is being given up. If the window is over half full, that may be why.
    pub fn narrow(&mut self, stated: Option<u64>) {
        if self.fullness(stated) > 0.5 {
            self.narrowed = (self.narrowed + NARROWING * (WINDOW - self.narrowed)).min(WINDOW - LEAST_WINDOW);
        }
    }

    /// A download has arrived whole.
    pub fn widen(&mut self) {
        self.narrowed = (self.narrowed - WIDENING).max(0.0);
    }

    pub fn is_sick(&self) -> bool {
        self.health.is_sick(self.now)
    }

    /// Notes the `progress` of a download of `total` bytes. Of those delivered, `new_bytes` are news.
    pub fn note(&mut self, slot: Slot, origin: Origin, total: u64, progress: Progress, new_bytes: u64) {
        let now = self.now;
        self.sampled_bytes += new_bytes;
        self.rate = self.rate.max(self.sampled_bytes as f64 / SAMPLE.as_secs_f64());
        if !progress.transferring {
            return self.end(slot, progress.delivered);
        }
        let download = self.running.entry(slot).or_insert_with(|| {
            let counted = total.min(MOST_COUNTED);
            self.counted += counted;
            self.origins.add(origin, 1);
            self.next_due = now + Duration::from_secs_f64(total as f64 / LEAST_RATE);
            Download {
                origin,
                began: now,
                counted,
                delivered: 0,
                backed_up_since: None,
                has_witnessed: false,
            }
        });
        download.delivered = progress.delivered;
        download.backed_up_since = progress.is_backed_up().then(|| download.backed_up_since.unwrap_or(now));
        let has_waited_long = download.backed_up_since.is_some_and(|since| now - since >= LONG_WAIT);
        if has_waited_long && !replace(&mut download.has_witnessed, true) {
            self.health.witness(now);
        }
    }

    /// Ends a download that got so many bytes. A full link slows all alike, so any that began no later and got under
    /// half as much are slow by themselves.
    pub fn end(&mut self, slot: Slot, delivered: u64) {
        let Some(ended) = self.running.remove(&slot) else { return };
        self.counted -= ended.counted;
        self.origins.remove(&ended.origin, 1);
        for other in self.running.values_mut() {
            if other.began <= ended.began && other.delivered + ACK_STEP < delivered / 2 {
                self.counted -= take(&mut other.counted);
            }
        }
    }
}
