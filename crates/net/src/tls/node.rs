//! The settings of a party that holds an identity.

use std::sync::Arc;

use blindnotary_trust::{Identity, Role, RootKey};
use parking_lot::Mutex;
use rcgen::{CertificateParams, DnType, KeyPair, SanType};
use rustls::client::ResolvesClientCert;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ServerConfig, SignatureScheme};
use zeroize::Zeroizing;

use super::verifier::{URI_PREFIX, Verifier};

/// Whom a server lets through its handshake. The caller then authorizes by [`peer`](super::peer)'s role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clients {
    /// Anyone, and nobody is asked for a certificate. Only so can the server send before the client's Finished.
    Anonymous,
    /// Anyone; a client that presents a certificate must hold a genuine one.
    Anyone,
    /// Only holders of a certificate from the same root.
    Nodes,
}

/// Settings for serving as `identity`.
pub fn server_config(identity: &Identity, clients: Clients) -> ServerConfig {
    Envelope::new(identity).server_config(clients)
}

/// Settings for dialling, as `identity`, any node of the same fleet that has `role`.
pub fn mutual_client_config(identity: &Identity, role: Role) -> ClientConfig {
    Envelope::new(identity).client_config(role)
}

/// What a node presents in its handshakes. Settings that were made from it follow a [replacement](Self::replace).
#[derive(Debug)]
pub(crate) struct Envelope {
    root: RootKey,
    presented: Mutex<Arc<CertifiedKey>>,
}

impl Envelope {
    pub fn new(identity: &Identity) -> Arc<Self> {
        Arc::new(Self { root: identity.root(), presented: Mutex::new(wrap(identity)) })
    }

    pub fn replace(&self, identity: &Identity) {
        *self.presented.lock() = wrap(identity);
    }

    pub fn server_config(self: Arc<Self>, clients: Clients) -> ServerConfig {
        let builder = ServerConfig::builder_with_provider(super::provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3");
        let verifier = Verifier { root: self.root, role: None, mandatory: clients == Clients::Nodes };
        let builder = match clients {
            Clients::Anonymous => builder.with_no_client_auth(),
            Clients::Anyone | Clients::Nodes => builder.with_client_cert_verifier(Arc::new(verifier)),
        };
        let mut config = builder.with_cert_resolver(self);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config
    }

    pub fn client_config(self: Arc<Self>, role: Role) -> ClientConfig {
        super::finish_client(super::client_builder(self.root, role).with_client_cert_resolver(self))
    }
}

impl ResolvesServerCert for Envelope {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.presented.lock().clone())
    }
}

impl ResolvesClientCert for Envelope {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.presented.lock().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

fn wrap(identity: &Identity) -> Arc<CertifiedKey> {
    let pem = identity.secret().to_pem();
    let key = Zeroizing::new(PrivateKeyDer::from_pem_slice(pem.as_bytes()).expect("our own PEM"));
    let uri = format!("{URI_PREFIX}{}", identity.certificate());
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, identity.certificate().name());
    params.subject_alt_names.push(SanType::URI(uri.try_into().expect("base64 is ASCII")));
    let pair = KeyPair::try_from(&*key).expect("an Ed25519 key");
    let envelope = params.self_signed(&pair).expect("valid parameters");
    let signer = rustls::crypto::ring::sign::any_supported_type(&key).expect("an Ed25519 key");
    Arc::new(CertifiedKey::new(vec![envelope.into()], signer))
}
