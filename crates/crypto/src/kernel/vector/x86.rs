//! x86-64's registers of 128, 256 and 512 bits.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::register::Vector;
use crate::Gf128;
use crate::kernel::{ROUND_CONSTANTS, RoundKeys};

/// The register of one block, which every width has.
pub(super) type Narrow = __m128i;

#[derive(Clone, Copy, Debug)]
pub(super) enum Width {
    Bits128,
    Bits256,
    Bits512,
}

/// The widths that this processor supports, narrowest first.
pub(super) fn detect() -> impl Iterator<Item = Width> {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    [
        (Width::Bits128, has!("aes", "pclmulqdq", "sse4.1", "popcnt")),
        (Width::Bits256, has!("avx2", "bmi1", "bmi2", "vaes", "vpclmulqdq")),
        (Width::Bits512, has!("avx512f", "avx512vl", "avx512bw", "gfni")),
    ]
    .into_iter()
    .map_while(|(width, present)| present.then_some(width))
}

/// Evaluates `$call` in a function that has the features of `$width`, and `V` as its register.
macro_rules! at_width {
    ($width:expr, [$($generics:tt)*] ($($arg:ident: $type:ty),*) -> $output:ty, $call:expr) => {{
        use std::arch::x86_64::{__m256i, __m512i};
        #[target_feature(enable = "avx2,vaes,vpclmulqdq,popcnt,bmi1,bmi2")]
        unsafe fn bits256<$($generics)*>($($arg: $type),*) -> $output {
            type V = __m256i;
            $call
        }
        #[target_feature(enable = "avx512f,avx512vl,avx512bw,gfni,vaes,vpclmulqdq,popcnt,bmi1,bmi2")]
        unsafe fn bits512<$($generics)*>($($arg: $type),*) -> $output {
            type V = __m512i;
            $call
        }
        match $width {
            arch::Width::Bits128 => arch::narrowly!([$($generics)*] ($($arg: $type),*) -> $output, {
                type V = arch::Narrow;
                $call
            }),
            arch::Width::Bits256 => bits256($($arg),*),
            arch::Width::Bits512 => bits512($($arg),*),
        }
    }};
}

/// Evaluates `$call` in a function that has the features of [`Narrow`].
macro_rules! narrowly {
    ([$($generics:tt)*] ($($arg:ident: $type:ty),*) -> $output:ty, $call:expr) => {{
        #[target_feature(enable = "aes,pclmulqdq,sse4.1,popcnt")]
        unsafe fn bits128<$($generics)*>($($arg: $type),*) -> $output {
            $call
        }
        bits128($($arg),*)
    }};
}

pub(super) use {at_width, narrowly};

#[inline(always)]
pub(crate) fn prefetch<const NEAR: bool>(address: *const Gf128) {
    // SAFETY: every x86-64 processor has these hints, which take any address and never fault.
    unsafe {
        if NEAR {
            _mm_prefetch::<_MM_HINT_T0>(address.cast())
        } else {
            _mm_prefetch::<_MM_HINT_T1>(address.cast())
        }
    }
}

#[inline(always)]
pub(super) unsafe fn expand_key(key: Gf128) -> RoundKeys {
    let mut keys = [key; 11];
    let mut key = __m128i::splat(key);
    for (next, constant) in keys[1..].iter_mut().zip(ROUND_CONSTANTS.map(i32::from)) {
        // With the rotated last word in every column, ShiftRows does nothing and a last round is SubWord.
        let word = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d)).aes_last_round(_mm_set1_epi32(constant));
        key = key.xor(_mm_slli_si128::<4>(key));
        key = key.xor(_mm_slli_si128::<8>(key)).xor(word);
        *next = key.lane(0);
    }
    keys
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
    ($type:ty, $class:ident, $feature:literal, $splat:path, $gather:ident, $left:ident, $right:ident, $clmul:ident, $($method:ident = $intrinsic:ident),*) => {
        impl Vector for $type {
            #[inline]
            #[target_feature(enable = $feature)]
            unsafe fn in_turn(mut self) -> Self {
                std::arch::asm!("/* {0} */", inout($class) self, options(nomem, nostack, preserves_flags));
                self
            }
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
    __m128i, xmm_reg, "sse2", std::convert::identity, gather128, _mm_sll_epi64, _mm_srl_epi64, _mm_clmulepi64_si128,
    xor = _mm_xor_si128, and = _mm_and_si128, add = _mm_add_epi64, sub = _mm_sub_epi64,
    lows = _mm_unpacklo_epi64, highs = _mm_unpackhi_epi64,
    aes_round = _mm_aesenc_si128, aes_last_round = _mm_aesenclast_si128,
    aes_last_round_aside = _mm_aesenclast_si128
}

vector! {
    __m256i, ymm_reg, "avx", _mm256_broadcastsi128_si256, gather256, _mm256_sll_epi64, _mm256_srl_epi64, _mm256_clmulepi64_epi128,
    xor = _mm256_xor_si256, and = _mm256_and_si256, add = _mm256_add_epi64, sub = _mm256_sub_epi64,
    lows = _mm256_unpacklo_epi64, highs = _mm256_unpackhi_epi64,
    aes_round = _mm256_aesenc_epi128, aes_last_round = _mm256_aesenclast_epi128,
    aes_last_round_aside = _mm256_aesenclast_epi128
}

vector! {
    __m512i, zmm_reg, "avx512f", _mm512_broadcast_i32x4, gather512, _mm512_sll_epi64, _mm512_srl_epi64, _mm512_clmulepi64_epi128,
    xor = _mm512_xor_si512, and = _mm512_and_si512, add = _mm512_add_epi64, sub = _mm512_sub_epi64,
    lows = _mm512_unpacklo_epi64, highs = _mm512_unpackhi_epi64,
    aes_round = _mm512_aesenc_epi128, aes_last_round = _mm512_aesenclast_epi128,
    aes_last_round_aside = last_round_by_gfni
}

/// Interleaves the bytes of registers `GAP` apart. With every gap from the widest down, that swaps the number of
/// a byte's register with the top bits of its place in the lane, and moves the place's other bits up.
#[inline(always)]
unsafe fn riffle<const N: usize, const GAP: usize>(rows: &mut [__m512i; N]) {
    macro_rules! unrolled {
        ($($pair:literal)*) => {$(
            if $pair < N / 2 {
                let i = $pair / GAP * 2 * GAP + $pair % GAP;
                let a = rows[i];
                let b = rows[i + GAP];
                (rows[i], rows[i + GAP]) = (_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b));
            }
        )*};
    }
    unrolled!(0 1 2 3 4 5 6 7);
}

/// Gathers squares of 8 by 8 bits into words, transposes each by one instruction, and scatters their bytes.
#[inline(always)]
pub(super) unsafe fn squares_by_bytes(rows: &[Gf128], block: usize, columns: &mut [Gf128]) {
    let width = rows.len() / 128;
    let columns = &mut columns[128 * block..][..512];
    let identity = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
    // Byte i of a lane of `halfway[h][group]` has rows `8 * group..` of column `16 * h + i`.
    let mut halfway = [[_mm512_setzero_si512(); 16]; 8];
    for (group, mut rows) in rows[..128 * width].chunks_exact(8 * width).enumerate().take(16) {
        let mut near = [_mm512_setzero_si512(); 8];
        // The instruction takes a matrix's rows from the top byte down.
        for row in near.iter_mut().rev() {
            *row = Vector::load(&rows[block..]);
            rows = &rows[width..];
        }
        riffle::<8, 4>(&mut near);
        riffle::<8, 2>(&mut near);
        riffle::<8, 1>(&mut near);
        for (far, words) in halfway.iter_mut().zip(near) {
            far[group] = _mm512_gf2p8affine_epi64_epi8::<0>(identity, words);
        }
    }
    for (h, far) in halfway.iter().enumerate() {
        let mut far = *far;
        riffle::<16, 8>(&mut far);
        riffle::<16, 4>(&mut far);
        riffle::<16, 2>(&mut far);
        riffle::<16, 1>(&mut far);
        for (i, &[a, b, c, d]) in far.as_chunks().0.iter().enumerate() {
            let front = [_mm512_shuffle_i64x2::<0x44>(a, b), _mm512_shuffle_i64x2::<0x44>(c, d)];
            let back = [_mm512_shuffle_i64x2::<0xee>(a, b), _mm512_shuffle_i64x2::<0xee>(c, d)];
            for (pair, [ab, cd]) in [front, back].into_iter().enumerate() {
                let columns = &mut columns[256 * pair + 16 * h + 4 * i..];
                _mm512_shuffle_i64x2::<0x88>(ab, cd).store(columns);
                _mm512_shuffle_i64x2::<0xdd>(ab, cd).store(&mut columns[128..]);
            }
        }
    }
}
