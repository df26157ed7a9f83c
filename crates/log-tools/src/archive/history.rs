//! Puts one history together from an archive's objects. The store is believed in nothing: a piece counts only if the
//! segments and pieces before it lead to the hash that a quorum has signed in it.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use blindnotary_log::protocol::backup::RestorePoint;
use blindnotary_log_client::{Signed, protocol::message::MAX_READ};
use futures::{StreamExt, stream};

use super::{
    Archive, ArchiveError,
    layout::{HEIGHT, Piece, PieceName, SegmentName, short},
    prefix::Prefix,
    store::{BRISK, BULK},
};

const READ_AHEAD: usize = 16;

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
    /// Those of them that make up the tail. All have been read, and the first needs no other.
    used: Vec<PieceName>,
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

    /// The pieces that a later one has replaced. Every writer goes by one order, so two never delete each other's last.
    pub fn replaced(&self) -> impl Iterator<Item = &PieceName> {
        self.pieces.iter().take_while(|name| Some(*name) < self.used.first())
    }

    /// How many pieces a reader needs.
    pub fn length(&self) -> usize {
        self.used.len()
    }

    /// The index of the first entry of the last piece.
    pub fn last_start(&self) -> u64 {
        self.used.last().map_or(0, |name| name.start)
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
        if !self.used.iter().all(|name| listed.contains(name)) {
            // Another writer has replaced them, or the store has lost them.
            let prefix = self.prefix.first_segments(self.prefix.count()).into();
            self.pieces.retain(|name| name.end < self.prefix.tail_start());
            *self = Self {
                prefix,
                pieces: take(&mut self.pieces),
                furthest: self.furthest.take(),
                ..Self::default()
            };
        }
        self.folder = folder.into();
        let (earlier, later): (Vec<PieceName>, _) =
            listed.difference(&self.pieces).partition(|name| name.end < self.prefix.size());
        self.note_known(&earlier);
        let read = |name: PieceName| async move {
            let patience = if name.end - name.start > MAX_READ { BULK } else { BRISK };
            (name, archive.store.get(&name.path(folder), patience).await)
        };
        let mut reads = stream::iter(later).map(read).buffered(READ_AHEAD);
        let mut harms = Vec::new();
        while let Some((name, bytes)) = reads.next().await {
            match self.add(archive, folder, name, bytes?).await {
                Err(ArchiveError::Damaged(why)) => harms.push((name, why)),
                outcome => outcome?,
            }
        }
        self.note_known(&Vec::from_iter(harms.iter().map(|(name, _)| *name)));
        harms.retain(|(name, _)| name.end >= self.prefix.size() && !self.pieces.contains(name));
        let unknown = listed.difference(&self.pieces).copied();
        self.unplaced = unknown.filter(|name| name.end < self.prefix.tail_start()).collect();
        self.harm = harms.into_iter().next().map(|(_, why)| why);
        Ok(())
    }

    /// Notes those of `names` whose entries are here already.
    fn note_known(&mut self, names: &[PieceName]) {
        let is_known = |name: &&PieceName| self.prefix.root_at(name.end).map(short) == Some(name.after);
        self.pieces.extend(names.iter().filter(|_| self.point.is_some()).filter(is_known));
    }

    /// Adds a piece that ends no earlier than the prefix. One that can't be used changes only `furthest`.
    async fn add(
        &mut self,
        archive: &Archive,
        folder: &str,
        name: PieceName,
        bytes: Option<Vec<u8>>,
    ) -> Result<(), ArchiveError> {
        let damaged = |why: &str| ArchiveError::Damaged(format!("{} {why}", name.path(folder)));
        let bytes = bytes.ok_or_else(|| damaged("is missing"))?;
        let Piece { base, leaves, point } =
            Piece::open(&bytes, &archive.root, folder, &name).map_err(damaged)?;
        let tree = point.signed.checkpoint;
        if self.furthest.as_ref().is_none_or(|it| it.checkpoint.size <= tree.size) {
            self.furthest = Some(point.signed.clone());
        }

        let other = || damaged("doesn't follow from the entries before it");
        if name.is_whole() && Some(&name) < self.used.first() {
            // Its writer deletes it, since another has the same entries.
            self.note_known(&[name]);
            return self.pieces.contains(&name).then_some(()).ok_or_else(other);
        } else if name.is_whole() {
            let mut prefix = self.with_segments(archive, name.start >> HEIGHT, base).await?;
            prefix.extend(name.start, &leaves);
            let before = self.prefix.checkpoint();
            if prefix.checkpoint() != tree
                || archive.root_at(&prefix, before.size).await? != Some(before.root)
            {
                return Err(other());
            }
            self.prefix = prefix.into();
            self.used.clear();
        } else {
            let size = self.prefix.size();
            if name.start > size {
                return Err(damaged("follows entries that are missing"));
            }
            let prefix = Arc::make_mut(&mut self.prefix);
            prefix.extend(name.start, &leaves);
            if prefix.checkpoint() != tree {
                prefix.truncate(size);
                return Err(other());
            }
        }
        self.pieces.insert(name);
        self.used.push(name);
        let place = |point: &RestorePoint| (point.signed.checkpoint.size, point.saved.applied);
        if self.point.as_ref().is_none_or(|last| place(last) <= place(&point)) {
            self.point = Some(point);
        }
        Ok(())
    }

    /// The known segments, and those after them up to the `count`th, which is named by `base`.
    async fn with_segments(
        &self,
        archive: &Archive,
        count: u64,
        mut base: u64,
    ) -> Result<Prefix, ArchiveError> {
        let mut prefix = self.prefix.first_segments(self.prefix.count());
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
