//! Raft's own log and vote.
//!
//! One job at a time does all writes, in order, with one sync for whatever has queued up. A second sync then raises
//! the mark, while the next job writes. Batches are readable from memory at once, so a leader sends them to its
//! followers while its own disk is still busy.

mod journal;
mod pace;

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use blindnotary_log_client::platform::sized;
use openraft::{
    LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

pub use self::journal::Salvaged;
use self::journal::{End, Journal, Place, Record, State, entry_count};
pub(crate) use self::pace::Pace;
use super::{
    discard::{Doomed, discard},
    files::{self, damaged},
    jobs::Jobs,
    mark::Mark,
};
use crate::raft::types::{LogId, RaftEntry, Types, Vote};

/// The most log entries in one message to a follower, give or take a batch: about half a megabyte.
const MAX_SENT: usize = 4096;
/// With this many entries and batches waiting for the disk, Raft waits too.
const MAX_QUEUED: usize = 1 << 16;

/// How many batches stay in memory once they are on the disk.
fn cached() -> usize {
    sized(64, 4)
}

pub enum Write {
    Vote(Vote),
    Append(Vec<RaftEntry>),
    /// Removes the batches after this one.
    Truncate(Option<LogId>),
    /// Removes the batches up to and including this one.
    Purge(LogId),
}

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

struct Shared {
    jobs: Arc<Jobs>,
    queue: Mutex<Queue>,
    /// Files whose batches are purged, oldest first. Locked while they are removed.
    purged_files: Mutex<VecDeque<PathBuf>>,
    disk: Mutex<Disk>,
    /// Locked after `disk`, and before `unmarked`.
    mark: Mutex<Option<Mark>>,
    unmarked: Mutex<Unmarked>,
    /// After a failed write or sync nothing is known about the disk, so every later write fails untried.
    failure: OnceLock<String>,
    memory: Mutex<Memory>,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Queue {
    writes: Vec<(Write, Done)>,
    /// How many entries and batches those hold.
    weight: usize,
    is_draining: bool,
}

/// The writes that are in the journal, and that nobody may be told of until the mark has been raised.
#[derive(Default)]
struct Unmarked {
    /// Their last batch.
    last: Option<LogId>,
    /// The last batch of those before them, to which a job is about to raise the mark.
    marking: Option<LogId>,
    callbacks: Vec<Done>,
    is_marking: bool,
}

struct Disk {
    journal: Journal,
    /// Files that the journal has given up, on their way to `purged_files`.
    purged_files: Vec<PathBuf>,
}

struct Memory {
    state: State,
    /// The batches that are on the disk.
    places: BTreeMap<u64, Place>,
    /// The newest batches, without gaps, including all that are not yet written.
    tail: BTreeMap<u64, RaftEntry>,
}

#[derive(Clone)]
pub struct RaftLog(Arc<Shared>);

impl RaftLog {
    /// Makes a log in a new folder, and durably makes these writes to it.
    pub fn create(
        path: &Path,
        jobs: Arc<Jobs>,
        writes: impl Iterator<Item = io::Result<Write>>,
    ) -> io::Result<()> {
        Journal::create(path)?;
        let log = Self::open(path, jobs)?;
        let mut writes = writes.peekable();
        while writes.peek().is_some() {
            log.0.write(&mut log.0.disk.lock(), writes.by_ref().take(256).collect::<io::Result<_>>()?)?;
        }
        Ok(())
    }

    pub fn open(path: &Path, jobs: Arc<Jobs>) -> io::Result<Self> {
        let (journal, places) = Journal::open(path)?;
        let memory = Mutex::new(Memory { state: journal.state, places, tail: BTreeMap::new() });
        let disk = Mutex::new(Disk { journal, purged_files: Vec::new() });
        Ok(Self(Arc::new(Shared {
            jobs,
            queue: Mutex::default(),
            purged_files: Mutex::default(),
            disk,
            mark: Mutex::default(),
            unmarked: Mutex::default(),
            failure: OnceLock::new(),
            memory,
            pace: Mutex::default(),
        })))
    }

    /// The id of the last batch, purged or not.
    pub fn last(&self) -> Option<LogId> {
        let Memory { state, places, tail } = &*self.0.memory.lock();
        let unwritten = tail.values().next_back().map(|batch| batch.log_id);
        unwritten.or(places.values().next_back().map(|place| place.log_id)).or(state.purged)
    }

    /// The id of the batch at `index`, if it holds that.
    pub fn id_at(&self, index: u64) -> Option<LogId> {
        let Memory { places, tail, .. } = &*self.0.memory.lock();
        tail.get(&index).map(|batch| batch.log_id).or(places.get(&index).map(|place| place.log_id))
    }

    pub fn pace(&self) -> Pace {
        *self.0.pace.lock()
    }

    /// Checks that the log has every batch after the ledger's snapshot, which covers up to `applied`.
    pub fn check_joins(&self, applied: Option<LogId>) -> io::Result<()> {
        let memory = self.0.memory.lock();
        let first = memory.state.purged.next_index();
        if first > applied.next_index() {
            return Err(damaged("the ledger has lost entries that Raft's log no longer holds"));
        }
        match (first..).zip(memory.places.keys()).find(|(next, index)| next != *index) {
            Some((next, _)) => Err(damaged(format_args!("Raft's log lacks batch {next}"))),
            None => Ok(()),
        }
    }

    /// Durably adds `entry` to a log that Raft doesn't use, after `applied` if the ledger's snapshot has overtaken it.
    pub async fn extend(&mut self, applied: Option<LogId>, entry: RaftEntry) -> io::Result<()> {
        if let Some(applied) = applied.filter(|applied| self.last() < Some(*applied)) {
            self.purge(applied).await?;
        }
        self.write(Write::Append(vec![entry])).await
    }

    /// Waits until every batch so far is on the disk.
    pub async fn flush(&self) -> io::Result<()> {
        self.write(Write::Append(Vec::new())).await
    }

    /// Reads the mark and every file of the journal, and compares their checksums.
    pub fn verify(&self) -> io::Result<()> {
        let _none_is_removed = self.0.purged_files.lock();
        self.0.mark.lock().iter().try_for_each(Mark::verify)?;
        let files = self.0.disk.lock().journal.files();
        files.iter().try_for_each(|(path, end)| files::verify_records(path, *end))
    }

    /// Checks that the log has all that its replica has acknowledged. Without a `mark`, a torn end may be damage too.
    pub fn check_end(&self, mark: Option<&Mark>) -> io::Result<()> {
        let (last, marked) = (self.last(), mark.and_then(Mark::last));
        if last < marked {
            return Err(damaged(format_args!(
                "this replica had confirmed {} batches of entries, and only {} are left",
                marked.next_index(),
                last.next_index()
            )));
        }
        match (self.0.disk.lock().journal.end, mark) {
            (End::Whole, _) | (End::Torn, Some(_)) => Ok(()),
            _ => {
                Err(damaged(format_args!("Raft's log has a bad record after {} batches", last.next_index())))
            }
        }
    }

    /// [Checks the log's end](Self::check_end), and from now on keeps `mark` up to date.
    pub fn keep(&self, mut mark: Mark) -> io::Result<()> {
        self.check_end(Some(&mark))?;
        // A crash may have come between the two syncs, and Raft will acknowledge those batches without writing them again.
        if let Some(last) = self.last().filter(|last| Some(*last) > mark.last()) {
            mark.raise(last)?;
        }
        *self.0.mark.lock() = Some(mark);
        Ok(())
    }

    /// The batches in `range`, up to the one that brings their entries to `limit`. Damage is reported. A caller with a
    /// limit then gets what lies before it, and one without waits.
    async fn read(&self, range: Range<u64>, limit: Option<usize>) -> io::Result<Vec<RaftEntry>> {
        let mut count = 0;
        let mut fits = |entries: usize| {
            count += entries;
            limit.is_none_or(|limit| count - entries < limit)
        };
        let (older, recent): (Vec<_>, Vec<_>) = {
            let Memory { places, tail, .. } = &*self.0.memory.lock();
            let cached = tail.keys().next().map_or(range.end, |first| range.end.min(*first)).max(range.start);
            let older = places.range(range.start..cached).map(|(_, place)| place);
            let older = older.take_while(|place| fits(place.entries)).cloned().collect();
            let recent = tail.range(range).map(|(_, batch)| batch);
            (older, recent.take_while(|batch| fits(entry_count(batch))).cloned().collect())
        };
        if older.is_empty() {
            return Ok(recent);
        }
        let jobs = self.0.jobs.clone();
        let read = move || {
            let mut batches = Vec::new();
            for place in &older {
                match place.read() {
                    Err(error) if limit.is_some() && jobs.report(&error) => return Ok(batches),
                    batch => batches.push(batch?),
                }
            }
            batches.extend_from_slice(&recent);
            Ok(batches)
        };
        self.0.jobs.run_past_damage(read).await
    }

    /// Queues a write, and says whether the queue is now too long.
    fn submit(&self, write: Write, done: impl FnOnce(io::Result<()>) + Send + 'static) -> bool {
        let mut queue = self.0.queue.lock();
        if let Write::Append(batches) = &write {
            queue.weight += batches.iter().map(|batch| 1 + entry_count(batch)).sum::<usize>();
        }
        queue.writes.push((write, Box::new(done)));
        if !std::mem::replace(&mut queue.is_draining, true) {
            self.0.clone().start_draining();
        }
        queue.weight > MAX_QUEUED
    }

    async fn write(&self, write: Write) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.submit(write, |result| drop(done.send(result)));
        result.await.map_err(|_| io::Error::other("a write to Raft's log was abandoned"))?
    }
}

impl Shared {
    fn start_draining(self: Arc<Self>) {
        let begun = Instant::now();
        self.jobs.clone().start(move || self.drain(begun));
    }

    /// Does the writes that have queued up, and leaves later ones to another job.
    fn drain(self: Arc<Self>, begun: Instant) {
        let (writes, callbacks): (Vec<_>, Vec<_>) = {
            let mut queue = self.queue.lock();
            queue.weight = 0;
            std::mem::take(&mut queue.writes).into_iter().unzip()
        };
        let written = self.unless_failed(|| self.write(&mut self.disk.lock(), writes)).flatten();
        self.pace.lock().note_write(begun.elapsed());
        if !self.disk.lock().purged_files.is_empty() {
            let shared = self.clone();
            self.jobs.start(move || shared.remove_purged_files());
        }
        let was_marking = {
            let mut unmarked = self.unmarked.lock();
            unmarked.last = written.or(unmarked.last);
            unmarked.callbacks.extend(callbacks);
            std::mem::replace(&mut unmarked.is_marking, true)
        };
        {
            let mut queue = self.queue.lock();
            queue.is_draining = !queue.writes.is_empty();
            if queue.is_draining {
                self.clone().start_draining();
            }
        }
        if !was_marking {
            self.start_marking();
        }
    }

    /// Has the mark raised over the unmarked writes, if there are any, and then reports on them.
    fn start_marking(self: Arc<Self>) {
        let mut unmarked = self.unmarked.lock();
        let callbacks = std::mem::take(&mut unmarked.callbacks);
        unmarked.marking = unmarked.last.take();
        unmarked.is_marking = !callbacks.is_empty();
        let needs_sync = unmarked.marking.is_some();
        drop(unmarked);
        if needs_sync {
            self.jobs.clone().start(move || self.mark_and_report(callbacks));
        } else if !callbacks.is_empty() {
            self.mark_and_report(callbacks);
        }
    }

    fn mark_and_report(self: Arc<Self>, callbacks: Vec<Done>) {
        {
            let mut mark = self.mark.lock();
            let last = self.unmarked.lock().marking.take();
            self.unless_failed(|| mark.iter_mut().zip(last).try_for_each(|(mark, last)| mark.raise(last)));
        }
        for done in callbacks {
            done(self.failure.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone()))));
        }
        self.start_marking();
    }

    /// Makes sure that a log which ends at `last` will pass, if `applies` to the mark as it is, or as it is about to be.
    fn lower_mark(&self, last: Option<LogId>, applies: impl Fn(Option<LogId>) -> bool) -> io::Result<()> {
        let mut mark = self.mark.lock();
        {
            let Unmarked { last: waiting, marking, .. } = &mut *self.unmarked.lock();
            for due in [waiting, marking].into_iter().filter(|due| applies(**due)) {
                *due = last.min(*due);
            }
        }
        mark.iter_mut().filter(|mark| applies(mark.last())).try_for_each(|mark| mark.lower(last))
    }

    fn unless_failed<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Option<T> {
        self.failure.get().is_none().then(work)?.map_err(|error| self.failure.set(error.to_string())).ok()
    }

    /// Each removal is durable before the next, so a crash leaves no gap among the files.
    fn remove_purged_files(&self) {
        let mut paths = self.purged_files.lock();
        paths.extend(std::mem::take(&mut self.disk.lock().purged_files));
        while let Some(path) = paths.front() {
            if let Err(error) = discard(path, Doomed::Held) {
                self.failure.set(error.to_string()).ok();
                return;
            }
            paths.pop_front();
        }
    }

    /// A crash leaves a prefix of the writes. Nobody has been told of any of them. Gives the last batch, up to
    /// which the mark must be raised before anyone is.
    fn write(&self, disk: &mut Disk, writes: Vec<Write>) -> io::Result<Option<LogId>> {
        let Disk { journal, purged_files } = disk;
        let mut records = Vec::new();
        let mut written = None;
        for write in writes {
            match write {
                Write::Vote(vote) => {
                    journal.state.vote = Some(vote);
                    records.push(Record::State(journal.state));
                }
                Write::Append(batches) => {
                    written = batches.last().map(|batch| batch.log_id).or(written);
                    records.extend(batches.into_iter().map(Record::Batch));
                }
                Write::Truncate(last) => {
                    written = written.min(last);
                    self.lower_mark(last, |_| true)?;
                    records.push(Record::Truncate(last.next_index()));
                }
                Write::Purge(upto) => {
                    // A snapshot may take the place of a whole log whose last batch was of a later term.
                    written = written.filter(|last| last.index > upto.index);
                    self.lower_mark(Some(upto), |marked| marked.index() <= Some(upto.index))?;
                    journal.state.purged = Some(upto);
                    records.push(Record::State(journal.state));
                }
            }
        }
        let places = journal.append(&records)?;
        if records.iter().any(|record| matches!(record, Record::State(_))) {
            purged_files.extend(journal.take_purged());
        }

        let Memory { state, places: known, tail } = &mut *self.memory.lock();
        let unpurged = places.into_iter().filter(|place| place.log_id.index >= state.purged.next_index());
        known.extend(unpurged.map(|place| (place.log_id.index, place)));
        while tail.len() > cached() && tail.keys().next().is_some_and(|first| *first < written.next_index()) {
            tail.pop_first();
        }
        Ok(written)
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
        self.read(start..end.max(start), None).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<RaftEntry>> {
        self.read(start..end.max(start), Some(MAX_SENT)).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.memory.lock().state.vote)
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.last();
        Ok(LogState { last_purged_log_id: self.0.memory.lock().state.purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Doesn't wait for the disk if the only news is that the candidate has won. That promises nothing more, since votes
    /// are ordered by term and candidate first, and it is on the disk before any of the winner's batches. A winner or a
    /// voter that waited would send or answer no heartbeat, and a slow sync would end the first lease before it began.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.pace.lock().voted = Some(Instant::now());
        let saved = self.0.memory.lock().state.vote;
        if saved.is_some_and(|saved| saved.leader_id == vote.leader_id) {
            self.submit(Write::Vote(*vote), drop);
        } else {
            self.write(Write::Vote(*vote)).await?;
        }
        self.0.memory.lock().state.vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, batches: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
        I::IntoIter: Send,
    {
        let batches: Vec<_> = batches.into_iter().collect();
        self.0.memory.lock().tail.extend(batches.iter().map(|batch| (batch.log_id.index, batch.clone())));
        // The followers can commit without a leader whose disk hangs, so its queue would grow without end.
        if self.submit(Write::Append(batches), |result| callback.io_completed(result)) {
            self.flush().await?;
        }
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Write::Truncate(last)).await?;
        let mut memory = self.0.memory.lock();
        memory.places.split_off(&last.next_index());
        memory.tail.split_off(&last.next_index());
        Ok(())
    }

    /// Doesn't wait for the disk: a purge that a crash undoes is simply done again, and a failure fails the next write.
    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        {
            let Memory { state, places, tail } = &mut *self.0.memory.lock();
            state.purged = Some(upto);
            *places = places.split_off(&(upto.index + 1));
            *tail = tail.split_off(&(upto.index + 1));
        }
        self.submit(Write::Purge(upto), drop);
        Ok(())
    }
}
