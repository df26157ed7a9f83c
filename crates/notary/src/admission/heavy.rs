//! What a crowded notary tells the log of its tenants, and which of them the log has found to be over their share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{Demand, MAX_TENANTS, REPORT_INTERVAL, TenantTag};
use sha2::{Digest, Sha256};

/// How long the log's word counts. Without it, tenants only take turns.
const BELIEVED_FOR: Duration = REPORT_INTERVAL.saturating_mul(5);

#[derive(Default)]
pub(super) struct Heavy {
    unreported: BTreeMap<TenantTag, Demand>,
    /// In order.
    tenants: Arc<[TenantTag]>,
    until: Duration,
    /// Whether the log has named any since the notary last had room.
    has_flooded: bool,
}

impl Heavy {
    pub fn advance(&mut self, now: Duration) {
        if now >= self.until {
            (self.tenants, self.has_flooded) = Default::default();
        }
    }

    pub fn count(&mut self, tenant: TenantTag, more: Demand) {
        if self.unreported.len() < MAX_TENANTS || self.unreported.contains_key(&tenant) {
            let Demand { came, served } = self.unreported.entry(tenant).or_default();
            (*came, *served) = (came.saturating_add(more.came), served.saturating_add(more.served));
        }
    }

    pub fn take_report(&mut self) -> Vec<(TenantTag, Demand)> {
        std::mem::take(&mut self.unreported).into_iter().collect()
    }

    pub fn replace(&mut self, tenants: Arc<[TenantTag]>, now: Duration) {
        self.has_flooded |= !tenants.is_empty();
        (self.tenants, self.until) = (tenants, now + BELIEVED_FOR);
    }

    /// Whether the log says that the fleet is only a little short of room, and the crowd isn't what a flood has left.
    pub fn is_shortage_mild(&self, now: Duration) -> bool {
        now < self.until && !self.has_flooded
    }

    pub fn contains(&self, tenant: TenantTag) -> bool {
        self.tenants.binary_search(&tenant).is_ok()
    }
}

pub(super) fn tag(tenant: &str) -> TenantTag {
    TenantTag::from_be_bytes(*Sha256::digest(tenant).first_chunk().expect("a digest has 32 bytes"))
}
