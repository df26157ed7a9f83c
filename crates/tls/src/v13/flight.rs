//! The rules of a full handshake, which the client and the verifier both apply.

use rustls_pki_types::CertificateDer;
use sha2::{Digest, Sha256};

use super::keys::Exchange;
use crate::browser::{HelloStyle, KEM_CIPHERTEXT_LEN};
use crate::codec::{Reader, kind, message};
use crate::details::Details;
use crate::error::Error;
use crate::hello::{ClientHello, Extensions, ServerHello, chosen_group, extension};
use crate::mode::{CipherSuite, Group, Suite, Version};
use crate::pki::{Peer, Roots, Scheme, ServerName};
use crate::point::Point;

/// The longest cookie. With it, the second hello still fits one record.
pub(crate) const MAX_COOKIE: usize = 8192;

/// Whether a ServerHello message is a HelloRetryRequest, which has a fixed random.
pub(super) fn is_retry(message: &[u8]) -> bool {
    message.get(6..38) == Some(&Sha256::digest("HelloRetryRequest")[..])
}

/// The hash of whole messages, from the first ClientHello on. After a HelloRetryRequest, that hello's own
/// hash stands in its place (RFC 8446 section 4.4.1).
pub(super) fn transcript_hash(suite: Suite, transcript: &[u8]) -> Vec<u8> {
    let mut rest = Reader::new(transcript, "handshake");
    if rest.message(kind::CLIENT_HELLO, "ClientHello").is_err() || !is_retry(rest.rest()) {
        return suite.hash(transcript);
    }
    let first = message(kind::MESSAGE_HASH, &suite.hash(rest.read_of(transcript)));
    suite.hash(&[&first, rest.rest()].concat())
}

/// A ClientHello, and the ServerHello or HelloRetryRequest that answers it.
pub(super) struct Hellos<'a> {
    client: ClientHello<'a>,
    server: ServerHello<'a>,
    pub suite: &'static CipherSuite,
    is_retry: bool,
}

impl<'a> Hellos<'a> {
    pub fn check(messages: &mut Reader<'a>, name: &ServerName) -> Result<Self, Error> {
        let client =
            ClientHello::check(messages.message(kind::CLIENT_HELLO, "ClientHello")?, Version::Tls13, name)?;
        let is_retry = is_retry(messages.rest());
        let server = ServerHello::parse(messages.message(kind::SERVER_HELLO, "ServerHello")?)?;
        let suite = server.check(Version::Tls13)?;
        if server.session_id != client.session_id {
            return Err(Error::Violation("the server did not echo the session id"));
        }
        Ok(Self { client, server, suite, is_retry })
    }

    /// The last two hellos of a handshake, which may start with a retry.
    pub fn check_all(messages: &mut Reader<'a>, name: &ServerName) -> Result<Self, Error> {
        let first = Self::check(messages, name)?;
        if !first.is_retry {
            return Ok(first);
        }
        let cookie = first.cookie()?;
        let second = Self::check(messages, name)?;
        let repeats = second.client.random == first.client.random
            && second.suite.code == first.suite.code
            && second.client.extensions.get(extension::COOKIE) == Some(cookie);
        if second.is_retry || !repeats {
            return Err(Error::Violation("the second hellos do not follow from the HelloRetryRequest"));
        }
        Ok(second)
    }

    /// What a HelloRetryRequest wants back. It can't have another key share, since the session has only one.
    pub fn cookie(&self) -> Result<&'a [u8], Error> {
        if self.server.extensions.has(extension::KEY_SHARE) {
            return Err(Error::OtherGroup);
        }
        let cookie = self.only_extension(extension::COOKIE)?;
        if cookie.len() > MAX_COOKIE {
            return Err(Error::TooLarge { what: "cookie", limit: MAX_COOKIE });
        }
        Ok(cookie)
    }

    /// The server's point, and the ciphertext of ML-KEM that precedes it in a hybrid share.
    pub fn server_share(&self) -> Result<(Point, &'a [u8]), Error> {
        let mut share = Reader::new(self.only_extension(extension::KEY_SHARE)?, "key_share");
        let group = chosen_group(share.u16()?, Version::Tls13)?;
        let mut share = share.last_vector(2)?;
        let ciphertext = share.take(if group == Group::X25519MlKem768 { KEM_CIPHERTEXT_LEN } else { 0 })?;
        Ok((Point::parse(group, share.rest())?, ciphertext))
    }

    /// The server's one extension besides its version. So there is no pre-shared key.
    fn only_extension(&self, ty: u16) -> Result<&'a [u8], Error> {
        let extensions = &self.server.extensions;
        let body = extensions.get(ty).filter(|_| extensions.len() == 2);
        body.ok_or(Error::Violation("the server's hello has other extensions than it must"))
    }
}

/// The messages from ClientHello through the server's Finished, after every check that needs no secret.
pub(crate) struct Flight {
    pub exchange: Exchange,
    pub client_random: [u8; 32],
    pub peer: Peer,
    pub details: Details,
}

impl Flight {
    pub fn check(transcript: &[u8], name: &ServerName, roots: &Roots, time_ms: u64) -> Result<Self, Error> {
        let mut messages = Reader::new(transcript, "handshake");
        let hellos = Hellos::check_all(&mut messages, name)?;
        let (server_point, _) = hellos.server_share()?;
        let suite = hellos.suite.suite;
        let hello_hash = transcript_hash(suite, messages.read_of(transcript));

        let answers =
            Extensions::parse(messages.message(kind::ENCRYPTED_EXTENSIONS, "EncryptedExtensions")?)?;
        hellos.client.check_answers(Version::Tls13, &answers)?;
        let request = messages.optional(kind::CERTIFICATE_REQUEST, "CertificateRequest")?;
        if let Some(mut request) = request {
            request.vector(1)?.end()?;
            request.last_vector(2)?;
        }
        let (chain, ocsp_staple) = certificates(messages.message(kind::CERTIFICATE, "Certificate")?)?;
        let signed_hash = transcript_hash(suite, messages.read_of(transcript));
        let mut verify = messages.message(kind::CERTIFICATE_VERIFY, "CertificateVerify")?;
        let scheme = Scheme::find(verify.u16()?, hellos.suite.signer)?;
        let signature = verify.last_vector(2)?.rest();
        let mut finished = messages.message(kind::FINISHED, "Finished from the server")?;
        finished.take(suite.hash_len())?;
        finished.end()?;
        messages.end()?;

        let leaf = roots.check(&chain, name, time_ms)?;
        let covered = [&[b' '; 64][..], b"TLS 1.3, server CertificateVerify\0", &signed_hash].concat();
        leaf.check_signature(scheme, &covered, signature)?;
        // The borrower alone writes the client's second flight, and no key depends on it.
        let peer = Peer { may_know_client: request.is_some(), ..leaf.peer(Version::Tls13, &answers) };
        let details = Details {
            mode: crate::Mode { suite, group: server_point.group },
            hello: HelloStyle::Plain,
            version: Version::Tls13.name(),
            suite: hellos.suite.name,
            group: server_point.group.name(),
            signature: scheme.name,
            certificates: chain.len(),
            extended_master: true,
            ocsp_staple,
            alpn: peer.alpn,
            names: peer.names.clone(),
            key_sha256: peer.key_sha256,
            asks_for_certificate: request.is_some(),
        };
        Ok(Self {
            exchange: Exchange {
                suite,
                server_point,
                hello_hash,
                handshake_hash: transcript_hash(suite, transcript),
            },
            client_random: hellos.client.random,
            peer,
            details,
        })
    }
}

/// The chain, and whether a status is stapled to it.
fn certificates(mut body: Reader<'_>) -> Result<(Vec<CertificateDer<'_>>, bool), Error> {
    body.vector(1)?.end()?;
    let mut list = body.last_vector(3)?;
    let mut chain = Vec::new();
    let mut stapled = false;
    while !list.is_empty() {
        chain.push(list.vector(3)?.rest().into());
        stapled |= list.vector(2)?.u16() == Ok(extension::STATUS_REQUEST);
    }
    Ok((chain, stapled))
}
