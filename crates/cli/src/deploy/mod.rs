//! Making a fleet's keys and files, for real hosts and for a local cluster.

pub mod authority;
pub mod local;

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use blindnotary_client::Config;
use blindnotary_log::LogClient;
use blindnotary_net::{Credentials, FileError, FleetDir};
use blindnotary_trust::Ticket;
use rand::seq::IndexedRandom;

use crate::failure::Failure;

/// How many notaries a `client.toml` lists at most. Any live one leads to the rest, but a borrower leaves
/// the listed ones only when they are loaded, so the list should be the whole fleet.
const STARTING_ADDRESSES: usize = 2000;

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        Self::local("file", error)
    }
}

/// Signs a ticket that works for `lifetime` from now.
pub fn mint_ticket(issuer: &Credentials, tenant: &str, lifetime: Duration) -> Result<String, Failure> {
    let expires = crate::now().saturating_add(lifetime);
    Ticket::mint(issuer.identity(), tenant, expires.as_secs()).map_err(Failure::usage)
}

/// The text of a `client.toml` that starts from a sample of `notaries`.
pub fn client_config(fleet: &FleetDir, notaries: &[String], ticket: String) -> String {
    let mut sample: Vec<_> = notaries.sample(&mut rand::rng(), STARTING_ADDRESSES).cloned().collect();
    sample.sort();
    Config::new(fleet.root.to_string(), sample, fleet.replicas.clone(), ticket).to_toml()
}

/// Connects to the fleet's log as its operator.
pub fn operator_log(fleet: &FleetDir) -> Result<LogClient, Failure> {
    Ok(LogClient::connect(&fleet.replicas, &fleet.operator()?))
}

/// Opens a file whose only use is to be locked.
fn lock_file(path: &Path) -> Result<File, FileError> {
    File::options().create(true).append(true).open(path).map_err(FileError::at(path))
}
