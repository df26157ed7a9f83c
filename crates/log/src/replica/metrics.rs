//! Prometheus counters. They outlast a repair, and each label is there from the start.

use std::{fmt::Debug, sync::atomic::AtomicU64};

use blindnotary_log_client::{Refusal, protocol::message::Obstacle};
use blindnotary_trust::MAX_REPLICAS;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::store::folder::Flaw;

/// Why a leader passes its place on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Handover {
    /// No quorum takes its entries.
    Quorum,
    /// Its ledger takes no entries, or a write to it hangs.
    Ledger,
    /// No quorum signs its tree.
    Cosignatures,
    /// Another replica would give receipts sooner.
    Distance,
    /// It knows too few clocks to tell the time.
    Time,
    /// Too few replicas can connect to it.
    Port,
}

/// A counter for each variant of an enum without fields, whose name is the label `reason`.
#[derive(Default)]
pub(super) struct Reasons(Family<[(&'static str, String); 1], Counter>);

impl Reasons {
    fn with(self, reasons: &[impl Debug]) -> Self {
        reasons.iter().for_each(|reason| self.add(reason, 0));
        self
    }

    pub fn count(&self, reason: &impl Debug) {
        self.add(reason, 1);
    }

    fn add(&self, reason: &impl Debug, count: u64) {
        self.0.get_or_create(&[("reason", format!("{reason:?}"))]).inc_by(count);
    }
}

type Fraction = Gauge<f64, AtomicU64>;

/// A gauge that sets off no alert until it has been measured.
fn unknown() -> Fraction {
    let gauge = Fraction::default();
    gauge.set(f64::NAN);
    gauge
}

pub(super) struct Metrics {
    pub receipts: Histogram,
    pub failures: Reasons,
    pub handovers: Reasons,
    pub repairs: Reasons,
    pub repair_due: Gauge,
    waiting_for: Family<[(&'static str, u8); 1], Gauge>,
    pub scrubbed: Counter,
    pub mended: Counter,
    pub scrub_seconds: Fraction,
    pub disk_free: Fraction,
    pub seconds_left: Fraction,
    pub forwarded: Counter,
    pub recovery_conflicts: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            receipts: Histogram::new(exponential_buckets(0.000_25, 2.0, 15)),
            failures: Reasons::default().with(&Refusal::ALL).with(&Obstacle::ALL),
            handovers: Reasons::default().with(&[
                Handover::Quorum,
                Handover::Ledger,
                Handover::Cosignatures,
                Handover::Distance,
                Handover::Time,
                Handover::Port,
            ]),
            repairs: Reasons::default().with(&Flaw::ALL),
            repair_due: Gauge::default(),
            waiting_for: Family::default(),
            scrubbed: Counter::default(),
            mended: Counter::default(),
            scrub_seconds: unknown(),
            disk_free: unknown(),
            seconds_left: unknown(),
            forwarded: Counter::default(),
            recovery_conflicts: Counter::default(),
        }
    }
}

impl Metrics {
    /// Shows which of `seats` a recovery waits for.
    pub fn wait_for(&self, missing: &[u8], seats: u8) {
        // A seat that the log is to give up may still be waited for.
        (seats..MAX_REPLICAS).for_each(|seat| _ = self.waiting_for.remove(&[("seat", seat)]));
        for seat in (0..seats).chain(missing.iter().copied()) {
            self.waiting_for.get_or_create(&[("seat", seat)]).set(missing.contains(&seat).into());
        }
    }

    pub fn registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("blindnotary_log");
        registry.register(
            "append_seconds",
            "Time from an append's arrival to its receipt",
            self.receipts.clone(),
        );
        registry.register("append_failures", "Appends refused or put off", self.failures.0.clone());
        registry.register("handovers", "Attempts to pass the leadership on", self.handovers.0.clone());
        registry.register("repairs", "Times that the data folder was set aside", self.repairs.0.clone());
        registry.register(
            "repair_due",
            "1 while damage waits until this replica can be spared",
            self.repair_due.clone(),
        );
        registry.register(
            "waiting_for",
            "1 while this replica can't recover without the seat, or the word that it is gone",
            self.waiting_for.clone(),
        );
        registry.register("mended_segments", "Damaged files that were copied anew", self.mended.clone());
        registry.register("scrubbed_entries", "Entries checked in the background", self.scrubbed.clone());
        registry.register(
            "scrub_seconds",
            "How long the last check of the whole folder took",
            self.scrub_seconds.clone(),
        );
        registry.register("disk_free_bytes", "Free space on the data folder's disk", self.disk_free.clone());
        registry.register(
            "disk_left_seconds",
            "Seconds until the log fills that, at its recent pace",
            self.seconds_left.clone(),
        );
        registry.register(
            "recovery_conflicts",
            "Lost entries for whose sessions the log holds others",
            self.recovery_conflicts.clone(),
        );
        registry.register("forwarded_requests", "Requests passed on to the leader", self.forwarded.clone());
        registry
    }
}
