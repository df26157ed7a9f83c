//! Patterns for texts in every spelling that their escapes allow.

use super::machine::{Out, Pattern};
use crate::Escapes;
use crate::markup::references;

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
            Self::None | Self::Csv => Vec::new(),
            Self::Markup => references::spellings(c),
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
        let plain = self.allows(c).then(|| c.to_string().bytes().map(|byte| vec![byte]).collect());
        any_of(plain.into_iter().chain(self.escapes_of(c)), others, last)
    }

    /// Like [`Escapes::char`], but without `c` itself.
    pub(crate) fn escaped(self, c: char, others: Out, last: Out) -> Pattern {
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
        all.extend(BEYOND_ASCII.map(|places| ranges(places, out)));
        all.push(self.any_number(out));
        all.extend(match self {
            Self::None | Self::Url | Self::Csv => Vec::new(),
            Self::Markup => {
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
        self.any_char(out).or(Pattern::such(|byte| byte == b'&' && self == Self::Markup, out)).repeated()
    }

    /// An ASCII letter, or a character from U+00C0 on but in neither U+2000 to U+303F nor U+FE00 to U+FEFF.
    pub(crate) fn any_letter(self, out: Out) -> Pattern {
        let numbers = [
            ["0", "0", "46", "123456789abcdef"],
            ["0", "0", "57", "0123456789a"],
            ["0", "0", "cdef", HEX],
            ["03", "123456789abcdef", HEX, HEX],
            ["1456789abcde", HEX, HEX, HEX],
            ["3", "0", "456789abcdef", HEX],
            ["f", "0123456789abcdf", HEX, HEX],
        ];
        let blocks = references::LETTERS.into_iter().filter(|_| self == Self::Markup);
        let referenced = any_of(blocks.flat_map(references::numbered), out, out);
        let plain = LETTERS.map(|places| ranges(places, out)).into_iter().chain([referenced]);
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
            Self::None | Self::Url | Self::Markup | Self::Csv => &[],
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
