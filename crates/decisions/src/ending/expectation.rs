//! How much silence ends a response.

use std::time::Duration;

use super::{marker::MarkerAnswer, silence::SharedSilence};

/// How long a server may be silent where its response can't have ended.
pub const STALL: Duration = Duration::from_secs(60);
/// The silence that ends the last attempt at a response.
pub const LONG: Duration = Duration::from_secs(10);
/// The silence that ends a shared session which shows no other sign of its end. It must outlast the time that a
/// server takes over its next answer, and a wrong guess costs a session for each request.
const BETWEEN_ANSWERS: Duration = Duration::from_secs(3);

/// How much silence ends a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expectation {
    /// From this length on, a brief silence is enough.
    pub length: usize,
    /// The silence needed before that.
    pub patience: Duration,
    /// A brief silence is also enough once the records end as the marker's answer does.
    pub marker_answer: Option<MarkerAnswer>,
    /// Whether a wrong guess loses the page for good.
    pub is_once: bool,
    /// Whether a template stated the patience, so that no guess may shorten it.
    is_declared: bool,
}

/// How a stretch of reading ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// With an alert, or the end of the stream.
    Closed,
    /// With silence after a whole record.
    Quiet,
}

impl Expectation {
    /// Where a wrong guess costs only another session.
    pub const EAGER: Self = Self::brief_from(0, LONG);
    /// For several requests in one session, whose server should close or answer the marker.
    pub const SHARED: Self = Self::brief_from(usize::MAX, BETWEEN_ANSWERS);
    /// For a request that is sent only once. A wrong guess loses its page for good, so it waits as for a stall.
    pub const ONCE: Self = Self { is_once: true, ..Self::brief_from(usize::MAX, STALL) };
    /// For a reader that has the keys, and so needs no silence.
    pub const AT_ONCE: Self = Self::brief_from(usize::MAX, Duration::ZERO);

    const fn brief_from(length: usize, patience: Duration) -> Self {
        Self { length, patience, marker_answer: None, is_once: false, is_declared: false }
    }

    /// Like [`ONCE`](Self::ONCE), in a proof of several sessions.
    pub fn once_among(others: &SharedSilence) -> Self {
        Self { patience: others.share, ..Self::ONCE }
    }

    /// For a request that is sent only once, whose template says how much silence ends its response.
    pub fn declared(silence: Duration) -> Self {
        Self { patience: silence, is_declared: true, ..Self::ONCE }
    }

    /// The most silence to wait out, before and after a half-close together.
    pub fn longest_silence(self) -> Duration {
        if self.is_declared { self.patience } else { STALL }
    }

    /// Whether nothing but close_notify could spare the response a long silence, if its server keeps the socket.
    pub fn needs_close_notify(self) -> bool {
        self.is_once && !self.is_declared && self.marker_answer.is_none()
    }

    /// For a record of requests that ends with the marker, if there is an `answer` to look for.
    pub fn or_marker(self, answer: Option<MarkerAnswer>) -> Self {
        Self { marker_answer: answer, ..self }
    }

    /// After a session that committed too early, and then saw the response through.
    pub fn learned(length: usize, end: End, longest_pause: Duration) -> Self {
        match end {
            // This server does close, so there is nothing to guess.
            End::Closed => Self::brief_from(usize::MAX, STALL),
            // A page that has shrunk since never reaches the length.
            End::Quiet => {
                Self::brief_from(length, (longest_pause * 3 / 2 + Duration::from_secs(1)).min(STALL))
            }
        }
    }

    /// Where a wrong guess costs the proof.
    pub(crate) fn last_resort(self) -> Self {
        Self::brief_from(usize::MAX, self.patience.max(LONG))
    }
}
