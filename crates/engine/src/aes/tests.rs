//! A constraint that both parties drop fails no honest session, so the vectorised fold is compared with a
//! plain one.

use blindnotary_crypto::{Gf128, Prg, gf8};

use super::constraints::{PLAIN, SharedBlocks, apply_form};
use super::linear::mix_column;
use super::wiring::{Bytes, ROUND_KEYS, Sbox, Use};
use super::*;
use crate::check::Constraints;
use crate::quicksilver::Verifier;
use crate::wires::shift_keys;

const LAMBDA: Gf128 = Gf128(2);

/// The x and y of each S-box that a use constrains.
fn operands(wiring: &Wiring, used: &Use, bytes: &Bytes<&[u8]>) -> Vec<[Gf128; 2]> {
    let outputs: Vec<(Sbox, u8)> = match *used {
        Use::Column { sources, key, next } => {
            let [key, next] = [key as usize, next as usize];
            let mixed = std::array::from_fn(|row| bytes.inputs[next + row] ^ bytes.round_keys[key + row]);
            let sboxes = sources.map(|source| wiring.sbox(source));
            sboxes.into_iter().zip(mix_column(mix_column(mix_column(mixed)))).collect()
        }
        Use::Single { input, key, constant, result, .. } => {
            vec![(Sbox(input, 0), bytes[result] ^ bytes.round_keys[key as usize] ^ constant)]
        }
    };
    let pair = |(Sbox(input, constant), output): (Sbox, u8)| {
        [bytes[input] ^ constant, (0..=u8::MAX).find(|&y| gf8::affine(y) == output).unwrap()].map(gf8::embed)
    };
    outputs.into_iter().map(pair).collect()
}

/// Random bytes violate nearly every constraint, and with MACs of zero the verifier's sum is E·Δ².
#[test]
fn the_fold_has_both_constraints_of_every_use_under_a_coefficient_of_its_own() {
    for blocks in (1..=9).chain([260]) {
        let mut prg = Prg::new(Gf128(blocks.into()));
        let delta = prg.block();
        let seed = prg.block();
        let stream = |key, counters| Stream { key, prefix: *b"twelve bytes", counters };
        let size = if blocks % 2 == 0 { KeySize::Aes128 } else { KeySize::Aes256 };
        let wiring = Wiring::new(size, &[stream(1, 0..1), stream(0, 1..1 + blocks)]);
        let wires = [wiring.sboxes, ROUND_KEYS * (size.rounds() + 1), 16 * wiring.blocks].map(|len| {
            let mut shares = vec![0; len];
            let mut keys = vec![Gf128::ZERO; 8 * len];
            prg.fill_bytes(&mut shares);
            shift_keys(&mut keys, &shares, delta);
            Wires { shares, macs: Vec::new(), keys }
        });

        let bytes = wires.each_ref().map(|wires| &wires.shares[..]).into();
        let mut chi = Prg::new(seed);
        let mut error = Gf128::ZERO;
        for [x, y] in wiring.uses.iter().flat_map(|used| operands(&wiring, used, &bytes)) {
            error ^= chi.block() * ((x * x * y) ^ x ^ (LAMBDA * ((x * y * y) ^ y).square()));
        }

        let mut verifier = Verifier::new(&[Gf128::ZERO; 128], delta, seed);
        let [inputs, round_keys, outputs] = wires;
        SharedBlocks { wiring: wiring.into(), inputs, round_keys, outputs: outputs.into() }
            .fold_keys(&mut verifier);
        assert_eq!(verifier.finish().linear_term(Gf128::ZERO), error * delta, "{blocks} blocks");
    }
}

/// The demand and the masks follow from the counts, and the rounds from the wiring.
#[test]
fn the_counts_are_those_of_the_wiring() {
    for size in [KeySize::Aes128, KeySize::Aes256] {
        for counters in [0..1, 1..2, 1..255, 1..256, 1..257, 1..258, 200..300, 1..1100, 65_000..66_000] {
            let stream = |key, counters| Stream { key, prefix: *b"twelve bytes", counters };
            let streams = [stream(1, 0..1), stream(0, counters)];
            let rounds = Wiring::new(size, &streams).rounds;
            assert!(Wiring::counts(size, &streams).eq(rounds.iter().map(|round| round.sboxes.len())));
        }
    }
}

/// With a λ in GF(2⁸), the errors of the two constraints could cancel.
#[test]
fn only_the_inverse_meets_the_constraint() {
    for (x, y) in (0..=u8::MAX).flat_map(|x| (0..=u8::MAX).map(move |y| (x, y))) {
        let [[a, of_x], [b, of_y]] =
            [0, 1].map(|side| PLAIN[side].map(|form| apply_form(&form, [x, y][side])));
        assert_eq!(a * b == of_x ^ of_y, y == gf8::inverse(x));
    }
}
