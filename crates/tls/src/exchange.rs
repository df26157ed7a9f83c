//! What a handshake contributes to its keys, in either version.

use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::mode::{Mode, Suite};
use crate::point::Point;
use crate::{v12, v13};

/// The public values that, with the shared secret, fix a session's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub enum KeyExchange {
    /// Of TLS 1.2.
    Tls12(v12::Exchange),
    /// Of TLS 1.3.
    Tls13(v13::Exchange),
}

impl KeyExchange {
    /// The server's key share.
    pub fn server_point(&self) -> &Point {
        match self {
            Self::Tls12(exchange) => &exchange.server_point,
            Self::Tls13(exchange) => &exchange.server_point,
        }
    }

    /// The suite and the group.
    pub fn mode(&self) -> Mode {
        let suite = match self {
            Self::Tls12(exchange) => exchange.suite,
            Self::Tls13(exchange) => exchange.suite,
        };
        Mode { suite, group: self.server_point().group }
    }

    /// Runs the key schedule in the clear.
    pub fn keys(&self, shared_secret: &[u8]) -> Keys {
        match self {
            Self::Tls12(exchange) => exchange.keys(shared_secret),
            Self::Tls13(exchange) => exchange.keys(shared_secret),
        }
    }
}

/// A [`KeyExchange`] as statements have it. Stored ones number the variants, so new ones go last.
#[derive(Serialize, Deserialize)]
enum Stored {
    Tls12(v12::Exchange),
    Tls13Aes128(Point, [[u8; 32]; 2]),
    Tls13Aes256(Point, [Sha384Digest; 2]),
}

#[derive(Serialize, Deserialize)]
struct Sha384Digest([[u8; 16]; 3]);

impl From<KeyExchange> for Stored {
    fn from(exchange: KeyExchange) -> Self {
        const WHOLE: &str = "a transcript's hash is a digest of its suite's";
        let v13::Exchange { suite, server_point, hello_hash, handshake_hash } = match exchange {
            KeyExchange::Tls12(exchange) => return Self::Tls12(exchange),
            KeyExchange::Tls13(exchange) => exchange,
        };
        let hashes = [hello_hash, handshake_hash];
        if suite == Suite::Tls13Aes256 {
            let digest = |hash: Vec<u8>| Sha384Digest(hash.as_chunks().0.try_into().expect(WHOLE));
            Self::Tls13Aes256(server_point, hashes.map(digest))
        } else {
            Self::Tls13Aes128(server_point, hashes.map(|hash| hash.try_into().expect(WHOLE)))
        }
    }
}

impl From<Stored> for KeyExchange {
    fn from(stored: Stored) -> Self {
        let (suite, server_point, [hello_hash, handshake_hash]) = match stored {
            Stored::Tls12(exchange) => return Self::Tls12(exchange),
            Stored::Tls13Aes128(point, hashes) => (Suite::Tls13Aes128, point, hashes.map(Vec::from)),
            Stored::Tls13Aes256(point, hashes) => (Suite::Tls13Aes256, point, hashes.map(|it| it.0.concat())),
        };
        Self::Tls13(v13::Exchange { suite, server_point, hello_hash, handshake_hash })
    }
}
