//! Which keys the root is known to have revoked.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use blindnotary_trust::{PublicKey, Revocation, RootKey};
use tokio::time::Instant;

/// Long enough to elect a leader and log a revocation.
const SHUNNING: Duration = Duration::from_secs(15);

/// Only the root's signature adds a key, and nothing takes one away. So any replica may be asked, a stolen one too.
pub struct Revoked {
    root: RootKey,
    keys: HashSet<PublicKey>,
}

impl Revoked {
    pub fn new(root: RootKey) -> Self {
        Self { root, keys: HashSet::new() }
    }

    /// Takes the revocations that are in force in a log of `size` entries, up to the first forged one. Says whether
    /// any was new.
    pub fn learn(&mut self, revocations: &[Revocation], size: u64) -> bool {
        let before = self.keys.len();
        for revocation in revocations.iter().filter(|revocation| revocation.bars(revocation.key, size)) {
            if !self.contains(revocation.key) && revocation.verify(&self.root).is_err() {
                break;
            }
            self.keys.insert(revocation.key);
        }
        self.keys.len() > before
    }

    pub fn contains(&self, key: PublicKey) -> bool {
        self.keys.contains(&key)
    }
}

/// Keys that aren't heard for a moment, so that the log can take their revocations. It may turn out to need their seats for that.
#[derive(Default)]
pub struct Shunned(HashMap<PublicKey, Instant>);

impl Shunned {
    /// Begins to shun `key`, unless that is under way, and says whether it has.
    pub fn begin(&mut self, key: PublicKey) -> bool {
        let is_news = !self.contains(key);
        if is_news {
            self.0.insert(key, Instant::now());
        }
        is_news
    }

    pub fn contains(&self, key: PublicKey) -> bool {
        self.0.get(&key).is_some_and(|since| since.elapsed() < SHUNNING)
    }
}
