//! JSON's grammar as a shape, for stretches of which even the punctuation stays hidden.

use std::{ops::Range, sync::OnceLock};

use blindnotary_zk::relation::{Automaton, JSON_REST_DEPTH, Shape};

use super::{DELIMITER, SPACE};
use crate::{error::Result, tape::Tape};

/// How many containers may be open at once, in an ordinary stretch and in a deep one. Each further one doubles an
/// automaton, so a stretch counts as deep only if it discloses one opening bracket.
const DEPTHS: [usize; 2] = [4, 1 + JSON_REST_DEPTH];

/// Where a stretch starts. It ends with a closing bracket.
#[derive(Clone, Copy)]
pub(super) enum Start {
    AfterValue,
    AtContainer,
}

/// Whether `inside` has no disclosed byte, apart from the bracket that marks a stretch as deep.
pub(super) fn is_unwalked(tape: &Tape, inside: Range<usize>) -> bool {
    let mut shown = inside.filter(|&at| tape.is_shown(at..at + 1));
    shown.next().is_none_or(|at| is_opener(tape, at)) && shown.next().is_none()
}

pub(super) fn is_opener(tape: &Tape, at: usize) -> bool {
    b"{[".contains(&tape.bytes()[at])
}

/// Whether `stretch` keeps to the grammar, and isn't too deep to be proved so. What lies between its first byte and its
/// last is unwalked. That its brackets are as many as they should be is for the caller to prove.
pub(super) fn fits(tape: &mut Tape, stretch: Range<usize>, start: Start) -> Result<bool> {
    let mut is_deep = !tape.is_hidden(stretch.start + 1..stretch.end - 1);
    if let Some(text) = tape.known(stretch.clone())
        && !is_deep
        && !start.shape(false).admits(text)
        && start.shape(true).admits(text)
    {
        let mut parses = Some(start.parses());
        let too_deep = text.iter().position(|&byte| {
            parses = parses.take().and_then(|parses| step(&parses, byte, DEPTHS[0]));
            parses.is_none()
        });
        is_deep = tape.byte(stretch.start + too_deep.unwrap_or(0))?.is_some();
    }
    tape.has_shape(vec![stretch], start.shape(is_deep).clone())
}

/// One way to read the text so far.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Parse {
    /// What closes each open container, the outermost first.
    closers: Vec<u8>,
    place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Place {
    /// After an opening bracket.
    First,
    /// Before a key.
    Key,
    /// Before a colon.
    Colon,
    /// Before a value.
    Value,
    String {
        is_key: bool,
        is_escaped: bool,
    },
    /// In a number or a literal.
    Bare,
    /// After a value.
    After,
}

impl Start {
    fn parses(self) -> Vec<Parse> {
        match self {
            Self::AfterValue => Parse::in_either_container(),
            Self::AtContainer => vec![Parse { closers: Vec::new(), place: Place::Value }],
        }
    }

    fn shape(self, is_deep: bool) -> &'static Shape {
        static SHAPES: [[OnceLock<Shape>; 2]; 2] = [const { [const { OnceLock::new() }; 2] }; 2];
        let kind = |byte| match byte {
            _ if SPACE.contains(byte) => b' ',
            _ if DELIMITER.contains(byte) || byte == b'\\' => byte,
            _ => b'0',
        };
        let step = |parses: &Vec<Parse>, byte| step(parses, byte, DEPTHS[usize::from(is_deep)]);
        let accepts = |parses: &Vec<Parse>| parses.iter().any(|parse| parse.place == Place::After);
        SHAPES[self as usize][usize::from(is_deep)].get_or_init(|| {
            Shape::Automaton(
                Automaton::explore_kinds(kind, self.parses(), step, accepts)
                    .expect("it has few enough states"),
            )
        })
    }
}

fn step(parses: &[Parse], byte: u8, depth: usize) -> Option<Vec<Parse>> {
    let mut next = Vec::from_iter(parses.iter().flat_map(|parse| parse.step(byte)));
    next.retain(|parse| parse.closers.len() <= depth);
    next.sort();
    next.dedup();
    (!next.is_empty()).then_some(next)
}

impl Parse {
    /// After a value in a container that opened before the stretch. Its closing bracket rules one of these out.
    fn in_either_container() -> Vec<Self> {
        [b'}', b']'].map(|closer| Self { closers: vec![closer], place: Place::After }).into()
    }

    fn step(&self, byte: u8) -> Vec<Self> {
        let closer = self.closers.last().copied();
        let item = if closer == Some(b'}') { Place::Key } else { Place::Value };
        let place = match (self.place, byte) {
            (Place::String { is_key, is_escaped: false }, b'"') => {
                if is_key {
                    Place::Colon
                } else {
                    Place::After
                }
            }
            (Place::String { is_key, is_escaped }, _) => {
                Place::String { is_key, is_escaped: !is_escaped && byte == b'\\' }
            }
            (Place::Bare | Place::Value, _) if !DELIMITER.contains(byte) => Place::Bare,
            (Place::Bare, _) if SPACE.contains(byte) => Place::After,
            (place, _) if SPACE.contains(byte) => place,
            (Place::First | Place::Bare | Place::After, _) if closer == Some(byte) => return self.close(),
            (Place::First, _) => return Self { place: item, ..self.clone() }.step(byte),
            (Place::Bare | Place::After, b',') => item,
            (Place::Colon, b':') => Place::Value,
            (Place::Key | Place::Value, b'"') => {
                Place::String { is_key: self.place == Place::Key, is_escaped: false }
            }
            (Place::Value, b'{' | b'[') => {
                let closers = [&self.closers[..], if byte == b'{' { b"}" } else { b"]" }].concat();
                return vec![Self { closers, place: Place::First }];
            }
            _ => return Vec::new(),
        };
        vec![Self { place, ..self.clone() }]
    }

    /// After the innermost container's last bracket.
    fn close(&self) -> Vec<Self> {
        match &self.closers[..self.closers.len() - 1] {
            [] => Self::in_either_container(),
            outer => vec![Self { closers: outer.to_vec(), place: Place::After }],
        }
    }
}
