//! Reading what a request's author has decided about the JSON beside its fields.

use blindnotary_http::is_token;
use blindnotary_page::neighbours::{Decision, HeaderPlace, Neighbours};
use serde_json::{Value, json};

use super::object::Object;
use crate::{json::Json, mistakes::Mistakes, parse::UNDECIDED};

/// The most values that one place may allow, and the most bytes in all of them.
const MAX_VALUES: usize = 64;
const MAX_VALUES_LEN: usize = 1024;

pub(super) fn read(request: &Object, mistakes: &mut Mistakes) -> Neighbours {
    let listed =
        request.get("neighbours").and_then(|json| Object::open(json, request.at("neighbours"), mistakes));
    let Some(object) = listed else { return Neighbours::new() };
    let decided = object.members.iter().filter_map(|(place, json)| {
        let at = object.at(place);
        let problem = "expected a place such as /has_more, /loans/*/currency or header:x-total-count";
        let header = HeaderPlace::of(place);
        let is_valid = header.map_or(place.starts_with('/') || place.contains(" >> /"), |header| {
            is_token(header.name.as_bytes()) && header.member.is_none_or(|key| key.starts_with('/'))
        });
        mistakes.unless(is_valid, &at, problem);
        if let Some(HeaderPlace { name, member }) = header {
            mistakes.unless(*name == name.to_ascii_lowercase(), &at, "write a header's name in lower case");
            let is_open = member.is_none() && json!(json) == "any";
            mistakes.unless(is_open || !name.ends_with('*'), &at, "headers under a * can only be \"any\"");
        }
        let counts_back = place.split('/').any(|step| step.parse::<i64>().is_ok_and(|index| index < 0));
        let problem =
            "a place can't count from the end, so this would go unchecked. Make it a field with \"equals\"";
        mistakes.unless(!counts_back || json!(json) == "any" || json!(json) == UNDECIDED, &at, problem);
        let is_choice = place.ends_with("/~others") || place.ends_with("/~empty");
        let problem = "expected \"any\" to allow that, or [null] to refuse it";
        mistakes.unless(
            !is_choice || [json!("any"), json!([null]), json!(UNDECIDED)].contains(&json!(json)),
            &at,
            problem,
        );
        let problem = "a place that has a decision can't have others inside it, which would go unchecked";
        mistakes.unless(object.members.iter().all(|(other, _)| !is_inside(other, place)), &at, problem);
        Some((place.clone(), mistakes.note(&at, decision(json))?))
    });
    decided.collect()
}

fn decision(json: &Json) -> Result<Decision, String> {
    let expected = "\"any\" if it can't change what the fields mean, a list of the values that it may have, or \
                    {\"count\": PLACE} if it is the length of a list";
    match json!(json) {
        Value::String(word) if word == "any" => Ok(Decision::Any),
        Value::String(word) if word == UNDECIDED => Err(format!("this is undecided. Write {expected}")),
        Value::Array(values) if !values.is_empty() => {
            let is_plain = |value: &Value| match value {
                Value::Array(items) => items.is_empty(),
                Value::Object(members) => members.is_empty(),
                Value::String(text) => !text.contains("{{"),
                other => !other.is_f64(),
            };
            if !values.iter().all(is_plain) {
                return Err(
                    "a value is a string without holes, a whole number, true, false, null, [] or {}".into()
                );
            }
            if values.len() > MAX_VALUES || json.compact().len() > MAX_VALUES_LEN {
                return Err(format!("the limit is {MAX_VALUES} values, of {MAX_VALUES_LEN} bytes in all"));
            }
            Ok(Decision::OneOf(values))
        }
        Value::Object(members)
            if members.len() == 1 && members.get("count").is_some_and(Value::is_string) =>
        {
            let list = members["count"].as_str().unwrap_or_default();
            let is_single = list.split('/').all(|step| step != "*");
            is_single
                .then(|| Decision::Count(list.to_owned()))
                .ok_or("a counted list can't be in a row".into())
        }
        _ => Err(format!("expected {expected}")),
    }
}

/// Whether the place `inner` is inside `outer`.
fn is_inside(inner: &str, outer: &str) -> bool {
    inner.strip_prefix(outer).is_some_and(|rest| rest.starts_with('/'))
}
