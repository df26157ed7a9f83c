//! The sums by which a holder checks the keeper's trees.
//!
//! A false correction changes two nodes of its level, and which two depends on the puncture. So for each level and
//! each bit of a node's number, the check takes the sum of the right children that have that bit: wherever the error
//! falls, those sums say where. docs/spec/silent-ot.md#against-a-cheating-keeper has the argument.

use blindnotary_crypto::{Gf128, Lanes, Prg, Vectorized, dot, vectorized};

use super::tree::{Punctures, Row};
use super::{DEPTH, GROUP};

/// A tree's sums: one for each pair of bits of a leaf's number.
pub(super) const SUMS: usize = DEPTH * (DEPTH - 1) / 2;

/// Appends the sums of one level of a group, from its right children.
pub(super) fn add_sums(rights: &[Row], sums: &mut Vec<Row>) {
    let start = sums.len();
    sums.resize(start + rights.len().ilog2() as usize, Row::default());
    vectorized(SumByBit { rows: rights, sums: &mut sums[start..] });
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

/// Adds each row to the sums that the bits of its number name.
struct SumByBit<'a> {
    rows: &'a [Row],
    sums: &'a mut [Row],
}

impl Vectorized for SumByBit<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let (eights, few) = self.rows.as_chunks::<8>();
        for (number, row) in few.iter().enumerate() {
            add_by_bits::<L>(number, row, self.sums);
        }
        for (number, rows) in eights.iter().enumerate() {
            let (low, high) = self.sums.split_at_mut(3);
            let mut total = Row::default();
            for at in (0..GROUP).step_by(L::WIDTH) {
                let mut odd = [L::splat(Gf128::ZERO); 4];
                let mut pairs = odd;
                for i in 0..4 {
                    odd[i] = L::load(&rows[2 * i + 1][at..]);
                    pairs[i] = odd[i] ^ L::load(&rows[2 * i][at..]);
                }
                let by_bit = [odd[0] ^ odd[1] ^ odd[2] ^ odd[3], pairs[1] ^ pairs[3], pairs[2] ^ pairs[3]];
                for (sum, terms) in low.iter_mut().zip(by_bit) {
                    (L::load(&sum[at..]) ^ terms).store(&mut sum[at..]);
                }
                (pairs[0] ^ pairs[1] ^ by_bit[2]).store(&mut total[at..]);
            }
            add_by_bits::<L>(number, &total, high);
        }
    }
}

#[inline(always)]
fn add_by_bits<L: Lanes>(mut number: usize, row: &Row, sums: &mut [Row]) {
    while number != 0 {
        let sum = &mut sums[number.trailing_zeros() as usize];
        for at in (0..GROUP).step_by(L::WIDTH) {
            (L::load(&sum[at..]) ^ L::load(&row[at..])).store(&mut sum[at..]);
        }
        number &= number - 1;
    }
}
