//! What each tenant has used. Whoever signs tickets names the tenants, so only a bounded number get a label.

use std::collections::HashSet;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

/// The first so many tenants to be admitted get a label of their own, until the process ends.
const MAX_NAMED: usize = 256;
/// The label of all later ones. No tenant's name starts with `_`.
const OTHERS: &str = "_other";

type ByTenant = Family<[(&'static str, String); 1], Counter>;

#[derive(Default)]
pub(crate) struct TenantMetrics {
    named: Mutex<HashSet<String>>,
    admitted: ByTenant,
    attested: ByTenant,
    sent: ByTenant,
}

/// One label's counters.
pub(crate) struct TenantCounters {
    pub admitted: Counter,
    pub attested: Counter,
    pub sent: Counter,
}

impl TenantMetrics {
    pub fn register(&self, registry: &mut Registry) {
        // A query then finds each metric before the first session.
        self.labelled(OTHERS);
        registry.register("tenant_admitted", "Sessions admitted, by tenant", self.admitted.clone());
        registry.register("tenant_attested", "Sessions attested, by tenant", self.attested.clone());
        registry.register(
            "tenant_sent_bytes",
            "Bytes that ended sessions sent, by tenant",
            self.sent.clone(),
        );
    }

    pub fn of(&self, tenant: &str) -> TenantCounters {
        let mut named = self.named.lock();
        let is_named = named.contains(tenant) || named.len() < MAX_NAMED && named.insert(tenant.to_owned());
        self.labelled(if is_named { tenant } else { OTHERS })
    }

    fn labelled(&self, label: &str) -> TenantCounters {
        let counter = |family: &ByTenant| family.get_or_create(&[("tenant", label.to_owned())]).clone();
        TenantCounters {
            admitted: counter(&self.admitted),
            attested: counter(&self.attested),
            sent: counter(&self.sent),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_beyond_the_bound_share_one_label_and_no_session_is_lost() {
        let (metrics, mut registry) = (TenantMetrics::default(), Registry::default());
        metrics.register(&mut registry);
        for tenant in (0..MAX_NAMED + 50).chain([0]) {
            metrics.of(&format!("t{tenant}")).admitted.inc();
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let samples = Vec::from_iter(text.lines().filter_map(|it| it.strip_prefix("tenant_admitted_total")));
        assert_eq!(samples.len(), MAX_NAMED + 1);
        for sample in [r#"{tenant="t0"} 2"#, r#"{tenant="t255"} 1"#, r#"{tenant="_other"} 50"#] {
            assert!(samples.contains(&sample), "{sample}");
        }
    }
}
