//! The threads that run sessions' arithmetic.
//!
//! A session computes for tens of milliseconds at a stretch. On the runtime that owns the sockets, that
//! would hold up accepting, refusing, heartbeats and the log. Here it holds up only other sessions.
//! The one in the latest phase goes first, and then the oldest, so a handshake that a server is waiting on overtakes set-ups.
//! It does so even in the middle of their steps, wherever they [pause](Turn::pause).
//! In a flood, the sessions of tenants that are over their share come after all others.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use async_task::Runnable;
use blindnotary_wire::Phase;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex};

use crate::admission;

/// How far below the socket threads these run, in the scheduler's units.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

/// Whether a session's tenant is over its share, its phase, and the time of its admission. The least goes first.
type Rank = (bool, Reverse<Phase>, u64);

/// The pool. Its threads end when it is dropped.
pub(crate) struct Compute {
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// By rank, then by arrival, each with the time of that.
    runnable: BTreeMap<(Rank, u64), (Runnable, Instant)>,
    arrivals: u64,
    /// The sleeping threads. The last to come is woken first, so a light load stays on warm caches.
    idle: Vec<Arc<Condvar>>,
    closed: bool,
}

/// The time that a session has kept a thread, whether or not the machine let that thread run, and has waited for one.
#[derive(Clone, Default)]
pub(crate) struct Stopwatch(Arc<Times>);

#[derive(Default)]
struct Times {
    nanoseconds: AtomicU64,
    waited_nanoseconds: AtomicU64,
    queued_since: Mutex<Option<Instant>>,
}

impl Stopwatch {
    pub fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.0.nanoseconds.load(Ordering::Relaxed))
    }

    /// The time that it has waited for a thread, apart from any wait that still lasts.
    pub fn waited(&self) -> Duration {
        Duration::from_nanos(self.0.waited_nanoseconds.load(Ordering::Relaxed))
    }

    /// Whether the session could go on if it had a thread.
    pub fn is_queued(&self) -> bool {
        self.0.queued_since.lock().is_some()
    }
}

/// A session's place in the pool, for one phase.
#[derive(Clone)]
pub(crate) struct Turn {
    shared: Arc<Shared>,
    rank: Rank,
}

/// The work panicked, or the pool has stopped.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Lost;

impl Compute {
    pub fn start(threads: usize) -> io::Result<Self> {
        let pool = Self { shared: Arc::default() };
        for _ in 0..threads {
            let shared = pool.shared.clone();
            thread::Builder::new().name("compute".into()).spawn(move || shared.serve())?;
        }
        Ok(pool)
    }

    /// The place of a session in this `phase` that was admitted at `admitted_ms`.
    pub fn turn(&self, (is_heavy, phase, admitted_ms): (bool, Phase, u64)) -> Turn {
        Turn { shared: self.shared.clone(), rank: (is_heavy, Reverse(phase), admitted_ms) }
    }

    pub fn runnable(&self) -> admission::Runnable {
        let queue = self.shared.queue.lock();
        let first = queue.runnable.values().map(|(_, since)| *since).min();
        admission::Runnable {
            count: queue.runnable.len(),
            longest_wait: first.map(|since| since.elapsed()).unwrap_or_default(),
        }
    }
}

impl Turn {
    /// Runs `work` on the pool. Dropping the future cancels it.
    pub fn run<T, F>(
        &self,
        stopwatch: Stopwatch,
        work: F,
    ) -> impl Future<Output = Result<T, Lost>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let times = stopwatch.0.clone();
        let timed = async move {
            let mut work = pin!(AssertUnwindSafe(work).catch_unwind());
            poll_fn(|cx| {
                let start = Instant::now();
                let waited = times.queued_since.lock().take().map_or(Duration::ZERO, |since| start - since);
                times.waited_nanoseconds.fetch_add(waited.as_nanos() as u64, Ordering::Relaxed);
                let poll = work.as_mut().poll(cx);
                times.nanoseconds.fetch_add(start.elapsed().as_nanos() as u64, Ordering::Relaxed);
                poll
            })
            .await
        };
        let Self { shared, rank } = self.clone();
        let (runnable, task) = async_task::spawn(timed, move |runnable| {
            let now = Instant::now();
            *stopwatch.0.queued_since.lock() = Some(now);
            shared.push(rank, runnable, now);
        });
        runnable.schedule();
        task.fallible().map(|outcome| outcome.and_then(Result::ok).ok_or(Lost))
    }

    /// Gives the thread up if a session that goes before this one is waiting for it.
    pub async fn pause(&self) {
        poll_fn(|cx| {
            let queue = self.shared.queue.lock();
            if queue.runnable.first_key_value().is_none_or(|((first, _), _)| *first >= self.rank) {
                return Poll::Ready(());
            }
            drop(queue);
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }
}

impl Drop for Compute {
    fn drop(&mut self) {
        let mut queue = self.shared.queue.lock();
        queue.closed = true;
        for sleeper in queue.idle.drain(..) {
            sleeper.notify_one();
        }
    }
}

impl Shared {
    fn push(&self, rank: Rank, runnable: Runnable, now: Instant) {
        let mut queue = self.queue.lock();
        if !queue.closed {
            queue.arrivals += 1;
            let key = (rank, queue.arrivals);
            queue.runnable.insert(key, (runnable, now));
            if let Some(sleeper) = queue.idle.pop() {
                sleeper.notify_one();
            }
        }
    }

    fn pop(&self, bell: &Arc<Condvar>) -> Option<Runnable> {
        let mut queue = self.queue.lock();
        while queue.runnable.is_empty() && !queue.closed {
            queue.idle.push(bell.clone());
            // This kind of condition variable never wakes unless it is told to.
            bell.wait(&mut queue);
        }
        queue.runnable.pop_first().map(|(_, (first, _))| first)
    }

    fn serve(&self) {
        // Only on Linux does this apply to the calling thread alone. If it fails, all threads stay equal.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
        let bell = Arc::default();
        while let Some(runnable) = self.pop(&bell) {
            runnable.run();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn the_session_that_is_furthest_along_goes_first_and_the_others_waits_are_counted() {
        let pool = Compute::start(1).unwrap();
        let (release, held) = mpsc::channel();
        let blocker = pool
            .turn((false, Phase::Attest, 0))
            .run(Stopwatch::default(), async move { held.recv().unwrap() });
        let (ran, order) = mpsc::channel();
        let ranks = [
            (false, Phase::Handshake, 2),
            (false, Phase::Handshake, 3),
            (false, Phase::Setup, 1),
            (true, Phase::Check, 0),
        ];
        let stopwatch = Stopwatch::default();
        let tasks = [3, 2, 0, 1].map(|at| {
            let (ran, stopwatch) =
                (ran.clone(), if at == 3 { stopwatch.clone() } else { Stopwatch::default() });
            pool.turn(ranks[at]).run(stopwatch, async move { ran.send(at).unwrap() })
        });
        let wait = Duration::from_millis(20);
        thread::sleep(wait);
        assert!(pool.runnable().count >= 4 && pool.runnable().longest_wait >= wait);
        release.send(()).unwrap();
        blocker.await.unwrap();
        futures::future::try_join_all(tasks).await.unwrap();
        assert_eq!(order.try_iter().collect::<Vec<_>>(), [0, 1, 2, 3]);
        assert!(stopwatch.waited() >= wait && pool.runnable().longest_wait.is_zero());
    }

    #[tokio::test]
    async fn a_step_that_pauses_lets_only_those_run_that_go_before_it() {
        let pool = Compute::start(1).unwrap();
        let [(begin, begun), (release, held)] = [mpsc::channel(), mpsc::channel()];
        let (ran, order) = mpsc::channel();
        let (turn, done) = (pool.turn((false, Phase::Setup, 2)), ran.clone());
        let long = turn.clone().run(Stopwatch::default(), async move {
            begin.send(()).unwrap();
            held.recv().unwrap();
            turn.pause().await;
            done.send(2).unwrap();
        });
        begun.recv().unwrap();
        let others = [(Phase::Setup, 3), (Phase::Setup, 1), (Phase::Handshake, 4)].map(|(phase, ms)| {
            let ran = ran.clone();
            pool.turn((false, phase, ms)).run(Stopwatch::default(), async move { ran.send(ms).unwrap() })
        });
        release.send(()).unwrap();
        long.await.unwrap();
        futures::future::try_join_all(others).await.unwrap();
        assert_eq!(order.try_iter().collect::<Vec<_>>(), [4, 1, 2, 3]);
    }

    #[tokio::test]
    async fn a_panic_costs_one_session_and_no_thread() {
        let pool = Compute::start(1).unwrap();
        assert_eq!(
            pool.turn((false, Phase::Setup, 0))
                .run::<(), _>(Stopwatch::default(), async { panic!("planted") })
                .await,
            Err(Lost)
        );
        assert_eq!(pool.turn((false, Phase::Setup, 0)).run(Stopwatch::default(), async { 7 }).await, Ok(7));
    }
}
