//! The root's statement that the log goes on in a new, numbered history.
//!
//! A log begins in epoch 0, which has no record. Each restore is a later epoch, and the highest number is the log.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::fixed::fixed_bytes;
use crate::{Checkpoint, Error, Root, RootKey, Signature, canonical};

const LABEL: &str = "log epoch v1";

fixed_bytes!(
    /// A hash of an epoch's record, which tells two records with one number apart.
    EpochId, 16, "epoch id"
);

/// The record of one epoch of the log, signed by the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// Higher than that of every earlier epoch, and so at least 1.
    pub number: u32,
    /// How many seats the log has in it.
    pub seats: u8,
    /// What it goes on from.
    pub start: EpochStart,
    /// The root's signature.
    pub signature: Signature,
}

/// What an epoch goes on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EpochStart {
    /// A copy of the log, which may lack its newest entries. The tree forks here.
    Restore(Restore),
}

/// The copy that a log was restored from. Whatever was confirmed between its two times may be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The copy's tree. Every checkpoint of the epoch extends it.
    pub checkpoint: Checkpoint,
    /// A hash of where the copy's Raft log ends, since two copies with one tree may differ in that. It has 63 bits.
    pub copy: u64,
    /// Log time at the end of the copy, in milliseconds since 1970.
    pub copy_ends_ms: u64,
    /// When the root signed, by the operator's clock. It is never before `copy_ends_ms`.
    pub signed_ms: u64,
}

impl Epoch {
    /// Checks that `root` signed this.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        root.verify("epoch", &self.message(), &self.signature)
    }

    /// Names the record.
    pub fn id(&self) -> EpochId {
        let hash = Sha256::digest(self.message());
        EpochId(std::array::from_fn(|i| hash[i]))
    }

    /// The copy that it goes on from, if it forks the tree.
    pub fn restore(&self) -> Option<&Restore> {
        match &self.start {
            EpochStart::Restore(restore) => Some(restore),
        }
    }

    fn message(&self) -> Vec<u8> {
        canonical::labelled(LABEL, &(self.number, self.seats, &self.start))
    }
}

impl Root {
    /// Signs the epoch `number`, which goes on from a copy. The caller sees to it that no number is signed twice.
    pub fn sign_restore(&self, number: u32, restore: Restore) -> Result<Epoch, Error> {
        if number == 0 {
            return Err(Error::Invalid("epochs are numbered from 1"));
        }
        let signed_ms = restore.signed_ms.max(restore.copy_ends_ms);
        let start = EpochStart::Restore(Restore { signed_ms, ..restore });
        let unsigned = Epoch {
            number,
            seats: self.cluster().replicas,
            start,
            signature: Signature::from_bytes([0; 64]),
        };
        Ok(Epoch { signature: self.secret.sign(&unsigned.message()), ..unsigned })
    }
}
