//! A session's plaintexts as tapes, and the claims that walking them makes.

use blindnotary_page::Edition;
use blindnotary_tls::record::{ContentType, MASK_COUNTER, counter_block};

use crate::{
    Threshold,
    error::{Kind, Result},
    evidence::{Decryption, Opened, Typed},
    http::{Pipeline, Response},
    selection::relation::{Direction, Relations, Sealed, Side},
    tape::Tape,
};

/// Walks over the two plaintexts of an opened session.
pub trait Tapes {
    /// The server's application data, to be walked.
    fn response_tape(&self) -> Tape<'_>;

    /// Walks the framing of all of [`Tapes::response_tape`], and gives each request's response.
    fn pages(&self, pipeline: &Pipeline, edition: Edition, tape: &mut Tape) -> Result<Vec<Response>>;

    /// Claims that the request is what the walked `tape` says.
    fn relate_request(&self, relations: &mut Relations, tape: &Tape) -> Result<Sealed<'_>>;

    /// Claims that the server's data is what the walked `tape` says, unless its key is disclosed.
    fn relate_response<'a>(
        &'a self,
        relations: &mut Relations,
        tape: Tape<'a>,
        thresholds: &[Threshold],
    ) -> Result<Sealed<'a>>;
}

impl Tapes for Opened<'_> {
    fn response_tape(&self) -> Tape<'_> {
        Tape::hiding(&self.received.bytes[..self.records.data_len], &self.received.hidden)
    }

    fn pages(&self, pipeline: &Pipeline, edition: Edition, tape: &mut Tape) -> Result<Vec<Response>> {
        // Proofs of older sessions are spared some checks, which nothing new may escape.
        let is_single = pipeline.methods.len() == 1 && !pipeline.has_marker;
        let problem = "a session of a release before 0.3.0 has one request, and nothing behind it";
        Kind::Request.unless(is_single || self.evidence.transcript.statement.version() >= 3, problem)?;
        let responses =
            pipeline.walk_with(edition >= Edition::V4, tape, self.records.closed(&self.received.bytes))?;
        // What passes for the marker's answer may be a memo in a page that is longer than it declares.
        let may_be_memo = responses.pages.last().is_some_and(|page| page.has_surplus);
        self.check_delivery(pipeline.has_marker, responses.marker.is_some() && !may_be_memo)?;
        Ok(responses.pages)
    }

    fn relate_request(&self, relations: &mut Relations, tape: &Tape) -> Result<Sealed<'_>> {
        let transcript = &self.evidence.transcript;
        let mut client = Direction::new(relations, Side::Client, &transcript.statement, tape, &[]);
        for (nonce, ciphertext, len) in transcript.request_records() {
            client.record(&nonce, &ciphertext[..len])?;
            client.ending(&nonce, ciphertext, len, ContentType::ApplicationData)?;
        }
        client.finish()
    }

    fn relate_response<'a>(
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
