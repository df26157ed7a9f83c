//! What fits each type of field, and what passes its tests.

use jiff::civil::Date;

use crate::language::{Field, Home, Kind, Word};
use crate::{Escapes, Fault, NewName};

/// A field's value, with the way that the page spells it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// The page's bytes, with their escapes but without quotes.
    pub spelling: String,
    /// What they mean.
    pub value: Value,
    /// Whether it has one of the secrets that the shape [veils](crate::Shape::veiling).
    pub has_secret: bool,
}

/// What a field's value means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// A name, a text, an id or a word.
    Text(String),
    /// A day that exists.
    Date(Date),
    /// An amount, in units of the last decimal that its field's `like` has.
    Amount(i128),
}

impl Found {
    /// The amount, or zero for any other type.
    pub(super) fn units(&self) -> i128 {
        if let Value::Amount(units) = self.value { units } else { 0 }
    }
}

impl Field {
    /// Whether a JSON value without quotes may be read as one of its values.
    pub(super) fn may_be(&self, bare: &str) -> bool {
        let is_number = bare.starts_with(|c: char| c == '-' || c.is_ascii_digit());
        match &self.kind {
            Kind::Id => bare.bytes().all(|byte| byte.is_ascii_digit()),
            Kind::Word { take, skip } => {
                let (words, word) = (|| take.iter().chain(skip), Word::exactly(bare));
                word.may_be_bare()
                    && words().any(Word::may_be_bare)
                    && (!self.has_tests || words().all(|it| !it.is_open() || !it.fits(bare)))
            }
            Kind::Date { like, .. } => is_number && like.is_plain(),
            Kind::Amount { like, .. } => is_number && like.is_plain(),
            Kind::Name | Kind::Text => false,
        }
    }

    /// Reads a value, and applies the tests that concern it alone.
    #[doc(hidden)]
    pub fn read(&self, spelling: &str, escapes: Escapes) -> Result<Found, Fault> {
        let text = escapes.decode(spelling).ok_or(Fault::Type)?;
        let value = self.meaning(text.clone()).ok_or(Fault::Type)?;
        if let Kind::Amount { like, .. } = &self.kind
            && let Some(exponent) = like.exponent_of(&text)
        {
            // No reader follows an escape in such a number.
            if escapes.unclosed(spelling) != text {
                return Err(Fault::Type);
            }
            if like.scaled_len(&text, exponent) > self.longest {
                return Err(Fault::TooWide);
            }
        }
        if self.has_escaped_digit(spelling) {
            return Err(Fault::Type);
        }
        if self.is_copied() && escapes.width(spelling) > self.longest {
            return Err(Fault::TooWide);
        }
        let passes = match (&self.kind, &value) {
            _ if !self.has_tests => true,
            (Kind::Word { take, .. }, Value::Text(text)) => take.is_empty() || is_one_of(take, text),
            (Kind::Date { like, within }, Value::Date(date)) => like.passing(within).contains(date),
            (Kind::Amount { each, .. }, _) => {
                self.extremes(spelling, escapes).iter().all(|it| each.contains(it))
            }
            _ => true,
        };
        let spelling = if self.is_in_string { escapes.unclosed(spelling) } else { spelling };
        passes.then(|| Found { spelling: spelling.to_owned(), value, has_secret: false }).ok_or(Fault::Test)
    }

    /// Whether a number has a digit in JSON's escapes, which no reader follows.
    fn has_escaped_digit(&self, spelling: &str) -> bool {
        matches!(self.kind, Kind::Amount { .. } | Kind::Date { .. })
            && spelling.split(r"\u003").skip(1).any(|rest| rest.starts_with(|c: char| c.is_ascii_digit()))
    }

    /// Whether a reader of the field accepts `spelling`. That tests a word, and no bound or width.
    #[doc(hidden)]
    pub fn is_spelled(&self, spelling: &str, escapes: Escapes) -> bool {
        escapes.decode(spelling).is_some_and(|text| match &self.kind {
            Kind::Word { take, .. } => is_one_of(take, &text),
            _ => self.meaning(text).is_some(),
        })
    }

    /// The least and the most that an amount may be, given that decimals were cut off.
    fn extremes(&self, spelling: &str, escapes: Escapes) -> [i128; 2] {
        let Kind::Amount { like, .. } = &self.kind else { return [0; 2] };
        let [one, other] = escapes.decode(spelling).and_then(|text| like.readings(&text)).unwrap_or_default();
        [one.min(other), one.max(other)]
    }

    /// Reads the word of a skipped row, and returns it if the field lists it neither way.
    pub(crate) fn skip(&self, spelling: &str, escapes: Escapes) -> Result<Option<NewName>, Fault> {
        let (Kind::Word { take, skip }, Some(text)) = (&self.kind, escapes.decode(spelling)) else {
            return Err(Fault::Type);
        };
        if !self.has_tests {
            return Ok(None);
        }
        if is_one_of(take, &text) {
            return Err(Fault::Differs);
        }
        Ok((!is_one_of(skip, &text)).then(|| NewName { place: self.place.clone(), name: text }))
    }

    fn meaning(&self, text: String) -> Option<Value> {
        let fits = match &self.kind {
            Kind::Name => text.contains(is_letter),
            Kind::Word { take, .. } if !take.is_empty() => true,
            Kind::Text | Kind::Word { .. } => text.contains(|c| is_letter(c) || c.is_ascii_digit()),
            // `read` refuses a longer value, which would be slow to match.
            Kind::Id if self.pattern.is_some() => {
                text.len() > self.longest || self.pattern.iter().all(|pattern| pattern.fits(&text))
            }
            Kind::Id => {
                text.contains(|c: char| c.is_ascii_alphanumeric())
                    && text.chars().all(|c| matches!(c, ' '..='~'))
                    && text.trim() == text
            }
            Kind::Date { like, .. } => return like.read(&text).map(Value::Date),
            Kind::Amount { like, .. } => return like.read(&text).map(Value::Amount),
        };
        fits.then_some(Value::Text(text))
    }

    /// Whether a shown text reads alike in every place. Texts are compared as they are spelled, and `&amp;` is one
    /// character in HTML but five in JSON.
    pub(crate) fn means_one_thing(&self, found: &Found) -> bool {
        let reads_alike =
            |later: &Escapes| later.decode(&found.spelling) == self.escapes.decode(&found.spelling);
        let has_same_bytes =
            |later: &Escapes| later.bytes(&found.spelling) == self.escapes.bytes(&found.spelling);
        let is_text = matches!(self.kind, Kind::Name | Kind::Text | Kind::Word { .. });
        !is_text || self.later_escapes.iter().all(|it| has_same_bytes(it) && (!self.show || reads_alike(it)))
    }

    /// Checks what concerns all of its values, and keeps one of those that every page repeats.
    pub(super) fn together(&self, mut values: Vec<Found>) -> Result<Vec<Found>, Fault> {
        if let Home::Requests(_) = self.home {
            let is_decoded = matches!(self.kind, Kind::Id | Kind::Date { .. } | Kind::Amount { .. });
            values.dedup_by(|later, first| {
                if is_decoded { later.value == first.value } else { later.spelling == first.spelling }
            });
            if values.len() > 1 || !values.iter().all(|found| self.means_one_thing(found)) {
                return Err(Fault::Varies);
            }
        }
        let sums =
            [0, 1].map(|end| values.iter().map(|it| self.extremes(&it.spelling, self.escapes)[end]).sum());
        match &self.kind {
            Kind::Amount { total, .. } if !sums.iter().all(|sum: &i128| total.contains(sum)) => {
                Err(Fault::Total)
            }
            _ => Ok(values),
        }
    }
}

fn is_one_of(words: &[Word], text: &str) -> bool {
    words.iter().any(|word| word.fits(text))
}

/// Whether `c` is an ASCII letter, or lies outside ASCII and the blocks of spaces, punctuation and symbols.
///
/// Stored proofs depend on this, so it can't follow Unicode's growing tables.
pub fn is_letter(c: char) -> bool {
    c.is_ascii_alphabetic()
        || !matches!(c, '\0'..='\u{bf}' | '\u{2000}'..='\u{303f}' | '\u{fe00}'..='\u{feff}')
}
