//! Requests about entries that the log has lost, or has taken back.

use blindnotary_trust::{Entry, Receipt, Recovered, SessionId};
use serde::{Deserialize, Serialize};

/// A time in which the log may have lost entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostInterval {
    /// The date of the earliest session that may have had an entry in it, in milliseconds since 1970.
    pub since_ms: u64,
    /// Log time when the log went on.
    pub until_ms: u64,
    /// How many of the log's revocations came before it. Their members can't have signed what was lost.
    pub revocations: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LostRequest {
    /// Every time in which the log may have lost entries.
    Intervals,
    /// A session's attestation or else its commitment, be it recovered or not.
    Find { session: SessionId, is_attestation: bool },
    /// Logs an entry again, unless the log has it.
    Recover(Box<Recovered>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LostReply {
    Intervals(Vec<LostInterval>),
    /// The entry as the log holds it.
    Logged(Option<Box<(Entry, Receipt)>>),
}
