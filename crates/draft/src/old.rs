//! What a request said before it was drafted anew. None of that may be lost unasked.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{Beside, Result, interview::Interview, json::ANY};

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

    /// The list of an outline that is named after `field`, or else the older shape's row that has it, or null.
    pub fn list_of(&self, field: &str) -> &Value {
        let has_it = |body: &&Value| body["row"].to_string().contains(&format!("{{{field}}}"));
        bodies(&self.0).find(has_it).unwrap_or(&self.0["lists"][field])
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
    let kept = demands(new);
    let words = interview.fields.values().flat_map(|field| field["take"].as_array()).flatten();
    let words = Vec::from_iter(words);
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
    add_constants(&request["json"], "", &mut demands);
    demands.extend(lists(request).any(|list| list["take"] == "all").then(|| "all rows of a list".to_owned()));
    let counts = lists(request).filter_map(|list| list["least"].as_u64()).filter(|&least| least > 1);
    demands.extend(counts.map(|least| format!("at least {least} rows")));
    demands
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
