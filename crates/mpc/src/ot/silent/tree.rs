//! Correlated GGM trees ("half trees"), a group at a time.
//!
//! A node's right child is its hash, and its left child is the rest, so every level has the same sum:
//! Δ for the keeper, and zero for the holder. Their nodes differ, by Δ, only on the path to the puncture.

use std::hint::black_box;

use blindnotary_crypto::{Ccr, Gf128, Lanes, Vectorized, vectorized, wipe_slice, xor_into};

use super::{DEPTH, GROUP, LEAVES};

/// The levels that a group's trees grow side by side on their way to the encoder. Then one tree alone has enough nodes
/// to keep the cipher busy, and grows on by itself within the nearest cache.
const TOP: usize = if cfg!(target_family = "wasm") { 7 } else { 5 };
/// As many nodes as a sliced cipher takes.
const ROWS_AT_ONCE: usize = 128 / GROUP;
/// The blocks of working memory for those levels, and for whole trees.
pub(super) const TOP_ROOM: usize = GROUP << TOP;
pub(super) const WHOLE_ROOM: usize = GROUP * LEAVES;

/// One block for each tree of a group.
pub(super) type Row = [Gf128; GROUP];

/// The blocks that a keeper sends for a group: a row for each level but the first.
pub(super) type Corrections = [Row; DEPTH - 1];

/// Each tree's puncture. Bit i is the holder's base bit for level i.
pub(super) type Punctures = [u16; GROUP];

/// A group of trees, which grow side by side until they fill the room that they were given.
pub(super) struct Grove<'a> {
    hash: Ccr,
    /// That room, with a tree to each column.
    nodes: &'a mut [Row],
    /// What the caller gave, plus the sum of the right children of each level that has grown side by side.
    sums: Corrections,
    /// Only the holder has these.
    punctures: Option<&'a Punctures>,
}

impl<'a> Grove<'a> {
    /// The keeper's trees, from their first base keys. Once they have filled a whole room, [`Self::sums`] has the corrections,
    /// less the other base keys.
    pub fn of_keeper(room: &'a mut [Gf128], hash: Ccr, mut offsets: Row, keys: &Row, delta: Gf128) -> Self {
        xor_into(&mut offsets, keys);
        let nodes = room.as_chunks_mut().0;
        nodes[..2].fill(offsets);
        xor_into(&mut nodes[0], &[delta; GROUP]);
        Self { hash, nodes, sums: Corrections::default(), punctures: None }
    }

    /// The holder's trees, from their base MACs. No address depends on a puncture.
    pub fn of_holder(
        room: &'a mut [Gf128],
        hash: Ccr,
        mut offsets: Row,
        macs: &[Row],
        punctures: &'a Punctures,
        sent: &Corrections,
    ) -> Self {
        xor_into(&mut offsets, &macs[0]);
        let nodes = room.as_chunks_mut().0;
        nodes[..2].fill(offsets);
        let mut sums = *sent;
        xor_into(sums.as_flattened_mut(), macs[1..].as_flattened());
        Self { hash, nodes, sums, punctures: Some(punctures) }
    }

    /// Grows the trees side by side, and shows `each` every level's right children. Call it once.
    pub fn fill_room(&mut self, mut each: impl FnMut(&[Row])) {
        for level in 1..self.nodes.len().ilog2() as usize {
            let (lefts, rights) = self.nodes[..2 << level].split_at_mut(1 << level);
            let sums = &mut self.sums[level - 1];
            xor_into(sums, &self.hash.branch(lefts, rights));
            if let Some(punctures) = self.punctures {
                let paths = punctures.map(|puncture| in_both_halves(i64::from(puncture % (1 << level))));
                vectorized(Repair { lefts, rights, paths: &paths, repair: sums });
            }
            each(rights);
        }
    }

    /// Overwrites `leaves` with those of one tree. Call it once for each, when the room is full. `meanwhile` is called at even intervals.
    #[inline(always)]
    pub fn grow(&mut self, tree: usize, leaves: &mut [Gf128], mut meanwhile: impl FnMut()) {
        for (leaf, row) in leaves.iter_mut().zip(&*self.nodes) {
            *leaf = row[tree];
        }
        // From here on, a row has nodes of this tree alone.
        let rows: &mut [Row] = leaves.as_chunks_mut().0;
        for level in self.nodes.len().ilog2() as usize..DEPTH {
            let (lefts, rights) = rows[..(2 << level) / GROUP].split_at_mut((1 << level) / GROUP);
            let mut columns = Row::default();
            for (lefts, rights) in lefts.chunks_mut(ROWS_AT_ONCE).zip(rights.chunks_mut(ROWS_AT_ONCE)) {
                meanwhile();
                let sums = self.hash.branch(lefts, rights);
                if self.punctures.is_some() {
                    xor_into(&mut columns, &sums);
                }
            }
            if let Some(punctures) = self.punctures {
                let sum = columns.iter().fold(self.sums[level - 1][tree], |sum, &part| sum ^ part);
                let path = punctures[tree] % (1 << level);
                vectorized(RepairOne { lefts, rights, path, repair: sum });
            }
        }
    }

    /// For a keeper, the sum of each level's right children.
    pub fn sums(&self) -> &Corrections {
        &self.sums
    }
}

impl Drop for Grove<'_> {
    fn drop(&mut self) {
        wipe_slice(&mut self.sums);
    }
}

fn in_both_halves(number: i64) -> Gf128 {
    bytemuck::cast([number; 2])
}

/// Adds to both children of each column's node on the path.
struct Repair<'a> {
    lefts: &'a mut [Row],
    rights: &'a mut [Row],
    /// The row of each column's node on the path, in both halves of a block.
    paths: &'a Row,
    repair: &'a Row,
}

impl Vectorized for Repair<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let minus_one = L::splat(Gf128(u128::MAX));
        let mut countdowns = *self.paths;
        for (left, right) in self.lefts.iter_mut().zip(self.rights) {
            for at in (0..GROUP).step_by(L::WIDTH) {
                let before = L::load(&countdowns[at..]);
                let after = before.add_halves(minus_one);
                after.store(&mut countdowns[at..]);
                // The sign changes once: at the node on the path.
                let repair = L::load(&self.repair[at..]) & (before ^ after).negative_halves();
                (L::load(&left[at..]) ^ repair).store(&mut left[at..]);
                (L::load(&right[at..]) ^ repair).store(&mut right[at..]);
            }
        }
    }
}

/// Adds to both children of the node on the path, in rows that have one tree's nodes in order.
struct RepairOne<'a> {
    lefts: &'a mut [Row],
    rights: &'a mut [Row],
    path: u16,
    repair: Gf128,
}

impl Vectorized for RepairOne<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let minus_one = L::splat(Gf128(u128::MAX));
        let step = L::splat(in_both_halves(-(L::WIDTH as i64)));
        // The optimiser must not see that the countdown is a comparison, or it may branch.
        let firsts = black_box([0, 1, 2, 3].map(|lane| in_both_halves(i64::from(self.path) - lane)));
        let mut countdown = L::load(&firsts);
        for (left, right) in self.lefts.iter_mut().zip(self.rights) {
            for at in (0..GROUP).step_by(L::WIDTH) {
                let is_zero = (countdown ^ countdown.add_halves(minus_one)).negative_halves();
                let repair = L::splat(self.repair) & is_zero;
                (L::load(&left[at..]) ^ repair).store(&mut left[at..]);
                (L::load(&right[at..]) ^ repair).store(&mut right[at..]);
                countdown = countdown.add_halves(step);
            }
        }
    }
}
