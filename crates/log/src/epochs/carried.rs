//! The revocations of replicas that a restore carries into its epoch.
//!
//! The copy may be from before them. The log would then let those keys sign, and lenders would refuse the proofs.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_net::disk::{self, Existing, FileError};
use blindnotary_trust::Entry;
use tokio::time::Instant;

use super::files;
use crate::{LogClient, LogError, ReplicaConfig, ReplicaError};

const PATIENCE: Duration = Duration::from_secs(60);

fn place(config: &ReplicaConfig) -> PathBuf {
    config.data_dir.join(files::FOLDER).join("revocations")
}

/// Keeps the revocations in the `file` of an epoch that has just been adopted, for [`log_carried_revocations`].
pub fn carry_revocations(config: &ReplicaConfig, file: &Path) -> Result<(), FileError> {
    if files::revocations(file)?.is_empty() {
        return Ok(());
    }
    let (text, path) = (fs::read(file).map_err(FileError::at(file))?, place(config));
    disk::create_folder(disk::parent(&path))
        .and_then(|()| disk::write(&path, &text, 0o644, Existing::Replace))
        .map_err(FileError::at(&path))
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
    for revocation in files::revocations(&path)? {
        let entry = Entry::Revocation(revocation.into());
        while let Err(LogError::Unavailable(_)) = log.append(&entry, Instant::now() + PATIENCE).await {}
    }
    Ok(fs::remove_file(&path).map_err(FileError::at(&path))?)
}
