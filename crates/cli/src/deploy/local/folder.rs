//! A local cluster's folder: its keys, and each node's settings.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use blindnotary_log::ReplicaConfig;
use blindnotary_net::{Endpoint, FileError, FleetDir, disk};
use blindnotary_notary::NotaryConfig;
use blindnotary_relay::RelayConfig;
use blindnotary_trust::Role;

use super::ports::Ports;
use crate::deploy::AllowArgs;
use crate::deploy::authority::{Authority, Location, Member, NODE_FILE, Placement, node_dir};
use crate::failure::{Failure, Party};

/// Tells a local cluster's folder from a real fleet's, whose nodes must not be started here.
const NAME: &str = "local-cluster";
/// Present from the first file until the log has been created, so that an interrupted start is finished later.
const FOUNDING_FILE: &str = ".founding";
const DEFAULT_NOTARIES: usize = 2;
const DEFAULT_REPLICAS: usize = 3;

/// What to start. An absent number means as before, or the default in a new folder.
#[derive(Default)]
pub struct ClusterShape {
    pub notaries: Option<usize>,
    pub replicas: Option<usize>,
    /// By default as before, and at least one if a server is allowed.
    pub relays: Option<usize>,
    /// New notaries are enrolled in these in turn, and so are new relays.
    pub regions: Vec<String>,
    /// What the relays may reach. With none, as before.
    pub servers: AllowArgs,
    /// Set in every notary's configuration.
    pub notary_settings: toml::Table,
}

impl ClusterShape {
    fn region(&self, index: usize) -> Option<String> {
        self.regions.iter().cycle().nth(index).cloned()
    }
}

/// Makes whatever keys and files are missing. Returns the fleet, with only the nodes to start, and its ports.
pub fn prepare(dir: &Path, plan: &ClusterShape) -> Result<(FleetDir, Ports), Failure> {
    let location = Location { dir: dir.to_owned(), root_key: None };
    let founding = dir.join(FOUNDING_FILE);
    let (mut authority, mut ports) = if dir.join(FleetDir::FILE).exists() {
        let fleet = FleetDir::load(dir)?;
        if fleet.name != NAME {
            return Err(Failure::usage(format!("{} was made by init, not by cluster up", dir.display())));
        }
        if plan.replicas.is_some_and(|replicas| replicas != fleet.replicas.len()) {
            let dir = dir.display();
            let seats = fleet.replicas.len();
            return Err(Failure::usage(format!(
                "the log in {dir} has {seats} replicas, and that can't change"
            )));
        }
        let known = fleet.replicas.iter().chain(&fleet.notaries).chain(&fleet.relays);
        let known = known.filter_map(|addr| Endpoint::parse(addr).ok());
        (Authority::open(&location)?, Ports::new(known.map(|endpoint| endpoint.port)))
    } else {
        let mut ports = Ports::new([]);
        let seats = 0..plan.replicas.unwrap_or(DEFAULT_REPLICAS);
        let replicas = seats.map(|_| Ok(take(&mut ports)?.to_string())).collect::<Result<_, Failure>>()?;
        disk::write_text(&founding, "")?;
        (Authority::found(&location, NAME, replicas)?, ports)
    };

    if founding.exists() {
        for (seat, addr) in (0..).zip(authority.fleet.replicas.clone()) {
            let name = node_name(Role::Replica, seat.into());
            let config = config_path(dir, Role::Replica, seat.into());
            if !config.exists() {
                let placement = place(&name, addr, &mut ports)?;
                authority.enroll(&name, Member::Replica { seat, placement })?;
            }
            // No replica has run yet, so there is nothing to lose.
            let config = read_replica(&config)?;
            let _ = fs::remove_dir_all(&config.data_dir);
            blindnotary_log::create(&config).map_err(|error| Failure::new("create", Party::Log, error))?;
        }
        fs::remove_file(&founding).and_then(|()| disk::sync_folder(dir)).map_err(FileError::at(&founding))?;
    }

    let enrolled = authority.fleet.notaries.len();
    let notaries = plan.notaries.unwrap_or(if enrolled == 0 { DEFAULT_NOTARIES } else { enrolled });
    // Notaries that share a machine must not each count all its cores as their own.
    let share = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(notaries);
    for index in 0..notaries {
        let name = node_name(Role::Notary, index);
        let config = config_path(dir, Role::Notary, index);
        let mut settings = plan.notary_settings.clone();
        if index >= enrolled {
            let placement = place(&name, take(&mut ports)?.to_string(), &mut ports)?;
            authority.enroll(&name, Member::Notary(Placement { region: plan.region(index), ..placement }))?;
            settings.entry("threads").or_insert((share as i64).into());
        }
        amend(&config, settings)?;
    }
    let relays = prepare_relays(&mut authority, plan, &mut ports)?;
    let mut fleet = authority.fleet;
    fleet.notaries.truncate(notaries);
    fleet.relays.truncate(relays);
    Ok((fleet, ports))
}

/// Returns how many to start.
fn prepare_relays(
    authority: &mut Authority,
    plan: &ClusterShape,
    ports: &mut Ports,
) -> Result<usize, Failure> {
    let enrolled = authority.fleet.relays.len();
    let allows = !plan.servers.pinned()?.is_empty();
    let relays = plan.relays.unwrap_or(enrolled.max(allows.into()));
    for index in 0..relays {
        let name = node_name(Role::Relay, index);
        if index >= enrolled {
            let listen = take(ports)?;
            let placement = Placement {
                listen: Some(listen),
                region: plan.region(index),
                ..place(&name, format!("ws://{listen}"), ports)?
            };
            authority.enroll(&name, Member::Relay(placement, plan.servers.clone()))?;
        } else if allows {
            let path = config_path(authority.fleet.path(), Role::Relay, index);
            let mut config: RelayConfig =
                toml::from_str(&disk::read_text(&path)?).map_err(FileError::at(&path))?;
            plan.servers.apply(&mut config)?;
            disk::write_text(&path, &config.to_toml())?;
        }
    }
    Ok(relays)
}

/// Sets keys in a notary's configuration, unless that would spoil it.
fn amend(path: &Path, settings: toml::Table) -> Result<(), Failure> {
    if settings.is_empty() {
        return Ok(());
    }
    let before = disk::read_text(path)?;
    let mut table: toml::Table = before.parse().map_err(FileError::at(path))?;
    table.extend(settings);
    disk::write_text(path, &table.to_string())?;
    NotaryConfig::load(path).map(drop).or_else(|error| {
        disk::write_text(path, &before)?;
        Err(Failure::usage(format!("--notary-setting: {}", error.reason)))
    })
}

fn place(name: &str, addr: String, ports: &mut Ports) -> Result<Placement, Failure> {
    let data_dir = Path::new("../../data").join(name);
    Ok(Placement {
        listen: addr.parse().ok(),
        addr,
        region: None,
        http: Some(take(ports)?),
        data_dir,
        web: Default::default(),
    })
}

fn take(ports: &mut Ports) -> Result<SocketAddr, Failure> {
    ports.take().map_err(|error| Failure::local("ports", error))
}

pub fn addresses(role: Role, config: &Path) -> Result<(SocketAddr, Option<SocketAddr>), Failure> {
    match role {
        Role::Replica => read_replica(config).map(|config| (config.listen, config.http)),
        Role::Relay => Ok(RelayConfig::load(config).map(|config| (config.listen, config.http))?),
        _ => Ok(NotaryConfig::load(config).map(|config| (config.listen, config.http))?),
    }
}

fn read_replica(config: &Path) -> Result<ReplicaConfig, Failure> {
    ReplicaConfig::load(config).map_err(|error| Failure::local("config", error))
}

pub fn node_name(role: Role, index: usize) -> String {
    format!("{role}-{index}")
}

pub fn config_path(dir: &Path, role: Role, index: usize) -> PathBuf {
    node_dir(dir, &node_name(role, index)).join(NODE_FILE)
}
