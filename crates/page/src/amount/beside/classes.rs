//! Sorting a page's characters by their form, one byte at a time.
//!
//! The classes are ranges of code points and not Unicode's categories, which change from one release of a library to
//! the next. A stored proof verifies only with the very automaton that it was made for.

use std::{collections::HashMap, ops::Range};

use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};

use crate::{error::Result, tape::Tape};

/// What a text has besides plain ASCII. An automaton that needs to know less is far cheaper to make and to prove.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Alphabet {
    has_references: bool,
    beyond_ascii: Option<&'static Encoding>,
}

impl Alphabet {
    /// That of a text whose bytes outside references are `plain`, and where its first byte beyond ASCII lies. A prover
    /// discloses that byte, and the automaton refuses all such unless one was disclosed.
    pub fn of(
        tape: &mut Tape,
        plain: &[Range<usize>],
        has_references: bool,
        encoding: &'static Encoding,
    ) -> Result<(Self, Option<usize>)> {
        let is_beyond = |&at: &usize| tape.known(at..at + 1).is_some_and(|byte| !byte.is_ascii());
        let witness = plain.iter().cloned().flatten().find(is_beyond);
        witness.map(|at| tape.byte(at)).transpose()?;
        Ok((Self { has_references, beyond_ascii: witness.map(|_| encoding) }, witness))
    }

    pub fn has(self, byte: u8) -> bool {
        (self.has_references || byte != b'&') && (self.beyond_ascii.is_some() || byte.is_ascii())
    }
}

/// What a character is, as far as that can make it a sign.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Class {
    Space,
    /// Takes no room, as a direction mark does.
    Invisible,
    /// Any dash or minus.
    Hyphen,
    Opening,
    Closing,
    Colon,
    Digit,
    /// What may part a number's digits.
    Point,
    /// What parts or ends phrases.
    Punctuation,
    Currency,
    /// A shape, an arrow or an operator.
    Symbol,
    /// An emoji, a dingbat or a character of an icon font.
    Icon,
    Capital,
    Small,
    /// A letter beyond ASCII.
    Foreign,
}

/// How many bits a class's number has.
pub(super) const CODE_LEN: u8 = 4;

impl Class {
    /// Each class at its number. That of an ampersand has no 0, since one may stand alone.
    const NUMBERED: [Self; 1 << CODE_LEN] = {
        use Class::*;
        [
            Space,
            Invisible,
            Hyphen,
            Opening,
            Closing,
            Colon,
            Digit,
            Point,
            Currency,
            Symbol,
            Icon,
            Capital,
            Small,
            Foreign,
            Punctuation,
            Punctuation,
        ]
    };

    pub fn number(self) -> usize {
        Self::NUMBERED.iter().rposition(|&class| class == self).expect("each class has a number")
    }

    pub fn of(character: char) -> Self {
        match character {
            '\t'..='\r' | ' ' | '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{3000}' => Self::Space,
            '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' => {
                Self::Invisible
            }
            '\u{61c}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' => Self::Invisible,
            '-' | '\u{2010}'..='\u{2015}' | '\u{2212}' | '\u{2d7}' | '\u{fe63}' | '\u{ff0d}' => Self::Hyphen,
            '(' | '[' | '{' | '（' | '［' | '【' => Self::Opening,
            ')' | ']' | '}' | '）' | '］' | '】' => Self::Closing,
            ':' | '：' => Self::Colon,
            '0'..='9' => Self::Digit,
            '.' | ',' | '\'' | '\u{2019}' => Self::Point,
            '$' | '¢'..='¥' | '฿' | '\u{20a0}'..='\u{20cf}' | '＄' | '\u{ffe0}'..='\u{ffe6}' => {
                Self::Currency
            }
            'A'..='Z' => Self::Capital,
            'a'..='z' => Self::Small,
            '\0'..='\u{bf}'
            | '\u{2016}'..='\u{209f}'
            | '\u{2122}'
            | '\u{3001}'..='\u{303f}'
            | '\u{ff01}'..='\u{ff0f}' => Self::Punctuation,
            '\u{2190}'..='\u{22ff}' | '\u{25a0}'..='\u{25ff}' | '➖' => Self::Symbol,
            '\u{20d0}'..='\u{2bff}' | '\u{e000}'..='\u{f8ff}' | '\u{fffd}'.. => Self::Icon,
            _ => Self::Foreign,
        }
    }
}

/// The class of the character that a byte ends, and the next place.
type Step = (Option<Class>, u16);

/// A machine whose places are the starts of characters. Starts that go on alike share one.
pub(super) struct Decoder {
    places: Vec<Vec<Step>>,
    numbers: HashMap<Vec<Step>, u16>,
    encoding: &'static Encoding,
}

/// The place between two characters.
pub(super) const START: u16 = 0;

impl Decoder {
    pub fn new(alphabet: Alphabet) -> Self {
        let encoding = alphabet.beyond_ascii.unwrap_or(WINDOWS_1252);
        let mut decoder = Self { places: vec![Vec::new()], numbers: HashMap::new(), encoding };
        decoder.places[usize::from(START)] = decoder.in_character(&[]);
        decoder
    }

    pub fn step(&self, place: u16, byte: u8) -> Step {
        self.places[usize::from(place)][usize::from(byte)]
    }

    fn place(&mut self, steps: Vec<Step>) -> u16 {
        *self.numbers.entry(steps).or_insert_with_key(|steps| {
            self.places.push(steps.clone());
            self.places.len() as u16 - 1
        })
    }

    /// The steps after `start`, which begins a character. One of more bytes than most have counts as an icon or a symbol.
    fn in_character(&mut self, start: &[u8]) -> Vec<Step> {
        let step = |byte: u8| {
            let bytes = &mut [byte; 3][..=start.len()];
            bytes[..start.len()].copy_from_slice(start);
            let text = self.encoding.decode_without_bom_handling_and_without_replacement(bytes);
            let class = match (text.and_then(|text| text.chars().next()), &*bytes) {
                (Some('&'), _) => return self.in_code(0, CODE_LEN),
                (Some(character), _) => Class::of(character),
                // The later bytes of such a character.
                (_, [0x80..0xc0]) if self.encoding == UTF_8 => Class::Invisible,
                (_, [0xf0..=0xff]) if self.encoding == UTF_8 => Class::Icon,
                (_, [_] | [0xe0..0xf0, 0x80..0xc0])
                    if self.encoding == UTF_8 || (start.is_empty() && !self.encoding.is_single_byte()) =>
                {
                    let steps = self.in_character(bytes);
                    return (None, self.place(steps));
                }
                _ => Class::Symbol,
            };
            (Some(class), START)
        };
        (0..=u8::MAX).map(step).collect()
    }

    /// The step into the code of a reference, which has given the bits `so_far` of its class and has more `left`.
    fn in_code(&mut self, so_far: usize, left: u8) -> Step {
        if left == 0 {
            return (Some(Class::NUMBERED[so_far]), START);
        }
        let by_bit = [0, 1].map(|bit| self.in_code(2 * so_far + bit, left - 1));
        (None, self.place((0..=u8::MAX).map(|byte| by_bit[usize::from(byte == b'&')]).collect()))
    }
}
