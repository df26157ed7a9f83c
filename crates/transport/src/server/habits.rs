//! What a server does with a second request in one record, and after the last. A rehearsal finds out.

use std::time::Duration;

use blindnotary_decisions::ending::marker::MarkerAnswer;
use blindnotary_proof::marker;

/// What a request grows by when another follows it: `keep-alive` in place of `close`.
const KEEP_ALIVE: usize = 5;

/// How a server treats requests that share a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habits {
    /// The rehearsal got no answer in time. Requests may share a session all the same, since nearly every server answers
    /// them all, and they go apart if this one doesn't.
    Unknown,
    /// It answered the first, and then neither answered the second in time nor closed.
    Stalls,
    /// It closes after the first, or nothing would show when it has answered them all, or the rehearsal failed.
    OneAtATime,
    /// It closes when a lone request asks it to. It hasn't been sent several.
    ClosesAlone,
    /// It answers them all, and closes when the last one asks it to.
    Closes,
    /// It answers them all and keeps its socket.
    StaysOpen {
        /// How its stream ends after the marker.
        marker_answer: MarkerAnswer,
    },
}

impl Habits {
    /// Whether requests may share a session.
    pub fn pipelines(self) -> bool {
        !matches!(self, Self::Stalls | Self::OneAtATime)
    }

    /// How the marker's answer looks, if the marker is both needed and safe.
    pub fn marker_answer(self) -> Option<MarkerAnswer> {
        if let Self::StaysOpen { marker_answer } = self { Some(marker_answer) } else { None }
    }
}

/// The most that the marker adds to a request for this server.
pub fn marker_room(authority: &str) -> usize {
    marker(authority).len() + KEEP_ALIVE
}

/// A server's habits, for as long as they can be trusted not to have changed.
#[derive(Default)]
pub struct Remembered {
    /// With the time until which they hold.
    known: Option<(Habits, Duration)>,
    /// Whether the last rehearsal ran out of time.
    was_late: bool,
}

impl Remembered {
    const FOR: Duration = Duration::from_secs(600);
    /// For a server that was late twice running, so that one proof's sessions don't each wait for it.
    const BRIEFLY: Duration = Duration::from_secs(30);

    /// The habits, unless they have lapsed by `now`.
    pub fn recall(&self, now: Duration) -> Option<Habits> {
        self.known.filter(|(_, until)| now < *until).map(|(habits, _)| habits)
    }

    /// Remembers what a rehearsal found, and returns that.
    pub fn note(&mut self, habits: Habits, now: Duration) -> Habits {
        let is_late = matches!(habits, Habits::Unknown | Habits::Stalls);
        let lasts = match (is_late, self.was_late) {
            (true, false) => Duration::ZERO,
            (true, true) => Self::BRIEFLY,
            // A server that is restarting closes early too.
            (false, _) if habits == Habits::OneAtATime => Self::BRIEFLY,
            (false, _) => Self::FOR,
        };
        self.known = Some((habits, now + lasts));
        self.was_late = is_late;
        habits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_answer_is_not_remembered_and_two_only_briefly() {
        use Habits::{Closes, Stalls, Unknown};
        for (rehearsals, kept) in [
            (&[Unknown][..], [false, false]),
            (&[Unknown, Closes, Stalls], [false, false]),
            (&[Unknown, Stalls], [true, false]),
            (&[Unknown, Closes], [true, true]),
        ] {
            let mut remembered = Remembered::default();
            for &habits in rehearsals {
                remembered.note(habits, Duration::ZERO);
            }
            let recalled = [0, 60].map(|seconds| remembered.recall(Duration::from_secs(seconds)).is_some());
            assert_eq!(recalled, kept, "{rehearsals:?}");
        }
    }
}
