//! Small automata for single values and keys, which a page's reader runs one at a time.

use std::collections::HashMap;

use blindnotary_zk::relation::reading::{DatePart, Field, Label, ReadingError};

/// The most states of a [`Machine`].
const MAX_STATES: usize = 1 << 15;

/// What a byte adds to a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Out {
    /// The byte is in no value, or its value has no bytes.
    Nothing,
    Copy,
    Write(u8),
}

impl Out {
    /// A byte that all checks skip, but for the one that shows a value.
    pub const FILLER: Self = Self::Write(0);

    pub fn digit(part: DatePart, digit: u8) -> Self {
        Self::Write(part.digit(digit))
    }

    pub fn label(self, field: Field) -> Label {
        match self {
            Self::Nothing => Label::None,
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
    /// Fits no text.
    pub const NEVER: Self = Self::Either(Vec::new());

    pub fn byte(bytes: impl IntoIterator<Item = u8>, out: Out) -> Self {
        Self::Byte(bytes.into_iter().map(|byte| (byte, out)).collect())
    }

    pub fn bytes(text: &str, out: Out) -> Self {
        Self::InTurn(text.bytes().map(|byte| Self::byte([byte], out)).collect())
    }

    /// One byte that passes `test`.
    pub fn such(test: impl Fn(u8) -> bool, out: Out) -> Self {
        Self::byte((0..=u8::MAX).filter(|&byte| test(byte)), out)
    }

    pub fn then(self, next: Self) -> Self {
        Self::InTurn(vec![self, next])
    }

    pub fn or(self, other: Self) -> Self {
        Self::Either(vec![self, other])
    }

    /// The same texts, with no output.
    pub fn silent(self) -> Self {
        match self {
            Self::Byte(bytes) => Self::byte(bytes.into_iter().map(|(byte, _)| byte), Out::Nothing),
            Self::InTurn(parts) => Self::InTurn(parts.into_iter().map(Self::silent).collect()),
            Self::Either(parts) => Self::Either(parts.into_iter().map(Self::silent).collect()),
            Self::Repeated(part) => part.silent().repeated(),
        }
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

/// The states that `from` leads to without a byte. `is_reached` is all false before and after.
fn closure(choices: &[Choice], from: &[usize], is_reached: &mut [bool]) -> Vec<usize> {
    let mut reached = Vec::new();
    let mut found = from.to_vec();
    while let Some(index) = found.pop() {
        if !std::mem::replace(&mut is_reached[index], true) {
            reached.push(index);
            if let Choice::Any(targets) = &choices[index] {
                found.extend(targets);
            }
        }
    }
    reached.iter().for_each(|&index| is_reached[index] = false);
    reached.retain(|&index| !matches!(choices[index], Choice::Any(_)));
    reached.sort_unstable();
    reached
}

#[derive(Clone)]
struct State {
    /// In the order of their bytes.
    edges: Vec<(u8, u16, Out)>,
    accepts: Option<usize>,
}

/// A deterministic automaton that tells which of some patterns a text fits. It starts in state 0.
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
        let starts = Vec::from_iter(patterns.iter().enumerate().map(|(end, it)| add(&mut choices, it, end)));
        let mut is_reached = vec![false; choices.len()];
        let mut sets = vec![closure(&choices, &starts, &mut is_reached)];
        let mut by_set: HashMap<Vec<usize>, u16> = [(sets[0].clone(), 0)].into();
        let mut by_targets: HashMap<Vec<usize>, u16> = HashMap::new();
        let mut states: Vec<State> = Vec::new();
        while let Some(set) = sets.get(states.len()) {
            if sets.len() > MAX_STATES {
                return Err(ReadingError::TooMany {
                    of: "states for one value or its keys",
                    limit: MAX_STATES,
                });
            }
            let mut state = State { edges: Vec::new(), accepts: None };
            let mut steps: Vec<(u8, usize, Out)> = Vec::new();
            for &index in set {
                match choices[index] {
                    Choice::Byte(bytes, next) => {
                        steps.extend(bytes.iter().map(|&(byte, out)| (byte, next, out)))
                    }
                    Choice::Accept(pattern) => state.accepts = Some(pattern),
                    Choice::Any(_) => {}
                }
            }
            steps.sort_by_key(|step| step.0);
            for steps in steps.chunk_by(|left, right| left.0 == right.0) {
                let (byte, _, out) = steps[0];
                if steps.iter().any(|step| step.2 != out) {
                    return Err(ReadingError::Ambiguous);
                }
                let targets = by_targets.entry(steps.iter().map(|step| step.1).collect());
                let target = *targets.or_insert_with_key(|targets| {
                    *by_set.entry(closure(&choices, targets, &mut is_reached)).or_insert_with_key(|set| {
                        sets.push(set.clone());
                        sets.len() as u16 - 1
                    })
                });
                state.edges.push((byte, target, out));
            }
            states.push(state);
        }
        Ok(Self { states })
    }

    pub fn states(&self) -> usize {
        self.states.len()
    }

    pub fn step(&self, state: u16, byte: u8) -> Option<(u16, Out)> {
        let edges = &self.states[usize::from(state)].edges;
        let (_, target, out) = edges[edges.binary_search_by_key(&byte, |edge| edge.0).ok()?];
        Some((target, out))
    }

    /// The bytes with which a text may go on from `state`.
    pub fn next(&self, state: u16) -> impl Iterator<Item = u8> {
        self.states[usize::from(state)].edges.iter().map(|edge| edge.0)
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
            // NUL stands for a byte that a reader of markup passed over.
            let (next, out) = if byte == 0 { (state, Out::FILLER) } else { self.step(state, byte)? };
            state = next;
            match out {
                Out::Nothing => {}
                Out::Copy => output.push(byte),
                Out::Write(written) => output.push(written),
            }
        }
        self.accepts(state).map(|_| output)
    }
}

/// For each byte, the lowest that all the machines treat alike and that has the same `own` kind.
pub fn kinds<'a>(machines: impl IntoIterator<Item = &'a Machine>, own: impl Fn(u8) -> u8) -> [u8; 256] {
    let mut columns: [Vec<(u32, u16, Out)>; 256] = std::array::from_fn(|_| Vec::new());
    for (number, state) in (0..).zip(machines.into_iter().flat_map(|machine| &machine.states)) {
        state.edges.iter().for_each(|&(byte, to, out)| columns[usize::from(byte)].push((number, to, out)));
    }
    let kinds = Vec::from_iter((0..=u8::MAX).map(own).zip(columns));
    std::array::from_fn(|byte| {
        kinds[..byte].iter().position(|kind| *kind == kinds[byte]).unwrap_or(byte) as u8
    })
}
