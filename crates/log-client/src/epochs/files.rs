//! The file that holds one epoch's record, and the folder `epochs` of such files.
//!
//! A file is written once, under a name that no other contents get. So processes may share a folder without a lock,
//! and none can take back what another has written.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use blindnotary_net::disk::{self, Existing, FileError};
use blindnotary_trust::{Epoch, PledgedEpoch, Revocation};
use serde::{Deserialize, Serialize};

use super::carried::Carried;

const VERSION: u32 = 1;
pub const FOLDER: &str = "epochs";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    version: u32,
    record: PledgedEpoch,
}

/// Reads the record in an epoch's file. It is not verified.
pub fn read_epoch(path: &Path) -> Result<Epoch, FileError> {
    read(path).map(|record| record.epoch)
}

/// Like [`read_epoch`], with the revocations that the file carries. It is read once, since it may be a pipe.
pub fn read_restore(path: &Path) -> Result<(Epoch, Carried), FileError> {
    let text = disk::read_text(path)?;
    let file: File = disk::parse_toml(path, &text, VERSION)?;
    Ok((file.record.epoch, Carried::from_comments(path, &text)?))
}

pub fn read(path: &Path) -> Result<PledgedEpoch, FileError> {
    disk::read_toml(path, VERSION).map(|file: File| file.record)
}

/// Writes a new file with a record that the root has just signed. An existing file is never replaced.
pub fn write_epoch(path: &Path, epoch: &Epoch, revocations: Vec<Revocation>) -> Result<(), FileError> {
    write(
        path,
        PledgedEpoch::new(epoch.clone(), Vec::new()),
        &Carried(revocations).to_comments(),
        Existing::Keep,
    )
    .map_err(FileError::at(path))
}

fn write(path: &Path, record: PledgedEpoch, comments: &str, existing: Existing) -> io::Result<()> {
    let title = format!("# Epoch {} of a blindnotary log, {}\n", record.epoch.number, record.epoch.id());
    let text = toml::to_string(&File { version: VERSION, record }).map_err(io::Error::other)?;
    disk::create_folder(disk::parent(path))?;
    disk::write(path, (title + comments + &text).as_bytes(), 0o644, existing)
}

/// Adds `record` to the folder in `place`. A crash leaves the whole file or none.
pub fn add(place: &Path, record: &PledgedEpoch) -> io::Result<()> {
    let stage = if record.has_begun() { "begun" } else { "signed" };
    let name = format!("{}-{}-{stage}.toml", record.epoch.number, record.epoch.id());
    write(&place.join(FOLDER).join(name), record.clone(), "", Existing::Replace)
}

/// The empty file in `place` which says that `seat` has entered `epoch`.
pub fn entry(place: &Path, epoch: &Epoch, seat: u8) -> PathBuf {
    place.join(FOLDER).join(format!("{}-{}-entered-by-{seat}", epoch.number, epoch.id()))
}

/// Makes that [file](entry), unless it is there.
pub(super) fn add_entry(place: &Path, epoch: &Epoch, seat: u8) -> io::Result<()> {
    let path = entry(place, epoch, seat);
    if !path.exists() {
        disk::create_folder(disk::parent(&path))?;
        disk::write(&path, b"", 0o644, Existing::Replace)?;
    }
    Ok(())
}

/// The records in the folder in `place`, unverified. A file that can't be read mustn't hide the others.
pub fn list(place: &Path) -> Vec<PledgedEpoch> {
    let paths = fs::read_dir(place.join(FOLDER)).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "toml")).collect();
    paths.sort();
    let read =
        |path| read(path).inspect_err(|error| tracing::warn!(%error, "an epoch's file is skipped")).ok();
    paths.iter().map(|path| path.as_path()).filter_map(read).collect()
}
