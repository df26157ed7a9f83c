//! The file `nonce`, by which an epoch's record names the very folders that may adopt it.
//!
//! `--describe` draws the nonce, and it is removed when the folder enters an epoch. It is stored with the identity of its
//! own file, so it is void in a copy of the folder.
//!
//! From `--describe` until `--adopt` the file `described` lies beside it, and no replica starts on the folder. Other hosts
//! may begin the epoch without this one, and would drop whatever it had confirmed meanwhile. Deleting the nonce withdraws
//! the description, so the folder can then run, but can't adopt.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use blindnotary_net::disk;
use blindnotary_trust::FolderNonce;

use super::{
    files,
    stamp::{FileIdentity, identity},
};

pub(super) const NONCE: &str = "nonce";
const DESCRIBED: &str = "described";

/// The nonce of the folder at `path`, if it was drawn there.
pub(super) fn read(path: &Path) -> Option<FolderNonce> {
    let file = path.join(NONCE);
    let (_, (nonce, drawn_in)) =
        files::records::<(FolderNonce, FileIdentity)>(&fs::read(&file).ok()?).next()?;
    (identity(&fs::metadata(&file).ok()?) == drawn_in).then_some(nonce)
}

/// Gives the folder a nonce, unless it has one. After a crash here nobody has seen the nonce, and another is drawn.
pub fn draw(path: &Path) -> io::Result<FolderNonce> {
    let name = path.join(NONCE);
    if !name.try_exists()? {
        // A new nonce must not revive a description that was withdrawn.
        unfence(path)?;
    }
    if read(path).is_none() {
        files::remove(&name)?;
        let mut file = File::create_new(&name)?;
        let nonce = FolderNonce::from_bytes(rand::random());
        file.write_all(&files::record(&(nonce, identity(&file.metadata()?))))?;
    }
    File::open(&name)?.sync_all()?;
    disk::sync_folder(path)?;
    read(path).ok_or_else(|| io::Error::other("its file system doesn't keep a file's inode number"))
}

/// Keeps replicas off the folder until it adopts an epoch. After a crash here nobody has seen its description.
pub fn fence(path: &Path) -> io::Result<()> {
    files::replace(&path.join(DESCRIBED), b"")
}

/// Lets a replica start on the folder again. The caller syncs the folder.
pub fn unfence(path: &Path) -> io::Result<()> {
    files::remove(&path.join(DESCRIBED))
}

/// Fails if the folder, or the one that it is a copy of, was described and has not adopted an epoch since.
pub(crate) fn check_unfenced(path: &Path) -> io::Result<()> {
    if files::exists(&path.join(DESCRIBED))? && files::exists(&path.join(NONCE))? {
        return Err(io::Error::other(
            "it was described for a restore, which would drop whatever it confirmed now; run once with --adopt. To \
             give the restore up, first empty every data folder that has adopted it, and then delete the file `nonce` \
             in every one that was described",
        ));
    }
    Ok(())
}
