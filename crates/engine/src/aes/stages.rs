//! The linear test of AES, a round at a time.
//!
//! A round's inputs appear in its own constraints and in those of the round before, so their weights are
//! complete once it has been challenged. Round keys and outputs wait for the last stage.

use std::sync::Arc;

use blindnotary_crypto::{Gf128, gf8, prefetch, vectorized, widened};

use super::constraints::{Lifted, Lifting, PLAIN, SharedBlocks, chunks, fold_keys, lift_tags, tags};
use super::lift::{CHUNK, WeighBits, Weights};
use super::wiring::{Byte, Round, Sbox, Use, Wiring};
use crate::check::{Rest, Tested};
use crate::packing::widen;
use crate::quicksilver::{Prover, Verifier};
use crate::role::notary_only;
use crate::weights::{Packed, Sealer};
use crate::wires::{View, viewed_len};
use crate::{Secret, Wires};

const NONE: Weights = Weights([0; 8]);

#[derive(Default)]
pub(super) struct Stages {
    /// The rounds that have been tested.
    done: usize,
    totals: Totals,
}

/// The notary's weights so far.
#[derive(Default)]
struct Totals {
    /// Of this round's inputs.
    inputs: Secret<Weights>,
    /// Of the next round's, or of the outputs. They come in order.
    next: Secret<Weights>,
    round_keys: Secret<Weights>,
}

impl Stages {
    /// The next round, whose wires must all exist.
    pub fn next<'a>(&'a mut self, blocks: &'a SharedBlocks) -> Stage<'a> {
        self.stage(&blocks.wiring, blocks.wires())
    }

    /// The last round, which must be all that is left.
    pub fn rest(self, wiring: Arc<Wiring>) -> impl Rest {
        assert_eq!(self.done + 1, wiring.rounds.len(), "every constraint is in a stage");
        LastStage(self, wiring)
    }

    fn stage<'a>(&'a mut self, wiring: &'a Wiring, wires: [&'a Wires; 3]) -> Stage<'a> {
        let round = &wiring.rounds[self.done];
        self.done += 1;
        let mut choices = vec![wires[0].view_of(round.sboxes.clone())];
        if self.done == wiring.rounds.len() {
            choices.extend([wires[1].view(), wires[2].view()]);
        }
        Stage { wiring, round, wires, choices, totals: &mut self.totals }
    }
}

pub(super) struct Stage<'a> {
    wiring: &'a Wiring,
    round: &'a Round,
    wires: [&'a Wires; 3],
    /// The bytes whose weights this stage completes.
    choices: Vec<View<'a>>,
    totals: &'a mut Totals,
}

impl<'a> Stage<'a> {
    fn uses(&self) -> &'a [Use] {
        &self.wiring.uses[self.round.key_uses.start..self.round.state_uses.end]
    }
}

impl Tested for Stage<'_> {
    fn choices(&self) -> Vec<View<'_>> {
        self.choices.clone()
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        fold_keys(self.wiring, self.uses(), self.wires, verifier);
    }

    fn weigh(&mut self, prover: &mut Prover, sealer: &mut Sealer) -> Vec<Packed> {
        notary_only();
        let (wiring, first) = (self.wiring, self.round.sboxes.start);
        self.totals.start(wiring, self.round);
        let macs = tags(self.wires, |wires| &wires.macs);
        let lifting = Lifting::new(&PLAIN, Gf128::ZERO);
        let mut lifted = Lifted::new();
        let mut on_bits = Secret::new(vec![[[NONE; 4 * CHUNK]; 2]]);
        let on_bits = &mut on_bits[0];
        for uses in chunks(self.uses()) {
            let sources = lift_tags(wiring, uses, &macs, &lifting, &mut lifted);
            let on_factors = prover.weigh(lifted.constraints());
            vectorized(WeighBits { sources: &sources, bases: &lifting.bases, on_factors, on_bits });
            prover.add_terms(widened(
                #[inline(always)]
                || self.totals.add(wiring, first, uses, on_bits),
            ));
        }

        let Totals { inputs, next, round_keys } = &*self.totals;
        let mut packed = Vec::with_capacity(viewed_len(&self.choices));
        for (wires, weights) in self.choices.iter().zip([inputs, round_keys, next]) {
            sealer.seal(wires.keys, Some(bytemuck::cast_slice(weights)), &mut packed);
        }
        packed
    }
}

impl Totals {
    fn start(&mut self, wiring: &Wiring, round: &Round) {
        if self.round_keys.is_empty() {
            self.round_keys.resize(wiring.sizes()[1], NONE);
            // They never move, which would leave a copy behind.
            let most = wiring.rounds.iter().map(|round| round.sboxes.len()).max().unwrap_or_default();
            self.inputs.reserve_exact(most);
            self.next.reserve_exact(most);
        }
        std::mem::swap(&mut self.inputs, &mut self.next);
        // No constraint has the announced inputs of the first round and of the key schedule.
        self.inputs.resize(round.sboxes.len(), NONE);
        self.next.clear();
    }

    /// Adds the weights of a chunk's inputs, and of the sums of bytes that imply its outputs. The round's S-boxes
    /// start at `first`. Returns the constants' terms in A1.
    #[inline(always)]
    fn add(
        &mut self,
        wiring: &Wiring,
        first: usize,
        uses: &[Use],
        [on_x, on_y]: &[[Weights; 4 * CHUNK]; 2],
    ) -> u64 {
        let mut terms = 0;
        let mut place = 0;
        for used in uses {
            match *used {
                Use::Column { sources, key, .. } => {
                    for (row, source) in (0..4).zip(sources) {
                        terms ^= self.add_input(wiring.sbox(source), first, &on_x[place]);
                        add(&mut self.round_keys[key as usize + row], &on_y[place]);
                        self.push(&on_y[place]);
                        place += 1;
                    }
                }
                Use::Single { input, key, constant, result, .. } => {
                    terms ^= self.add_input(Sbox(input, 0), first, &on_x[place]);
                    add(&mut self.round_keys[key as usize], &on_y[place]);
                    if let Byte::RoundKey(byte) = result {
                        add(&mut self.round_keys[byte as usize], &on_y[place]);
                        terms ^= chosen(&on_y[place], constant);
                    } else {
                        self.push(&on_y[place]);
                    }
                    place += 1;
                }
            }
        }
        // Every output has the affine map's constant. MixColumns keeps a column of equal bytes as it is.
        let mut on_outputs = NONE;
        for weights in &on_y[..place] {
            add(&mut on_outputs, weights);
        }
        terms ^ chosen(&on_outputs, gf8::affine(0))
    }

    /// Returns the term of the S-box's constant.
    #[inline(always)]
    fn add_input(&mut self, Sbox(input, constant): Sbox, first: usize, weights: &Weights) -> u64 {
        match input {
            Byte::Input(sbox) => {
                self.inputs.get(sbox as usize - first + 8 * CHUNK).map(prefetch);
                add(&mut self.inputs[sbox as usize - first], weights);
                0
            }
            Byte::RoundKey(byte) => {
                add(&mut self.round_keys[byte as usize], weights);
                chosen(weights, constant)
            }
            Byte::Output(_) => unreachable!("no S-box takes an output"),
        }
    }

    #[inline(always)]
    fn push(&mut self, weights: &Weights) {
        self.next.spare_capacity_mut().get(8 * CHUNK).map(prefetch);
        self.next.push(*weights);
    }
}

#[inline(always)]
fn add(total: &mut Weights, weights: &Weights) {
    let mut sum = total.0;
    for (sum, weight) in sum.iter_mut().zip(weights.0) {
        *sum ^= weight;
    }
    total.0 = sum;
}

/// The sum of the weights of the bits that are set.
#[inline(always)]
fn chosen(weights: &Weights, byte: u8) -> u64 {
    let masks = widen(byte).to_le_bytes();
    (0..8).fold(0, |sum, bit| sum ^ weights.0[bit] & masks[bit] as i8 as u64)
}

struct LastStage(Stages, Arc<Wiring>);

impl Rest for LastStage {
    fn tested<'a>(&'a mut self, variables: &[&'a Wires]) -> Box<dyn Tested + 'a> {
        let Self(stages, wiring) = self;
        Box::new(stages.stage(wiring, [variables[0], variables[1], variables[2]]))
    }
}
