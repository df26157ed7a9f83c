//! Character references in an amount that its automaton doesn't know. HTML has too many for one to know them all.

use std::{collections::BTreeSet, ops::Range};

use super::{Medium, usual_form};
use crate::{
    Markup,
    error::Result,
    tape::Tape,
    text::{Entities, NAME},
};

/// The most bytes of a reference.
const MAX_LEN: usize = 40;
/// The most that one amount may have, since each makes its automaton larger.
const MAX_COUNT: usize = 8;
/// The most forms of reference that its digits may have.
const MAX_FORMS: usize = 4;

/// Some disclosed references, each after the usual form of its character. Each is a true way to write that, so a prover
/// gains nothing by choosing them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct References {
    symbols: BTreeSet<(char, Vec<u8>)>,
    /// How references to digits start, such as `&#x00`. The two digits of each code stay hidden.
    starts_of_digits: BTreeSet<Vec<u8>>,
}

impl References {
    /// Discloses those in `ranges` that `medium` lacks, apart from digits.
    pub fn of(tape: &mut Tape, ranges: &[Range<usize>], medium: Medium) -> Result<Self> {
        let mut found = BTreeSet::new();
        let page = tape.bytes();
        for range in ranges.iter().filter(|_| medium.markup == Markup::Html) {
            for start in range.clone().filter(|&at| page[at] == b'&') {
                let rest = &page[start..range.end.min(start + MAX_LEN)];
                let len = 1 + rest[1..].iter().take_while(|&&byte| NAME.contains(byte)).count();
                let Some(spelled) = rest.get(..=len).filter(|it| it.ends_with(b";")) else { continue };
                let decoded = Entities::Text.decode(&String::from_utf8_lossy(spelled));
                let Ok(symbol) = decoded.parse().map(usual_form) else { continue };
                if !symbol.is_ascii_digit() && !medium.ways(symbol).iter().any(|way| way == spelled) {
                    found.insert((symbol, tape.show(start..start + spelled.len())?.to_vec()));
                }
            }
        }
        Ok(Self { symbols: found.into_iter().take(MAX_COUNT).collect(), ..Self::default() })
    }

    /// Discloses the first reference to a digit of each form in `range`, but for the two digits of its code.
    pub fn add_digits(&mut self, tape: &mut Tape, range: Range<usize>) -> Result<()> {
        let page = tape.bytes();
        for start in range.clone().filter(|&at| page[at..range.end].starts_with(b"&#")) {
            let rest = &page[start..range.end.min(start + MAX_LEN)];
            let mark = 2 + usize::from(matches!(rest.get(2), Some(b'x' | b'X')));
            let len = mark + rest[mark..].iter().take_while(|&&byte| byte == b'0').count();
            let Some(spelled) = rest.get(..len + 3).filter(|it| it.ends_with(b";")) else { continue };
            let code = start + len..start + len + 2;
            let is_digit = match tape.known(code.clone()) {
                Some(_) => ways_of_digits(&spelled[..len]).any(|(_, way)| way == spelled),
                None => true,
            };
            if is_digit
                && self.starts_of_digits.len() < MAX_FORMS
                && self.starts_of_digits.insert(spelled[..len].to_vec())
            {
                tape.show(start..code.start)?;
                tape.byte(code.end)?;
            }
        }
        Ok(())
    }

    /// Each digit, with each of these ways to write it.
    pub(super) fn digits(&self) -> impl Iterator<Item = (char, Vec<u8>)> {
        self.starts_of_digits.iter().flat_map(|start| ways_of_digits(start))
    }

    /// Every way to write `symbol`, in `medium` or with these.
    pub(super) fn ways(&self, medium: Medium, symbol: char) -> Vec<Vec<u8>> {
        let own = self.symbols.iter().filter(|(other, _)| *other == symbol).map(|(_, way)| way.clone());
        medium.ways(symbol).into_iter().chain(own).collect()
    }
}

/// Each digit, with its reference that has this `start`.
fn ways_of_digits(start: &[u8]) -> impl Iterator<Item = (char, Vec<u8>)> {
    let is_hex = start.iter().any(u8::is_ascii_alphabetic);
    (b'0'..=b'9').map(move |digit| {
        let code = if is_hex { format!("{digit:x};") } else { format!("{digit};") };
        (char::from(digit), [start, code.as_bytes()].concat())
    })
}
