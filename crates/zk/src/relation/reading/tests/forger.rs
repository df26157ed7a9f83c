//! Makes proofs from doctored witnesses, and says which constraints they break.

use blindnotary_crypto::Gf128;
use zeroize::Zeroizing;

use super::*;
use crate::relation::algebra::Bit;
use crate::relation::commitments::Commitments;
use crate::relation::head_start::Salted;
use crate::relation::layout::SEGMENT_BLOCKS;
use crate::relation::reading::distinct;
use crate::relation::reading::rules::Rule;
use crate::relation::statement::digest;
use crate::relation::transcript::Challenge;
use crate::relation::witness::Witness;
use crate::relation::{prover, scan, shape};

/// A constraint of a relation that has only a reading and scanned runs, other than those of AES.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    Rule(Rule),
    Copying,
    Distinct,
    Place(usize),
    Starts,
    Pools,
    Classes,
    Picks,
    Outputs,
}

/// Changes a message, given its number and the challenge that follows the witness.
pub type Tamper<'a> = &'a dyn Fn(usize, &Challenge, &mut [Gf128]);

/// Commits to the first witness's bytes. From each witness's message number on, sends what an honest prover
/// would with that witness. Returns the broken constraints, and whether the verifier accepts.
pub fn forge(case: &mut Case, witnesses: &[(usize, &Witness)], tamper: Tamper) -> (Vec<Broken>, bool) {
    let layout = case.layout();
    let relation = &case.relation;
    let committed = &witnesses[0].1.bytes;
    let mut bits = committed.to_vec();
    let mut transcript = None;
    let forest = Salted::grow(layout.forest, &mut case.prg);
    let statement = digest(relation, &CONTEXT);
    let made = prover::prove_with(relation, &layout, committed, &statement, forest, |first, exchange| {
        let mut drawn: Vec<Challenge> = Vec::new();
        let runs = witnesses.iter().enumerate().map(|(index, &(_, witness))| {
            let until = witnesses.get(index + 1).map_or(usize::MAX, |next| next.0);
            let mut numbers = 0..;
            prover::sumchecks(relation, &layout, witness, first.clone(), |message| {
                let number = numbers.next().unwrap();
                if number == drawn.len() && number < until {
                    let mut message = message.to_vec();
                    tamper(number, &first, &mut message);
                    bits.extend_from_slice(bytemuck::cast_slice(&message));
                    drawn.push(exchange(&message));
                }
                drawn.get(number).unwrap_or(&first).clone()
            })
        });
        let challenges = runs.reduce(|_, later| later).unwrap();
        transcript = Some((first, drawn));
        challenges
    });
    let (first, drawn) = transcript.unwrap();

    // With no tags, a commitment is its value.
    let tags = vec![Zeroizing::new(vec![Gf128::ZERO; 128 * SEGMENT_BLOCKS]); layout.segments().len()];
    let commitments = Commitments::<Gf128> { bits: &bits, tags: &tags, x: Gf128::ZERO };
    let mut checker = scan::Checker {
        commitments: &commitments,
        next_message: layout.messages,
        challenges: drawn.iter(),
        constraints: Vec::new(),
    };
    scan::run(relation, &layout, first, &mut checker);
    let plan = plan(case);
    let mut names = vec![Broken::Copying];
    names.extend(vec![Broken::Distinct; distinct::groups(plan)]);
    names.extend((0..plan.stretch_len).rev().map(Broken::Place));
    names.push(Broken::Starts);
    names.extend(layout.plan.state_layer().map(|_| Broken::Pools));
    names.push(Broken::Classes);
    names.extend(
        layout.plan.stateful.iter().flat_map(|pool| vec![Broken::Pools; pool.automaton.state_bits()]),
    );
    names.extend([Broken::Picks, Broken::Outputs]);
    assert_eq!(names.len(), checker.constraints.len());
    let failed = names.into_iter().zip(checker.constraints).filter(|&(_, value)| value != Gf128::ZERO);

    let bit = |index: usize| Bit(witnesses[0].1.bit(layout.reading + index));
    let mut hints = Hints { next: plan.first_hint(), bit: &bit, broken: false };
    let rules = Rule::all(plan).filter(|rule| {
        rule.constrain(plan, &bit, &mut hints);
        std::mem::take(&mut hints.broken)
    });
    let broken = rules.map(Broken::Rule).chain(failed.map(|(name, _)| name)).collect();
    (broken, case.relation.verify(&CONTEXT, &made.proof) != REFUSED)
}

/// Runs rules on the committed hints.
struct Hints<'a> {
    next: usize,
    bit: &'a dyn Fn(usize) -> Bit,
    broken: bool,
}

impl shape::Checker for Hints<'_> {
    type Bit = Bit;

    fn commit(&mut self, value: Bit) -> Bit {
        let hint = (self.bit)(self.next);
        self.next += 1;
        self.require_zero(hint ^ value);
        hint
    }

    fn require_zero(&mut self, value: Bit) {
        self.broken |= value.0;
    }
}

/// Replaces what `witness` commits for the reading.
pub fn commit(case: &Case, witness: &mut Witness, bits: &[Bit]) {
    for (index, bit) in (case.layout().reading..).zip(bits) {
        witness.bytes[index / 8] ^= u8::from(witness.bit(index) != bit.0) << (index % 8);
    }
}
