//! What a replica keeps on disk.
//!
//! Raft's log and the ledger are separate fjall databases, because a database's writers all wait while its journal
//! is synced. Raft's log is synced before every acknowledgement, the ledger only at a snapshot.

pub(crate) mod folder;
pub(crate) mod ledger;
pub(crate) mod raft_log;
mod recent;
#[cfg(test)]
mod tests;
pub(crate) mod tree;

use std::{io, path::Path};

use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use serde::de::DeserializeOwned;

const MIB: u64 = 1 << 20;

fn open_database(path: &Path, cache_bytes: u64) -> io::Result<Database> {
    Database::builder(path)
        .cache_size(cache_bytes)
        // The journal is what a start has to replay.
        .max_journaling_size(64 * MIB)
        .manual_journal_persist(true)
        .worker_threads(2)
        .open()
        .map_err(failed)
}

/// Replicas write the same bytes. With memtables of one size they would all flush, and stall, at the same moment.
fn keyspace_options() -> KeyspaceCreateOptions {
    let memtable_bytes = rand::random_range(6 * MIB..=8 * MIB);
    KeyspaceCreateOptions::default().manual_journal_persist(true).max_memtable_size(memtable_bytes)
}

fn failed(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Locked => io::Error::other("another process is using it"),
        fjall::Error::Poisoned => io::Error::other("a write or sync failed; is the disk full?"),
        other => io::Error::other(other),
    }
}

fn damaged(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("damaged data: {what}; empty the folder to rejoin the log"),
    )
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(damaged)
}

fn get<T: DeserializeOwned>(keyspace: &Keyspace, key: impl AsRef<[u8]>) -> io::Result<Option<T>> {
    keyspace.get(key).map_err(failed)?.map(|bytes| decode(&bytes)).transpose()
}

/// Runs disk work off the async threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}
