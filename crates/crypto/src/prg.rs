//! Randomness: from the operating system, and stretched from a seed.

use crate::{Aes, Gf128};

/// `N` bytes from the operating system.
///
/// # Panics
/// If the system has no source of randomness, since nothing can then be done safely.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system gave no random bytes");
    bytes
}

/// AES-128 in counter mode, keyed by a seed. Block i of stream s is the encryption of `s << 64 | i`.
pub struct Prg {
    cipher: Aes,
    counter: u128,
}

impl Prg {
    /// Stream 0 of `seed`.
    pub fn new(seed: Gf128) -> Self {
        Self::stream(seed, 0)
    }

    /// One of the 2^64 independent streams of `seed`.
    pub fn stream(seed: Gf128, stream: u64) -> Self {
        Self { cipher: Aes::new(seed), counter: u128::from(stream) << 64 }
    }

    /// A generator with a fresh seed and stream from the operating system. Were the stream always the same,
    /// one table of seeds and their first blocks would serve against every generator whose output is seen.
    pub fn from_os() -> Self {
        Self::stream(Gf128::from_bytes(random()), u64::from_le_bytes(random()))
    }

    /// The next block. [`Self::fill`] is much faster for many.
    #[inline]
    pub fn block(&mut self) -> Gf128 {
        let [block] = self.cipher.encrypt_n([Gf128(self.counter)]);
        self.counter += 1;
        block
    }

    /// Passes over `count` blocks.
    pub fn skip(mut self, count: usize) -> Self {
        self.counter += count as u128;
        self
    }

    /// Overwrites `out` with the next blocks.
    pub fn fill(&mut self, out: &mut [Gf128]) {
        self.cipher.keystream(self.counter, out);
        self.counter += out.len() as u128;
    }

    /// The next `count` blocks.
    pub fn blocks(&mut self, count: usize) -> Vec<Gf128> {
        let mut blocks = vec![Gf128::ZERO; count];
        self.fill(&mut blocks);
        blocks
    }

    /// Overwrites `out` with the next blocks, dropping what is left of the last one.
    pub fn fill_bytes(&mut self, out: &mut [u8]) {
        let mut buffer = [Gf128::ZERO; 32];
        for piece in out.chunks_mut(size_of_val(&buffer)) {
            self.fill(&mut buffer[..piece.len().div_ceil(16)]);
            piece.copy_from_slice(&bytemuck::cast_slice(&buffer)[..piece.len()]);
        }
        zeroize::Zeroize::zeroize(&mut buffer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_reading_gives_the_same_stream() {
        let seed = Gf128(9);
        let whole = Prg::new(seed).blocks(100);
        let mut prg = Prg::new(seed);
        assert_eq!(prg.block(), whole[0]);
        assert_eq!(prg.blocks(40), whole[1..41]);
        let mut bytes = [0; 16 * 50 - 3];
        prg.fill_bytes(&mut bytes);
        assert_eq!(bytes, bytemuck::cast_slice::<_, u8>(&whole[41..])[..bytes.len()]);
        assert_eq!(prg.block(), whole[91]);
        assert!(!whole.contains(&Prg::stream(seed, 1).block()));
    }

    #[test]
    fn fresh_generators_share_no_input() {
        let [first, second] = [(); 2].map(|()| {
            let mut prg = Prg::from_os();
            assert_ne!(prg.block(), prg.cipher.encrypt_n([Gf128::ZERO])[0]);
            prg.counter >> 64
        });
        assert_ne!(first, second);
    }
}
