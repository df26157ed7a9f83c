//! The log's own note that it may have lost entries, and the root's word that it takes one back.

use serde::{Deserialize, Serialize};

use crate::{
    Attestation, Digest, Endorsement, Entry, Error, KeyCertificate, PublicKey, Revocation, Root, RootKey,
    SessionId, Signature, canonical,
};

const LABEL: &str = "recovered entry v1";

/// Says that entries which were confirmed between two log times may be missing from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Why the log went on without them.
    pub cause: LossCause,
    /// Log time at the end of what survived, in milliseconds since 1970.
    pub from_ms: u64,
    /// Log time when the log went on.
    pub to_ms: u64,
}

/// What the root signed, so that the log would go on without entries that it may have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossCause {
    /// A restore from a copy.
    Restore {
        /// The number of the epoch that it began.
        epoch: u32,
    },
    /// The word that a seat's disk is gone.
    SeatGone {
        /// The seat.
        seat: u8,
        /// The Raft term that tells this word from others about the seat.
        term: u64,
    },
}

/// A session's commitment or attestation that the log has lost, with all that is needed to log it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntry {
    /// The session.
    pub session: SessionId,
    /// The salted digest of its statement.
    pub digest: Digest,
    /// What makes it an attestation. A commitment has none.
    pub signed: Option<LostSignature>,
}

/// The notary's part in a lost attestation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSignature {
    /// The key that signed. It is carried here, since its registration may be lost too and must not make it active again.
    pub key: KeyCertificate,
    /// Its signature on the session and digest.
    pub signature: Endorsement,
    /// Where the attestation was in the history that is lost, if that is known.
    pub former_index: Option<u64>,
}

/// A lost entry that the root has approved for logging again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// The entry.
    pub lost: LostEntry,
    /// The root's signature on it.
    pub approval: Signature,
}

impl LostEntry {
    /// The commitment and the attestation for which a proof's attestation stands.
    pub fn both_of(attestation: &Attestation) -> [Self; 2] {
        let Attestation { session, digest, signature, ref key, ref receipt } = *attestation;
        let signed = LostSignature { key: key.clone(), signature, former_index: Some(receipt.index) };
        [None, Some(signed)].map(|signed| Self { session, digest, signed })
    }

    /// The entry as it was first logged.
    pub fn original(&self) -> Entry {
        let Self { session, digest, .. } = *self;
        self.signed.as_ref().map_or(Entry::Commitment { session, digest }, |signed| Entry::Attestation {
            session,
            digest,
            key_id: signed.key.id(),
            signature: signed.signature,
        })
    }

    /// Whether `revocation` voids it. An attestation whose index is unknown counts as the last entry, and a commitment,
    /// which alone proves nothing, as the first.
    pub fn is_voided_by(&self, revocation: &Revocation) -> bool {
        let index = self.signed.as_ref().map_or(0, |signed| signed.former_index.unwrap_or(u64::MAX));
        revocation.voids(revocation.key, self.session, index) && self.rests_on(revocation.key)
    }

    /// Whether `key` is its notary's or, of an attestation, in that notary's [chain](crate::Certificate::chain).
    pub fn rests_on(&self, key: PublicKey) -> bool {
        let mut chain = self.signed.iter().flat_map(|signed| signed.key.node().chain());
        self.session.node() == key.node_id() || chain.any(|above| above == key)
    }
}

impl Recovered {
    /// Checks the root's approval and, of an attestation, the notary's signature and its chain.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        let LostEntry { session, digest, signed } = &self.lost;
        root.verify("recovered entry", &canonical::labelled(LABEL, &self.lost), &self.approval)?;
        signed.as_ref().map_or(Ok(()), |LostSignature { key, signature, .. }| {
            key.verify(root)?;
            key.verify_attestation(session, digest, signature)
        })
    }
}

impl Root {
    /// Approves logging `lost` again. The caller sees to it that its session is from a time in which the log lost entries.
    pub fn sign_recovery(&self, lost: LostEntry) -> Result<Recovered, Error> {
        Ok(Recovered { approval: self.sign(&canonical::labelled(LABEL, &lost))?, lost })
    }
}
