//! Knowing when a response has ended, without being able to read it.
//!
//! An alert or a close ends it for certain. A server that ignores `Connection: close` looks like one that is
//! pausing, so silence after a whole record counts too. If that guess was wrong, the keys show it, and what
//! the rest of that response looked like tells the next session how long to wait. Where there can be no next
//! session, a guess ends nothing: the client closes its half of the connection, and waits for the server to close
//! the other. The marker's answer tells it when to do that: see [`habits`](super::habits). The marker's end is held
//! back until the page has paused, so that no proxy can put the end of the page and that answer in one record.

use std::{
    future::{pending, ready},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use blindnotary_decisions::{
    Error, Kind, Party,
    ending::{
        expectation::{LONG, STALL},
        marker::Cut,
        silence::SharedSilence,
    },
};
use blindnotary_tls::{self as tls, Collector, record::ALERT_LEN};

use futures::{
    FutureExt,
    future::{join, maybe_done},
};

use crate::{
    Platform,
    platform::{race, within},
    server::Server,
};
use blindnotary_decisions::ending::expectation::{End, Expectation};

/// The silence that ends a response which can be asked for again, on a fast link.
const BRIEF: Duration = Duration::from_millis(250);
/// The same on the slowest link.
const BRIEF_AT_MOST: Duration = Duration::from_secs(2);
/// How long a whole response may take. A notary allows 240 s, and would be blamed if it gave up first.
const WHOLE: Duration = Duration::from_secs(230);

/// A response on its way from the server.
pub struct Response<'a, P: Platform> {
    /// The connection that it comes over.
    pub server: Server<'a, P>,
    /// Its records so far.
    pub collector: Collector,
    /// When its request left.
    pub began: Duration,
    last_heard: Duration,
    /// The length of its records when it last seemed to have ended.
    seen: Option<usize>,
    /// The longest pause after the response began.
    pub longest_pause: Duration,
    /// What may stretch a long silence, if the request shares that with others.
    pub shared_silence: Option<Arc<SharedSilence>>,
    /// From when a longer wait would lose the page for certain, since the caller is about to give up.
    pub due: Option<Duration>,
    /// The record that ends the marker, until it has been sent.
    pub held_back: Option<Vec<u8>>,
    /// The length of the server's records when that one left.
    marked_at: usize,
}

impl<'a, P: Platform> Response<'a, P> {
    /// Call it as the request leaves. The server's hello may have queued behind the set-up's bulk, so its
    /// delay counts as a round trip only up to `round_trip_at_most`.
    pub fn new(mut server: Server<'a, P>, collector: Collector, round_trip_at_most: Duration) -> Self {
        server.round_trip = server.round_trip.min(round_trip_at_most);
        let began = server.platform.now();
        Self {
            began,
            last_heard: began,
            server,
            collector,
            seen: None,
            longest_pause: Duration::ZERO,
            shared_silence: None,
            due: None,
            held_back: None,
            marked_at: 0,
        }
    }

    /// Closes the connection, and returns what came over it.
    pub fn hang_up(self) -> Collector {
        self.collector
    }

    /// How long ago the server was last heard.
    pub fn silence(&self) -> Duration {
        self.server.platform.now() - self.last_heard
    }

    /// Tells whether the server closes now that its response is known to be whole.
    pub async fn await_close(&mut self) -> Result<End, Error> {
        self.seen = None;
        self.read(Expectation::EAGER, |_| {}).await
    }

    /// Reads until the response seems to have ended. It must first grow past where it last seemed to.
    pub async fn read(&mut self, expectation: Expectation, grew: impl FnMut(usize)) -> Result<End, Error> {
        self.read_asking(expectation, grew, ready(false), pending()).await
    }

    /// Like [`read`](Self::read). `lingers` tells whether the server keeps its socket after close_notify, and is polled
    /// only once that matters. When the caller `hurries`, the response becomes [`due`](Self::due).
    pub async fn read_asking(
        &mut self,
        expectation: Expectation,
        grew: impl FnMut(usize),
        lingers: impl Future<Output = bool>,
        hurries: impl Future<Output = ()>,
    ) -> Result<End, Error> {
        let platform = self.server.platform;
        let left = (self.began + WHOLE).saturating_sub(platform.now());
        let read = match left.is_zero() {
            true => None,
            false => {
                within(platform, left, self.read_without_limit(expectation, grew, lingers, hurries)).await
            }
        };
        read.unwrap_or_else(|| {
            let message = format!("the server's response hadn't ended after {} s", WHOLE.as_secs());
            Err(Error::new(Kind::Timeout, Party::Server, message).transient())
        })
    }

    /// The most silence that can be waited out from now on.
    fn longest_silence(&self) -> Duration {
        let now = self.server.platform.now();
        self.shared_silence.as_ref().map_or(STALL, |shared| shared.at_most(self.began, now))
    }

    async fn read_without_limit(
        &mut self,
        expectation: Expectation,
        mut grew: impl FnMut(usize),
        lingers: impl Future<Output = bool>,
        hurries: impl Future<Output = ()>,
    ) -> Result<End, Error> {
        let mut lingers = pin!(maybe_done(lingers));
        let mut hurries = pin!(maybe_done(hurries));
        let platform = self.server.platform;
        while !self.collector.alerted() {
            let length = self.collector.data_len();
            let sure_length = if expectation.is_once { self.collector.sure_data_len() } else { length };
            let may_end = can_end(&self.collector, self.seen);
            let since_marker = &self.collector.records()[self.marked_at..];
            // A page's own head is the likeliest thing to look like the answer, and nothing comes before that.
            let answer = expectation.marker_answer.filter(|answer| {
                self.held_back.is_none()
                    && sure_length > answer.len + ALERT_LEN
                    && !self.collector.may_all_be_tickets()
            });
            let marked = answer.and_then(|answer| answer.ends(since_marker));
            // Slow start and lost packets pause a stream for a round trip or two.
            let brief = (self.server.round_trip.saturating_mul(5) / 2).clamp(BRIEF, BRIEF_AT_MOST);
            let mut shared = None;
            let limit = match may_end {
                // The server may be waiting for the rest of what it has begun to read.
                false if self.held_back.is_some() => LONG,
                false => STALL,
                true if self.held_back.is_some() => brief * 3 / 4,
                true if length < expectation.length.max(1) && marked.is_none() => {
                    shared = self.shared_silence.as_deref();
                    // The page may not have begun.
                    let patience =
                        if expectation.is_once && sure_length == 0 { STALL } else { expectation.patience };
                    patience.min(self.longest_silence())
                }
                // A server that splits the answer splits pages too, and a part of one may end alike.
                true if marked == Some(Cut::Split) => BRIEF_AT_MOST,
                // Most of the silence came before the answer.
                true if self.marked_at > 0 && answer.is_some_and(|answer| answer.fills(since_marker)) => {
                    brief / 4
                }
                true => brief,
            };
            let may_not_have_begun = self.held_back.is_none() && self.collector.may_be_surplus_tickets();
            let limit = if may_not_have_begun { limit.max(LONG) } else { limit };
            if limit.is_zero() {
                self.seen = Some(self.collector.records().len());
                return Ok(End::Quiet);
            }
            let silence = async {
                platform.sleep(limit).await;
                while let Some(more) = shared.and_then(|shared| shared.to_spare(platform.now())) {
                    platform.sleep(more).await;
                }
            };
            let seems_closed = may_end && expectation.needs_close_notify() && self.collector.seems_closed();
            let closed = async {
                if seems_closed {
                    // Most servers hang up at once, and needn't be asked.
                    platform.sleep(BRIEF).await;
                    join(lingers.as_mut(), platform.sleep(BRIEF_AT_MOST - BRIEF)).await;
                }
                if !seems_closed || lingers.as_mut().output_mut() != Some(&mut true) {
                    pending().await
                }
            };
            let due = self.due;
            let may_hurry = may_end && sure_length > 0;
            let mut overdue = pin!(maybe_done(async {
                if !may_hurry {
                    return pending().await;
                }
                let passes = async {
                    let Some(due) = due else { return pending().await };
                    platform.sleep(due.saturating_sub(platform.now())).await;
                };
                join(platform.sleep(BRIEF_AT_MOST), race(passes, hurries.as_mut())).await;
            }));
            let silence = race(race(silence, closed), overdue.as_mut());
            // After the marker's answer, a pause is far less likely than that another request needs the time.
            let longest =
                if marked.is_some() && self.shared_silence.is_some() { LONG } else { self.longest_silence() };
            let latest = platform.now() + longest.min(expectation.longest_silence());
            let (began, others) = (self.began, self.shared_silence.as_deref());
            let time_to_close = || {
                let until = others.map_or(latest, |others| latest.min(others.close_due(began)));
                until.checked_sub(platform.now()).filter(|left| !left.is_zero())
            };
            let heard = match race(self.server.receive().map(Some), silence.map(|()| None)).await {
                Some(bytes) => Some(bytes),
                None if self.held_back.is_some() => {
                    let record = self.held_back.take().expect("it was just seen");
                    self.marked_at = if may_end { self.collector.records().len() } else { 0 };
                    self.server.send(&record).await?;
                    continue;
                }
                None if expectation.is_once
                    && may_end
                    && can_end(&self.collector, self.seen)
                    && overdue.as_mut().output_mut().is_none()
                    && time_to_close().is_some() =>
                {
                    self.server.half_close().await;
                    let given_up = async {
                        while let Some(left) = time_to_close() {
                            platform.sleep(left).await;
                        }
                    };
                    let given_up = race(given_up, overdue.as_mut()).map(|()| None);
                    race(self.server.receive().map(Some), given_up).await
                }
                None => None,
            };
            let Some(bytes) = heard else {
                // What seemed to be the response has meanwhile turned out to be tickets.
                if may_end && !can_end(&self.collector, self.seen) {
                    continue;
                }
                let message = format!(
                    "the server sent nothing for {} s, with its response unfinished",
                    STALL.as_secs()
                );
                self.seen = Some(self.collector.records().len());
                return if may_end {
                    Ok(End::Quiet)
                } else {
                    Err(Error::new(Kind::Timeout, Party::Server, message).transient())
                };
            };
            match bytes? {
                [] => break,
                bytes => self.collector.read(bytes).map_err(refusal_or_other)?,
            }
            let now = platform.now();
            if length > 0 {
                self.longest_pause = self.longest_pause.max(now - self.last_heard);
            } else if self.collector.data_len() > 0 {
                self.server.round_trip = self.server.round_trip.min(now - self.began);
            }
            self.last_heard = now;
            if self.collector.data_len() > length {
                grew(self.collector.data_len());
            }
        }
        match self.collector.data_len() {
            0 if self.collector.finished() => {
                Err(truncated("the server closed the connection without answering"))
            }
            0 => Err(refusal_or_other(tls::Error::Closed)),
            _ => Ok(End::Closed),
        }
    }
}

/// Whether silence could now be the response's end. `seen` is the length at which it last seemed to end.
fn can_end(collector: &Collector, seen: Option<usize>) -> bool {
    let has_grown = match seen {
        Some(seen) => collector.records().len() > seen && collector.data_len() > 0,
        None => collector.data_len() > 0 || collector.may_have_answered_early(),
    };
    has_grown && collector.at_record_boundary()
}

/// A server that won't answer Finished may have other keys than the session's. The release shows why.
pub fn refusal_or_other(error: tls::Error) -> Error {
    if !matches!(error, tls::Error::Alert(_) | tls::Error::Closed) {
        return error.into();
    }
    Error::new(Kind::KeysRefused, Party::Server, format!("the session's keys weren't accepted: {error}"))
        .transient()
}

/// The failure of a response that ended early.
pub fn truncated(message: impl std::fmt::Display) -> Error {
    Error::new(Kind::Truncated, Party::Server, message).transient()
}
