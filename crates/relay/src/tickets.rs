//! Whose tickets a relay takes.

use std::time::UNIX_EPOCH;

use blindnotary_log_client::{LogClient, LogError};
use blindnotary_trust::{self as trust, Certificate, RootKey, Ticket, Trust};
use tokio::time::Instant;

use crate::end::End;

/// Where a relay learns the time and the revocations.
pub(crate) enum Tickets {
    /// A file read at the start, and this machine's clock.
    Pinned(Trust),
    /// The fleet's log.
    Logged(RootKey, LogClient),
}

impl Tickets {
    /// The time, while that and the revocations are known.
    pub fn now_ms(&self) -> Option<u64> {
        match self {
            Self::Pinned(_) => UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64),
            Self::Logged(_, log) => log.now_ms().filter(|_| log.is_reachable()),
        }
    }

    /// Whether `member` is revoked, by the latest that can be learned.
    pub async fn check_revoked(&self, member: &Certificate, deadline: Instant) -> Result<bool, LogError> {
        match self {
            Self::Pinned(_) => Ok(self.is_revoked(member)),
            Self::Logged(_, log) => log.check_revoked(member, deadline).await,
        }
    }

    fn is_revoked(&self, member: &Certificate) -> bool {
        match self {
            Self::Pinned(trust) => trust.check_standing(member).is_err(),
            Self::Logged(_, log) => log.is_revoked(member),
        }
    }

    /// The ticket's tenant.
    pub fn check(&self, token: &str) -> Result<String, End> {
        let root = match self {
            Self::Pinned(trust) => trust.root(),
            Self::Logged(root, _) => *root,
        };
        match Ticket::verify(token, &root, self.now_ms().ok_or(End::NotServing)?) {
            Ok(ticket) if !self.is_revoked(&ticket.issuer) => Ok(ticket.tenant),
            Err(trust::Error::TicketExpired) => Err(End::TicketExpired),
            _ => Err(End::TicketInvalid),
        }
    }
}
