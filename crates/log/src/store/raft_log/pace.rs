//! How long Raft's log takes over a write, for timers that must allow for syncs.

use std::time::Duration;

use tokio::time::Instant;

/// A disk that is slower has hung, and no timer waits for that.
const SLOWEST: Duration = Duration::from_millis(500);

/// The latest writes, and the latest change of the vote.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The newest comes last.
    writes: [Duration; 7],
    /// When the replica last began to save a vote.
    pub voted: Option<Instant>,
}

impl Pace {
    pub(super) fn note_write(&mut self, took: Duration) {
        self.writes[0] = took.min(SLOWEST);
        self.writes.rotate_left(1);
    }

    /// The median of the latest writes, so that one stall says nothing.
    pub fn sync(mut self) -> Duration {
        self.writes.sort_unstable();
        self.writes[self.writes.len() / 2]
    }
}
