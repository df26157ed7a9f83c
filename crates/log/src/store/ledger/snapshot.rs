//! The files that say where the ledger stands after a restart.
//!
//! ```text
//! snapshot    the head, and a note from the ledger's owner
//! tail-N      the entries of segment N that are under that head. The head's hash is their checksum
//! ```

use std::{
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use blindnotary_net::disk;
use serde::{Deserialize, Serialize};

use super::Head;
use crate::store::{files, leaves::Leaves, segment::Segment};

const SNAPSHOT: &str = "snapshot";

#[derive(Serialize, Deserialize)]
pub(in crate::store) struct Snapshot {
    /// A segment has `2^height` entries.
    pub height: u8,
    pub head: Head,
    pub note: Vec<u8>,
}

impl Snapshot {
    pub fn read(folder: &Path) -> io::Result<Self> {
        files::read_record(&folder.join(SNAPSHOT))
    }
}

/// What is on the disk.
pub(super) struct SnapshotFiles {
    folder: PathBuf,
    /// The entries in the tail's file.
    tail: Range<u64>,
    tail_bytes: u64,
}

fn tail_name(segment: u64) -> String {
    format!("tail-{segment:06}")
}

/// The tails in a ledger's folder. A crash may have left more than one.
pub fn tails(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let names = files::names(folder)?.into_iter().filter(|name| name.starts_with("tail-"));
    Ok(names.map(|name| folder.join(name)).collect())
}

impl SnapshotFiles {
    /// Stands for a folder that has no snapshot yet.
    pub fn empty(folder: &Path) -> Self {
        Self { folder: folder.into(), tail: 0..0, tail_bytes: 0 }
    }

    /// The snapshot, and the segment that it ends in. The caller checks that against the head.
    pub fn open(folder: &Path) -> io::Result<(Self, Snapshot, Segment)> {
        let snapshot = Snapshot::read(folder)?;
        let size = snapshot.head.checkpoint.size;
        let mut open = Segment::new(size >> snapshot.height, snapshot.height);
        let stored = Leaves::parse(files::read(&folder.join(tail_name(open.number)))?);
        open.fill(stored.iter().take((size - open.start()) as usize))?;
        let tail_bytes = open.leaves.bytes().len() as u64;
        Ok((Self { folder: folder.into(), tail: open.start()..open.end(), tail_bytes }, snapshot, open))
    }

    /// Makes `snapshot` durable, once every full segment under it is. `read` gives leaves by their indexes.
    ///
    /// The tail only grows, or a new one is begun beside it, so a crash leaves this snapshot or the last with its tail.
    pub fn save(
        &mut self,
        snapshot: &Snapshot,
        read: impl FnOnce(Range<u64>) -> io::Result<Leaves>,
    ) -> io::Result<()> {
        let size = snapshot.head.checkpoint.size;
        let segment = size >> snapshot.height;
        let start = segment << snapshot.height;
        let path = self.folder.join(tail_name(segment));
        let is_new = start != self.tail.start || self.tail.is_empty();
        if is_new {
            File::create(&path)?.sync_all()?;
            disk::sync_folder(&self.folder)?;
            (self.tail, self.tail_bytes) = (start..start, 0);
        }
        if size > self.tail.end {
            let leaves = read(self.tail.end..size)?;
            files::append(&mut files::open_to_write(&path)?, self.tail_bytes, leaves.bytes())?;
            self.tail.end = size;
            self.tail_bytes += leaves.bytes().len() as u64;
        }
        files::replace(&self.folder.join(SNAPSHOT), &files::record(snapshot))?;
        if is_new {
            // A crash may also have left a later tail, or the draft of a snapshot.
            let is_left = |name: &String| name.starts_with(".tmp") || name.starts_with("tail-");
            for name in files::names(&self.folder)?.into_iter().filter(is_left) {
                if name != tail_name(segment) {
                    files::remove(&self.folder.join(name))?;
                }
            }
        }
        Ok(())
    }

    /// Checks that the snapshot is sound, and that the tail holds what `read` gives.
    pub fn verify(&self, height: u8, read: impl FnOnce(Range<u64>) -> io::Result<Leaves>) -> io::Result<()> {
        let path = self.folder.join(SNAPSHOT);
        files::check_sum(&path, files::records::<()>(&files::read(&path)?).next().is_some())?;
        let path = self.folder.join(tail_name(self.tail.start >> height));
        files::check_sum(&path, files::read(&path)?.starts_with(read(self.tail.clone())?.bytes()))
    }
}
