//! Which of a fleet's trees a checkpoint is of.

use serde::{Deserialize, Serialize};

use crate::{Cluster, Epoch, EpochStart};

/// One of a fleet's trees. A restore forks the tree, and C2SP lets no origin sign two trees that disagree, so each
/// restore begins a new origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// The tree of epoch 0, which is all that releases up to 0.4.0 wrote.
    #[default]
    Founded,
    /// The tree that a restore began.
    Restored {
        /// The number of that restore's epoch.
        epoch: u32,
        /// The start of the epoch's [id](Epoch::id). It keeps two trees apart even if the root gave both one number.
        record: [u8; 8],
    },
}

impl Origin {
    /// The tree of a log in `epoch`. Epoch 0 has no record.
    pub fn of(epoch: Option<&Epoch>) -> Self {
        epoch.map_or(Self::Founded, |epoch| match epoch.start {
            EpochStart::Restore(_) => {
                let id = epoch.id().to_bytes();
                Self::Restored { epoch: epoch.number, record: std::array::from_fn(|i| id[i]) }
            }
        })
    }

    /// The epoch in which the tree began.
    pub fn epoch(self) -> u32 {
        match self {
            Self::Founded => 0,
            Self::Restored { epoch, .. } => epoch,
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
            Self::Restored { epoch, record } => format!("/epoch/{epoch}-{}", hex::encode(record)),
        }
    }
}
