//! One login's count in a store that other processes write too.

use std::sync::Arc;

use parking_lot::Mutex;

use super::budgets::CountStore;

pub(super) struct StoredCount {
    store: Arc<dyn CountStore>,
    name: String,
    /// This process's part of it.
    own: Mutex<u32>,
}

impl StoredCount {
    pub fn new(store: Arc<dyn CountStore>, name: String) -> Self {
        Self { store, name, own: Mutex::default() }
    }

    pub fn others(&self) -> u32 {
        let own = self.own.lock();
        self.store.read(&self.name).saturating_sub(*own)
    }

    pub fn set_own(&self, lost: u32) {
        let mut own = self.own.lock();
        self.replace(std::mem::replace(&mut *own, lost), lost);
    }

    /// Changes one part of the count, and leaves the rest.
    pub fn replace(&self, before: u32, after: u32) {
        if before != after {
            self.store
                .write(&self.name, self.store.read(&self.name).saturating_add(after).saturating_sub(before));
        }
    }
}
