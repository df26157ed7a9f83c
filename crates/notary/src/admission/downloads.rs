//! The downloads under way, and what the link delivers to them.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_wire::ACK_STEP;

use super::Slot;
use super::health::Health;
use super::shares::Shares;

/// The time over which the link's rate is measured.
const SAMPLE: Duration = Duration::from_secs(1);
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

#[derive(Default)]
struct Download {
    backed_up_since: Option<Duration>,
    has_witnessed: bool,
}

#[derive(Default)]
pub(super) struct Downloads {
    running: BTreeMap<Slot, Download>,
    /// How many each address has.
    pub origins: Shares<Origin>,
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
        if self.health.observe(now, take(&mut self.sampled_bytes) as f64 / seconds) {
            self.running.values_mut().for_each(|download| download.has_witnessed = false);
        }
    }

    pub fn is_sick(&self) -> bool {
        self.health.is_sick(self.now)
    }

    /// Notes the `progress` of a download. Of the bytes delivered, `new_bytes` are news.
    pub fn note(&mut self, slot: Slot, origin: Origin, progress: Progress, new_bytes: u64) {
        let now = self.now;
        self.sampled_bytes += new_bytes;
        if !progress.transferring {
            return self.end(slot, origin);
        }
        let download = self.running.entry(slot).or_insert_with(|| {
            self.origins.add(origin, 1);
            Download::default()
        });
        download.backed_up_since = progress.is_backed_up().then(|| download.backed_up_since.unwrap_or(now));
        let has_waited_long = download.backed_up_since.is_some_and(|since| now - since >= LONG_WAIT);
        if has_waited_long && !replace(&mut download.has_witnessed, true) {
            self.health.witness(now);
        }
    }

    pub fn end(&mut self, slot: Slot, origin: Origin) {
        if self.running.remove(&slot).is_some() {
            self.origins.remove(&origin, 1);
        }
    }
}
