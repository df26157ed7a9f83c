//! A notary with one core and one link, which drives the node's admission as the node does.
//!
//! A session's heavy part is a number of equal steps. Each computes, in the node's order, then sends, first come
//! first served, and then waits a round trip. Sending and greeting take the core too, ahead of any step, and the
//! core's speed drifts. The numbers are fitted to virtual machines of one core.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::Division;
use blindnotary_notary::Capacity;
use blindnotary_notary::admission::{Admission, Order, Progress, Request, Runnable, Slot, TICK};
use blindnotary_session::Cost;
use blindnotary_trust::NodeId;
use blindnotary_wire::{HEARTBEAT, Load, Traffic};
use rand::{Rng, RngExt};

use crate::borrower::{self, Contact};
use crate::scenario::{REFERENCE_REQUEST, Scenario};
use crate::world::{self, ACCESS, Agenda};

pub(crate) const STEPS: u32 = 22;
/// The steps before the key exchange. A prepared session has their round trips behind it, and has done the arithmetic and the bytes of all.
pub(crate) const SET_UP_STEPS: u32 = 5;
/// How long the steps after those may take.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(25);
/// The part of a session's processor time that the kernel takes for its bytes.
const KERNEL_WORK: f64 = 0.5;
/// A session's round trips outside its steps: two for the dial, and the hello, the commitment and the attestation.
pub(crate) const OTHER_ROUND_TRIPS: u32 = 5;
/// The part of a core's deviation from its usual speed that is left after a second, and the most that is added.
const DRIFT: (f64, f64) = (0.9, 0.07);

/// What happens to a session.
pub(crate) enum Event {
    /// The queue is served. This belongs to no session.
    Tick,
    Computed,
    Delivered,
    /// A session that was paused looks again.
    Retry,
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

/// The way to a borrower.
#[derive(Clone, Copy)]
pub(crate) struct Path {
    pub round_trip: Duration,
    /// The bytes a second that the borrower can receive.
    pub rate: f64,
    /// How many times the way to another region counts in each step.
    pub trips_in_a_step: f64,
    /// What the borrower adds to the steps.
    pub own_time: Duration,
}

/// A session, or a hello that waits.
struct Session {
    borrower: Contact,
    tenant: Arc<str>,
    path: Path,
    cost: Cost,
    asked: Duration,
    started: Duration,
    /// When it is aborted, unless its last step has arrived.
    deadline: Duration,
    /// When the step that is on its way left, and when it arrives.
    flight: Range<Duration>,
    /// Whether it was asked for during a login.
    is_prepared: bool,
    stretch: Stretch,
    /// The steps whose bytes are ready, and those whose bytes have arrived.
    computed: u32,
    delivered: u32,
    spent: Duration,
}

pub(crate) struct Notary {
    id: usize,
    pub name: String,
    pub region: usize,
    pub lost_at: Option<Duration>,
    admission: Admission,
    sessions: BTreeMap<Slot, Session>,
    is_ticking: bool,
    appends: Duration,
    greeting: Duration,
    /// The usual seconds of the core for each byte sent, and the part of that by which it is slower now.
    work_per_byte: f64,
    slower: f64,
    /// The sessions that want the core, and since when. Heavy tenants' come last. Those past their set-up come first, and then the oldest.
    runnable: BTreeMap<(bool, Reverse<bool>, Duration, Slot), Duration>,
    computing: bool,
    /// Until when the core is taken, by a step or by work that goes ahead of the next.
    core_busy_until: Duration,
    /// The bytes a second that the link sends.
    link_rate: f64,
    link_busy_until: Duration,
}

impl Notary {
    pub fn new(id: usize, scenario: &Scenario) -> Self {
        let reference = scenario.plan(REFERENCE_REQUEST).cost().traffic as f64;
        let link_rate = scenario.link_mbit * 125e3;
        let admission = Admission::new(Capacity {
            threads: 1,
            memory: 2 << 30,
            sessions: 8192,
            bandwidth: (!scenario.unstated).then_some(link_rate as u64),
        });
        // A capacity is measured with about three greetings for each proof.
        let capacity = scenario.capacity[id % scenario.capacity.len()];
        Self {
            id,
            name: format!("notary-{id}"),
            region: id % scenario.distances.names().len(),
            lost_at: None,
            admission,
            sessions: BTreeMap::new(),
            is_ticking: false,
            appends: scenario.appends,
            greeting: scenario.greeting,
            work_per_byte: (1.0 / capacity - 3.0 * scenario.greeting.as_secs_f64()).max(0.0) / reference,
            slower: 0.0,
            runnable: BTreeMap::new(),
            computing: false,
            core_busy_until: Duration::ZERO,
            link_rate,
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

    /// Tells the leader of its tenants, if it is crowded.
    pub fn share_demand(&mut self, division: &mut Division, now: Duration) {
        if let Some(report) = self.ledger(now).take_demand() {
            let id = NodeId::from_bytes((self.id as u64).to_be_bytes());
            self.admission.set_heavy(division.note(now, id, &report));
        }
    }

    /// The load for a greeting.
    pub fn greet(&mut self, now: Duration) -> Load {
        self.occupy_core(self.greeting.as_secs_f64(), now);
        self.load(now)
    }

    /// Lets a second pass for the core's speed.
    pub fn drift(&mut self, rng: &mut impl Rng) {
        self.slower = DRIFT.0 * self.slower + rng.random_range(-DRIFT.1..DRIFT.1);
    }

    /// Takes a hello. Its borrower hears the answer when the admission gives one.
    pub fn ask(&mut self, request: Request, borrower: Contact, path: Path, agenda: &mut Agenda) -> Slot {
        let (computed, delivered, spent, flight) = Default::default();
        let session = Session {
            borrower,
            tenant: request.owner.tenant.clone(),
            path,
            cost: request.cost,
            asked: agenda.now,
            started: agenda.now,
            deadline: Duration::MAX,
            flight,
            is_prepared: request.priority.is_ahead(),
            stretch: Stretch::SetUp,
            computed,
            delivered,
            spent,
        };
        let slot = self.ledger(agenda.now).ask(request);
        self.sessions.insert(slot, session);
        self.carry_on(agenda);
        slot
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
        self.sessions.remove(&slot);
        self.ledger(agenda.now).leave(slot);
        self.runnable.retain(|(.., other), _| *other != slot);
        self.carry_on(agenda);
    }

    /// What a session's borrower has received by `now`, counting a byte for each heartbeat.
    pub fn traffic(&self, slot: Slot, now: Duration) -> Option<Traffic> {
        let session = self.sessions.get(&slot)?;
        let heartbeats = 1 + (now - session.asked).div_duration_f64(HEARTBEAT) as u64;
        let received = session.progress(now).delivered + heartbeats;
        Some(Traffic { received, round_trips: session.delivered, ..Traffic::default() })
    }

    /// Falls silent, until its borrowers have left.
    pub fn lose(&mut self, agenda: &mut Agenda) {
        (self.lost_at, self.computing) = (Some(agenda.now), false);
        self.runnable.clear();
        for (slot, session) in std::mem::take(&mut self.sessions) {
            self.admission.leave(slot);
            agenda.at(agenda.now, session.borrower.event(borrower::Event::Silence));
        }
    }

    /// `stall` is when the log confirms nothing.
    pub fn handle(&mut self, slot: Slot, event: Event, stall: &Range<Duration>, agenda: &mut Agenda) {
        let now = agenda.now;
        self.ledger(now);
        self.computing &= !matches!(event, Event::Computed);
        if matches!(event, Event::Tick) {
            self.is_ticking = false;
            self.admission.serve();
        }
        let Some(session) = self.sessions.get_mut(&slot) else { return self.carry_on(agenda) };
        let Session { borrower, path, cost, spent, .. } = *session;
        match event {
            Event::Computed => {
                session.computed += 1;
                self.occupy_core(KERNEL_WORK * self.step_work(cost), now);
                self.send(slot, agenda);
            }
            Event::Delivered => {
                session.delivered += 1;
                if session.delivered == SET_UP_STEPS {
                    session.deadline = now + HANDSHAKE_LIMIT;
                    self.admission.wake(slot);
                }
                if session.delivered == STEPS {
                    self.admission.progress(slot, session.progress(now));
                    self.admission.shrink(slot, spent);
                }
                self.go_on(slot, agenda);
            }
            Event::Heartbeat if session.delivered < STEPS && now >= session.deadline => {
                agenda.at(now, borrower.event(borrower::Event::Aborted));
                self.leave(slot, agenda);
            }
            Event::Heartbeat if session.delivered < STEPS => {
                self.admission.progress(slot, session.progress(now));
                agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
            }
            Event::Heartbeat | Event::Tick => {}
            Event::Retry => self.go_on(slot, agenda),
            Event::Committed => {
                // The pause ends with the first receipts, which are those that it held up.
                let append = |start: Duration| {
                    let end = start + self.appends / 2;
                    if stall.contains(&end) { stall.end } else { end }
                };
                agenda.at(append(append(now)) + path.round_trip, self.event(slot, Event::Attested));
            }
            Event::Attested => {
                self.sessions.remove(&slot);
                self.admission.leave(slot);
                agenda.at(now, borrower.event(borrower::Event::Proved));
            }
        }
        self.carry_on(agenda);
    }

    /// Begins a session's next step, or ends its stretch.
    fn go_on(&mut self, slot: Slot, agenda: &mut Agenda) {
        let Session { borrower, path, started, is_prepared, stretch, delivered, .. } = self.sessions[&slot];
        match (stretch, delivered) {
            (Stretch::SetUp, SET_UP_STEPS) | (Stretch::Bulk, STEPS) => {
                agenda.at(agenda.now, borrower.event(borrower::Event::Done))
            }
            (Stretch::Whole, STEPS) => {
                let round_trips = 1 + if is_prepared { STEPS - SET_UP_STEPS } else { 0 };
                agenda
                    .after(path.own_time + path.round_trip * round_trips, self.event(slot, Event::Committed));
            }
            _ if self.admission.is_paused(slot) => agenda.after(HEARTBEAT, self.event(slot, Event::Retry)),
            _ => {
                let is_heavy = self.admission.is_heavy(&self.sessions[&slot].tenant);
                self.runnable
                    .insert((is_heavy, Reverse(delivered >= SET_UP_STEPS), started, slot), agenda.now);
            }
        }
    }

    fn ledger(&mut self, now: Duration) -> &mut Admission {
        let longest_wait = self.runnable.values().min().map_or(Duration::ZERO, |since| now - *since);
        self.admission.advance(now, Runnable { count: self.runnable.len(), longest_wait });
        &mut self.admission
    }

    /// The seconds that the core usually takes over one step of a session.
    fn step_work(&self, cost: Cost) -> f64 {
        self.work_per_byte * cost.traffic as f64 / f64::from(STEPS)
    }

    /// Gives the core work that usually takes so many `seconds`.
    fn occupy_core(&mut self, seconds: f64, now: Duration) {
        self.core_busy_until =
            self.core_busy_until.max(now) + Duration::from_secs_f64(seconds * (1.0 + self.slower));
    }

    /// Obeys the admission's orders, and gives an idle core to the first session that wants it.
    fn carry_on(&mut self, agenda: &mut Agenda) {
        for (slot, order) in self.admission.take_orders() {
            let Some(&Session { borrower, .. }) = self.sessions.get(&slot) else { continue };
            let news = match order {
                Order::Start => borrower::Event::Admitted(self.admission.front(&self.sessions[&slot].tenant)),
                Order::Refuse(full) => borrower::Event::Refused(full),
                Order::Evict => borrower::Event::Aborted,
            };
            agenda.at(agenda.now, borrower.event(news));
            if order == Order::Start {
                self.sessions.entry(slot).and_modify(|session| session.started = agenda.now);
                agenda.after(HEARTBEAT, self.event(slot, Event::Heartbeat));
            } else {
                self.sessions.remove(&slot);
                self.runnable.retain(|(.., other), _| *other != slot);
            }
        }
        if self.admission.waiting() > 0 && !std::mem::replace(&mut self.is_ticking, true) {
            agenda.after(TICK, self.event(0, Event::Tick));
        }
        if !self.computing
            && let Some(((.., slot), _)) = self.runnable.pop_first()
        {
            // The node's stopwatch also runs while the kernel has the core.
            let part = (1.0 - KERNEL_WORK) * agenda.rng.random_range(0.5..1.5);
            self.occupy_core(part * self.step_work(self.sessions[&slot].cost), agenda.now);
            let work = self.core_busy_until - agenda.now;
            self.sessions.entry(slot).and_modify(|session| session.spent += work);
            self.computing = true;
            agenda.after(work, self.event(slot, Event::Computed));
        }
        self.ledger(agenda.now);
    }

    /// Puts a step's bytes on the link.
    fn send(&mut self, slot: Slot, agenda: &mut Agenda) {
        let Some(session) = self.sessions.get_mut(&slot) else { return };
        let time_at = |rate: f64| Duration::from_secs_f64(session.cost.traffic as f64 / rate) / STEPS;
        self.link_busy_until = self.link_busy_until.max(agenda.now) + time_at(self.link_rate);
        let receiving = time_at(session.path.rate);
        // Bytes stream ahead of the answers, so the slowest of the three sets a step's length.
        let answer = ACCESS + (session.path.round_trip - ACCESS).mul_f64(session.path.trips_in_a_step);
        let answer = if session.is_prepared { answer * SET_UP_STEPS / STEPS } else { answer };
        let done = self.link_busy_until.max(agenda.now + answer.max(receiving));
        session.flight = agenda.now..done;
        agenda.at(done, self.event(slot, Event::Delivered));
    }

    fn event(&self, slot: Slot, event: Event) -> world::Event {
        world::Event::Session { notary: self.id, slot, event }
    }
}

impl Session {
    /// A step's bytes arrive evenly over its flight.
    fn progress(&self, now: Duration) -> Progress {
        let bytes = |steps: f64| (self.cost.traffic as f64 * steps / f64::from(STEPS)) as u64;
        let Range { start, end } = self.flight;
        let on_the_way = match self.computed > self.delivered {
            true => (now - start).div_duration_f64(end - start),
            false => 0.0,
        };
        Progress {
            produced: bytes(self.computed.into()),
            delivered: bytes(f64::from(self.delivered) + on_the_way),
            transferring: self.delivered < STEPS,
        }
    }
}
