//! A garbled circuit's gates in the linear test. The borrower commits none of its colours: a label is a MAC of its
//! colour under the circuit's offset, so the label chooses in the transfer. The notary's check has no part here.

use std::mem::take;

use blindnotary_crypto::{Gf128, Lanes, Secret, Vectorized, prefetch_far, vectorized, wipe};

use crate::check::Tested;
use crate::circuit::{Blocks, Circuit, LANES, Source};
use crate::passes::{Pass, fold_keys};
use crate::quicksilver::{Prover, Verifier};
use crate::role::notary_only;
use crate::transfer::Transfer;
use crate::weights::{Packed, Sealer, WIDTH, add_packed, hashed};
use crate::wires::{View, Wires, lowest_bits};

/// What a party keeps of the labels of a circuit's gates.
#[derive(Default)]
pub(super) struct Colours {
    /// This party's share of each result: the low bit of its label, which for the notary is the label for 0.
    pub bits: Secret<u8>,
    /// The sum of those labels' hashes.
    pub sum: u64,
    /// For the notary: room for the inputs' weights, and then the sum of each result's two pads, packed like the
    /// weight that it will hide.
    pub pads: Secret<Packed>,
}

/// Makes [`Colours`] from a circuit's labels.
pub(super) struct Colouring {
    colours: Colours,
    side: Side,
}

enum Side {
    Garbler(Sealer),
    Evaluator(Transfer),
}

impl Colouring {
    /// Only the notary has an `offset`.
    pub fn new(circuit: &Circuit, offset: Option<Gf128>, transfer: Transfer) -> Self {
        let [inputs, results] = [circuit.input_bits() / 8, circuit.results() / 8];
        let mut colours = Colours { bits: Vec::with_capacity(results).into(), ..Colours::default() };
        let Some(offset) = offset else { return Self { colours, side: Side::Evaluator(transfer) } };
        colours.pads.reserve_exact(inputs + results);
        colours.pads.resize(inputs, [0; WIDTH]);
        Self { colours, side: Side::Garbler(Sealer::new(transfer, offset)) }
    }

    /// Takes the labels of the next batch of gates.
    pub fn extend(&mut self, labels: &[Blocks]) {
        let Colours { bits, sum, pads } = &mut self.colours;
        labels.iter().for_each(|labels| bits.extend(lowest_bits(labels).to_le_bytes()));
        match &mut self.side {
            Side::Garbler(sealer) => {
                sealer.seal(labels.as_flattened(), None, pads);
                *sum = sealer.sum;
            }
            Side::Evaluator(transfer) => *sum ^= hashed(transfer, labels.as_flattened()),
        }
    }

    pub fn finish(self) -> Colours {
        self.colours
    }
}

/// A circuit that has been evaluated.
pub(super) struct Gates {
    pub circuit: &'static Circuit,
    pub inputs: Wires,
    pub colours: Colours,
    /// For each result, the notary's MAC of its share, or the borrower's key of the value.
    pub tags: Secret<Gf128>,
}

impl Tested for Gates {
    fn choices(&self) -> Vec<View<'_>> {
        vec![self.inputs.view()]
    }

    fn colours(&self) -> Option<&Colours> {
        Some(&self.colours)
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        wipe(&mut fold_keys(self.circuit, [&self.inputs.keys, &self.tags], verifier));
    }

    fn weigh(&mut self, prover: &mut Prover, sealer: &mut Sealer) -> Vec<Packed> {
        notary_only();
        let mut weights = Secret::new(Vec::with_capacity(self.circuit.results() / LANES));
        let mut fold = |[a, b, c]: [&mut [Blocks]; 3]| prover.weigh_bundle([a, b, c], &mut weights);
        wipe(
            &mut Pass::new(self.circuit, &self.inputs.macs, Gf128::ZERO, Some(&mut fold)).finish(&self.tags),
        );

        // The pads become the parcel where they lie.
        let mut parcel = take(&mut *self.colours.pads);
        let (for_inputs, for_results) = parcel.split_at_mut(self.inputs.len());
        let mut on_inputs = Secret::new(vec![[0; LANES]; self.inputs.len() * 8 / LANES]);
        let for_results = for_results.as_chunks_mut().0;
        prover.add_terms(vectorized(PullBack {
            circuit: self.circuit,
            weights: &weights,
            on_inputs: &mut on_inputs,
            for_results,
        }));
        let mut sealed = Vec::with_capacity(for_inputs.len());
        sealer.seal(&self.inputs.keys, Some(on_inputs.as_flattened()), &mut sealed);
        for_inputs.copy_from_slice(&sealed);
        parcel
    }
}

/// From the constraints' weights, sets those of the inputs and adds those of the results. Gives the constants' terms
/// in A1.
struct PullBack<'a> {
    circuit: &'a Circuit,
    weights: &'a [Blocks],
    on_inputs: &'a mut [[u64; LANES]],
    for_results: &'a mut [[Packed; LANES / 8]],
}

impl Vectorized for PullBack<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        let Self { circuit, weights, on_inputs, for_results } = self;
        let mut terms = 0;
        circuit.pull_back::<L>(
            weights,
            #[inline(always)]
            |source, weights| match source {
                Source::Input(index) => on_inputs[index] = bytemuck::cast(*weights),
                Source::Constant(value) => {
                    let weights: &[u64; LANES] = bytemuck::cast_ref(weights);
                    for (lane, weight) in weights.iter().enumerate() {
                        terms ^= weight & u64::from(value >> lane & 1).wrapping_neg();
                    }
                }
                Source::Result(number) => {
                    prefetch_far(&for_results[number.saturating_sub(8)]);
                    add_packed::<L>(weights.as_chunks().0, &mut for_results[number]);
                }
            },
        );
        terms
    }
}
