//! Notices a rollback or a fork from the replicas' hashes alone, so also while the auditor is hours behind.

use std::convert::Infallible;

use blindnotary_log_client::Signed;
use tokio::time::sleep;

use super::{
    Board, PAUSE,
    findings::{Findings, Kind},
    latest::Latest,
};
use crate::{
    AuditError,
    audit::{replicas::Replicas, sources::Sources},
};

pub(super) struct Sentry {
    seen: Latest,
    /// Whether a quorum vouched for a checkpoint at the last look.
    was_reached: bool,
}

impl Sentry {
    pub fn new(seen: Latest) -> Self {
        Self { seen, was_reached: true }
    }

    pub async fn run(
        mut self,
        replicas: &Replicas,
        findings: &Findings,
        board: &Board,
    ) -> Result<Infallible, AuditError> {
        loop {
            self.look(replicas, findings, board).await?;
            findings.show();
            sleep(PAUSE).await;
        }
    }

    async fn look(
        &mut self,
        replicas: &Replicas,
        findings: &Findings,
        board: &Board,
    ) -> Result<(), AuditError> {
        // The archive may have a later checkpoint, as when the log went back while the monitor was down.
        let seen = self.seen.current();
        let archived = board.archived().filter(|archived| seen.is_some_and(|seen| extends(archived, seen)));
        let sources = &Sources::open(replicas).await;
        let (of_seen, of_archived, vouched) = futures::join!(
            departure(seen, sources),
            departure(archived.as_ref(), sources),
            sources.vouched()
        );
        let departure = of_seen.or(of_archived);
        if let Some((kind, why)) = &departure {
            findings.report(
                *kind,
                why,
                [seen, archived.as_ref(), sources.latest_signed()].into_iter().flatten(),
            )?;
        }
        let was_reached = std::mem::replace(&mut self.was_reached, vouched.is_ok());
        let next = match vouched {
            Ok(next) => next,
            Err(error) => {
                was_reached.then(|| tracing::warn!(%error, "no quorum vouches for a checkpoint"));
                return Ok(());
            }
        };
        // A loss begins a new origin. Whatever it lacks has been reported, and from here on it must only grow.
        let is_new = self.seen.of(next.cosignatures.origin).is_none();
        if is_new || departure.is_none() && self.seen.current().is_some_and(|last| extends(next, last)) {
            self.seen.note(next.clone()).await?;
        }
        board.show_log(next);
        Ok(())
    }
}

/// Whether `next` is of the same origin as `last`, and no shorter.
fn extends(next: &Signed, last: &Signed) -> bool {
    last.cosignatures.origin == next.cosignatures.origin && last.checkpoint.size <= next.checkpoint.size
}

/// How the replicas depart from a checkpoint that was known before they were asked, if they do.
async fn departure(last: Option<&Signed>, sources: &Sources<'_>) -> Option<(Kind, String)> {
    let (last, size) = (last?, last?.checkpoint.size);
    if let Some(how) = sources.contradicting(last.checkpoint).await {
        return Some((Kind::Fork, format!("a quorum signed {size} entries, but {how}")));
    }
    let held = sources.shrunk_from(last)?;
    Some((Kind::Rollback, format!("a quorum signed {size} entries, and now a quorum holds {held} at most")))
}
