//! Moves of a word's lanes, which cost no gate.

use std::ops::Range;

use super::LANES;

/// Gives each lane of a result the value of some lane of a word, or zero. A rotation is two moves, and a shift one.
#[derive(PartialEq)]
pub struct Shuffle(Vec<Move>);

/// Lanes that stay side by side.
#[derive(PartialEq)]
struct Move {
    from: usize,
    to: usize,
    len: usize,
}

impl Shuffle {
    /// `source` names the lane that each lane copies. None, or a number past the last lane, gives zero.
    pub(super) fn new(source: impl Fn(usize) -> Option<usize>) -> Self {
        let mut moves: Vec<Move> = Vec::new();
        for to in 0..LANES {
            let Some(from) = source(to).filter(|&from| from < LANES) else { continue };
            match moves.last_mut() {
                Some(last) if (last.from + last.len, last.to + last.len) == (from, to) => last.len += 1,
                _ => moves.push(Move { from, to, len: 1 }),
            }
        }
        Self(moves)
    }

    /// Each run of the word's lanes, with the run of the result's that copies it. The latter rise.
    #[inline(always)]
    pub(super) fn moves(&self) -> impl Iterator<Item = [Range<usize>; 2]> {
        self.0.iter().map(|&Move { from, to, len }| [from..from + len, to..to + len])
    }
}
