//! The fake certificate authority, and the chains that it issues.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};

use base64::{Engine, prelude::BASE64_STANDARD};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rsa::pkcs8::EncodePrivateKey;
use sha2::{Digest, Sha256};
use time::{Duration, OffsetDateTime};

use crate::{Chain, Key, Options, Signature};

/// A server's certificates and key, in PEM, as any other server would take them too.
#[derive(Clone)]
pub struct Identity {
    /// The root that clients should trust.
    pub ca_pem: String,
    /// What the server sends, its own certificate first.
    pub chain_pem: String,
    /// The server's private key.
    pub key_pem: String,
}

impl Identity {
    /// The SHA-256 of the server's public key in Base64, by which Chromium can be told to trust it.
    pub fn key_pin(&self) -> io::Result<String> {
        let key = KeyPair::from_pem(&self.key_pem).map_err(io::Error::other)?;
        Ok(BASE64_STANDARD.encode(Sha256::digest(key.subject_public_key_info())))
    }

    /// Makes a new authority and has it issue the chain that `options` describe.
    pub fn make(options: &Options) -> io::Result<Self> {
        issue(options).map_err(io::Error::other)
    }

    /// Reads `ca.pem`, `chain.pem` and `key.pem` from `dir`, or makes them there.
    pub fn load_or_make(dir: &Path, options: &Options) -> io::Result<Self> {
        let [key, chain, ca] = ["key.pem", "chain.pem", "ca.pem"].map(|name| dir.join(name));
        if ca.exists() {
            let read = std::fs::read_to_string::<&Path>;
            return Ok(Self { ca_pem: read(&ca)?, chain_pem: read(&chain)?, key_pem: read(&key)? });
        }
        let identity = Self::make(options)?;
        std::fs::create_dir_all(dir)?;
        let mut secret = std::fs::File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut secret, 0o600);
        secret.write(true).create(true).truncate(true).open(key)?.write_all(identity.key_pem.as_bytes())?;
        std::fs::write(chain, &identity.chain_pem)?;
        // Last, because its presence says that the others are there.
        std::fs::write(ca, &identity.ca_pem)?;
        Ok(identity)
    }
}

/// A subject and its key, before anyone has signed for them.
struct Subject {
    params: CertificateParams,
    key: KeyPair,
}

impl Subject {
    fn new(common_name: &str, names: Vec<String>, key: KeyPair) -> Result<Self, rcgen::Error> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.serial_number = Some((rand::random::<u64>() >> 1).into());
        params.use_authority_key_identifier_extension = true;
        Ok(Self { params, key }.valid(-2, 365))
    }

    fn authority(common_name: &'static str, options: &Options) -> Result<Self, rcgen::Error> {
        let key = key_pair(options.authority_key, options.signature, common_name)?;
        let mut subject = Self::new(common_name, Vec::new(), key)?.valid(-30, 3650);
        subject.params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        subject.params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(subject)
    }

    /// Valid between these numbers of days from now.
    fn valid(mut self, from: i64, to: i64) -> Self {
        let now = OffsetDateTime::now_utc();
        self.params.not_before = now + Duration::days(from);
        self.params.not_after = now + Duration::days(to);
        self
    }

    fn signed_by(&self, issuer: &Self) -> Result<String, rcgen::Error> {
        Ok(self.params.signed_by(&self.key, &Issuer::from_params(&issuer.params, &issuer.key))?.pem())
    }
}

fn server(options: &Options) -> Result<Subject, rcgen::Error> {
    let host = &options.host;
    let names = match options.chain {
        Chain::WrongName => vec!["elsewhere.test".into()],
        Chain::Wildcard => vec![format!("*.{}", host.split_once('.').map_or("", |(_, parent)| parent))],
        Chain::Large => (0..900).map(|i| format!("branch-{i}.harbor.test")).chain([host.clone()]).collect(),
        _ if host.parse::<std::net::IpAddr>().is_ok() => vec![host.clone()],
        _ => vec![host.clone(), format!("www.{host}"), format!("api.{host}")],
    };
    let mut server = Subject::new("Harbor Savings", names, key_pair(options.key, None, "server")?)?;
    server.params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok(match options.chain {
        Chain::Expired | Chain::SelfSignedExpired => server.valid(-20, -1),
        Chain::NotYetValid => server.valid(1, 365),
        _ => server,
    })
}

fn issue(options: &Options) -> Result<Identity, rcgen::Error> {
    let mut server = server(options)?;
    let key_pem = server.key.serialize_pem();
    if matches!(options.chain, Chain::SelfSigned | Chain::SelfSignedExpired) {
        server.params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let pem = server.signed_by(&server)?;
        return Ok(Identity { ca_pem: pem.clone(), chain_pem: pem, key_pem });
    }
    let root = Subject::authority("Harbor Test Root", options)?;
    let ca_pem = root.signed_by(&root)?;
    let mut issuer = Subject::authority("Harbor Test Issuer", options)?;
    let other = || Subject::authority("Other Test Authority", options);
    let above = match options.chain {
        Chain::OutOfOrder => {
            let upper = other()?;
            upper.signed_by(&root)? + &issuer.signed_by(&upper)?
        }
        Chain::CrossSigned => issuer.signed_by(&other()?)? + &issuer.signed_by(&root)?,
        Chain::WithRoot => issuer.signed_by(&root)? + &ca_pem,
        Chain::UnknownRoot => issuer.signed_by(&other()?)?,
        Chain::SignedByLeaf => {
            issuer.params.is_ca = IsCa::ExplicitNoCa;
            issuer.signed_by(&root)?
        }
        Chain::WrongKeyUsage => {
            issuer.params.key_usages = vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::CrlSign];
            issuer.signed_by(&root)?
        }
        _ => issuer.signed_by(&root)?,
    };
    Ok(Identity { ca_pem, chain_pem: server.signed_by(&issuer)? + &above, key_pem })
}

fn key_pair(key: Key, signature: Option<Signature>, owner: &'static str) -> Result<KeyPair, rcgen::Error> {
    let bits = match key {
        Key::P256 => return KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256),
        Key::P384 => return KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384),
        Key::Ed25519 => return KeyPair::generate_for(&rcgen::PKCS_ED25519),
        Key::Rsa2048 => 2048,
        Key::Rsa3072 => 3072,
        Key::Rsa4096 => 4096,
    };
    let algorithm = match signature {
        Some(Signature::Pkcs1Sha384 | Signature::PssSha384) => &rcgen::PKCS_RSA_SHA384,
        Some(Signature::Pkcs1Sha512 | Signature::PssSha512) => &rcgen::PKCS_RSA_SHA512,
        _ => &rcgen::PKCS_RSA_SHA256,
    };
    KeyPair::from_pkcs8_der_and_sign_algo(&rsa_key(bits, owner).into(), algorithm)
}

/// Finding primes is nearly all of a bank's start, so the banks of one process share each owner's RSA key.
fn rsa_key(bits: usize, owner: &'static str) -> Vec<u8> {
    type Keys = HashMap<(usize, &'static str), Arc<OnceLock<Vec<u8>>>>;
    static KEYS: LazyLock<Mutex<Keys>> = LazyLock::new(Mutex::default);
    let slot = KEYS.lock().unwrap_or_else(PoisonError::into_inner).entry((bits, owner)).or_default().clone();
    let generate = || {
        let key = rsa::PrivateKey::new(&mut rand::rng(), bits).expect("the sizes are all valid");
        key.to_pkcs8_der().expect("a fresh key can be encoded").as_bytes().to_vec()
    };
    slot.get_or_init(generate).clone()
}
