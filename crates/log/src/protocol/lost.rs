//! Requests about entries that the log has lost, or has taken back.

use blindnotary_trust::{Entry, Receipt, Recovered, SessionId};
use serde::{Deserialize, Serialize};

use crate::store::ledger::losses::LostInterval;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LostRequest {
    /// Every time in which the log may have lost entries.
    Intervals,
    /// A session's attestation or else its commitment, be it recovered or not.
    Find { session: SessionId, is_attestation: bool },
    /// Logs an entry again, unless the log has it.
    Recover(Box<Recovered>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LostReply {
    Intervals(Vec<LostInterval>),
    /// The entry as the log holds it.
    Logged(Option<Box<(Entry, Receipt)>>),
}
