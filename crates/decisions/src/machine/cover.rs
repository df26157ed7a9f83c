//! When to set up a second session, because the first one's notary is silent or slow or its relay is silent.
//!
//! Leaving a notary can cost one of a login's few sessions, so it takes three heartbeats of evidence. Setting up a
//! spare costs only work, so that starts sooner. A spare meets no server and begins no key exchange until the first
//! session has ended, and is dropped if the first one recovers.
//!
//! The spare is also the test of the borrower's own link. If that is the slow part, the spare's dial or its
//! download is slow too, and the spare is dropped before it has taken much from the first session. If the link
//! pauses, the spare is as silent as the first session, and that silence counts against neither.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use super::{
    actions::Action,
    asking::{Answer, Asking},
    events::{Event, Link},
    finding::Finding,
    peer::{Doubt, Peer},
    spare::Spare,
    state::State,
};
use crate::{
    choice::Purpose,
    pulse::{DOUBT, GLANCE},
};

/// For each spare that one session may get, how many times the usual evidence it takes.
const PATIENCE: [u32; 3] = [1, 2, 4];
/// The round trips from a set-up's end to a session's.
const ROUND_TRIPS_LEFT: u32 = 22;
/// How many times faster a spare must download. Two sessions that share one slow link differ by less.
const CLEARLY_FASTER: f64 = 3.0;

pub struct Cover {
    first: Link,
    since_start: Download,
    /// The first session's download before the latest doubt, in bytes a second.
    earlier_rate: f64,
    /// What is left of [`PATIENCE`].
    patiences: &'static [u32],
    phase: Phase,
}

enum Phase {
    Watching,
    Dialling(Box<Finding>, Doubt),
    Asking(Asking, Doubt),
    Comparing(Box<Comparison>),
}

/// A spare beside the first session.
struct Comparison {
    spare: Spare,
    /// The first session's download when the spare was admitted.
    since: Download,
    /// Once the spare is set up, its bytes a second and the seconds that it would still need.
    promise: Option<(f64, f64)>,
    has_won: bool,
}

impl Cover {
    pub fn new(state: &State, first: Link) -> Self {
        Self {
            first,
            since_start: Download::of(&state[first], state.now),
            earlier_rate: 0.0,
            patiences: &PATIENCE,
            phase: Phase::Watching,
        }
    }

    /// For as long as the first session runs.
    pub fn step(&mut self, state: &mut State, mut event: &Event) {
        loop {
            let minded_speed = minds_speed(state);
            let phase = self.advance(state, event);
            // A spare that has only shown up the borrower's own link mustn't delay the next doubt, which may be of silence.
            if minded_speed && !minds_speed(state) {
                self.patiences = &PATIENCE;
            }
            let Poll::Ready(phase) = phase else { break };
            self.phase = phase;
            event = &Event::Tick;
        }
        if !(self.patiences.is_empty() && matches!(self.phase, Phase::Watching)) {
            state.wake_at(state.now + GLANCE);
        }
    }

    /// Once the first session has ended. Gives its spare, if one was admitted.
    pub fn finish(&mut self, state: &mut State, event: &Event, has_succeeded: bool) -> Poll<Option<Spare>> {
        if let Phase::Asking(asking, _) = &self.phase
            && has_succeeded
            && asking.leave_if_queued(state)
        {
            self.phase = Phase::Watching;
        }
        // A hello is seen through, or a refusal's hint would be lost.
        if matches!(self.phase, Phase::Asking(..)) {
            self.phase = ready!(self.advance(state, event));
        }
        match std::mem::replace(&mut self.phase, Phase::Watching) {
            Phase::Comparing(comparison) => return Poll::Ready(Some(comparison.spare)),
            Phase::Dialling(mut finding, _) => finding.hang_up(state),
            Phase::Watching | Phase::Asking(..) => {}
        }
        Poll::Ready(None)
    }

    /// The next phase, if this one is over.
    fn advance(&mut self, state: &mut State, event: &Event) -> Poll<Phase> {
        let (first, needs_no_spare) = (self.first, self.needs_no_spare(state, minds_speed(state)));
        let is_heard = self.needs_no_spare(state, false);
        Poll::Ready(match &mut self.phase {
            Phase::Watching => {
                let Some(doubt) = self.doubt(state) else { return Poll::Pending };
                self.earlier_rate = self.since_start.rate(&state[first], state.now);
                let (roster, peer) = state.roster_and(first);
                roster.chooser.cover(&peer.name);
                state.act(Action::Propose(state[first].plan()));
                Phase::Dialling(Finding::new(Purpose::Spare, Duration::ZERO), doubt)
            }
            // The dial takes two round trips, which gives a heartbeat that is merely late its time.
            // One that a pause of the link has held up says nothing of speed, so that doubt must begin afresh.
            Phase::Dialling(finding, doubt) if needs_no_spare || (*doubt == Doubt::Silent && is_heard) => {
                finding.hang_up(state);
                Phase::Watching
            }
            Phase::Dialling(finding, doubt) => {
                let (found, doubt) = (ready!(finding.step(state, event)), *doubt);
                let phase = found.map_or(Phase::Watching, |other| self.ask(state, other, doubt));
                self.patiences = &self.patiences[1..];
                phase
            }
            Phase::Asking(asking, doubt) => match ready!(asking.step(state, event)) {
                Answer::Admitted(link) => Phase::Comparing(Box::new(Comparison {
                    spare: Spare::new(state, link, *doubt),
                    since: Download::of(&state[first], state.now),
                    promise: None,
                    has_won: false,
                })),
                // That notary serves another fetch of the same request, and the search now knows it.
                Answer::Taken => {
                    self.patiences = &PATIENCE[PATIENCE.len() - self.patiences.len() - 1..];
                    Phase::Watching
                }
                Answer::Refused(_) | Answer::None => Phase::Watching,
            },
            Phase::Comparing(comparison) if comparison.has_won => return Poll::Pending,
            Phase::Comparing(comparison) => {
                let spare = &mut comparison.spare;
                spare.step(state, event);
                spare.race(state, first, is_heard);
                let is_no_better = matches!(spare.set_up, Some(Err(_)));
                if !needs_no_spare && !is_no_better {
                    comparison.judge(state, first, self.earlier_rate);
                    return Poll::Pending;
                }
                state.close(spare.link);
                Phase::Watching
            }
        })
    }

    /// Any reason to set up the next spare.
    fn doubt(&self, state: &State) -> Option<Doubt> {
        let (peer, patience) = (&state[self.first], *self.patiences.first()?);
        if peer.health.relay_unheard >= DOUBT * patience * patience {
            return Some(Doubt::Silent);
        }
        peer.doubt(patience, minds_speed(state)).filter(|_| !peer.health.is_irreplaceable)
    }

    /// Whether the session has recovered, or can't be replaced any more.
    fn needs_no_spare(&self, state: &State, minds_speed: bool) -> bool {
        let peer = &state[self.first];
        peer.health.relay_unheard < DOUBT && (peer.is_well(minds_speed) || peer.health.is_irreplaceable)
    }

    /// Asks the `other` notary for a spare. A queue on the borrower's own link has held up its dial, and one on the
    /// first notary's link hasn't.
    fn ask(&self, state: &mut State, other: Link, doubt: Doubt) -> Phase {
        let (first, second) = (&state[self.first], &state[other]);
        let plan = first.plan();
        let idle = if second.region == first.region { first.dial_time } else { second.dial_time };
        let has_queued = second.dial_time > idle * 3 / 2 + GLANCE * 2;
        if doubt == Doubt::Slow && has_queued {
            state.roster.memory.blame_own_link(state.now);
            state.close(other);
            return Phase::Watching;
        }
        // Or the queue on the way would buy the spare more time to be slow in.
        state[other].idle_dial_time = idle.min(state[other].dial_time);
        // A notary that has been heard again is only slow. It may be busy, and then so may the fleet be.
        let doubt = self.doubt(state).unwrap_or(Doubt::Slow);
        Phase::Asking(Asking::new(state, other, plan, Some(doubt)), doubt)
    }
}

/// A spare could take the notary that another fetch of the same request needs, which only a lost session is worth.
fn minds_speed(state: &State) -> bool {
    state.roster.siblings.is_none() && !state.roster.memory.own_link_is_slow(state.now)
}

impl Comparison {
    /// Gives the `first` session up, once the spare is set up and promises to finish sooner.
    fn judge(&mut self, state: &mut State, first: Link, earlier_rate: f64) {
        if !matches!(self.spare.set_up, Some(Ok(()))) {
            return;
        }
        let (spares_rate, spare_needs) = *self.promise.get_or_insert_with(|| {
            // A session whose relay is lost ends by itself, since it must first check its notary.
            state.act(Action::OfferSpare(first));
            let other = &state[self.spare.link];
            let rate = Download { received: 0, ..self.since }.rate(other, state.now);
            // One short set-up may have been unlucky, so the first session's better days count too.
            let download = other.bytes_left() / rate.max(earlier_rate);
            (rate, download.max((other.dial_time / 2 * ROUND_TRIPS_LEFT).as_secs_f64()))
        });
        let peer = &state[first];
        let rate = self.since.rate(peer, state.now);
        let is_outrun = spares_rate > rate * CLEARLY_FASTER && peer.bytes_left() / rate > spare_needs;
        self.has_won = peer.is_long_silent(&state[self.spare.link]) || (peer.is_far_behind() && is_outrun);
        if self.has_won {
            state.act(Action::GiveUp(first, peer.outrun()));
        }
    }
}

/// How much had come from a notary at some time.
#[derive(Clone, Copy)]
struct Download {
    received: u64,
    at: Duration,
}

impl Download {
    fn of(peer: &Peer, now: Duration) -> Self {
        Self { received: peer.received(), at: now }
    }

    /// The bytes a second since then.
    fn rate(self, peer: &Peer, now: Duration) -> f64 {
        let bytes = peer.received() - self.received;
        bytes.max(1) as f64 / (now - self.at).max(GLANCE).as_secs_f64()
    }
}
