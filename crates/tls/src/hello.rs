//! The two hellos: writing ours, and the rules for both.

use sha2::{Digest, Sha256};

use crate::browser::{self, Browser, HelloStyle, is_grease};
use crate::codec::{Reader, codes, kind, message, vector};
use crate::error::{Alert, Error, Lack};
use crate::mode::{CipherSuite, Group, Mode, Version};
use crate::pki::{SCHEMES, ServerName};
use crate::point::Point;
use crate::record::{self, ContentType, TLS12};

pub(crate) const P256: u16 = Group::P256.code();
pub(crate) const X25519: u16 = Group::X25519.code();
pub(crate) const P384: u16 = Group::P384.code();

/// Extension types.
pub(crate) mod extension {
    pub const SERVER_NAME: u16 = 0;
    pub const STATUS_REQUEST: u16 = 5;
    pub const SUPPORTED_GROUPS: u16 = 10;
    pub const EC_POINT_FORMATS: u16 = 11;
    pub const SIGNATURE_ALGORITHMS: u16 = 13;
    pub const ALPN: u16 = 16;
    pub const CERTIFICATE_TIMESTAMPS: u16 = 18;
    pub const EXTENDED_MASTER_SECRET: u16 = 23;
    pub const SESSION_TICKET: u16 = 35;
    pub const SUPPORTED_VERSIONS: u16 = 43;
    pub const COOKIE: u16 = 44;
    pub const PSK_MODES: u16 = 45;
    pub const KEY_SHARE: u16 = 51;
    pub const RENEGOTIATION_INFO: u16 = 0xff01;
}
use extension::*;

const ALPN_HTTP1: &[u8] = b"\x00\x09\x08http/1.1";
/// An empty `renegotiated_connection`: this is the connection's first handshake.
const FIRST_HANDSHAKE: &[u8] = &[0];
const MAX_EXTENSIONS: usize = 32;
const ONLY_TLS13: &[u8] = &[2, 3, 4];
/// How a server that has TLS 1.3 ends its random in TLS 1.2 (RFC 8446 section 4.1.3).
const HAS_TLS13: &[u8] = b"DOWNGRD\x01";

/// A mode, and a hello that makes a server choose it. The default is the cheapest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// What the server chooses.
    pub mode: Mode,
    /// What the hello looks like.
    pub style: HelloStyle,
    /// Those of a plain hello. TLS 1.2 has one list of curves for key exchange and certificates, so this may go beyond the mode's.
    pub(crate) groups: &'static [u16],
}

impl From<Mode> for Terms {
    /// For a server that has this mode, and no certificate on P-384 unless that is its group.
    fn from(mode: Mode) -> Self {
        let groups: &[u16] = match (mode.suite.version(), mode.group) {
            (_, Group::P256) => &[P256],
            (Version::Tls12, Group::X25519) => &[X25519, P256],
            (Version::Tls13, Group::X25519) => &[X25519],
            (Version::Tls12, Group::P384) => &[P384, P256],
            (Version::Tls13, Group::P384) => &[P384],
            // No plain hello has this group.
            (_, Group::X25519MlKem768) => {
                return Self { mode, style: HelloStyle::BrowserOneSuite, groups: &[] };
            }
        };
        Self { mode, style: HelloStyle::Plain, groups }
    }
}

impl Default for Terms {
    fn default() -> Self {
        Mode::default().into()
    }
}

impl Terms {
    /// For a server that chooses this mode from a hello of this style.
    pub fn new(mode: Mode, style: HelloStyle) -> Self {
        if style == HelloStyle::Plain { mode.into() } else { Self { mode, style, groups: &[] } }
    }

    /// A connection's first record. A browser's names TLS 1.0, as RFC 8446 section 5.1 allows.
    pub(crate) fn first_record(self, hello: &[u8]) -> Vec<u8> {
        let mut record = record::plain(ContentType::Handshake, hello);
        if self.style != HelloStyle::Plain {
            record[2] = 1;
        }
        record
    }

    /// Fails if `message` is a ServerHello that chose other terms from those that a browser's hello offers.
    pub(crate) fn check_choice(self, message: &[u8]) -> Result<(), Error> {
        let body = Reader::new(message, "handshake").optional(kind::SERVER_HELLO, "ServerHello")?;
        match body.filter(|_| self.style != HelloStyle::Plain).map(ServerHello::parse).transpose()? {
            Some(hello) if !self.mode.suite.codes().contains(&hello.suite) => Err(Error::OtherGroup),
            _ => Ok(()),
        }
    }

    /// What an alert means before the server has sent any message.
    pub(crate) fn refusal(self, alert: Option<Alert>) -> Error {
        match alert {
            Some(Alert::NO_APPLICATION_PROTOCOL) => Error::Lacks(Lack::Http1),
            alert => Error::Refused(self.mode, alert),
        }
    }
}

/// The parts of a ClientHello that vary. Only an inquiry goes beyond [`Offer::new`].
pub(crate) struct Offer {
    pub suites: Vec<u16>,
    pub groups: Vec<u16>,
    pub schemes: Vec<u16>,
    /// A key share makes it a hello of TLS 1.3.
    pub share: Option<Point>,
    /// The body of a HelloRetryRequest's extension.
    pub cookie: Option<Vec<u8>>,
    /// Takes the place of the lists and the share.
    pub browser: Option<Box<Browser>>,
}

impl Offer {
    pub fn new(terms: Terms, share: Option<Point>) -> Self {
        Self {
            suites: terms.mode.suite.codes(),
            groups: terms.groups.into(),
            schemes: SCHEMES.iter().map(|scheme| scheme.code).collect(),
            browser: (terms.style != HelloStyle::Plain).then(|| Browser::new(terms, share.as_ref()).into()),
            share,
            cookie: None,
        }
    }

    /// The ClientHello message.
    pub fn encode(&self, name: &ServerName, random: &[u8; 32]) -> Vec<u8> {
        let mut extensions = Vec::from_iter(server_name(name).map(|body| (SERVER_NAME, body)));
        extensions.extend(self.cookie.clone().map(|cookie| (COOKIE, cookie)));
        let status_request = (STATUS_REQUEST, vec![1, 0, 0, 0, 0]);
        let alpn = (ALPN, ALPN_HTTP1.into());
        let (mut session_id, mut suites) = (Vec::new(), &self.suites);
        if let Some(browser) = &self.browser {
            extensions.extend([status_request, alpn]);
            extensions = browser.mingle(extensions);
            (session_id, suites) = (browser.session_id.clone(), &browser.suites);
        } else {
            if let Some(Point { group, bytes }) = &self.share {
                // Middleboxes expect one (RFC 8446 appendix D.4). It names no session.
                session_id = Sha256::digest(random).to_vec();
                let share = [group.code().to_be_bytes().into(), vector(2, bytes)].concat();
                extensions.extend([(SUPPORTED_VERSIONS, ONLY_TLS13.into()), (KEY_SHARE, vector(2, &share))]);
            } else {
                extensions.extend(tls12_extensions());
            }
            let groups = (SUPPORTED_GROUPS, codes(2, &self.groups));
            extensions.extend([
                status_request,
                groups,
                alpn,
                (SIGNATURE_ALGORITHMS, codes(2, &self.schemes)),
            ]);
        }
        let extensions =
            extensions.iter().flat_map(|(ty, body)| [ty.to_be_bytes().into(), vector(2, body)].concat());
        let parts = [
            &TLS12.to_be_bytes()[..],
            random,
            &vector(1, &session_id),
            &codes(2, suites),
            &vector(1, &[0]),
            &vector(2, &extensions.collect::<Vec<_>>()),
        ];
        message(kind::CLIENT_HELLO, &parts.concat())
    }
}

/// What a hello that offers TLS 1.2 has for that version.
pub(crate) fn tls12_extensions() -> [(u16, Vec<u8>); 3] {
    [
        (RENEGOTIATION_INFO, FIRST_HANDSHAKE.into()),
        (EXTENDED_MASTER_SECRET, Vec::new()),
        (EC_POINT_FORMATS, vec![1, 0]),
    ]
}

/// Whether a plain hello of this version may have this extension.
fn is_plain(version: Version, ty: u16, body: &[u8]) -> bool {
    match (version, ty) {
        (_, ALPN | SERVER_NAME | STATUS_REQUEST | SUPPORTED_GROUPS | SIGNATURE_ALGORITHMS) => true,
        (Version::Tls12, EXTENDED_MASTER_SECRET | SESSION_TICKET) => body.is_empty(),
        (Version::Tls12, RENEGOTIATION_INFO | EC_POINT_FORMATS) => true,
        (Version::Tls13, SUPPORTED_VERSIONS | KEY_SHARE | COOKIE) => true,
        _ => false,
    }
}

/// Whether a browser's hello may have this extension.
fn is_browsers(ty: u16, body: &[u8]) -> bool {
    match ty {
        CERTIFICATE_TIMESTAMPS => body.is_empty(),
        PSK_MODES => body == browser::RESUMES_WITH_DHE,
        RENEGOTIATION_INFO => body == FIRST_HANDSHAKE,
        _ if is_grease(ty) => matches!(body, [] | [0]),
        _ => is_plain(Version::Tls12, ty, body) || is_plain(Version::Tls13, ty, body),
    }
}

/// The body of the `server_name` extension. RFC 6066 leaves it out for an IP address.
fn server_name(name: &ServerName) -> Option<Vec<u8>> {
    name.dns().map(|host| vector(2, &[vec![0], vector(2, host.as_bytes())].concat()))
}

/// A hello's extensions, each type at most once.
pub(crate) struct Extensions<'a>(Vec<(u16, &'a [u8])>);

impl<'a> Extensions<'a> {
    pub fn parse(tail: Reader<'a>) -> Result<Self, Error> {
        let mut found = Self(Vec::new());
        let mut list = if tail.is_empty() { tail } else { tail.last_vector(2)? };
        while !list.is_empty() {
            let ty = list.u16()?;
            let body = list.vector(2)?;
            if found.has(ty) || found.0.len() == MAX_EXTENSIONS {
                return Err(list.malformed());
            }
            found.0.push((ty, body.rest()));
        }
        Ok(found)
    }

    pub fn get(&self, ty: u16) -> Option<&'a [u8]> {
        self.0.iter().find(|(found, _)| *found == ty).map(|(_, body)| *body)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, ty: u16) -> bool {
        self.get(ty).is_some()
    }
}

/// A ClientHello that starts a fresh connection to the expected server.
pub(crate) struct ClientHello<'a> {
    pub random: [u8; 32],
    pub session_id: &'a [u8],
    pub extensions: Extensions<'a>,
}

impl<'a> ClientHello<'a> {
    /// The verifier reads a hello that the prover wrote, so it admits only extensions whose meaning it knows:
    /// another might make the server take the session for something else.
    pub fn check(mut body: Reader<'a>, version: Version, name: &ServerName) -> Result<Self, Error> {
        let legacy_version = body.u16()?;
        let random = body.array()?;
        let session_id = body.vector(1)?.rest();
        let suites = body.vector(2)?.codes()?;
        let compression = body.vector(1)?;
        let extensions = Extensions::parse(body)?;
        let versions = extensions.get(SUPPORTED_VERSIONS);
        let is_browser = versions.is_some_and(browser::offers_both_versions);
        let has_version = is_browser || versions == (version == Version::Tls13).then_some(ONLY_TLS13);
        let has_our_suites = suites.iter().all(|&code| match is_browser {
            true => is_grease(code) || browser::SUITES.contains(&code),
            false => CipherSuite::find(code, version).is_some(),
        });
        if legacy_version != TLS12 || !has_version || !has_our_suites || compression.rest() != [0] {
            return Err(Error::Violation("the ClientHello offers another version, suite or compression"));
        }
        if version == Version::Tls12 && !session_id.is_empty() {
            return Err(Error::Violation("the ClientHello offers to resume a session"));
        }
        if version == Version::Tls12 && extensions.get(RENEGOTIATION_INFO) != Some(FIRST_HANDSHAKE) {
            return Err(Error::Violation("the ClientHello has no empty renegotiation_info"));
        }
        if extensions.get(SERVER_NAME) != server_name(name).as_deref() {
            return Err(Error::OtherServerName);
        }
        // By this alone can a file or mail server that shares the certificate tell that it isn't meant.
        if extensions.get(ALPN) != Some(ALPN_HTTP1) {
            return Err(Error::Violation("the ClientHello does not ask for HTTP/1.1"));
        }
        let is_known = |&(ty, body): &(u16, &[u8])| {
            if is_browser { is_browsers(ty, body) } else { is_plain(version, ty, body) }
        };
        if !extensions.0.iter().all(is_known) {
            return Err(Error::Violation("the ClientHello has an extension that is not allowed"));
        }
        Ok(Self { random, session_id, extensions })
    }

    /// Checks the extensions with which the server answers this hello, in the version that it chose.
    pub fn check_answers(&self, version: Version, answers: &Extensions<'_>) -> Result<(), Error> {
        for &(ty, body) in &answers.0 {
            if !self.extensions.has(ty) {
                return Err(Error::Violation("the server sent an extension that was not offered"));
            }
            if !is_plain(version, ty, &[]) && (version, ty) != (Version::Tls12, CERTIFICATE_TIMESTAMPS) {
                return Err(Error::Violation("the server sent an extension that its version has no use for"));
            }
            match ty {
                ALPN if body != ALPN_HTTP1 => return Err(Error::Lacks(Lack::Http1)),
                SERVER_NAME | STATUS_REQUEST | EXTENDED_MASTER_SECRET | SESSION_TICKET => {
                    Reader::new(body, "extension of the server").end()?;
                }
                EC_POINT_FORMATS
                    if !Reader::new(body, "ec_point_formats").last_vector(1)?.rest().contains(&0) =>
                {
                    return Err(Error::Violation("the server refuses uncompressed points"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// A ServerHello or a HelloRetryRequest, parsed but not yet judged.
pub(crate) struct ServerHello<'a> {
    legacy_version: u16,
    pub random: [u8; 32],
    pub session_id: &'a [u8],
    suite: u16,
    compression: u8,
    pub extensions: Extensions<'a>,
}

impl<'a> ServerHello<'a> {
    pub fn parse(mut body: Reader<'a>) -> Result<Self, Error> {
        let hello = Self {
            legacy_version: body.u16()?,
            random: body.array()?,
            session_id: body.vector(1)?.rest(),
            suite: body.u16()?,
            compression: body.u8()?,
            extensions: Extensions::parse(body)?,
        };
        if hello.session_id.len() > 32 { Err(body.malformed()) } else { Ok(hello) }
    }

    /// Checks the version and the suite, and in TLS 1.2 that this is the connection's first handshake.
    pub fn check(&self, version: Version) -> Result<&'static CipherSuite, Error> {
        if self.legacy_version < TLS12 {
            return Err(Error::Lacks(Lack::OldVersion(self.legacy_version)));
        }
        let selected = (version == Version::Tls13).then_some(&ONLY_TLS13[1..]);
        if self.legacy_version != TLS12
            || self.extensions.get(SUPPORTED_VERSIONS) != selected
            || self.compression != 0
        {
            return Err(Error::Violation("the server chose a version or compression that was not offered"));
        }
        let suite = CipherSuite::find(self.suite, version).ok_or(Error::Lacks(Lack::Suite(self.suite)))?;
        // Without this a prover could send half a request alone, and renegotiate into the notarized half.
        match (version, self.extensions.get(RENEGOTIATION_INFO)) {
            (Version::Tls13, _) | (_, Some(FIRST_HANDSHAKE)) => Ok(suite),
            (_, Some(_)) => Err(Error::Violation("the handshake renegotiates an earlier one")),
            (_, None) => Err(Error::Lacks(Lack::SecureRenegotiation)),
        }
    }

    /// The version that it claims.
    pub fn version(&self) -> Version {
        if self.extensions.has(SUPPORTED_VERSIONS) { Version::Tls13 } else { Version::Tls12 }
    }

    /// Whether this hello of TLS 1.2 says that the server has TLS 1.3 too.
    pub fn has_tls13(&self) -> bool {
        self.random.ends_with(HAS_TLS13)
    }

    /// What this hello of TLS 1.2 says of the server's cache.
    pub fn caching(&self) -> Caching {
        match (self.session_id.is_empty(), self.has_tls13()) {
            (true, _) => Caching::None,
            (false, false) => Caching::Unavoidable,
            (false, true) => Caching::Avoidable,
        }
    }
}

/// Whether a server may keep a TLS 1.2 session under its public id.
///
/// Whoever repeats that id in another hello may be given a ticket, which holds the session's master secret under a key
/// of the server's. If that key is weak or has leaked, the borrower has the session's keys before it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    /// The session has no id, or is of TLS 1.3.
    None,
    /// It has an id, and the server has nothing newer than TLS 1.2.
    Unavoidable,
    /// It has an id, though the server has TLS 1.3, whose tickets don't reveal the connection that they came from.
    Avoidable,
}

impl Caching {
    /// Fails if a new session must use TLS 1.3 instead.
    pub(crate) fn check(self) -> Result<(), Error> {
        if self == Self::Avoidable { Err(Error::Lacks(Lack::UncachedSession)) } else { Ok(()) }
    }
}

/// A group that the server chose.
pub(crate) fn chosen_group(code: u16, version: Version) -> Result<Group, Error> {
    Group::find(code, version).ok_or(Error::Lacks(Lack::Group(code)))
}
