//! Comparing a text, decoded, with a selector's constant. It is disclosed where it matches.

use encoding_rs::UTF_8;

use super::{Step, Text, entities};
use crate::{
    Edition, charset,
    error::Result,
    tape::{Set, Tape},
};

impl Text {
    /// Whether all of it is `wanted`. `any_case` is about ASCII's letters. What matches before an escape is disclosed.
    pub fn equals(&self, tape: &mut Tape, wanted: &str, any_case: bool) -> Result<bool> {
        Ok(self.may_equal(tape, wanted)?
            && self.strip(tape, self.start, wanted, any_case)? == Some((self.end, "")))
    }

    /// Whether a selector's test finds `wanted` at the start of it, or with `is_all` as all of it. From the fourth
    /// edition on, a text that differs discloses nothing between its escapes.
    pub fn passes(
        &self,
        tape: &mut Tape,
        (wanted, any_case): (&str, bool),
        is_all: bool,
        edition: Edition,
    ) -> Result<bool> {
        if is_all && !self.may_equal(tape, wanted)? {
            return Ok(false);
        }
        let (mut ranges, mut joined) = (Vec::new(), Vec::new());
        let end = self.follow(tape, self.start, (wanted, any_case), |tape, at, part| {
            if edition < Edition::V4 {
                return tape.spells(at, part, any_case);
            }
            ranges.push(at..at + part.len());
            joined.extend_from_slice(part);
            Ok(true)
        })?;
        match (end, &ranges[..]) {
            (Some((end, "")), _) if is_all && end != self.end => Ok(false),
            (Some((_, "")), []) => Ok(true),
            (Some((_, "")), [only]) => tape.spells(only.start, &joined, any_case),
            (Some((_, "")), _) => tape.spell(ranges, &joined, any_case),
            _ => Ok(false),
        }
    }

    /// False if its length rules out `wanted`. No escape is as short as the ASCII character that it stands for.
    fn may_equal(&self, tape: &mut Tape, wanted: &str) -> Result<bool> {
        let len = self.range().len();
        if !wanted.is_ascii() || len == wanted.len() {
            return Ok(true);
        }
        Ok(len > wanted.len() && self.has_escape(tape, self.start..self.start + wanted.len())?)
    }

    /// Whether an escape starts in `range`.
    pub fn has_escape(&self, tape: &mut Tape, range: std::ops::Range<usize>) -> Result<bool> {
        let escapes = self.escapes();
        Ok(escapes != Set::default() && tape.within(range.clone(), escapes)? < range.end)
    }

    /// The character that the reference at `at` stands for, and where the next starts. It is disclosed.
    pub fn reference(&self, tape: &mut Tape, at: usize) -> Result<(char, usize)> {
        entities::read(self, tape, at)
    }

    /// Follows `wanted` from `at` until it or this text ends, and gives the position and what is
    /// left of `wanted`. `None` if they differ before that.
    pub fn strip<'w>(
        &self,
        tape: &mut Tape,
        at: usize,
        wanted: &'w str,
        any_case: bool,
    ) -> Result<Option<(usize, &'w str)>> {
        self.follow(tape, at, (wanted, any_case), |tape, at, part| tape.spells(at, part, any_case))
    }

    /// Like [`Text::strip`], but `stands` says whether a part of `wanted` stands at a position between escapes.
    fn follow<'w>(
        &self,
        tape: &mut Tape,
        mut at: usize,
        (mut wanted, any_case): (&'w str, bool),
        mut stands: impl FnMut(&mut Tape, usize, &[u8]) -> Result<bool>,
    ) -> Result<Option<(usize, &'w str)>> {
        while let Some(character) = wanted.chars().next().filter(|_| at < self.end) {
            // As much as can be is compared at once, since what matches is disclosed.
            let same_bytes = |&(_, c): &(usize, char)| c.is_ascii() || self.encoding == UTF_8;
            let last = wanted.char_indices().take_while(same_bytes).last();
            let len = last.map_or(0, |(offset, c)| offset + c.len_utf8()).min(self.end - at);
            let escapes = self.escapes();
            let len = if escapes == Set::default() { len } else { tape.within(at..at + len, escapes)? - at };
            let (next, rest) = if len > 0 {
                let Some((head, rest)) = wanted.split_at_checked(len) else { return Ok(None) };
                (stands(tape, at, head.as_bytes())?.then_some(at + len), rest)
            } else {
                (self.take(tape, at, character, any_case)?, &wanted[character.len_utf8()..])
            };
            let Some(next) = next else { return Ok(None) };
            at = next;
            wanted = rest;
        }
        Ok(Some((at, wanted)))
    }

    /// The position after the character at `at`, if that is `wanted`.
    fn take(&self, tape: &mut Tape, at: usize, wanted: char, any_case: bool) -> Result<Option<usize>> {
        if wanted.is_ascii() {
            let Step { found, next } = self.step(tape, at, Set::letter(wanted as u8, any_case))?;
            return Ok(found.map(|_| next));
        }
        let outer = self.outer();
        if self.strings > 0 && outer.step(tape, at, self.escapes())?.found == Some(b'\\') {
            let mut at = at;
            for unit in wanted.encode_utf16(&mut [0; 2]) {
                let Some((next, "")) = outer.strip(tape, at, "\\u", false)? else { return Ok(None) };
                let digits = format!("{unit:04x}");
                let Some((next, "")) = outer.strip(tape, next, &digits, true)? else { return Ok(None) };
                at = next;
            }
            Ok(Some(at))
        } else if self.strings > 0 {
            outer.take(tape, at, wanted, any_case)
        } else if self.entities.is_some() && tape.is(at, b'&')? {
            let (character, next) = entities::read(self, tape, at)?;
            Ok((character == wanted).then_some(next))
        } else {
            self.take_encoded(tape, at, wanted)
        }
    }

    fn take_encoded(&self, tape: &mut Tape, at: usize, wanted: char) -> Result<Option<usize>> {
        let mut buffer = [0; 4];
        let utf8: &str = wanted.encode_utf8(&mut buffer);
        let mut stands = |bytes: &[u8]| Ok(at + bytes.len() <= self.end && tape.spells(at, bytes, false)?);
        if self.encoding.is_single_byte() && stands(utf8.as_bytes())? {
            charset::check_one_reading(self.encoding, utf8.as_bytes())?;
        }
        let (bytes, _, unmappable) = self.encoding.encode(utf8);
        Ok((!unmappable && stands(&bytes)?).then_some(at + bytes.len()))
    }
}
