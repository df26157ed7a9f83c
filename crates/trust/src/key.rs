//! Ed25519 keys and signatures.

use std::sync::Mutex;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use ed25519_dalek::Signer;
use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use ed25519_dalek::pkcs8::{DecodePrivateKey, DecodePublicKey, EncodePrivateKey, KeypairBytes};
use sha2::{Digest as _, Sha256};
use zeroize::Zeroizing;

use crate::fixed::fixed_bytes;
use crate::{Error, canonical};

const TEMPLATE: &str = "template v1";
const PROOF: &str = "proof seal v1";

fixed_bytes!(
    /// An Ed25519 public key.
    PublicKey, 32, "public key"
);
fixed_bytes!(
    /// An Ed25519 signature.
    Signature, 64, "signature"
);

impl Signature {
    /// Reads what a signing program prints: the 64 bytes themselves, or those in hexadecimal or base64.
    pub fn from_output(output: &[u8]) -> Result<Self, Error> {
        let text = Vec::from_iter(output.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
        let readings = [Some(output.to_vec()), hex::decode(&text).ok(), BASE64_STANDARD.decode(&text).ok()];
        let bytes = readings.into_iter().flatten().find_map(|bytes| bytes.try_into().ok());
        bytes
            .map(Self)
            .ok_or(Error::Malformed("signature: expected 64 bytes, raw or in hexadecimal or base64"))
    }
}

impl PublicKey {
    /// Reads a SubjectPublicKeyInfo in DER or PEM. A key for which anyone could sign is refused.
    pub fn from_spki(bytes: &[u8]) -> Result<Self, Error> {
        use ed25519_dalek::VerifyingKey;
        let from_pem = || VerifyingKey::from_public_key_pem(str::from_utf8(bytes).ok()?.trim()).ok();
        let key =
            VerifyingKey::from_public_key_der(bytes).ok().or_else(from_pem).filter(|key| !key.is_weak());
        key.map(|key| Self(key.to_bytes()))
            .ok_or(Error::Malformed("public key: expected Ed25519 in PEM or DER"))
    }

    /// Checks a signature strictly: small-order points and non-canonical encodings are refused, so
    /// nobody but the signer can turn one valid signature into another. `what` names the message in the error.
    pub fn verify(&self, what: &'static str, message: &[u8], signature: &Signature) -> Result<(), Error> {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(message, &ed25519_dalek::Signature::from_bytes(&signature.0)))
            .map_err(|_| Error::Signature(what))
    }

    /// Like [`verify`](Self::verify), for a signature that comes again and again, such as a certificate's. The last
    /// thousand or so that passed cost only a hash.
    pub(crate) fn verify_familiar(
        &self,
        what: &'static str,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), Error> {
        static PASSED: [Mutex<Option<[u8; 32]>>; 1024] = [const { Mutex::new(None) }; _];
        let hash: [u8; 32] = Sha256::new()
            .chain_update(self.0)
            .chain_update(signature.0)
            .chain_update(message)
            .finalize()
            .into();
        let slot = &PASSED[usize::from(u16::from_le_bytes([hash[0], hash[1]])) % PASSED.len()];
        // A browser's main thread may not wait for a lock.
        if slot.try_lock().is_ok_and(|passed| *passed == Some(hash)) {
            return Ok(());
        }
        self.verify(what, message, signature)?;
        if let Ok(mut passed) = slot.try_lock() {
            *passed = Some(hash);
        }
        Ok(())
    }

    /// Checks a signature that [`SecretKey::sign_template`] made.
    pub fn verify_template(&self, hash: &[u8; 32], signature: &Signature) -> Result<(), Error> {
        self.verify("template", &canonical::labelled(TEMPLATE, hash), signature)
    }

    /// Checks a signature that [`SecretKey::seal_proof`] made.
    pub fn verify_seal(&self, hash: &[u8; 32], signature: &Signature) -> Result<(), Error> {
        self.verify("proof", &canonical::labelled(PROOF, hash), signature)
    }

    /// The first `N` bytes of the key's hash under `label`.
    pub(crate) fn fingerprint<const N: usize>(&self, label: &str) -> [u8; N] {
        let hash = Sha256::digest(canonical::labelled(label, self));
        std::array::from_fn(|i| hash[i])
    }
}

/// An Ed25519 private key, wiped on drop.
pub struct SecretKey(Box<ed25519_dalek::SigningKey>);

impl SecretKey {
    /// Draws a key from the operating system's generator.
    pub fn generate() -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        fill_random(&mut *seed);
        Self::from_seed(&seed)
    }

    /// The key that has this [seed](Self::seed).
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Box::new(ed25519_dalek::SigningKey::from_bytes(seed)))
    }

    /// The random bytes that the key is derived from.
    pub fn seed(&self) -> Zeroizing<[u8; 32]> {
        self.0.to_bytes().into()
    }

    /// Reads a PKCS#8 PEM file's text.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        // Editors and shells add these, and OpenSSL reads past them.
        let lines = pem.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
        let pem = Zeroizing::new(Vec::from_iter(lines).join("\n"));
        ed25519_dalek::SigningKey::from_pkcs8_pem(&pem)
            .map(|key| Self(Box::new(key)))
            .map_err(|_| Error::Malformed("private key: expected Ed25519 in PKCS#8 PEM"))
    }

    /// The key as PKCS#8 version 1 PEM, the form that OpenSSL and JWT libraries read.
    pub fn to_pem(&self) -> Zeroizing<String> {
        let pair = KeypairBytes { secret_key: self.0.to_bytes(), public_key: None };
        pair.to_pkcs8_pem(LineEnding::LF).expect("a 32-byte key always encodes")
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a template, by its hash.
    pub fn sign_template(&self, hash: &[u8; 32]) -> Signature {
        self.sign(&canonical::labelled(TEMPLATE, hash))
    }

    /// Signs a finished proof, by its hash.
    pub fn seal_proof(&self, hash: &[u8; 32]) -> Signature {
        self.sign(&canonical::labelled(PROOF, hash))
    }

    pub(crate) fn duplicate(&self) -> Self {
        Self(self.0.clone())
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

pub(crate) fn fill_random(bytes: &mut [u8]) {
    getrandom::fill(bytes).expect("the operating system's random generator works");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_familiar_signature_vouches_for_no_other_key_message_or_signature() {
        let [key, other] = [(); 2].map(|()| SecretKey::generate());
        let signature = key.sign(b"message");
        for _ in 0..2 {
            assert_eq!(key.public().verify_familiar("test", b"message", &signature), Ok(()));
            assert!(other.public().verify_familiar("test", b"message", &signature).is_err());
            assert!(key.public().verify_familiar("test", b"another", &signature).is_err());
            assert!(key.public().verify_familiar("test", b"message", &other.sign(b"message")).is_err());
        }
    }
}
