//! What the monitor shows on its HTTP address: metrics, readiness, its key and the latest witnessed checkpoint.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::StatusCode, routing::get};
use blindnotary_log_client::Signed;
use blindnotary_net::http::{self, probes, register_gauges};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::Instant;

use crate::witnesses::HALTED;

/// How long the monitor stays ready without hearing a quorum.
const READY_FOR: Duration = Duration::from_secs(10);

type Flags = Family<[(&'static str, String); 1], Gauge>;

/// The monitor's latest results.
pub struct Board {
    begun: Instant,
    findings: Flags,
    failing_witnesses: Flags,
    shown: Mutex<Shown>,
}

#[derive(Default)]
struct Shown {
    /// The latest checkpoint that a quorum vouched for, and when.
    log: Option<(Signed, Instant)>,
    audited: u64,
    /// When an audit last got to the log's end.
    passed: Option<Instant>,
    key: Option<String>,
    /// The latest note that enough witnesses signed, and its number of entries.
    note: Option<String>,
    witnessed: u64,
    /// Whether a finding keeps it from signing.
    is_halted: bool,
    /// The archive's latest checkpoint and its lag, if one is watched.
    archived: Option<Signed>,
    archive_lag: Option<Duration>,
}

impl Board {
    pub(super) fn new() -> Self {
        let (findings, failing_witnesses, shown) = Default::default();
        Self { begun: Instant::now(), findings, failing_witnesses, shown }
    }

    pub(super) fn show_finding(&self, kind: &str, stands: bool) {
        self.findings.get_or_create(&[("kind", kind.into())]).set(stands.into());
    }

    pub(super) fn show_witness(&self, name: &str, is_failing: bool) {
        let name = name.replace('\\', "\\\\").replace('"', "\\\"");
        self.failing_witnesses.get_or_create(&[("witness", name)]).set(is_failing.into());
    }

    pub(super) fn show_log(&self, signed: &Signed) {
        self.shown.lock().log = Some((signed.clone(), Instant::now()));
    }

    pub(super) fn log(&self) -> Option<Signed> {
        Some(self.shown.lock().log.clone()?.0)
    }

    pub(super) fn show_archived(&self, signed: Option<Signed>) {
        self.shown.lock().archived = signed;
    }

    pub(super) fn archived(&self) -> Option<Signed> {
        self.shown.lock().archived.clone()
    }

    pub(super) fn show_archive_lag(&self, lag: Duration) {
        self.shown.lock().archive_lag = Some(lag);
    }

    pub(super) fn show_audited(&self, entries: u64) {
        self.shown.lock().audited = entries;
    }

    pub(super) fn show_audit_passed(&self) {
        self.shown.lock().passed = Some(Instant::now());
    }

    pub(super) fn show_halt(&self, is_halted: bool) {
        self.shown.lock().is_halted = is_halted;
    }

    pub(super) fn show_key(&self, key: String) {
        self.shown.lock().key = Some(key + "\n");
    }

    pub(super) fn show_note(&self, entries: u64, note: String) {
        let mut shown = self.shown.lock();
        (shown.witnessed, shown.note) = (entries, Some(note));
    }

    fn gauges(&self) -> Vec<http::Gauge> {
        let shown = self.shown.lock();
        let age = |at: Option<Instant>| at.unwrap_or(self.begun).elapsed().as_secs_f64();
        let (log, heard) = shown.log.as_ref().map(|(signed, at)| (signed, *at)).unzip();
        let entries = (
            "entries",
            "Entries under the latest checkpoint.",
            log.map_or(0, |it| it.checkpoint.size) as f64,
        );
        let mut gauges = vec![
            entries,
            ("audited_entries", "Entries that have been judged.", shown.audited as f64),
            ("witnessed_entries", "Entries under the checkpoint at /checkpoint.", shown.witnessed as f64),
            ("log_age_seconds", "Time since a quorum last vouched for a checkpoint.", age(heard)),
            ("audit_age_seconds", "Time since an audit last got to the log's end.", age(shown.passed)),
        ];
        let help = "For how long the archive has lacked a checkpoint, or couldn't be read.";
        gauges.extend(shown.archive_lag.map(|lag| ("archive_lag_seconds", help, lag.as_secs_f64())));
        gauges
    }

    /// `/metrics`, `/healthz`, `/readyz`, `/key` and `/checkpoint`.
    pub fn routes(self: Arc<Self>) -> Router {
        let mut registry = Registry::with_prefix("blindnotary_monitor");
        registry.register("finding", "Whether a finding of this kind stands", self.findings.clone());
        let failing = self.failing_witnesses.clone();
        registry.register("witness_failing", "Whether this witness didn't sign the last checkpoint", failing);
        let board = self.clone();
        register_gauges(&mut registry, move || board.gauges());
        let page = |read: fn(&Shown) -> Option<String>| {
            let board = self.clone();
            get(async move || {
                let shown = board.shown.lock();
                let body = read(&shown).ok_or((StatusCode::NOT_FOUND, "there is none yet\n"));
                (shown.is_halted.then_some([(HALTED, "the log is not in order")]), body)
            })
        };
        let pages = Router::new()
            .route("/key", page(|shown| shown.key.clone()))
            .route("/checkpoint", page(|shown| shown.note.clone()));
        // A finding leaves it ready, or a load balancer would hide the metric that says so.
        let ready = move || match &self.shown.lock().log {
            Some((_, at)) if at.elapsed() < READY_FOR => Ok(()),
            _ => Err("no quorum of replicas vouches for a checkpoint"),
        };
        probes(registry.into(), ready).merge(pages)
    }
}
