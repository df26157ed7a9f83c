//! A session's clock, which runs on from the time in its id.
//!
//! The clocks of a paused machine stand still, and nothing on it shows that. So the log's leader confirms the id before
//! the set-up ends, and the log judges the commitment's time when it appends that. docs/spec/dates.md has the argument.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{ID_LEAD, ID_LIFETIME, LogClient, LogError};
use blindnotary_session::notary::Committed;
use blindnotary_trust::{LoggedCommitment, SessionId};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::losses::Losses;

/// How long the leader has to confirm an id. Until then the borrower has risked nothing, and can go elsewhere.
const CONFIRMATION: Duration = Duration::from_secs(10);
/// The part of an id's lifetime that is kept for a handshake and a response.
const TO_FINISH: Duration = Duration::from_secs(280);
/// How far a session's id may be behind log time.
const ID_TOLERANCE_MS: u64 = 4_000;
/// How far its commitment may be. Beyond that it gets the log's time, since its request may be spent by then.
const COMMITMENT_TOLERANCE_MS: u64 = 30_000;

/// A session's clock, and what the log has said of it.
#[derive(Clone)]
pub(super) struct Dating {
    id: SessionId,
    began: Instant,
    log: LogClient,
    /// With their last as of the admission. Log time may have been reset since, so a later id can be smaller than that.
    losses: (Losses, u64),
    /// Whether the id's time is right, once the leader has answered.
    verdict: watch::Receiver<Option<Result<(), LogError>>>,
    _asking: Arc<AbortOnDropHandle<()>>,
}

impl Dating {
    /// For a session that has just been admitted. The leader is asked beside its set-up.
    pub fn new(id: SessionId, log: LogClient, losses: &Losses) -> Self {
        let (began, (answer, verdict), asked) = (Instant::now(), watch::channel(None), log.clone());
        let asking = tokio::spawn(async move {
            let log_ms = asked.fresh_time_ms(began + CONFIRMATION).await;
            answer.send_replace(Some(log_ms.and_then(|log_ms| check_id(log_ms, id, read(id, began)))));
        });
        Self {
            id,
            began,
            log,
            losses: (losses.clone(), losses.last_ms()),
            verdict,
            _asking: AbortOnDropHandle::new(asking).into(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        read(self.id, self.began)
    }

    /// Whether the log has gone on after a loss since the session's admission, and so will never take its entries.
    pub fn is_doomed(&self) -> bool {
        let loss_ms = self.losses.0.last_ms();
        // One that lies ahead of log time is from before a reset, though this notary may only now have heard of it.
        let is_past = |log_ms| loss_ms <= log_ms + ID_LEAD.as_millis() as u64;
        loss_ms != self.losses.1 && self.id.time_ms() < loss_ms && self.log.now_ms().is_some_and(is_past)
    }

    /// Whether the log would by now refuse the entries of a session that began its request, though its id was confirmed.
    pub fn has_lapsed(&self) -> bool {
        let id_ms = self.id.time_ms();
        let [lead_ms, left_ms] = [ID_LEAD, ID_LIFETIME - TO_FINISH].map(|it| it.as_millis() as u64);
        self.is_doomed()
            || self.log.now_ms().is_some_and(|log_ms| id_ms > log_ms + lead_ms || id_ms + left_ms < log_ms)
    }

    /// Whether the session has outlasted an outage of the log, and may yet turn out to have [lapsed](Self::has_lapsed) in it.
    pub fn is_in_doubt(&self) -> bool {
        self.losses.0.may_have_one_since(self.began)
    }

    /// When the log stops taking entries for this session.
    pub fn expiry(&self) -> Instant {
        self.began + ID_LIFETIME
    }

    /// Returns once the id is confirmed, and never if that has [failed](Self::failure).
    pub async fn confirmation(mut self) {
        if self.verdict.wait_for(|verdict| *verdict == Some(Ok(()))).await.is_err() {
            std::future::pending().await
        }
    }

    /// Returns if the id can't be confirmed.
    pub async fn failure(&mut self) -> LogError {
        let failed = self.verdict.wait_for(|verdict| matches!(verdict, Some(Err(_)))).await;
        match failed.ok().and_then(|verdict| verdict.clone()?.err()) {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }

    /// Logs the commitment, after postdating it if this clock hasn't kept up with the log's.
    pub async fn commit(self, committed: &mut Committed) -> Result<LoggedCommitment, LogError> {
        let deadline = self.expiry();
        let Self { id, log, .. } = self;
        let until_ms = committed.time_ms() + COMMITMENT_TOLERANCE_MS;
        if let Some(logged) = log.commit_until(id, committed.digest(), until_ms, deadline).await? {
            return Ok(logged);
        }
        let log_ms = log.fresh_time_ms(deadline).await?;
        if log_ms > until_ms {
            committed.postdate(log_ms);
        }
        log.commit(id, committed.digest(), deadline).await
    }
}

fn read(id: SessionId, began: Instant) -> u64 {
    id.time_ms() + began.elapsed().as_millis() as u64
}

fn check_id(log_ms: u64, id: SessionId, own_ms: u64) -> Result<(), LogError> {
    if id.time_ms() > log_ms + ID_LEAD.as_millis() as u64 {
        return Err(LogError::Unavailable(
            "its time is behind the session's; was log time just reset?".into(),
        ));
    }
    match log_ms.saturating_sub(own_ms) {
        ..=ID_TOLERANCE_MS => Ok(()),
        lag_ms => Err(LogError::Unavailable(format!(
            "its time is {} s ahead of the session's; was this machine paused?",
            lag_ms / 1000
        ))),
    }
}
