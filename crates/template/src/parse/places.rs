//! Finding the holes in a request's texts. A hole must be one whole value, and must not steer the request.

use crate::{
    hole::{Pattern, Place},
    json::Json,
    request::Body,
    url::{QUERY_SEPARATORS, Url, hole_name, name_and_value},
};

type Result<T> = std::result::Result<T, String>;

/// A header with one of these words in its name may choose the page, the method, or how either side is read.
const STEERING_WORDS: &[&str] = &[
    "accept",
    "backend",
    "charset",
    "content",
    "destination",
    "encoding",
    "expect",
    "forwarded",
    "host",
    "if",
    "method",
    "original",
    "override",
    "path",
    "port",
    "prefix",
    "proto",
    "range",
    "rewrite",
    "route",
    "routing",
    "scheme",
    "script",
    "target",
    "te",
    "upgrade",
    "upstream",
    "uri",
    "url",
    "via",
];

/// Values with these names hold or choose a GraphQL query, or replace the method.
const STEERING_NAMES: &[&str] =
    &["query", "operationName", "queryId", "documentId", "doc_id", "sha256Hash", "_method", "callback"];

/// Whether a value with this name in a query or a body can't be a hole.
fn is_steering(name: &str) -> bool {
    STEERING_NAMES.iter().any(|steering| steering.eq_ignore_ascii_case(name))
}

/// Whether the member of a body that `keys` lead to, which are joined by dots, has a value that chooses the operation.
pub(super) fn chooses_operation(body: Option<&Json>, keys: &str) -> bool {
    fn has_steering(json: &Json, path: &str, own: &str) -> bool {
        match json {
            Json::Array(items) => items.iter().any(|item| has_steering(item, path, own)),
            Json::Object(members) => members.iter().filter(|it| it.0 != "variables").any(|(key, value)| {
                is_steering(key) && path.starts_with(own)
                    || has_steering(value, &format!("{path}{key}."), own)
            }),
            _ => false,
        }
    }
    let is_data = keys.split('.').any(|key| key == "variables");
    !is_data && keys.rsplit('.').next().is_some_and(is_steering)
        || body.is_some_and(|json| has_steering(json, "", &format!("{keys}.")))
}

fn steers(name: &str) -> String {
    format!("a hole in {name} would let the borrower choose what is asked, as in a GraphQL query's text")
}

/// Adds text that must have no hole. `whole` says what a hole here would have to be.
fn fixed(pattern: &mut Pattern, text: &str, whole: &str) -> Result<()> {
    pattern.text(text);
    let Some(at) = text.find("{{") else { return Ok(()) };
    let braces = text[at..].split_inclusive("}}").next().unwrap_or_default();
    if let Some(name) = braces.strip_prefix("{{?") {
        return Err(format!(
            "{braces} is undecided. Write its text in its place, or {{{{{name} if the borrower may choose it"
        ));
    }
    Err(match hole_name(braces) {
        Some(_) => format!("{braces} must be {whole}"),
        None => "a hole is written {{name}}, with 1 to 64 letters, digits, _ and - for its name".to_owned(),
    })
}

/// Adds a value that is a hole or has none.
fn value(pattern: &mut Pattern, text: &str, place: Place, whole: &str) -> Result<()> {
    match hole_name(text) {
        Some(name) => pattern.hole(name, place),
        None => fixed(pattern, text, whole)?,
    }
    Ok(())
}

pub(super) fn target(url: &Url) -> Result<Pattern> {
    // The mark of an undecided value would be taken for the start of the query.
    if let Some(at) = url.target().find("{{?") {
        fixed(&mut Pattern::default(), &url.target()[at..], "decided")?;
    }
    let (path, query) = url.path_and_query();
    let mut pattern = Pattern::default();
    for segment in path.split('/').skip(1) {
        pattern.text("/");
        const WHOLE: &str = "a whole path segment, or a whole value after ;NAME=";
        let mut parts = segment.split(';');
        let name = parts.next().unwrap_or_default();
        let (stem, extension) = name.split_at(name.rfind("}}.").map_or(name.len(), |at| at + 2));
        value(&mut pattern, stem, Place::Path, WHOLE)?;
        // Which hole may have one is checked with the holes.
        if !extension.is_empty() {
            fixed(&mut pattern, extension, WHOLE)?;
        }
        for (name, text) in parts.map(name_and_value) {
            fixed(&mut pattern, &format!(";{name}"), WHOLE)?;
            match name.strip_suffix('=') {
                Some(name) if is_steering(name) && text.contains("{{") => return Err(steers(name)),
                Some(name) => value(&mut pattern, text, Place::Parameter(name.to_owned()), WHOLE)?,
                None => fixed(&mut pattern, text, WHOLE)?,
            }
        }
    }
    if let Some(query) = query {
        pattern.text("?");
        named_values(&mut pattern, query, Place::Query)?;
    }
    Ok(pattern)
}

fn named_values(pattern: &mut Pattern, text: &str, place: fn(String) -> Place) -> Result<()> {
    const WHOLE: &str = "a whole value, after its name and =";
    for part in text.split_inclusive(QUERY_SEPARATORS) {
        let (pair, separator) = part.split_at(part.strip_suffix(QUERY_SEPARATORS).unwrap_or(part).len());
        let (name, text) = name_and_value(pair);
        fixed(pattern, name, WHOLE)?;
        match name.strip_suffix('=') {
            Some(name) if is_steering(name) && text.contains("{{") => return Err(steers(name)),
            Some(name) => value(pattern, text, place(name.to_owned()), WHOLE)?,
            None => fixed(pattern, text, WHOLE)?,
        }
        pattern.text(separator);
    }
    Ok(())
}

/// A value with a hole is always two parts: its scheme, which may be empty, and the hole.
pub(super) fn header(name: &str, text: &str) -> Result<Pattern> {
    let lower = name.to_ascii_lowercase();
    if text.replace("{{?", "").contains("{{")
        && lower.split(['-', '_']).any(|word| STEERING_WORDS.contains(&word))
    {
        return Err(format!(
            "a hole in {name} would let the borrower choose another page, or how it is read"
        ));
    }
    const WHOLE: &str = "the header's whole value, or follow only a scheme such as Bearer";
    let scheme = text.split_once(' ').map(|(scheme, _)| scheme);
    let scheme = scheme.filter(|scheme| blindnotary_http::is_token(scheme.as_bytes()));
    let (scheme, rest) = text.split_at(scheme.map_or(0, |scheme| scheme.len() + 1));
    let mut pattern = Pattern::default();
    pattern.text(scheme);
    value(&mut pattern, rest, Place::Header(name.to_owned()), WHOLE)?;
    Ok(pattern)
}

/// The value of Cookie, and each cookie's name.
pub(super) fn cookies(text: &str) -> Result<(Pattern, Vec<String>)> {
    const WHOLE: &str =
        "one cookie's whole value, as in SESSION={{session}}, or the borrower could add any cookie";
    let mut pattern = Pattern::default();
    let mut names = Vec::new();
    for pair in text.split(';').map(str::trim).filter(|pair| !pair.is_empty()) {
        pattern.text(if names.is_empty() { "" } else { "; " });
        let (name, text) = pair.split_once('=').unwrap_or((pair, ""));
        fixed(&mut pattern, &pair[..pair.len() - text.len()], WHOLE)?;
        let inner = text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let quote = if inner.is_some() { "\"" } else { "" };
        pattern.text(quote);
        value(&mut pattern, inner.unwrap_or(text), Place::Cookie(name.to_owned()), WHOLE)?;
        pattern.text(quote);
        names.push(name.to_owned());
    }
    Ok((pattern, names))
}

/// The body, as its Content-Type says to read it.
pub(super) fn body(text: &str, content_type: &str) -> Result<Body> {
    let media_type = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    let mut pattern = Pattern::default();
    if media_type.ends_with("/json") || media_type.ends_with("+json") {
        let json = json_body(&mut pattern, text)?;
        return Ok(Body { text: text.to_owned(), pattern, json: Some(json), is_form: false });
    }
    let is_form = media_type == "application/x-www-form-urlencoded";
    if is_form {
        named_values(&mut pattern, text, Place::Form)?;
    } else {
        let whole =
            "in a body whose Content-Type, under headers, is JSON or application/x-www-form-urlencoded";
        fixed(&mut pattern, text, whole)?;
    }
    Ok(Body { text: text.to_owned(), pattern, json: None, is_form })
}

fn json_body(pattern: &mut Pattern, text: &str) -> Result<Json> {
    // With quotes around each hole that stands for a number, the text is JSON.
    let mut quoted = String::new();
    let mut in_string = false;
    let mut rest = text;
    while let Some(at) = rest.find("{{") {
        let (before, from_hole) = rest.split_at(at);
        let mut bytes = before.bytes();
        while let Some(byte) = bytes.next() {
            in_string ^= byte == b'"';
            if byte == b'\\' {
                bytes.next();
            }
        }
        let braces = from_hole.split_inclusive("}}").next().unwrap_or_default();
        let quote = if in_string { "" } else { "\"" };
        quoted.extend([before, quote, braces, quote]);
        pattern.text(before);
        value(
            pattern,
            braces,
            if in_string { Place::JsonString } else { Place::JsonNumber },
            "a hole by itself",
        )?;
        rest = &from_hole[braces.len()..];
    }
    pattern.text(rest);
    let json = Json::parse(&(quoted + rest)).map_err(|error| {
        format!("the body isn't JSON with each hole as a whole string or number: {error}")
    })?;
    let whole_values = count_holes(&json, "", false)?;
    let problem = "the body spells a hole's braces with escapes";
    if whole_values == pattern.holes().count() { Ok(json) } else { Err(problem.to_owned()) }
}

/// Counts the holes of a value that stands under `key`. A GraphQL query's `variables` are only data.
fn count_holes(json: &Json, key: &str, in_variables: bool) -> Result<usize> {
    const WHOLE: &str = "a whole JSON string or number, and no key";
    match json {
        Json::String(text) if text.contains("{{") && is_steering(key) && !in_variables => Err(steers(key)),
        Json::String(text) if hole_name(text).is_some() => Ok(1),
        // A value has neither a quote nor a backslash, so it can't leave a string at any depth.
        Json::String(text) => match json.nested() {
            Some(inner) => count_holes(&inner, key, in_variables),
            None => fixed(&mut Pattern::default(), text, WHOLE).map(|()| 0),
        },
        Json::Array(items) => items.iter().map(|item| count_holes(item, key, in_variables)).sum(),
        Json::Object(members) => (members.iter())
            .map(|(key, value)| {
                fixed(&mut Pattern::default(), key, WHOLE)?;
                count_holes(
                    value,
                    key,
                    in_variables || key == "variables" && matches!(value, Json::Object(_)),
                )
            })
            .sum(),
        _ => Ok(0),
    }
}
