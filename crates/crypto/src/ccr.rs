//! The hash for correlated GGM trees.

use crate::{Aes, Gf128};

/// A circular correlation-robust hash: `H(x) = π(σ(x)) ^ σ(x)`, where π is AES under a public key and σ
/// takes the halves (low, high) to (high, low ^ high) (Guo, Katz, Wang and Yu, 2020).
///
/// It costs half as much as [`crate::Tccr`], but has no tweak: no two inputs under one key may be equal.
/// [`Lanes::hash_rows`](crate::Lanes::hash_rows) computes it.
pub struct Ccr(pub(crate) Aes);

/// Nodes that grow side by side.
pub type Row = [Gf128; 16];

impl Ccr {
    /// The hash whose permutation is AES under `key`.
    pub fn new(key: Gf128) -> Self {
        Self(Aes::new(key))
    }
}
