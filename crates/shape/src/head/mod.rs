//! What a response's head must have, and which of its headers a verifier learns.

mod interpret;
mod reader;

use serde::{Deserialize, Serialize};

pub use self::interpret::public_headers;
pub use self::reader::public_values;
use crate::json::{Inside, pointer};
use crate::language::{Shape, Stands, Word};
use crate::parse::field::{word, words};
use crate::parse::source::{Object, Source};
use crate::{Escapes, NewName, ShapeError};

/// What every proof discloses: the protocol's version, and the headers for framing and age.
const PUBLIC: [&str; 13] = [
    "http",
    "connection",
    "content-length",
    "transfer-encoding",
    "content-encoding",
    "date",
    "age",
    "expires",
    "warning",
    "cache-control",
    "surrogate-control",
    "edge-control",
    "cdn-cache-control",
];

/// The last of [`PUBLIC`] stands for every name that ends so, since each CDN has its own.
const CDN_SUFFIX: &str = "-cache-control";

/// The most public headers of a head, with its version.
const MAX_PUBLIC: usize = 24;

/// The most bytes of a public header's value.
const MAX_PUBLIC_LEN: usize = 255;

/// The most headers that a shape may require besides the type. Each doubles the states of the head's reader.
pub const MAX_HELD_HEADERS: usize = 4;

const VERSIONS: [&str; 2] = ["1.0", "1.1"];

const LANGUAGE: &str = "content-language";

/// A header that a proof discloses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// In lower case. A head's first is `http`, with the value `1.0` or `1.1`.
    pub name: String,
    /// All between the colon and the line's end, blanks included.
    pub value: String,
}

/// The skeleton of a response's head. A header without a rule is free.
#[derive(Clone, Debug)]
pub struct Head {
    /// The request's.
    place: String,
    status: usize,
    rules: Vec<Rule>,
    /// The headers that `head` holds or frees, in lower case.
    named: Vec<String>,
}

#[derive(Clone, Debug)]
struct Rule {
    /// In lower case.
    name: String,
    place: String,
    is_needed: bool,
    expects: Expects,
}

#[derive(Clone, Debug)]
enum Expects {
    /// The parts of a [`media_type`].
    Type(Vec<String>),
    OneOf(Vec<Word>),
    Field(usize),
}

impl Head {
    /// Takes `status`, `content_type` and `head` from the next request of `shape`, which is at `place`.
    pub fn parse(shape: &mut Shape, place: &str, request: &mut Object) -> Result<Self, ShapeError> {
        let status = request.optional("status", |it| it.number(200..=599))?.unwrap_or(200);
        let source = request.needed("content_type")?;
        let parts = media_type(&source.text()?);
        let is_plain = parts.concat().bytes().all(|byte| byte.is_ascii_graphic() && byte != b'"');
        source.require(is_plain && parts[0].contains('/'), "expected a type such as application/json")?;
        let expects = Expects::Type(parts);
        let mut rules =
            vec![Rule { name: "content-type".into(), place: source.place, is_needed: true, expects }];

        let mut named: Vec<String> = Vec::new();
        for (name, source) in request.optional("head", Source::object)?.unwrap_or_default().members {
            let name = name.to_ascii_lowercase();
            source.require(!name.is_empty() && name.bytes().all(is_in_name), "expected a header's name")?;
            source.require(!named.contains(&name) && name != rules[0].name, "this header is given twice")?;
            source.require(public_index(&name).is_none(), "every proof shows this header already")?;
            named.push(name.clone());
            if let Some(expects) = expected(shape, &source)? {
                source.require(
                    rules.len() <= MAX_HELD_HEADERS,
                    format!("at most {MAX_HELD_HEADERS} may be other than {{any}}"),
                )?;
                rules.push(Rule { name, place: source.place, is_needed: true, expects });
            }
        }

        // Another language may mean another currency, a range isn't the whole page, and an attachment may be
        // a file that a customer uploaded.
        let inline = vec![Word { text: "inline".into(), stands: Stands::First }];
        for (name, words) in
            [(LANGUAGE, Vec::new()), ("content-range", Vec::new()), ("content-disposition", inline)]
        {
            if !named.iter().any(|named| named == name) {
                let place = pointer(&pointer(place, "head"), name);
                rules.push(Rule {
                    name: name.into(),
                    place,
                    is_needed: false,
                    expects: Expects::OneOf(words),
                });
            }
        }
        Ok(Self { place: place.to_owned(), status, rules, named })
    }

    /// Whether `other` needs another status or type.
    pub fn excludes(&self, other: &Self) -> bool {
        let types = [self, other].map(|head| &head.rules[0].expects);
        self.status != other.status
            || matches!(types, [Expects::Type(ours), Expects::Type(theirs)] if ours != theirs)
    }

    /// Allows another language, if that is what `new` is.
    pub fn ignore(&mut self, new: &NewName) -> bool {
        let rule = self.rules.iter_mut().find(|rule| rule.name == LANGUAGE && rule.place == new.place);
        let Some(Rule { expects: Expects::OneOf(words), .. }) = rule else { return false };
        words.push(Word::exactly(&new.name));
        true
    }

    /// Frees the header `new`, if this is its place. It then can't be taken for a cache's report.
    pub fn free(&mut self, new: &NewName) -> bool {
        let is_name = |byte: u8| is_in_name(byte) && !byte.is_ascii_uppercase();
        let is_freed = new.place == pointer(&self.place, "head")
            && !new.name.is_empty()
            && new.name.bytes().all(is_name);
        self.named.extend(is_freed.then(|| new.name.clone()));
        is_freed
    }

    /// The headers that the author holds to a text, by their places.
    pub fn constants(&self) -> impl Iterator<Item = (String, String)> {
        self.rules.iter().filter_map(|rule| match &rule.expects {
            Expects::OneOf(words) if rule.is_needed => Some((rule.place.clone(), Word::listed(words))),
            _ => None,
        })
    }
}

impl Shape {
    /// The headers, in lower case, that the request with this index holds or frees by name.
    pub fn named_headers(&self, request: usize) -> &[String] {
        &self.requests[request].head.named
    }

    /// Whether the request with this index reads a field from a header.
    pub fn has_field_in_head(&self, request: usize) -> bool {
        self.requests[request].head.rules.iter().any(|rule| matches!(rule.expects, Expects::Field(_)))
    }
}

/// What `source` asks of a header, unless it frees it.
fn expected(shape: &mut Shape, source: &Source) -> Result<Option<Expects>, ShapeError> {
    if let Inside::Items(_) = source.json.inside {
        return Ok(Some(Expects::OneOf(words(source)?)));
    }
    Ok(match source.text()?.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')) {
        None => Some(Expects::OneOf(vec![word(source)?])),
        Some("any") => None,
        Some(name) => {
            Some(Expects::Field(shape.place_field(name, None, Escapes::None).map_err(|it| source.error(it))?))
        }
    })
}

/// A type and its parameters in lower case, without quotes, and without a charset of UTF-8.
fn media_type(value: &str) -> Vec<String> {
    let unquoted =
        |part: &str| match part.split_once("=\"").map(|(name, rest)| (name, rest.strip_suffix('"'))) {
            Some((name, Some(value))) => format!("{name}={value}"),
            _ => part.to_owned(),
        };
    let value = value.to_ascii_lowercase();
    let mut parts = value.split(';').map(|part| unquoted(part.trim_matches(BLANKS)));
    let first = parts.next().into_iter();
    first.chain(parts.filter(|part| !part.is_empty() && !UTF8.contains(&part.as_str()))).collect()
}

const UTF8: [&str; 2] = ["charset=utf-8", "charset=utf8"];

const BLANKS: [char; 2] = [' ', '\t'];

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_graphic() && byte != b':'
}

fn is_in_public_value(byte: u8) -> bool {
    matches!(byte, b'\t' | b' '..=b'~')
}

/// Where [`PUBLIC`] has the header with this name in lower case.
fn public_index(name: &str) -> Option<usize> {
    let is_for_cdn = name.ends_with(CDN_SUFFIX);
    (1..PUBLIC.len()).find(|&index| PUBLIC[index] == name).or(is_for_cdn.then_some(PUBLIC.len() - 1))
}
