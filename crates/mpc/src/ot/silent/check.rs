//! The sums by which a holder checks the keeper's trees.
//!
//! A false correction changes two nodes of its level, and which two depends on the puncture. So for each level and
//! each bit of a node's number, the check takes the sum of the right children that have that bit: wherever the error
//! falls, those sums say where. docs/spec/silent-ot.md#against-a-cheating-keeper has the argument.

use blindnotary_crypto::{Gf128, Lanes, Prg, Row, Vectorized, dot, vectorized, wipe_slice};

use super::tree::{Punctures, add, along_row};
use super::{DEPTH, GROUP};

/// A tree's sums: one for each pair of bits of a leaf's number.
pub(super) const SUMS: usize = DEPTH * (DEPTH - 1) / 2;

/// What a group's right children of one level add up to.
#[derive(Default)]
pub(super) struct LevelSums {
    pub total: Row,
    /// For each count of trailing ones, the sum of the running totals at the rows whose numbers have that many.
    by_ones: [Row; DEPTH],
}

impl LevelSums {
    /// Takes the running `total` up to and including a row.
    #[inline(always)]
    pub fn note<L: Lanes>(&mut self, row: usize, total: &Row) {
        let sum = &mut self.by_ones[row.trailing_ones() as usize];
        along_row!(|at| add(&mut sum[at..], L::load(&total[at..])));
    }

    /// Appends the level's sums that are checked, as they are once a holder has made these repairs.
    pub fn append(&mut self, level: usize, repairs: Option<(&Punctures, &Row)>, sums: &mut Vec<Row>) {
        vectorized(Append { by_ones: &mut self.by_ones[..=level], repairs });
        sums.extend_from_slice(&self.by_ones[..level]);
    }
}

impl Drop for LevelSums {
    fn drop(&mut self) {
        wipe_slice(&mut self.total);
        wipe_slice(&mut self.by_ones);
    }
}

/// The running totals at the end of every run of 2ⁱ rows add up to the odd runs, whose numbers have bit i.
struct Append<'a> {
    by_ones: &'a mut [Row],
    repairs: Option<(&'a Punctures, &'a Row)>,
}

impl Vectorized for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let mut suffix = Row::default();
        let bytes =
            self.repairs.map(|(punctures, _)| [0, 8].map(|shift| punctures.map(|all| (all >> shift) as u8)));
        for (bit, sum) in self.by_ones.iter_mut().enumerate().rev() {
            along_row!(|at| add(&mut suffix[at..], L::load(&sum[at..])));
            *sum = suffix;
            if let (Some(bytes), Some((_, repairs))) = (&bytes, self.repairs) {
                along_row!(|at| add(
                    &mut sum[at..],
                    L::load(&repairs[at..]) & L::bit_masks(&bytes[bit / 8][at..], bit % 8)
                ));
            }
        }
    }
}

/// The inner product of the sums of some groups, from `first_group` on, with their coefficients.
pub(super) fn combine(seed: Gf128, first_group: usize, sums: &[Row]) -> Gf128 {
    let mut prg = Prg::new(seed).skip(first_group * SUMS * GROUP);
    let mut coefficients = [Gf128::ZERO; SUMS * GROUP];
    sums.as_flattened().chunks(SUMS * GROUP).fold(Gf128::ZERO, |total, sums| {
        prg.fill(&mut coefficients);
        total ^ dot(sums, &coefficients)
    })
}

/// The sum of the coefficients of every sum that includes a puncture, in constant time.
pub(super) fn at_punctures(seed: Gf128, groups: &[Punctures]) -> Gf128 {
    let mut prg = Prg::new(seed);
    let mut coefficients = [Row::default(); SUMS];
    let mut total = Gf128::ZERO;
    for punctures in groups {
        prg.fill(coefficients.as_flattened_mut());
        let pairs = (1..DEPTH).flat_map(|level| (0..level).map(move |bit| (level, bit)));
        for (row, (level, bit)) in coefficients.iter().zip(pairs) {
            for (coefficient, puncture) in row.iter().zip(punctures) {
                total ^= coefficient.mask(puncture >> level & puncture >> bit & 1 == 1);
            }
        }
    }
    total
}
