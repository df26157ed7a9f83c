//! The texts that XML allows, as shapes. A browser abandons a page at the first that breaks a rule.

use blindnotary_zk::relation::{Automaton, Shape};

/// What making a shape costs in a tape's effort.
pub(super) const EFFORT: usize = 1 << 20;

/// Where a text stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Text,
    AttributeValue,
    Comment,
    /// A CDATA section or an instruction, in which any character stands for itself.
    Raw,
}

/// What decides which texts are allowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Rules {
    pub part: Part,
    pub is_utf8: bool,
    /// Whether the page names a DTD, which may define any entity.
    pub has_dtd: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    /// Between characters, after so many `]` in text or `-` in a comment.
    Between(u8),
    /// In a character of UTF-8, with so many bytes to come, and the least and the greatest next one.
    Continued(u8, u8, u8),
    /// After the first byte of the characters that U+FFFE and U+FFFF would be among.
    NearEnd,
    /// After `&` and this start of a predefined entity's name.
    Name(&'static [u8]),
    /// In a name that the DTD may define.
    AnyName,
    /// In a reference by number, with its radix and, after a digit, [`like`] its value.
    Number(u32, Option<u32>),
}

const PREDEFINED: [&[u8]; 5] = [b"amp", b"apos", b"gt", b"lt", b"quot"];

/// The numbers at which characters begin and cease to be allowed, in turn.
const EDGES: [u32; 10] = [9, 11, 13, 14, 0x20, 0xd800, 0xe000, 0xfffe, 0x1_0000, 0x11_0000];

fn is_character(number: u32) -> bool {
    EDGES.partition_point(|&edge| edge <= number) % 2 == 1
}

/// The least number that further digits put on the same sides of all [`EDGES`] as `number`.
fn like(number: u32, radix: u32) -> u32 {
    let starts = EDGES.into_iter().flat_map(|edge| (0..8).map(move |digits| edge / radix.pow(digits)));
    number.min(starts.filter(|&start| start <= number).max().unwrap_or(0) + 1)
}

impl Rules {
    pub fn shape(self) -> Shape {
        let accepts = |state: &State| match state {
            State::Between(count) => *count == 0 || self.part != Part::Comment,
            _ => false,
        };
        let automaton = Automaton::explore(State::Between(0), |&state, byte| self.step(state, byte), accepts);
        Shape::Automaton(automaton.expect("it has few states"))
    }

    fn step(self, state: State, byte: u8) -> Option<State> {
        let done = State::Between(0);
        match (state, byte) {
            (State::Between(count), _) => self.start(count, byte),
            (State::NearEnd, 0xbf) => Some(State::Continued(1, 0x80, 0xbd)),
            (State::NearEnd, _) => self.step(State::Continued(2, 0x80, 0xbf), byte),
            (State::Continued(left, least, most), _) => (least..=most)
                .contains(&byte)
                .then_some(if left == 1 { done } else { State::Continued(left - 1, 0x80, 0xbf) }),
            (State::Name([]), b'#') => Some(State::Number(10, None)),
            (State::Name([]), _) if self.has_dtd => byte.is_ascii_alphabetic().then_some(State::AnyName),
            (State::Name(name), b';') => PREDEFINED.contains(&name).then_some(done),
            (State::Name(name), _) => {
                let mut starts = PREDEFINED.into_iter().filter_map(|it| it.get(..=name.len()));
                starts.find(|it| it.starts_with(name) && it[name.len()] == byte).map(State::Name)
            }
            (State::AnyName, b';') => Some(done),
            (State::AnyName, _) => byte.is_ascii_alphanumeric().then_some(state),
            (State::Number(10, None), b'x') => Some(State::Number(16, None)),
            (State::Number(_, number), b';') => is_character(number?).then_some(done),
            (State::Number(radix, number), _) => {
                let number = number.unwrap_or(0) * radix + char::from(byte).to_digit(radix)?;
                Some(State::Number(radix, Some(like(number, radix))))
            }
        }
    }

    /// After the first byte of a character, which follows `count` of `]` or `-`.
    fn start(self, count: u8, byte: u8) -> Option<State> {
        Some(match (self.part, byte) {
            (Part::Text | Part::AttributeValue, b'&') => State::Name(&[]),
            (Part::AttributeValue, b'<') => return None,
            (Part::Text, b']') => State::Between(2.min(count + 1)),
            (Part::Text, b'>') if count == 2 => return None,
            (Part::Comment, b'-') => (count == 0).then_some(State::Between(1))?,
            _ if byte.is_ascii() || !self.is_utf8 => {
                is_character(byte.into()).then_some(State::Between(0))?
            }
            (_, 0xc2..=0xdf) => State::Continued(1, 0x80, 0xbf),
            (_, 0xe0) => State::Continued(2, 0xa0, 0xbf),
            (_, 0xed) => State::Continued(2, 0x80, 0x9f),
            (_, 0xef) => State::NearEnd,
            (_, 0xe1..=0xee) => State::Continued(2, 0x80, 0xbf),
            (_, 0xf0) => State::Continued(3, 0x90, 0xbf),
            (_, 0xf1..=0xf3) => State::Continued(3, 0x80, 0xbf),
            (_, 0xf4) => State::Continued(3, 0x80, 0x8f),
            _ => return None,
        })
    }
}
