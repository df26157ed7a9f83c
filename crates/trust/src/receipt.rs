//! Evidence that an entry is in the log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tlog_tiles::Hash;

use crate::{
    Certificate, Checkpoint, Cosignature, Cosignatures, Digest, Entry, Error, Origin, Role, RootKey,
    SessionId,
};

/// Keeps the tree arithmetic clear of overflow.
const MAX_TREE_SIZE: u64 = 1 << 60;

/// An RFC 6962 inclusion proof under a checkpoint that a quorum of replicas signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The entry's position, from 0.
    pub index: u64,
    /// The audit path, from the leaf's sibling upwards.
    pub path: Vec<Digest>,
    /// The tree head that the path leads to.
    pub checkpoint: Checkpoint,
    /// A quorum's signatures on that.
    pub cosignatures: Cosignatures,
}

impl Receipt {
    /// Assembles a receipt from any number of signatures on `checkpoint`, keeping the lowest quorum of seats in the
    /// latest roster that has one.
    pub fn new(
        index: u64,
        path: Vec<Digest>,
        checkpoint: Checkpoint,
        origin: Origin,
        cosignatures: Vec<Cosignature>,
    ) -> Result<Self, Error> {
        Ok(Self { index, path, checkpoint, cosignatures: Cosignatures::quorum_of(origin, cosignatures)? })
    }

    /// Checks that the log of the fleet under `root` holds `entry` at this receipt's index.
    pub fn verify(&self, root: &RootKey, entry: &Entry) -> Result<(), Error> {
        ReceiptVerifier::new(*root).verify(self, entry)
    }

    /// Checks the path alone, for a caller that has already verified this checkpoint.
    pub fn verify_inclusion(&self, entry: &Entry) -> Result<(), Error> {
        let Checkpoint { size, root } = self.checkpoint;
        if size > MAX_TREE_SIZE || self.path.len() > MAX_TREE_SIZE.ilog2() as usize {
            return Err(Error::Inclusion);
        }
        let path = self.path.iter().copied().map(Hash).collect();
        tlog_tiles::check_record(&path, size, Hash(root), self.index, Hash(entry.leaf_hash()))
            .map_err(|_| Error::Inclusion)
    }
}

/// Checks many receipts as [`Receipt::verify`] does, without checking any recent signature twice.
pub struct ReceiptVerifier {
    root: RootKey,
    /// Newest first, as is `signed`.
    replicas: VecDeque<Certificate>,
    signed: VecDeque<(Checkpoint, Cosignatures)>,
}

impl ReceiptVerifier {
    /// How many certificates, and how many checkpoints, are remembered.
    const REMEMBERED: usize = 16;

    /// A verifier for the log of the fleet under `root`.
    pub fn new(root: RootKey) -> Self {
        Self { root, replicas: VecDeque::new(), signed: VecDeque::new() }
    }

    /// Checks that the log holds `entry` at the receipt's index.
    pub fn verify(&mut self, receipt: &Receipt, entry: &Entry) -> Result<(), Error> {
        let Receipt { checkpoint, cosignatures, .. } = receipt;
        if !self.signed.iter().any(|known| known.0 == *checkpoint && known.1 == *cosignatures) {
            cosignatures.check_quorum()?;
            let Cosignatures { origin, ref signers } = *cosignatures;
            for cosignature @ Cosignature { replica, .. } in signers {
                if !self.replicas.contains(replica) {
                    replica.verify(&self.root, Role::Replica)?;
                    self.replicas.truncate(Self::REMEMBERED - 1);
                    self.replicas.push_front(replica.clone());
                }
                cosignature.verify_signature(origin, checkpoint)?;
            }
            self.signed.truncate(Self::REMEMBERED - 1);
            self.signed.push_front((*checkpoint, cosignatures.clone()));
        }
        receipt.verify_inclusion(entry)
    }

    /// Checks that `receipt` covers the commitment of `session` to `digest`.
    pub fn commitment(
        &mut self,
        session: SessionId,
        digest: Digest,
        receipt: &Receipt,
    ) -> Result<LoggedCommitment, Error> {
        self.verify(receipt, &Entry::Commitment { session, digest })?;
        Ok(LoggedCommitment { session, digest, index: receipt.index })
    }
}

/// A token that a session's commitment is durably logged. Only a valid receipt yields one.
#[derive(Debug)]
pub struct LoggedCommitment {
    session: SessionId,
    digest: Digest,
    index: u64,
}

impl LoggedCommitment {
    /// Checks that `receipt` covers the commitment of `session` to `digest`.
    pub fn verify(
        root: &RootKey,
        session: SessionId,
        digest: Digest,
        receipt: &Receipt,
    ) -> Result<Self, Error> {
        ReceiptVerifier::new(*root).commitment(session, digest, receipt)
    }

    /// The session.
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The digest that it committed to.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The commitment's position in the log.
    pub fn index(&self) -> u64 {
        self.index
    }
}
