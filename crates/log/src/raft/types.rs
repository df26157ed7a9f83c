//! What Raft replicates, and among whom.

use std::{fmt, sync::Arc};

use blindnotary_log_client::Refusal;
use blindnotary_trust::{Entry, KeyCertificate, KeyId, RequestSignature};
use openraft::alias;
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use crate::{
    judge::{Case, requested},
    signatures::{Checks, Requests},
};

openraft::declare_raft_types!(
    pub Types: D = Batch, R = Vec<Result<u64, Refusal>>, NodeId = RaftId, Node = Member
);

pub type RaftEntry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub type Membership = openraft::Membership<RaftId, Member>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
/// Who votes and who learns, with the id of the entry that says so.
pub type Members = alias::StoredMembershipOf<Types>;

/// The most log entries in one Raft entry.
pub(crate) const MAX_BATCH: usize = 256;

/// The first of the bits that a folder shares with its copies.
const FAMILY: u32 = 39;

/// One data folder's name in Raft. The low byte is the seat, and the rest is 0 for a founder or else random.
///
/// A copy of a folder keeps the bits from `FAMILY` up when it gets a name of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RaftId(u64);

impl RaftId {
    /// Greater than every replica's id.
    pub const NOBODY: Self = Self(u64::MAX);
    /// No replica's id. The claim to it records the term at which the log last resumed after an outage.
    pub const RESUMED: Self = Self(1 << 63 | 1 << 8);
    /// No replica's id. The claim to it records the last term that two histories may both have reached.
    pub const CONTESTED: Self = Self(1 << 63 | 2 << 8);

    pub fn founder(seat: u8) -> Self {
        Self(seat.into())
    }

    /// 63 bits at most, to fit a TOML integer.
    pub fn fresh(seat: u8) -> Self {
        Self(rand::random_range(1 << (FAMILY - 8)..1 << 55) << 8 | u64::from(seat))
    }

    /// A new id for a copy of the folder that has this one.
    pub fn for_copy(self) -> Self {
        let own: u64 = rand::random_range(1..1 << (FAMILY - 8));
        Self(self.0 >> FAMILY << FAMILY | own << 8 | u64::from(self.seat()))
    }

    /// Whether the two folders are one, or go back to one by copies.
    pub fn is_akin_to(self, other: Self) -> bool {
        self.0 >> FAMILY == other.0 >> FAMILY && self.seat() == other.seat()
    }

    /// No replica's id. The claim to it records that the seat was [given up](crate::consensus::starts::GivenUp).
    pub fn given_up(seat: u8) -> Self {
        Self(1 << 63 | u64::from(seat))
    }

    /// No replica's id. The claim to it records that this id was a member in the copy which began the epoch. A founder's id
    /// needs none, and the next two would be taken for the claims above.
    pub fn in_copy(self) -> Option<Self> {
        (self.0 >> 8 > 2).then_some(Self(1 << 63 | self.0))
    }

    /// The id of which this is the [`in_copy`](Self::in_copy).
    pub fn copied(self) -> Option<Self> {
        Some(Self(self.0 & !(1 << 63))).filter(|id| id.in_copy() == Some(self))
    }

    pub fn seat(self) -> u8 {
        self.0 as u8
    }
}

/// For openraft's tests of our store.
#[cfg(test)]
impl From<u64> for RaftId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}

impl fmt::Display for RaftId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:x}", self.seat(), self.0 >> 8)
    }
}

/// What the membership says about a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "MemberForm", into = "MemberForm")]
pub struct Member {
    /// The address that it gave when it joined. Founders are found through the configuration file alone.
    pub address: Option<String>,
    /// The log's plan. Every member has it, so that it outlasts any of them.
    pub plan: Plan,
}

/// The first two are the optional address that releases up to 0.4.0 know.
#[derive(Serialize, Deserialize)]
enum MemberForm {
    Founder,
    Joined(String),
    Planned(Option<String>, Plan),
}

impl From<Member> for MemberForm {
    fn from(Member { address, plan }: Member) -> Self {
        if plan == Plan::default() {
            address.map_or(Self::Founder, Self::Joined)
        } else {
            Self::Planned(address, plan)
        }
    }
}

impl From<MemberForm> for Member {
    fn from(form: MemberForm) -> Self {
        match form {
            MemberForm::Founder => Self::default(),
            MemberForm::Joined(address) => Self { address: Some(address), ..Self::default() },
            MemberForm::Planned(address, plan) => Self { address, plan },
        }
    }
}

/// One Raft entry: the median of the replicas' clocks, and any number of entries to judge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub time_ms: u64,
    entries: Arc<Vec<Entry>>,
    /// Empty if no request is signed. They are written [after the batch](super::format::Payload::Signed).
    #[serde(skip)]
    pub(super) requests: Requests,
    /// This replica's own work, which is neither sent nor stored.
    #[serde(skip)]
    checks: Option<Arc<Checks>>,
}

impl Batch {
    pub fn new(time_ms: u64, entries: Vec<Entry>) -> Self {
        Self { time_ms, entries: Arc::new(entries), requests: Arc::default(), checks: None }
    }

    /// Adds the signature of each entry's request.
    pub fn signed(self, requests: Vec<Option<RequestSignature>>) -> Self {
        if requests.iter().any(Option::is_some) { Self { requests: requests.into(), ..self } } else { self }
    }

    /// Its entries as the judge takes them, with no signature checked.
    pub fn cases(&self) -> impl Iterator<Item = Case<'_>> {
        requested(&self.entries, &self.requests)
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Starts checking its signatures, unless that has begun. On arrival, that overlaps the wait for its commit.
    pub fn check(&mut self, key: impl Fn(KeyId) -> Option<Box<KeyCertificate>>) -> Arc<Checks> {
        let begin = || Checks::begin(self.entries.clone(), Some(self.requests.clone()), key);
        self.checks.get_or_insert_with(begin).clone()
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} entries at {}", self.entries.len(), self.time_ms)
    }
}
