//! What a replica keeps on disk: Raft's recent batches, and the ledger with every entry of the log.
//!
//! All of it is plain files that are appended to or written once. Raft's log is synced before every acknowledgement,
//! and the ledger only at a snapshot. The store starts no thread: its work runs as [jobs](jobs::Jobs) of its callers.

mod accepted;
mod active_keys;
pub(crate) mod adopt;
pub(crate) mod archive;
pub(crate) mod backup;
pub(crate) mod compare;
mod discard;
pub(crate) mod files;
#[cfg(feature = "testing")]
pub(crate) mod fill;
pub(crate) mod folder;
#[cfg(feature = "testing")]
pub(crate) mod holdings;
pub(crate) mod jobs;
mod label;
pub(crate) mod lacked;
pub(crate) mod leaves;
pub(crate) mod ledger;
pub(crate) mod leftovers;
pub(crate) mod lost;
pub(crate) mod lost_source;
pub(crate) mod machine;
mod mark;
mod mending;
mod migrate;
mod nonce;
pub(crate) mod overwritten;
pub(crate) mod raft_log;
mod remains;
pub(crate) mod seen;
pub(crate) mod segment;
mod shadow;
pub(crate) mod signers;
pub(crate) mod spare;
pub(crate) mod stamp;
pub(crate) mod starts;
#[cfg(test)]
mod tests;
pub(crate) mod tree;
mod unrefused;
pub(crate) mod unsigned;
mod vouched;
