//! What happened to each borrower, and the figures drawn from that.

use std::collections::BTreeMap;
use std::fmt;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use testbed::percentile;

use crate::timeline::Timeline;
use crate::usage::Costs;

/// Of samples and of reports.
pub const VERSION: u32 = 1;
/// The kind of failure of a proof that was issued, but fails the lender's checks.
pub const WRONG_PROOF: &str = "wrong_proof";

/// One borrower. Times of day are Unix milliseconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    pub version: u32,
    pub link: String,
    /// The request's size, its method, and how the bank ended the response.
    #[serde(default)]
    pub request: usize,
    #[serde(default)]
    pub method: String,
    #[serde(default)]
    pub end: String,
    pub tenant: usize,
    /// Where the borrower is, and where its notary was, if they have regions.
    pub region: Option<String>,
    pub notary_region: Option<String>,
    pub prepared: bool,
    pub arrived_ms: f64,
    /// From when to when a prepared session waited for its login, unless it had to be replaced.
    #[serde(default)]
    pub held_ms: Option<(f64, f64)>,
    /// When the request left for the bank, if that is known.
    pub asked_ms: Option<f64>,
    pub ended_ms: f64,
    /// Less the bank's delay. Absent after a failure.
    pub wait_s: Option<f64>,
    pub failure: Option<Failure>,
    pub effort: Effort,
    /// Known only of the library.
    #[serde(default)]
    pub timeline: Timeline,
}

#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub kind: String,
    pub message: String,
}

impl Failure {
    pub fn new(kind: &str, message: impl fmt::Display) -> Self {
        Self { kind: kind.to_owned(), message: message.to_string() }
    }
}

/// What a proof took, named as in `prove --json`.
#[derive(Default, Serialize, Deserialize)]
pub struct Effort {
    /// Empty for a template that a process proved.
    #[serde(default)]
    pub session: String,
    /// The notary that sent the most bytes; known only of the library.
    pub notary_address: Option<String>,
    pub attempts: u32,
    pub refusals: u32,
    pub round_trips: u32,
    pub bytes_up: u64,
    pub bytes_down: u64,
    #[serde(default)]
    pub proof_bytes: u64,
    pub peak_mib: Option<f64>,
}

/// Waits in seconds, by nearest rank. A failure is an infinite wait, which is `null` in JSON.
#[derive(Debug, PartialEq, Serialize)]
struct Waits {
    count: usize,
    p50: f64,
    p95: f64,
    p99: f64,
    max: f64,
}

#[derive(Serialize)]
struct Tally {
    count: usize,
    example: String,
}

/// The borrowers of one region.
#[derive(Serialize)]
struct Region {
    wait: Waits,
    failed: usize,
    /// The percentage of them who got a proof from a notary of their own region.
    near_percent: f64,
}

#[derive(Serialize)]
pub struct Report {
    version: u32,
    arrivals: usize,
    verified: usize,
    failures: BTreeMap<String, Tally>,
    refusals: u64,
    /// From the first arrival to the last end.
    seconds: f64,
    /// Verified proofs a second over that whole time.
    goodput: f64,
    /// The same over its middle three fifths, without the ramps.
    steady_goodput: f64,
    most_at_once: usize,
    /// Sessions that had sent their request and went on to a proof; known only of the library.
    most_asked_at_once: usize,
    /// Prepared sessions that were waiting for a login, and went on to a proof themselves.
    most_held_at_once: usize,
    /// Proofs whose prepared session was lost, and replaced.
    replaced: usize,
    /// Cold starts.
    wait: Option<Waits>,
    /// Sessions prepared ahead, which no other wait includes.
    wait_prepared: Option<Waits>,
    /// The cold starts whose first session broke.
    wait_retried: Option<Waits>,
    /// The cold starts again, or the prepared sessions if there are no others.
    wait_by_link: BTreeMap<String, Waits>,
    wait_by_request: BTreeMap<usize, Waits>,
    wait_by_method: BTreeMap<String, Waits>,
    wait_by_end: BTreeMap<String, Waits>,
    wait_by_method_and_end: BTreeMap<String, Waits>,
    wait_by_tenant: BTreeMap<usize, Waits>,
    by_region: BTreeMap<String, Region>,
    /// Medians over the verified proofs, as are the next three.
    bytes_up: Option<f64>,
    bytes_down: Option<f64>,
    /// How often a receive followed a send. Many of those overlap: `table.py` counts the trips that are waited for.
    round_trips: Option<f64>,
    proof_bytes: Option<f64>,
    costs: Option<Costs>,
}

impl Report {
    pub fn new(samples: &[Sample], costs: Option<Costs>) -> Self {
        let good: Vec<&Sample> = samples.iter().filter(|sample| sample.wait_s.is_some()).collect();
        let cold = || samples.iter().filter(|sample| !sample.prepared);
        let median =
            |field: fn(&Effort) -> u64| percentile(&sorted(good.iter().map(|s| field(&s.effort) as f64)), 50);
        let mut failures = BTreeMap::new();
        for Failure { kind, message } in samples.iter().filter_map(|sample| sample.failure.as_ref()) {
            failures
                .entry(kind.clone())
                .or_insert_with(|| Tally { count: 0, example: message.clone() })
                .count += 1;
        }
        let first = samples.iter().map(|sample| sample.arrived_ms).reduce(f64::min).unwrap_or_default();
        let span = samples.iter().map(|sample| sample.ended_ms).fold(first, f64::max) - first;
        let rate =
            |count: usize, span_ms: f64| if span_ms > 0.0 { count as f64 * 1e3 / span_ms } else { 0.0 };
        let middle = first + 0.2 * span..first + 0.8 * span;
        Self {
            version: VERSION,
            arrivals: samples.len(),
            verified: good.len(),
            failures,
            refusals: samples.iter().map(|sample| u64::from(sample.effort.refusals)).sum(),
            seconds: span / 1e3,
            goodput: rate(good.len(), span),
            steady_goodput: rate(good.iter().filter(|s| middle.contains(&s.ended_ms)).count(), 0.6 * span),
            most_at_once: most_at_once(samples.iter().map(|sample| (sample.arrived_ms, sample.ended_ms))),
            most_asked_at_once: most_at_once(good.iter().filter_map(|s| Some((s.asked_ms?, s.ended_ms)))),
            most_held_at_once: most_at_once(good.iter().filter_map(|s| s.held_ms)),
            replaced: good.iter().filter(|s| s.prepared && s.held_ms.is_none()).count(),
            wait: Waits::of(cold()),
            wait_prepared: Waits::of(samples.iter().filter(|sample| sample.prepared)),
            wait_retried: Waits::of(cold().filter(|sample| sample.effort.attempts > 1)),
            wait_by_link: Waits::by(samples, |sample| sample.link.clone()),
            wait_by_request: Waits::by(samples, |sample| sample.request),
            wait_by_method: Waits::by(samples, |sample| sample.method.clone()),
            wait_by_end: Waits::by(samples, |sample| sample.end.clone()),
            wait_by_method_and_end: Waits::by(samples, |sample| format!("{} {}", sample.method, sample.end)),
            wait_by_tenant: Waits::by(samples, |sample| sample.tenant),
            by_region: Region::all(samples),
            bytes_up: median(|effort| effort.bytes_up),
            bytes_down: median(|effort| effort.bytes_down),
            round_trips: median(|effort| effort.round_trips.into()),
            proof_bytes: median(|effort| effort.proof_bytes),
            costs,
        }
    }

    /// Whether there were proofs, and none was wrong. Other failures are a result, as under overload.
    pub fn is_sound(&self) -> bool {
        self.verified > 0 && !self.failures.contains_key(WRONG_PROOF)
    }
}

impl Region {
    fn all(samples: &[Sample]) -> BTreeMap<String, Self> {
        let describe = |(name, wait): (Option<String>, Waits)| {
            let own = || samples.iter().filter(|sample| sample.region == name);
            let near = own().filter(|sample| sample.notary_region == name).count();
            let failed = own().filter(|sample| sample.failure.is_some()).count();
            let near_percent = 100.0 * near as f64 / own().count() as f64;
            Some((name?, Self { wait, failed, near_percent }))
        };
        Waits::by(samples, |sample| sample.region.clone()).into_iter().filter_map(describe).collect()
    }
}

impl Waits {
    fn of<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Option<Self> {
        let waits = sorted(samples.into_iter().map(|sample| sample.wait_s.unwrap_or(f64::INFINITY)));
        let [p50, p95, p99] = [50, 95, 99].map(|percent| percentile(&waits, percent));
        Some(Self { count: waits.len(), p50: p50?, p95: p95?, p99: p99?, max: *waits.last()? })
    }

    /// Cold starts and prepared sessions are never mixed.
    fn by<K: Ord>(samples: &[Sample], key: fn(&Sample) -> K) -> BTreeMap<K, Self> {
        let prepared = samples.iter().all(|sample| sample.prepared);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for sample in samples.iter().filter(|sample| sample.prepared == prepared) {
            groups.entry(key(sample)).or_default().push(sample);
        }
        groups.into_iter().filter_map(|(key, group)| Some((key, Self::of(group)?))).collect()
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50, p95, p99, max } = self;
        write!(f, "p50 {p50:.3} s, p95 {p95:.3} s, p99 {p99:.3} s, max {max:.3} s, of {count}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, text: fmt::Arguments<'_>| writeln!(f, "{name:<17} {text}");
        for (kind, Tally { count, example }) in &self.failures {
            row("failed", format_args!("{count} {kind}, such as {example:?}"))?;
        }
        let several = self.wait_by_method.len().min(self.wait_by_end.len()) > 1;
        let groups = [
            named("link", &self.wait_by_link),
            named("request", &self.wait_by_request),
            named("method", &self.wait_by_method),
            named("end", &self.wait_by_end),
            if several { named("both", &self.wait_by_method_and_end) } else { Vec::new() },
            named("tenant", &self.wait_by_tenant),
        ];
        for (name, waits) in groups.into_iter().filter(|group| group.len() > 1).flatten() {
            row(&name, format_args!("{waits}"))?;
        }
        for (name, Region { wait, failed, near_percent }) in &self.by_region {
            row(&format!("region {name}"), format_args!("{wait}, {failed} failed, {near_percent:.1}% near"))?;
        }
        let Self { verified, arrivals, seconds, refusals, goodput, steady_goodput, most_at_once, .. } = self;
        row(
            "proofs",
            format_args!("{verified} verified of {arrivals} in {seconds:.1} s, {refusals} refusals"),
        )?;
        row("goodput", format_args!("{goodput:.1}/s, steady {steady_goodput:.1}/s, {most_at_once} at once"))?;
        if self.wait_prepared.is_some() {
            row("held", format_args!("{} at once, {} replaced", self.most_held_at_once, self.replaced))?;
        }
        if let [Some(up), Some(down), Some(proof)] = [self.bytes_up, self.bytes_down, self.proof_bytes] {
            let [up, down] = [up, down].map(|bytes| bytes / 1e6);
            row("traffic", format_args!("{up:.2} MB up, {down:.2} MB down, proof {:.0} kB", proof / 1e3))?;
        }
        if let Some(Costs { notary, log, borrower, generator, notary_mib_per_session }) = &self.costs {
            for (name, cost) in
                [("notary", notary), ("log", log), ("borrower", borrower), ("generator", generator)]
            {
                if let Some(cost) = cost {
                    row(
                        name,
                        format_args!(
                            "{:.1} ms CPU a proof, peak {:.1} MiB",
                            cost.cpu_ms_per_proof, cost.peak_mib
                        ),
                    )?;
                }
            }
            if let Some(mib) = notary_mib_per_session {
                row("notary memory", format_args!("{mib:.2} MiB a session"))?;
            }
        }
        for (name, waits) in
            [("retried", &self.wait_retried), ("prepared", &self.wait_prepared), ("wait", &self.wait)]
        {
            if let Some(waits) = waits {
                row(name, format_args!("{waits}"))?;
            }
        }
        Ok(())
    }
}

pub fn now_ms() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1e3
}

/// The greatest number of these intervals that overlap.
pub fn most_at_once(intervals: impl Iterator<Item = (f64, f64)>) -> usize {
    let mut events: Vec<(f64, isize)> = intervals.flat_map(|(from, to)| [(from, 1), (to, -1)]).collect();
    events.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    let (_, most) =
        events.iter().fold((0, 0), |(now, most), event| (now + event.1, isize::max(most, now + event.1)));
    most.unsigned_abs()
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

fn named<'a>(what: &str, groups: &'a BTreeMap<impl fmt::Display, Waits>) -> Vec<(String, &'a Waits)> {
    groups.iter().map(|(key, waits)| (format!("{what} {key}"), waits)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_infinite_waits_and_prepared_sessions_stand_apart() {
        let mut samples: Vec<_> =
            (1..=98).map(|s| Sample { wait_s: Some(s.into()), ..Sample::default() }).collect();
        samples
            .extend([0, 1].map(|_| Sample { failure: Some(Failure::new("busy", "")), ..Sample::default() }));
        samples.push(Sample { wait_s: Some(0.5), prepared: true, ..Sample::default() });
        let report = Report::new(&samples, None);
        assert_eq!(
            report.wait,
            Some(Waits { count: 100, p50: 50.0, p95: 95.0, p99: f64::INFINITY, max: f64::INFINITY })
        );
        assert_eq!(report.wait_prepared.as_ref().map(|waits| waits.max), Some(0.5));
        assert!(report.is_sound());
        samples.push(Sample { failure: Some(Failure::new(WRONG_PROOF, "")), ..Sample::default() });
        assert!(!Report::new(&samples, None).is_sound());
        assert!(!Report::new(&[], None).is_sound());
    }

    #[test]
    fn a_run_with_no_proof_prints_no_figure_that_it_lacks() {
        let failed = Sample { failure: Some(Failure::new("busy", "")), ..Sample::default() };
        for samples in [&[][..], &[failed]] {
            let text = Report::new(samples, None).to_string();
            assert!(
                text.contains("0 verified") && !text.contains("NaN") && !text.contains("traffic"),
                "{text}"
            );
        }
    }

    #[test]
    fn intervals_that_only_touch_do_not_overlap() {
        assert_eq!(most_at_once([(0.0, 1.0), (1.0, 3.0), (2.0, 4.0)].into_iter()), 2);
    }
}
