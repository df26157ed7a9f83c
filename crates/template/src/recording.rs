//! Editing the text of a template or a draft, to put a page's neighbours and patterns before its author.

use blindnotary_page::open_questions;
use serde_json::Value;

use crate::{MAX_TEMPLATE, json::Json};

/// What stands under `neighbours` for a decision that the author has yet to make, and before a pattern that they
/// have yet to read.
pub const UNDECIDED: &str = "?";

type Members = Vec<(String, Json)>;

/// `text` without what is undecided, so that its author can try it. A text that isn't JSON stays as it is.
pub fn without_undecided(text: &str) -> String {
    let is_decided = |json: &Json| !matches!(json, Json::String(text) if text.starts_with(UNDECIDED));
    edit(text, false, |_, request| {
        edit_object(request, "neighbours", |neighbours| {
            neighbours.retain(|(_, decision)| is_decided(decision))
        });
        edit_object(request, "fields", |fields| {
            for (_, field) in fields {
                let Json::Object(field) = field else { continue };
                for key in ["surroundings", "list", "rows", "members"] {
                    edit_list(field, key, |patterns| {
                        patterns.retain(|it| is_decided(it) && !has_questions(it))
                    });
                }
            }
        });
    })
}

/// `text` as a template of version 2, with each of `proposed` that its request's `neighbours` lacks.
pub fn with_neighbours(text: &str, proposed: &[(usize, String, Value)]) -> String {
    edit(text, true, |index, request| {
        edit_object(request, "neighbours", |neighbours| {
            for (_, place, decision) in proposed.iter().filter(|(request, ..)| *request == index) {
                // What is a scalar in one page and a container in another gets one decision.
                neighbours
                    .retain(|(other, it)| !is_inside(other, place) || *it != Json::String(UNDECIDED.into()));
                let overlaps =
                    |other: &str| other == place || is_inside(other, place) || is_inside(place, other);
                if !neighbours.iter().any(|(other, _)| overlaps(other)) {
                    neighbours.extend(Json::parse(&decision.to_string()).map(|it| (place.clone(), it)));
                }
            }
        })
    })
}

/// Whether the place `inner` is inside `outer`.
pub fn is_inside(inner: &str, outer: &str) -> bool {
    inner.strip_prefix(outer).is_some_and(|rest| rest.starts_with('/'))
}

/// `text` with `pattern` under this key of the field with this name, in place of the one that it `replaces`.
pub fn with_pattern(text: &str, (name, key): (&str, &str), replaces: Option<&str>, pattern: &str) -> String {
    edit_field(text, name, |field| {
        edit_list(field, key, |patterns| {
            let place = |text: &str| patterns.iter().position(|it| *it == Json::String(text.to_owned()));
            match place(pattern).or(replaces.and_then(place)) {
                Some(at) => patterns[at] = Json::String(pattern.to_owned()),
                None => patterns.push(Json::String(pattern.to_owned())),
            }
        })
    })
}

/// `text` with each of `forms` for the field whose name stands before it.
pub fn with_forms(text: &str, forms: &[(String, String)]) -> String {
    forms.iter().fold(text.to_owned(), |text, (name, form)| {
        edit_field(&text, name, |field| field.push(("form".to_owned(), Json::String(form.clone()))))
    })
}

fn edit_field(text: &str, name: &str, change: impl Fn(&mut Members)) -> String {
    edit(text, true, |_, request| {
        edit_object(request, "fields", |fields| {
            if let Some((_, Json::Object(field))) = fields.iter_mut().find(|(other, _)| other == name) {
                change(field);
            }
        })
    })
}

fn has_questions(pattern: &Json) -> bool {
    matches!(pattern, Json::String(text) if open_questions(text) > 0)
}

/// Lets `change` edit each request. The signature goes, since it would no longer hold.
fn edit(text: &str, makes_strict: bool, change: impl Fn(usize, &mut Members)) -> String {
    let Ok(Json::Object(mut top)) = Json::parse(text.trim_start_matches('\u{feff}')) else {
        return text.to_owned();
    };
    top.retain(|(key, _)| key != "signature");
    for (key, value) in &mut top {
        match (key.as_str(), value) {
            ("version", version) if makes_strict && *version == Json::Number(1.into()) => {
                *version = Json::Number(2.into())
            }
            ("requests", Json::Array(requests)) => {
                for (index, request) in requests.iter_mut().enumerate() {
                    if let Json::Object(request) = request {
                        change(index, request);
                    }
                }
            }
            _ => {}
        }
    }
    let json = Json::Object(top);
    Some(json.pretty()).filter(|text| text.len() <= MAX_TEMPLATE).unwrap_or_else(|| json.compact())
}

/// Lets `change` edit the object under `key`. A missing one counts as empty, and an empty one is left out.
fn edit_object(members: &mut Members, key: &str, change: impl FnOnce(&mut Members)) {
    edit_member(members, key, Json::Object(Vec::new()), |json| {
        if let Json::Object(object) = json {
            change(object);
        }
    })
}

/// Like [`edit_object`], for a list. One string stands for a list of it alone.
fn edit_list(members: &mut Members, key: &str, change: impl FnOnce(&mut Vec<Json>)) {
    edit_member(members, key, Json::Array(Vec::new()), |json| {
        let mut items =
            if let Json::Array(items) = json { std::mem::take(items) } else { vec![json.clone()] };
        change(&mut items);
        *json = <[_; 1]>::try_from(items).map_or_else(Json::Array, |[only]| only);
    })
}

fn edit_member(members: &mut Members, key: &str, empty: Json, change: impl FnOnce(&mut Json)) {
    let index = members.iter().position(|(other, _)| other == key).unwrap_or_else(|| {
        members.push((key.to_owned(), empty.clone()));
        members.len() - 1
    });
    change(&mut members[index].1);
    if members[index].1 == empty {
        members.remove(index);
    }
}
