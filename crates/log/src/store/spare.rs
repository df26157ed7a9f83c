//! Deletes the damaged contents that were set aside, once the log is known to hold all that they had confirmed.
//!
//! Any others may be the last copy of some entries, and are left for the operator, as forked ones are.

use std::{
    fs, io,
    iter::successors,
    path::{Path, PathBuf},
};

use blindnotary_net::disk;
use blindnotary_trust::{Checkpoint, RootKey};

use super::{
    archive::{Archive, loose},
    files::remove,
    folder::{AGAIN, BATCHES, ENTRIES, Flaw, MARK, PARTS},
    label::Label,
    ledger::Ledger,
    machine::Saved,
    mark::Mark,
    raft_log::RaftLog,
    seen::{self, Seen},
    starts,
};
use crate::consensus::{lineage::Lineage, starts::Starts};

const DELETING: &str = "damaged.deleting";

/// The log, as a replica that serves knows it.
pub(crate) struct Live<'a> {
    pub root: RootKey,
    pub seat: u8,
    pub lineage: Lineage,
    pub starts: Starts,
    pub ledger: &'a Ledger,
}

impl Live<'_> {
    /// The outermost damaged contents in the data folder that can go, with all that was set aside after them.
    pub fn find_spare(&self, folder: &Path) -> io::Result<Option<PathBuf>> {
        let layers = successors(Some(folder.join(Flaw::Damaged.name())), |outer| Some(outer.join(AGAIN)));
        let mut spare = None;
        for layer in layers.take_while(|layer| layer.is_dir()) {
            spare = if self.holds_all_of(&layer)? { spare.or(Some(layer)) } else { None };
        }
        Ok(spare)
    }

    /// A log loses entries only in an outage. A disk that has followed a leader since the last one has first copied out
    /// whatever the log lacked. Contents that can't show this stay.
    fn holds_all_of(&self, aside: &Path) -> io::Result<bool> {
        if !PARTS.iter().any(|part| aside.join(part).try_exists().unwrap_or(true)) {
            return Ok(true);
        }
        let (seen, starts) = (seen::read(aside), starts::read(aside));
        let last_outage = |starts: &Starts| [starts.resumed_at(), starts.given_up_at(self.seat)];
        if !self.shares_history_with(aside, seen) || last_outage(&starts) != last_outage(&self.starts) {
            return Ok(false);
        }
        let snapshot = Saved::read(&aside.join(ENTRIES)).ok();
        let saved_tree = snapshot.as_ref().map(|saved| saved.head.checkpoint);
        let seen_tree = seen.map(|Seen { size, root, .. }| Checkpoint { size, root });
        // A catch-up may have sealed segments beyond both, or moved some aside.
        let archive = Archive::open_remains(&aside.join(ENTRIES));
        if !loose::dropped(&archive.path)?.is_empty() {
            return Ok(false);
        }
        for tree in saved_tree.into_iter().chain(seen_tree).chain(archive.checkpoint(archive.count())) {
            if tree.size > self.ledger.size() || self.ledger.root_at(tree.size)? != tree.root {
                return Ok(false);
            }
        }
        let mark = Mark::open(&aside.join(MARK)).ok();
        let journal = RaftLog::open(&aside.join(BATCHES), self.ledger.jobs.clone()).ok();
        let can_tell = snapshot.is_some() || mark.is_some();
        let ends = [
            seen.and_then(|seen| seen.applied),
            snapshot.and_then(|saved| saved.applied),
            mark.and_then(|mark| mark.last()),
            journal.and_then(|journal| journal.last()),
        ];
        let outage_term = last_outage(&starts).into_iter().fold(starts.contested_at(), Ord::max);
        Ok(ends.into_iter().flatten().max().map_or(can_tell, |end| Some(end.leader_id.term) > outage_term))
    }

    fn shares_history_with(&self, aside: &Path, seen: Option<Seen>) -> bool {
        match (Label::read(aside, self.root), &self.lineage) {
            (Ok(Some(label)), live) => live.is_same(&label.lineage),
            (_, Lineage::Epoch { number, .. }) => seen.is_some_and(|seen| seen.epoch == *number),
            (_, live) => *live == Lineage::Founded,
        }
    }
}

/// Deletes `spare`, and what a crash has left of an earlier one. It is renamed first, since half of it couldn't be judged.
pub(crate) fn delete(folder: &Path, spare: Option<&Path>) -> io::Result<()> {
    let deleting = folder.join(DELETING);
    remove(&deleting)?;
    let Some(spare) = spare else { return Ok(()) };
    match fs::rename(spare, &deleting) {
        // The operator has just moved it away.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        outcome => outcome?,
    }
    disk::sync_folder(folder)?;
    remove(&deleting)
}
