//! The folder `overwritten/`: entries of batches that a later leader replaced, in one list for each such leader's term.
//!
//! None was confirmed in that place, and any change of leader may leave some, so they raise no alarm. But a notary may have
//! sent one again and got its receipt. If the disks that confirmed it are then lost or go back, this is its last copy.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
};

use blindnotary_trust::Entry;

use super::{
    discard::{Doomed, discard},
    files::{read_record, unless_damaged},
    ledger::Ledger,
    lost::{self, not_in},
    signers::Signers,
};

pub const OVERWRITTEN: &str = "overwritten";

/// Durably keeps those of `entries` that the ledger lacks, before the leader of `term` replaces their batches.
pub(crate) fn keep(
    folder: &Path,
    ledger: &Ledger,
    term: u64,
    entries: &[Entry],
    signers: Signers,
) -> io::Result<()> {
    let lacking = not_in(ledger, entries)?;
    if lacking.is_empty() { Ok(()) } else { lost::keep(folder, OVERWRITTEN, term, &lacking, Some(signers)) }
}

/// The files of a data folder's lists.
pub(crate) fn lists(folder: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(lost::numbered(&folder.join(OVERWRITTEN))?.into_iter().map(|(_, file)| file).collect())
}

/// Deletes each list whose entries are all in `ledger`.
pub(crate) fn prune(folder: &Path, ledger: &Ledger) -> io::Result<()> {
    for file in lists(folder)? {
        let lacking = read_record::<Vec<Entry>>(&file).and_then(|entries| not_in(ledger, &entries));
        if unless_damaged(lacking, &mut BTreeSet::new())?.is_some_and(|lacking| lacking.is_empty()) {
            discard(&file, Doomed::Held)?;
        }
    }
    Ok(())
}
