//! The latest checkpoint of each origin that the log has had, in a file.

use std::{fs, io::ErrorKind, path::PathBuf};

use blindnotary_log_client::{Signed, platform::blocking};
use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::{Origin, canonical};

use super::unusable;
use crate::AuditError;

const VERSION: u8 = 1;

pub(super) struct Latest {
    path: PathBuf,
    /// In the order in which they were noted.
    all: Vec<Signed>,
}

impl Latest {
    pub fn open(path: PathBuf) -> Result<Self, AuditError> {
        let failed = |why: String| unusable(format!("{}: {why}", path.display()));
        let all: Vec<Signed> = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => return Err(failed(error.to_string())),
            Ok(bytes) => canonical::decode_versioned("list of checkpoints", VERSION, &bytes)
                .map_err(|error| failed(error.to_string()))?,
        };
        // A flipped bit must not pass for a fork.
        let is_sound = |Signed { checkpoint, cosignatures }: &Signed| {
            cosignatures
                .first()
                .is_some_and(|it| checkpoint.verify(&it.replica.cluster().root, cosignatures).is_ok())
        };
        if !all.iter().all(is_sound) {
            return Err(failed("it is damaged".into()));
        }
        Ok(Self { path, all })
    }

    /// The last one that was noted.
    pub fn current(&self) -> Option<&Signed> {
        self.all.last()
    }

    pub fn of(&self, origin: Origin) -> Option<&Signed> {
        self.all.iter().find(|signed| signed.cosignatures.origin == origin)
    }

    /// Makes `signed` its origin's latest, durably. A crash leaves the file as it was or as it will be.
    pub async fn note(&mut self, signed: Signed) -> Result<(), AuditError> {
        if self.current() == Some(&signed) {
            return Ok(());
        }
        self.all.retain(|other| other.cosignatures.origin != signed.cosignatures.origin);
        self.all.push(signed);
        let (path, bytes) = (self.path.clone(), canonical::encode_versioned(VERSION, &self.all));
        let written = blocking(move || disk::write(&path, &bytes, 0o644, Existing::Replace)).await;
        written.map_err(|error| unusable(format!("{}: {error}", self.path.display())))
    }
}
