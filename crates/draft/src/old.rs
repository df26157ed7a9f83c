//! What a request said before it was drafted anew. None of that may be lost unasked.

use std::collections::BTreeSet;

use blindnotary_shape::markup::{Dialect, Token, tokens};
use serde_json::Value;

use crate::{
    Beside, Result,
    interview::Interview,
    wording::{ANY, pieces},
};

/// The keys that say which rows a list takes, and what may be passed over. The others hold something of a page.
const NOT_HELD: [&str; 9] = ["take", "least", "most", "distinct", "end", "skip", "except", "lists", "json"];

/// A request as the author's file has it.
#[derive(Clone, Default)]
pub struct Old(pub Value);

/// The objects of a request that can have a skeleton or a row.
fn bodies(request: &Value) -> impl Iterator<Item = &Value> {
    [request, &request["csv"]].into_iter().chain(request["markup"].as_array().into_iter().flatten())
}

fn lists(request: &Value) -> impl Iterator<Item = &Value> {
    bodies(request)
        .flat_map(|body| body["lists"].as_object().into_iter().flat_map(|it| it.values()).chain([body]))
}

impl Old {
    /// The list of JSON at this pointer, or null.
    pub fn list_at(&self, pointer: &str) -> &Value {
        let closed = pointer.replace(ANY, "{value}");
        bodies(&self.0)
            .find_map(|body| body["lists"].get(pointer).or(body["lists"].get(&closed)))
            .unwrap_or(&Value::Null)
    }

    /// The unit of markup or the CSV whose row has `field`, or null.
    pub fn list_of(&self, field: &str) -> &Value {
        bodies(&self.0)
            .find(|body| body["row"].to_string().contains(&format!("{{{field}}}")))
            .unwrap_or(&Value::Null)
    }

    /// Whether its `head` holds or frees this header.
    pub fn names_header(&self, name: &str) -> bool {
        self.0["head"].as_object().is_some_and(|head| head.keys().any(|it| it.eq_ignore_ascii_case(name)))
    }

    /// Adds to a new `head` the headers that it doesn't name.
    pub fn keep_headers(&self, head: &mut Value) {
        for (name, value) in self.0["head"].as_object().into_iter().flatten() {
            if !head.as_object().is_some_and(|new| new.keys().any(|it| it.eq_ignore_ascii_case(name))) {
                head[name] = value.clone();
            }
        }
    }
}

/// Asks about whatever the old request required, and its `new` keys don't. If they `will_close`, that may
/// hold a literal or an empty list again.
pub fn review(interview: &mut Interview, new: &Value, will_close: bool) -> Result<()> {
    let mut kept = demands(new);
    let words = interview.fields.values().flat_map(|field| field["take"].as_array()).flatten();
    let words = Vec::from_iter(words);
    words.iter().for_each(|word| add_words("row", word, &mut kept));
    let is_word_of_field =
        |demand: &String| words.iter().any(|word| demand.ends_with(&format!(" is {word}")));
    let may_return = |demand: &String| {
        will_close
            && demand.rsplit_once(" is ").is_some_and(|(_, it)| ["null", "true", "false", "[]"].contains(&it))
    };
    let mut lost = Vec::from_iter(demands(&interview.old.0));
    lost.retain(|it| !kept.contains(it) && !is_word_of_field(it) && !may_return(it));
    if lost.is_empty() {
        return Ok(());
    }
    let rows = Beside { name: "dropped".to_owned(), values: Vec::new(), other_rows: Vec::new(), held: None };
    let problem = format!("the template no longer requires what the file did: {}", lost.join("; "));
    interview.doubt(rows, &problem, "hold those values again")
}

/// In words, each thing that a request requires of its pages.
fn demands(request: &Value) -> BTreeSet<String> {
    let mut demands = BTreeSet::new();
    add_constants(&request["head"], "the header ", &mut demands);
    bodies(request)
        .filter_map(|body| body.get("json"))
        .for_each(|json| add_constants(json, "", &mut demands));
    let held = bodies(request).skip(1).filter_map(Value::as_object).flatten();
    held.filter(|it| !NOT_HELD.contains(&&**it.0))
        .for_each(|(key, value)| add_words(key, value, &mut demands));
    for (number, _) in (1..).zip(lists(request).filter(|list| list["take"] == "all")) {
        demands.insert(format!("all rows of {number} of its lists"));
    }
    let empty: usize = bodies(request).map(|body| empty_cells(&body["row"])).sum();
    demands.extend((1..=empty).map(|number| format!("{number} of its cells empty")));
    let counts = lists(request).filter_map(|list| list["least"].as_u64()).filter(|&least| least > 1);
    demands.extend(counts.map(|least| format!("at least {least} rows")));
    demands
}

/// How many cells or elements a `row` of CSV or markup holds to be empty.
fn empty_cells(row: &Value) -> usize {
    let tokens = row.as_str().and_then(|row| tokens(row.as_bytes(), Dialect::Html)).unwrap_or_default();
    let is_empty = |pair: &&[Token]| {
        let next = &pair[1].tag;
        !pair[0].tag.is_end
            && pair[0].text.written().is_empty()
            && pair[0].tag.name == next.name
            && (next.is_end || next.name == "td")
    };
    tokens.windows(2).filter(is_empty).count()
        + row.as_array().into_iter().flatten().filter(|it| *it == "").count()
}

/// Adds each constant of a skeleton that stands at `place`.
fn add_constants(value: &Value, place: &str, demands: &mut BTreeSet<String>) {
    match value {
        // What only describes a page is drafted anew from the samples.
        Value::Object(members) if members.contains_key("{or}") => {}
        Value::Array(items) if items.last().is_some_and(|it| it == "{more}") => {}
        Value::Object(members) if !members.is_empty() => {
            for (key, it) in members {
                add_constants(it, &format!("{place}{}.", if key == "{value}" { ANY } else { key }), demands);
            }
        }
        Value::Array(items) if !items.is_empty() => {
            items.iter().for_each(|it| add_constants(it, place, demands))
        }
        Value::String(text) if text.starts_with('{') && text.ends_with('}') => {}
        _ => demands.extend(place.strip_suffix('.').map(|place| format!("{place} is {value}"))),
    }
}

/// Adds each word and symbol that the texts of markup or CSV under `key` hold.
fn add_words(key: &str, value: &Value, demands: &mut BTreeSet<String>) {
    value.as_array().into_iter().flatten().for_each(|it| add_words(key, it, demands));
    let Some(text) = value.as_str() else { return };
    for token in tokens(format!("<p>{text}").as_bytes(), Dialect::Html).into_iter().flatten() {
        let values = token.tag.attributes.iter().map(|it| it.1.decoded()).chain([token.text.decoded()]);
        for text in values.filter(|it| it != ANY) {
            let constants = text.split('{').map(|it| it.rsplit('}').next().unwrap_or(it));
            let needed = constants.flat_map(str::split_whitespace).filter(|it| !it.ends_with('?'));
            demands.extend(needed.flat_map(pieces).map(|piece| format!("{piece:?} in its {key}")));
        }
    }
}
