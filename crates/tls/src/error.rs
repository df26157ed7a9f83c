//! What can go wrong between a client and a server, or in a recorded handshake.

use std::fmt;

use crate::mode::Mode;

/// Why a handshake, a response or a transcript was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The caller's server name is unusable.
    #[error("{0:?} is neither a DNS name nor an IP address")]
    BadName(String),
    /// The caller's root certificates are unusable.
    #[error("the CA file {0}")]
    BadRoots(String),
    /// A user's certificate revocation list is unusable.
    #[error("the revocation list {0}")]
    BadRevocationList(String),
    /// The peer's first bytes are not a TLS record.
    #[error("the server does not speak TLS on this port")]
    NotTls,
    /// The server answered the hello with an alert, or closed without a word. See [`crate::Survey`].
    #[error("the server refused a hello for {}: it {}", .0, refusal(.1))]
    Refused(Mode, Option<Alert>),
    /// The server chose another group than the one that the session was set up for, or from a browser's hello another
    /// version or suite.
    #[error("the server chose another key exchange or cipher than it had chosen before")]
    OtherGroup,
    /// The server cannot do something that notarizing needs.
    #[error("{0}")]
    Lacks(Lack),
    /// The certificate chain is not good for this name at this time.
    #[error("the server's certificate {0}")]
    Certificate(CertificateError),
    /// The key exchange is not signed by the certificate's key.
    #[error("the server's signature on the key exchange is wrong")]
    BadSignature,
    /// The server ended the handshake with an alert.
    #[error("the server ended the handshake with the alert {0}")]
    Alert(Alert),
    /// The server asked for a client certificate, and did not accept an empty one.
    #[error("the server requires a client certificate, which a notarized session cannot present")]
    ClientCertificateRequired,
    /// The connection ended before the server's Finished.
    #[error("the server closed the connection during the handshake")]
    Closed,
    /// A message or a record does not parse.
    #[error("malformed TLS {0}")]
    Malformed(&'static str),
    /// Another message stands where this one belongs.
    #[error("the handshake lacks its {0}")]
    Missing(&'static str),
    /// Well-formed, but against the rules of TLS or of a notarized session.
    #[error("TLS violation: {0}")]
    Violation(&'static str),
    /// The transcript's ClientHello asked for another server.
    #[error("the handshake was made for another server name")]
    OtherServerName,
    /// A limit was passed.
    #[error("the server's {what} is over the limit of {limit} bytes")]
    TooLarge {
        /// What was counted.
        what: &'static str,
        /// Its limit.
        limit: usize,
    },
    /// The record with this sequence number fails authentication.
    #[error("the server's record {0} has a wrong tag: it was damaged or changed on its way")]
    BadTag(u64),
    /// The server's Finished is not the one for this handshake.
    #[error("the server's Finished does not match the handshake")]
    BadFinished,
    /// The server started another handshake inside the session.
    #[error("the server asked to renegotiate, which a notarized session cannot do")]
    Renegotiation,
    /// The server went on under a new key of TLS 1.3.
    #[error(
        "the server changed its key in mid-response (KeyUpdate), which a notarized session cannot follow"
    )]
    KeyUpdate,
}

fn refusal(alert: &Option<Alert>) -> String {
    alert.map_or_else(|| "closed the connection".into(), |alert| format!("sent the alert {alert}"))
}

impl Error {
    /// Whether another connection to the same server might do better.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Closed | Self::BadTag(_) | Self::Alert(Alert::INTERNAL_ERROR))
    }

    /// The fatal alert record that tells the server why the client is leaving. It is in the clear, so it may
    /// be sent only before the client's ChangeCipherSpec.
    pub fn alert_record(&self) -> Option<Vec<u8>> {
        let description = match self {
            Self::Lacks(Lack::OldVersion(_)) => 70,
            Self::Lacks(_) | Self::TooLarge { .. } => 40,
            Self::Certificate(CertificateError::Expired | CertificateError::NotYetValid) => 45,
            Self::Certificate(CertificateError::UnknownRoot) => 48,
            Self::Certificate(_) => 42,
            Self::BadSignature => 51,
            Self::Malformed(_) => 50,
            Self::Missing(_) => 10,
            Self::Violation(_) | Self::OtherGroup => 47,
            _ => return None,
        };
        Some(vec![21, 3, 3, 0, 2, 2, description])
    }
}

/// Something that notarizing needs and the server does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Lack {
    /// It has nothing newer than this version.
    #[error("the server lacks TLS 1.2 and 1.3: it speaks only {}", version_name(*.0))]
    OldVersion(u16),
    /// It has none of our cipher suites, and chose this one when offered more.
    #[error("the server lacks AES-GCM with ECDHE: it chooses {}", suite_name(*.0))]
    Suite(u16),
    /// It has none of our groups, and chose this group when offered more.
    #[error("the server lacks key exchange on P-256, P-384 or X25519: it chooses {}", group_name(*.0))]
    Group(u16),
    /// It signs with this scheme only, or with a key on a curve that we cannot check.
    #[error(
        "the server lacks a usable certificate (RSA, ECDSA on P-256 or P-384, or Ed25519, without SHA-1): \
         it signs with scheme {0:#06x}"
    )]
    Signature(u16),
    /// It does not send `renegotiation_info`, so nothing shows that the session started the connection.
    #[error("the server lacks secure renegotiation (RFC 5746), without which a request could be forged")]
    SecureRenegotiation,
    /// It refuses, or does not choose, HTTP/1.1.
    #[error("the server lacks HTTP/1.1: it asks for another protocol by ALPN, most likely HTTP/2")]
    Http1,
    /// It caches TLS 1.2 sessions, and has TLS 1.3, but not as a session needs it.
    #[error(
        "the server lacks TLS 1.3 with AES-GCM on P-256, P-384 or X25519. A server that has TLS 1.3 and \
         caches its TLS 1.2 sessions needs that, since a cached session's keys can reach the borrower"
    )]
    UncachedSession,
}

fn version_name(version: u16) -> String {
    match version {
        0x0300 => "SSL 3.0".into(),
        0x0301 => "TLS 1.0".into(),
        0x0302 => "TLS 1.1".into(),
        other => format!("version {other:#06x}"),
    }
}

/// Suites that a server might have in place of ours.
pub(crate) const OTHER_SUITES: [(u16, &str); 17] = [
    (0x1303, "TLS 1.3 with ChaCha20-Poly1305"),
    (0xcca9, "ECDHE-ECDSA with ChaCha20-Poly1305"),
    (0xcca8, "ECDHE-RSA with ChaCha20-Poly1305"),
    (0xc023, "ECDHE-ECDSA with AES-128-CBC"),
    (0xc027, "ECDHE-RSA with AES-128-CBC"),
    (0xc024, "ECDHE-ECDSA with AES-256-CBC"),
    (0xc028, "ECDHE-RSA with AES-256-CBC"),
    (0xc009, "ECDHE-ECDSA with AES-128-CBC and SHA-1"),
    (0xc013, "ECDHE-RSA with AES-128-CBC and SHA-1"),
    (0xc00a, "ECDHE-ECDSA with AES-256-CBC and SHA-1"),
    (0xc014, "ECDHE-RSA with AES-256-CBC and SHA-1"),
    (0x009e, "finite-field DHE with AES-128-GCM"),
    (0x009f, "finite-field DHE with AES-256-GCM"),
    (0x009c, "RSA key transport with AES-128-GCM"),
    (0x009d, "RSA key transport with AES-256-GCM"),
    (0x002f, "RSA key transport with AES-128-CBC"),
    (0x0035, "RSA key transport with AES-256-CBC"),
];

fn suite_name(suite: u16) -> String {
    OTHER_SUITES
        .iter()
        .find(|(code, _)| *code == suite)
        .map_or_else(|| format!("suite {suite:#06x}"), |(_, name)| (*name).into())
}

fn group_name(group: u16) -> String {
    match group {
        25 => "P-521".into(),
        30 => "X448".into(),
        other => format!("group {other}"),
    }
}

/// What is wrong with a certificate chain. Each message continues "the server's certificate".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum CertificateError {
    /// It, or one above it, had expired at the given time.
    #[error("has expired")]
    Expired,
    /// It, or one above it, was not yet valid at the given time.
    #[error("is not valid yet")]
    NotYetValid,
    /// It does not cover this name.
    #[error("is not valid for the name {0}")]
    WrongName(String),
    /// No path leads from it to a trusted root.
    #[error("does not lead to a trusted root (unknown issuer)")]
    UnknownRoot,
    /// Its issuer may not issue certificates.
    #[error("was signed by a certificate that is not an authority")]
    IssuerIsNotAuthority,
    /// The key usage of an intermediate authority above it doesn't allow signing certificates.
    #[error("was signed with a key that is not for signing certificates")]
    IssuerKeyUsage,
    /// It, or one above it, is on one of the user's revocation lists.
    #[error("has been revoked")]
    Revoked,
    /// The user gave revocation lists, but it is outside the scope or the time of each.
    #[error(
        "is covered by none of the given revocation lists. It needs the one that it names, issued before the \
         certificate expired, and still current at the session"
    )]
    NoRevocationList,
    /// The user gave lists of an intermediate's issuer, but that intermediate is outside the scope or the time of each.
    #[error(
        "has an intermediate that is covered by none of the given revocation lists of its issuer. It needs the one \
         that it names, issued before the intermediate expired, and still current at the session"
    )]
    NoRevocationListForIssuer,
    /// Any other fault, in words.
    #[error("is invalid: {0}")]
    Other(String),
}

/// An alert's description code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alert(pub u8);

impl Alert {
    /// The orderly end of a connection.
    pub const CLOSE_NOTIFY: Self = Self(0);
    pub(crate) const INTERNAL_ERROR: Self = Self(80);
    pub(crate) const PROTOCOL_VERSION: Self = Self(70);
    pub(crate) const NO_APPLICATION_PROTOCOL: Self = Self(120);
    const USER_CANCELED: Self = Self(90);

    /// The alert that ended a connection, from all that the server sent. Java says user_canceled before
    /// its close_notify, which RFC 8446 section 6.1 allows.
    pub fn ending(alerts: &[u8]) -> Option<Self> {
        let mut alerts = alerts.as_chunks().0.iter().map(|&[_level, description]| Self(description));
        alerts.clone().find(|&alert| alert != Self::USER_CANCELED).or(alerts.next())
    }
}

impl fmt::Display for Alert {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.0 {
            0 => "close_notify",
            10 => "unexpected_message",
            20 => "bad_record_mac",
            22 => "record_overflow",
            40 => "handshake_failure",
            42 => "bad_certificate",
            47 => "illegal_parameter",
            49 => "access_denied",
            50 => "decode_error",
            51 => "decrypt_error",
            70 => "protocol_version",
            71 => "insufficient_security",
            80 => "internal_error",
            90 => "user_canceled",
            109 => "missing_extension",
            112 => "unrecognized_name",
            116 => "certificate_required",
            120 => "no_application_protocol",
            other => return write!(f, "number {other}"),
        })
    }
}
