//! From S-boxes' bits to field elements and back, one S-box to a lane.

use std::cell::OnceCell;

use blindnotary_crypto::{Gf128, Lanes, Planes, Vectorized, prefetch_after};
use bytemuck::{Pod, Zeroable, cast};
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
        column[place % (4 * CHUNK)] = lane;
    }
}

/// The tags of a chunk's S-boxes, by reference.
pub(super) struct Sources<'a> {
    pub inputs: Placed<&'a Tags, { 4 * CHUNK }>,
    /// An output, as the sum of two bytes.
    pub singles: Placed<[&'a Tags; 2], CHUNK>,
    /// Four outputs from that place on, whose MixColumns is the sum of two columns.
    pub mixed: Placed<[&'a [Tags; 4]; 2], CHUNK>,
}

impl Sources<'_> {
    #[inline(always)]
    pub fn new() -> Self {
        static NONE: [Tags; 4] = [[Gf128::ZERO; 8]; 4];
        Self {
            inputs: Placed::new(&NONE[0]),
            singles: Placed::new([&NONE[0]; 2]),
            mixed: Placed::new([&NONE; 2]),
        }
    }
}

/// Up to `N` items, each with its place in the chunk.
pub(super) struct Placed<T, const N: usize> {
    places: [u8; N],
    items: [T; N],
    len: usize,
}

impl<T: Copy, const N: usize> Placed<T, N> {
    #[inline(always)]
    fn new(filler: T) -> Self {
        Self { places: [0; N], items: [filler; N], len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn push(&mut self, place: usize, item: T) {
        (self.places[self.len], self.items[self.len]) = (place as u8, item);
        self.len += 1;
    }

    /// The start of each register's worth of items.
    #[inline(always)]
    fn starts<L: Lanes>(&self) -> impl Iterator<Item = usize> + use<L, T, N> {
        (0..self.len).step_by(L::WIDTH)
    }

    /// Four places and items from `start` on. Past the end the last one is repeated, which does no harm.
    #[inline(always)]
    fn four(&self, start: usize) -> ([usize; 4], [T; 4]) {
        let at = rows(
            #[inline(always)]
            |i| (start + i).min(self.len - 1) % N,
        );
        (
            rows(
                #[inline(always)]
                |i| self.places[at[i]].into(),
            ),
            rows(
                #[inline(always)]
                |i| self.items[at[i]],
            ),
        )
    }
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
        for start in self.inputs.starts::<L>() {
            let (places, bytes) = self.inputs.four(start);
            for tags in &bytes[..L::WIDTH] {
                prefetch_after(*tags);
            }
            sink.take(0, &places, &Sliced::<L>::gather(bytes));
        }
        for start in self.singles.starts::<L>() {
            let (places, [a, b, c, d]) = self.singles.four(start);
            let sum =
                Sliced::<L>::gather([a[0], b[0], c[0], d[0]]).xor(Sliced::gather([a[1], b[1], c[1], d[1]]));
            sink.take(1, &places, &sum);
        }
        for start in self.mixed.starts::<L>() {
            let (places, [a, b, c, d]) = self.mixed.four(start);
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

/// Sets the column to the bytes' images under a form.
pub(super) struct LiftValues<'a> {
    pub bytes: &'a [u8; 4 * CHUNK],
    pub form: &'a Tags,
    pub column: &'a mut Column,
}

impl Vectorized for LiftValues<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        for at in (0..4 * CHUNK).step_by(L::WIDTH) {
            let mut image = L::splat(Gf128::ZERO);
            for (bit, &element) in self.form.iter().enumerate() {
                image = image ^ L::splat(element) & L::bit_masks(&self.bytes[at..], bit);
            }
            image.store(&mut self.column[at..]);
        }
    }
}

/// The truncated weights of a byte's wires.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Weights(pub [u64; 8]);

/// The weight of each bit of a byte in each lane. Weights flow from a step's result to its operand, so these
/// operations are the transposes of those on [`Sliced`].
#[derive(Clone, Copy)]
struct Weighed<L>([L; 8]);

impl<L: Lanes> Linear for Weighed<L> {
    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(each_bit!(|bit| self.0[bit] ^ other.0[bit]))
    }

    #[inline(always)]
    fn double(self) -> Self {
        let [w0, w1, w2, w3, w4, w5, w6, w7] = self.0;
        Self([w1, w2, w3, w4, w5, w6, w7, w0 ^ w1 ^ w3 ^ w4])
    }
}

impl<L: Lanes> Weighed<L> {
    /// From the weights of the bytes' images under a basis, at these places.
    #[inline(always)]
    fn new(on_images: &[Gf128], basis: &Tags, [a, b, c, d]: [usize; 4]) -> Self {
        let weights = L::gather([&on_images[a], &on_images[b], &on_images[c], &on_images[d]]);
        Self(each_bit!(|bit| L::reduce(weights.times(L::splat(basis[bit])))))
    }

    #[inline(always)]
    fn scatter(&self, places: [usize; 4], weights: &mut [Weights; 4 * CHUNK]) {
        for (pair, &[even, odd]) in self.0.as_chunks().0.iter().enumerate() {
            let mut lanes = [Gf128::ZERO; 4];
            even.lows(odd).store(&mut lanes);
            for (&place, lane) in places[..L::WIDTH].iter().zip(lanes) {
                weights[place % (4 * CHUNK)].0.as_chunks_mut().0[pair] = cast::<_, [u64; 2]>(lane);
            }
        }
    }
}

/// The transpose of [`LiftTags`]. From the weights of both sides' first forms, it gives those of the bits of each S-box's
/// input, and of the sums of bytes from which the outputs follow.
pub(super) struct WeighBits<'a> {
    pub sources: &'a Sources<'a>,
    pub bases: &'a Bases,
    pub on_factors: [&'a [Gf128]; 2],
    pub on_bits: &'a mut [[Weights; 4 * CHUNK]; 2],
}

impl Vectorized for WeighBits<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self { sources: Sources { inputs, singles, mixed }, bases, on_factors: [on_x, on_y], on_bits } =
            self;
        let [[of_x, _], [of_y, _]] = &bases.sides;
        for start in inputs.starts::<L>() {
            let (places, _) = inputs.four(start);
            Weighed::<L>::new(on_x, of_x, places).scatter(places, &mut on_bits[0]);
        }
        for start in singles.starts::<L>() {
            let (places, _) = singles.four(start);
            Weighed::<L>::new(on_y, of_y, places).scatter(places, &mut on_bits[1]);
        }
        for start in mixed.starts::<L>() {
            let (places, _) = mixed.four(start);
            // The transpose of a circulant matrix is that matrix with both indices reversed.
            let reversed = |row: usize| {
                rows(
                    #[inline(always)]
                    |lane| places[lane] + 3 - row,
                )
            };
            let mut column = [Weighed([L::splat(Gf128::ZERO); 8]); 4];
            for (row, weights) in column.iter_mut().enumerate() {
                *weights = Weighed::<L>::new(on_y, of_y, reversed(row));
            }
            for (row, weights) in unmix_column(column).iter().enumerate() {
                weights.scatter(reversed(row), &mut on_bits[1]);
            }
        }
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
            let mut sources = Sources::new();
            (0..4 * CHUNK - 3 * singles).for_each(|i| sources.inputs.push(i, &bytes[i]));
            (0..singles).for_each(|i| sources.singles.push(i, [&bytes[100 + i], &bytes[150 + i]]));
            for i in 0..CHUNK - singles {
                sources.mixed.push(singles + 4 * i, [&words[CHUNK + i], &words[2 * CHUNK + i]]);
            }
            let [mut portable, mut best] = [[[[Gf128::ZERO; 4 * CHUNK]; 2]; 2]; 2];
            portably(LiftTags { sources: &sources, bases: &bases, columns: &mut portable });
            vectorized(LiftTags { sources: &sources, bases: &bases, columns: &mut best });
            for (portable, best) in portable.as_flattened().iter().zip(best.as_flattened()) {
                assert_eq!(portable[..sources.inputs.len()], best[..sources.inputs.len()]);
            }
        }
    }
}
