//! The file `lacked`: a checkpoint that a quorum has signed, and that the log was found to lack.
//!
//! It is evidence and no verdict: each start judges it anew. It counts as absent if it can't be read, since every
//! replica keeps one and shows it to the others.

use std::{fs, io, path::Path};

use blindnotary_log_client::protocol::status::Signed;

use super::files;

pub const LACKED: &str = "lacked";

pub(crate) fn read(folder: &Path) -> Option<Signed> {
    files::records(&fs::read(folder.join(LACKED)).ok()?).next().map(|(_, signed)| signed)
}

/// Durably keeps `signed`, or removes the file. A crash may undo the removal, which the next start then repeats.
pub(crate) fn write(folder: &Path, signed: Option<&Signed>) -> io::Result<()> {
    let path = folder.join(LACKED);
    match signed {
        Some(signed) => files::replace(&path, &files::record(signed)),
        None => files::remove(&path),
    }
}
