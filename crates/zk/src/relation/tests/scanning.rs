//! Runs that are long enough to be scanned, with honest and lying provers.

use super::*;
use crate::relation::verifier::Transcript;

const FILLER: usize = 8000;

fn rest() -> Shape {
    Shape::json_rest(&[Container::Object { keys: vec![b"sum".to_vec()] }]).unwrap()
}

/// Ends with `b`. Its start neither accepts nor is left for good.
fn ends_with_b() -> Shape {
    Shape::Automaton(Automaton::explore(false, |_, byte| Some(byte == b'b'), |&after_b| after_b).unwrap())
}

/// A long run that `shape` admits, and then `texts`, all in one pool.
fn pooled(shape: &Shape, texts: &[&[u8]]) -> Case {
    let mut case = Case::mixed(1, 3);
    for text in [&[b'b'; FILLER][..]].iter().chain(texts) {
        let text = case.text(Key::SERVER, text);
        case.relation.require(shape.clone(), text);
    }
    assert_eq!(case.layout().plan.pools().count(), 1);
    case
}

/// A shape, a text that it refuses, and one as long that it admits.
fn near_misses() -> Vec<(Shape, &'static [u8], &'static [u8])> {
    vec![
        (LINE, b"0123456789\n", b"0123456789a"),
        (Shape::within(ByteSet::of(b"ab-_")), b"ab/ab", b"ab-ab"),
        (Shape::JsonString, br#"01234\\"9"#, br#"012345\"9"#),
        (Shape::JsonString, br"0123456\", br"01234567"),
        (Shape::none_of(&["CHECKING"]).unwrap(), b"CHECKING", b"CHECKINF"),
        (rest(), br#","a":{"b":1},"sum":9"#, br#","a":{"b":1,"sum":9}"#),
        (rest(), br#"},{"a":1"#, br#", "a": 1"#),
        (ends_with_b(), b"ba", b"ab"),
    ]
}

#[test]
fn a_broken_shape_fails_at_every_place_in_a_row() {
    for (shape, bad, good) in near_misses() {
        for shift in 1..=8 {
            let before = &[b'b'; 8][..shift];
            assert_eq!(pooled(&shape, &[before, bad, b"b"]).verdict(), REFUSED, "{}", bad.escape_ascii());
        }
        assert_eq!(pooled(&shape, &[bad]).verdict(), REFUSED);
        let case = pooled(&shape, &[good, good, good]);
        assert_eq!(case.relation.verify(&CONTEXT, &case.prove().unwrap()), Ok(()));
    }
}

#[test]
fn a_state_does_not_reach_into_the_next_run() {
    assert_eq!(pooled(&Shape::JsonString, &[br"a\", br#""b"#]).verdict(), REFUSED);
    assert_eq!(pooled(&rest(), &[br#","a":["#, b"]"]).verdict(), REFUSED);
    assert_eq!(pooled(&ends_with_b(), &[b"a", b"b"]).verdict(), REFUSED);
    assert_eq!(pooled(&ends_with_b(), &[b""]).verdict(), REFUSED);
}

#[test]
fn a_broken_shape_fails_with_a_good_texts_states_or_outputs() {
    for (shape, bad, good) in near_misses() {
        let mut case = pooled(&shape, &[bad]);
        let mut witness = case.witness();
        let outputs = witness.outputs.clone();
        for (plain, (bad, good)) in case.relation.runs[4].bytes.iter().zip(bad.iter().zip(good)) {
            witness.outputs[plain.at as usize] ^= bad ^ good;
        }
        witness.commit_text(&case.relation, &case.layout());
        assert_eq!(case.verdict_on(&witness), REFUSED, "only AES can tell");
        witness.outputs = outputs;
        assert_eq!(case.verdict_on(&witness), REFUSED, "only the state layer can tell");
    }
}

/// The verdict when each message of the scan is what a prover with `witnesses[layer]` would send. So every
/// layer is consistent in itself, and only the links between them can fail.
fn verdict_by_layers(case: &mut Case, witnesses: [&Witness; 5]) -> Result<(), VerifyError> {
    let [committed, states, classes, outputs, aes] = witnesses;
    let layout = case.layout();
    let relation = &case.relation;
    let statement = digest(relation, &CONTEXT);
    let made = prover::prove_with(
        relation,
        &layout,
        &committed.bytes,
        &statement,
        Salted::grow(layout.forest, &mut case.prg),
        |first, exchange| {
            let mut challenges =
                constraints::Challenges { first: first.clone(), scan: Vec::new(), rounds: Vec::new() };
            let mut liar = Liar {
                witnesses: vec![outputs, classes, states],
                prover: scan::Prover {
                    relation,
                    witness: states,
                    exchange: |message: &[Gf128]| {
                        let challenge = exchange(message);
                        challenges.scan.push(challenge.clone());
                        challenge
                    },
                },
            };
            let (claim, _) = scan::run(relation, &layout, first, &mut liar);
            rounds::prove(aes, &claim, |message| {
                let challenge = exchange(message).element();
                challenges.rounds.push(challenge);
                challenge
            });
            challenges
        },
    );
    relation.verify(&CONTEXT, &made.proof)
}

struct Liar<'a, F> {
    /// For the layers that are left, last first.
    witnesses: Vec<&'a Witness>,
    prover: scan::Prover<'a, F>,
}

impl<F: FnMut(&[Gf128]) -> transcript::Challenge> scan::Party for Liar<'_, F> {
    type Value = Gf128;

    fn sumcheck(&mut self, layer: scan::Layer, terms: Vec<scan::Term>, claim: Gf128) -> scan::Reduced<Gf128> {
        self.prover.witness = self.witnesses.pop().unwrap();
        self.prover.sumcheck(layer, terms, claim)
    }

    fn read(
        &mut self,
        _: &Plan,
        _: usize,
        _: transcript::Challenge,
    ) -> (reading::SymbolClaim<Gf128>, transcript::Challenge) {
        unreachable!("these relations have no reading")
    }

    fn bit(&self, index: usize) -> Gf128 {
        self.prover.bit(index)
    }

    fn require_zero(&mut self, _: Gf128) {}
}

#[test]
fn a_prover_who_changes_text_between_layers_fails() {
    let mut case = pooled(&Shape::JsonString, &[b"a\"b"]);
    let truth = case.witness();
    let mut lie = case.witness();
    lie.outputs[case.relation.runs[4].bytes[1].at as usize] ^= b'"' ^ b'x';
    for switch in 1..5 {
        let witnesses = std::array::from_fn(|layer| if layer < switch { &lie } else { &truth });
        assert_eq!(verdict_by_layers(&mut case, witnesses), REFUSED, "from layer {switch}");
    }
    let mut case = pooled(&Shape::JsonString, &[b"axb"]);
    let truth = case.witness();
    assert_eq!(verdict_by_layers(&mut case, [&truth; 5]), Ok(()));
}

#[test]
fn a_row_that_starts_from_another_state_than_was_committed_fails() {
    // The quote opens a row, which passes if it starts inside an escape, and ends as was committed.
    let mut case = pooled(&Shape::JsonString, &[b"0123456\"b"]);
    let truth = case.witness();
    let mut lie = case.witness();
    let hint = case.layout().pools_with_hints().next().unwrap().1 + FILLER / 8;
    lie.bytes[hint / 8] ^= 1 << (hint % 8);
    assert_eq!(verdict_by_layers(&mut case, [&truth, &lie, &truth, &truth, &truth]), REFUSED);
    assert_eq!(verdict_by_layers(&mut case, [&truth, &lie, &lie, &truth, &truth]), REFUSED);
    assert_eq!(case.verdict_on(&lie), REFUSED);
}

#[test]
fn every_message_of_the_scan_is_checked() {
    let mut case = pooled(&Shape::JsonString, &[]);
    case.hide(LINE, &[b'x'; 500]);
    let proof = case.force(&case.witness());
    let layout = case.layout();
    let statement = digest(&case.relation, &CONTEXT);
    let accepted =
        crate::parallel::map((layout.messages..layout.round_messages).step_by(16).collect(), |at| {
            let mut transcript = Transcript::read(&case.relation, &layout, &statement, &proof).unwrap();
            transcript.masked[at] ^= 1;
            transcript.check(&case.relation, &layout).is_ok()
        });
    assert!(accepted.len() > 200 && !accepted.contains(&true));
}

#[test]
fn pools_of_different_lengths_share_their_sumchecks_and_their_bytes() {
    let mut case = Case::mixed(2, 5);
    let key = case.key(Cipher::Aes256);
    let text = case.text(key, &br#","a":[1,{"sum":"\"}"}]"#.repeat(900));
    case.relation.require(rest(), &text);
    case.relation.require(LINE, &text[..700]);
    case.relation.require(Shape::Without(ByteSet::of(b"<")), &text);
    for string in text.chunks(22) {
        case.relation.require(Shape::JsonString, [string[16], string[17], Plain::known(b'x')]);
    }
    let plan = case.layout().plan;
    assert_eq!((plan.stateful.len(), plan.alphabets.len()), (2, 2));
    assert_eq!(case.relation.verify(&CONTEXT, &case.prove().unwrap()), Ok(()));
}

#[test]
fn hidden_text_adds_little_to_a_proof() {
    let mut case = Case::new(3);
    let text = case.text(Key::SERVER, &vec![b'b'; 1 << 20]);
    case.relation.require(Shape::JsonString, &text);
    case.relation.require(LINE, &text);
    assert!(case.relation.proof_len() < 700_000, "{}", case.relation.proof_len());
}

#[test]
fn no_number_before_a_row_passes_a_refused_text() {
    // Of the numbers that its bits can spell, the last are no state's. The constant lies across two rows.
    let shape = Shape::none_of(&["abc"]).unwrap();
    let mut case = pooled(&shape, &[b"bbbb", b"abc"]);
    let layout = case.layout();
    let (pool, first_hint) = layout.pools_with_hints().next().unwrap();
    assert_eq!((pool.automaton.states(), pool.rows()), (5, FILLER / 8 + 2));
    for number in 0..8 {
        let mut lie = case.witness();
        for (bit, hint) in (first_hint + pool.hints() - 3..).take(3).enumerate() {
            lie.bytes[hint / 8] =
                lie.bytes[hint / 8] & !(1 << (hint % 8)) | (number >> bit & 1) << (hint % 8);
        }
        assert_eq!(case.verdict_on(&lie), REFUSED, "{number}");
    }
}

#[test]
fn a_shape_that_admits_no_long_text_is_never_proved() {
    for admits_empty in [false, true] {
        let automaton = Automaton::explore((), |_, _| None, |_| admits_empty).unwrap();
        assert_eq!(pooled(&Shape::Automaton(automaton), &[]).verdict(), REFUSED);
    }
}

#[test]
fn a_byte_in_two_pools_cannot_be_one_thing_to_each() {
    // The text is a string but leaves the alphabet, so the class layer is given one that does both.
    let mut case = pooled(&Shape::JsonString, &[]);
    let text = case.relation.runs[3].bytes.clone();
    case.relation.require(Shape::Without(ByteSet::of(b"b")), text);
    assert_eq!(case.layout().plan.pools().count(), 2);
    let truth = case.witness();
    let mut lie = case.witness();
    case.relation.runs[3].bytes.iter().for_each(|plain| lie.outputs[plain.at as usize] ^= 1);
    for outputs in [&truth, &lie] {
        assert_eq!(verdict_by_layers(&mut case, [&truth, &truth, &lie, outputs, &truth]), REFUSED);
    }
}
