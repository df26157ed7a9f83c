//! A page's URL. The host is parsed as a browser would; the path and query stay as they were typed, as in curl.

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use url::{Host, Url};
use zeroize::Zeroizing;

use crate::request::error::{RequestError, refuse};

/// With all that isn't ASCII, what a request line can't hold.
const UNSENDABLE: &AsciiSet = &CONTROLS.add(b' ');

/// An `https` URL, with its path and query as they will be sent.
#[derive(Clone)]
pub struct Address {
    /// Without a path.
    origin: Url,
    /// The path and the query.
    target: String,
}

impl Address {
    /// Parses an `https` URL, whose scheme may be left out.
    pub fn parse(text: &str, path_as_is: bool) -> Result<Self, RequestError> {
        if text.contains(char::is_control) {
            return refuse("the URL holds a line break or another control character");
        }
        let (scheme, rest) = split_scheme(text.trim()).unwrap_or(("https", text.trim()));
        if scheme.starts_with(|first: char| !first.is_ascii_alphabetic()) {
            return refuse(
                "a stray character stands before the URL, such as a curly quote or the ^ of Windows' cmd. Copy the \
                 request for Bash, and paste it unchanged",
            );
        }
        if !scheme.eq_ignore_ascii_case("https") {
            return refuse("only https pages can be notarized, so the URL must start with https://");
        }
        let (authority, target) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
        if authority.contains('\\') {
            return refuse("the URL has a backslash before its path");
        }
        // Later errors name the host, so a cookie that slipped into the URL's place must not become one.
        if authority.rsplit('@').next().is_some_and(|host| host.contains(['=', ';'])) {
            return refuse(
                "the URL's host holds = or ;. If that is a cookie, put its whole header in quotes",
            );
        }
        let origin = Url::parse(&format!("https://{authority}/"));
        let origin = origin.or_else(|error| refuse(format!("the URL is invalid: {error}")))?;
        Ok(Self { origin, target: clean(target, path_as_is) })
    }

    /// Where a Location header leads (RFC 3986, section 5.2), if that is on the same host and port.
    pub fn join(&self, location: &str) -> Result<Self, RequestError> {
        let target = match location.as_bytes() {
            _ if split_scheme(location).is_some() || location.starts_with("//") => {
                let other = Self::parse(location.strip_prefix("//").unwrap_or(location), false)?;
                if other.origin.origin() != self.origin.origin() {
                    let origin = other.origin.origin().ascii_serialization();
                    return refuse(format!(
                        "it leads to {origin}, and only redirects on the same host are followed"
                    ));
                }
                other.target
            }
            [b'/', ..] => location.to_owned(),
            [b'?', ..] => format!("{}{location}", self.path()),
            [] | [b'#', ..] => self.target.clone(),
            _ => format!("{}/{location}", self.path().rsplit_once('/').unwrap_or_default().0),
        };
        Ok(Self { origin: self.origin.clone(), target: clean(&target, false) })
    }

    /// The URL's `USER:PASSWORD`, decoded.
    pub fn login(&self) -> Option<Zeroizing<Vec<u8>>> {
        let parts = [self.origin.username(), self.origin.password().unwrap_or_default()];
        let login = parts.map(|part| percent_decode_str(part).collect::<Vec<u8>>()).join(&b':');
        (login != b":").then(|| login.into())
    }

    /// The host as a Host header spells it.
    pub fn name(&self) -> &str {
        self.origin.host_str().unwrap_or_default().trim_end_matches('.')
    }

    /// The same, but an IPv6 address has no brackets.
    pub fn host(&self) -> String {
        match self.origin.host() {
            Some(Host::Ipv6(address)) => address.to_string(),
            _ => self.name().to_owned(),
        }
    }

    /// The server's port.
    pub fn port(&self) -> u16 {
        self.origin.port().unwrap_or(443)
    }

    /// The host, with the port unless it is 443.
    pub fn authority(&self) -> String {
        self.origin.port().map_or_else(|| self.name().to_owned(), |port| format!("{}:{port}", self.name()))
    }

    /// Without a login or a fragment.
    pub fn url(&self) -> String {
        format!("https://{}{}", self.authority(), self.target)
    }

    /// The path and the query.
    pub fn target(&self) -> &str {
        &self.target
    }

    /// The target without its query.
    pub fn path(&self) -> &str {
        self.target.split('?').next().unwrap_or_default()
    }

    /// The host and path, for matching cookies.
    pub fn scope(&self) -> Url {
        Url::parse(&format!("https://{}{}", self.name(), self.path())).unwrap_or_else(|_| self.origin.clone())
    }
}

fn split_scheme(text: &str) -> Option<(&str, &str)> {
    text.split_once("://").filter(|(scheme, _)| !scheme.contains(['/', '?', '#']))
}

/// Drops the fragment, resolves `.` and `..` in the path, and encodes only what can't be sent.
fn clean(target: &str, path_as_is: bool) -> String {
    let target = target.split('#').next().unwrap_or_default();
    let (path, query) = target.split_at(target.find('?').unwrap_or(target.len()));
    let mut kept = Vec::new();
    let mut segments = path.split('/').skip(1).peekable();
    while let Some(segment) = segments.next() {
        if path_as_is || !matches!(segment, "." | "..") {
            kept.push(segment);
            continue;
        }
        if segment == ".." {
            kept.pop();
        }
        if segments.peek().is_none() {
            kept.push("");
        }
    }
    utf8_percent_encode(&format!("/{}{query}", kept.join("/")), UNSENDABLE).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_resolved_as_the_url_library_does_but_not_respelled() {
        let base = "https://bank.example/a/b?q=1";
        let address = Address::parse(base, false).unwrap();
        let locations =
            ["", "#x", "?y", "c", "./c/", "..", "../../../c", "/c/./d?e/../f", "//bank.example:443/c"];
        for location in locations.into_iter().chain(["HTTPS://BANK.example?x=http://y", "c?next=https://y/"])
        {
            let expected = Url::parse(base).unwrap().join(location).unwrap();
            let expected = &expected[url::Position::BeforePath..url::Position::AfterQuery];
            assert_eq!(address.join(location).unwrap().target(), expected, "{location}");
        }
        assert_eq!(address.join("/{c}?q='é d'").unwrap().target(), "/{c}?q='%C3%A9%20d'");
    }
}
