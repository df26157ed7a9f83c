//! Audits what is new, again and again, and hands each checkpoint that passes to the submitter.

use std::{convert::Infallible, time::Duration};

use blindnotary_log_client::Signed;
use blindnotary_trust::Origin;
use tokio::time::sleep;

use super::{
    Board, PAUSE,
    findings::{Findings, Kind},
    latest::Latest,
    submitter::Submitter,
};
use crate::{
    AuditError,
    audit::{
        mirror::{Mirror, Rewind},
        read_all,
        replicas::Replicas,
        sources::Sources,
    },
};

/// The pause after a violation. The next try judges every entry since the mirror was saved.
const AFTER_VIOLATION: Duration = Duration::from_secs(5);

pub(super) struct Auditor {
    mirror: Mirror,
    /// The tree that the mirror is of.
    origin: Origin,
    audited: Latest,
    submitter: Submitter,
}

impl Auditor {
    pub fn new(mirror: Mirror, audited: Latest, submitter: Submitter) -> Self {
        let origin = audited.current().map_or(Origin::Founded, |signed| signed.cosignatures.origin);
        Self { mirror, origin, audited, submitter }
    }

    pub async fn run(
        mut self,
        replicas: &Replicas,
        findings: &Findings,
        board: &Board,
    ) -> Result<Infallible, AuditError> {
        loop {
            let sources = Sources::open(replicas).await;
            match self.audit(&sources, board).await {
                Ok(()) => board.show_audit_passed(),
                Err(AuditError::Incomplete(error)) => tracing::debug!(%error, "the audit is incomplete"),
                Err(AuditError::Violation(why)) => {
                    findings.report(
                        Kind::Invalid,
                        &why,
                        self.audited.current().into_iter().chain(sources.latest_signed()),
                    )?;
                    // It may hold entries that one replica has made up.
                    self.mirror.rewind(Rewind::ToSaved).await?;
                    sleep(AFTER_VIOLATION).await;
                }
                Err(error @ AuditError::State(_)) => return Err(error),
            }
            sleep(PAUSE).await;
        }
    }

    async fn audit(&mut self, sources: &Sources<'_>, board: &Board) -> Result<(), AuditError> {
        let vouched = sources.vouched().await;
        if let Ok(signed) = vouched {
            self.follow(signed, sources).await?;
        }
        // Replicas that disagree vouch for nothing, and this says how they do.
        read_all(&mut self.mirror, sources, None, &mut |done, _| board.show_audited(done)).await?;
        board.show_audited(self.mirror.size());
        let signed = vouched?;
        if self.extends_audited(signed, sources).await? {
            self.audited.note(signed.clone()).await?;
            self.submitter.submit(signed, &self.mirror, sources).await;
        }
        Ok(())
    }

    /// At a new origin, goes back to a tree that the log still begins with. The sentry reports what was lost.
    async fn follow(&mut self, signed: &Signed, sources: &Sources<'_>) -> Result<(), AuditError> {
        if std::mem::replace(&mut self.origin, signed.cosignatures.origin) == self.origin {
            return Ok(());
        }
        for rewind in [Rewind::ToSaved, Rewind::ToStart] {
            if sources.seats_holding(self.mirror.checkpoint()).await < signed.cosignatures.len() {
                self.mirror.rewind(rewind).await?;
            }
        }
        tracing::info!(origin = signed.origin_line(), from = self.mirror.size(), "auditing another origin");
        Ok(())
    }

    /// Whether the monitor may sign `signed`. It never signs two trees of one origin that disagree, even across restarts.
    async fn extends_audited(&self, signed: &Signed, sources: &Sources<'_>) -> Result<bool, AuditError> {
        let (tree, origin) = (signed.checkpoint, signed.cosignatures.origin);
        let earlier = self.audited.of(origin).map(|earlier| earlier.checkpoint);
        // The replicas that have the latest checkpoint may have stopped answering.
        if tree.size > self.mirror.size() || earlier.is_some_and(|earlier| earlier.size > tree.size) {
            return Ok(false);
        }
        for claim in earlier.into_iter().chain([tree]) {
            if self.mirror.root_at(claim.size, sources).await? != claim.root {
                let why = format!("the first {} entries are not those that a quorum signed", claim.size);
                return Err(AuditError::Violation(why));
            }
        }
        let due = self.mirror.origin_at(tree.size, sources.epochs().latest(), sources).await?;
        if due != origin {
            let why = format!("the losses that the log notes don't give the origin {}", signed.origin_line());
            return Err(AuditError::Violation(why));
        }
        Ok(true)
    }
}
