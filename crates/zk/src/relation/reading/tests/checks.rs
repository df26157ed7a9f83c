//! The checks' constraints, on plain bits, against their meaning in the clear.

use super::*;
use crate::relation::algebra::Bit;
use crate::relation::reading::rules::Rule;
use crate::relation::shape;

/// Whether the check holds of two fields' values, on which the interpreter and the constraints must agree.
fn holds(check: &Check, widths: [usize; 2], slots: usize, fields: [Vec<Vec<u8>>; 2]) -> bool {
    holds_at(check, widths, [slots; 2], fields.map(|values| values.into_iter().map(|it| (0, it)).collect()))
}

/// Like [`holds`], with each value's position, which is below 8.
fn holds_at(
    check: &Check,
    widths: [usize; 2],
    slots: [usize; 2],
    placed: [Vec<(usize, Vec<u8>)>; 2],
) -> bool {
    static READER: std::sync::LazyLock<Reader> = std::sync::LazyLock::new(lines);
    let rooms = [0, 1].map(|at| Room { width: widths[at], values: 0..=slots[at] }).to_vec();
    let reading =
        Reading { readers: vec![READER.clone()], fields: rooms, most_picks: 0, checks: vec![check.clone()] };
    let plan = Plan::new(reading, vec![vec![Plain::known(0); 7]]).unwrap();
    let mut trace = Trace::new(&plan, |_| 0, &[]);
    trace.values = placed
        .iter()
        .map(|values| values.iter().map(|(at, it)| (*at, it.clone().into())).collect())
        .collect();
    let starts =
        placed.each_ref().map(|values| values.iter().map(|it| Pick { page: 0, offset: it.0 }).collect());
    let fields = placed.map(|values| values.into_iter().map(|it| it.1).collect());
    let bits: Vec<Bit> = trace.committed(&plan).to_vec();
    let mut checker = shape::Trace { hints: &mut Vec::new(), broken: false };
    Rule::Check(0).constrain(&plan, &|index| bits[index], &mut checker);
    assert_eq!(!checker.broken, check.holds(&fields, &starts), "{check:?} of {fields:?} at {starts:?}");
    !checker.broken
}

fn text(case: &mut Case, alphabet: &[u8], most: usize) -> Vec<u8> {
    (0..case.below(most + 1)).map(|_| alphabet[case.below(alphabet.len())]).collect()
}

fn texts(case: &mut Case, alphabet: &[u8], width: usize, most: usize) -> Vec<Vec<u8>> {
    (0..case.below(most + 1)).map(|_| text(case, alphabet, width)).collect()
}

/// Runs `trial` on many seeds, and makes sure that both outcomes are common.
fn both_ways(trial: impl Fn(&mut Case) -> bool) {
    let held = (0..2000).filter(|&seed| trial(&mut Case::new(seed))).count();
    assert!((30..1970).contains(&held), "{held}");
}

/// A zero byte looks like padding, and the others differ in one bit.
const FEW: &[u8] = b"\0a\xe1";

#[test]
fn shown_values_are_exactly_the_slots() {
    both_ways(|case| {
        let check = Check::Are { field: FIRST, values: texts(case, FEW, 2, 3) };
        holds(&check, [1, 0], 2, [texts(case, FEW, 1, 2), Vec::new()])
    });
}

#[test]
fn values_follow_their_leads_exactly_if_they_alternate() {
    both_ways(|case| {
        let mut text = b"lplplp"[..case.below(7)].to_vec();
        (0..case.below(3)).for_each(|_| text.insert(case.below(text.len() + 1), b"lp "[case.below(3)]));
        let placed = b"lp".map(|of| {
            Vec::from_iter((0..text.len()).filter(|&at| text[at] == of).map(|at| (at, Vec::new())))
        });
        let slots = placed.each_ref().map(|values| values.len() + case.below(3));
        let but_last = case.below(2) == 0;
        let held = holds_at(&Check::Follows { lead: FIRST, field: SECOND, but_last }, [0, 0], slots, placed);
        text.retain(|&byte| byte != b' ');
        assert_eq!(held, text.chunks(2).all(|pair| pair == b"lp" || but_last && pair == b"l"));
        held
    });
}

#[test]
fn values_are_counted_as_in_the_clear() {
    both_ways(|case| {
        let values = [vec![Vec::new(); case.below(21)], texts(case, b"01234689", 2, 1)];
        holds(&Check::Counted { field: FIRST, count: SECOND }, [0, 2], 20, values)
    });
    // One digit has four bits, and the fifth must count too.
    let values = [vec![Vec::new(); 17], vec![b"1".into()]];
    assert!(!holds(&Check::Counted { field: FIRST, count: SECOND }, [0, 1], 20, values));
}

#[test]
fn gaps_close_wherever_they_are() {
    let every_short =
        (0..1 << 11).map(|set: usize| (0..11).map(|at| (set >> at & 1) as u8 * (at + 1)).collect());
    let long = (0..200)
        .map(|seed| text(&mut Case::new(seed), &b"\0\0\0\0\0\0\0\0ab\xff"[seed as usize % 8..], MAX_WIDTH));
    for value in long.chain(every_short) {
        let slot = |value: &[u8], width| slot::Slot::<Bit>::holding(Vec::new(), width, Some(value));
        let checker = &mut shape::Trace { hints: &mut Vec::new(), broken: false };
        let closed = gaps::close(&slot(&value, value.len()), checker);
        let expected = slot(&gaps::without(&value), value.len()).bytes;
        assert!(
            closed.as_flattened().iter().map(|bit| bit.0).eq(expected.as_flattened().iter().map(|bit| bit.0))
        );
    }
}

#[test]
fn links_hold_as_in_the_clear_whatever_the_widths() {
    both_ways(|case| {
        let check = Check::Same(Field(case.below(2) as u8), Field(case.below(2) as u8));
        holds(&check, [1, 2], 3, [texts(case, FEW, 1, 3), texts(case, FEW, 2, 3)])
    });
}

#[test]
fn lists_are_compared_as_in_the_clear_whatever_the_widths() {
    both_ways(|case| {
        let mut fields = [FIRST, SECOND];
        fields.rotate_left(case.below(2));
        holds(
            &Check::Starts(fields[0], fields[1]),
            [1, 2],
            2,
            [texts(case, FEW, 1, 2), texts(case, FEW, 2, 2)],
        )
    });
}

#[test]
fn amounts_of_any_bytes_add_up_as_in_the_clear() {
    both_ways(|case| {
        let mut bounds = || {
            let mut bound = |far: i128| match case.below(4) {
                0 => case.below(2000) as i128 - 1000,
                1 => case.below(5) as i128 - 2,
                _ => far,
            };
            bound(i128::MIN)..=bound(i128::MAX)
        };
        let (each, total) = (bounds(), bounds());
        let check = Check::Amounts { field: FIRST, decimals: case.below(4) as u8, each, total };
        holds(&check, [6, 0], 3, [texts(case, b"00123456789..-,/:\0", 6, 3), Vec::new()])
    });
}

#[test]
fn a_total_is_exact_to_the_last_decimal() {
    let exactly = |values: &[&str], width: usize, decimals: u8, sum: i128| {
        let values: Vec<Vec<u8>> = values.iter().map(|&value| value.into()).collect();
        let within = |total| {
            let check = Check::Amounts { field: FIRST, decimals, each: ANY, total };
            holds(&check, [width, 0], values.len(), [values.clone(), Vec::new()])
        };
        assert!(
            within(sum..=sum) && !within(sum + 1..=i128::MAX) && !within(i128::MIN..=sum - 1),
            "{values:?}"
        );
    };
    exactly(&["$1,234.56", "0.5", "7", "12.", "3.10-"], 9, 2, 123_456 + 50 + 700 + 1200 - 310);
    exactly(&["-0", "0"], 2, 0, 0);
    exactly(&["999"; 4], 3, 0, 3996);
    exactly(&["9".repeat(36).as_str(); check::MAX_COMPARED], 36, 0, 64 * (10_i128.pow(36) - 1));
    exactly(
        &[format!("-{}", "9".repeat(31)).as_str(); check::MAX_COMPARED],
        32,
        4,
        -640_000 * (10_i128.pow(31) - 1),
    );
}

/// Marks digits as `pattern` says, and leaves the other bytes.
pub fn spell_date(pattern: &str, text: &str) -> Vec<u8> {
    let mut month = 0;
    let mark = |(part, byte): (u8, u8)| match part {
        b'y' => DatePart::Year.digit(byte - b'0'),
        b'm' => {
            month = 10 * month + byte - b'0';
            DatePart::Month.digit(month)
        }
        b'd' => DatePart::Day.digit(byte - b'0'),
        _ => byte,
    };
    pattern.bytes().zip(text.bytes()).map(mark).collect()
}

#[test]
fn dates_are_compared_in_any_spelling() {
    let within = Date { year: 2026, month: 9, day: 30 }..=Date { year: 2027, month: 1, day: 2 };
    let check = Check::Dates { field: FIRST, within };
    for (pattern, text, is_within) in [
        ("yyyy-mm-dd", "2026-09-29", false),
        ("yyyy-mm-dd", "2026-09-30", true),
        ("yyyymmdd", "20261001", true),
        ("m/d/yyyy", "1/2/2027", true),
        ("d/m/yyyy", "1/2/2027", false),
        ("dd.mm.yyyy", "31.12.2026", true),
        ("dd.mm.yyyy", "31.12.2025", false),
        ("yyyy-mm-dd       ", "2027-01-02T23:59Z", true),
        ("yyyy-mm-dd       ", "2027-01-03T00:00Z", false),
    ] {
        let values = vec![spell_date(pattern, text)];
        assert_eq!(holds(&check, [17, 0], 2, [values, Vec::new()]), is_within, "{text}");
    }
}

#[test]
fn dates_of_any_bytes_are_compared_as_in_the_clear() {
    both_ways(|case| {
        let mut date = || Date {
            year: [0, 1, 9, 11, 9999][case.below(5)],
            month: case.below(12) as u8,
            day: case.below(12) as u8,
        };
        let check = Check::Dates { field: FIRST, within: date()..=date() };
        let alphabet = b"\x90\x91\x99\xa0\xa1\xa9\xaf\xb0\xb1\xb9\x81\xd11";
        holds(&check, [16, 0], 2, [texts(case, alphabet, 16, 2), Vec::new()])
    });
}

#[test]
fn spelled_values_are_the_slots_but_for_zero_bytes() {
    both_ways(|case| {
        let check = Check::Spell { field: FIRST, values: texts(case, FEW, 3, 3) };
        holds(&check, [2, 0], 2, [texts(case, FEW, 2, 2), Vec::new()])
    });
}

#[test]
fn decimals_that_were_cut_off_count_against_each_bound() {
    let check = |each, total| Check::CutAmounts { field: FIRST, decimals: 0, each, total };
    let of = |check: &Check, values: &[&str]| {
        holds(check, [3, 0], 2, [values.iter().map(|it| it.as_bytes().to_vec()).collect(), Vec::new()])
    };
    assert!(of(&check(-3..=3, -9..=9), &["3a", "-2j"]));
    assert!(!of(&check(-3..=3, -9..=9), &["3ab"]));
    assert!(!of(&check(-3..=3, -9..=9), &["-3b"]));
    assert!(!of(&check(-3..=3, -9..=5), &["2b", "2b"]));
    both_ways(|case| {
        let [each, total] = [(); 2].map(|()| -(case.below(5) as i128)..=case.below(5) as i128);
        holds(&check(each, total), [3, 0], 2, [texts(case, b"0129-abjk", 3, 2), Vec::new()])
    });
}

#[test]
fn each_value_has_a_twin_at_its_place_in_the_copy() {
    let check = Check::Twinned { field: FIRST, twin: Field(1), pages: [0, 1] };
    let fields = vec![Room { width: 0, values: 0..=3 }; 2];
    let reading = Reading { readers: vec![lines(); 2], fields, most_picks: 0, checks: vec![check.clone()] };
    let plan = Plan::new(reading, vec![vec![Plain::known(0); 5]; 2]).unwrap();
    both_ways(|case| {
        let starts = [0, 1]
            .map(|page| Vec::from_iter((0..case.below(4)).map(|_| Pick { page, offset: case.below(5) })));
        let slot = |&pick: &Pick| (plan.position_of(pick).unwrap(), Vec::new().into());
        let mut trace = Trace::new(&plan, |_| 0, &[]);
        trace.values = starts.iter().map(|picks| picks.iter().map(slot).collect()).collect();
        let bits: Vec<Bit> = trace.committed(&plan).to_vec();
        let mut checker = shape::Trace { hints: &mut Vec::new(), broken: false };
        Rule::Check(0).constrain(&plan, &|index| bits[index], &mut checker);
        assert_eq!(!checker.broken, check.holds(&[], &starts), "{starts:?}");
        !checker.broken
    });
}

#[test]
fn an_exponent_moves_letters_and_spare_bytes_before_the_point() {
    let check = |is_cut, each, total| Check::ScaledAmounts {
        field: FIRST,
        width: 8,
        decimals: 1,
        is_cut,
        each,
        total,
    };
    let is =
        |value: &str, units| holds(&check(true, units, ANY), [8, 0], 1, [vec![value.into()], Vec::new()]);
    assert!(is("1.2fPS", 12_500..=12_500));
    assert!(is("-1.2fdQ", -126..=-125) && !is("-1.2fdQ", -125..=-125));
    assert!(is("7W", 700_000_000..=700_000_000) && !is("7X", ANY));
    assert!(is("7.5P~e", 0..=1) && !is("7.5P~e", 0..=0));
    both_ways(|case| {
        let [each, total] = [(); 2].map(|()| -(case.below(300) as i128)..=case.below(30_000) as i128);
        holds(
            &check(case.below(2) == 0, each, total),
            [8, 0],
            2,
            [texts(case, b"0019-.abijkPQR_~\0", 8, 2), Vec::new()],
        )
    });
}

#[test]
fn masks_and_placeholders_are_told_as_in_the_clear() {
    both_ways(|case| {
        let alphabet = [&b"99999-\08"[..], b"xx#XX1\0\0", b"aaaaaA*\xe1", b"c00001"][case.below(4)];
        let check = Check::Unmasked {
            field: FIRST,
            needs_digit: case.below(2) == 0,
            digits_vary: case.below(2) == 0,
        };
        holds(&check, [7, 0], 2, [texts(case, alphabet, 7, 2), Vec::new()])
    });
}
