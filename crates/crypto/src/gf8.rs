//! The AES field, GF(2)\[x\] modulo x^8 + x^4 + x^3 + x + 1, and its embedding in GF(2^128).

use crate::Gf128;

/// The product, in constant time.
#[inline]
pub const fn mul(a: u8, b: u8) -> u8 {
    let mut sum = 0u8;
    let mut i = 8;
    while i > 0 {
        i -= 1;
        sum = (sum << 1) ^ ((sum >> 7).wrapping_neg() & 0x1b) ^ (a & ((b >> i) & 1).wrapping_neg());
    }
    sum
}

/// The multiplicative inverse, or zero for zero, in constant time.
pub const fn inverse(a: u8) -> u8 {
    let mut power = a;
    let mut ones = 1;
    while ones < 7 {
        power = mul(mul(power, power), a);
        ones += 1;
    }
    mul(power, power)
}

/// The affine map that follows the inversion in the AES S-box.
#[inline]
pub const fn affine(y: u8) -> u8 {
    y ^ y.rotate_left(1) ^ y.rotate_left(2) ^ y.rotate_left(3) ^ y.rotate_left(4) ^ 0x63
}

/// The AES S-box. Index it with public bytes only; `affine(inverse(x))` takes constant time.
pub const SBOX: [u8; 256] = {
    let mut table = [0; 256];
    let mut x = 0;
    while x < 256 {
        table[x] = affine(inverse(x as u8));
        x += 1;
    }
    table
};

/// A root of the AES polynomial in GF(2^128): the image of x.
const ROOT: Gf128 = Gf128(0x053d8555a9979a1ca13fe8ac5560ce0d);

/// The images of 1, x, ..., x^7.
pub const BASIS: [Gf128; 8] = powers(ROOT);

/// The squares of [`BASIS`]. Squaring is linear, so these combine a byte's bits into the image of its square.
pub const BASIS_SQUARED: [Gf128; 8] = powers(ROOT.mul_const(ROOT));

const fn powers(base: Gf128) -> [Gf128; 8] {
    let mut powers = [Gf128::ONE; 8];
    let mut i = 1;
    while i < 8 {
        powers[i] = powers[i - 1].mul_const(base);
        i += 1;
    }
    powers
}

/// The image of `byte` in GF(2^128), in constant time.
#[inline]
pub fn embed(byte: u8) -> Gf128 {
    (0..8).fold(Gf128::ZERO, |sum, i| sum ^ BASIS[i].mask((byte >> i) & 1 == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sbox_is_that_of_aes() {
        assert_eq!([SBOX[0], SBOX[1], SBOX[0x53], SBOX[0xff]], [0x63, 0x7c, 0xed, 0x16]);
        assert!((1..=255).all(|a| mul(a, inverse(a)) == 1));
    }

    #[test]
    fn the_embedding_preserves_products() {
        for a in 0..=255 {
            for b in 0..=255 {
                assert_eq!(embed(a) * embed(b), embed(mul(a, b)));
            }
        }
        assert_eq!(BASIS.map(Gf128::square), BASIS_SQUARED);
    }
}
