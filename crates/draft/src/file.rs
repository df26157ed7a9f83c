//! Reading a draft's file, and writing one that a person can read.

use blindnotary_shape::{Document, MAX_PAGES};
use blindnotary_template::Template;
use serde::{Deserialize, de};
use serde_json::Value;

use crate::{Error, Result};

/// The keys of a request that give its body's shape.
pub const BODY_KEYS: [&str; 4] = ["json", "outline", "markup", "csv"];

/// A field's keys that bound its value.
pub const BOUNDS: [&str; 6] = ["at_least", "at_most", "sum_at_least", "sum_at_most", "from", "to"];

/// The keys that come first, and those that come last, in their order.
const FIRST: &str = "version title login link link_by_login type like method url headers body pages document content_type from to take";
const LAST: &str = "json csv lists outline table requests fields";

/// What ends the position that [`in_order`] puts before a header's name. Unicode keeps it for a program's own use.
const POSITION_END: char = '\u{fdd0}';

/// The widest value that stays on one line.
const WIDTH: usize = 80;

/// Whether `text` is a draft in which some request has no shape yet.
pub fn is_unfinished(text: &str) -> bool {
    let lacks_shape = |request: &Value| match is_document(request) {
        true => request.get("content_type").is_none(),
        false => BODY_KEYS.iter().all(|key| request.get(key).is_none()),
    };
    parse(text).is_ok_and(|file| has_shapes(&file) && requests(&file).iter().any(lacks_shape))
}

/// Whether the file is of a version in which requests have shapes.
pub fn has_shapes(file: &Value) -> bool {
    file["version"] == 3 || file["version"] == 4
}

/// The draft `text`, with the requests of the draft `other` after its own, and with its word on any new hole.
pub fn add_requests(text: &str, other: &str) -> Result<String> {
    let (mut file, other) = (in_order(parse(text)?, text), in_order(parse(other)?, other));
    file["requests"] = [requests(&file), requests(&other)].concat().into();
    for (name, hole) in other["holes"].as_object().into_iter().flatten() {
        if let holes @ (Value::Null | Value::Object(_)) = &mut file["holes"]
            && holes.get(name).is_none()
        {
            holes[name] = hole.clone();
        }
    }
    Ok(write(&file))
}

/// The draft `text` of one request, whose response a proof shows whole under this `label`. With `each`, it is sent for
/// up to so many values of that id. If the id ends the path, the `extension` follows it.
pub fn with_document(
    text: &str,
    label: &str,
    each: Option<(&str, usize)>,
    extension: &str,
) -> Result<String> {
    let mut file = in_order(parse(text)?, text);
    file["requests"][0]["document"] = label.into();
    if let Some((id, most)) = each {
        file["requests"][0]["pages"] = serde_json::json!({"most": most, "each": id});
        let url = file["requests"][0]["url"].as_str().unwrap_or_default();
        let (path, query) = url.split_at(url.find('?').unwrap_or(url.len()));
        if path.ends_with(&format!("/{{{{{id}}}}}")) {
            file["requests"][0]["url"] = format!("{path}{extension}{query}").into();
        }
    }
    Ok(write(&file))
}

/// The draft `text` of a list's first page, with up to `most` pages. The later ones add their cursor to the query, as
/// this `parameter`. `is_stable` is the author's word that a cursor can be sent twice.
pub fn with_cursor(text: &str, parameter: &str, most: usize, is_stable: bool) -> Result<String> {
    let mut file = in_order(parse(text)?, text);
    let first = file["requests"][0]["url"].as_str().unwrap_or_default();
    let (path, query) = first.split_once('?').unwrap_or((first, ""));
    let start = format!("{parameter}=");
    let mut parts = Vec::from_iter(query.split('&').filter(|it| !it.is_empty() && *it != start));
    if parameter.is_empty() || !parameter.bytes().all(|it| it.is_ascii_graphic() && !b"&=#{}".contains(&it)) {
        return Err(Error("--cursor takes a name in the query of later pages, such as `after`".to_owned()));
    }
    if !(2..=MAX_PAGES).contains(&most) {
        return Err(Error(format!("with --cursor, --pages takes a number from 2 to {MAX_PAGES}")));
    }
    if parts.iter().any(|it| it.starts_with(&start)) {
        return Err(Error(format!(
            "with --cursor, give the first page's request, which has no value for {parameter}"
        )));
    }
    let cursor = start + "{{next}}";
    parts.push(&cursor);
    let url = format!("{path}?{}", parts.join("&"));
    file["requests"][0]["pages"] =
        serde_json::json!({"most": most, "cursor": "next", "stable": is_stable, "url": url});
    Ok(write(&file))
}

/// The draft `text`, with its author's word that one login ties its pages to one customer.
pub fn linked_by_login(text: &str) -> Result<String> {
    let mut file = in_order(parse(text)?, text);
    file["link_by_login"] = true.into();
    Ok(write(&file))
}

/// The finished template `text` without its bounds. Every sample must fit that.
pub fn without_bounds(text: &str) -> Result<Template> {
    let mut file = parse(text)?;
    remove_bounds(&mut file);
    for_fetching(file)
}

pub fn remove_bounds(file: &mut Value) {
    let fields = file
        .get_mut("fields")
        .and_then(Value::as_object_mut)
        .into_iter()
        .flat_map(|fields| fields.values_mut());
    fields.for_each(|field| retain(Some(field), |key| key != "label" && !BOUNDS.contains(&key)));
}

/// The template of a `file` that has no bounds, and so needs only the inputs that it sends.
pub fn for_fetching(mut file: Value) -> Result<Template> {
    let sent = file["requests"].to_string();
    for key in ["inputs", "values"] {
        retain(file.get_mut(key), |name| sent.contains(&format!("{{{{{name}}}}}")));
    }
    Template::parse(&write(&file)).map_err(|mistakes| Error(mistakes.to_string()))
}

/// A file that is an object, with objects as its requests and its fields.
pub fn parse(text: &str) -> Result<Value> {
    let file: Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| Error(format!("the file isn't valid JSON: {error}")))?;
    if requests(&file).is_empty() || !requests(&file).iter().all(Value::is_object) {
        return Err(Error(
            "the file needs `requests`, a list of objects. `template new` writes one".to_owned(),
        ));
    }
    let are_objects = |fields: &Value| fields.as_object().is_some_and(|it| it.values().all(Value::is_object));
    match file.get("fields").is_none_or(are_objects) {
        true => Ok(file),
        false => Err(Error("`fields` must have an object for each name".to_owned())),
    }
}

/// Whether a request's response is shown whole, and so has no fields in its body.
pub fn is_document(request: &Value) -> bool {
    request.get("document").is_some()
}

/// Whether it is a document that needs no drafting: a file that is no table, and whose type is known.
pub fn is_known_file(request: &Value) -> bool {
    is_document(request) && request["content_type"].as_str().is_some_and(Document::is_file_type)
}

pub fn requests(file: &Value) -> &[Value] {
    file["requests"].as_array().map_or(&[], Vec::as_slice)
}

pub fn requests_mut(file: &mut Value) -> impl Iterator<Item = &mut Value> {
    file["requests"].as_array_mut().into_iter().flatten()
}

/// Takes `key` out of an object, and gives its value or null.
pub fn remove(object: &mut Value, key: &str) -> Value {
    object.as_object_mut().and_then(|members| members.remove(key)).unwrap_or_default()
}

/// Keeps the members of an object whose keys are wanted.
pub fn retain(object: Option<&mut Value>, is_wanted: impl Fn(&str) -> bool) {
    object
        .and_then(Value::as_object_mut)
        .into_iter()
        .for_each(|members| members.retain(|key, _| is_wanted(key)));
}

/// The text of a `file` that was read from `source`, whose headers keep their order.
pub fn rewrite(file: Value, source: &str) -> String {
    write(&in_order(file, source))
}

/// `file`, with each header's position in `source` before its name, for [`write`] to sort by. A [`Value`] forgets the
/// order of its keys, and a bank may look at that of the headers.
pub fn in_order(mut file: Value, source: &str) -> Value {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Keyed {
        requests: Vec<Self>,
        headers: Names,
    }
    let source: Keyed = serde_json::from_str(source.trim_start_matches('\u{feff}')).unwrap_or_default();
    for (request, Keyed { headers: Names(names), .. }) in requests_mut(&mut file).zip(source.requests) {
        for (position, name) in names.iter().enumerate() {
            let value = remove(&mut request["headers"], name);
            request["headers"][format!("{position:05}{POSITION_END}{name}")] = value;
        }
    }
    file
}

/// The keys of an object, in their order.
#[derive(Default)]
struct Names(Vec<String>);

impl<'de> Deserialize<'de> for Names {
    fn deserialize<D: de::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(Self::default())
    }
}

impl<'de> de::Visitor<'de> for Names {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut input: A) -> Result<Self, A::Error> {
        while let Some((name, de::IgnoredAny)) = input.next_entry()? {
            self.0.push(name);
        }
        Ok(self)
    }
}

pub fn write(file: &Value) -> String {
    layout(file, "") + "\n"
}

fn layout(value: &Value, indent: &str) -> String {
    let inner = format!("{indent}  ");
    let (open, parts, close) = match value {
        Value::Array(items) => ('[', Vec::from_iter(items.iter().map(|it| layout(it, &inner))), ']'),
        Value::Object(members) => {
            let mut members = Vec::from_iter(members);
            let rank = |keys: &str, key: &str| keys.split(' ').position(|it| it == key);
            members.sort_by_key(|(key, _)| (rank(LAST, key), rank(FIRST, key).unwrap_or(usize::MAX)));
            let member = |(key, it): (&String, &Value)| {
                let key = key.split_once(POSITION_END).map_or(key.as_str(), |it| it.1);
                format!("{}: {}", Value::from(key), layout(it, &inner))
            };
            ('{', members.into_iter().map(member).collect(), '}')
        }
        _ => return value.to_string(),
    };
    match parts.join(", ") {
        line if line.len() <= WIDTH && !line.contains('<') => format!("{open}{line}{close}"),
        _ => format!("{open}\n{inner}{}\n{indent}{close}", parts.join(&format!(",\n{inner}"))),
    }
}
