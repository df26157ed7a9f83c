//! Kernels for processors with AES and carry-less instructions, written once over [`register::Vector`] and
//! compiled for each register width of x86-64 and of 64-bit Arm.
//!
//! Memory is reached through checked slices only. What is unsafe is running an instruction that the processor
//! may lack, and a [`Hardware`] value is the proof that it has them.

#![allow(unsafe_code, unsafe_op_in_unsafe_fn)]

mod aes;
#[cfg_attr(target_arch = "x86_64", path = "x86.rs")]
#[cfg_attr(target_arch = "aarch64", path = "arm.rs")]
mod arch;
mod field;
mod lanes;
mod register;
mod sums;
mod transpose;

pub(crate) use self::arch::prefetch;
use super::RoundKeys;
use crate::{Gf128, Run, Vectorized};

/// A register width whose instructions were detected.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hardware(arch::Width);

/// Defines methods that run generic kernels at the detected width.
macro_rules! at_each_width {
    ($($module:ident::$name:ident($($arg:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[inline]
        pub(crate) fn $name(self, $($arg: $type),*) -> $output {
            // SAFETY: `detect` found the features that this width enables.
            unsafe { arch::at_width!(self.0, [] ($($arg: $type),*) -> $output, $module::$name::<V>($($arg),*)) }
        }
    )*};
}

/// Defines methods that run kernels on registers of one block.
macro_rules! at_128_bits {
    ($($module:ident::$name:ident$(<$n:ident>)?($($arg:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[inline]
        pub(crate) fn $name$(<const $n: usize>)?(self, $($arg: $type),*) -> $output {
            // SAFETY: `detect` yields no width without these features.
            unsafe { arch::narrowly!([$(const $n: usize)?] ($($arg: $type),*) -> $output, $module::$name($($arg),*)) }
        }
    )*};
}

impl Hardware {
    /// The widths that this processor supports, narrowest first.
    pub(crate) fn detect() -> impl Iterator<Item = Self> {
        arch::detect().map(Self)
    }

    pub(crate) fn run<J: Vectorized>(self, job: J) -> J::Output {
        // SAFETY: `detect` found the features that this width enables.
        unsafe { arch::at_width!(self.0, [J: Vectorized] (job: J) -> J::Output, lanes::run::<V, J>(job)) }
    }

    at_each_width! {
        field::dot(a: &[Gf128], b: &[Gf128]) -> Gf128;
        field::mul_slices(a: &[Gf128], b: &[Gf128], out: &mut [Gf128]) -> ();
        field::scale(a: &[Gf128], scalar: Gf128, out: &mut [Gf128]) -> ();
        transpose::transpose(rows: &[Gf128], columns: &mut [Gf128]) -> ();
        aes::keystream(keys: &RoundKeys, first: u128, out: &mut [Gf128]) -> ();
        aes::tweaked_hash(keys: &RoundKeys, first: u128, blocks: &[Gf128], offset: Gf128, out: &mut [Gf128]) -> ();
        sums::running_sums(keys: &[RoundKeys], first: u128, rows: &mut [Run]) -> ();
    }

    at_128_bits! {
        field::mul(a: Gf128, b: Gf128) -> Gf128;
        arch::expand_key(key: Gf128) -> RoundKeys;
        aes::encrypt_n<N>(keys: &RoundKeys, blocks: &mut [Gf128; N]) -> ();
    }
}
