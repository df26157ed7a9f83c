//! GF(2^128), whose elements double as labels, keys and MACs.

use std::fmt;
use std::hint::black_box;
use std::ops::{BitXor, BitXorAssign};

use bytemuck::{Pod, Zeroable};
use subtle::{Choice, ConstantTimeEq};

/// An element of GF(2^128): bit i is the coefficient of X^i, modulo X^128 + X^7 + X^2 + X + 1.
///
/// `^` adds and `*` multiplies. Compare secrets with [`ConstantTimeEq`], not `==`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Gf128(pub u128);

impl Gf128 {
    /// The additive identity.
    pub const ZERO: Self = Self(0);
    /// The multiplicative identity.
    pub const ONE: Self = Self(1);

    /// Reads the little-endian encoding.
    #[inline]
    pub const fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }

    /// The little-endian encoding.
    #[inline]
    pub const fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }

    /// Reads a GCM block, in which the top bit of the first byte is the coefficient of X^0.
    #[inline]
    pub const fn from_gcm(block: [u8; 16]) -> Self {
        Self(u128::from_be_bytes(block).reverse_bits())
    }

    /// The inverse of [`Self::from_gcm`].
    #[inline]
    pub const fn to_gcm(self) -> [u8; 16] {
        self.0.reverse_bits().to_be_bytes()
    }

    /// The coefficient of X^i, for i below 128.
    #[inline]
    pub const fn bit(self, i: usize) -> bool {
        (self.0 >> i) & 1 == 1
    }

    /// `self` if `bit` is set and zero otherwise, without a branch.
    #[inline]
    pub fn mask(self, bit: bool) -> Self {
        // An optimiser that can see the mask recovers the condition and compiles a jump, even from a select.
        Self(self.0 & i128::from(black_box(-i64::from(bit))) as u128)
    }

    /// The product with X.
    #[inline]
    pub const fn mul_x(self) -> Self {
        Self((self.0 << 1) ^ ((self.0 as i128 >> 127) as u128 & 0x87))
    }

    /// The product by shifts and additions: slow, but usable in constants.
    pub const fn mul_const(self, other: Self) -> Self {
        let mut sum = Self::ZERO;
        let mut i = 128;
        while i > 0 {
            i -= 1;
            sum.0 = sum.mul_x().0 ^ (self.0 & ((other.0 >> i) & 1).wrapping_neg());
        }
        sum
    }

    /// The product with itself.
    #[inline]
    pub fn square(self) -> Self {
        self * self
    }

    /// The multiplicative inverse, or zero for zero.
    pub fn invert(self) -> Self {
        // 2^128 - 2 is 127 ones and a zero.
        (1..127).fold(self, |power, _| power.square() * self).square()
    }
}

impl BitXor for Gf128 {
    type Output = Self;

    #[inline]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitXorAssign for Gf128 {
    #[inline]
    fn bitxor_assign(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}

impl ConstantTimeEq for Gf128 {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.0.ct_eq(&other.0)
    }
}

impl zeroize::DefaultIsZeroes for Gf128 {}

impl fmt::Debug for Gf128 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Gf128({:#034x})", self.0)
    }
}

/// Adds `terms[i]` to `sums[i]`. Panics if the lengths differ.
#[inline(always)]
pub fn xor_into(sums: &mut [Gf128], terms: &[Gf128]) {
    assert_eq!(sums.len(), terms.len());
    // The compiler vectorises 64-bit words, but not 128-bit ones.
    for (sum, term) in
        bytemuck::cast_slice_mut::<_, u64>(sums).iter_mut().zip(bytemuck::cast_slice::<_, u64>(terms))
    {
        *sum ^= term;
    }
}

/// The sum of `X^i * terms[i]`: turns the MACs or keys of 128 bits into that of the element they spell.
pub fn lift(terms: &[Gf128; 128]) -> Gf128 {
    // What overflows in 32 shifts is reduced at once.
    let sum = |terms: &[Gf128]| {
        terms.iter().rev().fold((0, 0), |(low, high): (u128, u64), term| {
            ((low << 1) ^ term.0, (high << 1) | (low >> 127) as u64)
        })
    };
    terms.chunks(32).map(sum).rev().fold(Gf128::ZERO, |total, (low, high)| {
        let high = u128::from(high) ^ (total.0 >> 96);
        Gf128((total.0 << 32) ^ low ^ high ^ (high << 1) ^ (high << 2) ^ (high << 7))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Prg;

    #[test]
    fn multiplies_as_ghash_does() {
        // Test case 2 of the GCM specification: X1 = C * H.
        let block = |n: u128| Gf128::from_gcm(n.to_be_bytes());
        let product = block(0x0388dace60b6a392f328c2b971b2fe78) * block(0x66e94bd4ef8a2c3b884cfa59ca342b2e);
        assert_eq!(product.to_gcm(), 0x5e2ec746917062882c85b0685353deb7_u128.to_be_bytes());
    }

    #[test]
    fn inverts() {
        let a = Prg::new(Gf128(1)).block();
        assert_eq!(a * a.invert(), Gf128::ONE);
        assert_eq!(Gf128::ZERO.invert(), Gf128::ZERO);
    }

    #[test]
    fn lifts_masked_bits_to_a_product() {
        let mut prg = Prg::new(Gf128(2));
        let a = prg.block();
        let b = prg.block();
        assert_eq!(lift(&std::array::from_fn(|i| b.mask(a.bit(i)))), a * b);
    }
}
