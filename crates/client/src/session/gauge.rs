//! What the set-up's steps show of the link, and so how long a server would be kept waiting.

use std::time::Duration;

use blindnotary_session::Plan;

use super::patience::LONGEST_TRIAL;

/// The longest that a server is kept from its dial to the request, if that can be helped. Some allow only 10 s.
const LONGEST_WAIT: Duration = Duration::from_secs(9);
/// The wait that a borrower aims for where it can choose when to dial. That leaves room for a link that slows down, and
/// enough bulk to fill the handshake's round trips.
const CHOSEN_WAIT: Duration = Duration::from_secs(6);
/// The same two, as parts of the time that a server has been seen to wait.
const LONGEST_PART: f64 = 0.75;
const CHOSEN_PART: f64 = 0.6;
/// The round trips of a cold proof that come before the key exchange, or after the request.
const ROUND_TRIPS_OUTSIDE: u32 = 7;
/// Those from a dial to the request in which nothing is downloaded.
const ROUND_TRIPS_ALONE: u32 = 4;

/// What to do once the set-up's steps are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// Go on, with the server's connection if there is one.
    CarryOn,
    /// Go on with a new connection, which starts the server's clock anew.
    Redial,
    /// Move more of the bulk, and only then dial.
    Download,
}

/// The bytes that had come from the notary, at times during the set-up's steps.
#[derive(Default)]
pub struct Gauge(Vec<(Duration, u64)>);

impl Gauge {
    pub fn note(&mut self, now: Duration, received: u64) {
        self.0.push((now, received));
    }

    /// For a session whose server has been connected for all of the steps.
    pub fn course(&self, plan: Plan, round_trip: Duration) -> Course {
        let (Some((began, _)), Some((now, _))) = (self.0.first(), self.0.last()) else {
            return Course::CarryOn;
        };
        let (forecast, is_for_bytes) = self.forecast(plan, round_trip);
        if *now - *began + forecast <= LONGEST_WAIT {
            Course::CarryOn
        } else if forecast <= LONGEST_WAIT {
            Course::Redial
        } else if is_for_bytes {
            Course::Download
        } else {
            Course::CarryOn
        }
    }

    /// Whether a borrower that is downloading ahead has enough, for a server that has shown this `patience`.
    pub fn may_dial(&self, plan: Plan, round_trip: Duration, patience: Duration) -> bool {
        let (forecast, is_for_bytes) = self.forecast(plan, round_trip);
        forecast <= CHOSEN_WAIT.max(patience.mul_f64(CHOSEN_PART)) || !is_for_bytes
    }

    /// Whether a server that has been seen to wait for as long as `patience` would see the request, if it were dialled now.
    pub fn fits(&self, plan: Plan, round_trip: Duration, patience: Duration) -> bool {
        self.forecast(plan, round_trip).0 < patience.mul_f64(LONGEST_PART)
    }

    /// Whether it is time to complete the set-up, because the linear test alone would outlast the server's `patience`. That is
    /// judged once two thirds of the bulk have shown the rate. The fold's round trips and upload hide behind the `bulk_left`.
    pub fn must_fold(&self, plan: Plan, round_trip: Duration, bulk_left: u64, patience: Duration) -> bool {
        let ((forecast, is_for_bytes), ahead) = (self.forecast(plan, round_trip), self.time_for(bulk_left));
        let longest = (patience + ahead).min(LONGEST_TRIAL).mul_f64(LONGEST_PART).max(LONGEST_WAIT);
        bulk_left <= self.received() / 2 && is_for_bytes && forecast > ahead + longest
    }

    fn received(&self) -> u64 {
        self.0.last().map_or(0, |it| it.1)
    }

    /// How long a server that was dialled now would wait, and whether fewer bytes would shorten that.
    fn forecast(&self, plan: Plan, round_trip: Duration) -> (Duration, bool) {
        let download = self.time_for((plan.cost().traffic as u64).saturating_sub(self.received()));
        let round_trips = round_trip * (plan.round_trips() - ROUND_TRIPS_OUTSIDE);
        (download.max(round_trips) + round_trip * ROUND_TRIPS_ALONE, download > round_trips)
    }

    /// How long so many more `bytes` would take.
    fn time_for(&self, bytes: u64) -> Duration {
        let [(began, _), (now, received)] =
            [self.0.first(), self.0.last()].map(|it| it.copied().unwrap_or_default());
        // The first half of the bytes shows only TCP's slow start.
        let (since, earlier) = self.0.iter().rfind(|it| it.1 <= received / 2).copied().unwrap_or((began, 0));
        (now - since).mul_f64(bytes as f64 / (received - earlier).max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_session::Mode;

    use super::*;

    /// After steps that bring a fifth of the download, over a link with slow start.
    fn course(mbit: f64, round_trip_ms: u64) -> Course {
        let (plan, step) = (Plan::cold(Mode::default(), 8192).unwrap(), Duration::from_millis(5));
        let round_trip = Duration::from_millis(round_trip_ms);
        let (mut gauge, mut now, mut received) = (Gauge::default(), Duration::ZERO, 0.0);
        while received < plan.cost().traffic as f64 / 5.0 {
            gauge.note(now, received as u64);
            let window = 14_600.0 * 2.9_f64.powf(now.div_duration_f64(round_trip));
            received += (mbit * 125e3).min(window / round_trip.as_secs_f64()) * step.as_secs_f64();
            now += step;
        }
        gauge.course(plan, round_trip)
    }

    #[test]
    fn only_a_link_that_would_keep_the_server_too_long_completes_the_set_up_first() {
        let seconds =
            |seconds: f64| Plan::cold(Mode::default(), 8192).unwrap().cost().traffic as f64 / 125e3 / seconds;
        let courses = [6.0, 10.0, 12.0].map(|all| course(seconds(all), 50));
        assert_eq!(courses, [Course::CarryOn, Course::Redial, Course::Download]);
    }

    #[test]
    fn a_set_up_that_stalled_redials_and_any_count_of_bytes_gives_a_course() {
        let course = |samples: &[(u64, u64)]| {
            let gauge =
                Gauge(samples.iter().map(|&(ms, bytes)| (Duration::from_millis(ms), bytes)).collect());
            gauge.course(Plan::cold(Mode::default(), 8192).unwrap(), Duration::from_millis(40))
        };
        assert_eq!(course(&[(0, 0), (100, 900_000), (200, 1_800_000)]), Course::CarryOn);
        assert_eq!(course(&[(0, 0), (9000, 900_000), (9100, 1_800_000)]), Course::Redial);
        assert_eq!(course(&[(0, 0), (100, 1 << 40)]), Course::CarryOn);
        assert_eq!(course(&[(0, 0), (100, 1)]), Course::Download);
        assert_eq!([course(&[]), course(&[(0, 0), (100, 0)])], [Course::CarryOn; 2]);
    }

    #[test]
    fn slow_start_and_distance_are_not_taken_for_a_slow_link() {
        for round_trip_ms in [40, 150, 240, 900] {
            assert_eq!(course(100.0, round_trip_ms), Course::CarryOn, "{round_trip_ms} ms");
        }
        assert_eq!(course(4.0, 240), Course::Download);
    }

    #[test]
    fn a_borrower_that_downloads_ahead_dials_once_the_rest_fits_or_round_trips_bind() {
        let plan = Plan::cold(Mode::default(), 8192).unwrap();
        let may_dial = |seconds_left: u64, round_trip_ms, patience| {
            let received = plan.cost().traffic as u64 - seconds_left * 500_000;
            let gauge = Gauge(vec![(Duration::ZERO, 0), (Duration::from_micros(2 * received), received)]);
            gauge.may_dial(plan, Duration::from_millis(round_trip_ms), Duration::from_secs(patience))
        };
        assert_eq!([may_dial(5, 100, 0), may_dial(6, 100, 0), may_dial(6, 900, 0)], [true, false, true]);
        assert!(may_dial(11, 100, 20) && !may_dial(12, 100, 20));
    }

    #[test]
    fn a_fold_begins_while_bulk_is_left_and_only_if_no_patience_that_can_be_shown_would_do() {
        let plan = Plan::cold(Mode::default(), 8192).unwrap();
        let rate = plan.cost().traffic as u64 / 50;
        // The whole download takes 50 s. These are the seconds of it that the test and the rest of the bulk take.
        let must_fold = |test: u64, bulk: u64, patience| {
            let past = 50 - test - bulk;
            let gauge = Gauge(vec![(Duration::ZERO, 0), (Duration::from_secs(past), past * rate)]);
            gauge.must_fold(plan, Duration::from_millis(50), bulk * rate, Duration::from_secs(patience))
        };
        assert!(must_fold(12, 10, 0) && must_fold(16, 10, 20) && must_fold(12, 0, 15));
        assert!(!must_fold(8, 10, 0) && !must_fold(12, 10, 10) && !must_fold(12, 0, 20));
        assert!(!must_fold(16, 20, 0), "the rate isn't known well yet");
    }
}
