//! Which addresses a notary may send the borrower to.
//!
//! A greeting names other notaries, and the borrower dials them from inside its own network. So an address that
//! only a notary has named must be public, or else of a kind that the borrower's own list has.

use std::net::IpAddr;

use blindnotary_net::{Endpoint, Listed, Scope};
use parking_lot::Mutex;
use url::Host;

pub struct Reach {
    /// The kinds of address in the borrower's list, as written and as far as its names have led to notaries.
    scopes: Mutex<Vec<Scope>>,
}

impl Reach {
    pub fn new(listed: &[String]) -> Self {
        let written = listed.iter().filter_map(|entry| scope_as_written(Listed::split(entry).address));
        Self { scopes: Vec::from_iter(written.chain([Scope::Public])).into() }
    }

    /// A listed name that resolved to these addresses has led to a notary of the fleet.
    pub fn note(&self, resolved: impl IntoIterator<Item = IpAddr>) {
        let found: Vec<_> = resolved.into_iter().map(Scope::of).collect();
        // Otherwise whoever runs that notary's name could add a private address beside its own.
        if let [scope, others @ ..] = &found[..]
            && others.iter().all(|other| other == scope)
        {
            let mut scopes = self.scopes.lock();
            if !scopes.contains(scope) {
                scopes.push(*scope);
            }
        }
    }

    /// Whether an `address` that a notary named may be dialled at the IP address that it `resolved` to. A browser
    /// can't see that, and any name may lead anywhere, so there it must be written as an IP address.
    pub fn allows(&self, address: &str, resolved: Option<IpAddr>) -> bool {
        let scope = resolved.map(Scope::of).or_else(|| scope_as_written(address));
        scope.is_some_and(|scope| self.scopes.lock().contains(&scope))
    }
}

/// Reads a host as a browser does, to which `0x7f.1` is an IP address. Of names, only `localhost` shows where it leads.
fn scope_as_written(address: &str) -> Option<Scope> {
    let host = Endpoint::parse(address).ok()?.host;
    if let Ok(ip) = host.parse() {
        return Some(Scope::of(ip));
    }
    match Host::parse(host.trim_end_matches('.')).ok()? {
        Host::Ipv4(ip) => Some(Scope::of(ip.into())),
        Host::Ipv6(ip) => Some(Scope::of(ip.into())),
        Host::Domain(name) => (name.rsplit('.').next() == Some("localhost")).then_some(Scope::Loopback),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowed<'a>(listed: &str, named: &'a str) -> Vec<&'a str> {
        let reach = Reach::new(&[listed.to_owned()]);
        named.split(' ').filter(|address| reach.allows(address, None)).collect()
    }

    #[test]
    fn a_named_address_is_public_or_of_the_lists_own_kind() {
        let named = "192.0.2.1:1 10.0.0.1:1 127.0.0.1:1 [::ffff:10.0.0.1]:1 0x7f.1:1 2130706433:1 a.localhost:1 [fe80::1]:1";
        assert_eq!(allowed("eu=n.fleet.example:1", named), ["192.0.2.1:1"]);
        assert_eq!(allowed("192.168.0.9:1", named), ["192.0.2.1:1", "10.0.0.1:1", "[::ffff:10.0.0.1]:1"]);
        assert!(allowed("localhost:1", named).contains(&"127.0.0.1:1"));
    }

    #[test]
    fn a_name_that_cannot_be_resolved_is_not_dialled_even_in_a_listed_names_domain() {
        let named = "wss://m.fleet.example fleet.example:1 other.example:1 m.other.example:1 router:1";
        for listed in ["wss://n.fleet.example", "192.0.2.1:1", "gateway:1"] {
            assert_eq!(allowed(listed, named), [""; 0]);
        }
    }

    #[test]
    fn a_listed_name_opens_a_private_network_only_if_it_lies_wholly_in_one() {
        let reach = Reach::new(&["n.fleet.example:1".to_owned()]);
        let [public, private] = ["192.0.2.1", "10.0.0.1"].map(|text| text.parse::<IpAddr>().unwrap());
        reach.note([private, public]);
        assert!(
            !reach.allows("m.fleet.example:1", Some(private))
                && reach.allows("other.example:1", Some(public))
        );
        reach.note([private]);
        assert!(reach.allows("m.fleet.example:1", Some(private)));
    }
}
