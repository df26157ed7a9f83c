//! How far a replica is behind the others, in time, and without their clocks.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// With this many positions waiting, further ones are left out until there is room.
const REMEMBERED: usize = 4096;
/// How long a peak is reported: several greetings, so that every other replica hears of it.
const HELD: Duration = Duration::from_secs(1);

/// A position `P` is ordered by its term first. So one that the log has lost is passed by the next leader's first batch.
#[derive(Default)]
pub(super) struct Lag<P> {
    /// The positions that other replicas have shown and this one has not reached, each with when it was first heard of.
    unreached: VecDeque<(P, Instant)>,
    peak: Option<(Duration, Instant)>,
}

impl<P: Ord> Lag<P> {
    pub fn hear(&mut self, theirs: P) {
        if self.unreached.len() < REMEMBERED && self.unreached.back().is_none_or(|(last, _)| *last < theirs) {
            self.unreached.push_back((theirs, Instant::now()));
        }
    }

    /// The worst that has been seen lately. Entries come in batches, so the lag falls to little after each,
    /// and a replica that is always about to be behind would seem ready at most glances.
    pub fn lately(&mut self, own: P) -> Duration {
        let now = self.at(own);
        let higher = self.peak.filter(|(peak, seen)| *peak > now && seen.elapsed() < HELD);
        self.peak.insert(higher.unwrap_or((now, Instant::now()))).0
    }

    /// For how long a position beyond `own` has been known.
    fn at(&mut self, own: P) -> Duration {
        while self.unreached.pop_front_if(|(theirs, _)| *theirs <= own).is_some() {}
        self.unreached.front().map_or(Duration::ZERO, |(_, heard)| heard.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::types::{LeaderId, LogId, RaftId};

    #[tokio::test(start_paused = true)]
    async fn a_replica_at_half_the_pace_falls_behind_although_it_keeps_applying() {
        let mut lag = Lag::default();
        for second in 1..=10u64 {
            lag.hear(100 * second);
            tokio::time::advance(Duration::from_secs(1)).await;
            assert_eq!(lag.at(50 * second).as_secs(), second.div_ceil(2));
        }
        assert_eq!(lag.at(1000), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_position_that_the_log_has_lost_is_passed_by_a_later_terms_first_batch() {
        let id = |term, index| Some(LogId::new(LeaderId { term, node_id: RaftId::founder(0) }, index));
        let mut lag = Lag::default();
        lag.hear(id(1, 900));
        tokio::time::advance(HELD).await;
        assert_eq!([id(1, 50), id(2, 51)].map(|own| lag.at(own)), [HELD, Duration::ZERO]);
        lag.hear(id(2, 60));
        tokio::time::advance(HELD).await;
        assert_eq!(lag.at(id(2, 51)), HELD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peak_outlasts_the_batch_that_ends_it() {
        let mut lag = Lag::default();
        lag.hear(100);
        tokio::time::advance(Duration::from_millis(1100)).await;
        for own in [0, 100, 100, 100] {
            assert_eq!(lag.lately(own).as_millis(), 1100);
            tokio::time::advance(HELD / 4).await;
        }
        assert_eq!(lag.lately(100), Duration::ZERO);
    }
}
