//! What counts as an amount outside the place of a list of all. Other markup tends to spell amounts in its own way, so
//! this is much wider than a field's `like`: any digit beside a currency, and any number with decimals or groups.
//!
//! A reader has these states once for each row that may have started, so a scan remembers as little as it can.

use blindnotary_zk::relation::reading::ReadingError;

use super::compile::kinds::{DIGITS, Kinds, LETTERS, SPACES, split_each};
use super::compile::text::constant;
use super::tokens::Spelled;
use blindnotary_shape::compile::machine::{Machine, Pattern};
use blindnotary_shape::like::AmountLike;
use blindnotary_shape::veil::Veil;
use blindnotary_shape::{Escapes, Fault};

/// The signs of currencies that count whatever the list's own is.
const SYMBOLS: &str = "$£¥€₩₪₹₺₽";

/// Besides white space, what may stand between a currency and its number.
const GAPS: &str = "+-−–’\u{a0}\u{2009}\u{202f}\u{200e}\u{200f}";

/// What joins the digits of an amount, a date or a time.
const JOINTS: &[u8] = b".,':/";

/// The most letters that may touch an amount, as in `9.00DR`. More make it a code.
const MAX_LETTERS: u8 = 3;

/// Searches a text for an amount.
#[derive(Clone)]
pub struct Money {
    /// Tells the [`SPELLED`] pieces.
    pieces: Machine,
    /// Whether the list's own amounts have a gap between their groups.
    has_gaps: bool,
    /// Whether they may have more than three decimals.
    is_precise: bool,
}

impl std::fmt::Debug for Money {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Money").finish_non_exhaustive()
    }
}

/// A part of a text.
#[derive(Clone, Copy)]
enum Piece {
    Gap,
    Symbol,
    /// The symbol that the list's own amounts start with.
    Prefix,
    /// The list's own currency, if that has letters.
    Word,
    Byte(u8),
    End,
}

const SPELLED: [Piece; 4] = [Piece::Gap, Piece::Symbol, Piece::Prefix, Piece::Word];

/// How far a text has come towards having an amount.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Scan {
    last: Last,
    /// The state of [`Money::pieces`].
    piece: u16,
}

impl Scan {
    pub const START: Self = Self { last: Last::Start, piece: 0 };
    pub const FOUND: Self = Self { last: Last::Found, piece: 0 };
}

/// What a text has had last, but for gaps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Last {
    Start,
    Other,
    Letter,
    Currency {
        is_prefix: bool,
    },
    /// A part of a number, with this many digits so far. Four stand for more.
    Digits(Joined, u8),
    /// A joint after digits, and whether those are an amount if no more follow.
    Joint(Joined, bool),
    /// A number that needs a currency to be an amount.
    Number,
    /// Such a number and then the currency's word, unless more letters follow.
    Word,
    /// An amount and this many letters, unless too many follow.
    Amount(u8),
    /// An amount and a gap, unless `%` follows.
    Rate,
    Found,
}

/// What stands before a part of a number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Joined {
    Nothing,
    /// A number and a gap, where the list's own amounts have such groups.
    Gap,
    /// Up to two digits, and this joint.
    Short(u8),
    /// Three digits or more, and this joint.
    Long(u8),
    /// Parts that only a group can follow.
    Groups,
    /// Those of a date, a time or a version.
    Others,
}

impl Money {
    /// `like` is the spelling of the list's own amounts.
    pub fn of(like: &AmountLike, escapes: Escapes) -> Result<Self, ReadingError> {
        let [prefix, suffix] = [&like.signs[0].prefix, &like.signs[0].suffix].map(|it| it.trim());
        let units = [prefix, suffix].into_iter().filter(|it| !it.is_empty());
        let (words, marks): (Vec<_>, Vec<_>) = units.partition(|it| it.contains(char::is_alphabetic));
        let each = |chars: &'static str| chars.split_inclusive(|_| true);
        let (prefixes, symbols) = each(SYMBOLS).chain(marks).partition(|it| *it == prefix);
        let any_of =
            |texts: Vec<&str>| Pattern::Either(texts.iter().map(|it| constant(it, escapes)).collect());
        let patterns = [each(GAPS).collect(), symbols, prefixes, words].map(any_of);
        Ok(Self {
            pieces: Machine::choosing(&patterns)?,
            has_gaps: like.group.is_some_and(|it| it == ' ' || GAPS.contains(it)),
            is_precise: like.cuts || like.decimals > 3,
        })
    }

    pub fn split(&self, scan: Scan, kinds: &mut Kinds) {
        if scan == Scan::FOUND {
            return;
        }
        [DIGITS, LETTERS, SPACES].into_iter().for_each(|set| kinds.split(set));
        split_each(kinds, JOINTS.iter().chain(b"%(").copied());
        split_each(kinds, self.pieces.next(0).chain(self.pieces.next(scan.piece)));
    }

    pub fn step(&self, scan: Scan, byte: u8) -> Scan {
        let is_plain = match scan.last {
            Last::Found => return Scan::FOUND,
            Last::Letter => byte.is_ascii_alphabetic(),
            _ => JOINTS.contains(&byte),
        };
        let piece = match self.pieces.step(scan.piece, byte).filter(|_| scan.piece > 0 || !is_plain) {
            Some((piece, _)) => match self.pieces.accepts(piece) {
                Some(index) => SPELLED[index],
                None => return Scan { last: self.end_number(scan.last), piece },
            },
            None if scan.piece > 0 => return self.step(self.take(scan.last, Piece::Byte(b'?')), byte),
            None if byte.is_ascii_whitespace() => Piece::Gap,
            None => Piece::Byte(byte),
        };
        self.take(scan.last, piece)
    }

    /// A tag may part a number from its currency or its decimals, so a text's edges count as digits for those.
    fn take(&self, last: Last, piece: Piece) -> Scan {
        let last = match (last, piece) {
            (Last::Found, _) => last,
            (Last::Digits(joined, len), Piece::Byte(b'0'..=b'9')) => Last::Digits(joined, (len + 1).min(4)),
            (Last::Digits(joined, len), Piece::Byte(joint)) if JOINTS.contains(&joint) => {
                self.join(joined, len, joint)
            }
            (Last::Joint(joined, _), Piece::Byte(b'0'..=b'9')) => Last::Digits(joined, 1),
            (Last::Digits(..) | Last::Joint(..), _) => return self.take(self.end_number(last), piece),
            (Last::Amount(0) | Last::Rate, Piece::Gap) => Last::Rate,
            (Last::Amount(0) | Last::Rate, Piece::Byte(b'%')) => Last::Other,
            (Last::Amount(MAX_LETTERS) | Last::Word, Piece::Byte(b'a'..=b'z' | b'A'..=b'Z')) => Last::Letter,
            (Last::Amount(len), Piece::Byte(b'a'..=b'z' | b'A'..=b'Z')) => Last::Amount(len + 1),
            (Last::Amount(_), Piece::Byte(b'0'..=b'9')) => Last::Digits(Joined::Nothing, 1),
            (Last::Amount(_) | Last::Rate | Last::Word, _)
            | (Last::Currency { .. }, Piece::Byte(b'0'..=b'9'))
            | (Last::Currency { is_prefix: true }, Piece::End)
            | (Last::Start | Last::Number, Piece::Symbol | Piece::Prefix) => Last::Found,
            (Last::Number, Piece::Word) => Last::Word,
            (Last::Number, Piece::Byte(b'0'..=b'9')) if self.has_gaps => Last::Digits(Joined::Gap, 1),
            (Last::Start, Piece::Byte(joint @ (b'.' | b','))) => Last::Joint(Joined::Short(joint), false),
            (Last::Letter, Piece::Gap) => Last::Other,
            (_, Piece::Gap) | (Last::Currency { .. }, Piece::Byte(b'(')) => last,
            (_, Piece::Symbol | Piece::Word) => Last::Currency { is_prefix: false },
            (_, Piece::Prefix) => Last::Currency { is_prefix: true },
            (_, Piece::Byte(b'0'..=b'9')) => Last::Digits(Joined::Nothing, 1),
            (_, Piece::Byte(b'a'..=b'z' | b'A'..=b'Z')) => Last::Letter,
            (_, Piece::Byte(_) | Piece::End) => Last::Other,
        };
        Scan { last, piece: 0 }
    }

    /// Takes the `joint` after a part of `len` digits.
    fn join(&self, joined: Joined, len: u8, joint: u8) -> Last {
        let next = match (joined, len) {
            _ if matches!(joint, b':' | b'/') => Joined::Others,
            (Joined::Nothing | Joined::Gap, ..=2) => Joined::Short(joint),
            (Joined::Nothing | Joined::Gap, _) => Joined::Long(joint),
            (Joined::Others, _) => joined,
            (Joined::Short(group) | Joined::Long(group), 3) if group == joint => Joined::Groups,
            (_, 3) => Joined::Long(joint),
            // As in India.
            (_, 2) if joint == b',' => Joined::Groups,
            _ => Joined::Others,
        };
        Last::Joint(next, self.is_amount(joined, len))
    }

    /// Whether a number is an amount if it ends with such a part.
    fn is_amount(&self, joined: Joined, len: u8) -> bool {
        match (joined, len) {
            (Joined::Nothing | Joined::Others, _) => false,
            (_, 3) => true,
            (Joined::Gap | Joined::Groups, _) | (Joined::Short(_), 1) => false,
            _ => len < 3 || self.is_precise,
        }
    }

    fn end_number(&self, last: Last) -> Last {
        match last {
            Last::Digits(joined, len) if self.is_amount(joined, len) => Last::Amount(0),
            Last::Joint(_, true) => Last::Found,
            Last::Digits(..) | Last::Joint(..) => Last::Number,
            _ => last,
        }
    }

    /// Whether a text that ends here has an amount.
    pub fn finds(&self, scan: Scan) -> bool {
        self.take(self.step(scan, b' ').last, Piece::End) == Scan::FOUND
    }

    /// Refuses a text with an amount. A comment counts as a space. A secret's letter or digit stands for any, so that
    /// nothing depends on it.
    pub fn check(&self, text: &Spelled, veil: &Veil) -> Result<(), Fault> {
        let mut scans = vec![Scan::START];
        let mut secret = None;
        for (at, &byte) in text.bytes.iter().enumerate() {
            if text.follows_comment(at) {
                scans.iter_mut().for_each(|scan| *scan = self.step(*scan, b' '));
            }
            if let Some(part) = veil.within(text.span(at..at + 1)).filter(|_| byte.is_ascii_alphanumeric()) {
                let bytes = (0..=u8::MAX).filter(u8::is_ascii_alphanumeric);
                scans = bytes.flat_map(|byte| scans.iter().map(move |&it| self.step(it, byte))).collect();
                scans.sort_unstable();
                scans.dedup();
                secret = Some(part);
            } else {
                scans.iter_mut().for_each(|scan| *scan = self.step(*scan, byte));
            }
        }
        match (scans.iter().filter(|&&scan| self.finds(scan)).count(), secret) {
            (0, _) => Ok(()),
            (found, Some(part)) if found < scans.len() => Err(part.fault(false)),
            _ => Err(Fault::OtherAmount),
        }
    }
}
