//! A page's JSON, with its keys in order and its numbers as they are spelled.

use std::{fmt, ops::Range};

use blindnotary_shape::{
    MAX_DEPTH,
    json::{Inside, Json, unescape},
};
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::{Kind, Pointer, interview::shortened, pointer::Occurrence};

/// How many brackets of a page are tried as the start of its JSON.
const MAX_STARTS: usize = 16;

#[derive(Clone, PartialEq)]
pub enum Node {
    Text(String),
    /// A number, `true`, `false` or `null`.
    Bare(String),
    List(Vec<Node>),
    Object(Vec<(String, Node)>),
    /// A string whose text is an object or a list.
    Quoted(Box<Node>),
}

/// An object or a list, and the text around it.
pub struct Embedded {
    pub before: String,
    pub root: Node,
    /// Where the text has the root.
    pub span: Range<usize>,
    pub after: String,
}

impl Embedded {
    /// The longest object or list in `text`, among those that start early.
    pub fn find(text: &str) -> Option<Self> {
        let spans = text.match_indices(['{', '[']).take(MAX_STARTS).filter_map(|(start, _)| {
            let mut values = serde_json::Deserializer::from_str(&text[start..]).into_iter::<IgnoredAny>();
            values.next()?.ok().map(|_| start..start + values.byte_offset())
        });
        let span = spans.max_by_key(|span| span.len())?;
        let root = Node::of(&Json::parse(text[span.clone()].as_bytes(), MAX_DEPTH).ok()?, true);
        Some(Self {
            before: text[..span.start].trim_start_matches('\u{feff}').trim().to_owned(),
            root,
            after: text[span.end..].trim().to_owned(),
            span,
        })
    }
}

impl Node {
    fn of(json: &Json, may_quote: bool) -> Self {
        let text = |json: &Json| json.quoted().and_then(unescape);
        let member =
            |(key, value): &(Json, Json)| (text(key).unwrap_or_default(), Self::of(value, may_quote));
        match (&json.inside, text(json)) {
            (Inside::Items(items), _) => Self::List(items.iter().map(|it| Self::of(it, may_quote)).collect()),
            (Inside::Members(members), _) => Self::Object(members.iter().map(member).collect()),
            (Inside::Nothing, None) => Self::Bare(json.raw.to_owned()),
            (Inside::Nothing, Some(text)) => match Json::parse(text.as_bytes(), MAX_DEPTH) {
                Ok(inner) if may_quote && text.starts_with(['{', '[']) => {
                    Self::Quoted(Self::of(&inner, false).into())
                }
                _ => Self::Text(text),
            },
        }
    }

    pub fn members(&self) -> &[(String, Self)] {
        if let Self::Object(members) = self { members } else { &[] }
    }

    pub fn get(&self, key: &str) -> Option<&Self> {
        self.members().iter().find(|it| it.0 == key).map(|it| &it.1)
    }

    /// The values directly inside.
    pub fn children(&self) -> Vec<&Self> {
        match self {
            Self::List(items) => items.iter().collect(),
            Self::Quoted(inner) => vec![inner],
            _ => self.members().iter().map(|it| &it.1).collect(),
        }
    }

    /// The value to which these positions among [`Node::children`] lead.
    pub fn at_mut(&mut self, path: &[usize]) -> &mut Self {
        path.iter().fold(self, |node, &position| match node {
            Self::List(items) => &mut items[position],
            Self::Object(members) => &mut members[position].1,
            Self::Quoted(inner) => inner,
            Self::Text(_) | Self::Bare(_) => node,
        })
    }

    /// This list or object, with no child but the one at `position`.
    pub fn with_only(&self, position: Option<usize>) -> Self {
        match self {
            Self::Object(members) => Self::Object(position.iter().map(|&it| members[it].clone()).collect()),
            Self::List(items) => Self::List(position.iter().map(|&it| items[it].clone()).collect()),
            _ => Self::List(Vec::new()),
        }
    }

    /// A string's text, or a bare value's.
    pub fn text(&self) -> Option<&str> {
        if let Self::Text(text) | Self::Bare(text) = self { Some(text) } else { None }
    }

    /// Whether one of `numbers` stands inside this object or list.
    pub fn has_any_of(&self, numbers: &[usize]) -> bool {
        let is_one = |text: &str| text.parse().is_ok_and(|it| numbers.contains(&it));
        self.children().iter().any(|it| it.text().is_some_and(is_one) || it.has_any_of(numbers))
    }

    /// Each value that is the pointer's. Its path has positions among [`Node::children`].
    pub fn search(&self, pointer: &Pointer) -> Vec<Occurrence<()>> {
        let mut found = Vec::new();
        for (position, child) in self.children().into_iter().enumerate() {
            let mut inner = child.search(pointer);
            if child.is(pointer) {
                let context = shortened(&if self.members().is_empty() { child } else { self }.to_string());
                inner.push(Occurrence { path: Vec::new(), column: String::new(), context, at: () });
            }
            for mut it in inner {
                it.path.insert(0, position);
                it.column = dotted(self.members().get(position).map_or("", |it| &it.0), &it.column);
                found.push(it);
            }
        }
        found
    }

    /// A browser's tools show 2500.00 as 2500.
    fn is(&self, pointer: &Pointer) -> bool {
        let is_equal_number = |text: &str| text.parse::<f64>().is_ok_and(|it| pointer.text.parse() == Ok(it));
        self.text().is_some_and(|text| {
            text.trim() == pointer.text || pointer.kind == Kind::Amount && is_equal_number(text)
        })
    }
}

/// The name of what stands at `inner` under `outer`. Either may be empty.
pub fn dotted(outer: &str, inner: &str) -> String {
    let dot = if outer.is_empty() || inner.is_empty() { "" } else { "." };
    format!("{outer}{dot}{inner}")
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => Value::from(text.as_str()).fmt(f),
            Self::Bare(text) => f.write_str(text),
            Self::List(items) => {
                write!(f, "[{}]", Vec::from_iter(items.iter().map(Self::to_string)).join(","))
            }
            Self::Object(members) => {
                let members =
                    members.iter().map(|(key, value)| format!("{}:{value}", Value::from(key.as_str())));
                write!(f, "{{{}}}", Vec::from_iter(members).join(","))
            }
            Self::Quoted(inner) => Value::from(inner.to_string()).fmt(f),
        }
    }
}
