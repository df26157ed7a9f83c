//! Runs of a circuit over committed wires. With every gate's result committed, all that is left
//! is linear, so the same run serves shares, MACs and keys.

use blindnotary_crypto::{Gf128, prefetch_after};

use super::quicksilver::{Prover, Verifier};
use super::wires::{Secret, shift_keys};
use crate::circuit::{Circuit, Gate, LANES, OnLine, Word, bytes, words};

/// A circuit's inputs and its gates' results.
pub(super) type Planes<'a, T> = [&'a [T]; 2];

/// The outputs' MACs or keys, where `one` is the tag of the constant 1. `each` sees every gate.
pub(super) fn run_tags(
    circuit: &Circuit,
    [inputs, results]: Planes<Gf128>,
    one: Gf128,
    mut each: impl FnMut(usize, Gate<&[Gf128; LANES]>, &[Gf128; LANES]),
) -> Vec<Gf128> {
    let results = results.as_chunks::<LANES>().0;
    let outputs = circuit.replay(
        inputs.as_chunks().0,
        |value| constant(value, one),
        results,
        #[inline(always)]
        |number, gate, result| {
            prefetch_after(result);
            each(number, gate, result);
        },
    );
    outputs.into_flattened()
}

pub(super) fn constant(value: u32, one: Gf128) -> [Gf128; LANES] {
    let mut word = [Gf128::ZERO; LANES];
    shift_keys(&mut word, &value.to_le_bytes(), one);
    word
}

/// The outputs' shares or values, and each constraint's a and b. Constants count only if `constants`.
pub(super) fn run_bits(
    circuit: &Circuit,
    [inputs, results]: Planes<u8>,
    constants: bool,
) -> (Vec<u8>, Secret<[u32; 2]>) {
    let results = Secret::new(words(results));
    let mut operands = Secret::new(Vec::with_capacity(results.len()));
    let outputs = circuit.replay(
        &Secret::new(words(inputs)),
        |value| if constants { value } else { 0 },
        &results,
        #[inline(always)]
        |_, gate, result| {
            let mut words = [0; 3];
            gate.constraint(result, &mut words);
            operands.push([words[0], words[1]]);
        },
    );
    (bytes(&Secret::new(outputs)), operands)
}

/// Folds a circuit's constraints, and returns the outputs' keys.
pub(super) fn fold_keys(circuit: &Circuit, keys: Planes<Gf128>, verifier: &mut Verifier) -> Vec<Gf128> {
    let words: &mut [[Gf128; LANES]; 3] = &mut OnLine([Word::zero(); 3]).0;
    run_tags(
        circuit,
        keys,
        verifier.delta(),
        #[inline(always)]
        |_, gate, result| {
            gate.constraint(result, words);
            verifier.fold([&words[0], &words[1], &words[2]]);
        },
    )
}

/// Folds a circuit's constraints, and returns the outputs' MACs. `weigh` gets each gate's weights.
pub(super) fn fold_macs(
    circuit: &Circuit,
    macs: Planes<Gf128>,
    operands: &[[u32; 2]],
    prover: &mut Prover,
    mut weigh: impl FnMut([&[Gf128]; 2]),
) -> Vec<Gf128> {
    let words: &mut [[Gf128; LANES]; 3] = &mut OnLine([Word::zero(); 3]).0;
    run_tags(
        circuit,
        macs,
        Gf128::ZERO,
        #[inline(always)]
        |number, gate, result| {
            gate.constraint(result, words);
            weigh(prover.words(words, operands[number]));
        },
    )
}
