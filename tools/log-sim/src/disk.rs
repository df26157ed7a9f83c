//! A disk that can lose what was not synced.
//!
//! The store works on real files. Before each write the disk keeps the bytes that it replaces, until the file is
//! synced, and a power cut puts some of them back. Likewise it may take a folder's files back to what they were when
//! that folder was last synced. Only making, moving and removing a folder count as durable at once.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, BorrowedFd},
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    rc::Rc,
};

use rand::{Rng, RngExt};
use tempfile::TempDir;
use testbed::list_folder;

use crate::system_calls::{identify, position};

/// The unit that a disk writes whole or not at all.
const SECTOR: u64 = 512;

/// A system call that is about to change a file, or to make it durable.
pub enum Call {
    Write { at: Option<u64>, len: usize },
    SetLen(u64),
    Sync,
}

/// What takes one call back.
struct Undo {
    at: u64,
    /// The end of what was written.
    end: u64,
    old_bytes: Vec<u8>,
    old_len: u64,
}

impl Undo {
    /// Takes back any of a write's sectors. The file keeps its new length, and so has zeros where it had nothing.
    fn scatter(&self, file: &File, rng: &mut impl Rng) -> io::Result<()> {
        let mut old = self.old_bytes.clone();
        old.resize((self.end - self.at) as usize, 0);
        for sector in (self.at / SECTOR..self.end.div_ceil(SECTOR)).filter(|_| rng.random()) {
            let [from, to] = [sector, sector + 1].map(|it| (it * SECTOR).clamp(self.at, self.end));
            file.write_all_at(&old[(from - self.at) as usize..(to - self.at) as usize], from)?;
        }
        Ok(())
    }
}

struct Tracked {
    file: File,
    unsynced: Vec<Undo>,
}

/// The files in a folder. They are held open, so that one which is removed can be brought back.
type Listing = BTreeMap<OsString, File>;

fn list(folder: &Path) -> io::Result<Listing> {
    let files =
        fs::read_dir(folder)?.flatten().filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
    files.map(|entry| Ok((entry.file_name(), File::open(entry.path())?))).collect()
}

/// `root` and every folder within it, in order.
fn folders(root: &Path) -> io::Result<Vec<PathBuf>> {
    let inner = if root.exists() { list_folder(root)? } else { return Ok(Vec::new()) };
    Ok(inner.iter().map(|part| root.join(part)).chain([root.into()]).filter(|path| path.is_dir()).collect())
}

#[derive(Default)]
pub struct Disk {
    /// In order of first use. Inode numbers differ from run to run, so they must not decide any order.
    files: Vec<Tracked>,
    by_inode: BTreeMap<u64, usize>,
    /// The files of each folder as of its last sync, by its inode. It is held open, so that no other gets that number.
    folders: BTreeMap<u64, (File, Listing)>,
    /// A second name for each of those files, so that one which is brought back keeps its inode.
    links: Option<TempDir>,
    /// How many more calls succeed, if that is limited. At zero the machine has stopped, and its program can change
    /// no file on its way out.
    calls_left: Option<u32>,
    stopped: bool,
}

thread_local! {
    static CURRENT: RefCell<Option<Rc<RefCell<Disk>>>> = const { RefCell::new(None) };
}

/// Runs `work` with all its files on `disk`.
pub fn with<T>(disk: &Rc<RefCell<Disk>>, work: impl FnOnce() -> T) -> T {
    CURRENT.set(Some(disk.clone()));
    let result = work();
    CURRENT.set(None);
    result
}

/// Takes note of a call, and fails if it must not happen.
pub fn note(fd: BorrowedFd, call: Call) -> io::Result<()> {
    let disk = CURRENT.try_with(|current| current.borrow().clone()).ok().flatten();
    // The standard streams may be files too.
    disk.filter(|_| fd.as_raw_fd() > 2).map_or(Ok(()), |disk| disk.borrow_mut().note(fd, call))
}

impl Disk {
    /// A disk on which everything in `root` is durable.
    pub fn holding(root: &Path) -> io::Result<Self> {
        let mut disk = Self { links: root.parent().map(TempDir::new_in).transpose()?, ..Self::default() };
        folders(root)?.iter().try_for_each(|folder| disk.sync_folder(folder))?;
        Ok(disk)
    }

    fn sync_folder(&mut self, path: &Path) -> io::Result<()> {
        let folder = File::open(path)?;
        let files = list(path)?;
        for (name, file) in &files {
            if let Some(link) = self.link(file)?.filter(|link| !link.exists()) {
                fs::hard_link(path.join(name), link)?;
            }
        }
        self.folders.insert(folder.metadata()?.ino(), (folder, files));
        Ok(())
    }

    fn link(&self, file: &File) -> io::Result<Option<PathBuf>> {
        let name = file.metadata()?.ino().to_string();
        Ok(self.links.as_ref().map(|links| links.path().join(name)))
    }

    /// Stops the machine just ahead of a later call.
    pub fn stop_after(&mut self, calls: u32) {
        self.calls_left = Some(calls);
    }

    pub fn stop(&mut self) {
        self.stopped = true;
    }

    pub fn has_stopped(&self) -> bool {
        self.stopped
    }

    /// Works again, for a new process. What the last one left unsynced still is.
    pub fn resume(&mut self) {
        self.stopped = false;
        self.calls_left = None;
    }

    fn note(&mut self, fd: BorrowedFd, call: Call) -> io::Result<()> {
        self.stopped |= self.calls_left == Some(0);
        self.calls_left = self.calls_left.map(|left| left.saturating_sub(1));
        if self.stopped {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let path = || PathBuf::from(format!("/proc/self/fd/{}", fd.as_raw_fd()));
        let Some((inode, old_len)) = identify(fd) else {
            return if matches!(call, Call::Sync) { self.sync_folder(&path()) } else { Ok(()) };
        };
        let number = *self.by_inode.entry(inode).or_insert(self.files.len());
        if number == self.files.len() {
            let file = File::options()
                .read(true)
                .write(true)
                .open(path())
                .expect("an open file can be opened again");
            self.files.push(Tracked { file, unsynced: Vec::new() });
        }
        let Tracked { file, unsynced } = &mut self.files[number];
        let (at, end, replaced_end) = match call {
            Call::Sync => {
                unsynced.clear();
                return Ok(());
            }
            Call::SetLen(len) => (len, len, old_len),
            Call::Write { at, len } => {
                let at = at.unwrap_or_else(|| position(fd, old_len));
                (at, at + len as u64, old_len.min(at + len as u64))
            }
        };
        let mut old_bytes = vec![0; replaced_end.saturating_sub(at) as usize];
        file.read_exact_at(&mut old_bytes, at).expect("the bytes are within the file");
        unsynced.push(Undo { at, end, old_bytes, old_len });
        Ok(())
    }

    /// Each file keeps some of its unsynced calls, in order, and perhaps some sectors of the next: its first, or any.
    /// Each folder in `root` keeps all of its unsynced changes or none. Returns how many calls and names were lost.
    pub fn lose_power(&mut self, root: &Path, rng: &mut impl Rng) -> io::Result<usize> {
        let mut lost = 0;
        for Tracked { file, unsynced } in &self.files {
            if unsynced.is_empty() {
                continue;
            }
            let kept = if rng.random() { 0 } else { rng.random_range(0..=unsynced.len()) };
            lost += unsynced.len() - kept;
            for (number, undo) in unsynced.iter().enumerate().skip(kept).rev() {
                if number == kept && undo.at / SECTOR + 1 < undo.end.div_ceil(SECTOR) && rng.random() {
                    undo.scatter(file, rng)?;
                    continue;
                }
                let tear = rng.random_range(undo.at..=undo.end) / SECTOR * SECTOR;
                let torn = number == kept && tear > undo.at;
                let from = if torn { tear } else { undo.at };
                file.set_len(if torn { undo.old_len.max(tear) } else { undo.old_len })?;
                file.write_all_at(undo.old_bytes.get((from - undo.at) as usize..).unwrap_or(&[]), from)?;
            }
        }
        for folder in folders(root)?.into_iter().filter(|_| rng.random()) {
            let synced =
                self.folders.remove(&folder.metadata()?.ino()).map(|(_, files)| files).unwrap_or_default();
            let inode = |file: &File| file.metadata().ok().map(|metadata| metadata.ino());
            let changed = |(name, file): &(&OsString, &File), other: &Listing| {
                other.get(*name).and_then(inode) != inode(file)
            };
            let present = list(&folder)?;
            for (name, _) in present.iter().filter(|file| changed(file, &synced)) {
                fs::remove_file(folder.join(name))?;
                lost += 1;
            }
            for (name, file) in synced.iter().filter(|file| changed(file, &present)) {
                fs::hard_link(self.link(file)?.ok_or(io::ErrorKind::NotFound)?, folder.join(name))?;
                lost += 1;
            }
        }
        *self = Self::holding(root)?;
        Ok(lost)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, io::Write};

    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_any_whole_sectors_after_it() {
        let outcomes = (0..200).map(|seed| {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("file");
            let disk = Rc::default();
            with(&disk, || {
                let mut file = File::create(&path).unwrap();
                file.write_all(&[1; 100]).unwrap();
                file.sync_data().unwrap();
                File::open(folder.path()).unwrap().sync_all().unwrap();
                file.write_all(&[2; 900]).unwrap();
                file.write_all_at(&[3], 0).unwrap();
                disk.borrow_mut().stop_after(0);
                assert!(file.sync_all().is_err() && file.write_all(&[4]).is_err());
            });
            disk.borrow_mut().lose_power(folder.path(), &mut SmallRng::seed_from_u64(seed)).unwrap();
            let bytes = fs::read(path).unwrap();
            (bytes.len(), bytes[0], bytes.iter().filter(|byte| **byte == 0).count())
        });
        let in_order = [(100, 1, 0), (512, 1, 0), (1000, 1, 0), (1000, 3, 0)];
        let with_holes = [412, 488, 900].map(|zeros| (1000, 1, zeros));
        assert_eq!(outcomes.collect::<BTreeSet<_>>(), in_order.into_iter().chain(with_holes).collect());
    }

    #[test]
    fn every_folder_above_a_new_key_is_synced() {
        let top = tempfile::tempdir().unwrap();
        let key = top.path().join("vault/fleet/root.key");
        let disk = Rc::<RefCell<Disk>>::default();
        let secret = blindnotary_trust::SecretKey::generate();
        with(&disk, || blindnotary_net::disk::write_key(&key, &secret).unwrap());
        for folder in key.ancestors().skip(1).take(3) {
            assert!(disk.borrow().folders.contains_key(&folder.metadata().unwrap().ino()), "{folder:?}");
        }
    }

    #[test]
    fn a_power_cut_may_undo_a_rename_until_its_folder_is_synced() {
        let outcomes = |synced: bool| {
            let outcome = |seed| {
                let folder = tempfile::tempdir().unwrap();
                let [old, new] = ["old", "new"].map(|name| folder.path().join(name));
                fs::write(&old, "old").unwrap();
                fs::write(&new, "new").unwrap();
                let disk = Rc::new(RefCell::new(Disk::holding(folder.path()).unwrap()));
                with(&disk, || {
                    fs::rename(&new, &old).unwrap();
                    synced.then(|| File::open(folder.path()).unwrap().sync_all().unwrap());
                });
                disk.borrow_mut().lose_power(folder.path(), &mut SmallRng::seed_from_u64(seed)).unwrap();
                (fs::read_to_string(old).unwrap(), new.exists())
            };
            (0..20).map(outcome).collect::<BTreeSet<_>>()
        };
        assert_eq!(outcomes(false), [("old".into(), true), ("new".into(), false)].into());
        assert_eq!(outcomes(true), [("new".into(), false)].into());
    }
}
