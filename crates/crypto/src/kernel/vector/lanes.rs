//! Vector registers as [`Lanes`].

use std::ops::{BitAnd, BitXor};

use super::aes;
use super::field::{reduce, terms};
use super::register::Vector;
use crate::kernel::RoundKeys;
use crate::{Ccr, Gf128, HashKey, Lanes, Row, Vectorized};

/// Can't be named outside this file, so code meets it only inside [`run`].
#[derive(Clone, Copy)]
struct Register<V>(V);

#[derive(Clone, Copy)]
struct Terms<V>([Register<V>; 3]);

/// Calls a function that needs the processor features of the register in use.
macro_rules! detected {
    ($call:expr) => {
        // SAFETY: only `run` names a `Register`, and its caller has detected that width.
        unsafe { $call }
    };
}

#[inline(always)]
pub(super) unsafe fn run<V: Vector, J: Vectorized>(job: J) -> J::Output {
    job.run::<Register<V>>()
}

impl<V: Vector> BitXor for Register<V> {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Self(detected!(self.0.xor(other.0)))
    }
}

impl<V: Vector> BitAnd for Register<V> {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(detected!(self.0.and(other.0)))
    }
}

impl<V: Vector> BitXor for Terms<V> {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, Self(other): Self) -> Self {
        Self([self.0[0] ^ other[0], self.0[1] ^ other[1], self.0[2] ^ other[2]])
    }
}

/// Blocks and their tweaks.
type Unhashed<'a, V> = (&'a mut [Register<V>], &'a [Register<V>]);

/// Hashes `N` registers at a time, and returns those that are left.
#[inline(always)]
fn hash_by<'a, V: Vector, const N: usize>(
    keys: &RoundKeys,
    (blocks, tweaks): Unhashed<'a, V>,
) -> Unhashed<'a, V> {
    let ((blocks, left), (tweaks, their_tweaks)) = (blocks.as_chunks_mut::<N>(), tweaks.as_chunks::<N>());
    for (blocks, tweaks) in blocks.iter_mut().zip(tweaks) {
        let [mut inputs, mut numbers] = [[V::zeroed(); N]; 2];
        for i in 0..N {
            (inputs[i], numbers[i]) = (blocks[i].0, tweaks[i].0);
        }
        let hashes = detected!(aes::hash(keys, inputs, numbers));
        for i in 0..N {
            blocks[i].0 = hashes[i];
        }
    }
    (left, their_tweaks)
}

impl<V: Vector> Lanes for Register<V> {
    const WIDTH: usize = V::LANES;
    type Product = Terms<V>;
    const NOTHING: Terms<V> = Terms([Self(bytemuck::zeroed()); 3]);

    #[inline(always)]
    fn splat(element: Gf128) -> Self {
        Self(detected!(V::splat(element)))
    }

    #[inline(always)]
    fn load(elements: &[Gf128]) -> Self {
        Self(V::load(elements))
    }

    #[inline(always)]
    fn store(self, elements: &mut [Gf128]) {
        self.0.store(elements);
    }

    #[inline(always)]
    fn bit_masks(bytes: &[u8], bit: usize) -> Self {
        // In each half of a lane: the negated bit, minus one.
        let mut negated = V::zeroed();
        for (halves, &byte) in
            bytemuck::cast_slice_mut(std::slice::from_mut(&mut negated)).iter_mut().zip(&bytes[..V::LANES])
        {
            *halves = [u64::from(!byte); 2];
        }
        let ones = Self::splat(Gf128(1 << 64 | 1));
        let minus_ones = Self::splat(Gf128(u128::MAX));
        Self(detected!(negated.shift_right(bit).and(ones.0).add(minus_ones.0)))
    }

    #[inline(always)]
    fn spread(bits: u8) -> Self {
        // Each half keeps its lane's bit, which the addition carries up to bit 8.
        const BOTH: u128 = 1 << 64 | 1;
        let own = Self::load(&[Gf128(BOTH), Gf128(2 * BOTH), Gf128(4 * BOTH), Gf128(8 * BOTH)]);
        let kept = Self(bytemuck::pod_read_unaligned(&[bits; 64][..size_of::<V>()])) & own;
        Self(detected!(kept.add_halves(Self::splat(Gf128(255 * BOTH))).0.shift_right(8))).odd_halves()
    }

    #[inline(always)]
    fn gather(elements: [&Gf128; 4]) -> Self {
        Self(detected!(V::gather(elements)))
    }

    #[inline(always)]
    fn lows(self, other: Self) -> Self {
        Self(detected!(self.0.lows(other.0)))
    }

    #[inline(always)]
    fn highs(self, other: Self) -> Self {
        Self(detected!(self.0.highs(other.0)))
    }

    #[inline(always)]
    fn odd_halves(self) -> Self {
        Self(detected!(V::zeroed().sub(self.0.and(V::splat(Gf128(1 << 64 | 1))))))
    }

    #[inline(always)]
    fn negative_halves(self) -> Self {
        Self(detected!(V::zeroed().sub(self.0.shift_right(63))))
    }

    #[inline(always)]
    fn add_halves(self, other: Self) -> Self {
        Self(detected!(self.0.add(other.0)))
    }

    #[inline(always)]
    fn shift_left(self, bits: usize) -> Self {
        Self(detected!(self.0.shift_left(bits)))
    }

    #[inline(always)]
    fn shift_right(self, bits: usize) -> Self {
        Self(detected!(self.0.shift_right(bits)))
    }

    #[inline(always)]
    fn hash<const N: usize>(hash: &impl HashKey, blocks: &mut [[Self; N]], tweaks: &[[Self; N]]) {
        let keys = hash.round_keys().expect("a processor with these registers has AES instructions");
        // Twelve registers keep the AES units full, and leave room for a round key.
        let rest = hash_by::<V, 12>(keys, (blocks.as_flattened_mut(), tweaks.as_flattened()));
        hash_by::<V, 1>(keys, hash_by::<V, 3>(keys, hash_by::<V, 6>(keys, rest)));
    }

    #[inline(always)]
    fn hash_rows(hash: &Ccr, rows: &mut [Row], each: impl FnMut(usize, &mut Row, &Row)) {
        let keys = hash.cipher.round_keys().expect("a processor with these registers has AES instructions");
        // A row is four of the widest registers.
        if V::LANES == 4 {
            detected!(aes::hash_rows::<V, 4>(keys, rows, each))
        } else {
            detected!(aes::hash_rows::<V, { aes::DEPTH }>(keys, rows, each))
        }
    }

    #[inline(always)]
    fn times(self, other: Self) -> Terms<V> {
        let [low, high, sums] = detected!(terms(self.0, other.0));
        Terms([Self(low), Self(high), Self(sums)])
    }

    #[inline(always)]
    fn reduce(Terms([low, high, sums]): Terms<V>) -> Self {
        Self(detected!(reduce([low.0, high.0, sums.0])))
    }
}
