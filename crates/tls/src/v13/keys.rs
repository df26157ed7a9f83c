//! The key schedule of RFC 8446 section 7.1, without a pre-shared key, computed in the clear.
//!
//! No output is longer than a digest, so each step is one HMAC.

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::codec::{kind, message, vector};
use crate::keys::{Iv, Keys, WriteKey};
use crate::mode::Version;
use crate::point::Point;
use crate::record::Cipher;

type Secret = Zeroizing<[u8; 32]>;

/// The messages of the schedule's HMACs. Each pair has the client's first.
pub enum Info {}

impl Info {
    /// Under the early secret or the handshake secret: the next stage's salt.
    pub fn derived() -> Vec<u8> {
        info("derived", &Sha256::digest([]), 32)
    }

    /// Under the handshake secret: the handshake's traffic secrets.
    pub fn handshake_traffic(hello_hash: &[u8; 32]) -> [Vec<u8>; 2] {
        ["c hs traffic", "s hs traffic"].map(|label| info(label, hello_hash, 32))
    }

    /// Under the second salt: the master secret.
    pub fn master() -> Vec<u8> {
        vec![0; 32]
    }

    /// Under the master secret: the application's traffic secrets.
    pub fn application_traffic(handshake_hash: &[u8; 32]) -> [Vec<u8>; 2] {
        ["c ap traffic", "s ap traffic"].map(|label| info(label, handshake_hash, 32))
    }

    /// Under a traffic secret: its key, in the first 16 bytes.
    pub fn key() -> Vec<u8> {
        info("key", &[], 16)
    }

    /// Under a traffic secret: its IV, in the first 12 bytes.
    pub fn iv() -> Vec<u8> {
        info("iv", &[], 12)
    }
}

/// HkdfLabel, and the counter of HKDF's first block.
fn info(label: &str, context: &[u8], len: u16) -> Vec<u8> {
    [len.to_be_bytes().into(), vector(1, format!("tls13 {label}").as_bytes()), vector(1, context), vec![1]]
        .concat()
}

fn mac(key: &[u8; 32], message: &[u8]) -> Secret {
    let keyed = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    Zeroizing::new(keyed.chain_update(message).finalize().into_bytes().into())
}

/// The constant key under which the shared secret yields the handshake secret.
pub fn handshake_salt() -> [u8; 32] {
    *mac(&mac(&[0; 32], &[0; 32]), &Info::derived())
}

fn key_and_iv(traffic_secret: &[u8; 32]) -> (WriteKey, Iv) {
    let key = WriteKey::new(&mac(traffic_secret, &Info::key())[..16]);
    (key, Iv::new(Version::Tls13, &*mac(traffic_secret, &Info::iv())))
}

/// The handshake's two traffic secrets. They tell nothing about the application's keys.
#[derive(Clone)]
pub struct HandshakeSecrets {
    /// The client's.
    pub client: Secret,
    /// The server's.
    pub server: Secret,
}

impl HandshakeSecrets {
    /// For whoever has the whole shared secret.
    pub fn derive(shared_secret: &[u8], hello_hash: &[u8; 32]) -> Self {
        let handshake_secret = mac(&handshake_salt(), shared_secret);
        let [client, server] = Info::handshake_traffic(hello_hash).map(|info| mac(&handshake_secret, &info));
        Self { client, server }
    }
}

pub(super) fn cipher(traffic_secret: &[u8; 32]) -> Cipher {
    let (key, iv) = key_and_iv(traffic_secret);
    Cipher::new(&key, iv)
}

/// The Finished message that follows messages with this hash.
pub(super) fn finished(traffic_secret: &[u8; 32], hash: &[u8; 32]) -> Vec<u8> {
    message(kind::FINISHED, &*mac(&mac(traffic_secret, &info("finished", &[], 32)), hash))
}

/// The public values that, with the shared secret, fix a session's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// The server's key share.
    pub server_point: Point,
    /// The transcript's hash through ServerHello.
    pub hello_hash: [u8; 32],
    /// The transcript's hash through the server's Finished.
    pub handshake_hash: [u8; 32],
}

impl Exchange {
    /// Runs the key schedule, as far as the application's keys.
    pub fn keys(&self, shared_secret: &[u8]) -> Keys {
        let handshake_secret = mac(&handshake_salt(), shared_secret);
        let master_secret = mac(&mac(&handshake_secret, &Info::derived()), &Info::master());
        let [(client_key, client_iv), (server_key, server_iv)] =
            Info::application_traffic(&self.handshake_hash)
                .map(|info| key_and_iv(&mac(&master_secret, &info)));
        Keys { master_secret: Zeroizing::default(), client_key, server_key, client_iv, server_iv }
    }
}
