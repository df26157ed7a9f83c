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

/// The names of the notaries of one fleet that are serving a proof, or have served it. Clones share them.
#[derive(Clone, Default)]
pub struct Claims {
    holds: Arc<Mutex<Holds>>,
    set: Option<Set>,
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
        Self { holds: self.holds.clone(), set: Some(Set { index, among }) }
    }

    /// There is none if another set has this notary. One task makes all of a proof's claims.
    pub fn claim(self, name: &str) -> Option<Claim> {
        let name = party(name);
        let mut holds = self.holds.lock();
        if !self.is_free(name, &holds) {
            return None;
        }
        holds.push((name.to_owned(), self.set.map(|set| set.index)));
        drop(holds);
        Some(Claim { claims: self, name: name.to_owned(), kept: false.into() })
    }

    /// Ends a hold on this notary, also one that was kept, since its session is being replaced.
    pub fn release(&self, name: &str) {
        let name = party(name);
        let mut holds = self.holds.lock();
        if let Some(at) = holds.iter().position(|(held, _)| held == name) {
            holds.remove(at);
        }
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
