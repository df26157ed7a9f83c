//! A notary with one core and one link, which drives the node's admission as the node does.
//!
//! A session's heavy part is a number of equal steps. Each computes, oldest session first, then sends, first come
//! first served, and then waits a round trip. Sending and greeting take the core too, ahead of any step, and the
//! core's speed drifts. The numbers are fitted to virtual machines of one core.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use blindnotary_notary::Capacity;
use blindnotary_notary::admission::{Admission, Full, Order, Owner, Progress, Slot};
use blindnotary_session::{Cost, Mode, Plan};
use blindnotary_wire::{HEARTBEAT, Load, Priority, Traffic};
use rand::{Rng, RngExt};

use crate::borrower::{self, Contact};
use crate::scenario::Scenario;
use crate::world::{self, ACCESS, Agenda};

pub(crate) const STEPS: u32 = 22;
/// The steps before the key exchange. A prepared session has their round trips behind it, and has done the arithmetic and the bytes of all.
pub(crate) const SET_UP_STEPS: u32 = 5;
const REQUEST_BYTES: usize = 2048;
/// The bytes a second that a borrower can receive.
const BORROWER_RATE: f64 = 12.5e6;
/// The borrower's own arithmetic, and its round trips to the bank.
const BORROWER_TIME: Duration = Duration::from_millis(220);
/// The processor time of a TLS handshake and a greeting, as a part of a session's.
const GREETING_WORK: f64 = 0.014;
/// The part of a session's processor time that the kernel takes for its bytes.
const KERNEL_WORK: f64 = 0.5;
/// How many times over the way to another region counts in a step, since TCP takes round trips to reach its speed.
const SLOW_START: f64 = 1.4;
/// The part of a core's deviation from its usual speed that is left after a second, and the most that is added.
const DRIFT: (f64, f64) = (0.9, 0.07);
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

/// How far a session is to go.
#[derive(Clone, Copy)]
pub(crate) enum Stretch {
    SetUp,
    Bulk,
    Whole,
}

/// That of every session.
pub(crate) fn plan() -> Plan {
    Plan::new(Mode::default(), REQUEST_BYTES).expect("the reference case has a plan")
}

struct Session {
    borrower: Contact,
    round_trip: Duration,
    admitted: Duration,
    /// Whether it was asked for during a login.
    is_prepared: bool,
    stretch: Stretch,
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
    /// The usual processor time of a session, and the part of that by which it is slower now.
    work: Duration,
    slower: f64,
    runnable: BTreeSet<Slot>,
    computing: bool,
    /// Until when the core is taken, by a step or by work that goes ahead of the next.
    core_busy_until: Duration,
    /// How long the link takes over a step's bytes.
    step_sending: Duration,
    link_busy_until: Duration,
}

impl Notary {
    pub fn new(id: usize, scenario: &Scenario) -> Self {
        let cost = plan().cost();
        // A capacity is measured with about three greetings for each proof.
        let capacity = scenario.capacity[id % scenario.capacity.len()];
        Self {
            id,
            name: format!("notary-{id}"),
            region: id % scenario.distances.names().len(),
            lost_at: None,
            admission: Admission::new(CAPACITY),
            sessions: BTreeMap::new(),
            cost,
            appends: scenario.appends,
            work: Duration::from_secs_f64(1.0 / capacity / (1.0 + 3.0 * GREETING_WORK)),
            slower: 0.0,
            runnable: BTreeSet::new(),
            computing: false,
            core_busy_until: Duration::ZERO,
            step_sending: Duration::from_secs_f64(cost.traffic as f64 / (scenario.link_mbit * 125e3)) / STEPS,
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
        self.occupy_core(GREETING_WORK, now);
        self.load(now)
    }

    /// Lets a second pass for the core's speed.
    pub fn drift(&mut self, rng: &mut impl Rng) {
        self.slower = DRIFT.0 * self.slower + rng.random_range(-DRIFT.1..DRIFT.1);
    }

    pub fn admit(
        &mut self,
        owner: Owner,
        priority: Priority,
        borrower: Contact,
        round_trip: Duration,
        agenda: &mut Agenda,
    ) -> Result<Slot, Full> {
        let cost = self.cost;
        let admitted = self.ledger(agenda.now).admit(owner, cost, priority).map(|slot| {
            let (computed, delivered, spent, held, parked) = Default::default();
            let session = Session {
                borrower,
                round_trip,
                admitted: agenda.now,
                is_prepared: priority.is_ahead(),
                stretch: Stretch::SetUp,
                computed,
                delivered,
                spent,
                held,
                parked,
            };
            self.sessions.insert(slot, session);
            agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
            slot
        });
        self.carry_on(agenda);
        admitted
    }

    /// Takes a session further.
    pub fn work(&mut self, slot: Slot, stretch: Stretch, agenda: &mut Agenda) {
        let Some(session) = self.sessions.get_mut(&slot) else { return };
        session.stretch = stretch;
        self.ledger(agenda.now);
        self.go_on(slot, agenda);
        self.carry_on(agenda);
    }

    /// The borrower has hung up.
    pub fn leave(&mut self, slot: Slot, agenda: &mut Agenda) {
        let Some(session) = self.sessions.remove(&slot) else { return };
        self.ledger(agenda.now).leave(slot, Some(session.spent));
        self.runnable.remove(&slot);
        self.carry_on(agenda);
    }

    /// What a session's borrower has received by `now`, counting a byte for each heartbeat.
    pub fn traffic(&self, slot: Slot, now: Duration) -> Option<Traffic> {
        let session = self.sessions.get(&slot)?;
        let heartbeats = 1 + (now - session.admitted).div_duration_f64(HEARTBEAT) as u64;
        let received = progress(session, self.cost).delivered + heartbeats;
        Some(Traffic { received, round_trips: session.delivered, ..Traffic::default() })
    }

    /// Falls silent, until its borrowers have left.
    pub fn lose(&mut self, agenda: &mut Agenda) {
        (self.lost_at, self.computing) = (Some(agenda.now), false);
        self.runnable.clear();
        for (slot, session) in std::mem::take(&mut self.sessions) {
            self.admission.leave(slot, Some(session.spent));
            agenda.at(agenda.now, session.borrower.event(borrower::Event::Silence));
        }
    }

    /// `stall` is when the log confirms nothing.
    pub fn handle(&mut self, slot: Slot, event: Event, stall: &Range<Duration>, agenda: &mut Agenda) {
        let now = agenda.now;
        self.ledger(now);
        self.computing &= !matches!(event, Event::Computed);
        let Some(session) = self.sessions.get_mut(&slot) else { return self.carry_on(agenda) };
        let Session { borrower, round_trip, spent, .. } = *session;
        match event {
            Event::Computed => {
                session.parked = true;
                session.computed += 1;
                self.occupy_core(KERNEL_WORK / f64::from(STEPS), now);
                self.send(slot, agenda);
            }
            Event::Delivered => {
                session.delivered += 1;
                if session.delivered == SET_UP_STEPS {
                    self.admission.wake(slot);
                }
                if session.delivered == STEPS {
                    self.admission.progress(slot, progress(session, self.cost));
                    self.admission.shrink(slot, spent);
                }
                self.go_on(slot, agenda);
            }
            Event::Heartbeat if session.delivered < STEPS => {
                self.admission.progress(slot, progress(session, self.cost));
                agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
            }
            Event::Heartbeat => {}
            Event::Committed => {
                // The pause ends with the first receipts, which are those that it held up.
                let append = |start: Duration| {
                    let end = start + self.appends / 2;
                    if stall.contains(&end) { stall.end } else { end }
                };
                agenda.at(append(append(now)) + round_trip, self.event(slot, Event::Attested));
            }
            Event::Attested => {
                self.sessions.remove(&slot);
                self.admission.leave(slot, Some(spent));
                agenda.at(now, borrower.event(borrower::Event::Proved));
            }
        }
        self.carry_on(agenda);
    }

    /// Begins a session's next step, or ends its stretch.
    fn go_on(&mut self, slot: Slot, agenda: &mut Agenda) {
        let Session { borrower, round_trip, is_prepared, stretch, delivered, .. } = self.sessions[&slot];
        match (stretch, delivered) {
            (Stretch::SetUp, SET_UP_STEPS) | (Stretch::Bulk, STEPS) => {
                agenda.at(agenda.now, borrower.event(borrower::Event::Done))
            }
            (Stretch::Whole, STEPS) => {
                let round_trips = 1 + if is_prepared { STEPS - SET_UP_STEPS } else { 0 };
                agenda.after(BORROWER_TIME + round_trip * round_trips, self.event(slot, Event::Committed));
            }
            _ => _ = self.runnable.insert(slot),
        }
    }

    fn ledger(&mut self, now: Duration) -> &mut Admission {
        self.admission.advance(now, self.runnable.len());
        &mut self.admission
    }

    /// Gives the core this `part` of a session's work.
    fn occupy_core(&mut self, part: f64, now: Duration) {
        self.core_busy_until = self.core_busy_until.max(now) + self.work.mul_f64(part * (1.0 + self.slower));
    }

    /// Obeys the admission's orders, and gives an idle core to the oldest session that wants it.
    fn carry_on(&mut self, agenda: &mut Agenda) {
        for (slot, order) in self.admission.take_orders() {
            if order == Order::Evict
                && let Some(session) = self.sessions.remove(&slot)
            {
                self.runnable.remove(&slot);
                agenda.at(agenda.now, session.borrower.event(borrower::Event::Evicted));
            }
            self.sessions.entry(slot).and_modify(|session| session.held = order == Order::Hold);
            self.send(slot, agenda);
        }
        if !self.computing
            && let Some(slot) = self.runnable.pop_first()
        {
            // The node's stopwatch also runs while the kernel has the core.
            let part = (1.0 - KERNEL_WORK) / f64::from(STEPS) * agenda.rng.random_range(0.5..1.5);
            self.occupy_core(part, agenda.now);
            let work = self.core_busy_until - agenda.now;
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
        let answer = ACCESS + (session.round_trip - ACCESS).mul_f64(SLOW_START);
        let answer = if session.is_prepared { answer * SET_UP_STEPS / STEPS } else { answer };
        let done = self.link_busy_until.max(agenda.now + answer.max(receiving));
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
