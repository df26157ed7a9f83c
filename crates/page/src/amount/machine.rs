//! The machine that reads an amount's bytes. It follows every reading that is still possible, since a space
//! may part thousands or begin the suffix, and the sign may come last.

use blindnotary_zk::relation::{Automaton, ByteSet, TooManyStates};

use super::{
    Amount, Medium, Variants,
    compare::{Bound, Magnitude},
    medium::DIRECTION_MARKS,
    spelling::{Decimals, Digits, Spelling},
};
use crate::Markup;

/// What an amount's value must be.
#[derive(Clone, Copy)]
pub(super) enum Demand<'a> {
    Nothing,
    NotNegative,
    /// Unlike `12.000`, whose point may separate thousands.
    OneReading,
    Not(&'a Amount),
    AtLeast(&'a Amount),
    /// And not negative, unless the spelling allows that.
    AtMost(&'a Amount),
}

pub(super) struct Machine<'a> {
    spelling: &'a Spelling,
    demand: Demand<'a>,
    bound: Bound,
    /// Whether white space collapses, and may surround the amount.
    collapses: bool,
    /// The direction marks that are skipped outside the number.
    marks: &'a [char],
    /// Whether groups of two are read.
    twos: bool,
    /// Each character, with each way to write it.
    ways: Vec<(char, Vec<u8>)>,
}

/// One way to read the text so far.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Parse<'m> {
    /// Which of the spelling's forms.
    form: usize,
    place: Place,
    number: Magnitude,
    /// For [`Demand::OneReading`], how many digits stand before the point and after it. Both stop at 4.
    lengths: [u8; 2],
    /// Whether another space would be skipped.
    after_space: bool,
    /// The bytes that are still to come of the last character.
    pending: &'m [u8],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Place {
    /// After so many of its characters.
    Prefix(usize),
    /// After a first digit of 0, which is the whole part.
    Zero,
    /// After so many digits of a group, which may be the first. Without grouping, only the first counts.
    Whole { digits: u8, groups: Groups },
    /// After so many decimals. If any number may come, only the first counts.
    Fraction(u8),
    /// The sign and the value are `None` until they come. The value saturates.
    Exponent { negative: Option<bool>, value: Option<i16> },
    /// After so many of its characters. The number has met the demand.
    Suffix(usize),
}

/// The groups of digits before the one that is being read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Groups {
    None,
    /// One, which groups of two may follow as well as groups of three.
    Short,
    Twos,
    Threes,
}

impl<'a> Machine<'a> {
    pub fn new(spelling: &'a Spelling, medium: Medium, variants: Variants, demand: Demand<'a>) -> Self {
        let shift = if let Decimals::Implied(count) = spelling.digits.decimals { count } else { 0 };
        let bound = match demand {
            Demand::Not(amount) | Demand::AtLeast(amount) | Demand::AtMost(amount) => {
                Bound::new(amount, shift)
            }
            Demand::Nothing | Demand::NotNegative | Demand::OneReading => Bound::ZERO,
        };
        let mut ways: Vec<_> = (b'0'..=b'9').map(|digit| (char::from(digit), vec![digit])).collect();
        // After a right-to-left mark, groups that a space or an apostrophe parts are displayed in reverse order.
        let marks: &[char] = match spelling.digits.group {
            _ if !variants.marks => &[],
            Some(' ' | '\'') => &DIRECTION_MARKS[..1],
            _ => &DIRECTION_MARKS,
        };
        let twos = variants.twos && spelling.digits.group == Some(',');
        for symbol in spelling.symbols().into_iter().chain(marks.iter().copied()) {
            // A stored proof whose example has a mark was made without the marks' names.
            let is_read = |way: &Vec<u8>| variants.marks || !matches!(&way[..], b"&lrm;" | b"&rlm;");
            ways.extend(
                spelling.references.ways(medium, symbol).into_iter().filter(is_read).map(|way| (symbol, way)),
            );
        }
        Self { spelling, demand, bound, collapses: medium.markup == Markup::Html, marks, twos, ways }
    }

    pub fn accepts(&self, text: &[u8]) -> bool {
        let end = text.iter().try_fold(self.start(), |readings, &byte| self.step(&readings, byte));
        end.is_some_and(|readings| self.is_finished(&readings))
    }

    pub fn automaton(&self) -> Result<Automaton, TooManyStates> {
        let used = ByteSet::of(&self.ways.iter().flat_map(|(_, way)| way).copied().collect::<Vec<u8>>());
        let step = |readings: &Vec<_>, byte| used.contains(byte).then(|| self.step(readings, byte))?;
        Automaton::explore(self.start(), step, |readings| self.is_finished(readings))
    }

    fn start(&self) -> Vec<Parse<'_>> {
        let place = Place::Prefix(0);
        let reading = |form| Parse {
            form,
            place,
            number: Magnitude::ZERO,
            lengths: [0; 2],
            after_space: self.collapses,
            pending: &[],
        };
        (0..self.spelling.forms.len()).map(reading).collect()
    }

    fn is_finished(&self, readings: &[Parse]) -> bool {
        readings.iter().any(|reading| reading.pending.is_empty() && self.is_past_suffix(reading))
    }

    fn is_past_suffix(&self, reading: &Parse) -> bool {
        reading.place == Place::Suffix(self.spelling.forms[reading.form].suffix.len())
    }

    fn step<'m>(&'m self, readings: &[Parse<'m>], byte: u8) -> Option<Vec<Parse<'m>>> {
        let mut next = Vec::new();
        for reading in readings.iter().filter(|reading| reading.pending.first() == Some(&byte)) {
            next.push(Parse { pending: &reading.pending[1..], ..*reading });
        }
        for (symbol, way) in self.ways.iter().filter(|(_, way)| way[0] == byte) {
            let between = readings.iter().filter(|reading| reading.pending.is_empty());
            for reading in between.filter_map(|&reading| self.read(reading, *symbol)) {
                let reading = Parse { pending: &way[1..], ..reading };
                next.push(reading);
                next.extend(self.end_number(reading));
            }
            let skips = |reading: &&Parse| {
                let is_outside = matches!(reading.place, Place::Prefix(_) | Place::Suffix(_));
                is_outside && reading.pending.is_empty() && self.marks.contains(symbol)
            };
            next.extend(
                readings.iter().filter(skips).map(|&reading| Parse { pending: &way[1..], ..reading }),
            );
        }
        next.sort_unstable();
        next.dedup();
        (!next.is_empty()).then_some(next)
    }

    /// After one more character.
    fn read<'m>(&self, reading: Parse<'m>, symbol: char) -> Option<Parse<'m>> {
        let after_space = self.collapses && symbol == ' ';
        if after_space && (reading.after_space || self.is_past_suffix(&reading)) {
            return Some(reading);
        }
        let form = &self.spelling.forms[reading.form];
        let Digits { group, decimals } = self.spelling.digits;
        let mark = match decimals {
            Decimals::Any => Some('.'),
            Decimals::After(mark, _) => Some(mark),
            Decimals::Implied(_) => None,
        };
        let digit = symbol.to_digit(10).map(|digit| digit as u8);
        let place = match (reading.place, digit) {
            (Place::Prefix(at), _) if at < form.prefix.len() => {
                (form.prefix[at] == symbol).then_some(Place::Prefix(at + 1))?
            }
            (Place::Suffix(at), _) => {
                (form.suffix.get(at) == Some(&symbol)).then_some(Place::Suffix(at + 1))?
            }
            (Place::Prefix(_), Some(0)) => Place::Zero,
            (Place::Prefix(_), Some(_)) => Place::Whole { digits: 1, groups: Groups::None },
            (place @ Place::Whole { .. }, Some(_)) if group.is_none() => place,
            (Place::Whole { digits: digits @ 0..3, groups }, Some(_)) => {
                Place::Whole { digits: digits + 1, groups }
            }
            (Place::Whole { digits, groups }, None) if group == Some(symbol) => {
                let groups = match (groups, digits) {
                    (Groups::None, 1 | 2) if self.twos => Groups::Short,
                    (Groups::Short | Groups::Twos, 2) => Groups::Twos,
                    (Groups::None, _) | (Groups::Short | Groups::Threes, 3) => Groups::Threes,
                    _ => return None,
                };
                Place::Whole { digits: 0, groups }
            }
            (place, None) if mark == Some(symbol) && ends_whole(place) => Place::Fraction(0),
            (Place::Fraction(count), Some(_)) => match decimals {
                Decimals::After(_, all) => (count < all).then_some(Place::Fraction(count + 1))?,
                _ => Place::Fraction(1),
            },
            (Place::Zero | Place::Whole { .. } | Place::Fraction(1), None)
                if decimals == Decimals::Any && matches!(symbol, 'e' | 'E') && reading.number.is_normal() =>
            {
                Place::Exponent { negative: None, value: None }
            }
            (Place::Exponent { negative: None, value: None }, None) if matches!(symbol, '+' | '-') => {
                Place::Exponent { negative: Some(symbol == '-'), value: None }
            }
            (Place::Exponent { negative, value }, Some(digit)) => {
                let value = (10 * value.unwrap_or(0) + i16::from(digit)).min(self.bound.limit());
                Place::Exponent { negative, value: Some(value) }
            }
            _ => return None,
        };
        let number = match (place, digit) {
            (Place::Whole { .. }, Some(digit)) => self.bound.read(reading.number, digit, true),
            (Place::Fraction(_), Some(digit)) => self.bound.read(reading.number, digit, false),
            _ => reading.number,
        };
        let mut lengths = reading.lengths;
        if let (Demand::OneReading, Place::Whole { .. } | Place::Fraction(_), Some(_)) =
            (self.demand, place, digit)
        {
            let length = &mut lengths[usize::from(matches!(place, Place::Fraction(_)))];
            *length = 4.min(*length + 1);
        }
        Some(Parse { place, number, lengths, after_space, ..reading })
    }

    /// The reading in which the number ends here, if it may and it meets the demand.
    fn end_number<'m>(&self, reading: Parse<'m>) -> Option<Parse<'m>> {
        let exponent = match (reading.place, self.spelling.digits.decimals) {
            (place, Decimals::Any | Decimals::Implied(_)) if ends_whole(place) => 0,
            (Place::Fraction(1), Decimals::Any) => 0,
            (Place::Fraction(count), Decimals::After(_, all)) if count == all => 0,
            (Place::Exponent { negative: Some(true), value }, _) => -value?,
            (Place::Exponent { value, .. }, _) => value?,
            _ => return None,
        };
        let negative = self.spelling.forms[reading.form].negative;
        let order = self.bound.order(negative, reading.number, exponent);
        let not_negative = Bound::ZERO.order(negative, reading.number, exponent).is_ge();
        let met = match self.demand {
            Demand::Nothing => true,
            Demand::NotNegative => not_negative,
            Demand::OneReading => {
                !matches!((reading.place, reading.lengths), (Place::Fraction(_), [1..=3, 3]))
            }
            Demand::Not(_) => order.is_ne(),
            Demand::AtLeast(_) => order.is_ge(),
            Demand::AtMost(_) => order.is_le() && (not_negative || self.spelling.allows_negatives()),
        };
        met.then_some(Parse { place: Place::Suffix(0), number: Magnitude::ZERO, lengths: [0; 2], ..reading })
    }
}

/// Whether the digits so far are a whole part.
fn ends_whole(place: Place) -> bool {
    matches!(place, Place::Zero | Place::Whole { digits: 3, .. } | Place::Whole { groups: Groups::None, .. })
}
