//! The requests that a replica answers, and its replies.

use std::{fmt::Debug, sync::Arc};

use blindnotary_trust::{
    Certificate, Checkpoint, Digest, Entry, GoneWord, KeyCertificate, KeyId, Receipt, RequestSignature,
    Reseat, Revocation, SessionId, Signature, canonical,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    demand::{Demand, TenantTag},
    load::{self, Load, NotaryLoad, Pool, Sampled, Sender},
    lost::{LostReply, LostRequest},
    mark::Mark,
    needs::Needs,
    poll::{Cursor, Poll},
    status::{self, Holder, Signed, Status},
};
use crate::{
    epochs::{Greeting, Known},
    rpc,
    rules::Refusal,
};

/// The most entries in one reply.
pub const MAX_READ: u64 = 4096;

/// Attestations with their indexes, and the session at which to go on.
pub type Listing = (Vec<(u64, Entry)>, Option<SessionId>);

/// What a request or a reply can carry.
pub trait Payload: Debug + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Debug + Serialize + DeserializeOwned + Send + Sync + 'static> Payload for T {}

/// The payloads that hold Raft's types. A client leaves them out, and so needn't link Raft.
pub trait Peering: Clone + Debug + Send + Sync + 'static {
    /// The largest request that a replica reads from such a caller, in bytes.
    const MAX_REQUEST: usize = rpc::MAX_FRAME;

    /// What one replica asks of another.
    type Request: Payload + Clone;
    /// Such a request, after its sender's lineage and the claims that it knows.
    type Introduced: Payload + Clone;
    /// An introduced request, after the rosters that its sender has reached.
    type Reseated: Payload + Clone;
    /// The answer to any of those three.
    type Reply: Payload;
    /// What a backup needs besides the entries.
    type RestorePoint: Payload;
}

/// The [`Peering`] of a caller that is no replica, and each of its payloads. It has no value, and no bytes decode as it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outside {}

impl Peering for Outside {
    const MAX_REQUEST: usize = rpc::MAX_REQUEST;

    type Request = Self;
    type Introduced = Self;
    type Reseated = Self;
    type Reply = Self;
    type RestorePoint = Self;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub enum Request<P: Peering = Outside> {
    Status,
    Append(Entry),
    /// A session's attestation, unless it was recovered: no proof can carry that entry's receipt.
    Lookup(SessionId),
    /// The load of a node in no [`Pool`], such as a relay. The `bool` is always `true`, and keeps the message's bytes.
    Report(Load, bool, Sender),
    Notaries,
    /// The calling notary's keys that are not retired.
    ActiveKeys,
    /// The replica's own tree head, and the latest cosigned one.
    Heads,
    /// Entries from this index on.
    Read(u64),
    Peer(P::Request),
    /// An encoded request that a follower is to pass to the leader. As bytes, requests can't nest without bound.
    Forward(Vec<u8>),
    /// The same on its way from the follower, with the certificate that its caller showed.
    Forwarded(Option<Box<Certificate>>, Vec<u8>),
    /// How many keys the calling notary has ever registered.
    KeysRegistered,
    /// The names of the notaries with an active key.
    Keyholders,
    /// One notary's attestations, in the sessions from `first` on that were admitted before `end_ms`.
    Attested {
        notary: String,
        first: SessionId,
        end_ms: u64,
    },
    /// A notary's load, which is answered with a sample for its pool.
    ReportInPool(Load, Sender, Pool),
    /// Asks any replica for the receipt of a session's entry that is on its way to the leader.
    AwaitReceipt(Entry),
    /// [`Self::Status`], as a client of release 0.5.0 may ask for it before its first direct answer. It also
    /// carries [`Self::paged_status`].
    StatusUnless(u64, Signature),
    /// Never sent. It keeps the numbers of the variants below, as do the next two such.
    Unused17,
    /// Every key that the log knows under this name.
    Namesakes(String),
    /// The hash of the replica's tree at this size, if it has that many entries.
    Root(u64),
    /// [`Self::Peer`] with its sender's lineage and the claims that it knows. A replica whose log has been restored
    /// sends no other, and any sends it for a request that bears on a quorum.
    Introduced(P::Introduced),
    Unused21,
    Unused22,
    /// [`Self::Lookup`] for the attested session with the latest date, be it recovered or not.
    LookupLatest,
    /// What the replica needs from the operator.
    Needs,
    /// The root's word that seats are gone, for a replica that waits for them.
    Gone(Box<GoneWord>),
    /// Tells a replica of epochs that its [`Greeting`] lacked.
    Epochs(Box<Known>),
    /// About entries that the log has lost.
    Lost(LostRequest),
    /// A notary of release 0.5.0 asks whether the log takes attestations that have a key digest. It always does.
    KeyDigests,
    Poll(Poll),
    /// A checkpoint that another replica has found to be lost, or that an archive holds. A replica that lacks it stops confirming.
    Confirmed(Box<Signed>),
    /// What a backup needs besides the entries.
    RestorePoint,
    /// [`Self::Introduced`] in a log whose seats have changed, for a request that bears on a quorum.
    Reseated(P::Reseated),
    /// Shows a replica that the roster which signed this has begun.
    Roster(Arc<Signed>),
    /// Has the leader change the log's seats. It is repeated until that is done.
    Reseat(Box<Reseat>),
    /// Whether the replica's disk is rid of the keys of former rosters: 1 or 0.
    HasErased,
    /// The replica's keys, and the seats that have answered it since this request came.
    Holder,
    /// The leader's status, with the answer of each seat to [`Self::Holder`]. Only those seats are alive in it.
    Holders,
    /// Some of the signing keys that were registered before this index, and aren't retired.
    UnretiredKeys(u64),
    /// [`Self::Confirmed`] for the caller's latest receipt, with the milliseconds since that.
    ConfirmedAgo(Box<Signed>, u64),
    /// [`Self::Append`], with its caller's signature.
    AppendSigned(Entry, Box<RequestSignature>),
    /// The seat that the replica takes for the leader's.
    Leader,
    /// Has the replica stop hearing a stolen key, which may be keeping this out of the log. The answer is 1 if that is news.
    Shun(Box<Revocation>),
    /// [`Self::AppendSigned`] for a registration, unless its notary has registered more than this many other keys.
    RegisterAfter(u64, Box<KeyCertificate>, Box<RequestSignature>),
    /// The audit path of entry `index` in the tree of the first `size`. Releases up to 0.5.0 don't know it.
    Path {
        index: u64,
        size: u64,
    },
    /// Who has come to a crowded notary. It is answered with the tenants that are over their share.
    Demand(Vec<(TenantTag, Demand)>),
    /// How far a notary's memory has got. It is answered with the latest mark of the same life.
    Mark(Mark),
    /// The page of the revocations that has this number. It goes only to a replica that has given [`Reply::Paged`].
    Page(usize),
    /// [`Self::Holders`], which may be answered with [`Reply::Paged`]. It too goes only to such a replica.
    PagedHolders,
    /// [`Self::RestorePoint`], without the revocations.
    BareRestorePoint,
    /// [`Self::Confirmed`] for the checkpoint in this entry's receipt. It was signed no earlier than the entry is dated.
    ConfirmedSince(Box<(Entry, Receipt)>),
}

impl<P: Peering> Request<P> {
    /// [`Self::Status`], from a caller that has the revocations up to `known`, and can fetch pages of them. It comes
    /// before the replica's level is known, so it is one that earlier releases answer with their whole list.
    pub fn paged_status(known: Cursor) -> Self {
        let (cursor, mut bytes) = (canonical::encode(&known), [0; 64]);
        bytes[..cursor.len()].copy_from_slice(&cursor);
        Self::StatusUnless(u64::MAX, Signature::from_bytes(bytes))
    }

    /// How far its caller has the revocations, if it may be answered with [`Reply::Paged`].
    pub fn takes_pages(&self) -> Option<Cursor> {
        match self {
            Self::StatusUnless(u64::MAX, known) => postcard::from_bytes(&known.to_bytes()).ok(),
            Self::PagedHolders => Some(Cursor::default()),
            _ => None,
        }
    }

    /// The commitment or attestation that it appends, if any.
    pub fn session_entry(&self) -> Option<&Entry> {
        let (Self::Append(entry) | Self::AppendSigned(entry, _)) = self else { return None };
        matches!(entry, Entry::Commitment { .. } | Entry::Attestation { .. }).then_some(entry)
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub enum Reply<P: Peering = Outside> {
    Refused(Refusal),
    /// Not now, or not here.
    Retry(Obstacle),
    Status(#[serde(with = "status::wire")] Status),
    Receipt(Receipt),
    Found(Option<Box<(Entry, KeyCertificate, Receipt)>>),
    Notaries(#[serde(with = "load::wire")] Vec<NotaryLoad>),
    Keys(Vec<KeyId>),
    Heads(Checkpoint, Option<Signed>),
    Entries(Vec<Entry>),
    Peer(Box<P::Reply>),
    Count(u64),
    Names(Vec<String>),
    Attested(Listing),
    Sample(Vec<Arc<Sampled>>),
    /// A status with only those revocations that follow the caller's.
    ShortStatus(#[serde(with = "status::wire")] Status),
    Namesakes(Vec<Certificate>),
    Root(Option<Digest>),
    /// Never sent. It keeps the numbers of the variants below.
    Unused17,
    Noted,
    Needs(Needs),
    /// Whether it has taken the word, or why not.
    Taken(Result<(), String>),
    /// The first frame on a connection, which answers no request.
    Greeting(Arc<Greeting>),
    Lost(LostReply),
    RestorePoint(Box<P::RestorePoint>),
    Holder(Box<Holder>),
    Holders(#[serde(with = "status::wire")] Status, Vec<Option<Holder>>),
    /// The number of entries that were searched, and the keys. There are none only if all of those are retired.
    UnretiredKeys(u64, Vec<KeyId>),
    Leader(Option<u8>),
    /// `None` if the replica has no such tree, or that has no such entry.
    Path(Option<Vec<Digest>>),
    Heavy(Arc<[TenantTag]>),
    Mark(Mark),
    /// A status without the revocations that fill whole pages, the cursor at the end of each page, and any holders that
    /// were asked for.
    Paged(#[serde(with = "status::wire")] Status, Vec<Cursor>, Option<Vec<Option<Holder>>>),
    Page(Vec<Revocation>),
}

/// Why a replica can't serve a request at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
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

impl Obstacle {
    pub const ALL: [Self; 6] =
        [Self::Recovering, Self::NotLeader, Self::NoQuorum, Self::Busy, Self::NewLeader, Self::Stopping];
}
