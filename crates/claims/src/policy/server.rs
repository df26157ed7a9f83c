//! What a lender requires of the handshake with each server.

use blindnotary_template::Pins;
use blindnotary_tls::{Caching, Version};

use super::expect;
use crate::{View, error::Result};

/// The rules for a handshake that a lender can loosen or tighten. The default is what a verdict of valid needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HandshakeRules {
    /// Accept a server that didn't agree to HTTP/1.1 by ALPN. It may be a file or mail server that shares the
    /// bank's certificate, so this is only for a bank whose web server ignores ALPN too.
    pub allow_no_alpn: bool,
    /// Accept a session of release 0.1.0, which isn't tied to the server's signature. No template does.
    pub allow_v1_sessions: bool,
    /// Refuse a session for which a TLS 1.2 ticket may exist: it asked for one, as those of releases before 0.3.0 did,
    /// or its server caches sessions.
    pub refuse_tls_tickets: bool,
    /// Refuse a session of TLS 1.2.
    pub require_tls13: bool,
}

impl HandshakeRules {
    pub(super) fn check(self, view: &View) -> Result<()> {
        let peer = view.checked_peer()?;
        let problem = "the session is of release 0.1.0, so the server's signature isn't tied to it. \
                       --allow-v1-sessions accepts it";
        expect("v1_session", self.allow_v1_sessions || view.statement_version > 1, problem)?;
        let problem = "the server didn't agree to HTTP/1.1 by ALPN, so it may be a file or mail server with the \
                       bank's certificate. If `blindnotary probe` says that the bank itself doesn't agree, the \
                       lender can accept that with \"allow_no_alpn\": true in the template's request, or with \
                       --allow-no-alpn";
        expect("alpn", self.allow_no_alpn || peer.alpn, problem)?;
        let problem = "the session used TLS 1.2, and TLS 1.3 is required. The borrower gets that with --tlsv1.3, or \
                       from \"require_tls13\": true in the template's request";
        expect("tls_version", !self.require_tls13 || peer.version == Version::Tls13, problem)?;
        let problem = "the session asked for a TLS 1.2 ticket, as releases before 0.3.0 did";
        expect("tls_ticket", !(self.refuse_tls_tickets && peer.asked_for_ticket), problem)?;
        let problem = "the server gave the session an id, so if it caches TLS 1.2 sessions it may have given out a ticket for this one";
        expect("tls_ticket", !self.refuse_tls_tickets || peer.caching == Caching::None, problem)
    }
}

pub(super) fn check_certificate(view: &View, pins: &Pins) -> Result<()> {
    let peer = view.checked_peer()?;
    pins.check(&peer.names, &peer.key_sha256).map_err(|error| error.because("certificate"))
}
