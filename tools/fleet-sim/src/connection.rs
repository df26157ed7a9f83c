//! The borrower's end of a connection to a notary.

use std::time::Duration;

use blindnotary_client::Error;
use blindnotary_client::machine::{Event, Health, Link, Work};
use blindnotary_notary::admission::Slot;
use blindnotary_wire::Traffic;

use crate::notary::{Notary, SET_UP_STEPS, STEPS};

pub(crate) struct Connection {
    pub notary: usize,
    pub dial_time: Duration,
    pub patience: u32,
    /// When its hello reached the notary, unless that asked only for spare room.
    pub asked: Option<Duration>,
    /// Its hello's and its session's.
    pub slot: Option<Slot>,
    /// Whether the notary has stopped sending.
    pub is_silent: bool,
    activity: Activity,
    /// Why it broke. Only work that reads from it finds that out.
    fault: Option<Error>,
    traffic: Traffic,
    health: Health,
}

enum Activity {
    Asking,
    Working(Work),
    Resting,
}

impl Connection {
    pub fn new(notary: usize, dial_time: Duration) -> Self {
        let (slot, is_silent, fault, traffic, health) = Default::default();
        Self {
            notary,
            dial_time,
            patience: 1,
            asked: None,
            slot,
            is_silent,
            activity: Activity::Asking,
            fault,
            traffic,
            health,
        }
    }

    /// Takes a glance at what has come.
    pub fn health(&mut self, notaries: &[Notary], now: Duration) -> Health {
        self.traffic =
            self.slot.and_then(|slot| notaries[self.notary].traffic(slot, now)).unwrap_or(self.traffic);
        self.traffic.waiting = self.slot.is_some() || self.is_silent;
        self.health.pulse.observe(now, self.traffic, self.dial_time / 2);
        self.health.pulse.expects_bulk = self.slot.is_some()
            && !matches!(self.activity, Activity::Asking)
            && self.traffic.round_trips < STEPS;
        self.health.is_broken = self.fault.is_some();
        self.health.is_irreplaceable = self.is_exposed()
            && matches!(self.activity, Activity::Working(Work::Run(_, stakes)) if stakes.is_last);
        self.health
    }

    /// Returns the work's answer if it fails at once.
    pub fn begin(&mut self, link: Link, work: Work) -> Option<Event> {
        self.activity = Activity::Working(work);
        self.fault.take().map(|fault| self.fail(link, fault))
    }

    pub fn rest(&mut self) {
        self.activity = Activity::Resting;
    }

    pub fn is_working(&self) -> bool {
        matches!(self.activity, Activity::Working(_))
    }

    pub fn waits_in_vain(&self) -> bool {
        self.is_silent && !matches!(self.activity, Activity::Resting)
    }

    /// Whether the client would give its notary up by now.
    pub fn is_gone(&self) -> bool {
        self.waits_in_vain()
            && self.health.pulse.is_gone(
                self.dial_time,
                self.patience,
                !matches!(self.activity, Activity::Asking),
            )
    }

    /// Breaks, and returns what the machine hears of that.
    pub fn fail(&mut self, link: Link, error: Error) -> Event {
        self.fault = Some(error.clone());
        match std::mem::replace(&mut self.activity, Activity::Resting) {
            Activity::Resting => return Event::Tick,
            Activity::Working(Work::Hold { .. }) => return Event::Lapsed(link),
            Activity::Working(Work::Run(permit, _)) if self.is_exposed() => drop(permit.expose()),
            Activity::Asking | Activity::Working(_) => {}
        }
        Event::Failed(link, error)
    }

    /// Whether a running session has begun its key exchange.
    fn is_exposed(&self) -> bool {
        self.traffic.round_trips >= SET_UP_STEPS
    }
}
