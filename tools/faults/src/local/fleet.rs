//! A fleet of real processes behind the proxies, and what can be done to its nodes from outside.

use std::collections::HashSet;
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use blindnotary_log::ReplicaConfig;
use blindnotary_log_client::{Reader, State, Survey};
use blindnotary_net::{ClientStream, Connector, Credentials, FleetDir, tls};
use blindnotary_notary::NotaryConfig;
use blindnotary_trust::{Entry, Role, RootKey};
use testbed::{Cluster, Network, Node, OUTSIDE, Regions};
use tokio::runtime::Runtime;

use crate::load::{RECOVERY, Target};

/// Debian's libfaketime. The dynamic linker expands `$LIB`.
const FAKETIME: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const PATIENCE: Duration = Duration::from_secs(1);

/// Makes each sync take as long as on a disk that manages 50 operations a second.
const SLOW_DISK: &str = "-D -f --seccomp-bpf -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=200000";

const NO_PREVIOUS: &str = "name the previous release's program with --previous";

/// What is wrong with a node's machine.
#[derive(Clone, Copy)]
pub(super) enum Launch {
    Plain,
    /// Its wall clock is off by this much, such as `+2h`.
    Skewed(&'static str),
    /// It runs under `strace`, which holds up its syncs.
    SlowDisk,
}

pub(super) struct Testbed {
    pub cluster: Cluster,
    pub network: Network,
    /// Names, by seat.
    pub replicas: Vec<String>,
    pub notaries: Vec<String>,
    pub relays: Vec<String>,
    pub regions: Regions,
    /// What a notary was set to at the start.
    first_settings: NotaryConfig,
    /// The previous release's program, and the nodes that run it.
    pub previous: Option<PathBuf>,
    outdated: HashSet<String>,
    root: RootKey,
    runtime: Runtime,
}

impl Testbed {
    /// Starts `cluster up`, and restarts each node with the proxies in place of the replicas' addresses. If the
    /// fleet `begins_old`, the previous release founds it and runs every node.
    pub fn start(
        binary: &Path,
        previous: Option<PathBuf>,
        begins_old: bool,
        regions: Regions,
        options: &testbed::Options,
    ) -> Result<Self> {
        let founder = if begins_old { previous.as_deref().context(NO_PREVIOUS)? } else { binary };
        let mut cluster = Cluster::start(founder, options)?;
        cluster.replace_program(binary);
        let nodes: Vec<Node> = cluster.nodes().cloned().collect();
        let names =
            |role| nodes.iter().filter(|node| node.role == role).map(|node| node.name.clone()).collect();
        let mut fleet = Self {
            network: Network::insert(&mut cluster)?,
            replicas: names("replica"),
            notaries: names("notary"),
            relays: names("relay"),
            regions,
            first_settings: NotaryConfig::load(cluster.node("notary-0").config())?,
            root: FleetDir::load(cluster.dir())?.root,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            cluster,
            previous,
            outdated: nodes.iter().filter(|_| begins_old).map(|node| node.name.clone()).collect(),
        };
        fleet.spread()?;
        fleet.revive()?;
        fleet.await_health()?;
        Ok(fleet)
    }

    pub fn target(&self, binary: &Path) -> Result<Target> {
        let detour = |node: &Node| Ok((node.addr.to_string(), self.network.address(OUTSIDE, &node.name)?));
        let detours = self.cluster.nodes().map(detour).collect::<Result<_>>()?;
        Ok(Target {
            binary: binary.to_owned(),
            dir: self.cluster.dir().to_owned(),
            detours,
            regions: self.regions.clone(),
            home: None,
        })
    }

    /// Gives the routes between nodes their regions' lengths, if there are regions.
    pub fn spread(&self) -> Result<()> {
        if !self.regions.names().is_empty() {
            self.network.spread(&self.regions)?;
        }
        Ok(())
    }

    pub fn everyone(&self) -> Vec<String> {
        [&self.replicas[..], &self.notaries, &self.relays].concat()
    }

    pub fn pause(&self, names: &[String]) -> Result<()> {
        Ok(self.cluster.pause_together(names)?)
    }

    pub fn resume(&self, names: &[String]) -> Result<()> {
        Ok(names.iter().try_for_each(|name| self.cluster.resume(name))?)
    }

    /// Crashes the nodes together: none sees another die.
    pub fn kill(&mut self, names: &[String]) -> Result<()> {
        self.pause(names)?;
        Ok(names.iter().try_for_each(|name| self.cluster.kill(name))?)
    }

    /// Deletes the folder of each replica, none of which may run. Gives the entries that each had, committed or not.
    pub fn destroy_disks(&self) -> Result<Vec<Vec<Entry>>> {
        let destroy = |(seat, name): (u8, &String)| {
            let folder = &self.cluster.node(name).data_dir;
            let held = self.runtime.block_on(blindnotary_log_tools::holdings(folder, self.root, seat))?;
            std::fs::remove_dir_all(folder)?;
            Ok(held.entries)
        };
        (0..).zip(&self.replicas).map(destroy).collect()
    }

    /// Those of `names` that have a process.
    pub fn running(&mut self, names: &[String]) -> Vec<String> {
        names.iter().filter(|name| self.cluster.is_running(name)).cloned().collect()
    }

    /// Starts every node that isn't running.
    pub fn revive(&mut self) -> Result<()> {
        for name in self.everyone() {
            if !self.cluster.is_running(&name) {
                self.launch(&name, Launch::Plain)?;
            }
        }
        Ok(())
    }

    /// Starts a node, killing it first if it runs.
    pub fn launch(&mut self, name: &str, launch: Launch) -> Result<()> {
        let previous = self.previous.as_deref().filter(|_| self.outdated.contains(name));
        let started = self.cluster.restart_with(name, |argv| {
            let program = previous.unwrap_or(Path::new(&argv[0]));
            let mut command = Command::new(program);
            match launch {
                Launch::Plain => &mut command,
                Launch::Skewed(skew) => fake_clock(&mut command, skew),
                Launch::SlowDisk => {
                    command = Command::new("strace");
                    command.args(SLOW_DISK.split(' ')).arg(program)
                }
            }
            .args(&argv[1..])
            .env("TOKIO_WORKER_THREADS", "4");
            command
        });
        started.with_context(|| format!("can't start {name}; a slow disk needs strace"))
    }

    /// Lets a node finish its sessions, starts it again, and waits until the fleet is healthy.
    pub fn restart_gently(&mut self, name: &str) -> Result<()> {
        self.cluster.terminate(name)?;
        self.cluster.wait_for_exit(name)?;
        self.launch(name, Launch::Plain)?;
        self.await_health().map(drop)
    }

    /// Restarts the notaries in turn, with no limit on sessions, and with this `bandwidth_mbit` or none.
    pub fn limit_only_links(&mut self, stated_mbit: Option<NonZeroU32>) -> Result<()> {
        self.set_limits(None, stated_mbit)
    }

    /// Restarts the notaries in turn, with the limits that they began with.
    pub fn restore_limits(&mut self) -> Result<()> {
        self.set_limits(self.first_settings.max_sessions, self.first_settings.bandwidth_mbit)
    }

    fn set_limits(&mut self, sessions: Option<NonZeroU32>, mbit: Option<NonZeroU32>) -> Result<()> {
        for name in self.notaries.clone() {
            let path = self.cluster.node(&name).config();
            let mut config = NotaryConfig::load(path)?;
            (config.max_sessions, config.bandwidth_mbit) = (sessions, mbit);
            fs::write(path, config.to_toml())?;
            self.restart_gently(&name)?;
        }
        Ok(())
    }

    /// Says which release a node runs from its next start on.
    pub fn set_release(&mut self, name: &str, previous: bool) -> Result<()> {
        ensure!(self.previous.is_some(), NO_PREVIOUS);
        if previous {
            self.outdated.insert(name.into())
        } else {
            self.outdated.remove(name)
        };
        Ok(())
    }

    /// Keeps the routes between `replica` and the other replicas to themselves, and may lose its requests to cosign.
    pub fn guard(&self, replica: &str, loses_cosigning: bool) -> Result<()> {
        for other in self.replicas.iter().filter(|other| *other != replica) {
            let [from, to] = if loses_cosigning { [replica, other] } else { [other, replica] };
            self.network.guard(from, to, loses_cosigning)?;
        }
        Ok(())
    }

    /// Opens `count` connections to each replica, and says nothing on them.
    pub fn connect_idly(&self, count: usize) -> Result<Vec<ClientStream>> {
        let connector = Connector::new(tls::client_config(self.root, Role::Replica));
        let addresses =
            self.replicas.iter().flat_map(|name| vec![self.cluster.node(name).addr.to_string(); count]);
        addresses.map(|address| Ok(self.runtime.block_on(connector.connect(&address))?.0)).collect()
    }

    /// Fails unless `log audit` passes.
    pub fn audit(&self) -> Result<()> {
        run(self.cluster.command().args(["log", "audit", "--config", "client.toml", "--state", "audit"]))
            .map(drop)
    }

    /// Waits until every node is ready and every replica votes, and returns the leader's name.
    pub fn await_health(&mut self) -> Result<String> {
        self.await_health_but_for("")
    }

    /// Like [`await_health`](Self::await_health), but the nodes in `role` need only run.
    pub fn await_health_but_for(&mut self, role: &str) -> Result<String> {
        self.await_health_since(Instant::now(), role)
    }

    /// The fleet has [`RECOVERY`] from `start`.
    fn await_health_since(&mut self, start: Instant, role: &str) -> Result<String> {
        loop {
            for name in self.everyone() {
                ensure!(self.cluster.is_running(&name), "{name} exited by itself");
            }
            let states: Vec<_> = self.replicas.iter().map(|name| self.state(name)).collect();
            let count = |state| states.iter().filter(|&&other| other == Some(state)).count();
            let unready = self.cluster.nodes().filter(|node| node.role != role && !node.is_ready());
            let unready: Vec<_> = unready.map(|node| &node.name).collect();
            let leader = states.iter().position(|state| *state == Some(State::Leader));
            match leader {
                Some(seat) if count(State::Follower) == states.len() - 1 && unready.is_empty() => {
                    return Ok(self.replicas[seat].clone());
                }
                _ if start.elapsed() > RECOVERY => {
                    bail!(
                        "no recovery in {RECOVERY:?}: the replicas are {states:?}, and {unready:?} not ready"
                    )
                }
                _ => sleep(Duration::from_millis(50)),
            }
        }
    }

    /// Once every node runs, gives the word for those of `emptied` that the log waits for. The fleet has no
    /// longer to get healthy than after any other fault.
    pub fn give_up(&mut self, emptied: &[String]) -> Result<()> {
        let addresses: Vec<_> =
            self.replicas.iter().map(|name| self.cluster.node(name).addr.to_string()).collect();
        let start = Instant::now();
        while !self.replicas.iter().any(|name| self.state(name) == Some(State::Leader)) {
            let survey = self.runtime.block_on(Survey::take(&addresses, self.root, PATIENCE));
            let missing = survey.missing();
            ensure!(
                start.elapsed() < RECOVERY,
                "no leader in {RECOVERY:?}; the log waits for seats {missing:?}"
            );
            let is_emptied = |seat: &u8| emptied.contains(&self.replicas[usize::from(*seat)]);
            if !missing.is_empty() && missing.iter().all(is_emptied) && survey.propose(missing, 0).is_ok() {
                let seats: Vec<_> = missing.iter().map(|seat| format!("--seat={seat}")).collect();
                let command = ["log", "declare-gone"].into_iter().chain(seats.iter().map(String::as_str));
                // It is refused if the log has just found a leader, and the limit above ends any other failure.
                self.operate(&Vec::from_iter(command)).ok();
            }
            sleep(Duration::from_millis(50));
        }
        self.await_health_since(start, "").map(drop)
    }

    fn state(&self, replica: &str) -> Option<State> {
        let address = self.cluster.node(replica).addr.to_string();
        let ask = async { tokio::time::timeout(PATIENCE, Reader::new(&address, self.root).status()).await };
        Some(self.runtime.block_on(ask).ok()?.ok()?.state)
    }

    /// Runs an operator's command on the fleet's folder.
    pub fn operate(&self, arguments: &[&str]) -> Result<()> {
        run(self.cluster.command().args(arguments).args(["--dir", "."])).map(drop)
    }

    /// Copies a stopped replica's folder aside.
    pub fn back_up(&self, replica: &str) -> Result<()> {
        let data = &self.cluster.node(replica).data_dir;
        self.forget_backup(replica)?;
        run(Command::new("cp").arg("-a").arg(data).arg(backup_path(data))).map(drop)
    }

    pub fn forget_backup(&self, replica: &str) -> Result<()> {
        let backup = backup_path(&self.cluster.node(replica).data_dir);
        Ok(if backup.exists() { fs::remove_dir_all(backup) } else { Ok(()) }?)
    }

    /// Empties a stopped replica's folder, or puts the copy in its place if there is one.
    pub fn swap_disk(&self, replica: &str) -> Result<()> {
        let data = &self.cluster.node(replica).data_dir;
        fs::remove_dir_all(data)?;
        let backup = backup_path(data);
        Ok(if backup.exists() { fs::rename(backup, data) } else { fs::create_dir(data) }?)
    }

    /// Gives a stopped replica's seat to a new key called `heir`, and returns the old key's name.
    pub fn reseat(&self, replica: &str, heir: &str) -> Result<String> {
        let seat = self.replicas.iter().position(|name| name == replica).context("no such replica")?;
        self.operate(&["enroll", "--role", "replica", "--name", heir, "--seat", &seat.to_string()])?;
        let path = self.cluster.node(replica).config();
        let old = ReplicaConfig::load(path)?.credentials.join(Credentials::CERTIFICATE_FILE);
        amend_replica(path, |config| config.credentials = self.cluster.path("nodes").join(heir))?;
        self.swap_disk(replica)?;
        Ok(Credentials::read_certificate(&old)?.name().to_owned())
    }
}

/// Fails unless a child's clock can be moved. Without the library, the dynamic linker only warns.
pub(super) fn check_faketime() -> Result<()> {
    let year = run(fake_clock(&mut Command::new("date"), "@1999-06-01 00:00:00").arg("+%Y"))?;
    ensure!(year.trim_ascii() == b"1999", "clock skew needs {FAKETIME}, from Debian's package libfaketime");
    Ok(())
}

fn fake_clock<'a>(command: &'a mut Command, time: &str) -> &'a mut Command {
    command.envs([("LD_PRELOAD", FAKETIME), ("FAKETIME", time), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")])
}

pub(super) fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", output.stderr.trim_ascii().escape_ascii());
    Ok(output.stdout)
}

fn amend_replica(path: &Path, change: impl FnOnce(&mut ReplicaConfig)) -> Result<()> {
    let mut config = ReplicaConfig::load(path)?;
    change(&mut config);
    Ok(fs::write(path, config.to_toml())?)
}

fn backup_path(data: &Path) -> PathBuf {
    data.with_extension("old")
}
