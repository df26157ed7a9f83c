//! A local cluster's folder: its keys, and each node's settings.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use blindnotary_log::ReplicaConfig;
use blindnotary_net::{Credentials, Endpoint, FileError, FleetDir, disk};
use blindnotary_notary::NotaryConfig;
use blindnotary_relay::RelayConfig;
use blindnotary_trust::{Role, Trust};

use super::ports::Ports;
use crate::deploy::AllowArgs;
use crate::deploy::authority::{
    Authority, Location, Member, NODE_FILE, Placement, TRUST_FILE, node_dir, read_trust, record,
};
use crate::failure::{Failure, Party};

/// Tells a local cluster's folder from a real fleet's, whose nodes must not be started here.
const NAME: &str = "local-cluster";
/// Present from the first key until the log has been created, so that an interrupted start is finished later.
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

/// A folder that has all that its nodes need.
pub struct Prepared {
    /// The fleet, with only the nodes to start.
    pub fleet: FleetDir,
    /// Their names, by role.
    pub nodes: [(Role, Vec<String>); 3],
    pub issuer: Credentials,
    pub ports: Ports,
}

/// Makes whatever keys and files are missing, and deletes none. A revoked member that is needed gets a successor.
pub fn prepare(dir: &Path, plan: &ClusterShape) -> Result<Prepared, Failure> {
    let location = Location { dir: dir.to_owned(), root_key: None };
    let founding = dir.join(FOUNDING_FILE);
    let (authority, ports) = if dir.join(FleetDir::FILE).exists() {
        let fleet = FleetDir::load(dir)?;
        if fleet.name != NAME {
            return Err(Failure::usage(format!("{} was made by init, not by cluster up", dir.display())));
        }
        if plan.replicas.is_some_and(|replicas| replicas != fleet.replicas.len()) {
            let dir = dir.display();
            let seats = fleet.replicas.len();
            return Err(Failure::usage(format!(
                "the log in {dir} has {seats} replicas, and --replicas can't change that"
            )));
        }
        let known = fleet.replicas.iter().chain(&fleet.notaries).chain(&fleet.relays);
        let known = known.filter_map(|addr| Endpoint::parse(addr).ok());
        (Authority::open(&location)?, Ports::new(known.map(|endpoint| endpoint.port)))
    } else {
        let mut ports = Ports::new([]);
        let seats = 0..plan.replicas.unwrap_or(DEFAULT_REPLICAS);
        let replicas = seats.map(|_| Ok(take(&mut ports)?.to_string())).collect::<Result<_, Failure>>()?;
        if founding.exists() {
            set_aside_unfinished_keys(&location)?;
        }
        location.check_new()?;
        disk::write_text(&founding, "")?;
        (Authority::found(&location, NAME, replicas)?, ports)
    };
    let mut members = Members { trust: read_trust(&authority.fleet)?, authority, ports };
    let replicas = members.replicas()?;
    if founding.exists() {
        // Notaries are enrolled only once the log exists. Beside one, the marker is left from a start that was refused.
        if members.authority.fleet.notaries.is_empty() && members.names(Role::Notary).next().is_none() {
            replicas.iter().try_for_each(|name| create_log(&config_path(dir, name)))?;
        }
        fs::remove_file(&founding).and_then(|()| disk::sync_folder(dir)).map_err(FileError::at(&founding))?;
    }
    let notaries = members.notaries(plan)?;
    let relays = members.relays(plan)?;
    let issuer = members.issuer()?;

    let mut fleet = members.authority.fleet;
    let notary = |name: &String| NotaryConfig::load(&config_path(dir, name)).map(|config| config.advertise);
    let relay = |name: &String| RelayConfig::load(&config_path(dir, name)).map(|config| config.advertise);
    fleet.notaries = notaries.iter().map(notary).collect::<Result<_, _>>()?;
    fleet.relays = relays.iter().map(relay).collect::<Result<_, _>>()?;
    let nodes = [(Role::Replica, replicas), (Role::Notary, notaries), (Role::Relay, relays)];
    Ok(Prepared { fleet, nodes, issuer, ports: members.ports })
}

/// Makes room for new keys after a start that ended before it wrote `fleet.toml`. If any node has been enrolled, the
/// marker is stale and the keys are in use, so they stay.
fn set_aside_unfinished_keys(location: &Location) -> Result<(), Failure> {
    let dir = &location.dir;
    let _lock = location.lock()?;
    let is_of_founding = |path: &Path| {
        path.extension().is_none_or(|it| it != "cert")
            || path.file_stem().is_some_and(|it| it == FleetDir::OPERATOR || it == FleetDir::ISSUER)
    };
    let mut records = fs::read_dir(dir.join(FleetDir::CERTIFICATES)).into_iter().flatten();
    if [FleetDir::FILE, "nodes", "data"].iter().any(|name| dir.join(name).exists())
        || !records.all(|record| record.is_ok_and(|it| is_of_founding(&it.path())))
    {
        return Ok(());
    }
    let aside = dir.join("unfinished").join(crate::now().as_millis().to_string());
    let names = ["root.key", FleetDir::OPERATOR, FleetDir::ISSUER, FleetDir::CERTIFICATES, TRUST_FILE];
    for name in names.into_iter().filter(|name| dir.join(name).exists()) {
        let moved = disk::create_folder(&aside).and_then(|()| fs::rename(dir.join(name), aside.join(name)));
        moved.map_err(FileError::at(&aside))?;
    }
    Ok(())
}

/// Founds one replica's copy of the log, unless an interrupted start has.
fn create_log(config: &Path) -> Result<(), Failure> {
    let config = read_replica(config)?;
    if config.data_dir.join("replica.toml").exists() {
        return Ok(());
    }
    blindnotary_log::create(&config).map_err(|error| Failure::new("create", Party::Log, error))
}

/// The cluster's own members, which are called by their role and a number.
struct Members {
    authority: Authority,
    trust: Trust,
    ports: Ports,
}

impl Members {
    fn dir(&self) -> &Path {
        self.authority.fleet.path()
    }

    /// Every name that has been given out in `role`, in order.
    fn names(&self, role: Role) -> impl Iterator<Item = String> {
        let names = (0..).map(move |index| format!("{role}-{index}"));
        names.take_while(|name| record(&self.authority.fleet, name).exists())
    }

    /// The nodes in `role` that can be started, each with its seat if it has one.
    fn standing(&self, role: Role) -> Result<Vec<(String, Option<u8>)>, Failure> {
        let mut standing = Vec::new();
        for name in self.names(role).filter(|name| config_path(self.dir(), name).exists()) {
            let certificate = Credentials::read_certificate(&record(&self.authority.fleet, &name))?;
            if self.trust.check_standing(&certificate).is_ok() {
                standing.push((name, certificate.seat()));
            }
        }
        Ok(standing)
    }

    fn unused_name(&self, role: Role) -> String {
        format!("{role}-{}", self.names(role).count())
    }

    /// One for each seat. A successor takes over the seat's data folder, so that no entry is lost.
    fn replicas(&mut self) -> Result<Vec<String>, Failure> {
        let standing = self.standing(Role::Replica)?;
        let mut names = Vec::new();
        for (seat, addr) in (0..).zip(self.authority.fleet.replicas.clone()) {
            if let Some((name, _)) = standing.iter().find(|(_, held)| *held == Some(seat)) {
                names.push(name.clone());
                continue;
            }
            let name = self.unused_name(Role::Replica);
            let placement = place(&format!("{}-{seat}", Role::Replica), addr, &mut self.ports)?;
            self.authority.enroll(&name, Member::Replica { seat, placement }, None)?;
            names.push(name);
        }
        Ok(names)
    }

    fn notaries(&mut self, plan: &ClusterShape) -> Result<Vec<String>, Failure> {
        let mut names: Vec<_> = self.standing(Role::Notary)?.into_iter().map(|(name, _)| name).collect();
        let wanted = plan.notaries.unwrap_or(if names.is_empty() { DEFAULT_NOTARIES } else { names.len() });
        names.truncate(wanted);
        // Notaries that share a machine must not each count all its cores as their own.
        let share = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(wanted);
        for index in 0..wanted {
            let mut settings = plan.notary_settings.clone();
            if index == names.len() {
                let name = self.unused_name(Role::Notary);
                let placement = place(&name, take(&mut self.ports)?.to_string(), &mut self.ports)?;
                let placement = Placement { region: plan.region(index), ..placement };
                self.authority.enroll(&name, Member::Notary(placement, None), None)?;
                settings.entry("threads").or_insert((share as i64).into());
                names.push(name);
            }
            amend(&config_path(self.dir(), &names[index]), settings)?;
        }
        Ok(names)
    }

    fn relays(&mut self, plan: &ClusterShape) -> Result<Vec<String>, Failure> {
        let mut names: Vec<_> = self.standing(Role::Relay)?.into_iter().map(|(name, _)| name).collect();
        let allows = !plan.servers.pinned()?.is_empty();
        let wanted = plan.relays.unwrap_or(names.len().max(allows.into()));
        names.truncate(wanted);
        for index in 0..wanted {
            if index == names.len() {
                let name = self.unused_name(Role::Relay);
                let listen = take(&mut self.ports)?;
                let placement = Placement {
                    listen: Some(listen),
                    region: plan.region(index),
                    ..place(&name, format!("ws://{listen}"), &mut self.ports)?
                };
                self.authority.enroll(&name, Member::Relay(placement, plan.servers.clone()), None)?;
                names.push(name);
            } else if allows {
                let path = config_path(self.dir(), &names[index]);
                let mut config: RelayConfig =
                    toml::from_str(&disk::read_text(&path)?).map_err(FileError::at(&path))?;
                plan.servers.apply(&mut config)?;
                disk::write_text(&path, &config.to_toml())?;
            }
        }
        Ok(names)
    }

    /// The first ticket issuer that isn't revoked.
    fn issuer(&mut self) -> Result<Credentials, Failure> {
        let role = Role::TicketIssuer;
        let successors = self.names(role).map(|name| node_dir(self.dir(), &name));
        for folder in [self.dir().join(FleetDir::ISSUER)].into_iter().chain(successors) {
            let issuer = Credentials::load(&folder, role)?;
            if self.trust.check_standing(issuer.certificate()).is_ok() {
                return Ok(issuer);
            }
        }
        let folder = self.authority.enroll(&self.unused_name(role), Member::TicketIssuer, None)?;
        Ok(Credentials::load(&folder, role)?)
    }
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
        registrar: None,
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

pub fn config_path(dir: &Path, name: &str) -> PathBuf {
    node_dir(dir, name).join(NODE_FILE)
}

/// What the node writes while it runs.
pub fn data_dir(dir: &Path, role: Role, name: &str) -> Result<PathBuf, Failure> {
    let config = (role == Role::Replica).then(|| read_replica(&config_path(dir, name))).transpose()?;
    let path = config.map_or_else(|| dir.join("data").join(name), |config| config.data_dir);
    // A notary writes nothing, but a script may list or empty any node's.
    Ok(disk::create_folder(&path).and_then(|()| path.canonicalize()).map_err(FileError::at(&path))?)
}
