//! Which hosts belong to one site, by the Public Suffix List. `.ci/roots` notices when that list is stale.

use std::net::Ipv4Addr;

/// The registered domain of a host, or the host itself if it has none. A host is spelled as in a parsed URL.
pub fn site_of(host: &str) -> &str {
    if host.parse::<Ipv4Addr>().is_ok() || host.contains(':') || host.ends_with('.') {
        return host;
    }
    // The list spells its names in Unicode.
    let decode = |label: &str| {
        label.strip_prefix("xn--").and_then(idna::punycode::decode_to_string).unwrap_or(label.into())
    };
    let name = Vec::from_iter(host.split('.').map(decode)).join(".");
    let Some(site) = structured_public_domains::registrable_domain(&name) else { return host };
    host.rmatch_indices('.').nth(site.matches('.').count()).map_or(host, |(dot, _)| &host[dot + 1..])
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_site_is_a_registered_domain() {
        for (host, site) in [
            ("www.bank.co.uk", "bank.co.uk"),
            ("api.bank.github.io", "bank.github.io"),
            ("www.example.bank.in", "example.bank.in"),
            ("www.example.fin.in", "example.fin.in"),
            ("www.bank.xn--55qx5d.cn", "bank.xn--55qx5d.cn"),
            ("www.xn--bcher-kva.example", "xn--bcher-kva.example"),
            ("www.bank.any.ck", "bank.any.ck"),
            ("login.www.ck", "www.ck"),
        ] {
            assert_eq!((super::site_of(host), super::site_of(site)), (site, site));
        }
        for host in ["bank.in", "localhost", "10.0.0.1", "[::1]", "www.bank.test.", "a..test", ""] {
            assert_eq!(super::site_of(host), host);
        }
    }
}
