//! The readers of HTML, XML and CSV under a template of version 3. **This crate is frozen.**
//!
//! They pass over most of a page, so no new proof uses them. Stored proofs and captures need them exactly as they are.
//! `docs/spec/markup.md` has their language.

mod body;
mod compile;
mod csv;
mod depth;
mod language;
mod lead;
mod money;
mod parent;
mod parse;
mod read;
mod sight;
mod titles;
mod tokens;

pub use self::body::{parse, parse_as};
pub use self::depth::depths;
pub use self::tokens::{Spelled, Tag, Token, tokens};
use blindnotary_shape::{Edition, references};

/// The elements of HTML whose content has no tags.
const RAW: [&str; 4] = ["script", "style", "textarea", "title"];

/// The byte with which ISO 2022's charsets switch to characters whose bytes spell any delimiter.
const ESCAPE: u8 = 0x1b;

/// The elements of HTML that have no content and no end tag.
const VOID: [&str; 13] =
    ["area", "base", "br", "col", "embed", "hr", "img", "input", "link", "meta", "source", "track", "wbr"];

/// The elements of HTML that are headings.
pub const HEADINGS: [&str; 6] = ["h1", "h2", "h3", "h4", "h5", "h6"];

/// What a row has for content that is free to have texts and [`INLINE`] tags.
pub const ANY_TAGS: &str = "{any tags}";

/// The elements of HTML of which badges, links and icons are made. None ends a cell or starts raw text.
pub const INLINE: [&str; 16] = [
    "a", "abbr", "b", "br", "button", "em", "i", "img", "mark", "path", "small", "span", "strong", "sup",
    "svg", "use",
];

/// A kind of markup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// Has raw text, void elements and optional end tags.
    Html,
    /// Has CDATA.
    Xml,
}

/// How a page is cut into tags and texts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grammar {
    pub dialect: Dialect,
    pub edition: Edition,
}

impl Grammar {
    /// Whether it refuses what a parser of its dialect would read in another way.
    fn is_strict(self) -> bool {
        self.edition > Edition::V5
    }

    /// Whether XML's own rules say what a `<` starts, and where that ends.
    fn is_strict_xml(self) -> bool {
        self.is_strict() && self.dialect == Dialect::Xml
    }

    fn starts_name(self, byte: u8) -> bool {
        byte.is_ascii_alphabetic() || self.is_strict_xml() && matches!(byte, b'_' | b':' | 0x80..)
    }

    /// Whether raw text follows this element's start tag even after `/>`, as in a browser. SVG has empty titles.
    fn ignores_slash(self, name: &str) -> bool {
        self.is_strict() && self.dialect.is_raw(name) && name != "title"
    }
}

impl Dialect {
    /// The dialect that a `Content-Type` names, or else HTML.
    pub fn of(content_type: &str) -> Self {
        Self::named_by(content_type).unwrap_or(Self::Html)
    }

    /// The dialect that a `Content-Type` names. With any other type, a shape must say its `dialect`.
    pub fn named_by(content_type: &str) -> Option<Self> {
        let essence = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
        if essence.ends_with("xml") {
            Some(Self::Xml)
        } else {
            (essence == "text/html").then_some(Self::Html)
        }
    }

    /// Whether the content of an element with this name is raw text, such as a script.
    pub fn is_raw(self, name: &str) -> bool {
        self == Self::Html && RAW.contains(&name)
    }

    /// Whether an element with this name never has content or an end tag.
    pub fn is_void(self, name: &str) -> bool {
        self == Self::Html && VOID.contains(&name)
    }

    /// The elements that only group rows.
    fn row_groups(self) -> &'static [&'static str] {
        if self == Self::Html { &["dl", "ol", "ul", "table", "thead", "tbody", "tfoot"] } else { &[] }
    }

    /// The tags that end an element with this name if its own end tag is left out. An end tag's name starts
    /// with `/` here. There are none if the end tag is needed.
    pub fn closers(self, name: &str) -> &'static [&'static str] {
        match (self, name) {
            (Self::Html, "tr") => &["tr", "tbody", "tfoot", "/thead", "/tbody", "/tfoot", "/table"],
            (Self::Html, "td" | "th") => &["td", "th", "tr", "tbody", "tfoot", "/tr", "/tbody", "/table"],
            (Self::Html, "li") => &["li", "/ul", "/ol"],
            (Self::Html, "dt" | "dd") => &["dt", "/dl", "/div"],
            (Self::Html, "option") => &["option", "/select"],
            (Self::Html, "p") => &[
                "p", "div", "table", "ul", "h1", "h2", "h3", "/div", "/section", "/header", "/main", "/body",
            ],
            _ => &[],
        }
    }
}
