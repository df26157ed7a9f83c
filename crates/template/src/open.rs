//! What a template leaves open. Where it doesn't say what the page must look like, a true page can mislead.

use blindnotary_page::selector::Part;
use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use crate::{
    field::{Field, Test},
    hole::Place,
    template::Template,
};

impl Template {
    /// Why it is *open*, if it is: its proofs leave a part of a page unread, which could change what a field means.
    pub fn unread(&self) -> Option<String> {
        let is_whole = |field: &Field| matches!(field.selector.part, Part::Body | Part::Response);
        let selects = self.fields().any(|field| field.selector.is_in_body())
            || self.requests.iter().any(|request| !request.fields.iter().any(is_whole));
        let part = match self.shape() {
            Some(shape) => shape.unread()?,
            None => selects.then_some("all that its selectors don't name")?,
        };
        Some(format!(
            "the template doesn't read {part}, so a notice, a currency or a debt could stand there unseen"
        ))
    }

    /// For each claim that it makes without saying what the page must look like, what version 2 adds. There are none
    /// if it is of version 2, or only shows and compares plain values of pages that no hole chooses.
    pub fn open_questions(&self) -> Vec<String> {
        if self.is_strict {
            return Vec::new();
        }
        let link = self.link().filter(|_| self.requests.len() > 1).map(|name| {
            format!("the link needs \"alphabet\" and \"length\" under holes.{name}, which rule out a mask or a placeholder")
        });
        let uploads = self.requests.iter().filter_map(|request| self.hole_for_upload(request)).map(|name| {
            format!("the request with {{{{{name}}}}} needs \"no_uploads\", to rule out a file that the borrower wrote")
        });
        self.fields().filter_map(Field::open_question).chain(link).chain(uploads).collect()
    }

    /// Whether it is read as for release 0.2.0, and a hidden cookie's value may then hold a setting such as `mode=demo`.
    pub fn may_hide_setting(&self) -> bool {
        let is_open = |(name, place): (&str, &Place)| {
            matches!(place, Place::Cookie(_))
                && !self.hole(name).shown
                && self.hole(name).alphabet.contains(b'=')
        };
        self.inner_equals
            && self.requests.iter().any(|it| !it.optional_cookies.is_empty() || it.holes().any(is_open))
    }
}

impl Field {
    fn open_question(&self) -> Option<String> {
        let (claim, risk) = match self.test {
            _ if self.sum => ("total", "a further page, a row of totals or another currency"),
            _ if self.all || self.speaks_of_only_match() => {
                ("list", "a further page, an error or a renamed row")
            }
            _ if self.may_be_absent() => ("absence", "a further page, an error or a renamed value"),
            Test::Equals(ref text) if list_len(text).is_some() => ("list", "a further page or an error"),
            Test::Within(_) => ("bound", "a debt or another currency"),
            _ => return None,
        };
        let keys = match self.selector.ends_in_html() {
            true if self.needs_list() => "\"list\" and \"rows\"",
            true => "\"surroundings\"",
            false if self.needs_list() => "\"neighbours\" and \"list\"",
            false => "\"neighbours\"",
        };
        Some(format!("the {claim} {} needs {keys}, to rule out {risk}", self.name))
    }
}

/// The number of items, if a field's `text` is a list of JSON. An empty object counts, since it stands for one.
pub fn list_len(text: &str) -> Option<usize> {
    let is_empty_object = || serde_json::from_str::<Map<String, Value>>(text).is_ok_and(|it| it.is_empty());
    serde_json::from_str::<Vec<IgnoredAny>>(text)
        .ok()
        .map(|items| items.len())
        .or(is_empty_object().then_some(0))
}
