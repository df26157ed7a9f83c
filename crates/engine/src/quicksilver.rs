//! QuickSilver: folds any number of constraints a·b = c into one equation.
//!
//! With keys K = M + value·Δ and a random χ for each constraint,
//! Σ χ(Ka·Kb + Kc·Δ) = A0 + A1·Δ + E·Δ², where A0 = Σ χ·Ma·Mb, A1 = Σ χ(a·Mb + b·Ma + Mc), and
//! E = Σ χ(a·b + c) is zero if every constraint holds. Constraints on bits go in [bundles].

use blindnotary_crypto::{Gf128, Lanes, Prg, TripleSums, Vectorized, dot, lift, vectorized, wipe};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::bundles::{self, Sum, Weigh};
use super::wires::Held;
use crate::circuit::{Blocks, LANES};

/// Bytes of committed bits that mask one proof.
pub(super) const MASK: usize = 16;
/// Bytes in a proof: A0 and A1.
pub(super) const PROOF: usize = 32;

/// The low bits of a field element, which are all that the linear test compares.
pub(super) fn truncate(element: Gf128) -> u64 {
    element.0 as u64
}

/// Σ Xⁱ·tagᵢ over the 128 MACs or keys of a field element.
pub(super) fn lift_slice(tags: &[Gf128]) -> Gf128 {
    lift(tags.try_into().expect("a field element has 128 wires"))
}

/// Sets the length of scratch space, and leaves nothing behind if it has to move.
fn resize(scratch: &mut Vec<Gf128>, len: usize) {
    if len > scratch.capacity() {
        wipe(scratch);
    }
    scratch.resize(len, Gf128::ZERO);
}

/// Gives Σ χ·a·b and Σ χ·c. Sets `on_a` to χ·b, and `on_b` to χ·a.
struct Fold<'a> {
    chi: &'a [Gf128],
    tags: [&'a [Gf128]; 3],
    on_a: &'a mut [Gf128],
    on_b: &'a mut [Gf128],
}

impl Vectorized for Fold<'_> {
    type Output = [Gf128; 2];

    #[inline(always)]
    fn run<L: Lanes>(self) -> [Gf128; 2] {
        let Self { chi, tags: [a, b, c], on_a, on_b } = self;
        assert!([a.len(), b.len(), c.len(), on_a.len(), on_b.len()] == [chi.len(); 5]);
        let mut sums = [L::NOTHING; 2];
        let whole = chi.len() - chi.len() % L::WIDTH;
        let operands = chi.chunks_exact(L::WIDTH).zip(a.chunks_exact(L::WIDTH));
        let operands = operands.zip(b.chunks_exact(L::WIDTH).zip(c.chunks_exact(L::WIDTH)));
        let weights = on_a.chunks_exact_mut(L::WIDTH).zip(on_b.chunks_exact_mut(L::WIDTH));
        for (((chi, a), (b, c)), (on_a, on_b)) in operands.zip(weights) {
            let weights = fold([L::load(chi), L::load(a), L::load(b), L::load(c)], &mut sums);
            weights[0].store(on_a);
            weights[1].store(on_b);
        }
        if whole < chi.len() {
            let [chi, a, b, c] = [&chi[whole..], &a[whole..], &b[whole..], &c[whole..]];
            let weights =
                fold([L::load_some(chi), L::load_some(a), L::load_some(b), L::load_some(c)], &mut sums);
            weights[0].store_some(&mut on_a[whole..]);
            weights[1].store_some(&mut on_b[whole..]);
        }
        [L::reduce(sums[0]).total(), L::reduce(sums[1]).total()]
    }
}

/// Adds to the sums of [`Fold`], and returns the weights.
#[inline(always)]
fn fold<L: Lanes>([chi, a, b, c]: [L; 4], [products, results]: &mut [L::Product; 2]) -> [L; 2] {
    let on_a = L::reduce(chi.times(b));
    *products = *products ^ on_a.times(a);
    *results = *results ^ chi.times(c);
    [on_a, L::reduce(chi.times(a))]
}

/// Turns the MAC of each c into a·Mb + b·Ma + Mc, from the MACs of a, b and c and the values of a and b.
struct LinearTerms<'a>([&'a [Blocks]; 2], &'a mut [Blocks], &'a [[u32; 2]]);

impl Vectorized for LinearTerms<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self([of_a, of_b], of_c, values) = self;
        for ((of_a, of_b), (of_c, [a, b])) in of_a.iter().zip(of_b).zip(of_c.iter_mut().zip(values)) {
            for at in (0..LANES).step_by(L::WIDTH) {
                let by_a = L::load(&of_b[at..]) & L::spread((a >> at) as u8);
                let by_b = L::load(&of_a[at..]) & L::spread((b >> at) as u8);
                (by_a ^ by_b ^ L::load(&of_c[at..])).store(&mut of_c[at..]);
            }
        }
    }
}

/// The side with the MACs. It is made from its mask and consumed by its answer, so a mask serves once.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Prover {
    /// The parts of A0 and A1 that need no weights.
    #[zeroize(skip)]
    sums: TripleSums,
    a0: Gf128,
    a1: Gf128,
    /// The last fold's χ, then its weights.
    scratch: Vec<Gf128>,
}

impl Prover {
    pub fn new(mask: Held, seed: Gf128) -> Self {
        let a1 = Gf128::from_bytes(mask.bits[..].try_into().expect("a mask has 16 bytes"));
        Self { sums: TripleSums::new(seed), a0: lift_slice(&mask.macs), a1, scratch: Vec::new() }
    }

    /// Draws the coefficients of later constraints from a new challenge.
    pub fn reseed(&mut self, seed: Gf128) {
        *self.sums.coefficients() = Prg::new(seed);
    }

    /// Folds a bundle of constraints on bits, whose a and b have these values. It uses up the MACs of each c.
    pub fn bundle(&mut self, [a, b, c]: [&mut [Blocks]; 3], values: &[[u32; 2]]) {
        vectorized(LinearTerms([a, b], c, values));
        bundles::add(&mut self.sums, [a, b, c]);
    }

    /// Like [`weigh`](Self::weigh), for a bundle. It appends the truncated weights of a and b in each lane.
    pub fn weigh_bundle(&mut self, [a, b, c]: [&[Blocks]; 3], weights: &mut Vec<Blocks>) {
        let chi = self.sums.coefficients().block();
        self.a0 ^= vectorized(Weigh { chi, macs: [a, b], weights });
        self.a1 ^= chi * vectorized(Sum(c));
    }

    /// Folds constraints on field elements. Returns the weights of each a and each b in A1.
    pub fn elements(&mut self, macs: [&[Gf128]; 3], values: [&[Gf128]; 2]) -> [&[Gf128]; 2] {
        let [on_a, on_b] = self.weigh(macs);
        let terms = dot(on_a, values[0]) ^ dot(on_b, values[1]);
        self.a1 ^= terms;
        self.weights()
    }

    /// Folds constraints for the linear test, but for their values' terms in A1. Returns the weights of each a and
    /// each b, from which the test makes those terms.
    pub fn weigh(&mut self, [a, b, c]: [&[Gf128]; 3]) -> [&[Gf128]; 2] {
        resize(&mut self.scratch, 3 * a.len());
        let (chi, weights) = self.scratch.split_at_mut(a.len());
        let (on_a, on_b) = weights.split_at_mut(a.len());
        self.sums.coefficients().fill(chi);
        let [a0, a1] = vectorized(Fold { chi, tags: [a, b, c], on_a, on_b });
        self.a0 ^= a0;
        self.a1 ^= a1;
        self.weights()
    }

    /// Adds to the part of A1 that the linear test compares.
    pub fn add_terms(&mut self, truncated: u64) {
        self.a1 ^= Gf128(truncated.into());
    }

    /// The masked A0 and A1. In the linear test, only the [truncated](truncate) A1 counts.
    pub fn answer(mut self) -> [Gf128; 2] {
        let [a0, a1] = self.sums.sums();
        [self.a0 ^ a0, self.a1 ^ a1]
    }

    /// The answer as it is sent.
    pub fn proof(self) -> Vec<u8> {
        self.answer().map(Gf128::to_bytes).concat()
    }

    fn weights(&self) -> [&[Gf128]; 2] {
        let len = self.scratch.len() / 3;
        [&self.scratch[len..2 * len], &self.scratch[2 * len..]]
    }
}

/// The side with the keys.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Verifier {
    #[zeroize(skip)]
    sums: TripleSums,
    delta: Gf128,
    mask_key: Gf128,
}

impl Verifier {
    pub fn new(mask_keys: &[Gf128], delta: Gf128, seed: Gf128) -> Self {
        let mut verifier = Self::unmasked(delta, seed);
        verifier.add_mask(mask_keys);
        verifier
    }

    /// For a caller that gets the mask's keys later.
    pub fn unmasked(delta: Gf128, seed: Gf128) -> Self {
        Self { sums: TripleSums::new(seed), delta, mask_key: Gf128::ZERO }
    }

    pub fn add_mask(&mut self, keys: &[Gf128]) {
        self.mask_key ^= lift_slice(keys);
    }

    /// Draws the coefficients of later constraints from a new challenge.
    pub fn reseed(&mut self, seed: Gf128) {
        *self.sums.coefficients() = Prg::new(seed);
    }

    /// The key of the constant 1.
    pub fn delta(&self) -> Gf128 {
        self.delta
    }

    /// Folds constraints, from the keys of each a, b and c.
    pub fn fold(&mut self, keys: [&[Gf128]; 3]) {
        self.sums.add(keys);
    }

    /// Folds a bundle of constraints on bits.
    pub fn bundle(&mut self, [a, b, c]: [&mut [Blocks]; 3]) {
        bundles::add(&mut self.sums, [a, b, c]);
    }

    pub fn finish(mut self) -> Expected {
        let [products, results] = self.sums.sums();
        Expected { sum: self.mask_key ^ products ^ (results * self.delta), delta: self.delta }
    }
}

/// All that a verifier must remember. It answers one question.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Expected {
    sum: Gf128,
    delta: Gf128,
}

impl Expected {
    /// The only A1 that passes with this A0.
    pub fn linear_term(self, a0: Gf128) -> Gf128 {
        (self.sum ^ a0) * self.delta.invert()
    }

    pub fn accepts(self, proof: &[u8; PROOF]) -> bool {
        let [a0, a1] = [0, 1].map(|i| Gf128::from_bytes(proof.as_chunks().0[i]));
        self.sum.ct_eq(&(a0 ^ (a1 * self.delta))).into()
    }
}
