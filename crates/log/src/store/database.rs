//! A fjall database, with the checks that fjall leaves out.
//!
//! When it opens a folder, fjall deletes a keyspace whose marker is missing, creates whatever is asked for, and
//! trusts its manifests. So a folder is inspected first, by the layout of fjall 3.

use std::{
    collections::BTreeSet,
    fmt::Display,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read},
    path::Path,
};

use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions};
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

pub(crate) use crate::platform::blocking;

pub(super) const MIB: u64 = 1 << 20;
/// Begins the text of every error that means damage. Raft passes on nothing of an error but its text.
const DAMAGED: &str = "damaged data: ";

pub(super) fn open(path: &Path, cache_bytes: u64) -> io::Result<Database> {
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
pub(super) fn keyspace_options() -> KeyspaceCreateOptions {
    let memtable_bytes = rand::random_range(6 * MIB..=8 * MIB);
    KeyspaceCreateOptions::default().manual_journal_persist(true).max_memtable_size(memtable_bytes)
}

/// Fails if the database is open, in any process. A lost lock file holds nothing, and is made again.
pub(super) fn check_closed(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        return Ok(());
    }
    match File::options().create(true).append(true).open(path.join("lock"))?.try_lock() {
        Ok(()) => Ok(()),
        Err(TryLockError::WouldBlock) => Err(failed(fjall::Error::Locked)),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Checks that the database has a journal and exactly its first `keyspaces`, each with a sound manifest.
pub(super) fn inspect(path: &Path, keyspaces: usize) -> io::Result<()> {
    let names = |folder: &Path| -> io::Result<BTreeSet<String>> {
        let entries = fs::read_dir(folder).map_err(|error| unreadable(folder, error))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    };
    let files = names(path)?;
    if !files.contains("version") || !files.iter().any(|name| name.ends_with(".jnl")) {
        return Err(damaged(format_args!("{} lacks its version or its journal", path.display())));
    }
    // Number 0 is fjall's own. One beyond the last stands in for a keyspace that was lost before.
    let folder = path.join("keyspaces");
    let numbers: BTreeSet<usize> = names(&folder)?.iter().filter_map(|name| name.parse().ok()).collect();
    if !numbers.iter().copied().eq(0..=keyspaces) {
        return Err(damaged(format_args!("{} holds {numbers:?}, not 0 to {keyspaces}", folder.display())));
    }
    numbers.iter().try_for_each(|number| inspect_manifest(&folder.join(number.to_string())))
}

/// `current` holds the manifest's number and its checksum.
fn inspect_manifest(folder: &Path) -> io::Result<()> {
    let read = |path: &Path| fs::read(path).map_err(|error| unreadable(path, error));
    let marker = folder.join("current");
    let current = read(&marker)?;
    let (number, rest) = current.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let manifest = folder.join(format!("v{}", u64::from_le_bytes(*number)));
    let outcome = read(&manifest)
        .and_then(|bytes| check_sum(&manifest, rest.starts_with(&xxh3_128(&bytes).to_le_bytes())));
    // An open database may have moved on to its next manifest meanwhile.
    if read(&marker)? == current { outcome } else { Ok(()) }
}

/// Reads each of the keyspace's tables from the file system, past fjall's cache, and compares its checksum.
///
/// `go_on` is called between reads. It may pause, and ends the work by returning `false`.
pub(super) fn verify_tables(keyspace: &Keyspace, go_on: &mut impl FnMut() -> bool) -> io::Result<()> {
    // fjall keeps the files of a version for as long as it is held.
    let version = keyspace.tree.current_version();
    let mut buffer = vec![0; MIB as usize];
    for table in version.iter_tables() {
        let mut file = File::open(&*table.path).map_err(|error| unreadable(&table.path, error))?;
        let mut hasher = Xxh3::new();
        while let len @ 1.. = file.read(&mut buffer).map_err(|error| unreadable(&table.path, error))? {
            hasher.update(&buffer[..len]);
            if !go_on() {
                return Ok(());
            }
        }
        check_sum(&table.path, hasher.digest128() == table.checksum().into_u128())?;
    }
    Ok(())
}

pub(super) fn check_sum(path: &Path, fits: bool) -> io::Result<()> {
    if fits { Ok(()) } else { Err(damaged(format_args!("{} doesn't fit its checksum", path.display()))) }
}

/// A file that is gone, cut short or on a bad sector is damage. A lack of permission, say, is not.
pub(super) fn unreadable(path: &Path, error: io::Error) -> io::Error {
    const EIO: i32 = 5;
    if means_damage(&error) || cfg!(unix) && error.raw_os_error() == Some(EIO) {
        damaged(format_args!("{}: {error}", path.display()))
    } else {
        error
    }
}

fn means_damage(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, IsADirectory, NotADirectory, NotFound, UnexpectedEof};
    // A seek from the end of a file that is too short is invalid input.
    matches!(
        error.kind(),
        InvalidInput | NotFound | UnexpectedEof | InvalidData | NotADirectory | IsADirectory
    )
}

pub(super) fn failed(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            if means_damage(&error) {
                damaged(format_args!("a file of the database: {error}"))
            } else {
                error
            }
        }
        fjall::Error::Locked => {
            io::Error::new(ErrorKind::ResourceBusy, "another process is using it; stop that replica first")
        }
        fjall::Error::Poisoned => io::Error::other("a write or sync failed; is the disk full?"),
        fjall::Error::Storage(fjall::LsmError::Unrecoverable) => damaged("a table is missing or unreadable"),
        fjall::Error::JournalRecovery(why) => damaged(format_args!("a journal is corrupt ({why:?})")),
        other => damaged(format_args!("the database is corrupt ({other:?})")),
    }
}

pub(super) fn damaged(what: impl Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{DAMAGED}{what}"))
}

/// What is damaged, if that is what `error` says.
pub(crate) fn damage(error: &impl Display) -> Option<String> {
    Some(error.to_string().split_once(DAMAGED)?.1.to_owned())
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(damaged)
}

pub(super) fn get<T: DeserializeOwned>(keyspace: &Keyspace, key: impl AsRef<[u8]>) -> io::Result<Option<T>> {
    keyspace.get(key).map_err(failed)?.map(|bytes| decode(&bytes)).transpose()
}
