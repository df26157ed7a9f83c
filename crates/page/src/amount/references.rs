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

/// Some disclosed references, each after the usual form of its character. Each is a true way to write that, so a prover
/// gains nothing by choosing them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct References(BTreeSet<(char, Vec<u8>)>);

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
        Ok(Self(found.into_iter().take(MAX_COUNT).collect()))
    }

    /// Every way to write `symbol`, in `medium` or with these.
    pub(super) fn ways(&self, medium: Medium, symbol: char) -> Vec<Vec<u8>> {
        let own = self.0.iter().filter(|(other, _)| *other == symbol).map(|(_, way)| way.clone());
        medium.ways(symbol).into_iter().chain(own).collect()
    }
}
