//! Raft's own log and vote.
//!
//! All writes are done in order, with one sync for whatever has queued up. Entries are readable from
//! memory at once, so a leader sends them to its followers while its own disk is still busy.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    path::Path,
    sync::Arc,
};

use fjall::{AbstractTree, Database, Keyspace, PersistMode};
use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    database::{self, MIB, blocking, damaged, failed, keyspace_options, verify_tables},
    mark::Mark,
};
use crate::{
    platform,
    raft::{
        format::{Format, Written, encode},
        types::{LogId, RaftEntry, Types, Vote},
    },
};

pub(super) const KEYSPACES: usize = 2;
const VOTE: &str = "vote";
const PURGED: &str = "purged";
/// A key below every index. It is never set, and is removed with each append, so that all tables overlap.
///
/// fjall holds up writers for five syncs when it adds a table, and at once for five more if it can move that table
/// down a level. Tables that overlap are merged instead, which lets writers through in between.
const ANCHOR: [u8; 1] = [0];
/// How many entries stay in memory once they are on the disk.
const CACHED: usize = 64;
/// The most log entries in one message to a follower, give or take a batch: about half a megabyte.
const MAX_SENT: usize = 4096;

fn decode<T: Format>(bytes: &[u8]) -> io::Result<T> {
    database::decode(bytes).map(|Written(value)| value)
}

fn get<T: Format>(keyspace: &Keyspace, key: &str) -> io::Result<Option<T>> {
    Ok(database::get(keyspace, key)?.map(|Written(value)| value))
}

enum Write {
    Vote(Vote),
    Append(Vec<RaftEntry>),
    /// Removes the entries after this one.
    Truncate(Option<LogId>),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

type Job = (Write, Box<dyn FnOnce(io::Result<()>) + Send>);

struct Shared {
    database: Database,
    entries: Keyspace,
    meta: Keyspace,
    memory: Mutex<Memory>,
    mark: Mutex<Option<Mark>>,
}

struct Memory {
    vote: Option<Vote>,
    purged: Option<LogId>,
    /// The newest entries, without gaps, including all that are not yet written.
    tail: BTreeMap<u64, RaftEntry>,
}

#[derive(Clone)]
pub(crate) struct RaftLog {
    shared: Arc<Shared>,
    writer: Arc<Writer>,
}

/// Dropping this finishes the queued writes, so that the folder is free afterwards.
struct Writer(Arc<Queue>);

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.drain();
        *self.0.target.lock() = Err(stopped().to_string());
    }
}

struct Queue {
    jobs: Mutex<Vec<Job>>,
    /// Held during a write. After a failed write or sync nothing is known about the disk, so this turns into the
    /// error, and every later job fails untried.
    target: Mutex<Result<Arc<Shared>, String>>,
}

impl Queue {
    fn drain(&self) {
        let mut target = self.target.lock();
        let (writes, callbacks): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.jobs.lock()).into_iter().unzip();
        if let Ok(shared) = &*target
            && !writes.is_empty()
            && let Err(error) = shared.write(&writes)
        {
            *target = Err(error.to_string());
        }
        for done in callbacks {
            done(target.as_ref().map(drop).map_err(|why| io::Error::other(why.clone())));
        }
    }
}

impl RaftLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let database = database::open(path, 4 * MIB)?;
        let entries = database.keyspace("entries", keyspace_options).map_err(failed)?;
        let meta = database.keyspace("meta", keyspace_options).map_err(failed)?;
        // The first table is always moved, so let that be now.
        if entries.tree.table_count() == 0 {
            entries.remove(ANCHOR).map_err(failed)?;
            entries.rotate_memtable().map_err(failed)?;
        }
        // What a killed process wrote may still be in the page cache only, and is about to be vouched for.
        database.persist(PersistMode::SyncAll).map_err(failed)?;
        let memory = Memory { vote: get(&meta, VOTE)?, purged: get(&meta, PURGED)?, tail: BTreeMap::new() };
        let shared =
            Arc::new(Shared { database, entries, meta, memory: Mutex::new(memory), mark: Mutex::default() });
        let queue = Queue { jobs: Mutex::default(), target: Mutex::new(Ok(shared.clone())) };
        Ok(Self { shared, writer: Arc::new(Writer(Arc::new(queue))) })
    }

    /// Writes the first entry of a new log.
    pub fn found(&self, entry: RaftEntry) -> io::Result<()> {
        self.shared.write(&[Write::Append(vec![entry])])
    }

    /// The id of the last entry, purged or not.
    pub fn last(&self) -> io::Result<Option<LogId>> {
        let memory = self.shared.memory.lock();
        if let Some((_, entry)) = memory.tail.last_key_value() {
            return Ok(Some(entry.log_id));
        }
        // The rows of a purge may not be gone yet.
        match self.shared.entries.range(memory.purged.next_index().to_be_bytes()..).next_back() {
            Some(row) => Ok(Some(decode::<RaftEntry>(&row.value().map_err(failed)?)?.log_id)),
            None => Ok(memory.purged),
        }
    }

    /// Checks that the log has every entry after the ledger's snapshot, which covers up to `applied`.
    pub fn verify(&self, applied: Option<LogId>) -> io::Result<()> {
        self.verify_tables(&mut || true)?;
        let first = self.shared.memory.lock().purged.next_index();
        if first > applied.next_index() {
            return Err(damaged("the ledger has lost entries that Raft's log no longer holds"));
        }
        for (next, row) in (first..).zip(self.shared.entries.range(first.to_be_bytes()..)) {
            if decode::<RaftEntry>(&row.value().map_err(failed)?)?.log_id.index != next {
                return Err(damaged(format_args!("Raft's log lacks batch {next}")));
            }
        }
        Ok(())
    }

    pub fn verify_tables(&self, go_on: &mut impl FnMut() -> bool) -> io::Result<()> {
        [&self.shared.entries, &self.shared.meta]
            .into_iter()
            .try_for_each(|keyspace| verify_tables(keyspace, go_on))
    }

    /// Checks that the log reaches `mark`, and from now on keeps that up to date.
    pub(super) fn keep(&self, mark: Mark) -> io::Result<()> {
        let last = self.last()?;
        if last < mark.last() {
            return Err(damaged(format_args!(
                "this replica had confirmed {} batches of entries, and only {} are left",
                mark.last().next_index(),
                last.next_index()
            )));
        }
        *self.shared.mark.lock() = Some(mark);
        Ok(())
    }

    /// The batches in `range`, up to the one that brings their entries to `limit`.
    async fn read(&self, range: Range<u64>, limit: usize) -> io::Result<Vec<RaftEntry>> {
        let (recent, on_disk) = {
            let Memory { tail, purged, .. } = &*self.shared.memory.lock();
            let recent: Vec<_> = tail.range(range.clone()).map(|(_, entry)| Ok(entry.clone())).collect();
            // The rows of a purge may not be gone yet.
            let start = range.start.max(purged.next_index());
            (recent, start..tail.first_key_value().map_or(range.end, |(&first, _)| first.min(range.end)))
        };
        if on_disk.is_empty() {
            return take(recent.into_iter(), limit);
        }
        let entries = self.shared.entries.clone();
        blocking(move || {
            let rows = entries.range(on_disk.start.to_be_bytes()..on_disk.end.to_be_bytes());
            take(rows.map(|row| decode(&row.value().map_err(failed)?)).chain(recent), limit)
        })
        .await
    }

    fn submit(&self, write: Write, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        let queue = &self.writer.0;
        let mut jobs = queue.jobs.lock();
        jobs.push((write, Box::new(done)));
        // Otherwise a drain has been started already, and has yet to take the jobs.
        if jobs.len() == 1 {
            let queue = queue.clone();
            platform::background(move || queue.drain());
        }
    }

    async fn write(&self, write: Write) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.submit(write, |result| drop(done.send(result)));
        result.await.map_err(|_| stopped())?
    }
}

fn take(batches: impl Iterator<Item = io::Result<RaftEntry>>, limit: usize) -> io::Result<Vec<RaftEntry>> {
    let mut count = 0;
    let fits = |batch: &io::Result<RaftEntry>| {
        let room = count < limit;
        if let Ok(RaftEntry { payload: EntryPayload::Normal(batch), .. }) = batch {
            count += batch.entry_count();
        }
        room
    };
    batches.take_while(fits).collect()
}

fn stopped() -> io::Error {
    io::Error::other("Raft's log is closed")
}

impl Shared {
    /// A crash leaves a prefix of the writes, each whole or absent. Nobody has been told of any of them.
    fn write(&self, writes: &[Write]) -> io::Result<()> {
        let mut mark = self.mark.lock();
        let mut written = None;
        for write in writes {
            let mut batch = self.database.batch();
            match write {
                Write::Vote(vote) => batch.insert(&self.meta, VOTE, encode(vote)),
                Write::Append(entries) => {
                    batch.remove(&self.entries, ANCHOR);
                    for entry in entries {
                        written = Some(entry.log_id);
                        batch.insert(&self.entries, entry.log_id.index.to_be_bytes(), encode(entry));
                    }
                }
                Write::Truncate(last) => {
                    written = written.min(*last);
                    mark.iter_mut().try_for_each(|mark| mark.lower(*last))?;
                    for row in self.entries.range(last.next_index().to_be_bytes()..) {
                        batch.remove(&self.entries, row.key().map_err(failed)?);
                    }
                }
                Write::Purge(upto) => {
                    // A snapshot may take the place of a whole log whose last entry was of a later term.
                    written = written.filter(|last| last.index > upto.index);
                    if let Some(mark) = mark.as_mut().filter(|mark| mark.last().index() <= Some(upto.index)) {
                        mark.lower(Some(*upto))?;
                    }
                    let from = get::<LogId>(&self.meta, PURGED)?.next_index().min(upto.index);
                    for row in self.entries.range(from.to_be_bytes()..=upto.index.to_be_bytes()) {
                        batch.remove(&self.entries, row.key().map_err(failed)?);
                    }
                    batch.insert(&self.meta, PURGED, encode(upto));
                }
            }
            batch.commit().map_err(failed)?;
        }
        self.database.persist(PersistMode::SyncData).map_err(failed)?;
        let Some(written) = written else { return Ok(()) };
        mark.iter_mut().try_for_each(|mark| mark.raise(written))?;
        let tail = &mut self.memory.lock().tail;
        while tail.len() > CACHED && tail.first_key_value().is_some_and(|(&index, _)| index <= written.index)
        {
            tail.pop_first();
        }
        Ok(())
    }
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&end) => end.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end.max(start), usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<RaftEntry>> {
        self.read(start..end.max(start), MAX_SENT).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.shared.memory.lock().vote)
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.last()?;
        Ok(LogState { last_purged_log_id: self.shared.memory.lock().purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(Write::Vote(*vote)).await?;
        self.shared.memory.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        self.shared
            .memory
            .lock()
            .tail
            .extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        self.submit(Write::Append(entries), |result| callback.io_completed(result));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Write::Truncate(last)).await?;
        self.shared.memory.lock().tail.split_off(&last.next_index());
        Ok(())
    }

    /// Doesn't wait for the disk: a purge that a crash undoes is simply done again, and a failure fails the next write.
    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        let mut memory = self.shared.memory.lock();
        memory.purged = Some(upto);
        memory.tail = memory.tail.split_off(&(upto.index + 1));
        self.submit(Write::Purge(upto), drop);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use fjall::compaction::Leveled;

    use super::*;
    use crate::raft::types::RaftId;

    /// Does at once what fjall does with a full memtable.
    fn flush(entries: &Keyspace) {
        entries.rotate_memtable_and_wait().unwrap();
        while entries.tree.sealed_memtable_count() > 0 {
            std::thread::yield_now();
        }
        entries.tree.compact(Arc::new(Leveled::default()), 0).unwrap();
    }

    #[test]
    fn a_flush_holds_up_writers_for_one_manifest_and_not_two() {
        let dir = tempfile::tempdir().unwrap();
        let log = RaftLog::open(dir.path()).unwrap();
        let entries = &log.shared.entries;
        flush(entries);
        for index in 0..3 {
            let log_id = LogId::new(Vote::new(1, RaftId::NOBODY).leader_id, index);
            log.found(RaftEntry { log_id, payload: EntryPayload::Blank }).unwrap();
            let manifest = entries.tree.current_version().id();
            flush(entries);
            assert_eq!(entries.tree.current_version().id(), manifest + 1);
            assert_eq!(log.last().unwrap(), Some(log_id));
        }
    }
}
