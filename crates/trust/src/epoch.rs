//! The root's statement that the log goes on in a new, numbered history.
//!
//! A log begins in epoch 0, which has no record. Each restore is a later epoch, and the highest number is the log.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::fixed::fixed_bytes;
use crate::{Certificate, Checkpoint, Error, Identity, Role, Root, RootKey, Roster, Signature, canonical};

const LABEL: &str = "log epoch v1";
const PLEDGE: &str = "epoch pledge v1";

fixed_bytes!(
    /// A hash of an epoch's record, which tells two records with one number apart.
    EpochId, 16, "epoch id"
);

fixed_bytes!(
    /// A random number that names one data folder until it enters an epoch. A copy of the folder doesn't have it.
    FolderNonce, 16, "folder nonce"
);

/// The record of one epoch of the log, signed by the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// Higher than that of every earlier epoch, and so at least 1.
    pub number: u32,
    /// The seats that it begins with.
    pub roster: Roster,
    /// How many they are.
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
    /// A restore that names no folders. Such a record is followed, and can't be adopted.
    Restore(Restore),
    /// A copy of the log, which may lack its newest entries. The tree forks here.
    RestoreInto {
        /// The copy.
        restore: Restore,
        /// The data folders that may adopt it, each of them once.
        folders: Vec<FolderNonce>,
    },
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
            EpochStart::Restore(restore) | EpochStart::RestoreInto { restore, .. } => Some(restore),
        }
    }

    /// The data folders that may adopt it.
    pub fn folders(&self) -> &[FolderNonce] {
        match &self.start {
            EpochStart::Restore(_) => &[],
            EpochStart::RestoreInto { folders, .. } => folders,
        }
    }

    fn message(&self) -> Vec<u8> {
        canonical::labelled(LABEL, &(self.number, self.roster, self.seats, &self.start))
    }
}

impl Root {
    /// Signs the epoch `number`, which goes on from the copy in `folders`. The caller sees to it that no number is
    /// signed twice.
    pub fn sign_restore(
        &self,
        number: u32,
        restore: Restore,
        folders: Vec<FolderNonce>,
    ) -> Result<Epoch, Error> {
        if number == 0 {
            return Err(Error::Invalid("epochs are numbered from 1"));
        }
        let signed_ms = restore.signed_ms.max(restore.copy_ends_ms);
        let start = EpochStart::RestoreInto { restore: Restore { signed_ms, ..restore }, folders };
        let unsigned = Epoch {
            number,
            roster: self.roster(),
            seats: self.seats(),
            start,
            signature: Signature::from_bytes([0; 64]),
        };
        Ok(Epoch { signature: self.sign(&unsigned.message())?, ..unsigned })
    }
}

/// A replica's signature on an epoch's record, which says that it has adopted the epoch's copy and is running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pledge {
    replica: Certificate,
    signature: Signature,
}

/// An epoch with the pledges that are known for it. It has *begun* once a majority of its seats have pledged.
///
/// Only an epoch that has begun ends the earlier ones, so a record that was signed and then abandoned stops nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PledgedEpoch {
    /// The record.
    pub epoch: Epoch,
    /// In ascending order of seat.
    pub pledges: Vec<Pledge>,
}

impl Epoch {
    /// Pledges as `replica`.
    pub fn pledge(&self, replica: &Identity) -> Pledge {
        let signature = replica.secret().sign(&canonical::labelled(PLEDGE, &self.id()));
        Pledge { replica: replica.certificate().clone(), signature }
    }
}

impl PledgedEpoch {
    /// Keeps one of `pledges` for each seat.
    pub fn new(epoch: Epoch, mut pledges: Vec<Pledge>) -> Self {
        pledges.sort_by_key(|pledge| pledge.replica.seat());
        pledges.dedup_by_key(|pledge| pledge.replica.seat());
        Self { epoch, pledges }
    }

    /// The seats that have pledged. That proves nothing until [`verify`](Self::verify) has passed.
    pub fn seats(&self) -> impl Iterator<Item = u8> {
        self.pledges.iter().filter_map(|pledge| pledge.replica.seat())
    }

    /// Whether it has the pledges of a majority. That proves nothing until [`verify`](Self::verify) has passed.
    pub fn has_begun(&self) -> bool {
        self.pledges.len() > usize::from(self.epoch.seats) / 2
    }

    /// Checks that `root` signed the record, and that each pledge comes from another seat of the record's roster.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        self.epoch.verify(root)?;
        if !self.pledges.is_sorted_by(|a, b| a.replica.seat() < b.replica.seat()) {
            return Err(Error::Invalid("an epoch has one pledge for a seat, in order of seat"));
        }
        let message = canonical::labelled(PLEDGE, &self.epoch.id());
        self.pledges.iter().try_for_each(|Pledge { replica, signature }| {
            replica.verify(root, Role::Replica)?;
            if replica.roster() != self.epoch.roster {
                return Err(Error::Invalid("an epoch has a pledge from a replica of another roster"));
            }
            replica.key().verify("pledge", &message, signature)
        })
    }
}
