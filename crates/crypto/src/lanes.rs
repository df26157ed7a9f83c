//! Arithmetic on several field elements at once, for loops that are too long to be a kernel of their own.

use std::ops::{BitAnd, BitXor};

use crate::{Ccr, Gf128, Row};

/// The public key of the hash that [`Lanes::hash`] computes, in the forms that the kernels take.
pub trait HashKey {
    /// Its AES round keys, if it was expanded for the vector kernels.
    fn round_keys(&self) -> Option<&[Gf128; 11]>;

    /// Replaces each block with its hash under its tweak.
    fn hash_under(&self, blocks: &mut [Gf128], tweaks: &[Gf128]);
}

/// A register of one, two or four elements of GF(2^128). Every operation works on each lane separately.
pub trait Lanes: Copy + BitXor<Output = Self> + BitAnd<Output = Self> {
    /// The number of lanes.
    const WIDTH: usize;

    /// Whether the processor multiplies without carries. If not, a product costs 200 additions, and long loops
    /// do better with [`Planes`](crate::Planes).
    const CHEAP_PRODUCTS: bool = true;

    /// A sum of products that is yet to be reduced.
    type Product: Copy + BitXor<Output = Self::Product>;

    /// The empty sum of products.
    const NOTHING: Self::Product;

    /// `element` in every lane.
    fn splat(element: Gf128) -> Self;

    /// Reads the first [`Self::WIDTH`] elements. Panics if there are fewer.
    fn load(elements: &[Gf128]) -> Self;

    /// Overwrites the first [`Self::WIDTH`] elements. Panics if there are fewer.
    fn store(self, elements: &mut [Gf128]);

    /// Lane i is all ones if `bytes[i]` has `bit` set, and zero otherwise. Panics if there are too few bytes.
    fn bit_masks(bytes: &[u8], bit: usize) -> Self;

    /// Lane i is all ones if bit i of `bits` is set, and zero otherwise.
    fn spread(bits: u8) -> Self;

    /// The first [`Self::WIDTH`] of four elements that lie apart.
    fn gather(elements: [&Gf128; 4]) -> Self;

    /// The low 64 bits of `self`, with those of `other` above them.
    fn lows(self, other: Self) -> Self;

    /// The high 64 bits of `self`, with those of `other` above them.
    fn highs(self, other: Self) -> Self;

    /// Each 64-bit half becomes all ones if it is odd, and zero otherwise.
    fn odd_halves(self) -> Self;

    /// Each 64-bit half becomes all ones if its top bit is set, and zero otherwise.
    fn negative_halves(self) -> Self;

    /// Adds 64-bit halves as integers, which wrap.
    fn add_halves(self, other: Self) -> Self;

    /// Shifts 64-bit halves up, by fewer than 64 bits.
    fn shift_left(self, bits: usize) -> Self;

    /// Shifts 64-bit halves down, by fewer than 64 bits.
    fn shift_right(self, bits: usize) -> Self;

    /// Replaces each block with its hash under its tweak. Up to twelve registers run side by side.
    fn hash<const N: usize>(hash: &impl HashKey, blocks: &mut [[Self; N]], tweaks: &[[Self; N]]);

    /// Calls `each` with every row's number, the row, and its hashes. Those stay in registers if `each` is
    /// `#[inline(always)]`, and reads them by [`Self::load`].
    fn hash_rows(hash: &Ccr, rows: &mut [Row], each: impl FnMut(usize, &mut Row, &Row));

    /// The unreduced product.
    fn times(self, other: Self) -> Self::Product;

    /// The elements that `product` stands for.
    fn reduce(product: Self::Product) -> Self;

    /// The low halves of the first 2·[`Self::WIDTH`] elements, in order. Panics if there are fewer.
    #[inline(always)]
    fn lows_of(elements: &[Gf128]) -> Self {
        let [evens, odds] = Self::evens_and_odds(elements);
        evens.lows(odds)
    }

    /// Every other one of the first 2·[`Self::WIDTH`] elements, and those between. Panics if there are fewer.
    #[inline(always)]
    fn evens_and_odds(elements: &[Gf128]) -> [Self; 2] {
        let (all, len) = (&elements[..2 * Self::WIDTH], 2 * Self::WIDTH);
        let evens = Self::gather([&all[0], &all[2 % len], &all[4 % len], &all[6 % len]]);
        [evens, Self::gather([&all[1], &all[3 % len], &all[5 % len], &all[7 % len]])]
    }

    /// Like [`Self::load`], with zeros for any elements that are missing.
    #[inline(always)]
    fn load_some(elements: &[Gf128]) -> Self {
        if elements.len() >= Self::WIDTH {
            return Self::load(elements);
        }
        Self::gather([0, 1, 2, 3].map(|i| elements.get(i).unwrap_or(&Gf128::ZERO)))
    }

    /// Like [`Self::store`], without the lanes for which there is no room.
    #[inline(always)]
    fn store_some(self, elements: &mut [Gf128]) {
        if elements.len() >= Self::WIDTH {
            return self.store(elements);
        }
        let mut lanes = [Gf128::ZERO; 4];
        self.store(&mut lanes);
        for (element, lane) in elements.iter_mut().zip(lanes) {
            *element = lane;
        }
    }

    /// An unreduced inner product of equally long slices, spread over the lanes.
    #[inline(always)]
    fn dot(a: &[Gf128], b: &[Gf128]) -> Self::Product {
        let mut sum = Self::NOTHING;
        for at in (0..a.len()).step_by(Self::WIDTH) {
            sum = sum ^ Self::load_some(&a[at..]).times(Self::load_some(&b[at..]));
        }
        sum
    }

    /// The sum of the lanes.
    #[inline(always)]
    fn total(self) -> Gf128 {
        let mut lanes = [Gf128::ZERO; 4];
        self.store(&mut lanes);
        lanes[0] ^ lanes[1] ^ lanes[2] ^ lanes[3]
    }
}

/// A computation that is written once for every register width.
pub trait Vectorized {
    /// Its result.
    type Output;

    /// To be fast, this and all that it calls on `L` must be `#[inline(always)]` and free of closures: only
    /// then is it compiled with the register's instructions.
    fn run<L: Lanes>(self) -> Self::Output;
}
