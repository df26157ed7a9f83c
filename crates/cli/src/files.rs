//! Reading files up to a limit, and writing them whole or not at all.

use std::{
    ffi::OsStr,
    fmt::Display,
    fs::File,
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use blindnotary_net::{
    FileError,
    disk::{self, Existing},
};
use same_file::Handle;

use crate::failure::Failure;

/// The limit for configuration, keys, certificates and other small files.
pub const SMALL: usize = 4 << 20;

/// The limit for a file of certificate revocation lists. That is about five million certificates.
pub const REVOCATION_LISTS: usize = 256 << 20;

/// Reads a file of at most `limit` bytes. `-` is standard input.
pub fn read(path: &Path, limit: usize) -> Result<Vec<u8>, Failure> {
    let mut bytes = Vec::new();
    let bound = limit as u64 + 1;
    let outcome = if path == Path::new("-") {
        io::stdin().lock().take(bound).read_to_end(&mut bytes)
    } else {
        File::open(path).and_then(|file| file.take(bound).read_to_end(&mut bytes))
    };
    outcome.map_err(|error| failure("read", path, error))?;
    if bytes.len() > limit {
        return Err(failure("read", path, format!("it is larger than the limit of {limit} bytes")));
    }
    Ok(bytes)
}

/// Reads a UTF-8 file of at most `limit` bytes, without its byte-order mark.
pub fn read_text(path: &Path, limit: usize) -> Result<String, Failure> {
    let text =
        String::from_utf8(read(path, limit)?).map_err(|_| failure("read", path, "it isn't UTF-8 text"))?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}

/// Reads a small text file with `parse`. A file that it rejects is a failure of this `kind`.
pub fn parse<T, E: Display>(
    path: &Path,
    kind: &'static str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, Failure> {
    parse(&read_text(path, SMALL)?).map_err(|error| Failure::local(kind, FileError::at(path)(error)))
}

/// Replaces a file atomically and durably.
pub fn write(path: &Path, bytes: &[u8]) -> Result<(), Failure> {
    replace(path, bytes, 0o666)
}

/// Like [`write()`], with mode 0600 from the moment that the file exists.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<(), Failure> {
    replace(path, bytes, 0o600)
}

/// Fails if `path` couldn't be written, so that a command can stop before it does costly work.
fn check_writable(path: &Path) -> Result<(), Failure> {
    if path.is_dir() {
        return Err(failure("write", path, "it is a directory"));
    }
    // A path that ends in a slash or a dot can only be a folder's.
    let is_name = |name: &OsStr| path.as_os_str().as_encoded_bytes().ends_with(name.as_encoded_bytes());
    if !path.file_name().is_some_and(is_name) {
        return Err(failure("write", path, "it doesn't end in a file's name"));
    }
    if let Some(error) = path.metadata().err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        return Err(failure("write", path, error));
    }
    if !is_stream(path) {
        disk::check_folder(path).map_err(|error| failure("write", path, error))?;
    }
    Ok(())
}

/// Whether `path` is the pipe or file that standard output or standard error goes to.
#[cfg(unix)]
fn is_printed_to(path: &Path) -> bool {
    use std::os::unix::fs::{FileTypeExt, MetadataExt};
    // Opening a pipe would wait for its other end.
    let Some(file) = path.metadata().ok().filter(|it| !it.file_type().is_char_device()) else { return false };
    [Handle::stdout(), Handle::stderr()]
        .iter()
        .flatten()
        .any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}

#[cfg(not(unix))]
fn is_printed_to(_: &Path) -> bool {
    false
}

/// Fails unless each of `outputs` can be written apart from the inputs, the other outputs and all that is printed.
pub fn check_outputs(
    inputs: impl IntoIterator<Item: AsRef<Path>>,
    outputs: impl IntoIterator<Item: AsRef<Path>>,
) -> Result<(), Failure> {
    let inputs = Vec::from_iter(inputs);
    let reads_stdin = inputs.iter().any(|path| path.as_ref() == Path::new("-"));
    let mut taken: Vec<_> = inputs.iter().map(|path| resolved(path.as_ref())).collect();
    for path in outputs {
        let path = path.as_ref();
        if path == Path::new("-") {
            return Err(Failure::usage("the output is binary, and needs a file's name in place of -"));
        }
        if taken.contains(&resolved(path)) || (reads_stdin && is_stdin(path)) {
            return Err(Failure::usage(format!(
                "{} is named twice, and would be overwritten",
                path.display()
            )));
        }
        if is_printed_to(path) {
            return Err(Failure::usage(format!(
                "{} also gets this command's messages, which would damage it. Name a file, or for a pipe, \
                 /dev/fd/3 with 3>&1 >&2",
                path.display()
            )));
        }
        taken.push(resolved(path));
        check_writable(path)?;
    }
    Ok(())
}

/// Whether `path` is the file that standard input comes from.
fn is_stdin(path: &Path) -> bool {
    path.is_file()
        && Handle::from_path(path).is_ok_and(|file| Handle::stdin().is_ok_and(|stdin| file == stdin))
}

/// The one name of a file, which need not exist yet.
fn resolved(path: &Path) -> PathBuf {
    let in_folder = || Some(disk::parent(path).canonicalize().ok()?.join(path.file_name()?));
    path.canonicalize().ok().or_else(in_folder).unwrap_or_else(|| path.to_owned())
}

fn replace(path: &Path, bytes: &[u8], mode: u32) -> Result<(), Failure> {
    let attempt = || {
        if is_stream(path) {
            return File::options().write(true).open(path)?.write_all(bytes);
        }
        // Renaming over a symbolic link would replace the link, not the file behind it.
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        disk::write(&path, bytes, mode, Existing::Replace)
    };
    attempt().map_err(|error: io::Error| failure("write", path, error))
}

/// Whether `path` is a device or a pipe, which a rename would destroy.
pub fn is_stream(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir())
}

/// The failure to `verb` a file.
pub fn failure(verb: &str, path: &Path, cause: impl Display) -> Failure {
    Failure::local("file", format!("can't {verb} {}: {cause}", path.display()))
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn two_names_of_one_new_file_are_refused() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name| dir.path().join(name);
        std::fs::create_dir(at("real")).unwrap();
        std::os::unix::fs::symlink(at("real"), at("link")).unwrap();
        for other in ["real/./page", "real/../real/page", "link/page"] {
            let failure = check_outputs([at("input")], [at("real/page"), at(other)]).expect_err(other);
            assert!(failure.message.contains("named twice"), "{}", failure.message);
        }
        check_outputs([at("input")], [at("real/page"), at("link/other")]).unwrap();
    }
}
