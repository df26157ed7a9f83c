//! Stretches the limits on waits that include syncs.
//!
//! If most disks are slow, a successor would do no better, and each election costs more syncs.

use std::time::Duration;

use parking_lot::Mutex;

use crate::store::raft_log::{Pace, RaftLog};

/// A batch waits for the sync under way and then for its own two.
const COMMIT_SYNCS: u32 = 3;
/// The rest allows for syncs that vary.
const SYNCS: u32 = 8;

pub(crate) struct Tempo {
    log: RaftLog,
    /// What a leader's commits show of its followers' disks.
    quorum: Mutex<Pace>,
}

impl Tempo {
    pub fn new(log: RaftLog) -> Self {
        Self { log, quorum: Mutex::default() }
    }

    /// Notes how long a commit took, beyond the way to a quorum.
    pub fn note_commit(&self, took: Duration) {
        self.quorum.lock().note_write(took / COMMIT_SYNCS);
    }

    /// Forgets the commits, as a replica must that no longer leads.
    pub fn forget_commits(&self) {
        *self.quorum.lock() = Pace::default();
    }

    /// `limit`, or more if syncs have lately been too slow for it.
    pub fn stretch(&self, limit: Duration) -> Duration {
        limit.max(self.sync() * SYNCS)
    }

    /// Whether this replica began to save a vote less than `syncs` of its own disk's syncs ago.
    pub fn has_voted_within(&self, syncs: f32) -> bool {
        let pace = self.log.pace();
        pace.voted.is_some_and(|voted| voted.elapsed() < pace.sync().mul_f32(syncs))
    }

    /// How long a sync has lately taken, here or on a quorum.
    pub fn sync(&self) -> Duration {
        self.log.pace().measured().max(self.quorum.lock().measured()).unwrap_or_default()
    }
}
