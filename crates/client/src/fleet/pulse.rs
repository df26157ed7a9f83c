//! What the bytes from a notary show of its health. This does no I/O: it is told the time and the counts.

use std::time::Duration;

use blindnotary_wire::Traffic;

/// How often the counts should be looked at.
pub const GLANCE: Duration = Duration::from_millis(50);
/// The download, in bytes a second, below which a session falls behind. At 8 Mbit/s one takes 6 to 15 s.
const LEAST_RATE: f64 = 1e6;

/// Both measures run on across a session's phases, and only while the borrower is waiting to read.
#[derive(Clone, Copy, Default)]
pub struct Pulse {
    /// The time since the last byte.
    pub silent: Duration,
    /// The time that bytes at the least rate, and round trips, don't explain. Getting ahead is no credit for later.
    pub behind: Duration,
    /// Whether the session is in a step that downloads much.
    pub expects_bulk: bool,
    seen: Traffic,
    at: Duration,
}

impl Pulse {
    /// Takes in the counts at the time `now`.
    pub fn observe(&mut self, now: Duration, traffic: Traffic, round_trip: Duration) {
        // A late look means that this process was busy or paused, which is no fault of the notary's.
        let waited = if traffic.waiting { (now - self.at).min(GLANCE * 2) } else { Duration::ZERO };
        let bytes = traffic.received - self.seen.received;
        let explained = Duration::from_secs_f64(bytes as f64 / LEAST_RATE)
            + round_trip * (traffic.round_trips - self.seen.round_trips);
        self.silent = if bytes == 0 { self.silent + waited } else { Duration::ZERO };
        self.behind =
            if self.expects_bulk { (self.behind + waited).saturating_sub(explained) } else { Duration::ZERO };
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
    fn a_pause_of_this_process_is_not_the_notarys_silence() {
        let mut pulse = after(false, 0, 0);
        assert_eq!(pulse.silent.as_millis(), 2000);
        pulse.observe(Duration::from_secs(60), Traffic { waiting: true, ..Traffic::default() }, GLANCE);
        assert_eq!(pulse.silent.as_millis(), 2100);
    }
}
