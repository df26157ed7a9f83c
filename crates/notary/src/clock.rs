//! The time by which a notary dates sessions and judges tickets.
//!
//! That is log time, which goes wherever most replicas' clocks go. So it counts only with a second opinion: this node's
//! own clock, or else the clocks of most notaries, since the own one may be the one that is wrong.
//!
//! A difference of under a minute may be a pause of this machine. It counts against the log only if most notaries share it.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, NotaryLoad, REPORT_INTERVAL, WallClock};
use blindnotary_trust::Role;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::report::Report;
use crate::status::CLOCK_TOLERANCE_MS;

/// How often a notary in doubt asks for the others' clocks. The answer holds every node's report.
const CONSULT: Duration = Duration::from_secs(5);
/// Clocks that are no further apart give the same date to a session.
const CLOSE_MS: u64 = 5000;
/// How long an admission waits for the first answer, and how often it looks.
const FIRST_ANSWER: Duration = Duration::from_secs(2);
const LOOK: Duration = Duration::from_millis(10);

/// What a clock read at some instant, if its notary says.
type Reading = Option<(u64, Instant)>;

pub(crate) struct Clock {
    log: LogClient,
    own: WallClock,
    /// The other notaries' clocks, once they have been read. They aren't while the own one is close to the log.
    others: Mutex<Option<Vec<Reading>>>,
    wanted: Notify,
}

impl Clock {
    pub fn new(log: LogClient) -> Self {
        Self { log, own: WallClock::default(), others: Mutex::default(), wanted: Notify::new() }
    }

    pub fn own_ms(&self) -> u64 {
        self.own.now_ms()
    }

    /// Log time, if it is known and has a second opinion.
    pub fn now_ms(&self) -> Option<u64> {
        let (time_ms, own_ms) = (self.log.now_ms()?, self.own_ms());
        let others = self.others.lock();
        let readings = others
            .iter()
            .flatten()
            .map(|reading| reading.map(|(ms, at)| ms.saturating_add(at.elapsed().as_millis() as u64)));
        is_borne_out(time_ms, own_ms, &Vec::from_iter(readings)).then_some(time_ms)
    }

    /// Like [`now_ms`](Self::now_ms), but just after a leap of log time it first waits for the others' clocks.
    pub async fn date_ms(&self) -> Option<u64> {
        let consulted = async {
            while self.differing_log_ms().is_some() && self.others.lock().is_none() {
                self.wanted.notify_one();
                sleep(LOOK).await;
            }
        };
        timeout(FIRST_ANSWER, consulted).await.ok()?;
        self.now_ms()
    }

    /// Log time, unless the own clock is close to it.
    fn differing_log_ms(&self) -> Option<u64> {
        self.log.now_ms().filter(|log_ms| log_ms.abs_diff(self.own_ms()) > CLOSE_MS)
    }

    /// Reads the others' clocks for as long as the own one disagrees with the log. `name` is this notary's.
    pub async fn keep(self: Arc<Self>, name: String) {
        loop {
            let own_ms = self.own_ms();
            let Some(log_ms) = self.differing_log_ms() else {
                *self.others.lock() = None;
                timeout(REPORT_INTERVAL, self.wanted.notified()).await.ok();
                continue;
            };
            let Ok(nodes) = self.log.notaries(Instant::now() + CONSULT).await else {
                sleep(REPORT_INTERVAL).await;
                continue;
            };
            let others = nodes.iter().filter(|node| node.role == Role::Notary && node.name != name);
            *self.others.lock() = Some(others.map(reading).collect());
            let serves = self.now_ms().is_some();
            tracing::warn!(own_ms, log_ms, serves, "this machine's clock and the log's time disagree");
            sleep(CONSULT).await;
        }
    }
}

fn reading(notary: &NotaryLoad) -> Reading {
    let clock_ms = Report::parse(&notary.load.detail)?.clock_ms;
    Some((clock_ms.saturating_add(notary.age_ms.into()), Instant::now()))
}

/// Whether the own clock and those of the `others` let `time_ms` count.
fn is_borne_out(time_ms: u64, own_ms: u64, others: &[Option<u64>]) -> bool {
    let near = |ms: u64, limit_ms| others.iter().flatten().filter(|it| it.abs_diff(ms) <= limit_ms).count();
    let are_most = |count: usize| 2 * count > others.len() + 1;
    match own_ms.abs_diff(time_ms) {
        off_ms if off_ms <= CLOSE_MS => true,
        off_ms if off_ms <= CLOCK_TOLERANCE_MS => {
            // Half the limit, so that a clock between the two sides with the nearer.
            let allies = near(own_ms, CLOSE_MS / 2);
            allies == 0 || !are_most(allies + 1)
        }
        _ => are_most(near(time_ms, CLOCK_TOLERANCE_MS)),
    }
}

#[cfg(test)]
#[test]
fn a_difference_of_seconds_counts_against_the_log_only_if_most_notaries_share_it() {
    let counts = |own_s: u64, others_s: &[u64]| {
        is_borne_out(100_000, own_s * 1000, &Vec::from_iter(others_s.iter().map(|it| Some(it * 1000))))
    };
    for (own_s, others_s) in [(70, &[70][..]), (94, &[93, 100]), (130, &[131, 129, 100]), (30, &[100])] {
        assert!(!counts(own_s, others_s), "{own_s} {others_s:?}");
    }
    let lone = [(70, &[][..]), (70, &[100]), (70, &[80, 130]), (70, &[70, 100, 100]), (30, &[100, 100])];
    for (own_s, others_s) in lone.into_iter().chain([(96, &[96, 96][..])]) {
        assert!(counts(own_s, others_s), "{own_s} {others_s:?}");
    }
}
