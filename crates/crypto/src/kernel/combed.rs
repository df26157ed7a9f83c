//! Products in GF(2^128) without a carry-less instruction.
//!
//! Karatsuba's method leaves 27 products of 16 bits, which fill seven vectors. Integer multiplication does
//! those, on every third bit so that carries fall in the gaps.

use std::ops::BitXor;

use bytemuck::cast;
use wide::u32x4;

use crate::Gf128;

/// Every third bit, from bit 0.
const COMB: u32 = 0x4924_9249;

/// The carry-less products of each lane's low 16 bits.
#[inline(always)]
fn short_products(a: u32x4, b: u32x4) -> u32x4 {
    let teeth = |x: u32x4, first: u32| x & u32x4::splat(COMB << first & 0xffff);
    let a0 = teeth(a, 0);
    let a1 = teeth(a, 1);
    let a2 = teeth(a, 2);
    let b0 = teeth(b, 0);
    let b1 = teeth(b, 1);
    let b2 = teeth(b, 2);
    (((a0 * b0) ^ (a1 * b2) ^ (a2 * b1)) & u32x4::splat(COMB))
        | (((a0 * b1) ^ (a1 * b0) ^ (a2 * b2)) & u32x4::splat(COMB << 1))
        | (((a0 * b2) ^ (a1 * b1) ^ (a2 * b0)) & u32x4::splat(COMB << 2))
}

/// The low and the high words of the carry-less products of whole lanes.
#[inline(always)]
fn word_products(a: u32x4, b: u32x4) -> [u32x4; 2] {
    let a_high = a >> 16_u32;
    let b_high = b >> 16_u32;
    let low = short_products(a, b);
    let high = short_products(a_high, b_high);
    let middle = short_products(a ^ a_high, b ^ b_high) ^ low ^ high;
    [low ^ (middle << 16_u32), high ^ (middle >> 16_u32)]
}

/// An element's four words; the sums of four pairs of them; and the halves of the sum of all, with their sum.
#[inline(always)]
fn operands(element: Gf128) -> [u32x4; 3] {
    let [a, b, c, d]: [u32; 4] = cast(element);
    let all = a ^ b ^ c ^ d;
    [
        cast(element),
        u32x4::from_array([a, c, a, b]) ^ u32x4::from_array([b, d, c, d]),
        u32x4::from_array([all, all >> 16, all ^ all >> 16, 0]),
    ]
}

/// A sum of products, as the products of their [`operands`].
#[derive(Clone, Copy)]
pub(crate) struct Unreduced([u32x4; 5]);

impl Unreduced {
    pub(super) const ZERO: Self = Self([u32x4::ZERO; 5]);

    #[inline(always)]
    pub(super) fn product(a: Gf128, b: Gf128) -> Self {
        let a = operands(a);
        let b = operands(b);
        let [words_low, words_high] = word_products(a[0], b[0]);
        let [pairs_low, pairs_high] = word_products(a[1], b[1]);
        Self([words_low, words_high, pairs_low, pairs_high, short_products(a[2], b[2])])
    }

    #[inline(always)]
    pub(super) fn reduce(self) -> Gf128 {
        let lanes: [[u32; 4]; 5] = cast(self.0);
        let whole = |first: usize, lane: usize| {
            u64::from(lanes[first][lane]) | u64::from(lanes[first + 1][lane]) << 32
        };
        let low = u64::from(lanes[4][0]);
        let high = u64::from(lanes[4][1]);
        let both = u64::from(lanes[4][2]);
        let all = low ^ (both ^ low ^ high) << 16 ^ high << 32;
        let join = |low: u64, high: u64, both: u64| {
            u128::from(low) ^ u128::from(both ^ low ^ high) << 32 ^ u128::from(high) << 64
        };
        let low = join(whole(0, 0), whole(0, 1), whole(2, 0));
        let high = join(whole(0, 2), whole(0, 3), whole(2, 1));
        let middle = join(whole(2, 2), whole(2, 3), all) ^ low ^ high;
        let low = low ^ (middle << 64);
        let high = high ^ (middle >> 64);
        let high = high ^ (high >> 127) ^ (high >> 126) ^ (high >> 121);
        Gf128(low ^ high ^ (high << 1) ^ (high << 2) ^ (high << 7))
    }
}

impl BitXor for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, Self(other): Self) -> Self {
        let Self([a, b, c, d, e]) = self;
        Self([a ^ other[0], b ^ other[1], c ^ other[2], d ^ other[3], e ^ other[4]])
    }
}
