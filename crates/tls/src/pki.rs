//! Server names, trusted roots, and the checks of a chain and of a signature.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use rustls_pki_types::{CertificateDer, SignatureVerificationAlgorithm, TrustAnchor, UnixTime};
use sha2::{Digest, Sha256};
use webpki::ring as algorithms;
use webpki::{EndEntityCert, KeyUsage, RevocationOptions, VerifiedPath};

use crate::authorities::{FORMER, Former};
use crate::error::{CertificateError, Error, Lack};
use crate::hello::{Caching, Extensions, extension};
use crate::intermediate::Intermediate;
use crate::issuers::{SIGNS_CERTIFICATES, SIGNS_HANDSHAKES, allows};
use crate::mode::{Signer, Version};
use crate::revocation::{
    NO_LIST_FOR_ISSUER, RevocationList, check_revocation, is_signed_by_another, still_needed,
};

const MAX_CERTIFICATES: usize = 64;
/// The path builder has no error for an issuer's key usage, so the nearest one stands for it.
const BAD_KEY_USAGE: webpki::Error = webpki::Error::ExtensionValueInvalid;

/// A DNS name, in lower case and without a final dot, or an IP address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerName(rustls_pki_types::ServerName<'static>);

impl ServerName {
    pub(crate) fn dns(&self) -> Option<&str> {
        match &self.0 {
            rustls_pki_types::ServerName::DnsName(name) => Some(name.as_ref()),
            _ => None,
        }
    }
}

impl FromStr for ServerName {
    type Err = Error;

    /// Takes a host as a URL spells it, without the port. An IPv6 address may have its brackets.
    fn from_str(host: &str) -> Result<Self, Error> {
        let address = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
        let name = match address {
            Some(address) => address.parse::<std::net::Ipv6Addr>().ok().map(Into::into),
            None if host.ends_with("..") => None,
            None => host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase().try_into().ok(),
        };
        name.map(Self).ok_or_else(|| Error::BadName(host.into()))
    }
}

impl fmt::Display for ServerName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.to_str())
    }
}

/// The certificate authorities that may vouch for a server. The default is Mozilla's list, and for
/// earlier sessions those that have left it since.
#[derive(Clone)]
pub struct Roots {
    anchors: Cow<'static, [TrustAnchor<'static>]>,
    pub(crate) former: Vec<Former>,
    /// The user's own certificates, any of which a server may present as its own.
    pinned: Vec<CertificateDer<'static>>,
    intermediates: Vec<Intermediate>,
    pub(crate) revocation_lists: Vec<Arc<RevocationList>>,
    /// Lists that the user's files no longer have. Nobody could mend one, so it counts only if its signature holds.
    kept_lists: Vec<Arc<RevocationList>>,
    checks_key_usage: bool,
}

impl Default for Roots {
    fn default() -> Self {
        Self {
            anchors: webpki_roots::TLS_SERVER_ROOTS.into(),
            former: FORMER.clone(),
            pinned: Vec::new(),
            intermediates: Vec::new(),
            revocation_lists: Vec::new(),
            kept_lists: Vec::new(),
            checks_key_usage: true,
        }
    }
}

impl fmt::Debug for Roots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Roots({})", self.anchors.len())
    }
}

impl Roots {
    /// Trusts the certificates in a PEM file and no others, as curl's `--cacert` does.
    pub fn from_pem(pem: &[u8]) -> Result<Self, Error> {
        let pinned = crate::pem::certificates(pem)
            .map_err(|error| Error::BadRoots(format!("is not valid PEM: {error}")))?;
        if pinned.is_empty() {
            return Err(Error::BadRoots("holds no PEM certificate".into()));
        }
        let anchors = (pinned.iter())
            .map(|certificate| webpki::anchor_from_trusted_cert(certificate).map(|anchor| anchor.to_owned()))
            .collect::<Result<_, _>>()
            .map_err(|error| Error::BadRoots(format!("holds a certificate that does not parse: {error}")))?;
        Ok(Self { anchors, former: Vec::new(), pinned, ..Self::default() })
    }

    /// Adds the certificate revocation lists in a PEM text. Once there is one, a server's own certificate
    /// needs a list that covers it, by scope and by time. So does an intermediate, if any list is of its issuer's. No
    /// certificate of the chain may be on any list.
    pub fn add_revocation_lists(&mut self, pem: &[u8]) -> Result<(), Error> {
        self.revocation_lists.extend(RevocationList::all_in(pem)?.into_iter().map(Arc::new));
        Ok(())
    }

    /// Keeps each revocation list of `earlier` until the signature of one that replaces it has held, and returns whether any
    /// is newer than its own. A list replaces those of the same issuer, key and distribution point that are no newer.
    pub fn keep_revocation_lists(&mut self, earlier: &Self) -> bool {
        let seen = earlier.revocation_lists.iter().chain(&earlier.kept_lists);
        self.kept_lists = still_needed(&self.revocation_lists, seen);
        self.kept_lists.iter().any(|list| !self.revocation_lists.iter().any(|it| it.replaces(list)))
    }

    /// These roots, reading each chain as if the server had also sent `intermediates`.
    pub fn with_intermediates<'a>(&self, intermediates: impl IntoIterator<Item = &'a Intermediate>) -> Self {
        let mut roots = self.clone();
        roots.intermediates.extend(intermediates.into_iter().cloned());
        roots
    }

    /// A handshake's `transcript` as a proof records it: after the intermediates that were added to these roots,
    /// so that a verifier has them too.
    pub fn record(&self, transcript: &[u8]) -> Vec<u8> {
        self.intermediates.iter().flat_map(Intermediate::encode).chain(transcript.iter().copied()).collect()
    }

    /// These roots, judging a chain as releases before 0.3.0 did, so that an auditor can open their proofs.
    pub fn ignoring_key_usage(&self) -> Self {
        Self { checks_key_usage: false, ..self.clone() }
    }

    /// Checks a chain, the server's own certificate first and the others in any order.
    pub(crate) fn check<'a>(
        &self,
        chain: &'a [CertificateDer<'a>],
        name: &ServerName,
        time_ms: u64,
    ) -> Result<Leaf<'a>, Error> {
        if chain.len() > MAX_CERTIFICATES {
            return Err(Error::Violation("the server sent more than 64 certificates"));
        }
        let (own, others) = chain.split_first().ok_or(Error::Violation("the server sent no certificate"))?;
        let others = &Vec::from_iter(others.iter().chain(self.intermediates.iter().map(|it| &it.0)).cloned());
        let refused = |error| Error::Certificate(describe(error, name));
        let leaf = EndEntityCert::try_from(own).map_err(refused)?;
        let time = UnixTime::since_unix_epoch(Duration::from_millis(time_ms));
        let all = webpki::ALL_VERIFICATION_ALGS;
        let usage = KeyUsage::server_auth();
        let former =
            self.former.iter().filter(|former| time_ms < former.left_ms).map(|former| &former.anchor);
        let anchors: Vec<_> = self.anchors.iter().chain(former).cloned().collect();
        let may_use =
            |certificate: &[u8], bit| !self.checks_key_usage || allows(certificate, bit) == Ok(true);
        let search = |issuers: &[CertificateDer<'_>],
                      revocation: Option<RevocationOptions<'_>>,
                      takes: &Takes| {
            let check = |path: &VerifiedPath<'_>| {
                let path = Vec::from_iter(path.intermediate_certificates().map(|it| it.der().into_owned()));
                if !path.iter().all(|issuer| may_use(issuer, SIGNS_CERTIFICATES)) {
                    return Err(BAD_KEY_USAGE);
                }
                if takes(path) { Ok(()) } else { Err(webpki::Error::UnknownIssuer) }
            };
            leaf.verify_for_usage(all, &anchors, issuers, time, usage, revocation, Some(&check)).map(drop)
        };
        // An issuer's key may have several certificates, and the borrower can add one. So every path counts.
        let check_every_path = || {
            let paths = RefCell::new(Vec::new());
            let note = |path| {
                paths.borrow_mut().push(path);
                false
            };
            search(others, None, &note).or_else(|error| if gave_up(&error) { Err(error) } else { Ok(()) })?;
            paths.into_inner().iter().try_for_each(|path| {
                let chain = Vec::from_iter([own].into_iter().chain(path));
                check_revocation(&chain, (&self.revocation_lists, &self.kept_lists), time_ms, |list| {
                    search(path, Some(list), &|found| found == *path)
                })
            })
        };
        match search(others, None, &|_| true) {
            Ok(()) if self.revocation_lists.is_empty() && self.kept_lists.is_empty() => {}
            Ok(()) => check_every_path().map_err(|error| match is_signed_by_another(&error) {
                true => Error::BadRevocationList(
                    "of an issuer of the server's certificate has a wrong signature".into(),
                ),
                false => refused(error),
            })?,
            // `openssl req -x509` marks its self-signed certificates as authorities. curl accepts one that
            // is in the CA file, and so do we. The dates are checked before this error can arise.
            Err(webpki::Error::CaUsedAsEndEntity) if self.pinned.contains(own) => {
                if !self.revocation_lists.is_empty() {
                    let words = "it is self-signed, so no revocation list can vouch for it";
                    return Err(Error::Certificate(CertificateError::Other(words.into())));
                }
            }
            Err(error) => return Err(refused(error)),
        }
        leaf.verify_is_valid_for_subject_name(&name.0).map_err(refused)?;
        // A certificate that the user trusts by itself is often an authority's, which lists other usages.
        if !(may_use(own, SIGNS_HANDSHAKES) || self.pinned.contains(own)) {
            return Err(Error::Certificate(CertificateError::Other("its key is not for signing".into())));
        }
        Ok(Leaf(leaf))
    }
}

/// Whether a search for a path may end at the one with these intermediates.
type Takes<'a> = dyn Fn(Vec<CertificateDer<'static>>) -> bool + 'a;

/// Whether the search for a path ran into its limit of work.
fn gave_up(error: &webpki::Error) -> bool {
    use webpki::Error::*;
    matches!(
        error,
        MaximumSignatureChecksExceeded
            | MaximumPathBuildCallsExceeded
            | MaximumNameConstraintComparisonsExceeded
    )
}

fn describe(error: webpki::Error, name: &ServerName) -> CertificateError {
    use webpki::Error::*;
    let words = match error {
        CertExpired { .. } => return CertificateError::Expired,
        CertNotValidYet { .. } => return CertificateError::NotYetValid,
        CertNotValidForName(_) => return CertificateError::WrongName(name.to_string()),
        UnknownIssuer | CaUsedAsEndEntity => return CertificateError::UnknownRoot,
        error if error == BAD_KEY_USAGE => return CertificateError::IssuerKeyUsage,
        CertRevoked => return CertificateError::Revoked,
        UnknownRevocationStatus => return CertificateError::NoRevocationList,
        error if error == NO_LIST_FOR_ISSUER => return CertificateError::NoRevocationListForIssuer,
        EndEntityUsedAsCa => return CertificateError::IssuerIsNotAuthority,
        error if gave_up(&error) => "its chain has too many paths to search",
        CertDistrusted => "its authority is no longer trusted",
        InvalidSignatureForPublicKey | SignatureAlgorithmMismatch => "an issuer's signature is wrong",
        UnsupportedSignatureAlgorithmContext(_) | UnsupportedSignatureAlgorithmForPublicKeyContext(_) => {
            "its chain uses an unsupported signature algorithm"
        }
        RequiredEkuNotFoundContext(_) | EmptyEkuExtension => "it is not meant for a server",
        NameConstraintViolation => "its issuer may not certify that name",
        PathLenConstraintViolated | MaximumPathDepthExceeded => "its chain is longer than is allowed",
        UnsupportedCriticalExtension => "its chain has a critical extension that is unknown here",
        UnsupportedCertVersion => "its chain has a certificate that is older than version 3",
        IssuerNotCrlSigner => "a revocation list was signed with a key that is not for signing them",
        UnsupportedCrlSignatureAlgorithmContext(_) => {
            "a revocation list uses an unsupported signature algorithm"
        }
        _ => "a certificate of its chain is malformed",
    };
    CertificateError::Other(words.into())
}

/// A signature scheme that we offer.
#[derive(Clone, Copy)]
pub(crate) struct Scheme {
    pub code: u16,
    pub name: &'static str,
    signer: Signer,
    /// TLS 1.2's ECDSA schemes fix the hash but not the curve, hence a list. TLS 1.3 takes only the first.
    algorithms: &'static [&'static dyn SignatureVerificationAlgorithm],
}

macro_rules! scheme {
    ($code:literal, $name:literal, $signer:ident, $($algorithm:ident),+) => {
        Scheme { code: $code, name: $name, signer: Signer::$signer, algorithms: &[$(algorithms::$algorithm),+] }
    };
}

pub(crate) static SCHEMES: [Scheme; 9] = [
    scheme!(0x0403, "ECDSA with SHA-256", Elliptic, ECDSA_P256_SHA256, ECDSA_P384_SHA256),
    scheme!(0x0503, "ECDSA with SHA-384", Elliptic, ECDSA_P384_SHA384, ECDSA_P256_SHA384),
    scheme!(0x0807, "Ed25519", Elliptic, ED25519),
    scheme!(0x0804, "RSA-PSS with SHA-256", Rsa, RSA_PSS_2048_8192_SHA256_LEGACY_KEY),
    scheme!(0x0805, "RSA-PSS with SHA-384", Rsa, RSA_PSS_2048_8192_SHA384_LEGACY_KEY),
    scheme!(0x0806, "RSA-PSS with SHA-512", Rsa, RSA_PSS_2048_8192_SHA512_LEGACY_KEY),
    scheme!(0x0401, "RSA PKCS#1 with SHA-256", Rsa, RSA_PKCS1_2048_8192_SHA256),
    scheme!(0x0501, "RSA PKCS#1 with SHA-384", Rsa, RSA_PKCS1_2048_8192_SHA384),
    scheme!(0x0601, "RSA PKCS#1 with SHA-512", Rsa, RSA_PKCS1_2048_8192_SHA512),
];

impl Scheme {
    /// The scheme with this code, which must suit the cipher suite's kind of key. TLS 1.3 has no such kind.
    pub fn find(code: u16, signer: Option<Signer>) -> Result<Self, Error> {
        const PKCS1: u8 = 1;
        let scheme =
            *SCHEMES.iter().find(|scheme| scheme.code == code).ok_or(Error::Lacks(Lack::Signature(code)))?;
        match signer {
            Some(signer) if signer == scheme.signer => Ok(scheme),
            None if code as u8 != PKCS1 => Ok(Self { algorithms: &scheme.algorithms[..1], ..scheme }),
            _ => Err(Error::Violation("the signature is not of the cipher suite's kind")),
        }
    }
}

/// A server's certificate that passed [`Roots::check`].
pub(crate) struct Leaf<'a>(EndEntityCert<'a>);

/// Who answered, as far as a handshake shows. TLS can't tell apart services that share a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Every DNS name in the server's own certificate, wildcards included.
    pub names: Vec<String>,
    /// SHA-256 of that certificate's SubjectPublicKeyInfo.
    pub key_sha256: [u8; 32],
    /// Whether the client may have presented a certificate of its own, unseen. Only TLS 1.3 allows that.
    pub may_know_client: bool,
    /// The version of TLS.
    pub version: Version,
    /// Whether the server agreed to HTTP/1.1 by ALPN.
    pub alpn: bool,
    /// Whether the client asked for a TLS 1.2 session ticket, which carries the master secret across the
    /// client's link under a key of the server's. Releases before 0.3.0 did.
    pub asked_for_ticket: bool,
    /// Whether the server may give such a ticket to another connection.
    pub caching: Caching,
}

impl Leaf<'_> {
    /// The server whose checked extensions are `answers`, facing a client with no certificate and no ticket.
    pub fn peer(&self, version: Version, answers: &Extensions<'_>) -> Peer {
        Peer {
            names: self.0.valid_dns_names().map(str::to_ascii_lowercase).collect(),
            key_sha256: Sha256::digest(self.0.subject_public_key_info()).into(),
            may_know_client: false,
            version,
            alpn: answers.has(extension::ALPN),
            asked_for_ticket: false,
            caching: Caching::None,
        }
    }

    pub fn check_signature(&self, scheme: Scheme, message: &[u8], signature: &[u8]) -> Result<(), Error> {
        for algorithm in scheme.algorithms {
            match self.0.verify_signature(*algorithm, message, signature) {
                Ok(()) => return Ok(()),
                Err(webpki::Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_)) => {}
                Err(_) => return Err(Error::BadSignature),
            }
        }
        Err(Error::Lacks(Lack::Signature(scheme.code)))
    }
}
