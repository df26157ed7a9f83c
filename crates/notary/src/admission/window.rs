//! How many sessions may transfer at once.
//!
//! Sessions are slow either because their borrowers' links are, or because they share something that is full, such
//! as the notary's own link. No count of bytes tells those apart, but an experiment does: let fewer sessions
//! transfer, and see whether the total falls. If it doesn't, the others were only slowing everyone down.
//!
//! So when many sessions are slow, the window closes on the youngest of them. Each second it then moves by a step:
//! up if the sessions inside it are fast, or if the last step showed that their number matters, and otherwise down.
//! So it stays a little above the fewest that fill the bottleneck. Once it has hardly been needed for a while, it is lifted.

/// The bytes a second, for each session, below which sessions are suspiciously slow. A home link gets twice this.
const SUSPICIOUS: f64 = 2.5e6;
/// The fewest sessions whose slowness starts an experiment.
const CROWD: f64 = 8.0;
/// The factor by which the window moves.
const STEP: f64 = 1.25;
/// The smallest window.
const LEAST: f64 = 3.0;
/// Sessions matter if the total follows their number by this much, where 1 is in proportion.
const MATTERS: f64 = 0.15;
/// After this many samples in which it held back less than one session on average, the window is lifted.
const UNNEEDED: u32 = 5;
/// Sessions that were slow by themselves must get slower by this factor to be suspected again.
const SLOWER: f64 = 0.6;

/// About a second of a notary's transfers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// The bytes a second that borrowers acknowledged.
    pub rate: f64,
    /// The bytes a second of the session that the average byte belonged to. Borrowers on poor links get few of the
    /// bytes, so they hardly lower it, while a full link lowers it for all.
    pub pace: f64,
    /// The mean number of sessions that were transferring.
    pub running: f64,
    /// The mean number of those that were waiting for a thread, which says nothing about the link.
    pub queued: f64,
    /// The mean number of sessions that the window held back.
    pub held: f64,
}

pub(super) struct Window {
    limit: Option<f64>,
    /// The bytes a second for each session below which an experiment starts.
    suspicious: f64,
    last: Sample,
    /// Whether the last step was up.
    rose: bool,
    /// How many samples in a row hardly needed it.
    unneeded: u32,
}

impl Default for Window {
    fn default() -> Self {
        Self { limit: None, suspicious: SUSPICIOUS, last: Sample::default(), rose: false, unneeded: 0 }
    }
}

impl Window {
    /// The most sessions that may transfer now.
    pub fn limit(&self) -> usize {
        self.limit.map_or(usize::MAX, |limit| limit.round() as usize)
    }

    /// The bytes a second in the last sample.
    pub fn rate(&self) -> f64 {
        self.last.rate
    }

    pub fn observe(&mut self, sample: Sample) {
        let last = std::mem::replace(&mut self.last, sample);
        let on_link = sample.running - sample.queued;
        let pace = sample.pace * sample.running / on_link.max(1.0);
        tracing::trace!(?sample, limit = self.limit, "the link");
        let Some(limit) = self.limit else {
            if on_link >= CROWD && pace < self.suspicious {
                self.step(sample.running, false);
            }
            self.suspicious = self.suspicious.max(pace / 2.0).min(SUSPICIOUS);
            return;
        };
        if sample.held >= 1.0 {
            let more_sessions = (sample.running / last.running).ln();
            let more_bytes = (sample.rate.max(1.0) / last.rate.max(1.0)).ln();
            // If sessions came or went so that their number hardly changed, the last step is simply repeated.
            let is_telling = more_sessions.abs() > STEP.ln() / 3.0;
            let matters = if is_telling { more_bytes / more_sessions > MATTERS } else { self.rose };
            self.step(limit, matters || pace >= self.suspicious);
            self.unneeded = 0;
        } else if self.unneeded < UNNEEDED {
            self.unneeded += 1;
            if sample.held > 0.0 && pace >= self.suspicious {
                self.step(limit, true);
            }
        } else {
            (self.limit, self.unneeded) = (None, 0);
            if on_link >= CROWD {
                self.suspicious = self.suspicious.min(SLOWER * pace);
            }
        }
    }

    fn step(&mut self, from: f64, up: bool) {
        let limit = if up { from * STEP } else { from / STEP };
        self.limit = Some(limit.max(LEAST));
        self.rose = up || limit <= LEAST;
    }
}
