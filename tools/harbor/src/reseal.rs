//! Habits of TLS 1.3 that rustls has no setting for: padding, tickets at any moment, and KeyUpdate.
//!
//! rustls logs the server's application secret, and whatever it sends under that is sealed afresh here.

use std::sync::OnceLock;

use aes_gcm::aead::{self, Aead, Payload};
use aes_gcm::{Aes128Gcm, Aes256Gcm, KeyInit};
use hmac::{Hmac, Mac};
use sha2::{Sha256, Sha384};

const HEADER_LEN: usize = 5;
const MAX_INNER_LEN: usize = 16385;
const HANDSHAKE: u8 = 22;
/// The usual length of a ticket's message.
pub const TICKET_LEN: u8 = 225;
const APPLICATION_DATA: u8 = 23;

/// Catches one connection's secret.
#[derive(Debug, Default)]
pub(crate) struct SecretLog(pub OnceLock<Vec<u8>>);

impl rustls::KeyLog for SecretLog {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "SERVER_TRAFFIC_SECRET_0" {
            self.0.get_or_init(|| secret.to_vec());
        }
    }
}

/// A traffic secret, and the next sequence number under it.
#[derive(Clone, PartialEq)]
struct Traffic {
    secret: Vec<u8>,
    seq: u64,
}

impl Traffic {
    /// Whether the suite is TLS_AES_256_GCM_SHA384. Otherwise it is TLS_AES_128_GCM_SHA256.
    fn is_aes256(&self) -> bool {
        self.secret.len() == 48
    }

    fn expand(&self, label: &str, len: u8) -> Vec<u8> {
        fn mac<M: Mac + hmac::KeyInit>(key: &[u8], info: &[u8]) -> Vec<u8> {
            M::new_from_slice(key)
                .expect("HMAC takes any key")
                .chain_update(info)
                .finalize()
                .into_bytes()
                .to_vec()
        }
        let info = [&[0, len, 6 + label.len() as u8], &b"tls13 "[..], label.as_bytes(), &[0, 1]].concat();
        let mac = if self.is_aes256() { mac::<Hmac<Sha384>> } else { mac::<Hmac<Sha256>> };
        mac(&self.secret, &info)[..len.into()].to_vec()
    }

    /// Seals or opens the next record.
    fn advance(&mut self, way: Way, payload: Payload) -> aead::Result<Vec<u8>> {
        fn apply<C: Aead + KeyInit>(
            key: &[u8],
            nonce: &[u8],
            way: Way,
            payload: Payload,
        ) -> aead::Result<Vec<u8>> {
            let cipher = C::new_from_slice(key).expect("the key has the cipher's length");
            let nonce = nonce.try_into().expect("the nonce has 12 bytes");
            match way {
                Way::Seal => cipher.encrypt(nonce, payload),
                Way::Open => cipher.decrypt(nonce, payload),
            }
        }
        let iv = self.expand("iv", 12);
        let seq = u128::from(self.seq).to_be_bytes();
        self.seq += 1;
        let nonce: [u8; 12] = std::array::from_fn(|i| iv[i] ^ seq[4 + i]);
        match self.is_aes256() {
            true => apply::<Aes256Gcm>(&self.expand("key", 32), &nonce, way, payload),
            false => apply::<Aes128Gcm>(&self.expand("key", 16), &nonce, way, payload),
        }
    }
}

enum Way {
    Seal,
    Open,
}

pub(crate) struct Resealer {
    from_rustls: Traffic,
    to_client: Traffic,
    padding: usize,
}

impl Resealer {
    pub fn new(secret: &[u8], padding: usize) -> Self {
        let traffic = Traffic { secret: secret.to_vec(), seq: 0 };
        Self { from_rustls: traffic.clone(), to_client: traffic, padding }
    }

    /// Whole records from rustls, as they must go out. Until some habit has shown, that is as they are.
    pub fn pass(&mut self, mut wire: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(wire.len());
        while let [_, _, _, high, low, ..] = *wire {
            let record;
            (record, wire) = wire.split_at(HEADER_LEN + usize::from(u16::from_be_bytes([high, low])));
            if self.padding == 0 && self.from_rustls == self.to_client {
                self.from_rustls.seq += 1;
                self.to_client.seq += 1;
                out.extend(record);
                continue;
            }
            let (aad, msg) = record.split_at(HEADER_LEN);
            let inner = self.from_rustls.advance(Way::Open, Payload { msg, aad }).expect("rustls sealed it");
            out.extend(self.seal(inner));
        }
        out
    }

    /// Tickets that nobody can use, each as long as OpenSSL's.
    pub fn tickets(&mut self, count: usize) -> Vec<u8> {
        self.tickets_of(count, TICKET_LEN)
    }

    /// Tickets whose messages have `len` bytes, of which 17 are framing.
    pub fn tickets_of(&mut self, count: usize, len: u8) -> Vec<u8> {
        let ticket = &b"harbor-ticket...".repeat(16)[..len.saturating_sub(17).into()];
        let fields = [&[0, 0, 28, 32, 1, 2, 3, 4, 0, 0, ticket.len() as u8][..], ticket, &[0, 0]].concat();
        let inner = [&[4, 0, 0, fields.len() as u8][..], &fields, &[HANDSHAKE]].concat();
        (0..count).flat_map(|_| self.seal(inner.clone())).collect()
    }

    pub fn data(&mut self, text: &str) -> Vec<u8> {
        self.seal([text.as_bytes(), &[APPLICATION_DATA]].concat())
    }

    pub fn update_key(&mut self) -> Vec<u8> {
        let record = self.seal(vec![24, 0, 0, 1, 0, HANDSHAKE]);
        self.to_client = Traffic {
            secret: self.to_client.expand("traffic upd", self.to_client.secret.len() as u8),
            seq: 0,
        };
        record
    }

    fn seal(&mut self, mut inner: Vec<u8>) -> Vec<u8> {
        inner.resize(MAX_INNER_LEN.min(inner.len() + self.padding), 0);
        let aad = [[23, 3, 3].as_slice(), &(inner.len() as u16 + 16).to_be_bytes()].concat();
        let sealed =
            self.to_client.advance(Way::Seal, Payload { msg: &inner, aad: &aad }).expect("a record is short");
        [aad, sealed].concat()
    }
}
