//! Deterministic automata for the parts of a token that vary. Matching in the clear and the reader share them.

use std::collections::HashMap;
use std::hash::Hash;

use blindnotary_zk::relation::reading::ByteSet;

use super::cut::lexers::{ESCAPE, Lexer, Step};
use crate::compile::machine::Out;

/// It starts in state 0.
pub struct Table {
    states: Vec<State>,
}

struct State {
    edges: Vec<Edge>,
    accepts: bool,
}

#[derive(Clone, Copy)]
pub struct Edge {
    pub bytes: ByteSet,
    pub target: u32,
    pub out: Out,
}

impl Table {
    /// The table of all states that `step` reaches from `start`. No table takes [`ESCAPE`].
    pub fn explore<S: Copy + Eq + Hash>(
        start: S,
        step: impl Fn(S, u8) -> Option<(S, Out)>,
        accepts: impl Fn(S) -> bool,
    ) -> Self {
        let mut found = vec![start];
        let mut numbers = HashMap::from([(start, 0)]);
        let mut states = Vec::new();
        while let Some(&state) = found.get(states.len()) {
            let mut steps: Vec<((S, Out), Vec<u8>)> = Vec::new();
            for byte in (0..=u8::MAX).filter(|&byte| byte != ESCAPE) {
                let Some(next) = step(state, byte) else { continue };
                match steps.iter_mut().rfind(|(other, _)| *other == next) {
                    Some((_, bytes)) => bytes.push(byte),
                    None => steps.push((next, vec![byte])),
                }
            }
            let edges = steps.into_iter().map(|((next, out), bytes)| {
                let target = *numbers.entry(next).or_insert_with(|| {
                    found.push(next);
                    found.len() as u32 - 1
                });
                Edge { bytes: ByteSet::of(&bytes), target, out }
            });
            states.push(State { edges: edges.collect(), accepts: accepts(state) });
        }
        Self { states }
    }

    /// Like [`Table::explore`], with no output.
    pub fn silent<S: Copy + Eq + Hash>(
        start: S,
        step: impl Fn(S, u8) -> Option<S>,
        accepts: impl Fn(S) -> bool,
    ) -> Self {
        Self::explore(start, |state, byte| Some((step(state, byte)?, Out::Nothing)), accepts)
    }

    /// The table of the texts whose last byte ends `lexer`.
    pub fn of(lexer: impl Lexer + Eq + Hash) -> Self {
        let step = |state, byte| match Lexer::step(state?, byte)? {
            Step::To(next) => Some(Some(next)),
            Step::Done => Some(None),
        };
        Self::silent(Some(lexer), step, |state| state.is_none())
    }

    pub fn states(&self) -> usize {
        self.states.len()
    }

    pub fn edges(&self, state: u32) -> &[Edge] {
        &self.states[state as usize].edges
    }

    pub fn accepts(&self, state: u32) -> bool {
        self.states[state as usize].accepts
    }

    pub fn step(&self, state: u32, byte: u8) -> Option<u32> {
        self.edges(state).iter().find(|edge| edge.bytes.contains(byte)).map(|edge| edge.target)
    }

    pub fn fits(&self, text: &[u8]) -> bool {
        text.iter().try_fold(0, |state, &byte| self.step(state, byte)).is_some_and(|end| self.accepts(end))
    }
}

impl std::fmt::Debug for Table {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Table({} states)", self.states())
    }
}
