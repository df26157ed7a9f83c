//! Which tenants ask the fleet for more than their share.
//!
//! One notary of hundreds sees a small tenant once in several seconds, too rarely to tell it from one that floods. So
//! notaries that are full tell the leader who came, and the leader divides what they serve together.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most tenants in a report, and in its answer.
pub const MAX_TENANTS: usize = 1024;
/// The most tenants in one request of a report. Each takes up to 16 bytes, and the request's head up to 32.
pub const TENANTS_PER_REQUEST: usize = (crate::rpc::MAX_REQUEST - 32) / 16;
/// The most tenants that the leader counts at once.
const MAX_COUNTED: usize = 1 << 16;
/// The time in which a count fades to about a third.
const MEMORY: Duration = Duration::from_secs(10);
/// How often the capacity is divided anew.
const DIVIDE_EVERY: Duration = Duration::from_millis(250);
/// A count that has faded to this is forgotten.
const FADED: f64 = 0.05;
/// How many times what is served must be asked for, before any tenant is heavy. Short of that, turns are enough, and
/// putting the largest tenant last would only lengthen the fleet's slowest waits.
const FLOOD: f64 = 1.5;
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

/// The fading sums of all reports.
#[derive(Default)]
pub struct Division {
    /// How many came and were served.
    counts: HashMap<TenantTag, (f64, f64)>,
    divided_at: Duration,
    heavy: Arc<[TenantTag]>,
}

impl Division {
    /// Adds a notary's report, and returns the tenants that are over their share, in the order of their tags.
    pub fn note(&mut self, now: Duration, report: &[(TenantTag, Demand)]) -> Arc<[TenantTag]> {
        let elapsed = now.saturating_sub(self.divided_at);
        if elapsed >= DIVIDE_EVERY {
            let left = (-elapsed.div_duration_f64(MEMORY)).exp();
            self.counts.retain(|_, (came, served)| {
                (*came, *served) = (*came * left, *served * left);
                came.max(*served) > FADED
            });
        }
        for &(tenant, demand) in report.iter().take(MAX_TENANTS) {
            if self.counts.len() < MAX_COUNTED || self.counts.contains_key(&tenant) {
                let (came, served) = self.counts.entry(tenant).or_default();
                *came += f64::from(demand.came);
                *served += f64::from(demand.served);
            }
        }
        if elapsed >= DIVIDE_EVERY {
            (self.heavy, self.divided_at) = (self.divide(), now);
        }
        self.heavy.clone()
    }

    /// The smallest tenants get all that they ask for, and the others equal shares of the rest. Sessions count as asked
    /// for, so a tenant that passes its newcomers off as borrowers who return is still heavy in another's flood.
    fn divide(&self) -> Arc<[TenantTag]> {
        let mut asked = Vec::from_iter(self.counts.iter().map(|(&tenant, it)| (it.0.max(it.1), tenant)));
        asked.sort_unstable_by(|a, b| b.partial_cmp(a).expect("counts are finite"));
        let mut left: f64 = self.counts.values().map(|(_, served)| served).sum();
        if asked.iter().map(|(count, _)| count).sum::<f64>() <= FLOOD * left {
            return Arc::default();
        }
        let mut tenants = asked.len() as f64;
        while let Some((count, _)) = asked.pop_if(|(count, _)| *count * tenants <= left) {
            (left, tenants) = (left - count, tenants - 1.0);
        }
        let share = (left / tenants).max(1.0);
        let heavy = asked.iter().take_while(|(count, _)| *count > share + DOUBT * share.sqrt());
        let mut heavy = Vec::from_iter(heavy.map(|&(_, tenant)| tenant).take(MAX_TENANTS));
        heavy.sort_unstable();
        heavy.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heavy tenants after each second, where tenant `n` has the `n`th pair of borrowers who came and were served.
    fn heavy(seconds: &[&[(u16, u16)]]) -> Vec<Vec<TenantTag>> {
        let mut division = Division::default();
        let mut note = |(second, tenants): (u64, &&[(u16, u16)])| {
            let report = (0..).zip(tenants.iter().map(|&(came, served)| Demand { came, served }));
            division.note(Duration::from_secs(second), &Vec::from_iter(report)).to_vec()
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

    #[test]
    fn a_flood_that_has_ended_is_forgotten() {
        let mut seconds = vec![&[(10, 10), (900, 900)][..]; 60];
        seconds[0] = &[(3000, 500), (900, 500)];
        let heavy = heavy(&seconds);
        assert!(heavy[0].contains(&0) && !heavy[59].contains(&0));
    }
}
