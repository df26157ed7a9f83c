//! What an audit or a monitor has found wrong. A finding stands until the operator moves its file away, whatever the log does next.

use std::{fs, path::PathBuf};

use blindnotary_log_client::Signed;
use blindnotary_net::disk;

use super::AuditError;

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// A quorum holds fewer entries than a quorum has signed.
    Rollback,
    /// A replica's tree doesn't begin with one that a quorum has signed.
    Fork,
    /// The audit fails.
    Invalid,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Rollback, Self::Fork, Self::Invalid];

    pub fn name(self) -> &'static str {
        match self {
            Self::Rollback => "rollback",
            Self::Fork => "fork",
            Self::Invalid => "invalid",
        }
    }
}

pub(crate) struct Findings {
    folder: PathBuf,
}

impl Findings {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder }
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
            disk::write_text(&path, &format!("{why}\n{notes}"))
                .map_err(|it| AuditError::State(it.to_string()))?;
        }
        Ok(())
    }

    /// A file that can't be examined may be one.
    pub fn stands(&self, kind: Kind) -> bool {
        self.path(kind).try_exists().unwrap_or(true)
    }

    /// The file of the first finding that stands, and what it says.
    pub fn first(&self) -> Option<(PathBuf, String)> {
        let path = self.path(Kind::ALL.into_iter().find(|kind| self.stands(*kind))?);
        let text =
            fs::read_to_string(&path).unwrap_or_else(|error| format!("a finding can't be read: {error}"));
        Some((path, text.lines().next().unwrap_or_default().into()))
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_cannot_be_searched_may_hold_a_finding_and_a_missing_one_holds_none() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("findings");
        let findings = Findings::new(folder.clone());
        assert_eq!(findings.first(), None);
        std::os::unix::fs::symlink(&folder, &folder).unwrap();
        assert!(findings.first().unwrap().1.contains("can't be read"));
    }
}
