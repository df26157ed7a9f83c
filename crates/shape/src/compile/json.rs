//! The reader of a JSON skeleton.
//!
//! It checks all of JSON's grammar outside free parts. Inside them it follows only strings and brackets.

use blindnotary_zk::relation::reading::{Label, Reader, ReadingError};

use super::layout::Layout;
use super::machine::{Out, kinds};
use super::parts::{END, Expects, Part, Parts, Token, Way};
use crate::language::{Node, Shape};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// What a slot gets for a byte after a backslash, which itself became a filler. None of these can start a character, so
/// no text without escapes has the same slot.
fn escaped(byte: u8) -> u8 {
    if byte == b'\\' { 0xff } else { byte | 0x80 }
}

/// Makes a copy of a text what its slot has, if its field [is in a string](crate::language::Field::is_in_string).
pub fn mark_escapes(mut text: &mut [u8]) {
    while let Some(at) = text.iter().position(|&byte| byte == b'\\') {
        text[at] = 0;
        text = &mut text[at + 1..];
        text.iter_mut().take(1).for_each(|byte| *byte = escaped(*byte));
    }
}

/// Reads one JSON value, with white space around it.
pub struct Automaton {
    parts: Vec<Part>,
    first: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct State {
    part: u32,
    at: At,
    escape: Escape,
}

/// How much has come of an escape of the string that this JSON is in.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Escape {
    None,
    Backslash,
    /// `\u` and this many zeros.
    Zeros(u8),
    /// `\u00` and this digit.
    Ascii(u8),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Before,
    /// In a token's string, with its machine's state.
    Quoted(u16),
    /// In a number or a literal, with its machine's state unless it is free.
    Bare(u16),
    /// In a free part, this many brackets deep.
    Free(u8, InFree),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InFree {
    Outside,
    String,
    Escape,
}

type Step = Option<(State, Label)>;

fn before(part: usize) -> State {
    State { part: part as u32, at: At::Before, escape: Escape::None }
}

fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t' | b'\r' | b'\n')
}

/// Whether a number or a literal may have `byte`.
fn is_bare(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'-' | b'.')
}

impl Automaton {
    /// `node` is in the request with the index `request`.
    pub fn of(shape: &Shape, layout: &mut Layout, request: usize, node: &Node) -> Result<Self, ReadingError> {
        Parts::of(shape, layout, request, node).map(|(parts, first)| Self { parts, first })
    }

    /// The reader of a page that has nothing else, but for a byte order mark.
    pub fn reader(&self) -> Result<Reader, ReadingError> {
        let kinds = self.kinds();
        // An error holds how many bytes of the mark have come.
        let step = |state: &Result<State, usize>, byte: u8, picked: bool| match *state {
            Err(len) if !picked && BYTE_ORDER_MARK.get(len) == Some(&byte) => {
                Some((Err(len + 1), Label::None))
            }
            Err(1 | 2) => None,
            _ => {
                self.step(state.unwrap_or(self.start()), byte, picked).map(|(next, label)| (Ok(next), label))
            }
        };
        let finish =
            |state: &Result<State, usize>| state.is_ok_and(|it| self.is_whole(it)).then_some(Label::None);
        Reader::explore(|byte| kinds[usize::from(byte)], Err(0), step, finish)
    }

    pub fn start(&self) -> State {
        before(self.first)
    }

    pub fn is_whole(&self, state: State) -> bool {
        state == before(END)
    }

    /// For each byte, the lowest that it treats alike.
    pub fn kinds(&self) -> [u8; 256] {
        let machines = self.parts.iter().filter_map(|part| match &part.expects {
            Expects::Token(token) => Some([&token.quoted, &token.bare]),
            _ => None,
        });
        let names = |part: &Part, byte: u8| match &part.expects {
            Expects::Exactly(named, _) => *named == byte,
            Expects::Ways(ways) => ways
                .iter()
                .any(|way| matches!(way, Way::Byte(named, ..) | Way::Peek(named, _) if *named == byte)),
            _ => false,
        };
        kinds(machines.flatten(), |byte| match byte {
            _ if self.parts.iter().any(|part| names(part, byte)) => byte,
            _ if b"{}[]:,\"\\ /nrtu".contains(&byte)
                || byte.is_ascii_hexdigit()
                || BYTE_ORDER_MARK.contains(&byte) =>
            {
                byte
            }
            _ if is_space(byte) => b'\n',
            _ => is_bare(byte).into(),
        })
    }

    pub fn step(&self, state: State, byte: u8, picked: bool) -> Step {
        let part = &self.parts[state.part as usize];
        let to = |at: At, label: Label| Some((State { at, ..state }, label));
        match (&part.expects, state.at) {
            (_, At::Quoted(_) | At::Bare(_) | At::Free(..)) if picked => None,
            (Expects::Token(token), At::Quoted(at)) => {
                let (at, out) = token.quoted.step(at, byte)?;
                let (escape, out) = match (state.escape, byte) {
                    _ if !token.marks_escapes || out != Out::Copy => (Escape::None, out),
                    (Escape::Backslash, _) => (Escape::None, Out::Write(escaped(byte))),
                    (_, b'\\') => (Escape::Backslash, Out::FILLER),
                    _ => (Escape::None, out),
                };
                let next = State { at: At::Quoted(at), escape, ..state };
                token.quoted.accepts(at).map_or(Some((next, token.label(out))), |it| token.end(it))
            }
            (Expects::Token(token), At::Bare(at)) if is_bare(byte) => {
                token.bare.step(at, byte).and_then(|(at, out)| to(At::Bare(at), token.label(out)))
            }
            (Expects::Token(token), At::Bare(at)) => {
                let (next, end) = token.end(token.bare.accepts(at)?)?;
                let (next, label) = self.step(next, byte, false)?;
                assert_eq!(label, Label::None, "rows that are counted aren't bare");
                Some((next, end))
            }
            (Expects::Free { .. }, At::Bare(_)) if is_bare(byte) => to(state.at, Label::None),
            (Expects::Free { then, .. }, At::Bare(_)) => self.step(before(*then), byte, false),
            (&Expects::Exactly(expected, then), _) => {
                (byte == expected && !picked).then_some((before(then), Label::None))
            }
            _ if !part.is_quoted => self.read(state, byte, picked),
            _ => self.unescape(state, byte, picked),
        }
    }

    /// Takes a byte of the string that this JSON is in. Tokens' machines do that themselves.
    fn unescape(&self, state: State, byte: u8, picked: bool) -> Step {
        let wait = |escape: Escape| (!picked).then_some((State { escape, ..state }, Label::None));
        let byte = match (state.escape, byte) {
            (Escape::None, b'\\') => return wait(Escape::Backslash),
            (Escape::None, b'"') => {
                let Expects::Unquote(then) = self.parts[state.part as usize].expects else { return None };
                return (!picked).then_some((before(then), Label::None));
            }
            (Escape::None, b'\t' | b'\r' | b'\n') => return None,
            (Escape::None, _) | (Escape::Backslash, b'"' | b'\\' | b'/') => byte,
            (Escape::Backslash, b'n' | b'r' | b't') => b' ',
            // A free part's quotes and brackets count however they are spelled.
            (Escape::Backslash, b'u') => return wait(Escape::Zeros(0)),
            (Escape::Zeros(zeros @ ..2), b'0') => return wait(Escape::Zeros(zeros + 1)),
            (Escape::Zeros(2), b'2' | b'5' | b'7') => return wait(Escape::Ascii(byte - b'0')),
            (Escape::Zeros(_), _) if byte.is_ascii_hexdigit() => b'?',
            (Escape::Ascii(high), _) => {
                // A value must not start so, since its slot would get the page's byte.
                let meant = high << 4 | char::from(byte).to_digit(16)? as u8;
                if is_bare(meant) { b'?' } else { meant }
            }
            _ => return None,
        };
        self.read(State { escape: Escape::None, ..state }, byte, picked)
    }

    /// Takes a byte of JSON that is in no token or bare value yet.
    fn read(&self, state: State, byte: u8, picked: bool) -> Step {
        let to = |at: At| Some((State { at, ..state }, Label::None));
        match (&self.parts[state.part as usize].expects, state.at, byte) {
            (_, At::Before, _) if is_space(byte) => to(At::Before).filter(|_| !picked),
            (Expects::Ways(ways), ..) => ways.iter().find_map(|way| match *way {
                Way::Byte(expected, label, next) => {
                    (byte == expected && !picked).then_some((before(next), label))
                }
                Way::Enter(next) => self.read(before(next), byte, picked),
                Way::Peek(first, next) => self.read(before(next), byte, picked).filter(|_| byte == first),
                Way::Pick(next) => self.read(before(next), byte, false).filter(|_| picked),
            }),
            (Expects::Unquote(_) | Expects::Exactly(..), ..) => None,
            _ if picked => None,
            (Expects::Token(_), _, b'"') => to(At::Quoted(0)),
            (Expects::Token(_), ..) => self.step(State { at: At::Bare(0), ..state }, byte, false),
            (&Expects::Free { depth: most, then, .. }, At::Free(depth, at), _) => match (at, byte) {
                (InFree::String, b'"') if depth == 0 => Some((before(then), Label::None)),
                (InFree::Outside, b'}' | b']') if depth == 1 => Some((before(then), Label::None)),
                (InFree::Outside, b'}' | b']') => to(At::Free(depth - 1, at)),
                (InFree::Outside, b'{' | b'[') => to(At::Free(depth + 1, at)).filter(|_| depth < most),
                (InFree::Outside, b'"') | (InFree::Escape, _) => to(At::Free(depth, InFree::String)),
                (InFree::String, b'"') => to(At::Free(depth, InFree::Outside)),
                (InFree::String, b'\\') => to(At::Free(depth, InFree::Escape)),
                _ => to(state.at),
            },
            (Expects::Free { .. }, _, b'"') => to(At::Free(0, InFree::String)),
            (Expects::Free { is_key: true, .. }, ..) => None,
            (Expects::Free { depth: 1.., .. }, _, b'{' | b'[') => to(At::Free(1, InFree::Outside)),
            (Expects::Free { .. }, ..) => to(At::Bare(0)).filter(|_| is_bare(byte)),
        }
    }
}

impl Token {
    fn label(&self, out: Out) -> Label {
        self.field.map_or(Label::None, |field| out.label(field))
    }

    /// The step at the end of the pattern with this index.
    fn end(&self, pattern: usize) -> Step {
        self.ends.get(pattern).map(|&(label, next)| (before(next), label))
    }
}
