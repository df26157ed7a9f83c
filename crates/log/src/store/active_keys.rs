//! Which signing keys are in use. This grows with the fleet's size, and not with its age.

use std::collections::{BTreeMap, HashMap};

use blindnotary_trust::{Entry, KeyId, PublicKey};
use serde::{Deserialize, Serialize};

/// The most keys that are listed for one notary. An honest one has one or two; beyond this, the oldest is forgotten.
const MAX_KEYS: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Holder {
    name: String,
    /// Oldest first, and never none.
    keys: Vec<KeyId>,
}

type Holders = BTreeMap<PublicKey, Holder>;

/// The keys that are registered and not retired, by the identity key of their notary. No verdict rests on this.
///
/// Leased notaries are left out. One that is killed never returns to retire its key, which ends with its lease.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Holders", into = "Holders")]
pub struct ActiveKeys {
    holders: Holders,
    holder_of: HashMap<KeyId, PublicKey>,
}

impl From<Holders> for ActiveKeys {
    fn from(holders: Holders) -> Self {
        let pairs = holders.iter().flat_map(|(node, holder)| holder.keys.iter().map(|id| (*id, *node)));
        Self { holder_of: pairs.collect(), holders }
    }
}

impl From<ActiveKeys> for Holders {
    fn from(active: ActiveKeys) -> Self {
        active.holders
    }
}

impl ActiveKeys {
    /// Takes account of the entry at `index`.
    pub fn apply(&mut self, index: u64, entry: &Entry) {
        match entry {
            Entry::KeyRegistered(key) if key.node().lease().is_none() => {
                let (id, node) = (key.id(), key.node());
                let holder = self.holders.entry(node.key()).or_default();
                node.name().clone_into(&mut holder.name);
                holder.keys.push(id);
                self.holder_of.insert(id, node.key());
                if let [oldest, ..] = holder.keys[..]
                    && holder.keys.len() > MAX_KEYS
                {
                    self.remove(oldest);
                }
            }
            Entry::KeyRetired { key_id } => self.remove(*key_id),
            Entry::Revocation(revocation) if revocation.bars(revocation.key, index + 1) => {
                self.of(revocation.key).into_iter().for_each(|id| self.remove(id));
            }
            _ => {}
        }
    }

    fn remove(&mut self, id: KeyId) {
        if let Some(node) = self.holder_of.remove(&id)
            && let Some(holder) = self.holders.get_mut(&node)
        {
            holder.keys.retain(|key| *key != id);
            if holder.keys.is_empty() {
                self.holders.remove(&node);
            }
        }
    }

    /// One notary's keys, newest first.
    pub fn of(&self, node: PublicKey) -> Vec<KeyId> {
        self.holders.get(&node).map_or(Vec::new(), |holder| holder.keys.iter().rev().copied().collect())
    }

    /// Each notary that has a key, with its name.
    pub fn holders(&self) -> impl Iterator<Item = (PublicKey, &str)> {
        self.holders.iter().map(|(node, holder)| (*node, &holder.name[..]))
    }
}
