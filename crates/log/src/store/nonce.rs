//! The file `nonce`, by which an epoch's record names the very folders that may adopt it.
//!
//! `--describe` draws the nonce, and it is removed when the folder enters an epoch. It is stored with the identity of its
//! own file, so it is void in a copy of the folder.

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
