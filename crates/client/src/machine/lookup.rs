//! Asking other notaries for an attestation that the session's own didn't deliver.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use super::{
    actions::Action,
    events::{Event, Link},
    finding::{Finding, await_turn},
    state::State,
};
use crate::{choice::Purpose, error::SOON};

/// The first pause between lookups.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

pub struct Lookup {
    until: Duration,
    pause: Duration,
    phase: Phase,
}

enum Phase {
    Pausing(Duration),
    Finding(Box<Finding>),
    Asking(Link),
}

impl Lookup {
    /// Asks at least once, and again until the time `until`.
    pub fn new(until: Duration) -> Self {
        Self { until, pause: FIRST_PAUSE, phase: Phase::Pausing(Duration::ZERO) }
    }

    /// Is ready once it has been called off or has given up.
    pub fn step(&mut self, state: &mut State, mut event: &Event) -> Poll<()> {
        if matches!(event, Event::LookupOver) {
            self.hang_up(state);
            return Poll::Ready(());
        }
        loop {
            let next = match &mut self.phase {
                Phase::Pausing(end) => {
                    ready!(state.wait_until(*end));
                    Some(Phase::Finding(Finding::new(Purpose::Lookup, Duration::ZERO)))
                }
                Phase::Finding(finding) => {
                    let found = ready!(finding.step(state, event)).ok();
                    found.inspect(|&link| await_turn(state, link)).map(Phase::Asking)
                }
                Phase::Asking(link) => {
                    ready!(ask(state, *link, event));
                    None
                }
            };
            self.phase = match next {
                Some(phase) => phase,
                None if state.now >= self.until => {
                    state.act(Action::EndLookup);
                    return Poll::Ready(());
                }
                None => {
                    let end = state.now + self.pause;
                    self.pause = (self.pause * 2).min(SOON);
                    Phase::Pausing(end)
                }
            };
            event = &Event::Tick;
        }
    }

    pub fn hang_up(&mut self, state: &mut State) {
        match &mut self.phase {
            Phase::Pausing(_) => {}
            Phase::Finding(finding) => finding.hang_up(state),
            Phase::Asking(link) => state.close(*link),
        }
    }
}

/// Is ready once this notary has been asked in vain.
fn ask(state: &mut State, asked: Link, event: &Event) -> Poll<()> {
    let now = state.now;
    let (roster, peer) = state.roster_and(asked);
    match event {
        Event::Turn(link, _) if *link == asked => {
            state.act(Action::LookUp(asked));
            return Poll::Pending;
        }
        Event::NotLogged(link) if *link == asked => {}
        Event::Refused(link, refusal) if *link == asked => {
            roster.note_refusal(peer, refusal, now);
            roster.chooser.refused_lookup(&peer.address, refusal, now);
        }
        Event::Failed(link, _) if *link == asked => roster.chooser.failed(&peer.address, now),
        _ => return Poll::Pending,
    }
    state.close(asked);
    Poll::Ready(())
}
