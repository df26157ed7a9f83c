//! Gives the log the revocations that a restore has [`Carried`] into its epoch.

use std::{fs, path::PathBuf, time::Duration};

use blindnotary_log_client::{Carried, LogClient, LogError, epochs::files};
use blindnotary_net::disk::{self, FileError};
use blindnotary_trust::Entry;
use tokio::time::Instant;

use crate::{ReplicaConfig, ReplicaError};

const PATIENCE: Duration = Duration::from_secs(60);

fn place(config: &ReplicaConfig) -> PathBuf {
    config.data_dir.join(files::FOLDER).join("revocations")
}

/// Keeps `carried` in a folder that has just adopted their epoch, for [`log_carried_revocations`].
pub fn keep_carried_revocations(config: &ReplicaConfig, carried: &Carried) -> Result<(), FileError> {
    if carried.0.is_empty() {
        return Ok(());
    }
    disk::write_text(&place(config), &carried.to_comments())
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
