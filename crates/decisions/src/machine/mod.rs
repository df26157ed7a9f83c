//! Every decision between a request and its answer: which notary to ask, when to set up a spare session, and whether
//! another session may follow one that failed.
//!
//! A [`Machine`] has no sockets and no clock. Its *driver* tells it the time and each [`Event`], and carries out its
//! [`Action`]s. The client's driver does that on a `Platform`, and a simulation does it on a model.
//!
//! ```
//! use std::time::Duration;
//! use blindnotary_decisions::choice::{Chooser, Memory, PATIENCE};
//! use blindnotary_decisions::machine::{Action, Event, Machine, Roster};
//! use blindnotary_session::{Mode, Plan};
//!
//! let (now, memory) = (Duration::ZERO, Memory::default());
//! let root = blindnotary_trust::SecretKey::generate().public();
//! let chooser = Chooser::fixed(&["a.example:7001".to_owned()], memory.clone(), now);
//! let mut machine = Machine::new(Roster::new(root, chooser, memory));
//! machine.prepare(now, Plan::new(Mode::default(), 2048).unwrap(), PATIENCE);
//! while let Some(action) = machine.next_action() {
//!     match action {
//!         Action::Dial { link, .. } => machine.handle(now, Event::Greeted(link, Default::default())),
//!         Action::AwaitTurn { link, .. } => machine.handle(now, Event::Turn(link, None)),
//!         Action::Hello { link, .. } => machine.handle(now, Event::Admitted(link)),
//!         Action::Work(link, _) => machine.handle(now, Event::Done(link)),
//!         Action::Finish(outcome) => return outcome.unwrap(),
//!         _ => {}
//!     }
//! }
//! unreachable!("it finishes");
//! ```
//!
//! Inside, each part is a small machine that runs the ones below it:
//!
//! | Part | Decides |
//! |---|---|
//! | `fetching` | Whether another session follows a failed one |
//! | `standby` | When to prepare a session during a login, and when to do its handshake |
//! | `preparing` | The same as `fetching`, for a set-up with no request |
//! | `attempt` | When one session is over |
//! | `cover`, `spare` | When to set up a second session, and when to switch to it |
//! | `lookup` | Whom to ask for an attestation that didn't arrive |
//! | `admission`, `asking` | What a notary's answer to a hello means |
//! | `finding` | Whom to dial, as [`choice`](crate::choice) says |

mod actions;
mod admission;
mod asking;
mod attempt;
mod cover;
mod events;
mod fetching;
mod finding;
mod lookup;
mod peer;
mod preparing;
mod roster;
mod spare;
mod standby;
mod state;
#[cfg(test)]
mod tests;

use std::{task::Poll, time::Duration};

use blindnotary_session::Plan;

pub use self::{
    actions::{Action, Notice, Planning, Stakes, Work},
    events::{Ending, Event, Health, Link, Refused},
    fetching::Demand,
    roster::Roster,
};
use self::{fetching::Fetching, preparing::Preparing, standby::Standby, state::State};
use crate::login::retry::Attempts;
pub use crate::{
    ending::expectation::Expectation,
    login::{
        budget::{Exposure, Permit},
        retry::PermitRequest,
    },
    pulse::{DIAL, GLANCE, Pulse},
};

/// One request's way through a fleet.
///
/// Give it a task with [`prepare`](Self::prepare), [`stand_by`](Self::stand_by) or [`fetch`](Self::fetch), and drive it
/// until [`Action::Finish`]. It may then take another task, which starts with the session that the last one left.
pub struct Machine {
    state: State,
    task: Option<Task>,
    unused: Option<Link>,
}

enum Task {
    Prepare(Preparing),
    StandBy(Standby),
    Fetch(Fetching),
}

impl Machine {
    /// A machine with no task, for a login that has lost no session.
    pub fn new(roster: Roster) -> Self {
        Self { state: State::new(roster), task: None, unused: None }
    }

    /// Sets a session up ahead of a login, and waits for room as long as `patience`. Call
    /// [`end_login`](Self::end_login) before the next task.
    pub fn prepare(&mut self, now: Duration, plan: Plan, patience: Duration) {
        self.state.roster.chooser.await_login();
        self.begin(now, Task::Prepare(Preparing::new(plan, patience)));
    }

    /// Begins the borrower's wait, with nothing held against it that a cold start wouldn't know.
    pub fn end_login(&mut self, now: Duration) {
        self.state.roster.end_login(now);
        self.state.attempts = Attempts::default();
    }

    /// Keeps a session prepared until [`Event::Cued`]. `is_ahead` says whether the login has yet to end, and
    /// `repeatable` whether the request may be sent twice.
    pub fn stand_by(&mut self, now: Duration, is_ahead: bool, repeatable: bool) {
        if is_ahead {
            self.state.roster.chooser.await_login();
        }
        self.begin(now, Task::StandBy(Standby::new(is_ahead, repeatable)));
    }

    /// Runs sessions until one is served, or no other may follow.
    pub fn fetch(&mut self, now: Duration, demand: Demand) {
        self.state.attempts.hides(demand.secrets);
        let fetching = Fetching::new(demand, self.unused.take());
        self.begin(now, Task::Fetch(fetching));
    }

    /// Notes how an admitted session is doing. Call it for each, before every [`handle`](Self::handle).
    pub fn observe(&mut self, link: Link, health: Health) {
        self.state.observe(link, health);
    }

    /// Takes in what has happened by `now`.
    pub fn handle(&mut self, now: Duration, event: Event) {
        let state = &mut self.state;
        state.now = now;
        state.deadline = None;
        let outcome = match &mut self.task {
            None => return,
            Some(Task::Prepare(preparing)) => preparing.step(state, &event),
            Some(Task::StandBy(standby)) => standby.step(state, event),
            Some(Task::Fetch(fetching)) => fetching.step(state, event).map_ok(|()| None),
        };
        let Poll::Ready(outcome) = outcome else { return };
        self.task = None;
        self.unused = outcome.clone().unwrap_or_default();
        state.close_all_but(self.unused);
        state.deadline = None;
        state.act(Action::Finish(outcome.map(drop)));
    }

    /// What to do next. Carry out all of them, in order, before waiting for an event.
    pub fn next_action(&mut self) -> Option<Action> {
        self.state.actions.pop_front()
    }

    /// When it needs an [`Event::Tick`], unless another event comes first.
    pub fn deadline(&self) -> Option<Duration> {
        self.state.deadline
    }

    /// How often a notary has turned the borrower away.
    pub fn refusals(&self) -> u32 {
        self.state.roster.refusals
    }

    /// The login's sessions so far.
    pub fn attempts(&mut self) -> &mut Attempts {
        &mut self.state.attempts
    }

    fn begin(&mut self, now: Duration, task: Task) {
        self.task = Some(task);
        self.handle(now, Event::Tick);
    }
}
