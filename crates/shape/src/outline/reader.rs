//! The reader of an outline, and the picks that it needs.
//!
//! The reader follows all threads of the automaton at once. Where they would give a byte two different labels, a pick
//! says which: so the prover starts a taken row's first value, or ends a name that could go on. Whatever the picks,
//! the labels are those of one match, and [no other match differs in a field](super::twice). In a script's JSON, labels
//! and picks are those of JSON's own reader.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use blindnotary_zk::relation::reading::{ByteSet, Field, Kinds, Label, Reader, ReadingError};

use super::automaton::{Automaton, Meaning, Thread};
use super::graph::{Mode, Taking};
use super::table::Edge;
use super::{Outline, csv};
use crate::Shape;
use crate::compile::layout::Layout;
use crate::compile::{json, slot};

/// The most threads that are stepped, counted over all states.
const MAX_WORK: usize = 1 << 24;

const TOO_MUCH_WORK: ReadingError = ReadingError::TooMany { of: "steps to build a reader", limit: MAX_WORK };

/// A thread, with the field whose value its next byte must end.
type Ending = (Thread, Option<Field>);

/// Threads in order, and how far any that are in the script's JSON have come.
type State = (Vec<Ending>, Option<json::State>);

pub fn compile(shape: &Shape, outline: &Outline, layout: &mut Layout) -> Result<Reader, ReadingError> {
    let automaton = Automaton::of(shape, outline, Taking::AsDeclared).ok_or(TOO_MUCH_WORK)?;
    let json =
        outline.json.as_ref().map(|node| json::Automaton::of(shape, layout, outline.written.request, node));
    let json = json.transpose()?.map(|json| {
        let kinds = json.kinds();
        (json, Kinds::by(|byte| kinds[usize::from(byte)]))
    });
    let builder = Builder { automaton, json, layout, work: Cell::new(0), error: Cell::new(None) };
    let mut start = Vec::from_iter(builder.automaton.start().map(|thread| (thread, None)));
    start.sort_unstable();
    let reader = Reader::explore_by_state(
        |(threads, _), picked, kinds| builder.split(threads, picked, kinds),
        (start, None),
        |state, byte, picked| {
            builder.step_json(state, byte, picked).or_else(|| {
                builder.step(&state.0, byte, picked).map(|(threads, label)| ((threads, None), label))
            })
        },
        |(threads, _): &State| {
            let ends = threads.iter().filter(|(thread, _)| builder.automaton.is_end(*thread));
            ends.map(|(_, field)| field.map_or(Label::None, Label::End)).max()
        },
    );
    let reader = builder.error.take().map_or(reader, Err)?;
    if let Some(file) = outline.written.csv { csv::reader::of(file, &reader) } else { Ok(reader) }
}

struct Builder<'a> {
    automaton: Automaton<'a>,
    /// The reader of the script's JSON, and the bytes that it treats alike.
    json: Option<(json::Automaton, Kinds)>,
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

    fn label(&self, (thread, ends): Ending, edge: Edge) -> Label {
        match (ends, self.automaton.segment(thread).meaning) {
            (Some(field), _) => Label::End(field),
            (_, Meaning::Row(list, _)) => self.layout.tallies[list].map_or(Label::None, Label::End),
            _ => self.field(thread).map_or(Label::None, |field| edge.out.label(field)),
        }
    }

    fn is_in_json(&self, (thread, _): &Ending) -> bool {
        self.automaton.segment(*thread).meaning == Meaning::Json
    }

    fn split(&self, state: &[Ending], picked: bool, kinds: &mut Kinds) {
        let edges = || state.iter().flat_map(|&it| self.automaton.edges(it.0).map(move |edge| (it, edge)));
        let wanted = edges().filter(|&(thread, edge)| {
            !picked || self.is_in_json(&thread) || self.label(thread, edge) != Label::None
        });
        kinds.keep(wanted.fold(ByteSet::default(), |all, (_, edge)| all.or(edge.bytes)));
        edges().for_each(|(_, edge)| kinds.split(edge.bytes));
        if let Some((_, of_json)) = self.json.as_ref().filter(|_| state.iter().any(|it| self.is_in_json(it)))
        {
            kinds.split_like(of_json);
        }
    }

    /// The step of the threads in the script's JSON, if they take `byte`. The others go on as long as no label or pick
    /// tells them apart.
    fn step_json(&self, (threads, at): &State, byte: u8, picked: bool) -> Option<(State, Label)> {
        let (json, _) = self.json.as_ref()?;
        let inside = threads.iter().filter(|it| self.is_in_json(it));
        let edges = inside.filter_map(|&(it, _)| {
            Some((it, self.automaton.edges(it).find(|edge| edge.bytes.contains(byte))?))
        });
        let after = Vec::from_iter(edges.flat_map(|(thread, edge)| self.automaton.after(thread, edge)));
        let (at, label) = json.step(after.first().map(|_| at.unwrap_or(json.start()))?, byte, picked)?;
        let after = after.into_iter().filter(|(_, has_left)| !has_left || json.is_whole(at));
        let mut next = Vec::from_iter(after.map(|(thread, _)| (thread, None)));
        let others =
            self.step(threads, byte, false).filter(|it| !picked && [label, it.1] == [Label::None; 2]);
        next.extend(others.into_iter().flat_map(|it| it.0));
        next.sort_unstable();
        next.dedup();
        Some(((next, Some(at)), label))
    }

    /// The step of the threads outside the script's JSON.
    fn step(&self, state: &[Ending], byte: u8, picked: bool) -> Option<(Vec<Ending>, Label)> {
        let takes = |&thread: &Ending| {
            let edge = self.automaton.edges(thread.0).find(|edge| edge.bytes.contains(byte))?;
            Some((self.label(thread, edge), thread.0, edge))
        };
        let mut steps = Vec::from_iter(state.iter().filter(|it| !self.is_in_json(it)).filter_map(takes));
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
            let needs_pick = || reader.step(state, byte, false).is_none_or(|(_, unpicked)| unpicked != label);
            let wanted = if let Label::Write(field, _) = label { Label::Copy(field) } else { label };
            labels.get(&offset) == Some(&wanted) && needs_pick()
                || breaks_before_rows.contains(&offset)
                || reading.json.as_ref().is_some_and(|it| it.contains(&offset) && is_taken(offset))
        };
        let picked = reader.step(state, byte, true).filter(is_wanted);
        picks.extend(picked.map(|_| offset));
        let Some((next, _)) = picked.or_else(|| reader.step(state, byte, false)) else { break };
        state = next;
    }
    picks
}
