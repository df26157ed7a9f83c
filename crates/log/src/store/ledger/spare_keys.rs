//! The file `active-keys`: a second copy of the list that ends the snapshot's last sealed segment.
//!
//! A ledger can't open without that list, and only an open one can get a lost segment from another replica.

use std::io;

use blindnotary_trust::Checkpoint;

use crate::store::{active_keys::ActiveKeys, archive::Archive, files};

const NAME: &str = "active-keys";

/// The keys that are active after that many of the archive's segments, if the file has those.
pub(super) fn read(archive: &Archive, segments: u64) -> Option<ActiveKeys> {
    let (tree, active): (Checkpoint, ActiveKeys) = files::read_record(&archive.path.join(NAME)).ok()?;
    (Some(tree) == archive.checkpoint(segments)).then_some(active)
}

/// Has the file hold those keys, if they can be read. A crash leaves the old list or the new, and each names its tree.
pub(super) fn keep(archive: &Archive, segments: u64) -> io::Result<()> {
    if segments > 0
        && read(archive, segments).is_none()
        && let Some(list) = archive.checkpoint(segments).zip(archive.active_keys(segments).ok())
    {
        files::replace(&archive.path.join(NAME), &files::record(&list))?;
    }
    Ok(())
}
