//! TLS 1.3 settings that authenticate nodes by the fleet's root.
//!
//! A node presents a self-signed X.509 certificate whose one URI name is `blindnotary:` followed by its
//! [`Certificate`]. The X.509 part is only an envelope that ordinary TLS tools can parse: the handshake's
//! signature is checked against the key that the root certified. No host name and no clock is consulted,
//! and sessions are never resumed.

#[cfg(feature = "node")]
mod node;
mod verifier;

use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::{Certificate, Role, RootKey};
use rustls::client::{Resumption, WantsClientCert};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, CommonState, ConfigBuilder};

#[cfg(feature = "node")]
pub(crate) use self::node::Envelope;
#[cfg(feature = "node")]
pub use self::node::{Clients, mutual_client_config, server_config};
use self::verifier::Verifier;

/// Settings for an anonymous client that accepts any node which `root` certified for `role`.
pub fn client_config(root: RootKey, role: Role) -> ClientConfig {
    finish_client(client_builder(root, role).with_no_client_auth())
}

/// The name to pass to rustls when dialling. It is neither sent nor checked.
pub fn server_name() -> ServerName<'static> {
    ServerName::try_from("blindnotary").expect("a valid DNS name")
}

/// Who the peer proved to be. `None` for an anonymous client, and until the handshake is complete.
pub fn peer(connection: &CommonState) -> Option<Certificate> {
    if connection.is_handshaking() {
        return None;
    }
    verifier::unwrap(connection.peer_certificates()?.first()?).ok()
}

fn client_builder(root: RootKey, role: Role) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_details(provider(), Arc::new(NoClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier::of_servers(root, role)))
}

fn finish_client(mut config: ClientConfig) -> ClientConfig {
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// AES-128-GCM comes first: a session moves megabytes, and it is the cheapest for a notary.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
fn provider() -> Arc<CryptoProvider> {
    let mut cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    if cfg!(target_family = "wasm") {
        // Without AES instructions, ChaCha20 saves a browser far more than it costs the notary.
        cipher_suites.reverse();
    }
    // The default puts P-384 first, which would be most of what a refusal costs.
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

/// rustls asks for the time although nothing here expires, and WebAssembly has no system clock.
#[derive(Debug)]
struct NoClock;

impl TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}
