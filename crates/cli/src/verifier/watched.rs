//! A value that is made from files, and made again whenever one of them has changed.

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use blindnotary_trust::Trust;
use parking_lot::Mutex;

use crate::{failure::Failure, files};

/// Two writes that are this close may leave a file with the same date.
const DATE_STEP: Duration = Duration::from_secs(2);

pub struct Watched<T>(Mutex<Option<Loaded<T>>>);

struct Loaded<T> {
    stamps: Vec<Stamp>,
    value: Arc<T>,
}

impl<T> Default for Watched<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T> Watched<T> {
    /// The value for the files as they are now.
    ///
    /// While `load` fails, so does this: an old value never stands in for files that can't be read.
    pub fn get(
        &self,
        paths: &[impl AsRef<Path>],
        load: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<Arc<T>, Failure> {
        let mut last = self.0.lock();
        // They are taken first, so that a change during the load causes another.
        let stamps = paths.iter().map(|path| Stamp::of(path.as_ref())).collect::<Result<Vec<_>, _>>()?;
        if let Some(loaded) = last.as_ref().filter(|loaded| loaded.stamps == stamps) {
            return Ok(loaded.value.clone());
        }
        let value = Arc::new(load()?);
        tracing::info!(files = ?Vec::from_iter(paths.iter().map(AsRef::as_ref)), "loaded");
        Ok(last.insert(Loaded { stamps, value }).value.clone())
    }
}

/// What tells one version of a file from another.
#[derive(PartialEq)]
enum Stamp {
    /// The contents, since the file is so new that another write might not change its date.
    Fresh(Vec<u8>),
    Settled {
        changed: SystemTime,
        len: u64,
        inode: u64,
    },
}

impl Stamp {
    fn of(path: &Path) -> Result<Self, Failure> {
        let file = fs::metadata(path).map_err(|error| files::failure("read", path, error))?;
        if !file.is_file() {
            return Err(files::failure("watch", path, "it isn't a plain file"));
        }
        let (changed, inode) = identity(&file);
        if changed.elapsed().unwrap_or_else(|ahead| ahead.duration()) < DATE_STEP {
            return files::read(path, Trust::MAX_LEN.max(files::REVOCATION_LISTS)).map(Self::Fresh);
        }
        Ok(Self::Settled { changed, len: file.len(), inode })
    }
}

/// When the file last changed, by the date that `cp -p` can't set back, and its inode.
#[cfg(unix)]
fn identity(file: &fs::Metadata) -> (SystemTime, u64) {
    use std::os::unix::fs::MetadataExt;
    let since_1970 = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    (SystemTime::UNIX_EPOCH + since_1970, file.ino())
}

#[cfg(not(unix))]
fn identity(file: &fs::Metadata) -> (SystemTime, u64) {
    (file.modified().unwrap_or_else(|_| SystemTime::now()), 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_settled_file_is_loaded_once_and_again_after_a_change_that_keeps_its_size_and_date() {
        let dir = tempfile::tempdir().unwrap();
        let [path, next] = ["file", "next"].map(|name| dir.path().join(name));
        for (path, text) in [(&path, "old"), (&next, "new")] {
            fs::write(path, text).unwrap();
            fs::File::options().write(true).open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        while matches!(Stamp::of(&next).unwrap(), Stamp::Fresh(_)) {
            std::thread::sleep(DATE_STEP / 10);
        }
        let watched = Watched::default();
        let read = || watched.get(&[&path], || files::read_text(&path, 3)).unwrap();
        assert!(Arc::ptr_eq(&read(), &read()));
        fs::rename(&next, &path).unwrap();
        assert_eq!(*read(), "new");
    }
}
