//! What only release 0.4.0 reads or sends. Its replicas weighed these hints in a recovery, and this release needs none.

use serde::{Deserialize, Serialize};

use crate::{
    consensus::lineage::Lineage,
    raft::{
        format,
        types::{LogId, RaftId},
    },
};

/// How far a client has seen the log go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub lineage: Lineage,
    #[serde(with = "format")]
    pub committed: Option<LogId>,
}

/// How far a witness has seen the replica `id` go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub id: RaftId,
    #[serde(with = "format")]
    pub reached: Option<LogId>,
}
