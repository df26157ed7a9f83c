//! Counts and timings. No label comes from a borrower, and only those of tenants from a ticket.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use blindnotary_wire::{Abort, Phase, Reason, Traffic};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::compute::Stopwatch;
use crate::tenant_metrics::TenantMetrics;

/// The reason that is counted for a borrower that gave none.
pub(crate) const DISCONNECTED: &str = "disconnected";
/// The span of [`Metrics::recent_waits`].
const RECENT: Duration = Duration::from_secs(60);
/// The most waits kept for it.
const MAX_RECENT: usize = 2048;

type Labels<const N: usize> = [(&'static str, &'static str); N];

pub(crate) struct Metrics {
    pub admitted: Counter,
    pub held: Histogram,
    pub places: Counter,
    pub lookups: Counter,
    pub rotations: Counter,
    pub foreign_keys: Counter,
    pub tenants: TenantMetrics,
    /// Totals for the node's report. Prometheus sums the families instead.
    pub all_refused: Counter,
    pub all_aborted: Counter,
    pub all_attested: Counter,
    refused: Family<Labels<1>, Counter>,
    aborted: Family<Labels<3>, Counter>,
    phases: Family<Labels<1>, Histogram>,
    waits: Histogram,
    thread_waits: Histogram,
    busy: Counter<f64, AtomicU64>,
    sent: Counter,
    received: Counter,
    recent: Mutex<VecDeque<(Instant, Duration)>>,
}

fn seconds() -> Histogram {
    Histogram::new([0.005, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 30.0, 120.0])
}

impl Metrics {
    pub fn new() -> Self {
        let metrics = Self {
            admitted: Counter::default(),
            held: seconds(),
            places: Counter::default(),
            lookups: Counter::default(),
            rotations: Counter::default(),
            foreign_keys: Counter::default(),
            tenants: TenantMetrics::default(),
            all_refused: Counter::default(),
            all_aborted: Counter::default(),
            all_attested: Counter::default(),
            refused: Family::default(),
            aborted: Family::default(),
            phases: Family::new_with_constructor(seconds),
            waits: seconds(),
            thread_waits: seconds(),
            busy: Counter::default(),
            sent: Counter::default(),
            received: Counter::default(),
            recent: Mutex::default(),
        };
        // An alert on a counter's increase misses the first event of a series that didn't exist before.
        for reason in Reason::ALL {
            drop(metrics.refused.get_or_create(&[("reason", reason.label())]));
        }
        for phase in Phase::ALL {
            drop(metrics.phases.get_or_create(&[("phase", phase.label())]));
            let reasons = Abort::all(phase).map(Abort::label);
            let ends = reasons.iter().flat_map(|&reason| [("notary", reason), ("borrower", reason)]);
            for (by, reason) in ends.chain([("borrower", DISCONNECTED)]) {
                drop(metrics.aborted.get_or_create(&[
                    ("by", by),
                    ("reason", reason),
                    ("phase", phase.label()),
                ]));
            }
        }
        metrics
    }

    pub fn registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("blindnotary_notary");
        registry.register("admitted", "Sessions admitted", self.admitted.clone());
        registry.register("attested", "Sessions that ended in an attestation", self.all_attested.clone());
        registry.register("aborted", "Sessions that ended without one", self.aborted.clone());
        registry.register("refused", "Hellos and lookups turned away", self.refused.clone());
        registry.register(
            "queue_seconds",
            "A borrower's first hello, at any notary, to its admission",
            self.held.clone(),
        );
        registry.register("places", "Hellos whose place in line was honoured", self.places.clone());
        registry.register("lookups", "Attestations looked up for borrowers", self.lookups.clone());
        registry.register("key_rotations", "Signing keys registered", self.rotations.clone());
        registry.register(
            "foreign_keys",
            "Signing keys that another process registered as this notary",
            self.foreign_keys.clone(),
        );
        registry.register("phase_seconds", "The length of each phase", self.phases.clone());
        registry.register(
            "wait_seconds",
            "Admission to attestation, less the server's response",
            self.waits.clone(),
        );
        registry.register(
            "thread_wait_seconds",
            "An admitted session's wait for compute threads, in all",
            self.thread_waits.clone(),
        );
        registry.register(
            "compute_seconds",
            "Time that ended sessions kept a compute thread",
            self.busy.clone(),
        );
        registry.register("sent_bytes", "Bytes that ended sessions sent", self.sent.clone());
        registry.register("received_bytes", "Bytes that ended sessions received", self.received.clone());
        self.tenants.register(&mut registry);
        registry
    }

    pub fn refused(&self, reason: Reason) {
        self.all_refused.inc();
        self.refused.get_or_create(&[("reason", reason.label())]).inc();
    }

    pub fn aborted(&self, by: &'static str, reason: &'static str, phase: &'static str) {
        self.all_aborted.inc();
        self.aborted.get_or_create(&[("by", by), ("reason", reason), ("phase", phase)]).inc();
    }

    pub fn attested(&self, wait: Duration) {
        self.all_attested.inc();
        self.waits.observe(wait.as_secs_f64());
        let mut recent = self.recent.lock();
        if recent.len() == MAX_RECENT {
            recent.pop_front();
        }
        recent.push_back((Instant::now(), wait));
    }

    pub fn phase(&self, phase: Phase, length: Duration) {
        self.phases.get_or_create(&[("phase", phase.label())]).observe(length.as_secs_f64());
    }

    pub fn ended(&self, stopwatch: &Stopwatch, traffic: Traffic) {
        self.busy.inc_by(stopwatch.elapsed().as_secs_f64());
        self.thread_waits.observe(stopwatch.waited().as_secs_f64());
        self.sent.inc_by(traffic.sent);
        self.received.inc_by(traffic.received);
    }

    /// The waits of the last minute, in no order.
    pub fn recent_waits(&self) -> Vec<Duration> {
        let mut recent = self.recent.lock();
        while recent.pop_front_if(|(at, _)| at.elapsed() > RECENT).is_some() {}
        recent.iter().map(|&(_, wait)| wait).collect()
    }
}
