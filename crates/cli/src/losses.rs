//! Each login's count of lost sessions, from one run of `prove` to the next.
//!
//! A run that would have lost any if it were killed now has a file of that length, named by a hash of its login. It
//! locks the file while it lives, so that others don't take its sessions under way for lost. With no folder to write
//! in, a run still counts its own losses, and advises a new login after any.

use std::{
    fs::{self, DirEntry, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use blindnotary_client::{Advice, Budget, Budgets, Error, Kind};
use tempfile::NamedTempFile;

use crate::files;

/// How long a loss is remembered.
const REMEMBERED: Duration = Duration::from_secs(24 * 60 * 60);

/// This run's losses. Clones share them.
#[derive(Clone, Default)]
pub struct Losses(Arc<Mutex<Option<NamedTempFile>>>);

impl Losses {
    /// Budgets that start from what this user's earlier runs have lost.
    pub fn budgets(&self) -> Budgets {
        let (Some(folder), losses) = (folder(), self.clone()) else { return Budgets::default() };
        Budgets::resumed_by(move |login| {
            let prefix = format!("{}.", hex::encode(&login[..16]));
            let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
            let earlier =
                entries.filter_map(|entry| lost_in(&entry, &prefix).ok()).fold(0, u32::saturating_add);
            let (folder, losses) = (folder.clone(), losses.clone());
            Budget::resume(earlier).on_change(move |lost| match lost.saturating_sub(earlier) {
                0 => losses.forget(),
                own => drop(losses.store(own, &folder, &prefix)),
            })
        })
    }

    /// Takes in the run's failure, and says where the count is kept if that refused it. A certificate fails before the
    /// login enters a session, and a borrower who mends `--cacert` keeps the old login, so that is forgotten.
    pub fn conclude(&self, error: &Error) -> Option<String> {
        if error.kind() == "certificate" && error.advice() == Advice::GiveUp {
            self.forget();
        }
        let folder = folder().filter(|_| error.cause() == Kind::LoginSpent)?;
        Some(format!("failed sessions are remembered for a day, in {}", folder.display()))
    }

    /// A length changes at one stroke, and needs no room on the disk.
    fn store(&self, lost: u32, folder: &Path, prefix: &str) -> io::Result<()> {
        let mut own = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let file = own.take().map_or_else(|| create(folder, prefix), Ok)?;
        own.insert(file).as_file().set_len(lost.into())
    }

    fn forget(&self) {
        if let Some(file) = self.0.lock().unwrap_or_else(PoisonError::into_inner).take() {
            // Another run may have opened it, and reads it once the lock is free.
            drop(file.as_file().set_len(0));
            drop(fs::remove_file(file.path()));
        }
    }
}

fn folder() -> Option<PathBuf> {
    Some(files::state_folder()?.join("logins"))
}

/// The sessions that a run lost, if it has ended and had this login. A file that is out of date is deleted.
fn lost_in(entry: &DirEntry, prefix: &str) -> io::Result<u32> {
    if entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > REMEMBERED) {
        return fs::remove_file(entry.path()).map(|()| 0);
    }
    if !entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
        return Ok(0);
    }
    let file = File::open(entry.path())?;
    file.try_lock_shared()?;
    Ok(file.metadata()?.len().try_into().unwrap_or(u32::MAX))
}

/// A locked file that outlives the run, and that only its owner can read.
fn create(folder: &Path, prefix: &str) -> io::Result<NamedTempFile> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(folder)?;
    let mut file = NamedTempFile::with_prefix_in(prefix, folder)?;
    file.as_file().lock()?;
    file.disable_cleanup(true);
    Ok(file)
}
