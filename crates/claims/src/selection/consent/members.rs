//! Holding what a template shows to the form or the members that its author has declared.
//!
//! No form tells a token from an identifier, and a bank may add one to an object at any time. So a template of
//! version 2 names each value that it shows, and a page with any other gives no proof. One of version 1 names none,
//! and so needs consent to an object's text. This protects the borrower, so only a prover checks it.

use std::{collections::BTreeSet, fmt};

use blindnotary_template::{ANY_MEMBERS, Field, Test, TextForm};
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::{
    error::{Kind, Result},
    escape,
    findings::Findings,
    selector::Part,
};

/// JSON inside a string is followed only this deep.
const MAX_DEPTH: usize = 32;

/// Fails if a field of version 2 would show more than it declares.
pub(crate) fn check(findings: &Findings) -> Result<()> {
    for field in findings.template.fields().filter(|_| findings.template.is_strict()) {
        let texts = findings.texts(&field.name).unwrap_or_default();
        let problem = match unlisted(field, texts).pop_first().as_deref() {
            None if texts.iter().all(|text| has_form(field, text)) => continue,
            None => "it would show a text that is no name, date or number, and so may hold a token. If any text may \
                     stand there, the template must say \"form\": \"text\""
                .to_owned(),
            Some(ANY_MEMBERS) => {
                "it would show a text whose parts nobody has listed, and a token may be among them. \
                The template must select the values that it needs, or say \"members\": \"any\""
                    .to_owned()
            }
            Some(place) => format!(
                "it would show {}, which the template doesn't list under \"members\", and which may be a token. \
                 The template must list it, or select only the values that it needs",
                escape(place)
            ),
        };
        return Err(Kind::Credential.error(problem).of_field(&field.name));
    }
    Ok(())
}

/// A declared form or amount is checked by the verifier too, and so not here.
fn has_form(field: &Field, text: &str) -> bool {
    let is_declared = field.form.is_some() || field.shown_amount.is_some() || !field.members.is_empty();
    is_declared || TextForm::NARROW.iter().any(|form| form.admits(text))
}

/// What `field` must add to its members to show these `texts`.
pub(crate) fn unlisted(field: &Field, texts: &[String]) -> BTreeSet<String> {
    if !matches!(field.test, Test::Show) || field.members.iter().any(|it| it == ANY_MEMBERS) {
        return BTreeSet::new();
    }
    let mut walk = Walk { listed: &field.members, steps: Vec::new(), unlisted: BTreeSet::new() };
    for text in texts.iter().map(|text| text.trim_start_matches('\u{feff}')) {
        match field.selector.part {
            Part::Body | Part::Bytes(_) if !is_container(text) => {
                walk.unlisted.insert(ANY_MEMBERS.into());
            }
            _ => walk.text(text),
        }
    }
    walk.unlisted
}

fn is_container(text: &str) -> bool {
    text.trim_start().starts_with(['{', '[']) && serde_json::from_str::<IgnoredAny>(text).is_ok()
}

/// Visits every member, since a parsed value would lose the first of two with one key.
struct Walk<'a> {
    listed: &'a [String],
    /// The way to the current value, as a place spells it.
    steps: Vec<String>,
    unlisted: BTreeSet<String>,
}

impl Walk<'_> {
    /// JSON inside a string has members too.
    fn text(&mut self, text: &str) {
        let text = text.trim_start_matches('\u{feff}');
        if !is_container(text) {
            return self.leaf(false);
        }
        let depth = self.steps.len();
        if depth > MAX_DEPTH || self.deserialize(&mut serde_json::Deserializer::from_str(text)).is_err() {
            self.steps.truncate(depth);
            self.unlisted.insert(ANY_MEMBERS.into());
        }
    }

    /// An empty value may also stand where the author's own page had an object or a list.
    fn leaf(&mut self, is_empty: bool) {
        let covers = |place: &String| {
            let mut listed = place.split('/').skip(1);
            self.steps.iter().all(|step| listed.next().is_some_and(|it| it == "*" || it == step))
                && (is_empty || listed.next().is_none())
        };
        if !self.steps.is_empty() && !self.listed.iter().any(covers) {
            self.unlisted.insert(self.steps.iter().flat_map(|step| ["/", step]).collect());
        }
    }

    fn value<E>(&mut self, is_empty: bool) -> std::result::Result<(), E> {
        self.leaf(is_empty);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for &mut Walk<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> std::result::Result<(), D::Error> {
        input.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Walk<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> std::result::Result<(), E> {
        self.value(true)
    }

    fn visit_bool<E>(self, _: bool) -> std::result::Result<(), E> {
        self.value(false)
    }

    fn visit_u64<E>(self, _: u64) -> std::result::Result<(), E> {
        self.value(false)
    }

    fn visit_i64<E>(self, _: i64) -> std::result::Result<(), E> {
        self.value(false)
    }

    fn visit_f64<E>(self, _: f64) -> std::result::Result<(), E> {
        self.value(false)
    }

    fn visit_str<E>(self, text: &str) -> std::result::Result<(), E> {
        self.text(text);
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> std::result::Result<(), A::Error> {
        self.steps.push("*".to_owned());
        let mut is_empty = true;
        while items.next_element_seed(&mut *self)?.is_some() {
            is_empty = false;
        }
        self.steps.pop();
        if is_empty { self.value(true) } else { Ok(()) }
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> std::result::Result<(), A::Error> {
        let mut is_empty = true;
        while let Some(key) = members.next_key::<String>()? {
            is_empty = false;
            let step = key.replace('~', "~0").replace('/', "~1");
            self.steps.push(if step == "*" { "~2".to_owned() } else { step });
            members.next_value_seed(&mut *self)?;
            self.steps.pop();
        }
        if is_empty { self.value(true) } else { Ok(()) }
    }
}
