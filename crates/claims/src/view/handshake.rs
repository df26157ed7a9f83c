//! What a verified proof says of a session's handshake.

use blindnotary_tls::Caching;
use serde::Serialize;

use super::View;

/// How a session's TLS connection was set up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct TlsReport {
    /// `TLS 1.2` or `TLS 1.3`.
    pub version: String,
    /// Whether the server agreed to HTTP/1.1 by ALPN.
    pub alpn: bool,
    /// Whether the session asked for a TLS 1.2 ticket, as releases before 0.3.0 did.
    pub asked_for_ticket: bool,
}

impl View {
    /// How the connection was set up. A preview doesn't say.
    pub fn tls(&self) -> Option<TlsReport> {
        let peer = self.peer.as_ref()?;
        let version = peer.version.name().to_owned();
        Some(TlsReport { version, alpn: peer.alpn, asked_for_ticket: peer.asked_for_ticket })
    }

    /// A sentence for each way in which the checked handshake is weaker than usual.
    pub(crate) fn cautions(&self) -> impl Iterator<Item = &'static str> {
        let cautions = self.peer.iter().flat_map(|peer| {
            [
                (self.statement_version == 1, "The session is of release 0.1.0, so the server's signature isn't tied to it."),
                (!peer.alpn, "The server didn't agree to HTTP/1.1, so it may be another service with the same certificate."),
                (peer.asked_for_ticket, "The session asked for a TLS 1.2 ticket, so it could be forged if the server's ticket key was weak."),
                (!peer.asked_for_ticket && peer.caching != Caching::None, "The server gave this session an id. If it caches TLS 1.2 sessions, and also issues tickets under a weak key, this one could be forged."),
                (peer.may_know_client, "The server asked for a client certificate, so it may have known the borrower by one."),
            ]
        });
        cautions.filter_map(|(applies, sentence)| applies.then_some(sentence))
    }
}
