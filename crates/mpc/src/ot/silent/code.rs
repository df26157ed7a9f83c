//! The linear map that compresses a batch's noise: a block-accumulate-accumulate code, transposed.
//!
//! Each tree's leaves are summed up, shuffled, summed up again and shuffled again, and every 128
//! results are multiplied by the generator of RM(3, 7). The map is fixed and public.

use std::mem::take;
use std::ops::BitXorAssign;

use blindnotary_crypto::{Gf128, Lanes, Secret, Vectorized, prefetch, vectorized};
use bytemuck::{Pod, cast_slice, cast_slice_mut};
use wide::u64x2;

use super::GROUP;
use super::aligned::{Aligned, LINE};
use super::shuffle::{PIECE, PIECES, ROUTES, RUN};

/// The length of the Reed-Muller code.
const BLOCK: usize = 128;
/// Blocks that are encoded side by side.
const SIDE_BY_SIDE: usize = RUN / BLOCK;
/// Half of a piece. Smaller parts would free more memory early, but each wipe among the reads costs time.
const HALF: usize = PIECE / 2;
/// Elements that are written between two hints to the cache about where later ones will go.
const STRIDE: usize = 64;

/// What the map is applied to: a block for MACs and keys, or one byte for eight batches' bits.
pub(super) trait Element: Pod + BitXorAssign {}

impl Element for u8 {}
impl Element for Block {}

/// A block that moves in one instruction, where a number of that size takes two.
pub(super) type Block = u64x2;

/// The blocks that hold this many elements.
const fn blocks<T>(elements: usize) -> usize {
    elements * size_of::<T>() / size_of::<Gf128>()
}

/// Applies the map to one batch. It holds a little over 4 MiB of blocks, and frees half of them halfway
/// through its outputs, which is room for whoever keeps those.
pub(super) struct Encoder<T: Element> {
    leaves: Aligned,
    absorbed: usize,
    /// The shuffled elements. Within a piece, they are in the order in which they came, or will leave.
    pieces: [[Secret<T>; 2]; PIECES],
}

impl<T: Element> Encoder<T> {
    pub fn new() -> Self {
        // The halves that are freed together lie together.
        let halves = || std::array::from_fn(|_| Secret::new(Vec::with_capacity(HALF)));
        let [mut firsts, mut seconds]: [[Secret<T>; PIECES]; 2] = [halves(), halves()];
        let pieces = std::array::from_fn(|piece| [take(&mut firsts[piece]), take(&mut seconds[piece])]);
        Self { leaves: Aligned::new(blocks::<T>(PIECE)), absorbed: 0, pieces }
    }

    /// Has `grow` overwrite the leaves of the next group of trees, which have a tree to each column.
    #[inline(never)]
    pub fn absorb(&mut self, grow: impl FnOnce(&mut [Gf128])) {
        grow(&mut self.leaves);
        vectorized(SumRows::<T>(cast_slice_mut(&mut self.leaves)));
        let leaves: &[T] = &cast_slice(&self.leaves)[..PIECE];
        for (piece, places) in self.pieces.iter_mut().zip(ROUTES[0].segments(self.absorbed)) {
            let (first, second) = places.split_at(places.len().min(HALF - piece[0].len()));
            for (half, places) in piece.iter_mut().zip([first, second]) {
                for places in places.chunks(STRIDE) {
                    let ahead = half.spare_capacity_mut().iter().skip(4 * STRIDE).take(STRIDE);
                    ahead.step_by(LINE / size_of::<T>()).for_each(prefetch);
                    half.extend(places.iter().map(|&place| leaves[usize::from(place) % PIECE]));
                }
            }
        }
        self.absorbed += 1;
    }

    /// Passes on at least the first `count` outputs, a run at a time, once every group has been absorbed.
    pub fn finish(mut self, count: usize, mut each: impl FnMut(&[Gf128])) {
        self.accumulate();
        drop(self.leaves);
        let mut rows = Aligned::new(blocks::<T>(RUN));
        let mut outputs = Aligned::new(blocks::<T>(RUN / 2));
        let mut pieces = self.pieces.map(|halves| Leaving { halves, read: 0 });
        for run in 0..(2 * count).div_ceil(RUN) {
            let inputs: &mut [T] = &mut cast_slice_mut(&mut rows)[..RUN];
            for (piece, places) in pieces.iter_mut().zip(ROUTES[1].segments(run)) {
                piece.scatter(places, inputs);
            }
            vectorized(ReedMuller::<T> { rows: cast_slice_mut(&mut rows), outputs: &mut outputs });
            each(&outputs);
        }
    }

    /// Adds to each element all those that the first shuffle puts before it.
    fn accumulate(&mut self) {
        let spare: &mut [T] = &mut cast_slice_mut(&mut self.leaves)[..PIECE];
        let mut sum = T::zeroed();
        for number in 0..PIECES {
            let (piece, later) = self.pieces[number..].split_first_mut().expect("the piece exists");
            let halves: [&mut [T; HALF]; 2] =
                piece.each_mut().map(|half| half.first_chunk_mut().expect("every group was absorbed"));
            // A copy in order is the quickest way to bring a piece into the cache.
            spare.chunks_mut(HALF).zip(&halves).for_each(|(spare, half)| spare.copy_from_slice(*half));
            let [froms, tos] = ROUTES.each_ref().map(|route| route.turns(number).as_chunks::<HALF>().0);
            for (half, (froms, tos)) in froms.iter().zip(tos).enumerate() {
                // The next piece comes from memory while this one is summed.
                let next: &[T] = later.first().map_or(spare, |next| &next[half]);
                let turns = froms.as_chunks::<4>().0.iter().zip(tos.as_chunks::<4>().0);
                for ((froms, tos), next) in turns.zip(next.as_chunks::<4>().0) {
                    prefetch(next);
                    for (&from, &to) in froms.iter().zip(tos) {
                        sum ^= spare[usize::from(from) % PIECE];
                        halves[usize::from(to) / HALF % 2][usize::from(to) % HALF] = sum;
                    }
                }
            }
        }
    }
}

/// A piece whose elements are being read in order.
struct Leaving<T: Element> {
    halves: [Secret<T>; 2],
    read: usize,
}

impl<T: Element> Leaving<T> {
    /// Puts the next elements at these places of a run.
    #[inline(always)]
    fn scatter(&mut self, mut places: &[u16], run: &mut [T]) {
        while !places.is_empty() {
            let half = &mut self.halves[self.read / HALF];
            let unread = &half[self.read % HALF..];
            let (elements, rest) = unread.split_at(unread.len().min(places.len()));
            rest.iter().take(RUN / PIECES).step_by(LINE / size_of::<T>()).for_each(prefetch);
            for (&place, &element) in places.iter().zip(elements) {
                run[usize::from(place) % RUN] = element;
            }
            places = &places[elements.len()..];
            self.read += elements.len();
            if rest.is_empty() {
                *half = Secret::default();
            }
        }
    }
}

/// Adds to each row all the rows before it.
struct SumRows<'a, T>(&'a mut [T]);

impl<T: Element> Vectorized for SumRows<'_, T> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let width = blocks::<T>(GROUP);
        let mut sums = [L::splat(Gf128::ZERO); GROUP];
        for row in cast_slice_mut::<_, Gf128>(self.0).chunks_exact_mut(width) {
            for (sum, cell) in sums.iter_mut().zip(row.chunks_mut(L::WIDTH)) {
                *sum = *sum ^ L::load_some(cell);
                sum.store_some(cell);
            }
        }
    }
}

/// Uses up [`BLOCK`] rows. For each number with at most three bits set, outputs the sum of the rows whose
/// numbers have those bits: the inner products with the monomials of degree three or less.
struct ReedMuller<'a, T> {
    rows: &'a mut [T],
    outputs: &'a mut [Gf128],
}

impl<T: Element> Vectorized for ReedMuller<'_, T> {
    type Output = ();

    /// A register at a time: the low three bits of the rows' numbers, and then the high four.
    #[inline(always)]
    fn run<L: Lanes>(self) {
        let width = blocks::<T>(SIDE_BY_SIDE);
        let rows = &mut cast_slice_mut::<_, Gf128>(self.rows)[..BLOCK * width];
        let outputs = &mut self.outputs[..BLOCK / 2 * width];
        let zero = L::splat(Gf128::ZERO);
        for at in (0..width).step_by(L::WIDTH) {
            let cell = at..width.min(at + L::WIDTH);
            for eight in rows.chunks_exact_mut(8 * width) {
                let mut sums = [zero; 8];
                for (sum, row) in sums.iter_mut().zip(eight.chunks_exact(width)) {
                    *sum = L::load_some(&row[cell.clone()]);
                }
                sum_supersets(&mut sums);
                for (sum, row) in sums.iter().zip(eight.chunks_exact_mut(width)) {
                    sum.store_some(&mut row[cell.clone()]);
                }
            }
            for low in 0..8 {
                let mut sums = [zero; 16];
                for (high, sum) in sums.iter_mut().enumerate() {
                    *sum = L::load_some(&rows[(8 * high + low) * width..][cell.clone()]);
                }
                sum_supersets(&mut sums);
                for (high, sum) in sums.iter().enumerate() {
                    if let Some(rank) = RANKS[8 * high + low] {
                        sum.store_some(&mut outputs[usize::from(rank) * width..][cell.clone()]);
                    }
                }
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
fn sum_supersets<L: Lanes, const N: usize>(sums: &mut [L; N]) {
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
    use crate::ot::silent::shuffle::{LENGTH, shuffle};
    use crate::ot::silent::{BATCH, LEAVES};

    /// A weaker map, on both sides, would fail no session. So this is the code whose bias was bounded,
    /// run forwards: a sum of outputs must be the codeword's inner product with the noise.
    #[test]
    fn the_map_is_the_transpose_of_the_code() {
        let mut prg = Prg::new(Gf128(1));
        let noise = prg.blocks(LENGTH);
        let mut encoder = Encoder::<Block>::new();
        for noise in noise.chunks(PIECE) {
            encoder.absorb(|leaves| leaves.copy_from_slice(noise));
        }
        let mut outputs = Vec::new();
        encoder.finish(BATCH, |run| outputs.extend_from_slice(run));
        assert_eq!(outputs.len(), BATCH);

        let message: Vec<bool> = prg.blocks(BATCH).into_iter().map(|block| block.bit(0)).collect();
        let monomials: Vec<usize> = (0..BLOCK).filter(|monomial| monomial.count_ones() <= 3).collect();
        let mut word = vec![false; LENGTH];
        for (place, &to) in shuffle(1).iter().enumerate() {
            let point = place / SIDE_BY_SIDE % BLOCK;
            let first = place / (BLOCK * SIDE_BY_SIDE) * (64 * SIDE_BY_SIDE) + place % SIDE_BY_SIDE;
            for (row, monomial) in monomials.iter().enumerate() {
                word[to as usize] ^= message[first + SIDE_BY_SIDE * row] && point & monomial == *monomial;
            }
        }
        (1..LENGTH).rev().for_each(|place| word[place - 1] ^= word[place]);
        let mut word: Vec<bool> = shuffle(0).iter().map(|&from| word[from as usize]).collect();
        for group in word.chunks_mut(LEAVES * GROUP) {
            (GROUP..group.len()).rev().for_each(|place| group[place - GROUP] ^= group[place]);
        }

        let inner_product = |bits: &[bool], blocks: &[Gf128]| {
            bits.iter().zip(blocks).fold(Gf128::ZERO, |sum, (&bit, block)| sum ^ block.mask(bit))
        };
        assert_eq!(inner_product(&message, &outputs), inner_product(&word, &noise));
    }
}
