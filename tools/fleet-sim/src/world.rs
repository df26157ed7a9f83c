//! The clock, and what happens to the fleet as a whole.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use blindnotary_client::machine::{self, Link};
use blindnotary_log_client::Division;
use blindnotary_notary::admission::Slot;
use blindnotary_wire::Peer;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::borrower::{self, Borrower};
use crate::notary::{self, Notary};
use crate::report::{Report, Visit};
use crate::scenario::Scenario;

/// The round trip from a borrower to its own region.
pub(crate) const ACCESS: Duration = Duration::from_millis(40);
/// How often the log hears each notary's load.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long the log goes on naming a notary that has fallen silent.
const LISTED_FOR: Duration = Duration::from_secs(3);
/// How many notaries of its own region a greeting names, and how many of others.
const NAMED: [usize; 2] = [6, 2];
/// The time from the loss of the leader's region until notaries get receipts again.
const ELECTION: Duration = Duration::from_millis(1500);
/// How long the log may be silent before notaries refuse.
const LOG_GRACE: Duration = Duration::from_secs(2);

pub(crate) enum Event {
    /// A borrower arrives.
    Arrival {
        in_burst: bool,
    },
    /// The login of the borrower with this number ends.
    LoginEnds(usize),
    /// A time has come that the borrower with this number asked for.
    Tick(usize),
    /// The log hears the notaries' loads.
    Reports,
    /// The notary with this number falls silent, or comes back.
    Loss(usize),
    Return(usize),
    /// Something happens to the borrower with this number, on one of its connections.
    Borrower {
        id: usize,
        link: Link,
        event: borrower::Event,
    },
    /// Something happens to a session at a notary.
    Session {
        notary: usize,
        slot: Slot,
        event: notary::Event,
    },
}

/// The clock, what is due, and the source of chance for all that depends on the fleet's decisions.
pub(crate) struct Agenda {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    /// By time, and then in the order in which they were added.
    events: BTreeMap<(Duration, u64), Event>,
    added: u64,
}

impl Agenda {
    pub fn at(&mut self, time: Duration, event: Event) {
        self.added += 1;
        self.events.insert((time, self.added), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }
}

/// The notaries, and what borrowers can learn of them.
pub(crate) struct Fleet<'a> {
    pub scenario: &'a Scenario,
    pub notaries: Vec<Notary>,
    /// The list in every borrower's configuration.
    pub listed: Vec<String>,
    /// For each region, the notaries that the log names, as they last reported.
    reported: Vec<Vec<Peer>>,
    division: Division,
    /// When the log confirms nothing.
    pub stall: Range<Duration>,
}

impl Fleet<'_> {
    /// The round trip from a borrower in `region` to a notary.
    pub fn round_trip(&self, region: usize, notary: usize) -> Duration {
        let regions = &self.scenario.distances;
        ACCESS + regions.round_trip(&regions.names()[region], &regions.names()[self.notaries[notary].region])
    }

    /// Whether notaries have given the log up for now.
    pub fn is_closed(&self, now: Duration) -> bool {
        (self.stall.start + LOG_GRACE..self.stall.end).contains(&now)
    }

    /// The notaries that this one names in a greeting or a refusal.
    pub fn others(&self, notary: usize, rng: &mut ChaCha8Rng) -> Vec<Peer> {
        let Notary { region, name, .. } = &self.notaries[notary];
        let mut others: Vec<_> = self.reported[*region].sample(rng, NAMED[0]).cloned().collect();
        for _ in 0..NAMED[1] {
            let far = (region + rng.random_range(1..self.reported.len())) % self.reported.len();
            others.extend(self.reported[far].choose(rng).cloned());
        }
        others.retain(|other| other.name != *name);
        others
    }

    fn hear_reports(&mut self, now: Duration) {
        self.reported.iter_mut().for_each(Vec::clear);
        for notary in self.notaries.iter_mut().filter(|it| it.lost_at.is_none_or(|at| now < at + LISTED_FOR))
        {
            let region = Some(self.scenario.distances.names()[notary.region].clone());
            let peer =
                Peer { name: notary.name.clone(), addr: notary.address(), region, load: notary.load(now) };
            self.reported[notary.region].push(peer);
            notary.share_demand(&mut self.division, now);
        }
    }
}

/// Those who are still waiting, and the visits of all, by their numbers.
#[derive(Default)]
struct Borrowers {
    present: HashMap<usize, Borrower>,
    visits: Vec<Visit>,
}

impl Borrowers {
    /// Lets a borrower `act`, unless it has left. It leaves if that gives its visit's outcome.
    fn step(&mut self, id: usize, act: impl FnOnce(&mut Borrower) -> Option<Visit>) {
        if let Some(visit) = self.present.get_mut(&id).and_then(act) {
            self.visits[id] = visit;
            self.present.remove(&id);
        }
    }
}

/// Runs a scenario until its last borrower has a proof or has failed.
pub fn run(scenario: &Scenario) -> Result<Report> {
    scenario.check()?;
    let regions = scenario.distances.names();
    // Streams of their own keep a seed's borrowers and machines the same, whatever the fleet decides.
    let [rng, mut arrivals, mut speeds] = [0, 1, 2].map(|stream| {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(stream);
        rng
    });
    let notaries: Vec<_> = (0..scenario.notaries.into()).map(|id| Notary::new(id, scenario)).collect();
    let listed = notaries.iter().map(|it| format!("{}={}", regions[it.region], it.address())).collect();
    let reported = vec![Vec::new(); regions.len()];
    let pause = scenario.log_pause.or(scenario.lose.as_ref().map(|_| ELECTION)).unwrap_or_default();
    let mut fleet = Fleet {
        division: Division::default(),
        scenario,
        notaries,
        listed,
        reported,
        stall: scenario.at..scenario.at + pause,
    };
    let shares = WeightedIndex::new((0..regions.len()).map(|at| scenario.shares.get(at).unwrap_or(&1.0)))?;
    let tenants = WeightedIndex::new(&scenario.tenants)?;

    let mut agenda = Agenda { now: Duration::ZERO, rng, events: BTreeMap::new(), added: 0 };
    agenda.at(Duration::ZERO, Event::Reports);
    agenda.at(Duration::ZERO, Event::Arrival { in_burst: false });
    if scenario.burst.is_some() {
        agenda.at(scenario.at, Event::Arrival { in_burst: true });
    }
    for (id, notary) in fleet.notaries.iter().enumerate() {
        if scenario.lose.as_ref() == Some(&regions[notary.region]) || scenario.freeze == Some(id as u16) {
            agenda.at(scenario.at, Event::Loss(id));
            scenario.silent_for.inspect(|length| agenda.at(scenario.at + *length, Event::Return(id)));
        }
    }

    let mut borrowers = Borrowers::default();
    while let Some(((now, _), event)) = agenda.events.pop_first() {
        agenda.now = now;
        match event {
            Event::Arrival { in_burst } => {
                let (rate, end, tenant) = match scenario.burst.filter(|_| in_burst) {
                    Some(rate) => (rate, scenario.at + scenario.burst_for, 0),
                    None => (scenario.rate, scenario.duration, tenants.sample(&mut arrivals)),
                };
                let mut visit = Visit::new(now, shares.sample(&mut arrivals), tenant);
                if scenario.prepared > 0 && arrivals.random_ratio(scenario.prepared, 100) {
                    (visit.arrived, visit.began_early) = (now + scenario.login, true);
                }
                visit.is_slow = scenario.slow > 0 && arrivals.random_ratio(scenario.slow, 100);
                let request = *scenario.requests.choose(&mut arrivals).expect("the list has a default");
                let id = borrowers.visits.len();
                borrowers.present.insert(id, Borrower::arrive(id, visit, request, &fleet, &mut agenda));
                borrowers.visits.push(visit);
                let next = now + Duration::from_secs_f64(-(1.0 - arrivals.random::<f64>()).ln() / rate);
                if next < end {
                    agenda.at(next, Event::Arrival { in_burst });
                }
            }
            Event::LoginEnds(id) => borrowers.step(id, |it| it.end_login(&mut fleet, &mut agenda)),
            Event::Tick(id) => borrowers.step(id, |it| {
                it.tick_at.take_if(|time| *time == now)?;
                it.tell(machine::Event::Tick, &mut fleet, &mut agenda)
            }),
            Event::Reports => {
                fleet.hear_reports(now);
                fleet.notaries.iter_mut().for_each(|notary| notary.drift(&mut speeds));
                if now < scenario.duration || !borrowers.present.is_empty() {
                    agenda.after(REPORT_INTERVAL, Event::Reports);
                }
            }
            Event::Loss(id) => fleet.notaries[id].lose(&mut agenda),
            Event::Return(id) => fleet.notaries[id].lost_at = None,
            Event::Borrower { id, link, event } => {
                borrowers.step(id, |it| it.handle(link, event, &mut fleet, &mut agenda))
            }
            Event::Session { notary, slot, event } => {
                fleet.notaries[notary].handle(slot, event, &fleet.stall, &mut agenda);
            }
        }
    }
    let lost_at = scenario.lose.as_ref().map(|_| scenario.at.as_secs());
    Ok(Report {
        regions: regions.to_vec(),
        lost_at,
        within_share: scenario.within_share(),
        visits: borrowers.visits,
    })
}
