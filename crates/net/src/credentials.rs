//! A node's identity as a folder of two files.

use std::path::Path;
use std::sync::Arc;

use blindnotary_trust::{Certificate, Identity, Role, RootKey};
use rustls::ServerConfig;
use tokio::sync::watch;

use crate::tls::{Clients, Envelope};
use crate::{Acceptor, Connector, FileError, disk};

/// A shared handle on a node's private key and certificate.
#[derive(Clone)]
pub struct Credentials(Arc<Held>);

struct Held {
    first: Arc<Identity>,
    latest: watch::Sender<Arc<Identity>>,
    envelope: Arc<Envelope>,
}

impl From<Identity> for Credentials {
    fn from(identity: Identity) -> Self {
        let first = Arc::new(identity);
        Self(Arc::new(Held {
            envelope: Envelope::new(&first),
            latest: watch::Sender::new(first.clone()),
            first,
        }))
    }
}

impl Credentials {
    /// The private key's file: PKCS#8 PEM, mode 0600.
    pub const KEY_FILE: &str = "identity.key";
    /// The certificate's file: its text form on one line.
    pub const CERTIFICATE_FILE: &str = "identity.cert";

    /// Reads the folder `dir`, which must hold an identity with `role`.
    pub fn load(dir: &Path, role: Role) -> Result<Self, FileError> {
        let path = dir.join(Self::CERTIFICATE_FILE);
        let certificate = Self::read_certificate(&path)?;
        certificate.verify(&certificate.cluster().root, role).map_err(FileError::at(&path))?;
        let key = disk::read_key(&dir.join(Self::KEY_FILE))?;
        Identity::new(key, certificate).map(Self::from).map_err(FileError::at(&path))
    }

    /// Reads a certificate's file, without verifying it.
    pub fn read_certificate(path: &Path) -> Result<Certificate, FileError> {
        disk::read_text(path)?.trim_start_matches('\u{feff}').trim().parse().map_err(FileError::at(path))
    }

    /// Writes a certificate's file.
    pub fn write_certificate(path: &Path, certificate: &Certificate) -> Result<(), FileError> {
        disk::write_text(path, &format!("{certificate}\n"))
    }

    /// Writes the folder `dir`, unless it already holds a key.
    pub fn save(&self, dir: &Path) -> Result<(), FileError> {
        disk::write_key(&dir.join(Self::KEY_FILE), self.identity().secret())?;
        Self::write_certificate(&dir.join(Self::CERTIFICATE_FILE), self.certificate())
    }

    /// The identity, under the certificate that it began with.
    pub fn identity(&self) -> &Identity {
        &self.0.first
    }

    /// The identity under its latest lease, which differs from the first only in its dates.
    pub fn latest(&self) -> Arc<Identity> {
        self.0.latest.borrow().clone()
    }

    /// Returns at the next renewal.
    pub async fn renewal(&self) {
        let _ = self.0.latest.subscribe().changed().await;
    }

    /// Takes a new lease, which every handshake presents from now on.
    pub fn renew(&self, lease: Certificate) -> Result<(), blindnotary_trust::Error> {
        let renewed = self.identity().renewed(lease)?;
        self.0.envelope.replace(&renewed);
        self.0.latest.send_replace(Arc::new(renewed));
        Ok(())
    }

    /// The gauge of how long its lease has to run at this log time, if it has a lease.
    #[cfg(feature = "http")]
    pub fn lease_gauge(&self, time_ms: Option<u64>) -> Option<crate::http::Gauge> {
        let left = self.latest().certificate().lease()?.left(time_ms?);
        Some(("lease_left_seconds", "How long the node's certificate has to run.", left.as_secs_f64()))
    }

    /// The certificate that it began with.
    pub fn certificate(&self) -> &Certificate {
        self.identity().certificate()
    }

    /// The fleet's root key.
    pub fn root(&self) -> RootKey {
        self.identity().root()
    }

    /// Dials, over mutual TLS, nodes that have `role`. Make it once and clone it.
    pub fn connector(&self, role: Role) -> Connector {
        Connector::new(self.0.envelope.clone().client_config(role))
    }

    /// Serves `clients`. Make it once and clone it.
    pub fn acceptor(&self, clients: Clients) -> Acceptor {
        Acceptor::new(self.server_config(clients))
    }

    /// Settings for serving `clients`.
    pub fn server_config(&self, clients: Clients) -> ServerConfig {
        self.0.envelope.clone().server_config(clients)
    }
}
