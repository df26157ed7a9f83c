//! The one smallest graph that behaves like a given one.

use std::ops::Range;

use super::machine::{Edge, Graph, push_edge};

/// In place of a part, or of a number.
const NONE: u32 = u32::MAX;

/// Drops the states that can't reach `done`, merges those that behave alike, and numbers the rest breadth
/// first from state 0. Returns that graph and the new number of `done`, unless state 0 was dropped.
pub fn of(graph: &Graph, done: u32) -> Option<(Graph, u32)> {
    let mut sources: Vec<Vec<u32>> = vec![Vec::new(); graph.states()];
    for state in 0..graph.states() as u32 {
        for edge in graph.from(state) {
            let sources = &mut sources[edge.target as usize];
            if sources.last() != Some(&state) {
                sources.push(state);
            }
        }
    }

    // States that are dropped are in no part.
    let mut part_of = vec![NONE; graph.states()];
    let mut live = Vec::new();
    let mut found = vec![done];
    while let Some(state) = found.pop() {
        if std::mem::replace(&mut part_of[state as usize], 0) == NONE {
            live.push(state);
            found.extend(&sources[state as usize]);
        }
    }
    refine(&Packed::of(graph, &part_of), &sources, live, &mut part_of);

    let part = |state: u32| Some(part_of[state as usize]).filter(|&part| part != NONE);
    let mut member = vec![0; graph.states()];
    for state in 0..graph.states() as u32 {
        part(state).into_iter().for_each(|part| member[part as usize] = state);
    }
    let mut parts = vec![part(0)?];
    let mut numbers = vec![NONE; graph.states()];
    numbers[parts[0] as usize] = 0;
    let mut edges = Vec::new();
    let mut minimal = Graph::default();
    while let Some(&source) = parts.get(minimal.states()) {
        for edge in graph.from(member[source as usize]) {
            let Some(part) = part(edge.target) else { continue };
            if numbers[part as usize] == NONE {
                numbers[part as usize] = parts.len() as u32;
                parts.push(part);
            }
            push_edge(&mut edges, Edge { target: numbers[part as usize], ..*edge });
        }
        minimal.push(edges.drain(..));
    }
    Some((minimal, numbers[part(done)? as usize]))
}

/// Hopcroft's refinement: it looks again only at the states whose targets have moved to a new part, and the
/// largest group of a part that splits stays, so a state moves only a logarithmic number of times.
fn refine(packed: &Packed, sources: &[Vec<u32>], mut unsettled: Vec<u32>, part_of: &mut [u32]) {
    // A part's list may also have states that have left it.
    let mut members = vec![unsettled.clone()];
    let mut sizes = vec![unsettled.len()];
    let mut is_unsettled = vec![false; part_of.len()];
    let mut edges = Vec::new();
    while !unsettled.is_empty() {
        edges.clear();
        let describe = |&state: &u32| {
            let start = edges.len();
            packed.describe(state, part_of, &mut edges);
            start..edges.len()
        };
        let spans = Vec::from_iter(unsettled.iter().map(describe));
        let mut numbers = foldhash::HashMap::default();
        let number = |(state, span): (u32, Range<usize>)| {
            is_unsettled[state as usize] = false;
            let new = numbers.len() as u32;
            (part_of[state as usize], *numbers.entry(&edges[span]).or_insert(new), state)
        };
        let mut described: Vec<(u32, u32, u32)> = unsettled.drain(..).zip(spans).map(number).collect();
        described.sort_unstable_by_key(|&(part, number, _)| u64::from(part) << 32 | u64::from(number));
        for described in described.chunk_by(|left, right| left.0 == right.0) {
            let part = described[0].0 as usize;
            let groups = described.chunk_by(|left, right| left.1 == right.1);
            let mut groups: Vec<Vec<u32>> =
                groups.map(|group| group.iter().map(|it| it.2).collect()).collect();
            groups.sort_by_key(Vec::len);
            // Settled members have no edge to a new part, so they differ from all of these, and are one more
            // group.
            let settled = sizes[part] - described.len();
            if let Some(largest) = groups.pop_if(|largest| largest.len() > settled) {
                described.iter().for_each(|it| part_of[it.2 as usize] = NONE);
                let mut settled = std::mem::replace(&mut members[part], largest);
                settled.retain(|&state| part_of[state as usize] == part as u32);
                members[part].iter().for_each(|&state| part_of[state as usize] = part as u32);
                groups.push(settled);
            }
            for group in groups.into_iter().filter(|group| !group.is_empty()) {
                for &state in &group {
                    part_of[state as usize] = sizes.len() as u32;
                    let is_news =
                        |&&source: &&u32| !std::mem::replace(&mut is_unsettled[source as usize], true);
                    unsettled.extend(sources[state as usize].iter().filter(is_news));
                }
                sizes[part] -= group.len();
                sizes.push(group.len());
                members.push(group);
            }
        }
    }
}

/// Each state's edges to live states, as numbers, which are quick to compare and to hash. From the lowest bit
/// up, one has the target, the label, the first symbol and the symbol after the last.
struct Packed {
    edges: Vec<u64>,
    /// Where each state's edges start, and where the last one's end.
    starts: Vec<usize>,
}

impl Packed {
    const LABEL: u32 = 20;
    const FIRST: u32 = 44;
    const END: u32 = 54;
    const TARGET: u64 = (1 << Self::LABEL) - 1;

    fn of(graph: &Graph, part_of: &[u32]) -> Self {
        assert!(graph.states() as u64 <= Self::TARGET);
        let pack = |edge: &Edge| {
            let label = edge.label.encoded().into_iter().fold(0, |label, byte| label << 8 | u64::from(byte));
            let symbols = u64::from(edge.first) << Self::FIRST | u64::from(edge.end) << Self::END;
            symbols | label << Self::LABEL | u64::from(edge.target)
        };
        let mut packed = Self { edges: Vec::with_capacity(graph.edges().len()), starts: vec![0] };
        for state in 0..graph.states() as u32 {
            packed.edges.extend(
                graph.from(state).iter().filter(|edge| part_of[edge.target as usize] != NONE).map(pack),
            );
            packed.starts.push(packed.edges.len());
        }
        packed
    }

    /// Appends what a state does, with parts for targets. Edges that then come to the same are joined.
    fn describe(&self, state: u32, part_of: &[u32], out: &mut Vec<u64>) {
        let effect = |edge: u64| edge & ((1 << Self::FIRST) - 1);
        let without_end = |edge: u64| edge & ((1 << Self::END) - 1);
        // What an edge that goes on from the last one has besides its end.
        let mut sequel = u64::MAX;
        for &edge in &self.edges[self.starts[state as usize]..self.starts[state as usize + 1]] {
            let edge = edge & !Self::TARGET | u64::from(part_of[(edge & Self::TARGET) as usize]);
            match out.last_mut() {
                Some(last) if without_end(edge) == sequel => *last = without_end(*last) | (edge ^ sequel),
                _ => out.push(edge),
            }
            sequel = edge >> Self::END << Self::FIRST | effect(edge);
        }
    }
}
