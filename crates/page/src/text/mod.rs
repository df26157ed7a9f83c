//! A stretch of a tape, read through the escapes of all that it is nested in.
//!
//! JSON may stand in a JSON string that stands in an attribute. Nothing is decoded into a second
//! buffer, since most of it is hidden. Each question is put to the tape in its own positions.

mod characters;
mod compare;
mod entities;

use std::ops::Range;

pub(crate) use characters::Character;
use encoding_rs::Encoding;
pub(crate) use entities::NAME;

use crate::{
    charset,
    error::{Kind, Result},
    tape::{QUOTING, Set, Tape},
};

/// HTML's white space.
pub(crate) const SPACE: Set = Set::of(b" \t\r\n\x0c");

/// Which of HTML's rules for character references apply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Entities {
    Text,
    Attribute,
}

/// Bytes of a tape, and how they spell characters.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Text {
    pub start: usize,
    pub end: usize,
    pub encoding: &'static Encoding,
    /// The outermost escapes, if this is in HTML.
    pub entities: Option<Entities>,
    /// How many JSON strings it is in.
    pub strings: u8,
}

/// One step through a text.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// The character, if it is one of those asked about.
    pub found: Option<u8>,
    /// Where the next starts. After a character that wasn't asked about, this may be the harmless
    /// tail of its escape.
    pub next: usize,
}

impl Text {
    /// Bytes that stand for themselves.
    pub fn plain(range: Range<usize>, encoding: &'static Encoding) -> Self {
        Self { start: range.start, end: range.end, encoding, entities: None, strings: 0 }
    }

    pub fn range(&self) -> Range<usize> {
        self.start..self.end
    }

    /// A part of this text.
    pub fn part(&self, range: Range<usize>) -> Self {
        Self { start: range.start, end: range.end, ..*self }
    }

    /// The value of the JSON string whose inside is `range` of this text.
    pub fn string(&self, range: Range<usize>) -> Self {
        Self { strings: self.strings + 1, ..self.part(range) }
    }

    /// The same bytes without their innermost escapes undone.
    pub fn outer(&self) -> Self {
        match self.strings {
            0 => Self { entities: None, ..*self },
            strings => Self { strings: strings - 1, ..*self },
        }
    }

    /// The bytes at which an escape starts. A string's quote is among them, though no string has
    /// one bare: the tape can then tell that a byte which is none of them stays in its string.
    pub fn escapes(&self) -> Set {
        let json = if self.strings > 0 { QUOTING } else { Set::default() };
        if self.entities.is_some() { json.with(entities::AMPERSAND) } else { json }
    }

    /// All of it, which must be disclosed.
    pub fn decode(&self, tape: &mut Tape) -> Result<String> {
        let mut text = charset::decode(self.encoding, tape.show(self.range())?)?;
        if let Some(entities) = self.entities {
            text = entities.decode(&normalize_lines(text));
        }
        for _ in 0..self.strings {
            text = serde_json::from_str(&format!("\"{text}\""))
                .map_err(|error| Kind::Selector.error(format!("the value isn't JSON: {error}")))?;
        }
        Ok(text)
    }

    /// Steps over the character at `at`. Unless it is in `set`, it may stay hidden.
    #[inline]
    pub fn step(&self, tape: &mut Tape, at: usize, set: Set) -> Result<Step> {
        if at >= self.end {
            Ok(Step { found: None, next: at + 1 })
        } else if self.strings == 0 && self.entities.is_none() {
            Ok(Step { found: tape.peek(at, set)?, next: at + 1 })
        } else {
            self.escaped_step(tape, at, set)
        }
    }

    fn escaped_step(&self, tape: &mut Tape, at: usize, set: Set) -> Result<Step> {
        let (opener, escapes) = if self.strings > 0 { (b'\\', QUOTING) } else { (b'&', entities::AMPERSAND) };
        let mut step = self.outer().step(tape, at, set.with(escapes))?;
        if step.found == Some(opener) {
            step = match opener {
                b'&' => entities::step(self, tape, at, set)?,
                _ => self.outer().after_backslash(tape, step.next)?,
            };
        }
        Ok(Step { found: step.found.filter(|&byte| set.contains(byte)), ..step })
    }

    /// Reads the rest of a JSON escape. That of a character beyond ASCII keeps its last digits hidden.
    fn after_backslash(&self, tape: &mut Tape, at: usize) -> Result<Step> {
        let malformed = || Kind::Selector.error(format!("the JSON has a malformed escape at byte {at}"));
        let Step { found, mut next } = self.step(tape, at, const { Set::of(b"\"\\/bfnrtu") })?;
        let found = match found.ok_or_else(malformed)? {
            b'b' => Some(8),
            b'f' => Some(12),
            b'n' => Some(b'\n'),
            b'r' => Some(b'\r'),
            b't' => Some(b'\t'),
            b'u' => {
                let mut code = Some(0);
                for digits in [&b"0"[..], b"0", b"01234567", b"0123456789abcdefABCDEF"] {
                    let asked = if code.is_some() { Set::of(digits) } else { Set::default() };
                    let step = self.step(tape, next, asked.with(QUOTING))?;
                    let digit = step.found.map(|digit| char::from(digit).to_digit(16).ok_or_else(malformed));
                    code = code.zip(digit.transpose()?).map(|(code, digit)| code * 16 + digit as u8);
                    next = step.next;
                }
                code
            }
            itself => Some(itself),
        };
        if next <= self.end { Ok(Step { found, next }) } else { Err(malformed()) }
    }

    /// The first position from `at` on whose character is in `set`, or the end.
    #[inline]
    pub fn until(&self, tape: &mut Tape, mut at: usize, set: Set) -> Result<usize> {
        let escapes = self.escapes();
        loop {
            at = tape.within(at..self.end, set.with(escapes))?;
            if at == self.end || escapes == Set::default() {
                return Ok(at);
            }
            match self.step(tape, at, set)? {
                Step { found: Some(_), .. } => return Ok(at),
                Step { next, .. } => at = next,
            }
        }
    }

    /// The first position from `at` on whose character isn't in `set`.
    pub fn past(&self, tape: &mut Tape, mut at: usize, set: Set) -> Result<usize> {
        while let Step { found: Some(_), next } = self.step(tape, at, set)? {
            at = next;
        }
        Ok(at)
    }
}

/// `text` with its line breaks as HTML's parser sees them.
pub(crate) fn normalize_lines(text: String) -> String {
    if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n") } else { text }
}
