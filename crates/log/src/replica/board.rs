//! The load reports. They live in the leader's memory only: a new leader hears them all within a second.

use std::{collections::HashMap, sync::Arc, time::Duration};

use blindnotary_log_client::{
    Demand, Division, Mark, Marks, Refusal, TenantTag,
    protocol::load::{
        Load, MAX_ADDRESS_LEN, MAX_DETAIL_LEN, NotaryLoad, Pool, REPORT_INTERVAL, Sampled, Sender,
    },
};
use blindnotary_net::check_region;
use blindnotary_trust::{Certificate, NodeId, Role};
use parking_lot::Mutex;
use rand::seq::index;
use tokio::time::Instant;

const LIFETIME: Duration = REPORT_INTERVAL.saturating_mul(3);
const SAMPLE: usize = 16;
/// How much of a sample is kept for other regions, where borrowers go when their own is full or lost.
const FROM_AFAR: usize = 4;
const RELIST: Duration = Duration::from_millis(100);
/// How often it is made though no report changes it, which forgets the nodes that have gone.
const SWEEP: Duration = REPORT_INTERVAL;
/// Up to this many nodes, a change is listed at once. To a new leader every node is a change.
const RELIST_AT_ONCE: usize = 256;
/// How often the reports under one key must go back to an earlier process before that counts as a twin. Once may
/// be a late report from before a restart.
const RETURNS: u8 = 2;
/// How many processes under one key are told apart.
const PROCESSES: usize = 4;
/// What a seat counts as for a notary that it doesn't answer, and at most for any other.
const OUT_OF_REACH_MS: u32 = 500;

struct Report {
    load: Load,
    sender: Sender,
    /// Relays name none.
    pool: Option<Pool>,
    at: Instant,
}

impl Report {
    fn is_live(&self) -> bool {
        self.at.elapsed() < LIFETIME
    }

    fn sampled(&self, node: &Certificate) -> Sampled {
        let load = Load { address: self.load.address.clone(), detail: Vec::new(), ..self.load };
        let region = self.pool.as_ref().and_then(|pool| pool.region.clone());
        Sampled { name: node.name().into(), region, load }
    }

    /// The pool whose samples it belongs in, if it takes sessions.
    fn listing(&self) -> Option<&Pool> {
        self.pool.as_ref().filter(|_| self.load.accepting)
    }

    fn process(&self) -> (u64, &str) {
        (self.sender.process, &self.load.address)
    }
}

/// All that has been reported under one key.
struct Reporter {
    certificate: Certificate,
    latest: Report,
    /// The last report of each other process, newest first.
    others: Vec<Report>,
    returns: u8,
    card: Arc<Card>,
}

/// When a node last reported, and that report as a sample has it. Each is in sixteen samples, which share it.
type Card = Mutex<(Instant, Arc<Sampled>)>;

impl Reporter {
    fn new(certificate: &Certificate, latest: Report) -> Self {
        let card = Arc::new(Mutex::new((latest.at, latest.sampled(certificate).into())));
        Self { certificate: certificate.clone(), latest, others: Vec::new(), returns: 0, card }
    }

    fn update(&mut self, report: Report) {
        *self.card.lock() = (report.at, report.sampled(&self.certificate).into());
        let last = std::mem::replace(&mut self.latest, report);
        self.others.retain(Report::is_live);
        if self.others.is_empty() {
            self.returns = 0;
        }
        if last.process() != self.latest.process() {
            let returned =
                self.others.extract_if(.., |other| other.process() == self.latest.process()).count();
            self.returns = self.returns.saturating_add(returned as u8);
            self.others.insert(0, last);
            self.others.truncate(PROCESSES);
        }
    }

    fn shown(&self) -> NotaryLoad {
        let twin = self.others.first().filter(|other| self.returns >= RETURNS && other.is_live());
        NotaryLoad {
            name: self.certificate.name().into(),
            load: self.latest.load.clone(),
            age_ms: self.latest.at.elapsed().as_millis() as u32,
            role: self.certificate.role(),
            twin: twin.map(|other| other.load.address.clone()),
        }
    }
}

#[derive(Default)]
pub(super) struct Board {
    reporters: HashMap<NodeId, Reporter>,
    /// The notaries that take sessions, in order of pool. It spares each report a walk over all the others.
    listed: Vec<(Pool, Arc<Card>)>,
    /// When that list was made.
    listed_at: Option<Instant>,
    /// The tenants' demand, and when its clock began.
    division: Option<(Division, Instant)>,
    /// The notaries' marks, and when their clock began.
    marks: Option<(Marks, Instant)>,
    /// Whether a node has come, or has changed its pool or its mind, since then.
    has_changed: bool,
}

impl Board {
    /// Notes a report that names no pool. Its node is in no sample.
    pub fn report(&mut self, node: &Certificate, load: Load, sender: Sender) -> Result<(), Refusal> {
        self.note(node, Report { load, sender, pool: None, at: Instant::now() })
    }

    /// Notes a notary's report, and draws a sample for its pool.
    pub fn report_in(
        &mut self,
        pool: Pool,
        node: &Certificate,
        load: Load,
        sender: Sender,
    ) -> Result<Vec<Arc<Sampled>>, Refusal> {
        pool.region.as_deref().map_or(Ok(()), check_region).map_err(|_| Refusal::TooLarge)?;
        self.note(node, Report { load, sender, pool: Some(pool.clone()), at: Instant::now() })?;
        let now = Instant::now();
        let cards = self.draw(&pool).map(|card| card.lock().clone());
        Ok(cards.filter(|(at, _)| now < *at + LIFETIME).map(|(_, sampled)| sampled).collect())
    }

    /// Notes who has come to a crowded notary, and returns the tenants that are over their share.
    pub fn divide(&mut self, notary: NodeId, report: &[(TenantTag, Demand)]) -> Arc<[TenantTag]> {
        let (division, began) = self.division.get_or_insert_with(|| (Division::default(), Instant::now()));
        division.note(began.elapsed(), notary, report)
    }

    /// Notes a notary's mark, and returns the latest of its life.
    pub fn mark(&mut self, node: NodeId, mark: Mark) -> Mark {
        let (marks, began) = self.marks.get_or_insert_with(|| (Marks::default(), Instant::now()));
        marks.note(began.elapsed(), node, mark)
    }

    fn note(&mut self, node: &Certificate, latest: Report) -> Result<(), Refusal> {
        if latest.load.detail.len() > MAX_DETAIL_LEN || latest.load.address.len() > MAX_ADDRESS_LEN {
            return Err(Refusal::TooLarge);
        }
        let now = latest.at;
        if let Some(reporter) = self.reporters.get_mut(&node.node_id()) {
            self.has_changed |= reporter.latest.listing() != latest.listing();
            reporter.update(latest);
        } else {
            self.has_changed = true;
            self.reporters.insert(node.node_id(), Reporter::new(node, latest));
        }
        let is_due = |at: Instant| match self.has_changed {
            true => self.reporters.len() <= RELIST_AT_ONCE || now > at + RELIST,
            false => now > at + SWEEP,
        };
        if self.listed_at.is_none_or(is_due) {
            self.reporters.retain(|_, reporter| now < reporter.latest.at + LIFETIME);
            let listed = self
                .reporters
                .values()
                .filter_map(|it| Some((it.latest.listing()?.clone(), it.card.clone())));
            self.listed = listed.collect();
            self.listed.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            (self.listed_at, self.has_changed) = (Some(now), false);
        }
        Ok(())
    }

    /// Notaries of the pool's protocol. Those of its region and those of others each fill what the rest leave.
    fn draw(&self, pool: &Pool) -> impl Iterator<Item = &Arc<Card>> {
        let from = self.listed.partition_point(|(other, _)| other.protocol < pool.protocol);
        let to = self.listed.partition_point(|(other, _)| other.protocol <= pool.protocol);
        let matching = &self.listed[from..to];
        let (before, rest) = matching.split_at(matching.partition_point(|(other, _)| other < pool));
        let (near, after) = rest.split_at(rest.partition_point(|(other, _)| other == pool));

        let far = before.len() + after.len();
        let from_near = near.len().min(SAMPLE - far.min(FROM_AFAR));
        let pick = |among, count| index::sample(&mut rand::rng(), among, count).into_iter();
        let far = pick(far, far.min(SAMPLE - from_near));
        let far = far.map(move |at| before.get(at).unwrap_or_else(|| &after[at - before.len()]));
        let drawn = pick(near.len(), from_near).map(move |at| &near[at]).chain(far);
        drawn.map(|(_, card)| card)
    }

    pub fn all(&self) -> Vec<NotaryLoad> {
        let mut all: Vec<_> = self.live().map(Reporter::shown).collect();
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all
    }

    /// The certificates of the live nodes called `name`.
    pub fn named(&self, name: &str) -> Vec<Certificate> {
        self.live().map(|reporter| &reporter.certificate).filter(|it| it.name() == name).cloned().collect()
    }

    /// The mean round trip to `seat` of the quarter of the notaries that are farthest from it, if any has reported.
    /// Their borrowers wait longest.
    pub fn round_trip_ms(&self, seat: u8) -> Option<u32> {
        let notaries = self.live().filter(|reporter| reporter.certificate.role() == Role::Notary);
        let to_seat = |sender: &Sender| {
            let times = sender.round_trips_ms.iter().filter(|(to, _)| *to == seat);
            times.map(|(_, ms)| *ms).fold(OUT_OF_REACH_MS, u32::min)
        };
        let mut times: Vec<_> = notaries.map(|notary| to_seat(&notary.latest.sender)).collect();
        times.sort_unstable_by(|a, b| b.cmp(a));
        times.truncate(times.len().div_ceil(4));
        times.iter().sum::<u32>().checked_div(times.len() as u32)
    }

    fn live(&self) -> impl Iterator<Item = &Reporter> {
        self.reporters.values().filter(|reporter| reporter.latest.is_live())
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;

    /// Whether a twin shows after each report, when these processes report half a second apart.
    async fn twins(processes: &[u64]) -> Vec<bool> {
        let fleet = Fleet::new();
        let mut board = Board::default();
        let mut shown = Vec::new();
        for &process in processes {
            board
                .report(fleet.notary.certificate(), Load::default(), Sender { process, ..Sender::default() })
                .unwrap();
            shown.push(board.all()[0].twin.is_some());
            tokio::time::advance(REPORT_INTERVAL / 2).await;
        }
        shown
    }

    #[tokio::test(start_paused = true)]
    async fn a_sample_keeps_to_its_protocol_and_mostly_to_its_region() {
        let fleet = Fleet::new();
        let mut board = Board::default();
        let load = || Load { accepting: true, ..Load::default() };
        let node = |name: &str| fleet.root.enroll(name, Role::Notary, None).unwrap().certificate().clone();
        let mut report = |name: &str, protocol, region: &str| {
            let pool = Pool { protocol, region: Some(region.into()) };
            board.report_in(pool, &node(name), load(), Sender::default())
        };
        for (protocol, region) in [(7, "a"), (7, "b"), (7, "d"), (6, "b"), (8, "b")] {
            for n in 0..20 {
                report(&format!("v{protocol}-{region}-{n}"), protocol, region).unwrap();
            }
        }
        for (region, neighbours) in [("a", 12), ("b", 12), ("c", 1), ("d", 12)] {
            let sample = report("v7-asker", 7, region).unwrap();
            assert!(sample.len() == 16 && sample.iter().all(|notary| notary.name.starts_with("v7")));
            assert_eq!(sample.iter().filter(|it| it.region.as_deref() == Some(region)).count(), neighbours);
        }
        assert_eq!(report("v8-asker", 8, "b").unwrap().len(), 16);
        assert_eq!(report("v7-asker", 7, &"x".repeat(33)), Err(Refusal::TooLarge));

        // The same identity, upgraded, leaves its old pool's samples at once.
        let (upgraded, older) = (node("upgraded"), node("older"));
        let mut sample = |node, protocol| {
            board.report_in(Pool { protocol, region: None }, node, load(), Sender::default())
        };
        sample(&upgraded, 4).unwrap();
        assert_eq!(sample(&older, 4).unwrap().len(), 2);
        sample(&upgraded, 5).unwrap();
        assert!(sample(&older, 4).unwrap().iter().all(|it| it.name == "older"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_sample_has_each_latest_load_and_no_notary_that_has_fallen_silent() {
        let (fleet, mut board) = (Fleet::new(), Board::default());
        let other = fleet.root.enroll("other", Role::Notary, None).unwrap();
        let mut report = |node: &Certificate, sessions| {
            let load = Load { accepting: true, sessions, ..Load::default() };
            let sample =
                board.report_in(Pool { protocol: 1, region: None }, node, load, Sender::default()).unwrap();
            sample.iter().find(|it| it.name == "other").map(|it| it.load.sessions)
        };
        for sessions in [1, 2] {
            report(other.certificate(), sessions);
            assert_eq!(report(fleet.notary.certificate(), 0), Some(sessions));
        }
        tokio::time::advance(LIFETIME - Duration::from_millis(1)).await;
        assert_eq!(report(fleet.notary.certificate(), 0), Some(2));
        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(report(fleet.notary.certificate(), 0), None);
    }

    #[tokio::test(start_paused = true)]
    async fn two_processes_under_one_key_are_twins_and_a_restart_is_not() {
        assert_eq!(twins(&[1, 1, 2, 2, 3, 3, 4, 4]).await, [false; 8]);
        let shown = twins(&[1, 2, 1, 2, 1, 1, 1, 1, 1, 1]).await;
        assert_eq!(shown, [&[false; 3][..], &[true; 6], &[false]].concat());
    }
}
