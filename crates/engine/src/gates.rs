//! A garbled circuit's gates in the linear test. The borrower commits none of its colours: a label is a MAC of its
//! colour under the circuit's offset, so the label chooses in the transfer. The notary's check has no part here.

use blindnotary_crypto::{Gf128, Secret, wipe};

use crate::check::{Tested, WIDTH, seal};
use crate::circuit::{Circuit, LANES};
use crate::packing::pack;
use crate::passes::{fold_keys, fold_macs, run_bits};
use crate::quicksilver::{Prover, Verifier, truncate};
use crate::transfer::Transfer;
use crate::wires::{View, Wires};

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

    /// Takes the next gates' labels.
    pub fn extend(&mut self, labels: &[[Gf128; LANES]], offset: Option<Gf128>, transfer: &mut Transfer) {
        let start = self.bits.len();
        for labels in labels {
            let word = labels.iter().rev().fold(0, |word, label| word << 1 | u32::from(label.bit(0)));
            self.bits.extend(word.to_le_bytes());
        }
        let Some(offset) = offset else {
            return transfer.choose(labels.as_flattened(), |_, pad| self.sum ^= truncate(pad));
        };
        let mut pads = Secret::new(vec![0; LANES * labels.len()]);
        self.sum ^= seal(transfer, labels.as_flattened(), offset, &self.bits[start..], &mut pads);
        pads.as_chunks().0.iter().for_each(|&pads| pack::<WIDTH>(pads, &mut self.pads));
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
        let mut weights = Secret::new(Vec::with_capacity(2 * LANES * operands.len()));
        wipe(&mut fold_macs(self.circuit, [&self.inputs.macs, &self.tags], &operands, prover, |[a, b]| {
            weights.extend(a.iter().chain(b).map(|&weight| truncate(weight)))
        }));
        self.circuit.pull_back(weights.as_chunks().0.as_chunks().0).into()
    }
}
