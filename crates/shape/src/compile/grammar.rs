//! The reader that accepts exactly the well-formed JSON objects and lists, up to [`MAX_DEPTH`] deep.
//!
//! It is the same for all shapes, and reads each page beside the shape's own reader. One reader for both
//! jobs would need the product of their states.

use std::sync::LazyLock;

use blindnotary_zk::relation::reading::{Label, Reader};

use crate::MAX_DEPTH;

pub static GRAMMAR: LazyLock<Reader> = LazyLock::new(|| {
    let step = |state: &State, byte, picked: bool| Some((state.step(byte).filter(|_| !picked)?, Label::None));
    let finish = |state: &State| (*state == State { open: NONE_OPEN, at: At::After }).then_some(Label::None);
    let start = State { open: NONE_OPEN, at: At::Value };
    Reader::explore(kind, start, step, finish).expect("JSON's grammar is within a reader's limits")
});

pub fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
}

const NONE_OPEN: u16 = 1;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    /// A one, and then a bit for each open bracket, which is set for an object's.
    open: u16,
    at: At,
}

/// What comes next.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Value,
    Key,
    /// A first key or item, or the closing bracket.
    First,
    Colon,
    /// Whatever may follow a value.
    After,
    String {
        is_key: bool,
        at: InString,
    },
    /// The rest of `true`, `false` or `null`.
    Literal(&'static [u8]),
    Number(InNumber),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InString {
    Character,
    Escape,
    Hex {
        left: u8,
    },
    /// Continuation bytes of UTF-8, with the bounds of the next.
    Utf8 {
        left: u8,
        least: u8,
        most: u8,
    },
}

/// What a number had last.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InNumber {
    Minus,
    Zero,
    Whole,
    Point,
    Fraction,
    E,
    Sign,
    Exponent,
}

impl State {
    fn step(self, byte: u8) -> Option<Self> {
        let to = |at| Some(Self { at, ..self });
        let depth = self.open.ilog2() as usize;
        let in_object = self.open & 1 == 1;
        let next_entry = if in_object { At::Key } else { At::Value };
        match (self.at, byte) {
            (At::String { is_key, at: InString::Character }, b'"') => {
                to(if is_key { At::Colon } else { At::After })
            }
            (At::String { is_key, at }, _) => to(At::String { is_key, at: at.step(byte)? }),
            (At::Literal([last]), _) if *last == byte => to(At::After),
            (At::Literal([next, rest @ ..]), _) if *next == byte => to(At::Literal(rest)),
            (At::Literal(_), _) => None,
            (At::Number(at), _) => match at.step(byte) {
                Some(at) => to(At::Number(at)),
                None => to(At::After).filter(|_| at.may_end())?.step(byte),
            },
            _ if is_space(byte) => Some(self),
            (At::First | At::After, b'}' | b']') if depth > 0 && in_object == (byte == b'}') => {
                Some(Self { open: self.open >> 1, at: At::After })
            }
            (At::First, _) => to(next_entry)?.step(byte),
            (At::After, b',') if depth > 0 => to(next_entry),
            (At::Colon, b':') => to(At::Value),
            (At::Key, b'"') => to(At::String { is_key: true, at: InString::Character }),
            (At::Value, b'{' | b'[') if depth < MAX_DEPTH => {
                Some(Self { open: self.open << 1 | u16::from(byte == b'{'), at: At::First })
            }
            (At::Value, _) if depth > 0 => to(match byte {
                b'"' => At::String { is_key: false, at: InString::Character },
                b't' => At::Literal(b"rue"),
                b'f' => At::Literal(b"alse"),
                b'n' => At::Literal(b"ull"),
                b'-' => At::Number(InNumber::Minus),
                _ => At::Number(InNumber::Minus.step(byte)?),
            }),
            _ => None,
        }
    }
}

impl InString {
    fn step(self, byte: u8) -> Option<Self> {
        let utf8 = |left, least, most| Self::Utf8 { left, least, most };
        Some(match (self, byte) {
            (Self::Character, b'\\') => Self::Escape,
            (Self::Character, b' '..=0x7f) => Self::Character,
            (Self::Character, 0xc2..=0xdf) => utf8(1, 0x80, 0xbf),
            (Self::Character, 0xe0) => utf8(2, 0xa0, 0xbf),
            (Self::Character, 0xed) => utf8(2, 0x80, 0x9f),
            (Self::Character, 0xe1..=0xef) => utf8(2, 0x80, 0xbf),
            (Self::Character, 0xf0) => utf8(3, 0x90, 0xbf),
            (Self::Character, 0xf1..=0xf3) => utf8(3, 0x80, 0xbf),
            (Self::Character, 0xf4) => utf8(3, 0x80, 0x8f),
            (Self::Escape, b'u') => Self::Hex { left: 4 },
            (Self::Escape, b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't') => Self::Character,
            (Self::Hex { left: 1 }, _) if byte.is_ascii_hexdigit() => Self::Character,
            (Self::Hex { left }, _) if byte.is_ascii_hexdigit() => Self::Hex { left: left - 1 },
            (Self::Utf8 { left, least, most }, _) if (least..=most).contains(&byte) => {
                if left == 1 {
                    Self::Character
                } else {
                    utf8(left - 1, 0x80, 0xbf)
                }
            }
            _ => return None,
        })
    }
}

impl InNumber {
    fn step(self, byte: u8) -> Option<Self> {
        Some(match (self, byte) {
            (Self::Minus, b'0') => Self::Zero,
            (Self::Minus | Self::Whole, b'0'..=b'9') => Self::Whole,
            (Self::Zero | Self::Whole, b'.') => Self::Point,
            (Self::Point | Self::Fraction, b'0'..=b'9') => Self::Fraction,
            (Self::Zero | Self::Whole | Self::Fraction, b'e' | b'E') => Self::E,
            (Self::E, b'+' | b'-') => Self::Sign,
            (Self::E | Self::Sign | Self::Exponent, b'0'..=b'9') => Self::Exponent,
            _ => return None,
        })
    }

    fn may_end(self) -> bool {
        matches!(self, Self::Zero | Self::Whole | Self::Fraction | Self::Exponent)
    }
}

/// One byte of those that the grammar treats like `byte`.
fn kind(byte: u8) -> u8 {
    match byte {
        _ if b"{}[]:,\"\\/ +-.0Eabeflnrstu".contains(&byte) => byte,
        b'\t' | b'\n' | b'\r' => b'\t',
        b'1'..=b'9' => b'1',
        b'A'..=b'F' | b'c' | b'd' => b'A',
        b'!'..=0x7f => b'!',
        0x80..=0x8f => 0x80,
        0x90..=0x9f => 0x90,
        0xa0..=0xbf => 0xa0,
        0xc2..=0xdf => 0xc2,
        0xe0 | 0xed | 0xf0 | 0xf4 => byte,
        0xe1..=0xef => 0xe1,
        0xf1..=0xf3 => 0xf1,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A reader is built from one byte of each kind, so a wrong kind would accept what `step` refuses.
    #[test]
    fn bytes_of_one_kind_are_treated_alike() {
        let mut seen = std::collections::HashSet::new();
        let mut found = vec![State { open: NONE_OPEN, at: At::Value }];
        while let Some(state) = found.pop() {
            if state.open < 8 && seen.insert(state) {
                assert!((0..=u8::MAX).all(|byte| state.step(byte) == state.step(kind(byte))));
                found.extend((0..=u8::MAX).filter_map(|byte| state.step(byte)));
            }
        }
        assert!(seen.len() > 200);
    }
}
