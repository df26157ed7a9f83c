//! What can be required of fields' values, and what that means in the clear.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use super::{Field, MAX_VALUES, MAX_WIDTH, Pick, ReadingError, Room, gaps, is_unmasked, scaled};

/// The most that an amount's width and decimals add up to. Any total of such amounts fits in an `i128`.
const MAX_DIGITS: usize = 36;

/// The most values that are added up, or compared with each other.
pub(super) const MAX_COMPARED: usize = 64;

/// See [`Check::CutAmounts`].
pub(super) const CUT_DIGITS: &[u8] = b"bcdefghij";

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
    /// Like [`Check::Are`], but for zero bytes.
    Spell {
        /// The field.
        field: Field,
        /// Its values.
        values: Vec<Vec<u8>>,
    },
    /// Wherever a value of `field` starts, one of `twin` starts in a copy of that page. So two readers can judge one place
    /// without a product of their states.
    ///
    /// The pages that give `field` stand in a row, and their copies must stand in a later row, in the same order.
    Twinned {
        /// The field of the pages.
        field: Field,
        /// The field of their copies.
        twin: Field,
        /// The index of the first of those pages, and that of its copy.
        pages: [u8; 2],
    },
    /// Both fields' values alternate in the text, so each of `lead` is followed by one of `field`.
    ///
    /// With empty values at an object's start and at a key, this says that each such object has that key
    /// exactly once. The reader then needn't remember which keys it has seen.
    Follows {
        /// The field whose value comes first.
        lead: Field,
        /// The field whose value comes second.
        field: Field,
        /// Whether the last value of `lead` may lack its partner.
        but_last: bool,
    },
    /// The digits of the first value of `count` spell the number of the field's values.
    Counted {
        /// The field whose values are counted.
        field: Field,
        /// The field that has the number. Its width may be up to 36.
        count: Field,
    },
    /// Both fields have a value, and all their values are the same but for zero bytes. They may be one field.
    Same(Field, Field),
    /// The first field's values start the second's, but for zero bytes. That ties requests to cursors.
    Starts(Field, Field),
    /// No two of the field's values are the same but for zero bytes. It may have room for 64.
    Distinct(Field),
    /// Every value is an amount within bounds, and so is their sum.
    ///
    /// An amount is a value's ASCII digits, of which those after the first `.` are decimals. It is negative
    /// if the value has a `-` anywhere. Other bytes are skipped, and no digits make zero: the spelling is
    /// the reader's to check. The field's width and `decimals` may add up to 36, and its room be 64.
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
    /// Like [`Check::Amounts`], where a value with a letter from `b` to `j` has lost decimals other than zeros. The bounds
    /// must hold whether or not such values are one unit further from zero.
    CutAmounts {
        /// The field.
        field: Field,
        /// The most decimals that a value keeps.
        decimals: u8,
        /// The bounds of each amount.
        each: RangeInclusive<i128>,
        /// The bounds of the sum.
        total: RangeInclusive<i128>,
    },
    /// Like [`Check::CutAmounts`], where a value may have an [exponent](super::EXPONENT) of up to 15, or be
    /// [tiny](super::TINY). That many of its letters from `a` to `j`, and then of the slot's bytes from the exponent on,
    /// count as further digits before the point. A tiny value's digits don't count.
    ScaledAmounts {
        /// The field.
        field: Field,
        /// The width of its room.
        width: usize,
        /// The most decimals that a value keeps.
        decimals: u8,
        /// Whether letters that are left over count as decimals that were cut off.
        is_cut: bool,
        /// The bounds of each amount.
        each: RangeInclusive<i128>,
        /// The bounds of the sum.
        total: RangeInclusive<i128>,
    },
    /// The field's first value [is no mask and no placeholder](is_unmasked).
    Unmasked {
        /// The field.
        field: Field,
        /// Whether a value with no digit but 0 is a placeholder.
        needs_digit: bool,
        /// Whether its digits mustn't all be the same, even beside letters.
        digits_vary: bool,
    },
    /// Every value is a date within bounds. The reader writes its digits with [`DatePart::digit`].
    ///
    /// Each part is the number that its last digits spell: four for the year, two for the day, one for the
    /// month. Other bytes are skipped. That the date exists is the reader's to check. The width may be 64.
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

/// A bound of [`Check::Dates`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Date {
    /// At most 9999.
    pub year: u16,
    /// At most 12.
    pub month: u8,
    /// At most 99.
    pub day: u8,
}

impl Date {
    /// Its seven digits, four bits each, with the year's first digit highest.
    pub(super) fn packed(self) -> u32 {
        let decimal = |number: u32| -> u32 {
            (0..4).map(|place| (number / 10_u32.pow(place) % 10) << (4 * place)).sum()
        };
        decimal(self.year.into()) << 12 | u32::from(self.month) << 8 | decimal(self.day.into())
    }
}

/// The part of a date that a digit belongs to, so that the parts may come in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DatePart {
    /// Four digits.
    Year = 1,
    /// One digit from 1 to 12, so that a name's last letter can write it.
    Month = 2,
    /// Two digits.
    Day = 3,
}

impl DatePart {
    /// The lowest part first, each with its number of digits.
    pub(super) const ALL: [(Self, usize); 3] = [(Self::Day, 2), (Self::Month, 1), (Self::Year, 4)];

    /// The byte to [write](super::Label::Write) for this part's next digit. It is not ASCII.
    pub const fn digit(self, digit: u8) -> u8 {
        assert!(digit < 10 || matches!(self, Self::Month) && digit <= 12);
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
            Self::Same(left, right)
            | Self::Starts(left, right)
            | Self::Follows { lead: left, field: right, .. }
            | Self::Twinned { field: left, twin: right, .. }
            | Self::Counted { field: left, count: right } => vec![left, right],
            Self::Are { field, .. }
            | Self::Distinct(field)
            | Self::Amounts { field, .. }
            | Self::CutAmounts { field, .. }
            | Self::ScaledAmounts { field, .. }
            | Self::Unmasked { field, .. }
            | Self::Spell { field, .. }
            | Self::Dates { field, .. } => vec![field],
        }
    }

    /// `rooms` has the fields that it names.
    pub(super) fn validate(&self, rooms: &[Room]) -> Result<(), ReadingError> {
        let limit = ReadingError::limit;
        let compared =
            |field: &Field| limit("values to add or compare", rooms[field.index()].slots(), MAX_COMPARED);
        match self {
            Self::Are { values, .. } | Self::Spell { values, .. } => {
                limit("texts in a check", values.len(), MAX_VALUES)?;
                limit("bytes in a value", values.iter().map(Vec::len).max().unwrap_or(0), MAX_WIDTH)
            }
            Self::Same(..)
            | Self::Starts(..)
            | Self::Follows { .. }
            | Self::Twinned { .. }
            | Self::Unmasked { .. } => Ok(()),
            Self::Counted { count, .. } => limit("bytes in a count", rooms[count.index()].width, MAX_DIGITS),
            Self::Distinct(field) => compared(field),
            Self::Amounts { field, decimals, .. }
            | Self::CutAmounts { field, decimals, .. }
            | Self::ScaledAmounts { field, decimals, .. } => {
                if let Self::ScaledAmounts { width, .. } = self {
                    limit(
                        "bytes between a check's width and its field's",
                        width.abs_diff(rooms[field.index()].width),
                        0,
                    )?;
                }
                compared(field)?;
                let digits = rooms[field.index()].width + usize::from(*decimals);
                limit("bytes and decimals in an amount", digits, MAX_DIGITS)
            }
            Self::Dates { field, within } => {
                for date in [within.start(), within.end()] {
                    limit("years", date.year.into(), 9999)?;
                    limit("months", date.month.into(), 12)?;
                    limit("days", date.day.into(), 99)?;
                }
                limit("bytes in a date", rooms[field.index()].width, MAX_DATE_WIDTH)
            }
        }
    }

    /// `fields` has each field's values, which fit its room, and `starts` has where they start.
    pub(super) fn holds(&self, fields: &[Vec<Vec<u8>>], starts: &[Vec<Pick>]) -> bool {
        let of = |field: &Field| &fields[field.index()];
        let closed = |field: &Field| of(field).iter().map(|value| gaps::without(value)).collect::<Vec<_>>();
        match self {
            Self::Are { field, values } => of(field) == values,
            Self::Spell { field, values } => {
                values.iter().map(|value| gaps::without(value)).eq(closed(field))
            }
            Self::Twinned { field, twin, pages: [first, copy] } => {
                starts[field.index()].iter().all(|start| {
                    starts[twin.index()]
                        .contains(&Pick { page: start.page + usize::from(copy - first), ..*start })
                })
            }
            Self::CutAmounts { field, decimals, each, total } => {
                let digits =
                    |value: &[u8]| Some((value.to_vec(), value.iter().any(|it| CUT_DIGITS.contains(it))));
                are_within(of(field), *decimals, [each, total], digits)
            }
            Self::ScaledAmounts { field, width, decimals, is_cut, each, total } => {
                let digits =
                    |value: &[u8]| scaled::in_the_clear(value, *width).map(|it| (it.0, it.1 && *is_cut));
                are_within(of(field), *decimals, [each, total], digits)
            }
            Self::Unmasked { field, needs_digit, digits_vary } => {
                of(field).first().map_or(!needs_digit, |value| is_unmasked(value, *needs_digit, *digits_vary))
            }
            Self::Follows { lead, field, but_last } => {
                let [leads, partners] = [lead, field].map(|field| &starts[field.index()]);
                (partners.len()..=partners.len() + usize::from(*but_last)).contains(&leads.len())
                    && leads.iter().zip(partners).all(|(lead, partner)| lead < partner)
                    && leads.iter().skip(1).zip(partners).all(|(next, partner)| partner < next)
            }
            Self::Counted { field, count } => {
                of(count).first().map_or(0, |value| number(value)) == of(field).len() as i128
            }
            Self::Same(left, right) => {
                let both = [closed(left), closed(right)];
                both.iter().all(|values| !values.is_empty() && values.iter().all(|it| *it == both[0][0]))
            }
            Self::Starts(left, right) => closed(right).starts_with(&closed(left)),
            Self::Distinct(field) => closed(field).iter().collect::<HashSet<_>>().len() == of(field).len(),
            Self::Amounts { field, decimals, each, total } => {
                are_within(of(field), *decimals, [each, total], |value| Some((value.to_vec(), false)))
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
            Self::Are { field, values } | Self::Spell { field, values } => {
                out.extend([if matches!(self, Self::Are { .. }) { 0 } else { 8 }, field.0]);
                out.extend((values.len() as u16).to_le_bytes());
                values.iter().for_each(|value| text(out, value));
            }
            Self::Follows { lead, field, but_last } => out.extend([1, lead.0, field.0, (*but_last).into()]),
            Self::Counted { field, count } => out.extend([7, field.0, count.0]),
            Self::Same(left, right) => out.extend([2, left.0, right.0]),
            Self::Starts(left, right) => out.extend([3, left.0, right.0]),
            Self::Unmasked { field, needs_digit, digits_vary } => {
                out.extend([12, field.0, u8::from(*needs_digit) + 2 * u8::from(!digits_vary)])
            }
            Self::Distinct(field) => out.extend([4, field.0]),
            Self::Twinned { field, twin, pages: [first, copy] } => {
                out.extend([10, field.0, twin.0, *first, *copy])
            }
            Self::Amounts { field, decimals, each, total }
            | Self::CutAmounts { field, decimals, each, total }
            | Self::ScaledAmounts { field, decimals, each, total, .. } => {
                match *self {
                    Self::ScaledAmounts { width, is_cut, .. } => out.extend([11, width as u8, is_cut.into()]),
                    Self::CutAmounts { .. } => out.push(9),
                    _ => out.push(5),
                }
                out.extend([field.0, *decimals]);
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

/// Whether each of `values` and their sum are within bounds. `digits` gives a value's, and whether some were cut off.
fn are_within(
    values: &[Vec<u8>],
    decimals: u8,
    [each, total]: [&RangeInclusive<i128>; 2],
    digits: impl Fn(&[u8]) -> Option<(Vec<u8>, bool)>,
) -> bool {
    [false, true].into_iter().all(|is_lowest| {
        let bounded = |value: &Vec<u8>| {
            let (digits, is_cut) = digits(value)?;
            let is_negative = value.contains(&b'-');
            let found = value.iter().skip_while(|&&byte| byte != b'.').filter(|byte| byte.is_ascii_digit());
            let missing = u32::from(decimals).checked_sub(found.count() as u32)?;
            let size =
                number(&digits) * 10_i128.pow(missing) + i128::from(is_cut && is_negative == is_lowest);
            Some(if is_negative { -size } else { size }).filter(|units| each.contains(units))
        };
        values.iter().map(bounded).sum::<Option<i128>>().is_some_and(|sum| total.contains(&sum))
    })
}

/// The number that the value's digits spell.
fn number(value: &[u8]) -> i128 {
    let digits = value.iter().filter(|byte| byte.is_ascii_digit());
    digits.fold(0, |number, digit| 10 * number + i128::from(digit - b'0'))
}

/// The value in the form of [`Date::packed`].
fn date(value: &[u8]) -> u32 {
    DatePart::ALL.iter().rev().fold(0, |date, &(part, len)| {
        let digits = value.iter().filter(|&byte| byte >> 4 == part.tag());
        let number = digits.fold(0_u32, |number, digit| number << 4 | u32::from(digit & 15));
        date << (4 * len) | number & ((1 << (4 * len)) - 1)
    })
}
