//! The characters of a text as far as one side knows them, each with its place.

use std::ops::Range;

use super::Text;
use crate::tape::Tape;

/// The most bytes of a character reference.
const MAX_REFERENCE: usize = 34;

/// One character, or one byte that is hidden or is no part of a character.
#[derive(Clone)]
pub(crate) struct Character {
    pub known: Option<char>,
    pub place: Range<usize>,
}

impl Character {
    /// Whether it is known to be HTML's white space.
    pub fn is_blank(&self) -> bool {
        self.known.is_some_and(|it| it.is_ascii_whitespace())
    }
}

impl Text {
    /// The characters of a text in HTML. Nothing is disclosed, so a prover must show those that it relies on.
    pub fn characters(&self, tape: &Tape) -> Vec<Character> {
        let mut characters = Vec::new();
        let mut at = self.start;
        while at < self.end {
            let (known, len) = self.character(tape, at).map_or((None, 1), |(it, len)| (Some(it), len));
            characters.push(Character { known, place: at..at + len });
            at += len;
        }
        characters
    }

    fn character(&self, tape: &Tape, at: usize) -> Option<(char, usize)> {
        let starts = |most: usize| (1..=most.min(self.end - at)).map_while(|len| tape.known(at..at + len));
        let only = |text: &str, len| text.parse().ok().map(|character| (character, len));
        match (tape.known(at..at + 1)?[0], self.entities) {
            (b'&', Some(entities)) => {
                let reference = starts(MAX_REFERENCE).find(|bytes| bytes.ends_with(b";"));
                let decoded = |it| only(&entities.decode(&String::from_utf8_lossy(it)), it.len());
                reference.and_then(decoded).or(Some(('&', 1)))
            }
            (byte @ ..128, _) => Some((byte.into(), 1)),
            _ => starts(4).find_map(|bytes| {
                only(&self.encoding.decode_without_bom_handling_and_without_replacement(bytes)?, bytes.len())
            }),
        }
    }
}
