//! Puts one history together from an archive's objects. The store is believed in nothing: a piece counts only if the
//! segments and pieces before it lead to the hash that a quorum has signed in it.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use blindnotary_log::{judge::date_ms, protocol::backup::RestorePoint, store::leaves::Leaves};
use blindnotary_log_client::Signed;
use blindnotary_trust::{Checkpoint, Entry, Origin, Receipt};
use futures::{StreamExt, stream};

use super::{
    Archive, ArchiveError, flipped,
    layout::{HEIGHT, Piece, PieceName, SegmentName, max_bytes, short},
    prefix::Prefix,
};

const READ_AHEAD: usize = 16;
/// A larger piece is read only in its turn, so that junk under pieces' names can't fill the memory.
const SMALL: u64 = 1 << 20;
/// A new piece replaces the last ones if that is this many, so a reader needs few requests even for a quiet log.
const MERGED: usize = 8;
/// The most entries of such a piece. Sending those again takes a fraction of a second on any link.
const MAX_MERGED: u64 = 2048;

/// What has been read under one origin.
#[derive(Clone, Default)]
pub(super) struct History {
    /// The name of its origin's folder.
    pub folder: String,
    /// The entries under `point`.
    pub prefix: Arc<Prefix>,
    /// The latest restore point of which nothing is missing.
    pub point: Option<RestorePoint>,
    /// The pieces that are known to be of this history.
    pub pieces: BTreeSet<PieceName>,
    /// Those of them that have the entries after the stored segments. All have been read, and none replaces another.
    used: BTreeSet<PieceName>,
    /// Pieces that end within a segment, and so can't be told to be of this history without reading that.
    pub unplaced: Vec<PieceName>,
    /// The largest tree that is signed in any piece, even one that can't be used.
    pub furthest: Option<Signed>,
    /// Why a piece beyond `point` can't be used.
    pub harm: Option<String>,
}

impl History {
    /// The greatest is the newest, since an epoch's later origins begin with a higher term. Nothing signs that term, so
    /// no restore goes by this.
    pub fn rank(&self) -> Option<(u32, u64, u64)> {
        let RestorePoint { saved, signed, .. } = self.point.as_ref()?;
        let term = saved.applied.map_or(0, |batch| batch.leader_id.term);
        Some((signed.cosignatures.origin.epoch(), term, signed.checkpoint.size))
    }

    /// The last entry of its tail that has a date, with a receipt. The first origin needs none, since it follows no loss.
    pub fn last_dated(&self) -> Option<(Entry, Receipt)> {
        let Signed { checkpoint, cosignatures } = self.point.as_ref()?.signed.clone();
        (cosignatures.origin != Origin::Founded && checkpoint == self.prefix.checkpoint()).then_some(())?;
        let tail = self.prefix.tail();
        let mut entries = (0..tail.count()).rev().filter_map(|at| Some((at, tail.entry(at).ok()?)));
        let (position, entry) = entries.find(|(_, entry)| date_ms(entry).is_some())?;
        let index = self.prefix.tail_start() + position;
        Some((entry, Receipt { index, path: self.prefix.path_to(index), checkpoint, cosignatures }))
    }

    /// The pieces that are needless, since another has been read back.
    pub fn replaced(&self) -> impl Iterator<Item = &PieceName> {
        self.pieces.iter().filter(|name| self.used.iter().any(|other| other.replaces(name)))
    }

    /// Whether release 0.6.0 would take it to end earlier, since it sees none of the pieces that reach its end.
    pub fn has_hidden_end(&self) -> bool {
        self.pieces.iter().filter(|name| name.end == self.prefix.size()).all(PieceName::crosses)
    }

    /// Whether an empty piece follows its last entry. Without one, nothing would show the loss of the last piece.
    pub fn is_capped(&self) -> bool {
        self.pieces.iter().any(|name| name.start == self.prefix.size())
    }

    /// Where the next piece should start, if it ends at `end`. It takes in only pieces that are no longer than what
    /// follows them, so an entry is sent a few times at most.
    pub fn next_start(&self, end: u64) -> u64 {
        let fits = |name: &&PieceName| {
            name.end - name.start <= (end - name.end).max(MAX_MERGED / MERGED as u64)
                && end - name.start <= MAX_MERGED
        };
        let merged = Vec::from_iter(self.used.iter().rev().take_while(fits));
        merged.last().filter(|_| merged.len() >= MERGED).map_or(self.prefix.size(), |name| name.start)
    }

    /// Where the piece begins that has the entry before `start`.
    pub fn start_before(&self, start: u64) -> u64 {
        self.used.iter().find(|name| name.end >= start).map_or(start, |name| name.start.min(start))
    }

    /// Has the next update read everything again.
    pub fn forget(&mut self) {
        *self = Self { furthest: self.furthest.take(), ..Self::default() };
    }

    /// Reads those of `listed` that are new.
    pub async fn update(
        &mut self,
        archive: &Archive,
        folder: &str,
        listed: &BTreeSet<PieceName>,
    ) -> Result<(), ArchiveError> {
        self.pieces.retain(|name| listed.contains(name));
        self.read_new(archive, folder, listed).await?;
        if !self.used.is_subset(listed) {
            // The store has lost them, or no single piece has replaced them.
            let (prefix, mut pieces) = (self.stored_segments(), take(&mut self.pieces));
            pieces.retain(|name| name.end < prefix.size());
            *self = Self { prefix: prefix.into(), pieces, furthest: self.furthest.take(), ..Self::default() };
            self.read_new(archive, folder, listed).await?;
        }
        self.folder = folder.into();
        Ok(())
    }

    fn stored_segments(&self) -> Prefix {
        self.prefix.first_segments(self.prefix.stored().len() as u64)
    }

    async fn read_new(
        &mut self,
        archive: &Archive,
        folder: &str,
        listed: &BTreeSet<PieceName>,
    ) -> Result<(), ArchiveError> {
        let (later, earlier): (Vec<PieceName>, _) = listed.difference(&self.pieces).partition(|name| {
            name.end >= self.prefix.size() || self.used.iter().any(|used| name.replaces(used))
        });
        self.note_known(&earlier);
        let read =
            |name: PieceName| async move { (name, archive.store.get(&name.path(folder), SMALL).await) };
        let mut reads = stream::iter(later).map(read).buffered(READ_AHEAD);
        let mut harms = Vec::new();
        while let Some((name, bytes)) = reads.next().await {
            let bytes = match bytes? {
                None => archive.store.get(&name.path(folder), max_bytes(name.end - name.start)).await?,
                small => small,
            };
            match self.add(archive, folder, name, bytes).await {
                Err(ArchiveError::Damaged(why)) => harms.push((name, why)),
                outcome => outcome?,
            }
        }
        self.note_known(&Vec::from_iter(harms.iter().map(|(name, _)| *name)));
        harms.retain(|(name, _)| name.end >= self.prefix.size() && !self.pieces.contains(name));
        let unknown = listed.difference(&self.pieces).copied();
        self.unplaced = unknown.filter(|name| name.end < self.prefix.held_start()).collect();
        self.harm = harms.into_iter().next().map(|(_, why)| why);
        Ok(())
    }

    /// Notes those of `names` whose entries are here already.
    fn note_known(&mut self, names: &[PieceName]) {
        let is_known = |name: &&PieceName| self.prefix.root_at(name.end).map(short) == Some(name.after);
        self.pieces.extend(names.iter().filter(|_| self.point.is_some()).filter(is_known));
    }

    /// Adds a piece. One that can't be used changes only `furthest`.
    async fn add(
        &mut self,
        archive: &Archive,
        folder: &str,
        name: PieceName,
        bytes: Option<Vec<u8>>,
    ) -> Result<(), ArchiveError> {
        let damaged = |why: &str| ArchiveError::Damaged(format!("{} {why}", name.path(folder)));
        let mut bytes = bytes.ok_or_else(|| damaged("is missing, or can't be read"))?;
        if archive.mends
            && self.point.is_none()
            && name.is_whole()
            && name.start > 0
            && Piece::decode(&bytes).is_none()
        {
            let segments = async |base| self.with_segments(archive, name.start >> HEIGHT, base).await.ok();
            bytes = flipped::mend(bytes, name, segments).await?;
        }
        let Piece { base, leaves, point } =
            Piece::open(&bytes, &archive.root, folder, &name).map_err(damaged)?;
        let tree = point.signed.checkpoint;
        if self.furthest.as_ref().is_none_or(|it| it.checkpoint.size <= tree.size) {
            self.furthest = Some(point.signed.clone());
        }

        let other = || damaged("doesn't follow from the entries before it");
        if name.is_whole() && name.start > self.prefix.held_start() {
            let mut prefix = self.with_segments(archive, name.start >> HEIGHT, base).await?;
            prefix.extend(name.start, &leaves);
            // It may come after later pieces, which still count.
            let (before, rest) = (self.prefix.checkpoint(), self.prefix.leaves(tree.size..u64::MAX));
            let is_signed = prefix.checkpoint() == tree;
            prefix.extend(tree.size, &rest);
            if !is_signed || archive.root_at(&prefix, before.size).await? != Some(before.root) {
                return Err(other());
            }
            self.prefix = prefix.into();
        } else if name.start > self.prefix.size() {
            return Err(damaged("follows entries that are missing"));
        } else if !self.extend(&name, &leaves, tree) {
            return Err(other());
        }
        self.pieces.insert(name);
        self.used.retain(|used| !name.replaces(used));
        if !self.used.iter().any(|used| used.replaces(&name)) {
            self.used.insert(name);
        }
        let place = |point: &RestorePoint| (point.signed.checkpoint.size, point.saved.applied);
        if self.point.as_ref().is_none_or(|last| place(last) <= place(&point)) {
            self.point = Some(point);
        }
        Ok(())
    }

    /// Adds the entries of a piece that touches the prefix, if they fit it and lead to `tree`.
    fn extend(&mut self, name: &PieceName, leaves: &Leaves, tree: Checkpoint) -> bool {
        let (size, known) = (self.prefix.size(), self.prefix.leaves(name.start..name.end));
        if name.start < self.prefix.held_start() || !leaves.bytes().starts_with(known.bytes()) {
            return false;
        }
        let fits = |prefix: &Prefix| prefix.root_at(tree.size) == Some(tree.root);
        if name.end >> HEIGHT > self.prefix.count() {
            let mut prefix = (*self.prefix).clone();
            prefix.extend(name.start, leaves);
            prefix.close();
            prefix.extend(name.start, leaves);
            let fits = self.prefix.unstored().is_none() && fits(&prefix);
            return fits.then(|| self.prefix = prefix.into()).is_some();
        }
        let prefix = Arc::make_mut(&mut self.prefix);
        prefix.extend(name.start, leaves);
        let fits = fits(prefix);
        if !fits {
            prefix.truncate(size);
        }
        fits
    }

    /// The known segments, and those after them up to the `count`th, which is named by `base`.
    async fn with_segments(
        &self,
        archive: &Archive,
        count: u64,
        mut base: u64,
    ) -> Result<Prefix, ArchiveError> {
        let mut prefix = self.stored_segments();
        if count > prefix.count() {
            let listed = archive.list_segments(prefix.count()).await?;
            let mut hashes = Vec::new();
            for number in (prefix.count()..count).rev() {
                let name = SegmentName::numbered(&listed, number).find(|name| name.after == base);
                let name =
                    name.ok_or_else(|| ArchiveError::Damaged(format!("segment {number} is missing")))?;
                hashes.push(name.hash);
                base = name.before;
            }
            hashes.into_iter().rev().for_each(|hash| _ = prefix.push(hash));
        }
        Ok(prefix)
    }
}
