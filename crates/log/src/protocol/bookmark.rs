//! How far a client has seen the log go. It may outlast the replicas' disks, and then shows that those are old.

use serde::{Deserialize, Serialize};

use crate::{
    consensus::lineage::Lineage,
    raft::{format, types::LogId},
};

/// A committed batch, and the history that it belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub lineage: Lineage,
    #[serde(with = "format")]
    pub committed: Option<LogId>,
}

/// The furthest that any client has said the log went, as one replica sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reminder {
    /// To this batch of the replica's own history.
    Reached(Option<LogId>),
    /// Into a later history.
    Restored,
}

impl Bookmark {
    /// What it says to a replica whose lineage is `own`. An earlier history has been given up, and says nothing.
    pub fn remind(&self, own: &Lineage) -> Reminder {
        if self.lineage.is_same(own) {
            Reminder::Reached(self.committed)
        } else if self.lineage.outdates(own) {
            Reminder::Restored
        } else {
            Reminder::Reached(None)
        }
    }
}
