//! The service's counts. No label comes from a request.

use std::{sync::Arc, time::Duration};

use blindnotary_net::http::register_gauges;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tokio::task::block_in_place;

use super::policies::Policies;

pub struct Metrics {
    answers: Family<[(&'static str, &'static str); 1], Counter>,
    seconds: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        Self { answers: Family::default(), seconds: Histogram::new(exponential_buckets(0.005, 2.0, 13)) }
    }

    /// Counts an answer. `outcome` is the verdict, or the kind of the error.
    pub fn answered(&self, outcome: &'static str, after: Duration) {
        self.answers.get_or_create(&[("outcome", outcome)]).inc();
        self.seconds.observe(after.as_secs_f64());
    }

    /// `under_way` counts the requests that have been admitted and not yet finished.
    pub fn registry(
        &self,
        policies: Arc<Policies>,
        under_way: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Registry {
        // An alert on an increase misses a series' first count.
        for outcome in ["valid", "busy", "file"] {
            drop(self.answers.get_or_create(&[("outcome", outcome)]));
        }
        let mut registry = Registry::with_prefix("blindnotary_verify");
        registry.register("answers", "Answers, by verdict or kind of error", self.answers.clone());
        registry.register("answer_seconds", "From a request's head to its answer", self.seconds.clone());
        register_gauges(&mut registry, move || {
            let trust = block_in_place(|| policies.trust()).ok();
            let mut gauges = vec![
                ("requests", "Requests that are being read, waiting or being verified", under_way() as f64),
                ("trust_readable", "Whether every trust file can be read", f64::from(trust.is_some())),
            ];
            let fleets = trust.iter().flat_map(|fleets| fleets.iter());
            if let Some(issued_ms) = fleets.map(|fleet| fleet.issued_ms().unwrap_or(0)).min() {
                let age = crate::now().saturating_sub(Duration::from_millis(issued_ms));
                gauges.push((
                    "trust_age_seconds",
                    "The oldest trust file's age; from 1970 if undated",
                    age.as_secs_f64(),
                ));
            }
            gauges
        });
        registry
    }
}
