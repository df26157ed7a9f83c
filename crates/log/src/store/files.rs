//! What all of the store's files share: checksummed records, and telling damage from other failures.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fmt::Display,
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::canonical;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// Begins the text of every error that means damage. Raft passes on nothing of an error but its text.
const DAMAGED: &str = "damaged data: ";
/// A record begins with its length in 4 bytes, and its checksum in 8.
pub const HEADER: usize = 12;
/// Twice the largest batch. The search for the record behind a bad one passes over longer ones, which keeps it quick.
const LONGEST_SOUGHT: usize = 2 << 20;

pub fn damaged(what: impl Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{DAMAGED}{what}"))
}

/// What is damaged, if that is what `error` says.
pub fn damage(error: &impl Display) -> Option<String> {
    Some(error.to_string().split_once(DAMAGED)?.1.to_owned())
}

/// Turns damage into `None`, and adds what is damaged to `harms`. Any other failure is passed on.
pub fn unless_damaged<T>(outcome: io::Result<T>, harms: &mut BTreeSet<String>) -> io::Result<Option<T>> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(error) => {
            harms.insert(damage(&error).ok_or(error)?);
            Ok(None)
        }
    }
}

pub(super) fn check_sum(path: &Path, fits: bool) -> io::Result<()> {
    if fits { Ok(()) } else { Err(damaged(format_args!("{} doesn't fit its checksum", path.display()))) }
}

/// A file that is gone, cut short or on a bad sector is damage. Any other failure, such as a lack of permission, is not.
pub(super) fn unreadable(path: &Path, error: io::Error) -> io::Error {
    use ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound, UnexpectedEof};
    let lost = matches!(error.kind(), NotFound | UnexpectedEof | InvalidData | NotADirectory | IsADirectory);
    if lost || is_bad_sector(&error) { damaged(at(path)(error)) } else { at(path)(error) }
}

/// For `map_err`: says which file has failed, as the system's errors don't.
pub(super) fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(super) fn exists(path: &Path) -> io::Result<bool> {
    path.try_exists().map_err(at(path))
}

/// Writes a small file durably. A crash leaves the old one or the new.
pub(super) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    disk::write(path, bytes, 0o644, Existing::Replace).map_err(at(path))
}

fn is_bad_sector(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    let is_bad = cfg!(unix) && error.raw_os_error() == Some(EIO);
    HAS_MET_BAD_SECTOR.set(HAS_MET_BAD_SECTOR.get() || is_bad);
    is_bad
}

thread_local! {
    /// The damage that [`read`] passes on is a wrong checksum, which doesn't show its cause.
    static HAS_MET_BAD_SECTOR: Cell<bool> = const { Cell::new(false) };
}

/// The outcome of `work`, and whether the disk failed any of its reads.
pub(super) fn noting_bad_sectors<T>(work: impl FnOnce() -> T) -> (T, bool) {
    HAS_MET_BAD_SECTOR.set(false);
    (work(), HAS_MET_BAD_SECTOR.get())
}

/// Reads a file that must be there. A block that the disk can't read comes as zeros, so that checksums decide whether it
/// matters: it may lie in a write that failed, and was never acknowledged.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = match fs::read(path) {
        Err(error) if is_bad_sector(&error) => File::open(path).and_then(read_around_bad_sectors),
        outcome => outcome,
    };
    bytes.map_err(|error| unreadable(path, error))
}

fn read_around_bad_sectors(mut file: impl Read + Seek) -> io::Result<Vec<u8>> {
    const BLOCK: usize = 4096;
    let mut bytes = vec![0; file.seek(SeekFrom::End(0))? as usize];
    for (offset, block) in (0..).step_by(BLOCK).zip(bytes.chunks_mut(BLOCK)) {
        file.seek(SeekFrom::Start(offset))?;
        match file.read_exact(block) {
            Err(error) if is_bad_sector(&error) => block.fill(0),
            outcome => outcome?,
        }
    }
    Ok(bytes)
}

/// The names in a folder that must be there.
pub fn names(folder: &Path) -> io::Result<BTreeSet<String>> {
    let entries = fs::read_dir(folder).map_err(|error| unreadable(folder, error))?;
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    names.collect::<io::Result<_>>().map_err(|error| unreadable(folder, error))
}

/// Whether anything is at `path` but a folder that is empty, or has only drafts that a crash left. What can't be
/// listed may hold anything.
pub fn may_hold_any(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut all) => all.any(|it| !it.is_ok_and(|it| it.file_name().to_string_lossy().starts_with(".tmp"))),
        Err(_) => !path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound),
    }
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.map_err(at(path)),
    }
}

/// Makes a folder durable, with its name and all that it holds. Programs that copy one leave it in the kernel's cache.
pub fn sync_copy(folder: &Path) -> io::Result<()> {
    // As deep as `entries/segments/N`, and no deeper, since a link may lead in a circle.
    for step in plan_syncs(folder, 3) {
        match step {
            Syncing::One(path) => sync_if_readable(&path)?,
            Syncing::FileSystem(folder) => sync_file_system(&folder)?,
        }
    }
    sync_if_readable(&folder.join(".."))
}

/// Makes each link on the way to `path` durable. Without one, the folder would be taken for a lost one.
pub(super) fn sync_links(path: &Path) -> io::Result<()> {
    holders_of_links(path).iter().try_for_each(|folder| sync_if_readable(folder))
}

fn holders_of_links(path: &Path) -> Vec<PathBuf> {
    // With a slash at its end, a link would be followed.
    let path: PathBuf = path.components().collect();
    path.ancestors().filter(|step| step.is_symlink()).map(|link| disk::parent(link).to_owned()).collect()
}

/// A folder with more files than this is synced with its whole file system, so that a start doesn't grow with the log.
/// A smaller one isn't, since that also waits for whatever other programs have written there.
const MOST_FILES_SYNCED: usize = 1024;

/// One step towards a durable folder.
#[derive(Debug, PartialEq)]
enum Syncing {
    One(PathBuf),
    /// The files in this folder, and with them all else on its file system.
    FileSystem(PathBuf),
}

fn plan_syncs(path: &Path, depth: u8) -> Vec<Syncing> {
    let listed = (depth > 0).then(|| fs::read_dir(path).ok()).flatten();
    let mut inner = Vec::from_iter(listed.into_iter().flatten().flatten());
    let mut steps = Vec::new();
    if inner.len() > MOST_FILES_SYNCED {
        // A link or a folder may lead to another file system.
        inner.retain(|entry| !entry.file_type().is_ok_and(|kind| kind.is_file()));
        steps.push(Syncing::FileSystem(path.into()));
    }
    inner.sort_by_cached_key(fs::DirEntry::file_name);
    steps.extend(inner.iter().flat_map(|entry| plan_syncs(&entry.path(), depth - 1)));
    steps.push(Syncing::One(path.into()));
    steps
}

#[cfg(target_os = "linux")]
fn sync_file_system(folder: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(folder)?)?)
}

/// Only Linux has one call that waits for a whole file system.
#[cfg(not(target_os = "linux"))]
fn sync_file_system(folder: &Path) -> io::Result<()> {
    names(folder)?.iter().try_for_each(|name| sync_if_readable(&folder.join(name)))
}

/// What can't be opened is another's, as `lost+found` is, or damage for which its reader has a remedy. A read-only
/// file system above a mount point may have no sync at all.
fn sync_if_readable(path: &Path) -> io::Result<()> {
    match (cfg!(unix) && (path.is_file() || path.is_dir())).then(|| File::open(path)) {
        Some(Ok(file)) => match file.sync_all() {
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            outcome => outcome.map_err(at(path)),
        },
        _ => Ok(()),
    }
}

/// Opens a file that must be there, for writing.
pub(super) fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().write(true).open(path).map_err(|error| unreadable(path, error))
}

/// Reads a file that must be there as the disk has it, once what a killed process wrote has reached the disk.
///
/// After a failed sync, Linux keeps the lost bytes in its cache, and reports success for the next sync.
pub(super) fn read_durable(path: &Path) -> io::Result<Vec<u8>> {
    let file = open_to_write(path)?;
    file.sync_data().map_err(at(path))?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    read(path)
}

/// Adds `bytes` to a file whose first `end` bytes count, and syncs it. What a crash left beyond those is dropped first.
pub(super) fn append(file: &mut File, end: u64, bytes: &[u8]) -> io::Result<()> {
    if file.seek(SeekFrom::End(0))? != end {
        file.set_len(end)?;
        file.sync_data()?;
        file.seek(SeekFrom::Start(end))?;
    }
    file.write_all(bytes)?;
    file.sync_data()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(damaged)
}

/// A value with its length and checksum, so that a reader can tell where a file was torn.
pub fn record(value: &impl Serialize) -> Vec<u8> {
    let body = canonical::encode(value);
    [&(body.len() as u32).to_le_bytes()[..], &xxh3_64(&body).to_le_bytes(), &body].concat()
}

/// The record that begins at `start`, with its place, if it is sound.
fn record_at<T: DeserializeOwned>(bytes: &[u8], start: usize) -> Option<(Range<u64>, T)> {
    let (header, rest) = bytes.get(start..)?.split_first_chunk::<HEADER>()?;
    let (len, sum) = header.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*len) as usize)?;
    let value = (xxh3_64(body).to_le_bytes() == sum).then(|| decode(body))?.ok()?;
    Some((start as u64..(start + HEADER + body.len()) as u64, value))
}

/// What follows the first record in `bytes`, if its length is right. The record need not be sound.
pub fn after_record(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(HEADER + u32::from_le_bytes(*bytes.first_chunk()?) as usize..)
}

/// The records in `bytes`, each with its place, up to the first that is torn or damaged.
pub fn records<T: DeserializeOwned>(bytes: &[u8]) -> impl Iterator<Item = (Range<u64>, T)> {
    let mut start = 0;
    std::iter::from_fn(move || record_at(bytes, start).inspect(|(place, _)| start = place.end as usize))
}

/// Every sound record in `bytes` from `start` on, each with its place, whatever lies between them.
pub(super) fn sound_records<T: DeserializeOwned>(
    bytes: &[u8],
    mut start: usize,
) -> impl Iterator<Item = (Range<u64>, T)> {
    std::iter::from_fn(move || {
        let within = |at: usize| &bytes[..bytes.len().min(at + LONGEST_SOUGHT)];
        let mut search = (start..bytes.len()).filter_map(|at| record_at(within(at), at));
        let (place, value) = record_at(bytes, start).or_else(|| search.next())?;
        start = place.end as usize;
        Some((place, value))
    })
}

/// The values in `bytes`, if those are nothing but records of the right lengths. No checksum is compared.
pub(super) fn unchecked_records<T: DeserializeOwned>(mut bytes: &[u8]) -> Option<Vec<T>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (header, rest) = bytes.split_first_chunk::<HEADER>()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*header.first_chunk()?) as usize)?;
        let (value, []) = postcard::take_from_bytes(body).ok()? else { return None };
        values.push(value);
        bytes = rest;
    }
    Some(values)
}

/// Reads a file that must be there, and must begin with a whole record.
pub(super) fn read_record<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let value = records(&read(path)?).next().map(|(_, value)| value);
    value.ok_or_else(|| damaged(format_args!("{} doesn't fit its checksum", path.display())))
}

/// Checks that a file is there, and that its first `end` bytes are whole records.
pub(super) fn verify_records(path: &Path, end: u64) -> io::Result<()> {
    let bytes = read(path)?;
    check_sum(path, end == 0 || records::<()>(&bytes).any(|(place, ())| place.end == end))
}

/// Fails unless the disk under `path` has room for a ledger of `entries`, at 160 bytes each, and for `batch_bytes` of
/// Raft's log twice over, since those entries will be in the ledger too. The error says how much.
pub(super) fn check_room(path: &Path, entries: u64, batch_bytes: u64, remedy: &str) -> io::Result<()> {
    let needed = entries.saturating_mul(160).saturating_add(batch_bytes.saturating_mul(2));
    let Some(free) = free_bytes(path).filter(|free| *free < needed) else { return Ok(()) };
    let why = format!("{entries} entries need {} MiB, and {} are free. {remedy}", needed >> 20, free >> 20);
    Err(io::Error::new(ErrorKind::StorageFull, why))
}

/// How many more bytes the disk under `path` takes.
#[cfg(unix)]
pub(crate) fn free_bytes(path: &Path) -> Option<u64> {
    rustix::fs::statvfs(path).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// How many more bytes the disk under `path` takes, which this platform doesn't tell.
#[cfg(not(unix))]
pub(crate) fn free_bytes(_: &Path) -> Option<u64> {
    None
}

#[cfg(target_os = "linux")]
#[test]
fn a_copy_is_synced_despite_links_that_loop_and_a_file_system_that_has_no_sync() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["log", "current"] {
        std::os::unix::fs::symlink(".", folder.path().join(name)).unwrap();
    }
    sync_if_readable("/proc".as_ref()).unwrap();
    sync_copy(folder.path()).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_long_log_takes_no_more_syncs_than_a_short_one_and_its_links_are_still_followed() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    std::os::unix::fs::symlink("/proc/version", path("moved")).unwrap();
    (1..MOST_FILES_SYNCED).for_each(|number| fs::write(path(&number.to_string()), "").unwrap());
    let short = plan_syncs(folder.path(), 1);
    assert!(short.len() == MOST_FILES_SYNCED + 1 && short.iter().all(|it| matches!(it, Syncing::One(_))));

    fs::write(path("0"), "").unwrap();
    let whole = folder.path().to_owned();
    let long = [Syncing::FileSystem(whole.clone()), Syncing::One(path("moved")), Syncing::One(whole)];
    assert_eq!(plan_syncs(folder.path(), 1), long);
    sync_copy(folder.path()).unwrap();
}

#[cfg(unix)]
#[test]
fn the_folder_of_each_link_on_the_way_to_a_data_folder_is_synced() {
    let host = tempfile::tempdir().unwrap();
    let host = host.path().canonicalize().unwrap();
    fs::create_dir_all(host.join("volume/log")).unwrap();
    std::os::unix::fs::symlink("volume", host.join("lib")).unwrap();
    std::os::unix::fs::symlink("log", host.join("volume/data")).unwrap();
    assert_eq!(holders_of_links(&host.join("lib/data/")), [host.join("lib"), host.clone()]);
    assert!(holders_of_links(&host.join("volume/log")).is_empty());
}

/// A real bad sector takes root and a device of its own.
#[cfg(unix)]
#[test]
fn a_bad_sector_hides_no_other_block_of_its_file() {
    struct Scratched(io::Cursor<Vec<u8>>);
    impl Read for Scratched {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            if self.0.position() == 4096 { Err(io::Error::from_raw_os_error(5)) } else { self.0.read(buffer) }
        }
    }
    impl Seek for Scratched {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }
    let bytes = read_around_bad_sectors(Scratched(io::Cursor::new(vec![1; 9000]))).unwrap();
    assert!(bytes == [&[1; 4096][..], &[0; 4096], &[1; 808]].concat());
}
