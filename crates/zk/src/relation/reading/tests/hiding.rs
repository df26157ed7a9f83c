//! Neither the statement nor the proof depends on where values are, how long, or how many.

use super::*;
use crate::relation::statement::digest;
use crate::relation::tests::hiding::{challenges, explain};
use crate::relation::verifier::Transcript;

/// Pages of one length, whose values differ in place, length and number.
fn pages() -> [(Vec<u8>, Vec<Pick>); 3] {
    let rows =
        ["^900,a\n", "x\n^1,bcdefghi\nyy\n^899.99,c\n", "^300,\n^300,a\n^0,b\n^1,c\n^2,d\n^12345678,e\n"];
    let mut before = [0, 5001, 11_000].into_iter();
    rows.map(|rows| {
        let (mut page, picks) =
            unmark(0, format!("{}\n{rows}", "z".repeat(before.next().unwrap())).as_bytes());
        page.resize(12_000, b'\n');
        (page, picks)
    })
}

fn reading() -> Reading {
    let total = Check::Amounts { field: FIRST, decimals: 2, each: ANY, total: 90_000..=i128::MAX };
    of_lines(vec![total, Check::Distinct(SECOND)])
}

#[test]
fn the_statement_and_the_proofs_length_hide_offsets_lengths_and_counts() {
    let views = pages().map(|(page, picks)| {
        let mut case = hidden(&reading(), &[&page]);
        let (witness, _) = case.witness_picking(&picks);
        let proof = case.force(&witness);
        assert_eq!(case.relation.verify(&CONTEXT, &proof), Ok(()));

        // The ciphertext is the only part of the statement that follows the page, so it is blanked.
        let layout = case.layout();
        let blanked = plan(&case).pages[0].bytes.iter().map(|&plain| Plain { offset: 0, ..plain }).collect();
        case.relation.reading = None;
        case.relation.read(reading(), vec![blanked]).unwrap();
        (digest(&case.relation, &CONTEXT), proof.len(), layout.scan_lens, layout.messages, layout.degree)
    });
    assert!(views.iter().all(|view| *view == views[0]));
}

#[test]
fn other_picks_explain_the_same_proof() {
    let page = b"900,a\nx\n1,bcdefghi\nyy\n899.99,c\n12345678,\n".repeat(100);
    let mut case = hidden(&reading(), &[&page]);
    let witnesses = [&[0][..], &[8, 22], &[41, 49, 63, 4090]].map(|offsets| {
        let picks: Vec<Pick> = offsets.iter().map(|&offset| Pick { page: 0, offset }).collect();
        let (witness, fault) = case.witness_picking(&picks);
        assert_eq!(fault, None);
        witness
    });
    let proof = case.force(&witnesses[0]);
    let layout = case.layout();
    let statement = digest(&case.relation, &CONTEXT);
    let transcript = Transcript::read(&case.relation, &layout, &statement, &proof).unwrap();
    let challenges = challenges(&layout, &statement, &proof);
    for witness in &witnesses {
        assert_eq!(explain(&case.relation, &transcript, &challenges, witness), transcript.coefficients);
    }
}
