//! A reader without picks and labels, as a table that a program can carry.
//!
//! Most states act almost like an earlier one. So each has that state's number, a count of runs, and for each run of
//! symbols that lead elsewhere, its start, its length and its target. All are 16-bit numbers. States count from 1,
//! and state 0 refuses everything.

use super::Reader;
use super::machine::{END, Edge, Graph};
use super::reader::Label;

/// A state's target for each byte, and then for the page's end.
type Row = [u16; 257];

impl Reader {
    /// Its table, without any picks and labels. This is slow.
    pub fn table(&self) -> Vec<u8> {
        let mut rows: Vec<Row> = vec![[0; _]];
        let mut numbers = Vec::new();
        for state in 0..self.graph().states() as u32 {
            let step = |at: usize| self.graph().step(state, if at == 256 { END } else { at as u16 });
            let row: Row = std::array::from_fn(|at| step(at).map_or(0, |edge| edge.target as u16 + 1));
            let distance =
                |&base: &usize| rows[base].iter().zip(&row).filter(|(old, new)| old != new).count();
            let base = (0..rows.len()).min_by_key(distance).unwrap_or(0);
            let changed = Vec::from_iter((0..row.len()).filter(|&at| row[at] != rows[base][at]));
            let runs =
                Vec::from_iter(changed.chunk_by(|&one, &next| one + 1 == next && row[one] == row[next]));
            numbers.extend([base as u16, runs.len() as u16]);
            numbers.extend(runs.iter().flat_map(|run| [run[0] as u16, run.len() as u16, row[run[0]]]));
            rows.push(row);
        }
        numbers.into_iter().flat_map(u16::to_le_bytes).collect()
    }

    /// The reader that gave this [table](Reader::table). It must be the program's own, since its targets go unchecked.
    pub fn from_table(table: &[u8]) -> Option<Self> {
        let mut numbers = table.as_chunks().0.iter().map(|&bytes| usize::from(u16::from_le_bytes(bytes)));
        let mut rows: Vec<Row> = vec![[0; _]];
        let mut graph = Graph::default();
        while let Some(base) = numbers.next() {
            let mut row = *rows.get(base)?;
            for _ in 0..numbers.next()? {
                row.get_mut(numbers.next()?..)?.get_mut(..numbers.next()?)?.fill(numbers.next()? as u16);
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
