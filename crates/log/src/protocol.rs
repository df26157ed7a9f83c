//! The requests that a replica answers, and its replies.

use std::time::Duration;

use blindnotary_trust::{
    Checkpoint, Cosignature, Entry, KeyCertificate, KeyId, Receipt, Revocation, SessionId,
};
use serde::{Deserialize, Serialize};

use crate::{
    Refusal,
    consensus::message::{PeerReply, PeerRequest},
};

/// How often a notary reports its load.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The most bytes in [`Load::detail`].
pub const MAX_DETAIL_LEN: usize = 1024;
/// The most entries in one reply.
pub(crate) const MAX_READ: u64 = 4096;

/// What a notary says about itself. The leader keeps it in memory for a few seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Where borrowers reach it, as `HOST:PORT`.
    pub address: String,
    /// Sessions in progress.
    pub sessions: u32,
    /// Sessions that it can hold.
    pub capacity: u32,
    /// Whether borrowers should be sent to it.
    pub accepting: bool,
    /// Anything else, in the notary's own format.
    pub detail: Vec<u8>,
}

/// A live notary's latest report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotaryLoad {
    /// The name in its certificate.
    pub name: String,
    /// The report. In a sample, `detail` is empty.
    pub load: Load,
    /// The report's age.
    pub age_ms: u32,
}

/// A checkpoint with a quorum of signatures, in order of seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// The tree head.
    pub checkpoint: Checkpoint,
    /// The signatures.
    pub cosignatures: Vec<Cosignature>,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// It has started, and has not yet caught up with the others. It serves nothing.
    Recovering,
    /// It had caught up, but has seen no commit lately: it is cut off, or the log has no quorum.
    Stalled,
    /// It follows a leader, but its vote doesn't count in full yet.
    Learner,
    /// It follows a leader.
    Follower,
    /// It takes appends.
    Leader,
}

/// One seat of the log, as a replica sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Where its holder is reached.
    pub address: String,
    /// Whether the holder has answered in the last second.
    pub alive: bool,
}

/// One replica's view of itself and the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The name in its certificate.
    pub name: String,
    /// Its seat.
    pub seat: u8,
    /// What it is doing.
    pub state: State,
    /// The number of entries that it knows to be committed.
    pub size: u64,
    /// Log time, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// Its Raft term.
    pub term: u64,
    /// Every seat, in order.
    pub members: Vec<Seat>,
    /// Every revocation in the log.
    pub revocations: Vec<Revocation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Status,
    Append(Entry),
    Lookup(SessionId),
    Report(Load),
    Notaries,
    /// The calling notary's keys that are not retired.
    ActiveKeys,
    /// The replica's own tree head, and the latest cosigned one.
    Heads,
    /// Entries from this index on.
    Read(u64),
    Peer(PeerRequest),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Refused(Refusal),
    /// Not now, or not here.
    Retry(Obstacle),
    Status(Status),
    Receipt(Receipt),
    Found(Option<Box<(Entry, KeyCertificate, Receipt)>>),
    Notaries(Vec<NotaryLoad>),
    Keys(Vec<KeyId>),
    Heads(Checkpoint, Option<Signed>),
    Entries(Vec<Entry>),
    Peer(Box<PeerReply>),
}

/// Why a replica can't serve a request at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("the replica is recovering")]
    Recovering,
    #[error("the replica is not the leader")]
    NotLeader,
    #[error("the leader can't reach a quorum")]
    NoQuorum,
    #[error("the leader is overloaded")]
    Busy,
    #[error("the leader is new, and has not heard from every notary yet")]
    NewLeader,
    #[error("the replica is stopping")]
    Stopping,
}
