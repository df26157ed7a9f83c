//! How many entries are sent to the log together. No I/O.
//!
//! Every replica checks four signatures of each, ahead of borrowers' entries, so a group should be small. But each
//! group costs a round trip, so far from the log it must be large.

use std::time::Duration;

pub const MAX_GROUP: usize = 4096;
const MIN_GROUP: usize = 32;
/// A group may take this many times as long as the quickest of all calls.
const ROUND_TRIPS: u32 = 6;
/// The bounds of that time. The upper is well within a call's deadline.
const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(3);

pub struct Pace {
    pub group: usize,
    quickest: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { group: MIN_GROUP, quickest: Duration::MAX }
    }
}

impl Pace {
    /// Notes how long the first and the last answer took, in a group of `count` entries.
    pub fn note(&mut self, count: usize, first: Duration, last: Duration) {
        self.quickest = self.quickest.min(first);
        let allowed = (self.quickest * ROUND_TRIPS).clamp(SHORTEST, LONGEST);
        let fitting = (count as f64 * allowed.div_duration_f64(last)) as usize;
        // A small group that was quick says little about a full one.
        if count == self.group || last > allowed {
            self.group = fitting.clamp(MIN_GROUP, MAX_GROUP);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size at which groups settle, if the log is this far away and takes `rate` entries a second.
    fn settled(round_trip_ms: u64, rate: f64) -> usize {
        let (mut pace, first) = (Pace::default(), Duration::from_millis(round_trip_ms));
        for _ in 0..20 {
            pace.note(pace.group, first, first + Duration::from_secs_f64(pace.group as f64 / rate));
        }
        pace.group
    }

    #[test]
    fn a_group_is_large_only_where_the_log_is_far_and_quick() {
        assert!(settled(2, 4000.0) < 400);
        assert!(settled(300, 4000.0) > 3000);
        assert!(settled(300, 100.0) < 200);
    }
}
