//! A spare session, from its admission until it takes over.

use std::task::Poll;

use super::{
    actions::{Action, Notice, Work},
    events::{Event, Link},
    peer::Doubt,
    state::State,
};
use crate::{Error, login::budget::Stage, pulse::GLANCE};

pub struct Spare {
    pub link: Link,
    /// What seemed to be wrong with the first session.
    pub doubt: Doubt,
    /// Whether it is given up if it is slow itself.
    must_be_fast: bool,
    /// How its set-up ended.
    pub set_up: Option<Result<(), Error>>,
}

impl Spare {
    pub fn new(state: &mut State, link: Link, doubt: Doubt) -> Self {
        state.act(Action::Work(link, Work::SetUp));
        Self { link, doubt, must_be_fast: doubt == Doubt::Slow, set_up: None }
    }

    /// Follows its set-up.
    pub fn step(&mut self, state: &mut State, event: &Event) {
        match event {
            _ if self.set_up.is_some() => {}
            Event::Done(link) if *link == self.link => self.set_up = Some(Ok(())),
            Event::Failed(link, error) if *link == self.link => {
                // At once, since the spare may be dropped and its error never seen.
                let (roster, peer) = state.roster_and(*link);
                roster.ban_if_caught(peer, error);
                state.act(Action::Leave(*link));
                self.set_up = Some(Err(error.clone()));
            }
            _ if self.must_be_fast => self.check_speed(state),
            _ => {}
        }
    }

    /// Two slow notaries show that the borrower's own link is the slow part.
    fn check_speed(&mut self, state: &mut State) {
        let Some(doubt) = state[self.link].doubt(1, true) else { return state.wake_at(state.now + GLANCE) };
        self.must_be_fast = false;
        if doubt == Doubt::Slow {
            state.roster.memory.blame_own_link(state.now);
            state.act(Action::GiveUp(self.link, state[self.link].outrun()));
        }
    }

    /// For the spare of a session that has failed. Gives its link once it is set up, and none if that fails too.
    pub fn take_over(&mut self, state: &mut State, event: &Event) -> Poll<Result<Option<Link>, Error>> {
        self.step(state, event);
        let Some(set_up) = self.set_up.take() else { return Poll::Pending };
        state.report(Notice::Preparing(self.link));
        let Err(error) = set_up else { return Poll::Ready(Ok(Some(self.link))) };
        state.failed(self.link, Stage::SetUp, error, true)?;
        state.close(self.link);
        Poll::Ready(Ok(None))
    }
}
