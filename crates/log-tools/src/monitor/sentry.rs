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
            self.look(&Sources::open(replicas).await, findings, board).await?;
            findings.show();
            sleep(PAUSE).await;
        }
    }

    async fn look(
        &mut self,
        sources: &Sources<'_>,
        findings: &Findings,
        board: &Board,
    ) -> Result<(), AuditError> {
        let (departure, vouched) = futures::join!(self.departure(sources), sources.vouched());
        if let Some((kind, why)) = &departure {
            findings.report(*kind, why, self.seen.current().into_iter().chain(sources.latest_signed()))?;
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
        let extends = |last: &Signed| {
            last.cosignatures.origin == next.cosignatures.origin
                && last.checkpoint.size <= next.checkpoint.size
        };
        if is_new || departure.is_none() && self.seen.current().is_some_and(extends) {
            self.seen.note(next.clone()).await?;
        }
        board.show_log(next);
        Ok(())
    }

    /// How the replicas depart from the last checkpoint that was seen, if they do.
    async fn departure(&self, sources: &Sources<'_>) -> Option<(Kind, String)> {
        let last = self.seen.current()?;
        let size = last.checkpoint.size;
        if let Some(address) = sources.contradicting(last.checkpoint).await {
            return Some((
                Kind::Fork,
                format!("{address} gives another hash for the {size} entries that a quorum signed"),
            ));
        }
        let held = sources.shrunk_from(last)?;
        Some((
            Kind::Rollback,
            format!("a quorum signed {size} entries, and now a quorum holds {held} at most"),
        ))
    }
}
