//! Proofs and captures of version 1, and how they become today's types. These layouts never change.

use blindnotary_page::{Edition, Threshold};
use blindnotary_tls::WriteKey;
use blindnotary_trust::Attestation;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{
    Binding, Selector, Statement,
    claim::Claim,
    error::Result,
    evidence,
    evidence::Excerpt,
    evidence::file::{Parsed, before, context},
    selection::Fields,
    stored,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Proof {
    evidence: Evidence,
    #[serde(deserialize_with = "stored::selectors")]
    reveal: Vec<Selector>,
    /// Each is `POINTER=AMOUNT`.
    #[serde(deserialize_with = "evidence::file::bounds::few")]
    at_least: Vec<String>,
    zero_knowledge: ByteBuf,
    attestation: Attestation,
}

impl Proof {
    /// `bytes` is the file that it was read from.
    pub fn into_parsed(self, bytes: &[u8]) -> Result<Parsed<Claim>> {
        let Self { evidence, reveal, at_least, zero_knowledge, attestation } = self;
        let at_least = at_least.iter().map(|text| Threshold::stored(text)).collect::<Result<_>>()?;
        let fields = Fields { reveal, at_least, edition: Edition::V1 };
        Ok(Parsed {
            claim: Claim::Page { evidence: Box::new(evidence.into()), fields },
            context: context(before(bytes, &(&zero_knowledge, &attestation)), None),
            is_altered: false,
            zero_knowledge: zero_knowledge.into_vec(),
            attestations: vec![attestation],
        })
    }
}

/// A capture of version 1.
#[derive(Serialize, Deserialize)]
pub struct Capture(Recording, Attestation);

impl From<Capture> for (evidence::Recording, Attestation) {
    fn from(Capture(recording, attestation): Capture) -> Self {
        (recording.into(), attestation)
    }
}

/// What proofs and captures both start with.
#[derive(Serialize, Deserialize)]
struct Session {
    #[serde(with = "blindnotary_statement::v1::untagged")]
    statement: Statement,
    statement_salt: [u8; 32],
    received_salt: [u8; 32],
    bound_text: Option<String>,
    binding_salt: [u8; 32],
    handshake: ByteBuf,
    finished: ByteBuf,
    request: ByteBuf,
    records: ByteBuf,
}

impl From<Session> for evidence::Transcript {
    fn from(session: Session) -> Self {
        Self {
            statement: session.statement,
            statement_salt: session.statement_salt,
            received_salt: session.received_salt,
            binding: Binding { text: session.bound_text, template: None, salt: session.binding_salt },
            handshake: session.handshake.into_vec(),
            finished: session.finished.into_vec(),
            request: session.request.into_vec(),
            records: session.records.into_vec(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Evidence {
    /// With only the ciphertexts of the client's records.
    session: Session,
    request: Excerpt,
    response: Decryption,
}

#[derive(Serialize, Deserialize)]
enum Decryption {
    Key([u8; 16]),
    Part { hash_key: [u8; 16], masks: ByteBuf, text: Excerpt },
}

impl From<Evidence> for evidence::Evidence {
    fn from(evidence: Evidence) -> Self {
        let response = match evidence.response {
            Decryption::Key(key) => evidence::Decryption::Key(WriteKey::new(&key)),
            Decryption::Part { hash_key, masks, text } => {
                evidence::Decryption::Part { hash_key, masks: masks.into_vec(), endings: Vec::new(), text }
            }
        };
        Self { transcript: evidence.session.into(), request: evidence.request, response }
    }
}

#[derive(Serialize, Deserialize)]
struct Recording {
    /// With the client's records whole.
    session: Session,
    keys: WriteKeys,
}

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
struct WriteKeys {
    client: [u8; 16],
    server: [u8; 16],
}

impl From<Recording> for evidence::Recording {
    fn from(recording: Recording) -> Self {
        let session = evidence::Transcript::from(recording.session);
        Self {
            statement: session.statement,
            statement_salt: session.statement_salt,
            received_salt: session.received_salt,
            binding: session.binding,
            handshake: session.handshake,
            finished_record: session.finished,
            request_record: session.request,
            records: session.records,
            keys: evidence::WriteKeys {
                client: WriteKey::new(&recording.keys.client),
                server: WriteKey::new(&recording.keys.server),
            },
        }
    }
}
