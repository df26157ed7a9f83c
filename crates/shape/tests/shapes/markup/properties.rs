//! Truth, tolerance and privacy, on seeded shapes and pages.

use serde_json::json;

use super::generate::Case;
use super::{Rig, in_format_5, listed};
use crate::support::{CONTEXT, Rng, prove, relation};

const SHAPES: usize = 12;

/// The damaged pages for each shape.
const PAGES: usize = 400;

#[test]
fn whatever_is_picked_the_reader_accepts_what_the_interpreter_does() {
    for seed in 0..SHAPES {
        let case = Case::new(seed);
        let rig = Rig::new(case.request.clone());
        let rng = &mut Rng::new(seed);
        let accepted = (0..PAGES).filter(|_| rig.verdict(&case.damaged(rng)).is_ok()).count();
        assert!((15..PAGES - 15).contains(&accepted), "{accepted} damaged pages met {}", rig.text);
    }
}

#[test]
fn what_is_free_changes_no_verdict_and_no_value() {
    for seed in 0..SHAPES {
        let case = Case::new(seed);
        let rig = Rig::new(case.request.clone());
        let rng = &mut Rng::new(seed);
        let values = rig.accepts(&case.page(rng));
        assert!(!values.contains("Eve"), "{values}");
        for _ in 0..60 {
            let page = case.page(rng);
            assert_eq!(rig.accepts(&page), values, "{page}");
        }
    }
}

#[test]
fn pages_with_one_length_and_one_shown_name_give_one_statement() {
    let rig = Rig::new(json!({"markup": [
        {"row": "<p>Hello, {named}! {any}</p>"},
        {"columns": ["Balance"], "take": "some", "most": 2, "row": "<tr><td>{funds}</td></tr>"}]}));
    let rng = &mut Rng::new(0);
    let mut statement = |is_proved: bool| {
        let (gap, note) = (" ".repeat(rng.below(9)), "x".repeat(rng.below(9)));
        let rows: String =
            (0..=rng.below(4)).map(|_| format!("<tr><td>${}</td></tr>", 5000 << rng.below(12))).collect();
        let mut parts = [
            format!("<p>{gap}Hello, {gap}Ada<!--{note}-->! {note}</p>"),
            format!("<table><tr><th>Balance</tr>{rows}</table>"),
        ];
        rng.shuffle(&mut parts);
        let page = format!("{:300}</html>", parts.concat());
        let pages = rig.pages(&[page.as_bytes()]);
        let picks = rig.shape.pick(&pages).unwrap();
        let claim =
            rig.claim(1, &rig.compiled.shown(&rig.compare(&[page.as_bytes()], &picks).unwrap())).unwrap();
        assert_eq!(listed(&claim.shown), "named=Ada");
        let reading = format!("{:?}", claim.reading);
        let proof = is_proved.then(|| {
            let picks = rig.compiled.picks(&pages, &picks);
            let relation = relation(claim, &rig.compiled.texts(pages));
            let proof = prove(&relation, &picks).unwrap();
            relation.verify(&CONTEXT, &proof).unwrap();
            proof.len()
        });
        (reading, proof)
    };
    assert_eq!(statement(true), statement(true));
    let first = statement(false);
    (0..50).for_each(|_| assert_eq!(statement(false), first));
}

/// Stored proofs verify only as long as their shapes give the same readers and rooms.
#[test]
fn the_readings_of_format_5_stay_the_same() {
    let pinned = |seed: usize| {
        let Rig { text, head, .. } = Rig::new(Case::new(seed).request);
        let shape = in_format_5(&text);
        let reading = Rig::of(text, head, shape).claim(1, &Default::default()).unwrap().reading;
        let widths = Vec::from_iter(reading.fields.iter().map(|room| room.width));
        format!("{} {} {widths:?}", hex::encode(&reading.readers[0].digest()[..8]), reading.most_picks)
    };
    assert_eq!(
        Vec::from_iter((0..6).map(pinned)),
        [
            "fc6b7feba7b51df3 5 [30, 256, 72, 0, 3]",
            "df5ce32646ff81a7 11 [30, 256, 0, 0, 0, 3]",
            "ce70da72d5d7988b 17 [39, 256, 0, 30, 72, 0, 3]",
            "cacd70471bcb694a 7 [30, 256, 72, 0, 3]",
            "a2fe16ceb9b262d3 15 [30, 256, 0, 0, 0, 3]",
            "87b0fa437123696b 12 [15, 18, 48, 3]"
        ]
    );
}
