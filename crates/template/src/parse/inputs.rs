//! Reading a template's inputs, and putting the lender's values in their places.

use std::collections::HashSet;

use super::object::Object;
use crate::{
    inputs::{Date, Input, Limits},
    json::Json,
    mistakes::Mistakes,
    url::hole_name,
};

const MAX_INPUTS: usize = 16;

/// The most bytes of a text.
const MAX_TEXT: usize = 64;

pub(super) fn read(top: &Object, mistakes: &mut Mistakes) -> Vec<Input> {
    let inputs = top.get("inputs").and_then(|json| Object::open(json, top.at("inputs"), mistakes));
    let members = inputs.map_or(&[][..], |inputs| inputs.members);
    if members.len() > MAX_INPUTS {
        mistakes.add("inputs", format_args!("there are {}, and the limit is {MAX_INPUTS}", members.len()));
        return Vec::new();
    }
    let names = Vec::from_iter(members.iter().map(|(name, _)| name.as_str()));
    let values =
        top.get("values").and_then(|json| Object::with_keys(json, top.at("values"), &names, mistakes));
    let values = values.unwrap_or(Object { at: top.at("values"), members: &[] });
    members.iter().filter_map(|(name, json)| input(name, json, &values, mistakes)).collect()
}

fn input(name: &str, json: &Json, values: &Object, mistakes: &mut Mistakes) -> Option<Input> {
    let at = format!("inputs.{name}");
    let is_name = hole_name(&format!("{{{{{name}}}}}")) == Some(name);
    mistakes.unless(is_name, &at, "an input is named as a hole is");
    let kind = Object::open(json, at.clone(), mistakes)?.text("type", mistakes);
    let kind = kind.filter(|kind| ["integer", "date", "subdomain", "text"].contains(kind));
    let kind =
        mistakes.note(&format!("{at}.type"), kind.ok_or("expected date or integer, or subdomain or text"))?;
    if ["subdomain", "text"].contains(&kind) {
        let object = Object::with_keys(json, at, &["type", "label"], mistakes)?;
        let label = object.text("label", mistakes).unwrap_or(name).to_owned();
        let (value, limits) = match kind {
            "text" => (text(name, values, mistakes), Limits::Text),
            _ => (subdomain(name, values, mistakes), Limits::Subdomain),
        };
        return Some(Input { name: name.to_owned(), label, value, limits, like: None });
    }
    let is_date = kind == "date";
    let key = if is_date { "days_ago" } else { "range" };
    let keys: &[&str] = if is_date { &["type", "label", key, "like"] } else { &["type", "label", key] };
    let object = Object::with_keys(json, at, keys, mistakes)?;
    let like = object.text("like", mistakes);
    let problem = "expected 2026, 12 and 31 with only -, ., / or %2F between them, as in 12/31/2026";
    mistakes.unless(like.is_none_or(|like| spellings().any(|it| it == like)), &object.at("like"), problem);
    object.require(key, mistakes);
    let range = object.range(key, 0..=u32::MAX as usize, mistakes)?;
    let value = values.scalar(name, mistakes);
    if is_date {
        values.parsed::<Date>(name, mistakes);
    } else if let Some(text) = &value {
        let fits =
            text.parse().is_ok_and(|number: usize| range.contains(&number) && number.to_string() == *text);
        let problem = format_args!("expected a whole number from {} to {}", range.start(), range.end());
        mistakes.unless(fits, &values.at(name), problem);
    }
    Some(Input {
        name: name.to_owned(),
        label: object.text("label", mistakes).unwrap_or(name).to_owned(),
        value,
        like: like.map(str::to_owned),
        limits: if is_date { Limits::DaysAgo(range) } else { Limits::Integer(range) },
    })
}

/// The ways in which a request may spell the last day of 2026.
pub(super) fn spellings() -> impl Iterator<Item = String> {
    let orders = [["2026", "12", "31"], ["12", "31", "2026"], ["31", "12", "2026"]];
    orders.into_iter().flat_map(|parts| ["", "-", ".", "/", "%2F"].map(|between| parts.join(between)))
}

/// A `day` such as `2027-01-05`, spelled as `like` spells the last day of 2026.
pub fn spell_day(day: &str, like: &str) -> String {
    let places = like.replace("2026", "y").replace("12", "m").replace("31", "d");
    ["y", "m", "d"]
        .into_iter()
        .zip(day.split('-'))
        .fold(places, |text, (place, part)| text.replace(place, part))
}

fn subdomain(name: &str, values: &Object, mistakes: &mut Mistakes) -> Option<String> {
    let text = values.scalar(name, mistakes)?;
    let fits = (1..=63).contains(&text.len())
        && text.trim_matches('-') == text
        && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    let problem = "expected up to 63 small letters, digits and inner hyphens";
    mistakes.note(&values.at(name), fits.then_some(text).ok_or(problem))
}

fn text(name: &str, values: &Object, mistakes: &mut Mistakes) -> Option<String> {
    let text = values.scalar(name, mistakes)?;
    let fits = text.len() <= MAX_TEXT
        && text.trim() == text
        && text.contains(char::is_alphanumeric)
        && !text.contains(|c: char| c.is_control() || "*{}".contains(c));
    let problem =
        format!("expected up to {MAX_TEXT} bytes with a letter or a digit, and no *, brace or outer space");
    mistakes.note(&values.at(name), fits.then_some(text).ok_or(problem))
}

/// Puts each subdomain in the first label of the host of `url`, if two more labels follow that. Says whether any has a
/// place there.
pub(super) fn fill_host<'i>(url: &mut String, inputs: &'i [Input], used: &mut HashSet<&'i str>) -> bool {
    let mut has_place = false;
    for input in inputs.iter().filter(|input| matches!(input.limits, Limits::Subdomain)) {
        let host = url.strip_prefix("https://").and_then(|rest| rest.split(['/', '?', '#', ':']).next());
        let labels = Vec::from_iter(host.unwrap_or_default().split_terminator('.'));
        let place = format!("{{{{{}}}}}", input.name);
        if labels.len() > 2 && labels[0].contains(&place) {
            *url = url.replacen(&place, input.value.as_deref().unwrap_or("subdomain"), 1);
            used.insert(&input.name);
            has_place = true;
        }
    }
    has_place
}

/// Whether a subdomain stands in the host of `request`, which hasn't been filled.
pub(super) fn is_in_host(request: &Json, inputs: &[Input]) -> bool {
    members(&mut request.clone()).any(|(key, json)| match json {
        Json::String(url) if key == "url" => fill_host(url, inputs, &mut HashSet::new()),
        _ => false,
    })
}

/// `request` with each input's value in its places. An input without a value gets a stand-in, so that the rest can
/// be checked. The names of those that have a place join `used`.
pub(super) fn fill<'i>(request: &Json, inputs: &'i [Input], used: &mut HashSet<&'i str>) -> Json {
    let mut request = request.clone();
    for (key, json) in members(&mut request) {
        match key.as_str() {
            "url" | "body" => fill_text(key, json, inputs, used),
            "pages" => *json = fill(json, inputs, used),
            "table" => {
                let days = members(json).filter(|(key, _)| key == "from" || key == "to");
                days.for_each(|(key, json)| fill_text(key, json, inputs, used));
            }
            "fields" => *json = fill_fields(json, inputs, used),
            _ => {}
        }
    }
    request
}

/// Like [`fill`], for the tests of an object of fields.
pub(super) fn fill_fields<'i>(fields: &Json, inputs: &'i [Input], used: &mut HashSet<&'i str>) -> Json {
    const TESTS: [&str; 7] = ["at_least", "at_most", "equals", "sum_at_least", "sum_at_most", "from", "to"];
    let mut fields = fields.clone();
    for (key, json) in members(&mut fields).flat_map(|(_, field)| members(field)) {
        match json {
            Json::Array(words) if key == "take" => {
                words.iter_mut().for_each(|it| fill_text(key, it, inputs, used))
            }
            _ if TESTS.contains(&key.as_str()) => fill_text(key, json, inputs, used),
            _ => {}
        }
    }
    fields
}

fn fill_text<'i>(key: &str, json: &mut Json, inputs: &'i [Input], used: &mut HashSet<&'i str>) {
    let Json::String(text) = json else { return };
    let is_upper_bound = ["at_most", "sum_at_most", "to"].contains(&key);
    if key == "url" {
        fill_host(text, inputs, used);
    }
    for input in inputs {
        let stand_in = match &input.limits {
            Limits::Text if key == "take" => input.name.clone(),
            _ if key == "take" => continue,
            Limits::Integer(range) if is_upper_bound => range.end().to_string(),
            Limits::Integer(range) => range.start().to_string(),
            Limits::DaysAgo(_) if is_upper_bound => "9999-12-31".to_owned(),
            Limits::DaysAgo(_) => "1970-01-01".to_owned(),
            Limits::Subdomain | Limits::Text => continue,
        };
        let mut value = input.value.clone().unwrap_or(stand_in);
        if let Some(like) = input.like.as_ref().filter(|_| key == "url" || key == "body") {
            value = spell_day(&value, like);
        }
        let has_place = replace(key, text, &format!("{{{{{}}}}}", input.name), &value);
        used.extend(has_place.then_some(input.name.as_str()));
    }
}

/// Puts `value` for each `place` in the text under `key`, but for a URL's host. Says whether there was any.
pub(super) fn replace(key: &str, text: &mut String, place: &str, value: &str) -> bool {
    let start = match key {
        "url" => text.match_indices('/').nth(2).map_or(text.len(), |(at, _)| at),
        _ => 0,
    };
    let has_place = text[start..].contains(place);
    text.replace_range(start.., &text[start..].replace(place, value));
    has_place
}

pub(super) fn members(json: &mut Json) -> impl Iterator<Item = &mut (String, Json)> {
    if let Json::Object(members) = json { members.iter_mut() } else { Default::default() }
}
