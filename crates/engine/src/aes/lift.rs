//! From S-boxes' bits to field elements and back, one S-box to a lane.

use std::cell::OnceCell;

use blindnotary_crypto::gf8::{BASIS, BASIS_SQUARED};
use blindnotary_crypto::{Gf128, Lanes, Planes, Vectorized, prefetch_after};
use bytemuck::cast;
use zeroize::Zeroizing;

use super::linear::{Linear, rows, unmix_column};
use crate::Secret;

/// Uses folded at a time, which keeps the working set in the first-level cache. Each has at most four S-boxes.
pub(super) const CHUNK: usize = 16;

/// A field element for each S-box of a chunk.
pub(super) type Column = [Gf128; 4 * CHUNK];

/// The tags of a byte's bits.
pub(super) type Tags = [Gf128; 8];

/// A byte's tags in each lane.
#[derive(Clone, Copy)]
struct Sliced<L>([L; 8]);

/// Calls `$each` for every bit. Unlike `array::from_fn`, this is always inlined and unrolled.
macro_rules! each_bit {
    (|$bit:ident| $each:expr) => {
        each_bit!($bit, $each, 0 1 2 3 4 5 6 7)
    };
    ($bit:ident, $each:expr, $($n:literal)*) => {
        [$({ let $bit: usize = $n; $each }),*]
    };
}

impl<L: Lanes> Linear for Sliced<L> {
    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(each_bit!(|bit| self.0[bit] ^ other.0[bit]))
    }

    #[inline(always)]
    fn rotate(self, left: usize) -> Self {
        Self(each_bit!(|bit| self.0[(bit + 8 - left) % 8]))
    }

    #[inline(always)]
    fn double(self) -> Self {
        let [b0, b1, b2, b3, b4, b5, b6, b7] = self.0;
        Self([b7, b0 ^ b7, b1, b2 ^ b7, b3 ^ b7, b4, b5, b6])
    }
}

impl<L: Lanes> Sliced<L> {
    #[inline(always)]
    fn gather([a, b, c, d]: [&Tags; 4]) -> Self {
        Self(each_bit!(|bit| L::gather([&a[bit], &b[bit], &c[bit], &d[bit]])))
    }
}

/// Two bases for the bits of an S-box's input, and two for those of its output.
///
/// By Winograd's method, t·b + t′·b′ is (t + b′)(t′ + b) + t·t′ + b·b′. Two bases share the products t·t′, so a byte
/// takes 12 products in place of 16.
pub(super) struct Bases {
    sides: [[Tags; 2]; 2],
    /// Each basis's sum of the products b·b′, plus its constant.
    excess: Zeroizing<[[Gf128; 2]; 2]>,
    /// For each of the two bases and each bit: the input's element in the low half, and the output's in the high one.
    planes: OnceCell<Vec<Planes>>,
}

impl Bases {
    /// Every inner product with a basis will have that basis's constant added.
    pub fn new(sides: [[Tags; 2]; 2], constants: [[Gf128; 2]; 2]) -> Self {
        let mut excess = Zeroizing::new(constants);
        for (sum, basis) in excess.as_flattened_mut().iter_mut().zip(sides.as_flattened()) {
            basis.chunks(2).for_each(|pair| *sum ^= pair[0] * pair[1]);
        }
        Self { sides, excess, planes: OnceCell::new() }
    }

    fn planes(&self) -> &[Planes] {
        let planes = |i: usize| Planes::new(cast(self.sides.map(|bases| [bases[i / 8][i % 8]; 4 * CHUNK])));
        self.planes.get_or_init(|| (0..16).map(planes).collect())
    }
}

/// Takes the tags of some S-boxes' inputs, for side 0, or of their outputs, with each lane's place in the chunk.
trait Sink {
    fn take<L: Lanes>(&mut self, side: usize, places: &[usize], bytes: &Sliced<L>);
}

/// Writes each lane's inner product with each basis, at that lane's place in that basis's column.
impl Sink for LiftTags<'_> {
    #[inline(always)]
    fn take<L: Lanes>(&mut self, side: usize, places: &[usize], bytes: &Sliced<L>) {
        let pairs = bytes.0.as_chunks::<2>().0;
        let mut shared = L::NOTHING;
        for &[even, odd] in pairs {
            shared = shared ^ even.times(odd);
        }
        for (form, column) in self.columns[side].iter_mut().enumerate() {
            let mut sum = shared;
            for (&[even, odd], &[for_even, for_odd]) in
                pairs.iter().zip(self.bases.sides[side][form].as_chunks().0)
            {
                sum = sum ^ (even ^ L::splat(for_odd)).times(odd ^ L::splat(for_even));
            }
            scatter(L::reduce(sum) ^ L::splat(self.bases.excess[side][form]), places, column);
        }
    }
}

/// Keeps a column for each bit and side, for products by [`Planes`].
impl Sink for Vec<[Column; 2]> {
    #[inline(always)]
    fn take<L: Lanes>(&mut self, side: usize, places: &[usize], bytes: &Sliced<L>) {
        for (sides, &tags) in self.iter_mut().zip(&bytes.0) {
            scatter(tags, places, &mut sides[side]);
        }
    }
}

#[inline(always)]
fn scatter<L: Lanes>(register: L, places: &[usize], column: &mut Column) {
    let mut lanes = [Gf128::ZERO; 4];
    register.store(&mut lanes);
    for (&place, lane) in places[..L::WIDTH].iter().zip(lanes) {
        column[place] = lane;
    }
}

/// The tags of a chunk's S-boxes, by reference, each with its place in the chunk.
pub(super) struct Sources<'a> {
    pub inputs: Vec<(usize, &'a Tags)>,
    /// An output, as the sum of two bytes.
    pub singles: Vec<(usize, [&'a Tags; 2])>,
    /// Four outputs from that place on, whose MixColumns is the sum of two columns.
    pub mixed: Vec<(usize, [&'a [Tags; 4]; 2])>,
}

impl Sources<'_> {
    pub fn new() -> Self {
        Self {
            inputs: Vec::with_capacity(4 * CHUNK),
            singles: Vec::with_capacity(CHUNK),
            mixed: Vec::with_capacity(CHUNK),
        }
    }
}

/// Up to four items, with the last one repeated to make four. Lifting it again does no harm.
#[inline(always)]
fn padded<T: Copy>(few: &[(usize, T)]) -> ([usize; 4], [T; 4]) {
    let [a, b, c, d] = rows(
        #[inline(always)]
        |i| few[i.min(few.len() - 1)],
    );
    ([a.0, b.0, c.0, d.0], [a.1, b.1, c.1, d.1])
}

/// Sets the inner products of the inputs' tags with two bases, and of the outputs' with two others.
pub(super) struct LiftTags<'a> {
    pub sources: &'a Sources<'a>,
    pub bases: &'a Bases,
    pub columns: &'a mut [[Column; 2]; 2],
}

impl Vectorized for LiftTags<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(mut self) {
        // Planes cost the same however few of their elements are in use.
        if L::CHEAP_PRODUCTS || self.sources.inputs.len() < 2 * CHUNK {
            return self.sources.pour::<L>(&mut self);
        }
        let mut bits = Secret::new(vec![[[Gf128::ZERO; 4 * CHUNK]; 2]; 8]);
        self.sources.pour::<L>(&mut *bits);
        let mut sums =
            [0, 1].map(|form| Planes::new(cast(self.bases.excess.map(|side| [side[form]; 4 * CHUNK]))));
        for (pair, tags) in bits.chunks(2).enumerate() {
            let even = Planes::new(cast(tags[0]));
            let odd = Planes::new(cast(tags[1]));
            let shared = even * odd;
            for (sum, basis) in sums.iter_mut().zip(self.bases.planes().chunks(8)) {
                *sum = *sum ^ shared ^ ((even ^ basis[2 * pair + 1]) * (odd ^ basis[2 * pair]));
            }
        }
        for (form, sum) in sums.into_iter().enumerate() {
            [self.columns[0][form], self.columns[1][form]] = cast::<_, [Column; 2]>(sum.elements());
        }
    }
}

impl Sources<'_> {
    /// Passes on the tags of every input and output.
    #[inline(always)]
    fn pour<L: Lanes>(&self, sink: &mut impl Sink) {
        for few in self.inputs.chunks(L::WIDTH) {
            let (places, bytes) = padded(few);
            for tags in &bytes[..L::WIDTH] {
                prefetch_after(*tags);
            }
            sink.take(0, &places, &Sliced::<L>::gather(bytes));
        }
        for few in self.singles.chunks(L::WIDTH) {
            let (places, [a, b, c, d]) = padded(few);
            let sum =
                Sliced::<L>::gather([a[0], b[0], c[0], d[0]]).xor(Sliced::gather([a[1], b[1], c[1], d[1]]));
            sink.take(1, &places, &sum);
        }
        for few in self.mixed.chunks(L::WIDTH) {
            let (places, [a, b, c, d]) = padded(few);
            let mut mixed = [Sliced([L::splat(Gf128::ZERO); 8]); 4];
            for (row, sum) in mixed.iter_mut().enumerate() {
                for column in &[a[0], b[0], c[0], d[0]][..L::WIDTH] {
                    prefetch_after(&column[row]);
                }
                for i in 0..2 {
                    *sum = sum.xor(Sliced::gather([&a[i][row], &b[i][row], &c[i][row], &d[i][row]]));
                }
            }
            for (row, output) in unmix_column(mixed).iter().enumerate() {
                sink.take(1, &rows(|lane| places[lane] + row), output);
            }
        }
    }
}

/// Sets the columns to the bytes as field elements, and to their squares.
pub(super) struct LiftValues<'a> {
    pub bytes: &'a [u8; 4 * CHUNK],
    pub columns: &'a mut [Column; 2],
}

impl Vectorized for LiftValues<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        for at in (0..4 * CHUNK).step_by(L::WIDTH) {
            let [mut plain, mut squared] = [L::splat(Gf128::ZERO); 2];
            for bit in 0..8 {
                let set = L::bit_masks(&self.bytes[at..], bit);
                plain = plain ^ L::splat(BASIS[bit]) & set;
                squared = squared ^ L::splat(BASIS_SQUARED[bit]) & set;
            }
            plain.store(&mut self.columns[0][at..]);
            squared.store(&mut self.columns[1][at..]);
        }
    }
}

/// Gives each bit its truncated weight, from the weights of its byte and of that byte's square.
pub(super) struct WeighBits<'a> {
    pub on_powers: &'a [Column; 2],
    pub on_bits: &'a mut [[[u64; 8]; 4]],
}

/// Each bit's image times that of its square.
const CUBES: [Gf128; 8] = each_bit!(|bit| BASIS[bit].mul_const(BASIS_SQUARED[bit]));

impl Vectorized for WeighBits<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        for (first, on_bits) in (0..).step_by(4).zip(self.on_bits) {
            let mut weights = [[Gf128::ZERO; 4]; 4];
            for at in (0..4).step_by(L::WIDTH) {
                let plain = L::load(&self.on_powers[0][first + at..]);
                let squared = L::load(&self.on_powers[1][first + at..]);
                // Winograd's method again, so all bits share one of their two products. Bit 0 is the element 1.
                let shared = plain.times(squared);
                let on_bit = each_bit!(|bit| if bit == 0 {
                    plain ^ squared
                } else {
                    let own = (plain ^ L::splat(BASIS_SQUARED[bit])).times(squared ^ L::splat(BASIS[bit]));
                    L::reduce(own ^ shared) ^ L::splat(CUBES[bit])
                });
                for (both, weights) in on_bit.as_chunks::<2>().0.iter().zip(&mut weights) {
                    both[0].lows(both[1]).store(&mut weights[at..]);
                }
            }
            *on_bits = bytemuck::cast(rows(|byte| rows(|pair| weights[pair][byte])));
        }
    }
}

/// The sum of the weights of the bits that are set, in constant time.
pub(super) struct SumChosen<'a> {
    pub on_bits: &'a [[u64; 8]],
    pub bytes: &'a [u8],
}

impl Vectorized for SumChosen<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        // Each half keeps one bit of the byte, which the addition carries to its top.
        const BITS: [u64; 8] = each_bit!(|bit| 1 << bit);
        let bits: [Gf128; 4] = cast(BITS);
        let below_top = L::splat(cast([u64::MAX >> 1; 2]));
        let mut sum = L::splat(Gf128::ZERO);
        for (&weights, &byte) in self.on_bits.iter().zip(self.bytes) {
            let weights: [Gf128; 4] = cast(weights);
            for at in (0..4).step_by(L::WIDTH) {
                let own = L::splat(cast([u64::from(byte); 2])) & L::load(&bits[at..]);
                sum = sum ^ L::load(&weights[at..]) & own.add_halves(below_top).negative_halves();
            }
        }
        let [low, high]: [u64; 2] = cast(sum.total());
        low ^ high
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::{Prg, portably, vectorized};

    use super::*;

    /// A browser takes other steps than a notary, and no other test here would run them.
    #[test]
    fn planes_lift_as_registers_do() {
        let mut prg = Prg::new(Gf128(1));
        let tags = prg.blocks(8 * 12 * CHUNK);
        let bytes: &[Tags] = tags.as_chunks().0;
        let words: &[[Tags; 4]] = bytes.as_chunks().0;
        let sides = [(); 2].map(|()| [(); 2].map(|()| [(); 8].map(|()| prg.block())));
        let bases = Bases::new(sides, [(); 2].map(|()| [prg.block(), prg.block()]));
        for singles in [0, 3, CHUNK] {
            let mixed =
                (0..CHUNK - singles).map(|i| (singles + 4 * i, [&words[CHUNK + i], &words[2 * CHUNK + i]]));
            let sources = Sources {
                inputs: bytes[..4 * CHUNK - 3 * singles].iter().enumerate().collect(),
                singles: (0..singles).map(|i| (i, [&bytes[100 + i], &bytes[150 + i]])).collect(),
                mixed: mixed.collect(),
            };
            let [mut portable, mut best] = [[[[Gf128::ZERO; 4 * CHUNK]; 2]; 2]; 2];
            portably(LiftTags { sources: &sources, bases: &bases, columns: &mut portable });
            vectorized(LiftTags { sources: &sources, bases: &bases, columns: &mut best });
            for (portable, best) in portable.as_flattened().iter().zip(best.as_flattened()) {
                assert_eq!(portable[..sources.inputs.len()], best[..sources.inputs.len()]);
            }
        }
    }
}
