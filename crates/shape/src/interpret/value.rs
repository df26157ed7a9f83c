//! What fits each type of field, and what passes its tests.

use jiff::civil::Date;

use crate::Fault;
use crate::escapes::after;
use crate::json::{Json, unescape};
use crate::language::{Field, Kind, Word};
use crate::like::is_plain;

/// A field's value, with the way that the page spells it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// The page's bytes, with their escapes but without quotes.
    pub spelling: String,
    /// What they mean.
    pub value: Value,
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
    /// Reads a JSON value. Only ids and plainly spelled amounts may be numbers.
    pub(super) fn read_json(&self, json: &Json) -> Result<Found, Fault> {
        let may_be_bare = match &self.kind {
            Kind::Id => json.raw.bytes().all(|byte| byte.is_ascii_digit()),
            Kind::Amount { like, .. } => like.is_plain(),
            _ => false,
        };
        self.read(json.quoted().or(may_be_bare.then_some(json.raw)).ok_or(Fault::Type)?)
    }

    /// Reads a value, and applies the tests that concern it alone.
    pub(crate) fn read(&self, spelling: &str) -> Result<Found, Fault> {
        if spelling.len() > self.longest {
            return Err(Fault::TooWide);
        }
        let value = self.meaning(spelling).ok_or(Fault::Type)?;
        let passes = match (&self.kind, &value) {
            (Kind::Word { take, .. }, _) => take.is_empty() || is_one_of(take, spelling),
            (Kind::Date { within, .. }, Value::Date(date)) => within.contains(date),
            (Kind::Amount { each, .. }, Value::Amount(units)) => each.contains(units),
            _ => true,
        };
        passes.then(|| Found { spelling: spelling.to_owned(), value }).ok_or(Fault::Test)
    }

    fn meaning(&self, spelling: &str) -> Option<Value> {
        let text_with = |needed: fn(char) -> bool| {
            unescape(spelling).filter(|text| text.chars().any(needed)).map(Value::Text)
        };
        match &self.kind {
            Kind::Name => text_with(is_letter),
            Kind::Text | Kind::Word { .. } => text_with(|c| is_letter(c) || c.is_ascii_digit()),
            Kind::Id => text_with(|c| c.is_ascii_alphanumeric())
                .filter(|_| spelling.bytes().all(|byte| is_plain(byte) && byte != b' ')),
            Kind::Date { like, .. } => like.read(spelling).map(Value::Date),
            Kind::Amount { like, .. } => like.read(spelling).map(Value::Amount),
        }
    }
}

/// Whether `spelling` means one of the words, and spells that word in a usual way.
pub fn is_one_of(words: &[Word], spelling: &str) -> bool {
    let fits = |word: &Word| {
        let is_spelled = after(spelling, &word.text).is_some_and(|rest| word.is_prefix || rest.is_empty());
        is_spelled && unescape(spelling).is_some_and(|text| word.fits(&text))
    };
    words.iter().any(fits)
}

/// Whether `c` is an ASCII letter, or lies outside ASCII and the blocks of spaces, punctuation and symbols.
///
/// Stored proofs depend on this, so it can't follow Unicode's growing tables.
fn is_letter(c: char) -> bool {
    c.is_ascii_alphabetic()
        || !matches!(c, '\0'..='\u{bf}' | '\u{2000}'..='\u{303f}' | '\u{fe00}'..='\u{feff}')
}
