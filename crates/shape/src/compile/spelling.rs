//! What a value of each type looks like in a JSON page, and what its slot gets.
//!
//! The proof's checks skip bytes that they don't know, so these patterns alone refuse a wrong spelling.

use blindnotary_zk::relation::reading::DatePart;

use super::machine::{Out, Pattern};
use crate::language::{Kind, Word};
use crate::like::{AmountLike, DateLike, Piece, is_plain};

const HEX: &str = "0123456789abcdef";

/// The value between its quotes.
pub fn quoted(kind: &Kind) -> Pattern {
    match kind {
        Kind::Name => containing(letter(), unit()),
        Kind::Text | Kind::Word { .. } => {
            containing(letter().or(digit()).or(escape(["0", "0", "3", "0123456789"])), unit())
        }
        // No escapes, so that an id has one spelling.
        Kind::Id => {
            containing(copied(|byte| byte.is_ascii_alphanumeric()), copied(|it| is_plain(it) && it != b' '))
        }
        Kind::Date { like, .. } => date(like),
        Kind::Amount { like, .. } => amount(like),
    }
}

/// The value as a JSON number, if it may be one.
pub fn bare(kind: &Kind) -> Option<Pattern> {
    match kind {
        Kind::Id => Some(digits()),
        Kind::Amount { like, .. } if like.is_plain() => Some(amount(like)),
        _ => None,
    }
}

pub fn one_of(words: &[Word]) -> Pattern {
    let word = |word: &Word| {
        let start = Pattern::text(&word.text, Out::Copy);
        if word.is_prefix { start.then(unit().repeated()) } else { start }
    };
    Pattern::Either(words.iter().map(word).collect())
}

pub fn digits() -> Pattern {
    digit().then(digit().repeated())
}

fn digit() -> Pattern {
    Pattern::byte(b'0'..=b'9', Out::Copy)
}

fn copied(test: impl Fn(u8) -> bool) -> Pattern {
    Pattern::byte((0..=u8::MAX).filter(|&byte| test(byte)), Out::Copy)
}

fn containing(needed: Pattern, other: Pattern) -> Pattern {
    other.clone().repeated().then(needed).then(other.repeated())
}

/// One byte of a string, or one whole escape.
fn unit() -> Pattern {
    let short = Pattern::bytes("\\", Out::Copy).then(Pattern::byte(*b"\"\\/bfnrt", Out::Copy));
    copied(|byte| byte >= b' ' && !b"\"\\".contains(&byte)).or(short).or(escape([HEX; 4]))
}

/// `\u` and one of each place's digits, in either case.
fn escape(places: [&str; 4]) -> Pattern {
    let place = |digits: &str| copied(|byte| digits.as_bytes().contains(&byte.to_ascii_lowercase()));
    Pattern::bytes("\\u", Out::Copy).then(Pattern::InTurn(places.map(place).to_vec()))
}

/// Enough of a character to tell that it is an ASCII letter, or is from U+00C0 on but in neither
/// U+2000 to U+303F nor U+FE00 to U+FEFF.
fn letter() -> Pattern {
    Pattern::Either(vec![
        copied(|byte| matches!(byte, b'A'..=b'Z' | b'a'..=b'z' | 0xc3..=0xe1 | 0xe4..=0xee | 0xf0..=0xf4)),
        copied(|byte| byte == 0xe3).then(copied(|byte| matches!(byte, 0x81..=0xbf))),
        copied(|byte| byte == 0xef).then(copied(|byte| matches!(byte, 0x80..=0xb7 | 0xbc..=0xbf))),
        escape(["0", "0", "46", "123456789abcdef"]),
        escape(["0", "0", "57", "0123456789a"]),
        escape(["0", "0", "cdef", HEX]),
        escape(["03", "123456789abcdef", HEX, HEX]),
        escape(["1456789abcde", HEX, HEX, HEX]),
        escape(["3", "0", "456789abcdef", HEX]),
        escape(["f", "0123456789abcdf", HEX, HEX]),
    ])
}

/// Keeps the digits and the sign, and writes `.` for the decimal mark. All else becomes a filler, since a
/// dot between thousands or a digit inside an escape would change the amount.
fn amount(like: &AmountLike) -> Pattern {
    let filler = |text: &str| Pattern::text(text, Out::FILLER);
    let minus = || Pattern::bytes("-", Out::Copy);
    let start = minus().then(filler(&like.prefix)).or(filler(&like.prefix).then(minus().optional()));
    let whole = like.group.map_or_else(digits, |group| {
        digit().times(1, 3).then(filler(&group.to_string()).then(digit().times(3, 3)).repeated())
    });
    let fraction = like.mark.map(|mark| {
        let mark = Pattern::bytes(&mark.to_string(), Out::Write(b'.'));
        mark.then(digit().times(1, like.decimals.into())).optional()
    });
    Pattern::InTurn([start, whole].into_iter().chain(fraction).chain([filler(&like.suffix)]).collect())
}

/// Tags each digit with its part, and fits only days that exist.
fn date(like: &DateLike) -> Pattern {
    let century = |numbers: &mut dyn Iterator<Item = u8>| numbered(DatePart::Year, numbers, 2);
    let any_year = || century(&mut (0..100)).times(2, 2);
    let leap_year = (century(&mut (0..100)).then(century(&mut (4..100).step_by(4))))
        .or(century(&mut (0..100).step_by(4)).then(century(&mut (0..1))));
    let cases = [
        (any_year(), &[1, 3, 5, 7, 8, 10, 12][..], 1..=31),
        (any_year(), &[4, 6, 9, 11], 1..=30),
        (any_year(), &[2], 1..=28),
        (leap_year, &[2], 29..=29),
    ];
    let cases = cases.map(|(year, months, days)| {
        let piece = |piece: &Piece| match piece {
            Piece::Year => year.clone(),
            Piece::Month => numbered(DatePart::Month, months.iter().copied(), like.fewest_digits()),
            Piece::Named(names) => {
                Pattern::Either(months.iter().map(|&it| named(it, &names[usize::from(it) - 1])).collect())
            }
            Piece::Day => numbered(DatePart::Day, days.clone(), like.fewest_digits()),
            Piece::Literal(literal) => Pattern::text(&literal.to_string(), Out::FILLER),
        };
        Pattern::InTurn(like.pieces.iter().map(piece).collect())
    });
    let tail = Pattern::byte((0..=u8::MAX).filter(|&byte| like.has_tail && is_plain(byte)), Out::FILLER);
    Pattern::Either(cases.to_vec()).then(tail.repeated())
}

/// One of some numbers below 100, with at least `fewest` digits.
fn numbered(part: DatePart, numbers: impl Iterator<Item = u8>, fewest: usize) -> Pattern {
    let digit = |digit: u8| Pattern::byte([b'0' + digit], Out::digit(part, digit));
    let number = |number: u8| {
        let tens = digit(number / 10);
        if number < 10 && fewest < 2 { tens.optional() } else { tens }.then(digit(number % 10))
    };
    Pattern::Either(numbers.map(number).collect())
}

/// A month's name. Its first two letters settle the tens of its number, and its first three the rest.
fn named(month: u8, name: &str) -> Pattern {
    let letter = |(index, byte): (usize, u8)| match index {
        1 => Pattern::byte([byte], Out::digit(DatePart::Month, month / 10)),
        2 => Pattern::byte([byte], Out::digit(DatePart::Month, month % 10)),
        _ => Pattern::byte([byte], Out::FILLER),
    };
    Pattern::InTurn(name.bytes().enumerate().map(letter).collect())
}
