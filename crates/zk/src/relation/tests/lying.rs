//! Provers who skip their own checks, or work from a doctored witness.

use std::array::from_fn;

use blindnotary_crypto::gf8;

use super::*;
use crate::relation::algebra::{Bit, octet};
use crate::relation::cipher::{self, SBOX_CONSTANT, State};
use crate::relation::verifier::Transcript;

const KEY_WITNESS_LEN: usize = Cipher::Aes128.witness_len();
const ROUNDS: usize = Cipher::Aes128.rounds();

#[test]
fn a_wrong_key_fails() {
    for key in 0..2 {
        let mut case = Case::mixed(1, 6);
        case.keys[key][5] ^= 1;
        assert!(matches!(case.prove(), Err(ProveError::WrongOutput { .. })));
        assert_eq!(case.verdict(), REFUSED);
    }
}

#[test]
fn a_block_under_the_other_key_fails() {
    let mut case = Case::mixed(2, 6);
    let witness = case.witness();
    case.relation.blocks[6].key = Key::CLIENT;
    assert_eq!(case.verdict_on(&witness), REFUSED);
}

#[test]
fn the_keystream_of_another_counter_fails() {
    let mut case = Case::mixed(2, 6);
    let witness = case.witness();
    case.relation.blocks[3].input[15] ^= 1;
    assert_eq!(case.verdict_on(&witness), REFUSED);
}

#[test]
fn a_wrong_stated_byte_fails() {
    for place in 0..16 {
        let mut case = Case::mixed(3, place).in_version(VERSIONS[place % 2]);
        let block = case.relation.blocks();
        case.block(Key::SERVER, |at, byte| Byte::Stated(byte ^ u8::from(at == place) << (place % 8)));
        assert_eq!(case.prove(), Err(ProveError::WrongOutput { block }));
        assert_eq!(case.verdict(), REFUSED);
    }
}

#[test]
fn errors_that_cancel_in_a_plain_sum_fail() {
    let mut case = Case::new(4);
    for _ in 0..2 {
        case.block(Key::SERVER, |_, byte| Byte::Stated(byte ^ 1));
    }
    assert_eq!(case.verdict(), REFUSED);
}

#[test]
fn a_broken_shape_fails_and_is_named() {
    let mut long = vec![b'x'; 600];
    long[599] = b'\n';
    let texts: [(Shape, &[u8]); 14] = [
        (LINE, b"a\r\nHost: other"),
        (LINE, b"\n\n"),
        (LINE, &long),
        (Shape::Without(ByteSet::of(b"<")), b"1 <b id=balance>"),
        (Shape::JsonString, br#"x", "balance": "9"#),
        (Shape::JsonString, br#"\\""#),
        (Shape::JsonString, br"x\"),
        (at_least("1000"), b"999.999"),
        (at_least("1000"), b"-2000"),
        (at_least("1000"), b"1e9999"),
        (at_least("1000"), b"01000"),
        (at_least("-1"), b"-1.01"),
        (at_least("-1"), b""),
        (at_least("0"), &[b'1'; MAX_NUMBER_LEN + 1]),
    ];
    for (shape, text) in texts {
        let mut case = Case::mixed(5, 1);
        let run = case.hide(shape, text);
        assert_eq!(case.prove(), Err(ProveError::BrokenShape { run }));
        assert_eq!(case.verdict(), REFUSED, "{}", text.escape_ascii());
    }
}

#[test]
fn a_broken_shape_fails_with_a_good_texts_keystream_or_hints() {
    let pairs: [(Shape, &[u8], &[u8]); 3] =
        [(LINE, b"a\n", b"ab"), (Shape::JsonString, b"a\"", b"\\\""), (at_least("50"), b"40.0", b"60.0")];
    for (shape, bad, good) in pairs {
        let mut case = Case::new(6);
        case.hide(shape.clone(), bad);
        let mut witness = case.witness();

        let mut hints = Vec::new();
        assert!(shape.trace(good, &mut hints));
        let first_hint = Layout::of(&case.relation).hints;
        for (byte, bits) in witness.bytes[first_hint..].iter_mut().zip(hints.chunks(8)) {
            *byte = Bit::pack(bits);
        }
        assert_eq!(case.verdict_on(&witness), REFUSED);

        for (at, (bad, good)) in bad.iter().zip(good).enumerate() {
            witness.bytes[case.layout().bytes + at] ^= bad ^ good;
        }
        assert_eq!(case.verdict_on(&witness), REFUSED);
    }
}

#[test]
fn an_offset_anywhere_in_the_witness_fails() {
    VERSIONS.into_iter().for_each(|version| offset_the_witness(Case::mixed(7, 3).in_version(version)));
}

fn offset_the_witness(mut case: Case) {
    let layout = Layout::of(&case.relation);
    let edges = [0, 128, 8 * KEY_WITNESS_LEN, 8 * layout.bytes, 8 * layout.hints, layout.padding];
    for (&start, end) in edges.iter().zip(edges[1..].iter().copied().chain([8 * layout.messages])) {
        for _ in 0..8 {
            let mut witness = case.witness();
            let bit = start + case.below(end - start);
            witness.bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(case.verdict_on(&witness), REFUSED, "bit {bit}");
        }
    }
    for round in 0..ROUNDS {
        let mut witness = case.witness();
        let block = case.below(case.relation.blocks());
        witness.states[round][block][case.below(16)] ^= 1 << case.below(8);
        assert_eq!(case.verdict_on(&witness), REFUSED, "round {round}");
    }
}

/// The verdict on one block of an AES in which `inverse(index, byte)` stands for inversion number `index`:
/// 40 in the key expansion, then 160 in the rounds. All else agrees with it, the stated output included.
fn verdict_with_inversion(
    key: State,
    input: State,
    inverse: impl Fn(usize, u8) -> u8,
) -> Result<(), VerifyError> {
    let mut key_witness = key.to_vec();
    let round_keys = cipher::expand_key::<Bit>(key.map(octet).into_iter(), |byte| {
        let inverted = inverse(key_witness.len() - 16, Bit::pack(&byte));
        key_witness.push(inverted);
        octet(inverted)
    });
    let add_key = |state: State, round: usize| from_fn(|i| state[i] ^ Bit::pack(&round_keys[16 * round + i]));
    let mut states: Vec<State> = vec![add_key(input, 0)];
    for round in 1..=ROUNDS {
        let inverses = from_fn(|i| inverse(24 + 16 * round + i, states[round - 1][i]));
        states.push(add_key(
            cipher::linear_part(round == ROUNDS, &inverses).map(|byte| byte ^ SBOX_CONSTANT),
            round,
        ));
    }

    let mut case = Case::new(8);
    case.relation.block(Key::CLIENT, input, states[ROUNDS].map(Byte::Stated));
    let mut witness = case.witness();
    witness.bytes[..KEY_WITNESS_LEN].copy_from_slice(&key_witness);
    witness.states = states[..ROUNDS].iter().map(|&state| vec![state].into()).collect();
    *witness.outputs = states[ROUNDS].to_vec();
    case.verdict_on(&witness)
}

#[test]
fn one_wrong_sbox_fails_though_all_that_follows_agrees() {
    let zero = [0; 16];
    let other = [0x5a; 16];
    let except = |at: usize, lie: u8| move |index, byte| if index == at { lie } else { gf8::inverse(byte) };
    assert_eq!(verdict_with_inversion(zero, zero, except(usize::MAX, 0)), Ok(()));
    for at in [0, 40] {
        // Zero gets a non-zero inverse, and then the other way round.
        assert_eq!(verdict_with_inversion(zero, zero, except(at, 1)), REFUSED);
        assert_eq!(verdict_with_inversion(other, zero, except(at, 0)), REFUSED);
    }
    for at in (0..200).step_by(13) {
        let off_by_one = |index, byte| gf8::inverse(byte) ^ u8::from(index == at);
        assert_eq!(verdict_with_inversion(other, zero, off_by_one), REFUSED, "inversion {at}");
    }
}

#[test]
fn stated_bytes_picked_after_the_challenge_fail() {
    let mut case = Case::new(9).in_version(Version::One);
    for _ in 0..2 {
        case.block(Key::SERVER, |_, byte| Byte::Stated(byte));
    }
    let proof = case.force(&case.witness());
    let layout = Layout::of(&case.relation);
    let statement = digest(&case.relation, &CONTEXT);
    let transcript = Transcript::read(&case.relation, &layout, &statement, &proof).unwrap();

    let claim = rounds::output_claim(2, transcript.challenges.first.clone());

    // 256 stated bits meet one 128-bit check, so elimination finds a change that the check doesn't see.
    let mut pivots: Vec<(u128, [u128; 2])> = Vec::new();
    let unseen = (0..256).find_map(|bit| {
        let mut change = [0u128; 2];
        change[bit / 128] = 1 << (bit % 128);
        let mut effect = claim.evaluate(change.map(u128::to_le_bytes).iter()).0;
        for &(pivot, cause) in &pivots {
            if effect ^ pivot < effect {
                (effect, change) = (effect ^ pivot, [change[0] ^ cause[0], change[1] ^ cause[1]]);
            }
        }
        pivots.push((effect, change));
        (effect == 0).then_some(change)
    });
    let mut forged = case.relation.clone();
    for (block, change) in forged.blocks.iter_mut().zip(unseen.unwrap()) {
        block.stated = (u128::from_le_bytes(block.stated) ^ change).to_le_bytes();
    }

    assert_eq!(transcript.check(&forged, &layout), Ok(()), "the forgery works on the old challenges");
    assert_eq!(forged.verify(&CONTEXT, &proof), REFUSED);
}
