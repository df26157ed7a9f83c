//! Every constraint of a relation, folded into one value for the QuickSilver check.
//!
//! Its parts aren't inlined, because a browser's compiler takes megabytes for one large function.

use std::collections::HashMap;

use blindnotary_crypto::{Gf128, Prg, gf8};
use zeroize::Zeroizing;

use super::algebra::{Algebra, Octet, octet, sum, weigh, xor};
use super::cipher::{self, Cipher};
use super::circuit::{Circuit, state_code};
use super::commitments::Commitments;
use super::layout::Layout;
use super::shape::{Checker, Shape};
use super::transcript::Challenge;
use super::{Automaton, Plain, Relation, Version, rounds, scan};
use crate::parallel;

/// A run that is checked byte by byte is cut into pieces this long, to spread it over cores.
const PIECE_LEN: usize = 256;

/// The challenges that the constraints depend on.
pub struct Challenges {
    /// The one after the witness.
    pub first: Challenge,
    /// One for each message of the scan.
    pub scan: Vec<Challenge>,
    /// One for each message of the AES sumcheck.
    pub rounds: Vec<Gf128>,
}

/// A random combination of all the constraints, plus the mask that hides its coefficients.
///
/// As a polynomial in X, its constant term is zero if they all hold, and almost surely not otherwise.
pub fn combine<V: Algebra>(
    relation: &Relation,
    layout: &Layout,
    commitments: &Commitments<V>,
    challenges: &Challenges,
    seed: Gf128,
) -> V {
    let mut batch = Batch::new(commitments, Prg::stream(seed, 0), 0);
    let mut next_key = 0;
    let round_keys = relation.ciphers.iter().map(|&cipher| round_keys(cipher, &mut next_key, &mut batch));
    let round_keys = Zeroizing::new(round_keys.collect::<Vec<_>>());

    let start = match relation.version {
        Version::One => {
            let claim = rounds::output_claim(relation.blocks(), challenges.first.clone());
            let value = rounds::outputs(relation, layout, commitments, &claim);
            (claim, value)
        }
        Version::Two => {
            let mut checker = scan::Checker {
                commitments,
                next_message: layout.messages,
                challenges: challenges.scan.iter(),
                constraints: Vec::new(),
            };
            let start = scan::run(relation, layout, challenges.first.clone(), &mut checker);
            checker.constraints.into_iter().for_each(|constraint| batch.require_zero(constraint));
            start
        }
    };
    for constraint in
        rounds::constraints(relation, layout, commitments, &round_keys, start, &challenges.rounds)
    {
        batch.require_zero(constraint);
    }

    for index in layout.padding..8 * layout.messages {
        batch.require_zero(commitments.bit(index));
    }

    if let Some(plan) = &relation.reading {
        // The rules take the next weights in turn.
        let totals = Zeroizing::new(parallel::map(plan.rules().collect(), |(rule, before)| {
            let weights = Prg::stream(seed, 0).skip(batch.len + before.constraints);
            let mut batch =
                Batch::new(commitments, weights, layout.reading + plan.first_hint() + before.hints);
            rule.constrain(plan, &|index| commitments.bit(layout.reading + index), &mut batch);
            batch.total
        }));
        batch.total = batch.total ^ sum(totals.iter().copied());
    }

    let pieces = pieces(relation, layout);
    let mut steppers = HashMap::new();
    for piece in &pieces {
        if let Shape::Automaton(automaton) = piece.shape {
            steppers.entry(automaton).or_insert_with(|| Stepper::new(automaton));
        }
    }
    let shapes = parallel::map(pieces.into_iter().enumerate().collect(), |(index, piece)| {
        let mut batch = Batch::new(commitments, Prg::stream(seed, 1 + index as u64), piece.first_hint);
        let text = piece.bytes.iter().map(|plain| {
            let output = plain.output().map_or(octet(0), |at| commitments.octet(layout.byte_of(at)));
            xor(output, octet(plain.offset))
        });
        match piece.shape {
            Shape::Automaton(automaton) => steppers[automaton].constrain(text, &mut batch),
            shape => shape.constrain(text, &mut batch),
        }
        batch.total
    });

    let x = V::line(Gf128::ZERO, Gf128::ONE, commitments.x);
    let masks = commitments.elements(layout.masks).take(layout.degree - 1);
    batch.total ^ sum(shapes) ^ masks.fold(V::zero(), |mask, element| (mask ^ element) * x)
}

/// An automaton's circuits for committed bytes. Making them takes far longer than a step, so runs share them.
struct Stepper {
    bits: usize,
    step: Circuit,
    refused: Circuit,
}

impl Stepper {
    #[inline(never)]
    fn new(automaton: &Automaton) -> Self {
        let bits = automaton.state_bits();
        let refused = Circuit::table(bits, |state| Gf128(u128::from(!automaton.accepts(state))));
        Self { bits, step: Circuit::step(automaton), refused }
    }

    /// Each byte leads from the state before it to the state that is committed after it, and the last accepts.
    #[inline(never)]
    fn constrain<V: Algebra>(&self, text: impl Iterator<Item = Octet<V>>, batch: &mut Batch<V>) {
        let text = Zeroizing::new(Vec::from_iter(text));
        let mut states = Zeroizing::new(vec![V::zero(); (1 + text.len()) * self.bits]);
        states[self.bits..].fill_with(|| batch.hint());
        let state = |at: usize| &states[at * self.bits..][..self.bits];
        let steps = parallel::chunks(&text, self.step.gates.len(), |first, text| {
            let mut room = self.step.room();
            Zeroizing::new(Vec::from_iter((first..).zip(text).map(|(at, byte)| {
                let code = self.step.evaluate_in(&Zeroizing::new([state(at), byte].concat()), &mut room);
                code ^ state_code(state(at + 1).iter().copied())
            })))
        });
        steps.iter().flat_map(|steps| steps.iter()).for_each(|&step| batch.require_zero(step));
        batch.require_zero(self.refused.evaluate(state(text.len())));
    }
}

/// Expands the key committed at byte `at`, constraining the inverses committed after it, and moves past both.
#[inline(never)]
fn round_keys<V: Algebra>(cipher: Cipher, at: &mut usize, batch: &mut Batch<V>) -> Vec<Octet<V>> {
    let commitments = batch.commitments;
    let key = *at..*at + cipher.key_len();
    *at = key.end;
    cipher::expand_key(key.map(|at| commitments.octet(at)), |byte| {
        let inverse = commitments.octet(*at);
        *at += 1;
        // x²y = x and xy² = y say that y is the inverse of x, or that both are zero.
        for (x, y) in [(&byte, &inverse), (&inverse, &byte)] {
            batch.require_zero(
                (weigh(x, &gf8::BASIS_SQUARED) * weigh(y, &gf8::BASIS)) ^ weigh(x, &gf8::BASIS),
            );
        }
        inverse
    })
}

/// Hidden bytes whose constraints refer to no others.
struct Piece<'a> {
    shape: &'a Shape,
    bytes: &'a [Plain],
    first_hint: usize,
}

#[inline(never)]
fn pieces<'a>(relation: &'a Relation, layout: &Layout) -> Vec<Piece<'a>> {
    let mut pieces = Vec::new();
    let mut first_hint = 8 * layout.hints;
    for run in layout.direct_runs.iter().map(|&run| &relation.runs[run]) {
        let piece = |bytes| Piece { shape: &run.shape, bytes, first_hint };
        match run.shape {
            Shape::Without(_) => pieces.extend(run.bytes.chunks(PIECE_LEN).map(piece)),
            _ => pieces.push(piece(&run.bytes)),
        }
        first_hint += run.shape.hints(run.bytes.len());
    }
    pieces
}

/// Sums constraints, each with its own random weight.
struct Batch<'a, V: Algebra> {
    commitments: &'a Commitments<'a, V>,
    weights: Prg,
    next_hint: usize,
    len: usize,
    total: V,
}

impl<'a, V: Algebra> Batch<'a, V> {
    fn new(commitments: &'a Commitments<'a, V>, weights: Prg, next_hint: usize) -> Self {
        Self { commitments, weights, next_hint, len: 0, total: V::zero() }
    }

    fn hint(&mut self) -> V {
        self.next_hint += 1;
        self.commitments.bit(self.next_hint - 1)
    }
}

impl<V: Algebra> Checker for Batch<'_, V> {
    type Bit = V;

    fn commit(&mut self, value: V) -> V {
        let hint = self.hint();
        self.require_zero(hint ^ value);
        hint
    }

    #[inline(never)]
    fn require_zero(&mut self, value: V) {
        self.len += 1;
        self.total = self.total ^ (value * self.weights.block());
    }
}
