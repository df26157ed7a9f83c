//! Raft: its types and timing, its network and its state machine.

pub(crate) mod gate;
pub(crate) mod machine;
pub(crate) mod message;
pub(crate) mod network;
pub(crate) mod peers;

use std::{fmt, sync::Arc};

use blindnotary_trust::Entry;
use openraft::{SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};

use crate::{Refusal, signatures::Checks, store::ledger::Ledger};

openraft::declare_raft_types!(
    pub(crate) Types: D = Batch, R = Vec<Result<u64, Refusal>>, NodeId = RaftId, Node = Member
);

pub(crate) type Raft = openraft::Raft<Types, machine::Machine>;
pub(crate) type RaftEntry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// Who votes and who learns, with the id of the entry that says so.
pub(crate) type Roster = alias::StoredMembershipOf<Types>;

/// The most log entries in one Raft entry.
pub(crate) const MAX_BATCH: usize = 256;

/// One data folder's name in Raft. The low byte is the seat, and the rest is 0 for a founder or else random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RaftId(u64);

impl RaftId {
    /// Greater than every replica's id.
    pub const NOBODY: Self = Self(u64::MAX);

    pub fn founder(seat: u8) -> Self {
        Self(seat.into())
    }

    /// 63 bits at most, to fit a TOML integer.
    pub fn fresh(seat: u8) -> Self {
        Self(rand::random_range(1..1 << 55) << 8 | u64::from(seat))
    }

    pub fn seat(self) -> u8 {
        self.0 as u8
    }
}

impl fmt::Display for RaftId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:x}", self.seat(), self.0 >> 8)
    }
}

/// What the roster says about a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    /// The address that it gave when it joined. Founders are found through the configuration file alone.
    pub address: Option<String>,
}

/// One Raft entry: the median of the replicas' clocks, and any number of entries to judge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub time_ms: u64,
    entries: Arc<Vec<Entry>>,
    /// This replica's own work, which is neither sent nor stored.
    #[serde(skip)]
    checks: Option<Arc<Checks>>,
}

impl Batch {
    pub fn new(time_ms: u64, entries: Vec<Entry>) -> Self {
        Self { time_ms, entries: Arc::new(entries), checks: None }
    }

    /// Starts checking its signatures, unless that has begun. On arrival, that overlaps the wait for its commit.
    pub fn check(&mut self, ledger: &Ledger) -> Arc<Checks> {
        self.checks
            .get_or_insert_with(|| Checks::begin(self.entries.clone(), |id| ledger.recent_key(id)))
            .clone()
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} entries at {}", self.entries.len(), self.time_ms)
    }
}

/// A follower campaigns once the leader's lease (the maximum timeout) and its own timeout have passed: 700 to 900 ms.
pub(crate) fn config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        heartbeat_interval: 100,
        election_timeout_min: 250,
        election_timeout_max: 450,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear goes quiet, so that its followers elect another.
        quorum_loss_probe_interval: Some(1500),
        // Recovery turns elections on, and is also what makes a follower with a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms 50ms".into()),
        max_payload_entries: 64,
        // Replicas that sync and purge at different moments leave a quorum free.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(rand::random_range(384..=512)),
        max_in_snapshot_log_to_keep: 4096,
        ..Default::default()
    };
    Arc::new(config.validate().expect("the constants above are consistent"))
}
