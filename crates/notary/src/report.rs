//! What a notary tells the log about itself every second, and what it hears back about the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogError, REPORT_INTERVAL};
use blindnotary_trust::{Certificate, KeyId};
use blindnotary_wire::Load;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::admission::Usage;
use crate::metrics::Metrics;
use crate::others::Others;
use crate::readiness::Readiness;

const VERSION: u32 = 1;
/// The span over which rates are averaged.
const RATE_WINDOW: Duration = Duration::from_secs(10);

/// A notary's account of itself. Counts are since its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    version: u32,
    /// The release that it runs.
    pub release: String,
    /// The version of the protocol that it speaks with borrowers.
    pub protocol: u8,
    /// Where it is, if its operator has said.
    pub region: Option<String>,
    /// What its own clock reads, in milliseconds since the Unix epoch.
    pub clock_ms: u64,
    /// Whether it is finishing its sessions and taking no more.
    pub draining: bool,
    /// Whether its own link seems too slow to be of use.
    pub slow_link: bool,
    /// Whether it refuses sessions because no second clock bears log time out.
    pub doubts_time: bool,
    /// How much of its room is taken.
    pub usage: Usage,
    /// Sessions open.
    pub sessions: usize,
    /// The key that it signs with.
    pub key_id: Option<KeyId>,
    /// That key's age.
    pub key_age_s: Option<u64>,
    /// Signing keys that another process registered under its identity.
    pub foreign_keys: u64,
    /// Sessions that ended in an attestation.
    pub attested: u64,
    /// Sessions that ended without one.
    pub aborted: u64,
    /// Hellos and lookups turned away.
    pub refused: u64,
    /// Attestations a second, over the last ten seconds.
    pub attested_per_s: f64,
    /// Refusals a second, over the last ten seconds.
    pub refused_per_s: f64,
    /// The last minute's median time from admission to attestation, less the server's response.
    pub wait_p50_ms: Option<u64>,
    /// Its 99th percentile.
    pub wait_p99_ms: Option<u64>,
}

impl Report {
    /// Reads a report's detail, unless it is from a release with another format.
    pub fn parse(detail: &[u8]) -> Option<Self> {
        serde_json::from_slice(detail).ok().filter(|report: &Self| report.version == VERSION)
    }
}

pub(crate) struct Reporter {
    pub certificate: Certificate,
    /// Where borrowers reach this notary.
    pub address: String,
    pub readiness: Readiness,
    pub metrics: Arc<Metrics>,
    pub others: Arc<Others>,
}

impl Reporter {
    /// Reports for as long as the node runs, and at once when its key changes or it begins to drain.
    pub async fn keep(self) {
        let Readiness { log, keys, draining, .. } = &self.readiness;
        let mut counts = VecDeque::new();
        loop {
            let next = Instant::now() + REPORT_INTERVAL;
            let report = self.measure(&mut counts);
            let load = self.readiness.load();
            let summary = blindnotary_log_client::Load {
                address: self.address.clone(),
                // In thousandths of whichever kind of room is scarcest.
                sessions: load.0.into(),
                capacity: Load::FULL.0.into(),
                accepting: self.readiness.ready().is_ok(),
                detail: serde_json::to_vec(&report).expect("plain numbers"),
            };
            match log.report_in(self.others.pool.clone(), summary, next).await {
                Ok(live) => self.others.replace(self.certificate.name(), live),
                Err(error @ LogError::Refused(_)) => tracing::warn!(%error, "no borrower is sent here"),
                Err(error) => tracing::debug!(%error, "can't report"),
            }
            if log.is_revoked(&self.certificate) {
                keys.reject();
            }
            tokio::select! {
                () = sleep_until(next) => {}
                () = keys.changed_from(report.key_id) => {}
                () = draining.cancelled(), if !report.draining => {}
            }
        }
    }

    /// `counts` keeps the totals of attestations and refusals at earlier calls.
    fn measure(&self, counts: &mut VecDeque<(Instant, u64, u64)>) -> Report {
        let attested = self.metrics.all_attested.get();
        let refused = self.metrics.all_refused.get();
        while counts.pop_front_if(|(at, ..)| at.elapsed() > RATE_WINDOW).is_some() {}
        counts.push_back((Instant::now(), attested, refused));
        let (since, attested_before, refused_before) = counts[0];
        let rate = |count: u64| count as f64 / since.elapsed().max(REPORT_INTERVAL).as_secs_f64();

        let mut waits = self.metrics.recent_waits();
        waits.sort_unstable();
        let percentile = |p: usize| waits.get(waits.len() * p / 100).map(|wait| wait.as_millis() as u64);
        let room = self.readiness.room.lock();
        let (usage, sessions, slow_link) = (room.usage(), room.sessions(), room.is_link_sick());
        drop(room);
        let key = self.readiness.keys.current();
        Report {
            version: VERSION,
            release: blindnotary_net::VERSION.to_owned(),
            protocol: self.others.pool.protocol,
            region: self.others.pool.region.clone(),
            clock_ms: self.readiness.clock.own_ms(),
            draining: self.readiness.draining.is_cancelled(),
            slow_link,
            doubts_time: self.readiness.doubts_time(),
            usage,
            sessions,
            key_id: key.map(|(id, _)| id),
            key_age_s: key.map(|(_, age)| age.as_secs()),
            foreign_keys: self.metrics.foreign_keys.get(),
            attested,
            aborted: self.metrics.all_aborted.get(),
            refused,
            attested_per_s: rate(attested - attested_before),
            refused_per_s: rate(refused - refused_before),
            wait_p50_ms: percentile(50),
            wait_p99_ms: percentile(99),
        }
    }
}
