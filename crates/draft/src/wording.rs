//! A text of markup or CSV, as a shape has it: the words that customers share, with holes for the others.

use std::ops::Range;

use crate::{
    Beside, Kind, Pointer, Result,
    interview::{Decision, Interview},
    spelling::{self, Written},
};

pub const ANY: &str = "{any}";

/// What the pages have at one place in a row.
pub struct Texts<'p> {
    /// What an answer calls it.
    pub name: String,
    /// In each customer's row. The first customer's comes first.
    pub customers: Vec<String>,
    pub other_rows: Vec<String>,
    /// The fields in the first customer's text.
    pub fields: Vec<(Range<usize>, &'p Pointer)>,
    /// Spells a constant.
    pub escape: fn(&str) -> String,
}

/// The words of `text`, and each other character.
pub fn pieces(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let word = text.find(|c: char| !c.is_alphanumeric()).unwrap_or(text.len());
        let (piece, rest) = text.split_at(word.max(text.chars().next()?.len_utf8()));
        text = rest;
        Some(piece)
    })
}

pub fn is_word(piece: &str) -> bool {
    piece.starts_with(char::is_alphanumeric)
}

/// How many words of `one`, other than numbers, are in `other` too.
pub fn likeness(one: &str, other: &str) -> usize {
    let words = pieces(one).filter(|it| it.starts_with(char::is_alphabetic)).take(32);
    words.filter(|word| pieces(other).any(|it| it == *word)).count()
}

impl Texts<'_> {
    /// The shape's text, as the author decides.
    pub fn decide(mut self, interview: &mut Interview) -> Result<String> {
        self.fields.sort_by_key(|(range, _)| range.start);
        if let Some([(_, one), (_, other)]) =
            self.fields.windows(2).filter_map(<[_]>::as_array).find(|[one, other]| one.0.end > other.0.start)
        {
            return Err(crate::Error(format!("{} and {} point at one value", one.name, other.name)));
        }
        self.describe_fields(interview);
        let held = self.shared();
        if held.contains("}{") {
            return Err(crate::Error(format!("point at the whole value in {:?}", self.customers[0])));
        }
        // Nothing but the words before it shows where a name starts.
        let is_open = |it: &Pointer| {
            matches!(it.kind, Kind::Name | Kind::Text | Kind::Id)
                && interview.fields[&it.name].get("pattern").is_none()
        };
        let open = self.fields.iter().rfind(|it| is_open(it.1) && !interview.is_freed(&self.name));
        let label = open.map_or(0, |(range, _)| range.start);
        let freed = match self.fields.is_empty() {
            true => ANY.to_owned(),
            false => self.outline(|piece, at| (at < label || !is_word(piece)) && self.is_shared(piece)),
        };
        if held == freed && !self.fields.is_empty() && !held.contains(ANY) && !interview.is_held(&self.name) {
            return Ok(held);
        }
        let beside = Beside {
            name: self.name.clone(),
            values: self.customers.into_iter().map(Some).collect(),
            other_rows: self.other_rows,
            held: Some(held.clone()).filter(|held| held != ANY),
        };
        Ok(match interview.decide(beside)? {
            Decision::Free => freed,
            Decision::Shared => held,
            Decision::Given(text) if self.fields.is_empty() => {
                interview.words(&self.name, &text).unwrap_or(text)
            }
            Decision::Given(text) => text,
        })
    }

    /// The text with `{any}` for what some customer lacks.
    pub fn shared(&self) -> String {
        let own = &self.customers[0];
        let has_shared_word = pieces(own).any(|piece| is_word(piece) && self.is_shared(piece));
        match has_shared_word || !self.fields.is_empty() || self.customers.iter().all(|it| it == own) {
            true => self.outline(|piece, _| self.is_shared(piece)),
            false => ANY.to_owned(),
        }
    }

    /// In texts that differ, numbers are equal only by chance.
    fn is_shared(&self, piece: &str) -> bool {
        let is_number = piece.contains(|c: char| c.is_ascii_digit());
        let has =
            |text: &String| *text == self.customers[0] || !is_number && pieces(text).any(|it| it == piece);
        self.customers.iter().all(has)
    }

    /// The first customer's text with its fields' marks, and `{any}` for each run of pieces that aren't kept.
    /// `keeps` also gets the offset at which the piece's stretch between fields starts.
    fn outline(&self, keeps: impl Fn(&str, usize) -> bool) -> String {
        let own = &self.customers[0];
        let between = |range: Range<usize>| {
            let mut text = String::new();
            // Where the last `{any}` ends, if no word has followed it.
            let mut open = None;
            for piece in pieces(&own[range.clone()]) {
                if keeps(piece, range.start) {
                    text += &(self.escape)(piece);
                    open = open.filter(|_| !is_word(piece));
                } else if let Some(end) = open {
                    text.truncate(end);
                } else {
                    text += ANY;
                    open = Some(text.len());
                }
            }
            text
        };
        let mut text = String::new();
        let mut at = 0;
        for (range, pointer) in &self.fields {
            text += &format!("{}{{{}}}", between(at..range.start), pointer.name);
            at = range.end;
        }
        text + &between(at..own.len())
    }

    fn describe_fields(&self, interview: &mut Interview) {
        let own = &self.customers[0];
        for (range, pointer) in &self.fields {
            let texts = self.customers.iter().chain(&self.other_rows);
            let values =
                texts.filter_map(|it| it.strip_prefix(&own[..range.start])?.strip_suffix(&own[range.end..]));
            spelling::describe(
                interview,
                pointer,
                &Vec::from_iter(values.map(str::to_owned)),
                Written::ForPeople,
            );
        }
    }
}
