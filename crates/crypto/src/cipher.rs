//! AES-128 encryption of many blocks.

use zeroize::Zeroize;

use crate::Gf128;
use crate::kernel::portable::Cipher;
use crate::kernel::{Hardware, Level, RoundKeys};

/// An expanded AES-128 key, wiped on drop. Keys and blocks map to bytes by [`Gf128::to_bytes`].
#[derive(Clone)]
pub struct Aes(Schedule);

#[derive(Clone)]
enum Schedule {
    Hardware(Hardware, RoundKeys),
    Portable(Box<Cipher>),
}

impl Aes {
    /// Expands `key`.
    pub fn new(key: Gf128) -> Self {
        Self::at(Level::best(), key)
    }

    pub(crate) fn at(level: Level, key: Gf128) -> Self {
        Self(match level {
            Level::Hardware(hardware) => Schedule::Hardware(hardware, hardware.expand_key(key)),
            Level::Portable { sliced } => Schedule::Portable(Box::new(Cipher::new(key, sliced))),
        })
    }

    /// The schedule, if it is one for the vector kernels.
    #[inline]
    pub(crate) fn round_keys(&self) -> Option<&RoundKeys> {
        match &self.0 {
            Schedule::Hardware(_, keys) => Some(keys),
            Schedule::Portable(_) => None,
        }
    }

    /// Encrypts a few blocks side by side, with the least latency.
    #[inline]
    pub fn encrypt_n<const N: usize>(&self, mut blocks: [Gf128; N]) -> [Gf128; N] {
        match &self.0 {
            Schedule::Hardware(hardware, keys) => hardware.encrypt_n(keys, &mut blocks),
            Schedule::Portable(cipher) => cipher.encrypt(&mut blocks),
        }
        blocks
    }

    /// Sets `out[i]` to the encryption of `first + i`.
    pub fn keystream(&self, first: u128, out: &mut [Gf128]) {
        for (first, out) in split_at_carry(first, out) {
            match &self.0 {
                Schedule::Hardware(hardware, keys) => hardware.keystream(keys, first, out),
                Schedule::Portable(cipher) => cipher.keystream(first, out),
            }
        }
    }

    /// Replaces each block with its hash under its tweak.
    pub(crate) fn hash_under(&self, blocks: &mut [Gf128], tweaks: &[Gf128]) {
        const FEW: usize = 24;
        for (blocks, tweaks) in blocks.chunks_mut(FEW).zip(tweaks.chunks(FEW)) {
            let scratch = &mut [Gf128::ZERO; FEW][..tweaks.len()];
            scratch.copy_from_slice(tweaks);
            self.portable().hash_with(blocks, scratch);
        }
    }

    /// The schedule that portable lanes use.
    pub(crate) fn portable(&self) -> &Cipher {
        match &self.0 {
            Schedule::Portable(cipher) => cipher,
            Schedule::Hardware(..) => unreachable!("portable lanes come with portable schedules"),
        }
    }

    pub(crate) fn tweaked_hash(&self, mut blocks: &[Gf128], offset: Gf128, first: u128, out: &mut [Gf128]) {
        for (first, out) in split_at_carry(first, out) {
            match &self.0 {
                Schedule::Hardware(hardware, keys) => hardware.tweaked_hash(keys, first, blocks, offset, out),
                Schedule::Portable(cipher) => cipher.tweaked_hash(first, blocks, offset, out),
            }
            blocks = &blocks[out.len()..];
        }
    }
}

impl Drop for Aes {
    fn drop(&mut self) {
        if let Schedule::Hardware(_, keys) = &mut self.0 {
            keys.zeroize();
        }
    }
}

/// The kernels count in 64 bits, so a run of counters is cut where its low half wraps.
fn split_at_carry(first: u128, blocks: &mut [Gf128]) -> impl Iterator<Item = (u128, &mut [Gf128])> {
    let room = (1 << 64) - u128::from(first as u64);
    let (before, after) = blocks.split_at_mut(room.min(blocks.len() as u128) as usize);
    [(first, before), (first.wrapping_add(room), after)].into_iter().filter(|(_, run)| !run.is_empty())
}
