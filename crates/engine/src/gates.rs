//! A garbled circuit's gates in the linear test. The borrower commits none of its colours: a label is a MAC of its
//! colour under the circuit's offset, so the label chooses in the transfer. The notary's check has no part here.

use blindnotary_crypto::{Gf128, Lanes, Secret, Vectorized, vectorized, wipe, wipe_slice};
use blindnotary_mpc::gate::MAX_BATCH;

use crate::check::{Tested, WIDTH, seal};
use crate::circuit::{Circuit, LANES};
use crate::packing::pack_weights;
use crate::passes::{fold_keys, fold_macs, run_bits};
use crate::quicksilver::{Prover, Verifier, truncate};
use crate::transfer::Transfer;
use crate::wires::{View, Wires, lowest_bits};

/// What a party keeps of the labels of a circuit's gates.
#[derive(Default)]
pub(super) struct Colours {
    /// This party's share of each result: the low bit of its label, which for the notary is the label for 0.
    pub bits: Secret<u8>,
    /// The sum of the notary's pads for colour 0, or of the pads that the borrower has.
    pub sum: u64,
    /// For the notary: the sum of each result's two pads, packed like the weight that it will hide.
    pub pads: Secret<u8>,
}

impl Colours {
    /// With room for a circuit. Only the notary has an `offset`.
    pub fn new(circuit: &Circuit, offset: Option<Gf128>) -> Self {
        let len = circuit.results() / 8;
        let pads = Vec::with_capacity(offset.map_or(0, |_| WIDTH * len));
        Self { bits: Vec::with_capacity(len).into(), sum: 0, pads: pads.into() }
    }

    /// Takes the labels of the next batch of gates.
    pub fn extend(&mut self, labels: &[[Gf128; LANES]], offset: Option<Gf128>, transfer: &mut Transfer) {
        let start = self.bits.len();
        labels.iter().for_each(|labels| self.bits.extend(lowest_bits(labels).to_le_bytes()));
        let Some(offset) = offset else {
            return transfer.choose(labels.as_flattened(), |_, pad| self.sum ^= truncate(pad));
        };
        let pads = &mut [0; LANES * MAX_BATCH][..LANES * labels.len()];
        self.sum ^= seal(transfer, labels.as_flattened(), offset, &self.bits[start..], pads);
        pack_weights(pads, &mut self.pads);
        wipe_slice(pads);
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

    fn weigh(&mut self, prover: &mut Prover) -> Secret<u64> {
        let (mut outputs, operands) = run_bits(self.circuit, [&self.inputs.shares, &self.colours.bits], true);
        wipe(&mut outputs);
        let mut weights = Secret::new(Vec::with_capacity(operands.len()));
        wipe(&mut fold_macs(self.circuit, [&self.inputs.macs, &self.tags], &operands, prover, |[a, b]| {
            weights.push(vectorized(Truncate([a, b])))
        }));
        self.circuit.pull_back(&weights).into()
    }
}

/// Gives the [truncated](truncate) weights of two words.
struct Truncate<'a>([&'a [Gf128]; 2]);

impl Vectorized for Truncate<'_> {
    type Output = [[u64; LANES]; 2];

    #[inline(always)]
    fn run<L: Lanes>(self) -> Self::Output {
        let mut truncated = [[0; LANES]; 2];
        for (truncated, weights) in truncated.iter_mut().zip(self.0) {
            let halves: &[[u64; 2]] = bytemuck::cast_slice(&weights[..LANES]);
            truncated.iter_mut().zip(halves).for_each(|(truncated, [low, _])| *truncated = *low);
        }
        truncated
    }
}
