//! Each login's count of lost sessions, from one run of `prove` to the next.
//!
//! A run has one file, named by a hash of its login, whose length is what it would have lost if it were killed now. It
//! locks the file while it lives, so that others don't take its sessions under way for lost. With no folder to write
//! in, a run still counts its own losses, and advises a new login after any.

use std::{
    fs::{self, DirEntry, File},
    io,
    path::Path,
    time::Duration,
};

use blindnotary_client::{Budget, Budgets};
use tempfile::NamedTempFile;

use crate::files;

/// How long a loss is remembered.
const REMEMBERED: Duration = Duration::from_secs(24 * 60 * 60);

/// Budgets that start from what this user's earlier runs have lost.
pub fn budgets() -> Budgets {
    let Some(folder) = files::state_folder().map(|it| it.join("logins")) else { return Budgets::default() };
    Budgets::resumed_by(move |login| {
        let prefix = format!("{}.", hex::encode(&login[..16]));
        let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let earlier = entries.filter_map(|entry| lost_in(&entry, &prefix).ok()).fold(0, u32::saturating_add);
        let budget = Budget::resume(earlier);
        match Record::create(&folder, &prefix) {
            Ok(record) => budget.on_change(move |lost| record.set(lost.saturating_sub(earlier))),
            Err(_) => budget,
        }
    })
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

/// This run's file. Only its owner can read it, and it is deleted if the run ends with no loss.
struct Record(NamedTempFile);

impl Record {
    fn create(folder: &Path, prefix: &str) -> io::Result<Self> {
        let mut builder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder.recursive(true).create(folder)?;
        let file = NamedTempFile::with_prefix_in(prefix, folder)?;
        file.as_file().lock()?;
        Ok(Self(file))
    }

    /// A length changes at one stroke, and needs no room on the disk.
    fn set(&self, lost: u32) {
        drop(self.0.as_file().set_len(lost.into()));
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        let has_lost = self.0.as_file().metadata().is_ok_and(|file| file.len() > 0);
        self.0.disable_cleanup(has_lost);
    }
}
