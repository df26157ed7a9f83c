//! How a draft finds the spelling of amounts and dates.

use blindnotary_draft::Question;
use serde_json::json;

use crate::{JSON, Outcome, draft};

fn page(value: &str) -> String {
    json!({"v": value}).to_string()
}

fn drafted(kind: &str, own: &str, other: &str) -> Outcome {
    let is_time = own.bytes().all(|it| it.is_ascii_digit());
    let zone = if is_time { "from=2026-10-02" } else { "from=2026-10-02; set v.utc_offset=+00:00" };
    let test = if kind == "date" { zone } else { "at_least=5000" };
    draft(JSON, &[&page(own), &page(other)], &format!("{kind} v={own}; set v.{test}"))
}

#[test]
fn small_samples_give_the_spelling_of_large_values() {
    for (kind, own, other, passes, fails) in [
        ("amount", "$312.40", "-$7.00", "$1,250,000.00", "-$6,000.00"),
        ("amount", "-$312.40", "$7", "$5,000", "$4,999.99"),
        ("amount", "12,50 €", "1.000,00 €", "5.000,00 €", "5,00 €"),
        ("amount", "CHF 1'000.00", "CHF 2.00", "CHF 15'000.00", "EUR 15'000.00"),
        ("amount", "1,234.567", "2.000", "5,000.000", "5.000"),
        (
            "date",
            "2026-03-04T10:00:00Z",
            "2026-03-05T10:00:00Z",
            "2026-10-02T00:00:00.123+02:00",
            "2026-02-10T00:00:00Z",
        ),
        ("date", "03/04/2026", "03/25/2026", "10/02/2026", "02/10/2026"),
        ("date", "Tue, 3 Nov 2026", "Wed, 4 Nov 2026", "Fri, 2 Oct 2026", "Thu, 1 Oct 2026"),
        (
            "date",
            "Dec. 5, 2026, 6 p.m.",
            "Nov. 5, 2026, noon",
            "March 3, 2027, midnight",
            "Sept. 3, 2026, noon",
        ),
        ("date", "1790000000", "1790000001", "1798675200", "1700000000"),
    ] {
        drafted(kind, own, other).judge(&[&page(passes)], &[&page(fails)]);
    }
}

#[test]
fn a_spelling_that_the_samples_leave_open_is_asked_about() {
    for (kind, own, other) in [
        ("amount", "1.234", "2.000"),
        ("amount", "600000", "70"),
        ("amount", "12,50 €", "1,00 €"),
        ("date", "03/04/2026", "05/06/2026"),
        ("date", "3 May 2026", "4 May 2026"),
    ] {
        assert_eq!(drafted(kind, own, other).asked(), ["v.like"], "{own}");
    }
}

#[test]
fn every_reading_of_an_amount_is_offered_with_its_value() {
    let offered = |own: &str, other: &str| {
        let Outcome::Asks(questions) = drafted("amount", own, other) else {
            panic!("{own} raised no question")
        };
        let [Question::Choice { choices, .. }] = &questions[..] else { panic!("{questions:?}") };
        Vec::from_iter(choices.iter().map(|(like, meaning)| format!("{like}: {meaning}")))
    };
    assert_eq!(
        offered("920.500 KWD", "12.500 KWD"),
        ["1,234.567 KWD: 920.500 KWD is 920.500", "1.234,56 KWD: 920.500 KWD is 920500.00"]
    );
    assert_eq!(
        offered("920,500", "12,500")[..2],
        ["1,234.56: 920,500 is 920500.00", "1.234,567: 920,500 is 920.500"]
    );
    assert!(offered("1'200", "5").contains(&"1'234.56: 1'200 is 1200.00".to_owned()));
    drafted("amount", "920.500", "12.5").judge(&[&page("5000.250")], &[&page("9.500")]);
}
