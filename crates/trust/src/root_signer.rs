//! Who holds the root's private key: this process, or a device that only signs.

use std::sync::Arc;

use crate::{Error, PublicKey, SecretKey, Signature};

/// Makes Ed25519 signatures with a key that may be out of reach, as in a KMS or an HSM.
pub trait Signer: Send + Sync {
    /// The public half of its key.
    fn public(&self) -> PublicKey;

    /// The signature on `message`, or why there is none.
    fn sign(&self, message: &[u8]) -> Result<Signature, String>;
}

impl Signer for SecretKey {
    fn public(&self) -> PublicKey {
        SecretKey::public(self)
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        Ok(SecretKey::sign(self, message))
    }
}

impl Signer for Arc<dyn Signer> {
    fn public(&self) -> PublicKey {
        Signer::public(&**self)
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        Signer::sign(&**self, message)
    }
}

impl crate::Root {
    /// Checks the signature, so that nothing is written or published with a bad one.
    pub(crate) fn sign(&self, message: &[u8]) -> Result<Signature, Error> {
        let signature = self.signer.sign(message).map_err(Error::Signer)?;
        let wrong = |_| Error::Signer("its signature is not a plain Ed25519 one by this key".into());
        self.key().verify("message", message, &signature).map_err(wrong).map(|()| signature)
    }
}
