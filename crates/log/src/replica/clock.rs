//! Log time: the median of the replicas' clocks.

use tokio::time::Instant;

/// How far one clock may be ahead of a log time that no quorum of clocks bears out.
const MAX_UNCONFIRMED_LAG_MS: u64 = 60_000;

/// Log time now, if it was `time_ms` at `then`.
pub(super) fn carried_forward(time_ms: u64, then: Option<Instant>) -> u64 {
    time_ms.saturating_add(then.map_or(0, |then| then.elapsed().as_millis() as u64))
}

/// A leader's own sense of log time. The log's lags by a commit, and would lose that much with every batch.
#[derive(Default)]
pub(super) struct Timekeeper {
    time_ms: u64,
    at: Option<Instant>,
    /// What the operator's clock read, and when. It is used once.
    operators: Option<(u64, Instant)>,
    /// Whether [`Self::resume_pair`] has had both clocks.
    has_resumed: bool,
}

impl Timekeeper {
    /// Notes the time of a word that seats are gone. The log's own is from before the outage, and so would break a tie
    /// between the remaining clocks in favour of a slow one.
    pub fn hear_operator(&mut self, time_ms: u64) {
        self.operators = Some((time_ms, Instant::now()));
    }

    /// Breaks the tie in a log of two seats, which gets no word. If one clock is far behind the `logged` time, it is the
    /// wrong one. That counts only once after a start, so that a later jump of the other clock moves nothing.
    pub fn resume_pair(&mut self, clocks: &[u64], logged: u64) {
        if let &[one, other] = clocks
            && !std::mem::replace(&mut self.has_resumed, true)
            && logged.saturating_sub(one.min(other)) > MAX_UNCONFIRMED_LAG_MS
        {
            self.hear_operator(one.max(other));
        }
    }

    pub fn propose(&mut self, clocks: Vec<u64>, quorum: usize, logged: u64) -> u64 {
        let own = carried_forward(self.time_ms, self.at);
        // Among a quorum of clocks it can only break a tie.
        let operators = self.operators.take_if(|_| clocks.len() >= quorum);
        let operators = operators.map_or(0, |(time_ms, at)| carried_forward(time_ms, Some(at)));
        let time_ms = agree(clocks, quorum, own.max(logged).max(operators));
        if time_ms != own {
            *self = Self { time_ms, at: Some(Instant::now()), ..*self };
        }
        time_ms
    }
}

/// The time that a leader proposes, from the `clocks` of the live replicas and the `expected` log time.
///
/// `expected` breaks the tie among an even number of clocks, and stands in if fewer than a `quorum` are known.
/// So the result never lies beyond the right clocks on account of one wrong one.
fn agree(mut clocks: Vec<u64>, quorum: usize, expected: u64) -> u64 {
    if clocks.len() < quorum {
        return expected;
    }
    if clocks.len().is_multiple_of(2) {
        clocks.push(expected);
    }
    clocks.sort_unstable();
    clocks[clocks.len() / 2]
}

/// Whether `time_ms` may be from before an outage: it was only carried on, and a clock says that it is old.
/// The window for session ids would then admit one that a thief has dated before the theft.
pub(super) fn may_be_stale(clocks: &[u64], quorum: usize, time_ms: u64) -> bool {
    clocks.len() < quorum && clocks.iter().any(|clock| clock.saturating_sub(time_ms) > MAX_UNCONFIRMED_LAG_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_keeps_pace_with_one_right_clock_and_one_stopped() {
        let mut keeper = Timekeeper::default();
        keeper.propose(vec![1000; 3], 2, 0);
        for now in 1001..2000 {
            tokio::time::advance(std::time::Duration::from_millis(1)).await;
            assert_eq!(keeper.propose(vec![now, 0], 2, 1000), now);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_operators_clock_only_breaks_a_tie() {
        let after = |operators: u64, clocks: &[u64]| {
            let mut keeper = Timekeeper::default();
            keeper.hear_operator(operators);
            keeper.propose(clocks.to_vec(), 2, 1000)
        };
        assert_eq!([0, 5000, 1 << 50].map(|wrong| after(9000, &[wrong, 9000])), [9000; 3]);
        assert_eq!((after(1 << 50, &[9000, 9000]), after(1 << 50, &[9000])), (9000, 1000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pair_passes_over_a_clock_that_is_behind_the_log_only_at_its_start() {
        const HOUR: u64 = 3_600_000;
        let last = |readings: &[&[u64]]| {
            let mut keeper = Timekeeper::default();
            let propose = |hours: &&[u64]| {
                let clocks = Vec::from_iter(hours.iter().map(|hour| hour * HOUR));
                keeper.resume_pair(&clocks, 5 * HOUR);
                keeper.propose(clocks, 2, 5 * HOUR) / HOUR
            };
            Vec::from_iter(readings.iter().map(propose)).pop().unwrap()
        };
        assert_eq!([last(&[&[0], &[0, 8]]), last(&[&[8, 0], &[8, 0]])], [8; 2]);
        assert_eq!([last(&[&[5, 8]]), last(&[&[0, 5], &[0, 8]])], [5; 2]);
    }

    #[test]
    fn one_wrong_clock_moves_nothing() {
        for wrong in [0, 1 << 50] {
            assert!((1000..=1002).contains(&agree(vec![1000, wrong, 1002], 2, 990)));
            assert!((1000..=1003).contains(&agree(vec![1000, wrong, 1002, 1003], 3, 990)));
            assert_eq!(agree(vec![1000, wrong], 2, 1000), 1000);
            assert_eq!(agree(vec![wrong], 2, 1000), 1000);
        }
    }

    #[test]
    fn time_is_stale_only_if_too_few_clocks_are_known_and_one_is_ahead() {
        assert!(may_be_stale(&[1000, 61_001], 3, 1000));
        assert!(!may_be_stale(&[0, 61_000], 3, 1000) && !may_be_stale(&[1000, 61_001], 2, 1000));
    }

    #[test]
    fn two_clocks_that_agree_end_an_outage() {
        assert_eq!(agree(vec![9_000_000, 9_000_005], 2, 1000), 9_000_000);
    }
}
