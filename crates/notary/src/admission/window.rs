//! How many sessions may transfer at once.
//!
//! Sessions are slow either because their borrowers' links are, or because they share something that is full, such
//! as the notary's own link. No count of bytes tells those apart, but an experiment does: let fewer sessions
//! transfer, and see whether the total falls. If it doesn't, the others were only slowing everyone down.
//!
//! So when many sessions are slow and their total has stopped growing, a window closes on the youngest of them. Nobody is refused for
//! the link until far fewer sessions have been seen to get the same total. Until then, one fast session lifts the window.
//! Each second the window moves by a step:
//! up if the sessions inside it are fast, or if the last few steps show that their number matters, and otherwise down.
//! So it stays a little above the fewest that fill the bottleneck. Once it has hardly been needed for a while, it is lifted.

use std::collections::VecDeque;

use super::line::Line;

/// The bytes a second, for each session, below which sessions are suspiciously slow. A home link gets twice this.
const SUSPICIOUS: f64 = 2.5e6;
/// The fewest sessions whose slowness starts an experiment.
const CROWD: f64 = 8.0;
/// The factor by which the window moves.
const STEP: f64 = 1.25;
/// The smallest window.
const LEAST: f64 = 3.0;
/// Sessions matter if the total follows their number by this much, where 1 is in proportion.
const MATTERS: f64 = 0.2;
/// A link isn't full if the total follows their number by this much, over all the samples that are remembered.
const PROPORTIONAL: f64 = 0.6;
/// Over how many samples the first is judged. A busy machine's total varies by a tenth from one to the next.
const JUDGED: usize = 6;
/// How many samples are searched for one that got the same total from far fewer sessions, which settles the matter.
const REMEMBERED: usize = 30;
/// The same total is at least this part of it, and far fewer sessions are at most this part of them.
const SAME_TOTAL: f64 = 0.9;
const FAR_FEWER: f64 = 0.6;
/// A session is an outrunner if it gets this many bytes a second, and this many times what the mean session gets.
const OUTRUNS: (f64, f64) = (5e5, 2.5);
/// For this many samples after one, the link is known to have room for a crowd of about that size.
const ROOM_LASTS: u32 = 5;
/// The evidence at which the link counts as full. A small crowd's total is noisy, so it must repeat itself.
const CONVINCING: f64 = 24.0;
/// After this many samples in which it held back less than one session on average, the window is lifted.
const UNNEEDED: u32 = 10;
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
    /// The bytes a second of the fastest session, counting only a rate that it has kept up.
    pub top: f64,
    /// The mean number of sessions that were transferring.
    pub running: f64,
    /// The mean number of those that were waiting for a thread, which says nothing about the link.
    pub queued: f64,
    /// The mean number of sessions that the window held back.
    pub held: f64,
}

impl Sample {
    /// Whether this sample got about the same total as `other`, or more, from far fewer sessions.
    fn outdoes(self, other: Self) -> bool {
        self.rate >= SAME_TOTAL * other.rate && self.running <= FAR_FEWER * other.running
    }

    /// Whether one session was far faster than the crowd, which a full link wouldn't allow.
    fn has_outrunner(self) -> bool {
        self.top >= OUTRUNS.0 && self.top * self.running >= OUTRUNS.1 * self.rate
    }
}

pub(super) struct Window {
    limit: Option<f64>,
    /// The bytes a second below which a session counts as slow.
    suspicious: f64,
    /// The latest samples since sessions became slow, newest first.
    trials: VecDeque<Sample>,
    /// The sample before those.
    before: Sample,
    /// What the trials last showed.
    sessions_matter: bool,
    /// How many samples in a row hardly needed the window.
    unneeded: u32,
    /// For how many more samples the link is known to have room, and for how many sessions.
    room: (u32, f64),
    /// The sessions, summed over the samples which showed that far fewer get the same total.
    evidence: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit: None,
            suspicious: SUSPICIOUS,
            trials: VecDeque::new(),
            before: Sample::default(),
            sessions_matter: false,
            unneeded: 0,
            room: (0, 0.0),
            evidence: 0.0,
        }
    }
}

impl Window {
    /// The most sessions that may transfer now.
    pub fn limit(&self) -> usize {
        self.limit.map_or(usize::MAX, |limit| limit.round() as usize)
    }

    /// Whether sessions have been slow lately, and it isn't settled that they are slow by themselves.
    pub fn is_in_doubt(&self) -> bool {
        !self.trials.is_empty()
    }

    /// Whether the experiment has shown that the link is full. Until then, nobody may be refused for it.
    pub fn is_full(&self) -> bool {
        self.evidence >= CONVINCING
    }

    pub fn observe(&mut self, sample: Sample) {
        tracing::trace!(?sample, limit = self.limit, "the link");
        // A full link delivers something. One that delivers nothing is cut, and holding sessions back won't mend it.
        if sample.rate == 0.0 && sample.running >= 1.0 {
            *self = Self { suspicious: self.suspicious, ..Self::default() };
            return;
        }
        let on_link = sample.running - sample.queued;
        let pace = sample.pace * sample.running / on_link.max(1.0);
        let is_binding = sample.held >= 1.0;
        let is_slow = pace < self.suspicious && (is_binding || on_link >= CROWD);
        let room = match sample.has_outrunner() {
            true => (ROOM_LASTS, sample.running * STEP),
            false => (self.room.0.saturating_sub(1), self.room.1),
        };
        if !self.is_full() && room.0 > 0 && sample.running <= room.1 {
            *self = Self { suspicious: self.suspicious, room, ..Self::default() };
            return;
        }
        self.room = (0, 0.0);
        if self.limit.is_none() && !is_slow {
            *self = Self {
                suspicious: self.suspicious.max(pace / 2.0).min(SUSPICIOUS),
                before: sample,
                ..Self::default()
            };
            return;
        }
        if self.trials.is_empty() && self.before.outdoes(sample) {
            self.trials.push_front(self.before);
        }
        self.learn(sample);
        // A crowd that is still growing makes the experiment by itself, and a second sample shows the result.
        if self.trials.len() < 2 {
            return;
        }
        let limit = self.limit.unwrap_or(f64::INFINITY);
        if is_slow && !self.sessions_matter && sample.running > LEAST {
            self.limit = Some((limit.min(sample.running) / STEP).max(LEAST));
            self.unneeded = 0;
        } else if is_binding || self.unneeded < UNNEEDED {
            // An experiment that has shown nothing is undone faster, since it delays newcomers.
            let wanted = sample.running + if self.is_full() { 0.0 } else { sample.held / 2.0 };
            self.limit = self.limit.map(|limit| limit.max(wanted * STEP));
            self.unneeded = if is_binding { 0 } else { self.unneeded + 1 };
        } else {
            // If they are still slow, they are slow by themselves.
            let suspicious = if is_slow { SLOWER * pace } else { self.suspicious };
            *self = Self { suspicious, ..Self::default() };
        }
    }

    fn learn(&mut self, sample: Sample) {
        self.trials.truncate(REMEMBERED - 1);
        self.trials.push_front(sample);
        // A crowd's first total is too low, since much of it isn't acknowledged yet, so it is soon left out.
        let judged = (self.trials.len() - 1).clamp(2, JUDGED);
        let logarithms =
            self.trials.iter().take(judged).map(|it| (it.running.max(1.0).ln(), it.rate.max(1.0).ln()));
        let recent = Line::through(logarithms);
        if recent.spread > STEP.ln() / 4.0 {
            self.sessions_matter = recent.slope > MATTERS;
        }
        // Over a narrow range the line can be fooled by noise, and with no range it is never corrected.
        self.sessions_matter &= !self.trials.iter().any(|earlier| earlier.outdoes(sample));
        let is_evidence =
            self.trials.iter().any(|&earlier| earlier.outdoes(sample) || sample.outdoes(earlier));
        let was_full = self.is_full();
        self.evidence += if is_evidence { sample.running } else { 0.0 };
        // A small crowd's total is so noisy that some pair of samples is soon evidence, so all of them must agree.
        let all = Line::through(self.trials.iter().map(|it| (it.running, it.rate)));
        let proportional = PROPORTIONAL * all.centre.1 / all.centre.0;
        if all.slope - all.error > proportional {
            self.evidence = 0.0;
        } else if !was_full && all.slope + all.error > proportional {
            self.evidence = self.evidence.min(CONVINCING - 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow(running: f64, rate: f64) -> Sample {
        Sample { rate, pace: 1e6, running, ..Sample::default() }
    }

    /// Whether the link ever counts as full while a crowd swells and shrinks, with a total that is a third off.
    fn is_ever_full(total: impl Fn(f64) -> f64) -> bool {
        let mut window = Window::default();
        let crowds = [8.0, 10.0, 12.0, 15.0, 18.0, 15.0, 12.0, 10.0].into_iter().cycle();
        crowds.zip([0.7, 1.0, 1.3].into_iter().cycle()).take(60).any(|(running, luck)| {
            window.observe(Sample { held: 2.0, ..slow(running, luck * total(running)) });
            window.is_full()
        })
    }

    #[test]
    fn a_noisy_total_shows_a_full_link_only_if_it_does_not_follow_the_crowd() {
        assert!(!is_ever_full(|running| running * 125e3));
        assert!(is_ever_full(|_| 5e6));
    }

    /// Memory caps the sessions, so that their number no longer varies.
    #[test]
    fn a_misleading_rise_does_not_acquit_a_full_link() {
        let mut window = Window::default();
        for (running, rate) in [
            (30.0, 29e6),
            (80.0, 24e6),
            (90.0, 25e6),
            (90.0, 26e6),
            (95.0, 28e6),
            (100.0, 30e6),
            (105.0, 31e6),
        ] {
            window.observe(slow(running, rate));
        }
        (0..12).for_each(|_| window.observe(slow(105.0, 30e6)));
        assert!(window.limit() < 30);
    }
}
