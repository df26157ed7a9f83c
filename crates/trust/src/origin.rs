//! Which of a fleet's trees a checkpoint is of.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Cluster, Digest, Epoch, canonical};

/// One of a fleet's trees. A [loss](crate::Loss) may fork the tree, and C2SP lets no origin sign two trees that
/// disagree, so each loss begins a new origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// The tree of a log that has noted no loss, which is all that releases up to 0.4.0 wrote.
    #[default]
    Founded,
    /// The tree with which a log went on after a restore, or after a seat was declared gone.
    Resumed {
        /// The number of the log's epoch.
        epoch: u32,
        /// Tells it from the epoch's other trees.
        id: [u8; 8],
    },
}

impl Origin {
    /// The origin that a loss begins in `epoch`. `tree` is the hash of the entries up to and including that loss's.
    /// Epoch 0 has no record.
    pub fn after_loss(epoch: Option<&Epoch>, tree: Digest) -> Self {
        let hash = Sha256::digest(canonical::labelled("resumed origin v1", &(epoch.map(Epoch::id), tree)));
        Self::Resumed { epoch: epoch.map_or(0, |epoch| epoch.number), id: std::array::from_fn(|i| hash[i]) }
    }

    /// The epoch in which the tree began.
    pub fn epoch(self) -> u32 {
        match self {
            Self::Founded => 0,
            Self::Resumed { epoch, .. } => epoch,
        }
    }

    /// The first line of the tree's checkpoints, which is also the name of the keys that sign them.
    pub fn line(self, cluster: &Cluster) -> String {
        let root = hex::encode(cluster.root.fingerprint::<8>("log origin v1"));
        format!("blindnotary/v1/{}/{root}{}", cluster.name, self.prefix())
    }

    /// The path under which a replica serves the tree's checkpoint and tiles. It is empty for the first tree.
    pub fn prefix(self) -> String {
        match self {
            Self::Founded => String::new(),
            Self::Resumed { epoch, id } => format!("/epoch/{epoch}-{}", hex::encode(id)),
        }
    }
}
