//! One TLS session as a proof holds it. All that depends on the version of TLS or on the suite is in
//! this folder; the rest of the crate sees two plaintexts with gaps.

mod handshake;
mod plaintexts;
mod recording;
mod records;

use blindnotary_page::Edition;
use blindnotary_tls::{
    Version, WriteKey,
    record::{ContentType, MASK_COUNTER, MAX_PLAINTEXT, counter_block},
};
use blindnotary_trust::{Attestation, SessionId};
pub(crate) use plaintexts::cipher_of;
pub(crate) use recording::Texts;
pub use recording::{Recording, WriteKeys};
pub(crate) use records::{Ending, Received, Typed};
use serde::{Deserialize, Serialize};

use crate::{
    Binding, Statement, Threshold,
    error::{Kind, Result},
    excerpt::{Excerpt, Redacted},
    http::{Pipeline, Response},
    received_hash,
    relation::{Direction, Relations, Sealed, Side, check_size},
    sent_hash,
    tape::Tape,
};

/// A session, and as much of its plaintext as is disclosed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub transcript: Transcript,
    pub request: Excerpt,
    pub response: Decryption,
}

/// What passed between borrower and server, as far as that needs no keys.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Transcript {
    pub statement: Statement,
    pub statement_salt: [u8; 32],
    pub received_salt: [u8; 32],
    pub binding: Binding,
    #[serde(with = "serde_bytes")]
    pub handshake: Vec<u8>,
    /// The ciphertext of the client's Finished. In TLS 1.3 that is under another key, and this is empty.
    #[serde(with = "serde_bytes")]
    pub finished: Vec<u8>,
    /// The ciphertext of the request.
    #[serde(with = "serde_bytes")]
    pub request: Vec<u8>,
    /// The server's records.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

/// How the verifier gets to read the server's records.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Decryption {
    /// The server's write key, which discloses all of them.
    Key(WriteKey),
    /// Enough to check every tag, and a part of the text.
    Part {
        /// GCM's H.
        hash_key: [u8; 16],
        /// The block that masks each record's tag.
        #[serde(with = "serde_bytes")]
        masks: Vec<u8>,
        /// In TLS 1.3, how each record ends.
        endings: Vec<Ending>,
        /// Of the application data, followed by the alert.
        text: Excerpt,
    },
}

/// Evidence whose hashes and tags hold. Its texts are only claimed until their relations are proved.
pub(crate) struct Opened<'e> {
    evidence: &'e Evidence,
    records: Received<'e>,
    /// The request.
    pub sent: Redacted,
    /// The data, followed by the alert. Only the data may have gaps.
    pub received: Redacted,
}

impl Evidence {
    /// The request with its gaps, of which nothing is checked.
    pub fn sent(&self) -> Result<Redacted> {
        self.request.spread(self.transcript.request_len())
    }

    pub fn discloses_key(&self) -> bool {
        matches!(self.response, Decryption::Key(_))
    }

    pub fn open(&self) -> Result<Opened<'_>> {
        self.transcript.check_hashes()?;
        let sent = self.sent()?;
        let Transcript { records, statement, .. } = &self.transcript;
        let endings = match &self.response {
            Decryption::Key(key) => {
                let matches = statement.fingerprint(key) == statement.server_fingerprint;
                Kind::Statement.unless(matches, "the server's key isn't the one that the notary shared")?;
                Ending::of_each(records, statement.server_iv, key)?
            }
            Decryption::Part { endings, .. } => endings.clone(),
        };
        let records = Received::new(records, statement.server_iv, endings)?;
        let received = self.decrypt(&records)?;
        Ok(Opened { evidence: self, records, sent, received })
    }

    /// Checks every tag, and gives the data followed by the alert.
    fn decrypt(&self, records: &Received) -> Result<Redacted> {
        match &self.response {
            Decryption::Key(key) => Ok(Redacted { bytes: records.decrypt(key)?, hidden: Vec::new() }),
            Decryption::Part { hash_key, masks, text, .. } => {
                check_size(records.count)?;
                Kind::Format
                    .unless(masks.len() == 16 * records.count, "the proof lacks a mask for each record")?;
                records.check_tags(hash_key, masks.as_chunks().0)?;
                let text = text.spread(records.text_len)?;
                let in_data = text.hidden.last().is_some_and(|last| last.end <= records.data_len);
                Kind::Format
                    .unless(in_data, "the proof withholds the key, but hides nothing or hides an alert")?;
                Ok(text)
            }
        }
    }
}

impl Opened<'_> {
    /// The server's application data, to be walked.
    pub fn response_tape(&self) -> Tape<'_> {
        Tape::hiding(&self.received.bytes[..self.records.data_len], &self.received.hidden)
    }

    /// Walks the framing of all of [`Opened::response_tape`], and gives each request's response.
    pub fn pages(&self, pipeline: &Pipeline, edition: Edition, tape: &mut Tape) -> Result<Vec<Response>> {
        // Proofs of older sessions are spared some checks, which nothing new may escape.
        let is_single = pipeline.methods.len() == 1 && !pipeline.has_marker;
        let problem = "a session of a release before 0.3.0 has one request, and nothing behind it";
        Kind::Request.unless(is_single || self.evidence.transcript.statement.version() >= 3, problem)?;
        Ok(pipeline.walk_as(edition, tape, self.records.closed(&self.received.bytes))?.pages)
    }

    /// Claims that the request is what the walked `tape` says.
    pub fn relate_request(&self, relations: &mut Relations, tape: &Tape) -> Result<Sealed<'_>> {
        let transcript = &self.evidence.transcript;
        let mut client = Direction::new(relations, Side::Client, &transcript.statement, tape, &[]);
        let nonce = transcript.statement.client_iv.nonce(transcript.version().first_data_seq());
        let len = transcript.request_len();
        client.record(&nonce, &transcript.request[..len])?;
        client.ending(&nonce, &transcript.request, len, ContentType::ApplicationData)?;
        client.finish()
    }

    /// Claims that the server's data is what the walked `tape` says, unless its key is disclosed.
    pub fn relate_response<'a>(
        &'a self,
        relations: &mut Relations,
        tape: Tape<'a>,
        thresholds: &[Threshold],
    ) -> Result<Sealed<'a>> {
        let Decryption::Part { hash_key, masks, .. } = &self.evidence.response else {
            return Ok(Sealed::shown(&self.received.bytes));
        };
        let statement = &self.evidence.transcript.statement;
        let tape = tape.followed_by_shown(&self.received.bytes);
        let mut server = Direction::new(relations, Side::Server, statement, &tape, thresholds);
        server.state([0; 16], *hash_key)?;
        for (Typed { record, ty, len }, mask) in self.records.iter().zip(masks.as_chunks().0) {
            server.state(counter_block(&record.nonce, MASK_COUNTER), *mask)?;
            if ty != ContentType::Handshake {
                server.record(&record.nonce, &record.ciphertext[..len])?;
            }
            server.ending(&record.nonce, record.ciphertext, len, ty)?;
        }
        server.finish()
    }
}

impl Transcript {
    pub fn session(&self) -> SessionId {
        self.statement.session
    }

    fn version(&self) -> Version {
        self.statement.exchange.mode().suite.version()
    }

    /// The request's length, without the type that follows it in TLS 1.3.
    fn request_len(&self) -> usize {
        self.request.len().saturating_sub(self.version().trailer(ContentType::ApplicationData).len())
    }

    fn check_hashes(&self) -> Result<()> {
        let statement = &self.statement;
        let check = |holds, what| {
            Kind::Statement.unless(holds, format_args!("the {what} isn't the one that the notary attested"))
        };
        check(self.binding.digest() == statement.binding, "binding")?;
        check(self.request_len() <= MAX_PLAINTEXT, "request")?;
        check(sent_hash(&self.finished, &self.request) == statement.sent_hash, "request")?;
        check(received_hash(&self.received_salt, &self.records) == statement.received_hash, "response")
    }

    /// Checks that `attestation` is about this transcript, whoever signed it.
    pub fn check_subject(&self, attestation: &Attestation) -> Result<()> {
        let Self { statement, statement_salt: salt, .. } = self;
        let subject = (self.session(), statement.digest(salt), statement.key_digest(salt));
        let attested = (attestation.session, attestation.digest, attestation.signature.key_digest);
        let problem = "the attestation is for another statement";
        Kind::Attestation.unless(attested == subject, problem)
    }
}
