//! Sets of bytes that a state treats alike, so that building a reader tries one byte of each.

use std::hash::Hash;
use std::ops::Range;

use crate::relation::automaton::Numbering;

/// A set of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ByteSet([u64; 4]);

impl ByteSet {
    /// The set of these bytes.
    pub const fn of(mut bytes: &[u8]) -> Self {
        let mut set = Self([0; 4]);
        while let [byte, rest @ ..] = bytes {
            set.0[*byte as usize / 64] |= 1 << (*byte % 64);
            bytes = rest;
        }
        set
    }

    /// The set of the bytes that pass `test`.
    pub fn such(test: impl Fn(u8) -> bool) -> Self {
        Self::of(&Vec::from_iter((0..=u8::MAX).filter(|&byte| test(byte))))
    }

    /// Whether it has `byte`.
    #[inline]
    pub fn contains(self, byte: u8) -> bool {
        self.0[usize::from(byte / 64)] >> (byte % 64) & 1 == 1
    }

    /// Whether it shares a byte with `other`.
    pub fn meets(self, other: Self) -> bool {
        !self.zip(other, |left, right| left & right).is_empty()
    }

    /// The bytes that it or `other` has.
    pub fn or(self, other: Self) -> Self {
        self.zip(other, |left, right| left | right)
    }

    pub(super) fn range(range: Range<u16>) -> Self {
        let from =
            |start: u16, word: usize| u64::MAX.unbounded_shl(start.saturating_sub(64 * word as u16).into());
        Self(std::array::from_fn(|word| from(range.start, word) & !from(range.end, word)))
    }

    fn zip(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|word| combine(self.0[word], other.0[word])))
    }

    fn is_empty(self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub(super) fn lowest(self) -> Option<u8> {
        let word = self.0.iter().position(|&word| word != 0)?;
        Some(64 * word as u8 + self.0[word].trailing_zeros() as u8)
    }

    /// The longest ranges that it has, in order.
    pub(super) fn ranges(self) -> impl Iterator<Item = Range<u16>> {
        let carry = |word: usize| word.checked_sub(1).map_or(0, |before| self.0[before] >> 63);
        let mut bounds = Self(std::array::from_fn(|word| self.0[word] ^ (self.0[word] << 1 | carry(word))));
        let mut next = move || {
            let bound = bounds.lowest()?;
            bounds.0[usize::from(bound / 64)] ^= 1 << (bound % 64);
            Some(u16::from(bound))
        };
        std::iter::from_fn(move || Some(next()?..next().unwrap_or(256)))
    }
}

/// Adds `bytes` to the set with this key.
pub(super) fn gather<K: PartialEq>(sets: &mut Vec<(K, ByteSet)>, key: K, bytes: ByteSet) {
    match sets.iter_mut().find(|(other, _)| *other == key) {
        Some((_, set)) => *set = set.or(bytes),
        None => sets.push((key, bytes)),
    }
}

/// Sets of bytes that don't overlap. A state treats the bytes of one alike, and refuses those of none.
#[derive(Clone, Debug)]
pub struct Kinds(pub(super) Vec<ByteSet>);

impl Kinds {
    /// All bytes, sorted by their keys.
    pub fn by<K: Clone + Eq + Hash>(key: impl Fn(u8) -> K) -> Self {
        let mut keys = Numbering::new();
        let mut sets = Vec::new();
        (0..=u8::MAX).for_each(|byte| gather(&mut sets, keys.number(key(byte)), ByteSet::of(&[byte])));
        Self(sets.into_iter().map(|(_, set)| set).collect())
    }

    /// Makes all bytes one kind.
    pub(super) fn reset(&mut self) {
        self.0.clear();
        self.0.push(ByteSet::range(0..256));
    }

    /// Refuses the bytes that aren't in `set`.
    pub fn keep(&mut self, set: ByteSet) {
        self.0.iter_mut().for_each(|kind| *kind = kind.zip(set, |kind, set| kind & set));
        self.0.retain(|kind| !kind.is_empty());
    }

    /// Parts the bytes of `set` from the others.
    pub fn split(&mut self, set: ByteSet) {
        for index in 0..self.0.len() {
            let inside = self.0[index].zip(set, |kind, set| kind & set);
            let outside = self.0[index].zip(set, |kind, set| kind & !set);
            if !inside.is_empty() && !outside.is_empty() {
                self.0[index] = outside;
                self.0.push(inside);
            }
        }
    }

    /// Parts the bytes that `other` tells apart.
    pub fn split_like(&mut self, other: &Self) {
        other.0.iter().for_each(|&set| self.split(set));
    }
}
