//! The [`Replica`] that stores the issuance log.
//!
//! Its callers link only `blindnotary-log-client`. Audits, backups and restores are in `blindnotary-log-tools`, which
//! builds on the hidden modules here. An append passes through these parts in turn:
//!
//! | Part | Job |
//! |---|---|
//! | `replica::requests` | decides who may ask what, or forwards the request to the leader |
//! | `replica::issuer` | batches entries into Raft |
//! | `consensus` | Raft's network, and the gate that guards a restarted replica |
//! | `signatures` | checks a batch's signatures while it is being replicated |
//! | `judge` | accepts or refuses each entry, alike on every replica |
//! | `store` | Raft's log, the entries, their index and their Merkle tree |
//! | `replica::cosigning` | has a quorum sign the new tree, and makes the receipt |

mod carried;
mod config;
#[doc(hidden)]
pub mod consensus;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
#[doc(hidden)]
pub mod judge;
mod keyring;
#[cfg(test)]
mod model;
#[doc(hidden)]
pub mod protocol;
#[doc(hidden)]
pub mod raft;
mod replica;
#[doc(hidden)]
pub mod signatures;
#[doc(hidden)]
pub mod store;

pub use carried::{keep_carried_revocations, log_carried_revocations};
pub use config::ReplicaConfig;
pub use error::ReplicaError;
pub use keyring::roster_key_file;
pub use replica::Replica;
pub use store::{folder::create, lost::read_lost, signers::Signers};
