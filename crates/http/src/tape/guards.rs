//! Checks of the tape that no reader's test would miss if they were left out.

use blindnotary_zk::relation::ByteSet;

use super::*;

const HIDDEN: [Range<usize>; 2] = [0..1, 2..3];

fn kind<T>(result: Result<T>) -> Option<Kind> {
    result.err().map(|error| error.kind)
}

/// A byte has one mark, so the second would replace what the first walk relies on.
#[test]
fn a_hidden_byte_under_another_rule_cannot_join_a_string() {
    let mut tape = Tape::hiding(b"\0a\0\"", &HIDDEN);
    assert_eq!(tape.until(0, Set::of(b"\"")), Ok(3));
    assert_eq!(kind(tape.string_end(0)), Some(Kind::Disclosure));
}

#[test]
fn a_shape_is_checked_in_shown_bytes_and_counted_in_hidden_ones() {
    let mut tape = Tape::hiding(b"\0a\0", &HIDDEN);
    let mut require = |range, set| tape.require(vec![range], Shape::Without(ByteSet::of(set)));
    assert_eq!(kind(require(1..2, b"a")), Some(Kind::Selector));
    assert_eq!((0..=MAX_REQUIRED).position(|_| require(0..1, b"a").is_err()), Some(MAX_REQUIRED));
}

#[test]
fn effort_runs_out() {
    let mut tape = Tape::open(b"");
    (0..4).for_each(|_| tape.spend((Effort::MAX / 4) as usize).unwrap());
    assert_eq!(kind(tape.spend(1)), Some(Kind::TooLarge));
}

#[test]
fn a_rule_gives_way_only_to_one_that_implies_it() {
    let digit = Set::of(b"7");
    let mut string = Tape::hiding(b"\0a\0\"", &HIDDEN);
    assert_eq!(string.string_end(0), Ok(3));
    assert_eq!(kind(string.until(0, digit)), Some(Kind::Disclosure));

    let mut number = Tape::hiding(b"\0a\0", &HIDDEN);
    assert_eq!(number.threshold(0..1, 0), Ok(()));
    assert_eq!(kind(number.until(0, digit)), Some(Kind::Disclosure));
    assert_eq!(kind(number.threshold(1..2, 0)), Some(Kind::Selector));
    assert_eq!(number.until(2, digit), Ok(3));
    assert_eq!(kind(number.threshold(2..3, 0)), Some(Kind::Selector));
}

#[test]
fn a_set_has_no_byte_beyond_ascii_and_a_range_no_empty_piece() {
    assert!((128..=255).all(|byte| !Set::of(b"\0").contains(byte)));
    assert_eq!(Vec::from_iter(scatter(1..4, &[0..2, 5..7, 9..11], &[2, 4, 6])), [1..2, 5..7]);
    assert!(Tape::open(b"").is_empty() && !Tape::open(b"a").is_empty());
}
