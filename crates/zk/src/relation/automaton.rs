//! Regular languages over bytes, as minimal deterministic automata.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

/// The most states that an [`Automaton`] has.
pub const MAX_STATES: usize = 1 << 12;

/// The most states that are visited before equivalent ones are merged.
const MAX_EXPLORED: usize = 4 * MAX_STATES;

/// How many of a state's successors are remembered while it is explored.
pub(super) const RECENT: usize = 4;

/// Stands for refusal among the numbers of explored states, which stay below it.
const REFUSED: u16 = u16::MAX;

/// A language needs more than [`MAX_STATES`] states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shape of a hidden text is too intricate to prove: it needs more than {MAX_STATES} states")]
pub struct TooManyStates;

/// A set of texts. Automata of the same set are equal, however they were described. Clones share memory.
#[derive(Clone)]
pub struct Automaton {
    table: Arc<Table>,
    digest: [u8; 32],
}

/// State 0 is the start.
struct Table {
    /// Bytes of one class have the same transitions.
    class_of: [u8; 256],
    /// For each state and class. `None` refuses the text.
    next: Vec<Vec<Option<u16>>>,
    accepting: Vec<bool>,
}

impl Automaton {
    /// The texts on which `step` leads from `start` to a state that `accepts`. `None` refuses the text.
    pub fn explore<S: Clone + Eq + Hash>(
        start: S,
        step: impl Fn(&S, u8) -> Option<S>,
        accepts: impl Fn(&S) -> bool,
    ) -> Result<Self, TooManyStates> {
        Self::explore_kinds(|byte| byte, start, step, accepts)
    }

    /// Like [`Self::explore`], for a `step` that treats all bytes of one `kind` alike. Only one of each is tried.
    pub fn explore_kinds<S: Clone + Eq + Hash>(
        kind: impl Fn(u8) -> u8,
        start: S,
        step: impl Fn(&S, u8) -> Option<S>,
        accepts: impl Fn(&S) -> bool,
    ) -> Result<Self, TooManyStates> {
        let table = Table::explore(kind, start, step, accepts)?.minimal().with_fresh_start();
        if table.next.len() > MAX_STATES {
            return Err(TooManyStates);
        }
        Ok(Self { digest: table.digest(), table: Arc::new(table) })
    }

    /// Whether `text` is in the set.
    pub fn admits(&self, text: &[u8]) -> bool {
        let end = text.iter().try_fold(0, |state, &byte| self.next(state, self.class_of(byte)));
        end.is_some_and(|state| self.accepts(state))
    }

    /// Where `state` leads on `byte`. The start is state 0.
    pub fn step(&self, state: usize, byte: u8) -> Option<usize> {
        self.next(state, self.class_of(byte))
    }

    pub(super) fn states(&self) -> usize {
        self.table.next.len()
    }

    /// How many bits a state's number has.
    pub(super) fn state_bits(&self) -> usize {
        self.states().next_power_of_two().ilog2() as usize
    }

    pub(super) fn classes(&self) -> usize {
        self.table.next[0].len()
    }

    pub(super) fn class_of(&self, byte: u8) -> usize {
        usize::from(self.table.class_of[usize::from(byte)])
    }

    /// A number that is no state's leads nowhere.
    pub(super) fn next(&self, state: usize, class: usize) -> Option<usize> {
        self.table.next.get(state)?[class].map(usize::from)
    }

    /// Whether a text may end in `state`.
    pub fn accepts(&self, state: usize) -> bool {
        self.table.accepting.get(state) == Some(&true)
    }

    /// Whether this is just "every byte is in an alphabet".
    pub(super) fn is_alphabet(&self) -> bool {
        self.states() == 1 && self.accepts(0)
    }

    pub(super) fn digest(&self) -> &[u8; 32] {
        &self.digest
    }
}

impl PartialEq for Automaton {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Automaton {}

impl Hash for Automaton {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl fmt::Debug for Automaton {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Automaton({} states, {} classes)", self.states(), self.classes())
    }
}

/// Numbers distinct values from 0, in the order in which they first appear.
pub(super) struct Numbering<T> {
    numbers: foldhash::HashMap<T, usize>,
    pub values: Vec<T>,
}

impl<T: Clone + Eq + Hash> Numbering<T> {
    pub fn new() -> Self {
        Self { numbers: Default::default(), values: Vec::new() }
    }

    pub fn number(&mut self, value: T) -> usize {
        *self.numbers.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() - 1
        })
    }

    /// Like [`Self::number`], but first tries the numbers in `recent`, and keeps those up to date. Most bytes
    /// lead where a neighbour led, and comparing is far cheaper than hashing.
    pub fn number_near(&mut self, value: T, recent: &mut [usize; RECENT]) -> usize {
        if let Some(&number) = recent.iter().find(|&&number| self.values[number] == value) {
            return number;
        }
        recent.rotate_right(1);
        recent[0] = self.number(value);
        recent[0]
    }
}

impl Table {
    /// Numbers the reachable states breadth first, and the classes by their lowest bytes.
    fn explore<S: Clone + Eq + Hash>(
        kind: impl Fn(u8) -> u8,
        start: S,
        step: impl Fn(&S, u8) -> Option<S>,
        accepts: impl Fn(&S) -> bool,
    ) -> Result<Self, TooManyStates> {
        let mut kinds = Numbering::new();
        let kind_of: [usize; 256] = std::array::from_fn(|byte| kinds.number(kind(byte as u8)));
        let mut lowest = vec![0; kinds.values.len()];
        (0..=u8::MAX).rev().for_each(|byte| lowest[kind_of[usize::from(byte)]] = byte);
        let mut states = Numbering::new();
        states.number(start);
        let mut by_kind = vec![Vec::new(); lowest.len()];
        let mut accepting = Vec::new();
        while let Some(state) = states.values.get(accepting.len()).cloned() {
            if states.values.len() > MAX_EXPLORED {
                return Err(TooManyStates);
            }
            let mut recent = [0; RECENT];
            for (&byte, column) in lowest.iter().zip(&mut by_kind) {
                column.push(
                    step(&state, byte).map_or(REFUSED, |next| states.number_near(next, &mut recent) as u16),
                );
            }
            accepting.push(accepts(&state));
        }
        let mut classes = Numbering::new();
        let of_kinds: Vec<u8> = by_kind.iter().map(|column| classes.number(column) as u8).collect();
        let class_of = kind_of.map(|kind| of_kinds[kind]);
        let row = |state: usize| {
            classes.values.iter().map(|column| Some(column[state]).filter(|&next| next != REFUSED)).collect()
        };
        Ok(Self { class_of, next: (0..accepting.len()).map(row).collect(), accepting })
    }

    /// Moore's algorithm. One more state stands for refusal, so states that can't accept merge with it.
    fn minimal(&self) -> Self {
        let refusal = self.next.len();
        let mut part_of: Vec<usize> =
            self.accepting.iter().chain([&false]).map(|&accepting| usize::from(accepting)).collect();
        let mut count = 0;
        let refusing = vec![None; self.next[0].len()];
        loop {
            let mut parts = Numbering::new();
            let finer = self.next.iter().chain([&refusing]).zip(&part_of).map(|(row, &part)| {
                let targets = row.iter().map(|next| part_of[next.map_or(refusal, usize::from)] as u16);
                parts.number((part, targets.collect::<Vec<_>>()))
            });
            part_of = finer.collect();
            if std::mem::replace(&mut count, parts.values.len()) == parts.values.len() {
                break;
            }
        }
        let mut member = vec![0; count];
        (0..refusal).rev().for_each(|state| member[part_of[state]] = state);
        let step = |&state: &usize, byte: u8| {
            let part = part_of[usize::from(self.next[state][usize::from(self.class_of[usize::from(byte)])]?)];
            (part != part_of[refusal]).then_some(member[part])
        };
        Self::explore(|byte| self.class_of[usize::from(byte)], 0, step, |&state| self.accepting[state])
            .expect("merging adds no states")
    }

    /// Makes sure that only the empty text ends in state 0, unless that state accepts.
    fn with_fresh_start(mut self) -> Self {
        if !self.accepting[0] && self.next.iter().flatten().any(|&next| next == Some(0)) {
            let copy = self.next.len() as u16;
            self.next.iter_mut().flatten().flatten().filter(|next| **next == 0).for_each(|next| *next = copy);
            self.next.push(self.next[0].clone());
            self.accepting.push(false);
        }
        self
    }

    fn digest(&self) -> [u8; 32] {
        let mut bytes = self.class_of.to_vec();
        for (row, &accepting) in self.next.iter().zip(&self.accepting) {
            bytes.push(u8::from(accepting));
            bytes.extend(row.iter().flat_map(|next| next.unwrap_or(u16::MAX).to_le_bytes()));
        }
        blake3::derive_key("blindnotary zk automaton v2", &bytes)
    }
}
