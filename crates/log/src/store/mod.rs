//! What a replica keeps on disk: Raft's recent batches, and the ledger with every entry of the log.
//!
//! All of it is plain files that are appended to or written once. Raft's log is synced before every acknowledgement,
//! and the ledger only at a snapshot. The store starts no thread: its work runs as [jobs](jobs::Jobs) of its callers.

pub mod accepted;
mod active_keys;
pub mod archive;
pub mod cut_journal;
pub mod discard;
pub mod files;
pub mod folder;
pub mod jobs;
pub mod label;
pub mod lacked;
pub mod leaves;
pub mod ledger;
pub mod lost;
pub mod machine;
pub mod mark;
mod migrate;
pub mod nonce;
pub mod overwritten;
pub mod raft_log;
pub mod seen;
pub mod segment;
pub mod signers;
pub(crate) mod spare;
pub mod stamp;
pub mod starts;
#[cfg(test)]
mod tests;
pub mod tree;
pub mod unrefused;
pub mod unsigned;
