//! The file that `prove --budget` names. It holds one login's count of lost sessions, and nothing of the login.
//!
//! A run locks the file for as long as it lasts, so runs with one login take turns. The count is synced before a notary
//! can test a guess, as if that session were already lost, and is lowered again if it ends well. A crash therefore
//! leaves a count that is right, or too high by the sessions that were under way.

use std::{
    fs::{File, TryLockError},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use blindnotary_client::Budget;
use blindnotary_net::disk;

use crate::failure::Failure;

/// A digit and a line break follow. Only that digit ever changes, so no write can be torn.
const LABEL: &str = "blindnotary budget 1: sessions lost: ";
/// How often a run looks whether the file is free.
const POLL: Duration = Duration::from_millis(50);

/// A budget's file, which this process has locked.
pub struct BudgetFile {
    path: PathBuf,
    file: File,
    lost: u32,
}

impl BudgetFile {
    /// Waits until no other run has the file. A missing or empty one starts a new count.
    pub async fn open(path: &Path) -> Result<Self, Failure> {
        let opening = async {
            if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
                return Err(io::Error::other("it isn't an ordinary file"));
            }
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            while let Err(error) = file.try_lock() {
                match error {
                    TryLockError::WouldBlock => tokio::time::sleep(POLL).await,
                    TryLockError::Error(error) => return Err(error),
                }
            }
            let mut opened = Self { path: path.to_owned(), lost: read(&file)?, file };
            // A disk that is full or read-only is found before any session, and a power cut can't undo the file.
            opened.write(opened.lost)?;
            disk::sync_folder(disk::parent(&path.canonicalize()?))?;
            Ok(opened)
        };
        opening.await.map_err(|error| failure(path, &error))
    }

    /// A budget that this file follows. If a higher count can't be stored, `stop` must end the process.
    pub fn into_budget(self, stop: impl Fn(Failure) + Send + Sync + 'static) -> Budget {
        let budget = Budget::resume(self.lost);
        let file = Mutex::new(self);
        budget.on_change(move |lost| {
            let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
            let before = file.lost;
            // A count that stays too high is safe, and no reason to lose a proof.
            if lost != before
                && let Err(error) = file.write(lost)
                && lost > before
            {
                stop(failure(&file.path, &error));
            }
        })
    }

    fn write(&mut self, lost: u32) -> io::Result<()> {
        self.lost = lost;
        self.file.rewind()?;
        self.file.write_all(text(lost).as_bytes())?;
        self.file.sync_all()
    }
}

fn text(lost: u32) -> String {
    format!("{LABEL}{lost}\n")
}

fn read(file: &File) -> io::Result<u32> {
    let mut bytes = Vec::new();
    file.take(2 * LABEL.len() as u64).read_to_end(&mut bytes)?;
    let lost = (0..=Budget::LIMIT).find(|&lost| bytes.is_empty() || bytes == text(lost).as_bytes());
    lost.ok_or_else(|| io::Error::other("it holds something else, and was left as it is"))
}

fn failure(path: &Path, error: &io::Error) -> Failure {
    Failure::local("file", format!("can't keep the budget in {}: {error}", path.display()))
}
