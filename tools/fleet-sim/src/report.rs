//! What became of each borrower, and the figures drawn from that.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use testbed::percentile;

/// The seconds that each line of the timeline covers.
const SPAN: u64 = 5;
/// How many of the first tenants have lines of their own.
const TENANTS_SHOWN: usize = 8;

/// One borrower.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visit {
    /// When it came, or its login ended.
    pub arrived: Duration,
    /// Whether it tried to prepare a session during that login.
    pub began_early: bool,
    /// Whether its own link is slow.
    pub is_slow: bool,
    /// Its region's place in the scenario.
    pub region: usize,
    /// Its tenant's.
    pub tenant: usize,
    /// How long its proof took. There is none if it failed.
    pub wait: Option<Duration>,
    /// Whether a notary of its own region made the proof.
    pub near: bool,
    /// When a notary fell silent during its session, if one did.
    pub lost_at: Option<Duration>,
    /// How often it was turned away.
    pub refusals: u32,
    /// The longest that one of its hellos waited in a line, only to be turned away.
    pub in_vain: Duration,
    /// How many notaries' greetings it got, each of which cost a TLS handshake.
    pub greetings: u32,
}

impl Visit {
    pub(crate) fn new(arrived: Duration, region: usize, tenant: usize) -> Self {
        Self {
            arrived,
            began_early: false,
            is_slow: false,
            region,
            tenant,
            wait: None,
            near: false,
            lost_at: None,
            refusals: 0,
            in_vain: Duration::ZERO,
            greetings: 0,
        }
    }

    /// Whether it came within these seconds of the run.
    pub fn came_in(&self, seconds: Range<u64>) -> bool {
        seconds.contains(&self.arrived.as_secs())
    }
}

/// Some borrowers' figures. Waits are in seconds, and a failure's is infinite.
#[derive(Debug)]
pub struct Group {
    /// How many they are.
    pub count: usize,
    /// The percentage who failed.
    pub failed: f64,
    /// The percentage who got a proof from their own region.
    pub near: f64,
    /// The median wait.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest wait of those who got a proof.
    pub longest: f64,
    /// How often they were turned away, in all.
    pub refusals: u32,
    /// How often they were greeted, in all.
    pub greetings: u32,
}

/// The outcome of a run.
#[derive(Debug, PartialEq)]
pub struct Report {
    pub(crate) regions: Vec<String>,
    /// Whether each tenant asks for no more than its share.
    pub(crate) within_share: Vec<bool>,
    /// The second in which a region was lost.
    pub(crate) lost_at: Option<u64>,
    pub(crate) visits: Vec<Visit>,
}

impl Report {
    /// The figures of the borrowers who are `chosen`.
    pub fn of(&self, chosen: impl Fn(&Visit) -> bool) -> Group {
        let visits: Vec<_> = self.visits.iter().filter(|visit| chosen(visit)).collect();
        let mut waits: Vec<_> =
            visits.iter().map(|it| it.wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64())).collect();
        waits.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| percentile(&waits, percent).unwrap_or(f64::NAN));
        let percent = |is: fn(&Visit) -> bool| {
            100.0 * visits.iter().filter(|it| is(it)).count() as f64 / visits.len() as f64
        };
        let refusals = visits.iter().map(|visit| visit.refusals).sum();
        Group {
            count: visits.len(),
            failed: percent(|it| it.wait.is_none()),
            near: percent(|it| it.near),
            p50,
            p99,
            longest: waits.iter().copied().rfind(|wait| wait.is_finite()).unwrap_or(f64::NAN),
            refusals,
            greetings: visits.iter().map(|visit| visit.greetings).sum(),
        }
    }

    /// The figures of the tenants that ask for no more than their share.
    pub fn within_share(&self) -> Group {
        self.of(|visit| self.within_share[visit.tenant])
    }

    /// The most seconds from a notary's silence to the proof of a borrower whose session that ended, if there was any.
    pub fn longest_recovery(&self) -> Option<f64> {
        let recovery = |visit: &Visit| {
            let lost_at = visit.lost_at?;
            Some(visit.wait.map_or(f64::INFINITY, |wait| (visit.arrived + wait - lost_at).as_secs_f64()))
        };
        self.visits.iter().filter_map(recovery).max_by(f64::total_cmp)
    }

    /// The p99 of the `chosen` if their proofs, at the same times, had gone to the oldest of them first.
    pub fn p99_in_order(&self, chosen: impl Fn(&Visit) -> bool) -> f64 {
        let visits = || self.visits.iter().filter(|visit| chosen(visit));
        let mut arrivals: Vec<_> = visits().map(|visit| visit.arrived.as_secs_f64()).collect();
        let end =
            |visit: &Visit| visit.wait.map_or(f64::INFINITY, |wait| (visit.arrived + wait).as_secs_f64());
        let mut ends: Vec<_> = visits().map(end).collect();
        arrivals.sort_by(f64::total_cmp);
        ends.sort_by(f64::total_cmp);
        let mut waits: Vec<_> = ends.iter().zip(arrivals).map(|(end, arrival)| end - arrival).collect();
        waits.sort_by(f64::total_cmp);
        percentile(&waits, 99).unwrap_or(f64::NAN)
    }

    /// The proofs a second that were finished within these seconds of the run.
    pub fn goodput(&self, seconds: Range<u64>) -> f64 {
        let ends = self.visits.iter().filter_map(|visit| Some((visit.arrived + visit.wait?).as_secs()));
        ends.filter(|end| seconds.contains(end)).count() as f64 / (seconds.end - seconds.start) as f64
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, failed, near, p50, p99, longest, refusals, greetings } = self;
        write!(
            f,
            "{count:>9} {failed:>7.2} {near:>7.2} {p50:>7.2} {p99:>7.2} {longest:>7.2} {refusals:>9} {greetings:>9}"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "             borrowers failed%   near%   p50 s   p99 s longest  refusals greetings  proofs/s"
        )?;
        let last = self.visits.last().map_or(0, |visit| visit.arrived.as_secs());
        for span in (0..=last).step_by(SPAN as usize).map(|from| from..from + SPAN) {
            let group = self.of(|visit| visit.came_in(span.clone()));
            writeln!(f, "{:<12} {group} {:>9.1}", format!("from {} s", span.start), self.goodput(span))?;
        }
        for (region, name) in self.regions.iter().enumerate() {
            writeln!(f, "region {name:<5} {}", self.of(|visit| visit.region == region))?;
        }
        for tenant in 0..self.within_share.len().min(TENANTS_SHOWN) {
            writeln!(f, "tenant {tenant:<5} {}", self.of(|visit| visit.tenant == tenant))?;
        }
        if self.within_share.contains(&false) && self.within_share.contains(&true) {
            writeln!(f, "within share {}", self.within_share())?;
        }
        if let Some(longest) = self.longest_recovery() {
            writeln!(f, "A borrower whose notary fell silent had its proof at most {longest:.2} s later")?;
        }
        if self.visits.iter().any(|visit| visit.began_early) {
            writeln!(f, "prepared     {}", self.of(|visit| visit.began_early))?;
            writeln!(f, "cold         {}", self.of(|visit| !visit.began_early))?;
        }
        if self.visits.iter().any(|visit| visit.is_slow) {
            writeln!(f, "slow links   {}", self.of(|visit| visit.is_slow))?;
            writeln!(f, "usual links  {}", self.of(|visit| !visit.is_slow))?;
        }
        if let Some(at) = self.lost_at {
            writeln!(f, "next 30 s    {}", self.of(|visit| visit.came_in(at..at + 30)))?;
        }
        writeln!(f, "all          {}", self.of(|_| true))?;
        let [over_two, over_four] = [2, 4].map(|s| self.of(|it| it.in_vain > Duration::from_secs(s)).count);
        writeln!(f, "{over_two} were turned away after over 2 s in a line, and {over_four} after over 4 s")?;
        writeln!(f, "The same proofs, oldest first, have a p99 of {:.2} s", self.p99_in_order(|_| true))
    }
}
