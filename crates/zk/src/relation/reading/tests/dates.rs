//! Only the reader decides which bytes of a date are its digits.

use super::*;

/// Reads a day, a month and a year between no-break spaces, whose bytes get the label `between`. The
/// month is a digit, or `X` for October.
fn dated(between: Label) -> Reading {
    let step = |&part: &usize, byte: u8, picked: bool| match byte {
        _ if picked => None,
        b'X' if part == 1 => Some((part, Label::Write(FIRST, DatePart::Month.digit(10)))),
        b'0'..=b'9' => Some((part, Label::Write(FIRST, DatePart::ALL[part].0.digit(byte - b'0')))),
        0xc2 => Some((part, between)),
        0xa0 if part < 2 => Some((part + 1, between)),
        _ => None,
    };
    let reader = Reader::explore(|byte| byte, 0, step, |&part| (part == 2).then_some(Label::End(FIRST)));
    let within = Date { year: 2026, month: 10, day: 1 }..=Date { year: 2026, month: 10, day: 31 };
    Reading {
        readers: vec![reader.unwrap()],
        fields: vec![Room { width: 12, values: 1..=1 }],
        most_picks: 0,
        checks: vec![Check::Dates { field: FIRST, within }],
    }
}

/// Whether a proof is accepted that the 15th of `month` is in October.
fn is_proved(reading: Reading, month: &str) -> Result<bool, ReadingError> {
    let mut case = Case::new(1);
    let page = case.text(Key::SERVER, format!("15\u{a0}{month}\u{a0}2026").as_bytes());
    case.relation.read(reading, vec![page])?;
    Ok(case.verdict_on(&case.witness_picking(&[]).0).is_ok())
}

#[test]
fn a_copied_space_cannot_change_the_month() {
    // The space's last byte is also the month's digit 0.
    assert_eq!(is_proved(dated(Label::Copy(FIRST)), "1"), Err(ReadingError::CopiedIntoDate(FIRST)));
    assert_eq!(is_proved(dated(Label::Write(FIRST, b' ')), "1"), Ok(false));
    assert_eq!(is_proved(dated(Label::Write(FIRST, b' ')), "X"), Ok(true));
}

#[test]
fn a_date_may_copy_any_byte_that_is_no_digit_of_one() {
    for (copied, picked) in (0..=u8::MAX).flat_map(|byte| [(byte, false), (byte, true)]) {
        let step = |(): &(), byte: u8, is_picked: bool| {
            ((byte, is_picked) == (copied, picked)).then_some(((), Label::Copy(FIRST)))
        };
        let reader = Reader::explore(|byte| byte, (), step, |()| Some(Label::End(FIRST))).unwrap();
        let mut reading = dated(Label::Write(FIRST, b' '));
        reading.readers.push(reader);
        assert_eq!(reading.validate().is_err(), (0x90..=0xbf).contains(&copied), "{copied:#x}");
        reading.checks.clear();
        assert_eq!(reading.validate(), Ok(()));
    }
}
