//! The prover's arithmetic for one term of a layer.

use std::ops::Range;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, vectorized, xor_into};
use foldhash::HashMap;
use zeroize::Zeroizing;

use super::columns::{Columns, PACKED, entry, weigh};
use super::interpolation::node;
use super::sparse;
use crate::parallel;
use crate::relation::algebra::sum;
use crate::relation::circuit::{Circuit, Gate};
use crate::relation::rounds::equality_table;
use crate::relation::scratch::Scratch;

/// Pairs of rows that go through a circuit side by side.
const BATCH: usize = 16;

type Batch = [Gf128; BATCH];

/// What the prover may take advantage of. The messages are the same.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    /// Nothing: time and addresses don't depend on the table.
    Oblivious,
    /// Pairs of rows that repeat go through the circuit once.
    Merging,
    /// The same, and gates that are 0 or 1 all along a pair's line are skipped.
    Sparse,
}

/// Two neighbouring rows.
#[derive(Clone, Copy)]
pub struct Pair {
    pub first_row: usize,
    pub weights: [Gf128; 2],
}

/// The sum over a table's rows of the row's weight times a circuit of the row.
pub struct Summation {
    pub columns: Columns,
    pub weights: Vec<Gf128>,
    pub circuit: Circuit,
    pub method: Method,
}

impl Summation {
    /// The sum as a polynomial in the lowest variable, by its values at as many nodes as determine it.
    pub fn round(&self) -> Zeroizing<Vec<Gf128>> {
        let merged = self.merged_pairs();
        let count = merged.as_ref().map_or(self.weights.len().div_ceil(2), Vec::len);
        let nodes = self.circuit.degree + 2;
        let products = nodes * self.circuit.gates.len();
        let span = parallel::share(count, products).min(4096).next_multiple_of(BATCH);
        let parts = Zeroizing::new(parallel::map((0..count).step_by(span).collect(), |first| {
            let pair =
                |index: usize| merged.as_ref().map_or_else(|| self.pair(index), |merged| merged[index]);
            let mut pairs: Vec<Pair> = (first..count.min(first + span)).map(pair).collect();
            // Weights are public, and zero wherever nothing is claimed.
            pairs.retain(|pair| pair.weights != [Gf128::ZERO; 2]);
            match self.method {
                Method::Sparse => {
                    vectorized(sparse::Task { columns: &self.columns, circuit: &self.circuit, pairs: &pairs })
                }
                Method::Oblivious | Method::Merging => vectorized(Task { summation: self, pairs: &pairs }),
            }
        }));
        Zeroizing::new((0..nodes).map(|node| sum(parts.iter().map(|part| part[node]))).collect())
    }

    fn pair(&self, index: usize) -> Pair {
        Pair { first_row: 2 * index, weights: [0, 1].map(|half| entry(&self.weights, 2 * index + half)) }
    }

    /// One of each kind of pair, with the weights of all. Only bits repeat often enough.
    fn merged_pairs(&self) -> Option<Vec<Pair>> {
        let (Columns::Packed(bits, _, shares), Method::Merging | Method::Sparse) =
            (&self.columns, self.method)
        else {
            return None;
        };
        let mut merged: Vec<Pair> = Vec::new();
        let mut kinds: HashMap<Vec<u8>, usize> = HashMap::default();
        let mut kind = Vec::new();
        for pair in (0..self.weights.len().div_ceil(2)).map(|index| self.pair(index)) {
            kind.clear();
            kind.extend(
                (0..bits.columns)
                    .map(|column| bits.stretch(column, pair.first_row * shares.len(), 2 * shares.len())),
            );
            if let Some(&index) = kinds.get(&kind) {
                xor_into(&mut merged[index].weights, &pair.weights);
            } else {
                kinds.insert(kind.clone(), merged.len());
                merged.push(pair);
            }
        }
        Some(merged)
    }

    /// Binds the lowest variable.
    pub fn bind(&mut self, challenge: Gf128) {
        fold(&mut self.weights, challenge);
        self.weights.shrink_to_fit();
        match &mut self.columns {
            Columns::Packed(bits, point, shares) => {
                point.push(challenge);
                *shares = equality_table(point, 1 << point.len());
                if shares.len() == PACKED {
                    let unpack =
                        |column| (0..bits.stride).map(|row| bits.fold(column, row, shares)).collect();
                    let columns =
                        parallel::map((0..bits.columns).collect(), |column| Zeroizing::new(unpack(column)));
                    self.columns = Columns::Dense(columns);
                }
            }
            Columns::Bytes(bytes, weights) => {
                let of_slope = weights.map(|weight| weight * challenge);
                let mut column = Zeroizing::new(vec![Gf128::ZERO; bytes.len() / 2]);
                parallel::chunks_mut(&mut column, 2, |first, entries| {
                    for (entry, &[low, high]) in entries.iter_mut().zip(&bytes.as_chunks().0[first..]) {
                        *entry = weigh(low, &weights[..]) ^ weigh(low ^ high, &of_slope);
                    }
                });
                self.columns = Columns::Dense(vec![column]);
            }
            Columns::Dense(columns) => {
                let rows = self.weights.len();
                parallel::chunks_mut(columns, rows.max(1), |_, columns| {
                    columns.iter_mut().for_each(|column| fold(column, challenge));
                });
            }
        }
    }

    /// Once every variable is bound, the columns' multilinear extensions at the challenges.
    pub fn first_row(&self) -> Vec<Gf128> {
        (0..self.columns.count()).map(|column| self.columns.get(column, 0)).collect()
    }
}

/// Replaces each pair of a column's entries with the value at `challenge` of the line through them.
fn fold(column: &mut Vec<Gf128>, challenge: Gf128) {
    let pairs = column.len().div_ceil(2);
    let share = parallel::share(pairs, 1);
    parallel::map(
        column.chunks_mut(2 * share).map(|column| Fold { column, challenge }).collect(),
        vectorized,
    );
    for first in (0..pairs).step_by(share).skip(1) {
        column.copy_within(2 * first..2 * first + share.min(pairs - first), first);
    }
    column.truncate(pairs);
}

// What follows is compiled once for each register width, so it is all inlined.

/// Folds a part of a column into that part's first half.
struct Fold<'a> {
    column: &'a mut [Gf128],
    challenge: Gf128,
}

impl Vectorized for Fold<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let pairs = self.column.len().div_ceil(2);
        let mut line = Scratch::<Batch>::zeroed(3);
        for first in (0..pairs).step_by(BATCH) {
            let (line, values) = line.split_at_mut(2);
            fill(line, |pair| [0, 1].map(|half| entry(self.column, 2 * (first + pair) + half)));
            on_line::<L>(line, self.challenge, &mut values[0]);
            let len = BATCH.min(pairs - first);
            self.column[first..][..len].copy_from_slice(&values[0][..len]);
        }
    }
}

/// Sets `line` to the starts and the slopes of a batch of pairs.
#[inline(always)]
fn fill(line: &mut [Batch], ends: impl Fn(usize) -> [Gf128; 2]) {
    let (starts, slopes) = line.split_at_mut(1);
    for (pair, (start, slope)) in starts[0].iter_mut().zip(&mut slopes[0]).enumerate() {
        let [low, high] = ends(pair);
        *start = low;
        *slope = low ^ high;
    }
}

#[inline(always)]
fn on_line<L: Lanes>(line: &[Batch], at: Gf128, values: &mut Batch) {
    for lane in (0..BATCH).step_by(L::WIDTH) {
        let rise = L::reduce(L::load(&line[1][lane..]).times(L::splat(at)));
        (L::load(&line[0][lane..]) ^ rise).store(&mut values[lane..]);
    }
}

/// Some pairs' share of a round, for a circuit in which every product has an input as its left factor.
///
/// A gate is a polynomial along a pair's line, held as coefficients: most of a table's gates have few.
struct Task<'a> {
    summation: &'a Summation,
    pairs: &'a [Pair],
}

impl Vectorized for Task<'_> {
    type Output = Vec<Gf128>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Vec<Gf128> {
        let Summation { columns, circuit, .. } = self.summation;
        let places = coefficient_places(&circuit.gates);
        let output = &places[places.len() - 1];
        let mut values = Scratch::<Batch>::zeroed(output.end);
        for (gate, place) in circuit.gates.iter().zip(&places) {
            if let Gate::Constant(constant) = *gate {
                values[place.start] = [Gf128(constant); BATCH];
            }
        }
        let mut totals = vec![L::NOTHING; output.len() + 1];
        let mut weight = [[Gf128::ZERO; BATCH]; 2];
        for pairs in self.pairs.chunks(BATCH) {
            let none = Pair { first_row: 0, weights: [Gf128::ZERO; 2] };
            let pair = |index: usize| pairs.get(index).unwrap_or(&none);
            for (&gate, place) in circuit.gates.iter().zip(&places) {
                let (earlier, value) = values[..place.end].split_at_mut(place.start);
                let of = |wire: usize| &earlier[places[wire].clone()];
                match gate {
                    Gate::Input(column) => {
                        fill(value, |index| {
                            [0, 1].map(|half| columns.get(column, pair(index).first_row + half))
                        });
                    }
                    Gate::Constant(_) => {}
                    Gate::Add(left, right) => add::<L>(of(left), of(right), value),
                    Gate::Multiply(left, right) => times_line::<L>(of(left), of(right), value),
                }
            }
            fill(&mut weight, |index| pair(index).weights);
            for (degree, coefficient) in values[output.clone()].iter().enumerate() {
                for (total, weight) in totals[degree..].iter_mut().zip(&weight) {
                    *total = *total ^ L::dot(weight, coefficient);
                }
            }
        }
        let mut at_nodes = vec![Gf128::ZERO; circuit.degree + 2];
        for &total in totals.iter().rev() {
            let coefficient = L::reduce(total).total();
            for (index, value) in at_nodes.iter_mut().enumerate() {
                *value = (*value * node(index)) ^ coefficient;
            }
        }
        at_nodes
    }
}

/// Where each gate's coefficients lie, lowest degree first.
fn coefficient_places(gates: &[Gate]) -> Vec<Range<usize>> {
    let mut places: Vec<Range<usize>> = Vec::with_capacity(gates.len());
    for &gate in gates {
        let len = match gate {
            Gate::Constant(_) => 1,
            Gate::Input(_) => 2,
            Gate::Add(left, right) => places[left].len().max(places[right].len()),
            Gate::Multiply(left, right) => {
                assert_eq!(places[left].len(), 2, "a table multiplies only by its inputs");
                places[right].len() + 1
            }
        };
        let start = places.last().map_or(0, |last| last.end);
        places.push(start..start + len);
    }
    places
}

#[inline(always)]
fn add<L: Lanes>(left: &[Batch], right: &[Batch], sum: &mut [Batch]) {
    const ZERO: Batch = [Gf128::ZERO; BATCH];
    for (degree, sum) in sum.iter_mut().enumerate() {
        let left = left.get(degree).unwrap_or(&ZERO);
        let right = right.get(degree).unwrap_or(&ZERO);
        for lane in (0..BATCH).step_by(L::WIDTH) {
            (L::load(&left[lane..]) ^ L::load(&right[lane..])).store(&mut sum[lane..]);
        }
    }
}

/// Karatsuba's method, on two of `factor`'s coefficients at a time.
#[inline(always)]
fn times_line<L: Lanes>(line: &[Batch], factor: &[Batch], product: &mut [Batch]) {
    for lane in (0..BATCH).step_by(L::WIDTH) {
        let start = L::load(&line[0][lane..]);
        let slope = L::load(&line[1][lane..]);
        let mut carry = L::NOTHING;
        for (factor, product) in factor.chunks(2).zip(product.chunks_mut(2)) {
            let first = L::load(&factor[0][lane..]);
            let low = start.times(first);
            L::reduce(low ^ carry).store(&mut product[0][lane..]);
            if let Some(second) = factor.get(1) {
                let second = L::load(&second[lane..]);
                carry = slope.times(second);
                L::reduce((start ^ slope).times(first ^ second) ^ low ^ carry).store(&mut product[1][lane..]);
            } else {
                carry = slope.times(first);
            }
        }
        L::reduce(carry).store(&mut product[factor.len()][lane..]);
    }
}
