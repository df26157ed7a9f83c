//! A match as bytes of the page.

use std::ops::Range;

use encoding_rs::Encoding;

/// Where the text of a match lies, and how it is written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raw {
    /// Without a string's quotes or the white space around an element's text. Several if tags split it.
    pub ranges: Vec<Range<usize>>,
    /// The escapes that it may have.
    pub markup: Markup,
    /// The page's encoding.
    pub encoding: &'static Encoding,
}

/// The escapes that a text may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Markup {
    /// None, as in a JSON number.
    Plain,
    /// JSON's backslashes.
    JsonString,
    /// HTML's character references.
    Html,
}
