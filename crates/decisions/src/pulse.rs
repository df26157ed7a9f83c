//! What the bytes from a notary or a relay show of its health. A [`Pulse`] does no I/O: it is told the time and the counts.

use std::time::Duration;

use blindnotary_wire::{HEARTBEAT, Load, Traffic};

/// How often the counts should be looked at.
pub const GLANCE: Duration = Duration::from_millis(50);
/// The silence or lag after which a node is doubted: a heartbeat is overdue.
pub const DOUBT: Duration = HEARTBEAT.saturating_add(GLANCE);
/// The silence or lag after which a spare that is set up may take over: three heartbeats.
pub const ENOUGH: Duration = HEARTBEAT.saturating_mul(3);
/// The longest time from dialling a notary to its greeting.
pub const DIAL: Duration = Duration::from_secs(8);
/// The silence, beyond the link's own delay, after which a notary that was asked for a session or an attestation is left.
pub const SILENCE: Duration = Duration::from_secs(1);
/// The silence that is put up with in a session that has no spare ready. The borrower is told within 10 s.
pub const LAST_SILENCE: Duration = Duration::from_millis(9500);
/// The download, in bytes a second, below which a session falls behind. At 8 Mbit/s one takes 6 to 15 s.
const LEAST_RATE: f64 = 1e6;
/// Fewer bytes than this at one glance are a heartbeat, or little more.
pub const BARE: u64 = 128;

/// What the bytes on one connection show of the other end. The measures run on across a session's phases.
#[derive(Clone, Copy, Default)]
pub struct Pulse {
    /// How long the borrower has waited to read since the last byte.
    pub silent: Duration,
    /// All the time since the last byte, also that in which this process was busy or paused. A device that slept
    /// would look the same, so this is only evidence together with a spare that got through.
    pub unheard: Duration,
    /// The time that bytes at the least rate, and round trips, don't explain. Getting ahead is no credit for later.
    pub behind: Duration,
    /// Whether the last that came was a bare heartbeat. Nothing is then queued on the way, so the notary is busy and its link is clear.
    is_bare: bool,
    /// Whether the session is in a step that downloads much.
    pub expects_bulk: bool,
    /// Whether a dial to another notary is unanswered. Silence on both is likely the borrower's own link's.
    pub is_dialling: bool,
    /// The part of the present silence that such a dial has shared.
    shared: Duration,
    seen: Traffic,
    at: Duration,
    heard_at: Duration,
    /// The latest time at which the other end is known to have lived.
    alive_at: Duration,
    /// Whether the next bytes may have piled up while nobody looked.
    may_be_stale: bool,
    /// Since when the borrower has waited to read, with no pause in which bytes could have piled up unseen.
    listening_since: Duration,
}

impl Pulse {
    /// The bytes that have come.
    pub fn received(&self) -> u64 {
        self.seen.received
    }

    /// Whether the notary has said that it can't reach the log.
    pub fn lacks_log(&self) -> bool {
        self.seen.lacks_log
    }

    /// Whether a session could still finish at this notary: it has shown life within a heartbeat, has the log, and has
    /// granted any request to stay.
    pub fn is_fit(&self) -> bool {
        self.at - self.alive_at < DOUBT && !self.lacks_log() && !self.seen.awaits_stay
    }

    /// Whether a notary whose dial took `dial_time` has been silent for so long that it counts as gone, even with no
    /// spare. `patience` stretches the limit. One lost packet can silence a narrow link for seconds, so a notary that
    /// `has_admitted` the session gets the longest.
    pub fn is_gone(&self, dial_time: Duration, patience: u32, has_admitted: bool) -> bool {
        let usual = (SILENCE + dial_time.min(SILENCE)) * patience;
        self.silent >= LAST_SILENCE || (!has_admitted && self.silent - self.shared >= usual)
    }

    /// Whether bytes have come here while the `other` connection was silent, which shows that the borrower's link works.
    pub fn has_outlasted(&self, other: &Self) -> bool {
        self.heard_at >= other.heard_at + DOUBT
    }

    /// Whether the session has lagged for long enough to be given up, at a notary that announced this `queue`. One that
    /// is only busy goes on at full speed when the session's turn comes, so it gets as long as any may keep a newcomer.
    pub fn is_far_behind(&self, queue: Duration) -> bool {
        let busy = if self.is_bare { Duration::from_millis(Load::FULL.0.into()) } else { Duration::ZERO };
        self.behind >= busy.max(ENOUGH + queue)
    }

    /// Takes in the counts at the time `now`.
    pub fn observe(&mut self, now: Duration, traffic: Traffic, round_trip: Duration) {
        // A late look means that this process was busy or paused, which is no fault of the notary's.
        let waited = if traffic.waiting { (now - self.at).min(GLANCE * 2) } else { Duration::ZERO };
        let bytes = traffic.received - self.seen.received;
        let explained = Duration::from_secs_f64(bytes as f64 / LEAST_RATE)
            + round_trip * (traffic.round_trips - self.seen.round_trips);
        self.silent = if bytes == 0 { self.silent + waited } else { Duration::ZERO };
        let shared = if self.is_dialling && self.silent >= DOUBT { waited } else { Duration::ZERO };
        self.shared = if bytes == 0 { self.shared + shared } else { Duration::ZERO };
        let behind = (self.behind + waited - shared).saturating_sub(explained);
        self.behind = if self.expects_bulk { behind } else { Duration::ZERO };
        if !traffic.waiting || now - self.at > GLANCE * 2 {
            self.listening_since = now;
        }
        self.may_be_stale |= now - self.at > DOUBT;
        if bytes > 0 {
            (self.heard_at, self.unheard, self.is_bare) = (now, Duration::ZERO, bytes < BARE);
            // Heartbeats that have piled up show for how long their sender lived on.
            let lived = HEARTBEAT * traffic.heartbeats.wrapping_sub(self.seen.heartbeats);
            self.alive_at = if self.may_be_stale { now.min(self.alive_at + lived) } else { now };
            self.may_be_stale &= !traffic.waiting;
        } else if now - self.listening_since >= GLANCE / 2 {
            (self.unheard, self.may_be_stale) = (now - self.heard_at, false);
        }
        (self.seen, self.at) = (traffic, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pulse after two seconds in which each glance finds so many more bytes and round trips.
    fn after(expects_bulk: bool, bytes: u64, round_trips: u32) -> Pulse {
        let mut pulse = Pulse { expects_bulk, ..Pulse::default() };
        for glance in 1..=40 {
            let received = bytes * u64::from(glance);
            let traffic =
                Traffic { received, round_trips: round_trips * glance, waiting: true, ..Traffic::default() };
            pulse.observe(GLANCE * glance, traffic, GLANCE);
        }
        pulse
    }

    #[test]
    fn a_trickle_or_bare_heartbeats_fall_behind_only_where_bulk_is_due() {
        assert_eq!(after(true, 12_500, 0).behind.as_millis(), 1500);
        assert_eq!(after(true, 4, 0).behind.as_millis(), 1999);
        for healthy in [after(true, 60_000, 0), after(true, 100, 1), after(false, 4, 0)] {
            assert!(healthy.behind.is_zero() && healthy.silent.is_zero());
        }
    }

    #[test]
    fn a_notary_that_is_only_busy_may_lag_as_long_as_a_full_queue_and_a_slow_link_may_not() {
        let lagging =
            |bytes, behind_ms| Pulse { behind: Duration::from_millis(behind_ms), ..after(true, bytes, 0) };
        assert!(lagging(12_500, 750).is_far_behind(Duration::ZERO));
        assert!(!lagging(12_500, 750).is_far_behind(GLANCE));
        assert!(!lagging(4, 1999).is_far_behind(GLANCE) && lagging(4, 2000).is_far_behind(GLANCE));
    }

    #[test]
    fn heartbeats_that_piled_up_show_life_only_for_as_long_as_they_went_on() {
        for (heartbeats, is_fit) in [(40, true), (20, false)] {
            let mut pulse = after(false, 4, 0);
            assert!(pulse.is_fit());
            let traffic = Traffic { received: 1000, heartbeats, waiting: true, ..Traffic::default() };
            pulse.observe(Duration::from_secs(12), traffic, GLANCE);
            assert_eq!(pulse.is_fit(), is_fit);
            pulse.observe(Duration::from_millis(12_050), Traffic { received: 1004, ..traffic }, GLANCE);
            assert!(pulse.is_fit());
        }
    }

    #[test]
    fn a_pause_of_this_process_is_not_the_notarys_silence() {
        let mut pulse = after(false, 0, 0);
        assert_eq!(pulse.silent.as_millis(), 2000);
        pulse.observe(Duration::from_secs(60), Traffic { waiting: true, ..Traffic::default() }, GLANCE);
        assert_eq!((pulse.silent.as_millis(), pulse.unheard.as_millis()), (2100, 2000));
        // Whatever came in the pause would have been read by the next look.
        pulse.observe(
            Duration::from_secs(60) + GLANCE,
            Traffic { waiting: true, ..Traffic::default() },
            GLANCE,
        );
        assert_eq!((pulse.silent.as_millis(), pulse.unheard.as_millis()), (2150, 60_050));
    }
}
