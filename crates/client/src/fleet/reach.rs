//! Which addresses a notary may send the borrower to.
//!
//! A greeting names other notaries, and the borrower dials them from inside its own network. So an address that
//! only a notary has named must be public, or else of a kind that the borrower's own list has.

use std::{
    net::IpAddr,
    sync::{Mutex, PoisonError},
};

use blindnotary_net::{Endpoint, Listed, Scope};
use url::Host;

use crate::template::site_of;

pub struct Reach {
    /// The kinds of address in the borrower's list, as written and as far as its names have led to notaries.
    scopes: Mutex<Vec<Scope>>,
    /// The names in that list.
    names: Vec<String>,
}

enum Place {
    Address(Scope),
    Name(String),
}

impl Reach {
    pub fn new(listed: &[String]) -> Self {
        let (mut scopes, mut names) = (vec![Scope::Public], Vec::new());
        for place in listed.iter().filter_map(|entry| place(Listed::split(entry).address)) {
            match place {
                Place::Address(scope) => scopes.push(scope),
                Place::Name(name) => names.push(name),
            }
        }
        Self { scopes: scopes.into(), names }
    }

    /// A listed name that resolved to these addresses has led to a notary of the fleet.
    pub fn note(&self, resolved: impl IntoIterator<Item = IpAddr>) {
        let found: Vec<_> = resolved.into_iter().map(Scope::of).collect();
        // Otherwise whoever runs that notary's name could add a private address beside its own.
        if let [scope, others @ ..] = &found[..]
            && others.iter().all(|other| other == scope)
        {
            let mut scopes = self.scopes.lock().unwrap_or_else(PoisonError::into_inner);
            if !scopes.contains(scope) {
                scopes.push(*scope);
            }
        }
    }

    /// Whether an `address` that a notary named may be dialled at the IP address that it `resolved` to. A browser
    /// can't see that, so there a name must be in the same domain as a listed one, which the operator controls.
    pub fn allows(&self, address: &str, resolved: Option<IpAddr>) -> bool {
        match resolved.map(|ip| Place::Address(Scope::of(ip))).or_else(|| place(address)) {
            Some(Place::Address(scope)) => {
                self.scopes.lock().unwrap_or_else(PoisonError::into_inner).contains(&scope)
            }
            Some(Place::Name(name)) => self.names.iter().any(|listed| domain(listed) == domain(&name)),
            None => false,
        }
    }
}

/// Reads a host as a browser does, to which `0x7f.1` is an IP address.
fn place(address: &str) -> Option<Place> {
    let host = Endpoint::parse(address).ok()?.host;
    if let Ok(ip) = host.parse() {
        return Some(Place::Address(Scope::of(ip)));
    }
    Some(match Host::parse(host.trim_end_matches('.')).ok()? {
        Host::Ipv4(ip) => Place::Address(Scope::of(ip.into())),
        Host::Ipv6(ip) => Place::Address(Scope::of(ip.into())),
        Host::Domain(name) if name.rsplit('.').next() == Some("localhost") => Place::Address(Scope::Loopback),
        Host::Domain(name) => Place::Name(name),
    })
}

/// A name without its first label, unless that would leave a suffix under which anyone can have a name.
fn domain(name: &str) -> &str {
    match name.split_once('.') {
        Some((_, parent)) if site_of(name) != name => parent,
        Some(_) => name,
        None => "",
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
    fn a_name_that_cannot_be_resolved_is_in_a_listed_names_domain() {
        let named = "wss://m.fleet.example fleet.example:1 other.example:1 m.other.example:1 router:1";
        assert_eq!(allowed("wss://n.fleet.example", named), ["wss://m.fleet.example", "fleet.example:1"]);
        assert_eq!(allowed("192.0.2.1:1", named), [""; 0]);
        assert_eq!(allowed("gateway:1", named), ["router:1"]);
        // Anyone can have a name under a public suffix, and point it anywhere.
        for suffix in ["co.uk", "duckdns.org"] {
            let named = format!("n.fleet.{suffix}:1 stranger.{suffix}:1");
            assert_eq!(allowed(&format!("fleet.{suffix}:1"), &named), [format!("n.fleet.{suffix}:1")]);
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
