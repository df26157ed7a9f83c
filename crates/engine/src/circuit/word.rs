//! A word of wires, as plain bits or as blocks.

use blindnotary_crypto::Gf128;
use bytemuck::{cast_mut, cast_ref};

use super::{LANES, Rotations, Shuffle};

/// A word of wires in some representation, with the operations that cost nothing. They work in
/// place, because a word of labels is 512 bytes.
pub trait Word: Copy {
    /// The word of zeros.
    fn zero() -> Self;
    /// Becomes `from`. Unlike an assignment, this calls nothing.
    fn set(&mut self, from: &Self);
    /// Becomes a + b.
    fn set_sum(&mut self, a: &Self, b: &Self);
    /// Becomes the sum of `terms`, plus `carries` moved up by one lane, plus lane 0 of `into`.
    fn set_carried<const N: usize>(&mut self, terms: [&Self; N], carries: &Self, into: Option<&Self>);
    /// Becomes a shuffle of the lanes of `from`.
    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle);
    /// Becomes a sum of rotations of `from`. The last word of the scratch `row` is zero, and stays so.
    fn set_rotated(&mut self, from: &Self, rotations: Rotations, row: &mut [Self; 3]);
    /// Sets the top lane to that of `from`, or to zero.
    fn set_top(&mut self, from: Option<&Self>);
}

impl Word for u32 {
    fn zero() -> Self {
        0
    }

    #[inline(always)]
    fn set(&mut self, from: &Self) {
        *self = *from;
    }

    #[inline(always)]
    fn set_sum(&mut self, a: &Self, b: &Self) {
        *self = a ^ b;
    }

    #[inline(always)]
    fn set_carried<const N: usize>(&mut self, terms: [&Self; N], carries: &Self, into: Option<&Self>) {
        *self =
            terms.into_iter().fold(carries << 1 ^ into.map_or(0, |into| into & 1), |sum, term| sum ^ term);
    }

    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle) {
        let moved = |[source, to]: [std::ops::Range<usize>; 2]| {
            (from >> source.start & u32::MAX >> (LANES - to.len())) << to.start
        };
        *self = shuffle.moves().map(moved).sum();
    }

    #[inline(always)]
    fn set_rotated(&mut self, from: &Self, rotations: Rotations, _: &mut [Self; 3]) {
        let row = u64::from(*from) << LANES | u64::from(*from);
        *self = rotations.starts().into_iter().fold(0, |sum, start| sum ^ (row >> start) as u32);
    }

    #[inline(always)]
    fn set_top(&mut self, from: Option<&Self>) {
        *self = *self & u32::MAX >> 1 | from.map_or(0, |from| from & 1 << (LANES - 1));
    }
}

/// A label, a MAC or a key for each wire of a word.
pub type Blocks = [Gf128; LANES];

/// The compiler vectorises 64-bit words, but not 128-bit ones.
type Halves = [u64; 2 * LANES];

/// The halves in the widest register.
const LINE: usize = 8;

#[inline(always)]
fn line(halves: &[u64], at: usize) -> [u64; LINE] {
    *halves[at..].first_chunk().expect("the line is within the word")
}

/// Sets each line of `sum` to the sum of that line's `terms`.
#[inline(always)]
fn set_lines<const N: usize>(sum: &mut Blocks, terms: impl Fn(usize) -> [[u64; LINE]; N]) {
    for (i, sum) in cast_mut::<_, [[u64; LINE]; 2 * LANES / LINE]>(sum).iter_mut().enumerate() {
        let mut total = [0; LINE];
        for term in terms(LINE * i) {
            for half in 0..LINE {
                total[half] ^= term[half];
            }
        }
        *sum = total;
    }
}

impl Word for Blocks {
    fn zero() -> Self {
        [Gf128::ZERO; LANES]
    }

    #[inline(always)]
    fn set(&mut self, from: &Self) {
        set_lines(
            self,
            #[inline(always)]
            |at| [line(cast_ref::<_, Halves>(from), at)],
        );
    }

    #[inline(always)]
    fn set_sum(&mut self, a: &Self, b: &Self) {
        let (a, b): (&Halves, &Halves) = (cast_ref(a), cast_ref(b));
        set_lines(
            self,
            #[inline(always)]
            |at| [line(a, at), line(b, at)],
        );
    }

    #[inline(always)]
    fn set_carried<const N: usize>(&mut self, terms: [&Self; N], carries: &Self, into: Option<&Self>) {
        let carries: &Halves = cast_ref(carries);
        let mut first = [0; LINE];
        first[..2].copy_from_slice(into.map_or(&[0; 2], |into| cast_ref::<_, [u64; 2]>(&into[0])));
        first[2..].copy_from_slice(&carries[..LINE - 2]);
        // Only the loads are out of step with the registers. One that straddled two recent stores would wait for both.
        set_lines(
            self,
            #[inline(always)]
            |at| {
                let mut sum = if at == 0 { first } else { line(carries, at - 2) };
                for term in terms {
                    let term = line(cast_ref::<_, Halves>(term), at);
                    for half in 0..LINE {
                        sum[half] ^= term[half];
                    }
                }
                [sum]
            },
        );
    }

    #[inline(always)]
    fn set_shuffled(&mut self, from: &Self, shuffle: &Shuffle) {
        shuffle.apply(from, self);
    }

    #[inline(always)]
    fn set_rotated(&mut self, from: &Self, rotations: Rotations, row: &mut [Self; 3]) {
        row[0].set(from);
        row[1].set(from);
        let row: &[u64] = bytemuck::cast_slice(row.as_flattened());
        let [a, b, c] = rotations.starts();
        set_lines(
            self,
            #[inline(always)]
            |at| [line(row, 2 * a + at), line(row, 2 * b + at), line(row, 2 * c + at)],
        );
    }

    #[inline(always)]
    fn set_top(&mut self, from: Option<&Self>) {
        self[LANES - 1] = from.map_or(Gf128::ZERO, |from| from[LANES - 1]);
    }
}
