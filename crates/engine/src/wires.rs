//! Committed wires, as one party sees them.

use std::ops::Range;

pub use blindnotary_crypto::Secret;
use blindnotary_crypto::{Gf128, Lanes, Vectorized, prefetch_after, vectorized, wipe, xor_into};

use crate::role::Role;

/// A string of bytes whose value is the XOR of both parties' shares. Wire 8i + j is bit j of byte i.
///
/// For each wire, this party's key is the other's MAC plus the wire's *value* times this party's
/// secret offset Δ. Only the engine reads the fields, so no share leaves except through its steps.
#[derive(Clone, Default)]
pub struct Wires {
    pub(super) shares: Vec<u8>,
    pub(super) macs: Vec<Gf128>,
    pub(super) keys: Vec<Gf128>,
}

impl Drop for Wires {
    fn drop(&mut self) {
        wipe(&mut self.shares);
        wipe(&mut self.macs);
        wipe(&mut self.keys);
    }
}

impl Wires {
    /// The length in bytes.
    pub fn len(&self) -> usize {
        self.shares.len()
    }

    /// Whether there are no bytes.
    pub fn is_empty(&self) -> bool {
        self.shares.is_empty()
    }

    /// A copy of some bytes.
    pub fn slice(&self, bytes: Range<usize>) -> Self {
        let View { shares, macs, keys } = self.view_of(bytes);
        Self { shares: shares.to_vec(), macs: macs.to_vec(), keys: keys.to_vec() }
    }

    pub(super) fn view(&self) -> View<'_> {
        View { shares: &self.shares, macs: &self.macs, keys: &self.keys }
    }

    pub(super) fn view_of(&self, bytes: Range<usize>) -> View<'_> {
        let bits = 8 * bytes.start..8 * bytes.end;
        View { shares: &self.shares[bytes], macs: &self.macs[bits.clone()], keys: &self.keys[bits] }
    }

    /// The parts, end to end.
    pub fn concat(parts: &[&Self]) -> Self {
        fn join<T: Clone>(parts: &[&Wires], field: fn(&Wires) -> &[T]) -> Vec<T> {
            parts.iter().map(|part| field(part)).collect::<Vec<_>>().concat()
        }
        Self {
            shares: join(parts, |part| &part.shares),
            macs: join(parts, |part| &part.macs),
            keys: join(parts, |part| &part.keys),
        }
    }

    /// The sum of two strings of one length.
    pub fn xor(mut self, other: &Self) -> Self {
        xor_bytes(&mut self.shares, &other.shares);
        xor_into(&mut self.macs, &other.macs);
        xor_into(&mut self.keys, &other.keys);
        self
    }

    /// Reverses the bits of each byte, which turns one of GCM's blocks into a field element.
    pub fn reverse_bits(mut self) -> Self {
        self.shares.iter_mut().for_each(|byte| *byte = byte.reverse_bits());
        self.macs.chunks_mut(8).chain(self.keys.chunks_mut(8)).for_each(<[Gf128]>::reverse);
        self
    }

    /// The keys of the other party's shares alone, which make those shares choices in a transfer.
    pub(super) fn their_keys(&self, delta: Gf128) -> Secret<Gf128> {
        let mut keys = Secret::new(self.keys.clone());
        shift_keys(&mut keys, &self.shares, delta);
        keys
    }
}

/// Borrowed [`Wires`].
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub shares: &'a [u8],
    pub macs: &'a [Gf128],
    pub keys: &'a [Gf128],
}

/// The bytes in all of `views`.
pub(super) fn viewed_len(views: &[View]) -> usize {
    views.iter().map(|view| view.shares.len()).sum()
}

/// Wires whose value one party knows.
pub struct Owned {
    pub(super) owner: Role,
    pub(super) wires: Wires,
    /// Empty for the other party.
    pub(super) value: Secret<u8>,
}

impl Owned {
    /// Who knows the value.
    pub fn owner(&self) -> Role {
        self.owner
    }

    /// The wires.
    pub fn wires(&self) -> &Wires {
        &self.wires
    }

    /// Some of its bytes.
    pub fn slice(&self, bytes: Range<usize>) -> Self {
        let value = self.value.get(bytes.clone()).unwrap_or_default().to_vec().into();
        Self { owner: self.owner, wires: self.wires.slice(bytes), value }
    }

    /// The value, for its owner. The other party gets no bytes.
    pub fn value(&self) -> &[u8] {
        &self.value
    }
}

/// This party's bits with their MACs.
pub(super) struct Held {
    pub bits: Vec<u8>,
    pub macs: Vec<Gf128>,
}

impl Drop for Held {
    fn drop(&mut self) {
        wipe(&mut self.bits);
        wipe(&mut self.macs);
    }
}

/// The bits of a string, in wire order.
pub(super) fn bits(bytes: &[u8]) -> impl Iterator<Item = bool> {
    (0..8 * bytes.len()).map(|i| bit(bytes, i))
}

#[inline]
pub(super) fn bit(bytes: &[u8], i: usize) -> bool {
    bytes[i / 8] >> (i % 8) & 1 == 1
}

/// Adds `delta` to each key whose bit is set.
pub(super) fn shift_keys(keys: &mut [Gf128], bytes: &[u8], delta: Gf128) {
    struct Shift<'a>(&'a mut [[Gf128; 8]], &'a [u8], Gf128);
    impl Vectorized for Shift<'_> {
        type Output = ();

        #[inline(always)]
        fn run<L: Lanes>(self) {
            for (keys, &byte) in self.0.iter_mut().zip(self.1) {
                prefetch_after(keys);
                for at in (0..8).step_by(L::WIDTH) {
                    let shift = L::splat(self.2) & L::spread(byte >> at);
                    (L::load(&keys[at..]) ^ shift).store(&mut keys[at..]);
                }
            }
        }
    }
    vectorized(Shift(keys.as_chunks_mut().0, bytes, delta));
}

/// The lowest bit of each block.
#[inline]
pub(super) fn lowest_bits(blocks: &[Gf128; 32]) -> u32 {
    struct Lowest<'a>(&'a [Gf128; 32]);
    impl Vectorized for Lowest<'_> {
        type Output = u32;

        #[inline(always)]
        fn run<L: Lanes>(self) -> u32 {
            let mut places = L::load(&[Gf128(1), Gf128(2), Gf128(4), Gf128(8)]);
            let mut bits = L::splat(Gf128::ZERO);
            for at in (0..32).step_by(L::WIDTH) {
                bits = bits ^ L::load(&self.0[at..]).odd_halves() & places;
                for _ in 0..L::WIDTH {
                    places = places.add_halves(places);
                }
            }
            bits.total().0 as u32
        }
    }
    vectorized(Lowest(blocks))
}

/// Adds each term to its sum, as far as both strings go.
pub fn xor_bytes(sums: &mut [u8], terms: &[u8]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum ^= term);
}

/// Field elements from their 16-byte encodings.
pub(super) fn elements(bytes: &[u8]) -> impl Iterator<Item = Gf128> {
    bytes.as_chunks().0.iter().map(|&element| Gf128::from_bytes(element))
}
