//! An archive in a folder. It is read without the library for buckets, which leaves out of a listing any file that it
//! can't examine, and gives nothing of a file with a bad sector.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Component, Path, PathBuf},
};

use blindnotary_log::store::files;
use blindnotary_net::disk;

use super::{ArchiveError, SPELLING};

/// Other programs spell a bucket as `s3:BUCKET`, and one that tidies paths makes `s3:/BUCKET` of ours.
pub(super) fn parse(place: &str) -> Result<PathBuf, ArchiveError> {
    let first = Path::new(place).components().next();
    if place.contains("://")
        || matches!(first, Some(Component::Normal(name)) if name.to_string_lossy().contains(':'))
    {
        return Err(ArchiveError::Place(format!(
            "{SPELLING}. A folder whose name has a colon needs ./ before it"
        )));
    }
    Ok(place.into())
}

/// Fails where the name may have been meant for a bucket.
pub(super) fn create(path: &Path) -> Result<(), ArchiveError> {
    let new = Vec::from_iter(path.ancestors().take_while(|it| !it.exists() && it.file_name().is_some()));
    let has_scheme = new.iter().any(|folder| folder.to_string_lossy().trim_end_matches('/').ends_with(':'));
    if has_scheme || path.is_relative() && new.len() > 1 {
        let above = std::path::absolute(disk::parent(path))?;
        return Err(ArchiveError::Place(format!(
            "there is no folder {}. Make it first, or name a bucket as s3://BUCKET/PREFIX",
            above.display()
        )));
    }
    Ok(disk::create_folder(path)?)
}

pub(super) fn existing(path: &Path) -> Result<&Path, ArchiveError> {
    path.is_dir().then_some(path).ok_or_else(|| ArchiveError::Store("there is no such folder".into()))
}

/// A file, unless it is lost or has over `limit` bytes. A bad sector comes as zeros.
pub(super) fn read(file: &Path, limit: u64) -> io::Result<Option<Vec<u8>>> {
    if file.metadata().is_ok_and(|it| it.len() > limit) {
        return Ok(None);
    }
    files::unless_damaged(files::read(file), &mut Default::default())
}

/// The files in `folder`, and in the folders in it.
pub(super) fn list(folder: &Path) -> io::Result<Vec<String>> {
    let mut all = Vec::new();
    for (name, is_folder) in names(folder)? {
        match is_folder {
            true => all
                .extend(names(&folder.join(&name))?.into_iter().map(|(inner, _)| format!("{name}/{inner}"))),
            false => all.push(name),
        }
    }
    // A write that is under way, or was cut off, has a number after its name.
    all.retain(|name| name.rsplit_once('#').is_none_or(|(_, number)| number.parse::<u64>().is_err()));
    Ok(all)
}

/// Each name, and whether it is a folder's.
fn names(folder: &Path) -> io::Result<Vec<(String, bool)>> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let is_folder =
            entry.file_type().is_ok_and(|it| it.is_dir() || it.is_symlink() && entry.path().is_dir());
        Ok((entry.file_name().to_string_lossy().into(), is_folder))
    };
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(describe).collect(),
    }
}
