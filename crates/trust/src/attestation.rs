//! The fleet's word on a session, as a proof carries it.

use serde::{Deserialize, Serialize};

use crate::{Digest, Endorsement, Entry, Error, KeyCertificate, KeyId, PublicKey, Receipt, SessionId, Trust};

/// A notary's signature on a session's digest, with the key's chain and the log's receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The session.
    pub session: SessionId,
    /// The salted digest of its statement.
    pub digest: Digest,
    /// The notary's signature.
    pub signature: Endorsement,
    /// The key that signed, and its chain.
    pub key: KeyCertificate,
    /// The receipt for [`entry`](Self::entry).
    pub receipt: Receipt,
}

/// What a valid [`Attestation`] establishes.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Attested {
    /// The session.
    pub session: SessionId,
    /// The salted digest of its statement.
    pub digest: Digest,
    /// The attestation's position in the log.
    pub log_index: u64,
    /// The key that signed.
    pub key_id: KeyId,
    /// The name of the notary that signed.
    pub notary: String,
    /// Who answers for the session: the notary's registrar if it has one, and else the notary. Notaries count as
    /// different only if this differs, since whoever has a registrar's key can be any number of them.
    pub party: PublicKey,
}

impl Attestation {
    /// Joins an attestation entry with its key and receipt.
    pub fn new(entry: &Entry, key: KeyCertificate, receipt: Receipt) -> Result<Self, Error> {
        match *entry {
            Entry::Attestation { session, digest, key_id, signature } if key_id == key.id() => {
                Ok(Self { session, digest, signature, key, receipt })
            }
            _ => Err(Error::Invalid("the entry is not an attestation by this key")),
        }
    }

    /// The log entry. It is rebuilt here and never carried, so a commitment's receipt can't stand in.
    pub fn entry(&self) -> Entry {
        let Self { session, digest, signature, .. } = *self;
        Entry::Attestation { session, digest, key_id: self.key.id(), signature }
    }

    /// Checks the signature, its chain, the receipt, and that no revocation voids a signer.
    pub fn verify(&self, trust: &Trust) -> Result<Attested, Error> {
        let log_index = self.receipt.index;
        self.key.verify(&trust.root())?;
        self.key.verify_attestation(&self.session, &self.digest, &self.signature)?;
        self.receipt.verify(&trust.root(), &self.entry())?;
        trust.check_signer(self.key.node(), self.session, log_index)?;
        for cosignature in &self.receipt.cosignatures.signers {
            trust.check_signer(&cosignature.replica, self.session, log_index)?;
        }
        trust.check_seats(&self.receipt, self.session)?;
        Ok(Attested {
            session: self.session,
            digest: self.digest,
            log_index,
            key_id: self.key.id(),
            notary: self.key.node().name().to_owned(),
            party: self.key.node().lease().map_or(self.key.node().key(), |lease| lease.registrar),
        })
    }
}
