//! The operator's side of a change of seats.

use blindnotary_trust::Reseat;
use tokio::time::Instant;

use super::LogClient;
use crate::{
    error::LogError,
    protocol::{
        message::{Reply, Request},
        status::Signed,
    },
};

impl LogClient {
    /// Has the log pass to the seats of `record`. Returns what that still waits for, or `None` once it is complete.
    /// The caller must be an operator, and repeats the call until then.
    pub async fn reseat(&self, record: &Reseat, deadline: Instant) -> Result<Option<String>, LogError> {
        let waits_for = self
            .ask(Request::Reseat(Box::new(record.clone())), deadline, |reply| {
                if let Reply::Taken(outcome) = reply { Some(outcome.err()) } else { None }
            })
            .await?;
        if waits_for.is_some() {
            return Ok(waits_for);
        }
        // The earlier keys are retired next, so the leader's word isn't enough.
        self.ask(Request::Heads, deadline, |reply| {
            (self.signed_head(reply)?.cosignatures.roster() == record.roster).then_some(None)
        })
        .await
    }

    /// The leader's latest checkpoint, verified. Its signers show which roster holds the log.
    pub async fn checkpoint(&self, deadline: Instant) -> Result<Signed, LogError> {
        self.ready(deadline).await?;
        self.ask(Request::Heads, deadline, |reply| self.signed_head(reply)).await
    }

    fn signed_head(&self, reply: Reply) -> Option<Signed> {
        let Reply::Heads(_, Some(signed)) = reply else { return None };
        let is_genuine =
            signed.checkpoint.verify(&self.0.tracker.epochs.root(), &signed.cosignatures).is_ok();
        (is_genuine && self.0.tracker.epochs.signs_now(&signed.checkpoint, &signed.cosignatures))
            .then_some(signed)
    }
}
