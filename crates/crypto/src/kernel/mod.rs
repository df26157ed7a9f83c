//! The choice between the vector kernels and their portable twins.

mod combed;
mod permuted;
pub(crate) mod portable;
pub(crate) mod sliced;
#[cfg(test)]
mod tests;

#[cfg_attr(any(target_arch = "x86_64", target_arch = "aarch64"), path = "vector/mod.rs")]
#[cfg_attr(not(any(target_arch = "x86_64", target_arch = "aarch64")), path = "absent.rs")]
mod hardware;

use std::sync::LazyLock;

pub(crate) use hardware::Hardware;

use crate::{Gf128, Vectorized};

/// The eleven round keys of AES-128.
pub(crate) type RoundKeys = [Gf128; 11];

const ROUND_CONSTANTS: [u8; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36];

/// A set of kernels that this processor can run.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    /// Plain Rust. Bulk AES is either `sliced`, or left to instructions that the `aes` crate knows.
    Portable {
        sliced: bool,
    },
    Hardware(Hardware),
}

impl Level {
    const SLICED: Self = Self::Portable { sliced: true };

    /// Every usable level, slowest first.
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        [Self::SLICED]
            .into_iter()
            .chain(aes::hardware_accelerated().then_some(Self::Portable { sliced: false }))
            .chain(Hardware::detect().map(Self::Hardware))
    }

    /// The fastest level. For measurements, `BLINDNOTARY_KERNEL_LEVELS=n` at build time keeps the n slowest.
    #[inline]
    pub(crate) fn best() -> Self {
        static BEST: LazyLock<Level> = LazyLock::new(|| {
            let kept = option_env!("BLINDNOTARY_KERNEL_LEVELS").and_then(|n| n.parse().ok());
            Level::all().take(kept.unwrap_or(usize::MAX)).last().unwrap_or(Level::SLICED)
        });
        *BEST
    }

    pub(crate) fn run<J: Vectorized>(self, job: J) -> J::Output {
        match self {
            Self::Hardware(hardware) => hardware.run(job),
            Self::Portable { .. } => portable::run(job),
        }
    }
}

macro_rules! either {
    ($($name:ident($($arg:ident: $type:ty),*) $(-> $output:ty)?;)*) => {
        impl Level {$(
            #[inline]
            pub(crate) fn $name(self, $($arg: $type),*) $(-> $output)? {
                match self {
                    Self::Hardware(hardware) => hardware.$name($($arg),*),
                    Self::Portable { .. } => portable::$name($($arg),*),
                }
            }
        )*}
    };
}

either! {
    mul(a: Gf128, b: Gf128) -> Gf128;
    dot(a: &[Gf128], b: &[Gf128]) -> Gf128;
    mul_slices(a: &[Gf128], b: &[Gf128], out: &mut [Gf128]);
    scale(a: &[Gf128], scalar: Gf128, out: &mut [Gf128]);
    transpose(rows: &[Gf128], columns: &mut [Gf128]);
}

/// Starts `item` on its way to the cache. It is only a hint, and changes no result.
#[inline(always)]
pub fn prefetch<T>(item: &T) {
    hardware::prefetch::<true>(std::ptr::from_ref(item).cast());
}

/// Starts `items` on their way to the second-level cache, where they don't crowd out what is in use. It is only a
/// hint, and changes no result.
#[inline(always)]
pub fn prefetch_far<T>(items: &[T]) {
    prefetch_lines(items.as_ptr(), size_of_val(items).div_ceil(64));
}

/// [`prefetch_far`] for so many lines of 64 bytes from any address, whether or not it has been written or allocated.
#[inline(always)]
pub fn prefetch_lines<T>(first: *const T, lines: usize) {
    for line in 0..lines {
        hardware::prefetch::<false>(first.cast::<Gf128>().wrapping_add(4 * line));
    }
}

/// For a loop that reads a long array in order, and is now at `blocks`: starts as many blocks on their way to the
/// cache, from 8 KiB further on. It is only a hint, and changes no result.
#[inline(always)]
pub fn prefetch_after(blocks: &[Gf128]) {
    for line in (0..blocks.len()).step_by(4) {
        hardware::prefetch::<true>(blocks.as_ptr().wrapping_add(512 + line));
    }
}
