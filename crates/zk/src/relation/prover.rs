//! The prover's messages, in order. The verifier reads them in the same order.

use blindnotary_crypto::Gf128;
use zeroize::Zeroizing;

use super::algebra::{Bit, Poly};
use super::commitments::Commitments;
use super::constraints::{self, Challenges};
use super::head_start::Salted;
use super::layout::{Layout, SEGMENT_BLOCKS};
use super::transcript::{Challenge, WORK, Writer};
use super::verifier::Transcript;
use super::witness::Witness;
use super::{Relation, Version, rounds, scan};
use crate::parallel;

/// A proof, and the prover's side of its VOLE.
pub struct Made {
    pub proof: Vec<u8>,
    random: Zeroizing<Vec<u8>>,
    /// One vector for each segment.
    tags: Vec<Zeroizing<Vec<Gf128>>>,
}

impl Made {
    /// Checks the proof as a verifier will, except that the VOLE isn't expanded again: a key is its tag plus
    /// its random bit times Δ. That leaves out only the corrections and their check, which no text affects.
    #[inline(never)]
    pub fn checked(self, relation: &Relation, layout: &Layout, statement: &[u8; 32]) -> Option<Vec<u8>> {
        let transcript = Transcript::read(relation, layout, statement, &self.proof).ok()?;
        let delta = transcript.forest(layout)?.delta();
        let mut keys = self.tags;
        let segments = keys.iter_mut().zip(self.random.chunks(16 * SEGMENT_BLOCKS));
        parallel::map(segments.collect(), |(keys, random)| {
            for (keys, &byte) in keys.chunks_mut(8).zip(random) {
                for (key, bit) in keys.iter_mut().zip(Bit::spell(byte.into(), 8)) {
                    *key ^= delta.mask(bit.0);
                }
            }
        });
        transcript.holds(relation, layout, delta, &keys).then_some(self.proof)
    }
}

/// `statement` is the digest of the relation and its context.
pub fn prove(
    relation: &Relation,
    layout: &Layout,
    witness: &Witness,
    statement: &[u8; 32],
    forest: Salted,
) -> Made {
    prove_with(relation, layout, &witness.bytes, statement, forest, |first, exchange| {
        sumchecks(relation, layout, witness, first, exchange)
    })
}

/// Commits to `witness`, and then to the messages of `sumchecks`, which acts as the function of that name.
#[inline(never)]
pub fn prove_with(
    relation: &Relation,
    layout: &Layout,
    witness: &[u8],
    statement: &[u8; 32],
    Salted { salt, forest }: Salted,
    sumchecks: impl FnOnce(Challenge, &mut dyn FnMut(&[Gf128]) -> Challenge) -> Challenges,
) -> Made {
    let mut proof = Writer::new(statement, layout.proof_len());

    for message in [&[relation.version as u8][..], &salt, &forest.commitment()] {
        proof.write(message);
    }
    let mut expansions = parallel::map(layout.segments(), |(stream, blocks)| forest.expand(stream, blocks));
    let mut bits = Zeroizing::new(Vec::with_capacity(16 * layout.vole_blocks));
    for (expansion, (_, blocks)) in expansions.iter_mut().zip(layout.segments()) {
        proof.write(&std::mem::take(&mut expansion.corrections));
        bits.extend_from_slice(bytemuck::cast_slice(&expansion.bits[..blocks]));
    }

    let consistency = proof.challenge(0).bytes();
    let segments = parallel::map(expansions, |expansion| {
        (expansion.respond(&consistency), Zeroizing::new(expansion.rows.into_columns()))
    });
    let (responses, tags): (Vec<_>, Vec<_>) = segments.into_iter().unzip();
    for response in responses {
        proof.write(&response.bits);
        proof.write(&response.digest);
    }

    // Committing sends a value masked by the next random bits, and keeps the value in their place.
    let random = bits.clone();
    let mut unused = &mut bits[..];
    let mut commit = |proof: &mut Writer, values: &[u8]| {
        let random =
            unused.split_off_mut(..values.len()).expect("the layout has room for all that is committed");
        random.iter_mut().zip(values).for_each(|(random, value)| *random ^= value);
        proof.write(random);
        random.copy_from_slice(values);
    };
    commit(&mut proof, witness);
    let first = proof.challenge(WORK);
    let challenges = sumchecks(first, &mut |message| {
        commit(&mut proof, bytemuck::cast_slice(message));
        proof.challenge(WORK)
    });

    let commitments = Commitments::<Poly> { bits: &bits, tags: &tags, x: () };
    let seed = proof.challenge(WORK).element();
    let combined = constraints::combine(relation, layout, &commitments, &challenges, seed);
    proof.write(bytemuck::cast_slice::<Gf128, u8>(&combined.coefficients()[1..=layout.degree]));

    let delta = proof.challenge(layout.delta_work()).element();
    proof.write(&forest.open(delta));
    Made { proof: proof.finish(), random, tags }
}

/// Runs the scan and the AES sumcheck. `exchange` commits to a message and returns the challenge after it.
pub fn sumchecks(
    relation: &Relation,
    layout: &Layout,
    witness: &Witness,
    first: Challenge,
    mut exchange: impl FnMut(&[Gf128]) -> Challenge,
) -> Challenges {
    let mut challenges = Challenges { first: first.clone(), scan: Vec::new(), rounds: Vec::new() };
    let claim = match relation.version {
        Version::One => rounds::output_claim(relation.blocks(), first),
        Version::Two => {
            let exchange = |message: &[Gf128]| {
                let challenge = exchange(message);
                challenges.scan.push(challenge.clone());
                challenge
            };
            scan::run(relation, layout, first, &mut scan::Prover { relation, witness, exchange }).0
        }
    };
    rounds::prove(witness, &claim, |message| {
        let challenge = exchange(message).element();
        challenges.rounds.push(challenge);
        challenge
    });
    challenges
}
