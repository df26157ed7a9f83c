//! The file that `--root-key` names. It holds the private key, or says which command signs with it:
//!
//! ```toml
//! version = 1
//! public_key = "root.pub"
//! command = ["pkcs11-tool", "--sign", "--mechanism", "EDDSA", "--label", "root"]
//! ```

use std::{
    io::{self, Read, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
};

use blindnotary_net::{FileError, disk};
use blindnotary_trust::{Error, PublicKey, Signature, Signer};
use serde::Deserialize;

use super::authority::Location;
use crate::failure::Failure;

/// More than any spelling of a signature.
const MAX_OUTPUT: u64 = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(rename = "version")]
    _version: u32,
    public_key: PathBuf,
    command: Vec<String>,
}

/// A command that reads a message from standard input, and writes its signature to standard output.
struct Outside {
    public: PublicKey,
    program: PathBuf,
    args: Vec<String>,
    /// The folder of the file that names it, in which it runs.
    folder: PathBuf,
}

/// The file that names a command, if that is what the operator has given. The operator's folder travels between
/// machines, so a file that is merely found there never runs anything.
pub fn command_file(location: &Location) -> Option<&Path> {
    location.root_key.as_deref().filter(|path| path.extension().is_some_and(|it| it == "toml"))
}

/// Whatever signs for the root.
pub fn open(location: &Location) -> Result<Arc<dyn Signer>, FileError> {
    let Some(path) = command_file(location) else {
        return Ok(Arc::new(disk::read_key(&location.root_key())?));
    };
    let File { public_key, command, .. } = disk::read_toml(path, 1)?;
    let (program, args) = command.split_first().ok_or_else(|| FileError::at(path)("the command is empty"))?;
    let folder = std::path::absolute(disk::parent(path)).map_err(FileError::at(path))?;
    let is_path = Path::new(program).components().count() > 1;
    let program = if is_path { folder.join(program) } else { program.into() };
    Ok(Arc::new(Outside {
        public: read_public(&folder.join(public_key))?,
        program,
        args: args.into(),
        folder,
    }))
}

/// Reads an Ed25519 public key, as OpenSSL, a KMS or an HSM exports it.
pub fn read_public(path: &Path) -> Result<PublicKey, FileError> {
    let mut bytes = Vec::new();
    let read = std::fs::File::open(path).and_then(|file| file.take(MAX_OUTPUT).read_to_end(&mut bytes));
    read.map_err(FileError::at(path))?;
    PublicKey::from_spki(&bytes).map_err(FileError::at(path))
}

/// Why the root didn't sign: its command failed, or it was asked for something that can't be.
pub fn unsigned(error: Error) -> Failure {
    match error {
        Error::Signer(_) => Failure::local("root_signer", error),
        _ => Failure::usage(error),
    }
}

impl Outside {
    /// It has no time limit, and keeps the terminal, since it may wait for a PIN or a touch.
    fn run(&self, message: &[u8]) -> io::Result<Signature> {
        let mut command = Command::new(&self.program);
        command.args(&self.args).current_dir(&self.folder).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        // The root signs nothing as long as a pipe's buffer. If the command doesn't read, its exit code says why.
        child.stdin.take().map(|mut input| input.write_all(message));
        let mut output = Vec::new();
        let read = child.stdout.take().map(|it| it.take(MAX_OUTPUT).read_to_end(&mut output));
        let status = child.wait()?;
        read.transpose()?;
        if !status.success() {
            return Err(io::Error::other(format!("it ended with {status}")));
        }
        Signature::from_output(&output).map_err(io::Error::other)
    }
}

impl Signer for Outside {
    fn public(&self) -> PublicKey {
        self.public
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        self.run(message).map_err(|error| format!("{}: {error}", self.program.display()))
    }
}
