//! A garbled circuit's gates in the linear test. The borrower commits none of its colours: a label is a MAC of its
//! colour under the circuit's offset, so the label chooses in the transfer. The notary's check has no part here.

use std::mem::take;

use blindnotary_crypto::{Gf128, Secret, prefetch_far, widened, wipe};

use crate::check::Tested;
use crate::circuit::{Blocks, Circuit, LANES, Source};
use crate::passes::{Pass, fold_keys};
use crate::quicksilver::{Prover, Verifier};
use crate::transfer::Transfer;
use crate::weights::{Packed, Sealer, WIDTH, add_packed, chosen, hashed};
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
                sealer.seal(labels.as_flattened(), &[], pads);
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
        let mut weights = Secret::new(Vec::with_capacity(self.circuit.results() / LANES));
        let mut fold = |[a, b, c]: [&mut [Blocks]; 3]| prover.weigh_bundle([a, b, c], &mut weights);
        wipe(
            &mut Pass::new(self.circuit, &self.inputs.macs, Gf128::ZERO, Some(&mut fold)).finish(&self.tags),
        );

        // The pads become the parcel where they lie.
        let mut parcel = take(&mut *self.colours.pads);
        let (for_inputs, for_results) = parcel.split_at_mut(self.inputs.len());
        let for_results = for_results.as_chunks_mut::<{ LANES / 8 }>().0;
        let mut on_inputs = Secret::new(vec![[0; LANES]; self.inputs.len() * 8 / LANES]);
        widened(
            #[inline(always)]
            || {
                self.circuit.pull_back(
                    &weights,
                    #[inline(always)]
                    |source, weights| match source {
                        Source::Input(index) => on_inputs[index] = *weights,
                        Source::Constant(value) => prover.add_terms(of_constant(weights, value)),
                        Source::Result(number) => {
                            prefetch_far(&for_results[number.saturating_sub(8)]);
                            add_packed(weights, &mut for_results[number]);
                        }
                    },
                );
            },
        );
        let mut sealed = Vec::with_capacity(for_inputs.len());
        sealer.seal(&self.inputs.keys, on_inputs.as_flattened(), &mut sealed);
        for_inputs.copy_from_slice(&sealed);
        parcel
    }
}

/// A constant word's term in A1.
fn of_constant(weights: &[u64; LANES], value: u32) -> u64 {
    let mut packed = [[0; WIDTH]; LANES / 8];
    add_packed(weights, &mut packed);
    chosen(&packed, &value.to_le_bytes())
}
