//! A limit on the log lines that strangers can cause.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

const LINES_A_SECOND: u32 = 100;

/// Allows 100 lines in a second.
#[derive(Default)]
pub struct Ration(Mutex<Option<(Instant, u32)>>);

impl Ration {
    /// Whether one more line may be written at this time.
    pub fn allows(&self, now: Instant) -> bool {
        let mut second = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        second.take_if(|(start, _)| now >= *start + Duration::from_secs(1));
        let (_, lines) = second.get_or_insert((now, 0));
        *lines = lines.saturating_add(1);
        *lines <= LINES_A_SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_has_its_own_lines() {
        let (ration, start) = (Ration::default(), Instant::now());
        let allowed = |ms| (0..500).filter(|_| ration.allows(start + Duration::from_millis(ms))).count();
        assert_eq!([0, 999, 1000].map(allowed), [100, 0, 100]);
    }
}
