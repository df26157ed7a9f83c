//! The files that a request's flags name.

use std::path::{Path, PathBuf};

use crate::{failure::Failure, files};

/// Reads files, and remembers which. Standard input can serve only one flag.
#[derive(Default)]
pub struct Sources {
    paths: Vec<PathBuf>,
}

impl Sources {
    /// All that have been read.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.paths.iter().map(PathBuf::as_path)
    }

    pub(super) fn read(&mut self, path: &str) -> Result<Vec<u8>, Failure> {
        if path == "-" && self.paths().any(|earlier| earlier == path) {
            return Err(Failure::usage("only one flag can read standard input"));
        }
        self.paths.push(path.into());
        files::read(Path::new(path), files::SMALL)
    }

    /// Reads a file of lines, without the byte-order mark that some editors write.
    pub(super) fn read_lines(&mut self, path: &str) -> Result<Vec<u8>, Failure> {
        let bytes = self.read(path)?;
        Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
    }
}
