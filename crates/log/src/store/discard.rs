//! The one way in which batches and sealed entries leave the files that a replica runs on.
//!
//! Only what the ledger is known to hold is deleted. Anything else may be the last copy of an entry, and is moved aside.

use std::{fs, io, path::Path};

use blindnotary_net::disk;
use blindnotary_trust::Digest;
use xxhash_rust::xxh3::xxh3_64;

use super::files;

/// In a ledger's folder: segments that were copied ahead of its head and then dropped, until they are compared with the log.
pub const DROPPED: &str = "dropped";
/// In a data folder: the ends that were cut off its journal.
pub(super) const TORN: &str = "torn";

/// What a file holds that has to go.
pub(super) enum Doomed {
    /// All of it. The ledger has each of its entries, durably or in Raft's log. Those of a journal's batches that a leader
    /// replaced were [kept](super::overwritten) before it could.
    Held,
    /// The bytes of a journal's file from this offset on.
    End(u64),
    /// The sealed segment with this number and hash, which lies beyond the ledger's head.
    Segment(u64, Digest),
}

/// Takes `doomed` out of the file at `path`. A crash leaves it in its old place, its new one or both.
pub(super) fn discard(path: &Path, doomed: Doomed) -> io::Result<()> {
    let folder = disk::parent(path);
    let aside = |name: &str| {
        let aside = disk::parent(folder).join(name);
        disk::create_folder(&aside).map(|()| aside)
    };
    match doomed {
        Doomed::Held => files::remove(path)?,
        Doomed::Segment(number, root) => {
            let aside = aside(DROPPED)?;
            fs::rename(path, aside.join(dropped_name(number, &root)))?;
            disk::sync_folder(&aside)?;
        }
        Doomed::End(offset) => {
            let bytes = files::read(path)?;
            let end = bytes.get(offset as usize..).unwrap_or_default();
            files::replace(&aside(TORN)?.join(format!("{:016x}", xxh3_64(end))), end)?;
            let file = files::open_to_write(path)?;
            file.set_len(offset)?;
            return file.sync_data();
        }
    }
    disk::sync_folder(folder)
}

/// What a segment is called in [`DROPPED`]. The name has its hash, so that it can be compared without being read.
pub(super) fn dropped_name(number: u64, root: &Digest) -> String {
    let hash: String = root.iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{number:06}-{hash}")
}
