//! The hash for correlated GGM trees.

use crate::kernel::Level;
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
    outer_keys: [Gf128; 2],
}

/// Nodes that grow side by side.
pub type Row = [Gf128; 16];

impl Ccr {
    /// The hash under `key`, which must be public.
    pub fn new(key: Gf128) -> Self {
        Self::at(Level::best(), key)
    }

    pub(crate) fn at(level: Level, key: Gf128) -> Self {
        let cipher = Aes::at(level, key);
        let last = cipher.round_keys().map_or_else(|| cipher.portable().last_round_key(key), |keys| keys[10]);
        Self { cipher, outer_keys: [key, last] }
    }

    /// The first and last round keys, which π leaves out.
    pub fn outer_keys(&self) -> [Gf128; 2] {
        self.outer_keys
    }
}
