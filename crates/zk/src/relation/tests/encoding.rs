//! A proof has one encoding, and is about one relation.

use super::*;
use crate::parallel;
use crate::relation::transcript::{Reader, WORK};
use crate::relation::verifier::Transcript;

fn altered<T>(mut value: T, change: impl FnOnce(&mut T)) -> T {
    change(&mut value);
    value
}

/// Proofs outlive releases and move between processors, so a change here needs a new version byte.
#[test]
fn a_seeded_proof_is_the_same_everywhere() {
    let mut scanned = Case::mixed(0, 20);
    scanned.hide(LINE, &[b'x'; 4000]);
    scanned.hide(Shape::JsonString, &[b'\\'; 4000]);
    scanned.hide(Shape::none_of(&["balance"]).unwrap(), b"balanse");
    let old = Case::mixed(0, 20).in_version(Version::One);
    for (mut case, hash) in
        [(old, "16a4e1c1553b4b29d6ee53c0b36fdc18"), (scanned, "45e993720b5d5aff39c9209277c1b97d")]
    {
        let proof = case.force(&case.witness());
        assert_eq!(&blake3::hash(&proof).to_hex()[..32], hash);
        assert_eq!(case.relation.verify(&CONTEXT, &proof), Ok(()));
    }
}

#[test]
fn a_flip_in_any_byte_fails() {
    let mut case = Case::new(1);
    case.hide(Shape::JsonString, b"abc");
    let proof = case.force(&case.witness());
    let accepted = parallel::map((0..64).collect(), |first| {
        let mut proof = proof.clone();
        (first..proof.len()).step_by(64).find(|&at| {
            proof[at] ^= 1 << (at / 64 % 8);
            let verdict = case.relation.verify(&CONTEXT, &proof);
            proof[at] ^= 1 << (at / 64 % 8);
            verdict.is_ok()
        })
    });
    assert_eq!(accepted, [None; 64]);
    assert_eq!(case.relation.verify(&CONTEXT, &proof), Ok(()));
}

/// Most flips are caught because they change a challenge. Here the challenges stay, so the checks must act.
#[test]
fn every_message_is_checked_as_well_as_hashed() {
    let mut case = Case::mixed(2, 1);
    let proof = case.force(&case.witness());
    let layout = Layout::of(&case.relation);
    let statement = digest(&case.relation, &CONTEXT);
    let read = || Transcript::read(&case.relation, &layout, &statement, &proof).unwrap();
    let mut changed = Vec::new();

    changed.push(altered(read(), |it| it.commitment[0] ^= 1));
    for segment in 0..layout.segments().len() {
        changed.push(altered(read(), |it| it.responses[segment].bits[31] ^= 1));
        changed.push(altered(read(), |it| it.responses[segment].digest[0] ^= 1));
    }
    let corrections: Vec<u8> = read().corrections[0].iter().map(|byte| !byte).collect();
    changed.push(altered(read(), |it| it.corrections[0] = &corrections));
    for degree in 0..layout.degree {
        changed.push(altered(read(), |it| it.coefficients[degree] ^= Gf128::ONE));
    }
    for at in (0..layout.masks).step_by(83) {
        changed.push(altered(read(), |it| it.masked[at] ^= 1 << (at % 8)));
    }

    assert_eq!(read().check(&case.relation, &layout), Ok(()));
    for (index, transcript) in changed.iter().enumerate() {
        assert_eq!(transcript.check(&case.relation, &layout), Err(VerifyError::Invalid), "change {index}");
    }
}

#[test]
fn only_a_nonce_that_shows_the_work_gives_a_challenge() {
    let passes = |nonce: &u32| Reader::new(&CONTEXT, &nonce.to_le_bytes()).challenge(WORK).is_ok();
    let passing = (0..200 << WORK).filter(passes).count();
    assert!((150..250).contains(&passing), "{passing}");
}

#[test]
fn other_lengths_versions_and_noise_fail() {
    let mut case = Case::mixed(3, 1);
    let proof = case.force(&case.witness());
    let verify = |proof: &[u8]| case.relation.verify(&CONTEXT, proof);
    for len in [0, 1, 64, proof.len() - 1] {
        assert_eq!(verify(&proof[..len]), Err(VerifyError::Length));
    }
    assert_eq!(verify(&[&proof[..], &[0]].concat()), Err(VerifyError::Length));
    assert_eq!(verify(&[&[1], &proof[1..]].concat()), Err(VerifyError::Version(1)));
    let mut noise = vec![2; proof.len()];
    assert_eq!(verify(&noise), Err(VerifyError::Invalid));
    Prg::new(Gf128(3)).fill_bytes(&mut noise[1..]);
    assert_eq!(verify(&noise), Err(VerifyError::Invalid));
}

#[test]
fn a_proof_is_bound_to_its_context_and_every_part_of_its_relation() {
    let mut case = Case::mixed(4, 2);
    case.key(Cipher::Aes256);
    let proof = case.force(&case.witness());
    assert_eq!(case.relation.verify(&[8; 32], &proof), Err(VerifyError::Invalid));

    // Several of these leave the relation true.
    let changes: [fn(&mut Relation); 12] = [
        |relation| relation.equal([Plain::known(1)], [Plain::known(1)]),
        |relation| relation.ciphers.swap(0, 2),
        |relation| relation.blocks[2].key = Key::CLIENT,
        |relation| relation.blocks[0].input[15] ^= 1,
        |relation| relation.blocks[0].stated[15] ^= 1,
        |relation| relation.blocks[2].secret <<= 1,
        |relation| relation.blocks.swap(0, 1),
        |relation| relation.runs[0].shape = Shape::Without(ByteSet::of(b"\r")),
        |relation| relation.runs[0].bytes[0].offset ^= 1,
        |relation| relation.runs[0].bytes.swap(0, 1),
        |relation| relation.runs[2].shape = at_least("1001"),
        |relation| _ = relation.run(LINE),
    ];
    for change in changes {
        let mut relation = case.relation.clone();
        change(&mut relation);
        assert_ne!(digest(&relation, &CONTEXT), digest(&case.relation, &CONTEXT));
        assert!(relation.verify(&CONTEXT, &proof).is_err());
    }
}
