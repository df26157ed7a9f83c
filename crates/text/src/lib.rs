//! Turns a page's bytes into the text that a browser shows, and back. A charset is declared, and never guessed.
//!
//! ```
//! use blindnotary_text::{Charset, unescape};
//!
//! let page = b"<meta charset=latin1>Jos\xe9 &#138;imek";
//! let charset = Charset::of_page("text/html", page, true)?.unwrap_or(Charset::UTF_8);
//! assert!(unescape(charset.decode(page)?).ends_with("José Šimek"));
//! # Ok::<(), blindnotary_text::Error>(())
//! ```

mod declared;

use std::borrow::Cow;

use encoding_rs::{BIG5, EUC_JP, EUC_KR, Encoding, GB18030, GBK, SHIFT_JIS, X_USER_DEFINED};
pub use htmlize::{unescape, unescape_attribute};

/// One of the encodings of the WHATWG's Encoding Standard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charset(pub &'static Encoding);

/// Why bytes aren't text. No message has any of a page's body.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    #[error("the page's charset, \"{0}\", is none in which fields can be found")]
    Unknown(String),
    #[error("the page has more than one charset: {0} and {1}")]
    Several(&'static str, String),
    #[error("the text isn't valid {0}")]
    Malformed(&'static str),
}

impl Charset {
    /// What a page has unless it names another.
    pub const UTF_8: Self = Self(&encoding_rs::UTF_8_INIT);

    /// The charset that a browser takes `label` for. So `iso-8859-1` is windows-1252.
    pub fn named(label: &str) -> Result<Self, Error> {
        Encoding::for_label(label.as_bytes()).map(Self).ok_or_else(|| Error::Unknown(label.to_owned()))
    }

    /// The standard's name for it.
    pub fn name(self) -> &'static str {
        self.0.name()
    }

    /// The text of `bytes`, with any byte order mark.
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>, Error> {
        self.0.decode_without_bom_handling_and_without_replacement(bytes).ok_or(Error::Malformed(self.name()))
    }

    /// The bytes that decode to `text`, unless the charset lacks one of its characters.
    pub fn encode(self, text: &str) -> Option<Cow<'_, [u8]>> {
        let (bytes, ..) = self.0.encode(text);
        self.decode(&bytes).is_ok_and(|decoded| decoded == text).then_some(bytes)
    }

    /// Whether a byte below 128 always stands for itself.
    pub fn keeps_ascii(self) -> bool {
        self == Self::UTF_8 || (self.0.is_single_byte() && self.0 != X_USER_DEFINED)
    }

    /// Whether no character has a byte of HTML's delimiters. In the East Asian charsets a character's later bytes are
    /// digits or at least 64, and those delimiters are neither.
    pub fn keeps_html(self) -> bool {
        self.keeps_ascii() || [BIG5, EUC_JP, EUC_KR, GB18030, GBK, SHIFT_JIS].contains(&self.0)
    }
}
