//! Moves of a word's lanes, which cost no gate.

use std::ops::Range;

use blindnotary_crypto::Gf128;

use super::LANES;

/// Gives each lane of a result the value of some lane of a word, or zero. A rotation is two moves, and a shift one.
#[derive(PartialEq)]
pub struct Shuffle {
    moves: Vec<Move>,
    /// The lane that each lane copies, or any lane if it is zero.
    sources: [u8; LANES],
    zeros: Vec<u8>,
}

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
        let source = |to: usize| source(to).filter(|&from| from < LANES);
        let zeros = (0..LANES as u8).filter(|&to| source(to.into()).is_none()).collect();
        Self { moves, sources: std::array::from_fn(|to| source(to).unwrap_or(0) as u8), zeros }
    }

    /// Sets `to` to the shuffle of a word of blocks. A lane at a time is quicker than a call for each move.
    #[inline(always)]
    pub(super) fn apply(&self, from: &[Gf128; LANES], to: &mut [Gf128; LANES]) {
        for (to, &source) in to.iter_mut().zip(&self.sources) {
            *to = from[usize::from(source) % LANES];
        }
        self.zeros.iter().for_each(|&lane| to[usize::from(lane) % LANES] = Gf128::ZERO);
    }

    /// Each run of the word's lanes, with the run of the result's that copies it. The latter rise.
    #[inline(always)]
    pub(super) fn moves(&self) -> impl Iterator<Item = [Range<usize>; 2]> {
        self.moves.iter().map(|&Move { from, to, len }| [from..from + len, to..to + len])
    }
}

/// The sum of a word moved right by three amounts, as in SHA-256.
///
/// Each term is a window on a row of three words: the word itself twice, and then zeros.
#[derive(Clone, Copy)]
pub struct Rotations([u8; 3]);

impl Rotations {
    /// The first two amounts rotate, and the last does if `rotates`.
    pub(super) fn new([a, b, c]: [usize; 3], rotates: bool) -> Self {
        Self([a, b, if rotates { c } else { LANES + c }].map(|start| start as u8))
    }

    /// The lane of that row at which each window starts.
    #[inline(always)]
    pub(super) fn starts(self) -> [usize; 3] {
        let [a, b, c] = self.0;
        // The remainders change nothing, but spare the bounds checks.
        [usize::from(a) % (2 * LANES), usize::from(b) % (2 * LANES), usize::from(c) % (2 * LANES)]
    }
}
