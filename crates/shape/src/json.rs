//! JSON as `serde_json` parses it, keeping repeated keys, and each value's spelling and position.
//!
//! Its `raw_value` feature would do that too, but gives one key a meaning in every `Value` of the program.

use std::fmt;

use serde::Deserializer as _;
use serde::de::{IgnoredAny, Visitor};

/// A value inside a text.
pub struct Json<'a> {
    /// The part of the text that spells it.
    pub raw: &'a str,
    /// What it holds.
    pub inside: Inside<'a>,
}

/// What a value holds.
pub enum Inside<'a> {
    /// It is a string, a number, `true`, `false` or `null`.
    Nothing,
    /// A list's items.
    Items(Vec<Json<'a>>),
    /// An object's keys and values.
    Members(Vec<(Json<'a>, Json<'a>)>),
}

/// Why a text isn't one value.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum JsonError {
    #[error("this is not JSON: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("this is not UTF-8: {0}")]
    Encoding(#[from] std::str::Utf8Error),
    #[error("objects and lists nest too deep")]
    TooDeep,
}

impl<'a> Json<'a> {
    /// Parses one value, with only white space around it, in which objects and lists nest up to `depth`.
    pub fn parse(text: &'a [u8], depth: usize) -> Result<Self, JsonError> {
        let text = str::from_utf8(text)?;
        serde_json::from_str::<IgnoredAny>(text)?;
        Self::open(text.trim_ascii(), depth)
    }

    /// `raw` is one well-formed value.
    fn open(raw: &'a str, depth: usize) -> Result<Self, JsonError> {
        let Some(mut rest) = raw.strip_prefix(['[', '{']).map(str::trim_ascii_start) else {
            return Ok(Self { raw, inside: Inside::Nothing });
        };
        let depth = depth.checked_sub(1).ok_or(JsonError::TooDeep)?;
        let mut items = Vec::new();
        while rest.len() > 1 {
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            values.next().transpose()?;
            let (item, after) = rest.split_at(values.byte_offset());
            items.push(Self::open(item, depth)?);
            rest = after.trim_ascii_start().trim_start_matches([',', ':']).trim_ascii_start();
        }
        if raw.starts_with('[') {
            return Ok(Self { raw, inside: Inside::Items(items) });
        }
        let mut items = items.into_iter();
        let members = std::iter::from_fn(|| Some((items.next()?, items.next()?)));
        Ok(Self { raw, inside: Inside::Members(members.collect()) })
    }

    /// An object's keys and values.
    pub fn members(&self) -> &[(Self, Self)] {
        if let Inside::Members(members) = &self.inside { members } else { &[] }
    }

    /// What stands between a string's quotes.
    pub fn quoted(&self) -> Option<&'a str> {
        self.raw.strip_prefix('"')?.strip_suffix('"')
    }
}

/// The text that `spelling` stands for between quotes. Half a surrogate pair becomes U+FFFD.
pub fn unescape(spelling: &str) -> Option<String> {
    if spelling.contains(|c| c < ' ') {
        return None;
    }
    let quoted = format!("\"{spelling}\"");
    let mut parser = serde_json::Deserializer::from_str(&quoted);
    let text = parser.deserialize_bytes(Lossy).ok()?;
    parser.end().ok().map(|()| text)
}

/// The JSON pointer to `key` in the object at `place`.
pub fn pointer(place: &str, key: &str) -> String {
    format!("{place}/{}", key.replace('~', "~0").replace('/', "~1"))
}

struct Lossy;

impl Visitor<'_> for Lossy {
    type Value = String;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<String, E> {
        Ok(String::from_utf8_lossy(bytes).into_owned())
    }
}
