//! Polynomials over GF(2⁸), given by their values at the bytes from 0 up.

use std::array::from_fn;
use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, Prg, gf8, widened};

use crate::seed::FreshSeed;
use crate::wires::{Secret, xor_bytes};

/// The S-boxes of a group, which sit at the bytes below this. The other bytes are the further points.
pub(super) const POINTS: usize = 128;

/// The product of the differences between one of the first points and all the others. They are a
/// subspace, so it is the same for each.
fn denominator() -> u8 {
    (1..POINTS as u8).fold(1, gf8::mul)
}

/// From three polynomials' values at the first points, group by group, to those at the further points.
pub(super) fn extend(values: &[[u8; 3]]) -> Secret<[u8; 3]> {
    let groups = values.len() / POINTS;
    // A value's weight at a further point depends only on their sum.
    let scale = (128..=255).fold(gf8::inverse(denominator()), gf8::mul);
    let weights: [u8; POINTS] = from_fn(|sum| gf8::mul(scale, gf8::inverse(128 | sum as u8)));
    let mut rows = Secret::new(vec![0; 3 * values.len()]);
    let mut multiple = Secret::new(vec![0; 3 * groups]);
    for point in 0..POINTS {
        for (to, from) in multiple.as_chunks_mut().0.iter_mut().zip(values[point..].iter().step_by(POINTS)) {
            *to = *from;
        }
        widened(
            #[inline(always)]
            || {
                for bit in 0..8 {
                    for (further, row) in rows.chunks_mut(3 * groups).enumerate() {
                        if weights[further ^ point] >> bit & 1 == 1 {
                            xor_bytes(row, &multiple);
                        }
                    }
                    multiple.iter_mut().for_each(|byte| *byte = gf8::mul(*byte, 2));
                }
            },
        );
    }
    let rows = rows.as_chunks().0;
    Secret::new((0..values.len()).map(|i| rows[i % POINTS * groups + i / POINTS]).collect())
}

/// What a seed chooses: a point of GF(2⁶⁴), as each value's weight there, and how to mix two constraints.
pub(super) struct Point {
    /// For a polynomial that is given at the first points.
    pub factors: Vec<Gf128>,
    /// For one that is given at all 256.
    pub products: Vec<Gf128>,
    pub lambda: Gf128,
}

impl Point {
    /// Stream 0 of the seed is QuickSilver's.
    pub fn new(seed: FreshSeed) -> Self {
        let mut prg = Prg::stream(seed.get(), 1);
        let [point, lambda] = [(); 2].map(|()| trace(prg.block()));
        // The product of all the non-zero bytes is 1.
        Self {
            factors: lagrange(point, POINTS, denominator()),
            products: lagrange(point, 2 * POINTS, 1),
            lambda,
        }
    }
}

/// Each of the first `count` bytes' Lagrange coefficient at `point`.
fn lagrange(point: Gf128, count: usize, denominator: u8) -> Vec<Gf128> {
    let difference = |byte: usize| point ^ gf8::embed(byte as u8);
    let mut weights = vec![gf8::embed(gf8::inverse(denominator))];
    (1..count).for_each(|byte| weights.push(weights[byte - 1] * difference(byte - 1)));
    let mut later = Gf128::ONE;
    for (byte, weight) in weights.iter_mut().enumerate().rev() {
        *weight *= later;
        later *= difference(byte);
    }
    weights
}

/// The trace to GF(2⁶⁴), which is linear and onto.
fn trace(element: Gf128) -> Gf128 {
    element ^ (0..64).fold(element, |power, _| power.square())
}

/// A basis of GF(2⁶⁴) in which an element's coordinates are 64 of its bits.
pub(super) struct Subfield {
    pub basis: [Gf128; 64],
    places: [usize; 64],
}

/// The reduced echelon form, by each element's lowest bit, in rising order.
pub(super) static SUBFIELD: LazyLock<Subfield> = LazyLock::new(|| {
    let place = |element: &Gf128| element.0.trailing_zeros() as usize;
    let mut basis: Vec<Gf128> = Vec::new();
    for bit in 0..128 {
        let new = basis.iter().fold(trace(Gf128(1 << bit)), |new, old| new ^ old.mask(new.bit(place(old))));
        if new != Gf128::ZERO {
            basis.iter_mut().for_each(|old| *old ^= new.mask(old.bit(place(&new))));
            basis.push(new);
        }
    }
    basis.sort_by_key(place);
    Subfield {
        places: from_fn(|i| place(&basis[i])),
        basis: basis.try_into().expect("the subfield has 64 dimensions"),
    }
});

impl Subfield {
    /// The coordinates of one of its elements, as wires.
    pub fn coordinates(&self, element: Gf128) -> [u8; 8] {
        self.places
            .iter()
            .rev()
            .fold(0, |bits, &place| bits << 1 | u64::from(element.bit(place)))
            .to_le_bytes()
    }
}
