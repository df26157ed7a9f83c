//! Products of 128 pairs of elements at once, for processors without a carry-less instruction.
//!
//! A word holds the same bit of every element, so Karatsuba's method is a Boolean circuit. It takes about 95
//! operations a product, besides loads and stores, where
//! one product by itself takes over 200.

use std::ops::{BitXor, Mul};

use bytemuck::{cast, cast_mut};
use wide::u64x2;

use crate::Gf128;
use crate::kernel::portable::transpose_square;

/// One bit of each element.
type Plane = u64x2;

/// 128 elements of GF(2^128). `^` adds and `*` multiplies them, each with its counterpart.
#[derive(Clone, Copy)]
pub struct Planes([Plane; 128]);

impl Planes {
    /// How many elements it holds.
    pub const LEN: usize = 128;
    /// Zeros.
    pub const ZERO: Self = Self([Plane::ZERO; 128]);

    /// Holds these elements.
    #[inline]
    pub fn new(elements: [Gf128; Self::LEN]) -> Self {
        let mut planes = Self(cast(elements));
        transpose_square(&mut planes.0);
        planes
    }

    /// The inverse of [`Self::new`].
    #[inline]
    pub fn elements(self) -> [Gf128; Self::LEN] {
        let mut elements = cast(self.0);
        transpose_square(cast_mut(&mut elements));
        elements
    }

    /// The sum of the elements.
    #[inline]
    pub fn total(&self) -> Gf128 {
        let parity = |plane: &Plane| (plane.to_array()[0] ^ plane.to_array()[1]).count_ones() & 1;
        Gf128(self.0.iter().rev().fold(0, |sum, plane| sum << 1 | u128::from(parity(plane))))
    }
}

impl BitXor for Planes {
    type Output = Self;

    #[inline(never)]
    fn bitxor(self, other: Self) -> Self {
        Self(sum(&self.0, &other.0))
    }
}

impl Mul for Planes {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        Self(reduced_product(&self.0, &other.0))
    }
}

#[inline(always)]
fn sum<const N: usize>(a: &[Plane; N], b: &[Plane; N]) -> [Plane; N] {
    std::array::from_fn(|i| a[i] ^ b[i])
}

#[inline(never)]
fn reduced_product(a: &[Plane; 128], b: &[Plane; 128]) -> [Plane; 128] {
    let mut product = [Plane::ZERO; 256];
    product_128(a, b, &mut product, &mut [Plane::ZERO; 512]);
    // X^128 is X^7 + X^2 + X + 1. What that carries past X^127 again is folded first.
    for degree in 249..255 {
        product[degree - 121] ^= product[degree];
    }
    product[128] ^= product[254];
    let (low, high) = product.split_at(128);
    let shifted = |i: usize, by: usize| if i < by { Plane::ZERO } else { high[i - by] };
    std::array::from_fn(|i| low[i] ^ high[i] ^ shifted(i, 1) ^ shifted(i, 2) ^ shifted(i, 7))
}

/// Like each of the products below, it has a last coefficient that is zero.
#[inline(always)]
fn product_4(a: &[Plane; 4], b: &[Plane; 4]) -> [Plane; 8] {
    let mut product = [Plane::ZERO; 8];
    for (i, &a) in a.iter().enumerate() {
        for (j, &b) in b.iter().enumerate() {
            product[i + j] ^= a & b;
        }
    }
    product
}

/// Takes `N` planes off the front of `room`.
#[inline(always)]
fn take<'a, const N: usize>(room: &mut &'a mut [Plane]) -> &'a mut [Plane; N] {
    let (taken, rest) = std::mem::take(room).split_first_chunk_mut().expect("there is room for every level");
    *room = rest;
    taken
}

/// Defines a product of `2 * $half` coefficients by three of `$half`.
macro_rules! karatsuba {
    ($name:ident, $smaller:ident, $half:literal) => {
        #[inline(never)]
        fn $name(
            a: &[Plane; 2 * $half],
            b: &[Plane; 2 * $half],
            out: &mut [Plane; 4 * $half],
            mut room: &mut [Plane],
        ) {
            let [a_low, a_high]: &[[Plane; $half]; 2] = bytemuck::cast_ref(a);
            let [b_low, b_high]: &[[Plane; $half]; 2] = bytemuck::cast_ref(b);
            let [low, high]: &mut [[Plane; 2 * $half]; 2] = cast_mut(out);
            let a_both = take::<$half>(&mut room);
            let b_both = take::<$half>(&mut room);
            let both = take(&mut room);
            for i in 0..$half {
                a_both[i] = a_low[i] ^ a_high[i];
                b_both[i] = b_low[i] ^ b_high[i];
            }
            $smaller(a_both, b_both, both, room);
            $smaller(a_low, b_low, low, room);
            $smaller(a_high, b_high, high, room);
            for i in 0..$half {
                let shared = low[$half + i] ^ high[i];
                low[$half + i] = shared ^ low[i] ^ both[i];
                high[i] = shared ^ high[$half + i] ^ both[$half + i];
            }
        }
    };
}

/// The same step on values, which then stay in registers as far as they fit.
#[inline(always)]
fn product_8(a: &[Plane; 8], b: &[Plane; 8], out: &mut [Plane; 16], _: &mut [Plane]) {
    let [a_low, a_high]: &[[Plane; 4]; 2] = bytemuck::cast_ref(a);
    let [b_low, b_high]: &[[Plane; 4]; 2] = bytemuck::cast_ref(b);
    let low = product_4(a_low, b_low);
    let high = product_4(a_high, b_high);
    let both = product_4(&sum(a_low, a_high), &sum(b_low, b_high));
    for i in 0..4 {
        let shared = low[4 + i] ^ high[i];
        out[i] = low[i];
        out[4 + i] = shared ^ low[i] ^ both[i];
        out[8 + i] = shared ^ high[4 + i] ^ both[4 + i];
        out[12 + i] = high[4 + i];
    }
}

karatsuba!(product_16, product_8, 8);
karatsuba!(product_32, product_16, 16);
karatsuba!(product_64, product_32, 32);
karatsuba!(product_128, product_64, 64);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Prg;

    #[test]
    fn each_element_is_added_to_and_multiplied_by_its_counterpart() {
        let mut prg = Prg::new(Gf128(1));
        let mut a = [Gf128(u128::MAX); Planes::LEN];
        let mut b = a;
        prg.fill(&mut a[1..]);
        prg.fill(&mut b[1..]);
        let products = (Planes::new(a) * Planes::new(b)).elements();
        let sums = (Planes::new(a) ^ Planes::new(b)).elements();
        for i in 0..Planes::LEN {
            assert_eq!([products[i], sums[i]], [a[i].mul_const(b[i]), a[i] ^ b[i]]);
        }
    }
}
