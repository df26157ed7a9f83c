//! The two rules on counts of lost sessions that an app could otherwise break without noticing.
//!
//! Two flows at once would overwrite each other's counts. And a count's whole hash would confirm a guess at a password,
//! so it must never reach a disk. The hashes therefore stay here, and the app never sees them.

use std::collections::BTreeMap;

use blindnotary_client::Error;
use blindnotary_flow::Counts;
use tokio::sync::{Mutex, MutexGuard};

static HASHES: Mutex<BTreeMap<String, String>> = Mutex::const_new(BTreeMap::new());

/// The right to run this process's one flow.
pub(super) struct Turn(MutexGuard<'static, BTreeMap<String, String>>);

impl Turn {
    pub fn take() -> Result<Self, Error> {
        let busy = |_| Error::usage("another flow is running; cancel it, and wait for its `run` to end");
        HASHES.try_lock().map(Self).map_err(busy)
    }

    pub fn restore_hashes(&self, counts: &mut Counts) {
        counts.hashes.clone_from(&self.0);
    }

    pub fn withhold_hashes(&mut self, counts: &mut Counts) {
        *self.0 = std::mem::take(&mut counts.hashes);
    }
}
