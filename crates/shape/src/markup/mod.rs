//! Shapes of HTML, XML and CSV pages. `docs/spec/markup.md` has their language.
//!
//! [`tokens()`] gives a page as a shape sees it, for tools that draft shapes.

pub(crate) mod compile;
pub(crate) mod csv;
pub(crate) mod language;
pub(crate) mod parse;
pub(crate) mod read;
pub(crate) mod references;
mod tokens;

pub use self::tokens::{Spelled, Tag, Token, tokens};

/// The elements of HTML whose content has no tags.
const RAW: [&str; 4] = ["script", "style", "textarea", "title"];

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

impl Dialect {
    /// The dialect of a page with this `Content-Type`.
    pub fn of(content_type: &str) -> Self {
        let essence = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
        if essence.ends_with("xml") { Self::Xml } else { Self::Html }
    }

    /// Whether the content of an element with this name is raw text, such as a script.
    pub fn is_raw(self, name: &str) -> bool {
        self == Self::Html && RAW.contains(&name)
    }

    /// Whether an element with this name never has content or an end tag.
    pub fn is_void(self, name: &str) -> bool {
        self == Self::Html
            && "area base br col embed hr img input link meta source track wbr"
                .split(' ')
                .any(|it| it == name)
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
