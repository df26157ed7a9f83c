//! The sumcheck over the block variables that [`super::grid`] leaves, which is most of the prover's arithmetic.
//!
//! The table has a row of conjugates for each group of blocks. Each column is scaled beforehand so that the weighted
//! sum of products of seven conjugates becomes the plain sum of those products.

use std::array::from_fn;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, dot, mul_slices, vectorized};
use zeroize::Zeroizing;

use super::claim::{CONJUGATES, Columns, equality_table};
use super::grid::GROUP;
use super::products::{self, SLICED_PAIRS};
use crate::parallel;
use crate::relation::algebra::sum;
use crate::relation::cipher::State;
use crate::relation::scratch::Scratch;

/// About how many products a pair of rows takes.
const PAIR_PRODUCTS: usize = 1250;

const EMPTY: Columns = [[Gf128::ZERO; 16]; 8];

/// With more blocks, the rows of the first variable aren't kept. That halves the table, for a twentieth more time.
/// The tests' small relations must go both ways.
const MOST_BLOCKS_KEPT: usize = if cfg!(test) { 16 } else { 1 << 15 };

/// Room for the rows. Once `v` of its variables are bound, every `2^v`-th row is in use. Rows past the end are zero.
pub struct Table(Scratch<Columns>);

impl Table {
    pub fn new(blocks: usize) -> Self {
        let group = if blocks > MOST_BLOCKS_KEPT { 2 * GROUP } else { GROUP };
        Self(Scratch::zeroed(blocks.div_ceil(group).max(1)))
    }

    /// Runs the sumcheck over the groups, with the weights eq(`point`, ·), and adds its challenges to the
    /// two in `challenges`. Returns the multilinear extensions of the conjugates of `states` at all of them.
    #[inline(never)]
    pub fn sum_over_groups(
        &mut self,
        states: &[State],
        weights: &Columns,
        mut point: &[Gf128],
        challenges: &mut Vec<Gf128>,
        exchange: &mut impl FnMut(&[Gf128]) -> Gf128,
    ) -> Zeroizing<Columns> {
        if states.len() > MOST_BLOCKS_KEPT {
            point = &point[1..];
            challenges.push(exchange(&unkept_message(states, &Scaling::new(weights, challenges), point)));
        }
        let scaling = Scaling::new(weights, challenges);
        let mut last = None;
        for variable in 0..point.len() {
            let stride = 1 << variable;
            let pair_weights = equality_table(&point[variable + 1..], self.0.len().div_ceil(2 * stride));
            let pairs = pairs_of_task(pair_weights.len());
            let span = 2 * stride * pairs;
            let tasks = self.0.chunks_mut(span).zip(pair_weights.chunks(pairs)).enumerate();
            let tasks = tasks.map(|(index, (rows, pair_weights))| {
                let first = Source::States(&states[scaling.group() * span * index..], &scaling);
                Task { rows, stride, source: last.map_or(first, Source::Fold), pair_weights }
            });
            last = Some(exchange(&message(&parallel::map(tasks.collect(), vectorized))));
            challenges.extend(last);
        }
        let source = last.map_or(Source::States(states, &scaling), Source::Fold);
        vectorized(Task { rows: &mut self.0, stride: 1 << point.len(), source, pair_weights: &[] });
        Zeroizing::new(from_fn(|m| times(&self.0[0][m], &scaling.undo[m])))
    }
}

fn pairs_of_task(pairs: usize) -> usize {
    parallel::share(pairs, PAIR_PRODUCTS).min(256).next_multiple_of(SLICED_PAIRS)
}

fn message(shares: &[[Gf128; 8]]) -> [Gf128; 7] {
    from_fn(|degree| sum(shares.iter().map(|share| share[degree + 1])))
}

/// The message for the lowest variable beyond a group, from rows that last only for their task.
fn unkept_message(states: &[State], scaling: &Scaling, later: &[Gf128]) -> [Gf128; 7] {
    let pair_weights = equality_table(later, states.len().div_ceil(2 * GROUP));
    let pairs = pairs_of_task(pair_weights.len());
    let tasks = states.chunks(2 * GROUP * pairs).zip(pair_weights.chunks(pairs));
    message(&parallel::map(tasks.collect(), |(states, pair_weights)| {
        let rows = &mut Scratch::zeroed(states.len().div_ceil(GROUP));
        vectorized(Task { rows, stride: 1, source: Source::States(states, scaling), pair_weights })
    }))
}

fn times(left: &[Gf128; 16], right: &[Gf128; 16]) -> [Gf128; 16] {
    let mut products = [Gf128::ZERO; 16];
    mul_slices(left, right, &mut products);
    products
}

fn power(bases: &[Gf128; 16], exponent: u128) -> [Gf128; 16] {
    (0..=exponent.ilog2()).rev().fold([Gf128::ONE; 16], |power, bit| {
        let square = times(&power, &power);
        if exponent >> bit & 1 == 1 { times(&square, bases) } else { square }
    })
}

/// Scales conjugate `m` of a byte by `F^(1/7) / weights[m]`, where `F` is the product of its eight weights.
/// The product of seven such factors is the eighth's weight. A weight is zero with negligible probability.
struct Scaling {
    /// What each single bit of each block of a group adds to the group's row.
    bits: Scratch<[Columns; 8]>,
    undo: Columns,
}

impl Scaling {
    /// `within` is where the variables inside a group are bound.
    fn new(weights: &Columns, within: &[Gf128]) -> Self {
        // Seven times this is 1 modulo the multiplicative group's order, u128::MAX.
        const SEVENTH: u128 = u128::MAX / 7 * 2 + 1;
        let product_without = |skipped: usize| {
            (0..8).filter(|&m| m != skipped).fold([Gf128::ONE; 16], |product, m| times(&product, &weights[m]))
        };
        let inverse_root = power(&times(&product_without(0), &weights[0]), u128::MAX - SEVENTH);
        let sixth_power = power(&inverse_root, 6);
        let factors: Columns = from_fn(|m| times(&product_without(m), &sixth_power));
        let mut bits = Scratch::zeroed(1 << within.len());
        for (bits, share) in bits.iter_mut().zip(equality_table(within, 1 << within.len())) {
            *bits = from_fn(|bit| from_fn(|m| times(&factors[m], &[CONJUGATES[m][bit] * share; 16])));
        }
        Self { bits, undo: weights.map(|column| times(&column, &inverse_root)) }
    }

    /// The blocks of a row.
    fn group(&self) -> usize {
        self.bits.len()
    }
}

/// Where a task's rows come from.
#[derive(Clone, Copy)]
enum Source<'a> {
    /// The states of its blocks.
    States(&'a [State], &'a Scaling),
    /// The rows at half its stride, with their lowest variable bound to this challenge.
    Fold(Gf128),
}

/// Computes some rows, and while they are in cache their pairs' share of the next message.
struct Task<'a> {
    rows: &'a mut [Columns],
    stride: usize,
    source: Source<'a>,
    pair_weights: &'a [Gf128],
}

// What follows is compiled once for each register width, so it is all inlined and has no closures.

impl Vectorized for Task<'_> {
    type Output = [Gf128; 8];

    #[inline(always)]
    fn run<L: Lanes>(self) -> [Gf128; 8] {
        let Self { rows, stride, source, pair_weights } = self;
        // Planes that are less than half full would be slower.
        let spare = Some(pair_weights.len() % SLICED_PAIRS).filter(|&spare| 2 * spare < SLICED_PAIRS);
        let unsliced = if L::CHEAP_PRODUCTS { pair_weights.len() } else { spare.unwrap_or(0) };
        let mut totals = [L::NOTHING; 8];
        for (pair, rows) in rows.chunks_mut(2 * stride).enumerate() {
            for (half, rows) in rows.chunks_mut(stride).enumerate() {
                let (row, rest) = rows.split_at_mut(1);
                match source {
                    Source::States(states, scaling) => {
                        expand::<L>(&states[scaling.group() * (2 * pair + half)..], scaling, &mut row[0]);
                    }
                    Source::Fold(challenge) => {
                        fold::<L>(&mut row[0], rest.get(stride / 2 - 1).unwrap_or(&EMPTY), challenge);
                    }
                }
            }
            if let Some(&weight) = pair_weights[..unsliced].get(pair) {
                let polynomial = products::of_pair::<L>(&rows[0], rows.get(stride).unwrap_or(&EMPTY));
                for degree in 1..8 {
                    totals[degree] = totals[degree] ^ L::reduce(polynomial[degree]).times(L::splat(weight));
                }
            }
        }
        let mut coefficients =
            sliced_share(rows.chunks(2 * stride).skip(unsliced), stride, &pair_weights[unsliced..]);
        for degree in 1..8 {
            let mut lanes = [Gf128::ZERO; 16];
            L::reduce(totals[degree]).store(&mut lanes);
            coefficients[degree] ^= sum(lanes);
        }
        coefficients
    }
}

/// Some pairs' share of a message. Each of `spans` starts with a pair's first row.
fn sliced_share<'a>(
    spans: impl Iterator<Item = &'a [Columns]>,
    stride: usize,
    weights: &[Gf128],
) -> [Gf128; 8] {
    let mut pairs = spans.map(|rows| [&rows[0], rows.get(stride).unwrap_or(&EMPTY)]);
    let mut share = [Gf128::ZERO; 8];
    for weights in weights.chunks(SLICED_PAIRS) {
        let polynomials = products::of_pairs(&Vec::from_iter(pairs.by_ref().take(weights.len())));
        for (degree, coefficient) in share.iter_mut().enumerate() {
            *coefficient ^= dot(&polynomials.map(|polynomial| polynomial[degree])[..weights.len()], weights);
        }
    }
    share
}

/// Sets `row` from the group that `states` starts with, without indexing memory by a state.
#[inline(always)]
fn expand<L: Lanes>(states: &[State], scaling: &Scaling, row: &mut Columns) {
    for at in (0..16).step_by(L::WIDTH) {
        let mut sums = [L::splat(Gf128::ZERO); 8];
        for (state, bits) in states.iter().zip(scaling.bits.iter()) {
            for (bit, conjugates) in bits.iter().enumerate() {
                let mask = L::bit_masks(&state[at..], bit);
                for m in 0..8 {
                    sums[m] = sums[m] ^ (L::load(&conjugates[m][at..]) & mask);
                }
            }
        }
        for m in 0..8 {
            sums[m].store(&mut row[m][at..]);
        }
    }
}

/// Replaces `low` with the value at `challenge` of the line through `low` and `high`.
#[inline(always)]
fn fold<L: Lanes>(low: &mut Columns, high: &Columns, challenge: Gf128) {
    let challenge = L::splat(challenge);
    let high = high.as_flattened();
    for (low, high) in low.as_flattened_mut().chunks_exact_mut(L::WIDTH).zip(high.chunks_exact(L::WIDTH)) {
        let start = L::load(low);
        (start ^ L::reduce((start ^ L::load(high)).times(challenge))).store(low);
    }
}
