//! How a page spells dates.

use std::ops::RangeInclusive;

use jiff::civil::Date;
use jiff::{Timestamp, tz::Offset};

use crate::Edition;
use crate::escapes::forms;

const MONTHS: &str = "January February March April May June July August September October November December";

/// The short names that some English locales spell with four letters.
const LONGER_SHORT_MONTHS: [(u8, &str); 3] = [(6, "June"), (7, "July"), (9, "Sept")];

/// The days on which a date with a year of two digits can pass a test. The years 50 to 69 could be of either century.
const SHORT_YEARS: RangeInclusive<Date> = jiff::civil::date(1970, 1, 1)..=jiff::civil::date(2049, 12, 31);

/// How a page spells the last day of 2026.
#[derive(Clone, Debug)]
pub enum DateLike {
    Calendar(Calendar),
    Epoch(Epoch),
}

/// A date by its parts, such as `31 Dec 2026`.
#[derive(Clone, Debug)]
pub struct Calendar {
    /// Has one year, one month and one day.
    pub pieces: Vec<Piece>,
    edition: Edition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// From 1000 on.
    Year,
    /// In two digits, from [`Calendar::first_year`] on.
    ShortYear,
    Month,
    /// Months' names, each with its number.
    Named(Vec<(u8, String)>),
    Day,
    Literal(char),
    /// A time, a zone or a weekday, up to the literal that follows.
    Any,
}

/// A time as a number since 1970, such as `1798675200` or `/Date(1798675200000)/`. Its day is UTC's.
#[derive(Clone, Debug)]
pub struct Epoch {
    pub prefix: String,
    pub suffix: String,
    per_second: i64,
}

/// Whether a [`Piece::Any`] may have `c`. Some locales put a no-break space before `PM`.
pub fn is_in_time(c: char) -> bool {
    matches!(c, ' '..='~' | '\u{a0}' | '\u{202f}')
}

impl DateLike {
    /// `months` has the page's twelve names for them, unless those are English.
    pub fn parse(like: &str, months: Option<Vec<String>>, edition: Edition) -> Option<Self> {
        let epoch =
            [("1798675200000", 1000), ("1798675200", 1)].into_iter().find_map(|(number, per_second)| {
                let (prefix, suffix) = like.split_once(number)?;
                let has_digit = prefix.chars().chain(suffix.chars()).any(char::is_numeric);
                (!has_digit).then(|| Epoch {
                    prefix: prefix.to_owned(),
                    suffix: suffix.to_owned(),
                    per_second,
                })
            });
        epoch.map(Self::Epoch).or_else(|| Calendar::parse(like, months, edition).map(Self::Calendar))
    }

    /// Whether a JSON number can be spelled so.
    pub fn is_plain(&self) -> bool {
        match self {
            Self::Calendar(calendar) => calendar.pieces == [Piece::Year, Piece::Month, Piece::Day],
            Self::Epoch(epoch) => epoch.prefix.is_empty() && epoch.suffix.is_empty(),
        }
    }

    /// The days that pass the test of being `within` these.
    pub fn passing(&self, within: &RangeInclusive<Date>) -> RangeInclusive<Date> {
        let has_window = matches!(self, Self::Calendar(it) if it.first_year() == SHORT_YEARS.start().year());
        if !has_window || *within == (Date::ZERO..=Date::MAX) {
            return within.clone();
        }
        *within.start().max(SHORT_YEARS.start())..=*within.end().min(SHORT_YEARS.end())
    }

    /// The date, if it exists.
    pub fn read(&self, text: &str) -> Option<Date> {
        match self {
            Self::Calendar(calendar) => calendar.read(&calendar.pieces, text, [0; 3]),
            Self::Epoch(epoch) => epoch.read(text),
        }
    }
}

impl Epoch {
    /// The numbers that fall on these days.
    pub fn numbers(&self, days: &RangeInclusive<Date>) -> RangeInclusive<i128> {
        let start = |day: &Date| day.duration_since(jiff::civil::date(1970, 1, 1)).as_secs();
        let end = (start(days.end()) + 86_400).min(Timestamp::MAX.as_second() + 1);
        (start(days.start()) * self.per_second).into()..=(end * self.per_second - 1).into()
    }

    fn read(&self, text: &str) -> Option<Date> {
        Some(Offset::UTC.to_datetime(self.instant(text)?).date())
    }

    pub(crate) fn instant(&self, text: &str) -> Option<Timestamp> {
        let digits = text.strip_prefix(&self.prefix)?.strip_suffix(&self.suffix)?;
        let number: i64 = digits.parse().ok().filter(|_| digits.starts_with(|c| matches!(c, '1'..='9')))?;
        Timestamp::from_second(number / self.per_second).ok()
    }
}

impl Calendar {
    /// The year from which a slot counts. A short year is one of the hundred that start there.
    pub fn first_year(&self) -> i16 {
        match self.edition {
            _ if !self.pieces.contains(&Piece::ShortYear) => 0,
            Edition::V5 => 2000,
            _ => SHORT_YEARS.start().year(),
        }
    }

    fn parse(like: &str, months: Option<Vec<String>>, edition: Edition) -> Option<Self> {
        let is_current = edition > Edition::V5;
        let longer = if is_current && months.is_none() { &LONGER_SHORT_MONTHS[..] } else { &[] };
        let english: [fn(&str) -> String; 3] =
            [str::to_owned, |name| name[..3].to_owned(), |name| name[..3].to_uppercase()];
        let english = english.map(|spell| MONTHS.split(' ').map(spell).collect());
        let names: Vec<Vec<String>> = months.map_or(english.into(), |names| vec![names]);
        let named = names.iter().map(|names| {
            let all =
                (1..).zip(names).flat_map(|(month, name)| forms(name).into_iter().map(move |it| (month, it)));
            let longer = longer.iter().filter_map(|&(month, name)| match names[11].as_str() {
                "Dec" => Some((month, name.to_owned())),
                "DEC" => Some((month, name.to_uppercase())),
                _ => None,
            });
            (names[11].as_str(), 1, Piece::Named(all.chain(longer).collect()))
        });
        let numbered = [
            ("2026", 0, Piece::Year),
            ("26", 0, Piece::ShortYear),
            ("12", 1, Piece::Month),
            ("31", 2, Piece::Day),
        ];
        let parts: Vec<(&str, usize, Piece)> = named.chain(numbered).collect();

        let mut rest = like;
        let mut pieces = Vec::new();
        let mut counts = [0; 3];
        while let Some(next) = rest.chars().next() {
            let (len, piece) = match parts.iter().find(|(example, ..)| rest.starts_with(example)) {
                Some((example, part, piece)) => {
                    counts[*part] += 1;
                    (example.len(), piece.clone())
                }
                None if next.is_numeric() => return None,
                None if next == '*' => (1, Piece::Any),
                None => (next.len_utf8(), Piece::Literal(next)),
            };
            pieces.push(piece);
            rest = &rest[len..];
        }
        let calendar = Self { pieces, edition };
        // A day that needs its leading zero ends by itself, as in OFX's `20261231120000`.
        let ends_itself = |pair: &[Piece; 2]| {
            is_current && *pair == [Piece::Day, Piece::Any] && calendar.fewest_digits() == 2
        };
        let mut pairs = calendar.pieces.windows(2).filter_map(<[_]>::as_array);
        (counts == [1; 3] && pairs.all(|pair| are_parted(pair) || ends_itself(pair))).then_some(calendar)
    }

    /// The fewest digits of a day or a month. Numbers that touch need their leading zeros.
    pub fn fewest_digits(&self) -> usize {
        let is_number =
            |piece: &Piece| matches!(piece, Piece::Year | Piece::ShortYear | Piece::Month | Piece::Day);
        if self.pieces.windows(2).any(|pair| pair.iter().all(is_number)) { 2 } else { 1 }
    }

    /// Reads the last `pieces`, given what the earlier ones said.
    fn read(&self, pieces: &[Piece], text: &str, [year, month, day]: [i16; 3]) -> Option<Date> {
        let Some((piece, later)) = pieces.split_first() else {
            return Date::new(year, month as i8, day as i8).ok().filter(|_| text.is_empty() && year >= 1000);
        };
        let fewest = self.fewest_digits();
        let (parts, rest) = match (piece, later.first()) {
            (Piece::Year, _) => number(text, 4, 4).map(|(year, rest)| ([year, month, day], rest))?,
            (Piece::ShortYear, _) => {
                let first = self.first_year();
                number(text, 2, 2)
                    .map(|(year, rest)| ([first + (year - first).rem_euclid(100), month, day], rest))?
            }
            (Piece::Month, _) => number(text, fewest, 2).map(|(month, rest)| ([year, month, day], rest))?,
            (Piece::Day, _) => number(text, fewest, 2).map(|(day, rest)| ([year, month, day], rest))?,
            (Piece::Named(names), _) => {
                return names.iter().find_map(|(month, name)| {
                    self.read(later, text.strip_prefix(name)?, [year, (*month).into(), day])
                });
            }
            (Piece::Literal(literal), _) => ([year, month, day], text.strip_prefix(*literal)?),
            (Piece::Any, next) => (
                [year, month, day],
                text.trim_start_matches(|c| is_in_time(c) && next != Some(&Piece::Literal(c))),
            ),
        };
        self.read(later, rest, parts)
    }
}

/// Whether it is always clear where one piece ends and the next starts.
fn are_parted(pair: &[Piece; 2]) -> bool {
    match pair {
        [Piece::Any, Piece::Literal(_)] | [Piece::Literal(_), Piece::Any] => true,
        [Piece::Any, _] | [_, Piece::Any] => false,
        [Piece::Named(names), next] => {
            let starts_next =
                |c: char| if let Piece::Literal(it) = next { c == *it } else { c.is_ascii_digit() };
            let mut rests =
                names.iter().flat_map(|(_, long)| names.iter().filter_map(|it| long.strip_prefix(&it.1)));
            !rests.any(|rest| rest.starts_with(starts_next))
        }
        _ => true,
    }
}

/// The number that `text` starts with, and what follows it.
fn number(text: &str, fewest: usize, most: usize) -> Option<(i16, &str)> {
    let len = text.bytes().take(most).take_while(u8::is_ascii_digit).count();
    let number = text[..len].parse().ok().filter(|_| len >= fewest)?;
    Some((number, &text[len..]))
}
