//! What a template says of its responses' heads.

use std::collections::BTreeSet;

use blindnotary_http::{is_token, is_understood, may_be_kept_for_ever};
use blindnotary_shape::{MAX_HELD_HEADERS, Page};
use serde_json::{Value, json};

use crate::{
    Beside, Error, Result,
    interview::{Decision, Interview},
    totals::is_figure,
};

/// The headers that refuse a page unless its template names them.
const NAMED: [&str; 2] = ["Content-Language", "Content-Disposition"];

/// The most bytes of a header's value that are held.
const MAX_WORD: usize = 128;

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
pub fn content_type(pages: &[Page<&[u8]>]) -> Result<String> {
    values(pages, "Content-Type")
        .swap_remove(0)
        .ok_or_else(|| Error("the response has no Content-Type".to_owned()))
}

/// The headers of these `pages` that have no known meaning, and that a template can name.
fn unusual<'p>(pages: impl Iterator<Item = &'p Page<&'p [u8]>>) -> Vec<&'p str> {
    let names = pages.flat_map(|page| headers(page.head)).map(|(name, _)| name);
    let is_public = |name: &str| name.to_ascii_lowercase().ends_with("-cache-control");
    let mut names =
        Vec::from_iter(names.filter(|it| is_token(it.as_bytes()) && !is_understood(it) && !is_public(it)));
    names.sort_by_key(|name| name.to_ascii_lowercase());
    names.dedup_by(|one, other| one.eq_ignore_ascii_case(other));
    names
}

/// The words that hold the header `name`, if every page has the same lines of it.
fn shared_words(pages: &[Page<&[u8]>], name: &str) -> Option<BTreeSet<String>> {
    let word = |value: &str| match value.split_once('*') {
        Some((start, _)) => format!("{start}*"),
        None if value.len() > MAX_WORD => format!("{}*", &value[..value.floor_char_boundary(MAX_WORD)]),
        None => value.to_owned(),
    };
    let of = |page: &Page<&[u8]>| {
        BTreeSet::from_iter(
            headers(page.head).filter(|it| it.0.eq_ignore_ascii_case(name)).map(|it| word(it.1)),
        )
    };
    let own = of(&pages[0]);
    let are_words = !own.is_empty() && own.iter().all(|it| !it.is_empty() && it != "*");
    (are_words && pages.iter().all(|page| of(page) == own)).then_some(own)
}

/// The request's `head`, or null. A cache may report in a header of its own, so each unusual one that the samples share
/// is held, unless the author frees it by name.
pub fn draft(interview: &mut Interview, pages: &[Page<&[u8]>]) -> Result<Value> {
    let content_type = content_type(pages)?;
    let sharing = values(pages, "Content-Type").into_iter().flatten().filter(|it| *it == content_type);
    interview.must_write(&content_type, sharing.count())?;

    let method = interview.declared["method"].as_str().unwrap_or("GET");
    // A lender takes such a page for a cache's, unless the template names each of its unusual headers.
    let must_name = unusual(pages.iter().filter(|page| may_be_kept_for_ever(method, headers(page.head))));
    let mut head = Value::Null;
    let mut shared = Vec::new();
    for name in NAMED.into_iter().chain(unusual(pages.iter())) {
        let values = values(pages, name);
        let is_answered = interview.is_held(name) || interview.is_freed(name);
        let words = shared_words(pages, name);
        if let Some(words) = words.clone().filter(|_| !is_answered && !NAMED.contains(&name)) {
            shared.extend((!interview.old.names_header(name)).then_some((name, words)));
        } else if values.iter().any(Option::is_some)
            && (is_answered || NAMED.contains(&name) || must_name.contains(&name))
        {
            let held = words.as_ref().and_then(|_| values[0].clone());
            head[name] = match interview.decide(Beside {
                name: name.to_owned(),
                values,
                other_rows: Vec::new(),
                held,
            })? {
                Decision::Free => json!("{any}"),
                Decision::Shared => json!(words),
                Decision::Given(text) => text.split('|').collect(),
            };
        }
    }
    interview.old.keep_headers(&mut head);
    let held = head.as_object().into_iter().flatten().filter(|it| it.1 != "{any}").count();
    let has_room = held + shared.len() <= MAX_HELD_HEADERS;
    for (name, words) in shared {
        let (value, answer) = (Vec::from_iter(words.iter().cloned()).join(", "), interview.full_name(name));
        // A figure may be a time, a counter or the author's own address.
        if has_room && !is_figure(&value) {
            interview.must_write(&value, pages.len())?;
            interview.notes.push(format!(
                "Every response must have \"{name}: {value}\", unless you add --free {answer}."
            ));
            head[name] = json!(words);
            continue;
        }
        interview.doubt(
            Beside { held: None, ..Beside::of_rows(name.to_owned(), format!("{name}: {value}"), Vec::new()) },
            &format!("the header {name} may have any value, though a cache could report in it"),
            &format!("add --hold {answer}, if it is the same for every borrower. At most {MAX_HELD_HEADERS} can be held"),
        )?;
    }
    Ok(head)
}

/// The name of a header whose value is `text` for the first customer.
pub fn find(interview: &mut Interview, pages: &[Page<&[u8]>], text: &str) -> Result<Option<String>> {
    let Some((name, _)) = headers(pages[0].head).find(|it| it.1 == text) else { return Ok(None) };
    interview.must_write(name, values(pages, name).iter().flatten().count())?;
    Ok(Some(name.to_owned()))
}
