//! How long each phase may take, and how slow a borrower may be.

use std::time::Duration;

use blindnotary_wire::{Phase, Traffic};

/// The least rate, in bytes a second, of both directions together.
const LEAST_RATE: f64 = 32.0 * 1024.0;
/// How far a borrower may fall behind that rate. It covers pauses to compute and lost packets.
const SLACK: Duration = Duration::from_secs(10);
/// How long a borrower may say nothing while the server answers. A live one answers a heartbeat every 2 s.
const SILENCE: Duration = Duration::from_secs(15);

/// How long a phase may take. One without a limit waits for the log, for as long as that takes the session's id.
pub(super) const fn limit(phase: Phase) -> Option<Duration> {
    match phase {
        Phase::Setup | Phase::Response => Some(Duration::from_secs(240)),
        Phase::Prepared => Some(Duration::from_secs(330)),
        Phase::Handshake => Some(Duration::from_secs(25)),
        Phase::Check => Some(Duration::from_secs(10)),
        Phase::Commit | Phase::Attest => None,
    }
}

/// A borrower's credit of time: waiting for it spends the credit, and bytes earn it back. Bytes sent count once the
/// borrower has acknowledged them, since a slow link's buffers can take more than [`SLACK`] to empty.
pub(super) struct Pace {
    credit: Duration,
    moved: u64,
    received: u64,
    silence: Duration,
}

impl Pace {
    pub fn new(traffic: Traffic) -> Self {
        let moved = traffic.delivered + traffic.received;
        Self { credit: SLACK, moved, received: traffic.received, silence: Duration::ZERO }
    }

    /// Whether the borrower is behind, `elapsed` after the last call. Time that the session spent
    /// computing, or waiting for a thread, isn't held against it.
    pub fn is_behind(&mut self, elapsed: Duration, traffic: Traffic) -> bool {
        let moved = traffic.delivered + traffic.received;
        let earned = Duration::from_secs_f64((moved - self.moved) as f64 / LEAST_RATE);
        let spent = if traffic.waiting { elapsed } else { Duration::ZERO };
        self.moved = moved;
        self.credit = (self.credit + earned).saturating_sub(spent).min(SLACK);
        self.silence = if traffic.received == self.received { self.silence + spent } else { Duration::ZERO };
        self.received = traffic.received;
        self.credit.is_zero()
    }

    /// Whether, as of that call, the borrower has stopped answering.
    pub fn is_gone(&self) -> bool {
        self.silence >= SILENCE
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_wire::ACK_STEP;

    use super::*;

    /// The second at which a borrower that moves `rate(second)` bytes is first behind.
    fn behind_at(waiting: bool, rate: impl Fn(u64) -> u64) -> Option<u64> {
        let mut traffic = Traffic { waiting, ..Traffic::default() };
        let mut pace = Pace::new(traffic);
        (1..=300).find(|&second| {
            traffic.received += rate(second);
            pace.is_behind(Duration::from_secs(1), traffic)
        })
    }

    #[test]
    fn silence_and_trickles_fall_behind_and_a_slow_link_does_not() {
        assert_eq!(behind_at(true, |_| 0), Some(10));
        assert_eq!(behind_at(true, |_| 16 * 1024), Some(20));
        assert_eq!(behind_at(true, |second| if second == 1 { 1 << 30 } else { 0 }), Some(11));
        assert_eq!(behind_at(true, |_| 40_000), None);
        assert_eq!(behind_at(false, |_| 0), None);
    }

    #[test]
    fn a_slow_link_behind_a_large_buffer_is_judged_by_what_arrives() {
        let behind_at = |bytes_a_second: u64| {
            let mut traffic = Traffic { waiting: true, ..Traffic::default() };
            let mut pace = Pace::new(traffic);
            traffic.sent = 4 << 20;
            (1..=30).find(|second| {
                traffic.delivered = second * bytes_a_second / ACK_STEP * ACK_STEP;
                pace.is_behind(Duration::from_secs(1), traffic)
            })
        };
        assert_eq!([125_000, 33_000, 0].map(behind_at), [None, None, Some(10)]);
    }

    #[test]
    fn a_late_handshake_is_noticed_before_a_bank_gives_up() {
        assert!(limit(Phase::Handshake).unwrap() + blindnotary_wire::HEARTBEAT < Duration::from_secs(30));
    }

    #[test]
    fn a_session_ends_while_the_log_still_accepts_its_id() {
        let longest: Duration = Phase::ALL.into_iter().filter_map(limit).sum();
        assert!(longest + Duration::from_secs(30) < blindnotary_log_client::ID_LIFETIME);
    }
}
