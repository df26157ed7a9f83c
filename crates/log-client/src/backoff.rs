//! Spreads out the dials of a fleet that has lost its connections all at once.
//!
//! A replica keeps a bounded number of unfinished handshakes, and turns out the oldest. If thousands dial again as soon
//! as they fail, each is turned out before its round trip is over, and nobody gets in.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// From the start of a first handshake that fails to the next dial. It doubles with each failure.
const SHORTEST: Duration = Duration::from_millis(250);
/// The most after a handshake that got no answer. A proxy in front of a dead replica fails in that way.
const LONGEST: Duration = Duration::from_secs(1);
/// The most after one that the replica answered, and then gave up. At this pace 5,000 callers each keep one of its 1,024
/// places for 0.8 s.
const LONGEST_IF_CROWDED: Duration = Duration::from_secs(4);

/// About `pause`, so that clients which failed together don't return together.
pub(crate) fn jittered(pause: Duration) -> Duration {
    pause.mul_f32(0.5 + rand::random::<f32>())
}

/// The handshakes since the last reply. A dial that reaches no listener costs the replica nothing, and isn't counted.
#[derive(Default)]
pub(crate) struct Backoff(Mutex<Option<Handshake>>);

struct Handshake {
    /// The pause counts from here, so a handshake that waited for a frozen replica is followed by another at once.
    begun: Instant,
    /// Before jitter, and before the limit for one that got no answer.
    pause: Duration,
    due: Instant,
}

impl Backoff {
    pub fn begin_handshake(&self) {
        let (mut latest, begun) = (self.0.lock(), Instant::now());
        let pause = latest.as_ref().map_or(SHORTEST, |last| LONGEST_IF_CROWDED.min(2 * last.pause));
        *latest = Some(Handshake { begun, pause, due: begun + jittered(pause.min(LONGEST)) });
    }

    /// Notes that the caller's half of the handshake is done. The replica may still turn it out.
    pub fn finish_handshake(&self) {
        if let Some(latest) = &mut *self.0.lock() {
            latest.due = latest.begun + jittered(latest.pause);
        }
    }

    /// Notes that the replica has answered a call.
    pub fn reset(&self) {
        self.0.lock().take();
    }

    /// Returns when the next dial is due.
    pub async fn pause(&self) {
        let due = self.0.lock().as_ref().map(|latest| latest.due);
        if let Some(due) = due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_pause_grows_while_handshakes_fail_and_ends_with_an_answer() {
        let backoff = Backoff::default();
        let pause_ms = async || {
            let begun = Instant::now();
            backoff.pause().await;
            begun.elapsed().as_millis()
        };
        assert_eq!(pause_ms().await, 0);
        for (is_answered, usual) in
            [(true, 250), (false, 500), (true, 1000), (false, 1000), (true, 4000), (true, 4000)]
        {
            backoff.begin_handshake();
            is_answered.then(|| backoff.finish_handshake());
            assert!((usual / 2..=usual * 3 / 2 + 1).contains(&pause_ms().await));
        }
        backoff.begin_handshake();
        sleep(crate::rpc::HANDSHAKE_TIME).await;
        assert_eq!(pause_ms().await, 0, "after a handshake that timed out");
        backoff.begin_handshake();
        backoff.reset();
        assert_eq!(pause_ms().await, 0, "after an answer");
    }
}
