//! A journal whose end is damaged, in a copy that the log is to be restored or recovered from.

use std::{collections::BTreeSet, io, path::Path};

use openraft::LogIdOptionExt;

use super::{
    accepted::accepted,
    folder::{BATCHES, Folder, MARK},
    ledger::preview::Preview,
    lost::{self, Unchecked},
    mark::Mark,
    raft_log::Salvaged,
    signers::Signers,
    unrefused::Unrefused,
};
use crate::raft::types::LogId;

impl Folder {
    /// Lets a copy whose batches are all applied go on from where its journal is cut short. Entries behind the damage are
    /// kept, and its replica moves those that the log then lacks to `lost/`.
    pub async fn accept_end(&mut self, path: &Path) -> io::Result<()> {
        let mark = Mark::open(&path.join(MARK)).ok();
        if self.raft_log.check_end(mark.as_ref()).is_ok() {
            return Ok(());
        }
        let applied = self.machine.progress().borrow().applied;
        let journal = salvage(path, applied)?;
        let entries =
            accepted(Preview::of(&self.ledger)?, Some(applied.next_index()), &journal, &mut BTreeSet::new())?;
        if let Some((_, last)) = journal.batches.last_key_value() {
            let entries = entries.into_iter().map(|(_, entry)| entry).collect();
            let signers = Signers::after(&self.machine.progress().borrow());
            lost::keep_unchecked(path, 0, &[Unchecked { id: last.log_id, entries }], Some(signers))?;
        }
        self.raft_log.flush().await
    }
}

/// What is left of the batches after `applied` in a data folder's damaged journal.
pub fn salvage(path: &Path, applied: Option<LogId>) -> io::Result<Salvaged> {
    let mut journal = Salvaged::read(&path.join(BATCHES))?;
    journal.batches = journal.batches.split_off(&applied.next_index());
    Ok(Salvaged { unrefused: Unrefused::read(path), ..journal })
}
