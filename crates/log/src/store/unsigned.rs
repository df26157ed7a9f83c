//! What release 0.4.0 wrote down about its restores, which the root didn't sign. None of it bears on a later epoch.
//!
//! Its `--adopt` left a note beside the replica's key, with the time. A data folder that was in use on that host
//! afterwards repeats the time in its file `adoption`, so one that was away during the restore shows when it returns.
//! The file `superseded` names a later history that the folder's replica has heard of.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_trust::canonical;
use xxhash_rust::xxh3::xxh3_64;

use super::files;
use crate::{config::ReplicaConfig, consensus::lineage::Lineage};

pub const SUPERSEDED: &str = "superseded";
const ADOPTION: &str = "adoption";

/// Whether the folder at `path` had heard of a restore that ended `lineage`. The file may instead be left over from an
/// earlier folder, over which this one was copied.
pub(super) fn is_superseded(path: &Path, lineage: &Lineage) -> io::Result<bool> {
    let file = path.join(SUPERSEDED);
    if !lineage.is_unsigned() || !files::exists(&file)? {
        return Ok(false);
    }
    let bytes = fs::read(&file).map_err(files::at(&file))?;
    let heard = files::records::<Lineage>(&bytes).next();
    if heard.is_none() {
        tracing::error!(file = %file.display(), "a file is damaged, and is taken to tell of a later restore");
    }
    Ok(heard.is_none_or(|(_, heard)| heard.seems_later_than(lineage)))
}

/// Records that the history `later` has ended the folder's. A crash leaves the whole record or none.
pub(crate) fn supersede(path: &Path, later: &Lineage) -> io::Result<()> {
    files::replace(&path.join(SUPERSEDED), &files::record(later))
}

/// Whether the host's last `--adopt` came after the folder's own, and the folder hasn't been in use here since.
pub(super) fn is_replaced(config: &ReplicaConfig, seat: u8, lineage: &Lineage) -> bool {
    missing_adoption(config, seat, lineage)
        .is_some_and(|(noted_ms, _)| lineage.adopted_ms(seat) < Some(noted_ms))
}

/// Records that the folder is in use on this host. A crash leaves the old record or the new.
pub(super) fn vouch(config: &ReplicaConfig, seat: u8, lineage: &Lineage) -> io::Result<()> {
    let Some((_, wanted)) = missing_adoption(config, seat, lineage) else { return Ok(()) };
    files::replace(&config.data_dir.join(ADOPTION), &wanted)
}

/// The time in the host's note, and what `adoption` should hold, unless it does.
fn missing_adoption(config: &ReplicaConfig, seat: u8, lineage: &Lineage) -> Option<(u64, Vec<u8>)> {
    lineage.is_unsigned().then_some(())?;
    let noted_ms = read(&note(config).ok()?)?.adopted_ms(seat)?;
    let wanted = canonical::encode(&(noted_ms, lineage));
    (fs::read(config.data_dir.join(ADOPTION)).unwrap_or_default() != wanted).then_some((noted_ms, wanted))
}

/// Each place for a data folder has a note of its own. The folder itself may be a link, which isn't followed.
fn note(config: &ReplicaConfig) -> io::Result<PathBuf> {
    let folder = std::path::absolute(&config.data_dir)?;
    let parent = folder.parent().unwrap_or(Path::new("/")).canonicalize()?;
    let place = parent.join(folder.file_name().unwrap_or_default());
    Ok(config.credentials.join(format!("adopted-{:016x}", xxh3_64(place.as_os_str().as_encoded_bytes()))))
}

fn read(file: &Path) -> Option<Lineage> {
    files::records(&fs::read(file).ok()?).next().map(|(_, lineage)| lineage)
}
