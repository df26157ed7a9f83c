//! The file `seen`: the largest tree that this replica has lately seen committed.
//!
//! After a start, the ledger shows only what its snapshot covers. This tells which later batches were confirmed too. It
//! only adds to what a start can notice, so it is never synced, and counts as absent if it can't be read.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use blindnotary_trust::Digest;
use serde::{Deserialize, Serialize};

use super::files;
use crate::raft::{format, types::LogId};

pub const SEEN: &str = "seen";
/// Begins the record. Release 0.4.0 kept a list in this file, and takes this for an empty one.
const FORM: u8 = 0;

/// The first `size` entries of `epoch` were committed, and have the hash `root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub epoch: u32,
    pub size: u64,
    pub root: Digest,
    /// A committed batch after which the tree was this one.
    #[serde(with = "format")]
    pub applied: Option<LogId>,
}

pub fn read(folder: &Path) -> Option<Seen> {
    let bytes = fs::read(folder.join(SEEN)).ok()?;
    let (_, (form, seen)) = files::records::<(u8, Seen)>(&bytes).next()?;
    (form == FORM).then_some(seen)
}

/// Writes in place and within one sector, so a power cut leaves this tree or an earlier one.
pub(crate) fn write(folder: &Path, seen: Seen) -> io::Result<()> {
    let path = folder.join(SEEN);
    let file = File::options().write(true).create(true).truncate(false).open(&path);
    file.and_then(|mut file| file.write_all(&files::record(&(FORM, seen)))).map_err(files::at(&path))
}
