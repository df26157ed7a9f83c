//! Runs of a circuit over committed wires. With every gate's result committed, all that is left
//! is linear, so the same run serves shares, MACs and keys.

use blindnotary_crypto::{Gf128, prefetch_after};

use super::bundles::GATES;
use super::quicksilver::{Prover, Verifier};
use super::wires::{Secret, shift_keys};
use crate::circuit::{Blocks, Circuit, LANES, OnLine, Run, Word, bytes, words};

/// A circuit's inputs and its gates' results.
pub(super) type Planes<'a, T> = [&'a [T]; 2];

/// Takes the tags of each a, b and c in the next [bundle](crate::bundles) of constraints.
pub(super) type Fold<'a> = &'a mut dyn FnMut([&mut [Blocks]; 3]);

/// A run on MACs or keys, which takes the gates' results in pieces.
pub(super) struct Pass<'a> {
    run: Run<'a, Blocks>,
    /// The tag of the constant 1.
    one: Gf128,
    fold: Option<Fold<'a>>,
    /// The constraints that have yet to be folded, and how many gates they are for.
    columns: Secret<OnLine<[[Blocks; GATES]; 3]>>,
    waiting: usize,
}

impl<'a> Pass<'a> {
    pub fn new(circuit: &'a Circuit, inputs: &'a [Gf128], one: Gf128, fold: Option<Fold<'a>>) -> Self {
        let columns = vec![OnLine([[Blocks::zero(); GATES]; 3])].into();
        Self { run: Run::new(circuit, inputs.as_chunks().0), one, fold, columns, waiting: 0 }
    }

    /// Takes the results of the next gates.
    pub fn feed(&mut self, results: &[Gf128]) {
        let Self { run, one, fold, columns, waiting } = self;
        let columns = &mut columns[0].0;
        run.replay(
            #[inline(always)]
            |value, word| constant(value, *one, word),
            results.as_chunks().0,
            #[inline(always)]
            |gate, result| {
                prefetch_after(result);
                let Some(fold) = fold else { return };
                let [a, b, c] = columns;
                gate.constraint(result, [&mut a[*waiting], &mut b[*waiting], &mut c[*waiting]]);
                *waiting = (*waiting + 1) % GATES;
                if *waiting == 0 {
                    fold([a, b, c]);
                }
            },
        );
    }

    /// Takes the last results, and returns the outputs' tags.
    pub fn finish(mut self, results: &[Gf128]) -> Vec<Gf128> {
        self.feed(results);
        if let Some(fold) = self.fold.filter(|_| self.waiting > 0) {
            fold(self.columns[0].0.each_mut().map(|column| &mut column[..self.waiting]));
        }
        self.run.outputs().into_flattened()
    }
}

/// The outputs' MACs or keys, where `one` is the tag of the constant 1.
pub(super) fn run_tags(circuit: &Circuit, [inputs, results]: Planes<Gf128>, one: Gf128) -> Vec<Gf128> {
    Pass::new(circuit, inputs, one, None).finish(results)
}

/// Sets the tags of a constant word.
pub(super) fn constant(value: u32, one: Gf128, word: &mut Blocks) {
    *word = [Gf128::ZERO; LANES];
    shift_keys(word, &value.to_le_bytes(), one);
}

/// The outputs' shares or values. Constants count only if `constants`. If `operands` has room, it gets each
/// constraint's a and b.
fn replay_bits(
    circuit: &Circuit,
    [inputs, results]: Planes<u8>,
    constants: bool,
    operands: &mut [[u32; 2]],
) -> Vec<u8> {
    let outputs = circuit.run(
        &Secret::new(words(inputs)),
        |value| if constants { value } else { 0 },
        #[inline(always)]
        |number, gate, result| {
            *result = u32::from_le_bytes(results.as_chunks().0[number]);
            if let Some([a, b]) = operands.get_mut(number) {
                gate.constraint(result, [a, b, &mut 0]);
            }
        },
    );
    bytes(&Secret::new(outputs))
}

/// The outputs' shares or values. Constants count only if `constants`.
pub(super) fn run_bits(circuit: &Circuit, bits: Planes<u8>, constants: bool) -> Vec<u8> {
    replay_bits(circuit, bits, constants, &mut [])
}

/// Folds a circuit's constraints, and returns the outputs' keys.
pub(super) fn fold_keys(
    circuit: &Circuit,
    [inputs, results]: Planes<Gf128>,
    verifier: &mut Verifier,
) -> Vec<Gf128> {
    Pass::new(circuit, inputs, verifier.delta(), Some(&mut |keys| verifier.bundle(keys))).finish(results)
}

/// Folds a circuit's constraints for a prover that knows the `values`. Returns the outputs' values and their MACs.
pub(super) fn fold_macs(
    circuit: &Circuit,
    values: Planes<u8>,
    [inputs, results]: Planes<Gf128>,
    prover: &mut Prover,
) -> (Vec<u8>, Vec<Gf128>) {
    let mut operands = Secret::new(vec![[0; 2]; circuit.results() / LANES]);
    let outputs = replay_bits(circuit, values, true, &mut operands);
    let mut rest = &operands[..];
    let mut fold = |macs: [&mut [Blocks]; 3]| {
        let values = rest.split_off(..macs[0].len()).expect("each gate has its operands");
        prover.bundle(macs, values);
    };
    (outputs, Pass::new(circuit, inputs, Gf128::ZERO, Some(&mut fold)).finish(results))
}
