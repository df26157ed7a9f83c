//! A session's clock, which runs on from the time in its id.
//!
//! The clocks of a paused machine stand still, and nothing on it shows that. So the log's leader is asked for the time
//! after the admission, and again after the commitment.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError};
use blindnotary_trust::SessionId;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// How far a session's id may be behind log time.
const ID_TOLERANCE: Duration = Duration::from_secs(4);
/// How far its commitment may be. Beyond that it gets the log's time, since its request may be spent by then.
const LATER_TOLERANCE: Duration = Duration::from_secs(30);
/// How long the first answer is waited for. Without it, the second must vouch for the id too.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct SessionClock {
    start_ms: u64,
    began: Instant,
}

impl SessionClock {
    pub fn now_ms(self) -> u64 {
        self.start_ms + self.began.elapsed().as_millis() as u64
    }

    async fn lag(self, log: &LogClient, deadline: Instant) -> Result<Duration, LogError> {
        let log_ms = log.fresh_time_ms(deadline).await?;
        Ok(Duration::from_millis(log_ms.saturating_sub(self.now_ms())))
    }
}

/// A session's clock, and what the log has said of it.
#[derive(Clone)]
pub(super) struct Dating {
    pub clock: SessionClock,
    first_lag: watch::Receiver<Option<Duration>>,
    _asking: Arc<AbortOnDropHandle<()>>,
}

impl Dating {
    /// For a session that has just been admitted. Nothing waits for the first answer.
    pub fn new(id: SessionId, log: LogClient) -> Self {
        let clock = SessionClock { start_ms: id.time_ms(), began: Instant::now() };
        let (answer, first_lag) = watch::channel(None);
        let asking = tokio::spawn(async move {
            answer.send_replace(clock.lag(&log, clock.began + PATIENCE).await.ok());
        });
        Self { clock, first_lag, _asking: AbortOnDropHandle::new(asking).into() }
    }

    /// Returns if the first answer shows that the id is dated too early.
    pub async fn id_is_early(&mut self) -> LogError {
        let is_early = |lag: &Option<Duration>| lag.is_some_and(|lag| lag > ID_TOLERANCE);
        let lag = self.first_lag.wait_for(is_early).await.ok().and_then(|lag| *lag);
        match lag {
            Some(lag) => behind_by(lag),
            None => std::future::pending().await,
        }
    }

    /// The log's time after this call, if the clock hasn't kept up with it. Fails if the id may be dated too early.
    pub async fn correction(self, log: &LogClient, deadline: Instant) -> Result<Option<u64>, LogError> {
        let lag = self.clock.lag(log, deadline).await?;
        let ids_lag = self.first_lag.borrow().unwrap_or(lag);
        if ids_lag > ID_TOLERANCE {
            return Err(behind_by(lag));
        }
        Ok((lag > LATER_TOLERANCE).then(|| self.clock.now_ms().saturating_add(lag.as_millis() as u64)))
    }
}

fn behind_by(lag: Duration) -> LogError {
    let seconds = lag.as_secs();
    LogError::Unavailable(format!("its time is {seconds} s ahead of the session's; was this machine paused?"))
}
