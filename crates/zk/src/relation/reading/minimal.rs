//! The one smallest graph that behaves like a given one.

use super::machine::{Edge, Graph, push_edge};
use crate::relation::automaton::Numbering;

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
    let mut part_of: Vec<Option<u32>> = vec![None; graph.states()];
    let mut live = Vec::new();
    let mut found = vec![done];
    while let Some(state) = found.pop() {
        if part_of[state as usize].replace(0).is_none() {
            live.push(state);
            found.extend(&sources[state as usize]);
        }
    }
    refine(graph, &sources, live, &mut part_of);

    let mut member = vec![0; graph.states()];
    for (state, part) in (0..).zip(&part_of) {
        if let Some(part) = *part {
            member[part as usize] = state;
        }
    }
    let mut parts = Numbering::new();
    parts.number(part_of[0]?);
    let mut minimal = Graph::default();
    while let Some(&part) = parts.values.get(minimal.states()) {
        let edges = edges_to_parts(graph, member[part as usize], &part_of);
        minimal.push(edges.into_iter().map(|edge| Edge { target: parts.number(edge.target) as u32, ..edge }));
    }
    Some((minimal, parts.number(part_of[done as usize]?) as u32))
}

/// Moore's algorithm, which looks again only at the states whose targets have moved to a new part.
fn refine(graph: &Graph, sources: &[Vec<u32>], mut unsettled: Vec<u32>, part_of: &mut [Option<u32>]) {
    let mut sizes = vec![unsettled.len()];
    while !unsettled.is_empty() {
        let describe = |state: u32| (part_of[state as usize], edges_to_parts(graph, state, part_of), state);
        let mut described: Vec<_> = unsettled.drain(..).map(describe).collect();
        described.sort_unstable();
        for members in described.chunk_by(|left, right| left.0 == right.0) {
            let part = members[0].0.expect("the sources of live states are live") as usize;
            let mut groups: Vec<_> = members.chunk_by(|left, right| left.1 == right.1).collect();
            // Settled members have no edge to a new part, so they differ from all of these, and keep the
            // part's number. If there are none, the largest group keeps it.
            if members.len() == sizes[part] {
                groups.sort_by_key(|group| group.len());
                groups.pop();
            }
            for group in groups {
                for &(_, _, state) in group {
                    part_of[state as usize] = Some(sizes.len() as u32);
                    unsettled.extend(&sources[state as usize]);
                }
                sizes[part] -= group.len();
                sizes.push(group.len());
            }
        }
        unsettled.sort_unstable();
        unsettled.dedup();
    }
}

fn edges_to_parts(graph: &Graph, state: u32, part_of: &[Option<u32>]) -> Vec<Edge> {
    let mut edges = Vec::with_capacity(graph.from(state).len());
    for edge in graph.from(state) {
        if let Some(target) = part_of[edge.target as usize] {
            push_edge(&mut edges, Edge { target, ..*edge });
        }
    }
    edges
}
