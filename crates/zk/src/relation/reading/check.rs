//! What can be required of fields' values, and what that means in the clear.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use super::{Field, MAX_COUNT, MAX_WIDTH, ReadingError, Room};

/// The most that an amount's width and decimals add up to. Any total of such amounts fits in an `i128`.
const MAX_DIGITS: usize = 36;

/// The most bytes of a date.
const MAX_DATE_WIDTH: usize = 64;

/// A claim about the values of fields. A proof reveals only that it holds.
///
/// A claim about every value also holds of none, so give the field's [`Room`] a least number of values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Check {
    /// The field's values are exactly these, in this order. That shows them.
    Are {
        /// The field.
        field: Field,
        /// Its values.
        values: Vec<Vec<u8>>,
    },
    /// Every value fits one of the alternatives. Which one stays hidden.
    OneOf {
        /// The field.
        field: Field,
        /// At most [`MAX_COUNT`].
        alternatives: Vec<Alternative>,
    },
    /// Both fields have a value, and all their values are the same. They may be one field.
    Same(Field, Field),
    /// Both fields have the same values in the same order, such as pages' cursors and the requests' holes.
    SameLists(Field, Field),
    /// No two of the field's values are the same.
    Distinct(Field),
    /// Every value is an amount within bounds, and so is their sum.
    ///
    /// An amount is a value's ASCII digits, of which those after the first `.` are decimals. It is negative
    /// if the value has a `-` anywhere. Other bytes are skipped, and no digits make zero: the spelling is
    /// the reader's to check. The field's width and `decimals` may add up to 36.
    Amounts {
        /// The field.
        field: Field,
        /// The most decimals that a value may have. The bounds count in units of the last of them.
        decimals: u8,
        /// The bounds of each amount.
        each: RangeInclusive<i128>,
        /// The bounds of the sum.
        total: RangeInclusive<i128>,
    },
    /// Every value is a date within bounds. The reader writes its digits with [`DatePart::digit`].
    ///
    /// Each part is the number that its last digits spell: four for the year, and two for the others. Other
    /// bytes are skipped. That the date exists is the reader's to check. The field's width may be up to 64.
    ///
    /// Digits are the bytes 0x90 to 0xbf, which also occur in characters such as the no-break space. So a
    /// reader that could copy one of those from the page into this field is refused.
    Dates {
        /// The field.
        field: Field,
        /// The first and the last date that are allowed.
        within: RangeInclusive<Date>,
    },
}

/// A text that a value may have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Alternative {
    /// The whole value.
    Exactly(Vec<u8>),
    /// The value's start, or all of it.
    Prefix(Vec<u8>),
}

impl Alternative {
    pub(super) fn text(&self) -> &[u8] {
        let (Self::Exactly(text) | Self::Prefix(text)) = self;
        text
    }

    fn fits(&self, value: &[u8]) -> bool {
        match self {
            Self::Exactly(text) => value == text,
            Self::Prefix(text) => value.starts_with(text),
        }
    }
}

/// A bound of [`Check::Dates`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Date {
    /// At most 9999.
    pub year: u16,
    /// At most 99.
    pub month: u8,
    /// At most 99.
    pub day: u8,
}

impl Date {
    /// Its eight digits, four bits each, with the year's first digit highest.
    pub(super) fn packed(self) -> u32 {
        let number = 10_000 * u32::from(self.year) + 100 * u32::from(self.month) + u32::from(self.day);
        (0..8).map(|place| (number / 10_u32.pow(place) % 10) << (4 * place)).sum()
    }
}

/// The part of a date that a digit belongs to, so that the parts may come in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DatePart {
    /// Four digits.
    Year = 1,
    /// Two digits.
    Month = 2,
    /// Two digits.
    Day = 3,
}

impl DatePart {
    /// The lowest part first, each with its number of digits.
    pub(super) const ALL: [(Self, usize); 3] = [(Self::Day, 2), (Self::Month, 2), (Self::Year, 4)];

    /// The byte to [write](super::Label::Write) for this part's next digit, from 0 to 9. It is not ASCII.
    pub const fn digit(self, digit: u8) -> u8 {
        assert!(digit < 10);
        self.tag() << 4 | digit
    }

    /// Whether a date takes `byte` for a digit of some part.
    pub(super) fn is_digit(byte: u8) -> bool {
        Self::ALL.iter().any(|(part, _)| byte >> 4 == part.tag())
    }

    /// The high four bits of its digits.
    pub(super) const fn tag(self) -> u8 {
        8 + self as u8
    }
}

impl Check {
    pub(super) fn fields(&self) -> Vec<Field> {
        match *self {
            Self::Same(left, right) | Self::SameLists(left, right) => vec![left, right],
            Self::Are { field, .. }
            | Self::OneOf { field, .. }
            | Self::Distinct(field)
            | Self::Amounts { field, .. }
            | Self::Dates { field, .. } => vec![field],
        }
    }

    /// `rooms` has the fields that it names.
    pub(super) fn validate(&self, rooms: &[Room]) -> Result<(), ReadingError> {
        let limit = ReadingError::limit;
        let texts = |lens: Vec<usize>| {
            limit("texts in a check", lens.len(), MAX_COUNT)?;
            limit("bytes in a value", lens.into_iter().max().unwrap_or(0), MAX_WIDTH)
        };
        match self {
            Self::Are { values, .. } => texts(values.iter().map(Vec::len).collect()),
            Self::OneOf { alternatives, .. } => {
                texts(alternatives.iter().map(|one| one.text().len()).collect())
            }
            Self::Same(..) | Self::SameLists(..) | Self::Distinct(_) => Ok(()),
            Self::Amounts { field, decimals, .. } => {
                let digits = rooms[field.index()].width + usize::from(*decimals);
                limit("bytes and decimals in an amount", digits, MAX_DIGITS)
            }
            Self::Dates { field, within } => {
                for date in [within.start(), within.end()] {
                    limit("years", date.year.into(), 9999)?;
                    limit("months or days", date.month.max(date.day).into(), 99)?;
                }
                limit("bytes in a date", rooms[field.index()].width, MAX_DATE_WIDTH)
            }
        }
    }

    /// `fields` has each field's values, which fit its room.
    pub(super) fn holds(&self, fields: &[Vec<Vec<u8>>]) -> bool {
        let of = |field: &Field| &fields[field.index()];
        match self {
            Self::Are { field, values } => of(field) == values,
            Self::OneOf { field, alternatives } => {
                of(field).iter().all(|value| alternatives.iter().any(|one| one.fits(value)))
            }
            Self::Same(left, right) => match (of(left).first(), of(right).first()) {
                (Some(first), Some(_)) => of(left).iter().chain(of(right)).all(|value| value == first),
                _ => false,
            },
            Self::SameLists(left, right) => of(left) == of(right),
            Self::Distinct(field) => of(field).iter().collect::<HashSet<_>>().len() == of(field).len(),
            Self::Amounts { field, decimals, each, total } => {
                let bounded = |value: &Vec<u8>| amount(value, *decimals).filter(|units| each.contains(units));
                of(field).iter().map(bounded).sum::<Option<i128>>().is_some_and(|sum| total.contains(&sum))
            }
            Self::Dates { field, within } => {
                let within = within.start().packed()..=within.end().packed();
                of(field).iter().all(|value| within.contains(&date(value)))
            }
        }
    }

    /// Appends a prefix-free encoding.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let text = |out: &mut Vec<u8>, text: &[u8]| {
            out.extend((text.len() as u16).to_le_bytes());
            out.extend(text);
        };
        match self {
            Self::Are { field, values } => {
                out.extend([0, field.0, values.len() as u8]);
                values.iter().for_each(|value| text(out, value));
            }
            Self::OneOf { field, alternatives } => {
                out.extend([1, field.0, alternatives.len() as u8]);
                for alternative in alternatives {
                    out.push(matches!(alternative, Alternative::Prefix(_)).into());
                    text(out, alternative.text());
                }
            }
            Self::Same(left, right) => out.extend([2, left.0, right.0]),
            Self::SameLists(left, right) => out.extend([3, left.0, right.0]),
            Self::Distinct(field) => out.extend([4, field.0]),
            Self::Amounts { field, decimals, each, total } => {
                out.extend([5, field.0, *decimals]);
                let bounds = [each.start(), each.end(), total.start(), total.end()];
                out.extend(bounds.into_iter().flat_map(|bound| bound.to_le_bytes()));
            }
            Self::Dates { field, within } => {
                out.extend([6, field.0]);
                out.extend(
                    [within.start(), within.end()].into_iter().flat_map(|at| at.packed().to_le_bytes()),
                );
            }
        }
    }
}

/// The value in units of its last possible decimal, unless it has more.
fn amount(value: &[u8], decimals: u8) -> Option<i128> {
    let found = value.iter().skip_while(|&&byte| byte != b'.').filter(|byte| byte.is_ascii_digit()).count();
    let missing = u32::from(decimals).checked_sub(found as u32)?;
    let digits = value.iter().filter(|byte| byte.is_ascii_digit());
    let magnitude =
        digits.fold(0, |number, digit| 10 * number + i128::from(digit - b'0')) * 10_i128.pow(missing);
    Some(if value.contains(&b'-') { -magnitude } else { magnitude })
}

/// The value in the form of [`Date::packed`].
fn date(value: &[u8]) -> u32 {
    DatePart::ALL.iter().rev().fold(0, |date, &(part, len)| {
        let digits = value.iter().filter(|&byte| byte >> 4 == part.tag());
        let number = digits.fold(0_u32, |number, digit| number << 4 | u32::from(digit & 15));
        date << (4 * len) | number & ((1 << (4 * len)) - 1)
    })
}
