//! How many downloads a link has room for, whatever its setting says.
//!
//! Borrowers who are slow by themselves each add to what the link delivers. On a full link newcomers add nothing. So
//! downloads may outnumber, by only a little, those that last changed the link's rate. One fast download shows that there is room.

/// The bytes in one sample that make a download fast: 10 Mbit/s.
pub(super) const FAST: u64 = 1_250_000;
/// A rate between these multiples of the last one that was noted is no change.
const UNCHANGED: std::ops::RangeInclusive<f64> = 0.7..=1.1;
/// The downloads that may wait for the link: so many times those that changed its rate, and so many more.
const GROWTH: f64 = 1.25;
const SLACK: f64 = 8.0;
/// The bytes a second that downloads must average in any case. At half of this they would miss their deadline.
const LEAST_PACE: f64 = 100e3;

#[derive(Default)]
pub(super) struct Plateau {
    /// The bytes a second at the last change, and the downloads that had brought it about.
    level: f64,
    downloads: usize,
    /// The bytes a second in the last sample, and the downloads that were waiting for the link at its end.
    rate: f64,
    waiting: usize,
    /// Whether a download was fast in the present sample, and in the last.
    fast: [bool; 2],
}

impl Plateau {
    pub fn note_fast(&mut self) {
        self.fast[0] = true;
    }

    /// Ends a sample, with its `rate` and the downloads that are now `waiting` for the link.
    pub fn observe(&mut self, rate: f64, waiting: usize) {
        if self.fast[0] || !UNCHANGED.contains(&(rate / self.level)) {
            (self.level, self.downloads) = (rate, self.waiting);
        }
        (self.rate, self.waiting, self.fast) = (rate, waiting, [false, self.fast[0]]);
    }

    /// How many downloads may wait for the link. One that delivers next to nothing is idle, cut or
    /// [sick](super::health), and has no limit.
    pub fn room(&self) -> Option<usize> {
        let room = SLACK + (GROWTH * self.downloads as f64).min(self.rate / LEAST_PACE);
        (self.fast == [false; 2] && self.rate >= super::health::HEALTHY).then_some(room as usize)
    }
}
