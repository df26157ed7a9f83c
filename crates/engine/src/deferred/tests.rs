//! A borrower that works out a deferred proof's challenge first, and chooses its committed bits second.

use super::*;
use crate::circuit::Hash;
use crate::local::tests::{DIGEST, STATE, cancelling_flips, demand, results_for};
use crate::testing::{both, ends};

/// Claims that `inputs` give `digest`, with results whose errors cancel under the challenge for other results.
fn cheat(deferred: Deferred, party: &mut Party, inputs: &[u8], digest: &[u8]) {
    let Side::Borrower { results, mask } = deferred.side else { panic!("it is the notary") };
    let mut bits = results_for(inputs, digest);
    let mut masked = results.bits.clone();
    xor_bytes(&mut masked, &bits);
    let challenge = challenge(party, deferred.history, &masked);
    let flips = cancelling_flips(inputs, &bits, challenge);
    xor_bytes(&mut bits, &flips);
    xor_bytes(&mut masked, &flips);
    party.channel.send(&masked);
    let macs = [&deferred.inputs.macs[..], &results.macs];
    let (shares, macs) =
        party.send_proof(deferred.circuit, [inputs, &bits], macs, Prover::new(mask, challenge));
    open(party, &Wires { shares, macs, keys: Vec::new() });
}

#[test]
fn a_borrower_that_chooses_its_bits_after_the_challenge_cannot_open_another_output() {
    let circuit = Hash::Sha256.rounds();
    let public = Hash::Sha256.public_addends(&[3; 32]).remove(0);
    let inputs = [&STATE[..], &public].concat();
    let verdict = |digest: &[u8]| {
        let [_, verdict] = both(
            &mut ends(&|_, _, _| ()),
            demand() + Demand::deferred(Hash::Sha256.rounds()),
            async |mut engine, link| {
                let state = engine.input(link, Role::Borrower, &STATE).await?;
                let wires = Wires::concat(&[state.wires(), &engine.public(&public)]);
                engine.defer(link, circuit, wires).await?;
                let deferred = engine.deferred.take().unwrap();
                if engine.party.role == Role::Notary {
                    return deferred.check(&mut engine.party, link).await.map(|outputs| outputs.to_vec());
                }
                cheat(*deferred, &mut engine.party, &inputs, digest);
                engine.party.channel.flush(link).await.map(|()| Vec::new())
            },
        );
        verdict.expect("the notary got every message")
    };
    let honest = circuit.compute(&inputs);
    assert_eq!(verdict(&honest).unwrap(), honest, "a true claim passes this way");
    let verdict = verdict(&[0xee; DIGEST]);
    assert!(matches!(verdict, Err(Error::CheckFailed("own hashing"))), "{verdict:x?}");
}

/// A local proof's challenge is tested to cover the base OTs and every earlier commitment.
#[test]
fn the_challenge_covers_all_that_a_local_proofs_does() {
    let challenges = both(
        &mut ends(&|_, _, _| ()),
        demand() + Demand::deferred(Hash::Sha256.rounds()),
        async |mut engine, link| {
            let state = engine.input(link, Role::Borrower, &STATE).await?;
            engine.defer(link, Hash::Sha256.rounds(), state.wires().clone()).await?;
            engine.party.channel.flush(link).await?;
            let [history, _] = engine.history.each_ref().map(blake3::Hasher::finalize);
            Ok(match engine.party.role {
                Role::Borrower => engine.party.hashed_challenge(history, b"results"),
                Role::Notary => challenge(&mut engine.party, engine.deferred.unwrap().history, b"results"),
            })
        },
    );
    let [local, deferred] = challenges.map(|challenge| challenge.unwrap().unwrap().to_bytes());
    assert_eq!(local, deferred);
}
