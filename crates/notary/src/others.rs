//! The other notaries that a borrower is told of.

use blindnotary_log_client::{Pool, Sampled};
use blindnotary_wire::{Load, Peer, is_plain};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

/// How many a borrower is told of.
const SAMPLE: usize = 8;
/// How many of those are in other regions, if there are enough of both kinds.
const FROM_AFAR: usize = 2;

/// The latest sample of other live notaries that speak this one's protocol. If the log goes away, it stays.
pub(crate) struct Others {
    /// This notary's own protocol and region.
    pub pool: Pool,
    /// Those in the same region, and the rest.
    known: Mutex<(Vec<Peer>, Vec<Peer>)>,
}

impl Others {
    pub fn new(region: Option<String>) -> Self {
        Self { pool: Pool { protocol: blindnotary_session::VERSION, region }, known: Mutex::default() }
    }

    /// A fresh draw for each borrower, so that a crowd isn't sent to one place. Least loaded first.
    pub fn sample(&self) -> Vec<Peer> {
        let (near, far) = &*self.known.lock();
        let rng = &mut rand::rng();
        let mut peers: Vec<_> = near.sample(rng, SAMPLE - far.len().min(FROM_AFAR)).cloned().collect();
        peers.extend(far.sample(rng, SAMPLE - peers.len()).cloned());
        peers.sort_by_key(|peer| peer.load);
        peers
    }

    pub fn replace(&self, own_name: &str, live: Vec<Sampled>) {
        // One notary's bad address must not make every greeting that lists it malformed.
        let others = live.into_iter().filter(|other| other.name != own_name && is_plain(&other.load.address));
        let peer = |other: Sampled| {
            let load = other.load.sessions.try_into().map_or(Load::CLOSED, Load);
            Peer { name: other.name, addr: other.load.address, region: other.region, load }
        };
        *self.known.lock() = others.map(peer).partition(|peer| peer.region == self.pool.region);
    }
}
