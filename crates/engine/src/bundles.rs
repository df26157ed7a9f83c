//! Constraints on bits, 128 to a coefficient.
//!
//! A violated constraint on bits has the error 1. So if each constraint of a *bundle* is multiplied by a power of X of
//! its own, below X¹²⁸, the sum's error is zero only if all hold. Those products are shifts.

use blindnotary_crypto::{Gf128, Lanes, Planes, TripleSums, Vectorized, prefetch_far, vectorized, widened};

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

/// The sum of each constraint's tag times its [`power`].
pub(super) fn sum(tags: &[Blocks]) -> Gf128 {
    assert!(tags.len() <= GATES, "each constraint has a power of its own");
    let rows: &[[u64; 2 * COLUMNS]] = bytemuck::cast_slice(tags);
    // What stays in each half, and what leaves it.
    let parts = widened(
        #[inline(always)]
        || {
            let mut parts = [[0; 2 * COLUMNS]; 2];
            for (shift, row) in rows.iter().enumerate() {
                for (half, &bits) in row.iter().enumerate() {
                    parts[0][half] ^= bits << shift;
                    parts[1][half] ^= bits >> 1 >> (63 - shift);
                }
            }
            parts
        },
    );
    const POWERS: [Gf128; 2 * COLUMNS] = {
        let ([a, b, c, d], up) = (FIRST_POWERS, Gf128(1 << 64));
        [a, b, c, d, a.mul_const(up), b.mul_const(up), c.mul_const(up), d.mul_const(up)]
    };
    blindnotary_crypto::dot(&bytemuck::cast::<_, [Gf128; 2 * COLUMNS]>(parts), &POWERS)
}

/// Adds a bundle to the sums as one triple. It overwrites each a.
pub(super) fn add(sums: &mut TripleSums, [a, b, c]: [&mut [Blocks]; 3]) {
    vectorized(Multiply(a.as_flattened_mut(), b.as_flattened()));
    sums.add([&[sum(a)], &[Gf128::ONE], &[sum(c)]]);
}

/// Multiplies each of the first tags by one of the second.
struct Multiply<'a>(&'a mut [Gf128], &'a [Gf128]);

impl Vectorized for Multiply<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self(a, b) = self;
        if !L::CHEAP_PRODUCTS
            && let (Some(a), Some(b)) = (a.first_chunk_mut(), b.first_chunk())
        {
            const { assert!(Planes::LEN == GATES * LANES) };
            return *a = (Planes::new(*a) * Planes::new(*b)).elements();
        }
        for (a, b) in a.chunks_exact_mut(L::WIDTH).zip(b.chunks_exact(L::WIDTH)) {
            L::reduce(L::load(a).times(L::load(b))).store(a);
        }
    }
}

/// For a bundle's coefficient and the MACs of each a and b: gives its term of A0, and appends the truncated weights that
/// each a and b have in A1.
pub(super) struct Weigh<'a> {
    pub chi: Gf128,
    pub macs: [&'a [Blocks]; 2],
    pub weights: &'a mut Vec<[[u64; 2]; LANES]>,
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
            weights.push(bytemuck::cast(truncated));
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
            assert_eq!(sum(a.as_chunks().0), dot(&a, &powers));

            let products = Vec::from_iter(a.iter().zip(&b).map(|(&a, &b)| a * b));
            let weights = (0..a.len()).map(|i| [b[i], a[i]].map(|mac| (chi * powers[i] * mac).0 as u64));
            let ([mut portable, mut best], macs) =
                ([a.clone(), a.clone()], [a.as_chunks().0, b.as_chunks().0]);
            portably(Multiply(&mut portable, &b));
            vectorized(Multiply(&mut best, &b));
            assert!(portable == products && best == products);
            let [mut portable, mut best] = [Vec::new(), Vec::new()];
            let terms = [
                portably(Weigh { chi, macs, weights: &mut portable }),
                vectorized(Weigh { chi, macs, weights: &mut best }),
            ];
            assert_eq!(terms, [chi * dot(&products, &powers); 2]);
            assert!(portable == best && weights.eq(best.into_flattened()));
        }
    }
}
