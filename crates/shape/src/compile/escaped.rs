//! Patterns for texts in every spelling that their escapes allow.

use std::collections::BTreeMap;

use super::machine::{Out, Pattern};
use crate::Escapes;
use crate::interpret::is_letter;
use crate::references;

const HEX: &str = "0123456789abcdef";

/// A spelling, as the bytes that each of its places may have.
pub type Spelling = Vec<Vec<u8>>;

impl Escapes {
    /// The ways to escape `c`.
    fn escapes_of(self, c: char) -> Vec<Spelling> {
        let plain = |text: &str| -> Spelling { text.bytes().map(|byte| vec![byte]).collect() };
        let hex = |start: &str, digits: String| {
            let digits = digits.into_bytes().into_iter().map(|digit| vec![digit, digit.to_ascii_uppercase()]);
            plain(start).into_iter().chain(digits)
        };
        let of_json = |backslash: &str| -> Vec<Spelling> {
            let start = format!("{backslash}u");
            let long =
                c.encode_utf16(&mut [0; 2]).iter().flat_map(|it| hex(&start, format!("{it:04x}"))).collect();
            let letter = "\u{8}\u{c}\n\r\t/".find(c).map(|at| &"bfnrt/"[at..=at]);
            [long].into_iter().chain(letter.map(|letter| plain(&format!("{backslash}{letter}")))).collect()
        };
        let after = |start: &str, those: &str| those.contains(c).then(|| plain(&format!("{start}{c}")));
        match self {
            Self::None | Self::Csv(_) => Vec::new(),
            Self::Markup(_) => references::spellings(c, self),
            Self::Json => of_json("\\").into_iter().chain(after("\\", "\"\\")).collect(),
            Self::JsonTwice => {
                let outer = of_json("\\").into_iter().filter(|_| self.allows(c));
                outer.chain(of_json("\\\\")).chain(after("\\\\\\", "\"\\/")).collect()
            }
            Self::Url => {
                vec![c.to_string().bytes().flat_map(|byte| hex("%", format!("{byte:02x}"))).collect()]
            }
        }
    }

    /// Any spelling of `c`. Its last byte gives `last`, and the others give `others`.
    pub(crate) fn char(self, c: char, others: Out, last: Out) -> Pattern {
        any_of(
            self.spelled(&c.to_string()).filter(|_| self.allows(c)).into_iter().chain(self.escapes_of(c)),
            others,
            last,
        )
    }

    fn spelled(self, text: &str) -> Option<Spelling> {
        Some(self.bytes(text)?.iter().map(|&byte| vec![byte]).collect())
    }

    /// `text` with no escape.
    #[doc(hidden)]
    pub fn plain(self, text: &str, out: Out) -> Pattern {
        self.spelled(text).map_or(Pattern::NEVER, |bytes| {
            Pattern::InTurn(bytes.into_iter().map(|byte| Pattern::byte(byte, out)).collect())
        })
    }

    /// The characters beyond ASCII that are `wanted`, if the page has a charset other than UTF-8.
    fn legacy_chars(self, wanted: fn(char) -> bool, out: Out) -> Option<Pattern> {
        let charset = self.legacy_charset()?;
        let fits = |bytes: &[u8]| self.first(bytes).is_some_and(|(c, len)| len == bytes.len() && wanted(c));
        let mut leads: BTreeMap<Vec<u8>, Vec<u8>> = BTreeMap::new();
        for lead in (0x80..=u8::MAX).filter(|_| !charset.keeps_ascii()) {
            leads
                .entry((b'@'..=u8::MAX).filter(|&last| fits(&[lead, last])).collect())
                .or_default()
                .push(lead);
        }
        let pairs = leads.into_iter().filter(|(lasts, _)| !lasts.is_empty());
        let pairs = pairs.map(|(lasts, leads)| Pattern::byte(leads, out).then(Pattern::byte(lasts, out)));
        Some(
            Pattern::Either(pairs.collect()).or(Pattern::such(|byte| !byte.is_ascii() && fits(&[byte]), out)),
        )
    }

    /// Like [`Escapes::char`], but without `c` itself.
    #[doc(hidden)]
    pub fn escaped(self, c: char, others: Out, last: Out) -> Pattern {
        any_of(self.escapes_of(c).into_iter(), others, last)
    }

    /// Any spelling of `text`, with no output.
    pub(crate) fn text(self, text: &str) -> Pattern {
        Pattern::InTurn(text.chars().map(|c| self.char(c, Out::Nothing, Out::Nothing)).collect())
    }

    /// One whole character or escape.
    pub(crate) fn any_char(self, out: Out) -> Pattern {
        let after =
            |start: &str, bytes: &[u8]| Pattern::bytes(start, out).then(Pattern::byte(bytes.to_vec(), out));
        let mut all = vec![Pattern::such(|byte| byte.is_ascii() && self.allows(byte.into()), out)];
        match self.legacy_chars(|_| true, out) {
            Some(chars) => all.push(chars),
            None => all.extend(BEYOND_ASCII.map(|places| ranges(places, out))),
        }
        all.push(self.any_number(out));
        all.extend(match self {
            Self::None | Self::Url | Self::Csv(_) => Vec::new(),
            Self::Markup(_) => {
                let name = Pattern::such(|byte| byte.is_ascii_alphanumeric() || byte == b'#', out);
                vec![Pattern::bytes("&", out).then(name.repeated()).then(Pattern::byte(*b"; ", out))]
            }
            Self::Json => vec![after("\\", b"\"\\/bfnrt")],
            Self::JsonTwice => vec![after("\\", b"/"), after("\\\\", b"/bfnrt"), after("\\\\\\", b"\"\\/")],
        });
        Pattern::Either(all)
    }

    /// Any text. In markup that may have an `&` which starts no reference, as minifiers leave it.
    pub(crate) fn any_text(self, out: Out) -> Pattern {
        self.any_char(out).or(Pattern::such(|byte| byte == b'&' && self.is_markup(), out)).repeated()
    }

    /// An ASCII letter, or a character from U+00C0 on but in neither U+2000 to U+303F nor U+FE00 to U+FEFF.
    #[doc(hidden)]
    pub fn any_letter(self, out: Out) -> Pattern {
        let numbers = [
            ["0", "0", "46", "123456789abcdef"],
            ["0", "0", "57", "0123456789a"],
            ["0", "0", "cdef", HEX],
            ["03", "123456789abcdef", HEX, HEX],
            ["1456789abcde", HEX, HEX, HEX],
            ["3", "0", "456789abcdef", HEX],
            ["f", "0123456789abcdf", HEX, HEX],
        ];
        let blocks = references::LETTERS.into_iter().filter(|_| self.is_markup());
        let referenced = any_of(blocks.flat_map(references::numbered), out, out);
        let legacy = self.legacy_chars(is_letter, out);
        let letters = &LETTERS[..if legacy.is_some() { 2 } else { LETTERS.len() }];
        let plain = letters.iter().map(|places| ranges(places, out)).chain(legacy).chain([referenced]);
        Pattern::Either(plain.chain(numbers.map(|places| self.by_number(places, out))).collect())
    }

    /// Any `\u` escape. The outer string's `\u0022` and `\u005c` are none: they are the inner JSON's syntax.
    fn any_number(self, out: Out) -> Pattern {
        if self != Self::JsonTwice {
            return self.by_number([HEX; 4], out);
        }
        let outer = [
            [&HEX[1..], HEX, HEX, HEX],
            ["0", &HEX[1..], HEX, HEX],
            ["0", "0", "346789abcdef", HEX],
            ["0", "0", "2", "013456789abcdef"],
            ["0", "0", "5", "0123456789abdef"],
        ];
        let inner = Pattern::bytes("\\", out).then(Self::Json.any_number(out));
        Pattern::Either(outer.map(|places| Self::Json.by_number(places, out)).into()).or(inner)
    }

    /// JSON's `\u` and one of each place's digits, in either case.
    fn by_number(self, places: [&str; 4], out: Out) -> Pattern {
        let starts: &[&str] = match self {
            Self::None | Self::Url | Self::Markup(_) | Self::Csv(_) => &[],
            Self::Json => &["\\u"],
            Self::JsonTwice => &["\\u", "\\\\u"],
        };
        let place = |digits: &str| Pattern::byte(digits.bytes().chain(digits.to_uppercase().bytes()), out);
        let start = Pattern::Either(starts.iter().map(|start| Pattern::bytes(start, out)).collect());
        start.then(Pattern::InTurn(places.map(place).into()))
    }
}

fn any_of(spellings: impl Iterator<Item = Spelling>, others: Out, last: Out) -> Pattern {
    let spelled = |spelling: Spelling| {
        let outs = std::iter::repeat_n(others, spelling.len() - 1).chain([last]);
        Pattern::InTurn(
            spelling.into_iter().zip(outs).map(|(bytes, out)| Pattern::byte(bytes, out)).collect(),
        )
    };
    Pattern::Either(spellings.map(spelled).collect())
}

/// The lowest and the highest byte at each place of a character.
type Places = &'static [[u8; 2]];

const NEXT: [u8; 2] = [0x80, 0xbf];

/// Well-formed UTF-8, by table 3-7 of the Unicode standard.
const BEYOND_ASCII: [Places; 8] = [
    &[[0xc2, 0xdf], NEXT],
    &[[0xe0, 0xe0], [0xa0, 0xbf], NEXT],
    &[[0xe1, 0xec], NEXT, NEXT],
    &[[0xed, 0xed], [0x80, 0x9f], NEXT],
    &[[0xee, 0xef], NEXT, NEXT],
    &[[0xf0, 0xf0], [0x90, 0xbf], NEXT, NEXT],
    &[[0xf1, 0xf3], NEXT, NEXT, NEXT],
    &[[0xf4, 0xf4], [0x80, 0x8f], NEXT, NEXT],
];

/// The letters in UTF-8. The first two are ASCII's.
const LETTERS: [Places; 14] = [
    &[*b"AZ"],
    &[*b"az"],
    &[[0xc3, 0xdf], NEXT],
    BEYOND_ASCII[1],
    &[[0xe1, 0xe1], NEXT, NEXT],
    &[[0xe3, 0xe3], [0x81, 0xbf], NEXT],
    &[[0xe4, 0xec], NEXT, NEXT],
    BEYOND_ASCII[3],
    &[[0xee, 0xee], NEXT, NEXT],
    &[[0xef, 0xef], [0x80, 0xb7], NEXT],
    &[[0xef, 0xef], [0xbc, 0xbf], NEXT],
    BEYOND_ASCII[5],
    BEYOND_ASCII[6],
    BEYOND_ASCII[7],
];

fn ranges(places: Places, out: Out) -> Pattern {
    Pattern::InTurn(places.iter().map(|&[low, high]| Pattern::byte(low..=high, out)).collect())
}
