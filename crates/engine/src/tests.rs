//! What no honest session would miss if both parties left it out.

use std::collections::HashSet;

use blindnotary_crypto::Prg;

use super::passes::{fold_keys, run_bits};
use super::quicksilver::Verifier;
use super::*;
use crate::channel::Channel;
use crate::circuit::{Hash, LANES, words};

#[test]
fn one_key_gives_other_pads_at_every_position_and_in_every_use() {
    let delta = Gf128(9);
    let mut party = Party::new(Role::Notary, Channel::new(0, Pace::default()), delta, [1; 32]);
    let mut pads = HashSet::new();
    for _ in 0..2 {
        let mut transfer = party.transfer("the same purpose");
        for len in [600, 8, 256] {
            transfer.offer(&vec![Gf128(5); len], delta, |_, pair| pads.extend(pair));
        }
    }
    assert_eq!(pads.len(), 2 * 2 * (600 + 8 + 256));
}

/// The coefficient of each of a circuit's constraints.
pub(crate) fn coefficients(seed: Gf128, count: usize) -> Vec<Gf128> {
    let of_bundles = Prg::new(seed).blocks(count.div_ceil(128));
    (0..count).map(|i| of_bundles[i / 128] * bundles::power(i % 128)).collect()
}

/// Random results violate half the constraints, and with MACs of zero the verifier's sum is E·Δ².
#[test]
fn the_fold_of_a_circuit_has_every_lane_of_every_gate_under_a_coefficient_of_its_own() {
    let mut prg = Prg::new(Gf128(1));
    let circuits =
        [Hash::Sha256, Hash::Sha384].map(|hash| [hash.rounds(), hash.digest_addends(), hash.equal()]);
    for circuit in circuits.concat().repeat(4) {
        let delta = prg.block();
        let seed = prg.block();
        let [(inputs, input_keys), (results, result_keys)] =
            [circuit.input_bits(), circuit.results()].map(|wires| {
                let mut bytes = vec![0; wires / 8];
                let mut keys = vec![Gf128::ZERO; wires];
                prg.fill_bytes(&mut bytes);
                shift_keys(&mut keys, &bytes, delta);
                (bytes, keys)
            });

        let chi = coefficients(seed, circuit.results());
        let mut error = Gf128::ZERO;
        let claimed = words(&results);
        circuit.run(
            &words(&inputs),
            |value| value,
            |number, gate, result| {
                let mut abc = [0; 3];
                *result = claimed[number];
                gate.constraint(result, abc.each_mut());
                let violated = abc[0] & abc[1] ^ abc[2];
                assert_eq!(violated == 0, *result == gate.value());
                (0..LANES)
                    .for_each(|lane| error ^= chi[LANES * number + lane].mask(violated >> lane & 1 == 1));
            },
        );

        let mut verifier = Verifier::new(&[Gf128::ZERO; 128], delta, seed);
        let keys = fold_keys(circuit, [&input_keys, &result_keys], &mut verifier);
        assert_eq!(verifier.finish().linear_term(Gf128::ZERO), error * delta);
        let outputs = run_bits(circuit, [&inputs, &results], true);
        assert!(wires::bits(&outputs).map(|bit| delta.mask(bit)).eq(keys));
    }
}
