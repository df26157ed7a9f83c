//! The downloads under way, and what the link delivers to them.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_net::Origin;
use blindnotary_wire::ACK_STEP;

use super::health::Health;
use super::plateau::{FAST, Plateau};
use super::shares::Shares;
use super::{Owner, Slot};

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

struct Download {
    owner: Owner,
    sampled_bytes: u64,
    backed_up_since: Option<Duration>,
    has_witnessed: bool,
}

pub(super) struct Downloads {
    running: BTreeMap<Slot, Download>,
    /// How many each address has.
    pub origins: Shares<Origin>,
    sampled_bytes: u64,
    sampled_since: Duration,
    health: Health,
    plateau: Plateau,
    now: Duration,
}

impl Downloads {
    /// For a link that is said to send so many bytes a second.
    pub fn new(bandwidth: u64) -> Self {
        let (running, origins, sampled_bytes, sampled_since, health, now) = Default::default();
        Self { running, origins, sampled_bytes, sampled_since, health, plateau: Plateau::new(bandwidth), now }
    }

    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        if now < self.sampled_since + SAMPLE {
            return;
        }
        let seconds = (now - replace(&mut self.sampled_since, now)).as_secs_f64();
        let rate = take(&mut self.sampled_bytes) as f64 / seconds;
        self.plateau.observe(rate, self.backed_up().count());
        let is_decided = self.health.observe(now, rate);
        for download in self.running.values_mut() {
            download.sampled_bytes = 0;
            download.has_witnessed &= !is_decided;
        }
    }

    fn backed_up(&self) -> impl Iterator<Item = &Owner> {
        self.running.values().filter(|it| it.backed_up_since.is_some()).map(|download| &download.owner)
    }

    /// Says whether the link has room for an owner's download. One tenant or address could feign a full link by reading
    /// slowly, so alone it keeps out no other that has nothing under way.
    pub fn admits(&self) -> impl Fn(&Owner) -> bool {
        fn outsiders<K: Hash + Eq>(keys: impl Iterator<Item = K>, surplus: usize) -> impl Fn(K) -> bool {
            let mut counts = HashMap::new();
            keys.for_each(|key| *counts.entry(key).or_default() += 1);
            let is_due_to_one = counts.values().any(|&count: &usize| count > surplus);
            move |key| is_due_to_one && !counts.contains_key(&key)
        }
        let surplus = self.plateau.room().and_then(|room| self.backed_up().count().checked_sub(room));
        let exceptions = surplus.map(|surplus| {
            let tenants = outsiders(self.backed_up().map(|owner| owner.tenant.clone()), surplus);
            (tenants, outsiders(self.backed_up().map(|owner| owner.origin), surplus))
        });
        move |owner| {
            exceptions
                .as_ref()
                .is_none_or(|(tenants, origins)| tenants(owner.tenant.clone()) || origins(owner.origin))
        }
    }

    pub fn is_sick(&self) -> bool {
        self.health.is_sick(self.now)
    }

    /// Notes the `progress` of a download. Of the bytes delivered, `new_bytes` are news.
    pub fn note(&mut self, slot: Slot, owner: &Owner, progress: Progress, new_bytes: u64) {
        let now = self.now;
        self.sampled_bytes += new_bytes;
        if !progress.transferring {
            return self.end(slot, owner.origin);
        }
        let download = self.running.entry(slot).or_insert_with(|| {
            self.origins.add(owner.origin, 1);
            Download { owner: owner.clone(), sampled_bytes: 0, backed_up_since: None, has_witnessed: false }
        });
        download.sampled_bytes += new_bytes;
        if download.sampled_bytes >= FAST {
            self.plateau.note_fast();
        }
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
