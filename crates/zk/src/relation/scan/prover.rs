//! The scan's prover.

use blindnotary_crypto::{Gf128, dot};
use zeroize::Zeroizing;

use super::columns::{Bits, Columns};
use super::sumcheck::{Method, Summation};
use super::{Layer, Party, Pool, Reduced, Source, Term, interpolation};
use crate::relation::Relation;
use crate::relation::algebra::Ring;
use crate::relation::circuit::ROW_LEN;
use crate::relation::reading::{self, Plan, SYMBOL_COLUMNS, SymbolClaim};
use crate::relation::transcript::Challenge;
use crate::relation::witness::Witness;

pub struct Prover<'a, F> {
    pub relation: &'a Relation,
    pub witness: &'a Witness,
    /// Commits to a message, and returns the challenge that follows it.
    pub exchange: F,
}

impl<F> Prover<'_, F> {
    /// The number of the state before each row.
    fn states(&self, pool: &Pool, first_hint: usize) -> impl Iterator<Item = usize> {
        let bits = pool.automaton.state_bits();
        let after = move |row: usize| {
            (0..bits).map(|bit| usize::from(self.witness.bit(first_hint + bits * row + bit)) << bit).sum()
        };
        [0].into_iter().chain((0..pool.rows() - 1).map(after))
    }

    fn summation(&self, term: Term) -> Summation {
        let method = match term.source {
            Source::Rows(..) => Method::Sparse,
            Source::Slots(pool) if pool.automaton.is_alphabet() => Method::Oblivious,
            Source::Slots(_) | Source::States(..) | Source::Symbols => Method::Merging,
            Source::Outputs(_) => Method::Oblivious,
        };
        Summation { columns: self.table(&term), weights: term.weights, circuit: term.circuit, method }
    }

    fn table(&self, term: &Term) -> Columns {
        let zeroed = || Bits::zeroed(term.source.columns(), term.weights.len());
        match term.source {
            Source::Rows(pool, first_hint) => {
                let mut bits = zeroed();
                let states = pool.automaton.states();
                for (row, state) in
                    self.states(pool, first_hint).enumerate().filter(|&(_, state)| state < states)
                {
                    bits.set(state, row, true);
                }
                for (index, slot) in pool.slots(self.relation).enumerate() {
                    if let Some(plain) = slot {
                        let class = pool.automaton.class_of(self.witness.value(plain));
                        let column = states + index % ROW_LEN * pool.automaton.classes() + class;
                        bits.set(column, index / ROW_LEN, true);
                    }
                }
                Columns::of_bits(bits)
            }
            Source::States(pool, first_hint) => {
                let mut bits = zeroed();
                for (row, state) in self.states(pool, first_hint).enumerate() {
                    (0..pool.automaton.state_bits())
                        .for_each(|bit| bits.set(bit, row, state >> bit & 1 == 1));
                }
                Columns::of_bits(bits)
            }
            Source::Slots(pool) => {
                let mut bits = zeroed();
                for (row, slot) in pool.slots(self.relation).enumerate() {
                    let byte = slot.map_or(0, |plain| self.witness.value(plain));
                    (0..8).for_each(|bit| bits.set(bit, row, byte >> bit & 1 == 1));
                }
                Columns::of_bits(bits)
            }
            Source::Symbols => {
                let mut bits = zeroed();
                for (row, symbol) in self.witness.trace.symbols.iter().enumerate() {
                    (0..SYMBOL_COLUMNS).for_each(|bit| bits.set(bit, row, symbol >> bit & 1 == 1));
                }
                Columns::of_bits(bits)
            }
            Source::Outputs(weights) => Columns::Bytes(self.witness.outputs.clone(), (*weights).into()),
        }
    }
}

impl<F: FnMut(&[Gf128]) -> Challenge> Party for Prover<'_, F> {
    type Value = Gf128;

    fn sumcheck(&mut self, layer: Layer, terms: Vec<Term>, _claim: Gf128) -> Reduced<Gf128> {
        let mut summations: Vec<Summation> = terms.into_iter().map(|term| self.summation(term)).collect();
        let mut point = Vec::new();
        for _ in 0..layer.variables {
            let mut message = Zeroizing::new(vec![Gf128::ZERO; layer.degree]);
            for values in summations.iter().map(Summation::round) {
                for (sum, node) in message.iter_mut().zip([0].into_iter().chain(2..)) {
                    *sum ^= values.get(node).copied().unwrap_or_else(|| {
                        dot(&values, &interpolation::weights(values.len() - 1, interpolation::node(node)))
                    });
                }
            }
            let challenge = (self.exchange)(&message).element();
            summations.iter_mut().for_each(|summation| summation.bind(challenge));
            point.push(challenge);
        }
        let values: Vec<Vec<Gf128>> = summations.iter().map(Summation::first_row).collect();
        let challenge = (self.exchange)(&Zeroizing::new(values.concat()));
        Reduced { point, values, challenge }
    }

    fn read(
        &mut self,
        plan: &Plan,
        first_bit: usize,
        challenge: Challenge,
    ) -> (SymbolClaim<Gf128>, Challenge) {
        let witness = self.witness;
        let bit = |index: usize| Ring::bit(witness.bit(first_bit + index));
        reading::prove(plan, &self.witness.trace, &bit, challenge, &mut self.exchange)
    }

    fn bit(&self, index: usize) -> Gf128 {
        Ring::bit(self.witness.bit(index))
    }

    fn require_zero(&mut self, _: Gf128) {}
}
