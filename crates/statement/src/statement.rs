//! The statement's versions, and its digest.

use std::ops::{Deref, DerefMut, RangeInclusive};

use blindnotary_tls::KeyExchange;
use blindnotary_trust::{Digest, canonical};
use serde::{Deserialize, Serialize};

use crate::facts::Facts;
use crate::hashes::{client_random, hash};
use crate::v1;

/// What a notary attests. The log holds only its salted digest.
///
/// It dereferences to the [`Facts`] that all versions have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// TLS 1.2 with P-256 and AES-128, and a client random of the borrower's choice.
    /// Stored proofs have it, and no notary attests it any more.
    V1(#[serde(with = "v1::facts")] Facts),
    /// Any mode, and a client random that hashes the session's id. Stored proofs have it.
    V2(Timed),
    /// Version 2's layout under stricter rules: the hello asks for no session ticket, and a template's hidden
    /// values are compared in every notary's session. Only the notary chooses the version, so a borrower
    /// can't choose the older rules.
    V3(Timed),
    /// Version 3, which no proof before format 4 may hold.
    V4(Timed),
    /// Version 4, of a session whose notary learned the server's IV and fingerprint only after the release. Its
    /// [`digest`](Self::digest) leaves those two out, and its [`key_digest`](Self::key_digest) covers them.
    V5(Timed),
    /// Version 4 in TLS 1.2 and version 5 in TLS 1.3, which no proof of format 5 may hold.
    V6(Timed),
    /// Version 6, of a request in two records. The number is the request's bytes in the first.
    V7(Timed, u16),
}

/// A session's [`Facts`], tied to its id and to the notary's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timed {
    /// What the notary saw.
    pub facts: Facts,
    /// The salt of [`client_random`].
    pub random_salt: [u8; 32],
    /// The notary's time as it was about to tag the request, in milliseconds since 1970.
    pub sent_ms: u64,
    /// Its time once the commitment to the response had come.
    pub committed_ms: u64,
}

impl Timed {
    /// Every field but the server's IV and fingerprint, in order.
    fn encode_without_server_key(&self) -> Vec<u8> {
        let Self { facts, random_salt, sent_ms, committed_ms } = self;
        let Facts {
            session,
            exchange,
            client_iv,
            server_iv: _,
            client_fingerprint,
            server_fingerprint: _,
            sent_hash,
            received_hash,
            binding,
        } = facts;
        let facts = (session, exchange, client_iv, client_fingerprint, sent_hash, received_hash, binding);
        canonical::encode(&(facts, random_salt, sent_ms, committed_ms))
    }
}

impl Statement {
    /// The digest that is logged and signed. The salt keeps the log's readers from testing guesses.
    pub fn digest(&self, salt: &[u8; 32]) -> Digest {
        match self {
            Self::V1(facts) => hash("blindnotary statement v1", &[salt, &v1::encode(facts)]),
            Self::V2(_) => hash("blindnotary statement v2", &[salt, &canonical::encode(self)]),
            Self::V3(_) => hash("blindnotary statement v3", &[salt, &canonical::encode(self)]),
            Self::V4(_) => hash("blindnotary statement v4", &[salt, &canonical::encode(self)]),
            Self::V5(timed) => hash("blindnotary statement v5", &[salt, &timed.encode_without_server_key()]),
            Self::V6(timed) if self.has_key_digest() => {
                hash("blindnotary keyless statement v6", &[salt, &timed.encode_without_server_key()])
            }
            Self::V6(_) => hash("blindnotary statement v6", &[salt, &canonical::encode(self)]),
            Self::V7(timed, cut) => {
                hash("blindnotary statement v7", &[&Self::V6(timed.clone()).digest(salt), &cut.to_be_bytes()])
            }
        }
    }

    /// Whether the notary learned the server's IV and fingerprint only after the release.
    fn has_key_digest(&self) -> bool {
        matches!(
            (self, &self.exchange),
            (Self::V5(_), _) | (Self::V6(_) | Self::V7(..), KeyExchange::Tls13(_))
        )
    }

    /// The second digest, which an attestation of TLS 1.3 must have from version 5 on, and no other may.
    pub fn key_digest(&self, salt: &[u8; 32]) -> Option<Digest> {
        self.has_key_digest().then_some(())?;
        let server_key = canonical::encode(&(self.server_iv, self.server_fingerprint));
        Some(hash("blindnotary server key v1", &[salt, &self.digest(salt), &server_key]))
    }

    /// The version's number, from 1.
    pub fn version(&self) -> u8 {
        match self {
            Self::V1(_) => 1,
            Self::V2(_) => 2,
            Self::V3(_) => 3,
            Self::V4(_) => 4,
            Self::V5(_) => 5,
            Self::V6(_) => 6,
            Self::V7(..) => 7,
        }
    }

    /// If the request has two records, its bytes in the first.
    pub fn request_cut(&self) -> Option<usize> {
        if let Self::V7(_, cut) = self { Some(usize::from(*cut)) } else { None }
    }

    fn timed(&self) -> Option<&Timed> {
        match self {
            Self::V1(_) => None,
            Self::V2(timed)
            | Self::V3(timed)
            | Self::V4(timed)
            | Self::V5(timed)
            | Self::V6(timed)
            | Self::V7(timed, _) => Some(timed),
        }
    }

    /// Whether the server's signature is tied to this session, by a client random that hashes its id.
    pub fn is_bound(&self) -> bool {
        self.client_random().is_some()
    }

    /// The random that the ClientHello must have. Version 1 leaves it to the borrower.
    pub fn client_random(&self) -> Option<[u8; 32]> {
        self.timed().map(|timed| client_random(&self.session, &timed.random_salt))
    }

    /// Between which times the request left and the response came. Version 1 has only the session's start.
    pub fn times(&self) -> Option<RangeInclusive<u64>> {
        self.timed().map(|timed| timed.sent_ms..=timed.committed_ms)
    }
}

impl Deref for Statement {
    type Target = Facts;

    fn deref(&self) -> &Facts {
        let (Self::V1(facts)
        | Self::V2(Timed { facts, .. })
        | Self::V3(Timed { facts, .. })
        | Self::V4(Timed { facts, .. })
        | Self::V5(Timed { facts, .. })
        | Self::V6(Timed { facts, .. })
        | Self::V7(Timed { facts, .. }, _)) = self;
        facts
    }
}

impl DerefMut for Statement {
    fn deref_mut(&mut self) -> &mut Facts {
        let (Self::V1(facts)
        | Self::V2(Timed { facts, .. })
        | Self::V3(Timed { facts, .. })
        | Self::V4(Timed { facts, .. })
        | Self::V5(Timed { facts, .. })
        | Self::V6(Timed { facts, .. })
        | Self::V7(Timed { facts, .. }, _)) = self;
        facts
    }
}
