//! Getting one session set up, through set-ups that fail.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use blindnotary_session::Plan;

use super::{
    actions::{Action, Notice, Work},
    admission::Admission,
    attempt::Attempt,
    events::{Event, Link},
    spare::Spare,
    state::State,
};
use crate::{Error, login::budget::Stage};

pub struct Preparing {
    plan: Plan,
    /// How long to wait for room.
    patience: Duration,
    is_stopped: bool,
    phase: Phase,
}

enum Phase {
    Starting,
    Admitting(Admission),
    SettingUp { attempt: Box<Attempt<()>>, is_last_part: bool },
    Adopting(Spare),
}

impl Preparing {
    pub fn new(plan: Plan, patience: Duration) -> Self {
        Self { plan, patience, is_stopped: false, phase: Phase::Starting }
    }

    /// Starts from a session whose set-up has begun.
    pub fn completing(self, state: &mut State, link: Link) -> Self {
        Self { phase: complete(state, link), ..self }
    }

    /// Starts from the spare of a session that was lost.
    pub fn adopting(self, spare: Spare) -> Self {
        Self { phase: Phase::Adopting(spare), ..self }
    }

    /// From now on it does nothing that a cold start wouldn't: it looks for no notary, and leaves the bulk to travel
    /// with the handshake. Call it only while no hello is under way.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Gives no session if it was stopped before one was admitted.
    pub fn step(&mut self, state: &mut State, mut event: &Event) -> Poll<Result<Option<Link>, Error>> {
        loop {
            self.phase = match &mut self.phase {
                Phase::Starting | Phase::Admitting(_) if self.is_stopped => return Poll::Ready(Ok(None)),
                Phase::Starting => Phase::Admitting(Admission::new(state, self.plan, self.patience)),
                Phase::Admitting(admission) => {
                    let link = ready!(admission.step(state, event))?;
                    state.report(Notice::Preparing(link));
                    Phase::SettingUp { attempt: Attempt::new(state, link, Work::SetUp), is_last_part: false }
                }
                Phase::SettingUp { attempt, is_last_part } => {
                    let mut is_done = matches!(event, Event::Done(link) if *link == attempt.link);
                    if is_done && !*is_last_part && !self.is_stopped {
                        state.act(Action::Work(attempt.link, Work::Complete));
                        *is_last_part = true;
                        is_done = false;
                    }
                    let Err(error) = ready!(attempt.step(state, event, is_done.then_some(()))) else {
                        return Poll::Ready(Ok(Some(attempt.link)));
                    };
                    attempt.fail(state, Stage::SetUp, error, true)?.map_or(Phase::Starting, Phase::Adopting)
                }
                Phase::Adopting(spare) => match ready!(spare.take_over(state, event))? {
                    None => Phase::Starting,
                    Some(link) if self.is_stopped => return Poll::Ready(Ok(Some(link))),
                    Some(link) => complete(state, link),
                },
            };
            event = &Event::Tick;
        }
    }
}

fn complete(state: &mut State, link: Link) -> Phase {
    Phase::SettingUp { attempt: Attempt::new(state, link, Work::Complete), is_last_part: true }
}
