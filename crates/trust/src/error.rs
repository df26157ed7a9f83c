//! Why a piece of evidence was refused.

use crate::{Role, Scope};

/// Why a piece of evidence was refused. Presenting the same evidence again never helps.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes or text are not the one encoding of the named thing.
    #[error("malformed {0}")]
    Malformed(&'static str),
    /// `trust.json` is not JSON, or lacks a field or has an unknown one.
    #[error("malformed trust file: {0}")]
    TrustFile(String),
    /// The format is from another release.
    #[error("{what} has format version {version}, which this release does not read")]
    Version {
        /// The format.
        what: &'static str,
        /// The version found.
        version: u64,
    },
    /// A name is empty, too long, or has a character that names can't have.
    #[error("a {0} name is 1 to 63 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit")]
    Name(&'static str),
    /// The arguments describe something that can't be certified.
    #[error("{0}")]
    Invalid(&'static str),
    /// Whatever holds the root's private key gave no valid signature.
    #[error("the root key didn't sign: {0}")]
    Signer(String),
    /// The certificate belongs to another fleet.
    #[error("the certificate was issued under another root key")]
    ForeignRoot,
    /// A signature does not verify.
    #[error("the signature on the {0} is invalid")]
    Signature(&'static str),
    /// The certificate is genuine, but for another job.
    #[error("the certificate is for the role {found}, not {expected}")]
    Role {
        /// The role needed.
        expected: Role,
        /// The role certified.
        found: Role,
    },
    /// The receipt lacks exactly one signature from each of a quorum of seats, in order.
    #[error("the receipt is not signed by exactly a quorum of distinct log replicas")]
    Quorum,
    /// The inclusion path does not lead from the entry to the checkpoint.
    #[error("the receipt does not cover this log entry")]
    Inclusion,
    /// A notary signed for a session id that it did not mint.
    #[error("the session was admitted by another notary than the one that signed")]
    ForeignSession,
    /// A leased notary signed for a session outside its lease's dates.
    #[error("the session lies outside the dates of its notary's certificate")]
    OutsideLease,
    /// The root has withdrawn a signer's authority.
    #[error("{name} is {scope}")]
    Revoked {
        /// The node's name.
        name: String,
        /// Which of its proofs are void.
        scope: Scope,
    },
    /// The receipt was signed by a key that the log had shut out before the session.
    #[error("a replica that signed the receipt had been revoked before the session began")]
    FormerReplicas,
    /// The receipt was signed by a roster that the log had left before the session.
    #[error("the replicas that signed the receipt had handed the log to others before the session began")]
    FormerRoster,
    /// The ticket's `exp` has passed.
    #[error("the ticket has expired")]
    TicketExpired,
    /// The ticket's `nbf` lies ahead.
    #[error("the ticket is not valid yet")]
    TicketEarly,
    /// The ticket's `exp` or `nbf` is thousands of years away.
    #[error("the ticket's exp and nbf must be in seconds since 1970, not in milliseconds")]
    TicketUnit,
    /// The ticket has an `aud`, and this fleet isn't in it.
    #[error("the ticket's aud doesn't name the fleet {0}")]
    TicketAudience(String),
    /// The ask's `exp` has passed.
    #[error("the ask has expired")]
    AskExpired,
    /// The ask was signed for a page at another origin, which this is.
    #[error("the ask was signed for a page at {0}")]
    AskOrigin(String),
}
