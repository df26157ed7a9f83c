//! The hash for correlated GGM trees.

use crate::gf8::SBOX;
use crate::kernel::{Level, ROUND_CONSTANTS};
use crate::{Aes, Gf128};

/// A circular correlation-robust hash: `H(x) = π(σ(x)) ^ σ(x)`, where σ takes the halves (low, high) to
/// (high, low ^ high) (Guo, Katz, Wang and Yu, 2020). [`Lanes::hash_rows`](crate::Lanes::hash_rows) computes it.
///
/// π is AES under a public key, without the additions of its first and last round keys. Anyone can add or remove
/// those, so they would hide nothing.
///
/// The hash costs half as much as [`crate::Tccr`], but has no tweak: no two inputs under one key may be equal.
pub struct Ccr {
    pub(crate) cipher: Aes,
    /// The first and last round keys, for a cipher that can't leave them out.
    pub(crate) outer_keys: [Gf128; 2],
}

/// Nodes that grow side by side.
pub type Row = [Gf128; 16];

impl Ccr {
    /// The hash under `key`, which must be public.
    pub fn new(key: Gf128) -> Self {
        Self::at(Level::best(), key)
    }

    pub(crate) fn at(level: Level, key: Gf128) -> Self {
        Self { cipher: Aes::at(level, key), outer_keys: [key, last_round_key(key)] }
    }
}

/// The last round key of AES-128. It indexes a table by `key`, which must be public.
pub fn last_round_key(key: Gf128) -> Gf128 {
    let mut words: [u32; 4] = bytemuck::cast(key);
    for constant in ROUND_CONSTANTS {
        let substituted = words[3].to_le_bytes().map(|byte| SBOX[usize::from(byte)]);
        let mut sum = u32::from_le_bytes(substituted).rotate_right(8) ^ u32::from(constant);
        for word in &mut words {
            sum ^= *word;
            *word = sum;
        }
    }
    bytemuck::cast(words)
}
