//! When the log last went on after a restore or `declare-gone`. It takes no entry of a session from before then.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::LogClient;
use blindnotary_wire::HEARTBEAT;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How long the leader has to answer. One that can't is asked again after this long.
const PATIENCE: Duration = Duration::from_secs(2);

/// Clones share what is known.
#[derive(Clone, Default)]
pub(crate) struct Losses(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    last_ms: u64,
    /// When the log was last seen to be away, if it hasn't been asked since.
    away_at: Option<Instant>,
}

impl Losses {
    /// Log time when the log went on after its last loss, or zero.
    pub fn last_ms(&self) -> u64 {
        self.0.lock().last_ms
    }

    /// Whether the log has been away since `then`, and has yet to say whether that was a loss.
    pub fn may_have_one_since(&self, then: Instant) -> bool {
        self.0.lock().away_at.is_some_and(|at| then < at)
    }

    /// Asks each new leader, and any that was out of reach, since a loss always interrupts the log.
    pub async fn keep(self, log: LogClient) {
        let mut asked = None;
        loop {
            let term = log.term();
            if term.is_none() {
                self.0.lock().away_at = Some(Instant::now());
            }
            if term.is_some() && term != asked {
                let deadline = Instant::now() + PATIENCE;
                let Ok(intervals) = log.lost_intervals(deadline).await else {
                    tokio::time::sleep_until(deadline).await;
                    continue;
                };
                let last_ms = intervals.last().map_or(0, |interval| interval.until_ms);
                *self.0.lock() = Known { last_ms, away_at: None };
            }
            asked = term;
            sleep(HEARTBEAT).await;
        }
    }
}
