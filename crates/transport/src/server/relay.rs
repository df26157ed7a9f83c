//! When a silent relay is given up. A platform only counts the relay's messages, of which four a second are heartbeats.
//!
//! | The silence lasts | The relay is given up if |
//! |---|---|
//! | 0.75 s | A spare session has been set up meanwhile, which shows that the borrower's own link works |
//! | 1.25 s | Nothing of the borrower's was clogging that link, and another session could follow |
//! | 9 s | Always |

use std::time::Duration;

use blindnotary_decisions::pulse::{BARE, DOUBT, ENOUGH, Pulse};
use blindnotary_wire::{HEARTBEAT, Traffic};
use parking_lot::Mutex;

use crate::platform::LastMessage;

/// How long a relay may be silent on a clear link, with no spare session.
const SILENCE: Duration = Duration::from_millis(1250);
/// How long it may be silent otherwise.
const LAST_SILENCE: Duration = Duration::from_secs(9);

/// What a relay's heartbeats show. The connection's reads feed it, and whoever sets up the session's spare consults it.
#[derive(Default)]
pub struct RelayWatch(Mutex<State>);

/// How many messages a relay had sent at some time.
#[derive(Clone, Copy)]
pub struct Count {
    /// How many have come.
    pub messages: u64,
    /// When they were counted.
    pub at: Duration,
}

impl Count {
    /// Until when the relay has lived, going by the heartbeats since an `earlier` count.
    pub fn heard_since(self, earlier: Self) -> Duration {
        let beats = u32::try_from(self.messages.saturating_sub(earlier.messages)).unwrap_or(u32::MAX);
        (earlier.at + HEARTBEAT * beats).min(self.at)
    }
}

#[derive(Default)]
struct State {
    pulse: Pulse,
    /// The part of the pulse's silence in which the borrower's link was clear.
    on_clear_link: Duration,
    /// Whether a spare has been set up since the relay was last heard.
    has_spare: bool,
    is_irreplaceable: bool,
}

/// Whether a relay's heartbeat would get through `now`: no notary is connected, or one's bare heartbeat just did.
pub fn is_link_clear(from_notaries: Option<LastMessage>, now: Duration) -> bool {
    from_notaries.is_none_or(|last| last.bytes < BARE && now < last.at + HEARTBEAT * 2)
}

impl RelayWatch {
    /// Begins the watch `now`. The handshake's arithmetic has taken a second or two since the `earlier` count, and a
    /// relay that has fallen silent meanwhile is short of heartbeats. Those that waited behind the bulk have come by now.
    pub fn begin(&self, earlier: Count, now: Count) {
        self.observe(Count { at: now.heard_since(earlier), ..now }, false);
    }

    /// Takes in the relay's count. Returns whether the relay should be given up.
    pub fn observe(&self, Count { messages, at }: Count, is_link_clear: bool) -> bool {
        let State { pulse, on_clear_link, has_spare, is_irreplaceable } = &mut *self.0.lock();
        let silent_before = pulse.silent;
        pulse.observe(
            at,
            Traffic { received: messages, waiting: true, ..Traffic::default() },
            Duration::ZERO,
        );
        if pulse.silent.is_zero() {
            *on_clear_link = Duration::ZERO;
        } else if is_link_clear && !*is_irreplaceable {
            *on_clear_link += pulse.silent - silent_before;
        }
        *has_spare &= pulse.unheard >= DOUBT;
        // A device that has slept hasn't heard its relay either, so it listens for a while first.
        let is_gone = pulse.unheard >= LAST_SILENCE && pulse.silent >= SILENCE;
        (*has_spare && pulse.unheard >= ENOUGH) || *on_clear_link >= SILENCE || is_gone
    }

    /// How long the relay has gone unheard.
    pub fn unheard(&self) -> Duration {
        self.0.lock().pulse.unheard
    }

    /// Notes that a spare session stands ready.
    pub fn offer_spare(&self) {
        self.0.lock().has_spare = true;
    }

    /// No other session can follow the one on this connection.
    pub fn becomes_irreplaceable(&self) {
        self.0.lock().is_irreplaceable = true;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use blindnotary_decisions::pulse::GLANCE;

    /// The first of these glances at which the relay is given up.
    fn left_at(
        watch: &RelayWatch,
        mut glances: Range<u32>,
        messages: u64,
        is_link_clear: bool,
    ) -> Option<u32> {
        glances.find(|&glance| watch.observe(Count { messages, at: GLANCE * glance }, is_link_clear))
    }

    #[test]
    fn a_relay_is_given_up_early_only_for_a_spare_that_was_set_up_during_its_silence() {
        let watch = RelayWatch::default();
        assert_eq!(left_at(&watch, 0..10, 1, false), None);
        watch.offer_spare();
        assert_eq!(left_at(&watch, 10..40, 2, false), None);
        assert_eq!(left_at(&watch, 40..50, 3, false), None);
        watch.offer_spare();
        assert_eq!(left_at(&watch, 50..80, 3, false), Some(55));
    }

    #[test]
    fn a_pause_of_this_process_is_not_the_relays_silence() {
        let watch = RelayWatch::default();
        assert_eq!(left_at(&watch, 0..4, 1, true), None);
        assert_eq!(left_at(&watch, 1200..1210, 1, true), None);
        assert_eq!(left_at(&watch, 1210..1300, 2, true), Some(1235));
    }

    #[test]
    fn heartbeats_that_were_missed_during_the_handshake_count_at_once() {
        let second = Duration::from_secs(1);
        for (beats, is_doubted) in [(0, true), (2, true), (4, false), (9, false)] {
            let watch = RelayWatch::default();
            watch.begin(Count { messages: 3, at: second }, Count { messages: 3 + beats, at: second * 2 });
            left_at(&watch, 40..42, 3 + beats, false);
            assert_eq!(watch.unheard() >= DOUBT, is_doubted, "{beats}");
        }
    }
}
