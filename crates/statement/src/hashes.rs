//! The hashes that tie a session's bytes to its statement.

use blindnotary_trust::SessionId;

/// The ClientHello's random. The server signs it, so its signature is good for no other session. The salt
/// keeps the server from finding the session in the log.
pub fn client_random(session: &SessionId, salt: &[u8; 32]) -> [u8; 32] {
    hash("blindnotary client random v1", &[&session.to_bytes(), salt])
}

/// The block whose encryption identifies a write key. GCM never uses it: its counter is 0,
/// and its top bit sets it apart from the zero block that gives H.
pub fn fingerprint_block(session: &SessionId) -> [u8; 16] {
    let mut block = [0; 16];
    block[..12].copy_from_slice(&hash("blindnotary fingerprint v1", &[&session.to_bytes()])[..12]);
    block[0] |= 0x80;
    block
}

/// Hashes the ciphertexts of the client's Finished and of the request's records, without nonces or tags.
/// In TLS 1.3 Finished is under another key, and counts as empty.
pub fn sent_hash(finished: &[u8], request: &[u8]) -> [u8; 32] {
    hash("blindnotary sent v1", &[finished, request])
}

/// Hashes the server's encrypted records under its write key, as they were on the wire.
pub fn received_hash(salt: &[u8; 32], records: &[u8]) -> [u8; 32] {
    hash("blindnotary received v1", &[salt, records])
}

/// BLAKE3 under a label. Each part is followed by its length, so the parts can't be recut.
pub fn hash(label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(label);
    for part in parts {
        hasher.update(part).update(&(part.len() as u64).to_le_bytes());
    }
    hasher.finalize().into()
}
