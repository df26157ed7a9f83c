//! Raft's log on disk: every change as a record, in numbered files. The oldest file goes once its batches are purged.
//!
//! A crash can tear only the last write, though in any order. Each write begins with a [`Record::opening`], so a bad
//! record with an opening behind it had been synced, and is damaged.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_log_client::platform::sized;
use blindnotary_net::disk;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    raft::{
        format,
        types::{LogId, RaftEntry, Vote},
    },
    store::{
        discard::{Doomed, discard},
        files::{self, damaged, unreadable},
        unrefused::Unrefused,
    },
};

/// A file that has reached this size takes no more.
fn file_bytes() -> u64 {
    sized(8 << 20, 4 << 10)
}

/// What is not a batch.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct State {
    #[serde(with = "format")]
    pub vote: Option<Vote>,
    #[serde(with = "format")]
    pub purged: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    State(State),
    Batch(#[serde(with = "format")] RaftEntry),
    /// Removes the batches from this index on.
    Truncate(u64),
}

impl Record {
    /// Begins the write at `offset` of a file. It removes nothing, so earlier releases read past it.
    fn opening(offset: u64) -> Self {
        Self::Truncate(u64::MAX - offset)
    }

    fn opens_write_at(&self, place: &Range<u64>) -> bool {
        matches!(self, Self::Truncate(from) if *from == u64::MAX - place.start)
    }
}

/// What follows the last of the records that count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Whole,
    /// Bytes that a crash may have left of one write.
    Torn,
    /// A bad record that had been synced.
    Damaged,
}

/// All that can be read of a journal, however damaged it is.
#[derive(Default)]
pub struct Salvaged {
    /// By index. There may be gaps.
    pub batches: BTreeMap<u64, RaftEntry>,
    /// The bytes between the sound records.
    pub scraps: Vec<u8>,
    /// The batches among those bytes that have kept their form, and fail only their checksums.
    pub unsound: Vec<RaftEntry>,
    /// The batches of which the log is known to have refused no entry.
    pub unrefused: Option<Unrefused>,
}

impl Salvaged {
    pub fn read(folder: &Path) -> io::Result<Self> {
        let mut all = Self::default();
        // The caller has been told of the damage by the journal's refusal to open.
        let known = &mut Default::default();
        for number in files::unless_damaged(numbers(folder), known)?.unwrap_or_default() {
            let bytes = files::unless_damaged(files::read(&path(folder, number)), known)?.unwrap_or_default();
            let mut end = 0;
            for (place, record) in files::sound_records(&bytes, 0) {
                all.add_scraps(&bytes[end..place.start as usize]);
                end = place.end as usize;
                match record {
                    Record::State(_) => {}
                    Record::Batch(batch) => {
                        // The record that removed its rivals may be among the scraps.
                        all.batches.split_off(&batch.log_id.index);
                        all.batches.insert(batch.log_id.index, batch);
                    }
                    Record::Truncate(from) => drop(all.batches.split_off(&from)),
                }
            }
            all.add_scraps(&bytes[end..]);
        }
        Ok(all)
    }

    fn add_scraps(&mut self, bytes: &[u8]) {
        self.scraps.extend(bytes);
        for record in files::unchecked_records(bytes).unwrap_or_default() {
            if let Record::Batch(batch) = record {
                self.unsound.push(batch);
            }
        }
    }
}

/// A file that is open for reading. It stays readable while a purge removes it.
struct Source {
    path: PathBuf,
    file: Mutex<File>,
}

/// Where a batch is.
#[derive(Clone)]
pub(super) struct Place {
    pub log_id: LogId,
    /// How many of the log's entries it has.
    pub entries: usize,
    source: Arc<Source>,
    bytes: Range<u64>,
}

pub(super) fn entry_count(batch: &RaftEntry) -> usize {
    if let EntryPayload::Normal(batch) = &batch.payload { batch.entry_count() } else { 0 }
}

impl Place {
    pub fn read(&self) -> io::Result<RaftEntry> {
        let Source { path, file } = &*self.source;
        let mut bytes = vec![0; (self.bytes.end - self.bytes.start) as usize];
        let mut file = file.lock();
        file.seek(SeekFrom::Start(self.bytes.start))?;
        file.read_exact(&mut bytes).map_err(|error| unreadable(path, error))?;
        match files::records(&bytes).next() {
            Some((_, Record::Batch(batch))) if batch.log_id == self.log_id => Ok(batch),
            _ => Err(damaged(format_args!("{} has lost batch {}", path.display(), self.log_id.index))),
        }
    }
}

/// One of the files.
struct Part {
    number: u64,
    source: Arc<Source>,
    /// Where its last whole record ends.
    end: u64,
    /// The index after the highest that it has ever held.
    next_index: u64,
}

impl Part {
    fn open(folder: &Path, number: u64) -> io::Result<Self> {
        let path = path(folder, number);
        let file = Mutex::new(File::open(&path).map_err(|error| unreadable(&path, error))?);
        Ok(Self { number, source: Arc::new(Source { path, file }), end: 0, next_index: 0 })
    }

    fn place(&mut self, batch: &RaftEntry, bytes: Range<u64>) -> Place {
        self.next_index = self.next_index.max(batch.log_id.index + 1);
        Place { log_id: batch.log_id, entries: entry_count(batch), source: self.source.clone(), bytes }
    }
}

fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}"))
}

fn numbers(folder: &Path) -> io::Result<Vec<u64>> {
    Ok(files::names(folder)?.iter().filter_map(|name| name.parse().ok()).collect())
}

fn create_file(folder: &Path, number: u64) -> io::Result<File> {
    let file = File::create_new(path(folder, number))?;
    file.sync_all()?;
    disk::sync_folder(folder)?;
    Ok(file)
}

pub(super) struct Journal {
    folder: PathBuf,
    older: VecDeque<Part>,
    last: Part,
    /// The last file, open for writing.
    file: File,
    /// What the records so far come to.
    pub state: State,
    pub end: End,
}

impl Journal {
    pub fn create(folder: &Path) -> io::Result<()> {
        fs::create_dir(folder)?;
        create_file(folder, 0)?;
        disk::sync_folder(disk::parent(folder))
    }

    /// Gives the place of every batch too. Only the last file may have a bad record.
    pub fn open(folder: &Path) -> io::Result<(Self, BTreeMap<u64, Place>)> {
        let numbers = numbers(folder)?;
        let (first, last) = (numbers.first().map_or(0, |n| *n), numbers.last().map_or(0, |n| *n));
        let mut state = State::default();
        let mut places = BTreeMap::new();
        let (mut end, mut has_openings) = (End::Whole, false);
        let mut replay = |number| {
            let mut part = Part::open(folder, number)?;
            // The end of the last file is about to be vouched for.
            let bytes = (if number == last { files::read_durable } else { files::read })(&part.source.path)?;
            for (place, record) in files::records::<Record>(&bytes) {
                part.end = place.end;
                has_openings |= record.opens_write_at(&place);
                match record {
                    Record::State(next) => state = next,
                    Record::Batch(batch) => {
                        drop(places.insert(batch.log_id.index, part.place(&batch, place)))
                    }
                    Record::Truncate(from) => drop(places.split_off(&from)),
                }
            }
            if part.end < bytes.len() as u64 {
                files::check_sum(&part.source.path, number == last)?;
                // Earlier releases wrote no openings and didn't sync the mark, so any of their records may be of a later write.
                let is_old = !has_openings && (part.end > 0 || first < last);
                let mut behind = files::sound_records::<Record>(&bytes, part.end as usize);
                let was_synced = behind.any(|(place, record)| is_old || record.opens_write_at(&place));
                end = if was_synced { End::Damaged } else { End::Torn };
            }
            io::Result::Ok(part)
        };
        let older = (first..last).map(&mut replay).collect::<io::Result<_>>()?;
        let last = replay(last)?;
        let file = files::open_to_write(&last.source.path)?;
        disk::sync_folder(folder)?;
        let places = places.split_off(&state.purged.next_index());
        Ok((Self { folder: folder.into(), older, last, file, state, end }, places))
    }

    /// Writes and syncs `records`, and gives the places of the batches among them.
    ///
    /// After a crash, a prefix of them counts.
    pub fn append(&mut self, records: &[Record]) -> io::Result<Vec<Place>> {
        if self.end != End::Whole {
            discard(&self.last.source.path, Doomed::End(self.last.end))?;
            self.end = End::Whole;
        }
        if self.last.end >= file_bytes() {
            self.file = create_file(&self.folder, self.last.number + 1)?;
            let next = Part::open(&self.folder, self.last.number + 1)?;
            self.older.push_back(std::mem::replace(&mut self.last, next));
        }
        let mut bytes =
            if records.is_empty() { Vec::new() } else { files::record(&Record::opening(self.last.end)) };
        let mut places = Vec::new();
        for record in records {
            let start = self.last.end + bytes.len() as u64;
            bytes.extend(files::record(record));
            if let Record::Batch(batch) = record {
                places.push(self.last.place(batch, start..self.last.end + bytes.len() as u64));
            }
        }
        files::append(&mut self.file, self.last.end, &bytes)?;
        self.last.end += bytes.len() as u64;
        Ok(places)
    }

    /// Takes out the oldest files, whose batches are all purged. The last file must hold the current [`State`].
    pub fn take_purged(&mut self) -> Vec<PathBuf> {
        let purged = self.state.purged.next_index();
        let parts = std::iter::from_fn(|| self.older.pop_front_if(|part| part.next_index <= purged));
        parts.map(|part| part.source.path.clone()).collect()
    }

    /// Each file, with the length of its records.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        self.older.iter().chain([&self.last]).map(|part| (part.source.path.clone(), part.end)).collect()
    }
}
