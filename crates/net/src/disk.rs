//! Small files that must survive a crash whole: keys, certificates and settings.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use blindnotary_trust::SecretKey;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// The largest file that is read.
const MAX_LEN: u64 = 1 << 20;

/// A file could not be read, written or understood.
#[derive(Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub reason: String,
}

impl FileError {
    /// For `map_err`: blames `path`.
    pub fn at<E: Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |reason| Self { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Reads a text file of at most 1 MiB.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let read = || {
        let file = File::open(path)?;
        // Sized at once, so that growing leaves no stray copy of a key.
        let mut text = String::with_capacity(file.metadata()?.len().min(MAX_LEN) as usize + 1);
        if file.take(MAX_LEN + 1).read_to_string(&mut text)? as u64 > MAX_LEN {
            return Err(io::Error::other("larger than 1 MiB"));
        }
        Ok(text)
    };
    read().map_err(FileError::at(path))
}

/// Reads a TOML file whose `version` key must equal `version`.
pub fn read_toml<T: DeserializeOwned>(path: &Path, version: u32) -> Result<T, FileError> {
    parse_toml(path, &read_text(path)?, version)
}

/// Like [`read_toml`], for the `text` that was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str, version: u32) -> Result<T, FileError> {
    #[derive(Deserialize)]
    struct Header {
        version: u32,
    }
    // The parser's own rendering takes several lines, and an error is printed on one.
    let describe = |error: toml::de::Error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        FileError::at(path)(format!("line {}: {}", before.matches('\n').count() + 1, error.message()))
    };
    let Header { version: found } = toml::from_str(text).map_err(describe)?;
    if found != version {
        return Err(FileError::at(path)(format!("format version {found}, but this release reads {version}")));
    }
    toml::from_str(text).map_err(describe)
}

/// Reads a private key, refusing one that every user of the machine can reach.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let pem = Zeroizing::new(read_text(path)?);
    #[cfg(unix)]
    if std::os::unix::fs::MetadataExt::mode(&fs::metadata(path).map_err(FileError::at(path))?) & 0o007 != 0 {
        return Err(FileError::at(path)("other users have access to this private key; run chmod 600 on it"));
    }
    SecretKey::from_pem(&pem).map_err(FileError::at(path))
}

/// Writes a private key with mode 0600. An existing file is never replaced.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    create_parent(path)?;
    write(path, key.to_pem().as_bytes(), 0o600, Existing::Keep).map_err(FileError::at(path))
}

/// Writes or replaces a public file.
pub fn write_text(path: &Path, text: &str) -> Result<(), FileError> {
    create_parent(path)?;
    write(path, text.as_bytes(), 0o644, Existing::Replace).map_err(FileError::at(path))
}

/// What [`write()`] does if the file exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existing {
    /// It is replaced.
    Replace,
    /// It stays, and the write fails.
    Keep,
}

/// Writes a file durably, with the Unix `mode` from the moment that it exists.
///
/// A crash leaves the old file or the new one, and perhaps a temporary file with the same mode.
pub fn write(path: &Path, bytes: &[u8], mode: u32, existing: Existing) -> io::Result<()> {
    let mut file = temporary(path, mode)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    match existing {
        Existing::Replace => file.persist(path)?,
        Existing::Keep => file.persist_noclobber(path)?,
    };
    sync_folder(parent(path))
}

/// Makes the creations, renames and removals in `folder` durable. Windows neither allows nor needs that.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(folder)?.sync_all() } else { Ok(()) }
}

/// Makes `folder` and whatever is missing above it. Each new one is synced in its parent, or a power cut could take
/// it away with all the files that were synced inside it.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    let named = folder.ancestors().filter(|dir| !dir.as_os_str().is_empty());
    let missing: Vec<_> = named.take_while(|dir| !dir.exists()).collect();
    fs::create_dir_all(folder)?;
    missing.into_iter().try_for_each(|dir| sync_folder(parent(dir)))
}

/// Fails unless the folder of `path` takes a new file, as [`write()`] needs it to.
pub fn check_folder(path: &Path) -> io::Result<()> {
    temporary(path, 0o600).map(drop)
}

/// The folder that holds `path`.
pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn create_parent(path: &Path) -> Result<(), FileError> {
    create_folder(parent(path)).map_err(FileError::at(path))
}

fn temporary(path: &Path, #[cfg_attr(not(unix), allow(unused))] mode: u32) -> io::Result<NamedTempFile> {
    #[cfg_attr(not(unix), allow(unused_mut))]
    let mut builder = tempfile::Builder::new();
    #[cfg(unix)]
    builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(mode));
    // The whole error would name the temporary file, which means nothing to a user.
    builder.tempfile_in(parent(path)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => io::Error::new(error.kind(), "its folder doesn't exist"),
        kind => kind.into(),
    })
}
