//! An `https` URL as a lender writes it, in which `{{name}}` stands for a value of the borrower's.

use std::str::FromStr;

use blindnotary_error::{Error, Kind, Result};
use blindnotary_tls::ServerName;
use percent_encoding::{CONTROLS, utf8_percent_encode};

const HTTPS_PORT: u16 = 443;

/// A URL, split as a request carries it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Url {
    host: String,
    port: u16,
    target: String,
}

impl Url {
    /// The server's name in lower case, or its address without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// The server's port.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// The value of the Host header.
    pub fn authority(&self) -> String {
        let host = if self.host.contains(':') { format!("[{}]", self.host) } else { self.host.clone() };
        if self.port == HTTPS_PORT { host } else { format!("{host}:{}", self.port) }
    }

    /// The path and the query, with spaces and all but ASCII percent-encoded.
    pub fn target(&self) -> &str {
        &self.target
    }

    /// The path, and the query if there is a `?`.
    pub fn path_and_query(&self) -> (&str, Option<&str>) {
        self.target.split_once('?').map_or((&self.target, None), |(path, query)| (path, Some(query)))
    }
}

impl FromStr for Url {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        Kind::Usage.unless(!text.contains(char::is_control), "the URL holds a control character")?;
        let rest = match text.split_once("://").filter(|(scheme, _)| !scheme.contains(['/', '?', '#'])) {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("https") => rest,
            Some(_) => return Err(Kind::Usage.error("the URL must start with https://")),
            None => text,
        };
        let rest = rest.split_once('#').map_or(rest, |(before, _)| before);
        let (authority, target) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
        Kind::Usage.unless(!authority.contains("{{"), "a hole can't stand in the URL's host or port")?;
        Kind::Usage.unless(!authority.contains('@'), "the URL must not hold a user's name or password")?;
        let (host, port) = match authority.rsplit_once(':').filter(|(_, port)| !port.contains(']')) {
            Some((host, port)) => {
                let number = port.parse().ok().filter(|_| !port.starts_with('+'));
                (host, number.ok_or_else(|| Kind::Usage.error(format!("{port:?} is no port")))?)
            }
            None => (authority, HTTPS_PORT),
        };
        let host: ServerName = host.parse().map_err(|error| Kind::Usage.error(error))?;
        let slash = if target.starts_with('/') { "" } else { "/" };
        let target = format!("{slash}{}", utf8_percent_encode(target, const { &CONTROLS.add(b' ') }));
        Ok(Self { host: host.to_string(), port, target })
    }
}

/// The name of the hole that is all of `text`, if it is one.
pub fn hole_name(text: &str) -> Option<&str> {
    let name = text.strip_prefix("{{")?.strip_suffix("}}")?;
    let valid = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    (valid && (1..=64).contains(&name.len())).then_some(name)
}

/// What separates the parts of a query or a form, for one server or another.
pub const QUERY_SEPARATORS: [char; 2] = ['&', ';'];

/// The name of a query's part, with its `=`, and the value. A part without `=` is all value.
pub fn name_and_value(part: &str) -> (&str, &str) {
    part.split_at(part.find('=').map_or(0, |at| at + 1))
}
