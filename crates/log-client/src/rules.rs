//! The part of the log's rules that its callers need.

use std::time::Duration;

use blindnotary_trust::{Entry, KeyId, LossCause, PublicKey, Roster, Scope, SessionId};
use serde::{Deserialize, Serialize};

/// How long after its admission a session may still be logged.
pub const ID_LIFETIME: Duration = Duration::from_secs(15 * 60);
/// How far a session id's time may lie ahead of log time.
pub const ID_LEAD: Duration = Duration::from_secs(5);

/// Why the log will not take a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The log holds a different entry of this kind for the session or key.
    #[error("a different entry is already logged for this session or key")]
    Conflict,
    /// An attestation needs a commitment to the same digest.
    #[error("no commitment to this digest is logged for the session")]
    NoCommitment,
    /// The key was never registered, or has been retired.
    #[error("the signing key is not active")]
    KeyNotActive,
    /// A signature or certificate in the entry is invalid.
    #[error("a signature in the entry is invalid")]
    BadSignature,
    /// The session id is older than [`ID_LIFETIME`] or than the log's last loss, or further ahead than [`ID_LEAD`].
    /// Or the request held only until a time that has passed.
    #[error("the session id's time is outside the log's window")]
    OutsideWindow,
    /// The root has revoked the node.
    #[error("the node is revoked")]
    Revoked,
    /// The caller's role doesn't allow the request, or the session or key is another node's.
    #[error("the caller may not make this request")]
    NotYours,
    /// A field exceeds its limit.
    #[error("the request is too large")]
    TooLarge,
    /// A replica couldn't read the request, or the entry.
    #[error("a replica runs an older release; upgrade every replica first")]
    Outdated,
    /// No notary of that name has registered a key.
    #[error("no notary of that name has ever registered a key")]
    NoSuchNotary,
}

impl Refusal {
    /// Every refusal.
    pub const ALL: [Self; 10] = [
        Self::Conflict,
        Self::NoCommitment,
        Self::KeyNotActive,
        Self::BadSignature,
        Self::OutsideWindow,
        Self::Revoked,
        Self::NotYours,
        Self::TooLarge,
        Self::Outdated,
        Self::NoSuchNotary,
    ];
}

/// What an entry is about. The log holds at most one entry for each subject, be it recovered or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// A session's commitment.
    Commitment(SessionId),
    /// A session's attestation.
    Attestation(SessionId),
    /// A signing key's registration.
    Registration(KeyId),
    /// A signing key's retirement.
    Retirement(KeyId),
    /// A revocation of one key, in one scope.
    Revocation(PublicKey, Scope),
    /// A reset of log time, from the one time to the other.
    TimeReset(u64, u64),
    /// A loss with this cause.
    Loss(LossCause),
    /// The change to a roster.
    Reseat(Roster),
}

impl Subject {
    /// What `entry` is about.
    pub fn of(entry: &Entry) -> Self {
        match entry {
            Entry::Commitment { session, .. } => Self::Commitment(*session),
            Entry::Attestation { session, .. } => Self::Attestation(*session),
            Entry::KeyRegistered(key) => Self::Registration(key.id()),
            Entry::KeyRetired { key_id } => Self::Retirement(*key_id),
            Entry::Revocation(revocation) => Self::Revocation(revocation.key, revocation.scope),
            Entry::TimeReset { from_ms, to_ms } => Self::TimeReset(*from_ms, *to_ms),
            Entry::Loss(loss) => Self::Loss(loss.cause),
            Entry::Reseat(reseat) => Self::Reseat(reseat.roster),
            Entry::Recovered(recovered) => Self::of(&recovered.lost.original()),
        }
    }

    /// The session, and whether this is its attestation. `None` for a subject that is not a session's.
    pub fn session_key(self) -> Option<(SessionId, bool)> {
        match self {
            Self::Commitment(session) => Some((session, false)),
            Self::Attestation(session) => Some((session, true)),
            _ => None,
        }
    }
}
