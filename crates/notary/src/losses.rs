//! When the log last went on after a restore or `declare-gone`. It takes no entry of a session from before then.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindnotary_log_client::LogClient;
use blindnotary_wire::HEARTBEAT;
use tokio::time::{Instant, sleep};

/// How long the leader has to answer. One that can't is asked again after this long.
const PATIENCE: Duration = Duration::from_secs(2);

/// Clones share what is known.
#[derive(Clone, Default)]
pub(crate) struct Losses(Arc<AtomicU64>);

impl Losses {
    /// Log time when the log went on after its last loss, or zero.
    pub fn last_ms(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Asks each new leader, and any that was out of reach, since a loss always interrupts the log.
    pub async fn keep(self, log: LogClient) {
        let mut asked = None;
        loop {
            let term = log.term();
            if term.is_some() && term != asked {
                let deadline = Instant::now() + PATIENCE;
                let Ok(intervals) = log.lost_intervals(deadline).await else {
                    tokio::time::sleep_until(deadline).await;
                    continue;
                };
                self.0.store(intervals.last().map_or(0, |interval| interval.until_ms), Relaxed);
            }
            asked = term;
            sleep(HEARTBEAT).await;
        }
    }
}
