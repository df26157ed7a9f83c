//! The key schedule of RFC 5246 and RFC 7627, computed in the clear.

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Sha256, Sha384};
use zeroize::Zeroizing;

use crate::codec::{kind, message};
use crate::keys::{Iv, Keys, WriteKey};
use crate::mode::{Suite, Version};
use crate::point::Point;

const VERIFY_DATA_LEN: usize = 12;

/// The public values that, with the pre-master secret, fix a session's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// One of TLS 1.2's suites.
    pub suite: Suite,
    /// The server's ephemeral key share.
    pub server_point: Point,
    /// The ClientHello's random.
    pub client_random: [u8; 32],
    /// The ServerHello's random.
    pub server_random: [u8; 32],
    /// The suite's hash of the handshake messages from ClientHello through ClientKeyExchange.
    pub handshake_hash: Vec<u8>,
    /// Whether the master secret is the extended one.
    pub extended_master: bool,
}

impl Exchange {
    /// The label and seed from which the pre-master secret yields the master secret.
    pub fn master_seed(&self) -> Vec<u8> {
        if self.extended_master {
            [b"extended master secret".as_slice(), &self.handshake_hash].concat()
        } else {
            [b"master secret".as_slice(), &self.client_random, &self.server_random].concat()
        }
    }

    /// The label and seed from which the master secret yields the write keys and IVs.
    pub fn key_block_seed(&self) -> Vec<u8> {
        [b"key expansion".as_slice(), &self.server_random, &self.client_random].concat()
    }

    /// The label and seed from which the master secret yields the client's verify data.
    pub fn client_finished_seed(&self) -> Vec<u8> {
        [b"client finished".as_slice(), &self.handshake_hash].concat()
    }

    /// Runs the key schedule.
    pub fn keys(&self, pre_master: &[u8]) -> Keys {
        let master_secret = self.prf(pre_master, &self.master_seed(), 48);
        let len = self.suite.key_len();
        let block = self.prf(&master_secret, &self.key_block_seed(), 2 * len + 8);
        Keys {
            master_secret,
            client_key: WriteKey::new(&block[..len]),
            server_key: WriteKey::new(&block[len..2 * len]),
            client_iv: Iv::new(Version::Tls12, &block[2 * len..]),
            server_iv: Iv::new(Version::Tls12, &block[2 * len + 4..]),
        }
    }

    /// The client's Finished message, before encryption.
    pub fn client_finished(&self, keys: &Keys) -> Vec<u8> {
        finished_message(&self.prf(&keys.master_secret, &self.client_finished_seed(), VERIFY_DATA_LEN))
    }

    /// The Finished message that the server owes after `transcript` and the client's Finished.
    pub(crate) fn server_finished(&self, keys: &Keys, transcript: &[u8]) -> Vec<u8> {
        let hash = self.suite.hash(&[transcript, &self.client_finished(keys)].concat());
        let seed = [b"server finished".as_slice(), &hash].concat();
        finished_message(&self.prf(&keys.master_secret, &seed, VERIFY_DATA_LEN))
    }

    fn prf(&self, secret: &[u8], seed: &[u8], len: usize) -> Zeroizing<Vec<u8>> {
        match self.suite {
            Suite::Tls12Aes128 | Suite::Tls13Aes128 => p_hash::<Hmac<Sha256>>(secret, seed, len),
            Suite::Tls12Aes256 | Suite::Tls13Aes256 => p_hash::<Hmac<Sha384>>(secret, seed, len),
        }
    }
}

/// A Finished message, from a block of the PRF that starts with its verify data.
pub fn finished_message(block: &[u8]) -> Vec<u8> {
    message(kind::FINISHED, &block[..VERIFY_DATA_LEN])
}

/// P_hash of RFC 5246, section 5; `seed` starts with the label.
fn p_hash<M: Mac + KeyInit + Clone>(secret: &[u8], seed: &[u8], len: usize) -> Zeroizing<Vec<u8>> {
    let keyed = M::new_from_slice(secret).expect("HMAC takes a key of any length");
    let mac = |first: &[u8], second: &[u8]| {
        Zeroizing::new(
            keyed.clone().chain_update(first).chain_update(second).finalize().into_bytes().to_vec(),
        )
    };
    let mut output = Zeroizing::new(vec![0; len]);
    let mut a = mac(seed, &[]);
    for chunk in output.chunks_mut(a.len()) {
        chunk.copy_from_slice(&mac(&a, seed)[..chunk.len()]);
        a = mac(&a, &[]);
    }
    output
}
