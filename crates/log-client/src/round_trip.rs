//! How far away a replica is.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// How long a measurement counts.
const MEMORY: Duration = Duration::from_secs(12);

/// The shortest of the recent round trips. That leaves out queues and busy moments, which would follow the
/// leadership wherever it went.
#[derive(Default)]
pub(crate) struct RoundTrip(VecDeque<(Instant, Duration)>);

impl RoundTrip {
    pub fn record(&mut self, took: Duration) {
        while self.0.pop_back_if(|(_, longer)| *longer >= took).is_some() {}
        while self.0.pop_front_if(|(at, _)| at.elapsed() > MEMORY).is_some() {}
        self.0.push_back((Instant::now(), took));
    }

    /// `None` if nothing has been recorded lately.
    pub fn millis(&self) -> Option<u32> {
        self.0.iter().find(|(at, _)| at.elapsed() <= MEMORY).map(|(_, took)| took.as_millis() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_moment_is_ignored_and_a_lasting_change_is_not() {
        let mut round_trip = RoundTrip::default();
        let mut seen = Vec::new();
        for took in [2, 90, 3, 140, 140, 140] {
            round_trip.record(Duration::from_millis(took));
            seen.extend(round_trip.millis());
            tokio::time::advance(Duration::from_secs(5)).await;
        }
        assert_eq!(seen, [2, 2, 2, 3, 3, 140]);
        tokio::time::advance(MEMORY).await;
        assert_eq!(round_trip.millis(), None);
    }
}
