//! The servers that a relay may reach.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use blindnotary_net::Scope;
use tokio::net::lookup_host;

use crate::end::End;

/// An allow-list, which starts empty.
#[derive(Clone, Debug, Default)]
pub struct Servers(HashMap<(String, u16), Vec<IpAddr>>);

impl Servers {
    /// Allows a server. It is dialled at `addresses`, or if there are none where its name resolves.
    pub fn allow(mut self, host: &str, port: u16, addresses: Vec<IpAddr>) -> Self {
        self.0.insert((host.to_ascii_lowercase(), port), addresses);
        self
    }

    /// Where to dial a server.
    pub(crate) async fn locate(&self, host: &str, port: u16) -> Result<Vec<SocketAddr>, End> {
        let server = (host.to_ascii_lowercase(), port);
        let pinned = self.0.get(&server).ok_or(End::NotAllowed)?;
        if !pinned.is_empty() {
            return Ok(pinned.iter().map(|&address| (address, port).into()).collect());
        }
        // Whoever controls an allowed name must not be able to aim the relay at its own network.
        let is_literal = server.0 == "localhost" || host.parse::<IpAddr>().is_ok();
        let found = lookup_host(server).await.or(Err(End::Unreachable))?;
        let usable: Vec<_> =
            found.filter(|address| is_literal || Scope::of(address.ip()) == Scope::Public).collect();
        if usable.is_empty() { Err(End::Unreachable) } else { Ok(usable) }
    }
}
