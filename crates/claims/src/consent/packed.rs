//! The values that a request's body, or one value of a request, has packed inside it.

use percent_encoding::percent_decode;
use serde_json::Value;
use zeroize::Zeroizing;

/// A name and a value.
type Named = (String, Zeroizing<Vec<u8>>);

/// The values of a body of JSON or of a form, whatever its label: curl calls both a form. Any other is one value.
pub(crate) fn in_body(body: &[u8]) -> Vec<Named> {
    let mut values = Vec::new();
    if let Ok(json) = serde_json::from_slice(body) {
        add_json(&mut values, &json, "body");
        return values;
    }
    values.extend(super::multipart::fields(body).into_iter().map(|(name, it)| (name, it.to_vec().into())));
    if values.is_empty() {
        let is_form = !body.trim_ascii_start().starts_with(b"<");
        values.extend(body.split(|&byte| is_form && byte == b'&').map(|pair| {
            match pair.iter().position(|&byte| is_form && byte == b'=') {
                Some(at) => {
                    (percent_decode(&pair[..at]).decode_utf8_lossy().into(), pair[at + 1..].to_vec().into())
                }
                None => ("body".to_owned(), pair.to_vec().into()),
            }
        }));
    }
    values
}

/// `name` is the nearest key above `json`.
fn add_json(values: &mut Vec<Named>, json: &Value, name: &str) {
    match json {
        Value::Object(members) => members.iter().for_each(|(key, value)| add_json(values, value, key)),
        Value::Array(items) => items.iter().for_each(|item| add_json(values, item, name)),
        Value::String(text) => values.push((name.to_owned(), text.as_bytes().to_vec().into())),
        Value::Number(number) => values.push((name.to_owned(), number.to_string().into_bytes().into())),
        Value::Bool(_) | Value::Null => {}
    }
}

/// The values inside `text`, as JSON, GraphQL, XML and pairs have them: what stands between quotes and is no key,
/// between tags, or after `=`.
pub(crate) fn in_value(text: &str) -> impl Iterator<Item = &str> {
    let parts = Vec::from_iter(text.split('"'));
    let is_value = |&at: &usize| parts.get(at + 1).is_some_and(|next| !next.trim_start().starts_with(':'));
    let quoted = Vec::from_iter((1..parts.len()).step_by(2).filter(is_value).map(|at| parts[at]));
    let in_elements = text.split('<').filter_map(|tag| Some(tag.split_once('>')?.1));
    let assigned = text.split(['&', ',', ';', ' ']).filter_map(|pair| Some(pair.split_once('=')?.1));
    let all = quoted.into_iter().chain(in_elements).chain(assigned);
    all.map(|value| value.trim_matches(|it: char| it.is_whitespace() || "\"'\\".contains(it)))
}
