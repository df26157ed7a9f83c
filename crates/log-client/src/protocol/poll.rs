//! What every node keeps asking the replicas.

use blindnotary_trust::{Digest, Revocation, canonical};
use serde::{Deserialize, Serialize};
use tlog_tiles::record_hash;

/// How many revocations a page has. That is about 56 KB.
pub const PAGE: usize = 512;

/// Asks for a status, without the revocations that the caller has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub known: Cursor,
    /// Set by a caller that seeks the leader. A replica then keeps its answer for a while, unless it leads, or is taking
    /// over in another term than this.
    pub seeks: Option<u64>,
}

/// Names a beginning of the log's list of revocations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub count: usize,
    /// It covers each of them, since a replica may lie, and a loss may change any part of the list.
    hash: Digest,
}

impl Cursor {
    /// The cursor of this beginning, followed by `next`.
    pub fn then(self, next: &Revocation) -> Self {
        Self { count: self.count + 1, hash: record_hash(&canonical::encode(&(self.hash, next))).0 }
    }
}
