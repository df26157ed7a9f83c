//! Entries that were set aside because the log went on without this disk.
//!
//! ```text
//! unchecked/N   the batches that were not known to be committed when the log had resumed at term N
//! lost/N        those of their entries that the log turned out to lack, and the keys of those
//! ```

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::Entry;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    files::{self, read_record},
    folder::Flaw,
};
use crate::raft::{format, types::LogId};

const UNCHECKED: &str = "unchecked";
const LOST: &str = "lost";
/// Ends the name of a file of batches that failed its checksum.
const UNREAD: &str = ".damaged";

/// A batch that a leader may be about to overwrite.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unchecked {
    #[serde(with = "format")]
    pub id: LogId,
    pub entries: Vec<Entry>,
}

/// Durably keeps `batches`. They join those that an earlier process kept for that term.
pub(crate) fn keep_unchecked(folder: &Path, term: u64, batches: &[Unchecked]) -> io::Result<()> {
    keep(folder, UNCHECKED, term, batches)
}

/// The terms of the outages whose batches await their check.
pub(crate) fn unchecked_terms(folder: &Path) -> io::Result<Vec<u64>> {
    Ok(numbered(&folder.join(UNCHECKED))?.into_iter().map(|(term, _)| term).collect())
}

pub(crate) fn read_unchecked(folder: &Path, term: u64) -> io::Result<Vec<Unchecked>> {
    read_record(&folder.join(UNCHECKED).join(term.to_string()))
}

/// The entries of all batches that await their check.
pub(super) fn all_unchecked(folder: &Path) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for term in unchecked_terms(folder)? {
        entries.extend(read_unchecked(folder, term)?.into_iter().flat_map(|batch| batch.entries));
    }
    Ok(entries)
}

/// Ends the check of `term`'s batches, of whose entries the log lacks `lost`. After a crash the check is made again.
pub(crate) fn settle(folder: &Path, term: u64, lost: &[Entry]) -> io::Result<()> {
    if !lost.is_empty() {
        keep(folder, LOST, term, lost)?;
    }
    files::remove(&folder.join(UNCHECKED).join(term.to_string()))?;
    disk::sync_folder(&folder.join(UNCHECKED))
}

/// Ends the check of batches that can't be read, and leaves their file to the operator.
pub(crate) fn settle_unread(folder: &Path, term: u64) -> io::Result<()> {
    keep_unread(folder, UNCHECKED, term)
}

/// Moves a damaged file of `part` to `lost/`, under a name that no other has.
fn keep_unread(folder: &Path, part: &str, term: u64) -> io::Result<()> {
    let (from, to) = (folder.join(part), folder.join(LOST));
    disk::create_folder(&to)?;
    let mut name = format!("{term}{UNREAD}");
    while to.join(&name).try_exists()? {
        name += UNREAD;
    }
    fs::rename(from.join(term.to_string()), to.join(name))?;
    [to, from].iter().try_for_each(|folder| disk::sync_folder(folder))
}

/// The folders, inside the data folder, that may hold entries which the log has lost.
pub(crate) fn kept(folder: &Path) -> Vec<String> {
    let has_files = |name: &&str| fs::read_dir(folder.join(name)).is_ok_and(|mut all| all.next().is_some());
    [Flaw::Forked.name(), LOST].into_iter().filter(has_files).map(str::to_owned).collect()
}

/// The entries in a data folder's `lost/`, or in one file of it, in the order in which they were once logged.
pub fn read_lost(path: &Path) -> io::Result<Vec<Entry>> {
    if !path.is_dir() {
        return read_record(path);
    }
    if let Some(name) = files::names(path)?.iter().find(|name| name.ends_with(UNREAD)) {
        return Err(files::damaged(format_args!("{name} can't be read; move it away to recover the rest")));
    }
    let lists = numbered(path)?.into_iter().map(|(_, file)| read_record::<Vec<Entry>>(&file));
    Ok(lists.collect::<io::Result<Vec<_>>>()?.concat())
}

/// Puts the new ones of `items` at the start of the list for `term` in `part`. A crash leaves the old list or the longer one.
fn keep<T: Serialize + DeserializeOwned>(
    folder: &Path,
    part: &str,
    term: u64,
    items: &[T],
) -> io::Result<()> {
    let inner = folder.join(part);
    disk::create_folder(&inner)?;
    let path = inner.join(term.to_string());
    let earlier: Vec<T> = match path.try_exists()?.then(|| read_record(&path)).transpose() {
        Err(error) if files::damage(&error).is_some() => {
            keep_unread(folder, part, term).map(|()| Vec::new())?
        }
        earlier => earlier?.unwrap_or_default(),
    };
    let held: HashSet<_> = earlier.iter().map(files::record).collect();
    let all: Vec<_> =
        items.iter().filter(|item| !held.contains(&files::record(item))).chain(&earlier).collect();
    if earlier.is_empty() || all.len() > earlier.len() {
        disk::write(&path, &files::record(&all), 0o644, Existing::Replace)?;
    }
    // A killed process may not have synced either name.
    [&inner, folder].into_iter().try_for_each(disk::sync_folder)
}

/// The files of `folder` that have a number for a name, in its order.
fn numbered(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let names = if folder.is_dir() { files::names(folder)? } else { Default::default() };
    let mut files: Vec<_> =
        names.iter().filter_map(|name| Some((name.parse().ok()?, folder.join(name)))).collect();
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::types::{LeaderId, RaftId};

    fn entry(to_ms: u64) -> Entry {
        Entry::TimeReset { from_ms: 9, to_ms }
    }

    fn batch(index: u64) -> Unchecked {
        let id = LogId::new(LeaderId { term: 1, node_id: RaftId::founder(0) }, index);
        Unchecked { id, entries: vec![entry(index)] }
    }

    /// A process copies the batches that it hasn't applied, and the next may have applied fewer.
    #[test]
    fn a_second_list_for_one_term_is_added_to_the_first() {
        let dir = tempfile::tempdir().unwrap();
        keep_unchecked(dir.path(), 7, &[2, 3].map(batch)).unwrap();
        keep_unchecked(dir.path(), 7, &[1, 2].map(batch)).unwrap();
        assert_eq!(all_unchecked(dir.path()).unwrap(), [1, 2, 3].map(entry));
        settle(dir.path(), 7, &[entry(2)]).unwrap();
        settle(dir.path(), 7, &[entry(1)]).unwrap();
        assert_eq!(read_lost(&dir.path().join(LOST)).unwrap(), [1, 2].map(entry));
    }

    #[test]
    fn a_damaged_list_neither_stands_for_a_sound_one_nor_replaces_another() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(UNCHECKED)).unwrap();
        for count in 1..=2 {
            fs::write(dir.path().join("unchecked/7"), "torn").unwrap();
            keep_unchecked(dir.path(), 7, &[batch(1)]).unwrap();
            assert_eq!(all_unchecked(dir.path()).unwrap(), [entry(1)]);
            assert_eq!(files::names(&dir.path().join(LOST)).unwrap().len(), count);
        }
    }
}
