//! A reader without picks and labels, as a table that a program can carry.
//!
//! Most states act almost like an earlier one. So each has that state's number, a count of runs, and for each run of
//! symbols that lead elsewhere, its start, its length and its target. All are 16-bit numbers. States count from 1,
//! and state 0 refuses everything.
//!
//! Like numbers stand together, which compresses three times better: the counts of states and of runs, the earlier
//! states, each target less the one before, and then the rest.

use super::Reader;
use super::machine::{END, Edge, Graph};
use super::reader::Label;

/// A state's target for each byte, and then for the page's end.
type Row = [u16; 257];

impl Reader {
    /// Its table, without any picks and labels. This is slow.
    pub fn table(&self) -> Vec<u8> {
        let mut rows: Vec<Row> = vec![[0; _]];
        let (mut bases, mut targets, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for state in 0..self.graph().states() as u32 {
            let step = |at: usize| self.graph().step(state, if at == 256 { END } else { at as u16 });
            let row: Row = std::array::from_fn(|at| step(at).map_or(0, |edge| edge.target as u16 + 1));
            let distance =
                |&base: &usize| rows[base].iter().zip(&row).filter(|(old, new)| old != new).count();
            let base = (0..rows.len()).min_by_key(distance).unwrap_or(0);
            let changed = Vec::from_iter((0..row.len()).filter(|&at| row[at] != rows[base][at]));
            let runs =
                Vec::from_iter(changed.chunk_by(|&one, &next| one + 1 == next && row[one] == row[next]));
            bases.push(base as u16);
            targets.extend(runs.iter().map(|run| row[run[0]]));
            places.push(runs.len() as u16);
            places.extend(runs.iter().flat_map(|run| [run[0] as u16, run.len() as u16]));
            rows.push(row);
        }
        let counts = [bases.len() as u16, targets.len() as u16];
        let steps =
            targets.into_iter().scan(0, |last, it| Some(it.wrapping_sub(std::mem::replace(last, it))));
        counts.into_iter().chain(bases).chain(steps).chain(places).flat_map(u16::to_le_bytes).collect()
    }

    /// The reader that gave this [table](Reader::table). It must be the program's own, since its targets go unchecked.
    pub fn from_table(table: &[u8]) -> Option<Self> {
        let numbers = Vec::from_iter(table.as_chunks().0.iter().map(|&bytes| u16::from_le_bytes(bytes)));
        let (&[states, runs], numbers) = numbers.split_first_chunk()?;
        let (bases, numbers) = numbers.split_at_checked(states.into())?;
        let (steps, places) = numbers.split_at_checked(runs.into())?;
        let (mut steps, mut places) = (steps.iter(), places.iter().copied().map(usize::from));
        let mut rows: Vec<Row> = Vec::with_capacity(1 + bases.len());
        rows.push([0; _]);
        let (mut graph, mut target) = (Graph::default(), 0u16);
        for &base in bases {
            let mut row = *rows.get(usize::from(base))?;
            for _ in 0..places.next()? {
                target = target.wrapping_add(*steps.next()?);
                row.get_mut(places.next()?..)?.get_mut(..places.next()?)?.fill(target);
            }
            let runs = row[..256].chunk_by(u16::eq).scan(0, |end, run| {
                let first = std::mem::replace(end, *end + run.len() as u16);
                Some((first, *end, run[0]))
            });
            graph.push(runs.chain([(END, END + 1, row[256])]).filter_map(|(first, end, target)| {
                Some(Edge { first, end, target: target.checked_sub(1)?.into(), label: Label::None })
            }));
            rows.push(row);
        }
        let done = graph.edges().iter().find(|edge| edge.first == END)?.target;
        Self::checked(graph, done).ok()
    }
}
