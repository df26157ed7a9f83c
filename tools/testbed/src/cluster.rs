//! A cluster started by `blindnotary cluster up`, driven from outside as an operator would.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::eprintln;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::procfs;

/// Long enough for a thousand nodes on a busy machine.
const PATIENCE: Duration = Duration::from_secs(300);

/// The `blindnotary` that was built together with the running test or tool.
///
/// Tests of the `blindnotary` package can use `env!("CARGO_BIN_EXE_blindnotary")` instead.
pub fn binary() -> io::Result<PathBuf> {
    let own = std::env::current_exe()?;
    let mut candidates = own.ancestors().skip(1).take(2).map(|dir| dir.join("blindnotary"));
    let found = candidates.find(|path| path.is_file());
    found.ok_or_else(|| io::Error::other("blindnotary is not built in this profile; build with --workspace"))
}

/// More than any machine's cores can fill, so that the link limits only tests that set another rate.
const LOOPBACK_RATE: &str = "bandwidth_mbit = 1000000";

/// The shape of a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// How many notaries.
    pub notaries: usize,
    /// How many log replicas.
    pub replicas: usize,
    /// Lines of TOML for every notary's configuration, such as `max_sessions = 2`.
    pub notary_settings: Vec<String>,
    /// More flags for `cluster up`, such as those for relays.
    pub flags: Vec<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self { notaries: 2, replicas: 3, notary_settings: Vec::new(), flags: Vec::new() }
    }
}

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    /// Such as `notary-0` or `replica-2`.
    pub name: String,
    /// `notary`, `replica` or `relay`.
    pub role: String,
    /// Where it serves.
    pub addr: SocketAddr,
    /// Where it serves metrics and health.
    pub http: SocketAddr,
    /// Its latest process.
    pub pid: i32,
    /// What it writes while it runs.
    pub data_dir: PathBuf,
    /// Its standard error.
    pub log: PathBuf,
    /// The command that starts it.
    pub argv: Vec<String>,
}

impl Node {
    /// Its configuration file.
    pub fn config(&self) -> &Path {
        Path::new(self.argv.last().map_or("", String::as_str))
    }

    /// Whether its `/readyz` says so within a second.
    pub fn is_ready(&self) -> bool {
        let response = crate::http_get(self.http, "/readyz", Duration::from_secs(1));
        response.is_ok_and(|response| response.get(8..12) == Some(b" 200"))
    }

    pub(crate) fn settings(&self) -> io::Result<toml::Table> {
        fs::read_to_string(self.config())?.parse().map_err(io::Error::other)
    }
}

/// A running cluster in a temporary folder. Its processes end when it is dropped, or when this process dies.
pub struct Cluster {
    binary: PathBuf,
    supervisor: Child,
    nodes: Vec<Slot>,
    dir: TempDir,
}

struct Slot {
    node: Node,
    state: State,
}

enum State {
    /// A child of `cluster up`.
    Original,
    /// Our own child.
    Restarted(Child),
    /// Its process id may be somebody else's by now.
    Down,
}

impl Cluster {
    /// Starts a cluster and waits until it serves.
    pub fn start(binary: impl AsRef<Path>, options: &Options) -> io::Result<Self> {
        let binary = binary.as_ref().to_owned();
        let dir = tempfile::tempdir()?;
        let log = dir.path().join("cluster.log");
        let mut command = Command::new(&binary);
        command.args(["cluster", "up", "--dir"]).arg(dir.path());
        command.args([
            "--notaries",
            &options.notaries.to_string(),
            "--replicas",
            &options.replicas.to_string(),
        ]);
        command.args(["--notary-setting", LOOPBACK_RATE]);
        command.args(options.notary_settings.iter().flat_map(|setting| ["--notary-setting", setting]));
        command.args(&options.flags);
        let mut cluster = Self { supervisor: spawn(command, &log)?, binary, nodes: Vec::new(), dir };

        let listing = cluster.path("nodes.json");
        wait_until("the cluster to serve", || match cluster.supervisor.try_wait()? {
            Some(status) => {
                Err(io::Error::other(format!("cluster up: {status}\n{}", fs::read_to_string(&log)?)))
            }
            None => Ok(listing.exists()),
        })?;
        let nodes: Vec<Node> = serde_json::from_slice(&fs::read(listing)?)?;
        cluster.nodes = nodes.into_iter().map(|node| Slot { node, state: State::Original }).collect();
        Ok(cluster)
    }

    /// The cluster's folder, which is also the operator's `--dir`.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// A file in the cluster's folder, such as `client.toml` or `trust.json`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir().join(name)
    }

    /// `blindnotary`, to be run in the cluster's folder.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        crate::clock::impose(&mut command).current_dir(self.dir()).env("XDG_STATE_HOME", self.dir());
        command
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().map(|slot| &slot.node)
    }

    /// The node called `name`.
    ///
    /// # Panics
    /// If there is none, as does every method that takes a name.
    pub fn node(&self, name: &str) -> &Node {
        &self.nodes[self.position(name)].node
    }

    /// Crashes a node with SIGKILL and waits until it is gone.
    pub fn kill(&mut self, name: &str) -> io::Result<()> {
        self.signal(name, Signal::KILL)?;
        self.wait_for_exit(name)
    }

    /// Asks a node to stop with SIGTERM, without waiting.
    pub fn terminate(&self, name: &str) -> io::Result<()> {
        self.signal(name, Signal::TERM)
    }

    /// Freezes a node.
    pub fn pause(&self, name: &str) -> io::Result<()> {
        self.pause_together(&[name])
    }

    /// Freezes these nodes at the same moment. A node works on until the thread that gets the signal is scheduled,
    /// so this then waits for every thread to stop.
    pub fn pause_together(&self, names: &[impl AsRef<str>]) -> io::Result<()> {
        let names = || names.iter().map(AsRef::as_ref);
        names().try_for_each(|name| self.signal(name, Signal::STOP))?;
        wait_until("nodes to freeze", || Ok(!names().any(|it| procfs::has_running_thread(self.node(it).pid))))
    }

    /// Wakes a frozen node.
    pub fn resume(&self, name: &str) -> io::Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Waits until a node's process has ended.
    pub fn wait_for_exit(&mut self, name: &str) -> io::Result<()> {
        wait_until(&format!("{name} to exit"), || Ok(!self.is_running(name)))
    }

    /// Whether a node's process exists.
    pub fn is_running(&mut self, name: &str) -> bool {
        let position = self.position(name);
        let Slot { node, state } = &mut self.nodes[position];
        let running = match state {
            State::Original => Pid::from_raw(node.pid).is_some_and(|pid| test_kill_process(pid).is_ok()),
            State::Restarted(child) => matches!(child.try_wait(), Ok(None)),
            State::Down => false,
        };
        if !running {
            *state = State::Down;
        }
        running
    }

    /// Starts a node again, killing it first if it runs. It may take a moment to serve.
    pub fn restart(&mut self, name: &str) -> io::Result<()> {
        self.restart_with(name, |argv| {
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]);
            command
        })
    }

    /// Enrolls the replica `name` in `seat`, at a new address, and starts it.
    pub fn add_replica(&mut self, name: &str, seat: u8) -> io::Result<()> {
        let (addr, http) = (crate::free_address(), crate::free_address());
        let flags = format!(
            "enroll --dir . --role replica --name {name} --seat {seat} --addr {addr} --listen {addr} --http {http}"
        );
        let enrolled = self.command().args(flags.split(' ')).output()?;
        if !enrolled.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&enrolled.stderr)));
        }
        let folder = self.path("nodes").join(name);
        let [binary, config] =
            [&self.binary, &folder.join("node.toml")].map(|path| path.display().to_string());
        let node = Node {
            name: name.into(),
            role: "replica".into(),
            addr,
            http,
            pid: 0,
            data_dir: folder.join("data"),
            log: folder.with_extension("log"),
            argv: vec![binary, "replica".into(), "--config".into(), config],
        };
        self.nodes.push(Slot { node, state: State::Down });
        self.restart(name)
    }

    /// Starts every node again, and waits until all are ready.
    pub fn restart_all(&mut self) -> io::Result<()> {
        let names: Vec<_> = self.nodes().map(|node| node.name.clone()).collect();
        names.iter().try_for_each(|name| self.restart(name))?;
        self.await_every_node()
    }

    /// Waits until every node is ready.
    pub(crate) fn await_every_node(&self) -> io::Result<()> {
        wait_until("every node to serve", || Ok(self.nodes().all(Node::is_ready)))
    }

    /// Like [`restart`](Self::restart), with a command made from the node's own.
    pub fn restart_with(&mut self, name: &str, command: impl FnOnce(&[String]) -> Command) -> io::Result<()> {
        if self.is_running(name) {
            self.kill(name)?;
        }
        let position = self.position(name);
        let Slot { node, state } = &mut self.nodes[position];
        let child = spawn(command(&node.argv), &node.log)?;
        node.pid = child.id().cast_signed();
        *state = State::Restarted(child);
        Ok(())
    }

    /// Uses `binary` for every later command and start, as when a new release is installed. Nodes that run go on.
    pub fn replace_program(&mut self, binary: &Path) {
        self.binary = binary.to_owned();
        for slot in &mut self.nodes {
            slot.node.argv[0] = binary.to_string_lossy().into_owned();
        }
    }

    fn position(&self, name: &str) -> usize {
        self.nodes().position(|node| node.name == name).unwrap_or_else(|| panic!("no node is called {name}"))
    }

    fn signal(&self, name: &str, signal: Signal) -> io::Result<()> {
        let Slot { node, state } = &self.nodes[self.position(name)];
        match (state, Pid::from_raw(node.pid)) {
            (State::Down, _) | (_, None) => Err(io::Error::other(format!("{name} is not running"))),
            (_, Some(pid)) => Ok(kill_process(pid, signal)?),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for slot in &mut self.nodes {
            if let State::Restarted(child) = &mut slot.state {
                let _ = child.kill();
                let _ = child.wait();
            }
        }
        // `cluster up` ends its own children, frozen ones too.
        if matches!(self.supervisor.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.supervisor), Signal::TERM);
            let _ = self.supervisor.wait();
        }
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's logs are kept in {}", self.dir().display());
        }
    }
}

/// Starts a process that exits once our end of its standard input closes.
pub(crate) fn spawn(mut command: Command, log: &Path) -> io::Result<Child> {
    crate::clock::impose(&mut command);
    let log = File::options().create(true).append(true).open(log)?;
    command
        .env("BLINDNOTARY_TETHERED", "1")
        .stdin(Stdio::piped())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()
}

pub(crate) fn wait_until(what: &str, mut done: impl FnMut() -> io::Result<bool>) -> io::Result<()> {
    let start = Instant::now();
    while !done()? {
        if start.elapsed() > PATIENCE {
            return Err(io::Error::new(io::ErrorKind::TimedOut, format!("gave up waiting for {what}")));
        }
        sleep(Duration::from_millis(5));
    }
    Ok(())
}
