//! The operator's side of a change of seats.

use blindnotary_trust::Reseat;
use tokio::time::Instant;

use super::LogClient;
use crate::{
    error::LogError,
    protocol::message::{Reply, Request},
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
        let epochs = &self.0.tracker.epochs;
        self.ask(Request::Heads, deadline, |reply| {
            let Reply::Heads(_, Some(signed)) = reply else { return None };
            epochs.rosters().note(&signed.checkpoint, &signed.cosignatures);
            let is_genuine = signed.checkpoint.verify(&epochs.root(), &signed.cosignatures).is_ok();
            (is_genuine && signed.cosignatures.roster() == record.roster).then_some(None)
        })
        .await
    }
}
