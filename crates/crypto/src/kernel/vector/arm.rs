//! 64-bit Arm's NEON registers, with the AES and PMULL instructions.

use std::arch::aarch64::*;

use bytemuck::{Pod, Zeroable, cast};

use super::register::Vector;
use crate::Gf128;
use crate::kernel::{ROUND_CONSTANTS, RoundKeys};

/// The only register, of one block.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Narrow(uint64x2_t);

#[derive(Clone, Copy, Debug)]
pub(super) struct Width(());

/// Rust's `aes` feature covers PMULL too.
pub(super) fn detect() -> impl Iterator<Item = Width> {
    std::arch::is_aarch64_feature_detected!("aes").then_some(Width(())).into_iter()
}

/// Evaluates `$call` in a function that has the features of `$width`, and `V` as its register.
macro_rules! at_width {
    ($width:expr, [$($generics:tt)*] ($($arg:ident: $type:ty),*) -> $output:ty, $call:expr) => {{
        let _: arch::Width = $width;
        arch::narrowly!([$($generics)*] ($($arg: $type),*) -> $output, {
            type V = arch::Narrow;
            $call
        })
    }};
}

/// Evaluates `$call` in a function that has the features of [`Narrow`].
macro_rules! narrowly {
    ([$($generics:tt)*] ($($arg:ident: $type:ty),*) -> $output:ty, $call:expr) => {{
        #[target_feature(enable = "neon,aes")]
        unsafe fn bits128<$($generics)*>($($arg: $type),*) -> $output {
            $call
        }
        bits128($($arg),*)
    }};
}

pub(super) use {at_width, narrowly};

/// Stable Rust has no such hint for Arm, whose processors follow a stream well by themselves.
#[inline(always)]
pub(crate) fn prefetch<const NEAR: bool>(_: *const Gf128) {}

#[inline]
#[target_feature(enable = "neon,aes")]
pub(super) unsafe fn expand_key(key: Gf128) -> RoundKeys {
    let mut keys = [key; 11];
    let mut words: [u32; 4] = cast(key);
    for (next, constant) in keys[1..].iter_mut().zip(ROUND_CONSTANTS) {
        // With one word in every column, ShiftRows does nothing and the instruction is SubWord.
        let columns = vaeseq_u8(vreinterpretq_u8_u32(vdupq_n_u32(words[3])), vdupq_n_u8(0));
        let mut sum =
            vgetq_lane_u32::<0>(vreinterpretq_u32_u8(columns)).rotate_right(8) ^ u32::from(constant);
        for word in &mut words {
            sum ^= *word;
            *word = sum;
        }
        *next = cast(words);
    }
    keys
}

impl Narrow {
    /// SubBytes and ShiftRows. Arm's instruction adds its key first, where x86's adds it last. The compiler
    /// moves the previous round's key in here, which leaves two instructions a round.
    #[inline]
    #[target_feature(enable = "neon,aes")]
    unsafe fn substitute(self) -> uint8x16_t {
        vaeseq_u8(vreinterpretq_u8_u64(self.0), vdupq_n_u8(0))
    }

    #[inline(always)]
    unsafe fn with_key(state: uint8x16_t, key: Self) -> Self {
        Self(vreinterpretq_u64_u8(veorq_u8(state, vreinterpretq_u8_u64(key.0))))
    }
}

impl Vector for Narrow {
    #[inline(always)]
    unsafe fn splat(block: Gf128) -> Self {
        cast(block)
    }

    #[inline(always)]
    unsafe fn gather(blocks: [&Gf128; 4]) -> Self {
        cast(*blocks[0])
    }

    #[inline(always)]
    unsafe fn xor(self, other: Self) -> Self {
        Self(veorq_u64(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn and(self, other: Self) -> Self {
        Self(vandq_u64(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        Self(vaddq_u64(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn sub(self, other: Self) -> Self {
        Self(vsubq_u64(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn shift_left(self, bits: usize) -> Self {
        Self(vshlq_u64(self.0, vdupq_n_s64(bits as i64)))
    }

    #[inline(always)]
    unsafe fn shift_right(self, bits: usize) -> Self {
        Self(vshlq_u64(self.0, vdupq_n_s64(-(bits as i64))))
    }

    #[inline(always)]
    unsafe fn lows(self, other: Self) -> Self {
        Self(vzip1q_u64(self.0, other.0))
    }

    #[inline(always)]
    unsafe fn highs(self, other: Self) -> Self {
        Self(vzip2q_u64(self.0, other.0))
    }

    #[inline]
    #[target_feature(enable = "neon,aes")]
    unsafe fn clmul<const HALVES: i32>(self, other: Self) -> Self {
        let a = if HALVES & 0x01 == 0 { vgetq_lane_u64::<0>(self.0) } else { vgetq_lane_u64::<1>(self.0) };
        let b = if HALVES & 0x10 == 0 { vgetq_lane_u64::<0>(other.0) } else { vgetq_lane_u64::<1>(other.0) };
        Self(vreinterpretq_u64_p128(vmull_p64(a, b)))
    }

    #[inline]
    #[target_feature(enable = "neon,aes")]
    unsafe fn aes_round(self, key: Self) -> Self {
        Self::with_key(vaesmcq_u8(self.substitute()), key)
    }

    #[inline(always)]
    unsafe fn aes_last_round(self, key: Self) -> Self {
        Self::with_key(self.substitute(), key)
    }

    #[inline(always)]
    unsafe fn aes_last_round_aside(self, key: Self) -> Self {
        self.aes_last_round(key)
    }
}
