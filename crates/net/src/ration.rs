//! A limit on the log lines that refusals can cause.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

/// The lines a second about those whose ticket hasn't been accepted, and about those whose has.
const LINES_A_SECOND: [u32; 2] = [10, 100];

/// Counts strangers' lines apart, so that they can't use up those of borrowers with a ticket.
#[derive(Default)]
pub struct Ration(Mutex<Option<(Instant, [u32; 2])>>);

impl Ration {
    /// Whether one more line may be written at this time.
    pub fn allows(&self, now: Instant, has_ticket: bool) -> bool {
        let mut second = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        second.take_if(|(start, _)| now >= *start + Duration::from_secs(1));
        let (_, lines) = second.get_or_insert((now, [0; 2]));
        let kind = usize::from(has_ticket);
        lines[kind] = lines[kind].saturating_add(1);
        lines[kind] <= LINES_A_SECOND[kind]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_has_its_own_lines_and_strangers_have_theirs() {
        let (ration, start) = (Ration::default(), Instant::now());
        let allowed = |ms| {
            let now = start + Duration::from_millis(ms);
            [false, true].map(|has_ticket| (0..500).filter(|_| ration.allows(now, has_ticket)).count())
        };
        assert_eq!([0, 999, 1000].map(allowed), [[10, 100], [0, 0], [10, 100]]);
    }
}
