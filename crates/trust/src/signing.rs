//! A notary's short-lived signing keys.

use serde::{Deserialize, Serialize};

use crate::fixed::fixed_bytes;
use crate::{
    Certificate, Digest, Endorsement, Error, Identity, PublicKey, Role, RootKey, SecretKey, SessionId,
    Signature, canonical,
};

/// The label of a key whose notary may send the log unsigned requests.
const LAX: &str = "signing key v1";
/// The label of a key whose notary signs them all.
const STRICT: &str = "signing key v2";

fixed_bytes!(
    /// The name of a signing key in the log: a hash of its public half.
    KeyId, 16, "key id"
);

/// A notary's statement that it signs with a key, with the notary's own certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCertificate {
    node: Certificate,
    pub(crate) key: PublicKey,
    signature: Signature,
}

impl KeyCertificate {
    /// Checks the chain from `root` through a notary to this key.
    pub fn verify(&self, root: &RootKey) -> Result<(), Error> {
        self.node.verify(root, Role::Notary)?;
        self.verify_as(STRICT).or_else(|_| self.verify_as(LAX))
    }

    fn verify_as(&self, label: &str) -> Result<(), Error> {
        self.node.key().verify("signing key", &key_message(label, &self.node, &self.key), &self.signature)
    }

    /// The notary's identity key, if it made this a [strict key](SigningKey::generate_strict).
    pub fn strict_identity(&self) -> Option<PublicKey> {
        self.verify_as(STRICT).ok().map(|()| self.node.key())
    }

    /// Checks this key's signature on an attestation, and that its notary minted the session id while it was certified.
    /// The key's own chain is checked by [`verify`](Self::verify).
    pub fn verify_attestation(
        &self,
        session: &SessionId,
        digest: &Digest,
        Endorsement { signature, key_digest }: &Endorsement,
    ) -> Result<(), Error> {
        self.key.verify("attestation", &self.attestation_to_sign(session, digest, *key_digest)?, signature)
    }

    /// The message of an attestation, if this key may sign for `session`.
    pub(crate) fn attestation_to_sign(
        &self,
        session: &SessionId,
        digest: &Digest,
        key_digest: Option<Digest>,
    ) -> Result<Vec<u8>, Error> {
        if session.node() != self.node.node_id() {
            return Err(Error::ForeignSession);
        }
        if !self.node.covers(session.time_ms()) {
            return Err(Error::OutsideLease);
        }
        Ok(attestation_message(session, digest, key_digest))
    }

    /// The key's name.
    pub fn id(&self) -> KeyId {
        KeyId(self.key.fingerprint("key id v1"))
    }

    /// The notary that holds the key.
    pub fn node(&self) -> &Certificate {
        &self.node
    }
}

/// A private signing key. It can't be exported, and is wiped on drop.
pub struct SigningKey {
    secret: SecretKey,
    certificate: KeyCertificate,
}

impl SigningKey {
    /// Makes a key and certifies it with the notary's identity.
    pub fn generate(notary: &Identity) -> Self {
        Self::certified(notary, LAX)
    }

    /// Makes a *strict* key. While that is the notary's latest, the log takes nothing in its name without a
    /// [`RequestSignature`](crate::RequestSignature). The mark is in what the notary signs, so nobody can add or remove it.
    pub fn generate_strict(notary: &Identity) -> Self {
        Self::certified(notary, STRICT)
    }

    fn certified(notary: &Identity, label: &str) -> Self {
        let secret = SecretKey::generate();
        let node = notary.certificate().clone();
        let key = secret.public();
        let signature = notary.secret().sign(&key_message(label, &node, &key));
        Self { secret, certificate: KeyCertificate { node, key, signature } }
    }

    /// The public half and its chain.
    pub fn certificate(&self) -> &KeyCertificate {
        &self.certificate
    }

    /// The key's name.
    pub fn id(&self) -> KeyId {
        self.certificate.id()
    }

    /// Signs a session's digest, and its [key digest](Endorsement::key_digest) if it has one.
    pub fn sign(&self, session: &SessionId, digest: &Digest, key_digest: Option<Digest>) -> Endorsement {
        Endorsement {
            signature: self.secret.sign(&attestation_message(session, digest, key_digest)),
            key_digest,
        }
    }
}

fn key_message(label: &str, node: &Certificate, key: &PublicKey) -> Vec<u8> {
    canonical::labelled(label, &(node, key))
}

fn attestation_message(session: &SessionId, digest: &Digest, key_digest: Option<Digest>) -> Vec<u8> {
    match key_digest {
        None => canonical::labelled("attestation v1", &(session, digest)),
        Some(key_digest) => canonical::labelled("attestation v2", &(session, digest, key_digest)),
    }
}
