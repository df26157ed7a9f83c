//! A proof is as good an account of any other witness, so it tells a verifier nothing of its own.

use zeroize::Zeroizing;

use super::*;
use crate::relation::algebra::Poly;
use crate::relation::commitments::Commitments;
use crate::relation::layout::SEGMENT_BLOCKS;
use crate::relation::transcript::{Challenge, Reader, WORK};
use crate::relation::verifier::Transcript;

/// Finds random bits under which a prover with `witness` would have sent the same, and returns the
/// coefficients that it would then send. Only the masks are free: the rest follow from the transcript.
pub fn explain(
    relation: &Relation,
    transcript: &Transcript,
    challenges: &[Challenge],
    witness: &Witness,
) -> Vec<Gf128> {
    let layout = Layout::of(relation);
    let (delta, keys) = transcript.open(&layout).unwrap();
    let mut bits = witness.bytes.to_vec();
    let mut challenges = challenges.iter();
    prover::sumchecks(relation, &layout, witness, transcript.challenges.first.clone(), |message| {
        bits.extend_from_slice(bytemuck::cast_slice(message));
        challenges.next().unwrap().clone()
    });
    bits.resize(transcript.masked.len(), 0);

    let coefficients = |bits: &[u8]| {
        let random = |i: usize| (bits[i / 8] ^ transcript.masked[i / 8]) >> (i % 8) & 1 == 1;
        let tags = keys.iter().zip((0..).step_by(128 * SEGMENT_BLOCKS)).map(|(keys, first)| {
            Zeroizing::new(keys.iter().zip(first..).map(|(&key, i)| key ^ delta.mask(random(i))).collect())
        });
        let commitments = Commitments::<Poly> { bits, tags: &tags.collect::<Vec<_>>(), x: () };
        *constraints::combine(relation, &layout, &commitments, &transcript.challenges, transcript.seed)
            .coefficients()
    };
    for degree in 1..layout.degree {
        let mask = coefficients(&bits)[degree] ^ transcript.coefficients[degree - 1];
        assert_ne!(mask, Gf128::ZERO, "coefficient {degree} could be predicted from the witness");
        bits[layout.masks + 16 * (layout.degree - 1 - degree)..][..16].copy_from_slice(&mask.to_bytes());
    }
    coefficients(&bits)[1..=layout.degree].to_vec()
}

/// The challenge after each message of the sumchecks.
pub fn challenges(layout: &Layout, statement: &[u8; 32], proof: &[u8]) -> Vec<Challenge> {
    let mut reader = Reader::new(statement, proof);
    let mut after = |len: usize, work: u32| reader.read(len).and_then(|_| reader.challenge(work)).unwrap();
    let segments = layout.segments();
    after(65 + segments.iter().map(|&(_, blocks)| layout.forest.corrections_len(blocks)).sum::<usize>(), 0);
    after(64 * segments.len() + layout.messages, WORK);
    layout.scan_lens.iter().chain(&layout.round_lens).map(|len| after(16 * len, WORK)).collect()
}

#[test]
fn other_keys_and_other_hidden_text_explain_the_same_proof() {
    let mut case = Case::new(3);
    // With no stated byte, other keys fit too, and decrypt the runs to other text.
    for (key, shape) in [(Key::CLIENT, LINE), (Key::SERVER, Shape::JsonString)] {
        let run = case.relation.run(shape);
        case.block(key, |_, byte| Byte::Hidden { run, ciphertext: byte ^ b'x' });
    }
    let long = case.text(Key::SERVER, &[b'x'; 8000]);
    case.relation.require(Shape::none_of(&["xy"]).unwrap(), long);
    assert_eq!(case.layout().plan.stateful.len(), 1);
    let proof = case.force(&case.witness());
    let relation = &case.relation;
    let statement = digest(&case.relation, &CONTEXT);
    let transcript = Transcript::read(relation, &Layout::of(relation), &statement, &proof).unwrap();

    let layout = case.layout();
    let challenges = challenges(&layout, &statement, &proof);
    let others = (0..=u8::MAX).map(|byte| Witness::new(relation, &layout, &[&[byte; 16], &[!byte; 16]], &[]));
    let others: Vec<_> = others.filter(|(_, broken)| broken.is_none()).take(3).collect();
    assert_eq!(others.len(), 3);
    for witness in others.into_iter().map(|(witness, _)| witness).chain([case.witness()]) {
        assert_eq!(explain(relation, &transcript, &challenges, &witness), transcript.coefficients);
    }
}
