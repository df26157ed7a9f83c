//! One interface to registers of one, two and four blocks.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::Gf128;

/// A register of 128-bit lanes. Every operation works on each lane separately.
///
/// The unsafe methods need the processor features of the register's width, and so does every kernel built on
/// them. Kernels must be inlined into a function that enables those features, and so avoid closures.
pub(super) trait Vector: bytemuck::Pod {
    const LANES: usize = size_of::<Self>() / 16;

    #[inline(always)]
    fn load(blocks: &[Gf128]) -> Self {
        pod_read_unaligned(cast_slice(&blocks[..Self::LANES]))
    }

    #[inline(always)]
    fn store(self, blocks: &mut [Gf128]) {
        cast_slice_mut(&mut blocks[..Self::LANES]).copy_from_slice(bytemuck::bytes_of(&self));
    }

    #[inline(always)]
    fn lane(self, i: usize) -> Gf128 {
        cast_slice(&[self])[i]
    }

    unsafe fn splat(block: Gf128) -> Self;
    /// The first [`Self::LANES`] blocks.
    unsafe fn gather(blocks: [&Gf128; 4]) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    /// Adds 64-bit halves.
    unsafe fn add(self, other: Self) -> Self;
    /// Subtracts 64-bit halves.
    unsafe fn sub(self, other: Self) -> Self;
    /// Shifts 64-bit halves.
    unsafe fn shift_left(self, bits: usize) -> Self;
    unsafe fn shift_right(self, bits: usize) -> Self;
    /// The low halves of `self` and `other`, in that order.
    unsafe fn lows(self, other: Self) -> Self;
    unsafe fn highs(self, other: Self) -> Self;
    /// The carry-less product of the halves that bits 0 and 4 of `HALVES` choose.
    unsafe fn clmul<const HALVES: i32>(self, other: Self) -> Self;
    unsafe fn aes_round(self, key: Self) -> Self;
    unsafe fn aes_last_round(self, key: Self) -> Self;
    /// The same, by instructions that leave the AES units free, if there are any.
    unsafe fn aes_last_round_aside(self, key: Self) -> Self;
}

#[inline(always)]
unsafe fn gather128(blocks: [&Gf128; 4]) -> __m128i {
    cast(*blocks[0])
}

#[inline(always)]
unsafe fn gather256(blocks: [&Gf128; 4]) -> __m256i {
    _mm256_set_m128i(cast(*blocks[1]), cast(*blocks[0]))
}

#[inline(always)]
unsafe fn gather512([a, b, c, d]: [&Gf128; 4]) -> __m512i {
    _mm512_inserti64x4::<1>(_mm512_castsi256_si512(gather256([a, b, a, b])), gather256([c, d, c, d]))
}

#[inline(always)]
unsafe fn last_round_by_gfni(state: __m512i, key: __m512i) -> __m512i {
    const SHIFT_ROWS: Gf128 = Gf128::from_bytes([0, 5, 10, 15, 4, 9, 14, 3, 8, 13, 2, 7, 12, 1, 6, 11]);
    // The S-box's matrix, with the row of output bit 0 in the top byte.
    let matrix = _mm512_set1_epi64(0xf1e3_c78f_1f3e_7cf8_u64 as i64);
    _mm512_gf2p8affineinv_epi64_epi8::<0x63>(_mm512_shuffle_epi8(state, Vector::splat(SHIFT_ROWS)), matrix)
        .xor(key)
}

macro_rules! vector {
    ($type:ty, $splat:path, $gather:ident, $left:ident, $right:ident, $clmul:ident, $($method:ident = $intrinsic:ident),*) => {
        impl Vector for $type {
            #[inline(always)]
            unsafe fn splat(block: Gf128) -> Self {
                $splat(cast(block))
            }
            #[inline(always)]
            unsafe fn gather(blocks: [&Gf128; 4]) -> Self {
                $gather(blocks)
            }
            #[inline(always)]
            unsafe fn shift_left(self, bits: usize) -> Self {
                $left(self, _mm_cvtsi32_si128(bits as i32))
            }
            #[inline(always)]
            unsafe fn shift_right(self, bits: usize) -> Self {
                $right(self, _mm_cvtsi32_si128(bits as i32))
            }
            #[inline(always)]
            unsafe fn clmul<const HALVES: i32>(self, other: Self) -> Self {
                $clmul::<HALVES>(self, other)
            }
            $(
                #[inline(always)]
                unsafe fn $method(self, other: Self) -> Self {
                    $intrinsic(self, other)
                }
            )*
        }
    };
}

vector! {
    __m128i, std::convert::identity, gather128, _mm_sll_epi64, _mm_srl_epi64, _mm_clmulepi64_si128,
    xor = _mm_xor_si128, and = _mm_and_si128, add = _mm_add_epi64, sub = _mm_sub_epi64,
    lows = _mm_unpacklo_epi64, highs = _mm_unpackhi_epi64,
    aes_round = _mm_aesenc_si128, aes_last_round = _mm_aesenclast_si128,
    aes_last_round_aside = _mm_aesenclast_si128
}

vector! {
    __m256i, _mm256_broadcastsi128_si256, gather256, _mm256_sll_epi64, _mm256_srl_epi64, _mm256_clmulepi64_epi128,
    xor = _mm256_xor_si256, and = _mm256_and_si256, add = _mm256_add_epi64, sub = _mm256_sub_epi64,
    lows = _mm256_unpacklo_epi64, highs = _mm256_unpackhi_epi64,
    aes_round = _mm256_aesenc_epi128, aes_last_round = _mm256_aesenclast_epi128,
    aes_last_round_aside = _mm256_aesenclast_epi128
}

vector! {
    __m512i, _mm512_broadcast_i32x4, gather512, _mm512_sll_epi64, _mm512_srl_epi64, _mm512_clmulepi64_epi128,
    xor = _mm512_xor_si512, and = _mm512_and_si512, add = _mm512_add_epi64, sub = _mm512_sub_epi64,
    lows = _mm512_unpacklo_epi64, highs = _mm512_unpackhi_epi64,
    aes_round = _mm512_aesenc_epi128, aes_last_round = _mm512_aesenclast_epi128,
    aes_last_round_aside = last_round_by_gfni
}
