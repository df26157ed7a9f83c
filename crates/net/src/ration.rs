//! A limit on the log lines that anyone can cause at little cost.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

/// The time for which a ration lasts. It is long enough for all of a node's sessions to end at once.
const PERIOD: Duration = Duration::from_secs(60);

/// What a log line is about. Each subject has its own ration, so that a flood of one hides no line of another.
#[derive(Clone, Copy, Debug)]
pub enum Subject {
    /// The refusal of someone whose ticket hasn't been accepted.
    Stranger,
    /// The refusal of a borrower with a ticket.
    Refusal,
    /// An admitted session or connection that ended early.
    Failure,
    /// A relay's connection that either side closed.
    Close,
}

impl Subject {
    fn lines_in_a_period(self) -> u32 {
        if matches!(self, Self::Stranger) { 60 } else { 6000 }
    }
}

/// Counts a node's lines about each [`Subject`].
#[derive(Default)]
pub struct Ration(Mutex<Option<(Instant, [u32; 4])>>);

impl Ration {
    /// Whether one more line may be written now.
    pub fn allows(&self, subject: Subject) -> bool {
        self.allows_at(subject, Instant::now())
    }

    fn allows_at(&self, subject: Subject, now: Instant) -> bool {
        let mut period = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        period.take_if(|(start, _)| now >= *start + PERIOD);
        let lines = &mut period.get_or_insert((now, [0; 4])).1[subject as usize];
        *lines = lines.saturating_add(1);
        *lines <= subject.lines_in_a_period()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_minute_and_each_subject_has_its_own_lines() {
        let (ration, start) = (Ration::default(), Instant::now());
        let allowed = |ms| {
            let now = start + Duration::from_millis(ms);
            [Subject::Stranger, Subject::Refusal, Subject::Failure, Subject::Close]
                .map(|subject| (0..10_000).filter(|_| ration.allows_at(subject, now)).count())
        };
        let whole = [60, 6000, 6000, 6000];
        assert_eq!([0, 59_999, 60_000].map(allowed), [whole, [0; 4], whole]);
    }
}
