//! Making a fleet's keys and files, for real hosts and for a local cluster.

pub mod authority;
mod interrupted;
pub mod local;
pub mod register;
pub mod root_key;
pub mod rosters;
pub mod unfinished;

use std::fs::File;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use blindnotary_client::Config;
use blindnotary_log_client::LogClient;
use blindnotary_net::{Credentials, FileError, FleetDir};
use blindnotary_relay::RelayConfig;
use blindnotary_trust::{Revocation, Role, Ticket};
use rand::seq::IndexedRandom;

use crate::failure::Failure;
use crate::resolve::{HostPort, Resolve};

/// How many notaries a `client.toml` lists at most. Any live one leads to the rest, but a borrower leaves
/// the listed ones only when they are loaded, so the list should be the whole fleet.
const STARTING_ADDRESSES: usize = 2000;

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        Self::local("file", error)
    }
}

/// The flags that say which servers a relay may reach.
#[derive(Clone, Default, clap::Args)]
pub struct AllowArgs {
    /// A server that browsers may reach through a relay. Without any, nothing is forwarded
    #[arg(long, value_name = "HOST:PORT")]
    pub allow: Vec<HostPort>,
    /// Dial an allowed server at this address
    #[arg(long, value_name = "HOST:PORT:ADDR")]
    pub resolve: Vec<Resolve>,
}

impl AllowArgs {
    /// Each allowed server, with the addresses that stand in for its name's.
    pub fn pinned(&self) -> Result<Vec<(HostPort, Vec<IpAddr>)>, Failure> {
        if let Some(Resolve { server, .. }) =
            self.resolve.iter().find(|pin| !self.allow.contains(&pin.server))
        {
            return Err(Failure::usage(format!("--resolve names {server}, but no --allow does")));
        }
        let addresses = |server: &HostPort| {
            let pin = self.resolve.iter().rfind(|pin| pin.server == *server);
            pin.map(|pin| pin.addresses.clone()).unwrap_or_default()
        };
        Ok(self.allow.iter().map(|server| (server.clone(), addresses(server))).collect())
    }

    /// Replaces a relay's allow-list with this one.
    pub fn apply(&self, config: &mut RelayConfig) -> Result<(), Failure> {
        let named = self.pinned()?.into_iter().map(|(server, addresses)| (server.to_string(), addresses));
        config.resolve = named.collect();
        config.allow = config.resolve.keys().cloned().collect();
        config.resolve.retain(|_, addresses| !addresses.is_empty());
        config.check().map_err(Failure::usage)
    }
}

/// Signs a ticket that works for `lifetime` from now.
pub fn mint_ticket(issuer: &Credentials, tenant: &str, lifetime: Duration) -> Result<String, Failure> {
    let expires = crate::now().saturating_add(lifetime);
    Ticket::mint(issuer.identity(), tenant, expires.as_secs()).map_err(Failure::usage)
}

/// The text of a `client.toml` that starts from a sample of the fleet's notaries, and shuns those that `revocations` name.
pub fn client_config(fleet: &FleetDir, revocations: &[Revocation], ticket: String) -> String {
    let mut sample = fleet.listed(fleet.notaries.sample(&mut rand::rng(), STARTING_ADDRESSES));
    sample.sort();
    let mut config = Config::new(fleet.root.to_string(), sample, fleet.replicas.clone(), ticket);
    config.relays = fleet.listed(&fleet.relays);
    // No notary's certificate rests on one of these.
    let others = fleet.certificates(|member| {
        matches!(member.role(), Role::Replica | Role::Operator | Role::TicketIssuer | Role::Relay)
    });
    for Revocation { key, .. } in revocations {
        if !config.revoked.contains(key) && others.iter().all(|other| other.key() != *key) {
            config.revoked.push(*key);
        }
    }
    config.to_toml()
}

/// Connects to the fleet's log as its operator.
pub fn operator_log(fleet: &FleetDir) -> Result<LogClient, Failure> {
    Ok(LogClient::connect_with(&fleet.replicas, &fleet.operator()?, crate::memory::fleets_epochs(fleet)))
}

/// Opens a file whose only use is to be locked.
fn lock_file(path: &Path) -> Result<File, FileError> {
    File::options().create(true).append(true).open(path).map_err(FileError::at(path))
}
