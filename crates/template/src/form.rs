//! The forms that a template can declare for a shown text.

use std::{fmt, str::FromStr};

/// A number of this many digits holds 64 bits, and so may be a login.
const LOGIN_DIGITS: usize = 20;

/// The most characters of a name, and of a date or a number.
const MAX_NAME: usize = 100;
const MAX_SHORT: usize = 40;
/// Hangul's fillers, which Unicode counts as letters though they show nothing.
const BLANK_LETTERS: [char; 4] = ['\u{115f}', '\u{1160}', '\u{3164}', '\u{ffa0}'];

/// What a shown field's text must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextForm {
    /// Words without digits.
    Name,
    /// A day, perhaps with its time, in numbers and a few words.
    Date,
    /// Fewer digits than a login has, with marks and at most three letters, as for a currency.
    Number,
    /// Any one value.
    Text,
}

impl TextForm {
    /// A field of version 2 that declares no form must have one of these.
    pub const NARROW: [Self; 3] = [Self::Name, Self::Date, Self::Number];

    /// Whether `text` has this form. An empty text has each.
    pub fn admits(self, text: &str) -> bool {
        let count = |test: fn(char) -> bool| text.chars().filter(|&it| test(it)).count();
        let (len, digits) = (text.chars().count(), count(char::is_numeric));
        match self {
            _ if text.is_empty() => true,
            Self::Name => {
                let is_in_name = |it: char| {
                    !it.is_ascii() || it.is_alphabetic() || it.is_whitespace() || ".,'-&()/".contains(it)
                };
                len <= MAX_NAME && digits == 0 && text.chars().all(is_in_name)
            }
            Self::Date => len <= MAX_SHORT && digits >= 4 && is_of_date_words(text),
            Self::Number => {
                len <= MAX_SHORT && (1..LOGIN_DIGITS).contains(&digits) && count(char::is_alphabetic) <= 3
            }
            Self::Text => true,
        }
    }

    /// Whether `text` is a value of a field that declares this form. Marks alone, such as a dash, stand for no value, and
    /// would let an error's page pass for a customer's.
    pub fn is_met_by(self, text: &str, may_be_blank: bool) -> bool {
        self.admits(text)
            && (self == Self::Text || Self::has_value(text) || (may_be_blank && text.trim().is_empty()))
    }

    /// Whether `text` has a letter or a digit that shows.
    pub fn has_value(text: &str) -> bool {
        text.chars().any(|it| it.is_alphanumeric() && !BLANK_LETTERS.contains(&it))
    }
}

/// Whether no number in `text` is longer than a second's fraction, and no word mixes letters with digits other than as
/// `4th` and `05T13` do.
fn is_of_date_words(text: &str) -> bool {
    const MAX_DIGITS: usize = 9;
    let is_plain = |word: &str| {
        let mut letters = word.split(|it: char| it.is_ascii_digit());
        !word.contains(|it: char| it.is_ascii_digit())
            || letters.all(|run| !run.is_ascii() || ["", "T", "Z", "st", "nd", "rd", "th"].contains(&run))
    };
    text.split(|it: char| !it.is_alphanumeric()).all(is_plain)
        && text.split(|it: char| !it.is_numeric()).all(|run| run.chars().count() <= MAX_DIGITS)
}

impl FromStr for TextForm {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut all = Self::NARROW.into_iter().chain([Self::Text]);
        all.find(|form| form.to_string() == name).ok_or("expected name, date, number or text")
    }
}

impl fmt::Display for TextForm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Name => "name",
            Self::Date => "date",
            Self::Number => "number",
            Self::Text => "text",
        })
    }
}
