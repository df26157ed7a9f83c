//! Constraints on bits, 128 to a coefficient.
//!
//! A violated constraint on bits has the error 1. So if each constraint of a *bundle* is multiplied by a power of X of
//! its own, below X¹²⁸, the sum's error is zero only if all hold. Those products are shifts.

use blindnotary_crypto::{Gf128, Lanes, Planes, TripleSums, Vectorized, prefetch_far, vectorized};
use zeroize::Zeroizing;

use crate::circuit::{Blocks, LANES};

/// The gates of a bundle. A circuit's last bundle may have fewer.
pub(super) const GATES: usize = 4;

/// The constraints that the widest register holds.
const COLUMNS: usize = 4;

/// The power of X of a bundle's constraint. It grows by one from each register to the next.
pub(super) const fn power(position: usize) -> Gf128 {
    Gf128(1 << (position % COLUMNS * (GATES * LANES / COLUMNS) + position / COLUMNS))
}

const FIRST_POWERS: [Gf128; COLUMNS] = [power(0), power(1), power(2), power(3)];

/// A sum of tags times their [`power`]s. Each column has what stays in its tags' halves, and what leaves them.
struct Shifted<L>([[L; 2]; COLUMNS]);

impl<L: Lanes> Shifted<L> {
    const ROWS: usize = GATES * LANES / COLUMNS;

    #[inline(always)]
    fn new() -> Self {
        Self([[L::splat(Gf128::ZERO); 2]; COLUMNS])
    }

    /// What leaves is kept in the top of each half, since not every register can shift by 64.
    #[inline(always)]
    fn add(&mut self, row: usize, column: usize, tags: L) {
        let [stays, leaves] = self.0[column];
        self.0[column] = [stays ^ tags.shift_left(row), leaves ^ tags.shift_right(Self::ROWS - row)];
    }

    #[inline(always)]
    fn total(&self) -> Gf128 {
        const UP: Gf128 = Gf128(1 << 64);
        const RAISED: [Gf128; COLUMNS] =
            [UP, power(1).mul_const(UP), power(2).mul_const(UP), power(3).mul_const(UP)];
        let mut sum = L::NOTHING;
        for column in (0..COLUMNS).step_by(L::WIDTH) {
            let [stays, leaves] = self.0[column];
            sum = sum
                ^ stays.times(L::load(&FIRST_POWERS[column..]))
                ^ leaves.shift_right(64 - Self::ROWS).times(L::load(&RAISED[column..]));
        }
        L::reduce(sum).total()
    }
}

#[inline(always)]
fn rows(tags: &[Blocks]) -> &[[Gf128; COLUMNS]] {
    assert!(tags.len() <= GATES, "each constraint has a power of its own");
    tags.as_flattened().as_chunks().0
}

/// The sum of each constraint's tag times its [`power`].
pub(super) struct Sum<'a>(pub &'a [Blocks]);

impl Vectorized for Sum<'_> {
    type Output = Gf128;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Gf128 {
        let mut sum = Shifted::<L>::new();
        for (row, tags) in rows(self.0).iter().enumerate() {
            for column in (0..COLUMNS).step_by(L::WIDTH) {
                sum.add(row, column, L::load(&tags[column..]));
            }
        }
        sum.total()
    }
}

/// The [`Sum`] of the products of two tags.
struct SumProducts<'a>([&'a [Blocks]; 2]);

impl Vectorized for SumProducts<'_> {
    type Output = Gf128;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Gf128 {
        let [a, b] = self.0;
        if !L::CHEAP_PRODUCTS
            && let (Ok(a), Ok(b)) = (a.as_flattened().try_into(), b.as_flattened().try_into())
        {
            let products = Zeroizing::new((Planes::new(a) * Planes::new(b)).elements());
            return vectorized(Sum(products.as_chunks().0));
        }
        let mut sum = Shifted::<L>::new();
        for (row, (a, b)) in rows(a).iter().zip(rows(b)).enumerate() {
            for column in (0..COLUMNS).step_by(L::WIDTH) {
                sum.add(row, column, L::reduce(L::load(&a[column..]).times(L::load(&b[column..]))));
            }
        }
        sum.total()
    }
}

/// Adds a bundle to the sums as one triple.
pub(super) fn add(sums: &mut TripleSums, [a, b, c]: [&[Blocks]; 3]) {
    sums.add([&[vectorized(SumProducts([a, b]))], &[Gf128::ONE], &[vectorized(Sum(c))]]);
}

/// For a bundle's coefficient and the MACs of each a and b: gives its term of A0, and appends the truncated weights that
/// each a and b have in A1, as the halves of a block.
pub(super) struct Weigh<'a> {
    pub chi: Gf128,
    pub macs: [&'a [Blocks]; 2],
    pub weights: &'a mut Vec<Blocks>,
}

impl Vectorized for Weigh<'_> {
    type Output = Gf128;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Gf128 {
        let Self { chi, macs: [a, b], weights } = self;
        let mut coefficients = [L::splat(chi); COLUMNS];
        for at in (0..COLUMNS).step_by(L::WIDTH) {
            coefficients[at] = L::reduce(L::splat(chi).times(L::load(&FIRST_POWERS[at..])));
        }
        let mut products = L::NOTHING;
        for (a, b) in a.iter().zip(b) {
            prefetch_far(weights.spare_capacity_mut().get(2 * GATES..=2 * GATES).unwrap_or_default());
            let mut truncated = [Gf128::ZERO; LANES];
            for row in (0..LANES).step_by(COLUMNS) {
                for column in (0..COLUMNS).step_by(L::WIDTH) {
                    let (chi, at) = (coefficients[column], row + column);
                    let (a, b) = (L::load(&a[at..]), L::load(&b[at..]));
                    let on_a = L::reduce(chi.times(b));
                    products = products ^ on_a.times(a);
                    on_a.lows(L::reduce(chi.times(a))).store(&mut truncated[at..]);
                    coefficients[column] = times_x(chi);
                }
            }
            weights.push(truncated);
        }
        L::reduce(products).total()
    }
}

#[inline(always)]
fn times_x<L: Lanes>(elements: L) -> L {
    let tops = elements.negative_halves();
    elements.add_halves(elements) ^ tops.highs(tops).lows(tops) & L::splat(Gf128(1 << 64 | 0x87))
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::{Prg, dot, portably};

    use super::*;

    /// Both parties would agree on two constraints whose errors cancel.
    #[test]
    fn each_constraint_of_a_bundle_has_a_bit_of_its_own() {
        assert_eq!((0..GATES * LANES).fold(0, |bits, position| bits ^ power(position).0), u128::MAX);
        assert!((0..GATES * LANES).all(|position| power(position).0.is_power_of_two()));
    }

    #[test]
    fn every_kernel_has_those_powers_with_either_registers() {
        let mut prg = Prg::new(Gf128(1));
        for gates in 1..=GATES {
            let ([a, b], chi) = ([(); 2].map(|()| prg.blocks(gates * LANES)), prg.block());
            let powers = Vec::from_iter((0..a.len()).map(power));
            assert_eq!(
                [portably(Sum(a.as_chunks().0)), vectorized(Sum(a.as_chunks().0))],
                [dot(&a, &powers); 2]
            );

            let products = Vec::from_iter(a.iter().zip(&b).map(|(&a, &b)| a * b));
            let weights = (0..a.len()).map(|i| [b[i], a[i]].map(|mac| (chi * powers[i] * mac).0 as u64));
            let macs = [a.as_chunks().0, b.as_chunks().0];
            assert_eq!(
                [portably(SumProducts(macs)), vectorized(SumProducts(macs))],
                [dot(&products, &powers); 2]
            );
            let [mut portable, mut best] = [Vec::new(), Vec::new()];
            let terms = [
                portably(Weigh { chi, macs, weights: &mut portable }),
                vectorized(Weigh { chi, macs, weights: &mut best }),
            ];
            assert_eq!(terms, [chi * dot(&products, &powers); 2]);
            assert!(portable == best && weights.map(bytemuck::cast::<_, Gf128>).eq(best.into_flattened()));
        }
    }
}
