//! A prover who follows the protocol passes exactly if the interpreter does.

use std::collections::BTreeSet;

use super::*;
use crate::relation::tests::LINE;
use crate::relation::{Cipher, HeadStart, ProveError, Shape};

/// Spreads `page` over records under two keys, between framing that is no part of it, and shows some of it.
fn scattered(case: &mut Case, keys: [Key; 2], mut page: &[u8]) -> Vec<Plain> {
    let mut bytes = Vec::new();
    while !page.is_empty() {
        let key = keys[case.below(2)];
        let framing = case.below(3);
        let piece = page.split_off(..page.len().min(1 + case.below(16 - framing))).unwrap();
        let text = [&b"\r\n"[..framing], piece].concat();
        let input = case.prg.block().to_bytes();
        let keystream = encrypt(&case.keys[key.index()], input);
        let ciphertext: Vec<u8> = text.iter().zip(keystream).map(|(text, key)| text ^ key).collect();
        let shown: Vec<Option<u8>> = text.iter().map(|&byte| (case.below(5) == 0).then_some(byte)).collect();
        bytes.extend(&case.relation.decrypt(key, input, &ciphertext, &shown)[framing..text.len()]);
    }
    bytes
}

#[test]
fn random_readings_are_proved_exactly_if_they_are_interpreted() {
    let mut outcomes = [0; 2];
    let mut stretch_lens = BTreeSet::new();
    for seed in 0..60 {
        let mut case = Case::new(seed);
        let long_key = case.key(if seed % 8 == 0 { Cipher::Aes256 } else { Cipher::Aes128 });
        let tables = [3 + case.below(60), 1 + case.below(9)].map(|states| Random::new(&mut case, states));
        let mut readers = Vec::new();
        let mut pages = Vec::new();
        let mut picks = Vec::new();
        for page in 0..1 + case.below(3) {
            let table = &tables[case.below(3) / 2];
            let len = case.below([2, 40, 400, 4000, 24_000][seed as usize % 5]);
            let (text, picked) = table.walk(&mut case, page, len);
            readers.push(table.reader());
            pages.push(text);
            picks.extend(picked);
        }
        let mut room = || Room { width: 2 + case.below(12), values: case.below(5) / 4..=6 + case.below(20) };
        let fields = vec![room(), room()];
        let checks = (seed % 4 == 0).then_some(Check::Distinct(SECOND)).into_iter().collect();
        let reading = Reading { readers, fields, most_picks: picks.len() + case.below(3), checks };
        let expected = reading.interpret(&pages.iter().map(Vec::as_slice).collect::<Vec<_>>(), &picks);

        // Whatever the interpreter found must be what the slots hold.
        let mut reading = reading;
        if let Ok(values) = &expected {
            reading.checks.push(Check::Are { field: FIRST, values: values[0].clone() });
        }
        let pages = pages.iter().map(|page| scattered(&mut case, [Key::SERVER, long_key], page)).collect();
        case.relation.read(reading, pages).unwrap();
        let (witness, fault) = case.witness_picking(&picks);
        assert_eq!(fault, expected.clone().err().map(ProveError::Mismatch), "seed {seed}");
        assert_eq!(case.verdict_on(&witness).is_ok(), expected.is_ok(), "seed {seed}: {expected:?}");
        outcomes[usize::from(expected.is_ok())] += 1;
        stretch_lens.extend(expected.is_ok().then_some(plan(&case).stretch_len));
    }
    assert!(outcomes.iter().all(|&count| count >= 15), "{outcomes:?}");
    assert!(stretch_lens.len() >= 3, "{stretch_lens:?}");
}

fn prove(case: &Case, picks: &[Pick]) -> Result<Vec<u8>, ProveError> {
    let keys: Vec<&[u8]> = case.keys.iter().map(Vec::as_slice).collect();
    case.relation.prove_picking(&mut HeadStart::default(), &keys, picks, &CONTEXT)
}

#[test]
fn a_page_may_end_and_a_value_may_start_at_any_place_in_a_stretch() {
    for shift in 0..5 {
        let marked = format!("{}\n^12345678,\n^\n^9,abcdefgh\n", "x".repeat(24_000 + shift));
        let (page, picks) = unmark(0, marked.as_bytes());
        let are = |field, values: &[&str]| Check::Are {
            field,
            values: values.iter().map(|&it| it.into()).collect(),
        };
        let checks = vec![are(FIRST, &["12345678", "", "9"]), are(SECOND, &["", "abcdefgh"])];
        let case = hidden(&of_lines(checks), &[&page]);
        assert_eq!(plan(&case).stretch_len, 4);
        assert_eq!(case.relation.verify(&CONTEXT, &prove(&case, &picks).unwrap()), Ok(()));
    }
}

#[test]
fn a_reading_shares_a_proof_with_scanned_and_committed_runs() {
    // The runs are longer than the page, and then shorter.
    for filler in [10, 40_000] {
        let (page, picks) = unmark(0, format!("{}\n^250\n", "x".repeat(filler)).as_bytes());
        let mut case = hidden(&of_lines(Vec::new()), &[&page]);
        let long = case.text(Key::CLIENT, &[b'b'; 9000]);
        case.relation.require(LINE, &long);
        case.relation.require(Shape::JsonString, &long);
        let amount = plan(&case).pages[0].bytes[filler + 1..][..3].to_vec();
        case.relation.require(Shape::AtLeast("200".parse().unwrap()), amount);
        assert_eq!(case.layout().plan.pools().count(), 2);
        assert_eq!(case.relation.verify(&CONTEXT, &prove(&case, &picks).unwrap()), Ok(()));
    }
}

#[test]
fn the_least_reader_reads_the_empty_page_and_no_other() {
    let reader = Reader::explore(|_| 0, (), |(), _, _| None, |()| Some(Label::None)).unwrap();
    let reading = Reading { readers: vec![reader], fields: Vec::new(), most_picks: 0, checks: Vec::new() };
    for (page, verdict) in [(&b""[..], Ok(())), (b"\0", REFUSED)] {
        let mut case = hidden(&reading, &[page]);
        assert_eq!(plan(&case).state_bits(), 0);
        assert_eq!(case.verdict_on(&case.witness_picking(&[]).0), verdict);
    }
}

#[test]
fn the_most_states_read_the_longest_text() {
    let step = |&at: &usize, _, picked: bool| {
        let label = if picked { Label::End(FIRST) } else { Label::None };
        Some(((at + 1) % MAX_STATES, label))
    };
    let reader = Reader::explore(|_| 0, 0, step, |&at| (at == 0).then_some(Label::None)).unwrap();
    assert_eq!(reader.states(), MAX_STATES);
    let fields = vec![Room { width: 1, values: 2..=2 }];
    let reading = Reading { readers: vec![reader], fields, most_picks: 2, checks: Vec::new() };
    let case = hidden(&reading, &[&vec![b'x'; MAX_TEXT]]);
    assert_eq!((plan(&case).stretch_len, case.layout().degree), (64, 24));
    let picks = [0, MAX_TEXT - 1].map(|offset| Pick { page: 0, offset });
    assert_eq!(case.relation.verify(&CONTEXT, &prove(&case, &picks).unwrap()), Ok(()));
}

#[test]
fn the_prover_says_what_does_not_match() {
    let mismatch = |marked: &str, more: &[Pick]| {
        let (page, picks) = unmark(0, marked.as_bytes());
        let reading = of_lines(vec![Check::Distinct(SECOND), Check::Distinct(FIRST)]);
        match prove(&hidden(&reading, &[&page]), &[&picks, more].concat()) {
            Err(ProveError::Mismatch(mismatch)) => Some(mismatch),
            other => other.map(|_| None).unwrap(),
        }
    };
    assert_eq!(mismatch("^a\n^b\n", &[Pick { page: 0, offset: 0 }]), None, "a pick may be repeated");
    assert_eq!(mismatch("a\n", &[Pick { page: 0, offset: 2 }]), Some(Mismatch::Picks));
    assert_eq!(mismatch("a\n", &[Pick { page: 1, offset: 0 }]), Some(Mismatch::Picks));
    assert_eq!(mismatch(&"^\n".repeat(7), &[]), Some(Mismatch::Picks));
    assert_eq!(mismatch("ab!\n", &[]), Some(Mismatch::Shape { page: 0, offset: 2 }));
    assert_eq!(mismatch("^a,123456789\n", &[]), Some(Mismatch::Width { field: SECOND }));
    assert_eq!(mismatch("^a\n^a\n", &[]), Some(Mismatch::Check { check: 1 }));
}

#[test]
fn a_proof_is_of_no_other_reading() {
    let total = |least| Check::Amounts { field: FIRST, decimals: 0, each: ANY, total: least..=i128::MAX };
    let follows = |but_last| Check::Follows { lead: FIRST, field: SECOND, but_last };
    let reading = of_lines(vec![total(5), follows(false)]);
    let (page, picks) = unmark(0, b"^7,a\n");
    let statement =
        |reading: &Reading| crate::relation::statement::digest(&hidden(reading, &[&page]).relation, &CONTEXT);
    let proof = prove(&hidden(&reading, &[&page]), &picks).unwrap();
    // Each of these also holds of the page.
    let changes: [&dyn Fn(&mut Reading); 7] = [
        &|it| it.checks[0] = total(6),
        &|it| it.checks[1] = follows(true),
        &|it| it.checks.reverse(),
        &|it| it.fields[0].values = 1..=6,
        &|it| it.fields[1].width = 7,
        &|it| it.most_picks = 5,
        &|it| it.readers[0] = Random::new(&mut Case::new(1), 4).reader(),
    ];
    for change in changes {
        let mut other = reading.clone();
        change(&mut other);
        assert_ne!(statement(&other), statement(&reading));
        assert!(hidden(&other, &[&page]).relation.verify(&CONTEXT, &proof).is_err());
    }
    assert_eq!(hidden(&reading, &[&page]).relation.verify(&CONTEXT, &proof), Ok(()));
}

/// Proofs outlive releases and move between processors, so a change here needs a new statement label.
#[test]
fn a_seeded_proof_is_the_same_everywhere() {
    let date = Date { year: 0, month: 0, day: 0 };
    let reading = of_lines(vec![
        Check::Are { field: FIRST, values: vec![b"12.5".into(), b"-3".into()] },
        Check::Follows { lead: FIRST, field: SECOND, but_last: false },
        Check::Counted { field: FIRST, count: SECOND },
        Check::Same(SECOND, SECOND),
        Check::Starts(FIRST, FIRST),
        Check::Distinct(FIRST),
        Check::Amounts { field: FIRST, decimals: 2, each: ANY, total: 950..=950 },
        Check::Dates { field: SECOND, within: date..=date },
    ]);
    let (page, picks) = unmark(0, format!("^12.5,2\n{}\n^-3,\02\n", "x".repeat(24_000)).as_bytes());
    let mut case = hidden(&reading, &[&page]);
    let proof = case.force(&case.witness_picking(&picks).0);
    assert_eq!(case.relation.verify(&CONTEXT, &proof), Ok(()));
    assert_eq!(&blake3::hash(&proof).to_hex()[..32], "af1085ce5e068fe5c5626f9069ba5d7b");
}

#[test]
fn two_readers_may_have_more_states_than_one() {
    let counter = |states: usize| {
        let step = |&at: &usize, _, _| Some(((at + 1) % states, Label::None));
        Reader::explore(|_| 0, 0, step, |&at| (at == 0).then_some(Label::None)).unwrap()
    };
    let lens = [MAX_STATES, MAX_STATES - 1];
    let reading =
        Reading { readers: lens.map(counter).into(), fields: Vec::new(), most_picks: 0, checks: Vec::new() };
    let [first, second] = lens.map(|len| vec![b'x'; len]);
    let case = hidden(&reading, &[&first, &second]);
    assert_eq!(case.relation.verify(&CONTEXT, &prove(&case, &[]).unwrap()), Ok(()));
}
