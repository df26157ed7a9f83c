//! The verifier's reading of a claim: every check that needs neither a trust root nor the
//! zero-knowledge part, and the relations that this part must then prove.

use blindnotary_tls::{
    KeyExchange, Roots, ServerName,
    record::{ContentType, MAX_PLAINTEXT},
    verify_transcript,
};
use blindnotary_zk::relation::Key;

use crate::{
    View,
    claim::{Claim, Opening, Transcript},
    error::{Kind, Result},
    excerpt::Redacted,
    http::{Request, Response},
    received_hash,
    records::{MASK_COUNTER, Received, counter_block},
    relation::{Direction, Relations, check_size},
    sent_hash,
    tape::Tape,
};

/// The explicit nonce of the request, which follows the client's Finished.
pub(crate) const REQUEST_NONCE: [u8; 8] = 1u64.to_be_bytes();

/// What a claim says, if its relations hold.
pub(crate) struct Reading {
    pub relations: Relations,
    pub view: View,
}

impl Claim {
    pub fn read(&self) -> Result<Reading> {
        let Transcript { statement, records, .. } = &self.transcript;
        self.transcript.check_hashes()?;
        let mut relations = Relations::new();

        let sent = self.request.spread(self.transcript.request.len())?;
        let mut sent_tape = Tape::hiding(&sent.bytes, &sent.hidden);
        let request = Request::walk(&mut sent_tape)?;
        self.fields.walk_request(&request, &mut sent_tape)?;
        let mut client = Direction::new(&mut relations, Key::Client, statement, &sent_tape, &[]);
        client.record(&REQUEST_NONCE, &self.transcript.request)?;

        let records = Received::new(records, statement.server_iv)?;
        let received = self.open(&records)?;
        let mut tape = Tape::hiding(&received.bytes[..records.data_len], &received.hidden);
        let response = Response::walk(&mut tape, &request.method, records.closed(&received.bytes))?;
        // Nothing makes a borrower deliver the request that the notary tagged.
        let problem = "the server's 408 says that it never got the request";
        Kind::Response.unless(response.head.status != 408, problem)?;
        let body = self.fields.walk_response(&response, &mut tape)?;
        if let Opening::Part { hash_key, masks, .. } = &self.response {
            let (tape, thresholds) = (tape.followed_by_shown(&received.bytes), &self.fields.at_least);
            let mut server = Direction::new(&mut relations, Key::Server, statement, &tape, thresholds);
            server.state([0; 16], *hash_key)?;
            for (record, mask) in records.iter().zip(masks.as_chunks().0) {
                server.state(counter_block(&records.iv, record.explicit_nonce, MASK_COUNTER), *mask)?;
                if record.ty != ContentType::Handshake {
                    server.record(record.explicit_nonce, record.ciphertext)?;
                }
            }
        }
        Ok(Reading { relations, view: View::new(self, (&sent, request), (&received, response), body) })
    }

    /// Checks every tag, and gives the data followed by the alert. Only the data may have gaps.
    fn open(&self, records: &Received) -> Result<Redacted> {
        let statement = &self.transcript.statement;
        match &self.response {
            Opening::Key(key) => {
                let matches = statement.fingerprint(key) == statement.server_fingerprint;
                Kind::Statement.unless(matches, "the server's key isn't the one that the notary shared")?;
                Ok(Redacted { bytes: records.decrypt(key)?, hidden: Vec::new() })
            }
            Opening::Part { hash_key, masks, text } => {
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

impl Transcript {
    fn check_hashes(&self) -> Result<()> {
        let statement = &self.statement;
        let check = |holds, what| {
            Kind::Statement.unless(holds, format_args!("the {what} isn't the one that the notary attested"))
        };
        check(self.binding.digest() == statement.binding, "binding")?;
        check(self.request.len() <= MAX_PLAINTEXT, "request")?;
        check(sent_hash(&self.finished, &self.request) == statement.sent_hash, "request")?;
        check(received_hash(&self.received_salt, &self.records) == statement.received_hash, "response")
    }

    /// Checks that the attested handshake was a fresh one with `server`, by its certificate then.
    pub fn check_handshake(&self, server: &str, roots: &Roots) -> Result<()> {
        let statement = &self.statement;
        let name: ServerName = server.parse().map_err(|error| Kind::Handshake.error(error))?;
        let exchange = verify_transcript(&self.handshake, &name, roots, statement.session.time_ms())
            .map_err(|error| Kind::Handshake.error(format!("the handshake with {server} fails: {error}")))?;
        let attested = KeyExchange {
            server_point: statement.server_point,
            client_random: statement.client_random,
            server_random: statement.server_random,
            handshake_hash: statement.handshake_hash,
            extended_master: statement.extended_master,
        };
        Kind::Statement.unless(exchange == attested, "the handshake isn't the one that the notary attested")
    }
}
