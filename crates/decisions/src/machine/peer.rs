//! What the machine knows of the notary at one link, and when it doubts that notary.

use std::time::Duration;

use blindnotary_session::Plan;
use blindnotary_wire::{Load, Reason};

use super::events::Health;
use crate::{
    Error, Kind, Party,
    choice::Reply,
    claims::Claim,
    pulse::{DOUBT, ENOUGH, GLANCE, SILENCE},
};

/// About what a session downloads beyond its plan's traffic: framing, and the release of the keys.
const OVERHEAD: u64 = 128 << 10;

/// What seems to be wrong with a session's notary or relay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// A heartbeat is overdue, the connection has failed, or the notary has lost the log.
    Silent,
    /// It sends, but too little. The borrower's own link may be the cause.
    Slow,
}

#[derive(Default)]
pub struct Peer {
    pub address: String,
    dialled: Duration,
    /// The name in its certificate, once it has greeted.
    pub name: String,
    pub region: Option<String>,
    /// From dialling to the greeting: two round trips.
    pub dial_time: Duration,
    /// What that would take if nothing were queued on the way.
    pub idle_dial_time: Duration,
    /// The wait that the load in its greeting announced.
    queue: Duration,
    /// By how much to stretch the silence that is put up with.
    pub patience: u32,
    /// Whether it owes the answer to a hello.
    pub is_asked: bool,
    /// What the hello asked for, and the session's hold on this notary.
    pub session: Option<(Plan, Claim)>,
    /// Whether the session has done its handshake ahead of its request.
    pub is_ready: bool,
    pub health: Health,
}

impl Peer {
    pub fn new(address: String, dialled: Duration) -> Self {
        Self { address, dialled, ..Self::default() }
    }

    pub fn greeted(&mut self, reply: &Reply, now: Duration) {
        self.name = reply.name.clone();
        self.region = reply.region.clone();
        self.dial_time = now - self.dialled;
        self.idle_dial_time = self.dial_time;
        self.queue = reply.load.min(Load::FULL).wait();
    }

    pub fn plan(&self) -> Plan {
        self.session.as_ref().expect("it was asked for a session").0
    }

    /// The session was served, so no other fetch of its requests may have this notary.
    pub fn keep_claim(&self) {
        self.session.iter().for_each(|(_, claim)| claim.keep());
    }

    /// Any reason for doubt, by limits that are stretched `patience` times. Slowness counts only if the caller
    /// `minds_speed`.
    pub fn doubt(&self, patience: u32, minds_speed: bool) -> Option<Doubt> {
        let Health { pulse, is_broken, .. } = self.health;
        if is_broken || pulse.lacks_log() || pulse.unheard >= DOUBT * patience * patience {
            return Some(Doubt::Silent);
        }
        // A new connection takes a few round trips to reach its speed.
        let delay = self.idle_dial_time.clamp(GLANCE, SILENCE) * 2;
        (minds_speed && pulse.behind >= (DOUBT + delay + self.queue) * patience).then_some(Doubt::Slow)
    }

    /// Whether it is being heard from, and has caught up if the caller `minds_speed`.
    pub fn is_well(&self, minds_speed: bool) -> bool {
        let Health { pulse, is_broken, .. } = self.health;
        pulse.unheard < DOUBT && (pulse.behind < DOUBT || !minds_speed) && !is_broken && !pulse.lacks_log()
    }

    /// Whether it has lost the log, or been silent for long enough, to be given up for a `spare` that is set up.
    pub fn is_long_silent(&self, spare: &Self) -> bool {
        let Health { pulse, is_irreplaceable, .. } = self.health;
        let is_silent = pulse.unheard >= ENOUGH * self.patience && spare.health.pulse.has_outlasted(&pulse);
        (is_silent || pulse.lacks_log()) && !is_irreplaceable && !spare.health.pulse.lacks_log()
    }

    /// Whether the session has lagged for long enough to be given up for a faster one.
    pub fn is_far_behind(&self) -> bool {
        self.health.pulse.is_far_behind(self.queue) && !self.health.is_irreplaceable
    }

    /// The bytes that have come from it.
    pub fn received(&self) -> u64 {
        self.health.pulse.received()
    }

    /// The bytes that its session has yet to download.
    pub fn bytes_left(&self) -> f64 {
        (self.plan().cost().traffic as u64 + OVERHEAD).saturating_sub(self.received()) as f64
    }

    /// The error of a session that is given up for another.
    pub fn outrun(&self) -> Error {
        let Self { name, address, .. } = self;
        if self.health.pulse.lacks_log() {
            let message = format!("the notary {name} ({address}) can't reach the issuance log");
            return Error::new(Reason::LogUnavailable.label(), Party::Log, message).transient();
        }
        let (kind, how) = match self.health.pulse.unheard < DOUBT {
            true => (Kind::NotarySlow, "was too slow"),
            false => (Kind::NotarySilent, "went silent"),
        };
        Error::new(kind, Party::Notary, format!("the notary {name} ({address}) {how}")).transient()
    }
}
