//! The file `unrefused`: the latest run of batches of which the log refused no entry.
//!
//! A batch doesn't say which of its entries the log took, and once damage hides an earlier one, that can't be worked out
//! again. This file then vouches for the batches behind the damage. It only adds to what a recovery can take, so it is never
//! synced, and counts as absent if it can't be read or written.

use std::{
    fs::File,
    io::{self, Seek, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::files;
use crate::raft::{format, types::LogId};

pub const UNREFUSED: &str = "unrefused";

/// Committed batches, each of whose entries the log took or had already.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unrefused {
    /// The index of the first.
    first: u64,
    #[serde(with = "format")]
    pub last: LogId,
}

impl Unrefused {
    pub fn read(folder: &Path) -> Option<Self> {
        files::read_record(&folder.join(UNREFUSED)).ok()
    }

    pub fn contains(self, batch: LogId) -> bool {
        (self.first..=self.last.index).contains(&batch.index) && batch <= self.last
    }
}

/// Keeps a data folder's file up to date.
pub(super) struct UnrefusedFile {
    path: PathBuf,
    file: Option<File>,
    /// The index at which the present run began.
    first: u64,
    /// Where the file's run ended at the start. A start applies batches again, which must not shorten that run.
    found: Option<LogId>,
}

impl UnrefusedFile {
    /// `next` is the index of the next batch to be applied.
    pub fn new(folder: &Path, next: u64) -> Self {
        let found = Unrefused::read(folder).map(|run| run.last);
        Self { path: folder.join(UNREFUSED), file: None, first: next, found }
    }

    /// Notes that a batch with entries has been applied.
    pub fn note(&mut self, batch: LogId, has_refusal: bool) {
        if has_refusal {
            self.first = batch.index + 1;
        } else if Some(batch) > self.found {
            self.write(Unrefused { first: self.first, last: batch }).ok();
        }
    }

    /// Writes in place and within one sector, so a power cut leaves this run or an earlier one.
    fn write(&mut self, run: Unrefused) -> io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).open(&self.path);
        let file = self.file.take().map_or_else(open, Ok)?;
        let file = self.file.insert(file);
        file.rewind()?;
        file.write_all(&files::record(&run))
    }
}
