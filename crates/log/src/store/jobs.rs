//! The work on one folder: it has the folder to itself, and none of it can hang unnoticed.

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    io::{self, ErrorKind},
    path::Path,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::platform;

/// Holds the folder's lock until the last job has ended. Every job is short, so an old one means a stuck store.
pub(crate) struct Jobs {
    _lock: File,
    /// When each unfinished job was handed in, oldest first.
    unfinished: Mutex<BTreeMap<u64, Instant>>,
}

struct Job(Arc<Jobs>, u64);

impl Drop for Job {
    fn drop(&mut self) {
        self.0.unfinished.lock().remove(&self.1);
    }
}

pub(super) fn busy() -> io::Error {
    io::Error::new(ErrorKind::ResourceBusy, "another process is using it; stop that one first")
}

impl Jobs {
    /// Fails with `ResourceBusy` if the folder is in use, by any process.
    pub fn lock(folder: &Path) -> io::Result<Arc<Self>> {
        let file = File::options().create(true).append(true).open(folder.join("lock"))?;
        match file.try_lock() {
            Ok(()) => Ok(Arc::new(Self { _lock: file, unfinished: Mutex::default() })),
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
