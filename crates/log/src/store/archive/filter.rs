//! Tells without the disk that a segment lacks a session.
//!
//! Every commitment needs that answer from each segment whose sessions span its time. If borrowers take minutes to log
//! in, that is dozens of segments.

use xxhash_rust::xxh3::xxh3_64;

use crate::store::segment::SessionTerm;

/// A Bloom filter of 16 bits an entry, in which a term's four bits share a word. It is wrong about 1 time in 200.
pub(super) struct Filter(Vec<u64>);

impl Filter {
    /// An empty filter for a segment of `2^height` entries.
    pub fn new(height: u8) -> Self {
        Self(vec![0; 1 << (height - 2)])
    }

    pub fn add(&mut self, term: &SessionTerm) {
        let (word, bits) = self.place(term);
        self.0[word] |= bits;
    }

    pub fn may_hold(&self, term: &SessionTerm) -> bool {
        let (word, bits) = self.place(term);
        self.0[word] & bits == bits
    }

    fn place(&self, term: &SessionTerm) -> (usize, u64) {
        let hash = xxh3_64(term);
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64));
        ((hash >> 32) as usize % self.0.len(), bits)
    }
}
