//! Turns [`Options`] into a rustls configuration.

use std::io;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey};
use rustls::{RootCertStore, ServerConfig, SignatureAlgorithm, SignatureScheme, SupportedCipherSuite};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

use crate::{ClientCertificate, ExtendedMaster, Identity, Only, Options, Signature, hybrid::Hybrid, legacy};

/// A well-formed OCSP response whose status is `tryLater`.
const STAPLE: [u8; 5] = [0x30, 3, 0x0a, 1, 3];

pub(crate) fn config(options: &Options, identity: &Identity) -> io::Result<ServerConfig> {
    build(options, identity).map_err(io::Error::other)
}

fn build(
    options: &Options,
    identity: &Identity,
) -> Result<ServerConfig, Box<dyn std::error::Error + Send + Sync>> {
    let only = |only| options.only.contains(&only);
    let groups =
        [(Only::X25519, kx_group::X25519), (Only::P384, kx_group::SECP384R1), (Only::Hybrid, &Hybrid)];
    let group =
        groups.into_iter().find(|&(name, _)| only(name)).map_or(kx_group::SECP256R1, |(_, group)| group);
    #[expect(deprecated, reason = "the groups are set here")]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: suites(options),
        kx_groups: vec![group],
        ..ring::default_provider()
    });
    let version = if only(Only::Tls13) { &rustls::version::TLS13 } else { &rustls::version::TLS12 };
    let versions = if options.also_tls13 { rustls::ALL_VERSIONS } else { &[version] };
    let builder = ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(versions)?;

    let builder = builder.with_client_cert_verifier(match options.client_certificate {
        None => WebPkiClientVerifier::no_client_auth(),
        Some(wish) => {
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_slice(identity.ca_pem.as_bytes())?)?;
            let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
            if wish == ClientCertificate::Optional { verifier.allow_unauthenticated() } else { verifier }
                .build()?
        }
    });

    let sent = if options.chain == crate::Chain::Incomplete { 1 } else { usize::MAX };
    let cert =
        CertificateDer::pem_slice_iter(identity.chain_pem.as_bytes()).take(sent).collect::<Result<_, _>>()?;
    let mut key =
        ring::sign::any_supported_type(&PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes())?)?;
    if let Some(signature) = options.signature.filter(|_| key.algorithm() == SignatureAlgorithm::RSA) {
        key = Arc::new(OneScheme { key, scheme: scheme(signature) });
    }
    let certified = CertifiedKey { cert, key, ocsp: options.staple.then(|| STAPLE.into()) };

    let mut config = builder.with_cert_resolver(Arc::new(SingleCertAndKey::from(certified)));
    config.require_ems = options.extended_master == ExtendedMaster::Required;
    if !options.no_alpn {
        config.alpn_protocols = vec![if only(Only::Http2) { "h2" } else { "http/1.1" }.into()];
    }
    if !options.session_cache {
        config.session_storage = Arc::new(NoServerSessionStorage {});
    }
    if options.tickets {
        config.ticketer = ring::Ticketer::new()?;
    }
    Ok(config)
}

fn suites(options: &Options) -> Vec<SupportedCipherSuite> {
    use cipher_suite::*;
    let standard = [TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256];
    match [Only::Tls13, Only::Aes256, Only::Chacha20].map(|only| options.only.contains(&only)) {
        [true, true, _] => vec![TLS13_AES_256_GCM_SHA384],
        [true, ..] => vec![TLS13_AES_128_GCM_SHA256],
        [_, true, _] if options.also_tls13 => {
            vec![TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, TLS13_AES_256_GCM_SHA384]
        }
        [_, true, _] => {
            vec![TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384]
        }
        [.., true] => {
            vec![TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256, TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256]
        }
        _ if options.extended_master == ExtendedMaster::Unknown => standard.map(legacy::suite).into(),
        _ if options.also_tls13 => [&standard[..], &[TLS13_AES_128_GCM_SHA256]].concat(),
        _ => standard.into(),
    }
}

fn scheme(signature: Signature) -> SignatureScheme {
    match signature {
        Signature::Pkcs1Sha256 => SignatureScheme::RSA_PKCS1_SHA256,
        Signature::Pkcs1Sha384 => SignatureScheme::RSA_PKCS1_SHA384,
        Signature::Pkcs1Sha512 => SignatureScheme::RSA_PKCS1_SHA512,
        Signature::PssSha256 => SignatureScheme::RSA_PSS_SHA256,
        Signature::PssSha384 => SignatureScheme::RSA_PSS_SHA384,
        Signature::PssSha512 => SignatureScheme::RSA_PSS_SHA512,
    }
}

/// A key that signs in one way only.
#[derive(Debug)]
struct OneScheme {
    key: Arc<dyn SigningKey>,
    scheme: SignatureScheme,
}

impl SigningKey for OneScheme {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme).then(|| self.key.choose_scheme(&[self.scheme]))?
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        self.key.algorithm()
    }
}
