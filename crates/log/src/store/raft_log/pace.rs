//! How long Raft's log takes over a write, for timers that must allow for syncs.

use std::time::Duration;

use tokio::time::Instant;

/// A disk that is slower has hung, and no timer waits for that.
const SLOWEST: Duration = Duration::from_secs(5);
/// The same for a disk's first write, which may be one stall. It also stands in until that has ended.
const UNKNOWN: Duration = Duration::from_millis(500);

/// The latest writes, and the latest change of the vote.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// The newest comes last. Just after a start there are fewer.
    writes: [Option<Duration>; 7],
    /// When the replica last began to save a vote.
    pub voted: Option<Instant>,
}

impl Pace {
    pub fn note_write(&mut self, took: Duration) {
        self.writes[0] = Some(took.min(SLOWEST));
        self.writes.rotate_left(1);
    }

    /// How long a sync takes. Until the first has ended, the disk may be slow.
    pub fn sync(self) -> Duration {
        self.measured().unwrap_or(UNKNOWN)
    }

    /// The median of the latest writes, or the quicker of the last two if that is more. One stall says nothing.
    pub fn measured(mut self) -> Option<Duration> {
        let [.., before, last] = self.writes;
        if before.is_none() {
            return last.min(Some(UNKNOWN));
        }
        self.writes.sort_unstable();
        let unknown = self.writes.partition_point(Option::is_none);
        self.writes[(unknown + self.writes.len() - 1) / 2].max(before.min(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_disk_counts_from_the_first_write_and_one_stall_among_several_does_not() {
        let sync_ms = |writes_ms: &[u64]| {
            let mut pace = Pace::default();
            writes_ms.iter().for_each(|&ms| pace.note_write(Duration::from_millis(ms)));
            pace.sync().as_millis()
        };
        assert_eq!([&[][..], &[400], &[400, 400, 400], &[2]].map(sync_ms), [500, 400, 400, 2]);
        assert_eq!([&[9000, 2][..], &[2, 2, 9000], &[9000; 7]].map(sync_ms), [2, 2, 5000]);
        assert_eq!([&[9000][..], &[2, 2, 2, 2, 2, 2200, 2300]].map(sync_ms), [500, 2200]);
    }
}
