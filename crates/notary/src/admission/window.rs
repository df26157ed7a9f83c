//! How many downloads may share the notary's link. This is BBR, the congestion controller, with downloads in place of
//! packets and their pace in place of the round trip.
//!
//! Borrowers who are slow by themselves keep their pace however many join them. On a full link, every download slows
//! as their number grows, or some stall and are given up. Then:
//!
//! 1. The crowd drains, which shows the pace of a download that has the link's room.
//! 2. The window becomes a quarter more than the downloads that take the link's delivered rate at that pace. So it
//!    follows a link that slows, and grows for as long as the rate follows.
//! 3. It opens again once it is seldom reached, or the link has doubled its rate.

use std::time::Duration;

/// The bytes a second, 50 Mbit/s, at which a download is fast enough whatever slows it.
pub(super) const FAST: f64 = 6.25e6;
/// The fewest downloads whose pace says more about the link than about their borrowers. Half as many set the standard.
const CROWD: f64 = 10.0;
/// As many, to contradict a rate that the operator has stated.
const CROWD_IF_STATED: f64 = 30.0;
/// The link is full once the crowd has grown, and its pace has fallen, by the first factor, and its best pace by the second.
const SLOWDOWN: (f64, f64) = (1.5, 1.3);
/// The window, over the downloads that fill the link.
const GAIN: f64 = 1.25;
/// The part of the crowd that is left by the first drain, and by those that renew the measurement.
const DRAINED: (f64, f64) = (0.25, 0.6);
/// The time over which a drained crowd's pace is measured, and the time for which that is believed.
const MEASURING: Duration = Duration::from_millis(750);
const BELIEVED: Duration = Duration::from_secs(20);
/// A crowd that hasn't drained in this time is measured as it is.
const LONGEST_DRAIN: Duration = Duration::from_secs(90);
/// The window opens when it has had room for this much longer than it has had none.
const UNNEEDED: Duration = Duration::from_secs(5);

/// The downloads that compete for the link, of those whose pace is known.
#[derive(Clone, Copy, Default)]
pub(super) struct Crowd {
    pub size: f64,
    /// The sum of their bytes a second, and the harmonic mean, which a few fast ones hardly move.
    pub total: f64,
    pub pace: f64,
    /// The most bytes a second that any is keeping up, or zero if none has just been heard from.
    pub best_pace: f64,
    /// The part of their pace that they may have lost to something other than a full link.
    pub excused: f64,
    /// Whether many are being given up, and whether that has lately been so.
    pub is_lossy: bool,
    pub was_lossy: bool,
    /// Whether a hello would have to wait for the link.
    pub fills_window: bool,
    /// Whether the link's rate is stated.
    pub is_stated: bool,
}

impl Crowd {
    fn is_slower_than(self, standard: Self) -> bool {
        let expected = standard.pace.min(FAST) * (1.0 - self.excused);
        (SLOWDOWN.0 * self.pace).max(SLOWDOWN.1 * self.best_pace) < expected
    }
}

/// A `least_rate` is the lowest that the link has kept to since the first drain ended. When that drain begins, a flood may
/// be younger than one sample of the rate.
pub(super) enum Window {
    /// Nothing shows that the link is full. The standard is the crowd when it was last at its smallest or its fastest.
    Open { standard: Crowd },
    /// The crowd shrinks `to` a size. There, one download has got so many `bytes` in a `time`.
    Draining { least_rate: Option<f64>, to: f64, began: Duration, bytes: f64, time: Duration },
    /// Downloads have the `unloaded` pace while the link has room.
    Full { least_rate: f64, unloaded: f64, began: Duration, opens_at: Duration },
}

impl Default for Window {
    fn default() -> Self {
        Self::Open { standard: Crowd::default() }
    }
}

impl Window {
    /// The most downloads that may compete for a link that has lately delivered this `rate`, if it is full.
    pub fn limit(&self, rate: f64) -> Option<f64> {
        match *self {
            Self::Open { .. } => None,
            Self::Draining { to, .. } => Some(to),
            Self::Full { unloaded, .. } => Some(least(rate).max(GAIN * rate / unloaded).round()),
        }
    }

    /// Looks at the crowd and the link's `rate`, `elapsed` after the last call.
    pub fn observe(&mut self, now: Duration, elapsed: Duration, crowd: Crowd, rate: f64) {
        let Crowd { size, pace, .. } = crowd;
        let is_stalling = crowd.is_lossy && size > CROWD / 2.0 && crowd.best_pace < FAST / 2.0;
        let drain = |part: f64, least_rate: Option<f64>| Self::Draining {
            least_rate,
            to: least(crowd.total).max(part * size).ceil(),
            began: now,
            bytes: 0.0,
            time: Duration::ZERO,
        };
        match self {
            Self::Open { .. } if is_stalling => {
                *self = drain(DRAINED.0, None);
            }
            Self::Open { standard } if size > CROWD / 2.0 && crowd.is_slower_than(*standard) => {
                let fewest = if crowd.is_stated { CROWD_IF_STATED } else { CROWD };
                if size >= fewest.max(SLOWDOWN.0 * standard.size) && crowd.best_pace > 0.0 {
                    *self = drain(DRAINED.0, None);
                }
            }
            Self::Open { standard } => {
                if size <= standard.size.max(CROWD / 2.0) || pace >= standard.pace {
                    *standard = crowd;
                }
            }
            Self::Draining { least_rate, to, began, bytes, time } => {
                if size > 0.0 && (size <= *to || now > *began + LONGEST_DRAIN) {
                    *bytes += crowd.total / size * elapsed.as_secs_f64();
                    *time += elapsed;
                }
                // Downloads that have stalled take a while to recover.
                if *time >= if crowd.was_lossy { 3 * MEASURING } else { MEASURING } {
                    let unloaded = *bytes / time.as_secs_f64();
                    *self = Self::Full {
                        least_rate: least_rate.unwrap_or(rate),
                        unloaded,
                        began: now,
                        opens_at: now + UNNEEDED,
                    };
                }
            }
            Self::Full { least_rate, unloaded, began, opens_at } => {
                // It falls slowly, or the end of a brief dip would pass for a link that has doubled its rate.
                let floor = *least_rate * (-elapsed.div_duration_f64(BELIEVED)).exp();
                *least_rate = least_rate.min(rate).max(floor);
                if crowd.fills_window || crowd.was_lossy {
                    *opens_at = (*opens_at + 2 * elapsed).min(now + UNNEEDED);
                }
                // A few borrowers who are far slower than those measured would otherwise keep the window shut.
                let is_outdated =
                    (1.0..CROWD).contains(&size) && pace.max(crowd.best_pace) < DRAINED.0 * *unloaded;
                if now >= *opens_at || rate > 2.0 * *least_rate || is_outdated {
                    *self = Self::Open { standard: crowd };
                } else if now >= *began + BELIEVED && size >= CROWD || is_stalling {
                    *self = drain(DRAINED.1, Some(*least_rate));
                }
            }
        }
    }
}

/// The smallest window for a link of this rate.
fn least(rate: f64) -> f64 {
    (rate / FAST).max(2.0)
}
