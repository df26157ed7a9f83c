//! Finding a notary that admits a session, and obeying refusals on the way.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use blindnotary_session::Plan;

use super::{
    actions::{Action, Notice, Planning},
    asking::{Answer, Asking},
    events::{Event, Link},
    finding::Finding,
    state::State,
};
use crate::{Error, choice::Purpose};

pub struct Admission {
    finding: Box<Finding>,
    plan: Plan,
    /// Whether the plan must be confirmed whenever a notary is ready to be asked, since the survey may end late.
    is_guess: bool,
    phase: Phase,
}

enum Phase {
    Finding,
    Confirming(Link),
    Asking(Asking),
}

impl Admission {
    /// Waits for room as long as `patience`.
    pub fn new(state: &mut State, plan: Plan, patience: Duration) -> Self {
        state.report(Notice::Connecting);
        state.act(Action::Propose(plan));
        Self {
            finding: Finding::new(Purpose::Session, patience),
            plan,
            is_guess: false,
            phase: Phase::Finding,
        }
    }

    /// Like [`new`](Self::new), while the server's survey may still change the plan.
    pub fn guessing(state: &mut State, plan: Plan, patience: Duration) -> Self {
        Self { is_guess: true, ..Self::new(state, plan, patience) }
    }

    pub fn step(&mut self, state: &mut State, mut event: &Event) -> Poll<Result<Link, Error>> {
        loop {
            self.phase = match &self.phase {
                Phase::Finding => {
                    let link = ready!(self.finding.step(state, event))?;
                    self.ask(state, link)
                }
                Phase::Confirming(link) => {
                    let Event::Planned(plan) = event else { return Poll::Pending };
                    self.plan = plan.clone()?;
                    Phase::Asking(Asking::new(state, *link, self.plan, None))
                }
                Phase::Asking(asking) => {
                    match ready!(asking.step(state, event)) {
                        Answer::Admitted(link) => return Poll::Ready(Ok(link)),
                        Answer::Refused(error) => {
                            let hint = error.retry_after().ok_or(error)?;
                            self.finding.search.refused(&state.roster.chooser, hint, state.now);
                        }
                        Answer::Taken | Answer::None => {}
                    }
                    state.act(Action::Propose(self.plan));
                    Phase::Finding
                }
            };
            event = &Event::Tick;
        }
    }

    fn ask(&self, state: &mut State, link: Link) -> Phase {
        if self.is_guess {
            state.act(Action::Plan(Planning::Confirm(self.plan)));
            return Phase::Confirming(link);
        }
        Phase::Asking(Asking::new(state, link, self.plan, None))
    }
}
