//! Correlated GGM trees ("half trees"), a group at a time and a tree to each column.
//!
//! A node's right child is its hash, and its left child is the rest, so every level has the same sum:
//! Δ for the keeper, and zero for the holder. Their nodes differ, by Δ, only on the path to the puncture.

use blindnotary_crypto::{Ccr, Gf128, Lanes, Vectorized, dots_with_public, scale, vectorized, xor_into};

use super::{DEPTH, GROUP, LEAVES};

/// One block for each tree of a group.
pub(super) type Row = [Gf128; GROUP];

/// The blocks that a keeper sends for a group: a row for each level but the first.
pub(super) type Corrections = [Row; DEPTH - 1];

/// Each tree's puncture. Bit i is the holder's base bit for level i.
pub(super) type Punctures = [u16; GROUP];

/// Room for a group's nodes, which end as its leaves.
pub(super) struct Grove<'a>(pub &'a mut [Gf128]);

impl Grove<'_> {
    fn rows(&mut self) -> &mut [Row] {
        self.0.as_chunks_mut().0
    }

    /// Grows the keeper's trees from its first base keys. Returns the corrections, less the other base keys.
    pub fn grow(&mut self, hash: &Ccr, offsets: &Row, keys: &Row, delta: Gf128) -> Corrections {
        self.plant(offsets, keys);
        xor_into(&mut self.rows()[0], &[delta; GROUP]);
        std::array::from_fn(|i| self.branch(hash, i + 1))
    }

    /// Grows the holder's trees from its base MACs. No address depends on a puncture.
    pub fn regrow(
        &mut self,
        hash: &Ccr,
        offsets: &Row,
        macs: &[Row],
        punctures: &Punctures,
        sent: &Corrections,
    ) {
        self.plant(offsets, &macs[0]);
        for level in 1..DEPTH {
            let mut repair = self.branch(hash, level);
            xor_into(&mut repair, &macs[level]);
            xor_into(&mut repair, &sent[level - 1]);
            self.repair(level, punctures, &repair);
        }
    }

    /// Each tree's inner product with `weights`, which must be public.
    pub fn weigh(&self, weights: &[Gf128]) -> Row {
        vectorized(Weigh { leaves: self.0.as_chunks().0, weights })
    }

    fn plant(&mut self, offsets: &Row, tags: &Row) {
        self.rows()[0] = *offsets;
        xor_into(&mut self.rows()[0], tags);
        self.rows()[1] = self.rows()[0];
    }

    /// Doubles the nodes, with the right children above the left ones. Returns the right ones' sum.
    fn branch(&mut self, hash: &Ccr, level: usize) -> Row {
        let (lefts, rights) = self.rows()[..2 << level].split_at_mut(1 << level);
        hash.branch(lefts, rights)
    }

    /// Adds `repair` to both children of each tree's node on the path.
    fn repair(&mut self, level: usize, punctures: &Punctures, repair: &Row) {
        let (lefts, rights) = self.rows()[..2 << level].split_at_mut(1 << level);
        let paths = punctures.map(|puncture| Gf128((u128::from(puncture) % (1 << level)) * BOTH_HALVES));
        vectorized(Repair { lefts, rights, paths: &paths, repair });
    }
}

/// The number 1 in each half of a block.
const BOTH_HALVES: u128 = 1 << 64 | 1;

struct Repair<'a> {
    lefts: &'a mut [Row],
    rights: &'a mut [Row],
    /// Each tree's node on the path, in both halves of a block.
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
    leaves: &'a [Row],
    weights: &'a [Gf128],
}

impl Vectorized for Weigh<'_> {
    type Output = Row;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Row {
        if !L::CHEAP_PRODUCTS {
            // Both parties derive the weights from what the keeper has sent.
            return dots_with_public(self.leaves, self.weights);
        }
        let mut sums = [Gf128::ZERO; GROUP];
        // Four registers share each weight.
        for first in (0..GROUP).step_by(4 * L::WIDTH) {
            let mut four = [L::NOTHING; 4];
            for (row, &weight) in self.leaves.iter().zip(self.weights) {
                for (i, sum) in four.iter_mut().enumerate() {
                    *sum = *sum ^ L::load(&row[first + i * L::WIDTH..]).times(L::splat(weight));
                }
            }
            for (i, sum) in four.into_iter().enumerate() {
                L::reduce(sum).store(&mut sums[first + i * L::WIDTH..]);
            }
        }
        sums
    }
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
