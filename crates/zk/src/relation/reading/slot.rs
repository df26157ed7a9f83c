//! The committed buffer that holds one value.

use crate::relation::algebra::{Octet, Ring, octet};

/// One value of a field, or nothing.
#[derive(Clone)]
pub struct Slot<R> {
    /// Where the value starts in the text, lowest bit first.
    pub position: Vec<R>,
    /// One more than the bytes. A flag is set for each byte of the value, and then one for its end.
    pub flags: Vec<R>,
    /// The value, and then zeros.
    pub bytes: Vec<Octet<R>>,
}

/// How many bits a slot commits.
pub fn slot_bits(position_bits: usize, width: usize) -> usize {
    position_bits + (width + 1) + 8 * width
}

impl<R: Ring> Slot<R> {
    /// Takes its bits in the order of [`Slot::bits`].
    pub fn read(position_bits: usize, width: usize, mut next: impl FnMut() -> R) -> Self {
        Self {
            position: (0..position_bits).map(|_| next()).collect(),
            flags: (0..=width).map(|_| next()).collect(),
            bytes: (0..width).map(|_| std::array::from_fn(|_| next())).collect(),
        }
    }

    /// The slot that holds `value`, or as much of it as fits.
    pub fn holding(position: Vec<R>, width: usize, value: Option<&[u8]>) -> Self {
        let byte = |at: usize| value.and_then(|value| value.get(at)).copied().unwrap_or(0);
        Self {
            position,
            flags: (0..=width).map(|at| R::bit(value.is_some_and(|value| at <= value.len()))).collect(),
            bytes: (0..width).map(|at| octet(byte(at))).collect(),
        }
    }

    pub fn bits(&self) -> impl Iterator<Item = R> {
        self.position.iter().copied().chain(self.content(self.bytes.len()))
    }

    /// The flags and the bytes' bits, as they would be in a slot of `width`, which is no narrower.
    pub fn content(&self, width: usize) -> impl Iterator<Item = R> {
        let bits = (0..width).flat_map(|at| self.bytes.get(at).copied().unwrap_or_else(|| octet(0)));
        (0..=width).map(|at| self.flag(at)).chain(bits)
    }

    pub fn flag(&self, at: usize) -> R {
        self.flags.get(at).copied().unwrap_or(R::zero())
    }

    pub fn is_used(&self) -> R {
        self.flags[0]
    }

    /// Whether the value has a byte `at`.
    pub fn has_byte(&self, at: usize) -> R {
        self.flag(at + 1)
    }

    /// Whether the value has exactly `len` bytes.
    pub fn ends_at(&self, len: usize) -> R {
        self.flag(len) ^ self.flag(len + 1)
    }
}
