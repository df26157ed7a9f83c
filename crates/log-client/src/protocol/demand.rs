//! Which tenants ask the fleet for more than their share.
//!
//! One notary of hundreds sees a small tenant once in several seconds, too rarely to tell it from one that floods. So
//! notaries that are full tell the leader who came, and the leader divides what they serve together.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::NodeId;
use serde::{Deserialize, Serialize};

/// The most tenants in a report, and in its answer.
pub const MAX_TENANTS: usize = 1024;
/// The most tenants in one request of a report. Each takes up to 16 bytes, and the request's head up to 32.
pub const TENANTS_PER_REQUEST: usize = (crate::rpc::MAX_REQUEST - 32) / 16;
/// The most tenants that the leader counts at once.
const MAX_COUNTED: usize = 1 << 16;
/// The time in which a count fades to about a third. In less, chance makes a tenant heavy that is just within its share.
const MEMORY: Duration = Duration::from_secs(30);
/// How often the capacity is divided anew.
const DIVIDE_EVERY: Duration = Duration::from_millis(250);
/// A count that has faded to this is forgotten.
const FADED: f64 = 0.05;
/// How many times what is served must be asked for, before any tenant is heavy. Short of that, turns are enough, and
/// putting the largest tenant last would only lengthen the fleet's slowest waits.
const FLOOD: f64 = 1.5;
/// By how many standard deviations it must be more. The first few reports of a crowd would otherwise pass for a flood.
const FLOOD_DOUBT: f64 = 3.0;
/// By how many of its standard deviations a tenant's count must exceed a share, since borrowers come at random.
const DOUBT: f64 = 1.0;

/// A hash of a tenant's name.
pub type TenantTag = u64;

/// A tenant's borrowers at one notary, since its last report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// Those who hadn't asked any notary before.
    pub came: u16,
    /// The sessions that started.
    pub served: u16,
}

/// A fading count, and how much of it rests on one notary's word.
#[derive(Clone, Copy, Default)]
struct Tally {
    total: f64,
    /// The only notary that can have reported more than all others together, by a majority vote in one pass.
    largest: Option<NodeId>,
    /// At least what that one has reported beyond all others together, and at most all that it has.
    surplus: f64,
}

impl Tally {
    fn add(&mut self, notary: NodeId, count: u16) {
        let count = f64::from(count);
        self.total += count;
        self.surplus += if self.largest == Some(notary) { count } else { -count };
        if self.surplus < 0.0 {
            (self.largest, self.surplus) = (Some(notary), -self.surplus);
        }
    }

    fn fade(&mut self, left: f64) {
        (self.total, self.surplus) = (self.total * left, self.surplus * left);
    }

    /// Whatever one notary says, this is at most twice what the others have reported.
    fn borne_out(self) -> f64 {
        self.total - self.surplus
    }
}

/// The fading sums of all reports.
#[derive(Default)]
pub struct Division {
    /// How many came and were served.
    counts: HashMap<TenantTag, (Tally, Tally)>,
    divided_at: Duration,
    /// The tenants that are heavy by several notaries' word.
    heavy: Vec<TenantTag>,
    /// Those that are heavy by the word of one. Only that one is told.
    heavy_at: HashMap<NodeId, Vec<TenantTag>>,
}

impl Division {
    /// Adds a notary's report, and returns the tenants that are over their share, in the order of their tags.
    pub fn note(
        &mut self,
        now: Duration,
        notary: NodeId,
        report: &[(TenantTag, Demand)],
    ) -> Arc<[TenantTag]> {
        let elapsed = now.saturating_sub(self.divided_at);
        if elapsed >= DIVIDE_EVERY {
            let left = (-elapsed.div_duration_f64(MEMORY)).exp();
            self.counts.retain(|_, (came, served)| {
                came.fade(left);
                served.fade(left);
                came.total.max(served.total) > FADED
            });
        }
        for &(tenant, demand) in report.iter().take(MAX_TENANTS) {
            if self.counts.len() < MAX_COUNTED || self.counts.contains_key(&tenant) {
                let (came, served) = self.counts.entry(tenant).or_default();
                came.add(notary, demand.came);
                served.add(notary, demand.served);
            }
        }
        if elapsed >= DIVIDE_EVERY {
            (self.heavy, self.divided_at) = (self.divide(Tally::borne_out), now);
            self.heavy_at.clear();
            for tenant in self.divide(|tally| tally.total) {
                let (came, served) = self.counts[&tenant];
                let asked = if came.total >= served.total { came } else { served };
                if let Some(largest) = asked.largest.filter(|_| asked.surplus >= asked.borne_out()) {
                    self.heavy_at.entry(largest).or_default().push(tenant);
                }
            }
        }
        let heavy = self.heavy.iter().chain(self.heavy_at.get(&notary).into_iter().flatten());
        BTreeSet::from_iter(heavy.take(MAX_TENANTS).copied()).into_iter().collect()
    }

    /// The smallest tenants get all that they ask for, and the others equal shares of the rest. Sessions count as asked
    /// for, so a tenant that passes its newcomers off as borrowers who return is still heavy in another's flood.
    fn divide(&self, read: fn(Tally) -> f64) -> Vec<TenantTag> {
        let asked = self.counts.iter().map(|(&tenant, it)| (read(it.0).max(read(it.1)), tenant));
        let mut asked = Vec::from_iter(asked);
        asked.sort_unstable_by(|a, b| b.partial_cmp(a).expect("counts are finite"));
        let mut left: f64 = self.counts.values().map(|(_, served)| read(*served)).sum();
        let in_all: f64 = asked.iter().map(|(count, _)| count).sum();
        if in_all - FLOOD_DOUBT * in_all.sqrt() <= FLOOD * left {
            return Vec::new();
        }
        let mut tenants = asked.len() as f64;
        while let Some((count, _)) = asked.pop_if(|(count, _)| *count * tenants <= left) {
            (left, tenants) = (left - count, tenants - 1.0);
        }
        let share = (left / tenants).max(1.0);
        let heavy = asked.iter().take_while(|(count, _)| *count > share + DOUBT * share.sqrt());
        heavy.map(|&(_, tenant)| tenant).take(MAX_TENANTS).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notary(number: u8) -> NodeId {
        NodeId::from_bytes([number; 8])
    }

    /// The heavy tenants after each second, where tenant `n` has the `n`th pair of borrowers who came and were served.
    fn heavy(seconds: &[&[(u16, u16)]]) -> Vec<Vec<TenantTag>> {
        let mut division = Division::default();
        let mut note = |(second, tenants): (u64, &&[(u16, u16)])| {
            let report = (0..).zip(tenants.iter().map(|&(came, served)| Demand { came, served }));
            division.note(Duration::from_secs(second), notary(0), &Vec::from_iter(report)).to_vec()
        };
        (1..).zip(seconds).map(&mut note).collect()
    }

    #[test]
    fn only_those_over_an_equal_share_of_what_the_smaller_leave_are_heavy() {
        assert_eq!(heavy(&[&[(2000, 400), (600, 300), (290, 200), (100, 100)]]), [[0, 1]]);
        assert_eq!(heavy(&[&[(900, 700), (200, 200), (100, 100)]]), [[0; 0]]);
        assert_eq!(heavy(&[&[]]), [[0; 0]]);
    }

    #[test]
    fn a_tenant_whose_borrowers_all_claim_to_return_is_judged_by_its_sessions() {
        assert_eq!(heavy(&[&[(0, 900), (2000, 100)]]), [[0, 1]]);
    }

    /// What the first of ten notaries is told after a while. Each reports that `flood` borrowers of tenant 0 came, and one of
    /// tenant 1. The last also sends this report, so many times a second.
    fn beside_one_notary(flood: u16, report: &[(TenantTag, Demand)], times: u32) -> Vec<TenantTag> {
        let mut division = Division::default();
        let usual = [(0, Demand { came: flood, served: 9 }), (1, Demand { came: 1, served: 1 })];
        let mut told = Vec::new();
        for now in (1..20).map(Duration::from_secs) {
            told = Vec::from_iter((0..10).map(|number| division.note(now, notary(number), &usual)));
            (0..times).for_each(|_| _ = division.note(now, notary(9), report));
        }
        told[0].to_vec()
    }

    #[test]
    fn one_notarys_word_makes_no_tenant_heavy_elsewhere_and_hides_no_flood() {
        let accusation = |came, served| vec![(1, Demand { came, served })];
        let strangers = |came, served| Vec::from_iter((2..1000).map(|tag| (tag, Demand { came, served })));
        for (report, times) in [
            (accusation(u16::MAX, 0), 1),
            (accusation(1, 0), 1000),
            (accusation(0, u16::MAX), 1),
            (strangers(100, 0), 1),
            (strangers(0, 100), 1),
        ] {
            assert_eq!(beside_one_notary(9, &report, times), [0; 0]);
            assert_eq!(beside_one_notary(40, &report, times), [0]);
        }
    }

    #[test]
    fn a_flood_that_has_ended_is_forgotten() {
        let mut seconds = vec![&[(10, 10), (900, 900)][..]; 60];
        seconds[0] = &[(3000, 500), (900, 500)];
        let heavy = heavy(&seconds);
        assert!(heavy[0].contains(&0) && !heavy[59].contains(&0));
    }
}
