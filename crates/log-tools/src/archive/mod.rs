//! The archive: a copy of the log in a folder or a bucket. `log archive` keeps one current, and a backup is one too.
//!
//! [`layout`] names its objects, [`history`] reads them, [`writer`] adds to them, and [`unpack`] makes a data folder of them.

mod history;
mod layout;
mod point;
mod prefix;
mod store;
#[cfg(test)]
pub(crate) mod tests;
mod unpack;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
};

use blindnotary_log::store::{files::damaged, leaves::Leaves};
use blindnotary_log_client::{LogError, Signed, platform::blocking};
use blindnotary_trust::{Digest, Entry, RootKey};
use parking_lot::Mutex;

use self::{
    history::History,
    layout::{HEIGHT, LABEL, PieceName, SEGMENT, SEGMENTS, SegmentName, TAILS},
    prefix::{Prefix, check_segment},
    store::{BRISK, BULK, S3, Store},
};
pub use self::{
    point::Source,
    unpack::{fetch_for_restore, fetch_to_join},
    writer::{Archived, Archiver},
};
pub(crate) use self::{
    unpack::{Shelf, unpack_in_place},
    writer::read_range,
};

/// A writer may replace pieces between a reader's listing and its reading.
const LISTINGS: usize = 3;

/// Why an archive can't be read, or wasn't brought up to date. It holds all that it held before.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The place or its settings can't be used, or it holds something else.
    #[error("{0}")]
    Place(String),
    /// The store fails, or doesn't answer. A retry may help.
    #[error("the store failed: {0}")]
    Store(String),
    /// The store has lost or changed an object.
    #[error("it is damaged: {0}")]
    Damaged(String),
    /// The folder into which it is unpacked can't be used.
    #[error(transparent)]
    Folder(#[from] io::Error),
    /// Too few replicas answer.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log doesn't go on from the archive, and has noted no loss that would explain it.
    #[error(
        "the log has lost entries that this archive holds, and hasn't noted that; keep it for `blindnotary log recover`, \
         and archive to a new place"
    )]
    OtherHistory,
    /// The replica has only the beginning of the archive.
    #[error(
        "the replica has only {has} of the archive's {held} entries. It may be lagging, so try again or name another. If \
         none has them, keep the archive for `blindnotary log recover`"
    )]
    Behind {
        /// The replica's entries.
        has: u64,
        /// The archive's.
        held: u64,
    },
    /// What a replica has sent is not what a quorum has signed.
    #[error("a replica has sent {0}; audit the log")]
    Unsigned(&'static str),
}

impl From<ArchiveError> for io::Error {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Folder(error) => error,
            ArchiveError::Damaged(why) => damaged(why),
            other => Self::other(other),
        }
    }
}

/// Reads an archive, trusting only the root key. A store can hide the newest entries, but can't change any unnoticed.
pub struct Archive {
    store: Arc<Store>,
    root: RootKey,
    /// By the name of each origin's folder.
    histories: tokio::sync::Mutex<BTreeMap<String, History>>,
    /// What [`latest`](Self::latest) last gave.
    newest: Mutex<Arc<Prefix>>,
    /// The damage that it then found, in any history.
    harm: Mutex<Option<String>>,
    /// Segments that were found damaged. They count as missing until they are stored again.
    unreadable: Arc<Mutex<BTreeSet<SegmentName>>>,
}

impl Archive {
    /// The archive in a folder, or at `s3://BUCKET/PREFIX`, for which the `AWS_*` variables give the store's address and
    /// credentials. Nothing is read yet.
    pub fn new(place: &str, root: RootKey) -> Result<Self, ArchiveError> {
        Ok(Self::in_store(Store::new(place)?.into(), root, Arc::default()))
    }

    fn in_store(store: Arc<Store>, root: RootKey, unreadable: Arc<Mutex<BTreeSet<SegmentName>>>) -> Self {
        Self {
            store,
            root,
            histories: Default::default(),
            newest: Mutex::default(),
            harm: Mutex::default(),
            unreadable,
        }
    }

    /// Whether `place` names a bucket, or a folder that holds an archive.
    pub fn is_at(place: &Path) -> bool {
        place.to_string_lossy().starts_with(S3) || [LABEL, TAILS].iter().any(|part| place.join(part).exists())
    }

    /// The newest checkpoint whose segments are all listed, and whose other entries have all been read. It is verified,
    /// but not against revocations that the store leaves out. A later call reads only what is new.
    ///
    /// Damage may hide later checkpoints, which [`check_whole`](Self::check_whole) then tells.
    pub async fn latest(&self) -> Result<Option<Signed>, ArchiveError> {
        let mut histories = self.histories().await?;
        let harm = histories.iter().find_map(|history| history.harm.clone());
        self.harm.lock().clone_from(&harm);
        match histories.pop() {
            Some(History { prefix, point: Some(point), .. }) => {
                *self.newest.lock() = prefix;
                Ok(Some(point.signed))
            }
            _ => harm.map_or(Ok(None), |why| Err(ArchiveError::Damaged(why))),
        }
    }

    /// Fails if [`latest`](Self::latest) last met a piece that can't be used, so that a history is cut short.
    pub fn check_whole(&self) -> Result<(), ArchiveError> {
        self.harm.lock().clone().map_or(Ok(()), |why| Err(ArchiveError::Damaged(why)))
    }

    /// Entries from the index `from` on, under the checkpoint that [`latest`](Self::latest) last gave: at least one, and
    /// none at `end` or beyond. They are checked against that checkpoint. Each call reads up to a whole segment.
    pub async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, ArchiveError> {
        let prefix = self.newest.lock().clone();
        if from >= end.min(prefix.size()) {
            return Err(ArchiveError::Place(format!("it has no entry {from}")));
        }
        let (leaves, start) = (self.leaves(&prefix, from >> HEIGHT).await?, from >> HEIGHT << HEIGHT);
        let positions = from - start..leaves.count().min(end - start);
        let entries = blocking(move || positions.map(|position| leaves.entry(position)).collect()).await;
        entries.map_err(|error| ArchiveError::Damaged(error.to_string()))
    }

    /// Every history, the newest last.
    async fn histories(&self) -> Result<Vec<History>, ArchiveError> {
        let mut histories = self.read(None).await?;
        if histories.iter().all(|history| history.point.is_none()) {
            self.has_label().await?;
        }
        histories.sort_by_key(History::rank);
        Ok(histories)
    }

    /// The history whose pieces are in `folder`.
    async fn history(&self, folder: &str) -> Result<History, ArchiveError> {
        Ok(self.read(Some(folder)).await?.pop().unwrap_or_default())
    }

    async fn read(&self, only: Option<&str>) -> Result<Vec<History>, ArchiveError> {
        let mut known = self.histories.lock().await;
        let mut read = Vec::new();
        for _ in 0..LISTINGS {
            let listed = self.list_pieces(only).await?;
            read.clear();
            for (folder, names) in &listed {
                // A failure may leave it half updated, but whole in itself.
                let history = known.entry(folder.clone()).or_default();
                history.update(self, folder, names).await?;
                read.push(history.clone());
            }
            if read.iter().all(|history| history.harm.is_none()) {
                break;
            }
        }
        Ok(read)
    }

    async fn list_pieces(
        &self,
        only: Option<&str>,
    ) -> Result<BTreeMap<String, BTreeSet<PieceName>>, ArchiveError> {
        let mut listed = BTreeMap::from_iter(only.map(|folder| (folder.to_owned(), BTreeSet::new())));
        let under = only.map_or(TAILS.into(), |folder| format!("{TAILS}/{folder}"));
        for name in self.store.list(&under, "", BRISK).await? {
            if let Some((folder, name)) = only.map(|folder| (folder, &*name)).or(name.split_once('/')) {
                listed.entry(folder.into()).or_default().extend(PieceName::parse(name));
            }
        }
        Ok(listed)
    }

    /// The segments of every history, from the one with the number `first` on.
    async fn list_segments(&self, first: u64) -> Result<BTreeSet<SegmentName>, ArchiveError> {
        let names = self.store.list(SEGMENTS, &SegmentName::lower_bound(first), BULK).await?;
        let unreadable = self.unreadable.lock();
        Ok(names
            .iter()
            .filter_map(|name| SegmentName::parse(name))
            .filter(|it| !unreadable.contains(it))
            .collect())
    }

    /// Fails for another fleet's archive, and for a later release's.
    async fn has_label(&self) -> Result<bool, ArchiveError> {
        let label = self.store.get(LABEL, BRISK).await?;
        Ok(label.map(|bytes| layout::check_label(&bytes, self.root)).transpose()?.is_some())
    }

    async fn segment(&self, name: SegmentName) -> Result<Leaves, ArchiveError> {
        let bytes = self.store.get(&name.to_string(), BULK).await?;
        let why = if bytes.is_some() { "doesn't fit its hash" } else { "is missing" };
        let leaves = blocking(move || Ok(bytes.and_then(|bytes| check_segment(&name, bytes)))).await?;
        let mut unreadable = self.unreadable.lock();
        if leaves.is_some() {
            unreadable.remove(&name);
        } else {
            unreadable.insert(name);
        }
        leaves.ok_or_else(|| ArchiveError::Damaged(format!("{name} {why}")))
    }

    /// The entries of the segment with this number, or those of the tail.
    async fn leaves(&self, prefix: &Prefix, number: u64) -> Result<Leaves, ArchiveError> {
        match prefix.segments().get(number as usize) {
            Some(name) => self.segment(*name).await,
            None => Ok(prefix.tail().clone()),
        }
    }

    /// The hash of the first `size` entries of `prefix`, if it has that many.
    async fn root_at(&self, prefix: &Prefix, size: u64) -> Result<Option<Digest>, ArchiveError> {
        if size >= prefix.tail_start() || size.is_multiple_of(SEGMENT) {
            return Ok(prefix.root_at(size));
        }
        let mut shorter = prefix.first_segments(size >> HEIGHT);
        shorter.extend(shorter.size(), &self.leaves(prefix, size >> HEIGHT).await?);
        Ok(shorter.root_at(size))
    }
}
