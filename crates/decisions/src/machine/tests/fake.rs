//! Notaries that behave as a test says, and their sessions.

use std::time::Duration;

use blindnotary_session::{Mode, Plan};
use blindnotary_wire::{HEARTBEAT, Reason, Traffic};

use crate::{
    Error, Kind, Party,
    login::passed::Passed,
    machine::{Ending, Event, Expectation, Exposure, Health, Link, Permit, Stakes, Work},
};

/// How far the clock moves at a time.
pub const STEP: Duration = ms(10);
pub const NEVER: Duration = Duration::from_secs(1 << 20);
/// The download of a set-up's first part.
const SET_UP_BYTES: u64 = 1_500_000;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn plan() -> Plan {
    Plan::new(Mode::default(), 2048).unwrap()
}

pub fn failure(kind: Kind, party: Party) -> Error {
    Error::new(kind, party, kind.name()).transient()
}

#[derive(Clone, Debug)]
pub struct Fake {
    /// Several addresses may lead to the notary with this number.
    pub name: usize,
    pub round_trip: Duration,
    pub door: Door,
    /// What happens to its next sessions, the last one first.
    pub faults: Vec<(Point, Fault)>,
    /// How many of its next sessions it also cuts at their last reply.
    pub cuts_last_replies: u32,
    /// Whether it leaves every lookup unanswered.
    pub holds_lookups: bool,
}

/// What a notary does about newcomers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Door {
    Open,
    /// Its dials fail at once, until this time.
    Down(Duration),
    Hung,
    DropsHellos,
    Refuses {
        reason: Reason,
        hint_ms: u32,
        until: Duration,
    },
}

/// When a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Point {
    SetUp,
    Idle,
    KeyExchange,
    RequestSent,
    /// The attestation is in the log.
    LastReply,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Cut,
    Freeze(Duration),
    /// From then on it sends at this many Mbit/s.
    Slow(u64),
    /// It says for so long that it can't reach the log, and attests nothing meanwhile.
    LosesLog(Duration),
    Cheat,
    RelayFreezes,
    PagePauses,
    OtherMode,
}

/// What a session has been told to do.
#[derive(Clone, Copy, PartialEq, Default)]
pub enum Job {
    #[default]
    None,
    Download(u64),
    Hold,
    Handshake,
    Run,
}

/// An admitted session. It outlives its link, as a record.
#[derive(Default)]
pub struct Session {
    pub notary: usize,
    pub job: Job,
    pub patience: u32,
    pub round_trip: Duration,
    /// The last one strikes first.
    pub faults: Vec<(Point, Fault)>,
    pub bytes: u64,
    pub health: Health,
    pub admitted: Duration,
    pub struck: Option<Duration>,
    pub exposed: Option<Duration>,
    pub sent: Option<Duration>,
    pub closed: Option<Duration>,
    pub is_cleared: bool,
    pub is_logged: bool,
    pub has_spare: bool,
    mbit: Option<u64>,
    pub thaws: Duration,
    log_returns: Duration,
    relay_froze: Option<Duration>,
    heartbeats: u64,
    permit: Option<Permit>,
    exposure: Option<Exposure>,
    stakes: Option<Stakes>,
}

impl Session {
    pub fn begin(&mut self, work: Work) {
        self.job = match work {
            Work::SetUp => Job::Download(SET_UP_BYTES),
            Work::Complete => Job::Download(whole()),
            Work::Inspect { .. } => Job::Download(0),
            Work::Hold { .. } => Job::Hold,
            Work::Handshake(permit) => {
                self.permit = Some(permit);
                Job::Handshake
            }
            Work::Run(permit, stakes) => {
                assert!(self.stakes.replace(stakes).is_none(), "a session was run twice");
                self.permit = Some(permit);
                Job::Run
            }
        };
    }

    /// Drops its work, and so its permit.
    pub fn stop(&mut self) {
        self.job = Job::None;
        self.permit = None;
        self.exposure = None;
    }

    /// Its notary has passed every check.
    pub fn clear(&mut self) {
        self.is_cleared = true;
        self.exposure.take().unwrap().clear(Passed::assumed());
    }

    /// Whether a notary could have tested a guess in it, and it didn't end well.
    pub fn is_lost(&self) -> bool {
        self.exposed.is_some() && !self.is_cleared
    }

    pub fn downloads(&self) -> bool {
        !matches!(self.job, Job::None | Job::Hold) && self.bytes < whole()
    }

    /// Lets a step pass, with this much of the borrower's link. Gives the event that ends its work.
    pub fn step(&mut self, link: Link, now: Duration, link_mbit: u64, repeatable: bool) -> Option<Event> {
        if now >= self.thaws {
            self.heartbeats = now.div_duration_f64(HEARTBEAT) as u64 + 1;
            if self.downloads() {
                let mbit = link_mbit.min(self.mbit.unwrap_or(u64::MAX));
                self.bytes = whole().min(self.bytes + mbit * 125 * STEP.as_millis() as u64);
            }
        }
        let waiting = self.job != Job::None;
        let traffic = Traffic {
            received: self.bytes + self.heartbeats,
            waiting,
            lacks_log: now < self.log_returns,
            ..Traffic::default()
        };
        self.health.pulse.expects_bulk = self.downloads();
        self.health.pulse.observe(now, traffic, self.round_trip);
        if !waiting {
            return None;
        }
        if self.health.pulse.is_gone(self.round_trip * 2, self.patience, true) {
            return Some(self.fail(link, Kind::NotarySilent));
        }
        self.strike(link, now).or_else(|| self.go_on(link, now, repeatable))
    }

    fn strike(&mut self, link: Link, now: Duration) -> Option<Event> {
        let point = match self.job {
            _ if self.is_logged => Point::LastReply,
            _ if self.sent.is_some() => Point::RequestSent,
            _ if self.exposure.is_some() => Point::KeyExchange,
            Job::Hold => Point::Idle,
            _ => Point::SetUp,
        };
        let (_, fault) = self.faults.pop_if(|(at, _)| *at == point)?;
        self.struck = Some(now);
        let may_be_excused = self.sent.is_some() && self.stakes.is_some_and(|it| it.may_be_excused);
        match fault {
            Fault::Cut => return Some(self.fail(link, Kind::NotaryLost)),
            Fault::Cheat => return Some(self.fail(link, Kind::NotaryMisbehaved)),
            Fault::Freeze(length) => self.thaws = now + length,
            Fault::LosesLog(length) => self.log_returns = now + length,
            Fault::Slow(mbit) => self.mbit = Some(mbit),
            Fault::RelayFreezes if may_be_excused => self.relay_froze = Some(now),
            Fault::PagePauses if may_be_excused => {
                self.clear();
                return Some(Event::Ended(link, Ending::TooEarly(Expectation::ONCE)));
            }
            Fault::OtherMode if self.job == Job::Run && point == Point::SetUp => {
                return Some(Event::Ended(link, Ending::OtherMode));
            }
            Fault::RelayFreezes | Fault::PagePauses | Fault::OtherMode => {}
        }
        None
    }

    fn go_on(&mut self, link: Link, now: Duration, repeatable: bool) -> Option<Event> {
        if let Some(froze) = self.relay_froze {
            self.health.relay_unheard = now - froze;
            if self.health.relay_unheard < ms(if self.has_spare { 750 } else { 9000 }) {
                return None;
            }
            self.clear();
            return Some(Event::Failed(link, failure(Kind::RelayLost, Party::Relay)));
        }
        match self.job {
            Job::Download(bytes) => return (self.bytes >= bytes).then_some(Event::Done(link)),
            Job::Hold => {
                return self.exposed.filter(|at| now >= *at + ms(15_000)).map(|_| Event::Lapsed(link));
            }
            _ if now < self.thaws || self.bytes < SET_UP_BYTES => return None,
            _ => {}
        }
        if let Some(permit) = self.permit.take() {
            self.exposure = Some(permit.expose());
            self.exposed = Some(now);
            self.is_cleared = false;
            self.health.is_irreplaceable = self.stakes.is_some_and(|stakes| stakes.is_last);
        } else if self.bytes < whole() || now < self.exposed? + self.round_trip * 4 {
            return None;
        } else if self.job == Job::Handshake {
            self.clear();
            return Some(Event::Done(link));
        } else if self.sent.is_none() {
            self.exposure.as_mut().unwrap().request_leaves();
            self.sent = Some(now);
            self.health.is_irreplaceable |= !repeatable;
        } else if !self.is_logged {
            self.is_logged = now >= self.log_returns.max(self.sent? + ms(2000));
        } else {
            self.clear();
            return Some(Event::Ended(link, Ending::Served { caught: None }));
        }
        None
    }

    fn fail(&self, link: Link, kind: Kind) -> Event {
        match self.job {
            Job::Hold => Event::Lapsed(link),
            _ => Event::Failed(link, failure(kind, Party::Notary)),
        }
    }
}

/// A session's whole download.
pub fn whole() -> u64 {
    static BYTES: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| plan().cost().traffic as u64);
    *BYTES
}
