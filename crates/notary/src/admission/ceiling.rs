//! The most downloads that the notary's link may carry, by the total that borrowers acknowledge.
//!
//! The window goes by each download's pace, and on a full link TCP is too unfair for that to be sure. So whatever the
//! window allows, a download starts only if those that run are owed a few seconds of what the link delivers, or if it has
//! a place. The places follow a [`Verdict`], which a series of measurements of the total keeps up to date.
//!
//! A crowd that grows without raising the total may have filled the link, or may be slow by itself. Pausing half of it tells
//! which, since only on a full link do the others take up the room. The pause also undoes a mistake: downloads that
//! shouldn't have started wait their turn, and don't slow those whose servers are waiting.

use std::mem::{replace, take};
use std::time::Duration;

use blindnotary_wire::ACK_STEP;

/// The seconds of the link's delivered rate that running downloads may always be owed, and the same unless it is open.
const OWED: f64 = 5.0;
const OWED_IF_FULL: f64 = 3.0;
/// The seconds of a stated rate that they may be owed while the link is open.
const OWED_IF_STATED: f64 = 1.0;
/// The seconds beyond which a few earned places no longer excuse a crowd that hasn't raised the total.
const OWED_DESPITE_QUICK: f64 = 9.0;
/// The places on a link that has shown nothing, the bytes a second that earn one more, and the most that are had so.
const FIRST_PLACES: f64 = 2.0;
const RATE_FOR_A_PLACE: f64 = 5e5;
const MOST_FIRST_PLACES: f64 = 12.0;
/// The factor by which a larger crowd must raise the total, and that by which a total is another link's or other borrowers'.
const GAINED: f64 = 1.4;
const FALLEN: f64 = 2.5;
/// The factor by which a crowd may grow without that gain.
const CROWDED: f64 = 1.8;
/// The part of the downloads, and of their total, that a pause must affect to tell anything beside quick ones.
const TELLING: f64 = 0.35;
/// On a full link the places shrink to the first part at each step, while the total keeps to the second.
const SHRUNK: f64 = 0.6;
const KEPT: f64 = 0.75;
/// The least time over which a total is measured, and the most.
const TRIAL: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// The acknowledgements that a trial needs of each download. Those that start together acknowledge together, so with fewer
/// a steady link seems to halve and double.
const STEPS: f64 = 2.0;
/// A download that arrives within this time shows that the link had room for it.
const QUICK: Duration = Duration::from_secs(6);
/// The times in which the places that such downloads have earned, and those that a full link needed, fade by a factor of e.
const EARNED_FOR: Duration = Duration::from_secs(15);
const NEEDED_FOR: Duration = Duration::from_secs(30);
/// A link is open again once its places have long been unneeded, or once the verdict is old and downloads are still slow.
const UNNEEDED: Duration = Duration::from_secs(5);
const OUTDATED: Duration = Duration::from_secs(60);

/// Some downloads that are under way.
#[derive(Clone, Copy, Default)]
pub(super) struct Running {
    pub count: usize,
    /// How many of them are paused.
    pub paused: usize,
    /// The bytes that their borrowers have yet to acknowledge.
    pub owed: u64,
}

impl Running {
    fn is_owed_at_most(self, bytes: f64) -> bool {
        self.owed as f64 <= bytes
    }
}

/// A measurement of the total.
#[derive(Clone, Copy, Default)]
struct Trial {
    time: Duration,
    bytes: u64,
    /// Those of the bytes that buffers still held for paused downloads.
    late_bytes: u64,
    /// The sum of the seconds for which each download has been sending in it.
    seconds_run: f64,
    /// For how long there was room: for another download on an open link, and without any place on another.
    time_with_room: Duration,
}

impl Trial {
    fn total(self) -> f64 {
        self.bytes as f64 / self.time.max(TRIAL.0).as_secs_f64()
    }

    fn crowd(self) -> f64 {
        self.seconds_run / self.time.max(TRIAL.0).as_secs_f64()
    }

    /// Whether a pause has yet to take effect.
    fn is_settling(self) -> bool {
        5 * self.late_bytes > self.bytes
    }

    fn is_mostly_roomy(self) -> bool {
        2 * self.time_with_room > self.time
    }

    fn total_with(self, other: Self) -> f64 {
        (self.bytes + other.bytes) as f64 / (self.time + other.time).as_secs_f64()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Verdict {
    /// There are places for over twice the crowd that last raised the total.
    #[default]
    Open,
    /// There are places for half of those that run, and the rest are paused.
    Doubted,
    /// There are as few places as keep the total up, and the rest are paused.
    Full,
}

#[derive(Default)]
pub(super) struct Ceiling {
    /// The link's bytes a second by the configuration.
    stated: Option<u64>,
    /// The most bytes a second that it has delivered since it was last found full.
    shown: f64,
    verdict: Verdict,
    /// On an open link, the crowd that last raised the total, and that total. On another, the places and the total to keep.
    crowd: f64,
    total: f64,
    /// The crowd that was last doubted, and the places that a full link has lately needed.
    doubted: f64,
    needed: f64,
    /// For how long it has been full, and has had room without a break.
    full_for: Duration,
    roomy_for: Duration,
    /// Whether the last doubt proved wrong.
    was_cleared: bool,
    /// The places that quick downloads have earned.
    earned: f64,
    share: f64,
    trial: Trial,
    last_trial: Trial,
}

impl Ceiling {
    pub fn new(stated: Option<u64>) -> Self {
        Self { stated, ..Self::default() }
    }

    /// Whether one more may run behind those `ahead`, on a link that has lately delivered `rate` bytes a second.
    pub fn has_room(&self, ahead: Running, rate: f64) -> bool {
        if !self.is_open() {
            return ahead.is_owed_at_most(OWED_IF_FULL * rate) || (ahead.count as f64) < self.crowd.round();
        }
        let first = (FIRST_PLACES + self.shown / RATE_FOR_A_PLACE).min(MOST_FIRST_PLACES).floor();
        let grown = (2.5 * self.crowd).min(2.0 * self.crowd + 6.0).round();
        self.is_brief(ahead, rate) || (ahead.count as f64) < first.max(grown) + self.earned.floor()
    }

    /// Whether an open link would soon be done with these downloads.
    fn is_brief(&self, running: Running, rate: f64) -> bool {
        running.is_owed_at_most((OWED * rate).max(OWED_IF_STATED * self.stated.unwrap_or(0) as f64))
    }

    /// Whether no download need be paused.
    pub fn is_open(&self) -> bool {
        self.verdict == Verdict::Open
    }

    pub fn is_doubted(&self) -> bool {
        self.verdict == Verdict::Doubted
    }

    /// Whether fewer downloads have kept the total up.
    pub fn is_full(&self) -> bool {
        self.verdict == Verdict::Full
    }

    /// The link has carried nothing for a while, so other borrowers come next.
    pub fn rest(&mut self) {
        *self = Self { shown: self.shown, ..Self::new(self.stated) };
    }

    /// Notes that downloads have kept up so many bytes a second together.
    pub fn show(&mut self, rate: f64) {
        self.shown = self.shown.max(rate);
    }

    pub fn deliver(&mut self, bytes: u64, is_paused: bool, running: Running) {
        self.trial.bytes += bytes;
        self.trial.late_bytes += if is_paused { bytes } else { 0 };
        self.share += bytes as f64 / running.count.max(1) as f64;
    }

    /// The bytes that an equal share of the total has come to so far.
    pub fn share(&self) -> f64 {
        self.share
    }

    /// Notes that a download of so many `bytes` has arrived in `time`. It began at this [`share`](Self::share). A quick one
    /// earns places by how many equal shares it had. TCP can favour one for a while, so it mustn't excuse all the others.
    pub fn finish(&mut self, bytes: u64, time: Duration, share: f64, running: Running) {
        if time < QUICK && self.is_open() {
            let shares = bytes as f64 / (self.share - share).max(1.0);
            self.earned =
                self.earned.max((self.earned + shares * shares - 1.0).min(2.0 * running.count as f64));
        }
    }

    /// Lets time pass. `pausable` gives the part of the downloads that a doubt would pause, by their number or their pace.
    pub fn advance(&mut self, elapsed: Duration, running: Running, rate: f64, pausable: impl Fn() -> f64) {
        self.earned *= (-elapsed.div_duration_f64(EARNED_FOR)).exp();
        self.needed *= (-elapsed.div_duration_f64(NEEDED_FOR)).exp();
        if running.count == 0 {
            return;
        }
        let has_room = match self.verdict {
            Verdict::Open => self.has_room(running, rate),
            _ => running.is_owed_at_most(OWED_IF_FULL * rate),
        };
        self.trial.time_with_room += if has_room { elapsed } else { Duration::ZERO };
        self.trial.time += elapsed;
        self.trial.seconds_run += elapsed.as_secs_f64() * (running.count - running.paused) as f64;
        if !self.is_trial_over() {
            return;
        }
        let trial = take(&mut self.trial);
        let before = replace(&mut self.last_trial, trial);
        self.full_for = if self.is_full() { self.full_for + trial.time } else { Duration::ZERO };
        let is_roomy = !self.is_open() && trial.is_mostly_roomy();
        self.roomy_for = if is_roomy { self.roomy_for + trial.time } else { Duration::ZERO };
        match self.verdict {
            Verdict::Open => self.grow(trial, before, running, rate, pausable),
            _ if self.roomy_for >= UNNEEDED => self.open(trial.crowd(), trial.total()),
            _ if is_roomy || trial.is_settling() => {}
            // Most of the crowd is needed for the total after all.
            _ if self.is_low(trial)
                && (self.is_doubted() || trial.crowd() > SHRUNK * SHRUNK * self.doubted) =>
            {
                self.was_cleared = true;
                self.open(running.count as f64, self.total);
            }
            Verdict::Full if self.is_outdated(trial, before, running, rate) => {
                self.open(trial.crowd(), trial.total_with(before));
            }
            Verdict::Full if self.is_low(trial) => {
                self.needed = trial.crowd() / SHRUNK;
                self.crowd = self.needed;
            }
            Verdict::Doubted | Verdict::Full => self.shrink(trial),
        }
    }

    /// TCP's total swings by half from one second to the next, so a large crowd, or a total that seems low, takes longer.
    fn is_trial_over(&self) -> bool {
        let Self { trial, .. } = *self;
        let (crowd, is_low) = (trial.crowd(), self.is_low(trial));
        let (steps, seconds) = match self.verdict {
            Verdict::Open if self.total == 0.0 => (crowd, 0.0),
            Verdict::Open => (STEPS * crowd, (self.crowd / 10.0).min(1.5)),
            _ if trial.is_settling() => (crowd, 0.0),
            Verdict::Doubted => (STEPS * crowd.max(3.0), if is_low { 2.0 } else { 1.0 }),
            Verdict::Full => (STEPS * crowd.max(6.0), if is_low { 3.0 } else { 1.0 }),
        };
        let is_enough = trial.time.as_secs_f64() >= seconds && trial.bytes as f64 >= steps * ACK_STEP as f64;
        trial.time >= if is_enough { TRIAL.0 } else { TRIAL.1 }
    }

    /// Whether too few have been sending to keep the total up. In a doubt, urgent ones may be well over half.
    fn is_low(&self, trial: Trial) -> bool {
        let sending = (trial.crowd() / self.doubted.max(1.0)).clamp(0.5, 0.8);
        trial.total() < self.total * if self.is_full() { KEPT } else { sending.midpoint(1.0) }
    }

    /// Whether the link or its borrowers may have changed since it was found full. A stall, and the acknowledgements that then
    /// come in a bunch, mustn't open it, so that takes two trials in a row.
    fn is_outdated(&self, trial: Trial, before: Trial, running: Running, rate: f64) -> bool {
        let has_risen = trial.total().min(before.total()) >= GAINED * self.total;
        let has_fallen = self.is_low(trial) && self.is_low(before);
        let is_old = self.full_for > OUTDATED && !self.is_brief(running, rate);
        has_risen || running.paused == 0 && (has_fallen || is_old)
    }

    fn open(&mut self, crowd: f64, total: f64) {
        (self.verdict, self.crowd, self.total) = (Verdict::Open, crowd, total);
    }

    /// Judges a trial of an open link.
    fn grow(&mut self, trial: Trial, before: Trial, running: Running, rate: f64, pausable: impl Fn() -> f64) {
        let (crowd, total) = (trial.crowd(), trial.total());
        let gain = total / self.total;
        // A total that has fallen is that of other borrowers, and says nothing about a larger crowd.
        let is_kept = trial.total_with(before) >= KEPT * self.total;
        let is_crowded = is_kept && crowd >= CROWDED * self.crowd && !self.is_brief(running, rate);
        let is_excused = || {
            self.earned >= 1.0
                && (self.was_cleared
                    || self.earned >= running.count as f64
                    || running.is_owed_at_most(OWED_DESPITE_QUICK * rate)
                    || pausable() < TELLING)
        };
        if self.total == 0.0 {
            // The first trial includes the time before any byte left, and the next mustn't pass for a gain.
            self.open(crowd, total.max(rate));
        } else if FALLEN * total.max(before.total()) <= self.total {
            self.open(crowd, total);
        } else if gain >= GAINED {
            // A gain that may be noise speaks for few of a crowd that has grown far more.
            self.open(crowd.min(gain * gain * self.crowd), total);
        } else if trial.time_with_room.is_zero() || is_crowded && !is_excused() {
            (self.verdict, self.doubted) = (Verdict::Doubted, running.count as f64);
            (self.crowd, self.total) = ((self.doubted / 2.0).max(1.0), trial.total_with(before));
        } else if is_kept {
            self.crowd = self.crowd.min(crowd);
        }
    }

    /// The trial has kept the total up, so fewer may do.
    fn shrink(&mut self, trial: Trial) {
        self.total += (trial.total() - self.total) * trial.time.div_duration_f64(TRIAL.1).min(0.5);
        (self.verdict, self.shown, self.earned, self.was_cleared) = (Verdict::Full, self.total, 0.0, false);
        self.crowd = (SHRUNK * trial.crowd()).max(self.needed).min(self.crowd).max(1.0);
    }
}
