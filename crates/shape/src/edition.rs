//! The editions of the language and its readers, and what the older ones can't establish.

use blindnotary_text::Charset;
use jiff::civil::Date;

use crate::frozen::Facts;
use crate::language::{Field, Kind, Shape};
use crate::like::{DateLike, Piece};
use crate::parse::field::EARLIEST_DAY;
use crate::{Fields, Found, ShapeError, Value, parse};

/// The rules by which a shape is parsed, read and compiled. Each is named after the format of its proofs.
///
/// A verifier compiles the shape itself, so a released edition's readers can never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// Only for the sessions of earlier releases.
    V5,
    /// Only for stored proofs. It reads every page as UTF-8, and lets a date lie after the session.
    V6,
    /// That of every new proof.
    V7,
}

impl Edition {
    /// The number of its proofs' format.
    pub fn format(self) -> u8 {
        5 + self as u8
    }
}

impl Shape {
    /// The edition in which it was parsed.
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Whether format 6 took pages that it refuses: UTF-8 under another label, or a date after the session.
    pub fn is_stricter_than_format_6(&self) -> bool {
        self.requests.iter().any(|it| it.charset != Charset::UTF_8) || self.fields.iter().any(|it| it.is_past)
    }

    /// Whether it reads HTML, and its edition doesn't ask whether a browser shows a row.
    pub fn may_take_hidden_rows(&self) -> bool {
        self.edition == Edition::V5 && self.frozen().any(|it| it.facts().is_html)
    }

    /// Whether it refuses rows in wrappers, or amounts outside a list, which format 5 allowed.
    pub fn guards_places(&self) -> bool {
        self.frozen().any(|it| it.facts().guards_places)
    }

    /// Whether its edition may have decoded a reference in this value that stood in XML's CDATA, where it is plain text.
    pub fn may_misread(&self, name: &str, found: &Found) -> bool {
        let has_field =
            |facts: Facts| facts.is_xml && facts.fields.iter().any(|&it| self.fields[it].name == name);
        self.edition == Edition::V5
            && matches!(&found.value, Value::Text(text) if *text != found.spelling.replace('\0', ""))
            && self.frozen().any(|it| has_field(it.facts()))
    }

    /// The name of a date that may have met its `to` by a year of another calendar, for all that a proof with these `shown`
    /// values says. Before format 7, a test without a `from` had no first day.
    pub fn maybe_other_calendar(&self, shown: &Fields) -> Option<&str> {
        let lacks_floor = |field: &&Field| {
            matches!(&field.kind, Kind::Date { like: DateLike::Calendar(_), within }
                if *within.start() == Date::ZERO && *within.end() != Date::MAX)
        };
        let is_early = |found: &Found| matches!(found.value, Value::Date(day) if day < EARLIEST_DAY);
        let may_be_early = |field: &&Field| shown.get(&field.name).is_none_or(|it| it.iter().any(is_early));
        self.fields.iter().filter(lacks_floor).find(may_be_early).map(|it| &*it.name)
    }

    /// Each part of the shape whose claim may be false though its edition's readers accept the pages.
    pub fn doubts(&self) -> Vec<ShapeError> {
        if self.edition > Edition::V5 {
            return Vec::new();
        }
        let of_bodies = self.frozen().filter_map(|it| it.facts().doubt);
        let lists = self.lists.iter().enumerate().filter(|(index, _)| parse::list::needs_row(self, *index));
        let of_lists = lists.map(|(_, list)| ShapeError::new(&list.place, "the list may have had no row"));
        let of_fields = self.fields.iter().filter_map(|it| Some(ShapeError::new(&it.place, it.doubt()?)));
        of_bodies.chain(of_lists).chain(of_fields).collect()
    }
}

impl Field {
    fn doubt(&self) -> Option<&'static str> {
        match &self.kind {
            Kind::Date { like: DateLike::Calendar(like), within } => {
                let takes_last_century = within.start().year() > 1950 && within.end().year() >= 2050;
                (like.pieces.contains(&Piece::ShortYear) && takes_last_century)
                    .then_some("a year such as 98 counted as 2098")
            }
            Kind::Amount { like, each, total } if like.cuts => {
                // Cutting moves a value towards zero, which helps only a bound that limits its size.
                let is_capped = |most: &i128| (0..i128::MAX).contains(most);
                let is_floored = |least: &i128| (i128::MIN + 1..=0).contains(least);
                let limits_size =
                    [each, total].iter().any(|it| is_capped(it.end()) || is_floored(it.start()));
                limits_size.then_some("the decimals that were cut off may have passed the limit")
            }
            _ => None,
        }
    }
}
