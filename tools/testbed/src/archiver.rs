//! `blindnotary log archive`, beside a cluster.

use std::io;
use std::net::SocketAddr;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::Cluster;
use crate::cluster::{spawn, wait_until};

/// A running archiver, which logs to `archiver.log` in the cluster's folder. It is killed when it is dropped.
pub struct Archiver {
    http: SocketAddr,
    child: Child,
}

impl Archiver {
    /// Runs `command`, which is one of the cluster's, as an archiver for `place`.
    pub fn start(cluster: &Cluster, mut command: Command, place: &str) -> io::Result<Self> {
        let http = crate::free_address();
        command.args(["log", "archive", place, "--config", "client.toml", "--http", &http.to_string()]);
        Ok(Self { http, child: spawn(command, &cluster.path("archiver.log"))? })
    }

    /// Its process.
    pub fn pid(&self) -> i32 {
        self.child.id().cast_signed()
    }

    fn get(&self, path: &str) -> Option<String> {
        String::from_utf8(crate::http_get(self.http, path, Duration::from_secs(10)).ok()?).ok()
    }

    /// Whether its `/readyz` says so.
    pub fn is_ready(&self) -> bool {
        self.get("/readyz").is_some_and(|response| response.get(8..12) == Some(" 200"))
    }

    /// The metric with this name after `blindnotary_archive_`.
    pub fn metric(&self, name: &str) -> Option<f64> {
        let start = format!("blindnotary_archive_{name} ");
        self.get("/metrics")?.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
    }

    /// Waits until it is ready, and the archive has at least `size` entries.
    pub fn await_size(&mut self, size: u64) -> io::Result<()> {
        wait_until("the archive to follow the log", || match self.child.try_wait()? {
            Some(status) => Err(io::Error::other(format!("the archiver has ended: {status}"))),
            None => Ok(self.is_ready() && self.metric("entries") >= Some(size as f64)),
        })
    }

    /// Stops it with SIGTERM.
    pub fn stop(mut self) -> io::Result<ExitStatus> {
        kill_process(Pid::from_child(&self.child), Signal::TERM)?;
        let _tether = self.child.stdin.take();
        self.child.wait()
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
