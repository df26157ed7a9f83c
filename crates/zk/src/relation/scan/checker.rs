//! The scan's verifier, run on committed messages.

use blindnotary_crypto::Gf128;

use super::{Layer, Party, Reduced, Term, interpolation};
use crate::relation::algebra::{Algebra, sum, weigh};
use crate::relation::commitments::Commitments;
use crate::relation::reading::{self, Plan, SymbolClaim};
use crate::relation::rounds::extension;
use crate::relation::transcript::Challenge;

pub struct Checker<'a, V: Algebra> {
    pub commitments: &'a Commitments<'a, V>,
    /// The byte at which the next message is committed.
    pub next_message: usize,
    /// One for each message.
    pub challenges: std::slice::Iter<'a, Challenge>,
    /// Values that are all zero if the messages are an accepting scan.
    pub constraints: Vec<V>,
}

impl<V: Algebra> Checker<'_, V> {
    pub fn message(&mut self, len: usize) -> Vec<V> {
        let message = self.commitments.elements(self.next_message).take(len).collect();
        self.next_message += 16 * len;
        message
    }

    pub fn challenge(&mut self) -> Challenge {
        self.challenges.next().expect("the transcript was read by the same layout").clone()
    }

    /// Takes a sumcheck's rounds, and leaves in `claim` what the last one gives. Returns their point, and the
    /// rest of the last one's challenge.
    pub fn rounds(
        &mut self,
        variables: usize,
        degree: usize,
        claim: &mut V,
    ) -> (Vec<Gf128>, Option<Challenge>) {
        let mut point = Vec::new();
        let mut last = None;
        for _ in 0..variables {
            // The round's polynomial g has g(0) + g(1) = claim, which implies g(1).
            let mut values = self.message(degree);
            values.insert(1, *claim ^ values[0]);
            let challenge = last.insert(self.challenge()).element();
            *claim = weigh(&values, &interpolation::weights(degree, challenge));
            point.push(challenge);
        }
        (point, last)
    }
}

impl<V: Algebra> Party for Checker<'_, V> {
    type Value = V;

    fn sumcheck(&mut self, layer: Layer, terms: Vec<Term>, mut claim: V) -> Reduced<V> {
        let (point, _) = self.rounds(layer.variables, layer.degree, &mut claim);
        let values: Vec<Vec<V>> = terms.iter().map(|term| self.message(term.source.columns())).collect();
        let closing = terms
            .iter()
            .zip(&values)
            .map(|(term, values)| term.circuit.evaluate(values) * extension(&term.weights, &point));
        self.constraints.push(claim ^ sum(closing));
        Reduced { point, values, challenge: self.challenge() }
    }

    fn read(&mut self, plan: &Plan, first_bit: usize, challenge: Challenge) -> (SymbolClaim<V>, Challenge) {
        let commitments = self.commitments;
        reading::verify(plan, &|index| commitments.bit(first_bit + index), challenge, self)
    }

    fn bit(&self, index: usize) -> V {
        self.commitments.bit(index)
    }

    fn require_zero(&mut self, value: V) {
        self.constraints.push(value);
    }
}
