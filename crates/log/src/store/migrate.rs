//! Reads a data folder of format 1, whose ledger and Raft log are fjall databases, into the files of today's format.
//!
//! This is the only use of fjall, and it writes nothing to it. Only the entries are taken from the old ledger, and they
//! must give its snapshot's hash. So damage to its index or its tree does no harm.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    panic::catch_unwind,
    path::Path,
    sync::Arc,
    time::Duration,
};

use blindnotary_trust::RootKey;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, LsmError};
use openraft::LogIdOptionExt;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    files::{self, damaged, decode, unreadable},
    folder::{BATCHES, ENTRIES},
    jobs::{self, Jobs},
    leaves::Leaves,
    ledger::{Ledger, usual_height},
    machine::{Applied, Saved},
    raft_log::{RaftLog, Write},
};
use crate::raft::format::{Format, Written};

/// The databases' folders.
pub(super) const OLD_PARTS: [&str; 2] = ["raft", "ledger"];
const CHUNK: u64 = 4096;
const REPORT: Duration = Duration::from_secs(10);

/// Writes the new parts beside the old. Until the caller changes the label, the folder is still a sound one of format 1.
pub(super) fn copy(folder: &Path, root: RootKey, jobs: &Arc<Jobs>) -> io::Result<()> {
    let copy = std::panic::AssertUnwindSafe(|| {
        let [raft, ledger] = OLD_PARTS.map(|part| folder.join(part));
        let (raft, ledger) = (Old::open(&raft)?, Old::open(&ledger)?);
        // An earlier attempt may have been cut off.
        discard_copy(folder)?;
        copy_entries(&ledger, raft.bytes()?, &folder.join(ENTRIES), root, jobs)?;
        copy_batches(&raft, &folder.join(BATCHES), jobs)
    });
    catch_unwind(copy).unwrap_or_else(|_| Err(damaged("the old database can't read its own files")))
}

/// Removes what [`copy`] wrote.
pub(super) fn discard_copy(folder: &Path) -> io::Result<()> {
    [BATCHES, ENTRIES].iter().try_for_each(|part| files::remove(&folder.join(part)))
}

/// `batch_bytes` is the room that Raft's log will take afterwards.
fn copy_entries(old: &Old, batch_bytes: u64, path: &Path, root: RootKey, jobs: &Arc<Jobs>) -> io::Result<()> {
    let saved: Saved = old.get("snapshot")?.map_or(Ok(Saved::default()), |bytes| decode(&bytes))?;
    let size = saved.head.checkpoint.size;
    let remedy = "They must be copied to this release's format. Make room, or empty the folder, so that this replica \
        copies the log from the others";
    files::check_room(old.path, size, batch_bytes, remedy)?;
    tracing::info!(entries = size, "converting the data folder to this release's format");
    Ledger::create(path, usual_height(), &Applied::default())?;
    let (ledger, Applied { .. }) = Ledger::open(path, root, jobs.clone())?;
    let mut rows = old.entries.range(0u64.to_be_bytes()..size.to_be_bytes());
    let mut reported = Instant::now();
    for from in (0..size).step_by(CHUNK as usize) {
        let mut leaves = Leaves::default();
        for row in rows.by_ref().take(CHUNK as usize) {
            leaves.push(&row.value().map_err(|error| failed(old.path, error))?)?;
        }
        ledger.stage(from, &leaves)?;
        if reported.elapsed() > REPORT {
            reported = Instant::now();
            tracing::info!(entries = from, of = size, "converting");
        }
    }
    ledger.install(&saved.head, &Applied::of(&saved))
}

fn copy_batches(old: &Old, path: &Path, jobs: &Arc<Jobs>) -> io::Result<()> {
    fn read<T: Format>(bytes: fjall::Slice) -> io::Result<T> {
        decode(&bytes).map(|Written(value)| value)
    }
    let vote = old.get("vote")?.map(read).transpose()?;
    let purged = old.get("purged")?.map(read).transpose()?;
    let batches = old
        .entries
        .range(purged.next_index().to_be_bytes()..)
        .map(|row| Ok(Write::Append(vec![read(row.value().map_err(|error| failed(old.path, error))?)?])));
    let state = vote.map(Write::Vote).into_iter().chain(purged.map(Write::Purge));
    RaftLog::create(path, jobs.clone(), state.map(Ok).chain(batches))
}

/// Either database. Both have these two keyspaces.
struct Old<'a> {
    path: &'a Path,
    entries: Keyspace,
    meta: Keyspace,
    _database: Database,
}

impl<'a> Old<'a> {
    fn open(path: &'a Path) -> io::Result<Self> {
        // fjall makes anew whatever it is asked for and doesn't find.
        for keyspace in files::names(&path.join("keyspaces"))? {
            check_counts(&path.join("keyspaces").join(keyspace))?;
        }
        for journal in
            files::names(path)?.iter().filter(|name| name.ends_with(".jnl")).map(|it| path.join(it))
        {
            files::check_sum(&journal, has_plausible_lengths(&files::read(&journal)?))?;
        }
        let database = Database::builder(path).open().map_err(|error| failed(path, error))?;
        let keyspace = |name| match database.keyspace_exists(name) {
            true => {
                database.keyspace(name, KeyspaceCreateOptions::default).map_err(|error| failed(path, error))
            }
            false => Err(damaged(format_args!("{} has lost its keyspace {name:?}", path.display()))),
        };
        Ok(Self { path, entries: keyspace("entries")?, meta: keyspace("meta")?, _database: database })
    }

    /// The size of all its entries.
    fn bytes(&self) -> io::Result<u64> {
        let sizes = self.entries.iter().map(|row| row.size().map(u64::from));
        sizes.sum::<Result<_, _>>().map_err(|error| failed(self.path, error))
    }

    fn get(&self, key: &str) -> io::Result<Option<fjall::Slice>> {
        self.meta.get(key).map_err(|error| failed(self.path, error))
    }
}

/// Checks the two kinds of file whose counts fjall believes before it looks at a checksum. It allocates room for that
/// many parts, and a failure of that would abort the process. A file that can't be read is left for fjall to judge.
fn check_counts(keyspace: &Path) -> io::Result<()> {
    // `current` begins with the manifest's number and its checksum.
    if let Ok(current) = fs::read(keyspace.join("current"))
        && let Some((number, rest)) = current.split_first_chunk()
        && let path = keyspace.join(format!("v{}", u64::from_le_bytes(*number)))
        && let Ok(manifest) = fs::read(&path)
    {
        files::check_sum(&path, rest.starts_with(&xxh3_128(&manifest).to_le_bytes()))?;
    }
    for table in fs::read_dir(keyspace.join("tables")).into_iter().flatten().flatten() {
        files::check_sum(&table.path(), has_plausible_contents(&table.path()).unwrap_or(true))?;
    }
    Ok(())
}

/// Whether a table's list of contents lies within it and claims few parts. `None` for a file that doesn't end as a
/// table does, which a crash may have left.
fn has_plausible_contents(table: &Path) -> Option<bool> {
    fn read<const N: usize>(mut file: &File, place: SeekFrom) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        file.seek(place).and_then(|_| file.read_exact(&mut bytes)).ok().map(|()| bytes)
    }
    let file = File::open(table).ok()?;
    read(&file, SeekFrom::End(-38)).filter(|magic| magic == b"SFA!")?;
    let start = u64::from_le_bytes(read(&file, SeekFrom::End(-16))?);
    Some(matches!(read(&file, SeekFrom::Start(start)), Some([b'T', b'O', b'C', b'!', _, 0, 0, 0])))
}

/// Whether no item of a journal claims to be far longer than a batch, since fjall allocates that much unchecked. A torn
/// end has zeros or nothing in place of a length.
fn has_plausible_lengths(mut journal: &[u8]) -> bool {
    const LONGEST: usize = 16 << 20;
    const ITEM_HEADER: usize = 21;
    while let Some(header) = journal.first_chunk::<ITEM_HEADER>() {
        let number = |bytes: &[u8]| bytes.iter().rfold(0, |number, byte| number << 8 | usize::from(*byte));
        let (key, value, stored) = (number(&header[11..13]), number(&header[13..17]), number(&header[17..]));
        let len = match header[0] {
            // The start and the end of a write.
            1 | 3 => 13,
            2 if value.max(stored) > LONGEST => return false,
            2 => ITEM_HEADER + key + stored,
            _ => break,
        };
        journal = journal.get(len..).unwrap_or_default();
    }
    true
}

/// Only an error that is known to mean damage is taken for it, since a damaged folder is set aside.
fn failed(path: &Path, error: fjall::Error) -> io::Error {
    use fjall::Error as Fjall;
    match error {
        Fjall::Locked => jobs::busy(),
        // It has taken the folder for a new one, and found parts of the old in its way.
        Fjall::Io(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            damaged(format_args!("{} has lost a file", path.display()))
        }
        Fjall::Io(error) | Fjall::Storage(LsmError::Io(error)) => unreadable(path, error),
        Fjall::JournalRecovery(_)
        | Fjall::InvalidVersion(_)
        | Fjall::Decompress(_)
        | Fjall::InvalidTrailer
        | Fjall::InvalidTag(_)
        | Fjall::Unrecoverable
        | Fjall::Storage(
            LsmError::Decompress(_)
            | LsmError::InvalidVersion(_)
            | LsmError::Unrecoverable
            | LsmError::ChecksumMismatch { .. }
            | LsmError::InvalidTag(_)
            | LsmError::InvalidTrailer
            | LsmError::InvalidHeader(_)
            | LsmError::Utf8(_),
        ) => damaged(format_args!("{} is corrupt ({error:?})", path.display())),
        unknown => io::Error::other(format!("{}: {unknown}", path.display())),
    }
}
