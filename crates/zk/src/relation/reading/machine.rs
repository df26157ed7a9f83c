//! Readers as the proof sees them: edges on ranges of symbols, through which a table of weights steps back.

use blindnotary_crypto::{Gf128, dot};

use super::copying::label_code;
use super::{Label, Reader};
use crate::relation::algebra::sum;
use crate::relation::rounds::equality_table;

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
    /// All edges, with those of a state that share a target together.
    by_target: Graph,
    /// Each reader's first state.
    pub starts: Vec<u32>,
}

/// What each state is worth, if the symbol that it reads is a point of the field.
pub struct Stepped {
    /// The weights of the states that it leads to.
    pub targets: Vec<Gf128>,
    /// The codes of its labels, each times its field's weight.
    pub labels: Vec<Gf128>,
}

impl Stepped {
    /// The one table that takes the place of both.
    pub fn mixed(mut self, mix: Gf128) -> Vec<Gf128> {
        let labelled = self.targets.iter_mut().zip(self.labels).filter(|(_, label)| *label != Gf128::ZERO);
        labelled.for_each(|(target, label)| *target ^= label * mix);
        self.targets
    }
}

impl Machine {
    pub fn of(readers: &[&Reader]) -> Self {
        let [graph, labelled, by_target] = Default::default();
        let mut machine = Self { graph, labelled, by_target, starts: Vec::new() };
        for graph in readers.iter().map(|reader| reader.graph()) {
            let start = machine.graph.states() as u32;
            machine.starts.push(start);
            for state in 0..graph.states() as u32 {
                let moved =
                    graph.from(state).iter().map(|&edge| Edge { target: start + edge.target, ..edge });
                let mut edges: Vec<Edge> = moved.collect();
                machine.graph.push(edges.iter().copied());
                machine.labelled.push(edges.iter().copied().filter(|edge| edge.label != Label::None));
                edges.sort_by_key(|edge| edge.target);
                machine.by_target.push(edges);
            }
        }
        machine
    }

    /// For each state, the multilinear extensions in the symbol, at `point`, of `table`'s entry for the
    /// step's target and of the step's weighted label. Both are zero for a symbol that is refused.
    pub fn step_back(&self, table: &[Gf128], of_field: &[Gf128], point: &[Gf128]) -> Stepped {
        let of_symbol = equality_table(point, usize::from(END) + 1);
        let plain = RangeSums::of(of_symbol.iter().copied());
        let copied = RangeSums::of((0..).zip(&of_symbol).map(|(at, &of)| of * label_code(Some(at as u8))));
        let label = |edge: &Edge| {
            let codes = match edge.label {
                Label::Copy(_) => copied.over(edge),
                label => plain.over(edge) * label_code(label.byte(edge.first)),
            };
            edge.label.field().map_or(Gf128::ZERO, |field| codes * of_field[field.index()])
        };

        let mut entries: Vec<Gf128> = Vec::new();
        let mut weights: Vec<Gf128> = Vec::new();
        let target = |state: u32| {
            entries.clear();
            weights.clear();
            for edges in self.by_target.from(state).chunk_by(|left, right| left.target == right.target) {
                entries.push(table[edges[0].target as usize]);
                weights.push(sum(edges.iter().map(|edge| plain.over(edge))));
            }
            dot(&entries, &weights)
        };
        let states = 0..self.graph.states() as u32;
        Stepped {
            targets: states.clone().map(target).collect(),
            labels: states.map(|state| sum(self.labelled.from(state).iter().map(label))).collect(),
        }
    }
}

/// A weight for each symbol, held as the sums of those before it.
struct RangeSums(Vec<Gf128>);

impl RangeSums {
    fn of(weights: impl Iterator<Item = Gf128>) -> Self {
        let mut sums = vec![Gf128::ZERO];
        weights.for_each(|weight| sums.push(sums[sums.len() - 1] ^ weight));
        Self(sums)
    }

    fn over(&self, edge: &Edge) -> Gf128 {
        self.0[usize::from(edge.first)] ^ self.0[usize::from(edge.end)]
    }
}
