//! The rules of a full handshake, which the client and the verifier both apply.

use rustls_pki_types::CertificateDer;

use super::keys::Exchange;
use crate::browser::HelloStyle;
use crate::codec::{Reader, kind, message, vector};
use crate::details::Details;
use crate::error::Error;
use crate::hello::{ClientHello, ServerHello, chosen_group, extension};
use crate::mode::{Suite, Version};
use crate::pki::{Peer, Roots, Scheme, ServerName};
use crate::point::Point;

const NAMED_CURVE: u8 = 3;

/// The messages from ClientHello through ServerHelloDone, after every check.
pub(super) struct Flight {
    pub suite: Suite,
    pub server_point: Point,
    client_random: [u8; 32],
    server_random: [u8; 32],
    pub details: Details,
    pub peer: Peer,
}

impl Flight {
    pub fn check(
        messages: &mut Reader<'_>,
        name: &ServerName,
        roots: &Roots,
        time_ms: u64,
    ) -> Result<Self, Error> {
        let client =
            ClientHello::check(messages.message(kind::CLIENT_HELLO, "ClientHello")?, Version::Tls12, name)?;
        let server = ServerHello::parse(messages.message(kind::SERVER_HELLO, "ServerHello")?)?;
        let chosen = server.check(Version::Tls12)?;
        client.check_answers(Version::Tls12, &server.extensions)?;
        if client.extensions.has(extension::SUPPORTED_VERSIONS) && server.has_tls13() {
            return Err(Error::Violation("the server has TLS 1.3, but did not see it offered"));
        }

        let chain = certificates(messages.message(kind::CERTIFICATE, "Certificate")?)?;
        let staple = messages.optional(kind::CERTIFICATE_STATUS, "CertificateStatus")?;
        if let Some(mut staple) = staple {
            if !server.extensions.has(extension::STATUS_REQUEST) {
                return Err(Error::Violation("the server stapled a status that it had not announced"));
            }
            staple.u8()?;
            staple.last_vector(3)?;
        }
        let signed = SignedPoint::parse(messages.message(kind::SERVER_KEY_EXCHANGE, "ServerKeyExchange")?)?;
        let request = messages.optional(kind::CERTIFICATE_REQUEST, "CertificateRequest")?;
        if let Some(mut request) = request {
            request.vector(1)?;
            request.vector(2)?;
            request.last_vector(2)?;
        }
        messages.message(kind::SERVER_HELLO_DONE, "ServerHelloDone")?.end()?;

        let server_point = Point::parse(chosen_group(signed.group, Version::Tls12)?, signed.point)?;
        let scheme = Scheme::find(signed.scheme, chosen.signer)?;
        let covered = [&client.random, &server.random, signed.parameters].concat();
        let leaf = roots.check(&chain, name, time_ms)?;
        leaf.check_signature(scheme, &covered, signed.signature)?;

        let peer = Peer {
            asked_for_ticket: client.extensions.has(extension::SESSION_TICKET),
            caching: server.caching(),
            ..leaf.peer(Version::Tls12, &server.extensions)
        };
        let details = Details {
            mode: crate::Mode { suite: chosen.suite, group: server_point.group },
            hello: HelloStyle::Plain,
            version: Version::Tls12.name(),
            suite: chosen.name,
            group: server_point.group.name(),
            signature: scheme.name,
            certificates: chain.len(),
            extended_master: server.extensions.has(extension::EXTENDED_MASTER_SECRET),
            ocsp_staple: staple.is_some(),
            alpn: peer.alpn,
            names: peer.names.clone(),
            key_sha256: peer.key_sha256,
            asks_for_certificate: request.is_some(),
        };
        Ok(Self {
            suite: chosen.suite,
            server_point,
            client_random: client.random,
            server_random: server.random,
            details,
            peer,
        })
    }

    /// The client's answer: an empty Certificate if one was requested, and ClientKeyExchange.
    pub fn answer(&self, client_point: &Point) -> Vec<u8> {
        let certificate =
            self.details.asks_for_certificate.then(|| message(kind::CERTIFICATE, &vector(3, &[])));
        [certificate.unwrap_or_default(), message(kind::CLIENT_KEY_EXCHANGE, &vector(1, &client_point.bytes))]
            .concat()
    }

    /// `transcript` runs from ClientHello through the answer.
    pub fn key_exchange(&self, transcript: &[u8]) -> Exchange {
        Exchange {
            suite: self.suite,
            server_point: self.server_point.clone(),
            client_random: self.client_random,
            server_random: self.server_random,
            handshake_hash: self.suite.hash(transcript),
            extended_master: self.details.extended_master,
        }
    }
}

/// Checks the handshake messages from ClientHello through ClientKeyExchange.
pub(crate) fn check_transcript(
    transcript: &[u8],
    name: &ServerName,
    roots: &Roots,
    time_ms: u64,
) -> Result<(Exchange, Peer), Error> {
    let mut messages = Reader::new(transcript, "handshake");
    let flight = Flight::check(&mut messages, name, roots, time_ms)?;
    let answer = messages.rest();
    let group = flight.server_point.group;
    let start = answer.len().checked_sub(group.point_len()).ok_or(Error::Missing("ClientKeyExchange"))?;
    if answer != flight.answer(&Point::parse(group, &answer[start..])?) {
        return Err(Error::Violation("the client's answer is not just an empty certificate and a point"));
    }
    Ok((flight.key_exchange(transcript), flight.peer))
}

fn certificates(body: Reader<'_>) -> Result<Vec<CertificateDer<'_>>, Error> {
    let mut list = body.last_vector(3)?;
    let mut chain = Vec::new();
    while !list.is_empty() {
        chain.push(list.vector(3)?.rest().into());
    }
    Ok(chain)
}

/// A ServerKeyExchange for ECDHE (RFC 8422 section 5.4).
pub(crate) struct SignedPoint<'a> {
    pub group: u16,
    point: &'a [u8],
    /// The group and the point as they were sent, which is what the signature covers.
    parameters: &'a [u8],
    pub scheme: u16,
    signature: &'a [u8],
}

impl<'a> SignedPoint<'a> {
    pub fn parse(mut body: Reader<'a>) -> Result<Self, Error> {
        let whole = body.rest();
        if body.u8()? != NAMED_CURVE {
            return Err(body.malformed());
        }
        let group = body.u16()?;
        let point = body.vector(1)?.rest();
        let parameters = body.read_of(whole);
        Ok(Self { group, point, parameters, scheme: body.u16()?, signature: body.last_vector(2)?.rest() })
    }
}
