//! Version 1's encoding, which stored proofs and captures keep.

use blindnotary_tls::{Group, Iv, KeyExchange, Point, Suite, v12};
use blindnotary_trust::{SessionId, canonical};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use crate::facts::Facts;

/// This never changes.
#[derive(Serialize, Deserialize)]
struct Layout {
    session: SessionId,
    #[serde(with = "serde_bytes")]
    server_point: [u8; 65],
    client_random: [u8; 32],
    server_random: [u8; 32],
    handshake_hash: [u8; 32],
    extended_master: bool,
    client_iv: [u8; 4],
    server_iv: [u8; 4],
    client_fingerprint: [u8; 16],
    server_fingerprint: [u8; 16],
    sent_hash: [u8; 32],
    received_hash: [u8; 32],
    binding: [u8; 32],
}

impl Layout {
    fn of(facts: &Facts) -> Option<Self> {
        let Facts {
            exchange: KeyExchange::Tls12(exchange),
            client_iv: Iv::Tls12(client_iv),
            server_iv: Iv::Tls12(server_iv),
            ..
        } = facts
        else {
            return None;
        };
        Some(Self {
            session: facts.session,
            server_point: exchange.server_point.bytes[..].try_into().ok()?,
            client_random: exchange.client_random,
            server_random: exchange.server_random,
            handshake_hash: exchange.handshake_hash[..].try_into().ok()?,
            extended_master: exchange.extended_master,
            client_iv: *client_iv,
            server_iv: *server_iv,
            client_fingerprint: facts.client_fingerprint,
            server_fingerprint: facts.server_fingerprint,
            sent_hash: facts.sent_hash,
            received_hash: facts.received_hash,
            binding: facts.binding,
        })
    }

    fn into_facts(self) -> Facts {
        Facts {
            session: self.session,
            exchange: KeyExchange::Tls12(v12::Exchange {
                suite: Suite::Tls12Aes128,
                server_point: Point { group: Group::P256, bytes: self.server_point.into() },
                client_random: self.client_random,
                server_random: self.server_random,
                handshake_hash: self.handshake_hash.into(),
                extended_master: self.extended_master,
            }),
            client_iv: Iv::Tls12(self.client_iv),
            server_iv: Iv::Tls12(self.server_iv),
            client_fingerprint: self.client_fingerprint,
            server_fingerprint: self.server_fingerprint,
            sent_hash: self.sent_hash,
            received_hash: self.received_hash,
            binding: self.binding,
        }
    }
}

const NOT_V1: &str = "version 1 has only TLS 1.2 with P-256 and AES-128";

/// What version 1's digest hashes.
pub(crate) fn encode(facts: &Facts) -> Vec<u8> {
    canonical::encode(&Layout::of(facts).expect(NOT_V1))
}

/// For `#[serde(with)]` on the facts of a statement of version 1.
pub(crate) mod facts {
    use super::*;

    pub fn serialize<S: Serializer>(facts: &Facts, output: S) -> Result<S::Ok, S::Error> {
        Layout::of(facts).ok_or_else(|| ser::Error::custom(NOT_V1))?.serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Facts, D::Error> {
        Layout::deserialize(input).map(Layout::into_facts)
    }
}

/// For `#[serde(with)]` in a file of version 1, which has the statement without a tag.
pub mod untagged {
    use serde::{Deserializer, Serializer, ser};

    use crate::statement::Statement;
    use crate::v1::facts;

    /// Writes a statement of version 1.
    pub fn serialize<S: Serializer>(statement: &Statement, output: S) -> Result<S::Ok, S::Error> {
        match statement {
            Statement::V1(facts) => facts::serialize(facts, output),
            _ => Err(ser::Error::custom("the statement is not of version 1")),
        }
    }

    /// Reads a statement of version 1.
    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Statement, D::Error> {
        facts::deserialize(input).map(Statement::V1)
    }
}
