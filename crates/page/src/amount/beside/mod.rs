//! The text beside an amount, which may hold its sign or more of its digits: `-<b>$5.00</b>`, `<b>9</b>k`.
//!
//! This is for fields whose surroundings no template records. The text stays hidden, and is proved to pass an
//! automaton. Its rules are about the form of a mark, not about words, so they hold in any language, and they let
//! pass whatever has the form of an ordinary label.

mod classes;
mod references;
pub(crate) mod word;

use std::{
    collections::HashMap,
    sync::{LazyLock, Mutex, PoisonError},
};

use blindnotary_zk::relation::{Automaton, Shape};
use classes::{Alphabet, Class, Decoder, START};
pub(crate) use references::Classified;

use crate::{error::Result, tape::Tape};

/// Which text beside an amount is judged, and what is known of the amount and its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Beside {
    pub is_after: bool,
    /// Whether the text is all of a neighbouring cell, and not the rest of the amount's line.
    pub is_cell: bool,
    /// Whether the line ends at a picture on this side.
    pub has_picture: bool,
    /// Whether the amount's own text has its currency, so that a short word beside it is none.
    pub has_currency: bool,
    /// Whether one word that ends the line, such as "overdrawn", counts as a mark.
    pub minds_lone_word: bool,
}

/// The letters of a word so far. A letter beyond ASCII counts as a small one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Word {
    /// So many capitals, up to three. Three are a currency's code.
    Capitals(u8),
    /// A capital and a small letter of ASCII, such as `Dr` or `Rs`.
    Title,
    /// One small letter of ASCII.
    Letter,
    /// So many letters, up to three, of any other kind.
    Short(u8),
    Long,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    /// Nothing so far can be a mark. After the amount, nothing but a currency has come.
    Clear {
        has_space: bool,
    },
    InWord(Word),
    /// Before the amount: a label and a space.
    Label,
    /// A space and a dash, which is a separator if it has a space and words on both sides.
    Dash,
    /// A mark that counts unless a label parts it from the amount or goes on after it. Before the amount, so many
    /// letters have followed it, of which three may be a currency's.
    Marked(u8),
    /// After the amount: past a mark, in a word of so many capitals, which is a mark too if it has no more than two.
    Second(u8),
    /// So many digits, up to three, which may belong to the amount. Before it they count as one.
    Digits(u8),
    /// After the amount: a letter that touches it.
    Touching,
    /// After the amount: a point or a stroke, after which a dash stands for no cents, as in `6,-`.
    NoCents,
    /// In text that has nothing to do with the amount.
    Prose,
}

impl Word {
    fn then(word: Option<Self>, class: Class) -> Option<Self> {
        use {Class::*, Word::*};
        Some(match (word, class) {
            (None, Capital) => Capitals(1),
            (None, Small) => Letter,
            (None, Foreign) => Short(1),
            (Some(Capitals(count @ 1..3)), Capital) => Capitals(count + 1),
            (Some(Capitals(1)), Small) => Title,
            (Some(word), Capital | Small | Foreign) => match word {
                Capitals(1) | Letter | Short(1) => Short(2),
                Capitals(2) | Title | Short(2) => Short(3),
                _ => Long,
            },
            _ => return None,
        })
    }
}

impl Beside {
    /// Whether `text` holds no mark.
    pub fn passes(self, tape: &mut Tape, text: &Classified) -> Result<bool> {
        // A prover reads its page several times, and a list has many rows.
        static MADE: LazyLock<Mutex<HashMap<(Beside, Alphabet), Shape>>> = LazyLock::new(Mutex::default);
        let mut made = MADE.lock().unwrap_or_else(PoisonError::into_inner);
        let shape = made.entry((self, text.alphabet)).or_insert_with(|| self.shape(text.alphabet)).clone();
        drop(made);
        tape.has_shape(text.coded.clone(), shape)
    }

    /// Like [`Beside::passes`], but a text that fails can stay hidden too. A prover admits such a text by disclosing one
    /// byte of it, most often a space, and must otherwise prove that it passes.
    pub fn passes_unless_admitted(self, tape: &mut Tape, text: &Classified) -> Result<bool> {
        let is_known = text.coded.iter().all(|range| tape.known(range.clone()).is_some());
        if !is_known && text.spare.is_some_and(|at| tape.is_shown(at..at + 1)) {
            return Ok(false);
        }
        let passes = self.passes(tape, text)?;
        text.spare.filter(|_| !passes).map(|at| tape.byte(at)).transpose().map(|_| passes)
    }

    fn shape(self, alphabet: Alphabet) -> Shape {
        let decoder = Decoder::new(alphabet);
        let step = |&(beside, state, place): &(Self, State, u16), byte: u8| {
            let (class, next) = alphabet.has(byte).then(|| decoder.step(place, byte))?;
            let new = class.map_or(Some(state), |class| beside.step(state, class))?;
            // An amount has one currency, so a short word after that is no other.
            let ends_currency =
                self.is_after && matches!((state, new), (State::InWord(Word::Short(_)), State::Clear { .. }));
            let beside = Self { has_currency: beside.has_currency || ends_currency, ..beside };
            Some(if new == State::Prose { (self, new, START) } else { (beside, new, next) })
        };
        let start = if self.has_picture && !self.is_after {
            State::Marked(0)
        } else {
            State::Clear { has_space: false }
        };
        let automaton =
            Automaton::explore((self, start, START), step, |&(beside, state, _)| beside.may_end(state));
        Shape::Automaton(automaton.expect("its size doesn't depend on the page"))
    }

    /// `None` once a mark is certain.
    fn step(self, state: State, class: Class) -> Option<State> {
        match (state, class) {
            (State::Prose, _) | (_, Class::Invisible) => Some(state),
            _ if self.is_cell => Some(self.in_cell(state, class)),
            _ if self.is_after => self.after(state, class),
            _ => Some(self.before(state, class)),
        }
    }

    fn may_end(self, state: State) -> bool {
        // The line's end acts like a space.
        let is_number = matches!(state, State::Digits(_)) && !self.is_after && !self.has_currency;
        let is_before_picture = self.has_picture && self.is_after;
        match self.step(state, Class::Space) {
            None | Some(State::Marked(_)) => false,
            Some(State::Clear { .. }) if is_before_picture => false,
            _ => !is_number && state != State::Dash,
        }
    }

    /// Whether `word` has the form of `DR`, and can't be a currency.
    fn is_mark(self, word: Word) -> bool {
        match word {
            Word::Capitals(1) => self.is_after,
            Word::Capitals(2) => true,
            Word::Title => self.has_currency || (self.is_after && self.minds_lone_word),
            _ => false,
        }
    }

    fn before(self, state: State, class: Class) -> State {
        use {Class::*, State::*};
        let word = if let InWord(word) = state { Some(word) } else { None };
        match (state, class) {
            (Label, Hyphen) => Dash,
            (_, Hyphen | Opening | Symbol | Icon) => Marked(0),
            (Dash, Space) => Clear { has_space: false },
            (Dash, _) => self.before(Marked(0), class),
            (_, Digit) => Digits(1),
            (_, Colon) => Clear { has_space: false },
            (_, Closing) => InWord(Word::Long),
            (Marked(count @ 0..3), Capital | Small | Foreign) => Marked(count + 1),
            (Marked(_), Capital | Small | Foreign) | (Digits(_), Capital | Small) => InWord(Word::Long),
            (Marked(_), _) | (Digits(_), Point) => state,
            _ => match (Word::then(word, class), state, class) {
                (Some(word), ..) => InWord(word),
                (_, InWord(word), Space | Point) if self.is_mark(word) => Marked(0),
                (_, InWord(_) | Digits(_) | Label, Space) => Label,
                _ => Clear { has_space: false },
            },
        }
    }

    fn after(self, state: State, class: Class) -> Option<State> {
        use {Class::*, State::*};
        Some(match (state, class) {
            (Clear { .. }, Space) => Clear { has_space: true },
            (Clear { has_space }, Hyphen) => has_space.then_some(Dash)?,
            (Clear { has_space: false }, Small) => Touching,
            (Clear { has_space: false }, Point | Punctuation) => NoCents,
            (NoCents, Hyphen) => Clear { has_space: false },
            (NoCents, _) => self.after(Clear { has_space: false }, class)?,
            (Clear { .. }, Digit) => Digits(1),
            (Clear { .. }, Symbol | Icon) => Marked(0),
            (Clear { .. }, _) => Word::then(None, class).map_or(state, InWord),
            (Touching, _) => InWord(Word::then(Some(Word::Letter), class)?),
            (Digits(count @ 1..3), Digit) => Digits(count + 1),
            (Digits(3), _) if class != Digit => return None,
            (InWord(word), _) => match (Word::then(Some(word), class), word) {
                (Some(word), _) => InWord(word),
                (_, Word::Capitals(1 | 2)) if class == Currency => Clear { has_space: false },
                (_, Word::Capitals(1 | 2)) => return None,
                (_, Word::Capitals(_)) => self.after(Clear { has_space: false }, class)?,
                (_, Word::Short(_)) if !self.has_currency && class == Point => state,
                (_, Word::Short(_)) if !self.has_currency => self.after(Clear { has_space: false }, class)?,
                _ if self.minds_lone_word || self.is_mark(word) => Marked(0),
                _ => Prose,
            },
            (Marked(_) | Dash, Capital) => Second(1),
            (Second(1), Capital) => Second(2),
            (Digits(_), _) | (_, Capital | Small | Foreign | Digit) | (Second(1), Space) => Prose,
            (Second(_), _) => return None,
            _ => Marked(0),
        })
    }

    /// A cell is a mark if it has nothing else. One before the amount may be the short name of an account's kind,
    /// and a dash may stand for "none".
    fn in_cell(self, state: State, class: Class) -> State {
        use {Class::*, State::*};
        match (state, class) {
            (Clear { .. } | Marked(_), Space) | (Marked(_), Point) => state,
            (Clear { .. }, Opening | Closing | Symbol) => Marked(0),
            (Clear { .. }, Capital) if self.is_after => Marked(1),
            (Marked(1), Capital) => Marked(0),
            _ => Prose,
        }
    }
}
