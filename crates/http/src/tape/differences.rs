//! Comparisons that disclose a text where it matches, and elsewhere not even where it differs.
//!
//! The prover discloses each match. So a verifier that sees none requires that there is none.

use std::{collections::HashSet, ops::Range};

use blindnotary_zk::relation::{Automaton, Shape};

use super::{SHOWN, Set, Tape};
use crate::error::{Kind, Result};

/// What making a shape costs for each byte of its constant, in bytes searched.
const EFFORT_OF_SHAPE: usize = 1 << 14;

/// How a hidden text is proved to differ from a selector's constant.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Difference {
    /// It isn't this text.
    Other { text: Vec<u8>, any_case: bool },
    /// This text is nowhere in it.
    Lacking { text: Vec<u8>, any_case: bool },
    /// Before any `&`, it departs from these words, which single spaces part.
    OtherWords(Vec<u8>),
    /// It is a JSON number with another value than this plain decimal. Making its shape takes this effort.
    OtherNumber(Vec<u8>, usize),
    /// Once JSON's escapes are undone, it isn't this text in UTF-8, in which [`END_OF_STRING`] stands for a bare quote.
    OtherJson(String),
}

/// What stands for a string's closing quote in the constant of [`Tape::spell_json`].
pub const END_OF_STRING: char = '\u{ffff}';

/// Every way to write `character` in JSON, with hexadecimal digits in lower case. None starts with another.
fn ways_in_json(character: char) -> Vec<Vec<u8>> {
    if character == END_OF_STRING {
        return vec![b"\"".to_vec()];
    }
    let numbered =
        String::from_iter(character.encode_utf16(&mut [0; 2]).iter().map(|it| format!("\\u{it:04x}")));
    let short = "\"\\/\u{8}\u{c}\n\r\t".find(character).map(|at| vec![b'\\', b"\"\\/bfnrt"[at]]);
    let bare = (!"\"\\".contains(character)).then(|| character.to_string().into_bytes());
    [Some(numbered.into_bytes()), short, bare].into_iter().flatten().collect()
}

/// The shape of a difference, and the places at which it has been claimed.
pub(super) type Claimed = (Shape, HashSet<Vec<Range<usize>>>);

/// Makes a difference's shape. The caller gives it, so that a program which only walks HTTP links no reader of amounts.
type Maker<'a> = &'a dyn Fn(&Difference) -> Result<Shape>;

/// How far a text has followed some words.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Progress {
    /// Through this many of their bytes.
    Through(usize),
    /// Through all of them, and white space.
    After,
    Departed,
    /// Up to what may be a character reference.
    Unknown,
}

impl Progress {
    fn step(self, words: &[u8], byte: u8) -> Self {
        let is_space = byte.is_ascii_whitespace();
        match self {
            Self::Departed | Self::Unknown => self,
            _ if byte == b'&' => Self::Unknown,
            Self::After if is_space => self,
            Self::Through(len) if is_space && len == words.len() => Self::After,
            Self::Through(len) if is_space && (len == 0 || words[len - 1] == b' ') => self,
            Self::Through(len) if words.get(len) == Some(if is_space { &b' ' } else { &byte }) => {
                Self::Through(len + 1)
            }
            _ => Self::Departed,
        }
    }

    /// Whether a text that ends here isn't `words`.
    fn differs(self, words: &[u8]) -> bool {
        self == Self::Departed || matches!(self, Self::Through(len) if len < words.len())
    }
}

impl Difference {
    fn constant(&self) -> &[u8] {
        match self {
            Self::Other { text, .. }
            | Self::Lacking { text, .. }
            | Self::OtherWords(text)
            | Self::OtherNumber(text, _) => text,
            Self::OtherJson(text) => text.as_bytes(),
        }
    }

    fn shape(&self) -> Result<Shape> {
        let automaton = match self {
            Self::Other { text, any_case } => {
                let step = |matched: &Option<usize>, byte| {
                    let goes_on =
                        |&len: &usize| text.get(len).is_some_and(|&next| is_same(byte, next, *any_case));
                    Some(matched.filter(goes_on).map(|len| len + 1))
                };
                Automaton::explore(Some(0), step, |&matched| matched != Some(text.len()))
            }
            Self::Lacking { text, any_case } => return lacking(text, *any_case),
            Self::OtherWords(words) => {
                let step = |progress: &Progress, byte| Some(progress.step(words, byte));
                Automaton::explore(Progress::Through(0), step, |progress| progress.differs(words))
            }
            // A state is how many characters have matched, and the start of the next one's way.
            Self::OtherJson(text) => {
                let ways = Vec::from_iter(text.chars().map(ways_in_json));
                let step = |&(count, read): &(usize, &[u8]), byte: u8| {
                    let is_digit = read.starts_with(b"\\u") && byte.is_ascii_hexdigit();
                    let byte = if is_digit { byte.to_ascii_lowercase() } else { byte };
                    let goes_on =
                        |way: &&Vec<u8>| way.starts_with(read) && way.get(read.len()) == Some(&byte);
                    let way = ways.get(count)?.iter().find(goes_on)?;
                    Some(if way.len() == read.len() + 1 {
                        (count + 1, &[][..])
                    } else {
                        (count, &way[..=read.len()])
                    })
                };
                Automaton::explore(
                    Some((0, &[][..])),
                    |state, byte| Some(state.as_ref().and_then(|state| step(state, byte))),
                    |state| state.is_none_or(|(count, _)| count < ways.len()),
                )
            }
            Self::OtherNumber(..) => unreachable!("the caller of differs_from_number makes this shape"),
        };
        automaton.map(Shape::Automaton).map_err(|error| Kind::TooLarge.error(error))
    }
}

/// The shape of [`Difference::Lacking`].
fn lacking(text: &[u8], any_case: bool) -> Result<Shape> {
    // A state is the length of each start of the text that has just been read.
    let step = |lengths: &Vec<usize>, byte| {
        let going_on = lengths.iter().chain([&0]).filter(|&&len| is_same(byte, text[len], any_case));
        let lengths: Vec<_> = going_on.map(|len| len + 1).collect();
        (!lengths.contains(&text.len())).then_some(lengths)
    };
    let automaton = Automaton::explore(Vec::new(), step, |_| true);
    automaton.map(Shape::Automaton).map_err(|error| Kind::TooLarge.error(error))
}

impl Tape<'_> {
    /// Whether `text` stands at `at`, inside the tape. `any_case` is about ASCII's letters.
    pub fn spells(&mut self, at: usize, text: &[u8], any_case: bool) -> Result<bool> {
        let range = at..at + text.len();
        if let [only] = *text
            && only.is_ascii()
        {
            return Ok(self.peek(at, Set::letter(only, any_case))?.is_some());
        }
        self.spell(vec![range], text, any_case)
    }

    /// Whether `ranges`, joined, are `text`, which is as long. If not, none of them is disclosed.
    pub fn spell(&mut self, ranges: Vec<Range<usize>>, text: &[u8], any_case: bool) -> Result<bool> {
        let differs = |(at, &byte)| self.known_byte(at).is_some_and(|own| !is_same(own, byte, any_case));
        if ranges.iter().cloned().flatten().zip(text).any(differs) {
            return Ok(false);
        }
        if ranges.iter().all(|range| self.known(range.clone()).is_some()) {
            return ranges.into_iter().try_for_each(|range| self.show(range).map(drop)).map(|()| true);
        }
        self.claim(ranges, Difference::Other { text: text.to_vec(), any_case }).map(|()| false)
    }

    /// Whether `ranges`, joined, are `text` once JSON's escapes are undone. If not, none of them is disclosed.
    pub fn spell_json(&mut self, ranges: Vec<Range<usize>>, text: &str) -> Result<bool> {
        let difference = Difference::OtherJson(text.to_owned());
        if ranges.iter().any(|range| self.known(range.clone()).is_none()) {
            return self.claim(ranges, difference).map(|()| false);
        }
        let bytes = self.gather(&ranges);
        self.spend(bytes.len())?;
        if self.claimed(&difference, &Difference::shape)?.0.admits(&bytes) {
            return Ok(false);
        }
        ranges.into_iter().try_for_each(|range| self.show(range).map(drop)).map(|()| true)
    }

    /// True if `range` is a number with another value than `plain`, and then it stays hidden. On false,
    /// the caller discloses and compares it.
    ///
    /// `other_than` makes the shape of all other numbers, which costs `effort`.
    pub fn differs_from_number(
        &mut self,
        range: Range<usize>,
        plain: &str,
        (other_than, effort): (fn(&str) -> Result<Shape>, usize),
    ) -> Result<bool> {
        let difference = Difference::OtherNumber(plain.into(), effort);
        let make = &|_: &Difference| other_than(plain);
        match self.known(range.clone()) {
            Some(_) if self.is_shown(range.clone()) => Ok(false),
            Some(text) => Ok(self.claimed(&difference, make)?.0.admits(text)),
            None => self.claim_by(vec![range], difference, make).map(|()| true),
        }
    }

    /// Whether the bytes of `ranges`, joined, have `shape`. A side that doesn't know them requires it.
    pub fn has_shape(&mut self, ranges: Vec<Range<usize>>, shape: Shape) -> Result<bool> {
        if ranges.iter().all(|range| self.known(range.clone()).is_some()) {
            return Ok(shape.admits(&self.gather(&ranges)));
        }
        self.require(ranges, shape).map(|()| true)
    }

    /// Notes that a selector compares `range` with a constant.
    pub fn note_tested(&mut self, range: Range<usize>) {
        self.note_fitted(range.clone());
        self.note_probed(range);
    }

    /// Notes that a pattern fits `range`. It discloses each byte that it compares with a constant, so it probes none.
    pub fn note_fitted(&mut self, range: Range<usize>) {
        if !self.is_open() {
            self.tested.insert((range.start, range.end));
        }
    }

    /// Notes that the hidden bytes of `range` decide the outcome of a test.
    pub fn note_probed(&mut self, range: Range<usize>) {
        if !self.is_open() {
            self.probed.insert((range.start, range.end));
        }
    }

    /// The values whose hidden bytes decide a selector's test or a bound.
    pub fn probed(&self) -> Vec<Range<usize>> {
        self.probed.iter().map(|&(start, end)| start..end).collect()
    }

    /// The values that selectors compared with constants, whether or not they are disclosed.
    pub fn tested(&self) -> Vec<Range<usize>> {
        self.tested.iter().map(|&(start, end)| start..end).collect()
    }

    /// Whether `text`, which isn't empty, stands anywhere in `range`.
    pub fn holds(&mut self, range: Range<usize>, text: &[u8], any_case: bool) -> Result<bool> {
        self.spend(range.len() * text.len())?;
        let is_seen = |(at, &byte)| self.known_byte(at).is_some_and(|own| is_same(own, byte, any_case));
        let starts = range.start..(range.end + 1).saturating_sub(text.len());
        match starts.into_iter().find(|&at| (at..).zip(text).all(is_seen)) {
            Some(at) => self.show(at..at + text.len()).map(|_| true),
            None => {
                let difference = Difference::Lacking { text: text.to_vec(), any_case };
                self.claim_by(vec![range], difference, &|_| lacking(text, any_case)).map(|()| false)
            }
        }
    }

    /// True if the bytes of `ranges` aren't `words` with any white space between and around them.
    /// False if they are, or are up to an `&`: the caller then compares them, which discloses that much.
    pub fn differs_from_words(&mut self, ranges: Vec<Range<usize>>, words: &str) -> Result<bool> {
        let words = words.as_bytes();
        let mut progress = Progress::Through(0);
        for at in ranges.iter().cloned().flatten() {
            match (progress, self.known_byte(at)) {
                (Progress::Departed | Progress::Unknown, _) => break,
                (_, Some(byte)) => progress = progress.step(words, byte),
                (_, None) => {
                    return self.claim(ranges, Difference::OtherWords(words.to_vec())).map(|()| true);
                }
            }
        }
        self.spend(ranges.iter().map(Range::len).sum())?;
        if !progress.differs(words) {
            // The verifier must come as far.
            let mut progress = Progress::Through(0);
            for at in ranges.into_iter().flatten() {
                progress = progress.step(words, self.show(at..at + 1)?[0]);
                if progress == Progress::Unknown {
                    break;
                }
            }
        }
        Ok(progress.differs(words))
    }

    fn known_byte(&self, at: usize) -> Option<u8> {
        (self.planning || self.mark(at) == SHOWN).then(|| self.bytes[at])
    }

    /// Requires `difference` of `ranges`, once. A side that knows them has checked it.
    fn claim(&mut self, ranges: Vec<Range<usize>>, difference: Difference) -> Result<()> {
        self.claim_by(ranges, difference, &Difference::shape)
    }

    fn claim_by(&mut self, ranges: Vec<Range<usize>>, difference: Difference, make: Maker) -> Result<()> {
        if ranges.iter().all(|range| self.known(range.clone()).is_some()) {
            return Ok(());
        }
        self.spend(64 + ranges.iter().map(Range::len).sum::<usize>())?;
        let (shape, places) = self.claimed(&difference, make)?;
        let shape = shape.clone();
        if places.insert(ranges.clone()) { self.require(ranges, shape) } else { Ok(()) }
    }

    fn claimed(&mut self, difference: &Difference, make: Maker) -> Result<&mut Claimed> {
        if !self.differences.contains_key(difference) {
            let states_of_byte = if matches!(difference, Difference::OtherJson(_)) { 6 } else { 1 };
            let len = states_of_byte * difference.constant().len();
            self.spend(match difference {
                Difference::OtherNumber(_, effort) => *effort,
                _ => len * (EFFORT_OF_SHAPE + 256 * len),
            })?;
            self.differences.insert(difference.clone(), (make(difference)?, HashSet::new()));
        }
        Ok(self.differences.get_mut(difference).expect("it is there now"))
    }
}

fn is_same(one: u8, other: u8, any_case: bool) -> bool {
    one == other || (any_case && one.eq_ignore_ascii_case(&other))
}
