//! Dialling the notaries that a [`Search`] asks for, until it takes one.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use super::{
    actions::{Action, Notice},
    events::{Event, Link},
    state::State,
};
use crate::{
    Error,
    choice::{Purpose, Search, Step},
};

pub struct Finding {
    pub search: Search,
    /// The round's dials that haven't failed.
    links: Vec<Link>,
    /// What the search last said, if that was to wait or to rest.
    pause: Option<Step>,
}

impl Finding {
    pub fn new(purpose: Purpose, patience: Duration) -> Box<Self> {
        Box::new(Self { search: Search::new(purpose, patience), links: Vec::new(), pause: None })
    }

    /// Gives the link that was taken, and closes the others. Stepping it again begins another round.
    pub fn step(&mut self, state: &mut State, event: &Event) -> Poll<Result<Link, Error>> {
        self.hear(state, event);
        loop {
            match self.pause {
                Some(Step::Wait(Some(time)) | Step::Rest(time)) => ready!(state.wait_until(time)),
                Some(_) => return Poll::Pending,
                None => {}
            }
            self.pause = None;
            match self.search.next(&mut state.roster.chooser, state.now) {
                Step::Dial(address) => self.links.push(state.dial(address)),
                wait @ Step::Wait(_) => self.pause = Some(wait),
                rest @ Step::Rest(_) => {
                    self.hang_up(state);
                    self.pause = Some(rest);
                    if let Some(refusal) = state.roster.last_refusal.clone() {
                        state.report(Notice::Resting(refusal));
                    }
                }
                Step::Take(address) => {
                    let taken = self.links.iter().rposition(|&link| state[link].address == address);
                    let link = self.links.remove(taken.expect("a search takes only a node that answered"));
                    self.hang_up(state);
                    return Poll::Ready(Ok(link));
                }
                Step::GiveUp(why) => {
                    self.hang_up(state);
                    return Poll::Ready(Err(state.roster.explain(why)));
                }
            }
        }
    }

    /// Closes the round's dials.
    pub fn hang_up(&mut self, state: &mut State) {
        self.links.drain(..).for_each(|link| state.close(link));
    }

    fn hear(&mut self, state: &mut State, event: &Event) {
        let now = state.now;
        match event {
            Event::Greeted(link, reply) if self.links.contains(link) => {
                state[*link].greeted(reply, now);
                let (roster, peer) = state.roster_and(*link);
                self.search.answered(&mut roster.chooser, &peer.address, reply, now);
            }
            Event::DialFailed { link, error, worth_retrying } if self.links.contains(link) => {
                let (roster, peer) = state.roster_and(*link);
                self.search.failed(&mut roster.chooser, &peer.address, *worth_retrying, now);
                roster.note_failure(error.clone());
                self.links.retain(|other| other != link);
                state.close(*link);
            }
            _ => return,
        }
        self.pause = None;
    }
}

/// Gets in line to ask the notary that a search has taken.
pub fn await_turn(state: &mut State, link: Link) {
    let patience = state.roster.patience();
    state[link].patience = patience;
    state.act(Action::AwaitTurn { link, patience });
}
