//! The kernels in plain Rust. AES comes from the `aes` crate, or from [`sliced`] and [`permuted`].

use std::sync::OnceLock;

use std::ops::{BitAnd, BitXor};

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use bytemuck::cast;
use wide::u64x2;
use zeroize::Zeroizing;

use super::combed::Unreduced;
use super::{permuted, sliced};
use crate::{Ccr, Gf128, HashKey, Lanes, Planes, Row, Run, Vectorized, wipe_slice, xor_into};

/// Blocks handed to the cipher at a time.
const RUN: usize = sliced::LANES;

/// The fewest blocks for which a partly empty pass of [`sliced`] beats the `aes` crate's software.
pub(crate) const WORTH_SLICING: usize = 32;

/// The same against [`permuted`].
const WORTH_SLICING_OVER_SHUFFLES: usize = 72;

/// Whether to use [`permuted`]. Elsewhere a shuffle may be compiled to loads at secret addresses.
const HAS_SHUFFLES: bool = cfg!(any(target_feature = "simd128", test));

/// A register of one element. As a vector, it takes one instruction where a number would take two.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct Lane(u64x2);

impl Lane {
    #[inline(always)]
    fn element(self) -> Gf128 {
        cast(self)
    }
}

impl BitXor for Lane {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitAnd for Lane {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Lanes for Lane {
    const WIDTH: usize = 1;
    const CHEAP_PRODUCTS: bool = false;
    type Product = Unreduced;
    const NOTHING: Unreduced = Unreduced::ZERO;

    #[inline(always)]
    fn splat(element: Gf128) -> Self {
        cast(element)
    }

    #[inline(always)]
    fn load(elements: &[Gf128]) -> Self {
        cast(elements[0])
    }

    #[inline(always)]
    fn store(self, elements: &mut [Gf128]) {
        elements[0] = self.element();
    }

    #[inline(always)]
    fn bit_masks(bytes: &[u8], bit: usize) -> Self {
        cast(Gf128(u128::MAX).mask(bytes[0] >> bit & 1 == 1))
    }

    #[inline(always)]
    fn spread(bits: u8) -> Self {
        Self::bit_masks(&[bits], 0)
    }

    #[inline(always)]
    fn gather(elements: [&Gf128; 4]) -> Self {
        cast(*elements[0])
    }

    #[inline(always)]
    fn lows(self, other: Self) -> Self {
        cast([self.0.to_array()[0], other.0.to_array()[0]])
    }

    #[inline(always)]
    fn highs(self, other: Self) -> Self {
        cast([self.0.to_array()[1], other.0.to_array()[1]])
    }

    #[inline(always)]
    fn odd_halves(self) -> Self {
        Self(u64x2::ZERO - (self.0 & u64x2::ONE))
    }

    #[inline(always)]
    fn negative_halves(self) -> Self {
        Self(u64x2::ZERO - (self.0 >> 63_u32))
    }

    #[inline(always)]
    fn add_halves(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }

    #[inline(always)]
    fn shift_left(self, bits: usize) -> Self {
        Self(self.0 << bits as u32)
    }

    #[inline(always)]
    fn shift_right(self, bits: usize) -> Self {
        Self(self.0 >> bits as u32)
    }

    #[inline(always)]
    fn hash<const N: usize>(hash: &impl HashKey, blocks: &mut [[Self; N]], tweaks: &[[Self; N]]) {
        let blocks = blocks.as_flattened_mut();
        let tweaks = tweaks.as_flattened();
        hash.hash_under(bytemuck::cast_slice_mut(blocks), bytemuck::cast_slice(tweaks));
    }

    #[inline(always)]
    fn hash_rows(hash: &Ccr, rows: &mut [Row], mut each: impl FnMut(usize, &mut Row, &Row)) {
        let mut room = [Row::default(); RUN / 16];
        for (run, rows) in rows.chunks_mut(RUN / 16).enumerate() {
            let hashes = &mut room[..rows.len()];
            untweaked_hash(hash, rows.as_flattened(), hashes.as_flattened_mut());
            for (number, (row, hashes)) in (run * RUN / 16..).zip(rows.iter_mut().zip(hashes)) {
                each(number, row, hashes);
            }
        }
        wipe_slice(&mut room);
    }

    #[inline(never)]
    fn dot(a: &[Gf128], b: &[Gf128]) -> Unreduced {
        a.iter().zip(b).fold(Unreduced::ZERO, |sum, (&a, &b)| sum ^ Unreduced::product(a, b))
    }

    #[inline(never)]
    fn times(self, other: Self) -> Unreduced {
        Unreduced::product(self.element(), other.element())
    }

    #[inline]
    fn reduce(product: Unreduced) -> Self {
        cast(product.reduce())
    }
}

/// A browser moves to optimised code only at a call, so a job must not become part of a long-running caller.
#[inline(never)]
pub(crate) fn run<J: Vectorized>(job: J) -> J::Output {
    job.run::<Lane>()
}

#[inline(never)]
pub(crate) fn mul(a: Gf128, b: Gf128) -> Gf128 {
    Unreduced::product(a, b).reduce()
}

pub(crate) fn dot(a: &[Gf128], b: &[Gf128]) -> Gf128 {
    Lane::dot(a, b).reduce()
}

pub(crate) fn mul_slices(a: &[Gf128], b: &[Gf128], out: &mut [Gf128]) {
    for ((out, &a), &b) in out.iter_mut().zip(a).zip(b) {
        *out = mul(a, b);
    }
}

pub(crate) fn scale(a: &[Gf128], scalar: Gf128, out: &mut [Gf128]) {
    let (whole, rest) = a.as_chunks();
    for (out, &a) in out.as_chunks_mut().0.iter_mut().zip(whole) {
        *out = (Planes::new(a) * Planes::new([scalar; _])).elements();
    }
    for (out, &a) in out[a.len() - rest.len()..].iter_mut().zip(rest) {
        *out = mul(a, scalar);
    }
}

/// Exchanges the off-diagonal quarters of every square of side `2 * SIDE`, for `SIDE` up to 32.
#[inline(always)]
fn exchange<const SIDE: usize>(square: &mut [u64x2; 128]) {
    let mask = u64x2::splat(u64::MAX / ((1 << SIDE) + 1));
    for pair in square.chunks_exact_mut(2 * SIDE) {
        let (upper, lower) = pair.split_at_mut(SIDE);
        for (upper, lower) in upper.iter_mut().zip(lower) {
            let difference = ((*upper >> SIDE as u32) ^ *lower) & mask;
            *lower ^= difference;
            *upper ^= difference << SIDE as u32;
        }
    }
}

/// Eklundh's method, on one square of 128 by 128 bits.
#[inline(never)]
pub(crate) fn transpose_square(square: &mut [u64x2; 128]) {
    exchange::<1>(square);
    exchange::<2>(square);
    exchange::<4>(square);
    exchange::<8>(square);
    exchange::<16>(square);
    exchange::<32>(square);
    let (upper, lower) = bytemuck::cast_slice_mut::<_, [u64; 2]>(square).split_at_mut(64);
    for (upper, lower) in upper.iter_mut().zip(lower) {
        std::mem::swap(&mut upper[1], &mut lower[0]);
    }
}

pub(crate) fn transpose(rows: &[Gf128], columns: &mut [Gf128]) {
    let width = rows.len() / 128;
    for (block, out) in columns.as_chunks_mut::<128>().0.iter_mut().enumerate() {
        let mut square = std::array::from_fn(|i| bytemuck::cast(rows[i * width + block]));
        transpose_square(&mut square);
        *out = bytemuck::cast(square);
    }
}

#[inline(never)]
fn untweaked_hash(hash: &Ccr, blocks: &[Gf128], out: &mut [Gf128]) {
    let [first, last] = hash.outer_keys().map(Lane::splat);
    let mix = |block: Gf128| {
        let block = Lane::splat(block);
        block.highs(block) ^ Lane::splat(Gf128::ZERO).lows(block)
    };
    out.iter_mut().zip(blocks).for_each(|(out, &block)| *out = (mix(block) ^ first).element());
    hash.cipher.portable().encrypt(out);
    out.iter_mut()
        .zip(blocks)
        .for_each(|(out, &block)| *out = (Lane::splat(*out) ^ last ^ mix(block)).element());
}

fn count_from(first: u128, out: &mut [Gf128]) {
    for (i, block) in out.iter_mut().enumerate() {
        *block = Gf128(first + i as u128);
    }
}

/// An expanded key, wiped on drop.
#[derive(Clone)]
pub(crate) struct Cipher {
    few: Few,
    /// If bulk work is to be sliced: the key, and its expansion once that is needed.
    sliced: Option<(Zeroizing<Gf128>, OnceLock<sliced::Keys>)>,
}

/// The cipher for runs that aren't sliced.
#[derive(Clone)]
enum Few {
    Crate(Aes128Enc),
    Permuted(permuted::Keys),
}

impl Cipher {
    pub(crate) fn new(key: Gf128, sliced: bool) -> Self {
        let few = if sliced && HAS_SHUFFLES {
            Few::Permuted(permuted::Keys::new(key))
        } else {
            Few::Crate(Aes128Enc::new(&key.to_bytes().into()))
        };
        Self { few, sliced: sliced.then(|| (Zeroizing::new(key), OnceLock::new())) }
    }

    pub(crate) fn encrypt(&self, blocks: &mut [Gf128]) {
        let Some((key, keys)) = &self.sliced else { return self.encrypt_unsliced(blocks) };
        for run in blocks.chunks_mut(RUN) {
            if run.len() >= if HAS_SHUFFLES { WORTH_SLICING_OVER_SHUFFLES } else { WORTH_SLICING } {
                keys.get_or_init(|| sliced::Keys::new(&[**key; RUN])).encrypt(run);
            } else {
                self.encrypt_unsliced(run);
            }
        }
    }

    /// `key` must be this cipher's.
    pub(crate) fn last_round_key(&self, key: Gf128) -> Gf128 {
        let expand = || sliced::Keys::new(&[key; RUN]);
        self.sliced.as_ref().map_or_else(|| expand().last(), |(_, keys)| keys.get_or_init(expand).last())
    }

    fn encrypt_unsliced(&self, blocks: &mut [Gf128]) {
        match &self.few {
            Few::Crate(cipher) if self.sliced.is_some() => {
                // The crate's software shares a pass only among a full four blocks.
                for few in blocks.chunks_mut(4) {
                    let mut four: [_; 4] = std::array::from_fn(|i| few.get(i).copied().unwrap_or_default());
                    cipher
                        .encrypt_blocks(Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(&mut four)));
                    few.copy_from_slice(&four[..few.len()]);
                }
            }
            Few::Crate(cipher) => {
                cipher.encrypt_blocks(Block::cast_slice_from_core_mut(bytemuck::cast_slice_mut(blocks)))
            }
            Few::Permuted(keys) => keys.encrypt(blocks),
        }
    }

    pub(crate) fn keystream(&self, first: u128, out: &mut [Gf128]) {
        count_from(first, out);
        self.encrypt(out);
    }

    /// Hashes `blocks`, using up `tweaks` as scratch space.
    pub(crate) fn hash_with(&self, blocks: &mut [Gf128], tweaks: &mut [Gf128]) {
        self.encrypt(blocks);
        xor_into(tweaks, blocks);
        self.encrypt(tweaks);
        xor_into(blocks, tweaks);
    }

    pub(crate) fn tweaked_hash(&self, first: u128, blocks: &[Gf128], offset: Gf128, out: &mut [Gf128]) {
        out.iter_mut().zip(blocks).for_each(|(out, &block)| *out = block ^ offset);
        let mut tweaks = [Gf128::ZERO; RUN];
        for (i, run) in out.chunks_mut(RUN).enumerate() {
            let tweaks = &mut tweaks[..run.len()];
            count_from(first + (i * RUN) as u128, tweaks);
            self.hash_with(run, tweaks);
        }
    }
}

/// Adds the sum of keystreams 0 to x to the row numbered by the trailing ones of x, for every x.
pub(crate) fn running_sums(ciphers: &[Cipher], first: u128, width: usize, rows: &mut [Run]) {
    let (mut sum, mut stream): (Zeroizing<Run>, Zeroizing<Run>) = Default::default();
    for (x, cipher) in ciphers.iter().enumerate() {
        cipher.keystream(first, &mut stream.0[..width]);
        xor_into(&mut sum.0, &stream.0);
        xor_into(&mut rows[x.trailing_ones() as usize].0, &sum.0);
    }
}
