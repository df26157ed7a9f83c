//! The reader of a JSON skeleton.
//!
//! It takes the page to be well formed, which the grammar's reader proves. So it passes over commas and
//! colons, and only counts the brackets of free parts.

use std::collections::HashMap;

use blindnotary_zk::relation::reading::{Label, MAX_STATES, Reader, ReadingError};

use super::Tally;
use super::grammar::is_space;
use super::machine::Machine;
use super::parts::{Expects, List, Object, Part, Scalar};
use crate::MAX_DEPTH;

/// The bytes that [`State::step`] names itself. Machines tell all others apart.
const PUNCTUATION: &[u8] = b"{}[]:,\"\\";

pub fn reader(parts: &[Part]) -> Result<Reader, ReadingError> {
    let machines: Vec<&Machine> = (parts.iter())
        .flat_map(|part| match &part.expects {
            Expects::Scalar(scalar) => [scalar.quoted.as_ref(), scalar.bare.as_ref()],
            Expects::Object(object) => [Some(&object.keys), None],
            Expects::Anything | Expects::List(_) => [None, None],
        })
        .flatten()
        .collect();
    if machines.iter().map(|machine| machine.states()).sum::<usize>() > MAX_STATES {
        return Err(ReadingError::TooMany { of: "states", limit: MAX_STATES });
    }
    let mut lowest = HashMap::new();
    let kinds: [u8; 256] = std::array::from_fn(|byte| {
        let byte = byte as u8;
        let column: Vec<_> = machines.iter().flat_map(|machine| machine.column(byte)).collect();
        *lowest.entry((PUNCTUATION.contains(&byte).then_some(byte), is_space(byte), column)).or_insert(byte)
    });
    Reader::explore(
        |byte| kinds[usize::from(byte)],
        State { part: 0, at: At::Before, seen: 0, rows: 0, owed: None },
        |state, byte, picked| state.step(parts, byte, picked),
        |state| (state.at == At::End).then_some(Label::None),
    )
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    part: usize,
    at: At,
    /// The held keys that the open objects have had. An object closes only once it has had each of them
    /// once, which is what keeps the fields of a list's rows aligned.
    seen: u64,
    /// How many rows the open list has had since its tally last got a value.
    rows: usize,
    /// The label that the next byte gets, to go on with a tally's value.
    owed: Option<Label>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Before,
    /// Between the members of an object, or the rows of a list.
    Between,
    /// In a key or a string, with its machine's state.
    Quoted(u16),
    /// In a number or a literal, with its machine's state.
    Bare(u16),
    Free {
        depth: u8,
        at: InFree,
    },
    /// After the page's value.
    End,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InFree {
    Outside,
    String,
    Escape,
}

type Step = Option<(State, Label)>;

impl State {
    fn step(self, parts: &[Part], byte: u8, picked: bool) -> Step {
        let Some(owed) = self.owed else { return self.read(parts, byte, picked) };
        // A row's next two bytes come before its first value, so they have no labels of their own.
        let (next, _) = Self { owed: None, ..self }.read(parts, byte, picked)?;
        let end = if let Label::Write(field, _) = owed { Some(Label::End(field)) } else { None };
        Some((Self { owed: end, ..next }, owed))
    }

    fn read(self, parts: &[Part], byte: u8, picked: bool) -> Step {
        match (&parts[self.part].expects, self.at, byte) {
            (Expects::List(list), At::Between, _) if picked || !is_space(byte) && !b",]".contains(&byte) => {
                self.start_row(parts, list, byte, picked)
            }
            _ if picked => None,
            (Expects::Anything, ..) => self.free(parts, byte),
            (_, At::Before | At::Between | At::End, _) if is_space(byte) => self.to(self.at),
            (_, At::Before, b':') | (_, At::Between, b',') => self.to(self.at),
            (Expects::Scalar(scalar), ..) => self.scalar(parts, scalar, byte),
            (Expects::Object(object), ..) => self.object(parts, object, byte),
            (Expects::List(_), At::Before, b'[') => self.to(At::Between),
            (Expects::List(list), At::Between, b']') => {
                // An empty list inside a row leaves the count of rows alone.
                let rows = if list.tally.is_some() { 0 } else { self.rows };
                Some((Self { rows, ..self }.leave(parts), Label::None))
            }
            (Expects::List(_), ..) => None,
        }
    }

    fn to(self, at: At) -> Step {
        Some((Self { at, ..self }, Label::None))
    }

    /// The state after this part's value.
    fn leave(self, parts: &[Part]) -> Self {
        match parts[self.part].parent {
            Some(part) => Self { part, at: At::Between, ..self },
            None => Self { at: At::End, ..self },
        }
    }

    fn start_row(self, parts: &[Part], list: &List, byte: u8, picked: bool) -> Step {
        if byte == b'}' || picked && byte != b'{' {
            return None;
        }
        let part = if picked { list.picked } else { list.unpicked }?;
        let (next, _) = Self { part, at: At::Before, ..self }.read(parts, byte, false)?;
        Some(match list.tally {
            None => (next, Label::None),
            Some(Tally::MinusOne(field)) => {
                (Self { owed: Some(Label::Write(field, b'1')), ..next }, Label::Write(field, b'-'))
            }
            Some(Tally::Every { field, rows, .. }) if self.rows + 1 == rows => {
                (Self { rows: 0, ..next }, Label::End(field))
            }
            Some(Tally::Every { .. }) => (Self { rows: self.rows + 1, ..next }, Label::None),
        })
    }

    fn object(self, parts: &[Part], object: &Object, byte: u8) -> Step {
        match (self.at, byte) {
            (At::Before, b'{') => self.to(At::Between),
            (At::Between, b'"') => self.to(At::Quoted(0)),
            (At::Between, b'}') if self.seen & object.held == object.held => {
                Some((Self { seen: self.seen ^ object.held, ..self }.leave(parts), Label::None))
            }
            (At::Quoted(state), b'"') if let Some(member) = object.keys.accepts(state) => {
                let (part, bit) = object.members[member];
                let next = Self { part, at: At::Before, seen: self.seen | bit, ..self };
                (self.seen & bit == 0).then_some((next, Label::None))
            }
            (At::Quoted(state), _) => self.to(At::Quoted(object.keys.step(state, byte)?.0)),
            _ => None,
        }
    }

    fn scalar(self, parts: &[Part], scalar: &Scalar, byte: u8) -> Step {
        let end = scalar.field.map_or(Label::None, Label::End);
        let (machine, state, at): (_, _, fn(u16) -> At) = match self.at {
            At::Before if byte == b'"' => return self.to(At::Quoted(0)),
            At::Before => (scalar.bare.as_ref()?, 0, At::Bare),
            At::Bare(state) => (scalar.bare.as_ref()?, state, At::Bare),
            At::Quoted(state) => (scalar.quoted.as_ref()?, state, At::Quoted),
            _ => return None,
        };
        // No machine accepts in the middle of an escape, so a quote here closes the string.
        match (self.at, machine.accepts(state)) {
            (At::Quoted(_), Some(_)) if byte == b'"' => Some((self.leave(parts), end)),
            (At::Bare(_), Some(_)) if is_space(byte) || b",}".contains(&byte) => {
                Some((self.leave(parts).read(parts, byte, false)?.0, end))
            }
            _ => {
                let (state, out) = machine.step(state, byte)?;
                Some((Self { at: at(state), ..self }, scalar.field.map_or(Label::None, |it| out.label(it))))
            }
        }
    }

    /// Passes over a free value, up to the comma or the bracket after it.
    fn free(self, parts: &[Part], byte: u8) -> Step {
        let (depth, at) =
            if let At::Free { depth, at } = self.at { (depth, at) } else { (0, InFree::Outside) };
        let (depth, at) = match (at, byte) {
            (InFree::Outside, b',' | b'}' | b']') if depth == 0 => {
                return self.leave(parts).read(parts, byte, false);
            }
            (InFree::Outside, b'{' | b'[') => (depth + 1, at),
            (InFree::Outside, b'}' | b']') => (depth - 1, at),
            (InFree::Outside, b'"') | (InFree::Escape, _) => (depth, InFree::String),
            (InFree::String, b'"') => (depth, InFree::Outside),
            (InFree::String, b'\\') => (depth, InFree::Escape),
            _ => (depth, at),
        };
        self.to(At::Free { depth, at }).filter(|_| parts[self.part].depth + usize::from(depth) <= MAX_DEPTH)
    }
}
