//! The linear map that compresses a batch's noise: the transpose of a code with one long shuffle.
//!
//! Each tree's leaves take on the running sums of the tree before, in a shuffled order. The results are shuffled
//! together, and every 128 are multiplied by the generator of RM(3, 7). The map is fixed and public.

use std::hint::black_box;
use std::ops::{BitXor, BitXorAssign, Range};

use blindnotary_crypto::{Gf128, Lanes, Vectorized, prefetch_lines, vectorized, widened};
use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use wide::u64x2;

use super::aligned::{Aligned, LINE};
use super::shuffle::{LEAD, PIECE, PIECE_ROOM, ROUTES, Route, SHARE, STRIDE, Turn, WINDOW};
use super::{LEAVES, TREES};

/// The length of the Reed-Muller code.
const BLOCK: usize = 128;
/// Blocks whose places alternate, and that are encoded side by side.
const SIDE_BY_SIDE: usize = 4;
/// The inputs of those blocks.
const SPAN: usize = BLOCK * SIDE_BY_SIDE;
/// Outputs that are passed on together: those of two pieces, which fit in the memory of one.
pub const RUN: usize = PIECE;

/// What the map is applied to: a block for MACs and keys, or one byte for eight batches' bits.
pub(super) trait Element: Pod + Default {
    /// The same bits, as they move in one instruction.
    type Plain: Pod + BitXorAssign;

    /// A register of up to [`SIDE_BY_SIDE`] elements.
    type Word<L: Lanes>: Copy + BitXor<Output = Self::Word<L>>;

    /// The first elements that fit a word.
    fn join<L: Lanes>(elements: [Self::Plain; SIDE_BY_SIDE]) -> Self::Word<L>;

    /// Overwrites the first elements.
    fn store<L: Lanes>(word: Self::Word<L>, elements: &mut [Self]);
}

impl Element for u8 {
    type Plain = Self;
    type Word<L: Lanes> = u32;

    #[inline(always)]
    fn join<L: Lanes>(elements: [Self::Plain; SIDE_BY_SIDE]) -> u32 {
        u32::from_le_bytes(elements)
    }

    #[inline(always)]
    fn store<L: Lanes>(word: u32, elements: &mut [Self]) {
        elements[..SIDE_BY_SIDE].copy_from_slice(&word.to_le_bytes());
    }
}

impl Element for Gf128 {
    type Plain = u64x2;
    type Word<L: Lanes> = L;

    #[inline(always)]
    fn join<L: Lanes>([a, b, c, d]: [u64x2; SIDE_BY_SIDE]) -> L {
        L::gather([&cast(a), &cast(b), &cast(c), &cast(d)])
    }

    #[inline(always)]
    fn store<L: Lanes>(word: L, elements: &mut [Self]) {
        word.store(elements);
    }
}

/// Applies the map to one batch. It holds a little over 4 MiB of blocks, and frees them at twice the rate at
/// which outputs appear.
pub(super) struct Encoder<T: Element> {
    /// The elements of the last tree.
    elements: Aligned<T>,
    absorbed: usize,
    /// The number of the first of the `pieces`. Only those are made that have wanted outputs.
    first: usize,
    pieces: Vec<Aligned<T>>,
}

impl<T: Element> Encoder<T> {
    /// An encoder for at least these outputs.
    pub fn new(wanted: Range<usize>) -> Self {
        let numbers = 2 * (wanted.start / RUN)..2 * wanted.end.div_ceil(RUN);
        let pieces = numbers.clone().map(|_| Aligned::with_capacity(PIECE_ROOM)).collect();
        Self { elements: Aligned::new(WINDOW), absorbed: 0, first: numbers.start, pieces }
    }

    /// Has `grow` add the leaves of the next tree to their places.
    pub fn absorb(&mut self, grow: impl FnOnce(&mut [T])) {
        let tree = self.absorbed;
        self.absorbed += 1;
        let elements =
            cast_slice_mut::<T, T::Plain>(&mut self.elements).first_chunk_mut().expect("it has room");
        widened(
            #[inline(always)]
            || accumulate(&ROUTES.trees[tree], elements),
        );
        grow(&mut self.elements[..LEAVES]);
        if tree >= LEAD {
            let elements = cast_slice(&self.elements).first_chunk().expect("it has room");
            vectorized(Deal { tree, elements, first: self.first, pieces: &mut self.pieces });
        }
    }

    /// Passes on each run of outputs with the number of its first, once every tree has been absorbed. `each` may take a run
    /// away, which spares it a copy.
    pub fn finish(self, mut each: impl FnMut(usize, &mut Aligned<T>)) {
        assert_eq!(self.absorbed, TREES, "every tree was absorbed");
        let mut pieces = (self.first..).zip(self.pieces).peekable();
        let mut outputs = Aligned::new(RUN);
        while let Some((number, mut piece)) = pieces.next() {
            piece.resize(PIECE_ROOM);
            if cfg!(target_family = "wasm") {
                // A browser takes no hints, but lines that are read in order come from memory ahead of their turn.
                let lines = cast_slice::<_, u8>(&piece).iter().step_by(LINE);
                black_box(lines.fold(0, |sum, byte| sum ^ byte));
            }
            vectorized(ReedMuller {
                piece: cast_slice(&piece).first_chunk().expect("it has that length"),
                turns: &ROUTES.turns[number * PIECE..][..PIECE],
                later: pieces.peek().map_or(&piece, |(_, next)| next).as_ptr(),
                outputs: &mut outputs[number % 2 * RUN / 2..],
            });
            if number % 2 == 1 {
                each(number / 2 * RUN, &mut outputs);
                if outputs.is_empty() {
                    // This memory is still in the cache.
                    piece.resize(RUN);
                    outputs = piece;
                }
            }
        }
    }
}

/// Replaces each element with the running sum up to it. The next tree's route comes from memory meanwhile.
#[inline(always)]
fn accumulate<S: Pod + BitXorAssign>(route: &Route, elements: &mut [S; WINDOW]) {
    const PART: usize = 32;
    const LINES: usize = size_of::<Route>().div_ceil(LINE * LEAVES / PART);
    let next = std::ptr::from_ref(route).wrapping_add(1);
    let mut sum = S::zeroed();
    for (number, places) in route.places.as_chunks::<PART>().0.iter().enumerate() {
        prefetch_lines(next.wrapping_byte_add(number * size_of::<Route>() * PART / LEAVES), LINES);
        for &place in places {
            sum ^= place.of(elements);
            place.set(elements, sum);
        }
    }
}

/// Appends a tree's elements to their pieces.
struct Deal<'a, T: Element> {
    tree: usize,
    elements: &'a [T::Plain; WINDOW],
    first: usize,
    pieces: &'a mut [Aligned<T>],
}

impl<T: Element> Vectorized for Deal<'_, T> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        /// In short parts, the copy is done in registers.
        const PART: usize = STRIDE / 3;
        let width = size_of::<T::Word<L>>() / size_of::<T>();
        let route = &ROUTES.trees[self.tree];
        // Room is fetched on a fixed schedule, so many shares ahead as a piece may be fuller than the average.
        let ahead = (self.tree - LEAD + 4) * SHARE;
        for (number, piece) in (self.first..).zip(self.pieces) {
            prefetch_lines(piece.as_ptr().wrapping_add(ahead), (SHARE * size_of::<T>()).div_ceil(LINE));
            let (len, places) = route.share(number);
            if cfg!(target_family = "wasm") || size_of::<T>() == 1 {
                // Gathered in registers, these would gain nothing, and a browser would copy them by a call.
                piece.extend_by(places[..len].iter().map(|place| cast(place.of(self.elements))));
                continue;
            }
            let parts = len.max(STRIDE).div_ceil(PART);
            for places in &places.as_chunks::<PART>().0[..parts] {
                let mut part = [T::zeroed(); PART];
                for at in (0..PART).step_by(width) {
                    let mut inputs = [T::Plain::zeroed(); SIDE_BY_SIDE];
                    for (lane, input) in inputs.iter_mut().enumerate().take(width) {
                        *input = places[at + lane].of(self.elements);
                    }
                    T::store::<L>(T::join::<L>(inputs), &mut part[at..]);
                }
                piece.extend(&part);
            }
            piece.retract(parts * PART - len);
        }
    }
}

/// For each block, and each number with at most three bits set, outputs the sum of the inputs whose numbers have
/// those bits: the inner products with the monomials of degree three or less.
struct ReedMuller<'a, T: Element> {
    piece: &'a [T::Plain; PIECE_ROOM],
    /// Where the piece has each input.
    turns: &'a [Turn],
    /// The next piece, which comes from memory meanwhile.
    later: *const T,
    outputs: &'a mut [T],
}

impl<T: Element> Vectorized for ReedMuller<'_, T> {
    type Output = ();

    /// A register at a time: the low three bits of the inputs' numbers, and then the high four.
    #[inline(always)]
    fn run<L: Lanes>(self) {
        let width = size_of::<T::Word<L>>() / size_of::<T>();
        let zero = T::join::<L>([T::Plain::zeroed(); SIDE_BY_SIDE]);
        let mut halfway = [[zero; 8]; 16];
        let spans =
            self.turns.as_chunks::<SPAN>().0.iter().zip(self.outputs.as_chunks_mut::<{ SPAN / 2 }>().0);
        for (span, (turns, outputs)) in spans.enumerate() {
            for at in (0..SIDE_BY_SIDE).step_by(width) {
                for (high, eight) in halfway.iter_mut().enumerate() {
                    let first = 8 * SIDE_BY_SIDE * high;
                    if at == 0 {
                        let lines = (8 * SIDE_BY_SIDE * size_of::<T>()).div_ceil(LINE);
                        prefetch_lines(self.later.wrapping_add(SPAN * span + first), lines);
                        prefetch_lines(turns.as_ptr().wrapping_add(4 * SPAN + first), 1);
                    }
                    let mut sums = [zero; 8];
                    for (low, sum) in sums.iter_mut().enumerate() {
                        let mut inputs = [T::Plain::zeroed(); SIDE_BY_SIDE];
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
    use blindnotary_crypto::{Prg, xor_into};

    use super::*;
    use crate::ot::silent::BATCH;
    use crate::ot::silent::shuffle::{LENGTH, Shuffles};

    /// A weaker map, on both sides, would fail no session. So this is the code whose bias was bounded,
    /// run forwards: a sum of outputs must be the codeword's inner product with the noise.
    #[test]
    fn the_map_is_the_transpose_of_the_code() {
        let mut prg = Prg::new(Gf128(1));
        let noise = prg.blocks(TREES * LEAVES);
        let mut encoder = Encoder::new(0..BATCH);
        for noise in noise.chunks(LEAVES) {
            encoder.absorb(|elements| xor_into(elements, noise));
        }
        let mut outputs = Vec::new();
        encoder.finish(|_, run| outputs.extend_from_slice(run));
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
        let mut leaves: Vec<usize> = (0..LEAVES).collect();
        for (part, order) in word.chunks_mut(LEAVES).zip(orders).skip(1) {
            leaves = order.iter().map(|&from| leaves[from as usize]).collect();
            leaves.iter().zip(part.to_vec()).for_each(|(&leaf, bit)| part[leaf] = bit);
        }

        let inner_product = |bits: &[bool], blocks: &[Gf128]| {
            bits.iter().zip(blocks).fold(Gf128::ZERO, |sum, (&bit, block)| sum ^ block.mask(bit))
        };
        assert_eq!(inner_product(&message, &outputs), inner_product(&word, &noise));
    }
}
