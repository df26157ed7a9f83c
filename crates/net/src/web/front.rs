//! The serving side: a certificate that browsers accept, and the client's address behind a proxy.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};
use zeroize::Zeroizing;

use super::{HTTP_ALPN, Io, IpRange};
use crate::address::Origin;
use crate::disk::{self, FileError};

/// How often the certificate's files are read again, so that a renewal needs no restart.
const RELOAD: Duration = Duration::from_secs(5);

/// The `[web]` table of a node's settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebSettings {
    /// A PEM chain that browsers accept for the node's name. With it the node serves `wss://` itself.
    pub certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM.
    pub key: Option<PathBuf>,
    /// The proxies whose `X-Forwarded-For` is believed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<IpRange>,
}

impl WebSettings {
    /// Whether nothing is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The same with relative paths taken from `dir`.
    pub fn under(self, dir: &Path) -> Self {
        let certificate = self.certificate.map(|path| dir.join(path));
        Self { certificate, key: self.key.map(|path| dir.join(path)), ..self }
    }
}

/// What a node's port shows to browsers and proxies.
#[derive(Default)]
pub struct Front {
    tls: Option<Mutex<Loaded>>,
    proxies: Vec<IpRange>,
}

struct Loaded {
    certificate: PathBuf,
    key: PathBuf,
    config: Arc<ServerConfig>,
    at: Instant,
}

impl Front {
    /// Reads the certificate, if there is one.
    pub fn new(settings: &WebSettings) -> Result<Self, FileError> {
        let tls = match settings.certificate.clone().zip(settings.key.clone()) {
            Some((certificate, key)) => {
                let config = server_config(&certificate, &key)?;
                Some(Mutex::new(Loaded { certificate, key, config, at: Instant::now() }))
            }
            None => match settings.certificate.as_ref().or(settings.key.as_ref()) {
                Some(lone) => return Err(FileError::at(lone)("[web] needs both a certificate and a key")),
                None => None,
            },
        };
        Ok(Self { tls, proxies: settings.proxies.clone() })
    }

    /// The settings of the outer TLS, if the node has a certificate for it.
    pub fn tls(&self) -> Option<Arc<ServerConfig>> {
        let mut loaded = self.tls.as_ref()?.lock();
        if loaded.at.elapsed() > RELOAD {
            loaded.at = Instant::now();
            match server_config(&loaded.certificate, &loaded.key) {
                Ok(config) => loaded.config = config,
                Err(error) => tracing::warn!(%error, "keeping the certificate that was read before"),
            }
        }
        Some(loaded.config.clone())
    }

    /// Answers a WebSocket's opening request, whatever its path, and tells whose connection it is.
    pub async fn upgrade<S: Io>(
        &self,
        stream: S,
        peer: IpAddr,
        config: WebSocketConfig,
    ) -> io::Result<(WebSocketStream<S>, Origin)> {
        let mut client = peer;
        #[allow(clippy::result_large_err, reason = "the library sets this signature")]
        let read_head = |request: &Request, response: Response| {
            let lines = request.headers().get_all("x-forwarded-for").iter();
            client = self.client(peer, lines.map(|line| line.to_str().unwrap_or_default()));
            Ok(response)
        };
        let messages = accept_hdr_async_with_config(stream, read_head, Some(config)).await;
        Ok((messages.map_err(io::Error::other)?, client.into()))
    }

    /// Each proxy appends the address that it saw, so only what a listed one appended is believed.
    fn client<'a>(&self, peer: IpAddr, lines: impl DoubleEndedIterator<Item = &'a str>) -> IpAddr {
        let mut client = peer;
        for hop in lines.flat_map(|line| line.split(',')).rev().map(str::trim) {
            let named = hop.parse().or_else(|_| hop.parse().map(|with_port: SocketAddr| with_port.ip()));
            match named {
                Ok(named) if self.proxies.iter().any(|range| range.contains(client)) => client = named,
                _ => break,
            }
        }
        client
    }
}

fn server_config(certificate: &Path, key: &Path) -> Result<Arc<ServerConfig>, FileError> {
    let chain: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(disk::read_text(certificate)?.as_bytes()).collect();
    let chain = chain.map_err(FileError::at(certificate))?;
    let pem = Zeroizing::new(disk::read_text(key)?);
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(FileError::at(key))?;
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let mut config = ServerConfig::builder_with_provider(Arc::new(ring::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("ring supports both versions")
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .map_err(FileError::at(certificate))?;
    config.alpn_protocols = vec![HTTP_ALPN.to_vec()];
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_proxy_can_name_the_client() {
        let proxies = ["127.0.0.1", "192.0.2.9", "10.8.0.0/14"].map(|text| text.parse().unwrap()).to_vec();
        let front = Front::new(&WebSettings { proxies, ..WebSettings::default() }).unwrap();
        for (peer, lines, expected) in [
            ("127.0.0.1", &["198.51.100.7"][..], "198.51.100.7"),
            ("::ffff:127.0.0.1", &["198.51.100.7:5000"], "198.51.100.7"),
            ("127.0.0.1", &["203.0.113.1, 198.51.100.7"], "198.51.100.7"),
            ("127.0.0.1", &["203.0.113.1", "198.51.100.7, 192.0.2.9"], "198.51.100.7"),
            ("127.0.0.1", &["203.0.113.1, unknown"], "127.0.0.1"),
            ("10.11.0.3", &["203.0.113.1, 198.51.100.7, 10.8.0.1"], "198.51.100.7"),
            ("10.12.0.3", &["203.0.113.1"], "10.12.0.3"),
            ("127.0.0.1", &[], "127.0.0.1"),
            ("198.51.100.7", &["203.0.113.1"], "198.51.100.7"),
        ] {
            assert_eq!(front.client(peer.parse().unwrap(), lines.iter().copied()).to_string(), expected);
        }
    }
}
