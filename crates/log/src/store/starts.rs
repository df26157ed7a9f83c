//! The file `starts`: the latest [claim](crate::consensus::starts) to each Raft id.
//!
//! One that can't be read counts as empty. That makes an old disk of this one, and its recovery learns the claims anew.

use std::{fs, io, path::Path};

use super::files;
use crate::consensus::starts::Starts;

pub const STARTS: &str = "starts";

pub(crate) fn read(folder: &Path) -> Starts {
    let bytes = fs::read(folder.join(STARTS)).unwrap_or_default();
    let starts = files::records(&bytes).next().map(|(_, starts)| starts);
    if starts.is_none() && folder.join(STARTS).exists() {
        tracing::error!(file = %folder.join(STARTS).display(), "a file is damaged; the other replicas know what it held");
    }
    starts.unwrap_or_default()
}

/// A crash leaves the old claims or the new.
pub(crate) fn write(folder: &Path, starts: &Starts) -> io::Result<()> {
    files::replace(&folder.join(STARTS), &files::record(starts))
}
