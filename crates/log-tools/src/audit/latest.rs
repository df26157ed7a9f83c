//! Files of signed checkpoints, and one that has the latest of each origin.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use blindnotary_log_client::{Signed, platform::blocking};
use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::{Origin, canonical};
use serde::{Serialize, de::DeserializeOwned};

use super::AuditError;

pub(super) const VERSION: u8 = 1;

fn failed(path: &Path, why: impl std::fmt::Display) -> AuditError {
    AuditError::State(format!("{}: {why}", path.display()))
}

pub(super) fn read(path: &Path) -> Result<Option<Vec<u8>>, AuditError> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| failed(path, error)),
    }
}

pub(super) fn decode<T: Serialize + DeserializeOwned>(
    path: &Path,
    version: u8,
    bytes: &[u8],
) -> Result<T, AuditError> {
    canonical::decode_versioned("list of checkpoints", version, bytes).map_err(|error| failed(path, error))
}

/// A flipped bit in the file at `path` must not pass for a fork.
pub(super) fn check(path: &Path, all: &[Signed]) -> Result<(), AuditError> {
    let is_sound = |Signed { checkpoint, cosignatures }: &Signed| {
        cosignatures
            .first()
            .is_some_and(|it| checkpoint.verify(&it.replica.cluster().root, cosignatures).is_ok())
    };
    all.iter().all(is_sound).then_some(()).ok_or_else(|| failed(path, "it is damaged"))
}

/// A crash leaves the file as it was or as it will be.
pub(super) async fn write(path: &Path, version: u8, value: &impl Serialize) -> Result<(), AuditError> {
    let (file, bytes) = (path.to_owned(), canonical::encode_versioned(version, value));
    let written = blocking(move || disk::write(&file, &bytes, 0o644, Existing::Replace)).await;
    written.map_err(|error| failed(path, error))
}

pub(crate) struct Latest {
    path: PathBuf,
    /// In the order in which they were noted.
    all: Vec<Signed>,
}

impl Latest {
    pub fn open(path: PathBuf) -> Result<Self, AuditError> {
        let all: Vec<Signed> = read(&path)?.map_or(Ok(Vec::new()), |bytes| decode(&path, VERSION, &bytes))?;
        check(&path, &all)?;
        Ok(Self { path, all })
    }

    /// The last one that was noted.
    pub fn current(&self) -> Option<&Signed> {
        self.all.last()
    }

    pub fn of(&self, origin: Origin) -> Option<&Signed> {
        self.all.iter().find(|signed| signed.cosignatures.origin == origin)
    }

    /// Makes `signed` its origin's latest, durably.
    pub async fn note(&mut self, signed: Signed) -> Result<(), AuditError> {
        if self.current() == Some(&signed) {
            return Ok(());
        }
        self.all.retain(|other| other.cosignatures.origin != signed.cosignatures.origin);
        self.all.push(signed);
        write(&self.path, VERSION, &self.all).await
    }
}
