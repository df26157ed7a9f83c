//! Working memory that starts on a cache line, so that no register's load or store straddles two.

use std::ops::{Deref, DerefMut, Range};

use blindnotary_crypto::{Gf128, Secret};

/// The bytes in a line of the cache.
const LINE: usize = 64;
const SLACK: usize = LINE / size_of::<Gf128>() - 1;

/// Blocks that are wiped on drop. They are cut from a longer vector, because glibc can't reuse the gap that
/// an aligned allocation leaves for another of the same size.
pub(super) struct Aligned(Secret<Gf128>);

impl Aligned {
    /// `len` zeros.
    pub fn new(len: usize) -> Self {
        Self(bytemuck::zeroed_vec(len + SLACK).into())
    }

    fn range(&self) -> Range<usize> {
        let start = self.0.as_ptr().addr().wrapping_neg() % LINE / size_of::<Gf128>();
        start..start + self.0.len() - SLACK
    }
}

impl Deref for Aligned {
    type Target = [Gf128];

    fn deref(&self) -> &[Gf128] {
        &self.0[self.range()]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [Gf128] {
        let range = self.range();
        &mut self.0[range]
    }
}
