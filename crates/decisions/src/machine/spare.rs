//! A spare session, from its admission until it takes over.

use std::task::Poll;

use super::{
    actions::{Action, Notice, Work},
    events::{Event, Link},
    peer::Doubt,
    state::State,
};
use crate::{Error, login::budget::Stage};

pub struct Spare {
    pub link: Link,
    /// What seemed to be wrong with the first session.
    pub doubt: Doubt,
    /// How its set-up ended.
    pub set_up: Option<Result<(), Error>>,
}

impl Spare {
    pub fn new(state: &mut State, link: Link, doubt: Doubt) -> Self {
        state.act(Action::Work(link, Work::SetUp));
        Self { link, doubt, set_up: None }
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
            _ => {}
        }
    }

    /// Gives the spare up if it does no better than the `first` session, whose notary is alive if it `is_heard`. Two
    /// notaries that are slow, or silent together, show that the borrower's own link is the weak part.
    pub fn race(&mut self, state: &mut State, first: Link, is_heard: bool) {
        if is_heard {
            self.doubt = Doubt::Slow;
        }
        let is_weak = match state[self.link].doubt(1, true) {
            Some(Doubt::Silent) => state[first].doubt(1, false).is_some() && !state[first].health.is_broken,
            doubt => doubt.is_some(),
        };
        if self.doubt == Doubt::Slow && self.set_up.is_none() && is_weak {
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
