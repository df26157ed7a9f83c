//! The table scan's messages, in the order in which the verifier takes them.
//!
//! Apart from stepping the table, the work follows the text and the states that it visits.

use blindnotary_crypto::{Gf128, dot, mul_slices, scale, xor_into};
use zeroize::Zeroizing;

use super::copying::{Copying, Series, label_code};
use super::machine::{END, Edge, SYMBOL_BITS};
use super::sparse::{self, Sparse, Steps, line};
use super::stepping::Stepped;
use super::symbols::{Place, SymbolClaim};
use super::verifier::state_codes;
use super::{Label, Plan, Trace, distinct};
use crate::parallel;
use crate::relation::algebra::{Ring, sum};
use crate::relation::rounds::{equality_table, scaled_equality_table};
use crate::relation::scan::node;
use crate::relation::transcript::Challenge;

type Column = Zeroizing<Vec<Gf128>>;

/// `bit` gives the plan's committed bits. `exchange` commits to a message, and returns the challenge after
/// it. The claim's value is not computed, since no later message depends on it.
pub fn prove(
    plan: &Plan,
    trace: &Trace,
    bit: &impl Fn(usize) -> Gf128,
    mut challenge: Challenge,
    exchange: &mut impl FnMut(&[Gf128]) -> Challenge,
) -> (SymbolClaim<Gf128>, Challenge) {
    let mut point = challenge.elements(plan.stretch_bits());
    let copying = Copying::draw(plan, &mut challenge);
    let products = distinct::products(plan, bit, &mut challenge);
    let powers = copying.at_place(plan, 0, Gf128::ONE).ratios.map(|ratio| powers(ratio, plan.stretch_bits()));
    let scan = Scan { plan, trace, copying: &copying, powers };

    let shares = (0..plan.stretch_len).map(|place| scan.share(place));
    challenge =
        exchange(&Zeroizing::new(shares.chain(products.into_iter().map(Gf128::invert)).collect::<Vec<_>>()));

    let mut table = state_codes(plan);
    let mut weights = equality_table(&point, plan.stretches());
    let mut places = Vec::new();
    let mut histograms = Vec::new();
    for place in (0..plan.stretch_len).rev() {
        let series = copying.at_place(plan, place, challenge.element());
        let mut pairs = scan.targets(place, &weights, &table);
        pairs.push(scan.labels(place, series));
        let symbol_point = sparse::sumcheck(&mut pairs, SYMBOL_BITS, |message| exchange(message).element());
        let stepped = plan.machine.stepper.step_back(&table, &copying.of_field, &symbol_point);
        let (stretch_point, closing) =
            scan.over_stretches(place, &point, series, &symbol_point, &stepped, |sent| {
                exchange(sent).element()
            });

        challenge = exchange(&closing);
        table = stepped.mixed(challenge.element());
        point.clone_from(&stretch_point);
        weights = equality_table(&point, plan.stretches());
        places.push(Place { symbol_point, stretch_point });
        histograms.push(scan.histogram(place, &weights));
    }
    places.reverse();
    histograms.reverse();
    let mixes = challenge.elements(plan.stretch_len);

    let starts = Sparse::of(scan.visits(0).map(|(stretch, state, _)| (state, weights[stretch])));
    sparse::sumcheck(&mut [(starts, steps_of(&table))], plan.state_bits(), |sent| exchange(sent).element());

    let tables = places
        .iter()
        .zip(&mixes)
        .map(|(place, &mix)| steps_of(&scaled_equality_table(mix, &place.symbol_point, 1 << SYMBOL_BITS)));
    let mut pairs: Vec<(Sparse, Steps)> = histograms.into_iter().zip(tables).collect();
    let point = sparse::sumcheck(&mut pairs, SYMBOL_BITS, |message| {
        challenge = exchange(message);
        challenge.element()
    });
    (SymbolClaim::new(plan, &places, &mixes, point, Gf128::ZERO), challenge)
}

struct Scan<'a> {
    plan: &'a Plan,
    trace: &'a Trace,
    copying: &'a Copying,
    /// For both ratios between the weights of neighbouring stretches, its powers.
    powers: [Vec<Gf128>; 2],
}

impl Scan<'_> {
    /// Each stretch's number, and its state and symbol at `place`. Those that were refused before are left out.
    fn visits(&self, place: usize) -> impl Iterator<Item = (usize, u32, u16)> {
        let positions = (place..self.plan.len()).step_by(self.plan.stretch_len).enumerate();
        let visits = positions.map(|(stretch, at)| (stretch, self.trace.states[at], self.trace.symbol(at)));
        visits.filter(|&(_, state, _)| (state as usize) < self.plan.machine.graph.states())
    }

    /// The visits to states that have a label on some symbol.
    fn labelling(&self, place: usize) -> impl Iterator<Item = (usize, u32, u16)> {
        self.visits(place).filter(|&(_, state, _)| !self.plan.machine.labelled.from(state).is_empty())
    }

    fn symbols(&self, place: usize) -> impl Iterator<Item = usize> {
        (place..self.plan.len()).step_by(self.plan.stretch_len).map(|at| self.trace.symbol(at).into())
    }

    /// Term `index` of a place's series, in which `bound` variables are bound.
    fn term(&self, series: Series, bound: usize, index: usize) -> Gf128 {
        sum([0, 1].map(|k| series.factors[k] * self.powers[k][index << bound]))
    }

    fn weighted_label(&self, edge: &Edge, symbol: u16) -> Gf128 {
        let weight = edge.label.field().map_or(Gf128::ZERO, |field| self.copying.of_field[field.index()]);
        weight * label_code(edge.label.byte(symbol))
    }

    /// The fingerprint of what is labelled at `place`.
    fn share(&self, place: usize) -> Gf128 {
        let series = self.copying.at_place(self.plan, place, Gf128::ONE);
        sum(self.labelling(place).filter_map(|(stretch, state, symbol)| {
            let edge = self.plan.machine.labelled.step(state, symbol)?;
            Some(self.term(series, 0, stretch) * self.weighted_label(edge, symbol))
        }))
    }

    /// For each state and symbol: the weights of the stretches that have them, and `table` at their target. Each
    /// thread gets a pair of its own, with every so many of the states.
    fn targets(&self, place: usize, weights: &[Gf128], table: &[Gf128]) -> Vec<(Sparse, Steps)> {
        let parts = parallel::threads().min(weights.len().div_ceil(parallel::GRAIN)) as u32;
        parallel::map((0..parts).collect(), |part| {
            let visits = self.visits(place).filter(|&(_, state, _)| state % parts == part);
            let visits = Sparse::of(visits.map(|(at, state, symbol)| (index(state, symbol), weights[at])));
            let mut steps = Steps::default();
            for state in states_of(&visits) {
                for edge in self.plan.machine.graph.from(state) {
                    steps.set(index(state, edge.first), index(state, edge.end), table[edge.target as usize]);
                }
            }
            (visits, steps)
        })
    }

    /// For each state and symbol: the terms of `series` for the stretches that have them, and their label.
    fn labels(&self, place: usize, series: Series) -> (Sparse, Steps) {
        let weighed = |(at, state, symbol)| (index(state, symbol), self.term(series, 0, at));
        let visits = Sparse::of(self.labelling(place).map(weighed));
        let mut steps = Steps::default();
        for state in states_of(&visits) {
            for edge in self.plan.machine.labelled.from(state) {
                let len = if let Label::Copy(_) = edge.label { 1 } else { edge.end - edge.first };
                for symbol in (edge.first..edge.end).step_by(len.into()) {
                    steps.set(
                        index(state, symbol),
                        index(state, symbol + len),
                        self.weighted_label(edge, symbol),
                    );
                }
            }
        }
        (visits, steps)
    }

    /// The sumcheck of symbol·(eq(`point`, ·)·target + `series`·label) over the stretches. Returns its point,
    /// and the extensions of those three columns there.
    fn over_stretches(
        &self,
        place: usize,
        point: &[Gf128],
        mut series: Series,
        symbol_point: &[Gf128],
        stepped: &Stepped,
        mut exchange: impl FnMut(&[Gf128]) -> Gf128,
    ) -> (Vec<Gf128>, [Gf128; 3]) {
        let of_symbol = equality_table(symbol_point, usize::from(END) + 1);
        let mut symbols: Column =
            Zeroizing::new(self.symbols(place).map(|symbol| of_symbol[symbol]).collect());
        let mut targets = zeroed(self.plan.stretches());
        self.visits(place).for_each(|(at, state, _)| targets[at] = stepped.targets[state as usize]);
        let mut labels = Sparse::default();
        self.labelling(place).for_each(|(at, state, _)| labels.add(at as u32, stepped.label(state)));

        // The part of eq(point, ·) that the variables bound so far give.
        let mut factor = Gf128::ONE;
        let mut challenges = Vec::new();
        for (bound, &coordinate) in point.iter().enumerate() {
            let symbol = Lines::of(&symbols);
            let target = Lines::of(&targets);
            let [constant, linear, square] =
                symbol.times(&target, &equality_table(&point[bound + 1..], symbol.starts.len()));
            let mut message = [0, 2, 3]
                .map(node)
                .map(|at| factor * (at ^ coordinate.not()) * (constant ^ (at * (linear ^ (at * square)))));
            for &(index, value) in labels.entries() {
                let pair = index as usize / 2;
                let label = if index % 2 == 0 { line(value, Gf128::ZERO) } else { line(Gf128::ZERO, value) };
                let weight = line(self.term(series, bound, 2 * pair), self.term(series, bound, 2 * pair + 1));
                let symbol = line(symbol.starts[pair], symbol.starts[pair] ^ symbol.slopes[pair]);
                (0..3).for_each(|at| message[at] ^= label[at] * weight[at] * symbol[at]);
            }

            let at = exchange(&message);
            symbols = symbol.at(at);
            targets = target.at(at);
            labels.bind(at);
            series = series.bind(at);
            factor *= at ^ coordinate.not();
            challenges.push(at);
        }
        (challenges, [symbols[0], targets[0], sum(labels.entries().iter().map(|entry| entry.1))])
    }

    /// For each symbol, the weights of the stretches that have it at `place`.
    fn histogram(&self, place: usize, weights: &[Gf128]) -> Sparse {
        let mut sums = zeroed(usize::from(END) + 1);
        self.symbols(place).zip(weights).for_each(|(symbol, &weight)| sums[symbol] ^= weight);
        Sparse::of((0..).zip(sums.iter().copied()))
    }
}

/// A column as the lines through its pairs of entries.
struct Lines {
    starts: Column,
    slopes: Column,
}

impl Lines {
    fn of(column: &[Gf128]) -> Self {
        Self {
            starts: Zeroizing::new(column.iter().copied().step_by(2).collect()),
            slopes: Zeroizing::new(column.chunks(2).map(|pair| sum(pair.iter().copied())).collect()),
        }
    }

    /// The coefficients of the weighted sum of the lines' products with `other`'s, by Karatsuba's method.
    fn times(&self, other: &Self, weights: &[Gf128]) -> [Gf128; 3] {
        let parts = Zeroizing::new(parallel::chunks(weights, 5, |first, weights| {
            let part = first..first + weights.len();
            let [mut starts, mut slopes] = [zeroed(weights.len()), zeroed(weights.len())];
            mul_slices(&self.starts[part.clone()], weights, &mut starts);
            mul_slices(&self.slopes[part.clone()], weights, &mut slopes);
            let constant = dot(&starts, &other.starts[part.clone()]);
            let square = dot(&slopes, &other.slopes[part.clone()]);
            xor_into(&mut starts, &slopes);
            slopes.copy_from_slice(&other.starts[part.clone()]);
            xor_into(&mut slopes, &other.slopes[part]);
            [constant, dot(&starts, &slopes) ^ constant ^ square, square]
        }));
        [0, 1, 2].map(|degree| sum(parts.iter().map(|part| part[degree])))
    }

    fn at(&self, at: Gf128) -> Column {
        let mut values = zeroed(self.starts.len());
        parallel::chunks_mut(&mut values, 1, |first, values| {
            let part = first..first + values.len();
            scale(&self.slopes[part.clone()], at, values);
            xor_into(values, &self.starts[part]);
        });
        values
    }
}

fn zeroed(len: usize) -> Column {
    Zeroizing::new(vec![Gf128::ZERO; len])
}

/// A state and a symbol as one index, with the symbol's bits lowest.
fn index(state: u32, symbol: u16) -> u32 {
    state << SYMBOL_BITS | u32::from(symbol)
}

/// The states among a column's indices, each once.
fn states_of(visits: &Sparse) -> impl Iterator<Item = u32> {
    let state = |entry: &(u32, Gf128)| entry.0 >> SYMBOL_BITS;
    visits.entries().chunk_by(move |left, right| state(left) == state(right)).map(move |same| state(&same[0]))
}

fn steps_of(column: &[Gf128]) -> Steps {
    let mut steps = Steps::default();
    (0..).zip(column).for_each(|(index, &value)| steps.set(index, index + 1, value));
    steps
}

/// The first 2^`bits` powers of `base`, from 1.
fn powers(mut base: Gf128, bits: usize) -> Vec<Gf128> {
    let mut powers = vec![Gf128::ONE; 1 << bits];
    for len in (0..bits).map(|bit| 1 << bit) {
        let (known, next) = powers.split_at_mut(len);
        scale(known, base, &mut next[..len]);
        base = base.square();
    }
    powers
}
