//! A word of wires, as plain bits or as blocks.

use blindnotary_crypto::{Gf128, Lanes, Vectorized, vectorized, xor_into};

use super::{LANES, Shuffle};

/// A word of wires in some representation, with the operations that cost nothing. They work in
/// place, because a word of labels is 512 bytes.
pub trait Word: Copy {
    /// The word of zeros.
    fn zero() -> Self;
    /// Becomes a + b.
    fn set_sum(&mut self, a: &Self, b: &Self);
    /// Adds `other`.
    fn add(&mut self, other: &Self);
    /// Sets each of `sums` to its term, plus `carries` moved up by one lane, plus lane 0 of `into`.
    fn add_carried<const N: usize>(
        terms: [&Self; N],
        carries: &Self,
        into: Option<&Self>,
        sums: [&mut Self; N],
    );
    /// Becomes a shuffle of the lanes of `from`.
    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle);
    /// Sets the top lane to that of `from`, or to zero.
    fn set_top(&mut self, from: Option<&Self>);
}

impl Word for u32 {
    fn zero() -> Self {
        0
    }

    #[inline(always)]
    fn set_sum(&mut self, a: &Self, b: &Self) {
        *self = a ^ b;
    }

    #[inline(always)]
    fn add(&mut self, other: &Self) {
        *self ^= other;
    }

    #[inline(always)]
    fn add_carried<const N: usize>(
        terms: [&Self; N],
        carries: &Self,
        into: Option<&Self>,
        sums: [&mut Self; N],
    ) {
        for i in 0..N {
            *sums[i] = terms[i] ^ carries << 1 ^ into.map_or(0, |into| into & 1);
        }
    }

    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle) {
        let moved = |[source, to]: [std::ops::Range<usize>; 2]| {
            (from >> source.start & u32::MAX >> (LANES - to.len())) << to.start
        };
        *self = shuffle.moves().map(moved).sum();
    }

    #[inline(always)]
    fn set_top(&mut self, from: Option<&Self>) {
        *self = *self & u32::MAX >> 1 | from.map_or(0, |from| from & 1 << (LANES - 1));
    }
}

type Blocks = [Gf128; LANES];

impl Word for Blocks {
    fn zero() -> Self {
        [Gf128::ZERO; LANES]
    }

    #[inline(always)]
    fn set_sum(&mut self, a: &Self, b: &Self) {
        // The compiler vectorises 64-bit words, but not 128-bit ones.
        let [a, b] = [a, b].map(bytemuck::cast_ref::<_, [u64; 2 * LANES]>);
        for (i, sum) in bytemuck::cast_mut::<_, [u64; 2 * LANES]>(self).iter_mut().enumerate() {
            *sum = a[i] ^ b[i];
        }
    }

    #[inline(always)]
    fn add(&mut self, other: &Self) {
        xor_into(self, other);
    }

    #[inline(always)]
    fn add_carried<const N: usize>(
        terms: [&Self; N],
        carries: &Self,
        into: Option<&Self>,
        sums: [&mut Self; N],
    ) {
        vectorized(AddCarried { terms, carries, into: into.map_or(&Gf128::ZERO, |into| &into[0]), sums });
    }

    #[inline(always)]
    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle) {
        shuffle.apply(from, self);
    }

    #[inline(always)]
    fn set_top(&mut self, from: Option<&Self>) {
        self[LANES - 1] = from.map_or(Gf128::ZERO, |from| from[LANES - 1]);
    }
}

/// Only its loads are out of step with the registers. A load that straddles two recent stores would wait for both.
struct AddCarried<'a, const N: usize> {
    terms: [&'a Blocks; N],
    carries: &'a Blocks,
    into: &'a Gf128,
    sums: [&'a mut Blocks; N],
}

impl<const N: usize> Vectorized for AddCarried<'_, N> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self { terms, carries, into, sums } = self;
        for at in (0..LANES).step_by(L::WIDTH) {
            let carried = match at {
                0 => L::gather([into, &carries[0], &carries[1], &carries[2]]),
                _ => L::load(&carries[at - 1..]),
            };
            for i in 0..N {
                (L::load(&terms[i][at..]) ^ carried).store(&mut sums[i][at..]);
            }
        }
    }
}
