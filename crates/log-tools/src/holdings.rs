//! What a data folder holds, for a test that checks which entries a recovery had to keep.

use std::{io, path::Path};

use blindnotary_log::store::folder::{Flaw, Folder};
use blindnotary_trust::{Entry, RootKey};

use openraft::StorageHelper;

/// A data folder's log, committed or not.
pub struct Holdings {
    /// The Raft term of its last batch.
    pub term: u64,
    /// Whether its own log gives it a vote.
    pub votes: bool,
    /// The entries that all its batches give.
    pub entries: Vec<Entry>,
}

/// Reads a copy of the data folder of `seat`, or of contents that were set aside. It changes that copy.
pub async fn holdings(copy: &Path, root: RootKey, seat: u8) -> io::Result<Holdings> {
    Flaw::forget(copy)?;
    let mut folder = Folder::open(copy, root, seat, false)?;
    let last = folder.raft_log.last().max(folder.machine.progress().borrow().applied);
    let members = StorageHelper::new(&mut folder.raft_log, &mut folder.machine).get_membership().await;
    let votes = members.map_err(io::Error::other)?.effective().voter_ids().any(|id| id == folder.id);
    folder.apply_rest().await?;
    let entries = folder.ledger.entries(0..folder.ledger.size())?;
    Ok(Holdings { term: last.map_or(0, |id| id.leader_id.term), votes, entries })
}
