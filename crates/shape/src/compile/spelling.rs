//! What a value of each type looks like in a page, and what its slot gets.
//!
//! The proof's checks skip bytes that they don't know, so these patterns alone refuse a wrong spelling.

use blindnotary_zk::relation::reading::{DatePart, EXPONENT, TINY};

use super::machine::{Out, Pattern};
use crate::escapes::{Escapes, forms};
use crate::language::{Field, Kind, Stands, Word};
use crate::like::{AmountLike, Calendar, DateLike, IdPattern, MAX_EXPONENT, Piece, Run, Sign, is_in_time};

/// A value of the field, without any quotes. For a word, that includes its test.
pub fn value(field: &Field, escapes: Escapes) -> Pattern {
    let out = of_escapes(field);
    let digit = || Pattern::Either(('0'..='9').map(|digit| escapes.char(digit, out, out)).collect());
    match &field.kind {
        Kind::Name => containing(escapes.any_letter(out), escapes, out),
        Kind::Word { take, .. } if !take.is_empty() => words(take, escapes, out),
        Kind::Text | Kind::Word { .. } => containing(escapes.any_letter(out).or(digit()), escapes, out),
        Kind::Id => match &field.pattern {
            Some(pattern) => runs(&pattern.runs, |_| true, escapes),
            None => id(escapes),
        },
        Kind::Date { like: DateLike::Calendar(calendar), .. } => date(calendar, field.show, escapes),
        Kind::Date { like: DateLike::Epoch(epoch), .. } => {
            fillers(&epoch.prefix, escapes).then(above_zero()).then(fillers(&epoch.suffix, escapes))
        }
        Kind::Amount { like, .. } => {
            let sign = |c: char| {
                Escapes::None.char(c, Out::FILLER, if c == '+' { Out::FILLER } else { Out::Write(b'-') })
            };
            let scaled = Pattern::Either(['+', '-', '−'].map(sign).into()).optional().then(scaled(like));
            let plain = like.signs.iter().map(|it| amount(like, it, escapes));
            Pattern::Either(plain.chain(like.has_exponents.then_some(scaled)).collect())
        }
    }
}

/// What the first byte of an escape gives the field's slot.
pub fn of_escapes(field: &Field) -> Out {
    match field.kind {
        _ if !field.is_copied() => Out::Nothing,
        Kind::Name | Kind::Text | Kind::Word { .. } => Out::Copy,
        Kind::Id | Kind::Date { .. } | Kind::Amount { .. } => Out::FILLER,
    }
}

/// The values of the field that JSON has without quotes.
pub fn bare(field: &Field) -> Pattern {
    match &field.kind {
        Kind::Id => field.pattern.as_ref().map_or_else(whole_number, bare_id),
        Kind::Word { take, .. } => bare_words(take, of_escapes(field)),
        Kind::Date { like, .. } if like.is_plain() => value(field, Escapes::None),
        Kind::Amount { like, .. } if like.is_plain() => {
            let plain = whole_number().then(fraction(like, Escapes::None));
            Pattern::bytes("-", Out::Copy).optional().then(plain.or(scaled(like)))
        }
        _ => Pattern::NEVER,
    }
}

pub fn bare_words(words: &[Word], out: Out) -> Pattern {
    Pattern::Either(
        words.iter().filter(|it| it.may_be_bare()).map(|it| Pattern::bytes(&it.text, out)).collect(),
    )
}

/// A text that one of the words fits, with no output.
pub fn one_of(listed: &[Word], escapes: Escapes) -> Pattern {
    words(listed, escapes, Out::Nothing)
}

fn words(words: &[Word], escapes: Escapes, out: Out) -> Pattern {
    let spelled = |form: String| Pattern::InTurn(form.chars().map(|c| escapes.char(c, out, out)).collect());
    let [whole, first, inner] = [Stands::Alone, Stands::First, Stands::Anywhere].map(|stands| {
        let words = words.iter().filter(|word| word.stands == stands);
        Pattern::Either(words.flat_map(|word| forms(&word.text)).map(spelled).collect())
    });
    let has_inner = words.iter().any(|word| word.stands == Stands::Anywhere);
    let start = if has_inner { first.or(escapes.any_text(out).then(inner)) } else { first };
    whole.or(start.then(escapes.any_text(out)))
}

/// As JSON spells it.
pub fn whole_number() -> Pattern {
    Pattern::bytes("0", Out::Copy).or(above_zero())
}

fn above_zero() -> Pattern {
    Pattern::byte(b'1'..=b'9', Out::Copy).then(digit().repeated())
}

pub fn digits() -> Pattern {
    digit().then(digit().repeated())
}

fn digit() -> Pattern {
    Pattern::byte(b'0'..=b'9', Out::Copy)
}

fn containing(needed: Pattern, escapes: Escapes, out: Out) -> Pattern {
    escapes.any_char(out).repeated().then(needed).then(escapes.any_text(out))
}

fn fillers(text: &str, escapes: Escapes) -> Pattern {
    Pattern::InTurn(text.chars().map(|c| escapes.char(c, Out::FILLER, Out::FILLER)).collect())
}

/// Any spelling of one of `chars`. The slot gets fillers, and then the character if it is ASCII.
fn decoded(chars: impl Iterator<Item = char>, escapes: Escapes) -> Pattern {
    let last = |c: char| if c.is_ascii() { Out::Write(c as u8) } else { Out::FILLER };
    let (plain, escaped): (Vec<_>, Vec<_>) =
        chars.map(|c| (c, escapes.escaped(c, Out::FILLER, last(c)))).unzip();
    let (ascii, others): (Vec<_>, Vec<_>) =
        plain.into_iter().filter(|&c| escapes.allows(c)).partition(char::is_ascii);
    let others = others.into_iter().map(|c| escapes.plain(&c.to_string(), Out::FILLER));
    let ascii = Pattern::byte(ascii.into_iter().map(|c| c as u8), Out::Copy);
    Pattern::Either(escaped.into_iter().chain(others).chain([ascii]).collect())
}

/// Without its fillers, an id has one spelling. Spaces may only stand inside it.
fn id(escapes: Escapes) -> Pattern {
    let among = |test: fn(&char) -> bool| decoded((' '..='~').filter(test), escapes);
    let spaces = || among(|&c| c == ' ').repeated();
    let before = among(char::is_ascii_punctuation).then(spaces()).repeated();
    let after = spaces().then(among(char::is_ascii_graphic)).repeated();
    before.then(among(char::is_ascii_alphanumeric)).then(after)
}

/// The runs of an id's pattern, with only those characters that pass `test`.
fn runs(runs: &[Run], test: fn(&char) -> bool, escapes: Escapes) -> Pattern {
    let run = |run: &Run| {
        let one = decoded(run.chars.iter().copied().filter(test), escapes);
        match run.most {
            Some(most) => one.times(run.fewest, most),
            None => one.clone().times(run.fewest, run.fewest).then(one.repeated()),
        }
    };
    Pattern::InTurn(runs.iter().map(run).collect())
}

/// The whole numbers of JSON that fit `pattern`. Only zero starts with a zero.
fn bare_id(pattern: &IdPattern) -> Pattern {
    let mut rest = pattern.runs.clone();
    let first =
        Pattern::byte((b'1'..=b'9').filter(|&digit| rest[0].chars.contains(&digit.into())), Out::Copy);
    rest[0].fewest -= 1;
    rest[0].most = rest[0].most.map(|most| most - 1);
    let zero = if pattern.fits("0") { Pattern::bytes("0", Out::Copy) } else { Pattern::NEVER };
    first.then(runs(&rest, char::is_ascii_digit, Escapes::None)).or(zero)
}

/// An address whose query has `key`. The slot gets that key's first value, and fillers for all that follows.
pub fn in_address(key: &str, escapes: Escapes) -> Pattern {
    let but = |those: &[char], out: Out| {
        Pattern::Either(
            ('!'..='~').filter(|c| !those.contains(c)).map(|c| escapes.char(c, out, out)).collect(),
        )
    };
    let start = format!("{key}=");
    let departs =
        start.char_indices().map(|(at, c)| escapes.text(&start[..at]).then(but(&[c, '&'], Out::Nothing)));
    let ends_early = (0..start.len()).map(|at| escapes.text(&start[..at]));
    let other = Pattern::Either(departs.collect()).then(but(&['&'], Out::Nothing).repeated());
    let plain = decoded(('!'..='~').filter(|&c| Escapes::Url.allows(c)), escapes);
    let encoded = (' '..='~').map(|c| Escapes::Url.escaped(c, Out::FILLER, Out::Write(c as u8)));
    let in_value = Pattern::Either(encoded.chain([plain]).collect());
    Pattern::InTurn(vec![
        but(&['?'], Out::Nothing).repeated().then(escapes.text("?")),
        other.or(Pattern::Either(ends_early.collect())).then(escapes.text("&")).repeated(),
        escapes.text(&start).then(in_value.clone()).then(in_value.repeated()),
        fillers("&", escapes).then(but(&[], Out::FILLER).repeated()).optional(),
    ])
}

/// Keeps the digits, and writes `-` for the sign and `.` for the decimal mark. All else becomes a filler,
/// since a dot between thousands or a digit inside an escape would change the amount.
fn amount(like: &AmountLike, sign: &Sign, escapes: Escapes) -> Pattern {
    let grouped = |group: char| {
        let next = |len: usize| fillers(&group.to_string(), escapes).then(digit().times(len, len));
        let first = [2, 3].map(|len| digit().times(1, len).then(next(len).repeated()));
        Pattern::Either(first.into()).then(next(3))
    };
    let outline = sign.outline();
    let piece = |(at, c): (usize, char)| match c {
        '0' => like.group.map_or(Pattern::NEVER, grouped).or(digits()).then(fraction(like, escapes)),
        _ if like.is_minus(&outline[..at], c) => escapes.char(c, Out::FILLER, Out::Write(b'-')),
        _ => escapes.char(c, Out::FILLER, Out::FILLER),
    };
    Pattern::InTurn(outline.char_indices().map(piece).collect())
}

/// A decimal that is cut off becomes a letter, from `a` for zero on.
fn fraction(like: &AmountLike, escapes: Escapes) -> Pattern {
    let fraction = |mark: char| {
        let decimals = usize::from(like.decimals);
        let cut = (0..10).filter(|_| like.cuts).map(|digit| (b'0' + digit, Out::Write(b'a' + digit)));
        let long = digit().times(decimals, decimals).then(Pattern::Byte(cut.collect()).repeated());
        escapes.char(mark, Out::FILLER, Out::Write(b'.')).then(digit().times(1, decimals).or(long))
    };
    like.mark.map_or(Pattern::NEVER, fraction).optional()
}

/// A number with one digit before its point, and an exponent. The digits that this may move become letters too.
fn scaled(like: &AmountLike) -> Pattern {
    if !like.has_exponents {
        return Pattern::NEVER;
    }
    let decimals = usize::from(like.decimals);
    let letter = |digit: u8| Pattern::byte([b'0' + digit], Out::Write(b'a' + digit));
    let any_letter =
        || Pattern::Byte((0..10).map(|digit| (b'0' + digit, Out::Write(b'a' + digit))).collect());
    let mantissa = |first: Pattern, digit: Pattern, letter: Pattern, letters: Option<usize>| {
        let more =
            letters.map_or(letter.clone().repeated(), |most| letter.clone().times(0, most.saturating_sub(1)));
        let short = (decimals > 0).then(|| digit.clone().times(1, decimals));
        let long = (letters != Some(0)).then(|| digit.times(decimals, decimals).then(letter).then(more));
        let fraction = Pattern::bytes(".", Out::Write(b'.'))
            .then(Pattern::Either(short.into_iter().chain(long).collect()));
        first.then(fraction.optional()).then(Pattern::byte(*b"Ee", Out::Write(EXPONENT)))
    };
    let large = |exponent: u8| {
        let part = |digit: u8, bits: u8| Pattern::byte([b'0' + digit], Out::Write(EXPONENT | bits));
        let tens = exponent / 10;
        mantissa(digit(), digit(), any_letter(), (!like.cuts).then_some(exponent.into()))
            .then(Pattern::bytes("+", Out::FILLER).optional())
            .then(part(tens, tens).times(tens.into(), 1))
            .then(part(exponent % 10, exponent ^ tens))
    };
    let minus = || Pattern::bytes("-", Out::Write(TINY));
    let zero = || Pattern::bytes("0", Out::Copy);
    let places = Pattern::byte(b'0'..=b'9', Out::FILLER).times(1, 2);
    let mut all = vec![mantissa(zero(), zero(), letter(0), None).then(minus()).then(places)];
    if like.cuts {
        // These letters say that something was cut off.
        let places = (like.decimals + 1..100)
            .map(|it| letter(it / 10).times((it >= 10).into(), 1).then(letter(it % 10)));
        let mantissa = mantissa(Pattern::byte(b'1'..=b'9', Out::Copy), digit(), any_letter(), None);
        all.push(mantissa.then(minus()).then(Pattern::Either(places.collect())));
    }
    all.extend((0..=MAX_EXPONENT).map(large));
    Pattern::Either(all)
}

/// Tags each digit with its part, and fits only days that exist. A time is kept only if it `is_shown`.
fn date(like: &Calendar, is_shown: bool, escapes: Escapes) -> Pattern {
    let years = |first: u8, step: usize| numbered(DatePart::Year, (first..100).step_by(step), 2);
    // The slot of a short year counts from the first of its hundred, which starts a decade.
    let short_years = |step: usize| {
        let year = |year: u8| {
            let tens = (i16::from(year) - like.first_year()).rem_euclid(100) as u8 / 10;
            let digit = |spelled: u8, written: u8| {
                Pattern::byte([b'0' + spelled], Out::digit(DatePart::Year, written))
            };
            digit(year / 10, tens).then(digit(year % 10, year % 10))
        };
        Pattern::Either((0..100).step_by(step).map(year).collect())
    };
    let any_year = || [years(10, 1).then(years(0, 1)), short_years(1)];
    let leap_year = [years(10, 1).then(years(4, 4)).or(years(12, 4).then(years(0, 100))), short_years(4)];
    let cases = [
        (any_year(), &[1, 3, 5, 7, 8, 10, 12][..], 1..=31),
        (any_year(), &[4, 6, 9, 11], 1..=30),
        (any_year(), &[2], 1..=28),
        (leap_year, &[2], 29..=29),
    ];
    let case = |([year, short_year], months, days): ([Pattern; 2], &[u8], std::ops::RangeInclusive<u8>)| {
        let piece = |(at, piece): (usize, &Piece)| match piece {
            Piece::Year => year.clone(),
            Piece::ShortYear => short_year.clone(),
            Piece::Month => numbered(DatePart::Month, months.iter().copied(), like.fewest_digits()),
            Piece::Named(names) => {
                let wanted = names.iter().filter(|(month, _)| months.contains(month));
                Pattern::Either(wanted.map(|(_, name)| named(name, names, escapes)).collect())
            }
            Piece::Day => numbered(DatePart::Day, days.clone(), like.fewest_digits()),
            Piece::Literal(literal) => fillers(&literal.to_string(), escapes),
            Piece::Any => {
                let chars = (' '..='~').chain(['\u{a0}', '\u{202f}']);
                let chars =
                    chars.filter(|&c| is_in_time(c) && like.pieces.get(at + 1) != Some(&Piece::Literal(c)));
                let dropped =
                    Pattern::Either(chars.clone().map(|c| fillers(&c.to_string(), escapes)).collect());
                if is_shown { decoded(chars, escapes) } else { dropped }.repeated()
            }
        };
        Pattern::InTurn(like.pieces.iter().enumerate().map(piece).collect())
    };
    Pattern::Either(cases.map(case).into())
}

/// One of some numbers below 100, with at least `fewest` digits.
fn numbered(part: DatePart, numbers: impl Iterator<Item = u8>, fewest: usize) -> Pattern {
    // A month is one digit, which its last byte writes.
    let last = |number: &u8| {
        (b'0' + number % 10, Out::digit(part, if part == DatePart::Month { *number } else { number % 10 }))
    };
    let decade = |numbers: &[u8]| {
        // A day then has one spelling, once its fillers are dropped.
        let is_padding = numbers[0] < 10 && part != DatePart::Year;
        let tens =
            Pattern::Byte(vec![if is_padding { (b'0', Out::FILLER) } else { last(&(numbers[0] / 10)) }]);
        let tens = if numbers[0] < 10 && fewest < 2 { tens.optional() } else { tens };
        tens.then(Pattern::Byte(numbers.iter().map(last).collect()))
    };
    Pattern::Either(
        Vec::from_iter(numbers).chunk_by(|left, right| left / 10 == right / 10).map(decade).collect(),
    )
}

/// A month's name. Wherever one of `names` ends, its number is written, and the last number counts.
fn named(name: &str, names: &[(u8, String)], escapes: Escapes) -> Pattern {
    let letter = |(at, c): (usize, char)| {
        let ended = names.iter().find(|(_, other)| *other == name[..at + c.len_utf8()]);
        // A month with two names has one slot.
        let ended = ended.filter(|(month, _)| !names.iter().any(|it| it.0 == *month && it.1 == name[..at]));
        escapes.char(
            c,
            Out::FILLER,
            ended.map_or(Out::FILLER, |(month, _)| Out::digit(DatePart::Month, *month)),
        )
    };
    Pattern::InTurn(name.char_indices().map(letter).collect())
}
