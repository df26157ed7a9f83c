//! What a client remembers about nodes from one proof to the next.

use std::{collections::HashMap, sync::Arc, time::Duration};

use blindnotary_trust::RootKey;
use parking_lot::{Mutex, MutexGuard};

use super::Distance;
use crate::{Error, Kind, Party};

/// How long a dial's time is believed. The device may move to another network.
const MEASURED_FOR: Duration = Duration::from_secs(600);
/// How long a node that failed a session, or was too slow for one, is tried last.
const DOUBTED_FOR: Duration = Duration::from_secs(60);
/// How long the borrower's own link is taken to be slow, once a second notary was no faster than the first.
const SLOW_LINK_FOR: Duration = Duration::from_secs(60);
/// Addresses remembered. At this many, all are forgotten.
const MAX_ADDRESSES: usize = 2048;

/// How far nodes are and which have lately failed, which only orders addresses, and which notaries were caught.
/// Clones share it, and must be given times from one clock.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    nodes: HashMap<String, Note>,
    slow_link_until: Duration,
    /// Each notary that failed a check, by its fleet's root and its name. These are never forgotten.
    caught: Vec<(RootKey, String)>,
}

#[derive(Default)]
struct Note {
    region: Option<String>,
    distance: Option<Distance>,
    measured_until: Duration,
    doubted_until: Duration,
}

#[derive(Default)]
pub(super) struct Recalled {
    pub region: Option<String>,
    pub distance: Option<Distance>,
    /// When its doubt ends, if it is in doubt.
    pub doubted_until: Option<Duration>,
}

impl Memory {
    pub(super) fn recall(&self, address: &str, now: Duration) -> Recalled {
        self.notes().nodes.get(address).map_or_else(Recalled::default, |note| Recalled {
            region: note.region.clone(),
            distance: note.distance.filter(|_| now < note.measured_until),
            doubted_until: (now < note.doubted_until).then_some(note.doubted_until),
        })
    }

    pub(super) fn note_distance(
        &self,
        address: &str,
        region: Option<String>,
        distance: Distance,
        now: Duration,
    ) {
        self.change(address, |note| {
            (note.region, note.distance, note.measured_until) = (region, Some(distance), now + MEASURED_FOR);
        });
    }

    pub(super) fn doubt(&self, address: &str, now: Duration) {
        self.change(address, |note| note.doubted_until = now + DOUBTED_FOR);
    }

    pub(crate) fn note_caught(&self, root: RootKey, name: &str) {
        if !self.was_caught(root, name) {
            self.notes().caught.push((root, name.to_owned()));
        }
    }

    /// Fails if the notary has been caught in another session.
    pub fn check_standing(&self, root: RootKey, name: &str, address: &str) -> Result<(), Error> {
        if !self.was_caught(root, name) {
            return Ok(());
        }
        let message =
            format!("the notary {name} ({address}) misbehaved in an earlier session, so it gets no other");
        Err(Error::new(Kind::NotaryMisbehaved, Party::Notary, message))
    }

    fn was_caught(&self, root: RootKey, name: &str) -> bool {
        self.notes().caught.iter().any(|(other, caught)| *other == root && caught == name)
    }

    /// Notes that slow downloads are the doing of the borrower's own link, and no notary's.
    pub(crate) fn blame_own_link(&self, now: Duration) {
        self.notes().slow_link_until = now + SLOW_LINK_FOR;
    }

    pub(crate) fn own_link_is_slow(&self, now: Duration) -> bool {
        now < self.notes().slow_link_until
    }

    fn change(&self, address: &str, change: impl FnOnce(&mut Note)) {
        let nodes = &mut self.notes().nodes;
        if nodes.len() == MAX_ADDRESSES {
            nodes.clear();
        }
        change(nodes.entry(address.to_owned()).or_default());
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock()
    }
}
