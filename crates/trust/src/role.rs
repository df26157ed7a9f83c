//! The jobs in a fleet.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The job for which a key is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Runs sessions and signs attestations.
    Notary,
    /// Stores the log and cosigns its checkpoints.
    Replica,
    /// Sends administrative commands.
    Operator,
    /// Signs tickets.
    TicketIssuer,
    /// Carries browsers' connections to servers.
    Relay,
    /// Gives [leases](crate::Lease) to notaries and relays.
    Registrar,
    /// Asks one registrar for leases.
    Workload,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 7] = [
        Self::Notary,
        Self::Replica,
        Self::Operator,
        Self::TicketIssuer,
        Self::Relay,
        Self::Registrar,
        Self::Workload,
    ];

    /// The role's name on command lines and in files.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Notary => "notary",
            Self::Replica => "replica",
            Self::Operator => "operator",
            Self::TicketIssuer => "ticket-issuer",
            Self::Relay => "relay",
            Self::Registrar => "registrar",
            Self::Workload => "workload",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}
