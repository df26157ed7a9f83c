//! What can go wrong for a client.

use crate::rules::Refusal;

/// Why a call to the log failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// The log said no. A retry doesn't help.
    #[error("the log refused: {0}")]
    Refused(#[from] Refusal),
    /// No answer came before the deadline. An append may or may not have been logged, and is safe to repeat.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
}
