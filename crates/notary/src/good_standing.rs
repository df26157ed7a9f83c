//! Keeps the log's word that this notary isn't revoked, without which a borrower tells it nothing.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::LogClient;
use blindnotary_trust::{SessionId, Standing};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clock::Clock;
use crate::keys::Keys;

/// How long one append may take.
const APPEND_TIME: Duration = Duration::from_secs(10);
/// The pause between looks at its date, and after an append that failed.
const PAUSE: Duration = Duration::from_secs(1);
/// The pause while the time is unknown, as it is for a moment after a start.
const GLANCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct GoodStanding(Mutex<Option<Box<Standing>>>);

impl GoodStanding {
    pub fn latest(&self) -> Option<Box<Standing>> {
        self.0.lock().clone()
    }

    pub fn is_within(&self, limit: Duration, now_ms: u64) -> bool {
        self.0.lock().as_ref().is_some_and(|it| it.distance(now_ms) < limit)
    }

    /// Gets the first word once a key is registered, and another whenever log time has moved far from its date.
    pub async fn keep(self: Arc<Self>, log: LogClient, clock: Arc<Clock>, keys: Arc<Keys>) {
        keys.changed_from(None).await;
        loop {
            let Some(now_ms) = clock.now_ms() else {
                sleep(GLANCE).await;
                continue;
            };
            if !self.is_within(Standing::RENEWAL, now_ms) {
                let session = SessionId::mint(now_ms, keys.credentials.certificate().node_id());
                match log.append(&Standing::entry(session), Instant::now() + APPEND_TIME).await {
                    Ok(receipt) => *self.0.lock() = Some(Standing { session, receipt }.into()),
                    Err(error) => {
                        tracing::warn!(%error, "can't get the log's word that this notary stands yet")
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }
}
