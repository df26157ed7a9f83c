//! Sums of hidden numbers, against integer arithmetic and with provers who lie about them.

use super::*;
use crate::relation::{Term, Total};

fn total(numbers: &[&str], [at_least, at_most]: [Option<&str>; 2]) -> Shape {
    let term = |number: &&str| Term {
        len: number.len() as u8,
        decimals: number.split_once('.').map_or(0, |(_, decimals)| decimals.len() as u8),
        negative: false,
    };
    let [at_least, at_most] = [at_least, at_most].map(|bound| bound.map(|text| text.parse().unwrap()));
    let total = Total::new(numbers.iter().map(term).collect(), ByteSet::of(b"-"), at_least, at_most);
    Shape::Total(total.into())
}

/// `units` of ten to the power of minus `decimals`.
fn spelled(units: i128, decimals: usize) -> String {
    let digits = format!("{:0>1$}", units.abs(), decimals + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals);
    format!("{}{whole}{}{fraction}", if units < 0 { "-" } else { "" }, if decimals > 0 { "." } else { "" })
}

#[test]
fn a_total_is_exact() {
    let mut case = Case::new(1);
    for _ in 0..3000 {
        let mut exact = 0;
        let mut numbers = Vec::new();
        for _ in 0..case.below(9) {
            let (top, decimals) = (10_i128.pow(case.below(28) as u32), case.below(4));
            let any = (0..4).fold(0, |bits, _| bits << 24 | case.below(1 << 24) as i128) % top;
            let units = [any, top - 1][case.below(2)] * [1, 1, -1][case.below(3)];
            exact += units * 10_i128.pow(4 - decimals as u32);
            numbers.push(spelled(units, decimals));
        }
        let numbers = Vec::from_iter(numbers.iter().map(String::as_str));
        for bound in [exact - 1, exact, exact + 1, 0, -exact] {
            let text = Some(spelled(bound, 4));
            let meets = |bounds| total(&numbers, bounds).admits(numbers.concat().as_bytes());
            let verdicts = [meets([text.as_deref(), None]), meets([None, text.as_deref()])];
            assert_eq!(verdicts, [exact >= bound, exact <= bound], "{numbers:?} and {text:?}");
        }
    }
}

#[test]
fn the_largest_numbers_do_not_wrap_around() {
    for (count, digits) in (1..=17).flat_map(|count| [1, 2, 3, 6, 39, 255].map(|digits| (count, digits))) {
        let number = "9".repeat(digits);
        let numbers = vec![number.as_str(); count];
        let meets = |bounds| total(&numbers, bounds).admits(numbers.concat().as_bytes());
        assert!(meets([Some("-9"), None]) && !meets([None, Some("-9")]) && !meets([None, Some("8")]));
    }
}

#[test]
fn a_false_total_fails_whatever_is_committed() {
    let case = |numbers: &[&str]| {
        let mut case = Case::new(2);
        case.hide(total(numbers, [Some("5000"), Some("6000")]), numbers.concat().as_bytes());
        case
    };
    let mut honest = case(&["3000", "2000.0"]);
    assert_eq!(honest.verdict(), Ok(()));
    let (hints, good) = (honest.layout().hints..honest.layout().messages, honest.witness());
    for numbers in [["3000", "1999.9"], ["9000", "-400.0"], ["-300", "5000.0"]] {
        let mut liar = case(&numbers);
        assert!(matches!(liar.prove(), Err(ProveError::BrokenShape { .. })));
        assert_eq!(liar.verdict(), REFUSED);
        let mut witness = liar.witness();
        witness.bytes[hints.clone()].copy_from_slice(&good.bytes[hints.clone()]);
        assert_eq!(liar.verdict_on(&witness), REFUSED);
    }
    for at in hints.step_by(3) {
        let mut witness = honest.witness();
        witness.bytes[at] ^= 1 << (at % 8);
        assert_eq!(honest.verdict_on(&witness), REFUSED);
    }
}
