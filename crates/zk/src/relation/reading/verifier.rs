//! The table scan's verifier, run on committed messages.

use blindnotary_crypto::Gf128;

use super::copying::Copying;
use super::machine::SYMBOL_BITS;
use super::symbols::{Place, SymbolClaim, equality};
use super::{Plan, distinct};
use crate::relation::algebra::{Algebra, shared_sum, sum, weigh};
use crate::relation::circuit::{code_of, state_code};
use crate::relation::rounds::{equality_table, extension};
use crate::relation::scan::{Checker, Party};
use crate::relation::transcript::Challenge;

/// The table that the scan starts from: each state's code.
pub fn state_codes(plan: &Plan) -> Vec<Gf128> {
    (0..plan.machine.graph.states()).map(|state| code_of(Some(state))).collect()
}

/// Requires that each stretch leads to the next one's state, and that the slots hold what is labelled, given
/// a claim about the symbols. `bit` gives the plan's committed bits. Returns the last challenge too.
pub fn verify<V: Algebra>(
    plan: &Plan,
    bit: &(impl Fn(usize) -> V + Sync),
    mut challenge: Challenge,
    checker: &mut Checker<V>,
) -> (SymbolClaim<V>, Challenge) {
    let mut point = challenge.elements(plan.stretch_bits());
    let copying = Copying::draw(plan, &mut challenge);
    let products = distinct::products(plan, bit, &mut challenge);

    let shares = checker.message(plan.stretch_len);
    checker.require_zero(sum(shares.iter().copied()) ^ copying.of_slots(plan, bit));
    for (product, inverse) in products.iter().zip(checker.message(products.len())) {
        checker.require_zero((*product * inverse).not());
    }
    challenge = checker.challenge();

    // The claim is the sum, with weights eq(point, ·), of `table`'s entries for the stretches' states: at
    // first for the states after them, and then for those before each place in turn.
    let mut table = state_codes(plan);
    let weighed = |point: &[Gf128]| {
        Vec::from_iter(plan.pages_and_stretches().zip(equality_table(point, plan.stretches())))
    };
    let mut claim = shared_sum(&weighed(&point), plan.state_bits() + 1, |&((page, at), weight)| {
        state_code(plan.state(page, at + 1, bit)) * weight
    });

    let mut places = Vec::new();
    let mut symbols = Vec::new();
    for place in (0..plan.stretch_len).rev() {
        let mix = challenge.element();
        claim = claim ^ (shares[place] * mix);
        let (symbol_point, _) = checker.rounds(SYMBOL_BITS, 2, &mut claim);
        let (stretch_point, _) = checker.rounds(plan.stretch_bits(), 3, &mut claim);
        let [symbol, target, label] = checker.message(3)[..] else { unreachable!("three were asked for") };
        let of_target = equality(Gf128::ONE, &point, stretch_point.iter().copied());
        let of_label = stretch_point.iter().fold(copying.at_place(plan, place, mix), |of, &at| of.bind(at));
        checker.require_zero(claim ^ (symbol * ((target * of_target) ^ (label * of_label.first()))));

        challenge = checker.challenge();
        let mix = challenge.element();
        claim = target ^ (label * mix);
        table = plan.machine.stepper.step_back(&table, &copying.of_field, &symbol_point).mixed(mix);
        point.clone_from(&stretch_point);
        places.push(Place { symbol_point, stretch_point });
        symbols.push(symbol);
    }
    places.reverse();
    symbols.reverse();
    let mixes = challenge.elements(plan.stretch_len);

    let (state_point, _) = checker.rounds(plan.state_bits(), 2, &mut claim);
    let starts = shared_sum(&weighed(&point), 8 * plan.state_bits() + 1, |&((page, at), weight)| {
        equality(weight, &state_point, plan.state(page, at, bit))
    });
    checker.require_zero(claim ^ (starts * extension(&table, &state_point)));

    let mut claim = weigh(&symbols, &mixes);
    let (point, last) = checker.rounds(SYMBOL_BITS, 2, &mut claim);
    (SymbolClaim::new(plan, &places, &mixes, point, claim), last.expect("a symbol has bits"))
}
