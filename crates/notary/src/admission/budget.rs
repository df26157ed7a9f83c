//! The budgets of the threads and the link: how long each will be busy with the sessions that have started.

use std::time::Duration;

use crate::config::Capacity;

/// The seconds of a thread for each byte sent, until sessions have shown this machine's own figure.
const FIRST_WORK: f64 = 12e-9;
/// How quickly that figure follows what sessions really took.
const LEARNING_RATE: f64 = 0.1;
/// How many times its estimate a session can count for. One that straddled a pause of the whole process mustn't close the door.
const MAX_OVERRUN: f64 = 4.0;
/// The part of a link's rate that is left by the headers of TCP and IP.
const PAYLOAD: f64 = 0.95;

/// The sessions that are waiting for a thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Runnable {
    /// How many they are.
    pub count: usize,
    /// How long the first of them has waited. A newcomer would wait behind it.
    pub longest_wait: Duration,
}

pub(super) struct Budget {
    threads: f64,
    /// The seconds of a thread that sessions have lately taken for each byte that they sent.
    work_per_byte: f64,
    /// The seconds of the link for each byte, or zero if its rate isn't stated.
    link_per_byte: f64,
    /// The bytes of the session that started last.
    last_bytes: u64,
    /// The seconds that the threads and the link have been promised. Each drains in real time.
    work: f64,
    link: f64,
    runnable: Runnable,
}

impl Budget {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            threads: capacity.threads as f64,
            work_per_byte: FIRST_WORK,
            link_per_byte: capacity.bandwidth.map_or(0.0, |rate| 1.0 / (PAYLOAD * rate as f64)),
            last_bytes: 0,
            work: 0.0,
            link: 0.0,
            runnable: Runnable::default(),
        }
    }

    pub fn advance(&mut self, elapsed: Duration, runnable: Runnable) {
        self.add(-elapsed.as_secs_f64(), -elapsed.as_secs_f64());
        self.runnable = runnable;
    }

    /// The seconds that a session would wait for a thread, behind so many `more` bytes. The sessions that wait for one
    /// now show what the forecast missed, such as time that the kernel took.
    pub fn processor_backlog(&self, more: u64) -> f64 {
        let Runnable { count, longest_wait } = self.runnable;
        let seen = self.work_for(count as u64 * self.last_bytes).max(longest_wait.as_secs_f64());
        self.work.max(seen) + self.work_for(more)
    }

    /// The seconds that such a session would wait for a link whose rate is stated.
    pub fn link_backlog(&self, more: u64) -> f64 {
        self.link + more as f64 * self.link_per_byte
    }

    /// The longer of those two waits.
    pub fn backlog(&self, more: u64) -> f64 {
        self.processor_backlog(more).max(self.link_backlog(more))
    }

    /// The seconds that sessions of so many bytes take of the threads or the link, whichever is scarcer.
    pub fn seconds(&self, bytes: u64) -> f64 {
        self.work_for(bytes).max(bytes as f64 * self.link_per_byte)
    }

    /// Charges for a session that starts, and returns the seconds charged to the threads.
    pub fn charge(&mut self, bytes: u64) -> f64 {
        self.last_bytes = bytes;
        self.add(self.work_for(bytes), bytes as f64 * self.link_per_byte);
        self.work_for(bytes)
    }

    /// Gives back what was charged for bytes that will never be sent.
    pub fn refund(&mut self, bytes: u64) {
        self.add(-self.work_for(bytes), -(bytes as f64) * self.link_per_byte);
    }

    /// Notes that a session of so many bytes has kept a thread for `spent`, in place of what was `charged`.
    pub fn learn(&mut self, bytes: u64, charged: f64, spent: Duration) {
        let seen = (spent.as_secs_f64() / bytes as f64).min(MAX_OVERRUN * self.work_per_byte);
        self.add(seen * bytes as f64 / self.threads - charged, 0.0);
        self.work_per_byte += LEARNING_RATE * (seen - self.work_per_byte);
    }

    fn work_for(&self, bytes: u64) -> f64 {
        bytes as f64 * self.work_per_byte / self.threads
    }

    fn add(&mut self, work: f64, link: f64) {
        self.work = (self.work + work).max(0.0);
        self.link = (self.link + link).max(0.0);
    }
}
