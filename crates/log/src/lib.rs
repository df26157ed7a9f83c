//! The issuance log: a [`Replica`] that stores it, and the [`LogClient`] that appends to it and reads it.
//!
//! An append passes through these parts in turn:
//!
//! | Part | Job |
//! |---|---|
//! | `client` | finds the leader, retries, verifies the receipt |
//! | `replica::requests` | decides who may ask what, or forwards the request to the leader |
//! | `replica::issuer` | batches entries into Raft |
//! | `consensus` | Raft's network, and the gate that guards a restarted replica |
//! | `epochs` | keeps every caller from a history that a restore has ended |
//! | `signatures` | checks a batch's signatures while it is being replicated |
//! | `judge` | accepts or refuses each entry, alike on every replica |
//! | `store` | Raft's log, the entries, their index and their Merkle tree |
//! | `replica::cosigning` | has a quorum sign the new tree, and makes the receipt |

mod audit;
mod client;
mod config;
mod consensus;
mod epochs;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod judge;
mod keyring;
#[cfg(test)]
mod model;
pub mod platform;
mod protocol;
mod raft;
mod replica;
mod revoked;
mod round_trip;
mod rpc;
mod second_opinion;
mod signatures;
mod store;

pub use audit::{Audit, AuditError, audit, audit_from};
pub use client::{
    LogClient,
    gone::{GoneError, Survey, check_abandoned},
    reader::{Located, Reader},
};
pub use config::ReplicaConfig;
pub use epochs::{Carried, EpochMemory, log_carried_revocations, read_epoch, read_restore, write_epoch};
pub use error::{LogError, ReplicaError};
pub use judge::{ID_LEAD, ID_LIFETIME, Refusal};
pub use keyring::roster_key_file;
pub use protocol::{
    load::{Load, MAX_DETAIL_LEN, NotaryLoad, Pool, REPORT_INTERVAL, Sampled},
    needs::Needs,
    status::{Holder, Seat, Signed, State, Status},
};
pub use replica::{Replica, clock::WallClock};
pub use store::{
    adopt::{Description, adopt, describe},
    backup::{Backup, BackupError, back_up},
    compare::{Comparison, compare},
    folder::create,
    ledger::losses::LostInterval,
    leftovers::{Leftovers, check_leftovers},
    lost::read_lost,
    lost_source::{LostPart, LostSource, LostSourceError},
    signers::Signers,
};
#[cfg(feature = "testing")]
pub use store::{
    fill::{fill, take_seat},
    holdings::{Holdings, holdings},
};
