//! The files in which `prove` counts a login's lost sessions. Each holds only a count.
//!
//! That is the file which `--budget` names, or else one in the user's state folder for each of the login's
//! [marks](blindnotary_client::Marks), of which the highest count applies.
//!
//! A run locks its files for as long as it lasts, so runs with one login take turns. The count is synced before a notary
//! can test a guess, as if that session were already lost, and is lowered again if it ends well. A crash therefore
//! leaves a count that is right, or too high by the sessions that were under way.
//!
//! Marks collide by chance. So a file is only raised by what this run has itself lost, and never to a count that was
//! inherited from another file, which would spread from login to login.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use blindnotary_client::{Budget, Marks};
use blindnotary_net::disk;
use same_file::Handle;

use crate::{failure::Failure, memory};

/// A digit and a line break follow. Only that digit ever changes, so no write can be torn.
const LABEL: &str = "blindnotary budget 1: sessions lost: ";
/// How often a run looks whether a file is free.
const POLL: Duration = Duration::from_millis(50);
/// How long the state folder keeps a count after its login's last loss.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// One login's files, which this process has locked.
#[derive(Default)]
pub struct BudgetFiles {
    files: Vec<CountFile>,
    /// Syncs the files and their names during the set-up. Raising a count then takes one short write.
    syncing: Option<JoinHandle<io::Result<()>>>,
}

struct CountFile {
    path: PathBuf,
    file: File,
    lost: u32,
    /// What it held when the run began, and when that was written.
    at_start: (u32, SystemTime),
    /// Whether it is deleted unless it counts a loss, so that a login leaves no trace.
    is_temporary: bool,
}

impl BudgetFiles {
    /// Waits until no other run has the file. A missing or empty one starts a new count.
    pub async fn named(path: &Path) -> Result<Self, Failure> {
        let opening = async {
            let file = CountFile::open(path, false).await?;
            Self::syncing(vec![file], vec![disk::parent(&path.canonicalize()?).to_owned()])
        };
        opening.await.map_err(|error| failure(path, &error))
    }

    /// Waits until no other run has any of these `marks`. `is_new_login` is the borrower's word that they have logged in
    /// afresh, which clears the counts unless every token has lost a session before.
    pub async fn in_state(marks: &Marks, is_new_login: bool) -> Result<Self, Failure> {
        let names = marks.names();
        if names.is_empty() {
            return Ok(Self::default());
        }
        let folder = memory::user_state().map(|state| state.join("lost-sessions"));
        let opening = async {
            let folder = folder.as_ref().ok_or_else(|| io::Error::other("this user has no home"))?;
            let missing = folder.ancestors().take_while(|it| !it.exists()).count();
            fs::create_dir_all(folder)?;
            #[cfg(unix)]
            fs::set_permissions(folder, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
            forget_old(folder)?;
            let mut files = Vec::new();
            // The names are in order, so two runs never wait for each other.
            for name in names {
                files.push(CountFile::open(&folder.join(name), true).await?);
            }
            if is_new_login && (!marks.has_tokens() || files.iter().any(|file| file.lost == 0)) {
                files.iter_mut().try_for_each(|file| file.write(0))?;
            }
            Self::syncing(files, folder.ancestors().take(1 + missing).map(Path::to_owned).collect())
        };
        opening.await.map_err(|error| {
            let mut failure = failure(folder.as_deref().unwrap_or(Path::new("the state folder")), &error);
            failure.message += ". Set XDG_STATE_HOME to a folder that you can write, or give --budget FILE";
            failure
        })
    }

    fn syncing(files: Vec<CountFile>, folders: Vec<PathBuf>) -> io::Result<Self> {
        let copies = files.iter().map(|it| it.file.try_clone()).collect::<io::Result<Vec<_>>>()?;
        let sync = move || {
            copies.into_iter().try_for_each(|file| file.sync_all())?;
            folders.iter().try_for_each(|folder| disk::sync_folder(folder))
        };
        Ok(Self { files, syncing: Some(thread::Builder::new().spawn(sync)?) })
    }

    /// A budget that the files follow, if there are any. If a higher count can't be stored, `stop` must keep the
    /// session from going on.
    pub fn into_budget(mut self, stop: impl Fn(Failure) + Send + Sync + 'static) -> Option<Budget> {
        self.files.iter_mut().for_each(|file| file.at_start.0 = file.lost);
        let inherited = self.files.iter().map(|file| file.lost).max()?;
        let budget = Budget::resume(inherited);
        let this = Mutex::new(self);
        Some(budget.on_change(move |lost| {
            let Self { files, syncing } = &mut *this.lock().unwrap_or_else(PoisonError::into_inner);
            for file in files {
                let lost = if lost > inherited { lost } else { file.at_start.0 };
                if lost > file.lost {
                    let synced =
                        syncing.take().map_or(Ok(()), |it| it.join().expect("syncing doesn't panic"));
                    if let Err(error) = synced.and_then(|()| file.write(lost)) {
                        stop(failure(&file.path, &error));
                    }
                } else if lost < file.lost {
                    // A count that stays too high is safe, and no reason to lose a proof.
                    _ = file.write(lost);
                    if lost == file.at_start.0 && lost > 0 {
                        // Or a count would last for as long as other logins collide with it.
                        _ = file.file.set_modified(file.at_start.1);
                    }
                }
            }
        }))
    }
}

impl CountFile {
    async fn open(path: &Path, is_temporary: bool) -> io::Result<Self> {
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it isn't an ordinary file"));
        }
        let file = loop {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            match lock(file, path)? {
                Some(file) => break file,
                None => tokio::time::sleep(POLL).await,
            }
        };
        let at_start = (0, file.metadata()?.modified()?);
        let mut opened = Self { path: path.to_owned(), lost: read(&file)?, at_start, file, is_temporary };
        // A full disk is found before any session.
        if opened.lost == 0 {
            opened.write(0)?;
        }
        Ok(opened)
    }

    fn write(&mut self, lost: u32) -> io::Result<()> {
        let before = std::mem::replace(&mut self.lost, lost);
        self.file.rewind()?;
        self.file.write_all(text(lost).as_bytes())?;
        match before {
            _ if lost <= before => Ok(()),
            // This run has synced the file's length and date already.
            0 => self.file.sync_data(),
            _ => self.file.sync_all(),
        }
    }
}

impl Drop for CountFile {
    fn drop(&mut self) {
        if self.is_temporary && self.lost == 0 {
            _ = fs::remove_file(&self.path);
        }
    }
}

/// Locks `file`, unless another run has it or has deleted it from `path` meanwhile.
fn lock(file: File, path: &Path) -> io::Result<Option<File>> {
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(None),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    let locked = Handle::from_file(file.try_clone()?)?;
    Ok(Handle::from_path(path).is_ok_and(|there| there == locked).then_some(file))
}

/// Deletes the counts that have outlived their [`LIFETIME`]. One that a wrong clock dated far ahead goes too.
fn forget_old(folder: &Path) -> io::Result<()> {
    let is_old = |file: &File| {
        let written = file.metadata().and_then(|metadata| metadata.modified());
        written.is_ok_and(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()) > LIFETIME)
    };
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let Some(file) = File::open(&path).ok().filter(is_old) else { continue };
        if let Some(_locked) = lock(file, &path)?.filter(is_old) {
            _ = fs::remove_file(&path);
        }
    }
    Ok(())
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
    Failure::local("file", format!("can't count lost sessions in {}: {error}", path.display()))
}
