//! Automata that accept a page and label its values.

use std::fmt;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use super::kinds::{ByteSet, Kinds, gather};
use super::machine::{END, Edge, Graph, PICKED};
use super::{Field, MAX_STATES, ReadingError, minimal};
use crate::relation::automaton::{Numbering, RECENT};

/// The most states that are visited before equivalent ones are merged.
const MAX_EXPLORED: usize = 4 * MAX_STATES;

/// The most edges that those states have, and that a reading's different readers have together. Neighbouring
/// bytes with one target and label are one edge.
pub(super) const MAX_EDGES: usize = 1 << 22;

/// What a step of a [`Reader`] adds to a value.
///
/// A value is any number of `Copy` and `Write` steps in a row, and then one `End`, all of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Label {
    /// The byte is in no value.
    None,
    /// The byte is the value's next.
    Copy(Field),
    /// The value gets this byte in place of the page's, such as `.` for a decimal comma.
    Write(Field, u8),
    /// The value is whole. The page's byte, such as a closing quote, is not part of it.
    End(Field),
}

impl Label {
    pub(super) fn field(self) -> Option<Field> {
        match self {
            Self::None => None,
            Self::Copy(field) | Self::Write(field, _) | Self::End(field) => Some(field),
        }
    }

    /// The byte that a step on `symbol` adds to its value.
    pub(super) fn byte(self, symbol: u16) -> Option<u8> {
        match self {
            Self::None | Self::End(_) => None,
            Self::Copy(_) => Some(symbol as u8),
            Self::Write(_, byte) => Some(byte),
        }
    }

    pub(super) fn encoded(self) -> [u8; 3] {
        match self {
            Self::None => [0; 3],
            Self::Copy(field) => [1, field.0, 0],
            Self::Write(field, byte) => [2, field.0, byte],
            Self::End(field) => [3, field.0, 0],
        }
    }
}

/// A deterministic automaton that reads a page's bytes, sees which are picked, and labels values.
///
/// Readers that accept the same texts with the same labels are equal, and give the same proofs, however they
/// were described. Clones share memory.
#[derive(Clone)]
pub struct Reader {
    /// State 0 is the start.
    graph: Arc<Graph>,
    /// The state that the end of an accepted page leads to.
    done: u32,
    last_field: Option<Field>,
    digest: [u8; 32],
}

impl Reader {
    /// Builds the reader that begins in `start`.
    ///
    /// - `step` gets a state, a byte, and whether the byte is picked. `None` refuses the page.
    /// - `finish` says whether a page may end in a state, and can end a value that is still open.
    /// - Both must treat all bytes of one `kind` alike, since only the lowest of each kind is tried.
    pub fn explore<S: Clone + Eq + Hash>(
        kind: impl Fn(u8) -> u8,
        start: S,
        step: impl Fn(&S, u8, bool) -> Option<(S, Label)>,
        finish: impl Fn(&S) -> Option<Label>,
    ) -> Result<Self, ReadingError> {
        let all = Kinds::by(kind);
        Self::explore_by_state(|_, _, kinds| kinds.0.clone_from(&all.0), start, step, finish)
    }

    /// Like [`Reader::explore`], but with kinds for each state, which is faster if they are few.
    ///
    /// `split` gets a state, whether the byte is picked, and one kind of all bytes, which it must split until
    /// `step` treats the bytes of each kind alike.
    pub fn explore_by_state<S: Clone + Eq + Hash>(
        split: impl Fn(&S, bool, &mut Kinds),
        start: S,
        step: impl Fn(&S, u8, bool) -> Option<(S, Label)>,
        finish: impl Fn(&S) -> Option<Label>,
    ) -> Result<Self, ReadingError> {
        // `None` is the state after the page's end.
        let mut states = Numbering::new();
        states.number(Some(start));
        let done = states.number(None) as u32;
        let mut graph = Graph::default();
        let mut kinds = Kinds(Vec::new());
        let mut steps = Vec::new();
        let mut edges: Vec<Edge> = Vec::new();
        while let Some(state) = states.values.get(graph.states()).cloned() {
            ReadingError::limit("states before equal ones are merged", states.values.len(), MAX_EXPLORED)?;
            ReadingError::limit("transitions", graph.edges().len(), MAX_EDGES)?;
            let mut recent = [graph.states(); RECENT];
            for (state, base) in state.iter().flat_map(|state| [(state, 0), (state, PICKED)]) {
                kinds.reset();
                split(state, base == PICKED, &mut kinds);
                for &kind in &kinds.0 {
                    if let Some((next, label)) =
                        kind.lowest().and_then(|byte| step(state, byte, base == PICKED))
                    {
                        gather(&mut steps, (states.number_near(Some(next), &mut recent) as u32, label), kind);
                    }
                }
                for ((target, label), bytes) in steps.drain(..) {
                    edges.extend(bytes.ranges().map(|it| Edge {
                        first: base + it.start,
                        end: base + it.end,
                        target,
                        label,
                    }));
                }
            }
            edges.sort_unstable_by_key(|edge| edge.first);
            if let Some(label) = state.as_ref().map_or(Some(Label::None), &finish) {
                edges.push(Edge { first: END, end: END + 1, target: done, label });
            }
            graph.push(edges.drain(..));
        }
        let (graph, done) = minimal::of(&graph, done).ok_or(ReadingError::AcceptsNothing)?;
        Self::checked(graph, done)
    }

    pub(super) fn checked(graph: Graph, done: u32) -> Result<Self, ReadingError> {
        ReadingError::limit("states", graph.states() - 1, MAX_STATES)?;
        // The argument that slots hold whole values rests on this.
        let only_field = |state: usize| {
            let mut fields = graph.from(state as u32).iter().map(|edge| edge.label.field());
            fields.next().flatten().filter(|&first| fields.all(|field| field == Some(first)))
        };
        let only_fields: Vec<Option<Field>> = (0..graph.states()).map(only_field).collect();
        for edge in graph.edges() {
            if let Label::Copy(field) | Label::Write(field, _) = edge.label
                && only_fields[edge.target as usize] != Some(field)
            {
                return Err(ReadingError::UnendedValue(field));
            }
        }

        let mut bytes: Vec<u8> = Vec::new();
        for edges in (0..graph.states()).map(|state| graph.from(state as u32)) {
            bytes.extend((edges.len() as u16).to_le_bytes());
            for edge in edges {
                bytes.extend([edge.first, edge.end].map(u16::to_le_bytes).as_flattened());
                bytes.extend(edge.target.to_le_bytes());
                bytes.extend(edge.label.encoded());
            }
        }
        let digest = blake3::derive_key("blindnotary zk reader v1", &bytes);
        let last_field = graph.edges().iter().filter_map(|edge| edge.label.field()).max();
        Ok(Self { graph: Arc::new(graph), done, last_field, digest })
    }

    /// Reads `page` in the clear, and returns its values in order. `is_picked` gets each byte's offset.
    ///
    /// The error is the offset of the first byte after which no ending could be accepted, or the page's
    /// length if it ends too early.
    pub fn read(
        &self,
        page: &[u8],
        is_picked: impl Fn(usize) -> bool,
    ) -> Result<Vec<(Field, Vec<u8>)>, usize> {
        Ok(self.locate(page, is_picked)?.into_iter().map(|(field, _, value)| (field, value)).collect())
    }

    /// Like [`Reader::read`], with the offset at which each value starts.
    pub fn locate(
        &self,
        page: &[u8],
        is_picked: impl Fn(usize) -> bool,
    ) -> Result<Vec<(Field, usize, Vec<u8>)>, usize> {
        let symbol = |(offset, &byte)| u16::from(byte) + if is_picked(offset) { PICKED } else { 0 };
        let mut values = Vec::new();
        let mut value = Vec::new();
        let mut state = 0;
        for (offset, symbol) in page.iter().enumerate().map(symbol).chain([END]).enumerate() {
            let edge = self.graph.step(state, symbol).ok_or(offset)?;
            value.extend(edge.label.byte(symbol));
            if let Label::End(field) = edge.label {
                values.push((field, offset - value.len(), std::mem::take(&mut value)));
            }
            state = edge.target;
        }
        Ok(values)
    }

    /// Where `state` leads on `byte`, and with which label. The start is state 0.
    pub fn step(&self, state: u32, byte: u8, picked: bool) -> Option<(u32, Label)> {
        let symbol = u16::from(byte) + if picked { PICKED } else { 0 };
        self.graph.step(state, symbol).map(|edge| (edge.target, edge.label))
    }

    /// Whether a page may end in `state`.
    pub fn accepts(&self, state: u32) -> bool {
        self.graph.step(state, END).is_some()
    }

    /// The kinds of bytes that a state tells apart.
    pub fn kinds(&self, state: u32, picked: bool) -> Kinds {
        let base = if picked { PICKED } else { 0 };
        let mut sets = Vec::new();
        for edge in self.graph.from(state).iter().filter(|edge| edge.end > base && edge.first < base + 256) {
            let bytes = ByteSet::range(edge.first.saturating_sub(base)..edge.end - base);
            gather(&mut sets, (edge.target, edge.label), bytes);
        }
        Kinds(sets.into_iter().map(|(_, set)| set).collect())
    }

    /// How many states it has once equivalent ones are merged, besides the one after the page's end.
    pub fn states(&self) -> usize {
        self.graph.states() - 1
    }

    /// Identifies the reader. Stored proofs verify only as long as their readers' digests stay the same.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    pub(super) fn graph(&self) -> &Graph {
        &self.graph
    }

    pub(super) fn done(&self) -> u32 {
        self.done
    }

    /// The ranges of symbols that it can copy, each with its field.
    pub(super) fn copies(&self) -> impl Iterator<Item = (Field, Range<u16>)> {
        self.graph.edges().iter().filter_map(|edge| match edge.label {
            Label::Copy(field) => Some((field, edge.first..edge.end)),
            _ => None,
        })
    }

    /// The highest field that it labels.
    pub(super) fn last_field(&self) -> Option<Field> {
        self.last_field
    }
}

impl PartialEq for Reader {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Reader {}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Reader({} states)", self.states())
    }
}
