//! The silence that a proof's unrepeatable requests may wait out between them.
//!
//! A proof's sessions must lie within 60 s. A request that is sent only once can't tell a pause in its page from a
//! server that stays open, so it waits as long as the others can spare.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use super::expectation::LONG;

/// The silence that those requests may take in all.
const IN_ALL: Duration = Duration::from_secs(40);
/// How long after the first of them has left a session can still be ended in time.
const LATEST: Duration = Duration::from_secs(55);
/// What a session is allowed for its set-up.
const SET_UP: Duration = Duration::from_secs(5);
/// What a request that takes more than its even part of the minute leaves to each unanswered one.
const TURN: Duration = SET_UP.saturating_add(LONG);

/// One proof's account of that silence.
pub struct SharedSilence {
    /// What each request gets, even if all of them wait in turn.
    pub share: Duration,
    ends: Duration,
    first_left: OnceLock<Duration>,
    /// The requests that have used their share or may yet, and the repeatable ones that still need time of their own.
    claims: AtomicU32,
    unanswered: AtomicU32,
    /// The unrepeatable requests that have left and are unanswered.
    running: AtomicU32,
    most_at_once: AtomicU32,
}

impl SharedSilence {
    /// For so many `requests`, of which some are `unrepeatable`. None leaves before `now`.
    pub fn among(requests: u32, unrepeatable: u32, now: Duration) -> Self {
        let share = (IN_ALL / unrepeatable.max(1)).max(LONG);
        Self {
            share,
            ends: now + IN_ALL,
            first_left: OnceLock::new(),
            claims: requests.into(),
            unanswered: requests.into(),
            running: 0.into(),
            most_at_once: 1.into(),
        }
    }

    /// Notes that an unrepeatable request has left.
    pub fn began(&self) {
        let running = self.running.fetch_add(1, Relaxed) + 1;
        self.most_at_once.fetch_max(running, Relaxed);
    }

    /// Notes that such a request's response has ended after this much `silence`.
    pub fn ended(&self, silence: Duration) {
        self.running.fetch_sub(1, Relaxed);
        self.answered(silence);
    }

    /// The most silence that a request which `left` then can wait out from `now` on, and not lose the proof by that.
    pub fn at_most(&self, left: Duration, now: Duration) -> Duration {
        self.latest(left).saturating_sub(now).max(LONG)
    }

    /// Until when a request which `left` then can wait for a server that may ignore its half-close.
    pub fn close_due(&self, left: Duration) -> Duration {
        let (unanswered, latest) = (self.unanswered.load(Relaxed), self.latest(left));
        let waiting = unanswered.saturating_sub(self.running.load(Relaxed));
        let turns = 1 + waiting.div_ceil(self.most_at_once.load(Relaxed));
        let even_part = latest.saturating_sub(left + SET_UP) / turns;
        latest.saturating_sub(TURN * unanswered.saturating_sub(1)).max(left + even_part)
    }

    fn latest(&self, left: Duration) -> Duration {
        *self.first_left.get_or_init(|| left) + LATEST
    }

    /// How much longer a request that has had its share can wait, and still leave theirs to the others.
    pub fn to_spare(&self, now: Duration) -> Option<Duration> {
        let others = self.claims.load(Relaxed).saturating_sub(1);
        self.ends.checked_sub(now + self.share * others).filter(|left| !left.is_zero())
    }

    /// Notes that one request's response has ended after this much `silence`.
    pub fn answered(&self, silence: Duration) {
        // A page that is fetched anew is answered twice.
        let less = |claims: u32| claims.checked_sub(1).filter(|_| silence < self.share);
        _ = self.claims.fetch_update(Relaxed, Relaxed, less);
        _ = self.unanswered.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }
}
