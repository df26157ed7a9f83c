//! What a host remembers of its last `--adopt`, in a file beside the replica's key.
//!
//! A restore replaces the data folder, and a lost volume that returns replaces it again, so nothing in that folder can
//! tell which came last. The note can. It only adds to what a replica notices, so one that can't be read counts as none.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_net::disk::{self, Existing};
use xxhash_rust::xxh3::xxh3_64;

use super::files;
use crate::{config::ReplicaConfig, consensus::lineage::Lineage};

/// Each place for a data folder has a note of its own, so that trying a backup elsewhere says nothing of the replica's.
fn path(config: &ReplicaConfig) -> io::Result<PathBuf> {
    // The folder itself may be a link that leads to another volume later.
    let folder = std::path::absolute(&config.data_dir)?;
    let parent = folder.parent().unwrap_or(Path::new("/")).canonicalize()?;
    let place = parent.join(folder.file_name().unwrap_or_default());
    Ok(config.credentials.join(format!("adopted-{:016x}", xxh3_64(place.as_os_str().as_encoded_bytes()))))
}

/// The lineage that the last `--adopt` on this host gave its folder.
pub(super) fn read(config: &ReplicaConfig) -> Option<Lineage> {
    let bytes = path(config).and_then(fs::read).ok()?;
    files::records(&bytes).next().map(|(_, adopted)| adopted)
}

/// A crash leaves the old note or the new.
pub(super) fn write(config: &ReplicaConfig, adopted: &Lineage) -> io::Result<()> {
    disk::write(&path(config)?, &files::record(adopted), 0o644, Existing::Replace)
}
