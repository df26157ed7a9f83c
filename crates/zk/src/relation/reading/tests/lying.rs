//! For each constraint, a prover of a false claim who breaks that one alone, and so would pass without it.

use blindnotary_crypto::Gf128;

use super::checks::spell_date;
use super::forger::{Broken, commit, forge};
use super::*;
use crate::relation::algebra::{Bit, Ring, octet, sum};
use crate::relation::reading::copying::Copying;
use crate::relation::reading::machine::{PICKED, SYMBOL_BITS};
use crate::relation::reading::rules::Rule;
use crate::relation::reading::slot::Slot;
use crate::relation::transcript::Challenge;
use crate::relation::witness::Witness;

/// Makes a page long enough for stretches of four bytes, and is a whole number of them.
fn filler() -> String {
    "x\n".repeat(12_000)
}

pub fn at_least(least: i128) -> Reading {
    of_lines(vec![Check::Amounts { field: FIRST, decimals: 0, each: ANY, total: least..=i128::MAX }])
}

/// The relation for a marked page, and the honest prover's witness.
pub fn honest(reading: &Reading, marked: impl AsRef<[u8]>) -> (Case, Witness) {
    let (page, picks) = unmark(0, marked.as_ref());
    let case = hidden(reading, &[&page]);
    let (witness, _) = case.witness_picking(&picks);
    (case, witness)
}

#[track_caller]
fn assert_breaks_only(case: &mut Case, witness: &Witness, broken: Broken) {
    assert_eq!(forge(case, &[(0, witness)], &|_, _, _| {}), (vec![broken], false));
}

/// For the first field: each slot's position and value, if it is used.
type Filling<'a> = &'a [Option<(usize, &'a str)>];

/// A witness with these slots, changed further by `doctor`.
fn filled(
    reading: &Reading,
    marked: &str,
    filling: Filling,
    doctor: impl Fn(&mut [Vec<Slot<Bit>>]),
) -> (Case, Witness) {
    let (case, mut witness) = honest(reading, marked);
    let plan = plan(&case);
    let mut slots = witness.trace.slots(plan);
    for (index, slot) in slots[0].iter_mut().enumerate() {
        let (position, value) = filling.get(index).copied().flatten().unzip();
        let position = Bit::spell(position.unwrap_or(0), plan.position_bits()).collect();
        *slot = Slot::holding(position, slot.bytes.len(), value.map(str::as_bytes));
    }
    doctor(&mut slots);
    let bits = witness.trace.committed_with(plan, &slots);
    commit(&case, &mut witness, &bits);
    (case, witness)
}

const PAGE: &str = "^12\n^34\n5000\nxxxxxxxx\n";

#[test]
fn the_true_slots_break_nothing() {
    let (mut case, witness) = filled(&at_least(46), PAGE, &[Some((0, "12")), Some((3, "34"))], |_| {});
    assert_eq!(forge(&mut case, &[(0, &witness)], &|_, _, _| {}), (Vec::new(), true));
}

#[test]
fn two_values_cannot_share_a_slot() {
    // The gap in the flags spells a stray end, which the empty value cancels.
    let filling = [Some((0, "12\x0034")), Some((3, ""))];
    let (mut case, witness) =
        filled(&at_least(1234), PAGE, &filling, |slots| slots[0][0].flags[3] = Bit(false));
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Whole(FIRST)));
}

#[test]
fn a_slots_padding_cannot_change_the_next_value() {
    let filling = [Some((0, "12")), Some((3, "94"))];
    let (mut case, witness) =
        filled(&at_least(106), PAGE, &filling, |slots| slots[0][0].bytes[3] = octet(b'3' ^ b'9'));
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Padded(FIRST)));
}

#[test]
fn equal_slots_cannot_cancel() {
    let [first, second, invented] = [(0, "12"), (3, "34"), (12, "9999")].map(Some);
    let (mut case, witness) = filled(&at_least(9999), PAGE, &[first, second, invented, invented], |_| {});
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Ordered(FIRST)));
    let (mut case, witness) =
        filled(&at_least(9999), PAGE, &[first, second, invented, None, invented], |_| {});
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Packed(FIRST)));
}

#[test]
fn an_amount_cannot_be_split_over_slots() {
    // Bit by bit, 99 + 98 + 13 is 12.
    let filling = [(0, "99"), (0, "98"), (0, "13"), (3, "34")].map(Some);
    let (mut case, witness) = filled(&at_least(200), PAGE, &filling, |_| {});
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Ordered(FIRST)));
}

#[test]
fn values_cannot_change_places() {
    let reading = of_lines(vec![Check::Are { field: FIRST, values: vec![b"34".into(), b"12".into()] }]);
    let (mut case, witness) = filled(&reading, PAGE, &[Some((3, "34")), Some((0, "12"))], |_| {});
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Ordered(FIRST)));
}

#[test]
fn a_field_cannot_have_too_few_values() {
    let mut reading = of_lines(Vec::new());
    reading.fields[0].values = 3..=6;
    let (mut case, witness) = honest(&reading, PAGE);
    assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Enough(FIRST)));
}

#[test]
fn slots_hold_what_is_labelled_and_nothing_else() {
    let reading = of_lines(Vec::new());
    let first = Some((0, "12"));
    let lies: [Filling; 10] = [
        &[first, Some((3, "35"))],
        &[first, Some((3, "3"))],
        &[first, Some((4, "4"))],
        &[first, Some((3, "3")), Some((4, "4"))],
        &[first, Some((3, "34\0"))],
        &[first, Some((4, "34"))],
        &[first],
        &[Some((0, "12\n34"))],
        &[first, Some((3, "34")), Some((6, "5000"))],
        &[first, Some((3, "34")), Some((31, ""))],
    ];
    for filling in lies {
        let (mut case, witness) = filled(&reading, PAGE, filling, |_| {});
        assert_breaks_only(&mut case, &witness, Broken::Copying);
    }
    let (mut case, witness) = filled(&reading, PAGE, &[first, Some((3, "34"))], |slots| slots.swap(0, 1));
    assert_breaks_only(&mut case, &witness, Broken::Copying);
}

#[test]
fn a_value_or_a_list_that_is_too_long_cannot_be_cut_short() {
    let mut reading = of_lines(Vec::new());
    reading.fields[0].values = 0..=2;
    for marked in ["^12345678-\n", "^1\n^2\n^-3\n"] {
        let (mut case, witness) = honest(&reading, marked);
        assert_breaks_only(&mut case, &witness, Broken::Copying);
    }
}

#[test]
fn no_places_share_can_make_up_for_false_slots() {
    let marked = format!("{PAGE}{}", filler());
    let (mut case, witness) = filled(&at_least(99), &marked, &[Some((0, "12")), Some((3, "94"))], |_| {});
    let plan = case.relation.reading.clone().unwrap();
    let first_bit = case.layout().reading;
    assert_eq!(plan.stretch_len, 4);
    for place in 0..4 {
        let tamper = |number: usize, first: &Challenge, shares: &mut [Gf128]| {
            if number == 0 {
                let mut challenge = first.clone();
                challenge.elements(plan.stretch_bits());
                let copying = Copying::draw(&plan, &mut challenge);
                let slots: Gf128 =
                    copying.of_slots(&plan, &|index| Ring::bit(witness.bit(first_bit + index)));
                shares[place] ^= slots ^ sum(shares.iter().copied());
            }
        };
        assert_eq!(forge(&mut case, &[(0, &witness)], &tamper), (vec![Broken::Place(place)], false));
    }
}

#[test]
fn each_check_refuses_a_near_miss_and_passes_its_twin() {
    let amounts = |decimals, each, total| Check::Amounts { field: FIRST, decimals, each, total };
    let are =
        |values: &[&str]| Check::Are { field: FIRST, values: values.iter().map(|&it| it.into()).collect() };
    let follows = |but_last| Check::Follows { lead: FIRST, field: SECOND, but_last };
    let counted = || Check::Counted { field: FIRST, count: SECOND };
    let mut cases: Vec<(Check, Vec<u8>, Vec<u8>)> = [
        (are(&["Ann"]), "^Anna\n", "^Ann\n"),
        (are(&["Ann"]), "^Ann\n^Bo\n", "^Ann\nBo\n"),
        (follows(false), "^,\n^\n", "^,\n^,\n"),
        (follows(true), "^\n^,\n", "^,\n^\n"),
        (follows(true), "^,\n^\n^\n", "^,\n^,\n^\n"),
        (Check::Follows { lead: SECOND, field: FIRST, but_last: false }, "^,\n", "\n"),
        (counted(), "^,1\n^\n", "^,2\n^\n"),
        (counted(), "^,10\n^\n", "^,02\n^\n"),
        (Check::Same(FIRST, SECOND), "^a,a\n^a,b\n", "^a,a\n^a,a\n"),
        (Check::Same(FIRST, SECOND), "^a\n", "^a,a\n"),
        (Check::Starts(FIRST, SECOND), "^a,b\n^b,a\n", "^a,a\n^b,b\n"),
        (Check::Starts(FIRST, SECOND), "^a,a\n^\n", "^a,a\n^,\n"),
        (Check::Same(FIRST, FIRST), "^ab\n^b\0a\n", "^ab\n^\0a\0b\n"),
        (amounts(2, 500..=900, ANY), "^9\n^4.99\n", "^9\n^5\n"),
        (amounts(2, 500..=900, ANY), "^9.01\n", "^9.0\n"),
        (amounts(2, ANY, 1000..=1000), "^12\n^-2.01\n", "^12\n^-2\n"),
        (amounts(2, ANY, 1000..=1000), "^12\n^2\n", "^8\n^2\n"),
        (amounts(2, ANY, 1000..=1000), "^1.000\n", "^10.00\n"),
    ]
    .map(|(check, bad, good)| (check, bad.into(), good.into()))
    .into();
    let within = Date { year: 2026, month: 10, day: 1 }..=Date { year: 2026, month: 12, day: 31 };
    for dates in [["30092026", "01102026"], ["01012027", "31122026"]] {
        let [bad, good] = dates.map(|date| spell_date(" ddmmyyyy ", &format!("^{date}\n")));
        cases.push((Check::Dates { field: FIRST, within: within.clone() }, bad, good));
    }
    for (check, bad, good) in cases {
        let reading = of_lines(vec![check]);
        let (mut case, witness) = honest(&reading, bad);
        assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Check(0)));
        let (mut case, witness) = honest(&reading, good);
        assert_eq!(case.verdict_on(&witness), Ok(()), "{reading:?}");
    }
}

#[test]
fn no_two_values_can_be_the_same() {
    // Seven slots make 21 pairs, in two groups.
    let mut reading = Reading { most_picks: 7, ..of_lines(vec![Check::Distinct(FIRST)]) };
    reading.fields[0].values = 0..=7;
    let values = ["", "\0b", "a", "a\0a", "ab", "ba", "abcdefgh"];
    let page = |values: &[&str]| values.iter().map(|value| format!("^{value}\n")).collect::<String>();
    let (mut case, witness) = honest(&reading, page(&["abcdefgh", "abcdefgi"]));
    assert_eq!(case.verdict_on(&witness), Ok(()));
    for later in 0..7 {
        let (mut case, witness) = honest(&reading, page(&values[..=later]));
        assert_eq!(case.verdict_on(&witness), Ok(()));
        for earlier in 0..later {
            let mut values = values;
            let with_gaps = "\0".repeat(later % 3) + values[earlier];
            values[later] = &with_gaps;
            let (mut case, witness) = honest(&reading, page(&values));
            assert_breaks_only(&mut case, &witness, Broken::Distinct);
        }
    }
}

#[test]
fn a_hint_cannot_overrule_a_check() {
    let (mut case, mut witness) = honest(&at_least(47), PAGE);
    // The last hints are the comparisons with both bounds. Each is tried, as if the total were in them.
    let mut bits = witness.trace.committed(plan(&case));
    for index in bits.len() - 12..bits.len() {
        bits[index] = bits[index].not();
        commit(&case, &mut witness, &bits);
        assert_breaks_only(&mut case, &witness, Broken::Rule(Rule::Check(0)));
        bits[index] = bits[index].not();
    }
}

/// The witness of the page `good`, but with the true keys and outputs of the page `bad`, which is claimed.
pub fn pretending(reading: &Reading, bad: &str, good: &str) -> (Case, Witness) {
    let (case, mut witness) = honest(reading, bad);
    witness.trace = honest(reading, good).1.trace;
    witness.commit_text(&case.relation, &case.layout());
    (case, witness)
}

#[test]
fn no_step_can_leave_the_reader() {
    let reading = of_lines(Vec::new());
    for place in 0..4 {
        let page = |byte: char| format!("{}{}{byte}\n", filler(), "x".repeat(place));
        let (mut case, mut witness) = pretending(&reading, &page('!'), &page('y'));
        witness.trace.symbols[filler().len() + place] = b'!'.into();
        assert_breaks_only(&mut case, &witness, Broken::Place(place));

        // A page that is cut short is refused by its first end symbol.
        let (mut case, mut witness) = pretending(
            &reading,
            &page('y')[..=filler().len() + place],
            &page('y')[..=filler().len() + place],
        );
        let end = filler().len() + place + 1;
        witness.trace.states[end + 1..].fill(plan(&case).pages[0].ends[1]);
        assert_breaks_only(&mut case, &witness, Broken::Place(end % 4));
    }
}

#[test]
fn a_stretch_cannot_start_from_another_state_than_the_last_one_reached() {
    // The picked byte opens a stretch, and is read as if it opened a line.
    let page = |before: &str| format!("{}{before}^900\n", filler());
    let (mut case, mut witness) = pretending(&at_least(900), &page("xxx-"), &page("xxx\n"));
    let at = filler().len() + 4;
    witness.trace.symbols[at - 1] = b'-'.into();
    let (fresh, skipping) = (witness.trace.states[at], witness.trace.states[at - 1]);
    assert_breaks_only(&mut case, &witness, Broken::Place(3));

    witness.trace.states[at] = skipping;
    witness.commit_text(&case.relation, &case.layout());
    witness.trace.states[at] = fresh;
    assert_breaks_only(&mut case, &witness, Broken::Starts);
}

#[test]
fn a_page_cannot_be_read_by_another_pages_reader() {
    let lenient = readers::counter(1).unwrap();
    let reading = Reading { readers: vec![lenient, lines()], ..of_lines(Vec::new()) };
    let mut case = hidden(&reading, &[b"!", b""]);
    assert_eq!(case.verdict_on(&case.witness_picking(&[]).0), Ok(()));

    let mut case = hidden(&reading, &[b"", b"!"]);
    let (mut witness, _) = case.witness_picking(&[]);
    let start = plan(&case).pages[0].ends[0];
    witness.trace.states.fill(start);
    witness.commit_text(&case.relation, &case.layout());
    // The page neither ends nor starts in its own reader's state.
    let verdict = forge(&mut case, &[(0, &witness)], &|_, _, _| {});
    assert_eq!(verdict, (vec![Broken::Place(0), Broken::Starts], false));
}

#[test]
fn the_symbols_are_the_pages_own() {
    let (mut case, pretended) = pretending(&at_least(900), "^100\n", "^900\n");
    assert_breaks_only(&mut case, &pretended, Broken::Outputs);

    // This prover turns to the true page after the table scan, or before it merges the places' claims.
    let (_, true_page) = honest(&at_least(900), "^100\n");
    let scan = plan(&case).message_lens().len();
    for turn in [scan, scan - SYMBOL_BITS] {
        let verdict = forge(&mut case, &[(0, &pretended), (turn, &true_page)], &|_, _, _| {});
        assert_eq!(verdict, (vec![Broken::Classes], false));
    }

    let (_, mut doctored) = pretending(&at_least(900), "^100\n", "^900\n");
    doctored.outputs[0] ^= b'1' ^ b'9';
    assert_eq!(forge(&mut case, &[(0, &doctored)], &|_, _, _| {}), (Vec::new(), false), "only AES can tell");
}

#[test]
fn a_public_byte_cannot_be_read_as_another() {
    let reading = at_least(900);
    let mut case = Case::new(1);
    let rest = case.text(Key::SERVER, b"00\n");
    case.relation.read(reading.clone(), vec![[&[Plain::known(b'1')], &rest[..]].concat()]).unwrap();
    let (mut witness, _) = case.witness_picking(&[]);
    witness.trace = honest(&reading, "^900\n").1.trace;
    witness.commit_text(&case.relation, &case.layout());
    assert_breaks_only(&mut case, &witness, Broken::Outputs);
}

#[test]
fn a_page_cannot_end_early() {
    let reading = of_lines(Vec::new());
    let (mut case, mut witness) = honest(&reading, "a\n\0");
    let done = plan(&case).pages[0].ends[1];
    // A zero byte has the hidden bits of an end symbol.
    witness.trace.symbols[2] = machine::END;
    witness.trace.states[3] = done;
    witness.commit_text(&case.relation, &case.layout());
    assert_breaks_only(&mut case, &witness, Broken::Classes);
}

#[test]
fn only_committed_picks_count() {
    let roomy = at_least(46);
    let (_, wanted) = honest(&roomy, PAGE);
    let (mut case, mut witness) = honest(&Reading { most_picks: 1, ..roomy }, PAGE);
    witness.trace = Trace { picks: witness.trace.picks, symbols: witness.trace.symbols, ..wanted.trace };
    witness.trace.symbols[3] |= PICKED;
    witness.commit_text(&case.relation, &case.layout());
    assert_breaks_only(&mut case, &witness, Broken::Picks);
}

#[test]
fn every_message_is_checked() {
    let reading = of_lines(vec![Check::Distinct(FIRST)]);
    let (mut case, witness) = honest(&reading, format!("{PAGE}{}", &filler()[..8000]));
    assert_eq!(plan(&case).stretch_len, 2);
    for (changed, len) in plan(&case).message_lens().into_iter().enumerate() {
        // A round's elements all go into one value, so one of them is tried. Other messages get every one.
        let is_round = changed > 0 && (len == 2 || plan(&case).message_lens()[changed + 1] == 3);
        for element in if is_round { changed % len..changed % len + 1 } else { 0..len } {
            let tamper = |number: usize, _: &Challenge, message: &mut [Gf128]| {
                if number == changed {
                    message[element] ^= Gf128::ONE;
                }
            };
            let (broken, is_accepted) = forge(&mut case, &[(0, &witness)], &tamper);
            assert!(!broken.is_empty() && !is_accepted, "message {changed}, element {element}");
        }
    }
}
