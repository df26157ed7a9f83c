//! How far Raft's log has been confirmed, kept outside its journal.
//!
//! A damaged journal looks like one whose last write a crash cut off, and both are read up to the bad record.
//! The mark is raised after the log's sync, is itself synced before any acknowledgement, and is lowered before a
//! truncation. So a log that ends below it has lost entries, and nothing beyond it was acknowledged.

use std::{
    fs::File,
    io::{self, Seek, Write},
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

use super::files::{self, check_sum, decode};
use crate::raft::{
    format::{self, Written},
    types::LogId,
};

/// The room for the id, ahead of its checksum. The file is within one sector, so a power cut can't tear it.
const ROOM: usize = 32;

pub struct Mark {
    path: PathBuf,
    file: File,
    last: Option<LogId>,
}

impl Mark {
    pub fn create(path: &Path, last: Option<LogId>) -> io::Result<()> {
        files::replace(path, &encode(last))
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let bytes = files::read(path)?;
        let last = decode(&bytes).map_or(None, |Written(last)| last);
        check_sum(path, bytes == encode(last))?;
        Ok(Self { path: path.into(), file: files::open_to_write(path)?, last })
    }

    /// Checks that the file holds what was last written.
    pub fn verify(&self) -> io::Result<()> {
        check_sum(&self.path, files::read(&self.path)? == encode(self.last))
    }

    pub fn last(&self) -> Option<LogId> {
        self.last
    }

    /// Notes that the log is durable up to `last`.
    pub fn raise(&mut self, last: LogId) -> io::Result<()> {
        self.write(Some(last))
    }

    /// Makes sure that a log which ends at `last` will pass.
    pub fn lower(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(self.last.min(last))
    }

    fn write(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.last = last;
        self.file.rewind()?;
        self.file.write_all(&encode(last))?;
        self.file.sync_data()
    }
}

fn encode(last: Option<LogId>) -> Vec<u8> {
    let mut bytes = format::encode(&last);
    bytes.resize(ROOM, 0);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}
