//! Whether the notary's own link is too slow to be of use.
//!
//! One slow borrower says nothing about that. Several who all wait for their bytes, while the notary delivers less
//! in all than one poor link could take, say that it probably is. They may still be slow by themselves, so the
//! verdict only sends borrowers elsewhere, and refuses none. One fast session ends it, and so does time.

use std::time::Duration;

/// The bytes a second, 4 Mbit/s, that clear the link.
const HEALTHY: f64 = 5e5;
/// How many different sessions must have waited for their bytes.
const WITNESSES: u32 = 3;
/// In how many samples in a row the link must have delivered too little.
const SAMPLES: u32 = 3;
/// How long a verdict lasts. Borrowers stay away meanwhile, so only its end can show that the link has mended.
const VERDICT: Duration = Duration::from_secs(20);
/// Witnesses are forgotten after this long without a new one.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Health {
    last_rate: f64,
    slow_samples: u32,
    witnesses: u32,
    witnessed_at: Duration,
    sick_until: Duration,
}

impl Health {
    pub fn is_sick(&self, now: Duration) -> bool {
        now < self.sick_until
    }

    /// Notes one more session that has waited long for its bytes.
    pub fn witness(&mut self, now: Duration) {
        self.witnesses = if now - self.witnessed_at > MEMORY { 1 } else { self.witnesses + 1 };
        self.witnessed_at = now;
    }

    /// Notes the bytes a second that were delivered in the last sample. Returns whether it came to a verdict either
    /// way, after which every session may be a witness again.
    pub fn observe(&mut self, now: Duration, rate: f64) -> bool {
        // Acknowledgements come in large steps, so one sample alone can look fast, or look like a cut.
        let rate = f64::midpoint(std::mem::replace(&mut self.last_rate, rate), rate);
        let is_clear = rate >= HEALTHY;
        // A link that delivers nothing is cut. Borrowers see that themselves, and a verdict would outlast the cut.
        self.slow_samples += u32::from(self.witnesses > 0 && rate > 0.0);
        let is_decided = is_clear || self.witnesses >= WITNESSES && self.slow_samples >= SAMPLES;
        if is_decided {
            self.sick_until = if is_clear { now } else { now + VERDICT };
            (self.witnesses, self.slow_samples) = (0, 0);
        }
        is_decided
    }
}
