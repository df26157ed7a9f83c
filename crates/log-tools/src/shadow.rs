//! A temporary folder that stands in for a copy of a data folder, so that the copy can be read without being changed.
//!
//! Opening a data folder writes into it, and a copy may be read-only, or the last evidence of a loss. Sealed files are
//! nearly all of its size, and the store only ever replaces those whole. So they are linked, and the rest is copied.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use blindnotary_log::store::{
    discard::DROPPED,
    files::{self, unless_damaged},
    folder::{ENTRIES, MARK, PARTS},
    jobs::{LOCK, busy},
    label::LABEL,
    lacked::LACKED,
    lost::UNCHECKED,
    seen::SEEN,
    unrefused::UNREFUSED,
};
use tempfile::TempDir;

use crate::archive::{ArchiveError, Unpacked};

/// As deep as the databases of format 1 go. A link may lead in a circle.
const DEPTH: u8 = 5;

pub(crate) struct Shadow {
    original: PathBuf,
    folder: TempDir,
    /// The damage that kept out parts which may hold entries, and which the store wouldn't miss.
    pub harms: BTreeSet<String>,
    /// Keeps a replica from starting on the original.
    _lock: Option<File>,
}

impl Shadow {
    /// Fails with `ResourceBusy` if a replica runs on `original`.
    pub fn of(original: &Path) -> io::Result<Self> {
        let lock = File::open(original.join(LOCK)).ok();
        if let Some(Err(TryLockError::WouldBlock)) = lock.as_ref().map(File::try_lock_shared) {
            return Err(busy());
        }
        // A container may have no writable folder but its volume.
        let folder = tempfile::tempdir().or_else(|error| tempfile::tempdir_in(original).or(Err(error)))?;
        let from = std::path::absolute(original)?;
        let mut harms = BTreeSet::new();
        for part in [LABEL, MARK, SEEN, LACKED, UNCHECKED, UNREFUSED].into_iter().chain(PARTS) {
            mirror(&from.join(part), &folder.path().join(part), DEPTH, &mut harms)?;
        }
        Ok(Self { original: original.into(), folder, harms, _lock: lock })
    }

    /// Stands in for a history in the archive at `original`, which `unpack` fetches into the folder that it is given.
    pub async fn of_history(
        original: &Path,
        unpack: impl AsyncFnOnce(&Path) -> Result<Unpacked, ArchiveError>,
    ) -> io::Result<(Self, Unpacked)> {
        let folder = tempfile::tempdir()?;
        let unpacked = unpack(folder.path()).await.map_err(|error| match error {
            ArchiveError::Folder(error) => no_room(folder.path(), error),
            error => error.into(),
        })?;
        Ok((Self { original: original.into(), folder, harms: BTreeSet::new(), _lock: None }, unpacked))
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// `text`, with the original's files named in place of this folder's.
    pub fn explain(&self, text: &str) -> String {
        text.replace(&*self.path().to_string_lossy(), &self.original.to_string_lossy())
    }
}

/// What is too damaged to be read is left out, and the store then finds it missing. Any other part goes to `harms`.
fn mirror(from: &Path, to: &Path, depth: u8, harms: &mut BTreeSet<String>) -> io::Result<()> {
    let is_optional = to.ancestors().take(2).any(|it| it.ends_with(UNCHECKED) || it.ends_with(DROPPED));
    let noted = if is_optional && files::may_hold_any(from) { &mut *harms } else { &mut BTreeSet::new() };
    let is_sealed = to.ancestors().nth(2).is_some_and(|above| above.ends_with(ENTRIES));
    let no_room = |error| no_room(to, error);
    if from.is_dir() && depth > 0 {
        fs::create_dir(to).map_err(no_room)?;
        let names = unless_damaged(files::names(from), noted)?.unwrap_or_default();
        return names.iter().try_for_each(|name| mirror(&from.join(name), &to.join(name), depth - 1, harms));
    }
    if is_sealed && link(from, to).is_ok() {
        return Ok(());
    }
    let bytes = unless_damaged(files::read(from), noted)?;
    bytes.map_or(Ok(()), |bytes| fs::write(to, bytes).map_err(no_room))
}

fn no_room(path: &Path, error: io::Error) -> io::Error {
    io::Error::other(format!("{}: {error}; set TMPDIR to a folder with room", path.display()))
}

#[cfg(unix)]
fn link(from: &Path, to: &Path) -> io::Result<()> {
    std::os::unix::fs::symlink(from, to)
}

#[cfg(not(unix))]
fn link(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to)
}
