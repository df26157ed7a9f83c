//! Entries that were set aside because the log went on without this disk.
//!
//! ```text
//! unchecked/N   the batches that were not known to be committed when the log had resumed at term N
//! lost/N        those of their entries that the log turned out to lack, and the keys of those.
//!               Likewise for segment N, if a catch-up had copied that and the log has since lost it
//! lost/N-HASH   that segment itself, which shows where the entries stood in the lost tree
//! ```
//!
//! A second record in each list has the [`Signers`] of its entries.

use std::{
    collections::{BTreeSet, HashSet},
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_log_client::Subject;
use blindnotary_net::disk;
use blindnotary_trust::Entry;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    archive::loose,
    discard::{Doomed, discard, dropped_name},
    files::{self, read_record, unless_damaged},
    folder::Flaw,
    ledger::Ledger,
    overwritten::OVERWRITTEN,
    signers::Signers,
    tree::Node,
};
use crate::{
    judge::History,
    raft::{format, types::LogId},
};

pub const UNCHECKED: &str = "unchecked";
pub const LOST: &str = "lost";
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
pub(crate) fn keep_unchecked(
    folder: &Path,
    term: u64,
    batches: &[Unchecked],
    signers: Option<Signers>,
) -> io::Result<()> {
    keep(folder, UNCHECKED, term, batches, signers)
}

/// The terms of the outages whose batches await their check.
pub fn unchecked_terms(folder: &Path) -> io::Result<Vec<u64>> {
    Ok(numbered(&folder.join(UNCHECKED))?.into_iter().map(|(term, _)| term).collect())
}

pub(crate) fn read_unchecked(folder: &Path, term: u64) -> io::Result<Vec<Unchecked>> {
    read_record(&folder.join(UNCHECKED).join(term.to_string()))
}

/// What some lists of entries hold.
#[derive(Default)]
pub struct Lists {
    pub entries: Vec<Entry>,
    pub signers: Option<Signers>,
    /// Whether any list doesn't say who may have signed, as one of an earlier release doesn't.
    pub lacks_signers: bool,
    /// The bytes of the lists that fail their checksums.
    pub scraps: Vec<u8>,
    /// What is damaged.
    pub harms: BTreeSet<String>,
}

impl Lists {
    /// The batches that await their check in a data folder.
    pub fn unchecked(folder: &Path) -> io::Result<Self> {
        Self::read(&folder.join(UNCHECKED), |file| {
            Ok(read_record::<Vec<Unchecked>>(file)?.into_iter().flat_map(|batch| batch.entries).collect())
        })
    }

    /// The lists in a data folder's `lost/`, which is at `path`.
    pub fn lost(path: &Path) -> io::Result<Self> {
        Self::read(path, read_record)
    }

    fn read(path: &Path, read: impl Fn(&Path) -> io::Result<Vec<Entry>>) -> io::Result<Self> {
        let mut all = Self::default();
        let mut unsound = Vec::new();
        for (_, file) in numbered(path)? {
            let signers = unless_damaged(Signers::of_list(&file), &mut all.harms)?.flatten();
            all.lacks_signers |= signers.is_none();
            all.signers = Signers::of_any([all.signers, signers]);
            match unless_damaged(read(&file), &mut all.harms)? {
                Some(entries) => all.entries.extend(entries),
                None => unsound.push(file),
            }
        }
        for name in files::names(path).unwrap_or_default().iter().filter(|name| name.ends_with(UNREAD)) {
            all.harms.insert(format!("{name} can't be read"));
            unsound.push(path.join(name));
        }
        for file in unsound {
            all.scraps.extend(unless_damaged(files::read(&file), &mut all.harms)?.unwrap_or_default());
        }
        Ok(all)
    }
}

/// Those of `entries` that the ledger lacks. An attestation comes after its key's registration, without which it
/// couldn't be logged again.
pub fn not_in(ledger: &Ledger, entries: &[Entry]) -> io::Result<Vec<Entry>> {
    let (mut lacking, mut keys) = (Vec::new(), HashSet::new());
    for entry in entries {
        if ledger.find(Subject::of(entry))?.is_some_and(|(_, logged)| logged.original() == entry.original()) {
            continue;
        }
        if let Entry::Attestation { key_id, .. } = *entry
            && keys.insert(key_id)
        {
            lacking.extend(ledger.key(key_id)?.map(Entry::KeyRegistered));
        }
        lacking.push(entry.clone());
    }
    Ok(lacking)
}

/// Whether the ledger has files of segments that its catalog doesn't list, or has moved any aside.
pub fn has_loose_segments(ledger: &Ledger) -> io::Result<bool> {
    let archive = ledger.archive();
    Ok(!loose::dropped(&archive.path)?.is_empty()
        || !loose::sealed(&archive.path, archive.count())?.is_empty())
}

/// Compares the next segment that `ledger` has moved aside with the log, which `ledger` must hold all of. What that lacks
/// goes to `lost/`. Says whether anything did, or gives `None` if no segment is left. After a crash this is done again.
pub fn settle_dropped(ledger: &Ledger) -> io::Result<Option<bool>> {
    let archive = ledger.archive();
    let mut dropped = loose::dropped(&archive.path)?;
    let Some((number, file)) = dropped.pop() else { return Ok(None) };
    let differs = |number, file: &Path| {
        let own = ledger.node(Node { level: archive.height, number });
        !own.is_ok_and(|root| file.ends_with(dropped_name(number, &root)))
    };
    if differs(number, &file) {
        let folder = disk::parent(&archive.path);
        let Some(segment) = unless_damaged(loose::read(&file), &mut BTreeSet::new())? else {
            return keep_unread(folder, &file, number).map(|()| Some(true));
        };
        let lacking = not_in(ledger, &segment.entries)?;
        if !lacking.is_empty() {
            let parted =
                dropped.iter().find(|(number, file)| differs(*number, file)).map_or(number, |it| it.0);
            let mut signers = Signers::sharing(ledger, parted << archive.height)?;
            signers.learn(&segment.entries);
            keep(folder, LOST, number, &lacking, Some(signers))?;
            return move_to_lost(&file, &folder.join(LOST).join(file.file_name().unwrap_or_default()))
                .map(|()| Some(true));
        }
    }
    discard(&file, Doomed::Held)?;
    Ok(Some(false))
}

/// Ends the check of `term`'s batches, of whose entries the log lacks `lost`. After a crash the check is made again.
pub(crate) fn settle(folder: &Path, term: u64, lost: &[Entry]) -> io::Result<()> {
    let file = folder.join(UNCHECKED).join(term.to_string());
    if !lost.is_empty() {
        let signers = unless_damaged(Signers::of_list(&file), &mut BTreeSet::new())?;
        keep(folder, LOST, term, lost, signers.clone().flatten())?;
        if signers.is_none() && file.try_exists()? {
            return settle_unread(folder, term);
        }
    }
    discard(&file, Doomed::Held)
}

/// Ends the check of batches that can't be read, and leaves their file to the operator.
pub(crate) fn settle_unread(folder: &Path, term: u64) -> io::Result<()> {
    keep_unread(folder, &folder.join(UNCHECKED).join(term.to_string()), term)
}

/// Moves each folder of lists that is too damaged to be listed to `lost/`. No rebuild would mend it.
pub(crate) fn keep_unlisted(folder: &Path) -> io::Result<()> {
    for part in [UNCHECKED, OVERWRITTEN].map(|name| folder.join(name)) {
        if files::may_hold_any(&part)
            && files::names(&part).is_err_and(|error| files::damage(&error).is_some())
        {
            tracing::error!(folder = %part.display(), "a folder of entries is damaged; it is kept in lost/");
            keep_unread(folder, &part, 0)?;
        }
    }
    Ok(())
}

/// Moves a damaged `file` to `lost/`, under a name that no other has.
fn keep_unread(folder: &Path, file: &Path, number: u64) -> io::Result<()> {
    let to = folder.join(LOST);
    disk::create_folder(&to)?;
    let mut name = format!("{number}{UNREAD}");
    while to.join(&name).try_exists()? {
        name += UNREAD;
    }
    move_to_lost(file, &to.join(name))
}

fn move_to_lost(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    [to, from].into_iter().try_for_each(|file| disk::sync_folder(disk::parent(file)))
}

/// The folders, inside the data folder, that may hold entries which the log has lost.
pub(crate) fn kept(folder: &Path) -> Vec<String> {
    let has_files = |name: &&str| files::may_hold_any(&folder.join(name));
    [Flaw::Forked.name(), LOST].into_iter().filter(has_files).map(str::to_owned).collect()
}

/// The entries in a data folder's `lost/`, or in one file of it, in the order in which they were once logged.
pub fn read_lost(path: &Path) -> io::Result<Vec<Entry>> {
    if !path.is_dir() {
        return read_record(path);
    }
    let Lists { entries, harms, .. } = Lists::lost(path)?;
    harms.first().map_or(Ok(entries), |harm| Err(files::damaged(harm)))
}

/// Puts the new ones of `items` at the start of the list for `term` in `part`. A crash leaves the old list or the longer one.
pub(super) fn keep<T: Serialize + DeserializeOwned>(
    folder: &Path,
    part: &str,
    term: u64,
    items: &[T],
    signers: Option<Signers>,
) -> io::Result<()> {
    let inner = folder.join(part);
    disk::create_folder(&inner)?;
    let path = inner.join(term.to_string());
    let read = || io::Result::Ok((read_record::<Vec<T>>(&path)?, Signers::of_list(&path)?));
    let (earlier, earlier_signers) = match path.try_exists()?.then(read).transpose() {
        Err(error) if files::damage(&error).is_some() => {
            keep_unread(folder, &path, term).map(|()| Default::default())?
        }
        earlier => earlier?.unwrap_or_default(),
    };
    let held: HashSet<_> = earlier.iter().map(files::record).collect();
    let all: Vec<_> =
        items.iter().filter(|item| !held.contains(&files::record(item))).chain(&earlier).collect();
    if earlier.is_empty() || all.len() > earlier.len() {
        let mut bytes = files::record(&all);
        bytes.extend(Signers::of_any([signers, earlier_signers]).iter().flat_map(files::record));
        files::replace(&path, &bytes)?;
    }
    // A killed process may not have synced either name.
    [&inner, folder].into_iter().try_for_each(disk::sync_folder)
}

/// The files of `folder` that have a number for a name, in its order.
pub(super) fn numbered(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let names = if folder.is_dir() { files::names(folder)? } else { Default::default() };
    let mut files: Vec<_> =
        names.iter().filter_map(|name| Some((name.parse().ok()?, folder.join(name)))).collect();
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Scope, testing::Fleet};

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
        keep_unchecked(dir.path(), 7, &[2, 3].map(batch), None).unwrap();
        keep_unchecked(dir.path(), 7, &[1, 2].map(batch), None).unwrap();
        assert_eq!(Lists::unchecked(dir.path()).unwrap().entries, [1, 2, 3].map(entry));
        settle(dir.path(), 7, &[entry(2)]).unwrap();
        settle(dir.path(), 7, &[entry(1)]).unwrap();
        assert_eq!(read_lost(&dir.path().join(LOST)).unwrap(), [1, 2].map(entry));
    }

    #[test]
    fn lists_keep_what_all_their_histories_knew_and_damage_to_that_is_noticed() {
        let (dir, fleet) = (tempfile::tempdir().unwrap(), Fleet::new());
        let revoked =
            [&fleet.notary, &fleet.issuer].map(|it| fleet.root.revoke(it.certificate(), Scope::Retired));
        keep_unchecked(dir.path(), 7, &[batch(1)], Some(Signers::new(1, &revoked))).unwrap();
        keep_unchecked(dir.path(), 7, &[batch(2)], Some(Signers::new(2, &revoked[..1]))).unwrap();
        settle(dir.path(), 7, &[entry(1)]).unwrap();
        let lost = dir.path().join(LOST);
        let signers = Lists::lost(&lost).unwrap().signers.unwrap();
        assert_eq!((signers.roster, revoked.map(|it| signers.knew(&it))), (1, [true, false]));

        let bytes = fs::read(lost.join("7")).unwrap();
        fs::write(lost.join("7"), &bytes[..bytes.len() - 1]).unwrap();
        let Lists { entries, harms, .. } = Lists::lost(&lost).unwrap();
        assert_eq!((entries, harms.len()), (vec![entry(1)], 1));
    }

    /// A file in a folder's place is damage to a listing, as a bad sector is.
    #[test]
    fn only_a_folder_that_cannot_be_listed_goes_to_lost() {
        let dir = tempfile::tempdir().unwrap();
        keep_unchecked(dir.path(), 7, &[batch(1)], None).unwrap();
        fs::write(dir.path().join(OVERWRITTEN), "damaged").unwrap();
        keep_unlisted(dir.path()).unwrap();
        assert_eq!((kept(dir.path()), unchecked_terms(dir.path()).unwrap()), (vec![LOST.into()], vec![7]));
        keep(dir.path(), OVERWRITTEN, 8, &[entry(1)], None).unwrap();
    }

    #[test]
    fn the_draft_of_a_list_that_a_crash_left_is_no_source_and_raises_no_alarm() {
        let dir = tempfile::tempdir().unwrap();
        for part in [LOST, OVERWRITTEN].map(|name| dir.path().join(name)) {
            fs::create_dir(&part).unwrap();
            fs::write(part.join(".tmpAbc123"), "half").unwrap();
        }
        assert!(kept(dir.path()).is_empty());
        assert_eq!(blindnotary_log_tools::LostSource::layers(dir.path()), [dir.path()]);
    }

    #[test]
    fn a_damaged_list_neither_stands_for_a_sound_one_nor_replaces_another() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(UNCHECKED)).unwrap();
        for count in 1..=2 {
            fs::write(dir.path().join("unchecked/7"), "torn").unwrap();
            keep_unchecked(dir.path(), 7, &[batch(1)], None).unwrap();
            assert_eq!(Lists::unchecked(dir.path()).unwrap().entries, [entry(1)]);
            assert_eq!(files::names(&dir.path().join(LOST)).unwrap().len(), count);
        }
    }
}
