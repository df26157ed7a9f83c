//! How an [`Entry`] is encoded, in the tree and in the batches that replicas store.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Endorsement, Entry, KeyCertificate, KeyId, Loss, Recovered, Reseat, Revocation, SessionId,
    Signature,
};

/// An [`Entry`], but that an attestation with a key digest has a tag of its own.
///
/// A leader stores an attestation before anyone has checked its signature. So any 64 bytes must read back as a
/// signature, and none of their bits can say what follows.
#[derive(Serialize, Deserialize)]
pub(crate) enum Leaf {
    Commitment(SessionId, Digest),
    Attestation(SessionId, Digest, KeyId, Signature),
    KeyRegistered(Box<KeyCertificate>),
    KeyRetired(KeyId),
    Revocation(Box<Revocation>),
    TimeReset(u64, u64),
    Loss(Loss),
    Recovered(Box<Recovered>),
    Reseat(Box<Reseat>),
    AttestationWithKeyDigest(SessionId, Digest, KeyId, Signature, Digest),
}

impl From<Entry> for Leaf {
    fn from(entry: Entry) -> Self {
        match entry {
            Entry::Commitment { session, digest } => Self::Commitment(session, digest),
            Entry::Attestation { session, digest, key_id, signature } => {
                let Endorsement { signature, key_digest } = signature;
                match key_digest {
                    None => Self::Attestation(session, digest, key_id, signature),
                    Some(it) => Self::AttestationWithKeyDigest(session, digest, key_id, signature, it),
                }
            }
            Entry::KeyRegistered(key) => Self::KeyRegistered(key),
            Entry::KeyRetired { key_id } => Self::KeyRetired(key_id),
            Entry::Revocation(revocation) => Self::Revocation(revocation),
            Entry::TimeReset { from_ms, to_ms } => Self::TimeReset(from_ms, to_ms),
            Entry::Loss(loss) => Self::Loss(loss),
            Entry::Recovered(recovered) => Self::Recovered(recovered),
            Entry::Reseat(reseat) => Self::Reseat(reseat),
        }
    }
}

impl From<Leaf> for Entry {
    fn from(leaf: Leaf) -> Self {
        match leaf {
            Leaf::Commitment(session, digest) => Self::Commitment { session, digest },
            Leaf::Attestation(session, digest, key_id, signature) => {
                let signature = Endorsement { signature, key_digest: None };
                Self::Attestation { session, digest, key_id, signature }
            }
            Leaf::AttestationWithKeyDigest(session, digest, key_id, signature, key_digest) => {
                let signature = Endorsement { signature, key_digest: Some(key_digest) };
                Self::Attestation { session, digest, key_id, signature }
            }
            Leaf::KeyRegistered(key) => Self::KeyRegistered(key),
            Leaf::KeyRetired(key_id) => Self::KeyRetired { key_id },
            Leaf::Revocation(revocation) => Self::Revocation(revocation),
            Leaf::TimeReset(from_ms, to_ms) => Self::TimeReset { from_ms, to_ms },
            Leaf::Loss(loss) => Self::Loss(loss),
            Leaf::Recovered(recovered) => Self::Recovered(recovered),
            Leaf::Reseat(reseat) => Self::Reseat(reseat),
        }
    }
}
