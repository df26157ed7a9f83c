//! Keeping the fetches of one request at different notaries.

use std::{
    collections::HashSet,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

/// The names of the notaries that are serving the request, or have served it. Clones share them.
#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<HashSet<String>>>);

/// One session's hold on a notary. It lapses when dropped, unless it is kept.
pub struct Claim {
    claims: Claims,
    name: String,
    kept: AtomicBool,
}

impl Claims {
    /// There is none if another fetch has this notary.
    pub fn claim(self, name: &str) -> Option<Claim> {
        let is_free = self.names().insert(name.to_owned());
        is_free.then(|| Claim { claims: self, name: name.to_owned(), kept: false.into() })
    }

    fn names(&self) -> MutexGuard<'_, HashSet<String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Claim {
    /// The session was attested.
    pub fn keep(&self) {
        self.kept.store(true, Ordering::Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if !*self.kept.get_mut() {
            self.claims.names().remove(&self.name);
        }
    }
}
