//! The reader of an outline, and the picks that it needs.
//!
//! The reader follows all threads of the automaton at once. Where they would give a byte two different labels, a pick
//! says which: so the prover starts a taken row's first value, or ends a name that could go on. Whatever the picks,
//! the labels are those of one match, and [no other match differs in a field](super::twice).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use blindnotary_zk::relation::reading::{ByteSet, Field, Kinds, Label, Reader, ReadingError};

use super::automaton::{Automaton, Meaning, Thread};
use super::graph::{Mode, Taking};
use super::table::Edge;
use super::{Outline, csv};
use crate::Shape;
use crate::compile::layout::Layout;
use crate::compile::slot;

/// The most threads that are stepped, counted over all states.
const MAX_WORK: usize = 1 << 24;

const TOO_MUCH_WORK: ReadingError = ReadingError::TooMany { of: "steps to build a reader", limit: MAX_WORK };

/// Threads in order, each with the field whose value its next byte must end.
type State = Vec<(Thread, Option<Field>)>;

pub fn compile(shape: &Shape, outline: &Outline, layout: &Layout) -> Result<Reader, ReadingError> {
    let automaton = Automaton::of(shape, outline, Taking::AsDeclared).ok_or(TOO_MUCH_WORK)?;
    let builder = Builder { automaton, layout, work: Cell::new(0), error: Cell::new(None) };
    let mut start = Vec::from_iter(builder.automaton.start().map(|thread| (thread, None)));
    start.sort_unstable();
    let reader = Reader::explore_by_state(
        |state, picked, kinds| builder.split(state, picked, kinds),
        start,
        |state, byte, picked| builder.step(state, byte, picked),
        |state: &State| {
            let ends = state.iter().filter(|(thread, _)| builder.automaton.is_end(*thread));
            ends.map(|(_, field)| field.map_or(Label::None, Label::End)).max()
        },
    );
    let reader = builder.error.take().map_or(reader, Err)?;
    if let Some(file) = outline.written.csv { csv::reader::of(file, &reader) } else { Ok(reader) }
}

struct Builder<'a> {
    automaton: Automaton<'a>,
    layout: &'a Layout,
    work: Cell<usize>,
    error: Cell<Option<ReadingError>>,
}

impl Builder<'_> {
    /// The field that gets the bytes of a thread's segment.
    fn field(&self, thread: Thread) -> Option<Field> {
        let segment = self.automaton.segment(thread);
        match segment.meaning {
            Meaning::Field(field) if segment.mode != Mode::Untaken => Some(slot(field)),
            _ => None,
        }
    }

    fn label(&self, (thread, ends): (Thread, Option<Field>), edge: Edge) -> Label {
        match (ends, self.automaton.segment(thread).meaning) {
            (Some(field), _) => Label::End(field),
            (_, Meaning::Row(list, _)) => self.layout.tallies[list].map_or(Label::None, Label::End),
            _ => self.field(thread).map_or(Label::None, |field| edge.out.label(field)),
        }
    }

    fn split(&self, state: &State, picked: bool, kinds: &mut Kinds) {
        let edges = || state.iter().flat_map(|&it| self.automaton.edges(it.0).map(move |edge| (it, edge)));
        let wanted = edges().filter(|&(thread, edge)| !picked || self.label(thread, edge) != Label::None);
        kinds.keep(wanted.fold(ByteSet::default(), |all, (_, edge)| all.or(edge.bytes)));
        edges().for_each(|(_, edge)| kinds.split(edge.bytes));
    }

    fn step(&self, state: &State, byte: u8, picked: bool) -> Option<(State, Label)> {
        let takes = |&thread: &(Thread, _)| {
            let edge = self.automaton.edges(thread.0).find(|edge| edge.bytes.contains(byte))?;
            Some((self.label(thread, edge), thread.0, edge))
        };
        let mut steps = Vec::from_iter(state.iter().filter_map(takes));
        steps.sort_by_key(|step| step.0);
        let ways = || steps.chunk_by(|one, other| one.0 == other.0);
        if ways().count() > 2 {
            self.error.set(Some(ReadingError::TooMany { of: "fields that may start at one byte", limit: 1 }));
        }
        if self.work.get() > MAX_WORK {
            self.error.set(Some(TOO_MUCH_WORK));
            return None;
        }
        let way = ways().nth(picked.into())?;
        let after = way.iter().flat_map(|&(_, thread, edge)| {
            let field = self.field(thread);
            self.automaton.after(thread, edge).map(move |(next, has_left)| (next, field.filter(|_| has_left)))
        });
        let mut next = Vec::from_iter(after);
        self.work.set(self.work.get() + state.len() + next.len());
        next.sort_unstable();
        next.dedup();
        Some((next, way[0].0))
    }
}

/// The offsets at which `reader` needs a pick for `page`, to take the rows whose first bytes are at some offsets.
pub fn picks(
    (shape, outline): (&Shape, &Outline),
    (reader, layout): (&Reader, &Layout),
    page: &[u8],
    is_taken: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let shape = shape.for_text(page, false);
    let sheet = outline.sheet(&shape, page).ok().flatten();
    let (shape, markup) = sheet.as_ref().map_or((&*shape, page), |(it, shape)| (shape, &it.markup));
    let origin = |offset: usize| sheet.as_ref().map_or(offset, |(it, _)| it.origin(offset));
    let reading = outline.reading(shape, markup).unwrap_or_default();
    let mut labels = BTreeMap::new();
    let mut breaks_before_rows = BTreeSet::new();
    for row in &reading.rows {
        match layout.tallies[row.list] {
            Some(_) if sheet.is_some() => {
                breaks_before_rows.extend(origin(row.first_tag.start).checked_sub(1))
            }
            tally => labels.extend(tally.map(|tally| (row.first_tag.end - 1, Label::End(tally)))),
        }
    }
    for value in &reading.values {
        if let Some(field) = value.field.map(slot)
            && value.row.is_none_or(|row| is_taken(origin(reading.rows[row].first_tag.start)))
        {
            labels.extend(value.span.clone().map(|offset| (origin(offset), Label::Copy(field))));
            labels.insert(origin(value.span.end), Label::End(field));
        }
    }
    let mut picks = Vec::new();
    let mut state = 0;
    for (offset, &byte) in page.iter().enumerate() {
        let is_wanted = |&(_, label): &(u32, Label)| {
            let label = if let Label::Write(field, _) = label { Label::Copy(field) } else { label };
            labels.get(&offset) == Some(&label) || breaks_before_rows.contains(&offset)
        };
        let picked = reader.step(state, byte, true).filter(is_wanted);
        picks.extend(picked.map(|_| offset));
        let Some((next, _)) = picked.or_else(|| reader.step(state, byte, false)) else { break };
        state = next;
    }
    picks
}
