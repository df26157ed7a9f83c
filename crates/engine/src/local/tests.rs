//! A party that works out a local proof's challenge first, and chooses its committed bits second.

use blindnotary_crypto::Prg;
use blindnotary_mpc::ot::silent::base_count;
use blindnotary_mpc::ot::{Direction, REPLY_LEN, REVERSE_LEN};

use super::*;
use crate::circuit::{Builder, Gate, Hash, LANES};
use crate::passes::run_bits;
use crate::testing::{End, both, ends};
use crate::wires::bit;
use crate::{Channel, xor_bytes};

pub const DIGEST: usize = 32;
pub const STATE: [u8; DIGEST] = [2; DIGEST];

pub fn demand() -> Demand {
    let rounds = Hash::Sha256.rounds();
    Demand::each(8 * DIGEST) + Demand::local(rounds) + Demand::local_by(Role::Notary, rounds)
}

/// Some of the `columns`, named by their numbers, whose sum is `target`.
fn solve(columns: impl Iterator<Item = (usize, Vec<u8>)>, mut target: Vec<u8>, len: usize) -> Vec<u8> {
    let width = target.len();
    let mut basis: Vec<(usize, Vec<u8>)> = Vec::new();
    let reduce = |basis: &[(usize, Vec<u8>)], vector: &mut Vec<u8>| {
        for (pivot, row) in basis {
            if bit(vector, *pivot) {
                xor_bytes(vector, row);
            }
        }
        (0..8 * width).find(|&i| bit(vector, i))
    };
    for (number, mut column) in columns {
        column.resize(width + len, 0);
        column[width + number / 8] = 1 << (number % 8);
        basis.extend(reduce(&basis, &mut column).map(|pivot| (pivot, column)));
    }
    target.resize(width + len, 0);
    assert_eq!(reduce(&basis, &mut target), None, "the columns span the target");
    target.split_off(width)
}

/// Gate results with which the circuit's output is `digest`. The output is affine in them.
pub fn results_for(inputs: &[u8], digest: &[u8]) -> Vec<u8> {
    let mut results = gate_results(Hash::Sha256.rounds(), inputs).to_vec();
    let output_plus = |results: &[u8], other: &[u8]| {
        let mut output = run_bits(Hash::Sha256.rounds(), [inputs, results], true);
        xor_bytes(&mut output, other);
        output
    };
    let honest = output_plus(&results, &[]);
    let columns =
        (Hash::Sha256.rounds().results() - 64 * LANES..Hash::Sha256.rounds().results()).map(|wire| {
            let mut flipped = results.clone();
            flipped[wire / 8] ^= 1 << (wire % 8);
            (wire, output_plus(&flipped, &honest))
        });
    let flips = solve(columns, output_plus(&results, digest), results.len());
    xor_bytes(&mut results, &flips);
    results
}

/// Flips of results that cancel the violated constraints under this challenge. A sum's top carry
/// feeds nothing, so flipping it violates only its own constraint.
pub fn cancelling_flips(inputs: &[u8], results: &[u8], challenge: Gf128) -> Vec<u8> {
    let chi = crate::tests::coefficients(challenge, Hash::Sha256.rounds().results());
    let words_of_results = words(results);
    let mut error = Gf128::ZERO;
    let mut spare = Vec::new();
    Hash::Sha256.rounds().run(
        &words(inputs),
        |value| value,
        |number, gate, result| {
            *result = words_of_results[number];
            let mut constraint = [0; 3];
            gate.constraint(result, constraint.each_mut());
            let violated = constraint[0] & constraint[1] ^ constraint[2];
            (0..LANES).for_each(|lane| error ^= chi[LANES * number + lane].mask(violated >> lane & 1 == 1));
            spare.extend(matches!(gate, Gate::Wrapping(..)).then_some(LANES * number + LANES - 1));
        },
    );
    let columns = spare.into_iter().map(|wire| (wire, chi[wire].to_bytes().to_vec()));
    solve(columns, error.to_bytes().to_vec(), results.len())
}

/// Commits to a state, and claims that it and the public block give `digest`. It rehearses for the
/// challenge with one set of results, and then commits others whose errors cancel under it.
async fn cheat(
    engine: &mut Engine,
    link: &mut End<'_>,
    public: &[u8],
    digest: &[u8],
) -> Result<Vec<u8>, Error> {
    let circuit = Hash::Sha256.rounds();
    let inputs = [&STATE, public].concat();
    let role = engine.party.role;
    let state = engine.input(link, role, &STATE).await?;
    let state = Wires::concat(&[state.wires(), &engine.public(public)]);
    let (mut results, mut masked) = engine.mask(link, &results_for(&inputs, digest)).await?;
    engine.history[role as usize].update(&masked);
    let mask = engine.draw_own(link, MASK).await?;
    let challenge = engine.hashed_challenge(role, public);

    let flips = cancelling_flips(&inputs, &results.bits, challenge);
    xor_bytes(&mut results.bits, &flips);
    xor_bytes(&mut masked, &flips);
    engine.party.channel.send(&masked);
    let mut prover = Prover::new(mask, challenge);
    let (value, macs) =
        fold_macs(circuit, [&inputs, &results.bits], [&state.macs, &results.macs], &mut prover);
    engine.party.channel.send(&prover.proof());
    engine.open(link, role.other(), engine.alone(&value, macs)).await?;
    engine.party.channel.flush(link).await?;
    Ok(value)
}

/// What the honest party makes of the claim.
fn verdict(cheater: Role, public: &[u8], digest: &[u8]) -> Result<Vec<u8>, Error> {
    let mut verdicts = both(&mut ends(&|_, _, _| ()), demand(), async |mut engine, link| {
        if engine.party.role == cheater {
            return cheat(&mut engine, link, public, digest).await;
        }
        let state = engine.input(link, cheater, &[0; DIGEST]).await?;
        let hashed = engine.local(link, Hash::Sha256.rounds(), &state, public).await?;
        engine.publish(link, hashed).await
    });
    verdicts[cheater.other() as usize].take().expect("the honest party got every message")
}

/// A false local proof would let the borrower announce the hidden hash, and so get the write keys.
#[test]
fn a_borrower_that_chooses_its_bits_after_the_challenge_cannot_announce_another_hash() {
    another_hash_is_refused(Role::Borrower);
}

#[test]
fn a_notary_that_chooses_its_bits_after_the_challenge_cannot_announce_another_hash() {
    another_hash_is_refused(Role::Notary);
}

fn another_hash_is_refused(cheater: Role) {
    let public = Hash::Sha256.public_addends(&[3; 32]).remove(0);
    let inputs = [&STATE[..], &public].concat();
    let honest =
        run_bits(Hash::Sha256.rounds(), [&inputs, &gate_results(Hash::Sha256.rounds(), &inputs)], true);
    assert_eq!(verdict(cheater, &public, &honest).unwrap(), honest, "a true claim passes this way");
    let verdict = verdict(cheater, &public, &[0xee; DIGEST]);
    assert!(matches!(verdict, Err(Error::CheckFailed("own hashing"))), "{verdict:x?}");
}

/// A cheater can choose the bits of its base OTs, and with them the holes that fix all its other bits.
/// So this computes the challenge from the bytes on the link alone: the base OTs, every earlier
/// announcement, and the public input.
#[test]
fn the_challenge_depends_on_the_base_ots_and_every_earlier_commitment() {
    let mut ends = ends(&|_, _, _| ());
    let challenges = both(&mut ends, demand(), async |mut engine, link| {
        for value in [[1], [2]] {
            engine.input(link, Role::Borrower, &value).await?;
        }
        engine.party.channel.flush(link).await?;
        Ok(engine.hashed_challenge(Role::Borrower, b"public"))
    });
    let [sent, replied] = ends.each_ref().map(End::messages);
    let derive =
        |label: &str, parts: &[&[u8]]| blake3::derive_key(&format!("blindnotary 1 {label}"), &parts.concat());
    let (trees, rest) = sent.split_at(Direction::Forward.trees_len());
    let (corrections, response) =
        rest[REVERSE_LEN..].split_at(Direction::Forward.message_len(base_count(1)) - 64);
    let transcript = derive("base ot", &[&crate::testing::CONTEXT, &ends[0].hello, &replied[..REPLY_LEN]]);
    let check =
        blake3::keyed_hash(&derive("ot setup", &[&transcript, trees]), &[corrections, &[0; 8]].concat());
    let base = derive("ot batch", &[check.as_bytes(), &response[..64]]);
    let history = blake3::keyed_hash(&base, &sent[sent.len() - 2..]);
    let hashed = [&2_u64.to_be_bytes()[..], b"local proof", history.as_bytes(), b"public"].concat();
    let expected = blake3::keyed_hash(&crate::testing::CONTEXT, &hashed);
    for challenge in challenges {
        assert_eq!(challenge.unwrap().unwrap().to_bytes(), expected.as_bytes()[..16]);
    }
}

/// The hash that the notary's extension made of its own base OTs is what both parties' challenges start from.
#[test]
fn the_challenge_to_a_notary_depends_on_its_base_ots_and_every_earlier_commitment() {
    let mut ends = ends(&|_, _, _| ());
    let [borrower, notary] = both(&mut ends, demand(), async |mut engine, link| {
        let base = match engine.supply.unanswered.as_deref() {
            Some(crate::supply::Unanswered::Notary { base, .. }) => Some(base.hash),
            _ => None,
        };
        for value in [[1], [2]] {
            engine.input(link, Role::Notary, &value).await?;
        }
        engine.party.channel.flush(link).await?;
        let borrowers = engine.history[Role::Borrower as usize].finalize();
        Ok((base, borrowers, engine.hashed_challenge(Role::Notary, b"public")))
    })
    .map(|result| result.unwrap().unwrap());
    let sent = ends[1].messages();
    let history = blake3::keyed_hash(&notary.0.unwrap(), &sent[sent.len() - 2..]);
    let histories = [*history.as_bytes(), *borrower.1.as_bytes()];
    let hashed = [&2_u64.to_be_bytes()[..], b"local proof", histories.as_flattened(), b"public"].concat();
    let expected = blake3::keyed_hash(&crate::testing::CONTEXT, &hashed);
    for (.., challenge) in [borrower, notary] {
        assert_eq!(challenge.to_bytes(), expected.as_bytes()[..16]);
    }
}

/// Words in [`products`]' first operand.
const STEERED: usize = 8;

/// The AND of the first half of its input with the second.
fn products() -> Circuit {
    let mut builder = Builder::default();
    let [first, second] = [(); 2].map(|()| builder.big_endian_inputs(4 * STEERED));
    let outputs: Vec<_> = first.into_iter().zip(second).map(|(a, b)| builder.and(a, b)).collect();
    builder.finish_big_endian(&outputs)
}

/// Wires whose share at the borrower is the notary's choice, as false tables make a garbled circuit's outputs.
async fn steered(engine: &mut Engine, link: &mut End<'_>, value: &[u8]) -> Result<Owned, Error> {
    let colours = if engine.party.role == Role::Notary {
        engine.party.channel.send(value);
        value.to_vec()
    } else {
        engine.party.channel.recv(link, value.len()).await?
    };
    let input = engine.input(link, Role::Borrower, &colours).await?;
    engine.open(link, Role::Notary, input.wires).await
}

/// The borrower's verdict on a claim that all products are zero. A notary that `lies` works out the challenge
/// first, and then steers the input to a value that isn't zero, but whose errors cancel.
fn verdict_on_zeros(lies: bool) -> Result<(), Error> {
    let circuit = products();
    let [zeros, ones] = [0, 0xff].map(|byte| [byte; 4 * STEERED]);
    let demand = demand() + Demand::local_by(Role::Notary, &circuit);
    let [verdict, _] = both(&mut ends(&|_, _, _| ()), demand, async |mut engine, link| {
        engine.answer(link).await?;
        if engine.party.role == Role::Borrower {
            let input = steered(&mut engine, link, &zeros).await?;
            return engine.local(link, &circuit, &input, &ones).await.map(drop);
        }
        let (results, masked) = engine.mask(link, &zeros).await?;
        engine.history[Role::Notary as usize].update(&masked);
        let mask = engine.draw_own(link, MASK).await?;
        let rehearsal = Party::new(
            Role::Notary,
            Channel::new(0, crate::Pace::default()),
            Gf128::ZERO,
            crate::testing::CONTEXT,
        );
        let party = std::mem::replace(&mut engine.party, rehearsal);
        engine.party.opening();
        let chi = Prg::new(engine.hashed_challenge(Role::Notary, &ones)).blocks(circuit.results());
        engine.party = party;

        let error_of = |wire: usize| {
            let mut inputs = [zeros, ones].concat();
            inputs[wire / 8] = 1 << (wire % 8);
            let violated = gate_results(&circuit, &inputs);
            chi[(0..chi.len()).find(|&gate| bit(&violated, gate)).unwrap()].to_bytes().to_vec()
        };
        let mut value = zeros.to_vec();
        if lies {
            value = solve((1..32 * STEERED).map(|wire| (wire, error_of(wire))), error_of(0), zeros.len());
            value[0] ^= 1;
        }
        let input = steered(&mut engine, link, &value).await?;
        let inputs = Wires::concat(&[input.wires(), &engine.public(&ones)]);
        engine.party.channel.send(&masked);
        let prover = Prover::new(mask, engine.hashed_challenge(Role::Notary, &ones));
        let values = [&value[..], &ones].concat();
        engine.party.send_proof(&circuit, [&values, &results.bits], [&inputs.macs, &results.macs], prover);
        engine.party.channel.flush(link).await
    });
    verdict.expect("the borrower got every message")
}

#[test]
fn a_notary_cannot_steer_the_borrowers_share_of_an_input_after_the_challenge() {
    verdict_on_zeros(false).expect("a true claim passes this way");
    let verdict = verdict_on_zeros(true);
    assert!(matches!(verdict, Err(Error::CheckFailed("own hashing"))), "{verdict:?}");
}
