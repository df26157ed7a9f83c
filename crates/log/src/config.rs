//! A replica's configuration file.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use blindnotary_log_client::EpochMemory;
use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{RootKey, Roster};
use serde::{Deserialize, Serialize};

use crate::{error::ReplicaError, keyring::Keyring};

const VERSION: u32 = 1;

/// The contents of a replica's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    version: u32,
    /// The folder with the replica's key and certificate.
    pub credentials: PathBuf,
    /// Where it stores the log.
    pub data_dir: PathBuf,
    /// Where notaries and other replicas reach it.
    pub listen: SocketAddr,
    /// Where it serves metrics, health, checkpoints and tiles over plain HTTP, if anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// The `HOST:PORT` of every seat in order, this replica's own included.
    pub replicas: Vec<String>,
}

impl ReplicaConfig {
    /// A configuration in the current format, without HTTP.
    pub fn new(credentials: PathBuf, data_dir: PathBuf, listen: SocketAddr, replicas: Vec<String>) -> Self {
        Self { version: VERSION, credentials, data_dir, listen, http: None, replicas }
    }

    /// Reads the file. Relative paths in it start from the file's folder.
    pub fn load(path: &Path) -> Result<Self, ReplicaError> {
        let mut config: Self = disk::read_toml(path, VERSION)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        config.credentials = folder.join(&config.credentials);
        config.data_dir = folder.join(&config.data_dir);
        Ok(config)
    }

    /// The text of the file.
    ///
    /// # Panics
    /// If a path is not UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("paths are UTF-8")
    }

    /// The epochs that the data folder or its host has seen. The host's outlast a folder that is lost or exchanged.
    pub fn epoch_memory(&self, root: RootKey) -> EpochMemory {
        let host = EpochMemory::places_of_node(&self.credentials);
        EpochMemory::open(root, host.into_iter().chain([self.data_dir.clone()]))
    }

    /// Loads the credentials, checks that the file fits them, and returns them with their seat.
    pub fn identify(&self) -> Result<(Credentials, u8), ReplicaError> {
        self.load_keys().map(|(keyring, seat)| (keyring.newest, seat))
    }

    /// Like [`identify`](Self::identify), with the keys of earlier rosters too.
    pub fn load_keys(&self) -> Result<(Keyring, u8), ReplicaError> {
        let invalid = |why: String| Err(ReplicaError::Config(why));
        let keyring = Keyring::load(&self.credentials)?;
        let certificate = keyring.newest.certificate();
        let Some(seat) = certificate.seat() else { return invalid("the certificate names no seat".into()) };
        let listed = self.replicas.len();
        let seats = certificate.cluster().replicas;
        // The file may be from before a change of seats. The log itself says where the added ones are.
        if listed <= usize::from(seat)
            || listed != usize::from(seats) && certificate.roster() == Roster::FOUNDING
        {
            return invalid(format!("`replicas` lists {listed} addresses, but the log has {seats} seats"));
        }
        for (seat, address) in self.replicas.iter().enumerate() {
            blindnotary_net::check_address(address)
                .map_err(|why| ReplicaError::Config(format!("`replicas`: {why}")))?;
            if self.replicas[..seat].contains(address) {
                return invalid(format!("`replicas` has {address:?} twice"));
            }
        }
        Ok((keyring, seat))
    }
}
