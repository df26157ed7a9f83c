//! A borrower, who drives the client's machine on the model.
//!
//! A notary acts at the moment when the borrower hears of it. That shifts its clock by half a round trip, and
//! leaves a greeting's load as old, by the time of the hello, as it really is.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use blindnotary_client::choice::{Chooser, Memory, PATIENCE, Reply};
use blindnotary_client::machine::{
    self, Action, DIAL, Demand, Ending, Expectation, GLANCE, Link, Machine, Roster, Work,
};
use blindnotary_client::{Error, Kind, Party, Secrets};
use blindnotary_notary::admission::{Full, Owner, Request};
use blindnotary_session::Plan;
use blindnotary_trust::{PLACE_LIFETIME_MS, RootKey};
use blindnotary_wire::{Load, Priority, Reason, Refusal};
use futures::FutureExt;
use rand::RngExt;

use crate::connection::Connection;
use crate::notary::{Notary, OTHER_ROUND_TRIPS, Path, STEPS, Stretch};
use crate::report::Visit;
use crate::world::{self, Agenda, Fleet};

/// The bytes a second that a borrower can receive.
const USUAL_RATE: f64 = 12.5e6;
/// The same on a slow link, and what that adds to each round trip.
const SLOW_LINK: (f64, Duration) = (1e6, Duration::from_millis(80));

/// What happens on one of a borrower's connections.
pub(crate) enum Event {
    /// A greeting is due.
    Greeting,
    DialFailed,
    /// A hello reaches the notary.
    Hello(Priority),
    /// With how long the first in its tenant's line has waited.
    Admitted(Duration),
    Refused(Full),
    /// The session has got as far as it was told to.
    Done,
    Aborted,
    /// Nothing more will come.
    Silence,
    Proved,
}

/// How to reach a borrower who is in a session.
#[derive(Clone, Copy)]
pub(crate) struct Contact {
    id: usize,
    link: Link,
}

impl Contact {
    pub fn event(self, event: Event) -> world::Event {
        world::Event::Borrower { id: self.id, link: self.link, event }
    }
}

pub(crate) struct Borrower {
    id: usize,
    visit: Visit,
    plan: Plan,
    /// The time on its place in line.
    place: Option<Duration>,
    machine: Machine,
    connections: BTreeMap<Link, Connection>,
    is_fetching: bool,
    /// The tick that is in the agenda and still wanted.
    pub tick_at: Option<Duration>,
}

impl Borrower {
    /// A cold start: it remembers nothing of any notary.
    pub fn arrive(id: usize, visit: Visit, request: usize, fleet: &Fleet, agenda: &mut Agenda) -> Self {
        let (memory, now) = (Memory::default(), agenda.now);
        let chooser = Chooser::new(&fleet.listed, memory.clone(), agenda.rng.random(), now);
        let machine = Machine::new(Roster::new(RootKey::from_bytes([0; 32]), chooser, memory));
        let plan = fleet.scenario.plan(request);
        let mut borrower = Self {
            id,
            visit,
            plan,
            place: None,
            machine,
            connections: BTreeMap::new(),
            is_fetching: false,
            tick_at: Some(now),
        };
        if visit.began_early {
            borrower.machine.stand_by(now, true, true);
            agenda.at(visit.arrived, world::Event::LoginEnds(id));
        } else {
            borrower.fetch(now);
        }
        agenda.at(now, world::Event::Tick(id));
        borrower
    }

    /// Like [`tell`](Self::tell), for the end of its login.
    pub fn end_login(&mut self, fleet: &mut Fleet, agenda: &mut Agenda) -> Option<Visit> {
        self.machine.handle(agenda.now, machine::Event::LoginEnded);
        self.tell(machine::Event::Cued, fleet, agenda)
    }

    /// Like [`tell`](Self::tell), for what happens on a connection.
    pub fn handle(
        &mut self,
        link: Link,
        event: Event,
        fleet: &mut Fleet,
        agenda: &mut Agenda,
    ) -> Option<Visit> {
        let contact = Contact { id: self.id, link };
        let connection = self.connections.get_mut(&link)?;
        let id = connection.notary;
        let is_lost = fleet.notaries[id].lost_at.is_some();
        let event = match event {
            Event::Greeting if is_lost => {
                agenda.after(DIAL - connection.dial_time, contact.event(Event::DialFailed));
                return None;
            }
            Event::Greeting => {
                self.visit.greetings += 1;
                machine::Event::Greeted(link, greeting(id, fleet, agenda))
            }
            Event::DialFailed => {
                machine::Event::DialFailed { link, error: failure(Kind::Unreachable), worth_retrying: false }
            }
            Event::Hello(priority) if !is_lost => self.hello(contact, priority, fleet, agenda),
            Event::Admitted(front) => {
                self.place =
                    self.place.or(connection.asked.map(|since| since.min(agenda.now.saturating_sub(front))));
                machine::Event::Admitted(link)
            }
            Event::Refused(full) => self.refused(link, full, fleet, agenda),
            Event::Hello(_) | Event::Silence => {
                self.visit.lost_at = self.visit.lost_at.or(connection.is_working().then_some(agenda.now));
                connection.is_silent = true;
                machine::Event::Tick
            }
            Event::Done => machine::Event::Done(link),
            Event::Aborted => connection.fail(link, failure(Kind::NotaryLost)),
            Event::Proved => {
                self.visit.near = fleet.notaries[id].region == self.visit.region;
                machine::Event::Ended(link, Ending::Served { caught: None })
            }
        };
        self.tell(event, fleet, agenda)
    }

    /// Tells the machine, and does as it says until it must wait. Returns how the visit went, once that is over.
    pub fn tell(&mut self, event: machine::Event, fleet: &mut Fleet, agenda: &mut Agenda) -> Option<Visit> {
        let now = agenda.now;
        for (&link, connection) in &mut self.connections {
            self.machine.observe(link, connection.health(&fleet.notaries, now));
        }
        let mut events = vec![event];
        while let Some(event) = events.pop().or_else(|| self.give_up_a_silent_one()) {
            if let machine::Event::Done(link) = &event {
                self.connection(*link).rest();
            }
            self.machine.handle(now, event);
            while let Some(action) = self.machine.next_action() {
                match action {
                    Action::Finish(Ok(())) if !self.is_fetching => {
                        events.clear();
                        self.fetch(now);
                    }
                    Action::Finish(outcome) => {
                        let wait = outcome.ok().map(|()| now - self.visit.arrived);
                        return Some(Visit { wait, refusals: self.machine.refusals(), ..self.visit });
                    }
                    action => events.extend(self.carry_out(action, fleet, agenda)),
                }
            }
        }
        let glance = self.connections.values().any(Connection::waits_in_vain).then_some(now + GLANCE);
        let tick_at = self.machine.deadline().into_iter().chain(glance).min();
        if let Some(time) = tick_at.filter(|_| tick_at != self.tick_at) {
            agenda.at(time, world::Event::Tick(self.id));
        }
        self.tick_at = tick_at;
        None
    }

    fn fetch(&mut self, now: Duration) {
        self.is_fetching = true;
        let demand = Demand {
            secrets: Secrets::Random,
            only_once: None,
            expectation: Expectation::EAGER,
            patience: PATIENCE,
        };
        self.machine.fetch(now, demand);
    }

    /// Returns the action's answer, if that takes no time.
    fn carry_out(
        &mut self,
        action: Action,
        fleet: &mut Fleet,
        agenda: &mut Agenda,
    ) -> Option<machine::Event> {
        let (id, visit) = (self.id, self.visit);
        // A round trip varies a little, as it does on a real link.
        let mut round_trip = |notary| {
            path(visit, notary, fleet).round_trip + Duration::from_micros(agenda.rng.random_range(0..4000))
        };
        match action {
            Action::AwaitPermit(request) => {
                return request.granted().now_or_never().map(machine::Event::Permit);
            }
            Action::CheckLogin => return Some(machine::Event::LoginAtStake(false)),
            Action::Plan(_) => return Some(machine::Event::Planned(Ok(self.plan))),
            Action::AwaitTurn { link, patience } => {
                self.connection(link).patience = patience;
                return Some(machine::Event::Turn(link, None));
            }
            Action::Work(link, work) => return self.work(link, work, fleet, agenda),
            Action::GiveUp(link, error) => return Some(self.connection(link).fail(link, error)),
            Action::Dial { link, address, .. } => {
                let notary = Notary::at(&address);
                let dial_time = 2 * round_trip(notary);
                self.connections.insert(link, Connection::new(notary, dial_time));
                agenda.after(dial_time, Contact { id, link }.event(Event::Greeting));
            }
            Action::Hello { link, priority, .. } => {
                let round_trip = round_trip(self.connection(link).notary);
                agenda.after(round_trip, Contact { id, link }.event(Event::Hello(priority)));
            }
            Action::Close(link) => {
                let connection = self.connections.remove(&link)?;
                fleet.notaries[connection.notary].leave(connection.slot?, agenda);
            }
            // Its borrowers give no notice of a login's end, have no relays, and lose no attestation.
            Action::AwaitSubmission(_) | Action::OfferSpare(_) | Action::LookUp(_) | Action::EndLookup => {}
            Action::Propose(_) | Action::Leave(_) | Action::Report(_) | Action::Finish(_) => {}
        }
        None
    }

    fn work(
        &mut self,
        link: Link,
        work: Work,
        fleet: &mut Fleet,
        agenda: &mut Agenda,
    ) -> Option<machine::Event> {
        let connection = self.connection(link);
        let stretch = match work {
            Work::SetUp => Some(Stretch::SetUp),
            Work::Complete => Some(Stretch::Bulk),
            Work::Run(..) => Some(Stretch::Whole),
            Work::Hold { .. } => None,
            Work::Inspect { .. } | Work::Handshake(_) => return Some(machine::Event::Done(link)),
        };
        if let Some((slot, stretch)) = connection.slot.zip(stretch) {
            fleet.notaries[connection.notary].work(slot, stretch, agenda);
        }
        connection.begin(link, work)
    }

    fn give_up_a_silent_one(&mut self) -> Option<machine::Event> {
        let (&link, connection) = self.connections.iter_mut().find(|(_, it)| it.is_gone())?;
        Some(connection.fail(link, failure(Kind::NotarySilent)))
    }

    /// Hands a hello to its notary.
    fn hello(
        &mut self,
        contact: Contact,
        priority: Priority,
        fleet: &mut Fleet,
        agenda: &mut Agenda,
    ) -> machine::Event {
        let id = self.connection(contact.link).notary;
        let address = (self.visit.region << 20) as u32 + self.id as u32 % fleet.scenario.addresses;
        let origin = IpAddr::from(Ipv4Addr::from_bits(address)).into();
        let owner = Owner { tenant: self.visit.tenant.to_string().into(), origin };
        let now = agenda.now;
        self.connection(contact.link).asked = (!priority.is_low).then_some(now);
        self.place.take_if(|since| now - *since >= Duration::from_millis(PLACE_LIFETIME_MS));
        if fleet.is_closed(now) {
            let retry_after = Duration::from_secs_f64(agenda.rng.random_range(0.5..1.5));
            return self.refused(
                contact.link,
                Full { reason: Reason::LogUnavailable, retry_after },
                fleet,
                agenda,
            );
        }
        let waited = self.place.filter(|_| !priority.is_low).map_or(Duration::ZERO, |since| now - since);
        let mut path = path(self.visit, id, fleet);
        let request = Request {
            owner,
            ticket: None,
            cost: self.plan.cost(),
            priority,
            waited,
            round_trip: path.round_trip,
        };
        if let Ok(tables) = Plan::new(self.plan.mode(), self.plan.request_capacity()) {
            path.own_time += self.plan.round_trips().saturating_sub(tables.round_trips()) * path.round_trip;
            path.trips_in_a_step *= f64::from(tables.round_trips() - OTHER_ROUND_TRIPS) / f64::from(STEPS);
        }
        self.connection(contact.link).slot = Some(fleet.notaries[id].ask(request, contact, path, agenda));
        machine::Event::Tick
    }

    fn refused(&mut self, link: Link, full: Full, fleet: &Fleet, agenda: &mut Agenda) -> machine::Event {
        let connection = self.connection(link);
        connection.slot = None;
        let (notary, asked) = (connection.notary, connection.asked);
        self.place = self.place.or(asked);
        self.visit.in_vain = self.visit.in_vain.max(asked.map_or(Duration::ZERO, |time| agenda.now - time));
        let others = fleet.others(notary, &mut agenda.rng);
        let retry_after_ms = Some(full.retry_after.as_millis() as u32);
        machine::Event::Refused(link, Refusal { reason: full.reason, retry_after_ms, others, place: None })
    }

    fn connection(&mut self, link: Link) -> &mut Connection {
        self.connections.get_mut(&link).expect("the machine names only open links")
    }
}

fn path(visit: Visit, notary: usize, fleet: &Fleet) -> Path {
    let (rate, delay) = if visit.is_slow { SLOW_LINK } else { (USUAL_RATE, Duration::ZERO) };
    Path {
        round_trip: fleet.round_trip(visit.region, notary) + delay,
        rate,
        trips_in_a_step: fleet.scenario.slow_start,
        own_time: fleet.scenario.own_time,
    }
}

fn greeting(id: usize, fleet: &mut Fleet, agenda: &mut Agenda) -> Reply {
    let others = fleet.others(id, &mut agenda.rng);
    let is_closed = fleet.is_closed(agenda.now);
    let notary = &mut fleet.notaries[id];
    let load = if is_closed { Load::CLOSED } else { notary.greet(agenda.now) };
    let region = Some(fleet.scenario.distances.names()[notary.region].clone());
    Reply { name: notary.name.clone(), region, load, others }
}

fn failure(kind: Kind) -> Error {
    Error::new(kind, Party::Notary, kind.name()).transient()
}
