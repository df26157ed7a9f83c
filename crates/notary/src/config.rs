//! A notary's settings file, and the room that follows from it.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindnotary_net::web::WebSettings;
use blindnotary_net::{Endpoint, FileError, check_address, check_region, check_replicas, disk};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
/// Enough for one session with a request of one record, in the cheapest mode.
const MIN_MEMORY_MIB: u32 = 128;
/// A thread finishes about twenty sessions a second, and each holds its memory for a few seconds.
const MEMORY_PER_THREAD: u64 = 2 << 30;
const DEFAULT_SESSIONS: usize = 8192;
const DEFAULT_ROTATION: Duration = Duration::from_secs(3600);

/// The contents of a notary's settings file. It names no data folder, since a notary writes no file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NotaryConfig {
    version: u32,
    /// The folder with the notary's identity.
    pub credentials: PathBuf,
    /// A registrar's `HOST:PORT`. With it, `credentials` is a workload's, and each process leases an identity of its own.
    pub registrar: Option<String>,
    /// Where borrowers and operators connect.
    pub listen: SocketAddr,
    /// The `HOST:PORT` or `wss://` URL that others are told to dial. Settings that processes share leave it empty.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub advertise: String,
    /// Where the notary is. Borrowers whom it passes on go mostly to notaries of the same region.
    pub region: Option<String>,
    /// The log's replicas, as `HOST:PORT`.
    pub replicas: Vec<String>,
    /// Where to serve metrics, health, readiness and the fleet's page. Off if absent.
    pub http: Option<SocketAddr>,
    /// Threads for sessions' arithmetic. By default, one for each core.
    pub threads: Option<NonZeroU32>,
    /// Memory for sessions. By default 2 GiB a thread, and at most half of the machine's or container's.
    pub memory_mib: Option<NonZeroU32>,
    /// The most sessions at once, counting hellos that wait. By default 8,192, or fewer if the limit on open files is low.
    pub max_sessions: Option<NonZeroU32>,
    /// The Mbit/s that the node's link can send. Without it, the node finds its link full only by overfilling it, and
    /// sessions in a flood are slower. See docs/spec/notary.md.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// How often the signing key is replaced. By default, hourly.
    pub rotate_every_s: Option<NonZeroU32>,
    /// The certificate for `wss://`, and the proxies in front.
    #[serde(default, skip_serializing_if = "WebSettings::is_empty")]
    pub web: WebSettings,
}

/// The room that a notary hands out.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Threads for sessions' arithmetic.
    pub threads: usize,
    /// Bytes.
    pub memory: u64,
    /// Sessions at once.
    pub sessions: usize,
    /// Bytes sent a second, if the operator has stated it.
    pub bandwidth: Option<u64>,
}

impl NotaryConfig {
    /// Settings with every default.
    pub fn new(
        credentials: impl Into<PathBuf>,
        listen: SocketAddr,
        advertise: impl Into<String>,
        replicas: Vec<String>,
    ) -> Self {
        Self {
            version: VERSION,
            credentials: credentials.into(),
            registrar: None,
            listen,
            advertise: advertise.into(),
            region: None,
            replicas,
            http: None,
            threads: None,
            memory_mib: None,
            max_sessions: None,
            bandwidth_mbit: None,
            rotate_every_s: None,
            web: WebSettings::default(),
        }
    }

    /// Reads a settings file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let config: Self = disk::read_toml(path, VERSION)?;
        config.check().map_err(FileError::at(path))?;
        let dir = path.parent().unwrap_or(Path::new("."));
        Ok(Self { credentials: dir.join(&config.credentials), web: config.web.under(dir), ..config })
    }

    /// The text of a settings file.
    ///
    /// # Panics
    /// If a path isn't Unicode.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("paths are Unicode")
    }

    /// The configured room, with defaults read from this machine.
    pub fn capacity(&self) -> Capacity {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or_else(cores, |threads| threads.get() as usize);
        let memory = self.memory_mib.map_or_else(
            || {
                (threads as u64 * MEMORY_PER_THREAD)
                    .min(machine_memory().unwrap_or(u64::MAX) / 2)
                    .max(u64::from(MIN_MEMORY_MIB) << 20)
            },
            |mib| u64::from(mib.get()) << 20,
        );
        Capacity {
            threads,
            memory,
            sessions: self.max_sessions.map_or(DEFAULT_SESSIONS, |sessions| sessions.get() as usize),
            bandwidth: self.bandwidth_mbit.map(|mbit| u64::from(mbit.get()) * 125_000),
        }
    }

    /// How long a signing key is used.
    pub fn rotation(&self) -> Duration {
        self.rotate_every_s.map_or(DEFAULT_ROTATION, |seconds| Duration::from_secs(seconds.get().into()))
    }

    fn check(&self) -> Result<(), String> {
        check_replicas(&self.replicas)?;
        self.registrar.as_deref().map_or(Ok(()), check_address)?;
        let has_address = self.registrar.is_none() || !self.advertise.is_empty();
        if has_address {
            Endpoint::parse(&self.advertise)?;
        }
        self.region.as_deref().map_or(Ok(()), check_region)?;
        if self.memory_mib.is_some_and(|mib| mib.get() < MIN_MEMORY_MIB) {
            return Err(format!("memory_mib must be at least {MIN_MEMORY_MIB}"));
        }
        Ok(())
    }
}

/// The machine's memory, or the limit of this process's control group if that is lower.
fn machine_memory() -> Option<u64> {
    let mut system = sysinfo::System::new().ok()?;
    system.refresh_memory();
    let pid = sysinfo::get_current_pid().ok()?;
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[pid]), false);
    let limits = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
    Some(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_round_trips_and_its_mistakes_are_named() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("notary.toml");
        let load = |text: &str| {
            std::fs::write(&path, text).unwrap();
            NotaryConfig::load(&path).map_err(|error| error.reason)
        };
        let listen = "0.0.0.0:7001".parse().unwrap();
        let good = NotaryConfig::new("id", listen, "host:7001", vec!["log:7000".into()]).to_toml();
        assert_eq!(load(&good).unwrap().credentials, dir.path().join("id"));
        for (bad, expected) in [
            (good.replace("host:7001", "0.0.0.0:7001"), "nobody can dial"),
            (good.replace("log:7000", "log"), "HOST:PORT"),
            (good.replace("version = 1", "version = 2"), "version 2"),
            (format!("{good}thread = 1"), "unknown field"),
            (format!("{good}region = 'e u'"), "no region's name"),
            (format!("{good}threads = 0"), "nonzero"),
            (format!("{good}memory_mib = 64"), "at least"),
        ] {
            let reason = load(&bad).unwrap_err();
            assert!(reason.contains(expected), "{reason}");
        }
    }
}
