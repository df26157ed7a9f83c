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
/// How long a notary gets before another is asked beside it. It may be cut off from the log.
const SLOW: Duration = Duration::from_millis(500);

pub struct Lookup {
    until: Duration,
    pause: Duration,
    phase: Phase,
    /// The notaries that are slow, and may yet answer.
    slow: Vec<Link>,
}

enum Phase {
    Pausing(Duration),
    Finding(Box<Finding>),
    /// With the time from which that notary counts as slow.
    Asking(Link, Duration),
    /// No further notary is asked.
    Ending,
}

impl Lookup {
    /// Asks at least once, and again until the time `until`.
    pub fn new(until: Duration) -> Self {
        Self { until, pause: FIRST_PAUSE, phase: Phase::Pausing(Duration::ZERO), slow: Vec::new() }
    }

    /// Is ready once it has been called off or has given up.
    pub fn step(&mut self, state: &mut State, mut event: &Event) -> Poll<()> {
        if matches!(event, Event::LookupOver) {
            self.hang_up(state);
            return Poll::Ready(());
        }
        self.slow.retain(|&link| ask(state, link, event).is_pending());
        loop {
            let next = match &mut self.phase {
                Phase::Ending if self.slow.is_empty() => {
                    state.act(Action::EndLookup);
                    return Poll::Ready(());
                }
                Phase::Ending => return Poll::Pending,
                Phase::Pausing(end) => {
                    ready!(state.wait_until(*end));
                    Some(Phase::Finding(Finding::new(Purpose::Lookup, Duration::ZERO)))
                }
                Phase::Finding(finding) => {
                    let found = ready!(finding.step(state, event)).ok();
                    found
                        .inspect(|&link| await_turn(state, link))
                        .map(|link| Phase::Asking(link, state.now + state[link].dial_time + SLOW))
                }
                Phase::Asking(link, due) => {
                    let is_open = ask(state, *link, event).is_pending();
                    if is_open {
                        ready!(state.wait_until(*due));
                        let (roster, peer) = state.roster_and(*link);
                        roster.chooser.slow_lookup(&peer.address);
                        self.slow.push(*link);
                    }
                    (is_open && state.now < self.until).then_some(Phase::Pausing(state.now))
                }
            };
            self.phase = match next {
                Some(phase) => phase,
                None if state.now >= self.until => Phase::Ending,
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
        self.slow.drain(..).for_each(|link| close(state, link));
        match &mut self.phase {
            Phase::Pausing(_) | Phase::Ending => {}
            Phase::Finding(finding) => finding.hang_up(state),
            Phase::Asking(link, _) => state.close(*link),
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
    close(state, asked);
    Poll::Ready(())
}

fn close(state: &mut State, link: Link) {
    let (roster, peer) = state.roster_and(link);
    roster.chooser.end_lookup(&peer.address);
    state.close(link);
}
