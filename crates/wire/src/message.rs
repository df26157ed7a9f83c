//! The messages around a session's protocol frames.

use std::fmt;
use std::time::Duration;

use blindnotary_trust::{Attestation, MAX_TICKET_LEN, Place, PlaceClaim, SessionId, Standing};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::attempt::Tag;
use crate::error::{FrameError, VERSION};

/// The longest offer, in bytes.
pub const MAX_OFFER: usize = 256;
/// The most notaries that one message lists.
pub const MAX_PEERS: usize = 16;
/// The longest name or address of a notary, in bytes.
const MAX_NAME: usize = 260;

/// Everything that isn't a protocol frame or a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The notary's first words.
    Greeting(Greeting),
    /// The borrower asks for a session.
    Hello(Hello),
    /// The session is admitted. Its id carries the notary's time. A hello that had a key and no valid place gets one at the
    /// front of its line, in case this notary dies.
    Admitted(SessionId, Option<Box<Place>>),
    /// The hello or lookup was turned away before any work was done.
    Refused(Refusal),
    /// The sender has ended the session.
    Abort(Abort),
    /// The logged attestation: the last message of a session, and the answer to a lookup.
    Attestation(Box<Attestation>),
    /// The borrower asks for an attestation whose delivery was lost.
    Lookup(Lookup),
    /// The log holds no attestation for that session, so far.
    NotLogged,
    /// Follows the greeting, whose encoding every release must read: the log's word that the notary stands, if it has one.
    Standing(Option<Box<Standing>>),
}

/// Who the notary is, how busy it is, and who else is there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The version of the two-party protocol that it speaks. It refuses an offer of any other.
    pub protocol: u8,
    /// The notary's name.
    pub name: String,
    /// Where it is, if its operator has said.
    pub region: Option<String>,
    /// Its load right now.
    pub load: Load,
    /// A random sample of other live notaries of the same protocol, most of them in the same region.
    pub others: Vec<Peer>,
}

/// A notary to try.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Its name.
    pub name: String,
    /// Where to dial it, as `HOST:PORT`.
    pub addr: String,
    /// Where it is, if its operator has said.
    pub region: Option<String>,
    /// The load that it last reported.
    pub load: Load,
}

/// How busy a notary is: about the milliseconds that a new session would wait for its turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Load(pub u16);

impl Load {
    /// From here up, a hello waits in line, and may be refused.
    pub const FULL: Load = Load(2000);
    /// The notary admits nobody: it is draining, or can't reach the log.
    pub const CLOSED: Load = Load(u16::MAX);

    /// The wait that it stands for.
    pub fn wait(self) -> Duration {
        Duration::from_millis(self.0.into())
    }
}

/// A request for a session.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// The marketplace's ticket.
    pub ticket: String,
    /// The opening of the session's protocol.
    pub offer: Vec<u8>,
    /// Whether it asks only for spare room.
    pub priority: Priority,
    /// What the notary logs with the outcome.
    pub tag: Tag,
    /// The borrower's place in line, or the key for one. If there is one, it follows the message.
    #[serde(skip)]
    pub claim: Option<Box<PlaceClaim>>,
}

/// What a borrower says about its haste. Nothing proves it, so it can only lower a hello's standing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Priority {
    /// Asks only for room that other borrowers leave spare, and never waits in line. It is set for a session that is
    /// prepared ahead of a login, and for a spare beside one that is only slow.
    pub is_low: bool,
    /// The time since the borrower's first hello, or zero ahead of a login.
    pub waited_ms: u16,
}

impl Priority {
    /// Whether the session is prepared ahead of a login: it asks for spare room, and nobody has waited for it.
    pub fn is_ahead(self) -> bool {
        self.is_low && self.waited_ms == 0
    }
}

/// A request for a logged attestation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lookup {
    /// The marketplace's ticket.
    pub ticket: String,
    /// The session whose attestation is wanted.
    pub session: SessionId,
}

// A ticket is a bearer token, so neither request prints it.
impl fmt::Debug for Hello {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Hello").finish_non_exhaustive()
    }
}

impl fmt::Debug for Lookup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Lookup").field("session", &self.session).finish_non_exhaustive()
    }
}

/// Why a borrower was turned away, and what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The cause.
    pub reason: Reason,
    /// When this notary is worth asking again. Absent if a retry can't help.
    pub retry_after_ms: Option<u32>,
    /// Other notaries, least loaded first. They may be tried at once.
    pub others: Vec<Peer>,
    /// A place in line, for a hello that had a key and no valid place. If there is one, it follows the message.
    #[serde(skip)]
    pub place: Option<Box<Place>>,
}

/// The cause of a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    /// No room in processor time, memory or bandwidth.
    #[error("the notary is busy")]
    Busy,
    /// The remaining room is kept for tenants and addresses that hold less of it.
    #[error("the notary is busy, and this tenant or address already has its share")]
    OverShare,
    /// The notary is finishing its sessions and taking no more.
    #[error("the notary is shutting down")]
    Draining,
    /// The notary can't reach the log.
    #[error("the notary can't reach the issuance log")]
    LogUnavailable,
    /// The ticket was valid once.
    #[error("the ticket has expired")]
    TicketExpired,
    /// The ticket is malformed, or not from this fleet's marketplace.
    #[error("the ticket is not valid for this fleet")]
    TicketInvalid,
    /// The hello, or the offer in it, was of another version.
    #[error("the notary speaks another version of the protocol")]
    Version,
    /// The first message wasn't a well-formed hello or lookup.
    #[error("the notary didn't understand the request")]
    Malformed,
}

impl Reason {
    /// Every reason.
    pub const ALL: [Self; 8] = [
        Self::Busy,
        Self::OverShare,
        Self::Draining,
        Self::LogUnavailable,
        Self::TicketExpired,
        Self::TicketInvalid,
        Self::Version,
        Self::Malformed,
    ];

    /// A short name, for metrics and machine-readable errors.
    pub fn label(self) -> &'static str {
        match self {
            Self::Busy => "busy",
            Self::OverShare => "over_share",
            Self::Draining => "draining",
            Self::LogUnavailable => "log_unavailable",
            Self::TicketExpired => "ticket_expired",
            Self::TicketInvalid => "ticket_invalid",
            Self::Version => "version",
            Self::Malformed => "malformed",
        }
    }

    /// Whether the same request could be admitted later, or by another notary.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::Busy | Self::OverShare | Self::Draining | Self::LogUnavailable)
    }
}

/// Why an admitted session was ended. It holds no free text, so it can leak nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Abort {
    /// A phase ran out of time.
    #[error("the deadline passed during {0}")]
    Deadline(Phase),
    /// The borrower's link stayed under the least rate.
    #[error("the link was too slow during {0}")]
    TooSlow(Phase),
    /// The session was idle, or far back in the queue for the notary's link, and its room was needed.
    #[error("the waiting session gave way to others")]
    Evicted,
    /// The notary is stopping.
    #[error("the notary is shutting down")]
    ShuttingDown,
    /// The log didn't confirm an entry. In [`Phase::Attest`] it may hold it even so: look it up.
    #[error("the issuance log gave no receipt during {0}")]
    LogUnavailable(Phase),
    /// The other side sent something that the protocol doesn't allow.
    #[error("a malformed message arrived during {0}")]
    Malformed(Phase),
    /// The other side failed a cryptographic check.
    #[error("a check failed during {0}")]
    CheckFailed(Phase),
    /// The borrower no longer wants the session.
    #[error("the session was cancelled")]
    Cancelled,
    /// The sender met a fault of its own.
    #[error("an internal error")]
    Internal,
}

impl Abort {
    /// Every reason for which a session may end in `phase`.
    pub fn all(phase: Phase) -> [Self; 9] {
        [
            Self::Deadline(phase),
            Self::TooSlow(phase),
            Self::Evicted,
            Self::ShuttingDown,
            Self::LogUnavailable(phase),
            Self::Malformed(phase),
            Self::CheckFailed(phase),
            Self::Cancelled,
            Self::Internal,
        ]
    }

    /// A short name, for metrics and machine-readable errors.
    pub fn label(self) -> &'static str {
        match self {
            Self::Deadline(_) => "deadline",
            Self::TooSlow(_) => "too_slow",
            Self::Evicted => "evicted",
            Self::ShuttingDown => "shutting_down",
            Self::LogUnavailable(_) => "log_unavailable",
            Self::Malformed(_) => "malformed",
            Self::CheckFailed(_) => "check_failed",
            Self::Cancelled => "cancelled",
            Self::Internal => "internal",
        }
    }
}

/// The steps of a session, in order, as the notary sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// From admission until the borrower may dial the server.
    Setup,
    /// Until the borrower has the server's hello.
    Prepared,
    /// The joint key schedule, through the request's tag.
    Handshake,
    /// The server is answering.
    Response,
    /// The commitment is being logged.
    Commit,
    /// The share is released, and the borrower proves that it was honest.
    Check,
    /// The attestation is being logged.
    Attest,
}

impl Phase {
    /// Every phase, in order.
    pub const ALL: [Self; 7] = [
        Self::Setup,
        Self::Prepared,
        Self::Handshake,
        Self::Response,
        Self::Commit,
        Self::Check,
        Self::Attest,
    ];

    /// A short name, for metrics and machine-readable errors.
    pub fn label(self) -> &'static str {
        match self {
            Self::Setup => "setup",
            Self::Prepared => "prepared",
            Self::Handshake => "handshake",
            Self::Response => "response",
            Self::Commit => "commit",
            Self::Check => "check",
            Self::Attest => "attest",
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Setup => "the set-up",
            Self::Prepared => "the wait for the server's hello",
            Self::Handshake => "the joint handshake",
            Self::Response => "the wait for the server's response",
            Self::Commit => "the logging of the commitment",
            Self::Check => "the check of the borrower",
            Self::Attest => "the logging of the attestation",
        })
    }
}

/// Whether a message may carry this as a name or an address. Both reach terminals and error messages.
pub fn is_plain(text: &str) -> bool {
    text.len() <= MAX_NAME && text.bytes().all(|byte| byte.is_ascii_graphic())
}

/// Takes a value off the front of `bytes`, unless there are none.
fn take_if_any<T: DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<Option<T>> {
    if bytes.is_empty() {
        return Ok(None);
    }
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(Some(value))
}

impl Message {
    /// The version, the message, and then any claim or place.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let bytes = match self {
            Self::Hello(Hello { claim: Some(claim), .. }) => {
                postcard::to_extend(&(self, claim), vec![VERSION])
            }
            Self::Refused(Refusal { place: Some(place), .. }) => {
                postcard::to_extend(&(self, place), vec![VERSION])
            }
            _ => postcard::to_extend(self, vec![VERSION]),
        };
        bytes.expect("a vector takes any message")
    }

    /// The message that `bytes` begin with, and the rest of them.
    fn take(bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut message, mut rest) = postcard::take_from_bytes(bytes)?;
        match &mut message {
            Self::Hello(hello) => hello.claim = take_if_any(&mut rest)?,
            Self::Refused(refusal) => refusal.place = take_if_any(&mut rest)?,
            _ => {}
        }
        Ok((message, rest))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FrameError> {
        let malformed = FrameError::Malformed;
        let (&version, body) = bytes.split_first().ok_or(malformed("an empty message"))?;
        if version != VERSION {
            return Err(FrameError::Version { theirs: version });
        }
        match Self::take(body) {
            Ok((message, [])) if message.is_within_limits() => Ok(message),
            Ok((_, [])) => Err(malformed("a message with a field outside its limits")),
            Ok(_) => Err(malformed("bytes after a message")),
            Err(_) => Err(malformed("a message that doesn't parse")),
        }
    }

    fn is_within_limits(&self) -> bool {
        let region = |name: &Option<String>| name.as_deref().is_none_or(is_plain);
        let peers = |all: &[Peer]| {
            all.len() <= MAX_PEERS
                && all.iter().all(|p| is_plain(&p.name) && is_plain(&p.addr) && region(&p.region))
        };
        match self {
            Self::Greeting(greeting) => {
                is_plain(&greeting.name) && region(&greeting.region) && peers(&greeting.others)
            }
            Self::Refused(refusal) => peers(&refusal.others),
            Self::Hello(hello) => hello.ticket.len() <= MAX_TICKET_LEN && hello.offer.len() <= MAX_OFFER,
            Self::Lookup(lookup) => lookup.ticket.len() <= MAX_TICKET_LEN,
            Self::Admitted(..)
            | Self::Abort(_)
            | Self::Attestation(_)
            | Self::NotLogged
            | Self::Standing(_) => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_and_a_refusal_without_a_place_have_one_encoding() {
        let priority = Priority { is_low: true, waited_ms: 5 };
        let tag = Tag([7; 16]);
        let hello = Message::Hello(Hello { ticket: "t".into(), offer: vec![8], priority, tag, claim: None });
        let refusal =
            Refusal { reason: Reason::Version, retry_after_ms: None, others: Vec::new(), place: None };
        let samples: [(Message, &[u8]); 2] = [
            (hello, &[&[VERSION, 1, 1, b't', 1, 8, 1, 5][..], &tag.0].concat()),
            (Message::Refused(refusal), &[VERSION, 3, 6, 0, 0]),
        ];
        for (message, bytes) in samples {
            assert_eq!(message.encode(), bytes);
            assert_eq!(Message::decode(bytes).unwrap().encode(), bytes);
            assert!(Message::decode(&[bytes, &[0]].concat()).is_err());
        }
    }
}
