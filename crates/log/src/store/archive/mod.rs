//! The sealed segments: every entry but the newest, in files that never change.
//!
//! ```text
//! catalog        each file's hash and layout, and the times of its sessions
//! segments/N     segment N
//! keys/L-N       the Nth merged index of keys of level L
//! ```
//!
//! The archive may be ahead of the ledger's head, after a crash or during a catch-up. So each question says how many
//! segments count.

mod catalog;
mod filter;
mod key_index;
pub mod loose;
mod pages;
mod sealed;

use std::{
    collections::BTreeMap,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use blindnotary_log_client::ID_LEAD;
use blindnotary_net::disk;
use blindnotary_trust::{Checkpoint, Digest};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::sealed::GROUP;
use self::{
    catalog::{Catalog, CatalogFile, Record},
    filter::Filter,
    key_index::{Index, KeyRows, Merge, fan_in},
    pages::Paged,
    sealed::{Part, Sealed, Sessions, Summary},
};
use super::{
    active_keys::ActiveKeys,
    discard::{Doomed, discard},
    files::{self, damaged},
    leaves::Leaves,
    segment::{KeyTerm, Segment, SessionTerm, Term, session_of},
    tree::{Node, Tree},
};

const CATALOG: &str = "catalog";
const SEGMENTS: &str = "segments";
const KEYS: &str = "keys";
/// How many of the newest segments may have a filter, of 128 KiB each: 15 minutes at 9,000 attestations a second.
const FILTERED: u64 = 256;
/// Each sealing merges this many times a segment's rows at most. A row is merged once a level, so that keeps up.
const MERGED_PER_SEAL: u64 = 8;
/// The most that one step of a scrub reads.
const SCRUBBED: u64 = 16 << 20;
const DAY_MS: u64 = 86_400_000;

pub struct Archive {
    pub path: PathBuf,
    pub height: u8,
    catalog: RwLock<Catalog>,
    writing: Mutex<Writing>,
    filters: Mutex<BTreeMap<u64, Arc<Filter>>>,
    /// Set whenever a segment has been moved aside.
    pub has_dropped: AtomicBool,
}

struct Writing {
    catalog: CatalogFile,
    /// A restart drops it, and it begins again.
    merge: Option<Merge>,
}

/// A segment's file is not there. To a replica that is damage, and the text says so. An audit fetches the segment again.
#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub struct Missing {
    /// The index of its first entry.
    pub first: u64,
    error: io::Error,
}

/// A stretch of one sealed file, for a scrub.
#[derive(Clone)]
pub struct Stretch {
    index: Index,
    file: Paged,
    place: Range<u64>,
    /// How many entries count as checked once it is.
    pub entries: u64,
    /// The index of the first entry in the file, if that is a segment's.
    pub first: Option<u64>,
}

impl Stretch {
    pub fn bytes(&self) -> u64 {
        self.place.end - self.place.start
    }

    /// Whether the text of an error names its file.
    pub fn is_named_in(&self, text: &str) -> bool {
        text.contains(&*self.file.path.to_string_lossy())
    }

    /// Reads it, and compares every checksum.
    pub fn verify(self) -> io::Result<()> {
        self.file.open()?.visit(self.place, |_| ())
    }
}

impl Archive {
    /// The caller syncs the folder.
    pub fn create(path: &Path) -> io::Result<()> {
        [SEGMENTS, KEYS].iter().try_for_each(|folder| fs::create_dir_all(path.join(folder)))?;
        fs::File::create(path.join(CATALOG))?.sync_all()
    }

    /// Reads only the catalog.
    pub fn open(path: &Path, height: u8) -> io::Result<Self> {
        let (file, catalog) = CatalogFile::open(&path.join(CATALOG))?;
        // The files of a folder that is lost count as missing, and need it back to be mended.
        for folder in [SEGMENTS, KEYS].map(|name| path.join(name)) {
            disk::create_folder(&folder).map_err(super::files::at(&folder))?;
        }
        Ok(Self::new(path, height, file, catalog))
    }

    /// Opens as much as the catalog still lists, only for reading. It needs no snapshot to tell the segments' height.
    pub fn open_remains(path: &Path) -> Self {
        let catalog = path.join(CATALOG);
        let (file, catalog) = CatalogFile::open(&catalog).unwrap_or_else(|_| CatalogFile::empty(&catalog));
        let height = catalog.segments.first().map_or(GROUP, Summary::height);
        Self::new(path, height, file, catalog)
    }

    fn new(path: &Path, height: u8, file: CatalogFile, catalog: Catalog) -> Self {
        Self {
            path: path.into(),
            height,
            catalog: RwLock::new(catalog),
            writing: Mutex::new(Writing { catalog: file, merge: None }),
            filters: Mutex::default(),
            has_dropped: AtomicBool::new(false),
        }
    }

    /// Checks that every file is there, but reads none.
    pub fn check_complete(&self) -> io::Result<()> {
        let present = [files::names(&self.path.join(SEGMENTS))?, files::names(&self.path.join(KEYS))?];
        let catalog = self.catalog.read();
        let segments = (0..catalog.segments.len() as u64).map(|number| Index { level: 0, number });
        for index in segments.chain(catalog.merged().map(|(index, _)| index)) {
            let (folder, name) = name(index);
            if !present.iter().any(|names| names.contains(&name)) {
                return Err(damaged(format_args!(
                    "{} is missing",
                    self.path.join(folder).join(name).display()
                )));
            }
        }
        Ok(())
    }

    /// Deletes the files of old segments, given that a snapshot covers the first `saved`. The catalog keeps their
    /// hashes and times, so a question about one fails with [`Missing`], and [`restore`](Self::restore) takes it back.
    ///
    /// A segment stays if it has a session from `since_ms` on, or if a search for a key may read its own index.
    pub fn prune(&self, saved: u64, since_ms: u64) -> io::Result<()> {
        let _writing = self.writing.lock();
        let folder = self.path.join(SEGMENTS);
        for name in files::names(&folder)? {
            let is_old = |number: u64| {
                let catalog = self.catalog.read();
                number + fan_in() < saved
                    && number < catalog.count(1) * fan_in()
                    && catalog.segments[number as usize].latest_ms < since_ms
            };
            // Any other name is a draft that a crash left.
            if name.parse().ok().is_none_or(is_old) {
                files::remove(&folder.join(name))?;
            }
        }
        Ok(())
    }

    /// How many segments it holds.
    pub fn count(&self) -> u64 {
        self.catalog.read().segments.len() as u64
    }

    /// The hash of a segment, if it is here.
    pub fn root(&self, number: u64) -> Option<Digest> {
        self.catalog.read().segments.get(number as usize).map(|summary| summary.root)
    }

    /// The log's tree at the end of the first `segments`, if they are all here.
    pub fn checkpoint(&self, segments: u64) -> Option<Checkpoint> {
        Some(Checkpoint { size: segments << self.height, root: self.tree(segments)?.root() })
    }

    /// The tree above the first `segments`, if they are all here.
    pub fn tree(&self, segments: u64) -> Option<Tree> {
        Some(
            self.catalog
                .read()
                .segments
                .get(..segments as usize)?
                .iter()
                .map(|summary| summary.root)
                .collect(),
        )
    }

    /// Seals a full segment, unless it is here already or would leave a gap.
    ///
    /// Another under its number is moved aside with all that follow. They were copied ahead of the head, from a log that
    /// has since lost them. The caller never offers a rival for a segment below the head.
    ///
    /// The file is durable before the catalog names it, so a crash leaves the archive with the segment or without.
    pub fn seal(&self, segment: &Segment) -> io::Result<()> {
        let root = segment.root().ok_or_else(|| io::Error::other("only a full segment can be sealed"))?;
        let writing = &mut *self.writing.lock();
        let known = self.root(segment.number);
        if known == Some(root) || segment.number > self.count() {
            return Ok(());
        }
        self.keep_first(writing, segment.number)?;
        self.drop_unlisted(segment.number, Some(root))?;
        let file = self.paged(Index { level: 0, number: segment.number }, root);
        let summary = sealed::write(file, segment, root, &self.active_after(segment)?)?;
        self.record(writing, Record::Segment(summary))?;
        self.merge(writing)
    }

    /// Moves all but the first `segments` aside. They must lie beyond the ledger's head.
    pub fn truncate(&self, segments: u64) -> io::Result<()> {
        let writing = &mut *self.writing.lock();
        self.keep_first(writing, segments)?;
        let unlisted = loose::sealed(&self.path, self.count())?;
        unlisted.into_iter().try_for_each(|(number, _)| self.drop_unlisted(number, None))
    }

    /// A crash leaves files that the catalog doesn't list, which are moved aside later.
    fn keep_first(&self, writing: &mut Writing, segments: u64) -> io::Result<()> {
        if segments < self.count() {
            writing.merge = None;
            let shorter = writing.catalog.truncate(&self.catalog.read(), segments)?;
            let longer = std::mem::replace(&mut *self.catalog.write(), shorter);
            for (number, summary) in (0..).zip(&longer.segments).skip(segments as usize) {
                self.drop_file(number, summary.root)?;
            }
        }
        Ok(())
    }

    /// Moves aside the file of a segment that the catalog doesn't list, unless it is unfinished or has the hash `wanted`.
    fn drop_unlisted(&self, number: u64, wanted: Option<Digest>) -> io::Result<()> {
        let found = files::unless_damaged(loose::read(&self.segment_path(number)), &mut Default::default())?;
        let other = found.filter(|found| Some(found.root) != wanted);
        other.map_or(Ok(()), |other| self.drop_file(number, other.root))
    }

    fn drop_file(&self, number: u64, root: Digest) -> io::Result<()> {
        let path = self.segment_path(number);
        if path.try_exists()? {
            discard(&path, Doomed::Segment(number, root))?;
            self.has_dropped.store(true, SeqCst);
        }
        Ok(())
    }

    pub fn segment_path(&self, number: u64) -> PathBuf {
        let (folder, name) = name(Index { level: 0, number });
        self.path.join(folder).join(name)
    }

    /// Writes a sealed segment's file anew, if `segment` has the hash that the catalog gives, and says whether it has.
    /// A crash leaves either file.
    pub fn mend(&self, segment: &Segment) -> io::Result<bool> {
        self.rewrite(segment, &self.active_after(segment)?)
    }

    /// [Mends](Self::mend) a segment with the first of `leaves`.
    pub fn mend_from(&self, number: u64, leaves: &Leaves) -> io::Result<bool> {
        let mut segment = Segment::new(number, self.height);
        Ok(segment.fill(leaves.iter()).is_ok() && self.mend(&segment)?)
    }

    /// [Mends](Self::mend) a segment whose file is damaged only behind its leaves, from which the rest follows.
    pub fn mend_from_itself(&self, number: u64) -> io::Result<bool> {
        self.mend_from(number, &Leaves::parse(loose::content(&self.segment_path(number)).unwrap_or_default()))
    }

    /// Takes back a segment that was [pruned](Self::prune), if it has its old hash. Its list of active keys stays empty:
    /// that follows from the segment before, and only the newest segments' lists are read.
    pub fn restore(&self, segment: &Segment) -> io::Result<bool> {
        self.rewrite(segment, &ActiveKeys::default())
    }

    fn rewrite(&self, segment: &Segment, active: &ActiveKeys) -> io::Result<bool> {
        let _writing = self.writing.lock();
        let known = self.root(segment.number);
        let Some(root) = known.filter(|root| segment.root() == Some(*root)) else { return Ok(false) };
        let file = self.paged(Index { level: 0, number: segment.number }, root);
        file.replace(|draft| sealed::write(draft, segment, root, active).map(drop)).map(|()| true)
    }

    /// Writes the merged index that holds `stretch` anew. A crash leaves either file.
    pub fn merge_again(&self, stretch: &Stretch) -> io::Result<()> {
        stretch.file.replace(|draft| {
            let mut merge = self.begin_merge(stretch.index, draft)?;
            merge.advance(&mut { u64::MAX })?;
            merge.finish().map(drop)
        })
    }

    fn begin_merge(&self, index: Index, file: Paged) -> io::Result<Merge> {
        let sources = index.sources().map(|source| self.key_rows(source, &[]));
        Merge::begin(index, sources.collect::<io::Result<_>>()?, file.create()?)
    }

    fn active_after(&self, segment: &Segment) -> io::Result<ActiveKeys> {
        let mut active = self.active_keys(segment.number)?;
        segment.key_entries.iter().for_each(|(index, entry)| active.apply(*index, entry));
        Ok(active)
    }

    fn record(&self, writing: &mut Writing, record: Record) -> io::Result<()> {
        writing.catalog.append(&record)?;
        self.catalog.write().add(record);
        Ok(())
    }

    /// Does a bounded share of the merging that is due.
    fn merge(&self, writing: &mut Writing) -> io::Result<()> {
        let mut budget = MERGED_PER_SEAL << self.height;
        loop {
            let due = self.catalog.read().due_merge();
            let mut merge = match (writing.merge.take(), due) {
                (Some(merge), _) => merge,
                (None, Some(index)) => self.begin_merge(index, self.file(index))?,
                (None, None) => return Ok(()),
            };
            if !merge.advance(&mut budget)? {
                writing.merge = Some(merge);
                return Ok(());
            }
            self.record(writing, Record::Merged(merge.index.level, merge.finish()?))?;
        }
    }

    /// The keys that are active after the first `segments`.
    pub fn active_keys(&self, segments: u64) -> io::Result<ActiveKeys> {
        segments.checked_sub(1).map_or(Ok(ActiveKeys::default()), |last| self.sealed(last)?.active_keys())
    }

    /// Adds the leaves at `positions` in one segment to `leaves`.
    pub fn read_leaves(&self, segment: u64, positions: Range<u64>, leaves: &mut Leaves) -> io::Result<()> {
        self.sealed(segment)?.read_leaves(positions, leaves)
    }

    /// A node of one segment's own tree.
    pub fn node(&self, segment: u64, node: Node) -> io::Result<Digest> {
        self.sealed(segment)?.node(node)
    }

    /// One segment's index of sessions, from `first` on.
    pub fn sessions(&self, segment: u64, first: &SessionTerm) -> io::Result<Sessions> {
        self.sealed(segment)?.sessions(first)
    }

    /// Those of the first `segments` that may hold a session admitted from `first_ms` to `last_ms`, each with the time
    /// of its earliest.
    pub fn spanning(&self, segments: u64, first_ms: u64, last_ms: u64) -> Vec<(u64, u64)> {
        let catalog = self.catalog.read();
        let later = catalog.since(first_ms).take_while(|(number, _)| *number < segments);
        later
            .map(|(number, summary)| (number, summary.earliest_ms))
            .filter(|(_, ms)| *ms <= last_ms)
            .collect()
    }

    /// The index of the entry under `term` in the first `segments`.
    pub fn find(&self, segments: u64, term: &Term) -> io::Result<Option<u64>> {
        match term {
            Term::Session(term) => self.find_session(segments, term),
            Term::Key(term) => {
                Ok(self.key_values(segments, term).next().transpose()?.map(|(_, index)| index))
            }
        }
    }

    fn find_session(&self, segments: u64, term: &SessionTerm) -> io::Result<Option<u64>> {
        let time_ms = session_of(term).time_ms();
        for (number, _) in self.spanning(segments, time_ms, time_ms) {
            if (number + FILTERED < segments || self.filter(number)?.may_hold(term))
                && let Some((found, position)) = self.sessions(number, term)?.next().transpose()?
                && found == *term
            {
                return Ok(Some((number << self.height) + u64::from(position)));
            }
        }
        Ok(None)
    }

    fn filter(&self, segment: u64) -> io::Result<Arc<Filter>> {
        if let Some(filter) = self.filters.lock().get(&segment) {
            return Ok(filter.clone());
        }
        let mut filter = Filter::new(self.height);
        for row in self.sealed(segment)?.sessions(&[])? {
            filter.add(&row?.0);
        }
        let mut filters = self.filters.lock();
        if filters.len() as u64 >= FILTERED {
            filters.pop_first();
        }
        Ok(filters.entry(segment).or_insert(Arc::new(filter)).clone())
    }

    /// The terms that begin with `prefix` in the first `segments`, with their values. The newest index comes first.
    pub fn key_values(
        &self,
        segments: u64,
        prefix: &[u8],
    ) -> impl Iterator<Item = io::Result<(KeyTerm, u64)>> {
        let within = move |index| Ok(Vec::from_iter(self.prefixed(index, prefix)?.into_iter().map(Ok)));
        let cover = self.catalog.read().cover(segments);
        cover.into_iter().rev().flat_map(move |index| within(index).unwrap_or_else(|error| vec![Err(error)]))
    }

    /// The values of the terms that begin with `prefix`, in one segment's index of keys.
    pub fn key_values_in(&self, number: u64, prefix: &[u8]) -> io::Result<Vec<u64>> {
        Ok(self.prefixed(Index { level: 0, number }, prefix)?.into_iter().map(|(_, value)| value).collect())
    }

    fn prefixed(&self, index: Index, prefix: &[u8]) -> io::Result<Vec<(KeyTerm, u64)>> {
        let mut rows = self.key_rows(index, prefix)?;
        let mut found = Vec::new();
        while let Some(row) = rows.next_row()?.filter(|row| row.starts_with(prefix)) {
            found.push(key_index::split(row));
        }
        Ok(found)
    }

    fn key_rows(&self, index: Index, first: &[u8]) -> io::Result<KeyRows> {
        let place = match index.level {
            0 => self.catalog.read().segments[index.number as usize].place(Part::Keys),
            _ => 0..self.catalog.read().merged_len(index),
        };
        self.file(index).open()?.rows(place, first)
    }

    fn sealed(&self, number: u64) -> io::Result<Sealed> {
        let summary = self.catalog.read().segments.get(number as usize).cloned();
        let summary = summary.ok_or_else(|| damaged(format_args!("the catalog lacks segment {number}")))?;
        let file = self.paged(Index { level: 0, number }, summary.root);
        let reader = file.clone().open().map_err(|error| match file.path.try_exists() {
            Ok(false) => io::Error::new(error.kind(), Missing { first: number << self.height, error }),
            _ => error,
        })?;
        Ok(Sealed { reader, summary, height: self.height })
    }

    /// The file that holds an index, whose segments must be here.
    fn file(&self, index: Index) -> Paged {
        self.paged(index, self.catalog.read().segments[index.end() as usize - 1].root)
    }

    /// `root` is the hash of the last segment that the file covers.
    fn paged(&self, index: Index, root: Digest) -> Paged {
        let (folder, name) = name(index);
        Paged { path: self.path.join(folder).join(name), seed: seed(&root, index.level) }
    }

    /// All of the first `segments`, and of the indexes merged from them, in stretches that are quick to read.
    pub fn stretches(&self, segments: u64) -> Vec<Stretch> {
        let files: Vec<_> = {
            let catalog = self.catalog.read();
            let own = (0..).zip(&catalog.segments).map(|(number, of)| (Index { level: 0, number }, of.len()));
            own.chain(catalog.merged()).filter(|(index, _)| index.end() <= segments).collect()
        };
        let cut = |(index, len): (Index, u64)| {
            (0..len.max(1)).step_by(SCRUBBED as usize).map(move |start| Stretch {
                index,
                file: self.file(index),
                place: start..len.min(start + SCRUBBED),
                entries: u64::from(index.level == 0 && start == 0) << self.height,
                first: (index.level == 0).then_some(index.number << self.height),
            })
        };
        files.into_iter().flat_map(cut).collect()
    }

    pub fn verify_catalog(&self) -> io::Result<()> {
        self.writing.lock().catalog.verify()
    }

    pub fn bytes(&self) -> u64 {
        self.catalog.read().bytes
    }

    /// How fast it has grown up to `now_ms`: over the last day or the last week, whichever was faster.
    pub fn bytes_per_day(&self, now_ms: u64) -> u64 {
        let catalog = self.catalog.read();
        let rate = |period_ms: u64| {
            let sealed = catalog.since(now_ms.saturating_sub(period_ms)).map(|(_, summary)| summary);
            // A session that a wrong clock dated ahead would keep its segment within every period until then.
            let (bytes, first_ms) = sealed
                .filter(|summary| summary.latest_ms <= now_ms.saturating_add(ID_LEAD.as_millis() as u64))
                .filter(|summary| summary.earliest_ms <= now_ms)
                .fold((0, now_ms), |(bytes, first), of| (bytes + of.len(), first.min(of.earliest_ms)));
            // A log may be younger than the period, but one burst is no trend.
            (bytes as f64 * DAY_MS as f64 / (now_ms - first_ms).max(DAY_MS / 24) as f64) as u64
        };
        rate(DAY_MS).max(rate(7 * DAY_MS))
    }
}

/// What the checksums of a file's pages begin from.
fn seed(root: &Digest, level: u8) -> u64 {
    xxh3_64_with_seed(root, level.into())
}

/// The folder and the name of the file that holds an index.
fn name(Index { level, number }: Index) -> (&'static str, String) {
    if level == 0 { (SEGMENTS, format!("{number:06}")) } else { (KEYS, format!("{level}-{number:06}")) }
}
