//! A match that is disclosed, and the bounds that it meets.

use encoding_rs::UTF_8;

use super::{bound::TWO_READINGS, select};
use crate::{
    Edition, Markup, Quantity,
    amount::{Bounds, Medium},
    error::{Kind, Result},
    found::{Found, Notes},
    json,
    selector::Selector,
    tape::Tape,
    text::Text,
};

/// A match that is disclosed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// A JSON string's or an attribute's decoded value, any other JSON value as it is spelled, or
    /// what an element shows a person. Money comes with a short mark that stands beside it, such as `CR`.
    pub text: String,
    /// Whether it is a number whose sign may lie outside its text, so that it meets no bound.
    pub may_lack_sign: bool,
    pub(super) source: Source,
}

/// What a value's text was read from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// JSON that is spelled so.
    Json(String),
    Html {
        is_on_one_line: bool,
    },
}

impl Value {
    pub(super) fn of_json(spelled: String) -> Result<Self> {
        Ok(Self { text: json::text(&spelled)?, may_lack_sign: false, source: Source::Json(spelled) })
    }

    /// The value of `inner`, if that leads through `outer`, of which this is the value.
    pub fn inner(&self, outer: &Selector, inner: &Selector) -> Option<Result<Self>> {
        if outer.part == inner.part {
            return Some(Ok(self.clone()));
        }
        let paths = inner.query()?.beyond(outer.query()?)?;
        let Source::Json(spelled) = &self.source else { return None };
        let tape = &mut Tape::open(spelled.as_bytes());
        let whole = Found {
            matches: vec![(Text::plain(0..spelled.len(), UTF_8), Vec::new())],
            notes: Notes::default(),
        };
        let found = select::search_nested(tape, whole, &paths, Edition::LATEST).and_then(|mut found| {
            found.notes.mistaken.take().map_or(Ok(()), |cause| Err(Kind::Selector.error(cause)))?;
            found.choose(Quantity::One)
        });
        Some(found.and_then(|(chosen, _)| Self::of_json(chosen[0].spelled.decode(tape)?)))
    }

    /// Whether it is JSON's `null`, `true` or `false`.
    pub fn is_literal(&self) -> bool {
        matches!(&self.source, Source::Json(spelled) if ["null", "true", "false"].contains(&&**spelled))
    }

    /// Whether its text is `expected`. Around an element's text, white space counts for nothing.
    pub fn equals(&self, expected: &str) -> bool {
        self.text == expected
            || (matches!(self.source, Source::Html { .. }) && self.text.trim_ascii() == expected)
    }

    /// Fails unless it is an amount that meets `bounds`, by the rules for one that stays hidden.
    pub fn check(&self, bounds: &Bounds) -> Result<()> {
        let (text, markup) = match self.source {
            Source::Json(_) => (self.text.clone(), Markup::Plain),
            Source::Html { is_on_one_line } => {
                Kind::Selector.unless(is_on_one_line, super::SEVERAL_LINES)?;
                (self.text.replace('&', "&amp;"), Markup::Html)
            }
        };
        let medium = Medium { markup, encoding: UTF_8 };
        let is_number = matches!(&self.source, Source::Json(spelled) if !spelled.starts_with('"'));
        if !is_number && bounds.depends_on_locale() && bounds.reads_two_ways(text.as_bytes(), medium) {
            return Err(Kind::Selector.error(TWO_READINGS).because("spelling"));
        }
        bounds.check(text.as_bytes(), medium).map_err(|unmet| unmet.error())?;
        let problem =
            "its sign may be beside it or a picture, so the borrower must prove the bound with --at-least";
        Kind::Selector.unless(!self.may_lack_sign, problem)
    }
}
