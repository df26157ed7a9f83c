//! Audits what is new, again and again, and hands each checkpoint that passes to the submitter.

use std::{convert::Infallible, time::Duration};

use blindnotary_log_client::Signed;
use blindnotary_trust::Origin;
use tokio::time::sleep;

use super::{PAUSE, Watch, submitter::Submitter};
use crate::{
    AuditError,
    audit::{
        findings::Kind,
        latest::Latest,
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
    /// The origin that the mirror has been held against.
    origin: Option<Origin>,
    audited: Latest,
    submitter: Submitter,
}

impl Auditor {
    pub fn new(mirror: Mirror, audited: Latest, submitter: Submitter) -> Self {
        Self { mirror, origin: None, audited, submitter }
    }

    pub async fn run(mut self, replicas: &Replicas, watch: &Watch) -> Result<Infallible, AuditError> {
        let Watch { evidence, board, .. } = watch;
        loop {
            let sources = Sources::open(replicas).await;
            match self.audit(&sources, watch).await {
                Ok(()) => board.show_audit_passed(),
                Err(AuditError::Incomplete(error)) => tracing::debug!(%error, "the audit is incomplete"),
                Err(AuditError::Violation(why)) => {
                    let notes = self.audited.current().into_iter().chain(sources.latest_signed());
                    evidence.findings.report(Kind::Invalid, &why, notes)?;
                    watch.show_findings();
                    board.show_halt(true);
                    // It may hold entries that one replica has made up.
                    self.mirror.rewind(Rewind::ToSaved).await?;
                    sleep(AFTER_VIOLATION).await;
                }
                Err(error @ AuditError::State(_)) => return Err(error),
            }
            sleep(PAUSE).await;
        }
    }

    async fn audit(&mut self, sources: &Sources<'_>, watch: &Watch) -> Result<(), AuditError> {
        let (board, vouched) = (&watch.board, sources.vouched().await);
        if let Ok(signed) = vouched
            && self.origin != Some(signed.cosignatures.origin)
        {
            watch.evidence.follow(&mut self.mirror, signed, sources).await?;
            self.origin = Some(signed.cosignatures.origin);
            tracing::info!(origin = signed.origin_line(), from = self.mirror.size(), "auditing");
        }
        // Replicas that disagree vouch for nothing, and this says how they do.
        read_all(&mut self.mirror, sources, None, &mut |done, _| board.show_audited(done)).await?;
        board.show_audited(self.mirror.size());
        let signed = vouched?;
        let extends_audited = self.extends_audited(signed, sources).await?;
        let is_in_order = watch.hold(sources).await?.is_in_order;
        board.show_halt(!is_in_order && watch.evidence.findings.first().is_some());
        if extends_audited && is_in_order {
            self.audited.note(signed.clone()).await?;
            self.submitter.submit(signed, &self.mirror, sources).await;
        }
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
