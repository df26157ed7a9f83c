//! JSON as `serde_json` parses it, keeping repeated keys, and each value's spelling and position.

use std::fmt;

use serde::Deserializer as _;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

/// A value inside a text.
pub struct Json<'a> {
    /// The part of the text that spells it.
    pub raw: &'a str,
    pub inside: Inside<'a>,
}

pub enum Inside<'a> {
    Nothing,
    Items(Vec<Json<'a>>),
    /// Each key is given as it is spelled between its quotes.
    Members(Vec<(&'a str, Json<'a>)>),
}

#[derive(Debug, thiserror::Error)]
pub enum JsonError {
    #[error("this is not JSON: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("objects and lists nest too deep")]
    TooDeep,
}

impl<'a> Json<'a> {
    /// Parses one value, with only white space around it, in which objects and lists nest up to `depth`.
    pub fn parse(text: &'a [u8], depth: usize) -> Result<Self, JsonError> {
        Self::open(serde_json::from_slice(text)?, depth)
    }

    fn open(value: &'a RawValue, depth: usize) -> Result<Self, JsonError> {
        let raw = value.get();
        let open = |value| Self::open(value, depth - 1);
        let inside = match raw.as_bytes()[0] {
            b'[' | b'{' if depth == 0 => return Err(JsonError::TooDeep),
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(raw)?;
                Inside::Items(items.into_iter().map(open).collect::<Result<_, _>>()?)
            }
            b'{' => {
                let members = serde_json::Deserializer::from_str(raw).deserialize_map(Members)?;
                let members = members.into_iter().map(|(key, value)| Ok((key, open(value)?)));
                Inside::Members(members.collect::<Result<_, JsonError>>()?)
            }
            _ => Inside::Nothing,
        };
        Ok(Self { raw, inside })
    }

    /// What stands between a string's quotes.
    pub fn quoted(&self) -> Option<&'a str> {
        self.raw.strip_prefix('"')?.strip_suffix('"')
    }

    /// Where it starts in `text`, which it was parsed from.
    pub fn offset(&self, text: &[u8]) -> usize {
        self.raw.as_ptr().addr() - text.as_ptr().addr()
    }
}

/// The text that `spelling` stands for between quotes. Half a surrogate pair becomes U+FFFD.
pub fn unescape(spelling: &str) -> Option<String> {
    let quoted = format!("\"{spelling}\"");
    let mut parser = serde_json::Deserializer::from_str(&quoted);
    let text = parser.deserialize_bytes(Lossy).ok()?;
    parser.end().ok().map(|()| text)
}

/// The JSON pointer to `key` in the object at `place`.
pub fn pointer(place: &str, key: &str) -> String {
    format!("{place}/{}", key.replace('~', "~0").replace('/', "~1"))
}

struct Members;

impl<'a> Visitor<'a> for Members {
    type Value = Vec<(&'a str, &'a RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            members.push((&key.get()[1..key.get().len() - 1], value));
        }
        Ok(members)
    }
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
