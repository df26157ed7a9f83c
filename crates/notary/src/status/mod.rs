//! The fleet at a glance, from what its nodes last told the log.

mod page;
mod summary;

use std::time::Duration;

use blindnotary_log::{LogClient, LogError, NotaryLoad, Status};
use blindnotary_net::FleetDir;
use blindnotary_trust::Role;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::page::page;
pub use self::summary::{Row, Table};
use crate::report::Report;

/// How long a survey waits for the log. It outlasts an election and a round of reports.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long the list of keyholders may take.
const KEYHOLDERS_TIME: Duration = Duration::from_secs(1);

/// The addresses at which nodes are expected. Only an operator's folder has them.
#[derive(Clone, Debug, Default)]
pub struct Enrolled {
    /// The notaries'.
    pub notaries: Vec<String>,
    /// The relays'.
    pub relays: Vec<String>,
}

impl From<&FleetDir> for Enrolled {
    fn from(dir: &FleetDir) -> Self {
        Self { notaries: dir.notaries.clone(), relays: dir.relays.clone() }
    }
}

/// The log, and every notary and relay.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// How many more replicas the log can lose and still issue.
    pub margin: i32,
    /// The log, as its leader sees it.
    pub log: Status,
    /// The notaries that reported in the last few seconds, by name.
    pub notaries: Vec<LiveNotary>,
    /// The enrolled addresses from which no notary reports.
    pub silent: Vec<String>,
    /// The names of the notaries that stopped reporting without retiring their keys.
    pub dead: Vec<String>,
    /// The relays that reported in the last few seconds, by name.
    pub relays: Vec<LiveRelay>,
    /// The enrolled addresses from which no relay reports.
    pub silent_relays: Vec<String>,
}

/// A notary that reports.
#[derive(Clone, Debug, Serialize)]
pub struct LiveNotary {
    /// The name in its certificate.
    pub name: String,
    /// The address that it advertises.
    pub addr: String,
    /// `serving`, `starting`, `draining` or `slow link`.
    pub state: &'static str,
    /// The address of a second process that reports under the same identity.
    pub twin: Option<String>,
    /// Absent if the notary runs a release with another format.
    #[serde(flatten)]
    pub report: Option<Report>,
}

/// A relay that reports.
#[derive(Clone, Debug, Serialize)]
pub struct LiveRelay {
    /// The name in its certificate.
    pub name: String,
    /// The address that it advertises.
    pub addr: String,
    /// `serving`, `starting` or `draining`.
    pub state: &'static str,
    /// Browsers' connections.
    pub connections: u32,
    /// The most that it takes.
    pub max_connections: u32,
    /// The release that it runs.
    pub release: Option<String>,
}

/// What the reports of both roles have.
#[derive(Default, Deserialize)]
struct Detail {
    draining: bool,
    #[serde(default)]
    slow_link: bool,
    release: Option<String>,
}

impl Overview {
    /// Asks the log.
    pub async fn take(log: &LogClient, enrolled: &Enrolled) -> Result<Self, LogError> {
        let deadline = Instant::now() + PATIENCE;
        let mut live = log.notaries(deadline).await?;
        // By length first, so that notary-2 comes before notary-10.
        live.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let status = log.status(deadline).await?;
        let mut dead = log.keyholders(Instant::now() + KEYHOLDERS_TIME).await.unwrap_or_default();
        dead.retain(|name| live.iter().all(|node| node.name != *name));
        let silent = |expected: &[String]| {
            let is_silent = |addr: &&String| live.iter().all(|node| node.load.address != **addr);
            expected.iter().filter(is_silent).cloned().collect()
        };
        let of = |role| live.iter().filter(move |node| node.role == role);
        Ok(Self {
            margin: status.margin(),
            log: status,
            notaries: of(Role::Notary).map(LiveNotary::new).collect(),
            silent: silent(&enrolled.notaries),
            dead,
            relays: of(Role::Relay).map(LiveRelay::new).collect(),
            silent_relays: silent(&enrolled.relays),
        })
    }

    /// The address of the live notary or relay called `name`.
    pub fn address_of(&self, name: &str) -> Option<&str> {
        let notaries = self.notaries.iter().map(|notary| (&notary.name, &notary.addr));
        let relays = self.relays.iter().map(|relay| (&relay.name, &relay.addr));
        notaries.chain(relays).find(|node| node.0 == name).map(|node| node.1.as_str())
    }
}

impl LiveNotary {
    fn new(live: &NotaryLoad) -> Self {
        Self {
            name: live.name.clone(),
            addr: live.load.address.clone(),
            state: state(live),
            twin: live.twin.clone(),
            report: Report::parse(&live.load.detail),
        }
    }
}

impl LiveRelay {
    fn new(live: &NotaryLoad) -> Self {
        Self {
            name: live.name.clone(),
            addr: live.load.address.clone(),
            state: state(live),
            connections: live.load.sessions,
            max_connections: live.load.capacity,
            release: detail(live).release,
        }
    }
}

fn detail(live: &NotaryLoad) -> Detail {
    serde_json::from_slice(&live.load.detail).unwrap_or_default()
}

fn state(live: &NotaryLoad) -> &'static str {
    if live.load.accepting {
        "serving"
    } else if detail(live).draining {
        "draining"
    } else if detail(live).slow_link {
        "slow link"
    } else {
        "starting"
    }
}
