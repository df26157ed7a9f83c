//! The issuance log: a [`Replica`] that stores it, and the [`LogClient`] that appends to it and reads it.
//!
//! An append passes through these parts in turn:
//!
//! | Part | Job |
//! |---|---|
//! | `client` | finds the leader, retries, verifies the receipt |
//! | `replica::server` | authenticates the request |
//! | `replica::issuer` | batches entries into Raft, and gathers cosignatures afterwards |
//! | `consensus` | openraft's network and state machine, and the gate that guards a restarted replica |
//! | `signatures` | checks a batch's signatures while it is being replicated |
//! | `judge` | accepts or refuses each entry, alike on every replica |
//! | `store` | Raft's log, the entries, their index and their Merkle tree |

mod audit;
mod client;
mod config;
mod consensus;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod judge;
#[cfg(test)]
mod model;
mod protocol;
mod replica;
mod rpc;
mod signatures;
mod store;

pub use audit::{Audit, AuditError, audit};
pub use client::{LogClient, Reader};
pub use config::ReplicaConfig;
pub use error::{LogError, ReplicaError};
pub use judge::{ID_LEAD, ID_LIFETIME, Refusal};
pub use protocol::{Load, MAX_DETAIL_LEN, NotaryLoad, REPORT_INTERVAL, Seat, Signed, State, Status};
pub use replica::{Replica, WallClock};
pub use store::folder::{adopt, create};
