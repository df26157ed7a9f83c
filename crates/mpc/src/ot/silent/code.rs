//! The linear map that compresses a batch's noise: the transpose of a code with one long shuffle.
//!
//! Each tree's leaves take on the running sums of the tree before, in a shuffled order. The results are shuffled
//! together, and every 128 are multiplied by the generator of RM(3, 7). The map is fixed and public.

use std::ops::{BitXor, BitXorAssign};

use blindnotary_crypto::{Gf128, Lanes, Secret, Vectorized, prefetch_far, vectorized, widened};
use bytemuck::{Pod, cast, cast_slice, cast_slice_mut};
use wide::u64x2;

use super::aligned::Aligned;
use super::shuffle::{LEAD, PIECE, PIECES, Place, ROUTES, SHARE, STRIDE, Turn, WINDOW};
use super::{LEAVES, TREES};

/// The length of the Reed-Muller code.
const BLOCK: usize = 128;
/// Blocks whose places alternate, and that are encoded side by side.
const SIDE_BY_SIDE: usize = 4;
/// The inputs of those blocks.
const SPAN: usize = BLOCK * SIDE_BY_SIDE;
/// Outputs that are passed on together.
const RUN: usize = 512;

/// What the map is applied to: a block for MACs and keys, or one byte for eight batches' bits.
pub(super) trait Element: Pod + BitXorAssign {
    /// A register of up to [`SIDE_BY_SIDE`] elements.
    type Word<L: Lanes>: Copy + BitXor<Output = Self::Word<L>>;

    /// The first elements that fit a word.
    fn join<L: Lanes>(elements: [Self; SIDE_BY_SIDE]) -> Self::Word<L>;

    /// Overwrites the first elements.
    fn store<L: Lanes>(word: Self::Word<L>, elements: &mut [Self]);
}

impl Element for u8 {
    type Word<L: Lanes> = u32;

    #[inline(always)]
    fn join<L: Lanes>(elements: [Self; SIDE_BY_SIDE]) -> u32 {
        u32::from_le_bytes(elements)
    }

    #[inline(always)]
    fn store<L: Lanes>(word: u32, elements: &mut [Self]) {
        elements[..SIDE_BY_SIDE].copy_from_slice(&word.to_le_bytes());
    }
}

/// A block that moves in one instruction, where a number of that size takes two.
pub(super) type Block = u64x2;

impl Element for Block {
    type Word<L: Lanes> = L;

    #[inline(always)]
    fn join<L: Lanes>([a, b, c, d]: [Self; SIDE_BY_SIDE]) -> L {
        L::gather([&cast(a), &cast(b), &cast(c), &cast(d)])
    }

    #[inline(always)]
    fn store<L: Lanes>(word: L, elements: &mut [Self]) {
        word.store(cast_slice_mut(elements));
    }
}

/// Working memory for this many elements.
fn room<T>(elements: usize) -> Aligned {
    Aligned::new(elements * size_of::<T>() / size_of::<Gf128>())
}

/// Applies the map to one batch. It holds a little over 4 MiB of blocks, and frees them at twice the rate at
/// which outputs appear, which is room for whoever keeps those.
pub(super) struct Encoder<T: Element> {
    /// The elements of the last tree, and room for the next.
    trees: [Aligned; 2],
    absorbed: usize,
    /// Within a piece, the elements are in the order in which they came.
    pieces: [Secret<T>; PIECES],
}

impl<T: Element> Encoder<T> {
    pub fn new() -> Self {
        let pieces = std::array::from_fn(|_| Secret::new(Vec::with_capacity(PIECE + STRIDE)));
        Self { trees: [room::<T>(WINDOW), room::<T>(WINDOW)], absorbed: 0, pieces }
    }

    /// Has `grow` overwrite the leaves of the next tree. It may take steps of the [`Chores`] while it computes.
    #[inline(never)]
    pub fn absorb(&mut self, grow: impl FnOnce(&mut [Gf128], &mut Chores<T>)) {
        let [last, next] = &mut self.trees;
        let last: &[T; WINDOW] = cast_slice(last).first_chunk().expect("it has room for a tree");
        let mut chores = Chores { pieces: &mut self.pieces, last, tree: self.absorbed, steps: 0 };
        widened(
            #[inline(always)]
            || {
                grow(&mut next[..LEAVES * size_of::<T>() / size_of::<Gf128>()], &mut chores);
                let next = cast_slice_mut(next).first_chunk_mut().expect("it has room for a tree");
                let early = chores.steps;
                let mut sum = T::zeroed();
                for (number, steps) in ROUTES.steps(chores.tree).iter().enumerate() {
                    // The chores that are left are spread evenly.
                    if (chores.steps - early) * PIECES <= number * (PIECES - early) {
                        chores.step();
                    }
                    accumulate(&mut sum, steps, last, next);
                }
            },
        );
        assert_eq!(chores.steps, PIECES, "the last tree has joined every piece");
        self.trees.swap(0, 1);
        self.absorbed += 1;
    }

    /// Passes on at least the first `count` outputs, a run at a time, once every tree has been absorbed.
    pub fn finish(mut self, count: usize, mut each: impl FnMut(&[Gf128])) {
        let mut outputs = room::<T>(RUN);
        for (number, piece) in self.pieces.iter_mut().enumerate() {
            piece.extend_from_slice(&cast_slice(&self.trees[0])[ROUTES.segment(TREES - 1, number)]);
            piece.extend([T::zeroed(); STRIDE]);
        }
        for run in 0..count.div_ceil(RUN) {
            let (number, first) = (2 * RUN * run / PIECE, 2 * RUN * run % PIECE);
            let next = (number + 1).min(PIECES - 1);
            let inputs = first..first + 2 * RUN;
            vectorized(ReedMuller {
                piece: self.pieces[number].first_chunk().expect("every tree was absorbed"),
                turns: &ROUTES.turns(number)[inputs.clone()],
                later: (&self.pieces[next][inputs.clone()], &ROUTES.turns(next)[inputs.clone()]),
                outputs: cast_slice_mut(&mut outputs),
            });
            each(&outputs);
            if inputs.end == PIECE {
                self.pieces[number] = Secret::default();
            }
        }
    }
}

/// Takes the running sum of the `last` tree's elements further, and adds it to leaves of the `next`.
#[inline(always)]
fn accumulate<T: Element>(
    sum: &mut T,
    steps: &[[Place; 2]; SHARE],
    last: &[T; WINDOW],
    next: &mut [T; WINDOW],
) {
    for steps in steps.as_chunks::<8>().0 {
        for [from, to] in steps {
            *sum ^= from.of(last);
            let mut leaf = to.of(next);
            leaf ^= *sum;
            to.set(next, leaf);
        }
    }
}

/// Moves the last tree's elements to their pieces, and brings from memory what later trees will read and write.
/// Memory gives a core only so many lines at a time, so the steps should be far apart.
pub(super) struct Chores<'a, T: Element> {
    pieces: &'a mut [Secret<T>; PIECES],
    last: &'a [T; WINDOW],
    /// The tree that is growing.
    tree: usize,
    steps: usize,
}

impl<T: Element> Chores<'_, T> {
    /// Room is fetched this many shares ahead, since a piece may be that much fuller than the average.
    const AHEAD: usize = 5;

    /// Serves one piece, and fetches a share of the next tree's steps.
    #[inline(always)]
    pub fn step(&mut self) {
        let Some(piece) = self.pieces.get_mut(self.steps) else { return };
        let distance = ((self.tree + Self::AHEAD) * SHARE).wrapping_sub(LEAD * SHARE + piece.len());
        if let Some(room) = piece.spare_capacity_mut().get(distance..).and_then(<[_]>::first_chunk::<SHARE>) {
            prefetch_far(room);
        }
        prefetch_far(&ROUTES.steps(self.tree + 1)[self.steps]);
        if self.tree > LEAD {
            let segment = ROUTES.segment(self.tree - 1, self.steps);
            let end = piece.len() + segment.len();
            if segment.len() <= STRIDE {
                // In short parts, the copy is done in registers.
                for part in self.last[segment.start..][..STRIDE].as_chunks::<{ STRIDE / 3 }>().0 {
                    piece.extend_from_slice(part);
                }
            } else {
                piece.extend_from_slice(&self.last[segment]);
            }
            piece.truncate(end);
        }
        self.steps += 1;
    }
}

/// For each block, and each number with at most three bits set, outputs the sum of the inputs whose numbers have
/// those bits: the inner products with the monomials of degree three or less.
struct ReedMuller<'a, T> {
    piece: &'a [T; PIECE + STRIDE],
    /// Where the piece has each input.
    turns: &'a [Turn],
    /// As much of the next piece and of its turns, which come from memory meanwhile.
    later: (&'a [T], &'a [Turn]),
    outputs: &'a mut [T],
}

impl<T: Element> Vectorized for ReedMuller<'_, T> {
    type Output = ();

    /// A register at a time: the low three bits of the inputs' numbers, and then the high four.
    #[inline(always)]
    fn run<L: Lanes>(self) {
        let width = size_of::<T::Word<L>>() / size_of::<T>();
        let zero = T::join::<L>([T::zeroed(); SIDE_BY_SIDE]);
        let mut halfway = [[zero; 8]; 16];
        let spans =
            self.turns.as_chunks::<SPAN>().0.iter().zip(self.outputs.as_chunks_mut::<{ SPAN / 2 }>().0);
        for (span, (turns, outputs)) in spans.enumerate() {
            for at in (0..SIDE_BY_SIDE).step_by(width) {
                for (high, eight) in halfway.iter_mut().enumerate() {
                    let first = 8 * SIDE_BY_SIDE * high;
                    if at == 0 {
                        prefetch_far(&self.later.0[SPAN * span + first..][..8 * SIDE_BY_SIDE]);
                        prefetch_far(&self.later.1[SPAN * span + first..][..8 * SIDE_BY_SIDE]);
                    }
                    let mut sums = [zero; 8];
                    for (low, sum) in sums.iter_mut().enumerate() {
                        let mut inputs = [T::zeroed(); SIDE_BY_SIDE];
                        for (lane, input) in inputs.iter_mut().enumerate().take(width) {
                            *input = turns[first + SIDE_BY_SIDE * low + at + lane].of(self.piece);
                        }
                        *sum = T::join::<L>(inputs);
                    }
                    sum_supersets(&mut sums);
                    *eight = sums;
                }
                // Spelled out, the sums that no output needs are left out.
                macro_rules! for_lows {
                    ($($low:literal)*) => {$(
                        let mut sums = [zero; 16];
                        for (sum, eight) in sums.iter_mut().zip(&halfway) {
                            *sum = eight[$low];
                        }
                        sum_supersets(&mut sums);
                        for (high, &sum) in sums.iter().enumerate() {
                            if let Some(rank) = RANKS[8 * high + $low] {
                                T::store::<L>(sum, &mut outputs[SIDE_BY_SIDE * usize::from(rank) + at..]);
                            }
                        }
                    )*};
                }
                for_lows!(0 1 2 3 4 5 6 7);
            }
        }
    }
}

/// Each number's place among those with at most three bits set.
const RANKS: [Option<u8>; BLOCK] = {
    let mut ranks = [None; BLOCK];
    let mut number = 0;
    let mut rank = 0;
    while number < BLOCK {
        if number.count_ones() <= 3 {
            ranks[number] = Some(rank);
            rank += 1;
        }
        number += 1;
    }
    ranks
};

/// Adds to each register all those whose numbers have its number's bits, and more.
#[inline(always)]
fn sum_supersets<W: Copy + BitXor<Output = W>, const N: usize>(sums: &mut [W; N]) {
    // Spelled out, the loops are short enough for the compiler to unroll.
    macro_rules! for_bits {
        ($($bit:literal)*) => {$(
            for number in 0..N {
                if number & $bit == 0 && $bit < N {
                    sums[number] = sums[number] ^ sums[(number | $bit) % N];
                }
            }
        )*};
    }
    for_bits!(1 2 4 8);
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::Prg;

    use super::*;
    use crate::ot::silent::BATCH;
    use crate::ot::silent::shuffle::{LENGTH, Shuffles};

    /// A weaker map, on both sides, would fail no session. So this is the code whose bias was bounded,
    /// run forwards: a sum of outputs must be the codeword's inner product with the noise.
    #[test]
    fn the_map_is_the_transpose_of_the_code() {
        let mut prg = Prg::new(Gf128(1));
        let noise = prg.blocks(TREES * LEAVES);
        let mut encoder = Encoder::<Block>::new();
        for noise in noise.chunks(LEAVES) {
            encoder.absorb(|leaves, _| leaves.copy_from_slice(noise));
        }
        let mut outputs = Vec::new();
        encoder.finish(BATCH, |run| outputs.extend_from_slice(run));
        assert_eq!(outputs.len(), BATCH);

        let message: Vec<bool> = prg.blocks(BATCH).into_iter().map(|block| block.bit(0)).collect();
        let monomials: Vec<usize> = (0..BLOCK).filter(|monomial| monomial.count_ones() <= 3).collect();
        let outer = |place: usize| {
            let point = place / SIDE_BY_SIDE % BLOCK;
            let first = place / SPAN * (SPAN / 2) + place % SIDE_BY_SIDE;
            let terms = monomials.iter().enumerate().filter(|(_, monomial)| point & **monomial == **monomial);
            terms.fold(false, |sum, (row, _)| sum ^ message[first + SIDE_BY_SIDE * row])
        };
        let shuffles = Shuffles::new();
        let Shuffles { orders, long } = &shuffles;
        assert_eq!(long.len(), LENGTH);
        let mut word = vec![false; LEAD * LEAVES];
        word.extend(long.iter().map(|&place| outer(place as usize)));
        for tree in (1..TREES).rev() {
            let mut sum = false;
            for (leaf, &to) in orders[tree].iter().enumerate().rev() {
                sum ^= word[tree * LEAVES + leaf];
                word[(tree - 1) * LEAVES + to as usize] ^= sum;
            }
        }
        let at_leaves = word.chunks(LEAVES).enumerate().flat_map(|(tree, part)| {
            let elements = shuffles.elements(tree);
            assert!((0..LEAVES).all(|element| elements.contains(&element)));
            elements.into_iter().map(|element| part[element])
        });
        let word: Vec<bool> = at_leaves.collect();

        let inner_product = |bits: &[bool], blocks: &[Gf128]| {
            bits.iter().zip(blocks).fold(Gf128::ZERO, |sum, (&bit, block)| sum ^ block.mask(bit))
        };
        assert_eq!(inner_product(&message, &outputs), inner_product(&word, &noise));
    }
}
