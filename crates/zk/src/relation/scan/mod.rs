//! The scan: up to three sumchecks that turn all that is claimed about output bytes into one linear claim,
//! which [`super::rounds`] then carries through AES. The bytes that it reads are never committed.
//!
//! 1. The state layer runs automata over rows of slots, from one committed state to the next.
//! 2. The class layer ties what that read, and alphabets, to the bits of the plaintext and of the states.
//! 3. The output layer ties those bits, stated and committed bytes and equalities to the outputs.
//!
//! A relation's [`reading`] comes before these, and leaves a claim for the class layer.
//!
//! [`run`] is the protocol. It is written once, and a [`Party`] either makes its messages or checks them.

mod checker;
mod columns;
mod interpolation;
mod plan;
mod prover;
mod sparse;
mod sumcheck;

use std::array::from_fn;

use blindnotary_crypto::Gf128;

pub use self::checker::Checker;
pub use self::interpolation::node;
pub use self::plan::{Layer, Pool, Pools};
pub use self::prover::Prover;
use super::algebra::{Algebra, sum, weigh};
use super::circuit::{Circuit, ROW_LEN, state_code};
use super::layout::Layout;
use super::reading::{self, Plan, SYMBOL_COLUMNS, SymbolClaim};
use super::rounds::{Claim, PLACE_VARIABLES, equality_table, scaled_equality_table};
use super::transcript::Challenge;
use super::{Plain, Relation};

/// Part of a layer's sum: over the rows of a table, the row's weight times `circuit` of the row.
pub struct Term<'a> {
    source: Source<'a>,
    weights: Vec<Gf128>,
    circuit: Circuit,
}

/// A table that only the prover knows.
#[derive(Clone, Copy)]
enum Source<'a> {
    /// For each row of a pool, flags for the state before it and for its slots' classes. The number is where
    /// the pool's hints start.
    Rows(&'a Pool, usize),
    /// For each row of a pool, the bits of the state before it.
    States(&'a Pool, usize),
    /// For each slot of a pool, the bits of its byte.
    Slots(&'a Pool),
    /// For each position of the reading's text, its symbol's hidden bits.
    Symbols,
    /// For each place of each block, the sum of its output byte's bits with these weights.
    Outputs(&'a [Gf128; 8]),
}

impl Source<'_> {
    fn columns(self) -> usize {
        match self {
            Self::Rows(pool, _) => pool.row_columns(),
            Self::States(pool, _) => pool.automaton.state_bits(),
            Self::Slots(_) => 8,
            Self::Symbols => SYMBOL_COLUMNS,
            Self::Outputs(_) => 1,
        }
    }
}

/// What a sumcheck leaves to be proved: each term's columns have these multilinear extensions at `point`.
pub struct Reduced<V> {
    point: Vec<Gf128>,
    values: Vec<Vec<V>>,
    /// The challenge that follows the closing message.
    challenge: Challenge,
}

/// One side of the scan.
pub trait Party {
    /// A committed value, as this side sees it.
    type Value: Algebra;

    /// Runs the sumcheck of the claim that the terms add up to `claim`.
    fn sumcheck(&mut self, layer: Layer, terms: Vec<Term>, claim: Self::Value) -> Reduced<Self::Value>;

    /// Runs the table scan of a reading whose committed bits start at `first_bit`.
    fn read(
        &mut self,
        plan: &Plan,
        first_bit: usize,
        challenge: Challenge,
    ) -> (SymbolClaim<Self::Value>, Challenge);

    /// A bit of the witness.
    fn bit(&self, index: usize) -> Self::Value;

    fn require_zero(&mut self, value: Self::Value);
}

/// Returns a claim about the outputs and its value. `challenge` is the one that follows the witness.
pub fn run<P: Party>(
    relation: &Relation,
    layout: &Layout,
    challenge: Challenge,
    party: &mut P,
) -> (Claim, P::Value) {
    let (symbols, challenge) = match &relation.reading {
        Some(plan) => {
            let (symbols, challenge) = party.read(plan, layout.reading, challenge);
            (Some(symbols), challenge)
        }
        None => (None, challenge),
    };
    let mut reduced = Reduced { point: Vec::new(), values: Vec::new(), challenge };
    if let Some(layer) = layout.plan.state_layer() {
        reduced = states(layout, layer, reduced.challenge, party);
    }
    if let Some(layer) = layout.plan.class_layer() {
        reduced = classes(relation, layout, layer, reduced, symbols, party);
    }
    outputs(relation, layout, reduced, party)
}

/// Claims that each row leads from the state before it to the state before the next, and the last to 0.
fn states<P: Party>(
    layout: &Layout,
    layer: Layer,
    mut challenge: Challenge,
    party: &mut P,
) -> Reduced<P::Value> {
    let mut terms = Vec::new();
    let mut claim = sum([]);
    for (pool, first_hint) in layout.pools_with_hints() {
        let weights = challenge.elements(pool.rows());
        let code = state_code(weighed_states(party, pool, first_hint, &weights));
        // `state_code` adds 1, where each row, the last included, should add its weight.
        let ones = sum(weights.iter().copied()) ^ Gf128::ONE;
        claim = sum([claim, code, P::Value::constant(ones)]);
        terms.push(Term {
            source: Source::Rows(pool, first_hint),
            weights,
            circuit: Circuit::row(&pool.automaton),
        });
    }
    party.sumcheck(layer, terms, claim)
}

/// For each bit of a state, its sum over the committed states: `weights[i]` is for the one after row `i`.
fn weighed_states<P: Party>(party: &P, pool: &Pool, first_hint: usize, weights: &[Gf128]) -> Vec<P::Value> {
    let bits = pool.automaton.state_bits();
    let rows = weights[..pool.rows() - 1].iter().enumerate();
    let column = |bit: usize| {
        rows.clone().map(move |(row, &weight)| party.bit(first_hint + bits * row + bit) * weight)
    };
    (0..bits).map(|bit| sum(column(bit))).collect()
}

/// Claims that the flags are those of the slots' bytes and of the committed states, that no byte leaves its
/// alphabet, and what the reading left about its symbols.
fn classes<P: Party>(
    relation: &Relation,
    layout: &Layout,
    layer: Layer,
    Reduced { point, values, mut challenge }: Reduced<P::Value>,
    symbols: Option<SymbolClaim<P::Value>>,
    party: &mut P,
) -> Reduced<P::Value> {
    let mut terms = Vec::new();
    let mut claim = sum([]);
    let mut add = |pool, mut weights: Vec<Gf128>, of_class: &dyn Fn(usize) -> Gf128| {
        let empty = weights.iter_mut().zip(Pool::slots(pool, relation)).filter(|(_, slot)| slot.is_none());
        empty.for_each(|(weight, _)| *weight = Gf128::ZERO);
        let circuit = Circuit::table(8, |byte| of_class(pool.automaton.class_of(byte as u8)));
        terms.push(Term { source: Source::Slots(pool), weights, circuit });
    };
    for (pool, values) in layout.plan.stateful.iter().zip(&values) {
        let of_place = challenge.elements(ROW_LEN);
        let of_class = challenge.elements(pool.automaton.classes());
        let flags = values[pool.automaton.states()..].chunks(of_class.len());
        claim = claim ^ sum(flags.zip(&of_place).map(|(flags, &weight)| weigh(flags, &of_class) * weight));
        let rows = equality_table(&point, pool.rows());
        let weights = rows.iter().flat_map(|&row| of_place.iter().map(move |&place| row * place));
        add(pool, weights.collect(), &|class| of_class[class]);
    }
    for pool in &layout.plan.alphabets {
        let refused = |class: usize| Gf128(u128::from(pool.automaton.next(0, class).is_none()));
        add(pool, challenge.elements(ROW_LEN * pool.rows()), &refused);
    }
    // Every other term has fresh weights, so this one needs none.
    if let Some(SymbolClaim { weights, point, value }) = symbols {
        claim = claim ^ value;
        terms.push(Term { source: Source::Symbols, weights, circuit: Circuit::equality(&point) });
    }
    let first_states = terms.len();
    for ((pool, first_hint), values) in layout.pools_with_hints().zip(&values) {
        let of_state = challenge.elements(pool.automaton.states());
        claim = claim ^ weigh(values, &of_state);
        let entry = |state: usize| of_state.get(state).copied().unwrap_or(Gf128::ZERO);
        terms.push(Term {
            source: Source::States(pool, first_hint),
            weights: equality_table(&point, pool.rows()),
            circuit: Circuit::table(pool.automaton.state_bits(), entry),
        });
    }

    let reduced = party.sumcheck(layer, terms, claim);
    for ((pool, first_hint), values) in layout.pools_with_hints().zip(&reduced.values[first_states..]) {
        let weights = equality_table(&reduced.point, pool.rows());
        let committed = weighed_states(party, pool, first_hint, &weights[1..]);
        committed
            .into_iter()
            .zip(values)
            .for_each(|(committed, &claimed)| party.require_zero(committed ^ claimed));
    }
    if let Some(plan) = &relation.reading {
        let picked = reading::picked(plan, &|index| party.bit(layout.reading + index), &reduced.point);
        party.require_zero(picked ^ reduced.values[first_states - 1][SYMBOL_COLUMNS - 1]);
    }
    reduced
}

/// A weighted sum of plaintext bytes, as weights on output bytes and on public values.
struct Gathered {
    outputs: Vec<Gf128>,
    constants: [Gf128; 256],
}

impl Gathered {
    fn add(&mut self, plain: Plain, weight: Gf128) {
        if let Some(at) = plain.output() {
            self.outputs[at] ^= weight;
        }
        self.constants[usize::from(plain.offset)] ^= weight;
    }
}

/// Claims everything that is linear in the output bytes, each read as its bits with random weights.
fn outputs<P: Party>(
    relation: &Relation,
    layout: &Layout,
    Reduced { point, values, mut challenge }: Reduced<P::Value>,
    party: &mut P,
) -> (Claim, P::Value) {
    let of_bit: [Gf128; 8] = from_fn(|_| challenge.element());
    let mut gathered =
        Gathered { outputs: vec![Gf128::ZERO; 16 * relation.blocks()], constants: [Gf128::ZERO; 256] };
    let mut claim = sum([]);
    let mut values = values.iter();
    let mut add_text = |slots: &mut dyn Iterator<Item = Option<Plain>>, len: usize| {
        let of_text = challenge.element();
        claim = claim ^ (weigh(values.next().expect("the class layer had a term for it"), &of_bit) * of_text);
        for (slot, weight) in slots.zip(scaled_equality_table(of_text, &point, len)) {
            gathered.add(slot.unwrap_or(Plain::known(0)), weight);
        }
    };
    for pool in layout.plan.pools() {
        add_text(&mut pool.slots(relation), ROW_LEN * pool.rows());
    }
    if let Some(plan) = &relation.reading {
        add_text(&mut plan.text(), plan.len());
    }

    let weights = challenge.elements(layout.committed.len());
    for (&at, &weight) in layout.committed.iter().zip(&weights) {
        gathered.add(Plain { at, offset: 0 }, weight);
    }
    for (bit, &of_bit) in of_bit.iter().enumerate() {
        let bits = (layout.bytes..).map(|at| party.bit(8 * at + bit));
        claim = claim ^ (sum(weights.iter().zip(bits).map(|(&weight, bit)| bit * weight)) * of_bit);
    }

    // These should all be zero: a stated byte plus its output, and two bytes that are equal.
    for (chunk, blocks) in relation.blocks.chunks(64).enumerate() {
        let stated: Vec<Plain> =
            (64 * chunk..).zip(blocks).flat_map(|(index, block)| block.stated_bytes(index)).collect();
        let weights = challenge.elements(stated.len());
        stated.into_iter().zip(weights).for_each(|(plain, weight)| gathered.add(plain, weight));
    }
    for (pair, weight) in relation.equal.iter().zip(challenge.elements(relation.equal.len())) {
        pair.iter().for_each(|&plain| gathered.add(plain, weight));
    }

    let with_bit =
        |bit: usize| sum((0..256).filter(|byte| byte >> bit & 1 == 1).map(|byte| gathered.constants[byte]));
    claim = claim ^ P::Value::constant(weigh(&from_fn::<_, 8, _>(with_bit), &of_bit));
    let term =
        Term { source: Source::Outputs(&of_bit), weights: gathered.outputs, circuit: Circuit::identity() };
    let reduced = party.sumcheck(Pools::output_layer(relation), vec![term], claim);
    let (place, block) = reduced.point.split_at(PLACE_VARIABLES);
    (Claim::about_bits(block.to_vec(), place, of_bit), reduced.values[0][0])
}
