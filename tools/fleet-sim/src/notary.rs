//! A notary with one core and one link, which drives the node's admission as the node does.
//!
//! A session's heavy part is a number of equal steps. Each computes, oldest session first, then sends, first come
//! first served, and then waits a round trip. The numbers are fitted to an idle fleet at two distances.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use blindnotary_notary::Capacity;
use blindnotary_notary::admission::{Admission, Full, Order, Owner, Progress, Slot};
use blindnotary_session::{Cost, Mode, Plan};
use blindnotary_wire::{HEARTBEAT, Load};
use rand::{Rng, RngExt};

use crate::borrower::{self, Contact, SILENCE};
use crate::scenario::Scenario;
use crate::world::{self, Agenda};

const STEPS: u32 = 15;
const REQUEST_BYTES: usize = 2048;
/// The bytes a second that a borrower can receive.
const BORROWER_RATE: f64 = 12.5e6;
/// The borrower's own arithmetic, and its round trips to the bank.
const BORROWER_TIME: Duration = Duration::from_millis(340);
/// The processor time of a TLS handshake and a greeting.
const GREETING_WORK: Duration = Duration::from_micros(600);
const CAPACITY: Capacity = Capacity { threads: 1, memory: 2 << 30, sessions: 8192, bandwidth: None };

/// What happens to a session.
pub(crate) enum Event {
    Computed,
    Delivered,
    Heartbeat,
    /// Its commitment has come.
    Committed,
    Attested,
}

struct Session {
    borrower: Contact,
    round_trip: Duration,
    /// The steps whose bytes are ready, and those whose bytes have arrived.
    computed: u32,
    delivered: u32,
    spent: Duration,
    held: bool,
    /// Whether it has bytes that wait for the end of the hold.
    parked: bool,
}

pub(crate) struct Notary {
    id: usize,
    pub name: String,
    pub region: usize,
    pub lost_at: Option<Duration>,
    admission: Admission,
    sessions: BTreeMap<Slot, Session>,
    cost: Cost,
    appends: Duration,
    /// The mean processor time of a step.
    step_work: Duration,
    runnable: BTreeSet<Slot>,
    computing: bool,
    /// Processor time for greetings, which the next step makes up for.
    owed_work: Duration,
    /// How long the link takes over a step's bytes.
    step_sending: Duration,
    link_busy_until: Duration,
}

impl Notary {
    pub fn new(id: usize, scenario: &Scenario, rng: &mut impl Rng) -> Self {
        let cost = Plan::new(Mode::default(), REQUEST_BYTES).expect("the reference case has a plan").cost();
        let per_step = |seconds: f64| Duration::from_secs_f64(seconds) / STEPS;
        Self {
            id,
            name: format!("notary-{id}"),
            region: id % scenario.distances.names().len(),
            lost_at: None,
            admission: Admission::new(CAPACITY),
            sessions: BTreeMap::new(),
            cost,
            appends: scenario.appends,
            step_work: per_step(1.0 / scenario.capacity / rng.random_range(0.8..1.2)),
            runnable: BTreeSet::new(),
            computing: false,
            owed_work: Duration::ZERO,
            step_sending: per_step(cost.traffic as f64 / (scenario.link_mbit * 125e3)),
            link_busy_until: Duration::ZERO,
        }
    }

    /// An address that nothing ever dials.
    pub fn address(&self) -> String {
        format!("fleet.test:{}", self.id + 1)
    }

    /// The number of the notary at an address.
    pub fn at(address: &str) -> usize {
        address.rsplit(':').next().and_then(|port| port.parse::<usize>().ok()).expect("a notary's address")
            - 1
    }

    pub fn load(&mut self, now: Duration) -> Load {
        self.ledger(now).load()
    }

    /// The load for a greeting.
    pub fn greet(&mut self, now: Duration) -> Load {
        // An idle core has time to spare.
        self.owed_work += if self.computing { GREETING_WORK } else { Duration::ZERO };
        self.load(now)
    }

    pub fn admit(
        &mut self,
        owner: Owner,
        low_priority: bool,
        borrower: Contact,
        round_trip: Duration,
        agenda: &mut Agenda,
    ) -> Result<(), Full> {
        let cost = self.cost;
        let admitted = self.ledger(agenda.now).admit(owner, cost, low_priority).map(|slot| {
            let (computed, delivered, spent, held, parked) = Default::default();
            self.sessions
                .insert(slot, Session { borrower, round_trip, computed, delivered, spent, held, parked });
            self.runnable.insert(slot);
            agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
        });
        self.carry_on(agenda);
        admitted
    }

    /// Falls silent for good.
    pub fn lose(&mut self, agenda: &mut Agenda) {
        self.lost_at = Some(agenda.now);
        for session in std::mem::take(&mut self.sessions).values() {
            agenda.after(SILENCE, session.borrower.event(borrower::Event::SessionFailed(self.id)));
        }
    }

    /// `stall` is when the log confirms nothing.
    pub fn handle(&mut self, slot: Slot, event: Event, stall: &Range<Duration>, agenda: &mut Agenda) {
        let now = agenda.now;
        self.ledger(now);
        let Some(session) = self.sessions.get_mut(&slot) else { return };
        let Session { borrower, round_trip, spent, .. } = *session;
        match event {
            Event::Computed => {
                (self.computing, session.parked) = (false, true);
                session.computed += 1;
                self.send(slot, agenda);
            }
            Event::Delivered if session.delivered + 1 < STEPS => {
                session.delivered += 1;
                self.runnable.insert(slot);
            }
            Event::Delivered => {
                session.delivered = STEPS;
                self.admission.progress(slot, progress(session, self.cost));
                self.admission.shrink(slot, spent);
                agenda.after(BORROWER_TIME + round_trip, self.event(slot, Event::Committed));
            }
            Event::Heartbeat if session.delivered < STEPS => {
                self.admission.progress(slot, progress(session, self.cost));
                agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
            }
            Event::Heartbeat => {}
            Event::Committed => {
                let is_stalled = stall.contains(&now) || stall.contains(&(now + self.appends));
                let start = if is_stalled { stall.end } else { now };
                agenda.at(start + self.appends + round_trip, self.event(slot, Event::Attested));
            }
            Event::Attested => {
                self.sessions.remove(&slot);
                self.admission.leave(slot, Some(spent));
                agenda.at(now, borrower.event(borrower::Event::Proved(self.id)));
            }
        }
        self.carry_on(agenda);
    }

    fn ledger(&mut self, now: Duration) -> &mut Admission {
        self.admission.advance(now, self.runnable.len());
        &mut self.admission
    }

    /// Obeys the admission's orders, and gives an idle core to the oldest session that wants it.
    fn carry_on(&mut self, agenda: &mut Agenda) {
        for (slot, order) in self.admission.take_orders() {
            assert_ne!(order, Order::Evict, "only idle sessions are evicted, and none here is");
            self.sessions.entry(slot).and_modify(|session| session.held = order == Order::Hold);
            self.send(slot, agenda);
        }
        if !self.computing
            && let Some(slot) = self.runnable.pop_first()
        {
            let work = self.step_work.mul_f64(agenda.rng.random_range(0.5..1.5))
                + std::mem::take(&mut self.owed_work);
            self.sessions.entry(slot).and_modify(|session| session.spent += work);
            self.computing = true;
            agenda.after(work, self.event(slot, Event::Computed));
        }
        self.ledger(agenda.now);
    }

    /// Puts a session's waiting bytes on the link, unless it is held back.
    fn send(&mut self, slot: Slot, agenda: &mut Agenda) {
        let Some(session) = self.sessions.get_mut(&slot).filter(|it| it.parked && !it.held) else { return };
        session.parked = false;
        self.link_busy_until = self.link_busy_until.max(agenda.now) + self.step_sending;
        let receiving = Duration::from_secs_f64(self.cost.traffic as f64 / BORROWER_RATE) / STEPS;
        // Bytes stream ahead of the answers, so the slowest of the three sets a step's length.
        let done = self.link_busy_until.max(agenda.now + session.round_trip.max(receiving));
        agenda.at(done, self.event(slot, Event::Delivered));
    }

    fn event(&self, slot: Slot, event: Event) -> world::Event {
        world::Event::Session { notary: self.id, slot, event }
    }
}

fn progress(session: &Session, cost: Cost) -> Progress {
    let bytes = |steps: u32| cost.traffic as u64 * u64::from(steps) / u64::from(STEPS);
    Progress {
        produced: bytes(session.computed),
        delivered: bytes(session.delivered),
        transferring: session.delivered < STEPS,
    }
}
