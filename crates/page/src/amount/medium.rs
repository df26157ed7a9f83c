//! The bytes that can stand for an amount's characters.

use encoding_rs::{Encoding, UTF_8};

use crate::Markup;

/// Characters that read alike, the usual one first.
const ALIKE: [&[char]; 3] =
    [&[' ', '\u{a0}', '\u{202f}', '\u{2009}'], &['-', '\u{2212}'], &['\'', '\u{2019}']];

/// The left-to-right mark and the right-to-left one. Unlike overrides, they can't reverse a run of digits.
pub(super) const DIRECTION_MARKS: [char; 2] = ['\u{200e}', '\u{200f}'];

const ENTITIES: [(char, &str); 12] = [
    ('\u{200e}', "lrm"),
    ('\u{200f}', "rlm"),
    ('\u{a0}', "nbsp"),
    ('\u{2009}', "thinsp"),
    ('\u{2212}', "minus"),
    ('\'', "apos"),
    ('\u{2019}', "rsquo"),
    ('$', "dollar"),
    ('€', "euro"),
    ('£', "pound"),
    ('¥', "yen"),
    ('¢', "cent"),
];

/// How a value's characters are written as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Medium {
    /// Which escapes it may have.
    pub markup: Markup,
    /// That of the page.
    pub encoding: &'static Encoding,
}

impl Medium {
    /// Text that is already decoded.
    pub const TEXT: Self = Self { markup: Markup::Plain, encoding: UTF_8 };

    /// Every way to write `symbol`, which is in its usual form.
    pub(super) fn ways(self, symbol: char) -> Vec<Vec<u8>> {
        let only = [symbol];
        let alike = ALIKE.into_iter().find(|alike| alike[0] == symbol).unwrap_or(&only);
        let mut ways = Vec::new();
        for &symbol in alike {
            let text = symbol.to_string();
            let (bytes, _, _) = self.encoding.encode(&text);
            // Encoders write a reference, or a near character, for one that they lack.
            if self.encoding.decode_without_bom_handling(&bytes).0 == text {
                ways.push(bytes.into_owned());
            }
            ways.extend(self.escapes(symbol).into_iter().map(String::into_bytes));
        }
        if self.markup == Markup::Html && symbol == ' ' {
            ways.extend(b"\t\n\x0c\r".map(|space| vec![space]));
        }
        ways.sort_unstable();
        ways.dedup();
        ways
    }

    fn escapes(self, symbol: char) -> Vec<String> {
        let code = u32::from(symbol);
        match self.markup {
            Markup::Plain => Vec::new(),
            Markup::JsonString if symbol == '/' => vec!["\\/".to_owned()],
            Markup::JsonString if code <= 0xffff => vec![format!("\\u{code:04x}"), format!("\\u{code:04X}")],
            Markup::JsonString => Vec::new(),
            Markup::Html => {
                let named = ENTITIES
                    .iter()
                    .filter(|(named, _)| *named == symbol)
                    .map(|(_, name)| format!("&{name};"));
                let numbered = [
                    format!("&#{code};"),
                    format!("&#{code:03};"),
                    format!("&#x{code:x};"),
                    format!("&#x{code:X};"),
                ];
                named.chain(numbered).collect()
            }
        }
    }
}

/// The usual one of the characters that read like `symbol`.
pub(crate) fn usual_form(symbol: char) -> char {
    ALIKE.into_iter().find(|alike| alike.contains(&symbol)).map_or(symbol, |alike| alike[0])
}
