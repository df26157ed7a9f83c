//! Small automata for single values and keys, which a page's reader runs one at a time.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use blindnotary_zk::relation::reading::{DatePart, Field, Label, ReadingError};

use crate::escapes::spellings;

/// The most states of a [`Machine`] before equal ones are merged.
const MAX_STATES: usize = 4096;

/// What a byte adds to a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Out {
    Copy,
    Write(u8),
}

impl Out {
    /// A byte that the checks on amounts and dates skip.
    pub const FILLER: Self = Self::Write(b' ');

    pub fn digit(part: DatePart, digit: u8) -> Self {
        Self::Write(part.digit(digit))
    }

    pub fn label(self, field: Field) -> Label {
        match self {
            Self::Copy => Label::Copy(field),
            Self::Write(byte) => Label::Write(field, byte),
        }
    }
}

/// A regular expression with output. A byte's output must follow from it and the bytes before it.
#[derive(Clone)]
pub enum Pattern {
    Byte(Vec<(u8, Out)>),
    InTurn(Vec<Self>),
    Either(Vec<Self>),
    /// Any number of times, or none.
    Repeated(Box<Self>),
}

impl Pattern {
    pub fn byte(bytes: impl IntoIterator<Item = u8>, out: Out) -> Self {
        Self::Byte(bytes.into_iter().map(|byte| (byte, out)).collect())
    }

    pub fn bytes(text: &str, out: Out) -> Self {
        Self::InTurn(text.bytes().map(|byte| Self::byte([byte], out)).collect())
    }

    /// Any usual spelling of `text` inside a JSON string.
    pub fn text(text: &str, out: Out) -> Self {
        Self::Either(spellings(text).iter().map(|spelling| Self::bytes(spelling, out)).collect())
    }

    pub fn then(self, next: Self) -> Self {
        Self::InTurn(vec![self, next])
    }

    pub fn or(self, other: Self) -> Self {
        Self::Either(vec![self, other])
    }

    pub fn optional(self) -> Self {
        self.or(Self::InTurn(Vec::new()))
    }

    pub fn repeated(self) -> Self {
        Self::Repeated(self.into())
    }

    pub fn times(self, fewest: usize, most: usize) -> Self {
        Self::InTurn(
            (0..most).map(|at| if at < fewest { self.clone() } else { self.clone().optional() }).collect(),
        )
    }
}

/// A state of Thompson's construction.
enum Choice<'a> {
    Byte(&'a [(u8, Out)], usize),
    Any(Vec<usize>),
    Accept(usize),
}

/// Adds the states for `pattern` followed by the state `next`, and returns the first.
fn add<'a>(choices: &mut Vec<Choice<'a>>, pattern: &'a Pattern, next: usize) -> usize {
    let choice = match pattern {
        Pattern::Byte(bytes) => Choice::Byte(bytes, next),
        Pattern::InTurn(parts) => return parts.iter().rfold(next, |next, part| add(choices, part, next)),
        Pattern::Either(parts) => Choice::Any(parts.iter().map(|part| add(choices, part, next)).collect()),
        Pattern::Repeated(part) => {
            let again = choices.len();
            choices.push(Choice::Any(Vec::new()));
            choices[again] = Choice::Any(vec![add(choices, part, again), next]);
            return again;
        }
    };
    choices.push(choice);
    choices.len() - 1
}

/// The states that `from` leads to without a byte.
fn closure(choices: &[Choice], mut from: Vec<usize>) -> Vec<usize> {
    let mut reached = BTreeSet::new();
    while let Some(index) = from.pop() {
        if let (true, Choice::Any(targets)) = (reached.insert(index), &choices[index]) {
            from.extend(targets);
        }
    }
    reached.into_iter().filter(|&index| !matches!(choices[index], Choice::Any(_))).collect()
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// In the order of their bytes.
    edges: Vec<(u8, u16, Out)>,
    accepts: Option<usize>,
}

/// A minimal deterministic automaton that tells which of some patterns a text fits. It starts in state 0.
#[derive(Clone)]
pub struct Machine {
    states: Vec<State>,
}

impl Machine {
    pub fn of(pattern: Pattern) -> Result<Self, ReadingError> {
        Self::choosing(&[pattern])
    }

    /// No text may fit two of the patterns.
    pub fn choosing(patterns: &[Pattern]) -> Result<Self, ReadingError> {
        let mut choices: Vec<Choice> = (0..patterns.len()).map(Choice::Accept).collect();
        let starts =
            patterns.iter().enumerate().map(|(end, pattern)| add(&mut choices, pattern, end)).collect();
        let mut sets = vec![closure(&choices, starts)];
        let mut numbers: HashMap<Vec<usize>, u16> = HashMap::new();
        let mut states: Vec<State> = Vec::new();
        while let Some(set) = sets.get(states.len()) {
            if sets.len() > MAX_STATES {
                return Err(ReadingError::TooMany {
                    of: "states for one value or its keys",
                    limit: MAX_STATES,
                });
            }
            let mut state = State { edges: Vec::new(), accepts: None };
            let mut steps: BTreeMap<u8, (Out, Vec<usize>)> = BTreeMap::new();
            for &index in set {
                match choices[index] {
                    Choice::Byte(bytes, next) => bytes.iter().for_each(|&(byte, out)| {
                        let step = steps.entry(byte).or_insert((out, Vec::new()));
                        assert_eq!(step.0, out, "a byte's output must not depend on later bytes");
                        step.1.push(next);
                    }),
                    Choice::Accept(pattern) => state.accepts = Some(pattern),
                    Choice::Any(_) => {}
                }
            }
            for (byte, (out, targets)) in steps {
                let target = *numbers.entry(targets).or_insert_with_key(|targets| {
                    sets.push(closure(&choices, targets.clone()));
                    sets.len() as u16 - 1
                });
                state.edges.push((byte, target, out));
            }
            states.push(state);
        }
        Ok(Self { states: minimal(&states) })
    }

    pub fn states(&self) -> usize {
        self.states.len()
    }

    pub fn step(&self, state: u16, byte: u8) -> Option<(u16, Out)> {
        let edges = &self.states[usize::from(state)].edges;
        let (_, target, out) = edges[edges.binary_search_by_key(&byte, |edge| edge.0).ok()?];
        Some((target, out))
    }

    /// The index of the pattern that a text fits if it ends in `state`.
    pub fn accepts(&self, state: u16) -> Option<usize> {
        self.states[usize::from(state)].accepts
    }

    /// The output for a text that it accepts.
    pub fn run(&self, text: &[u8]) -> Option<Vec<u8>> {
        let mut state = 0;
        let mut output = Vec::new();
        for &byte in text {
            let (next, out) = self.step(state, byte)?;
            state = next;
            output.push(if let Out::Write(written) = out { written } else { byte });
        }
        self.accepts(state).map(|_| output)
    }

    /// What each state does on `byte`. Bytes with equal columns are of one kind.
    pub fn column(&self, byte: u8) -> impl Iterator<Item = Option<(u16, Out)>> {
        (0..self.states.len() as u16).map(move |state| self.step(state, byte))
    }
}

/// Merges equal states by Moore's algorithm. A reader has a copy of each for every set of keys already seen.
fn minimal(states: &[State]) -> Vec<State> {
    let mut part_of: Vec<u16> = vec![0; states.len()];
    loop {
        let mut parts: Vec<State> = Vec::new();
        let mut numbers: HashMap<State, u16> = HashMap::new();
        let number = |state: &State| {
            let edges = state.edges.iter().map(|&(byte, to, out)| (byte, part_of[usize::from(to)], out));
            *numbers.entry(State { edges: edges.collect(), accepts: state.accepts }).or_insert_with_key(
                |part| {
                    parts.push(part.clone());
                    parts.len() as u16 - 1
                },
            )
        };
        let refined: Vec<u16> = states.iter().map(number).collect();
        if refined == part_of {
            return parts;
        }
        part_of = refined;
    }
}
