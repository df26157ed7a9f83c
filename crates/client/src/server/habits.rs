//! What a server does with a second request in one record, and after the last. A [rehearsal](super::rehearsal) finds out.

use std::time::Duration;

use blindnotary_proof::marker;

use super::marker::MarkerAnswer;

/// What a request grows by when another follows it: `keep-alive` in place of `close`.
const KEEP_ALIVE: usize = 5;

/// How a server treats requests that share a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Habits {
    /// It doesn't answer them all, or nothing would show when it has, or the rehearsal failed.
    #[default]
    OneAtATime,
    /// It answers them all, and closes when the last one asks it to.
    Closes,
    /// Like [`Closes`](Self::Closes), but without close_notify, so that no proof shows it.
    HangsUp,
    /// It answers them all and keeps its socket. After the marker, its stream ends so.
    StaysOpen { marker_answer: MarkerAnswer },
}

impl Habits {
    /// Whether requests may share a session.
    pub fn pipelines(self) -> bool {
        self != Self::OneAtATime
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
pub struct Remembered(Option<(Habits, Duration)>);

impl Remembered {
    const FOR: Duration = Duration::from_secs(600);
    /// For [`Habits::OneAtATime`], which one slow answer can bring about.
    const BRIEFLY: Duration = Duration::from_secs(10);

    pub fn recall(&self, now: Duration) -> Option<Habits> {
        self.0.filter(|(_, until)| now < *until).map(|(habits, _)| habits)
    }

    pub fn note(&mut self, habits: Habits, now: Duration) -> Habits {
        self.0 = Some((habits, now + if habits.pipelines() { Self::FOR } else { Self::BRIEFLY }));
        habits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_server_did_is_remembered_for_long() {
        for (habits, is_kept) in [(Habits::Closes, true), (Habits::OneAtATime, false)] {
            let mut remembered = Remembered::default();
            remembered.note(habits, Duration::ZERO);
            assert_eq!(remembered.recall(Duration::from_secs(5)), Some(habits));
            assert_eq!(remembered.recall(Duration::from_secs(30)).is_some(), is_kept);
        }
    }
}
