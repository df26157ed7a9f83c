//! Working memory that starts on a cache line, so that no register's load or store straddles two.

use std::ops::{Deref, DerefMut};

use blindnotary_crypto::Secret;
use bytemuck::Pod;

/// The bytes in a line of the cache.
pub(super) const LINE: usize = 64;

/// Items that are wiped on drop. They are cut from a longer vector, because glibc can't reuse the gap that
/// an aligned allocation leaves for another of the same size.
#[derive(Clone, Default)]
pub struct Aligned<T: Pod> {
    padded: Secret<T>,
    start: usize,
}

impl<T: Pod> Aligned<T> {
    /// No items, and room for so many. Growing past that leaves a copy behind.
    pub(super) fn with_capacity(capacity: usize) -> Self {
        let mut padded = Secret::new(Vec::<T>::with_capacity(capacity + LINE / size_of::<T>()));
        let start = padded.as_ptr().addr().wrapping_neg() % LINE / size_of::<T>();
        padded.resize(start, T::zeroed());
        Self { padded, start }
    }

    /// `len` zeros.
    pub fn new(len: usize) -> Self {
        let mut zeros = Self::with_capacity(len);
        zeros.resize(len);
        zeros
    }

    /// Cuts the items short, or adds zeros.
    pub(super) fn resize(&mut self, len: usize) {
        self.padded.resize(self.start + len, T::zeroed());
    }

    #[inline(always)]
    pub(super) fn extend(&mut self, items: &[T]) {
        self.padded.extend_from_slice(items);
    }

    #[inline(always)]
    pub(super) fn extend_by(&mut self, items: impl Iterator<Item = T>) {
        self.padded.extend(items);
    }

    /// Forgets the last `count` items.
    #[inline(always)]
    pub(super) fn retract(&mut self, count: usize) {
        let len = self.padded.len() - count;
        self.padded.truncate(len);
    }
}

impl<T: Pod> Deref for Aligned<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.padded[self.start..]
    }
}

impl<T: Pod> DerefMut for Aligned<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.padded[self.start..]
    }
}
