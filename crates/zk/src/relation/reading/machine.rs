//! Readers as the proof sees them: edges on ranges of symbols.

use super::stepping::Stepper;
use super::{Label, Reader};

/// A *symbol* is a byte, a byte plus [`PICKED`], or [`END`].
pub const SYMBOL_BITS: usize = 10;
pub const PICKED: u16 = 1 << 8;
/// Follows each page, as often as fills its last stretch.
pub const END: u16 = 1 << 9;

/// A step on any symbol from `first` up to, but not including, `end`.
#[derive(Clone, Copy)]
pub struct Edge {
    pub first: u16,
    pub end: u16,
    pub target: u32,
    pub label: Label,
}

/// Appends an edge, or extends the last one if that comes to the same.
pub fn push_edge(edges: &mut Vec<Edge>, edge: Edge) {
    match edges.last_mut() {
        Some(last) if (last.end, last.target, last.label) == (edge.first, edge.target, edge.label) => {
            last.end = edge.end;
        }
        _ => edges.push(edge),
    }
}

/// Each state's edges. A symbol without one is refused.
#[derive(Default)]
pub struct Graph {
    edges: Vec<Edge>,
    /// Where each state's edges end.
    ends: Vec<usize>,
}

impl Graph {
    /// Adds a state.
    pub fn push(&mut self, edges: impl IntoIterator<Item = Edge>) {
        self.edges.extend(edges);
        self.ends.push(self.edges.len());
    }

    pub fn states(&self) -> usize {
        self.ends.len()
    }

    pub fn edges(&self) -> &[Edge] {
        &self.edges
    }

    /// A number that is no state's has no edges.
    pub fn from(&self, state: u32) -> &[Edge] {
        let Some(&end) = self.ends.get(state as usize) else { return &[] };
        &self.edges[state.checked_sub(1).map_or(0, |before| self.ends[before as usize])..end]
    }

    /// Needs the state's edges in the order of their symbols.
    pub fn step(&self, state: u32, symbol: u16) -> Option<&Edge> {
        let edges = self.from(state);
        edges.get(edges.partition_point(|edge| edge.end <= symbol)).filter(|edge| edge.first <= symbol)
    }
}

/// Several readers side by side, with their states numbered in turn.
pub struct Machine {
    /// With each state's edges in the order of their symbols.
    pub graph: Graph,
    /// Only the edges that have a label, in the same order.
    pub labelled: Graph,
    pub stepper: Stepper,
    /// Each reader's first state.
    pub starts: Vec<u32>,
}

impl Machine {
    pub fn of(readers: &[&Reader]) -> Self {
        let (mut graph, mut labelled, mut starts) = (Graph::default(), Graph::default(), Vec::new());
        for own in readers.iter().map(|reader| reader.graph()) {
            let start = graph.states() as u32;
            starts.push(start);
            for state in 0..own.states() as u32 {
                let moved = own.from(state).iter().map(|&edge| Edge { target: start + edge.target, ..edge });
                graph.push(moved.clone());
                labelled.push(moved.filter(|edge| edge.label != Label::None));
            }
        }
        Self { stepper: Stepper::of(&graph), graph, labelled, starts }
    }
}
