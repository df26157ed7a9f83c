//! What replicas say to one another.

use blindnotary_log_client::protocol::{
    counters,
    status::{Seat, Signed, State},
};
use blindnotary_trust::{Checkpoint, Cosignature, Entry, Signature};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use crate::{
    consensus::{lineage::Outsider, starts::Starts},
    raft::{
        format,
        types::{LogId, Members, RaftEntry, RaftId, Types, Vote},
    },
    store::{leaves::Leaves, machine::Saved},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks for a [`Hello`].
    Hello,
    /// A message for one Raft id, with the pass that the sender held for it when its term began.
    Raft { to: RaftId, pass: Option<u64>, message: Box<RaftRequest> },
    /// Committed entries from this index on, ahead of a snapshot.
    Stage(u64, Vec<Entry>),
    /// Asks for a signature, once the replica knows that much to be committed.
    Cosign(Checkpoint),
    /// Asks the leader to commit a new entry.
    Barrier,
    /// Never sent. It keeps the numbers of the variants below.
    Unused,
    /// Asks the leader for the sender's seat. Repeated until granted.
    Join { id: RaftId, address: String },
    /// The sender's signature on a checkpoint, unasked.
    Signed(Checkpoint, Signature),
    /// Asks for committed entries from this index on, as they are stored.
    Leaves(u64),
    /// Asks for [`PeerReply::Testified`] on behalf of one start of the sender.
    Testify { start: u64 },
    /// [`Self::Cosign`] with the key of this roster, once the replica knows the change to it to be committed.
    CosignIn(u32, Checkpoint),
}

impl PeerRequest {
    /// Whether its answer counts towards a commit, an election or a recovery.
    pub fn bears_on_quorum(&self) -> bool {
        matches!(self, Self::Raft { .. } | Self::Barrier | Self::Testify { .. })
    }

    /// The term that it would have Raft take, or 0.
    pub fn term(&self) -> u64 {
        let Self::Raft { message, .. } = self else { return 0 };
        message.vote().leader_id.term
    }

    /// Whether only a sender that has heard of every start may have it granted.
    pub fn needs_all_starts(&self) -> bool {
        match self {
            Self::Raft { message, .. } => matches!(**message, RaftRequest::PreVote(_) | RaftRequest::Vote(_)),
            request => matches!(request, Self::Barrier),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RaftRequest {
    Append(#[serde(with = "format")] AppendEntriesRequest<Types>),
    PreVote(#[serde(with = "format")] VoteRequest<Types>),
    Vote(#[serde(with = "format")] VoteRequest<Types>),
    Install(#[serde(with = "format")] Vote, Saved),
    Transfer(#[serde(with = "format")] TransferLeaderRequest<Types>),
    /// All but one of a quorum have synced this batch of the leader's, not counting the receiver.
    Complete(#[serde(with = "format")] Vote, #[serde(with = "format")] LogId),
}

impl RaftRequest {
    /// The leader or candidate in whose name it is sent.
    fn vote(&self) -> &Vote {
        match self {
            Self::Append(request) => &request.vote,
            Self::PreVote(request) | Self::Vote(request) => &request.vote,
            Self::Install(vote, _) | Self::Complete(vote, _) => vote,
            Self::Transfer(request) => request.from_leader(),
        }
    }

    /// Whether an honest holder of `seat` can have sent it. Raft would store ids that are out of order, or later than their
    /// sender's term, and no leader's batch could follow those.
    pub fn is_plausible_from(&self, seat: u8, now_ms: u64) -> bool {
        let Vote { leader_id: sender, committed } = *self.vote();
        let fits = match self {
            Self::Append(request) => {
                let mut last = request.prev_log_id;
                let follows = |entry: &RaftEntry| {
                    let (id, before) = (entry.log_id, last.replace(entry.log_id));
                    Some(id) > before && id.index.checked_sub(1) == before.map(|it| it.index)
                };
                committed
                    && request.entries.iter().all(follows)
                    && last.is_none_or(|id| id.leader_id <= sender)
            }
            Self::Install(_, Saved { applied, members, .. }) => {
                // This lets the index grow by a million a second.
                let fits =
                    |id: LogId| id.leader_id <= sender && counters::check(id.index >> 10, now_ms).is_ok();
                committed && applied.is_none_or(fits) && members.log_id() <= applied
            }
            Self::Complete(_, batch) => committed && batch.leader_id == sender,
            Self::PreVote(_) | Self::Vote(_) | Self::Transfer(_) => true,
        };
        fits && sender.node_id.seat() == seat
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerReply {
    /// The request was not acted on, for this reason.
    Declined(String),
    /// The message was for another Raft id.
    Stranger,
    Hello(Hello),
    Appended(#[serde(with = "format")] Option<LogId>),
    Conflict(#[serde(with = "format")] LogId, #[serde(with = "format")] Option<Vec<LogId>>),
    /// The answer to a snapshot, or to a leader that has been superseded.
    OwnVote(#[serde(with = "format")] Vote),
    Voted {
        #[serde(with = "format")]
        response: VoteResponse<Types>,
        pass: u64,
    },
    /// How many entries the replica has.
    Staged(u64),
    Cosigned(Cosignature),
    Committed(#[serde(with = "format")] LogId),
    /// Never sent. It keeps the numbers of the variants below.
    Unused,
    Done,
    Leaves(Leaves),
    /// A testimony, what it is worth, a list that is always empty, and the claims that it knows.
    Testified(Testimony, Standing, Vec<Sighting>, Starts),
    /// The answer to any request from a replica of another lineage.
    Outsider(Outsider),
    /// The request was not acted on, since its sender has missed one of these claims.
    Behind(Starts),
    /// Never sent. It keeps the number of the variant below.
    Unused16,
    /// The request was not acted on, since its sender has missed the roster that signed this.
    Roster(Signed),
}

impl PeerReply {
    /// The highest term or number of a claim that it would have its receiver take, or 0.
    pub fn highest_count(&self) -> u64 {
        match self {
            Self::OwnVote(vote) | Self::Voted { response: VoteResponse { vote, .. }, .. } => {
                vote.leader_id.term
            }
            Self::Testified(Testimony { vote, .. }, _, _, starts) => {
                vote.leader_id.term.max(starts.highest_number())
            }
            Self::Committed(entry) => entry.leader_id.term,
            Self::Behind(starts) => starts.highest_number(),
            _ => 0,
        }
    }
}

/// What each replica asks of every other, several times a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub id: RaftId,
    pub pass: u64,
    pub clock_ms: u64,
    #[serde(with = "format")]
    pub members: Members,
    pub signed: Option<Signed>,
    /// Always `true`. It means nothing, and keeps the message's bytes.
    pub spacer: bool,
    pub health: Health,
}

/// How a replica is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    pub level: u8,
    pub version: String,
    pub state: State,
    /// By this entry it had all that [`Hello::signed`] covers.
    #[serde(with = "format")]
    pub applied: Option<LogId>,
    pub lag_ms: u64,
    /// Whether it has lately shown none of the faults for which a leader hands over.
    pub fit: bool,
    /// The round trip within which it reaches a quorum, if it does.
    pub quorum_ms: Option<u32>,
}

impl Health {
    /// The seat at `address`. `health` is what its holder has just said, if that is alive.
    pub fn to_seat(health: Option<&Self>, address: String) -> Seat {
        Seat {
            address,
            alive: health.is_some(),
            state: health.map(|health| health.state),
            version: health.map(|health| health.version.clone()),
            lag_ms: health.map(|health| health.lag_ms),
            holder: None,
        }
    }
}

/// How far a replica has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub id: RaftId,
    #[serde(with = "format")]
    pub vote: Vote,
    #[serde(with = "format")]
    pub last: Option<LogId>,
    #[serde(with = "format")]
    pub members: Members,
}

impl Testimony {
    /// Whether its own membership gives the replica a vote.
    pub fn is_voter(&self) -> bool {
        self.members.voter_ids().any(|id| id == self.id)
    }
}

/// Keeps the bytes of [`PeerReply::Testified`]. Nothing reads it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub id: RaftId,
    #[serde(with = "format")]
    pub reached: Option<LogId>,
}

/// What a witness knows of its own data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is a copy, or may be one, and so may lack entries that were confirmed with its help.
    Doubtful,
    Original,
    /// Its host has had other contents, which may hold entries that no other folder has: damaged ones that it has set
    /// aside, or a copy that it adopted after this folder's time. And it has yet to catch up.
    SetAside,
}
