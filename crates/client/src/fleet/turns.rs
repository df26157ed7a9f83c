//! How the sessions of one proof stand in line. They share every refusal, and so the place that it earns.
//!
//! A notary is asked one thing at a time, or a hello could cross a refusal and ignore its hint.

use std::{collections::HashMap, sync::Arc};

use blindnotary_decisions::machine::Refused;
use blindnotary_trust::{Place, PlaceClaim, SecretKey};
use blindnotary_wire::AttemptId;
use futures::lock;
use parking_lot::Mutex;

/// Held from a hello or a lookup to its answer. It keeps the notary's last refusal.
pub type Turn = lock::OwnedMutexGuard<Option<Refused>>;

/// Clones share the turns and the place, and all the sessions of a proof have one.
#[derive(Clone)]
pub struct Turns {
    /// What tags the proof's hellos.
    pub attempt: AttemptId,
    /// By the notary's name.
    queues: Arc<Mutex<HashMap<String, Queue>>>,
    /// The key to which notaries give the place.
    key: Arc<SecretKey>,
    place: Arc<Mutex<Option<Place>>>,
}

type Queue = Arc<lock::Mutex<Option<Refused>>>;

impl Turns {
    pub fn new(attempt: AttemptId) -> Self {
        Self { attempt, queues: Arc::default(), key: SecretKey::generate().into(), place: Arc::default() }
    }

    pub fn take(&self, notary: &str) -> impl Future<Output = Turn> {
        let mut queues = self.queues.lock();
        queues.entry(notary.to_owned()).or_default().clone().lock_owned()
    }

    /// What a hello with this `offer` says about the proof's place.
    pub fn claim(&self, notary: &str, offer: &[u8]) -> PlaceClaim {
        PlaceClaim::new(&self.key, self.place.lock().clone(), notary, offer)
    }

    /// Keeps the place that came with a refusal or an admission. A hello that `was_low` in priority ignored any that the
    /// proof had, and that one is better.
    pub fn keep(&self, place: Place, was_low: bool) {
        let mut kept = self.place.lock();
        if kept.is_none() || !was_low {
            *kept = Some(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Role, testing::Fleet};

    use super::*;

    #[test]
    fn a_place_that_one_session_earned_is_shown_by_its_sibling() {
        const NOW_MS: u64 = 1_800_000_000_000;
        let fleet = Fleet::new();
        let notary = fleet.root.enroll("first", Role::Notary, None).unwrap();
        let refused = Turns::new(AttemptId::random());
        let sibling = refused.clone();
        refused.keep(Place::issue(&notary, "acme", &refused.claim("first", b"one").holder, NOW_MS), false);
        let claim = sibling.claim("first", b"other");
        assert!(claim.verify(&fleet.root.key(), "acme", "first", b"other", NOW_MS).is_some());
    }
}
