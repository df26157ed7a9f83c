//! What can go wrong for a replica.

use std::{io, path::PathBuf};

/// Why a replica didn't start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The configuration doesn't fit the credentials.
    #[error("{0}")]
    Config(String),
    /// A configuration, key or certificate file can't be read.
    #[error(transparent)]
    File(#[from] blindnotary_net::disk::FileError),
    /// A port can't be opened.
    #[error(transparent)]
    Listen(#[from] blindnotary_net::ListenError),
    /// The data folder can't be opened, or is not this replica's.
    #[error("data folder {}: {}", .0.display(), .1)]
    Folder(PathBuf, #[source] io::Error),
    /// The data folder has lost part of what it held, and no other replicas can give that back.
    #[error(
        "data folder {} is damaged: {}. Put a good copy in its place. If it has only lost its newest entries, \
         you can restore the log from it, beginning with `blindnotary replica --describe`. Their proofs are then missing from the log",
        .0.display(), .1
    )]
    Damaged(PathBuf, String),
    /// The epoch's record doesn't fit the fleet, the copy or the host.
    #[error("{0}")]
    Epoch(String),
    /// A read, write or sync failed while running. Nothing was acknowledged that is not on the disk.
    #[error("the replica stopped on a storage failure: {0}")]
    Storage(String),
    /// The log holds a revocation of this replica's key.
    #[error("the root has revoked this replica; enroll a new key for its seat")]
    Revoked,
    /// The log has passed to a roster without this replica's seat.
    #[error("the log no longer has this seat, and the replica's key is retired; remove the node")]
    Unseated,
    /// Another process serves its seat from a copy of the same data folder.
    #[error(
        "another process serves this seat with the same data folder or a copy of it; run a replica on one host only"
    )]
    Twin,
}
