//! All that a proof confirms besides its fields' tests. It is taken from the shape's own text, key by key, so that a
//! key which the language gains can't be left out of a borrower's consent.

use serde_json::Value;

use crate::Shape;

/// What a proof confirms of one page or one field, in English.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Confirmed {
    /// Of the pages of the request with this index.
    Page(usize, String),
    /// Of the field with this name, besides [its sentence](crate::Declared::sentence).
    Field(String, String),
}

impl Shape {
    /// What a proof confirms of how the pages are laid out, and of how their fields are written.
    pub fn layout(&self) -> Vec<Confirmed> {
        let requests = self.text["requests"].as_array().into_iter().flatten().enumerate();
        let mut all =
            Vec::from_iter(requests.map(|(index, it)| Confirmed::Page(index, clauses(it, |_| true))));
        for field in self.fields() {
            let Some(declared) = self.text["fields"].get(&field.name) else { continue };
            let mut text = clauses(declared, |key| key != "show" && !field.tests.contains_key(key));
            if self.text["link"] == field.name {
                text += "; is the same on every page";
            }
            all.push(Confirmed::Field(field.name, text));
        }
        all
    }

    /// The names of the tested fields in the smallest part of the shape that has `place` and any such field.
    pub fn tested_around(&self, place: &str) -> Vec<String> {
        let around = std::iter::successors(Some(place), |place| Some(place.rsplit_once('/')?.0));
        let tested_in =
            |place: &str| {
                let text = self.text.pointer(place).map(Value::to_string).unwrap_or_default();
                let names = self.fields().filter(|field| field.is_tested()).map(|field| field.name);
                Vec::from_iter(names.filter(|name| {
                    text.contains(&format!("{{{name}}}")) || place == format!("/fields/{name}")
                }))
            };
        around.map(tested_in).find(|names| !names.is_empty()).unwrap_or_default()
    }
}

/// A clause for each key of `object` that `is_wanted`.
fn clauses(object: &Value, is_wanted: impl Fn(&str) -> bool) -> String {
    let clause = |(key, value): (&String, &Value)| {
        if key == "outline" {
            return "has the tags and texts of the template's outline".to_owned();
        }
        let value = plain(value);
        match key.as_str() {
            "type" | "content_type" => format!("is of the type {value}"),
            "like" => format!("is spelled like {value}"),
            "negative" => format!("is spelled like {value} below zero"),
            "longest" => format!("has at most {value} bytes"),
            "pages" => format!("comes in at most {value} pages"),
            "json" | "markup" | "csv" => format!("reads {value}"),
            "head" => format!("has the headers {value}"),
            _ => format!("has the {} {value}", key.replace('_', " ")),
        }
    };
    let members = object.as_object().into_iter().flatten();
    let members = members.filter(|&(key, value)| is_wanted(key) && (key != "pages" || value != 1));
    Vec::from_iter(members.map(clause)).join("; ")
}

/// JSON with fewer quotes, and with dots for what is free.
fn plain(value: &Value) -> String {
    match value {
        Value::String(text) if ["{any}", "{value}", "{skip}"].contains(&text.as_str()) => "…".to_owned(),
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(plain)).join(", ")),
        Value::Object(members) => {
            let member = |(key, value): (&String, &Value)| match key
                .chars()
                .all(|c| c.is_alphanumeric() || c == '_')
            {
                true => format!("{key}: {}", plain(value)),
                false => format!("{key:?}: {}", plain(value)),
            };
            format!("({})", Vec::from_iter(members.iter().map(member)).join(", "))
        }
        _ => value.to_string(),
    }
}
