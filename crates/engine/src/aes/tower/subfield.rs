//! GF(2⁴) inside the AES field. Its elements are nibbles, in the basis 1, g, g², g³ for a generator g.
//!
//! A map that is linear in a byte's bits is a `u64`, whose byte j is the image of bit j.

use std::array::from_fn;
use std::sync::LazyLock;

use blindnotary_crypto::gf8::{inverse, mul};

use crate::aes::monomials::Monomials;
use crate::packing::{total, widen};

/// The norm of 3, which generates the AES field.
const GENERATOR: u8 = 0xe1;

/// Index these with public values only. For a secret one, there is [`Tables::for_secret`].
pub(super) struct Tables {
    /// x¹⁷.
    pub norm: [u8; 256],
    /// For each a, the map from b to a·b¹⁶ + a¹⁶·b: what the norm of a sum has beside the two norms.
    pub cross: [u64; 256],
    /// For each a, the map from the nibble z to z·a¹⁶.
    pub by_byte: [u64; 256],
    /// For each offset and output bit, that bit of the inverse of s + offset as a sum of s's monomials.
    pub inverse: [[Monomials; 4]; 16],
    /// The same for that inverse times a¹⁶, as a sum of s's monomials times each bit of a.
    pub by_rows: [[[u64; 2]; 8]; 16],
    /// What [`Tables::for_secret`] gives for each bit alone, with a fourth entry to fill a register.
    of_bits: [[u64; 4]; 8],
}

pub(super) static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let element =
        |nibble: usize| (0..4).rev().fold(0, |sum, i| mul(sum, GENERATOR) ^ (nibble >> i & 1) as u8);
    let nibble = |byte: u8| (0..16).position(|z| element(z) == byte).expect("it is in the subfield") as u8;
    let conjugate = |byte: u8| (0..4).fold(byte, |power, _| mul(power, power));
    let norm = |a: u8| nibble(mul(a, conjugate(a)));
    let norms: [u8; 256] = from_fn(|a| norm(a as u8));
    let cross = |a: usize, b: usize| norms[a ^ b] ^ norms[a] ^ norms[b];
    let half_cross = |a: usize, j: usize| cross(a & ((1 << j) - 1), 1 << j) ^ norms[a & 1 << j];
    let reciprocals: [u8; 16] = from_fn(|z| inverse(element(z)));
    // One bit of the image of 1/(s + offset) under a linear `map`.
    let of_inverse = |offset: usize, map: &dyn Fn(u8) -> u8, bit: usize| -> Monomials {
        let mut terms: [u8; 16] = from_fn(|s| map(reciprocals[s ^ offset]));
        for bit in 0..4 {
            (0..16).filter(|s| s >> bit & 1 == 1).for_each(|s| terms[s] ^= terms[s ^ 1 << bit]);
        }
        terms.iter().rev().fold(0, |row, term| row << 1 | u16::from(term >> bit & 1))
    };
    let by_rows = |offset, bit| -> [Monomials; 8] {
        from_fn(|j| {
            let conjugate = conjugate(1 << j);
            of_inverse(offset, &|z| mul(z, conjugate), bit)
        })
    };
    let cross: [u64; 256] = from_fn(|a| u64::from_le_bytes(from_fn(|j| cross(a, 1 << j))));
    let by_byte: [u64; 256] =
        from_fn(|a| u64::from_le_bytes(from_fn(|j| mul(element(1 << j), conjugate(a as u8)))));
    let of_bit = |a: usize| [cross[a], u64::from_le_bytes(from_fn(|j| half_cross(a, j))), by_byte[a], 0];
    Tables {
        norm: norms,
        of_bits: from_fn(|bit| of_bit(1 << bit)),
        cross,
        by_byte,
        inverse: from_fn(|offset| from_fn(|bit| of_inverse(offset, &nibble, bit))),
        by_rows: from_fn(|offset| from_fn(|bit| bytemuck::cast(by_rows(offset, bit)))),
    }
});

impl Tables {
    /// Three maps for a secret a, in constant time: its [`cross`](Self::cross), one that takes a itself to its norm,
    /// and its [`by_byte`](Self::by_byte). Each is linear in a.
    #[inline(always)]
    pub fn for_secret(&self, a: u8) -> [u64; 3] {
        // A choice between an entry and zero is compiled to a jump, even by `select_unpredictable`.
        let mut sums = [0; 4];
        for (maps, mask) in self.of_bits.iter().zip(widen(a).to_le_bytes()) {
            for (sum, map) in sums.iter_mut().zip(maps) {
                *sum ^= map & mask as i8 as u64;
            }
        }
        [sums[0], sums[1], sums[2]]
    }
}

/// A byte's image, in constant time.
#[inline(always)]
pub(super) fn apply(map: u64, byte: u8) -> u8 {
    total(map & widen(byte))
}
