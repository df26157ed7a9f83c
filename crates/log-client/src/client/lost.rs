//! The client's calls about entries that the log has lost, or has taken back.

use blindnotary_trust::{Entry, Receipt, Recovered, SessionId};
use tokio::time::Instant;

use super::LogClient;
use crate::{
    error::LogError,
    protocol::{
        lost::{LostInterval, LostReply, LostRequest},
        message::{Reply, Request},
    },
    rules::Subject,
};

impl LogClient {
    /// Lets this many more calls be under way at once, for a caller that paces itself.
    pub fn widen(&self, calls: usize) {
        self.0.window.add_permits(calls);
    }

    /// The times in which the log may have lost entries, oldest first, on the leader's word.
    pub async fn lost_intervals(&self, deadline: Instant) -> Result<Vec<LostInterval>, LogError> {
        self.ask(Request::Lost(LostRequest::Intervals), deadline, |reply| {
            if let Reply::Lost(LostReply::Intervals(intervals)) = reply { Some(intervals) } else { None }
        })
        .await
    }

    /// A session's attestation or else its commitment, be it recovered or not, with a new, verified receipt.
    pub async fn find(
        &self,
        session: SessionId,
        is_attestation: bool,
        deadline: Instant,
    ) -> Result<Option<(Entry, Receipt)>, LogError> {
        let fits = |entry: &Entry| Subject::of(entry).session_key() == Some((session, is_attestation));
        let request = Request::Lost(LostRequest::Find { session, is_attestation });
        self.ask(request, deadline, |reply| self.logged(reply, fits)).await
    }

    /// Logs a lost entry again, unless the log has it. Returns it as the log holds it, with a verified receipt.
    pub async fn recover(
        &self,
        recovered: &Recovered,
        deadline: Instant,
    ) -> Result<(Entry, Receipt), LogError> {
        let original = recovered.lost.original();
        let request = Request::Lost(LostRequest::Recover(Box::new(recovered.clone())));
        self.ask(request, deadline, |reply| self.logged(reply, |entry| *entry.original() == original)?).await
    }

    /// The entry in a reply, unless it is invalid or not one that `fits`.
    fn logged(&self, reply: Reply, fits: impl Fn(&Entry) -> bool) -> Option<Option<(Entry, Receipt)>> {
        let Reply::Lost(LostReply::Logged(found)) = reply else { return None };
        let found = found.map(|found| *found);
        found
            .as_ref()
            .is_none_or(|(entry, receipt)| fits(entry) && self.covers(receipt, entry))
            .then_some(found)
    }
}
