//! Watching the relay under one session's connection to its server.

use std::time::Duration;

use blindnotary_wire::{HEARTBEAT, Traffic};
use parking_lot::{Mutex, MutexGuard};

use crate::fleet::pulse::{DOUBT, ENOUGH, Pulse};

/// What a relay's heartbeats show. The session's reads feed it, and whoever sets up the session's spare consults it.
#[derive(Default)]
pub struct RelayWatch(Mutex<State>);

/// How many messages a relay had sent at some time.
#[derive(Clone, Copy)]
pub struct Count {
    pub messages: u64,
    pub at: Duration,
}

#[derive(Default)]
struct State {
    pulse: Pulse,
    /// Whether a spare has been set up since the relay was last heard, which shows that the borrower's link works.
    has_spare: bool,
}

impl RelayWatch {
    /// Begins the watch `now`. The handshake's arithmetic has taken a second or two since the `earlier` count, and a
    /// relay that has fallen silent meanwhile is short of heartbeats. Those that waited behind the bulk have come by now.
    pub fn begin(&self, earlier: Count, now: Count) {
        let beats = u32::try_from(now.messages.saturating_sub(earlier.messages)).unwrap_or(u32::MAX);
        let last_heard = (earlier.at + HEARTBEAT * beats).min(now.at);
        self.observe(last_heard, now.messages);
    }

    /// Takes in how many `messages` the relay has sent by `now`. Returns whether it should be given up.
    pub fn observe(&self, now: Duration, messages: u64) -> bool {
        let mut state = self.state();
        let traffic = Traffic { received: messages, waiting: true, ..Traffic::default() };
        state.pulse.observe(now, traffic, Duration::ZERO);
        state.has_spare &= state.pulse.unheard >= DOUBT;
        state.has_spare && state.pulse.unheard >= ENOUGH
    }

    /// How long the relay has gone unheard.
    pub fn unheard(&self) -> Duration {
        self.state().pulse.unheard
    }

    /// Notes that a spare session stands ready.
    pub fn offer_spare(&self) {
        self.state().has_spare = true;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::pulse::GLANCE;

    #[test]
    fn a_relay_is_given_up_only_for_a_spare_that_was_set_up_during_its_silence() {
        let watch = RelayWatch::default();
        let left_at = |mut glances: std::ops::Range<u32>, messages| {
            glances.find(|&glance| watch.observe(GLANCE * glance, messages))
        };
        assert_eq!(left_at(0..10, 1), None);
        watch.offer_spare();
        assert_eq!(left_at(10..40, 2), None);
        assert_eq!(left_at(40..50, 3), None);
        watch.offer_spare();
        assert_eq!(left_at(50..80, 3), Some(55));
    }

    #[test]
    fn heartbeats_that_were_missed_during_the_handshake_count_at_once() {
        let second = Duration::from_secs(1);
        for (beats, is_doubted) in [(0, true), (2, true), (4, false), (9, false)] {
            let watch = RelayWatch::default();
            watch.begin(Count { messages: 3, at: second }, Count { messages: 3 + beats, at: second * 2 });
            for glance in 0..2 {
                watch.observe(second * 2 + GLANCE * glance, 3 + beats);
            }
            assert_eq!(watch.unheard() >= DOUBT, is_doubted, "{beats}");
        }
    }
}
