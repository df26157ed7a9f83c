//! A whole fleet on this machine, each node a child process on a loopback port.

mod folder;
mod ports;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use blindnotary_log_client::Reader;
use blindnotary_net::{FileError, FleetDir, disk};
use blindnotary_trust::Role;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

pub use self::folder::ClusterShape;
use self::folder::{Prepared, addresses, config_path, data_dir, prepare};
use self::ports::Ports;
use crate::failure::{Failure, Party};
use crate::files;
use crate::tether::Tether;

const NODES_FILE: &str = "nodes.json";
const CLIENT_FILE: &str = "client.toml";
const TICKET_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// How long the start may go without another node becoming ready.
const PATIENCE: Duration = Duration::from_secs(60);

/// One entry of `nodes.json`.
#[derive(Serialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub addr: SocketAddr,
    pub http: Option<SocketAddr>,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    pub argv: Vec<PathBuf>,
    #[serde(skip)]
    child: Option<Child>,
}

/// A running cluster. Dropping it kills its nodes, which they are built to survive.
pub struct LocalCluster {
    dir: PathBuf,
    nodes: Vec<Node>,
    tether: Tether,
    ports: Ports,
    _lock: File,
}

impl LocalCluster {
    /// A loopback port that no other cluster and no outgoing connection will take while this one lives.
    #[cfg_attr(not(feature = "demo"), expect(dead_code, reason = "only the demo needs one"))]
    pub fn spare_port(&mut self) -> std::io::Result<u16> {
        self.ports.take().map(|address| address.port())
    }

    /// Starts the nodes, waits until all serve, and writes `client.toml` and then `nodes.json`.
    pub async fn start(dir: &Path, plan: &ClusterShape) -> Result<Self, Failure> {
        let dir = disk::create_folder(dir).and_then(|()| dir.canonicalize()).map_err(FileError::at(dir))?;
        let _lock = super::lock_file(&dir.join(".running"))?;
        if _lock.try_lock().is_err() {
            return Err(Failure::local("running", format!("a cluster is already up in {}", dir.display())));
        }
        let Prepared { fleet, nodes, issuer, ports } = prepare(&dir, plan)?;
        let tether = Tether::new().map_err(|error| Failure::local("spawn", error))?;
        let mut cluster = Self { dir, nodes: Vec::new(), tether, ports, _lock };
        cluster.unlist();

        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // A runtime with a thread a core in each of a thousand nodes would use up the process ids.
        let threads = |nodes: usize| (2 * cores / nodes).clamp(1, cores);
        for (role, names) in nodes {
            for name in &names {
                cluster.spawn(role, name.clone(), threads(names.len()))?;
            }
        }
        cluster.wait_until_serving(&fleet).await?;

        let ticket = super::mint_ticket(&issuer, "local", TICKET_LIFETIME)?;
        let config =
            super::client_config(&fleet, super::authority::read_trust(&fleet)?.revocations(), ticket);
        files::write_secret(&cluster.dir.join(CLIENT_FILE), config.as_bytes())?;
        let listing = cluster.dir.join(NODES_FILE);
        let json = serde_json::to_string_pretty(&cluster.nodes).map_err(FileError::at(&listing))?;
        disk::write_text(&listing, &(json + "\n"))?;
        Ok(cluster)
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// A node that has ended since the last call, if there is one.
    pub fn reap(&mut self) -> Option<(&Node, ExitStatus)> {
        self.nodes.iter_mut().find_map(|node| {
            let status = node.child.as_mut()?.try_wait().ok()??;
            node.child = None;
            Some((&*node, status))
        })
    }

    fn spawn(&mut self, role: Role, name: String, threads: usize) -> Result<(), Failure> {
        let config = config_path(&self.dir, &name);
        let (addr, http) = addresses(role, &config)?;
        let data_dir = data_dir(&self.dir, role, &name)?;
        let log = self.dir.join("logs").join(format!("{name}.log"));
        let start = || {
            let argv = vec![std::env::current_exe()?, role.as_str().into(), "--config".into(), config];
            fs::create_dir_all(self.dir.join("logs"))?;
            let output = File::options().create(true).append(true).open(&log)?;
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).env("TOKIO_WORKER_THREADS", threads.to_string());
            self.tether.attach(command.stdout(output.try_clone()?).stderr(output))?;
            // Ctrl-C is for this process, which then stops the nodes.
            #[cfg(unix)]
            std::os::unix::process::CommandExt::process_group(&mut command, 0);
            io::Result::Ok((command.spawn()?, argv))
        };
        let (child, argv) =
            start().map_err(|error| Failure::local("spawn", format!("can't start {name}: {error}")))?;
        self.nodes.push(Node {
            name,
            role,
            addr,
            http,
            pid: child.id(),
            data_dir,
            log,
            argv,
            child: Some(child),
        });
        Ok(())
    }

    async fn wait_until_serving(&mut self, fleet: &FleetDir) -> Result<(), Failure> {
        let log = super::operator_log(fleet)?;
        // A new log that stops before a founder has its first entry waits for that seat, as for an emptied one.
        let is_new = !self.dir.join(CLIENT_FILE).exists();
        let awaited = self.nodes.iter().filter(|node| is_new || node.role != Role::Replica);
        let mut waiting: HashSet<String> = awaited.map(|node| node.name.clone()).collect();
        let mut deadline = Instant::now() + PATIENCE;
        while !waiting.is_empty() {
            if let Some((node, status)) = self.reap() {
                let text = fs::read_to_string(&node.log).unwrap_or_default();
                let last = text.lines().last().unwrap_or_default();
                return Err(Failure::local(
                    "node_exited",
                    format!("{} did not start ({status}): {last}", node.name),
                ));
            }
            if Instant::now() > deadline {
                let logs = self.dir.join("logs");
                let message = format!("{} nodes did not become ready; see {}", waiting.len(), logs.display());
                return Err(Failure::new("not_ready", Party::Log, message));
            }
            for notary in log.notaries(Instant::now() + Duration::from_secs(1)).await.unwrap_or_default() {
                if notary.load.accepting && waiting.remove(&notary.name) {
                    deadline = Instant::now() + PATIENCE;
                }
            }
            for node in self.nodes.iter().filter(|node| node.role == Role::Replica) {
                if waiting.contains(&node.name) && replica_serves(node, fleet).await {
                    waiting.remove(&node.name);
                    deadline = Instant::now() + PATIENCE;
                }
            }
            sleep(Duration::from_millis(25)).await;
        }
        Ok(())
    }

    /// Scripts take `nodes.json` to mean that the cluster serves, so an old one must not linger.
    fn unlist(&self) {
        let _ = fs::remove_file(self.dir.join(NODES_FILE));
    }
}

async fn replica_serves(replica: &Node, fleet: &FleetDir) -> bool {
    let reader = Reader::new(&replica.addr.to_string(), fleet.root);
    matches!(timeout(Duration::from_secs(5), reader.status()).await, Ok(Ok(status)) if status.state.serves())
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.unlist();
        let mut children: Vec<Child> =
            self.nodes.iter_mut().rev().filter_map(|node| node.child.take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
