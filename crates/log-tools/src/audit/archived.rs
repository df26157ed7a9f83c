//! An archive as the source of an audit's entries, to spare the replicas that reading, or because none is left.

use std::{collections::BTreeSet, path::Path};

use blindnotary_log_client::{LogError, Signed};
use blindnotary_trust::{Checkpoint, Entry, RootKey};

use super::{
    Audit, AuditError,
    mirror::{Fetch, Mirror},
    reading::{Feed, catch_up},
    sources::Sources,
};
use crate::{Archive, ArchiveError};

/// The first entries of an archive.
pub(super) struct Archived<'a> {
    archive: &'a Archive,
    size: u64,
    voucher: Voucher<'a>,
}

/// Who says that the entries so far are a quorum's.
enum Voucher<'a> {
    Replicas(&'a Sources<'a>),
    /// The archive's own checkpoint. It covers every shorter tree too, if all of the entries are from the archive.
    Checkpoint {
        tree: Checkpoint,
        has_all: bool,
    },
}

/// Like [`audit_from`](super::audit_from), for the entries of `archive` alone. It asks no replica.
pub async fn audit_archive(
    state: &Path,
    archive: &Archive,
    root: RootKey,
    mut progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    let mut mirror = Mirror::open(state, root).await?;
    let latest = read_checkpoints(archive).await?;
    let tree = latest.ok_or_else(|| AuditError::State("the archive is empty".into()))?.checkpoint;
    let resumed_at = mirror.size();
    let feed = Archived {
        archive,
        size: tree.size,
        voucher: Voucher::Checkpoint { tree, has_all: resumed_at == 0 },
    };
    catch_up(&mut mirror, &feed, &mut progress).await?;
    if mirror.root_at(tree.size, &feed).await? != tree.root {
        let why =
            format!("the archive has another history than earlier audits checked, in {}", state.display());
        return Err(AuditError::Violation(why));
    }
    if resumed_at > tree.size {
        let why = format!("the archive has {} entries, and earlier audits checked {resumed_at}", tree.size);
        return Err(LogError::Unavailable(why).into());
    }
    mirror.save().await?;
    Ok(Audit { head: tree, cosigned: tree.size, resumed_at, kinds: mirror.kinds(), replicas: Vec::new() })
}

/// Reads all the archive's checkpoints, and gives its newest. A damaged archive fails, since its sound beginning would
/// pass for all of it.
pub(super) async fn read_checkpoints(archive: &Archive) -> Result<Option<Signed>, AuditError> {
    let (latest, seals) = futures::join!(archive.latest(), archive.read_last_seals());
    let latest = latest.and_then(|latest| seals.map(|()| latest)).map_err(failed)?;
    archive.check_whole().map_err(failed)?;
    Ok(latest)
}

fn failed(error: ArchiveError) -> AuditError {
    match error {
        ArchiveError::Store(_) => LogError::Unavailable(format!("the archive: {error}")).into(),
        _ => AuditError::State(format!("the archive: {error}")),
    }
}

impl<'a> Archived<'a> {
    /// Fails unless the archive holds the history that `sources` have now. It may have been a moment ahead of them.
    pub fn open(
        archive: &'a Archive,
        latest: Option<Signed>,
        sources: &'a Sources<'a>,
    ) -> Result<Self, AuditError> {
        let (cosigned, _) = sources.quorum()?;
        let origin = sources.latest_signed().map(|signed| signed.cosignatures.origin);
        let latest = latest.filter(|it| Some(it.cosignatures.origin) == origin);
        let why = "the archive holds nothing under the log's present origin";
        let size = latest.ok_or_else(|| AuditError::State(why.into()))?.checkpoint.size.min(cosigned.size);
        Ok(Self { archive, size, voucher: Voucher::Replicas(sources) })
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
        match self.voucher {
            Voucher::Replicas(sources) => sources.vouches(tree, is_wanted).await,
            Voucher::Checkpoint { tree: signed, has_all } => Ok(has_all || tree == signed),
        }
    }
}
