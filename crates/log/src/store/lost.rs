//! Entries that were set aside because the log went on without this disk.
//!
//! ```text
//! unchecked/N   the batches that were not known to be committed when the log had resumed at term N
//! lost/N        those of their entries that the log turned out to lack, and the keys of those
//! ```

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::Entry;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{files, folder::Flaw};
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

/// Durably keeps `batches`. If a crash comes before their check, the first copy is the fuller one, and stays.
pub(crate) fn keep_unchecked(folder: &Path, term: u64, batches: &[Unchecked]) -> io::Result<()> {
    keep(&folder.join(UNCHECKED), term, &batches)
}

/// The terms of the outages whose batches await their check.
pub(crate) fn unchecked_terms(folder: &Path) -> io::Result<Vec<u64>> {
    Ok(numbered(&folder.join(UNCHECKED))?.into_iter().map(|(term, _)| term).collect())
}

pub(crate) fn read_unchecked(folder: &Path, term: u64) -> io::Result<Vec<Unchecked>> {
    read(&folder.join(UNCHECKED).join(term.to_string()))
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
        keep(&folder.join(LOST), term, &lost)?;
    }
    files::remove(&folder.join(UNCHECKED).join(term.to_string()))?;
    disk::sync_folder(&folder.join(UNCHECKED))
}

/// Ends the check of batches that can't be read, and leaves their file to the operator.
pub(crate) fn settle_unread(folder: &Path, term: u64) -> io::Result<()> {
    let (from, to) = (folder.join(UNCHECKED), folder.join(LOST));
    disk::create_folder(&to)?;
    fs::rename(from.join(term.to_string()), to.join(format!("{term}{UNREAD}")))?;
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
        return read(path);
    }
    if let Some(name) = files::names(path)?.iter().find(|name| name.ends_with(UNREAD)) {
        return Err(files::damaged(format_args!("{name} can't be read; move it away to recover the rest")));
    }
    let lists = numbered(path)?.into_iter().map(|(_, file)| read::<Vec<Entry>>(&file));
    Ok(lists.collect::<io::Result<Vec<_>>>()?.concat())
}

fn keep(folder: &Path, term: u64, value: &impl Serialize) -> io::Result<()> {
    disk::create_folder(folder)?;
    let path = folder.join(term.to_string());
    if !path.try_exists()? {
        disk::write(&path, &files::record(value), 0o644, Existing::Replace)?;
    }
    // A killed process may not have synced either name.
    [folder, disk::parent(folder)].into_iter().try_for_each(disk::sync_folder)
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let value = files::records(&files::read(path)?).next().map(|(_, value)| value);
    value.ok_or_else(|| files::damaged(format_args!("{} doesn't fit its checksum", path.display())))
}

/// The files of `folder` that have a number for a name, in its order.
fn numbered(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let names = if folder.is_dir() { files::names(folder)? } else { Default::default() };
    let mut files: Vec<_> =
        names.iter().filter_map(|name| Some((name.parse().ok()?, folder.join(name)))).collect();
    files.sort();
    Ok(files)
}
