//! The file `superseded`: a later history that this replica has heard of, which has given up the folder's own.

use std::{io, path::Path};

use blindnotary_net::disk::{self, Existing};

use super::files::{self, damaged};
use crate::consensus::lineage::Lineage;

pub(super) const SUPERSEDED: &str = "superseded";

pub(super) fn read(folder: &Path) -> io::Result<Option<Lineage>> {
    let path = folder.join(SUPERSEDED);
    if !path.try_exists()? {
        return Ok(None);
    }
    let later = files::records(&files::read(&path)?).next().map(|(_, later)| Some(later));
    later.ok_or_else(|| damaged(format_args!("{} doesn't fit its checksum", path.display())))
}

/// A crash leaves the whole file or none.
pub(crate) fn write(folder: &Path, later: &Lineage) -> io::Result<()> {
    disk::write(&folder.join(SUPERSEDED), &files::record(later), 0o644, Existing::Replace)
}
