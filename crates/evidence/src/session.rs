//! One TLS session as a proof holds it.

use blindnotary_tls::{
    Version, WriteKey,
    record::{ContentType, MAX_PLAINTEXT},
    request::{BLANK_LINE, last_in_head, needed_cut},
};
use blindnotary_trust::{Attestation, SessionId};
use serde::{Deserialize, Serialize};

use crate::{
    Binding, Ending, Received, Statement,
    error::{Kind, Result},
    excerpt::{Excerpt, Redacted},
    received_hash, sent_hash,
};

/// A session, and as much of its plaintext as is disclosed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evidence {
    /// What passed between borrower and server.
    pub transcript: Transcript,
    /// The disclosed part of the request.
    pub request: Excerpt,
    /// The means to read the server's records.
    pub response: Decryption,
}

/// What passed between borrower and server, as far as that needs no keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct Transcript {
    /// What the notary attested.
    pub statement: Statement,
    /// The salt of the statement's digest.
    pub statement_salt: [u8; 32],
    /// The salt of the hash of the server's records.
    pub received_salt: [u8; 32],
    /// What the session is for.
    pub binding: Binding,
    /// The handshake messages that the keys depend on.
    #[serde(with = "serde_bytes")]
    pub handshake: Vec<u8>,
    /// The ciphertext of the client's Finished. In TLS 1.3 that is under another key, and this is empty.
    #[serde(with = "serde_bytes")]
    pub finished: Vec<u8>,
    /// The ciphertext of the request. If the statement cuts that in two, the second record's follows the first's.
    #[serde(with = "serde_bytes")]
    pub request: Vec<u8>,
    /// The server's records.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

/// How the verifier gets to read the server's records.
#[derive(Clone, Serialize, Deserialize)]
pub enum Decryption {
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
        #[serde(deserialize_with = "crate::file::bounds::endings")]
        endings: Vec<Ending>,
        /// Of the application data, followed by the alert.
        text: Excerpt,
    },
}

/// Evidence whose hashes and tags hold. Its texts are only claimed until their relations are proved.
pub struct Opened<'e> {
    /// What was opened.
    pub evidence: &'e Evidence,
    /// The server's records.
    pub records: Received<'e>,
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

    /// Whether all of the response is disclosed, by the server's key.
    pub fn discloses_key(&self) -> bool {
        matches!(self.response, Decryption::Key(_))
    }

    /// Checks the attested hashes and every tag.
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
    /// Fails if the server may have made its page from only the first of the request's records. A borrower can withhold
    /// or delay the second. Some servers take a short head for a whole one, and some applications read a body only once.
    ///
    /// `has_marker` says whether the request ends with the marker, and `has_marker_answer` whether the server answered that.
    pub fn check_delivery(&self, has_marker: bool, has_marker_answer: bool) -> Result<()> {
        let Some(cut) = self.evidence.transcript.statement.request_cut() else { return Ok(()) };
        // Without the marker's last line, a server has every other request whole.
        if has_marker && cut + BLANK_LINE == self.sent.bytes.len() {
            return Ok(());
        }
        let problem = "the request's first record ends beyond its head, so the server may have read only a part of a body";
        Kind::Request.unless(cut <= last_in_head(&self.sent.bytes), problem)?;
        let problem =
            "the request fits one record, but was cut in two, so the server may have answered a part of it";
        Kind::Request.unless(needed_cut(self.sent.bytes.len()).is_some(), problem)?;
        let problem =
            "the request has two records, and no answer to a marker shows that the server got the second";
        Kind::Response.unless(has_marker_answer, problem)
    }
}

impl Transcript {
    /// The session's id.
    pub fn session(&self) -> SessionId {
        self.statement.session
    }

    /// The session's version of TLS.
    pub fn version(&self) -> Version {
        self.statement.exchange.mode().suite.version()
    }

    /// The request's length, without the type that ends each record in TLS 1.3.
    pub fn request_len(&self) -> usize {
        self.request_records().map(|(.., len)| len).sum()
    }

    /// The nonce and the ciphertext of each of the request's records, and the length of its content.
    pub fn request_records(&self) -> impl Iterator<Item = ([u8; 12], &[u8], usize)> {
        let trailer = self.version().trailer(ContentType::ApplicationData).len();
        let parts = self.statement.request_cut().and_then(|cut| self.request.split_at_checked(cut + trailer));
        let parts = parts.map_or_else(|| vec![&self.request[..]], |(first, second)| vec![first, second]);
        parts.into_iter().zip(self.version().first_data_seq()..).map(move |(ciphertext, seq)| {
            (self.statement.client_iv.nonce(seq), ciphertext, ciphertext.len().saturating_sub(trailer))
        })
    }

    fn check_hashes(&self) -> Result<()> {
        let statement = &self.statement;
        let check = |holds, what| {
            Kind::Statement.unless(holds, format_args!("the {what} isn't the one that the notary attested"))
        };
        check(self.binding.digest() == statement.binding, "binding")?;
        check(self.request_records().all(|(.., len)| len <= MAX_PLAINTEXT), "request")?;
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

/// The most AES blocks of a proof that hides any of a response.
pub const MOST_BLOCKS: usize = 1_572_864;

/// Refuses a proof about more AES blocks than this.
pub fn check_size(blocks: usize) -> Result<()> {
    Kind::TooLarge.unless(
        blocks <= MOST_BLOCKS,
        "the response came in so many small records that a proof can't hide any of it. \
         Reveal `response`, which shows all of it, cookies included",
    )
}
