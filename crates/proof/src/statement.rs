//! What a notary attests, and the hashes that tie a session's bytes to it.

use blindnotary_tls::Keys;
use blindnotary_trust::{Digest, SessionId, canonical};
use serde::{Deserialize, Serialize};

use crate::records::encrypt;

/// Everything that a notary vouches for in one session. The log holds only its salted digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The session, which also dates it.
    pub session: SessionId,
    /// The server's ephemeral P-256 point, uncompressed.
    #[serde(with = "serde_bytes")]
    pub server_point: [u8; 65],
    /// The random of the ClientHello.
    pub client_random: [u8; 32],
    /// The random of the ServerHello.
    pub server_random: [u8; 32],
    /// SHA-256 of the handshake messages from ClientHello through ClientKeyExchange.
    pub handshake_hash: [u8; 32],
    /// Whether the master secret was extended (RFC 7627).
    pub extended_master: bool,
    /// The implicit part of the client's nonces.
    pub client_iv: [u8; 4],
    /// The implicit part of the server's nonces.
    pub server_iv: [u8; 4],
    /// [`fingerprint_block`] under the client's write key.
    pub client_fingerprint: [u8; 16],
    /// [`fingerprint_block`] under the server's write key.
    pub server_fingerprint: [u8; 16],
    /// [`sent_hash`] of the records that the notary tagged.
    pub sent_hash: [u8; 32],
    /// The borrower's [`received_hash`].
    pub received_hash: [u8; 32],
    /// The borrower's [`Binding::digest`], opaque to the notary.
    pub binding: [u8; 32],
}

impl Statement {
    /// The digest that is logged and signed. The salt keeps the log's readers from testing guesses.
    pub fn digest(&self, salt: &[u8; 32]) -> Digest {
        hash("blindnotary statement v1", &[salt, &self.to_bytes()])
    }

    /// Whether these are the keys and the IVs that it attests.
    pub fn is_for(&self, keys: &Keys) -> bool {
        (keys.client_iv, keys.server_iv) == (self.client_iv, self.server_iv)
            && self.fingerprint(&keys.client_key) == self.client_fingerprint
            && self.fingerprint(&keys.server_key) == self.server_fingerprint
    }

    /// A write key's fingerprint in this session.
    pub(crate) fn fingerprint(&self, key: &[u8; 16]) -> [u8; 16] {
        encrypt(key, fingerprint_block(&self.session))
    }

    /// The statement's one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        canonical::encode(self)
    }
}

/// Text that ties a session to one purpose, such as a loan application.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// Shown in every proof of the session.
    pub text: Option<String>,
    /// Keeps the notary from guessing the text, or whether there is one.
    pub salt: [u8; 32],
}

impl Binding {
    /// Binds `text` under a fresh salt.
    ///
    /// # Panics
    /// If the operating system has no random generator.
    pub fn new(text: Option<String>) -> Self {
        let mut salt = [0; 32];
        getrandom::fill(&mut salt).expect("the operating system's random generator works");
        Self { text, salt }
    }

    /// The value for [`Statement::binding`].
    pub fn digest(&self) -> [u8; 32] {
        hash("blindnotary binding v1", &[&canonical::encode(self)])
    }
}

/// The block whose encryption identifies a write key. GCM never uses it: its counter is 0,
/// and its top bit sets it apart from the zero block that gives H.
pub fn fingerprint_block(session: &SessionId) -> [u8; 16] {
    let mut block = [0; 16];
    block[..12].copy_from_slice(&hash("blindnotary fingerprint v1", &[&session.to_bytes()])[..12]);
    block[0] |= 0x80;
    block
}

/// Hashes the ciphertexts of the client's Finished and of the request, without nonces or tags.
pub fn sent_hash(finished: &[u8], request: &[u8]) -> [u8; 32] {
    hash("blindnotary sent v1", &[finished, request])
}

/// Hashes the server's encrypted records as they were on the wire, Finished first.
pub fn received_hash(salt: &[u8; 32], records: &[u8]) -> [u8; 32] {
    hash("blindnotary received v1", &[salt, records])
}

/// BLAKE3 under a label. Each part is followed by its length, so the parts can't be recut.
pub(crate) fn hash(label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(label);
    for part in parts {
        hasher.update(part).update(&(part.len() as u64).to_le_bytes());
    }
    hasher.finalize().into()
}
