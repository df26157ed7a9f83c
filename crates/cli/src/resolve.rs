//! Server addresses on the command line.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    str::FromStr,
};

use blindnotary_client::Tokio;
use blindnotary_tls::{Intermediate, MAX_INTERMEDIATES, Roots};

use crate::{failure::Failure, files};

/// The flags that say where a server is and who may vouch for it.
#[derive(clap::Args)]
pub struct ServerArgs {
    /// Trust only the certificate authorities in this PEM file [default: Mozilla's list]
    #[arg(long, value_name = "FILE")]
    pub cacert: Option<PathBuf>,
    /// A certificate in PEM that the server fails to send. A proof carries it, and it is never trusted by itself
    #[arg(long, value_name = "FILE")]
    pub intermediate: Vec<PathBuf>,
    /// Dial HOST:PORT at this address
    #[arg(long, value_name = "HOST:PORT:ADDR")]
    resolve: Vec<Resolve>,
}

impl ServerArgs {
    pub fn platform(&self) -> Tokio {
        self.resolve.iter().fold(Tokio::default(), |platform, Resolve { server, addresses }| {
            platform.resolve(&server.host, server.port, addresses.clone())
        })
    }

    /// The files that these flags name.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        self.cacert.iter().chain(&self.intermediate).map(PathBuf::as_path)
    }

    pub fn roots(&self) -> Result<Roots, Failure> {
        if self.intermediate.len() > MAX_INTERMEDIATES {
            return Err(Failure::usage(format!("give --intermediate at most {MAX_INTERMEDIATES} times")));
        }
        let read = |path: &PathBuf| files::parse(path, "certificate", str::parse::<Intermediate>);
        let intermediates = self.intermediate.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        Ok(roots(self.cacert.as_deref())?.with_intermediates(&intermediates))
    }
}

/// The authorities in a `--cacert` file, or without one Mozilla's.
pub fn roots(cacert: Option<&Path>) -> Result<Roots, Failure> {
    let Some(path) = cacert else { return Ok(Roots::default()) };
    files::parse(path, "file", |pem| Roots::from_pem(pem.as_bytes()))
}

/// `HOST:PORT`, with an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostPort {
    pub host: String,
    pub port: u16,
}

/// curl's `HOST:PORT:ADDR[,ADDR]...`. The host may be `*`.
#[derive(Clone, Debug)]
pub struct Resolve {
    pub server: HostPort,
    pub addresses: Vec<IpAddr>,
}

fn unbracket(text: &str) -> &str {
    text.strip_prefix('[').and_then(|text| text.strip_suffix(']')).unwrap_or(text)
}

impl FromStr for HostPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !text.contains(['/', ' ', ',']));
        let (host, port) = parts.ok_or("expected HOST:PORT, just one, with no scheme or path")?;
        let port = port.parse().or(Err("the port must be a number up to 65535"))?;
        Ok(Self { host: unbracket(host).trim_end_matches('.').to_ascii_lowercase(), port })
    }
}

impl std::fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl FromStr for Resolve {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.strip_prefix('+').unwrap_or(text);
        let after_host = if text.starts_with('[') { text.find(']').unwrap_or(0) } else { 0 };
        let mut colons = text.match_indices(':').map(|(at, _)| at).filter(|&at| at >= after_host);
        let split = colons.nth(1).ok_or("expected HOST:PORT:ADDR")?;
        let addresses = text[split + 1..].split(',').map(|address| unbracket(address).parse());
        let addresses = addresses.collect::<Result<_, _>>().or(Err("ADDR must be an IP address"))?;
        Ok(Self { server: text[..split].parse()?, addresses })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_or_a_url_is_not_taken_for_a_host() {
        for text in ["a.example:443,b.example:443", "https://a.example", "a.example:443/", "a.example"] {
            assert!(text.parse::<HostPort>().unwrap_err().contains("HOST:PORT"), "{text}");
        }
        for text in ["a.example:443", "*.a.example:443", "[::1]:443"] {
            assert_eq!(text.parse::<HostPort>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn resolve_takes_curls_forms() {
        let parsed: Resolve = "Bank.example:443:[::1],127.0.0.1".parse().unwrap();
        assert_eq!(parsed.server, HostPort { host: "bank.example".into(), port: 443 });
        assert_eq!(parsed.addresses, ["::1", "127.0.0.1"].map(|text| text.parse::<IpAddr>().unwrap()));
        assert_eq!("[::2]:1:::1".parse::<Resolve>().unwrap().server.host, "::2");
        for text in ["bank.example:443", "bank.example:x:127.0.0.1", "bank.example:443:other", ":1:::1"] {
            assert!(text.parse::<Resolve>().is_err(), "{text}");
        }
    }
}
