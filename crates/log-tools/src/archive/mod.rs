//! The archive: a copy of the log in a folder or a bucket. `log archive` keeps one current, and a backup is one too.
//!
//! | Module | Job |
//! |---|---|
//! | [`layout`], [`seal`] | name its objects, and tie each to a quorum's signatures |
//! | [`writer`] | adds to them |
//! | [`history`], [`shelf`] | put them together, and choose a history to restore |
//! | [`unpack`], [`strays`] | make a data folder of a history, and read the objects that are in none |
//! | [`reread`], [`flipped`] | look for damage, and mend a piece without which nothing could be restored |
//! | [`reminder`] | stops a log that has gone back behind it |

mod flipped;
mod history;
mod layout;
mod point;
mod prefix;
mod reminder;
mod reread;
mod seal;
mod shelf;
mod store;
mod strays;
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
use blindnotary_trust::{Digest, Entry, Epoch, Origin, RootKey};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use self::{
    history::History,
    layout::{HEIGHT, LABEL, MAX_REST, PieceName, SEALS, SEGMENT, SEGMENTS, SegmentName, TAILS},
    prefix::{Prefix, check_segment},
    seal::Seal,
    store::{S3, Store},
};
pub use self::{
    point::Source,
    reminder::Reminder,
    reread::{Share, TURN},
    unpack::{fetch_for_restore, fetch_to_join},
    writer::{Archived, Archiver},
};
pub(crate) use self::{
    shelf::Shelf,
    strays::{Content, Strays},
    unpack::{Unpacked, unpack_in_place},
    writer::read_range,
};

/// A writer may replace pieces between a reader's listing and its reading.
const LISTINGS: usize = 8;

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
    /// The folder of the history that the operator has named.
    named: Option<String>,
    /// Whether it looks for a [flipped bit](flipped) in a history's first piece, which may take a minute.
    mends: bool,
    /// Tells its place from any other.
    place_id: u64,
    /// By the name of each origin's folder.
    histories: tokio::sync::Mutex<BTreeMap<String, History>>,
    /// What [`latest`](Self::latest) last gave.
    newest: Mutex<Arc<Prefix>>,
    /// The damage that it then found, in any history.
    harm: Mutex<Option<String>>,
    /// The furthest checkpoint of each history, as it was then, the newest last.
    furthest: Mutex<Vec<Signed>>,
    /// The checkpoint of each history's last seal, which goes further if a backup was cut off.
    sealed: Mutex<Vec<Signed>>,
    /// The damage that [`reread`](Self::reread) last found.
    rot: Mutex<Option<String>>,
    /// Segments that were found damaged. They count as missing until they are stored again.
    unreadable: Arc<Mutex<BTreeSet<SegmentName>>>,
}

impl Archive {
    /// The archive in a folder, or at `s3://BUCKET/PREFIX`, for which the `AWS_*` variables give the store's address and
    /// credentials. Nothing is read yet.
    pub fn new(place: &str, root: RootKey) -> Result<Self, ArchiveError> {
        let whole =
            std::path::absolute(place).ok().filter(|_| !place.starts_with(S3)).unwrap_or(place.into());
        let place_id = xxh3_64(whole.to_string_lossy().trim_end_matches('/').as_bytes());
        let (place, named) = layout::split_history(place);
        let archive = Self::in_store(Store::new(place)?.into(), root, Arc::default());
        Ok(Self { named: named.map(Into::into), place_id, ..archive })
    }

    fn in_store(store: Arc<Store>, root: RootKey, unreadable: Arc<Mutex<BTreeSet<SegmentName>>>) -> Self {
        let (histories, newest, harm, furthest, sealed, rot) = Default::default();
        Self {
            store,
            root,
            named: None,
            mends: false,
            place_id: 0,
            histories,
            newest,
            harm,
            furthest,
            sealed,
            rot,
            unreadable,
        }
    }

    /// The same archive, of which nothing has been read.
    fn anew(&self, unreadable: Arc<Mutex<BTreeSet<SegmentName>>>) -> Self {
        Self::in_store(self.store.clone(), self.root, unreadable)
    }

    /// A number that stands for its place.
    pub(crate) fn place_id(&self) -> u64 {
        self.place_id
    }

    /// Whether `place` names a bucket, or a folder that holds any part of an archive.
    pub fn is_at(place: &Path) -> bool {
        let place = place.to_string_lossy();
        let folder = Path::new(layout::split_history(&place).0);
        place.starts_with(S3) || [LABEL, TAILS, SEALS].iter().any(|part| folder.join(part).exists())
    }

    /// The newest checkpoint whose segments are all listed, and whose other entries have all been read. It is verified,
    /// but not against revocations that the store leaves out. A later call reads only what is new.
    ///
    /// Damage may hide later checkpoints, which [`check_whole`](Self::check_whole) then tells.
    pub async fn latest(&self) -> Result<Option<Signed>, ArchiveError> {
        let mut histories = self.histories().await?;
        let harm = histories.iter().find_map(|history| history.harm.clone());
        self.harm.lock().clone_from(&harm);
        *self.furthest.lock() = histories.iter().filter_map(|history| history.furthest.clone()).collect();
        histories.retain(|history| self.named.as_ref().is_none_or(|named| *named == history.folder));
        match histories.pop() {
            Some(History { prefix, point: Some(point), .. }) => {
                *self.newest.lock() = prefix;
                Ok(Some(point.signed))
            }
            _ => harm.map_or(Ok(None), |why| Err(ArchiveError::Damaged(why))),
        }
    }

    /// Fails if [`latest`](Self::latest) or [`reread`](Self::reread) last met an object that can't be used.
    pub fn check_whole(&self) -> Result<(), ArchiveError> {
        let harm = self.harm.lock().clone().or_else(|| self.rot.lock().clone());
        harm.map_or(Ok(()), |why| Err(ArchiveError::Damaged(why)))
    }

    /// The furthest checkpoints that have been read of each history, whether or not their entries are there. The last
    /// is of the newest history.
    pub(crate) fn checkpoints(&self) -> Vec<Signed> {
        let mut all = self.sealed.lock().clone();
        all.extend(self.furthest.lock().iter().cloned());
        all.sort_by_key(|signed| signed.cosignatures.origin.epoch());
        all
    }

    /// Whether the log had the origin `earlier` before `later`. Within an epoch, both must have been read here.
    pub(crate) fn comes_before(&self, earlier: Origin, later: Origin) -> bool {
        let place = |origin| self.furthest.lock().iter().position(|it| it.cosignatures.origin == origin);
        earlier != later
            && (earlier == Origin::Founded
                || earlier.epoch() < later.epoch()
                || place(earlier).zip(place(later)).is_some_and(|(earlier, later)| earlier < later))
    }

    /// The epoch of a history that has been read, unless that is epoch 0.
    pub(crate) async fn epoch_of(&self, origin: Origin) -> Option<Epoch> {
        let histories = self.histories.lock().await;
        Some(histories.get(&layout::folder_of(origin))?.point.as_ref()?.record.as_ref()?.epoch.clone())
    }

    /// The hash of the first `size` entries under the checkpoint that [`latest`](Self::latest) last gave, if it has that many.
    pub(crate) async fn latest_root_at(&self, size: u64) -> Result<Option<Digest>, ArchiveError> {
        let prefix = self.newest.lock().clone();
        self.root_at(&prefix, size).await
    }

    /// Adds the checkpoint of each history's last seal to the [`checkpoints`](Self::checkpoints).
    pub(crate) async fn read_last_seals(&self) -> Result<(), ArchiveError> {
        let mut all = Vec::new();
        for (folder, names) in self.list_seals().await? {
            let Some(last) = names.last() else { continue };
            all.extend(self.seal(&folder, last).await?.map(|seal| seal.warrant.signed));
        }
        *self.sealed.lock() = all;
        Ok(())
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
            self.has_label(false).await?;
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
        let (mut read, mut last) = (Vec::new(), None);
        for _ in 0..LISTINGS {
            let listed = self.list_pieces(only).await?;
            if last.replace(listed.clone()).is_some_and(|last| last == listed) {
                break;
            }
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
        for name in self.store.list(&under, "").await? {
            if let Some((folder, name)) = only.map(|folder| (folder, &*name)).or(name.split_once('/')) {
                listed.entry(folder.into()).or_default().extend(PieceName::parse(name));
            }
        }
        Ok(listed)
    }

    /// The segments of every history, from the one with the number `first` on.
    async fn list_segments(&self, first: u64) -> Result<BTreeSet<SegmentName>, ArchiveError> {
        let names = self.store.list(SEGMENTS, &SegmentName::lower_bound(first)).await?;
        let unreadable = self.unreadable.lock();
        Ok(names
            .iter()
            .filter_map(|name| SegmentName::parse(name))
            .filter(|it| !unreadable.contains(it))
            .collect())
    }

    /// The segments that have a seal, by the name of each origin's folder.
    async fn list_seals(&self) -> Result<BTreeMap<String, BTreeSet<SegmentName>>, ArchiveError> {
        let mut listed = BTreeMap::<_, BTreeSet<_>>::new();
        for (folder, name) in self.store.list(SEALS, "").await?.iter().filter_map(|it| it.split_once('/')) {
            listed.entry(folder.into()).or_default().extend(SegmentName::parse(name));
        }
        Ok(listed)
    }

    /// The checkpoint in the last sound seal in `folder`, of the segments from the one with the number `first` on.
    async fn last_sealed(&self, folder: &str, first: u64) -> Result<Option<Signed>, ArchiveError> {
        let names = self.store.list(&format!("{SEALS}/{folder}"), &SegmentName::lower_bound(first)).await?;
        let names = BTreeSet::from_iter(names.iter().filter_map(|name| SegmentName::parse(name)));
        for name in names.into_iter().rev() {
            if let Some(seal) = self.seal(folder, &name).await? {
                return Ok(Some(seal.warrant.signed));
            }
        }
        Ok(None)
    }

    /// A segment's seal, unless it is missing or damaged.
    async fn seal(&self, folder: &str, name: &SegmentName) -> Result<Option<Seal>, ArchiveError> {
        let bytes = self.store.get(&name.seal_path(folder), MAX_REST).await?;
        Ok(bytes.and_then(|bytes| Seal::open(&bytes, &self.root, folder, name)))
    }

    /// Whether the label is sound, if there is one. Fails for a later release's archive, and for another fleet's unless
    /// its signatures show that it `is_own`.
    async fn has_label(&self, is_own: bool) -> Result<Option<bool>, ArchiveError> {
        let label = self.store.get(LABEL, MAX_REST).await?;
        label.map(|bytes| layout::check_label(&bytes, self.root, is_own)).transpose()
    }

    async fn segment(&self, name: SegmentName) -> Result<Leaves, ArchiveError> {
        let bytes = self.store.get(&name.to_string(), layout::max_bytes(SEGMENT)).await?;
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
        match prefix.stored().get(number as usize) {
            Some(name) => self.segment(*name).await,
            None => Ok(prefix.leaves(number << HEIGHT..prefix.size().min((number + 1) << HEIGHT))),
        }
    }

    /// The hash of the first `size` entries of `prefix`, if it has that many.
    async fn root_at(&self, prefix: &Prefix, size: u64) -> Result<Option<Digest>, ArchiveError> {
        if size >= prefix.held_start() || size.is_multiple_of(SEGMENT) {
            return Ok(prefix.root_at(size));
        }
        let mut shorter = prefix.first_segments(size >> HEIGHT);
        shorter.extend(shorter.size(), &self.leaves(prefix, size >> HEIGHT).await?);
        Ok(shorter.root_at(size))
    }
}
