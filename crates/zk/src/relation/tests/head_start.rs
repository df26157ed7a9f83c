//! Work done ahead changes no proof, and serves only one.

use super::*;
use crate::relation::layout::{FOREST, FOREST_IF_LARGE};

fn small_and_large() -> [Case; 2] {
    let mut large = Case::mixed(1, 3);
    for _ in 0..200 {
        large.hide(at_least("1"), &[b'7'; 64]);
    }
    let cases = [Case::mixed(1, 3), large];
    assert_eq!(cases.each_ref().map(|case| case.layout().forest), [FOREST, FOREST_IF_LARGE]);
    cases
}

#[test]
fn a_proof_is_the_same_however_much_was_done_ahead() {
    let [small, large] = small_and_large();
    // The second forest is grown in step 57, and step 149 is the last.
    for (case, counts) in [(small, [1, 2, 20, 200]), (large, [57, 58, 80, 200])] {
        let proofs = counts.map(|count| {
            let mut prg = Prg::new(Gf128::ONE);
            let mut head_start = HeadStart::default();
            assert_eq!((0..count).filter(|_| head_start.step_with(&mut prg)).count(), count.min(149));
            let keys: Vec<&[u8]> = case.keys.iter().map(Vec::as_slice).collect();
            case.relation.prove_from(&mut head_start, &keys, &CONTEXT).unwrap()
        });
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
        assert_eq!(case.relation.verify(&CONTEXT, &proofs[0]), Ok(()));
    }
}

/// Two openings of one forest would give away the keys.
#[test]
fn no_forest_serves_two_proofs() {
    let case = Case::mixed(1, 3);
    let keys: Vec<&[u8]> = case.keys.iter().map(Vec::as_slice).collect();
    let mut head_start = HeadStart::default();
    let mut commitments = std::collections::HashSet::new();
    for steps in [3, 0, 3] {
        (0..steps).for_each(|_| assert!(head_start.step()));
        let proof = case.relation.prove_from(&mut head_start, &keys, &CONTEXT).unwrap();
        assert!(commitments.insert(proof[33..65].to_vec()));
    }
}

#[test]
fn pieces_from_elsewhere_give_the_same_proof_as_steps() {
    let pieces =
        Vec::from_iter(HeadStart::pieces(&HeadStart::default().seeds_with(&mut Prg::new(Gf128::ONE))));
    for case in small_and_large() {
        let proofs = [0, 3, 70, pieces.len()].map(|count| {
            let mut prg = Prg::new(Gf128::ONE);
            let mut head_start = HeadStart::default();
            head_start.seeds_with(&mut prg);
            assert!(pieces[..count].iter().all(|piece| head_start.accept(piece)));
            while head_start.step_with(&mut prg) {}
            let keys: Vec<&[u8]> = case.keys.iter().map(Vec::as_slice).collect();
            case.relation.prove_from(&mut head_start, &keys, &CONTEXT).unwrap()
        });
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
        assert_eq!(case.relation.verify(&CONTEXT, &proofs[0]), Ok(()));
    }
}

/// A forest that came of 128 bits alone would let one search serve against every proof.
#[test]
fn a_forest_depends_on_192_bits_of_its_seed() {
    let sums = |seeds| HeadStart::pieces(&seeds).next().unwrap()[16..].to_vec();
    let zeros = [0; HeadStart::SEEDS_LEN];
    for byte in [0, 15, 16, 23] {
        let mut seeds = zeros;
        seeds[byte] = 1;
        assert!(sums(seeds) != sums(zeros), "byte {byte}");
    }
    let [first, second] = [(); 2].map(|()| HeadStart::default().seeds());
    assert_ne!(first[16..24], second[16..24]);
}

#[test]
fn only_the_next_whole_piece_of_an_unused_forest_is_accepted() {
    let mut head_start = HeadStart::default();
    let pieces = Vec::from_iter(HeadStart::pieces(&head_start.seeds()).take(3));
    let foreign = HeadStart::pieces(&HeadStart::default().seeds()).next().unwrap();
    for wrong in [&foreign, &pieces[1], &pieces[0][..1000], &[]] {
        assert!(!head_start.accept(wrong));
    }
    assert!(head_start.accept(&pieces[0]));
    assert!(!head_start.accept(&pieces[0]));

    let before = head_start.seeds();
    head_start.take(FOREST, &mut Prg::from_os());
    assert!(!head_start.accept(&pieces[1]));
    assert_ne!(head_start.seeds()[..16], before[..16]);
    assert!(!head_start.accept(&pieces[0]));
}
