//! Forwards a browser's WebSocket to the TCP port of an allowed server.
//!
//! ```text
//! browser  text    {"version": 1, "ticket": "...", "host": "bank.example", "port": 443}
//! relay    text    "ready", once the ticket and the server are accepted and the name is resolved
//! browser  binary  the first bytes for the server. Only now is the server dialled
//! both     binary  the stream
//! relay    close   1000 when the server's stream has ended, else a code from 4000 up with a reason
//! ```
//!
//! So a browser opens its WebSocket during a session's set-up, and pays no round trip for it later.

mod quota;
mod tunnel;

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use blindnotary_trust::Trust;
use tokio::{net::TcpListener, task::JoinSet};

use crate::quota::Quota;
#[cfg(feature = "fuzzing")]
pub use crate::tunnel::read_browser;

/// What one browser may ask of a relay.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Connections at once.
    pub connections: usize,
    /// Connections at once with one tenant's tickets.
    pub per_tenant: usize,
    /// Connections at once from one IPv4 address or IPv6 /64 that haven't shown a ticket yet.
    pub anonymous_per_address: usize,
    /// Bytes to the server. A session sends a handshake and one record.
    pub bytes_up: usize,
    /// Bytes from the server.
    pub bytes_down: usize,
    /// From accepting a connection to its ticket. The name's lookup and the dial each get as long.
    pub step: Duration,
    /// From the ticket to the end of the connection.
    pub lifetime: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            per_tenant: 2048,
            anonymous_per_address: 64,
            bytes_up: 64 << 10,
            bytes_down: 64 << 20,
            step: Duration::from_secs(10),
            lifetime: Duration::from_secs(600),
        }
    }
}

/// A relay. It forwards to nothing until [`Relay::allow`] names a server.
pub struct Relay {
    trust: Trust,
    limits: Limits,
    allowed: HashMap<(String, u16), Vec<IpAddr>>,
    tenants: Quota<String>,
}

impl Relay {
    /// A relay that takes the tickets of `trust`'s fleet.
    pub fn new(trust: Trust, limits: Limits) -> Self {
        Self { trust, tenants: Quota::new(limits.per_tenant), limits, allowed: HashMap::new() }
    }

    /// Allows a server. It is dialled at `addresses`, or if there are none where its name resolves.
    pub fn allow(mut self, host: &str, port: u16, addresses: Vec<IpAddr>) -> Self {
        self.allowed.insert((host.to_ascii_lowercase(), port), addresses);
        self
    }

    /// Serves until the future is dropped, which also ends every connection.
    pub async fn serve(self, listener: TcpListener) {
        let addresses = Quota::new(self.limits.anonymous_per_address);
        let relay = Arc::new(self);
        let mut tunnels = JoinSet::new();
        loop {
            let Ok((socket, peer)) = listener.accept().await else {
                // Out of file descriptors, most likely. Some come back as connections end.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            while tunnels.try_join_next().is_some() {}
            if tunnels.len() < relay.limits.connections
                && let Some(anonymous) = addresses.take(peer.ip().into())
            {
                tunnels.spawn(tunnel::run(relay.clone(), socket, anonymous));
            }
        }
    }
}
