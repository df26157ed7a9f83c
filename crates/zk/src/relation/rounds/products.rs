//! Along the line between two rows of the table: the sum of all products of seven of a byte's conjugates.

use std::array::from_fn;
use std::ops::BitXor;

use blindnotary_crypto::{Gf128, Lanes, Planes};

use super::claim::Columns;
use crate::relation::algebra::sum;

/// The pairs of rows whose bytes fill [`Planes`].
pub const SLICED_PAIRS: usize = Planes::LEN / 16;

// What follows is compiled once for each register width, so it is all inlined and has no closures.

/// The polynomial of the line from `low` to `high`, summed over the bytes.
#[inline(always)]
pub fn of_pair<L: Lanes>(low: &Columns, high: &Columns) -> [L::Product; 8] {
    let mut total = [L::NOTHING; 8];
    for at in (0..16).step_by(L::WIDTH) {
        let mut lines = [[Register(L::splat(Gf128::ZERO)); 2]; 8];
        for m in 0..8 {
            let start = L::load(&low[m][at..]);
            lines[m] = [Register(start), Register(start ^ L::load(&high[m][at..]))];
        }
        add_sevens(&mut total, &lines);
    }
    total
}

/// [`of_pair`] for up to [`SLICED_PAIRS`] at once. Without a carry-less instruction it is twice as fast.
#[inline(never)]
pub fn of_pairs(pairs: &[[&Columns; 2]]) -> [[Gf128; 8]; SLICED_PAIRS] {
    let lines = from_fn(|m| {
        let [start, end] = [0, 1].map(|side| {
            let mut elements = [Gf128::ZERO; Planes::LEN];
            for (bytes, pair) in elements.as_chunks_mut().0.iter_mut().zip(pairs) {
                *bytes = pair[side][m];
            }
            Planes::new(elements)
        });
        [start, start ^ end]
    });
    let mut total = [Planes::ZERO; 8];
    add_sevens(&mut total, &lines);
    let total = total.map(Planes::elements);
    from_fn(|pair| from_fn(|degree| sum(total[degree][16 * pair..][..16].iter().copied())))
}

/// Several field elements side by side.
trait Factor: Copy + BitXor<Output = Self> {
    type Product: Copy + BitXor<Output = Self::Product>;

    fn times(self, other: Self) -> Self::Product;

    fn reduce(product: Self::Product) -> Self;
}

impl Factor for Planes {
    type Product = Self;

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self * other
    }

    #[inline(always)]
    fn reduce(product: Self) -> Self {
        product
    }
}

#[derive(Clone, Copy)]
struct Register<L>(L);

impl<L: Lanes> BitXor for Register<L> {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl<L: Lanes> Factor for Register<L> {
    type Product = L::Product;

    #[inline(always)]
    fn times(self, other: Self) -> L::Product {
        self.0.times(other.0)
    }

    #[inline(always)]
    fn reduce(product: L::Product) -> Self {
        Self(L::reduce(product))
    }
}

/// Adds all products of seven of `lines`, each of which is a start and a slope, to `total`.
#[inline(always)]
fn add_sevens<F: Factor>(total: &mut [F::Product; 8], lines: &[[F; 2]; 8]) {
    let (left_all, left_most) = four(&lines[..4]);
    let (right_all, right_most) = four(&lines[4..]);
    add_five_by_four(total, left_all, right_most);
    add_five_by_four(total, right_all, left_most);
}

/// For four lines: their product, and the sum of the products of three.
#[inline(always)]
fn four<F: Factor>(lines: &[[F; 2]]) -> ([F; 5], [F; 4]) {
    let ([a0, a1, a2], left_sum) = two(lines[0], lines[1]);
    let ([b0, b1, b2], right_sum) = two(lines[2], lines[3]);

    let p0 = a0.times(b0);
    let p1 = a1.times(b1);
    let p2 = a2.times(b2);
    let all = [
        F::reduce(p0),
        F::reduce((a0 ^ a1).times(b0 ^ b1) ^ p0 ^ p1),
        F::reduce((a0 ^ a2).times(b0 ^ b2) ^ p0 ^ p1 ^ p2),
        F::reduce((a1 ^ a2).times(b1 ^ b2) ^ p1 ^ p2),
        F::reduce(p2),
    ];
    let left = two_by_two([a0, a1], right_sum);
    let right = two_by_two([b0, b1], left_sum);
    let most = [
        F::reduce(left[0] ^ right[0]),
        F::reduce(left[1] ^ right[1]),
        F::reduce(left[2] ^ right[2] ^ a2.times(right_sum[0]) ^ b2.times(left_sum[0])),
        F::reduce(a2.times(right_sum[1]) ^ b2.times(left_sum[1])),
    ];
    (all, most)
}

/// For two lines: their product and their sum.
#[inline(always)]
fn two<F: Factor>([a, a_slope]: [F; 2], [b, b_slope]: [F; 2]) -> ([F; 3], [F; 2]) {
    let [p0, p1, p2] = two_by_two([a, a_slope], [b, b_slope]);
    ([F::reduce(p0), F::reduce(p1), F::reduce(p2)], [a ^ b, a_slope ^ b_slope])
}

/// Karatsuba's product of two lines.
#[inline(always)]
fn two_by_two<F: Factor>([a0, a1]: [F; 2], [b0, b1]: [F; 2]) -> [F::Product; 3] {
    let low = a0.times(b0);
    let high = a1.times(b1);
    [low, (a0 ^ a1).times(b0 ^ b1) ^ low ^ high, high]
}

/// Adds the product of polynomials of five and four coefficients to `total`.
#[inline(always)]
fn add_five_by_four<F: Factor>(total: &mut [F::Product; 8], a: [F; 5], b: [F; 4]) {
    let low = two_by_two([a[0], a[1]], [b[0], b[1]]);
    let high = two_by_two([a[2], a[3]], [b[2], b[3]]);
    let both = two_by_two([a[0] ^ a[2], a[1] ^ a[3]], [b[0] ^ b[2], b[1] ^ b[3]]);
    for i in 0..3 {
        total[i] = total[i] ^ low[i];
        total[i + 2] = total[i + 2] ^ both[i] ^ low[i] ^ high[i];
        total[i + 4] = total[i + 4] ^ high[i];
    }
    for i in 0..4 {
        total[i + 4] = total[i + 4] ^ a[4].times(b[i]);
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::{Prg, Vectorized, vectorized};

    use super::*;

    struct Pair<'a>([&'a Columns; 2]);

    impl Vectorized for Pair<'_> {
        type Output = [Gf128; 8];

        fn run<L: Lanes>(self) -> [Gf128; 8] {
            of_pair::<L>(self.0[0], self.0[1]).map(|product| L::reduce(product).total())
        }
    }

    #[test]
    fn planes_give_what_registers_give() {
        let elements = Prg::new(Gf128::ONE).blocks(2 * SLICED_PAIRS * 128);
        let rows: &[[Columns; 2]] = bytemuck::cast_slice(&elements);
        let pairs = Vec::from_iter(rows.iter().map(<[Columns; 2]>::each_ref));
        for len in [5, SLICED_PAIRS] {
            let expected = Vec::from_iter(pairs[..len].iter().map(|&pair| vectorized(Pair(pair))));
            assert_eq!(of_pairs(&pairs[..len])[..len], expected);
        }
    }
}
