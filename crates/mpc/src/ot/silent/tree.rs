//! Correlated GGM trees ("half trees"), a group at a time.
//!
//! A node's right child is its hash, and its left child is the rest, so every level has the same sum:
//! Δ for the keeper, and zero for the holder. Their nodes differ, by Δ, only on the path to the puncture.

use blindnotary_crypto::{
    Ccr, Gf128, Lanes, Secret, Vectorized, dots_with_public, scale, vectorized, xor_into,
};
use zeroize::Zeroizing;

use super::{DEPTH, GROUP, LEAVES};

/// The levels that a group's trees grow side by side. Then one tree alone has enough nodes to keep the cipher busy,
/// and grows on by itself within the nearest cache.
const TOP: usize = if cfg!(target_family = "wasm") { 7 } else { 5 };
/// As many nodes as a sliced cipher takes.
const ROWS_AT_ONCE: usize = 128 / GROUP;
/// The blocks of working memory that a [`Grove`] borrows.
pub(super) const ROOM: usize = GROUP << TOP;

/// One block for each tree of a group.
pub(super) type Row = [Gf128; GROUP];

/// The blocks that a keeper sends for a group: a row for each level but the first.
pub(super) type Corrections = [Row; DEPTH - 1];

/// Each tree's puncture. Bit i is the holder's base bit for level i.
pub(super) type Punctures = [u16; GROUP];

/// A group of trees whose top levels have grown.
pub(super) struct Grove<'a> {
    hash: Ccr,
    /// The nodes at the end of those levels, with a tree to each column.
    nodes: &'a mut [Row],
    /// What the caller gave, plus the sum of the right children of each level that has grown.
    sums: Zeroizing<Corrections>,
    /// Only the holder has these.
    punctures: Option<&'a Punctures>,
}

impl<'a> Grove<'a> {
    /// The keeper's trees, from their first base keys. Once all have grown, [`Self::sums`] has the corrections,
    /// less the other base keys.
    pub fn of_keeper(room: &'a mut [Gf128], hash: Ccr, mut offsets: Row, keys: &Row, delta: Gf128) -> Self {
        xor_into(&mut offsets, keys);
        let nodes = room.as_chunks_mut().0;
        nodes[..2].fill(offsets);
        xor_into(&mut nodes[0], &[delta; GROUP]);
        Self { hash, nodes, sums: Zeroizing::default(), punctures: None }.with_top()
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
        let mut sums = Zeroizing::new(*sent);
        xor_into(sums.as_flattened_mut(), macs[1..].as_flattened());
        Self { hash, nodes, sums, punctures: Some(punctures) }.with_top()
    }

    fn with_top(mut self) -> Self {
        for level in 1..TOP {
            let (lefts, rights) = self.nodes[..2 << level].split_at_mut(1 << level);
            let sums = &mut self.sums[level - 1];
            xor_into(sums, &self.hash.branch(lefts, rights));
            if let Some(punctures) = self.punctures {
                let paths = punctures.map(|puncture| in_both_halves(usize::from(puncture) % (1 << level)));
                vectorized(Repair { lefts, rights, paths: &paths, repair: sums });
            }
        }
        self
    }

    /// Overwrites `leaves` with those of one tree. Call it once for each. `meanwhile` is called at even intervals.
    pub fn grow(&mut self, tree: usize, leaves: &mut [Gf128], mut meanwhile: impl FnMut()) {
        for (leaf, row) in leaves.iter_mut().zip(&*self.nodes) {
            *leaf = row[tree];
        }
        // From here on, a row has nodes of this tree alone.
        let rows: &mut [Row] = leaves.as_chunks_mut().0;
        for level in TOP..DEPTH {
            let (lefts, rights) = rows[..(2 << level) / GROUP].split_at_mut((1 << level) / GROUP);
            let sum = &mut self.sums[level - 1][tree];
            for (lefts, rights) in lefts.chunks_mut(ROWS_AT_ONCE).zip(rights.chunks_mut(ROWS_AT_ONCE)) {
                meanwhile();
                *sum = self.hash.branch(lefts, rights).into_iter().fold(*sum, |sum, part| sum ^ part);
            }
            if let Some(punctures) = self.punctures {
                let path = usize::from(punctures[tree]) % (1 << level);
                let repair = std::array::from_fn(|column| sum.mask(column == path % GROUP));
                vectorized(Repair {
                    lefts,
                    rights,
                    paths: &[in_both_halves(path / GROUP); GROUP],
                    repair: &repair,
                });
            }
        }
    }

    /// Overwrites `leaves` with those of every tree, one tree after another.
    pub fn grow_all(&mut self, leaves: &mut [Gf128]) {
        for (tree, leaves) in leaves.chunks_mut(LEAVES).enumerate() {
            self.grow(tree, leaves, || ());
        }
    }

    /// For a keeper, the sum of each level's right children.
    pub fn sums(&self) -> &Corrections {
        &self.sums
    }
}

/// Each tree's inner product with the weights that `point` gives, which must be public.
pub(super) fn weigh(leaves: &[Gf128], point: &[Gf128]) -> Row {
    let trees = leaves.as_chunks().0.first_chunk().expect("a whole group has grown");
    vectorized(Weigh { trees, weights: &weights(point) })
}

fn in_both_halves(number: usize) -> Gf128 {
    bytemuck::cast([number as u64; 2])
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

struct Weigh<'a> {
    trees: &'a [[Gf128; LEAVES]; GROUP],
    weights: &'a [Gf128],
}

impl Vectorized for Weigh<'_> {
    type Output = Row;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Row {
        let weights = &self.weights[..LEAVES];
        if !L::CHEAP_PRODUCTS {
            // Both parties derive the weights from what the keeper has sent.
            return dots_with_public(&side_by_side(self.trees), weights);
        }
        let mut sums = [Gf128::ZERO; GROUP];
        // Four trees share each weight.
        for (sums, trees) in sums.chunks_mut(4).zip(self.trees.as_chunks::<4>().0) {
            let mut four = [L::NOTHING; 4];
            for at in (0..LEAVES).step_by(L::WIDTH) {
                let weights = L::load(&weights[at..]);
                for (sum, tree) in four.iter_mut().zip(trees) {
                    *sum = *sum ^ L::load(&tree[at..]).times(weights);
                }
            }
            for (sum, lanes) in sums.iter_mut().zip(four) {
                *sum = L::reduce(lanes).total();
            }
        }
        sums
    }
}

/// The same leaves, with a tree to each column.
fn side_by_side(trees: &[[Gf128; LEAVES]; GROUP]) -> Secret<Row> {
    let mut rows: Secret<Row> = Secret::new(bytemuck::zeroed_vec(LEAVES));
    // A line of the cache at a time. All the trees at once would compete for the same few places in it.
    for (part, trees) in trees.as_chunks::<4>().0.iter().enumerate() {
        for (leaf, row) in rows.iter_mut().enumerate().take(LEAVES) {
            for (column, tree) in trees.iter().enumerate() {
                row[4 * part + column] = tree[leaf];
            }
        }
    }
    rows
}

/// Each leaf's weight in the check: the product of `point`'s coordinates at the set bits of its number.
pub(super) fn weights(point: &[Gf128]) -> Vec<Gf128> {
    let mut weights = vec![Gf128::ONE; LEAVES];
    for (level, &coordinate) in point[..DEPTH].iter().enumerate() {
        let (without, with) = weights[..2 << level].split_at_mut(1 << level);
        scale(without, coordinate, with);
    }
    weights
}

/// The weight of one leaf, in constant time.
pub(super) fn weight_of(puncture: u16, point: &[Gf128]) -> Gf128 {
    let factor = |level: usize| Gf128::ONE ^ (Gf128::ONE ^ point[level]).mask(puncture >> level & 1 == 1);
    (0..DEPTH).fold(Gf128::ONE, |weight, level| weight * factor(level))
}
