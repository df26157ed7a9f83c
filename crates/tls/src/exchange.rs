//! What a handshake contributes to its keys, in either version.

use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::mode::{Mode, Suite};
use crate::point::Point;
use crate::{v12, v13};

/// The public values that, with the shared secret, fix a session's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
            Self::Tls13(_) => Suite::Tls13Aes128,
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
