//! Keeping the fetches of one request at different notaries.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::{Mutex, MutexGuard};

/// For each of a session's requests, the names of the notaries that are serving it, or have served it. Clones
/// share them.
#[derive(Clone)]
pub struct Claims(Vec<Arc<Mutex<HashSet<String>>>>);

impl Default for Claims {
    /// Those of one request.
    fn default() -> Self {
        Self(vec![Arc::default()])
    }
}

/// One session's hold on a notary. It lapses when dropped, unless it is kept.
pub struct Claim {
    claims: Claims,
    name: String,
    kept: AtomicBool,
}

impl Claims {
    /// Those of a session that carries several requests.
    pub fn joint<'a>(each: impl Iterator<Item = &'a Self>) -> Self {
        Self(each.flat_map(|claims| claims.0.clone()).collect())
    }

    /// There is none if another fetch of any of the requests has this notary. One task makes all of a proof's claims.
    pub fn claim(self, name: &str) -> Option<Claim> {
        if self.names().any(|names| names.contains(name)) {
            return None;
        }
        for mut names in self.names() {
            names.insert(name.to_owned());
        }
        Some(Claim { claims: self, name: name.to_owned(), kept: false.into() })
    }

    /// Ends a hold on this notary, also one that was kept, since its session is being replaced.
    pub fn release(&self, name: &str) {
        for mut names in self.names() {
            names.remove(name);
        }
    }

    fn names(&self) -> impl Iterator<Item = MutexGuard<'_, HashSet<String>>> {
        self.0.iter().map(|names| names.lock())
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
            self.claims.release(&self.name);
        }
    }
}
