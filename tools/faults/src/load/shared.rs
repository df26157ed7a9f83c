//! The settings of a load, and the state that its parts share.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindnotary_client::{Config, Roots};
use blindnotary_net::{Credentials, FleetDir};
use blindnotary_notary::status::Enrolled;
use blindnotary_trust::{Checkpoint, RootKey};
use parking_lot::Mutex;
use testbed::{Regions, link::Shape};
use tokio::runtime::Handle;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::banks::Banks;
use crate::record::{Head, History, Job, Ms};

/// How long a fleet may take to be whole again, once nothing is being done to it.
pub const RECOVERY: Duration = Duration::from_secs(60);
/// How long the borrower of a GET waits for a notary that lacks the log.
pub const RECEIPT_DEADLINE: Duration = Duration::from_secs(10);

/// What the borrowers do.
#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// Decides arrivals, kinds of borrower, and the order and victims of faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Borrowers a second
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub rate: u16,
    /// Each borrower's link: Mbit/s up, Mbit/s down, and the round trip in milliseconds
    #[arg(long, default_value = "20/100/40", value_name = "UP/DOWN/RTT")]
    pub link: Shape,
    /// Put one borrower in a hundred on a link of 1 Mbit/s
    #[arg(long)]
    pub slow: bool,
    /// Add as many borrowers again: templates of two requests, prepared and ready sessions, POSTs left open, weak
    /// links, and relays if the fleet has any
    #[arg(long)]
    pub mixed: bool,
    /// Deal borrowers to this many tenants, of which the first few are far busier. A crowd is all the first's
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub tenants: u16,
}

/// Where a fleet is.
pub struct Target {
    /// The `blindnotary` that dumps and audits the log.
    pub binary: PathBuf,
    /// The operator's folder, with the notaries' credentials still in `nodes/`.
    pub dir: PathBuf,
    /// Proxies to dial in place of nodes' addresses. Reads of the log never use them.
    pub detours: HashMap<String, SocketAddr>,
    /// The regions that borrowers are dealt to, and the delays to add on their way to notaries.
    pub regions: Regions,
    /// The region that this machine is in, for a fleet whose distances are real.
    pub home: Option<String>,
}

pub(super) struct Shared {
    pub target: Target,
    pub fleet: FleetDir,
    /// The addresses that nodes report, without detours.
    pub enrolled: Enrolled,
    pub out: PathBuf,
    pub workload: Workload,
    /// One for each tenant. They differ only in their tickets.
    pub configs: Vec<Config>,
    pub notaries: HashMap<String, Credentials>,
    pub banks: Banks,
    pub roots: Roots,
    pub origin: (Instant, Ms),
    pub history: Mutex<History>,
    /// A tap may outlive its job, so these join the history last.
    pub jobs: Mutex<Vec<Arc<Mutex<Job>>>>,
    pub running: TaskTracker,
    pub quiet: CancellationToken,
    pub work: Handle,
    pub io: Handle,
}

impl Shared {
    pub fn now(&self) -> Ms {
        self.origin.1 + self.origin.0.elapsed().as_millis() as Ms
    }

    pub fn root(&self) -> RootKey {
        self.fleet.root
    }

    /// The round trip from a job's region to that of the notary at `address`.
    pub fn distance(&self, job: usize, address: &str) -> Duration {
        let regions = &self.target.regions;
        // In runs of three, because every third job is a template's.
        let pair = regions.nth(job / 3).zip(self.fleet.regions.get(address));
        pair.map_or(Duration::ZERO, |(own, its)| regions.round_trip(own, its))
    }

    /// Whether the notary at `address` is in another region than a job's.
    pub fn is_far(&self, job: usize, address: &str) -> bool {
        match &self.target.home {
            Some(home) => self.fleet.regions.get(address) != Some(home),
            None => !self.distance(job, address).is_zero(),
        }
    }

    pub fn route(&self, address: &str) -> String {
        self.target.detours.get(address).map_or_else(|| address.to_owned(), ToString::to_string)
    }
}

impl From<&Checkpoint> for Head {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self { size: checkpoint.size, root: hex::encode(checkpoint.root) }
    }
}
