//! What `{word}` and `{token}` stand for. It names what they may have, since spaces and signs have too many spellings to list.

use std::{
    collections::HashMap,
    sync::{LazyLock, Mutex, PoisonError},
};

use blindnotary_zk::relation::{Automaton, ByteSet, Shape};
use encoding_rs::{Encoding, UTF_8};

/// How the name of a letter with an accent goes on after that letter.
const ACCENTS: [&str; 9] =
    ["acute;", "grave;", "circ;", "uml;", "tilde;", "cedil;", "ring;", "slash;", "caron;"];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    Between,
    Ampersand,
    /// The first of [`ACCENTS`] that starts as the name does, and how much of it has come.
    Accent(usize, usize),
    /// In a numbered reference: its radix, its first digit that isn't zero, and how many digits it has from there.
    Number(u32, u32, u8),
}

/// Whether `character` may be in a token.
pub(super) fn is_in_token(character: char) -> bool {
    character.is_ascii_alphanumeric() || "-_%".contains(character)
}

/// The texts of what tokens have.
pub(super) fn token() -> Shape {
    Shape::within(ByteSet::of(&Vec::from_iter((0..128).filter(|&it| is_in_token(char::from(it))))))
}

/// Whether `character` may be in a word: a letter of an alphabet, a digit, or the point of a short form.
pub(super) fn may_have(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '.' | 'À'..'\u{2000}')
}

/// The texts of such characters, with letters beyond ASCII also as their usual references.
pub(super) fn shape(encoding: &'static Encoding) -> Shape {
    static MADE: LazyLock<Mutex<HashMap<&'static Encoding, Shape>>> = LazyLock::new(Mutex::default);
    let make = || {
        let step = |&state: &State, byte| step(state, byte, encoding);
        let automaton = Automaton::explore(State::Between, step, |&state| state == State::Between);
        Shape::Automaton(automaton.expect("its size doesn't depend on the page"))
    };
    MADE.lock().unwrap_or_else(PoisonError::into_inner).entry(encoding).or_insert_with(make).clone()
}

fn step(state: State, byte: u8, encoding: &'static Encoding) -> Option<State> {
    use State::*;
    match (state, byte) {
        (Between, b'&') => Some(Ampersand),
        (Between, 0x80..0xc0 | 0xc3..0xe2) if encoding == UTF_8 => Some(Between),
        (Between, _) => {
            encoding.decode_without_bom_handling(&[byte]).0.chars().all(may_have).then_some(Between)
        }
        (Ampersand, b'#') => Some(Number(10, 0, 0)),
        (Ampersand, _) => byte.is_ascii_alphabetic().then_some(Accent(0, 0)),
        (Accent(at, len), _) => {
            let start = [&ACCENTS[at].as_bytes()[..len], &[byte]].concat();
            let at = ACCENTS.iter().position(|it| it.as_bytes().starts_with(&start))?;
            Some(if byte == b';' { Between } else { Accent(at, len + 1) })
        }
        (Number(10, 0, 0), b'x' | b'X') => Some(Number(16, 0, 0)),
        (
            Number(10, 2.., 3)
            | Number(10, ..8, 4)
            | Number(16, 12.., 2)
            | Number(16, _, 3)
            | Number(16, 1, 4),
            b';',
        ) => Some(Between),
        (Number(radix, first, len), _) => {
            let digit = char::from(byte).to_digit(radix).filter(|_| len < 4)?;
            Some(if len == 0 {
                Number(radix, digit, (digit > 0).into())
            } else {
                Number(radix, first, len + 1)
            })
        }
    }
}
