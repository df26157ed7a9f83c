//! What a template says of its responses' heads.

use blindnotary_http::{is_token, is_understood, may_be_kept_for_ever};
use blindnotary_shape::Page;
use serde_json::{Value, json};

use crate::{
    Beside, Error, Result,
    interview::{Decision, Interview},
};

/// The headers that refuse a page unless its template names them.
const NAMED: [&str; 2] = ["Content-Language", "Content-Disposition"];

/// Each header's name and value.
fn headers(head: &[u8]) -> impl Iterator<Item = (&str, &str)> {
    let lines = head.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok());
    lines.filter_map(|line| line.split_once(':')).map(|(name, value)| (name, value.trim()))
}

/// Each customer's value of the header `name`.
fn values(pages: &[Page<&[u8]>], name: &str) -> Vec<Option<String>> {
    let of = |page: &Page<&[u8]>| {
        headers(page.head).find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1.to_owned())
    };
    pages.iter().map(of).collect()
}

/// The type of the first customer's page.
pub fn content_type(interview: &mut Interview, pages: &[Page<&[u8]>]) -> Result<String> {
    let types = values(pages, "Content-Type");
    let own = types[0].clone().ok_or_else(|| Error("the response has no Content-Type".to_owned()))?;
    interview.must_write(&own, types.iter().flatten().filter(|it| **it == own).count())?;
    Ok(own)
}

/// The headers that a lender would take for a cache's reports, unless the template names them.
fn possible_reports<'p>(request: &Value, pages: &[Page<&'p [u8]>]) -> Vec<&'p str> {
    let method = request["method"].as_str().unwrap_or("GET");
    let kept = pages.iter().filter(|page| may_be_kept_for_ever(method, headers(page.head)));
    let names = kept.flat_map(|page| headers(page.head)).map(|(name, _)| name);
    let mut unknown = Vec::from_iter(names.filter(|name| is_token(name.as_bytes()) && !is_understood(name)));
    unknown.sort_by_key(|name| name.to_ascii_lowercase());
    unknown.dedup_by(|one, other| one.eq_ignore_ascii_case(other));
    unknown
}

/// The request's `head`, or null.
pub fn draft(interview: &mut Interview, pages: &[Page<&[u8]>]) -> Result<Value> {
    let mut head = Value::Null;
    for name in NAMED.into_iter().chain(possible_reports(&interview.declared, pages)) {
        let values = values(pages, name);
        if values.iter().all(Option::is_none) {
            continue;
        }
        let held = values[0].clone().filter(|_| values.iter().all(|it| *it == values[0]));
        let beside = Beside { name: name.to_owned(), values, other_rows: Vec::new(), held: held.clone() };
        head[name] = match interview.decide(beside)? {
            Decision::Free => json!("{any}"),
            Decision::Shared => json!([held]),
            Decision::Given(text) => text.split('|').collect(),
        };
    }
    Ok(head)
}

/// The name of a header whose value is `text` for the first customer.
pub fn find(interview: &mut Interview, pages: &[Page<&[u8]>], text: &str) -> Result<Option<String>> {
    let Some((name, _)) = headers(pages[0].head).find(|it| it.1 == text) else { return Ok(None) };
    interview.must_write(name, values(pages, name).iter().flatten().count())?;
    Ok(Some(name.to_owned()))
}
