//! The servers that a relay may reach.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use blindnotary_net::Scope;
use tokio::net::lookup_host;

use crate::end::End;

/// An allow-list, which starts empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Servers(HashMap<(String, u16), Vec<IpAddr>>);

impl Servers {
    /// Allows a server. It is dialled at `addresses`, or if there are none where its name resolves.
    /// A `host` of `*.bank.example` allows each name that has one label in place of the star.
    pub fn allow(mut self, host: &str, port: u16, addresses: Vec<IpAddr>) -> Self {
        self.0.insert((host.to_ascii_lowercase(), port), addresses);
        self
    }

    /// The addresses that are pinned for a server, if it is allowed.
    fn find(&self, host: &str, port: u16) -> Option<&Vec<IpAddr>> {
        self.0.get(&(host.to_owned(), port)).or_else(|| {
            let (label, parent) = host.split_once('.').filter(|_| host.parse::<IpAddr>().is_err())?;
            let is_label = (1..=63).contains(&label.len())
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
            self.0.get(&(format!("*.{parent}"), port)).filter(|_| is_label)
        })
    }

    /// Where to dial a server.
    pub(crate) async fn locate(&self, host: &str, port: u16) -> Result<Vec<SocketAddr>, End> {
        let server = (host.to_ascii_lowercase(), port);
        let pinned = self.find(&server.0, port).ok_or(End::NotAllowed)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stands_for_one_label_of_a_name() {
        let own = vec![IpAddr::from([127, 0, 0, 2])];
        let servers = Servers::default()
            .allow("*.pay.test", 443, vec![])
            .allow("own.pay.test", 443, own.clone())
            .allow("*.0.0.1", 443, vec![]);
        assert_eq!(servers.find("acme-2.pay.test", 443), Some(&vec![]));
        assert_eq!(servers.find("own.pay.test", 443), Some(&own));
        assert_eq!(servers.find("acme.pay.test", 444), None);
        for host in ["pay.test", ".pay.test", "a.b.pay.test", "a.repay.test", "a\0.pay.test", "127.0.0.1"] {
            assert_eq!(servers.find(host, 443), None, "{host}");
        }
    }
}
