//! The fleet at a glance, from what its nodes last told the log.

mod page;
mod seen;
mod summary;

use std::collections::BTreeSet;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Needs, NotaryLoad, Refusal, Status, Survey, WallClock};
use blindnotary_net::FleetDir;
use blindnotary_trust::{Certificate, Role};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::page::{Expected, page};
pub use self::seen::Seen;
pub use self::summary::{CLOCK_TOLERANCE_MS, Row, Table, spell_time};
use crate::report::Report;

/// How long a survey waits for each of the log's answers. It outlasts an election and a round of reports.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long each replica has at first to say what it needs from the operator. A lost host delays every survey by this
/// much, so only those that the leader hears get longer.
const REPLICA_PATIENCE: Duration = Duration::from_secs(1);

/// The members that are expected. Only an operator's folder has them.
#[derive(Clone, Debug, Default)]
pub struct Enrolled {
    /// The notaries' addresses.
    pub notaries: Vec<String>,
    /// The relays' addresses.
    pub relays: Vec<String>,
    /// Every relay's certificate, revoked or not.
    pub relay_certificates: Vec<Certificate>,
    /// Every ticket issuer, revoked or not.
    pub issuers: Vec<Certificate>,
}

impl From<&FleetDir> for Enrolled {
    fn from(dir: &FleetDir) -> Self {
        let of = |role| dir.certificates(|member| member.role() == role);
        Self {
            notaries: dir.notaries.clone(),
            relays: dir.relays.clone(),
            relay_certificates: of(Role::Relay),
            issuers: of(Role::TicketIssuer),
        }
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
    /// If there are any, the names of the enrolled relays that neither report nor are revoked.
    pub dead_relays: Vec<String>,
    /// Whether every enrolled ticket issuer is revoked.
    pub issuers_revoked: bool,
    /// Whether the credentials that asked are revoked. [`dead`](Self::dead) is then unknown.
    pub caller_revoked: bool,
    /// Where replicas keep entries that the log may have lost, a sentence each.
    pub lost_entries: Vec<String>,
    /// The seats whose replicas didn't say whether they keep any.
    pub unheard_seats: Vec<u8>,
    /// Whether a notary, which has no list of members, can't rule out that every ticket issuer is revoked.
    #[serde(skip)]
    issuers_in_doubt: bool,
    /// Whether no relay reports, and such a notary can't tell if the fleet has any.
    #[serde(skip)]
    relays_in_doubt: bool,
    /// This machine's clock, when the log answered.
    #[serde(skip)]
    own_clock_ms: u64,
}

/// A notary that reports.
#[derive(Clone, Debug, Serialize)]
pub struct LiveNotary {
    /// The name in its certificate.
    pub name: String,
    /// The address that it advertises.
    pub addr: String,
    /// `serving`, `starting`, `draining`, `clock differs` or `slow link`.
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
    /// The address of a second process that reports under the same identity.
    pub twin: Option<String>,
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
    #[serde(default)]
    doubts_time: bool,
    release: Option<String>,
}

impl Overview {
    /// Asks the log. If that waits for a seat, the error says so.
    pub async fn take(log: &LogClient, enrolled: &Enrolled) -> Result<Self, LogError> {
        log.await_names().await;
        let (fleet, mut replicas) =
            tokio::join!(Self::ask_leader(log, enrolled), log.survey(REPLICA_PATIENCE));
        let fleet = match fleet {
            Ok(fleet) => fleet,
            Err(error) => return Err(explain(log, error).await),
        };
        let unheard = |replicas: &Survey| {
            let is_unheard = |number: u8| replicas.needs().all(|needs| needs.seat != number);
            let seats = (0..).zip(&fleet.log.members);
            Vec::from_iter(seats.filter(|(number, seat)| is_unheard(*number) && !seat.address.is_empty()))
        };
        let alive = unheard(&replicas).into_iter().filter(|(_, seat)| seat.alive);
        let alive = Vec::from_iter(alive.map(|(_, seat)| seat.address.clone()));
        if !alive.is_empty() {
            replicas = replicas.ask_again(&alive, PATIENCE).await;
        }
        let unheard_seats = unheard(&replicas).into_iter().map(|(number, _)| number).collect();
        let kept = BTreeSet::from_iter(replicas.needs().filter_map(Needs::kept_advice));
        Ok(Self { lost_entries: Vec::from_iter(kept), unheard_seats, ..fleet })
    }

    async fn ask_leader(log: &LogClient, enrolled: &Enrolled) -> Result<Self, LogError> {
        let mut live = log.notaries(Instant::now() + PATIENCE).await?;
        // By length first, so that notary-2 comes before notary-10.
        live.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let keyholders = log.keyholders(Instant::now() + PATIENCE).await;
        let caller_revoked = keyholders == Err(Refusal::Revoked.into());
        let mut dead = if caller_revoked { Vec::new() } else { keyholders? };
        let status = log.census(Instant::now() + PATIENCE).await?;
        dead.retain(|name| live.iter().all(|node| node.name != *name));
        let silent = |expected: &[String]| {
            let heard = || live.iter().flat_map(|node| node.twin.iter().chain([&node.load.address]));
            let is_silent = |addr: &&String| heard().all(|heard| heard != *addr);
            expected.iter().filter(is_silent).cloned().collect()
        };
        let silent_relays: Vec<_> = silent(&enrolled.relays);
        let dead_relays: BTreeSet<_> = (enrolled.relay_certificates.iter())
            .filter(|relay| !silent_relays.is_empty() && !log.is_revoked(relay))
            .map(|relay| relay.name().to_owned())
            .filter(|name| live.iter().all(|node| node.name != *name))
            .collect();
        let of = |role| live.iter().filter(move |node| node.role == role);
        Ok(Self {
            margin: status.margin(),
            log: status,
            notaries: of(Role::Notary).map(LiveNotary::new).collect(),
            silent: silent(&enrolled.notaries),
            dead,
            relays: of(Role::Relay).map(LiveRelay::new).collect(),
            silent_relays,
            dead_relays: dead_relays.into_iter().collect(),
            issuers_revoked: enrolled.issuers.iter().map(|issuer| log.is_revoked(issuer)).min() == Some(true),
            caller_revoked,
            lost_entries: Vec::new(),
            unheard_seats: Vec::new(),
            issuers_in_doubt: false,
            relays_in_doubt: false,
            own_clock_ms: WallClock::default().now_ms(),
        })
    }

    /// The role and address of each live notary or relay called `name`. Leased ones may share a name.
    pub fn called(&self, name: &str) -> Vec<(Role, &str)> {
        let notaries = self.notaries.iter().map(|notary| (&notary.name, Role::Notary, &notary.addr));
        let relays = self.relays.iter().map(|relay| (&relay.name, Role::Relay, &relay.addr));
        let namesakes = notaries.chain(relays).filter(|node| node.0 == name);
        let mut found = Vec::from_iter(namesakes.map(|(_, role, addr)| (role, addr.as_str())));
        // A process that has just been replaced is still listed, beside its successor.
        found.dedup();
        found
    }
}

/// If the log is unavailable because it waits for a seat, says which, and what to do.
async fn explain(log: &LogClient, error: LogError) -> LogError {
    let LogError::Unavailable(why) = &error else { return error };
    let mut replicas = log.survey(REPLICA_PATIENCE).await;
    if replicas.waiting_advice().is_none() {
        replicas = replicas.ask_again(&[], PATIENCE).await;
    }
    LogError::Unavailable(replicas.waiting_advice().unwrap_or_else(|| match replicas.unheard() {
        [] => why.clone(),
        unheard => format!("{why}; no answer came from {}, so what they need is unknown", unheard.join(", ")),
    }))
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
            twin: live.twin.clone(),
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
    } else if detail(live).doubts_time {
        "clock differs"
    } else if detail(live).slow_link {
        "slow link"
    } else {
        "starting"
    }
}
