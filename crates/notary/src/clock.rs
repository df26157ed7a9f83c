//! The time by which a notary dates sessions and judges tickets.
//!
//! That is log time, which goes wherever most replicas' clocks go. So it counts only with a second opinion: this node's
//! own clock, or else the clocks of most notaries, since the own one may be the one that is wrong.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, NotaryLoad, REPORT_INTERVAL, WallClock};
use blindnotary_trust::Role;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::report::Report;
use crate::status::CLOCK_TOLERANCE_MS;

/// How often a notary in doubt asks for the others' clocks. The answer holds every node's report.
const CONSULT: Duration = Duration::from_secs(5);

pub(crate) struct Clock {
    log: LogClient,
    own: WallClock,
    /// What each other notary's clock read at some instant, if it says. Empty while the own one agrees with the log.
    others: Mutex<Vec<Option<(u64, Instant)>>>,
}

impl Clock {
    pub fn new(log: LogClient) -> Self {
        Self { log, own: WallClock::default(), others: Mutex::default() }
    }

    pub fn own_ms(&self) -> u64 {
        self.own.now_ms()
    }

    /// Log time, if it is known and has a second opinion.
    pub fn now_ms(&self) -> Option<u64> {
        let time_ms = self.log.now_ms()?;
        let others = self.others.lock();
        let readings =
            others.iter().flatten().map(|(ms, at)| ms.saturating_add(at.elapsed().as_millis() as u64));
        let agreeing = readings.filter(|ms| agree(*ms, time_ms)).count();
        // Its own dissent counts too.
        (agree(self.own_ms(), time_ms) || 2 * agreeing > others.len() + 1).then_some(time_ms)
    }

    /// Reads the others' clocks for as long as the own one disagrees with the log. `name` is this notary's.
    pub async fn keep(self: Arc<Self>, name: String) {
        loop {
            let own_ms = self.own_ms();
            let Some(log_ms) = self.log.now_ms().filter(|log_ms| !agree(own_ms, *log_ms)) else {
                self.others.lock().clear();
                sleep(REPORT_INTERVAL).await;
                continue;
            };
            if let Ok(nodes) = self.log.notaries(Instant::now() + CONSULT).await {
                let others = nodes.iter().filter(|node| node.role == Role::Notary && node.name != name);
                *self.others.lock() = others.map(reading).collect();
            }
            let serves = self.now_ms().is_some();
            tracing::warn!(own_ms, log_ms, serves, "this machine's clock and the log's time disagree");
            sleep(CONSULT).await;
        }
    }
}

fn reading(notary: &NotaryLoad) -> Option<(u64, Instant)> {
    let clock_ms = Report::parse(&notary.load.detail)?.clock_ms;
    Some((clock_ms.saturating_add(notary.age_ms.into()), Instant::now()))
}

fn agree(one_ms: u64, other_ms: u64) -> bool {
    one_ms.abs_diff(other_ms) <= CLOCK_TOLERANCE_MS
}
