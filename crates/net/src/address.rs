//! The form of a node's address, and who is behind a client's.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The longest address of a notary or a relay, in bytes.
const MAX_ENDPOINT: usize = 260;
/// The longest name of a region, in bytes.
const MAX_REGION: usize = 32;

/// Checks the name of a region: the operator's word for a place whose nodes are all near one another.
pub fn check_region(name: &str) -> Result<(), String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    if (1..=MAX_REGION).contains(&name.len()) && name.bytes().all(is_plain) {
        Ok(())
    } else {
        Err(format!(
            "{name:?} is no region's name: use 1 to {MAX_REGION} letters, digits, dots, dashes and underscores"
        ))
    }
}

/// An entry in a borrower's list of notaries or relays: `ADDRESS`, or `REGION=ADDRESS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed<'a> {
    /// Where the node is, if the list says.
    pub region: Option<&'a str>,
    /// What to dial, which [`Endpoint::parse`] reads.
    pub address: &'a str,
}

impl<'a> Listed<'a> {
    /// Takes an entry apart. Text before an `=` that is no region's name stays in the address, which then doesn't parse.
    pub fn split(text: &'a str) -> Self {
        match text.split_once('=') {
            Some((region, address)) if check_region(region).is_ok() => Self { region: Some(region), address },
            _ => Self { region: None, address: text },
        }
    }
}

impl fmt::Display for Listed<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.region.map_or(Ok(()), |region| write!(f, "{region}="))?;
        f.write_str(self.address)
    }
}

/// Checks a node's list of the log's replicas.
pub fn check_replicas(replicas: &[String]) -> Result<(), String> {
    if replicas.is_empty() {
        return Err("replicas is empty".into());
    }
    replicas.iter().try_for_each(|address| check_address(address))
}

/// Checks that `addr` is a `HOST:PORT` which another machine could dial.
pub fn check_address(addr: &str) -> Result<(), String> {
    let plain = |host: &str| {
        (1..=253).contains(&host.len())
            && host.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-".contains(&b))
    };
    match (addr.parse::<SocketAddr>(), addr.rsplit_once(':')) {
        (Ok(socket), _) if socket.ip().is_unspecified() => {
            Err(format!("nobody can dial {addr}: give the host's own name or address"))
        }
        (Ok(socket), _) if socket.port() != 0 => Ok(()),
        (_, Some((host, port))) if plain(host) && port.parse::<u16>().is_ok_and(|port| port != 0) => Ok(()),
        _ => Err(format!("{addr:?} is not HOST:PORT")),
    }
}

/// How a node's port is spoken to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// As it is.
    Tcp,
    /// By WebSocket.
    Ws,
    /// By WebSocket inside TLS.
    Wss,
}

/// The address of a notary or a relay: `HOST:PORT`, or `wss://HOST[:PORT][/PATH]`, or the same with `ws`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint<'a> {
    /// As it was written.
    pub text: &'a str,
    /// How to speak to it.
    pub scheme: Scheme,
    /// A name, or an address without brackets.
    pub host: &'a str,
    /// The port.
    pub port: u16,
}

impl<'a> Endpoint<'a> {
    /// Reads an address that another machine could dial.
    pub fn parse(text: &'a str) -> Result<Self, String> {
        let wrong = || format!("{text:?} is neither HOST:PORT nor wss://HOST[:PORT][/PATH]");
        let (scheme, usual_port, rest) = match text.split_once("://") {
            None => (Scheme::Tcp, None, text),
            Some(("ws", rest)) => (Scheme::Ws, Some(80), rest),
            Some(("wss", rest)) => (Scheme::Wss, Some(443), rest),
            Some(_) => return Err(wrong()),
        };
        let (authority, path) = rest.split_once('/').filter(|_| scheme != Scheme::Tcp).unwrap_or((rest, ""));
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (host, port.parse().map_err(|_| wrong())?),
            None => (authority, usual_port.ok_or_else(wrong)?),
        };
        check_address(&format!("{host}:{port}"))?;
        if text.len() > MAX_ENDPOINT
            || !path.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-/".contains(&b))
        {
            return Err(wrong());
        }
        Ok(Self { text, scheme, host: host.trim_matches(['[', ']']), port })
    }
}

/// Who can reach an IP address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Anyone on the internet.
    Public,
    /// The machines of one home, office or provider.
    Private,
    /// Only the machine itself.
    Loopback,
    /// Link-local, multicast and reserved addresses. A cloud's metadata service is among them.
    Special,
}

impl Scope {
    /// The scope of an address. An IPv4 address has the same one when it is written as IPv6.
    pub fn of(address: IpAddr) -> Self {
        match address.to_canonical() {
            address if address.is_loopback() => Self::Loopback,
            IpAddr::V4(address) => match address.octets() {
                [0 | 224.., ..] | [169, 254, ..] => Self::Special,
                [10, ..] | [172, 16..32, ..] | [192, 168, ..] | [100, 64..128, ..] | [198, 18..20, ..] => {
                    Self::Private
                }
                _ => Self::Public,
            },
            IpAddr::V6(address) => match address.segments() {
                // A NAT64 gateway leads to the IPv4 address in the last 32 bits.
                [0x64, 0xff9b, 0, 0, 0, 0, ..] => {
                    Self::of(Ipv4Addr::from_bits(address.to_bits() as u32).into())
                }
                [0x2000..0x4000, ..] => Self::Public,
                [0xfc00..0xfe00, ..] => Self::Private,
                _ => Self::Special,
            },
        }
    }
}

/// An address as fairness counts it: one IPv4 address, or one IPv6 /64, which a subscriber commonly holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin(IpAddr);

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_address_may_have_a_region() {
        for (text, region) in
            [("n.test:1", None), ("eu-1=wss://n.test/a", Some("eu-1")), ("=n:1", None), ("e u=n:1", None)]
        {
            let listed = Listed::split(text);
            assert_eq!((listed.region, listed.to_string().as_str()), (region, text));
            assert_eq!(Endpoint::parse(listed.address).is_ok(), text.contains("test"));
        }
    }

    #[test]
    fn each_address_has_its_scope() {
        for (scope, addresses) in [
            (Scope::Public, "192.0.2.1 100.128.0.1 172.32.0.1 2001:db8::1 64:ff9b::192.0.2.1"),
            (
                Scope::Private,
                "10.1.2.3 100.64.0.1 172.16.0.1 192.168.1.1 ::ffff:10.0.0.1 64:ff9b::10.0.0.1 fd00::1",
            ),
            (Scope::Loopback, "127.0.0.1 127.9.9.9 ::1 ::ffff:127.0.0.1"),
            (Scope::Special, "0.0.0.0 169.254.1.1 224.0.0.1 :: fe80::1 ff02::1"),
        ] {
            assert_eq!(addresses.split(' ').find(|text| Scope::of(text.parse().unwrap()) != scope), None);
        }
    }

    #[test]
    fn an_endpoint_is_a_port_or_a_websocket() {
        let parts = |text| Endpoint::parse(text).map(|it| (it.scheme, it.host, it.port));
        assert_eq!(parts("n.test:7001"), Ok((Scheme::Tcp, "n.test", 7001)));
        assert_eq!(parts("wss://n.test"), Ok((Scheme::Wss, "n.test", 443)));
        assert_eq!(parts("wss://n.test:8443/notary/3"), Ok((Scheme::Wss, "n.test", 8443)));
        assert_eq!(parts("ws://[::1]/"), Ok((Scheme::Ws, "::1", 80)));
        for bad in
            "n.test n.test:1/a https://n.test wss:// wss://0.0.0.0 wss://a@n.test wss://n.test/?a".split(' ')
        {
            assert!(parts(bad).is_err(), "{bad}");
        }
    }
}
