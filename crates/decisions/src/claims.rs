//! Keeping the fetches of one request at different notaries.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use blindnotary_trust::registrar_in;
use parking_lot::Mutex;

/// How many free notaries are enough to leave for a set that loses its own.
const SPARED: usize = 2;

/// The names of the notaries of one fleet that are serving a proof, or have served it. Clones share them.
#[derive(Clone, Default)]
pub struct Claims {
    holds: Arc<Mutex<Holds>>,
    set: Option<Set>,
    /// The free notaries that this session has left to the other sets.
    spared: Vec<String>,
}

/// For each session, its notary's name and the index of its [`Set`].
type Holds = Vec<(String, Option<usize>)>;

/// One of several whole sets of pages, whose sessions may share notaries only with each other.
#[derive(Clone, Copy)]
struct Set {
    index: usize,
    among: usize,
}

/// One session's hold on a notary. It lapses when dropped, unless it is kept.
pub struct Claim {
    claims: Claims,
    name: String,
    kept: AtomicBool,
}

impl Claims {
    /// Those of a session for the set of pages with this index, `among` so many sets in its fleet.
    pub fn of_set(&self, index: usize, among: usize) -> Self {
        Self { holds: self.holds.clone(), set: Some(Set { index, among }), spared: Vec::new() }
    }

    /// There is none if another set has this notary, or may need it more than a session that `is_spare` for one that
    /// seems lost. One task makes all of a proof's claims.
    pub fn claim(&mut self, name: &str, is_spare: bool) -> Option<Claim> {
        let name = party(name);
        let mut holds = self.holds.lock();
        if !self.is_free(name, &holds) {
            return None;
        }
        // A set keeps every notary that attests for it. So it takes a second only if others are free too, or if the
        // search comes back to this one, as it does when the first is lost.
        let has_one = self.set.is_some_and(|set| holds.iter().any(|(_, holder)| *holder == Some(set.index)));
        let is_new = holds.iter().map(|(held, _)| held).chain(&self.spared).all(|known| known != name);
        if has_one && is_new && !is_spare && self.spared.len() < SPARED {
            self.spared.push(name.to_owned());
            return None;
        }
        holds.push((name.to_owned(), self.set.map(|set| set.index)));
        drop(holds);
        Some(Claim { claims: self.clone(), name: name.to_owned(), kept: false.into() })
    }

    /// Ends a hold on this notary, also one that was kept, since its session is being replaced.
    pub fn release(&self, name: &str) {
        let name = party(name);
        let mut holds = self.holds.lock();
        if let Some(at) = holds.iter().position(|(held, _)| held == name) {
            holds.remove(at);
        }
    }

    /// Whether any set but the one with this index holds more than one notary.
    pub fn has_another_set_several(&self, index: usize) -> bool {
        let holds = self.holds.lock();
        let others = || holds.iter().filter(|(_, set)| *set != Some(index));
        others().any(|(name, set)| others().any(|other| other.1 == *set && other.0 != *name))
    }

    fn is_free(&self, name: &str, holds: &Holds) -> bool {
        match (holds.iter().find(|(held, _)| held == name), self.set) {
            (Some((_, holder)), set) => set.is_some_and(|set| *holder == Some(set.index)),
            (None, None) => true,
            // A set takes a second notary only once every set has one, or it might take another's only choice.
            (None, Some(set)) => {
                let holders: HashSet<_> = holds.iter().filter_map(|(_, holder)| *holder).collect();
                !holders.contains(&set.index) || holders.len() == set.among
            }
        }
    }
}

/// A verifier counts all of one registrar's notaries as one.
fn party(notary: &str) -> &str {
    registrar_in(notary).unwrap_or(notary)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_leaves_the_third_notary_to_whichever_loses_its_own() {
        let claims = Claims::default();
        let _first_pages =
            [claims.of_set(0, 2).claim("a", false).unwrap(), claims.of_set(1, 2).claim("b", false).unwrap()];
        let mut sound = claims.of_set(0, 2);
        assert!(sound.claim("c", false).is_none() && sound.claim("a", false).is_some());
        let mut bereft = claims.of_set(1, 2);
        assert!(bereft.claim("c", false).or_else(|| bereft.claim("c", false)).is_some());
    }
}
