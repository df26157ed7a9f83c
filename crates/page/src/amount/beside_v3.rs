//! What proofs of format 3 establish about the text on an amount's line. [`super::beside`] has today's rules, and
//! this can't change, since a stored proof verifies only with the automaton that it was made for.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{LazyLock, Mutex, PoisonError},
};

use blindnotary_zk::relation::{Automaton, Shape};
use encoding_rs::Encoding;

use super::{Medium, medium::DIRECTION_MARKS};
use crate::Markup;

/// Which text beside an amount is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Side {
    Before,
    After {
        /// Whether one word that ends the line, such as "overdrawn", counts as a mark.
        lone_word: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Symbol {
    Space,
    Dash,
    OpeningBracket,
    /// A digit or a closing bracket. A sign before it is no sign of what follows it.
    Stop,
    Colon,
    Letter {
        is_capital: bool,
    },
    BeyondAscii,
    /// A direction mark, which nobody sees.
    Invisible,
    Other,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    /// Before the amount, with no sign waiting for it.
    Clear,
    /// Before the amount: right after a word or a number, or after that and a space.
    Label { has_space: bool },
    /// Before the amount: a label, a space and a dash, which is a separator if a space follows.
    LabelAndDash,
    /// Before the amount: a sign, and so many letters, which up to three may be a currency's.
    Signed(u8),
    /// After the amount, with nothing but a currency since.
    Start { has_space: bool },
    /// After the amount: a space and a dash, which is a separator if more text follows.
    Dash,
    /// After the amount: in its first word. Both counts stop at 4.
    Word { letters: u8, capitals: u8 },
    /// After the amount: in its first word, at a letter beyond ASCII. A currency such as `zł` ends with one.
    Accent,
    /// After the amount: past a word that is a mark if no other follows.
    PastWord,
    /// After the amount: in text that isn't its sign.
    Prose,
}

impl Side {
    /// The texts on this side that hold no sign.
    pub fn without_sign(self, encoding: &'static Encoding) -> Shape {
        // Each takes tens of milliseconds to make, and a prover reads its page several times.
        static MADE: LazyLock<Mutex<HashMap<(Side, &Encoding), Shape>>> = LazyLock::new(Mutex::default);
        let mut made = MADE.lock().unwrap_or_else(PoisonError::into_inner);
        made.entry((self, encoding)).or_insert_with(|| self.shape(encoding)).clone()
    }

    fn shape(self, encoding: &'static Encoding) -> Shape {
        let decoder = decoder(encoding);
        let step = |&(state, place): &(State, usize), byte: u8| {
            let (symbols, next) = decoder[place][usize::from(byte)];
            Some((
                symbols.into_iter().flatten().try_fold(state, |state, symbol| self.step(state, symbol))?,
                next,
            ))
        };
        let start = if self == Self::Before { State::Clear } else { State::Start { has_space: false } };
        let automaton = Automaton::explore((start, BETWEEN), step, |(state, _)| self.may_end(*state));
        Shape::Automaton(automaton.expect("its size doesn't depend on the page"))
    }

    /// `None` once a sign is certain.
    fn step(self, state: State, symbol: Symbol) -> Option<State> {
        use {State::*, Symbol::*};
        Some(match (state, symbol) {
            (_, Invisible) => state,
            (Start { .. }, Space) => Start { has_space: true },
            (Start { has_space }, Symbol::Dash) => has_space.then_some(State::Dash)?,
            (Start { .. }, Letter { is_capital }) => Word { letters: 1, capitals: is_capital.into() },
            (Word { letters, capitals }, Letter { is_capital }) => {
                Word { letters: 4.min(letters + 1), capitals: 4.min(capitals + u8::from(is_capital)) }
            }
            (Word { .. } | Accent, BeyondAscii) => Accent,
            (Accent, Letter { .. }) => Word { letters: 4, capitals: 0 },
            (Accent, _) => Prose,
            (Word { letters: 1, capitals: 1 } | Word { letters: 2, capitals: 2 }, _) => return None,
            (Word { letters: 3, capitals: 3 }, _) => self.step(Start { has_space: false }, symbol)?,
            (Word { .. }, _) if self.may_end(state) => Prose,
            (Word { .. }, _) => PastWord,
            (State::Dash | PastWord, Letter { .. } | Stop) | (Start { .. }, Stop) => Prose,
            (Start { .. } | State::Dash | PastWord | Prose, _) => state,

            (Label { has_space: true }, Symbol::Dash) => LabelAndDash,
            (_, Symbol::Dash | OpeningBracket) => Signed(0),
            (LabelAndDash, Space) => Clear,
            (LabelAndDash, _) => self.step(Signed(0), symbol)?,
            (Signed(letters @ 0..3), Letter { .. }) => Signed(letters + 1),
            (_, Letter { .. } | Stop) => Label { has_space: false },
            (_, Colon) => Clear,
            (Label { .. }, Space) => Label { has_space: true },
            _ => state,
        })
    }

    fn may_end(self, state: State) -> bool {
        match state {
            State::Signed(_) | State::LabelAndDash | State::Dash | State::PastWord => false,
            State::Word { letters: 3, capitals: 3 } => true,
            State::Word { letters: ..=2, capitals: 1.. } => false,
            State::Word { .. } => self == Self::After { lone_word: false },
            _ => true,
        }
    }
}

/// A decoder's place between two characters.
const BETWEEN: usize = 0;
/// A decoder's place in a character reference that is no sign and no space.
const IN_OTHER_REFERENCE: usize = 1;

/// For each place in a character's spelling and each byte: the symbols that it ends, and the next place.
fn decoder(encoding: &'static Encoding) -> Vec<[([Option<Symbol>; 2], usize); 256]> {
    let medium = Medium { markup: Markup::Html, encoding };
    let mut spellings = HashMap::from([
        (b"&ndash;".to_vec(), Symbol::Dash),
        (b"&mdash;".to_vec(), Symbol::Dash),
        (b"&lpar;".to_vec(), Symbol::OpeningBracket),
    ]);
    for (characters, symbol) in [
        (" ", Symbol::Space),
        ("-\u{2010}\u{2011}\u{2012}\u{2013}\u{2014}\u{2015}\u{fe63}\u{ff0d}", Symbol::Dash),
        ("(\u{ff08}", Symbol::OpeningBracket),
    ] {
        spellings.extend(characters.chars().flat_map(|it| medium.ways(it)).map(|way| (way, symbol)));
    }
    let marks = DIRECTION_MARKS.into_iter().flat_map(|mark| medium.ways(mark));
    spellings.extend(marks.map(|way| (way, Symbol::Invisible)));
    let starts: BTreeSet<&[u8]> =
        spellings.keys().flat_map(|way| (1..way.len()).map(|len| &way[..len])).collect();
    let places: Vec<&[u8]> = [&b""[..], b"&?"].into_iter().chain(starts).collect();
    let numbers: HashMap<&[u8], usize> = places.iter().copied().zip(0..).collect();
    let spelled = |bytes: &[u8]| match spellings.get(bytes) {
        Some(&symbol) => Some((Some(symbol), BETWEEN)),
        None => numbers.get(bytes).map(|&place| (None, place)),
    };
    let first = |byte: u8| {
        let symbol = match byte {
            b'0'..=b'9' | b')' => Symbol::Stop,
            b':' => Symbol::Colon,
            b'a'..=b'z' | b'A'..=b'Z' => Symbol::Letter { is_capital: byte.is_ascii_uppercase() },
            128.. => Symbol::BeyondAscii,
            _ => Symbol::Other,
        };
        spelled(&[byte]).unwrap_or((Some(symbol), BETWEEN))
    };
    let next = |start: &[u8], byte: u8| match spelled(&[start, &[byte]].concat()) {
        Some((symbol, place)) => ([symbol, None], place),
        None if start.starts_with(b"&") && byte.is_ascii_alphanumeric() => ([None; 2], IN_OTHER_REFERENCE),
        None => {
            let (symbol, place) = first(byte);
            ([(!start.is_empty()).then_some(Symbol::BeyondAscii), symbol], place)
        }
    };
    places.iter().map(|start| std::array::from_fn(|byte| next(start, byte as u8))).collect()
}
