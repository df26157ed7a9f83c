//! The ways in which a page may spell a text.

use std::borrow::Cow;
use std::collections::BTreeSet;

use blindnotary_text::Charset;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};

use crate::json::unescape;
use crate::references;
use crate::{Fault, Shape};

/// How a text is escaped where it stands. Markup and CSV come with their page's charset, which formats 5 and 6 lack.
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
    Markup(Option<Charset>),
    /// As in a cell of CSV, with NUL for the first of two quotes, and for repeated white space.
    Csv(Option<Charset>),
}

impl Shape {
    /// How the page that is being read spells a text of markup.
    #[doc(hidden)]
    pub fn in_markup(&self) -> Escapes {
        Escapes::Markup(self.charset)
    }

    /// How the page that is being read spells a cell of CSV.
    #[doc(hidden)]
    pub fn in_csv(&self) -> Escapes {
        Escapes::Csv(self.charset)
    }
}

/// The most bytes of a character that a reader follows, in a charset other than UTF-8.
const WIDEST: usize = 2;

impl Escapes {
    #[doc(hidden)]
    pub fn is_markup(self) -> bool {
        matches!(self, Self::Markup(_))
    }

    /// The charset of the page's bytes, unless that is UTF-8.
    pub(crate) fn legacy_charset(self) -> Option<Charset> {
        let (Self::Markup(charset) | Self::Csv(charset)) = self else { return None };
        charset.filter(|&it| it != Charset::UTF_8)
    }

    /// The page's bytes for a `spelling`, unless a reader can't follow one of its characters in the page's charset.
    #[doc(hidden)]
    pub fn bytes(self, spelling: &str) -> Option<Cow<'_, [u8]>> {
        let Some(charset) = self.legacy_charset() else { return Some(spelling.as_bytes().into()) };
        let is_narrow =
            |c: char| charset.encode(c.encode_utf8(&mut [0; 4])).is_some_and(|it| it.len() <= WIDEST);
        charset.encode(spelling).filter(|_| spelling.chars().all(is_narrow))
    }

    /// How many bytes of the page a `spelling` takes.
    #[doc(hidden)]
    pub fn width(self, spelling: &str) -> usize {
        self.bytes(spelling).map_or(spelling.len(), |bytes| bytes.len())
    }

    /// The spelling whose [bytes](Self::bytes) these are.
    #[doc(hidden)]
    pub fn spelling(self, bytes: &[u8]) -> Result<Cow<'_, str>, Fault> {
        let spelling = self.legacy_charset().unwrap_or(Charset::UTF_8).decode(bytes).ok();
        spelling.filter(|it| self.bytes(it).as_deref() == Some(bytes)).ok_or(Fault::Charset)
    }

    /// The character that `bytes` start with, and its length.
    #[doc(hidden)]
    pub fn first(self, bytes: &[u8]) -> Option<(char, usize)> {
        (1..=bytes.len().min(4)).find_map(|len| Some((self.spelling(&bytes[..len]).ok()?.parse().ok()?, len)))
    }

    /// Whether a reader follows the references from `&#128;` to `&#159;`, which stand for characters of windows-1252.
    pub(crate) fn has_windows_numbers(self) -> bool {
        matches!(self, Self::Markup(Some(_)))
    }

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
            Self::Markup(it) => Self::Csv(it).decode(spelling).map(|text| references::decode(&text, self)),
            Self::Csv(_) => Self::None.decode(&spelling.replace('\0', "")),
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
                Self::None | Self::Csv(_) => true,
                Self::Markup(_) => c != '&',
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
