//! Shapes of hidden text, as constraints on its bits.

use std::sync::Arc;

use zeroize::Zeroizing;

use super::algebra::{Bit, Octet, Ring, octet};
use super::amount::Amount;
use super::automaton::Automaton;
use super::total::Total;

/// A set of byte values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ByteSet([u64; 4]);

impl ByteSet {
    /// The set of these bytes. Order and repeats don't matter.
    pub const fn of(mut bytes: &[u8]) -> Self {
        let mut words = [0; 4];
        while let [byte, rest @ ..] = bytes {
            words[*byte as usize / 64] |= 1 << (*byte % 64);
            bytes = rest;
        }
        Self(words)
    }

    /// The set of all other bytes.
    pub const fn complement(self) -> Self {
        let [first, second, third, fourth] = self.0;
        Self([!first, !second, !third, !fourth])
    }

    /// Whether `byte` is in the set.
    pub const fn contains(&self, byte: u8) -> bool {
        self.0[byte as usize / 64] >> (byte % 64) & 1 == 1
    }
}

/// What is proved about a run of hidden bytes. Nothing but the run's length is revealed besides.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    /// No byte is in the set.
    Without(ByteSet),
    /// Part of a JSON string's interior: read from outside an escape, it has no unescaped quote and doesn't
    /// end on a backslash that opens one.
    JsonString,
    /// A number spelled as an [`Amount`] is, whose value is at least this one.
    AtLeast(Amount),
    /// A text that the automaton accepts.
    Automaton(Automaton),
    /// Numbers whose sum is within bounds.
    Total(Arc<Total>),
}

impl Shape {
    /// Every byte is in `alphabet`.
    pub const fn within(alphabet: ByteSet) -> Self {
        Self::Without(alphabet.complement())
    }

    /// Whether `text` has this shape.
    pub fn admits(&self, text: &[u8]) -> bool {
        match self {
            Self::Without(set) => text.iter().fold(true, |all, &byte| all & !set.contains(byte)),
            Self::Automaton(automaton) => automaton.admits(text),
            Self::JsonString | Self::AtLeast(_) | Self::Total(_) => {
                self.trace(text, &mut Zeroizing::new(Vec::new()))
            }
        }
    }

    /// The same texts as an automaton, if runs of this shape can be scanned.
    pub(super) fn automaton(&self) -> Option<Automaton> {
        let in_string =
            |&escaped: &bool, byte: u8| (escaped || byte != b'"').then_some(!escaped && byte == b'\\');
        match self {
            Self::Without(set) => {
                Automaton::explore((), |_, byte| (!set.contains(byte)).then_some(()), |_| true).ok()
            }
            Self::JsonString => Automaton::explore(false, in_string, |escaped| !escaped).ok(),
            Self::AtLeast(_) | Self::Total(_) => None,
            Self::Automaton(automaton) => Some(automaton.clone()),
        }
    }

    /// Appends the bits that the prover commits for `text`, and says whether it has this shape.
    pub(super) fn trace(&self, text: &[u8], hints: &mut Vec<Bit>) -> bool {
        if let Self::Automaton(automaton) = self {
            // After a refusal the state starts anew, in a proof that will fail.
            text.iter().fold(0, |state, &byte| {
                let next = automaton.next(state, automaton.class_of(byte)).unwrap_or(0);
                hints.extend(Bit::spell(next, automaton.state_bits()));
                next
            });
            return automaton.admits(text);
        }
        let mut trace = Trace { hints, broken: false };
        self.constrain(text.iter().copied().map(octet), &mut trace);
        !trace.broken
    }

    /// The highest degree of its constraints on committed bytes.
    pub(super) fn degree(&self) -> usize {
        if let Self::Automaton(automaton) = self { 8 + automaton.state_bits() } else { 9 }
    }

    /// How many bits the prover commits for a run of `len` bytes, besides the bytes.
    pub(super) fn hints(&self, len: usize) -> usize {
        match self {
            Self::Without(_) => 0,
            Self::JsonString => len,
            Self::AtLeast(_) => Amount::hints(len),
            Self::Total(total) => total.hints(len),
            Self::Automaton(automaton) => len * automaton.state_bits(),
        }
    }

    /// The constraints of the shapes that need only bits. An automaton needs the field, and here always fails.
    #[inline(never)]
    pub(super) fn constrain<C: Checker>(
        &self,
        text: impl ExactSizeIterator<Item = Octet<C::Bit>>,
        checker: &mut C,
    ) {
        match self {
            Self::Without(set) => {
                let members: Vec<u8> = (0..=u8::MAX).filter(|&byte| set.contains(byte)).collect();
                text.for_each(|byte| checker.require_zero(is_among(&byte, &members)));
            }
            Self::JsonString => {
                let mut escaped = C::Bit::zero();
                for byte in text {
                    checker.require_zero(is_among(&byte, b"\"") * escaped.not());
                    escaped = checker.commit(is_among(&byte, b"\\") * escaped.not());
                }
                checker.require_zero(escaped);
            }
            Self::AtLeast(amount) => amount.constrain(text, checker),
            Self::Total(total) => total.constrain(text, checker),
            Self::Automaton(_) => checker.require_zero(C::Bit::bit(true)),
        }
    }

    /// Appends a prefix-free encoding.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Without(set) => {
                out.push(0);
                out.extend(set.0.iter().flat_map(|word| word.to_le_bytes()));
            }
            Self::JsonString => out.push(1),
            Self::AtLeast(amount) => {
                let text = amount.to_string();
                out.extend([2, text.len() as u8]);
                out.extend(text.bytes());
            }
            Self::Automaton(automaton) => {
                out.push(3);
                out.extend(automaton.digest());
            }
            Self::Total(total) => {
                out.push(4);
                total.encode(out);
            }
        }
    }
}

/// Takes a shape's constraints.
pub trait Checker {
    type Bit: Ring;

    /// Returns a committed bit that is constrained to equal `value`, and so has degree 1.
    fn commit(&mut self, value: Self::Bit) -> Self::Bit;

    fn require_zero(&mut self, value: Self::Bit);
}

/// Runs constraints on plain bits.
pub struct Trace<'a> {
    pub hints: &'a mut Vec<Bit>,
    pub broken: bool,
}

impl Checker for Trace<'_> {
    type Bit = Bit;

    fn commit(&mut self, value: Bit) -> Bit {
        self.hints.push(value);
        value
    }

    fn require_zero(&mut self, value: Bit) {
        self.broken |= value.0;
    }
}

/// One if `bits` equal the low bits of a member, else zero; the degree is at most `bits.len()`.
///
/// `members` are sorted, distinct, and agree on all their higher bits.
pub fn is_among<R: Ring>(bits: &[R], members: &[u8]) -> R {
    let undecided = !members.is_empty() && members.len() < 1 << bits.len();
    let Some((&top, rest)) = bits.split_last().filter(|_| undecided) else {
        return R::bit(!members.is_empty());
    };
    match members.split_at(members.partition_point(|member| member >> rest.len() & 1 == 0)) {
        (clear, []) => top.not() * is_among(rest, clear),
        ([], set) => top * is_among(rest, set),
        (clear, set) => {
            let if_clear = is_among(rest, clear);
            if_clear ^ (top * (if_clear ^ is_among(rest, set)))
        }
    }
}
