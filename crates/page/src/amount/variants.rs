//! The rarer ways to write an amount: with direction marks, or with digits grouped in twos.

use std::ops::Range;

use super::{Medium, Spelling, medium::DIRECTION_MARKS};
use crate::{error::Result, tape::Tape};

/// Which of the rarer ways a machine reads. Each makes its automaton larger, so a hidden amount is read with
/// them only if the proof discloses a trace of them. An amount has the same value in every machine that reads
/// it, so a prover gains nothing by choosing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Variants {
    /// Direction marks before the first digit and after the last.
    pub marks: bool,
    /// Groups of two before the last group of three, as in `1,25,000`.
    pub twos: bool,
}

impl Variants {
    pub const ALL: Self = Self { marks: true, twos: true };

    /// Those that the amount in `ranges` needs. Discloses one mark, and the two commas around one group of two.
    pub fn of(tape: &mut Tape, ranges: &[Range<usize>], medium: Medium, spelling: &Spelling) -> Result<Self> {
        let ways = |symbol| spelling.references.ways(medium, symbol);
        let text = tape.gather(ranges);
        let mut show = |at: Range<usize>| {
            let mut places = ranges.iter().cloned().flatten().skip(at.start).take(at.len());
            places.try_for_each(|at| tape.byte(at).map(drop))
        };
        let mark = DIRECTION_MARKS.into_iter().flat_map(ways).find_map(|way| {
            text.windows(way.len()).position(|window| window == way).map(|at| at..at + way.len())
        });
        mark.clone().map_or(Ok(()), &mut show)?;
        let commas = ways(',');
        let comma = |at: usize| {
            commas
                .iter()
                .find(|way| text.get(at..).is_some_and(|it| it.starts_with(way)))
                .map(|it| at..at + it.len())
        };
        let group = (0..text.len()).filter_map(comma).find_map(|first| Some([comma(first.end + 2)?, first]));
        group.iter().flatten().cloned().try_for_each(show)?;
        Ok(Self { marks: mark.is_some(), twos: group.is_some() })
    }
}
