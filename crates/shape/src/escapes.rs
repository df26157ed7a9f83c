//! The ways in which a page may spell a text.

use std::collections::BTreeSet;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};

use crate::json::unescape;
use crate::markup::references;

/// How a text is escaped where it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Escapes {
    /// Not at all, as in a header.
    None,
    /// As between JSON's quotes.
    Json,
    /// As between the quotes of JSON that is itself in a JSON string.
    JsonTwice,
    /// As a value in a URL's query or in a form.
    Url,
    /// As in HTML or XML, with NUL for each byte of a comment or of repeated white space.
    Markup,
    /// As in a cell of CSV, with NUL for the first of two quotes, and for repeated white space.
    Csv,
}

impl Escapes {
    /// The text that `spelling` stands for, if it is well formed.
    pub(crate) fn decode(self, spelling: &str) -> Option<String> {
        match self {
            Self::None => spelling.chars().all(|c| self.allows(c)).then(|| spelling.to_owned()),
            Self::Json => unescape(spelling),
            Self::JsonTwice => {
                let outer = spelling.replace(r"\\", "").to_ascii_lowercase();
                let is_readable = !outer.contains(r"\u0022") && !outer.contains(r"\u005c");
                unescape(&unescape(self.unclosed(spelling))?).filter(|_| is_readable)
            }
            Self::Markup => Self::Csv.decode(spelling).map(|text| references::decode(&text)),
            Self::Csv => Self::None.decode(&spelling.replace('\0', "")),
            Self::Url => {
                let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
                let is_valid = spelling.chars().all(|c| c == '%' || self.allows(c))
                    && spelling.split('%').skip(1).all(is_escape);
                let text = percent_encoding::percent_decode_str(spelling).decode_utf8().ok()?;
                is_valid.then(|| text.into_owned())
            }
        }
    }

    /// `spelling` without the backslash of its last quote, which a reader can't tell from a value's own.
    pub(crate) fn unclosed(self, spelling: &str) -> &str {
        let backslashes = spelling.bytes().rev().take_while(|&byte| byte == b'\\').count();
        &spelling[..spelling.len() - usize::from(self == Self::JsonTwice) * (backslashes % 2)]
    }

    /// Whether `c` may stand for itself.
    pub(crate) fn allows(self, c: char) -> bool {
        c >= ' '
            && match self {
                Self::None | Self::Csv => true,
                Self::Markup => c != '&',
                Self::Json | Self::JsonTwice => !"\"\\".contains(c),
                Self::Url => !" #%&+;".contains(c),
            }
    }
}

/// `text` as it is, with its accents composed, and with them decomposed. Unicode never changes these forms
/// for a character that it has assigned.
pub fn forms(text: &str) -> BTreeSet<String> {
    let composed = ComposingNormalizerBorrowed::new_nfc().normalize(text);
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(text);
    [text.to_owned(), composed.into_owned(), decomposed.into_owned()].into()
}
