//! What the monitor has found wrong. A finding stands until the operator moves its file away, whatever the log does next.

use std::{path::PathBuf, sync::Arc};

use blindnotary_log_client::Signed;
use blindnotary_net::disk;

use super::{Board, unusable};
use crate::AuditError;

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// A quorum holds fewer entries than a quorum has signed.
    Rollback,
    /// A replica's tree doesn't begin with one that a quorum has signed.
    Fork,
    /// The audit fails.
    Invalid,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Rollback, Self::Fork, Self::Invalid];

    fn name(self) -> &'static str {
        match self {
            Self::Rollback => "rollback",
            Self::Fork => "fork",
            Self::Invalid => "invalid",
        }
    }
}

pub(super) struct Findings {
    folder: PathBuf,
    board: Arc<Board>,
}

impl Findings {
    pub fn new(folder: PathBuf, board: Arc<Board>) -> Self {
        let findings = Self { folder, board };
        findings.show();
        findings
    }

    fn path(&self, kind: Kind) -> PathBuf {
        self.folder.join(kind.name()).with_extension("txt")
    }

    /// Keeps and logs a finding, with checkpoints as evidence, unless one of its kind stands.
    pub fn report<'a>(
        &self,
        kind: Kind,
        why: &str,
        evidence: impl IntoIterator<Item = &'a Signed>,
    ) -> Result<(), AuditError> {
        let path = self.path(kind);
        if !path.exists() {
            tracing::error!(kind = kind.name(), why, file = %path.display(), "the log is not in order");
            let notes =
                String::from_iter(evidence.into_iter().map(|signed| format!("\n{}", signed.to_note())));
            disk::write_text(&path, &format!("{why}\n{notes}")).map_err(unusable)?;
            self.show();
        }
        Ok(())
    }

    /// Brings the metrics into line with the files.
    pub fn show(&self) {
        Kind::ALL.into_iter().for_each(|kind| self.board.show_finding(kind.name(), self.path(kind).exists()));
    }
}
