//! The work on one folder: it has the folder to itself, and neither a hang nor damage goes unnoticed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, TryLockError},
    io::{self, ErrorKind},
    path::Path,
    sync::Arc,
    time::Duration,
};

use blindnotary_log_client::platform;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::files::{at, damage};

pub const LOCK: &str = "lock";
/// How many reports of damage wait at most. What is left out is met again.
const MAX_REPORTS: usize = 64;
/// The pause before work that has met damage is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// Holds the folder's lock until the last job has ended. Every job is short, so an old one means a stuck store.
pub struct Jobs {
    _lock: File,
    /// When each unfinished job was handed in, oldest first.
    unfinished: Mutex<BTreeMap<u64, Instant>>,
    /// The damage that has been met, and that nobody has looked at yet.
    reports: watch::Sender<BTreeSet<String>>,
}

struct Job(Arc<Jobs>, u64);

impl Drop for Job {
    fn drop(&mut self) {
        self.0.unfinished.lock().remove(&self.1);
    }
}

pub fn busy() -> io::Error {
    io::Error::new(ErrorKind::ResourceBusy, "another process is using it; stop that one first")
}

impl Jobs {
    /// Fails with `ResourceBusy` if the folder is in use, by any process.
    pub fn lock(folder: &Path) -> io::Result<Arc<Self>> {
        let path = folder.join(LOCK);
        let file = File::options().create(true).append(true).open(&path).map_err(at(&path))?;
        match file.try_lock() {
            Ok(()) => Ok(Arc::new(Self {
                _lock: file,
                unfinished: Mutex::default(),
                reports: watch::Sender::default(),
            })),
            Err(TryLockError::WouldBlock) => Err(busy()),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Runs disk work off the async threads.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        platform::blocking(self.watched(work)).await
    }

    /// Runs work whose failure would stop Raft. If it meets damage, it is tried again for as long as someone is there
    /// to mend that.
    pub async fn run_past_damage<T: Send + 'static>(
        self: &Arc<Self>,
        mut work: impl FnMut() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        loop {
            let outcome;
            (outcome, work) = self.run(move || Ok((work(), work))).await?;
            match outcome {
                Err(error) if self.report(&error) && !self.reports.is_closed() => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    }

    /// Notes `error` if it means damage, and says whether it does.
    pub fn report(&self, error: &io::Error) -> bool {
        let Some(why) = damage(error) else { return false };
        self.reports.send_if_modified(|reports| reports.len() < MAX_REPORTS && reports.insert(why));
        true
    }

    /// Shows the reports to the one who mends damage, who keeps this for as long as it does.
    pub fn watch_reports(&self) -> watch::Receiver<BTreeSet<String>> {
        self.reports.subscribe()
    }

    pub fn take_reports(&self) -> BTreeSet<String> {
        self.reports.send_replace(BTreeSet::new())
    }

    /// Starts disk work that reports its own outcome.
    pub fn start(self: &Arc<Self>, work: impl FnOnce() + Send + 'static) {
        platform::background(self.watched(work));
    }

    /// For how long the oldest unfinished job has been waiting or running.
    pub fn longest_wait(&self) -> Duration {
        self.unfinished.lock().first_key_value().map_or(Duration::ZERO, |(_, begun)| begun.elapsed())
    }

    fn watched<T, W: FnOnce() -> T>(self: &Arc<Self>, work: W) -> impl FnOnce() -> T + use<T, W> {
        let mut unfinished = self.unfinished.lock();
        let number = unfinished.last_key_value().map_or(0, |(last, _)| last + 1);
        unfinished.insert(number, Instant::now());
        let job = Job(self.clone(), number);
        move || {
            let _job = job;
            work()
        }
    }
}
