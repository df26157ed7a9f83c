//! The key schedule of RFC 8446 section 7.1, without a pre-shared key, computed in the clear.
//!
//! No output is longer than a digest, so each step is one HMAC.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Sha256, Sha384};
use zeroize::Zeroizing;

use crate::codec::{kind, message, vector};
use crate::keys::{Iv, Keys, WriteKey};
use crate::mode::{Suite, Version};
use crate::point::Point;
use crate::record::Cipher;

type Secret = Zeroizing<Vec<u8>>;

/// The messages of a suite's HMACs. Each pair has the client's first.
#[derive(Clone, Copy)]
pub struct Info(pub Suite);

impl Info {
    /// Under the early secret or the handshake secret: the next stage's salt.
    pub fn derived(self) -> Vec<u8> {
        info("derived", &self.0.hash(&[]), self.0.hash_len())
    }

    /// Under the handshake secret: the handshake's traffic secrets.
    pub fn handshake_traffic(self, hello_hash: &[u8]) -> [Vec<u8>; 2] {
        ["c hs traffic", "s hs traffic"].map(|label| info(label, hello_hash, self.0.hash_len()))
    }

    /// Under the second salt: the master secret.
    pub fn master(self) -> Vec<u8> {
        vec![0; self.0.hash_len()]
    }

    /// Under the master secret: the application's traffic secrets.
    pub fn application_traffic(self, handshake_hash: &[u8]) -> [Vec<u8>; 2] {
        ["c ap traffic", "s ap traffic"].map(|label| info(label, handshake_hash, self.0.hash_len()))
    }

    /// Under a traffic secret: its key, in the first 16 or 32 bytes.
    pub fn key(self) -> Vec<u8> {
        info("key", &[], self.0.key_len())
    }

    /// Under a traffic secret: its IV, in the first 12 bytes.
    pub fn iv(self) -> Vec<u8> {
        info("iv", &[], 12)
    }
}

/// HkdfLabel, and the counter of HKDF's first block.
fn info(label: &str, context: &[u8], len: usize) -> Vec<u8> {
    let label = vector(1, format!("tls13 {label}").as_bytes());
    [(len as u16).to_be_bytes().into(), label, vector(1, context), vec![1]].concat()
}

fn mac(suite: Suite, key: &[u8], message: &[u8]) -> Secret {
    fn by<M: Mac + KeyInit>(key: &[u8], message: &[u8]) -> Secret {
        let keyed = M::new_from_slice(key).expect("HMAC takes a key of any length");
        keyed.chain_update(message).finalize().as_bytes().to_vec().into()
    }
    if suite == Suite::Tls13Aes256 {
        by::<Hmac<Sha384>>(key, message)
    } else {
        by::<Hmac<Sha256>>(key, message)
    }
}

/// The constant key under which the shared secret yields the handshake secret.
pub fn handshake_salt(suite: Suite) -> Vec<u8> {
    let zeros = vec![0; suite.hash_len()];
    mac(suite, &mac(suite, &zeros, &zeros), &Info(suite).derived()).to_vec()
}

fn key_and_iv(suite: Suite, traffic_secret: &[u8]) -> (WriteKey, Iv) {
    let key = WriteKey::new(&mac(suite, traffic_secret, &Info(suite).key())[..suite.key_len()]);
    (key, Iv::new(Version::Tls13, &mac(suite, traffic_secret, &Info(suite).iv())))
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
    pub fn derive(suite: Suite, shared_secret: &[u8], hello_hash: &[u8]) -> Self {
        let secret = mac(suite, &handshake_salt(suite), shared_secret);
        let [client, server] =
            Info(suite).handshake_traffic(hello_hash).map(|info| mac(suite, &secret, &info));
        Self { client, server }
    }
}

pub(super) fn cipher(suite: Suite, traffic_secret: &[u8]) -> Cipher {
    let (key, iv) = key_and_iv(suite, traffic_secret);
    Cipher::new(&key, iv)
}

/// The Finished message that follows messages with this hash.
pub(super) fn finished(suite: Suite, traffic_secret: &[u8], hash: &[u8]) -> Vec<u8> {
    let key = mac(suite, traffic_secret, &info("finished", &[], suite.hash_len()));
    message(kind::FINISHED, &mac(suite, &key, hash))
}

/// The public values that, with the shared secret, fix a session's keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// One of TLS 1.3's, whose digests the hashes are.
    pub suite: Suite,
    /// The server's key share.
    pub server_point: Point,
    /// The transcript's hash through ServerHello.
    pub hello_hash: Vec<u8>,
    /// The transcript's hash through the server's Finished.
    pub handshake_hash: Vec<u8>,
}

impl Exchange {
    /// Runs the key schedule, as far as the application's keys.
    pub fn keys(&self, shared_secret: &[u8]) -> Keys {
        let (suite, info) = (self.suite, Info(self.suite));
        let handshake_secret = mac(suite, &handshake_salt(suite), shared_secret);
        let master_secret = mac(suite, &mac(suite, &handshake_secret, &info.derived()), &info.master());
        let [(client_key, client_iv), (server_key, server_iv)] = info
            .application_traffic(&self.handshake_hash)
            .map(|info| key_and_iv(suite, &mac(suite, &master_secret, &info)));
        Keys { master_secret: Zeroizing::default(), client_key, server_key, client_iv, server_iv }
    }
}
