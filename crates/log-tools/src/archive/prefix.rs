//! The beginning of one history of the log: the names of its segments, and the entries after those. No I/O.

use std::{ops::Range, sync::Arc};

use blindnotary_log::store::{
    leaves::Leaves,
    tree::{self, Node, Tree},
};
use blindnotary_trust::{Checkpoint, Digest};
use tlog_tiles::record_hash;

use super::layout::{HEIGHT, SEGMENT, SegmentName, short};

#[derive(Clone, Default)]
pub(super) struct Prefix {
    /// With the tree above them.
    sealed: Arc<(Vec<SegmentName>, Tree)>,
    tail: Leaves,
    within: Tree,
    /// What this was when its last segment became full, if that segment's entries are only in pieces so far.
    unstored: Option<Arc<Self>>,
}

impl Prefix {
    pub fn segments(&self) -> &[SegmentName] {
        &self.sealed.0
    }

    /// The segments that are known to be objects.
    pub fn stored(&self) -> &[SegmentName] {
        &self.segments()[..(self.held_start() >> HEIGHT) as usize]
    }

    /// The last segment, if it isn't among those.
    pub fn unstored(&self) -> Option<(SegmentName, &Leaves)> {
        Some((*self.segments().last()?, &self.unstored.as_ref()?.tail))
    }

    pub fn note_stored(&mut self) {
        self.unstored = None;
    }

    /// The index of the first entry that it holds itself.
    pub fn held_start(&self) -> u64 {
        self.unstored.as_deref().unwrap_or(self).tail_start()
    }

    /// Those of the entries in `range` that it holds itself.
    pub fn leaves(&self, range: Range<u64>) -> Leaves {
        let mut leaves = Leaves::default();
        for part in self.unstored.as_deref().into_iter().chain([self]) {
            let [from, to] = [range.start, range.end]
                .map(|at| at.clamp(part.tail_start(), part.size()) - part.tail_start());
            leaves.extend(&part.tail, from..to).expect("they are in the tail");
        }
        leaves
    }

    pub fn has(&self, name: &SegmentName) -> bool {
        self.segments().get(name.number as usize) == Some(name)
    }

    pub fn count(&self) -> u64 {
        self.segments().len() as u64
    }

    pub fn tail(&self) -> &Leaves {
        &self.tail
    }

    pub fn tail_start(&self) -> u64 {
        self.count() << HEIGHT
    }

    pub fn size(&self) -> u64 {
        self.tail_start() + self.tail.count()
    }

    pub fn checkpoint(&self) -> Checkpoint {
        let size = self.size();
        Checkpoint { size, root: self.root_at(size).expect("a tree has its own peaks") }
    }

    /// The short hash of the log at the end of its last segment.
    pub fn base(&self) -> u64 {
        short(self.sealed.1.root())
    }

    /// The hash of the first `size` entries, if that needs no segment's entries.
    pub fn root_at(&self, size: u64) -> Option<Digest> {
        tree::root(size, |node| self.node(node).ok_or(())).ok()
    }

    fn node(&self, Node { level, number }: Node) -> Option<Digest> {
        match level.checked_sub(HEIGHT) {
            Some(level) => self.sealed.1.get(Node { level, number }),
            None => match number.checked_sub(self.tail_start() >> level) {
                Some(number) => self.within.get(Node { level, number }),
                None => self.unstored.as_ref()?.node(Node { level, number }),
            },
        }
    }

    /// The roots of the complete subtrees of the first `size` entries, the largest first. It must hold their end.
    pub fn peaks(&self, size: u64) -> Vec<Digest> {
        let levels = (0..u64::BITS as u8).rev().filter(|level| (size >> level) % 2 == 1);
        levels.filter_map(|level| self.node(Node { level, number: (size >> level) - 1 })).collect()
    }

    /// The audit path of an entry of the tail.
    pub fn path_to(&self, index: u64) -> Vec<Digest> {
        tree::audit_path(index, self.size(), |node| self.node(node).ok_or(())).expect("it is in the tail")
    }

    /// The audit path of a segment in the whole tree.
    pub fn path_of(&self, number: u64) -> Vec<Digest> {
        let mut above = self.sealed.1.clone();
        if self.tail.count() > 0 {
            above.push(self.within.root());
        }
        let path = tree::audit_path(number, above.level(0).len() as u64, |node| above.get(node).ok_or(()));
        path.expect("a tree has its own nodes")
    }

    /// Adds those of `leaves`, the first of which has the index `start`, that follow the tail and fit into its segment.
    /// They must touch it.
    pub fn extend(&mut self, start: u64, leaves: &Leaves) {
        let [from, to] =
            [self.size(), self.tail_start() + SEGMENT].map(|at| (at - start).min(leaves.count()));
        (from..to).for_each(|position| self.within.push(record_hash(leaves.get(position)).0));
        self.tail.extend(leaves, from..to).expect("they are among the leaves");
    }

    /// Makes an [unstored](Self::unstored) segment of the tail, if that is full. No earlier one may be unstored.
    pub fn close(&mut self) {
        let Some(hash) = self.within.get(Node { level: HEIGHT, number: 0 }) else { return };
        let full = std::mem::take(self);
        self.sealed = full.sealed.clone();
        self.push(hash);
        self.unstored = Some(full.into());
    }

    /// Puts the segment with this hash in place of the tail.
    pub fn push(&mut self, hash: Digest) -> SegmentName {
        let (number, before) = (self.count(), self.base());
        let (names, above) = Arc::make_mut(&mut self.sealed);
        above.push(hash);
        names.push(SegmentName { number, before, after: short(above.root()), hash });
        (self.tail, self.within, self.unstored) = Default::default();
        names[number as usize]
    }

    /// Its first `count` segments, with no tail.
    pub fn first_segments(&self, count: u64) -> Self {
        let sealed = match count == self.count() {
            true => self.sealed.clone(),
            false => {
                let names = &self.segments()[..count as usize];
                Arc::new((names.to_vec(), names.iter().map(|name| name.hash).collect()))
            }
        };
        Self { sealed, ..Self::default() }
    }

    /// Drops the tail's entries from the index `size` on.
    pub fn truncate(&mut self, size: u64) {
        let mut kept = Leaves::default();
        kept.extend(&self.tail, 0..size - self.tail_start()).expect("they are in the tail");
        (self.tail, self.within) = Default::default();
        self.extend(self.tail_start(), &kept);
    }
}

/// The entries in a segment's object, if it is exactly what its name says.
pub(super) fn check_segment(name: &SegmentName, bytes: Vec<u8>) -> Option<Leaves> {
    let length = bytes.len();
    let leaves = Leaves::parse(bytes);
    let fits = leaves.count() == SEGMENT
        && leaves.bytes().len() == length
        && Tree::from_iter(leaves.iter().map(|leaf| record_hash(leaf).0)).root() == name.hash;
    fits.then_some(leaves)
}
