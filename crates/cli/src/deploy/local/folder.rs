//! A local cluster's folder: its keys, and each node's settings.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use blindnotary_log::ReplicaConfig;
use blindnotary_net::{FileError, FleetDir, disk};
use blindnotary_notary::NotaryConfig;
use blindnotary_trust::Role;

use super::ports::Ports;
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
pub struct Plan {
    pub notaries: Option<usize>,
    pub replicas: Option<usize>,
    /// Set in every notary's configuration.
    pub notary_settings: toml::Table,
}

/// Makes whatever keys and files are missing. Returns the fleet, how many of its notaries to start, and its ports.
pub fn prepare(dir: &Path, plan: &Plan) -> Result<(FleetDir, usize, Ports), Failure> {
    let location = Location { dir: dir.to_owned(), root_key: None };
    let founding = dir.join(FOUNDING_FILE);
    let (mut authority, mut ports) = if dir.join(FleetDir::FILE).exists() {
        let fleet = FleetDir::load(dir)?;
        if fleet.name != NAME {
            return Err(Failure::usage(format!("{} was made by init, not by cluster up", dir.display())));
        }
        if plan.replicas.is_some_and(|replicas| replicas != fleet.replicas.len()) {
            let (dir, seats) = (dir.display(), fleet.replicas.len());
            return Err(Failure::usage(format!(
                "the log in {dir} has {seats} replicas, and that can't change"
            )));
        }
        let known =
            fleet.replicas.iter().chain(&fleet.notaries).filter_map(|addr| addr.parse::<SocketAddr>().ok());
        (Authority::open(&location)?, Ports::new(known.map(|addr| addr.port())))
    } else {
        let mut ports = Ports::new([]);
        let seats = 0..plan.replicas.unwrap_or(DEFAULT_REPLICAS);
        let replicas = seats.map(|_| Ok(take(&mut ports)?.to_string())).collect::<Result<_, Failure>>()?;
        disk::write_text(&founding, "")?;
        (Authority::found(&location, NAME, replicas)?, ports)
    };

    if founding.exists() {
        for (seat, addr) in (0..).zip(authority.fleet.replicas.clone()) {
            let (name, config) =
                (node_name(Role::Replica, seat.into()), config_path(dir, Role::Replica, seat.into()));
            if !config.exists() {
                let placement = place(&name, addr, &mut ports)?;
                authority.enroll(&name, Member::Replica { seat, placement })?;
            }
            // No replica has run yet, so there is nothing to lose.
            let config = read_replica(&config)?;
            let _ = fs::remove_dir_all(&config.data_dir);
            blindnotary_log::create(&config).map_err(|error| Failure::new("create", Party::Log, error))?;
        }
        fs::remove_file(&founding)
            .and_then(|()| File::open(dir)?.sync_all())
            .map_err(FileError::at(&founding))?;
    }

    let enrolled = authority.fleet.notaries.len();
    let notaries = plan.notaries.unwrap_or(if enrolled == 0 { DEFAULT_NOTARIES } else { enrolled });
    // Notaries that share a machine must not each count all its cores as their own.
    let share = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(notaries);
    for index in 0..notaries {
        let (name, config) = (node_name(Role::Notary, index), config_path(dir, Role::Notary, index));
        let mut settings = plan.notary_settings.clone();
        if index >= enrolled {
            let placement = place(&name, take(&mut ports)?.to_string(), &mut ports)?;
            authority.enroll(&name, Member::Notary(placement))?;
            settings.entry("threads").or_insert((share as i64).into());
        }
        amend(&config, settings)?;
    }
    Ok((authority.fleet, notaries, ports))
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
    Ok(Placement { listen: addr.parse().ok(), addr, http: Some(take(ports)?), data_dir })
}

fn take(ports: &mut Ports) -> Result<SocketAddr, Failure> {
    ports.take().map_err(|error| Failure::local("ports", error))
}

pub fn addresses(role: Role, config: &Path) -> Result<(SocketAddr, Option<SocketAddr>), Failure> {
    match role {
        Role::Replica => read_replica(config).map(|config| (config.listen, config.http)),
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
