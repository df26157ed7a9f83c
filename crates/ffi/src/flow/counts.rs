//! The rules on counts of lost sessions that an app could otherwise break without noticing.
//!
//! Two flows at once would overwrite each other's counts, and so would one that was made before the last had ended. And
//! a count's whole hash would confirm a guess at a password, so it must never reach a disk. The hashes therefore stay
//! here, and the app never sees them.

use std::collections::BTreeMap;

use blindnotary_client::Error;
use blindnotary_flow::Counts;
use tokio::sync::{Mutex, MutexGuard};

/// The counts that this process last stored.
static LAST: Mutex<Counts> =
    Mutex::const_new(Counts { logins: BTreeMap::new(), unclaimed: BTreeMap::new(), hashes: BTreeMap::new() });

/// The right to run this process's one flow.
pub(super) struct Turn(MutexGuard<'static, Counts>);

impl Turn {
    pub fn take() -> Result<Self, Error> {
        let busy = |_| Error::usage("another flow is running; cancel it, and wait for its `run` to end");
        LAST.try_lock().map(Self).map_err(busy)
    }

    /// Adds the hashes to what an app has read, and all that has been stored since.
    pub fn bring_up_to_date(&self, counts: &mut Counts) {
        let Counts { logins, unclaimed, hashes } = self.0.clone();
        counts.logins.extend(logins);
        counts.unclaimed.extend(unclaimed);
        counts.hashes = hashes;
    }

    pub fn withhold_hashes(&mut self, counts: &mut Counts) {
        self.0.hashes = std::mem::take(&mut counts.hashes);
    }

    pub fn stored(&mut self, counts: Counts) {
        (self.0.logins, self.0.unclaimed) = (counts.logins, counts.unclaimed);
    }
}
