//! One session's work, with the search for its spare and for its attestation.

use std::task::{Poll, ready};

use super::{
    actions::{Action, Work},
    cover::Cover,
    events::{Event, Link},
    lookup::Lookup,
    spare::Spare,
    state::State,
};
use crate::{Error, login::budget::Stage};

/// Work that ends with a `T`, unless it fails.
pub struct Attempt<T> {
    pub link: Link,
    cover: Cover,
    lookup: Option<Lookup>,
    outcome: Option<Result<T, Error>>,
    spare: Option<Spare>,
}

impl<T> Attempt<T> {
    pub fn new(state: &mut State, link: Link, work: Work) -> Box<Self> {
        state.act(Action::Work(link, work));
        Box::new(Self { link, cover: Cover::new(state, link), lookup: None, outcome: None, spare: None })
    }

    /// `success` is the end of the work, if the caller has seen that in `event`.
    pub fn step(&mut self, state: &mut State, event: &Event, success: Option<T>) -> Poll<Result<T, Error>> {
        self.outcome = self.outcome.take().or(match event {
            Event::Failed(link, error) if *link == self.link => Some(Err(error.clone())),
            _ => success.map(Ok),
        });
        if self.outcome.is_none() {
            self.look_up(state, event);
            self.cover.step(state, event);
            return Poll::Pending;
        }
        if let Some(mut lookup) = self.lookup.take() {
            lookup.hang_up(state);
        }
        self.spare = ready!(self.cover.finish(state, event, matches!(self.outcome, Some(Ok(_)))));
        self.outcome.take().map_or(Poll::Pending, Poll::Ready)
    }

    /// Records that the session has failed, and closes it. Fails unless another may follow, and gives its spare.
    pub fn fail(
        &mut self,
        state: &mut State,
        stage: Stage,
        error: Error,
        repeatable: bool,
    ) -> Result<Option<Spare>, Error> {
        state.failed(self.link, stage, error, repeatable)?;
        // So that its download leaves the borrower's link to the spare.
        if self.spare.is_some() {
            state.act(Action::Leave(self.link));
        }
        state.close(self.link);
        Ok(self.spare.take())
    }

    /// Whether the work has ended, and only a spare's hello is being seen through.
    pub fn has_ended(&self) -> bool {
        self.outcome.is_some()
    }

    /// The spare of a session that has ended.
    pub fn take_spare(&mut self) -> Option<Spare> {
        self.spare.take()
    }

    fn look_up(&mut self, state: &mut State, event: &Event) {
        if let Event::AttestationLate(until) = event {
            let now = state.now;
            let (roster, peer) = state.roster_and(self.link);
            roster.chooser.doubt(&peer.address, now);
            self.lookup = Some(Lookup::new(*until));
        }
        self.lookup.take_if(|lookup| lookup.step(state, event).is_ready());
    }
}
