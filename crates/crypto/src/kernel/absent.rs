//! Stands in for the vector kernels on processors that have none.

use super::RoundKeys;
use crate::{Gf128, Run, Vectorized};

/// Has no values, so none of its methods can be called.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Hardware {}

#[inline(always)]
pub(crate) fn prefetch<const NEAR: bool>(_: *const Gf128) {}

macro_rules! uncallable {
    ($($name:ident$(<$n:ident>)?($($type:ty),*) $(-> $output:ty)?;)*) => {$(
        pub(crate) fn $name$(<const $n: usize>)?(self, $(_: $type),*) $(-> $output)? {
            match self {}
        }
    )*};
}

impl Hardware {
    pub(crate) fn detect() -> impl Iterator<Item = Self> {
        std::iter::empty()
    }

    pub(crate) fn run<J: Vectorized>(self, _: J) -> J::Output {
        match self {}
    }

    uncallable! {
        mul(Gf128, Gf128) -> Gf128;
        dot(&[Gf128], &[Gf128]) -> Gf128;
        mul_slices(&[Gf128], &[Gf128], &mut [Gf128]);
        scale(&[Gf128], Gf128, &mut [Gf128]);
        transpose(&[Gf128], &mut [Gf128]);
        expand_key(Gf128) -> RoundKeys;
        encrypt_n<N>(&RoundKeys, &mut [Gf128; N]);
        keystream(&RoundKeys, u128, &mut [Gf128]);
        tweaked_hash(&RoundKeys, u128, &[Gf128], Gf128, &mut [Gf128]);
        running_sums(&[RoundKeys], u128, &mut [Run]);
    }
}
