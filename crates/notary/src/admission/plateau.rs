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
/// How far each sample moves the average rate. Acknowledgements come in large steps, and in bunches.
const SMOOTHING: f64 = 0.25;
/// The bytes of a link's setting that one download may take on trust, before any has shown its pace: half a session's.
const ON_TRUST: u64 = 6_000_000;

pub(super) struct Plateau {
    /// The downloads that may always wait for the link.
    trusted: usize,
    /// The bytes a second at the last change, and the downloads that had brought it about.
    level: Option<f64>,
    downloads: usize,
    /// The bytes a second lately, and the downloads that were waiting for the link at the end of the last sample.
    rate: f64,
    waiting: usize,
    /// Whether a download was fast in the present sample, and in the last.
    fast: [bool; 2],
}

impl Plateau {
    /// For a link that is said to send so many bytes a second.
    pub fn new(bandwidth: u64) -> Self {
        let trusted = (bandwidth / ON_TRUST) as usize;
        Self { trusted, level: None, downloads: 0, rate: 0.0, waiting: 0, fast: [false; 2] }
    }

    pub fn note_fast(&mut self) {
        self.fast[0] = true;
    }

    /// Ends a sample, with its `rate` and the downloads that are now `waiting` for the link.
    pub fn observe(&mut self, rate: f64, waiting: usize) {
        let had_fast = self.fast != [false; 2];
        if had_fast || self.level.is_none_or(|level| !UNCHANGED.contains(&(rate / level))) {
            // The bytes of a fast download are no standard for a time without one.
            (self.level, self.downloads) = ((!had_fast).then_some(rate), self.waiting);
        }
        self.rate += SMOOTHING * (rate - self.rate);
        (self.waiting, self.fast) = (waiting, [false, self.fast[0]]);
    }

    /// How many downloads may wait for the link, if there is a limit.
    pub fn room(&self) -> Option<usize> {
        let room = SLACK + (GROWTH * self.downloads as f64).min(self.rate / LEAST_PACE);
        (self.fast == [false; 2]).then_some(self.trusted.max(room as usize))
    }
}
