//! Kernels for x86-64, written once over [`vector::Vector`] and compiled for three register widths.
//!
//! Memory is reached through checked slices only. What is unsafe is running an instruction that the processor
//! may lack, and a [`Hardware`] value is the proof that it has them.

#![allow(unsafe_code, unsafe_op_in_unsafe_fn)]

mod aes;
mod field;
mod lanes;
mod sums;
mod transpose;
mod vector;

use std::arch::x86_64::{__m128i, __m256i, __m512i, _MM_HINT_T0, _mm_prefetch};

use super::RoundKeys;
use crate::{Gf128, Run};

/// A register width whose instructions were detected.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hardware(Width);

#[derive(Clone, Copy, Debug)]
enum Width {
    Bits128,
    Bits256,
    Bits512,
}

#[inline(always)]
pub(crate) fn prefetch(address: *const Gf128) {
    // SAFETY: every x86-64 processor has this hint, which takes any address and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

/// Defines a method that runs a generic kernel at the detected width.
macro_rules! at_each_width {
    ($($module:ident::$name:ident($($arg:ident: $type:ty),*) $(-> $output:ty)?;)*) => {$(
        #[inline]
        pub(crate) fn $name(self, $($arg: $type),*) $(-> $output)? {
            #[target_feature(enable = "aes,pclmulqdq,sse4.1")]
            unsafe fn bits128($($arg: $type),*) $(-> $output)? {
                $module::$name::<__m128i>($($arg),*)
            }
            #[target_feature(enable = "avx2,vaes,vpclmulqdq")]
            unsafe fn bits256($($arg: $type),*) $(-> $output)? {
                $module::$name::<__m256i>($($arg),*)
            }
            #[target_feature(enable = "avx512f,avx512vl,avx512bw,gfni,vaes,vpclmulqdq")]
            unsafe fn bits512($($arg: $type),*) $(-> $output)? {
                $module::$name::<__m512i>($($arg),*)
            }
            // SAFETY: `detect` found the features that this width enables.
            unsafe {
                match self.0 {
                    Width::Bits128 => bits128($($arg),*),
                    Width::Bits256 => bits256($($arg),*),
                    Width::Bits512 => bits512($($arg),*),
                }
            }
        }
    )*};
}

/// Defines a method that runs a kernel on 128-bit registers, which every width has.
macro_rules! at_128_bits {
    ($($module:ident::$name:ident$(<$n:ident>)?($($arg:ident: $type:ty),*) $(-> $output:ty)?;)*) => {$(
        #[inline]
        pub(crate) fn $name$(<const $n: usize>)?(self, $($arg: $type),*) $(-> $output)? {
            #[target_feature(enable = "aes,pclmulqdq,sse4.1")]
            unsafe fn bits128$(<const $n: usize>)?($($arg: $type),*) $(-> $output)? {
                $module::$name($($arg),*)
            }
            // SAFETY: `detect` yields no width without these features.
            unsafe { bits128($($arg),*) }
        }
    )*};
}

impl Hardware {
    /// The widths that this processor supports, narrowest first.
    pub(crate) fn detect() -> impl Iterator<Item = Self> {
        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        [
            (Width::Bits128, has!("aes", "pclmulqdq", "sse4.1")),
            (Width::Bits256, has!("avx2", "vaes", "vpclmulqdq")),
            (Width::Bits512, has!("avx512f", "avx512vl", "avx512bw", "gfni")),
        ]
        .into_iter()
        .map_while(|(width, present)| present.then_some(Self(width)))
    }

    at_each_width! {
        field::dot(a: &[Gf128], b: &[Gf128]) -> Gf128;
        field::mul_slices(a: &[Gf128], b: &[Gf128], out: &mut [Gf128]);
        field::scale(a: &[Gf128], scalar: Gf128, out: &mut [Gf128]);
        transpose::transpose(rows: &[Gf128], columns: &mut [Gf128]);
        aes::keystream(keys: &RoundKeys, first: u128, out: &mut [Gf128]);
        aes::tweaked_hash(keys: &RoundKeys, first: u128, blocks: &[Gf128], offset: Gf128, out: &mut [Gf128]);
        sums::running_sums(keys: &[RoundKeys], first: u128, rows: &mut [Run]);
    }

    at_128_bits! {
        field::mul(a: Gf128, b: Gf128) -> Gf128;
        aes::expand_key(key: Gf128) -> RoundKeys;
        aes::encrypt_n<N>(keys: &RoundKeys, blocks: &mut [Gf128; N]);
    }
}
