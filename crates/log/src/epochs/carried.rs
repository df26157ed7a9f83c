//! The revocations of replicas that a restore carries into its epoch.
//!
//! The copy may be from before them. The log would then let those keys sign, and lenders would refuse the proofs.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_net::disk::{self, FileError};
use blindnotary_trust::{Entry, Revocation, canonical};
use tokio::time::Instant;

use super::files;
use crate::{LogClient, LogError, ReplicaConfig, ReplicaError};

const COMMENT: &str = "# revocation: ";
const PATIENCE: Duration = Duration::from_secs(60);

fn place(config: &ReplicaConfig) -> PathBuf {
    config.data_dir.join(files::FOLDER).join("revocations")
}

/// Those revocations. An epoch's file has each in a comment, so that hosts of the release before can still adopt it.
pub struct Carried(pub(super) Vec<Revocation>);

impl Carried {
    pub(super) fn to_comments(&self) -> String {
        self.0.iter().map(|it| format!("{COMMENT}{}\n", hex::encode(canonical::encode(it)))).collect()
    }

    pub(super) fn from_comments(path: &Path, text: &str) -> Result<Self, FileError> {
        let decode = |digits: &str| canonical::decode(&hex::decode(digits.trim()).ok()?).ok();
        let all: Option<_> = text.lines().filter_map(|line| line.strip_prefix(COMMENT)).map(decode).collect();
        all.map(Self).ok_or_else(|| FileError::at(path)("a revocation in it is damaged"))
    }

    /// Keeps them in a folder that has just adopted their epoch, for [`log_carried_revocations`].
    pub fn keep(&self, config: &ReplicaConfig) -> Result<(), FileError> {
        if self.0.is_empty() {
            return Ok(());
        }
        disk::write_text(&place(config), &self.to_comments())
    }
}

/// Gives the log any revocations that were kept, as soon as it has a leader. After a crash, the next start does it again.
pub async fn log_carried_revocations(config: &ReplicaConfig) -> Result<(), ReplicaError> {
    let path = place(config);
    if !path.exists() {
        return Ok(());
    }
    let (credentials, _) = config.identify()?;
    let log =
        LogClient::connect_with(&config.replicas, &credentials, config.epoch_memory(credentials.root()));
    for revocation in Carried::from_comments(&path, &disk::read_text(&path)?)?.0 {
        let entry = Entry::Revocation(revocation.into());
        while let Err(LogError::Unavailable(_)) = log.append(&entry, Instant::now() + PATIENCE).await {}
    }
    Ok(fs::remove_file(&path).map_err(FileError::at(&path))?)
}
