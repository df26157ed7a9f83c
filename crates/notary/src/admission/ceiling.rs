//! The most downloads that the notary's link may carry, by the total that borrowers acknowledge.
//!
//! The window goes by each download's pace, and on a full link TCP is too unfair for that to be sure. The total is steady
//! there. So whatever the window allows, a download starts only if one of these holds:
//!
//! 1. Those that run are owed under [`OWED`] of what the link delivers.
//! 2. They are fewer than twice the crowd that last raised the total, as borrowers do who are slow by themselves.
//!    A whole download that was quick earns more places, by how many equal shares of the total it had. TCP can favour
//!    one for a while, so that one mustn't excuse all the others.

use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_wire::ACK_STEP;

/// The seconds of the link's delivered rate that running downloads may always be owed.
const OWED: f64 = 5.0;
/// The seconds of a stated rate that they may be owed, until the link has been found full.
const OWED_IF_STATED: f64 = 1.0;
/// How many may run besides twice the crowd, which counts as at least half as many.
const FEWEST: f64 = 6.0;
/// The factor by which a larger crowd must raise the total, and that by which a total is another link's or other borrowers'.
const GAINED: f64 = 1.4;
const FALLEN: f64 = 2.5;
/// The least time over which a total is measured, and the most.
const TRIAL: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// The acknowledgements that a trial needs of each download. Those that start together acknowledge together, so with fewer
/// a steady link seems to halve and double.
const STEPS: f64 = 2.0;
/// A download that arrives within this time shows that the link had room for it.
const QUICK: Duration = Duration::from_secs(6);
/// The time in which the places that such downloads have earned fade by a factor of e.
const EARNED_FOR: Duration = Duration::from_secs(15);

/// The downloads under way.
#[derive(Clone, Copy, Default)]
pub(super) struct Running {
    pub count: usize,
    /// The bytes that their borrowers have yet to acknowledge.
    pub owed: u64,
}

/// A measurement of the total.
#[derive(Default)]
struct Trial {
    time: Duration,
    bytes: u64,
    /// The sum of the seconds for which each download has run in it.
    seconds_run: f64,
    /// Whether there was room for another at any time.
    had_room: bool,
}

#[derive(Default)]
pub(super) struct Ceiling {
    /// The link's bytes a second by the configuration, unless the link has been found full.
    stated: Option<u64>,
    /// The crowd that last raised the total, and that total.
    crowd: f64,
    total: f64,
    /// The places that quick downloads have earned.
    earned: f64,
    share: f64,
    trial: Trial,
    /// The total of the trial before.
    last_total: f64,
    is_full: bool,
}

impl Ceiling {
    pub fn new(stated: Option<u64>) -> Self {
        Self { stated, ..Self::default() }
    }

    /// Whether one more may start, on a link that has lately delivered `rate` bytes a second.
    pub fn has_room(&self, running: Running, rate: f64) -> bool {
        let stated = self.stated.filter(|_| !self.is_full).unwrap_or(0) as f64;
        running.owed as f64 <= (OWED * rate).max(OWED_IF_STATED * stated)
            || (running.count as f64) < FEWEST + (2.0 * self.crowd).max(FEWEST) + self.earned.floor()
    }

    /// Whether a crowd has stayed at the ceiling for a whole trial without raising the total, and the link has had no rest since.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn deliver(&mut self, bytes: u64, running: Running) {
        self.trial.bytes += bytes;
        self.share += bytes as f64 / running.count.max(1) as f64;
    }

    /// The bytes that an equal share of the total has come to so far.
    pub fn share(&self) -> f64 {
        self.share
    }

    /// Notes that a download of so many `bytes` has arrived in `time`. It began at this [`share`](Self::share).
    pub fn finish(&mut self, bytes: u64, time: Duration, share: f64, running: Running) {
        if time < QUICK {
            let shares = bytes as f64 / (self.share - share).max(1.0);
            self.earned =
                self.earned.max((self.earned + shares * shares - 1.0).min(2.0 * running.count as f64));
        }
    }

    pub fn advance(&mut self, elapsed: Duration, running: Running, rate: f64) {
        self.earned *= (-elapsed.div_duration_f64(EARNED_FOR)).exp();
        if running.count == 0 {
            *self = Self::new(self.stated);
            return;
        }
        self.trial.had_room |= self.has_room(running, rate);
        self.trial.time += elapsed;
        self.trial.seconds_run += elapsed.as_secs_f64() * running.count as f64;
        let Trial { time, bytes, seconds_run, .. } = self.trial;
        let (crowd, total) = (seconds_run / time.as_secs_f64(), bytes as f64 / time.as_secs_f64());
        if time < TRIAL.0 || time < TRIAL.1 && (bytes as f64) < STEPS * ACK_STEP as f64 * crowd {
            return;
        }
        let had_room = take(&mut self.trial).had_room;
        // A stall, and the acknowledgements that then come in a bunch, mustn't open a full link. That takes two trials in a row.
        let before = replace(&mut self.last_total, total);
        let before = if self.is_full { before } else { total };
        let gain = total.min(before) / self.total;
        if self.total == 0.0 || FALLEN * total.max(before) <= self.total {
            (self.crowd, self.total, self.is_full) = (crowd, total, false);
        } else if gain >= GAINED {
            // A gain that may be noise speaks for few of a crowd that has grown far more.
            (self.crowd, self.total, self.is_full) = (crowd.min(gain * gain * self.crowd), total, false);
        } else {
            self.crowd = self.crowd.min(crowd);
            self.is_full |= !had_room;
        }
    }
}
