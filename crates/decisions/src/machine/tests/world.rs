//! A driver with a simulated clock. It checks the machine's promises at every action, whatever the test is about.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindnotary_trust::RootKey;
use blindnotary_wire::{Priority, Refusal};
use futures::FutureExt;

use super::fake::{Door, Fake, Fault, Job, Point, STEP, Session, failure, ms, plan};
use crate::{
    Advice, Error, Kind, Party,
    choice::{Chooser, Memory, PATIENCE, Reply},
    login::{budget::Budget, retry::Attempts, secrets::Secrets},
    machine::{Action, DIAL, Demand, Event, Expectation, Link, Machine, Notice, Roster},
    pulse::DOUBT,
};

const PERIOD: Duration = ms(5000);

/// What a test sets up.
#[derive(Clone, Debug)]
pub struct Scene {
    pub notaries: Vec<Fake>,
    /// Draws the order of the notaries. With none they are tried in theirs.
    pub seed: Option<u64>,
    /// Whether the list names regions. Notaries that are equally far share one.
    pub has_regions: bool,
    pub link_mbit: u64,
    /// How long the borrower's link pauses, at the end of every [`PERIOD`].
    pub pause: Duration,
    pub demand: Demand,
    /// The sessions that the login lost in earlier calls.
    pub spent: u32,
    pub login: Option<Login>,
}

#[derive(Clone, Copy, Debug)]
pub struct Login {
    pub ends: Duration,
    /// Whether its form is submitted without end.
    pub submits: bool,
    pub is_called_off: bool,
}

/// A scene as it is played, and its record.
pub struct World {
    scene: Scene,
    machine: Machine,
    pub now: Duration,
    pub budget: Budget,
    /// The index of each open link's address, and the link's patience.
    open: BTreeMap<Link, (usize, u32)>,
    unanswered: Vec<Link>,
    hello_links: Vec<Link>,
    due: VecDeque<(Duration, Option<Link>, Event)>,
    /// The session whose attestation is being looked up, or was.
    late: Option<Link>,
    resting: BTreeMap<usize, Duration>,
    caught: Vec<usize>,
    sessions: BTreeMap<Link, Session>,
    pub dials: Vec<(Duration, usize)>,
    pub hellos: Vec<(Duration, usize, Priority)>,
    pub notices: Vec<Notice>,
    pub setbacks: Vec<&'static str>,
    pub outcome: Result<(), Error>,
}

impl Scene {
    /// A GET with a random cookie, and so many sound notaries.
    pub fn new(notaries: usize) -> Self {
        let fake = |name| Fake {
            name,
            round_trip: ms(20),
            door: Door::Open,
            faults: Vec::new(),
            cuts_last_replies: 0,
            holds_lookups: false,
        };
        let demand = Demand {
            secrets: Secrets::Random,
            only_once: None,
            expectation: Expectation::EAGER,
            patience: PATIENCE,
        };
        Self {
            notaries: (0..notaries).map(fake).collect(),
            seed: None,
            has_regions: false,
            link_mbit: 100,
            pause: Duration::ZERO,
            demand,
            spent: 0,
            login: None,
        }
    }

    pub fn post(mut self) -> Self {
        self.demand.only_once = Some("POST".into());
        self
    }

    /// Adds a fault for the notary's next session that has none.
    pub fn fault(mut self, notary: usize, at: Point, fault: Fault) -> Self {
        self.notaries[notary].faults.insert(0, (at, fault));
        self
    }

    pub fn door(mut self, notary: usize, door: Door) -> Self {
        self.notaries[notary].door = door;
        self
    }

    pub fn login(self, ends: Duration, submits: bool) -> Self {
        Self { login: Some(Login { ends, submits, is_called_off: false }), ..self }
    }

    pub fn play(self) -> World {
        let mut world = World::new(self);
        let outcome = world.play();
        world.setbacks = world.machine.attempts().errors().map(Error::kind).collect();
        world.outcome = outcome.map_err(|error| world.machine.attempts().conclude(error));
        world.check_the_record();
        world
    }
}

impl World {
    fn new(scene: Scene) -> Self {
        let entry = |(port, fake): (usize, &Fake)| match scene.has_regions {
            true => format!("region-{}=fleet.test:{port}", fake.round_trip.as_millis()),
            false => format!("fleet.test:{port}"),
        };
        let listed = Vec::from_iter((1..).zip(&scene.notaries).map(entry));
        let memory = Memory::default();
        let chooser = match scene.seed {
            Some(seed) => Chooser::new(&listed, memory.clone(), seed, Duration::ZERO),
            None => Chooser::fixed(&listed, memory.clone(), Duration::ZERO),
        };
        let mut machine = Machine::new(Roster::new(RootKey::from_bytes([0; 32]), chooser, memory));
        let budget = Budget::resume(scene.spent);
        *machine.attempts() = Attempts::new(budget.clone(), true);
        let (now, open, unanswered, hello_links, due, late, resting, caught) = Default::default();
        let (sessions, dials, hellos, notices, setbacks) = Default::default();
        let outcome = Ok(());
        Self {
            scene,
            machine,
            now,
            budget,
            open,
            unanswered,
            hello_links,
            due,
            late,
            resting,
            caught,
            sessions,
            dials,
            hellos,
            notices,
            setbacks,
            outcome,
        }
    }

    /// In the order of their dials.
    pub fn sessions(&self) -> Vec<&Session> {
        self.sessions.values().collect()
    }

    /// The notary of each session that sent the request.
    pub fn senders(&self) -> Vec<usize> {
        self.sessions.values().filter(|it| it.sent.is_some()).map(|it| it.notary).collect()
    }

    pub fn count(&self, is_counted: impl Fn(&Notice) -> bool) -> usize {
        self.notices.iter().filter(|notice| is_counted(notice)).count()
    }

    fn play(&mut self) -> Result<(), Error> {
        if let Some(login) = self.scene.login {
            self.machine.stand_by(self.now, true, self.scene.demand.only_once.is_none());
            self.after(login.ends, None, Event::LoginEnded);
            self.after(login.ends, None, if login.is_called_off { Event::CalledOff } else { Event::Cued });
            let kept = self.drive();
            assert!(kept.is_ok() || !self.is_at_stake(), "a notary ended the call before the login had paid");
            if kept.is_err() || login.is_called_off {
                return kept;
            }
            assert!(self.now >= login.ends && self.open.len() <= 1);
        }
        self.machine.fetch(self.now, self.scene.demand.clone());
        let outcome = self.drive();
        assert!(self.open.is_empty(), "a connection was left open");
        assert!(outcome.is_err() || self.sessions.values().any(|it| it.is_logged && it.is_cleared));
        outcome
    }

    fn check_the_record(&self) {
        let Scene { demand, spent, .. } = &self.scene;
        let lost = self.sessions.values().filter(|it| it.is_lost()).count() as u32;
        assert_eq!(self.budget.spent(), spent + lost, "a lost session wasn't counted");
        assert!(lost <= demand.secrets.limit().saturating_sub(*spent), "the login lost too many sessions");
        let advice = self.outcome.as_ref().err().map(Error::advice);
        if demand.only_once.is_some() && !self.senders().is_empty() {
            assert_eq!(self.senders().len(), 1, "a POST was sent twice");
            assert!(matches!(advice, None | Some(Advice::CheckOutcome)), "{advice:?}");
        } else if lost > 0 && self.budget.left(demand.secrets) == 0 {
            assert!(matches!(advice, None | Some(Advice::LogInAgain)), "{advice:?}");
        }
    }

    fn is_at_stake(&self) -> bool {
        self.sessions.values().any(|it| it.exposed.is_some())
    }

    fn drive(&mut self) -> Result<(), Error> {
        loop {
            while let Some(action) = self.machine.next_action() {
                if let Action::Finish(outcome) = action {
                    self.due.clear();
                    self.sessions.values_mut().for_each(Session::stop);
                    return outcome;
                }
                self.carry_out(action);
            }
            let next = self.due.iter().position(|(at, ..)| *at <= self.now);
            let event = match next.and_then(|index| self.due.remove(index)) {
                Some((_, link, event)) => self.deliver(link, event),
                None if self.machine.deadline().is_some_and(|at| at <= self.now) => Event::Tick,
                None => {
                    self.step();
                    continue;
                }
            };
            for (&link, session) in &self.sessions {
                self.machine.observe(link, session.health);
            }
            self.machine.handle(self.now, event);
            assert!(self.machine.deadline().is_none_or(|at| at > self.now), "the machine would spin");
        }
    }

    /// Notes what the machine is about to learn.
    fn deliver(&mut self, link: Option<Link>, event: Event) -> Event {
        let Some(link) = link else { return event };
        let (index, patience) = self.open[&link];
        let fake = &mut self.scene.notaries[index];
        self.unanswered.retain(|&other| other != link);
        match &event {
            Event::Admitted(_) => {
                let session = self.sessions.entry(link).or_default();
                session.notary = fake.name;
                session.patience = patience;
                session.round_trip = fake.round_trip;
                session.faults.extend((fake.cuts_last_replies > 0).then_some((Point::LastReply, Fault::Cut)));
                session.faults.extend(fake.faults.pop());
                fake.cuts_last_replies = fake.cuts_last_replies.saturating_sub(1);
                session.admitted = self.now;
            }
            Event::Refused(_, refusal) if refusal.reason.is_temporary() => {
                self.resting.insert(index, self.now + ms(refusal.retry_after_ms.unwrap().into()));
            }
            Event::Failed(_, error) if error.cause() == Kind::NotaryMisbehaved => self.caught.push(fake.name),
            _ => {}
        }
        event
    }

    fn step(&mut self) {
        self.now += STEP;
        assert!(self.now < Duration::from_secs(1200), "the machine waits for ever");
        let downloads = self.sessions.values().filter(|it| it.downloads()).count().max(1) as u64;
        let (share, repeatable) =
            (self.scene.link_mbit.div_ceil(downloads), self.scene.demand.only_once.is_none());
        let is_paused = ms((self.now.as_millis() % PERIOD.as_millis()) as u64) + self.scene.pause >= PERIOD;
        let is_dial = |event: &Event| matches!(event, Event::Greeted(..) | Event::DialFailed { .. });
        let is_dialling = self.due.iter().any(|(.., event)| is_dial(event));
        self.due.iter_mut().filter(|(at, ..)| is_paused && *at >= self.now).for_each(|(at, ..)| *at += STEP);
        for (&link, session) in self.sessions.iter_mut().filter(|(_, it)| it.closed.is_none()) {
            session.health.pulse.is_dialling = is_dialling;
            if is_paused {
                session.thaws = session.thaws.max(self.now + STEP);
            }
            if let Some(event) = session.step(link, self.now, share, repeatable) {
                session.stop();
                self.due.push_back((self.now, Some(link), event));
            }
            let is_late =
                session.job == Job::Run && session.is_logged && session.health.pulse.unheard >= DOUBT;
            if is_late && self.late.replace(link) != Some(link) {
                let wait = if session.health.is_irreplaceable { ms(9000) } else { Duration::ZERO };
                self.due.push_back((self.now, Some(link), Event::AttestationLate(self.now + wait)));
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        const AT_ONCE: Duration = Duration::ZERO;
        match action {
            Action::AwaitPermit(request) => {
                let permit =
                    request.granted().now_or_never().expect("the last session's permit has been dropped");
                self.after(AT_ONCE, None, Event::Permit(permit));
            }
            Action::AwaitSubmission(link)
                if self.scene.login.unwrap().submits && self.budget.spent() == 0 =>
            {
                let permit = self.budget.permit(Secrets::Random).now_or_never().flatten().unwrap();
                self.after(ms(100), Some(link), Event::Permit(Ok(permit)));
            }
            Action::CheckLogin => self.after(AT_ONCE, None, Event::LoginAtStake(self.is_at_stake())),
            Action::Plan(_) => self.after(AT_ONCE, None, Event::Planned(Ok(plan()))),
            Action::Dial { link, address, .. } => self.dial(link, &address),
            Action::AwaitTurn { link, patience } => self.await_turn(link, patience),
            Action::Hello { link, priority, .. } => self.hello(link, priority),
            Action::LookUp(link) => self.look_up(link),
            Action::Work(link, work) => {
                self.cancel(link).begin(work);
                let permitted =
                    self.sessions.values().filter(|it| matches!(it.job, Job::Run | Job::Handshake));
                assert!(permitted.count() <= 1, "a spare met the server beside the first session");
            }
            Action::OfferSpare(link) => self.sessions.get_mut(&link).unwrap().has_spare = true,
            Action::GiveUp(link, error) => {
                assert!(!self.cancel(link).health.is_irreplaceable, "a last session was given up");
                self.after(AT_ONCE, Some(link), Event::Failed(link, error));
            }
            Action::Leave(link) => assert!(self.sessions[&link].closed.is_none()),
            Action::Close(link) => self.close(link),
            Action::Report(notice) => self.notices.push(notice),
            Action::AwaitSubmission(_) | Action::Propose(_) | Action::EndLookup | Action::Finish(_) => {}
        }
    }

    fn dial(&mut self, link: Link, address: &str) {
        let index = address.rsplit(':').next().unwrap().parse::<usize>().unwrap() - 1;
        self.open.insert(link, (index, 1));
        self.dials.push((self.now, index));
        let Fake { name, round_trip, door, .. } = self.scene.notaries[index];
        let failed = |worth_retrying| Event::DialFailed {
            link,
            error: failure(Kind::Unreachable, Party::Notary),
            worth_retrying,
        };
        let (delay, event) = match door {
            Door::Down(until) if self.now < until => (round_trip, failed(true)),
            Door::Hung => (DIAL, failed(false)),
            _ => (round_trip * 2, Event::Greeted(link, Reply { name: name.to_string(), ..Reply::default() })),
        };
        self.after(delay, Some(link), event);
    }

    /// The turn comes once the notary has answered whatever it was asked on another link.
    fn await_turn(&mut self, link: Link, patience: u32) {
        let (index, _) = self.open[&link];
        self.open.insert(link, (index, patience));
        let is_ahead = |other: &Link| self.unanswered.contains(other) && self.open[other].0 == index;
        let answers = self.due.iter().filter(|(_, other, _)| other.as_ref().is_some_and(is_ahead));
        match answers.map(|(at, ..)| *at).max() {
            Some(answered) => self.due.push_back((answered, Some(link), Event::Turn(link, None))),
            None => self.due.push_front((self.now, Some(link), Event::Turn(link, None))),
        }
    }

    fn hello(&mut self, link: Link, priority: Priority) {
        let (index, _) = self.open[&link];
        assert!(self.resting.get(&index).is_none_or(|until| *until <= self.now), "a hint was ignored");
        assert!(!self.caught.contains(&self.scene.notaries[index].name), "a caught notary was asked again");
        self.hello_links.push(link);
        self.hellos.push((self.now, index, priority));
        self.ask(link, Event::Admitted(link));
    }

    fn look_up(&mut self, link: Link) {
        if !self.scene.notaries[self.open[&link].0].holds_lookups && self.ask(link, Event::LookupOver) {
            // The attestation has come, so the session ends as if its own notary had sent it.
            let arrival = self.due.back().unwrap().0;
            self.sessions.get_mut(&self.late.unwrap()).unwrap().thaws = arrival + STEP;
        }
    }

    /// Returns whether the notary gives the answer that is `wanted`.
    fn ask(&mut self, link: Link, wanted: Event) -> bool {
        let Fake { round_trip, door, .. } = self.scene.notaries[self.open[&link].0];
        let rebuff = match door {
            Door::Refuses { reason, hint_ms, until } if self.now < until => Some(Event::Refused(
                link,
                Refusal { reason, retry_after_ms: Some(hint_ms), others: Vec::new(), place: None },
            )),
            Door::DropsHellos => Some(Event::Failed(link, failure(Kind::NotaryLost, Party::Notary))),
            _ => None,
        };
        let is_given = rebuff.is_none();
        self.unanswered.push(link);
        self.after(round_trip, Some(link), rebuff.unwrap_or(wanted));
        is_given
    }

    fn close(&mut self, link: Link) {
        let (index, _) = self.open.remove(&link).expect("a link is closed once");
        let is_called_off = self.scene.login.is_some_and(|login| login.is_called_off);
        let is_hello = self.unanswered.contains(&link) && self.hello_links.contains(&link);
        assert!(!is_hello || is_called_off, "a hello to notary {index} wasn't seen through");
        self.unanswered.retain(|&other| other != link);
        self.due.retain(|(_, other, _)| *other != Some(link));
        if let Some(session) = self.sessions.get_mut(&link) {
            assert!(!matches!(session.job, Job::Run | Job::Handshake), "a session with a permit was dropped");
            session.stop();
            session.closed = Some(self.now);
        }
    }

    /// Drops a session's work, and any answer to it.
    fn cancel(&mut self, link: Link) -> &mut Session {
        self.due.retain(|(_, other, _)| *other != Some(link));
        let session =
            self.sessions.get_mut(&link).filter(|it| it.closed.is_none()).expect("the session is open");
        session.stop();
        session
    }

    fn after(&mut self, delay: Duration, link: Option<Link>, event: Event) {
        self.due.push_back((self.now + delay, link, event));
    }
}
