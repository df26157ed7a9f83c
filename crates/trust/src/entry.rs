//! What the issuance log records.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::leaf::Leaf;
use crate::{
    Digest, Endorsement, Error, KeyCertificate, KeyId, Loss, Recovered, Reseat, Revocation, SessionId,
    SigningKey, Standing, canonical,
};

const VERSION: u8 = 1;

/// One leaf of the issuance log. Nothing in it identifies a borrower, a server or a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Leaf", into = "Leaf")]
pub enum Entry {
    /// The borrower has committed to a transcript. It has not been checked yet.
    Commitment {
        /// The session.
        session: SessionId,
        /// The salted digest of its statement.
        digest: Digest,
    },
    /// The borrower passed the notary's check.
    Attestation {
        /// The session.
        session: SessionId,
        /// The digest of its commitment.
        digest: Digest,
        /// The key that signed.
        key_id: KeyId,
        /// Its signature on the session and digest.
        signature: Endorsement,
    },
    /// A signing key becomes active.
    KeyRegistered(Box<KeyCertificate>),
    /// A signing key signs nothing after this entry.
    KeyRetired {
        /// The key.
        key_id: KeyId,
    },
    /// The root withdraws a node's authority.
    Revocation(Box<Revocation>),
    /// An operator lets log time go back to the replicas' clocks, after those had jumped ahead.
    TimeReset {
        /// What log time was, in milliseconds since 1970.
        from_ms: u64,
        /// It goes back no further than this.
        to_ms: u64,
    },
    /// The log goes on without entries that it may have had. It takes no ordinary entry of an earlier session after this.
    Loss(Loss),
    /// A commitment or an attestation that was lost, and that the root has had logged again.
    Recovered(Box<Recovered>),
    /// The log passes to a new roster.
    Reseat(Box<Reseat>),
}

impl Entry {
    /// The leaf's bytes: a version byte and the canonical encoding.
    pub fn to_leaf(&self) -> Vec<u8> {
        canonical::encode_versioned(VERSION, self)
    }

    /// The inverse of [`to_leaf`](Self::to_leaf).
    pub fn from_leaf(bytes: &[u8]) -> Result<Self, Error> {
        canonical::decode_versioned("log entry", VERSION, bytes)
    }

    /// The RFC 6962 hash of the leaf.
    pub fn leaf_hash(&self) -> Digest {
        tlog_tiles::record_hash(&self.to_leaf()).0
    }

    /// A recovered entry as it was first logged, and any other as it is.
    pub fn original(&self) -> Cow<'_, Self> {
        match self {
            Self::Recovered(recovered) => Cow::Owned(recovered.lost.original()),
            _ => Cow::Borrowed(self),
        }
    }

    /// Whether the two say the same, be they recovered or not. A notary whose key was retired under an attestation signs
    /// that again with its next key, so the keys may differ.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let attested = |entry: &Self| match *entry {
            Self::Attestation { session, digest, signature, .. } => {
                Some((session, digest, signature.key_digest))
            }
            _ => None,
        };
        let (own, other) = (self.original(), other.original());
        own == other || attested(&own).is_some_and(|it| Some(it) == attested(&other))
    }

    /// The entry's kind, as `log dump` prints it.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Commitment { digest: Standing::DIGEST, .. } => "standing",
            Self::Commitment { .. } => "commitment",
            Self::Attestation { .. } => "attestation",
            Self::KeyRegistered(_) => "key_registered",
            Self::KeyRetired { .. } => "key_retired",
            Self::Revocation(_) => "revocation",
            Self::TimeReset { .. } => "time_reset",
            Self::Loss(_) => "loss",
            Self::Recovered(recovered) if recovered.lost.signed.is_some() => "recovered_attestation",
            Self::Recovered(_) => "recovered_commitment",
            Self::Reseat(_) => "reseat",
        }
    }
}

impl SigningKey {
    /// Signs a session's digest, as the entry to append.
    pub fn attest(&self, session: SessionId, digest: Digest) -> Entry {
        self.attest_with(session, digest, None)
    }

    /// Signs a session's digest and any [key digest](Endorsement::key_digest), as the entry to append.
    pub fn attest_with(&self, session: SessionId, digest: Digest, key_digest: Option<Digest>) -> Entry {
        let signature = self.sign(&session, &digest, key_digest);
        Entry::Attestation { session, digest, key_id: self.id(), signature }
    }
}
