//! The lender's check of a session's handshake.

use blindnotary_tls::{Caching, Peer, Roots, ServerName, verify_transcript};

use crate::Transcript;
use crate::error::{Kind, Result};

impl Transcript {
    /// Checks that the attested handshake was a fresh one with `server`, by its certificate then.
    pub fn check_handshake(&self, server: &str, roots: &Roots) -> Result<Peer> {
        let statement = &self.statement;
        let name: ServerName = server.parse().map_err(|error| Kind::Handshake.error(error))?;
        let handshake =
            verify_transcript(self.version(), &self.handshake, &name, roots, statement.session.time_ms())
                .map_err(|error| match error {
                    blindnotary_tls::Error::BadRevocationList(_) => Kind::Usage.error(error).because("crl"),
                    _ => Kind::Handshake.error(format!("the handshake with {server} fails: {error}")),
                })?;
        let problem = "the handshake isn't the one that the notary attested";
        Kind::Statement.unless(handshake.exchange == statement.exchange, problem)?;
        // Otherwise one signed key share whose secret ever leaked would do for every later session.
        let is_fresh = statement.client_random().is_none_or(|random| random == handshake.client_random);
        Kind::Statement
            .unless(is_fresh, "the server signed a handshake that wasn't made for this session")?;
        let problem = "the hello asked for a session ticket, which may have given the borrower the keys";
        Kind::Handshake.unless(statement.version() < 3 || !handshake.peer.asked_for_ticket, problem)?;
        let problem = "the session used TLS 1.2 at a server that caches those and has TLS 1.3, so a ticket may \
                       have given the borrower the keys";
        Kind::Handshake
            .unless(statement.version() < 4 || handshake.peer.caching != Caching::Avoidable, problem)?;
        Ok(handshake.peer)
    }
}
