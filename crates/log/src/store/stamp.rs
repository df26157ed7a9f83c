//! Tells a data folder that its replica left here from a copy of one, which may be old or may run elsewhere too.
//!
//! The file `stamp` is made anew at each start. It holds a hash of the replica's address, and of the inode number and
//! the time of creation of itself and of the mark. No program that copies files can keep those. A copy of the whole
//! disk does, and so passes for the original at the same address.

use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    path::Path,
    time::UNIX_EPOCH,
};

use blindnotary_net::disk;
use blindnotary_trust::canonical;
use xxhash_rust::xxh3::xxh3_64;

use super::{files, folder::MARK, unsigned};
use crate::{config::ReplicaConfig, consensus::lineage::Lineage};

pub(super) const STAMP: &str = "stamp";

/// How a data folder came to be where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// Its replica left it here, so it holds all that was acknowledged under its Raft id.
    Original,
    /// It was copied or moved here, or its replica has another address now.
    Copied,
    /// It has no stamp, as when an earlier release wrote it.
    Unknown,
    /// It was away when release 0.4.0 adopted another in its place, so that restore may have ended its history.
    Replaced,
}

impl Provenance {
    /// Whether another folder has had its Raft id, and may have it still.
    pub fn is_copy(self) -> bool {
        matches!(self, Self::Copied | Self::Replaced)
    }
}

#[derive(Clone)]
pub struct Stamp {
    config: ReplicaConfig,
    seat: u8,
    lineage: Lineage,
}

impl Stamp {
    /// The stamp of the replica in `seat`, which `config` must list, for a folder of this `lineage`.
    pub fn of(config: &ReplicaConfig, seat: u8, lineage: &Lineage) -> Self {
        Self { config: config.clone(), seat, lineage: lineage.clone() }
    }

    /// Reads the stamp at a start, and renews it if the folder is the original, as a new one that `is_empty` is.
    ///
    /// Every folder is synced first, since entries will be acknowledged on top of it. A copy that was written into the
    /// original's own files looks like the original.
    pub fn check(&self, is_empty: bool) -> io::Result<Provenance> {
        files::sync_copy(&self.config.data_dir)?;
        match self.read()? {
            _ if !is_empty && unsigned::is_replaced(&self.config, self.seat, &self.lineage) => {
                Ok(Provenance::Replaced)
            }
            Provenance::Copied => Ok(Provenance::Copied),
            Provenance::Unknown if !is_empty => Ok(Provenance::Unknown),
            _ => self.renew().map(|()| Provenance::Original),
        }
    }

    fn read(&self) -> io::Result<Provenance> {
        let path = self.config.data_dir.join(STAMP);
        if !files::exists(&path)? {
            return Ok(Provenance::Unknown);
        }
        let expected = self.hash(&fs::metadata(&path)?)?;
        let fits = fs::read(&path).is_ok_and(|found| found.starts_with(&expected));
        Ok(if fits { Provenance::Original } else { Provenance::Copied })
    }

    /// Declares the folder to be the original. A crash leaves the old stamp or the new.
    pub fn renew(&self) -> io::Result<()> {
        unsigned::vouch(&self.config, self.seat, &self.lineage)?;
        let path = self.config.data_dir.join(STAMP);
        let draft = path.with_extension("new");
        files::remove(&draft)?;
        let mut file = File::create_new(&draft)?;
        file.write_all(&self.hash(&file.metadata()?)?)?;
        file.sync_all()?;
        fs::rename(draft, &path).map_err(files::at(&path))?;
        disk::sync_folder(&self.config.data_dir)
    }

    fn hash(&self, own: &Metadata) -> io::Result<[u8; 8]> {
        let files = [identity(own), identity(&metadata(&self.config.data_dir.join(MARK))?)];
        let address = &self.config.replicas[usize::from(self.seat)];
        Ok(xxh3_64(&canonical::encode(&(address, files))).to_le_bytes())
    }
}

fn metadata(path: &Path) -> io::Result<Metadata> {
    fs::metadata(path).map_err(|error| files::unreadable(path, error))
}

/// A file's inode number and when it was made, as far as its file system tells.
pub(super) type FileIdentity = (u64, Option<u128>);

pub(super) fn identity(file: &Metadata) -> FileIdentity {
    #[cfg(unix)]
    let inode = std::os::unix::fs::MetadataExt::ino(file);
    #[cfg(not(unix))]
    let inode = 0;
    (inode, file.created().ok().and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos())))
}
