//! What the set-up's steps show of the link, and so how long a server would be kept waiting.

use std::time::Duration;

/// Steps that took longer than this have used too much of a connected server's patience.
pub const SLOW_SETUP: Duration = Duration::from_millis(1500);
/// The longest forecast for which the bulk travels with the handshake. Some servers allow that only 10 s.
const LONGEST_WAIT: Duration = Duration::from_secs(9);
/// The round trips from the dial to the request that pass beside the download, in the mode that has most.
const ROUND_TRIPS_BESIDE: u32 = 24;
/// Those in which nothing is downloaded.
const ROUND_TRIPS_ALONE: u32 = 4;

/// What to do once the set-up's steps are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// Go on, with the server's connection if there is one.
    CarryOn,
    /// Go on with a new connection, which starts the server's clock anew.
    Redial,
    /// Move the rest of the bulk, and only then dial.
    Complete,
}

/// The link as the set-up's steps found it.
#[derive(Clone, Copy)]
pub struct Gauge {
    /// How long the steps ran.
    pub steps: Duration,
    /// Since the notary could start to send. Bytes may have piled up before the steps began to read them.
    pub download: Duration,
    /// The bytes that came in that time.
    pub received: u64,
    /// The bytes that the whole session downloads.
    pub expected: u64,
    pub round_trip: Duration,
}

impl Gauge {
    pub fn course(self) -> Course {
        if self.steps <= SLOW_SETUP {
            Course::CarryOn
        } else if self.forecast() <= LONGEST_WAIT {
            Course::Redial
        } else {
            Course::Complete
        }
    }

    /// From a dial now to the request. The steps have a greater share of the upload than of the download, so
    /// a weak uplink makes this too long, as slow start does.
    fn forecast(self) -> Duration {
        let rest = self.expected.saturating_sub(self.received) as f64 / self.received.max(1) as f64;
        self.download.mul_f64(rest).max(self.round_trip * ROUND_TRIPS_BESIDE)
            + self.round_trip * ROUND_TRIPS_ALONE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// An 8 KB request on 2/10/100.
    const WEAK: Gauge = Gauge {
        steps: Duration::from_millis(2700),
        download: Duration::from_millis(2700),
        received: 3_120_000,
        expected: 12_570_000,
        round_trip: Duration::from_millis(100),
    };

    #[test]
    fn only_a_link_that_would_keep_the_server_too_long_completes_the_set_up_first() {
        assert_eq!(Gauge { steps: SLOW_SETUP, download: SLOW_SETUP, ..WEAK }.course(), Course::CarryOn);
        assert_eq!(WEAK.course(), Course::Redial);
        assert_eq!(Gauge { steps: 2900 * MS, download: 2900 * MS, ..WEAK }.course(), Course::Complete);
        assert_eq!(Gauge { expected: 14_000_000, ..WEAK }.course(), Course::Complete);
    }

    #[test]
    fn round_trips_count_beside_the_download_and_after_it() {
        assert_eq!(Gauge { round_trip: 250 * MS, ..WEAK }.course(), Course::Complete);
        let little_left = Gauge { expected: 2 * WEAK.received, ..WEAK };
        assert_eq!(Gauge { round_trip: 300 * MS, ..little_left }.course(), Course::Redial);
        assert_eq!(Gauge { round_trip: 350 * MS, ..little_left }.course(), Course::Complete);
    }

    #[test]
    fn bytes_that_piled_up_before_the_steps_do_not_make_the_link_look_faster() {
        assert_eq!(Gauge { download: 5000 * MS, ..WEAK }.course(), Course::Complete);
    }

    #[test]
    fn any_count_of_bytes_gives_a_course() {
        assert_eq!(Gauge { received: 0, ..WEAK }.course(), Course::Complete);
        assert_eq!(Gauge { received: 2 * WEAK.expected, ..WEAK }.course(), Course::Redial);
    }
}
