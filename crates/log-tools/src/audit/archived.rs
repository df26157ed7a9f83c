//! An archive as the source of an audit's entries, which spares the replicas that reading.

use std::collections::BTreeSet;

use blindnotary_log_client::LogError;
use blindnotary_trust::{Checkpoint, Entry};

use super::{AuditError, mirror::Fetch, reading::Feed, sources::Sources};
use crate::{Archive, ArchiveError};

/// The entries of an archive, for which the replicas vouch by their hashes.
pub(super) struct Archived<'a> {
    archive: &'a Archive,
    size: u64,
    sources: &'a Sources<'a>,
}

fn failed(error: ArchiveError) -> AuditError {
    match error {
        ArchiveError::Store(_) => LogError::Unavailable(format!("the archive: {error}")).into(),
        _ => AuditError::State(format!("the archive: {error}")),
    }
}

impl<'a> Archived<'a> {
    /// Fails unless the archive holds the history that `sources` have now.
    pub async fn open(archive: &'a Archive, sources: &'a Sources<'a>) -> Result<Self, AuditError> {
        let (cosigned, _) = sources.quorum()?;
        let origin = sources.latest_signed().map(|signed| signed.cosignatures.origin);
        let latest =
            archive.latest().await.map_err(failed)?.filter(|it| Some(it.cosignatures.origin) == origin);
        let why = "the archive holds nothing under the log's present origin";
        let size = latest.ok_or_else(|| AuditError::State(why.into()))?.checkpoint.size.min(cosigned.size);
        Ok(Self { archive, size, sources })
    }
}

impl Fetch for Archived<'_> {
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        self.archive.entries(from, end).await.map_err(failed)
    }
}

impl Feed for Archived<'_> {
    /// One of its segments.
    const STEP: u64 = 1 << 16;

    fn stops(&self) -> BTreeSet<u64> {
        [self.size].into()
    }

    async fn vouches(&self, tree: Checkpoint, is_wanted: bool) -> Result<bool, AuditError> {
        self.sources.vouches(tree, is_wanted).await
    }
}
