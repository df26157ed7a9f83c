//! When a node next polls the leader.
//!
//! A node that only reports its load sends a poll with each report, in the same packet, and one between two reports.
//! That wakes the leader twice a second. One with other work keeps to [`POLL`], since it has callers to fail over.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::protocol::{load::REPORT_INTERVAL, message::Request};

/// The pause between the leader's answer and the next poll.
pub(super) const POLL: Duration = Duration::from_millis(400);
/// From one poll of an idle node to its next. Twice this is a little later than the next report, which so comes first.
const IDLE_POLL: Duration = Duration::from_millis(520);
/// How long after other work a node counts as idle again.
const BUSY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Rhythm {
    last: Mutex<Last>,
    reported: Notify,
}

#[derive(Default)]
struct Last {
    report: Option<Instant>,
    work: Option<Instant>,
}

impl Last {
    fn is_idle(&self) -> bool {
        self.report.is_some_and(|at| at.elapsed() < REPORT_INTERVAL)
            && self.work.is_none_or(|at| at.elapsed() > BUSY)
    }
}

impl Rhythm {
    /// Notes a request that is about to be sent.
    pub fn note(&self, request: &Request) {
        let mut last = self.last.lock();
        match request {
            Request::Report(..) | Request::ReportInPool(..) => {
                last.report = Some(Instant::now());
                last.is_idle().then(|| self.reported.notify_waiters());
            }
            Request::ActiveKeys | Request::KeysRegistered | Request::Mark(_) => {}
            _ => last.work = Some(Instant::now()),
        }
    }

    /// Returns when the poll after one that was `asked` then, and has just been answered, is due.
    pub async fn next_poll(&self, asked: Instant) {
        let due = if self.last.lock().is_idle() { asked + IDLE_POLL } else { Instant::now() + POLL };
        tokio::time::timeout_at(due, self.reported.notified()).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::protocol::load::{Load, Sender};

    /// When a node polls that reports at 0.1 s and each second after, and has other work at these times.
    async fn polls(work_ms: &[u64]) -> Vec<u128> {
        let (rhythm, begun, mut polls) = (Rhythm::default(), Instant::now(), Vec::new());
        let send = async {
            for ms in (100..4000).step_by(50) {
                tokio::time::sleep_until(begun + Duration::from_millis(ms)).await;
                work_ms.contains(&ms).then(|| rhythm.note(&Request::Status));
                (ms % 1000 == 100)
                    .then(|| rhythm.note(&Request::Report(Load::default(), true, Sender::default())));
            }
        };
        let poll = async {
            loop {
                let asked = Instant::now();
                sleep(Duration::from_millis(10)).await;
                rhythm.next_poll(asked).await;
                polls.push(begun.elapsed().as_millis());
            }
        };
        tokio::select! { () = send => {}, () = poll => {} }
        polls
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_node_polls_with_each_report_and_once_between_and_a_busy_one_as_ever() {
        assert_eq!(polls(&[]).await, [100, 620, 1100, 1620, 2100, 2620, 3100, 3620]);
        assert_eq!(polls(&[250]).await, [100, 620, 1030, 1440, 1850, 2260, 2780, 3100, 3620]);
    }
}
