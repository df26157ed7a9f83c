//! Asking one notary for a session.

use std::{task::Poll, time::Duration};

use blindnotary_session::Plan;
use blindnotary_wire::{HEARTBEAT, Reason, Refusal};

use super::{
    actions::Action,
    events::{Event, Link, Refused},
    finding::await_turn,
    peer::Doubt,
    state::State,
};
use crate::{Error, Kind, Party, choice::hint_of, claims::Claims};

pub struct Asking {
    link: Link,
    plan: Plan,
    /// If it is for a spare, what seems to be wrong with the first session.
    doubt: Option<Doubt>,
    /// From when a hello that has no answer must be waiting in the notary's queue.
    queued_from: Duration,
}

/// What became of a hello.
pub enum Answer {
    Admitted(Link),
    Refused(Error),
    /// Another fetch of the same request has the notary.
    Taken,
    /// The notary failed, or mustn't be asked after all. That has been noted.
    None,
}

impl Asking {
    pub fn new(state: &mut State, link: Link, plan: Plan, doubt: Option<Doubt>) -> Self {
        await_turn(state, link);
        Self { link, plan, doubt, queued_from: state.now + state[link].dial_time + HEARTBEAT }
    }

    /// For a session that is no longer wanted, whose turn may be seconds away. Returns whether it has hung up.
    pub fn leave_if_queued(&self, state: &mut State) -> bool {
        let is_queued = state.wait_until(self.queued_from).is_ready();
        if is_queued {
            state.close(self.link);
        }
        is_queued
    }

    /// Closes the link, unless its session is admitted.
    pub fn step(&self, state: &mut State, event: &Event) -> Poll<Answer> {
        let answer = match event {
            Event::Turn(link, earlier) if *link == self.link => match self.ask(state, earlier.as_ref()) {
                Some(answer) => answer,
                None => return Poll::Pending,
            },
            Event::Admitted(link) if *link == self.link => {
                state[*link].is_asked = false;
                return Poll::Ready(Answer::Admitted(*link));
            }
            Event::Refused(link, refusal) if *link == self.link => self.refused(state, refusal),
            Event::Failed(link, error) if *link == self.link => self.failed(state, error.clone()),
            _ => return Poll::Pending,
        };
        state.close(self.link);
        Poll::Ready(answer)
    }

    /// Sends the hello, unless its answer is known from what has happened since the notary was chosen.
    fn ask(&self, state: &mut State, earlier: Option<&Refused>) -> Option<Answer> {
        let (Self { link, plan, doubt, .. }, now) = (self, state.now);
        let (roster, peer) = state.roster_and(*link);
        if let Err(caught) = roster.memory.check_standing(roster.root, &peer.name, &peer.address) {
            roster.blame(peer, &caught);
            roster.note_failure(caught);
            return Some(Answer::None);
        }
        if roster.chooser.is_resting(&peer.address, now) {
            return Some(Answer::None);
        }
        // Another session of this proof was refused.
        if let Some(Refused { refusal, at }) = earlier
            && refusal.reason.is_temporary()
            && *at + hint_of(refusal) > now
        {
            return Some(Answer::Refused(roster.note_refusal(peer, refusal, *at)));
        }
        let Some(claim) =
            roster.siblings.as_mut().unwrap_or(&mut Claims::default()).claim(&peer.name, doubt.is_some())
        else {
            roster.chooser.mark_taken(&peer.address, &peer.name, now);
            let message = "the template asks for more different notaries than the fleet has in service \
                           (all of one registrar's count as one)";
            roster.note_failure(Error::new(Kind::TooFewNotaries, Party::Notary, message).transient());
            return Some(Answer::Taken);
        };
        let priority = roster.chooser.priority(*doubt == Some(Doubt::Slow), now);
        state[*link].session = Some((*plan, claim));
        state[*link].is_asked = true;
        state.act(Action::Hello { link: *link, plan: *plan, priority });
        None
    }

    fn refused(&self, state: &mut State, refusal: &Refusal) -> Answer {
        let now = state.now;
        let (roster, peer) = state.roster_and(self.link);
        let error = roster.note_refusal(peer, refusal, now);
        match refusal.reason {
            Reason::Version => self.failed(state, Error::new(Kind::Version, Party::Notary, error)),
            _ => Answer::Refused(error),
        }
    }

    fn failed(&self, state: &mut State, failure: Error) -> Answer {
        let now = state.now;
        let (roster, peer) = state.roster_and(self.link);
        roster.blame(peer, &failure);
        roster.note_failure(failure);
        roster.chooser.failed_hello(&peer.name);
        roster.chooser.failed(&peer.address, now);
        Answer::None
    }
}
