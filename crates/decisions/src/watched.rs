//! Shared state that tasks can wait on.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// A value behind a lock, and the tasks that wait for it to change.
#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// After a change that others may wait for, call [`wake`](Self::wake).
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    /// Has every waiting task look again.
    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Asks for an `outcome` now and after each change, until there is one.
    pub async fn until<R>(&self, mut outcome: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(outcome) = outcome(&mut self.lock()) {
                return outcome;
            }
            changed.await;
        }
    }
}
