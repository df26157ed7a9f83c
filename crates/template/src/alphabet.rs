//! Sets of printable ASCII characters, with all other characters or with none.

use std::{fmt, str::FromStr};

/// In a class, stands for every character beyond ASCII.
const OTHERS: &str = "…";

/// The characters that a hole's value may have. It is written as a class, such as `A-Za-z0-9_-`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alphabet(u128);

impl Alphabet {
    pub(crate) const DIGITS: Self = Self::range(b'0', b'9');
    pub(crate) const WORD: Self =
        Self(Self::DIGITS.0 | Self::range(b'A', b'Z').0 | Self::range(b'a', b'z').0).with(b"_-");
    pub(crate) const PRINTABLE: Self = Self::range(b' ', b'~');
    /// RFC 6265's `cookie-octet`.
    pub const COOKIE: Self = Self::PRINTABLE.without(b" \",;\\");
    /// Every byte beyond ASCII. They share the bit of DEL, which no alphabet has.
    pub(crate) const BEYOND_ASCII: Self = Self(1 << 127);

    const fn range(first: u8, last: u8) -> Self {
        Self((u128::MAX << first) & (u128::MAX >> (127 - last)))
    }

    pub(crate) const fn with(self, bytes: &[u8]) -> Self {
        let (mut bits, mut rest) = (self.0, bytes);
        while let [first, later @ ..] = rest {
            bits |= 1 << *first;
            rest = later;
        }
        Self(bits)
    }

    pub(crate) const fn without(self, bytes: &[u8]) -> Self {
        Self(self.0 & !Self(0).with(bytes).0)
    }

    pub(crate) const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The same, with every character of `text` that isn't a control character of ASCII.
    pub fn widened_for(self, text: &str) -> Self {
        let ascii = Vec::from_iter(text.bytes().filter(|&byte| Self::PRINTABLE.contains(byte)));
        if text.is_ascii() { self } else { self.union(Self::BEYOND_ASCII) }.with(&ascii)
    }

    pub(crate) fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Its characters that `other` lacks.
    pub(crate) fn beyond(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Only its digits and its minus sign: what a JSON value without quotes may have, and still be a number.
    pub fn numeric(self) -> Self {
        self.intersection(Self::DIGITS.with(b"-"))
    }

    /// Whether it has this byte.
    pub fn contains(self, byte: u8) -> bool {
        byte != 127 && self.0 >> byte.min(127) & 1 == 1
    }

    /// Its characters, in order.
    pub fn bytes(self) -> Vec<u8> {
        (0..=u8::MAX).filter(|&byte| self.contains(byte)).collect()
    }

    /// Whether it has only some characters of a kind, such as some digits. It could then hold a guess at a value.
    pub fn tells_letters_apart(self) -> bool {
        blindnotary_shape::tells_letters_apart(|c| self.contains(c as u8))
    }

    /// Whether it has every byte of `text`.
    pub fn spells(self, text: &[u8]) -> bool {
        text.iter().all(|&byte| self.contains(byte))
    }
}

impl FromStr for Alphabet {
    type Err = &'static str;

    /// Brackets around the class are optional. It has no escapes, and a `-` stands first or last.
    fn from_str(class: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "expected a class of printable ASCII characters, such as A-Za-z0-9._-";
        let class = class.strip_prefix('[').and_then(|inner| inner.strip_suffix(']')).unwrap_or(class);
        let ascii = class.replace(OTHERS, "");
        if class.is_empty() || class.starts_with('^') || !Self::PRINTABLE.spells(ascii.as_bytes()) {
            return Err(EXPECTED);
        }
        let mut alphabet = if class.contains(OTHERS) { Self::BEYOND_ASCII } else { Self(0) };
        let mut rest = ascii.as_bytes();
        loop {
            (alphabet, rest) = match rest {
                [] => return Ok(alphabet),
                [first, b'-', last, ..] if first > last => return Err(EXPECTED),
                [first, b'-', last, later @ ..] => (Self(alphabet.0 | Self::range(*first, *last).0), later),
                [single, later @ ..] => (alphabet.with(&[*single]), later),
            };
        }
    }
}

impl fmt::Display for Alphabet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rest = self.without(b"-").beyond(Self::BEYOND_ASCII);
        for (first, last) in [(b'A', b'Z'), (b'a', b'z'), (b'0', b'9')] {
            let range = Self::range(first, last);
            if rest.intersection(range) == range {
                write!(f, "{}-{}", first as char, last as char)?;
                rest = rest.beyond(range);
            }
        }
        f.write_str(&String::from_utf8_lossy(&rest.bytes()))?;
        f.write_str(if self.contains(u8::MAX) { OTHERS } else { "" })?;
        f.write_str(if self.contains(b'-') { "-" } else { "" })
    }
}
