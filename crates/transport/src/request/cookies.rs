//! Cookie files, as curl reads them. `cookie_store` parses Set-Cookie and matches hosts and paths.

use std::{cmp::Reverse, collections::HashMap};

use cookie_store::{CookieDomain, CookiePath, RawCookie};
use url::Url;
use zeroize::Zeroizing;

use crate::request::error::{RequestError, refuse};

/// Cookies of any number of sites. A request sends only those that match its URL.
#[derive(Clone)]
pub struct CookieJar {
    /// Oldest first, with those that were replaced since.
    cookies: Vec<Cookie>,
    /// Seconds since 1970.
    now: i64,
}

#[derive(Clone)]
struct Cookie {
    /// `None` is the host of whichever request.
    domain: Option<CookieDomain>,
    /// As it was spelled.
    path: String,
    name: Vec<u8>,
    /// How many of its name stand before it in its Cookie header. Their paths or domains differed, so none replaces another.
    namesakes: usize,
    /// `name=value`
    pair: Zeroizing<Vec<u8>>,
    expired: bool,
}

impl CookieJar {
    /// A jar that only keeps the cookies that redirects set. `now` is in seconds since 1970.
    pub fn empty(now: i64) -> Self {
        Self { cookies: Vec::new(), now }
    }

    /// Reads the Netscape format that curl and browser exports write, saved `Set-Cookie` headers, or a
    /// `Cookie` header with or without its name. Cookies that expire before `now`, in seconds since 1970,
    /// aren't sent. A file without any cookie is an error.
    pub fn parse(file: &[u8], now: i64) -> Result<Self, RequestError> {
        let mut jar = Self::empty(now);
        let mut in_headers = false;
        let lines = file.split(|&byte| byte == b'\n').map(|line| line.strip_suffix(b"\r").unwrap_or(line));
        for (index, line) in lines.flat_map(|line| line.split(|&byte| byte == b'\r')).enumerate() {
            let line = line.trim_ascii_start();
            let line = line.strip_prefix(b"#HttpOnly_").unwrap_or(line);
            in_headers |= line.starts_with(b"HTTP/");
            if let Some(value) = after(b"set-cookie:", line) {
                jar.set(value, None);
            } else if !(in_headers || line.is_empty() || line.starts_with(b"#")) {
                let cookies = netscape(line, now).map(|cookie| vec![cookie]).or_else(|| header(line));
                jar.cookies.extend(cookies.ok_or_else(|| unreadable(line, index + 1))?);
            }
        }
        if jar.cookies.is_empty() { refuse("it holds no cookie") } else { Ok(jar) }
    }

    /// Adds the cookies of another jar, which replace those with the same name, domain and path.
    pub fn extend(&mut self, other: Self) {
        self.cookies.extend(other.cookies);
    }

    /// Those of its cookies that name a domain. The others are only for the server of the request that they came with.
    pub(crate) fn with_domains(&self) -> Self {
        let cookies = self.cookies.iter().filter(|cookie| cookie.domain.is_some()).cloned().collect();
        Self { cookies, now: self.now }
    }

    /// Takes in the value of a `Set-Cookie` header. One that is malformed is ignored, as RFC 6265 says.
    pub(crate) fn set(&mut self, value: &[u8], from: Option<&Url>) {
        let Ok(parsed) = RawCookie::parse(String::from_utf8_lossy(value)) else { return };
        let domain = match CookieDomain::try_from(&parsed) {
            Ok(suffix @ CookieDomain::Suffix(_)) if from.is_none_or(|url| suffix.matches(url)) => {
                Some(suffix)
            }
            Ok(CookieDomain::Suffix(_)) | Err(_) => return,
            Ok(_) => from.and_then(|url| CookieDomain::host_only(url).ok()),
        };
        let directory = from.map_or_else(|| "/".to_owned(), |url| CookiePath::default_path(url).into());
        // The value's own bytes, which need not be UTF-8.
        let Some(cookie) = value.split(|&byte| byte == b';').next().and_then(pair) else { return };
        self.cookies.push(Cookie {
            domain,
            path: parsed.path().filter(|path| path.starts_with('/')).map_or(directory, str::to_owned),
            expired: match parsed.max_age() {
                Some(age) => !age.is_positive(),
                None => parsed.expires_datetime().is_some_and(|time| time.unix_timestamp() < self.now),
            },
            ..cookie
        });
    }

    /// The `name=value` pairs to send to `url`, in curl's order.
    pub(crate) fn matching(&self, url: &Url) -> Vec<&[u8]> {
        let own = CookieDomain::HostOnly(url.host_str().unwrap_or_default().to_owned());
        // The last cookie of a name, domain and path wins, even if it has expired, and takes the first one's place.
        let mut latest = HashMap::new();
        for (age, cookie) in self.cookies.iter().enumerate().filter(|(_, cookie)| cookie.matches(url)) {
            let key =
                (&cookie.name, cookie.domain.as_ref().unwrap_or(&own), cookie.plain_path(), cookie.namesakes);
            latest.entry(key).or_insert((age, cookie)).1 = cookie;
        }
        let mut live: Vec<_> = latest.into_values().filter(|(_, cookie)| !cookie.expired).collect();
        live.sort_by_key(|&(age, cookie)| {
            let domain = cookie.domain.as_ref().and_then(CookieDomain::as_cow);
            // Those that name no domain keep their own order.
            Reverse((
                cookie.path.len(),
                domain.map(|domain| (domain.len(), cookie.name.len(), age)),
                Reverse(age),
            ))
        });
        live.into_iter().map(|(_, cookie)| cookie.pair.as_slice()).collect()
    }

    /// Fails if the jar has cookies and none is for `url`, since the request would go out without its login.
    pub(crate) fn check_applies(&self, url: &Url) -> Result<(), RequestError> {
        if self.cookies.is_empty() || !self.matching(url).is_empty() {
            return Ok(());
        }
        let cause = if self.cookies.iter().any(|cookie| cookie.matches(url)) {
            "its cookies for this page have expired; log in and save them again"
        } else if self.cookies.iter().any(|cookie| cookie.is_for_host(url)) {
            "its cookies for this host are for other paths"
        } else {
            "its cookies are for other hosts (one for a parent domain needs TRUE in the second column)"
        };
        refuse(format!("no cookie in the file applies to {}: {cause}", url.host_str().unwrap_or_default()))
    }
}

impl Cookie {
    fn is_for_host(&self, url: &Url) -> bool {
        match &self.domain {
            None => true,
            // No cookie is for a whole top-level domain.
            Some(domain @ CookieDomain::Suffix(suffix)) if !suffix.contains('.') => {
                domain.host_is_identical(url)
            }
            Some(domain) => domain.matches(url),
        }
    }

    fn matches(&self, url: &Url) -> bool {
        self.is_for_host(url) && CookiePath::parse(self.plain_path()).is_none_or(|path| path.matches(url))
    }

    /// Without the quotes and the last slash that curl drops. It is empty for the root.
    fn plain_path(&self) -> &str {
        let path = self.path.trim_matches('"');
        path.strip_suffix('/').unwrap_or(path)
    }
}

fn after<'a>(name: &[u8], line: &'a [u8]) -> Option<&'a [u8]> {
    line.split_at_checked(name.len())
        .filter(|(start, _)| start.eq_ignore_ascii_case(name))
        .map(|(_, rest)| rest)
}

/// A bare `name=value`.
fn pair(text: &[u8]) -> Option<Cookie> {
    let (name, value) = text.split_at(text.iter().position(|&byte| byte == b'=')?);
    let name = name.trim_ascii().to_vec();
    let pair = [&name, value[1..].trim_ascii()].join(&b'=').into();
    Some(Cookie { domain: None, path: "/".to_owned(), name, namesakes: 0, pair, expired: false })
}

/// The pairs of a `Cookie` header.
fn header(line: &[u8]) -> Option<Vec<Cookie>> {
    let is_name = |name: &[u8]| {
        !name.is_empty() && name.iter().all(|byte| byte.is_ascii_graphic() && !b"\"',{".contains(byte))
    };
    let pairs = after(b"cookie:", line).unwrap_or(line).split(|&byte| byte == b';');
    let pairs = pairs.filter(|text| !text.trim_ascii().is_empty());
    let mut counts = HashMap::new();
    pairs
        .map(|text| {
            let cookie = pair(text).filter(|cookie| is_name(&cookie.name))?;
            let namesakes = *counts.entry(cookie.name.clone()).and_modify(|count| *count += 1).or_insert(0);
            Some(Cookie { namesakes, ..cookie })
        })
        .collect()
}

fn netscape(line: &[u8], now: i64) -> Option<Cookie> {
    let mut fields = line.splitn(7, |&byte| byte == b'\t').map(<[u8]>::trim_ascii);
    let mut text = || str::from_utf8(fields.next()?).ok();
    let domain = text()?.trim_matches('.').to_ascii_lowercase();
    let flag = |text: &str| text.to_ascii_lowercase().parse::<bool>().ok();
    let subdomains = flag(text()?)?;
    // Very old files have no path, and go straight to the column for "secure".
    let path = match text()? {
        "TRUE" | "FALSE" => "/",
        path => text().and_then(flag).map(|_secure| path)?,
    };
    // Some browser exports write fractions of a second, and 0, -1 or nothing for a session cookie.
    let expiry = text()?;
    let expiry: f64 = if expiry.is_empty() { 0.0 } else { expiry.parse().ok()? };
    let name = fields.next()?;
    // A further column means that the others are out of place.
    let value = Some(fields.next().unwrap_or_default()).filter(|value| !value.contains(&b'\t'))?;
    Some(Cookie {
        domain: Some(if subdomains { CookieDomain::Suffix(domain) } else { CookieDomain::HostOnly(domain) }),
        path: path.to_owned(),
        name: name.to_vec(),
        namesakes: 0,
        pair: [name, value].join(&b'=').into(),
        expired: expiry > 0.0 && expiry < now as f64,
    })
}

/// It never quotes the line, which may hold a login.
fn unreadable(line: &[u8], number: usize) -> RequestError {
    RequestError(match line {
        [b'[' | b'{', ..] => "it is JSON; export the cookies in the Netscape format (cookies.txt)".to_owned(),
        _ => format!(
            "line {number} is neither a cookie in the Netscape format (domain, subdomains, path, secure, expiry, \
             name and value, with tabs between them) nor a Cookie or Set-Cookie header"
        ),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(file: &str, url: &str) -> String {
        let jar = CookieJar::parse(file.as_bytes(), 1_800_000_000).unwrap();
        String::from_utf8(jar.matching(&Url::parse(url).unwrap()).join(&b"; "[..])).unwrap()
    }

    #[test]
    fn only_live_cookies_of_the_site_and_path_are_sent() {
        let file = "# Netscape HTTP Cookie File\r\n\r\n\
            #HttpOnly_.bank.example\tTRUE\t/\tTRUE\t0\tsid\t7\r\n\
            www.bank.example\tFALSE\t/api\tTRUE\t1900000000.25\tapi\ta=b\r\n\
            bank.example\tFALSE\t/\tTRUE\t0\tapex\t1\r\n\
            .bank.example\tTRUE\t/\tTRUE\t1700000000\told\t1\r\n\
            .ank.example\tTRUE\t/\tTRUE\t0\tother\t1\r\n\
            .bank.example\tTRUE\t/\tTRUE\t0\tempty\r\n";
        assert_eq!(sent(file, "https://www.bank.example/api/x"), "api=a=b; empty=; sid=7");
        assert_eq!(sent(file, "https://www.bank.example/apiary"), "empty=; sid=7");
        assert_eq!(sent(file, "https://notbank.example/"), "");
        for respelled in [file.replace('\n', ""), file.replace('\t', " \t ")] {
            assert_eq!(sent(&respelled, "https://www.bank.example/api/x"), "api=a=b; empty=; sid=7");
        }
    }

    #[test]
    fn saved_headers_replace_and_delete_cookies() {
        let file = "HTTP/1.1 200 OK\r\nServer: x\r\nset-cookie: a=1\r\nSet-Cookie: b=1; HttpOnly\r\n\
            Set-Cookie: a=2\r\nSet-Cookie: b=; Max-Age=0\r\nSet-Cookie: c=1; Domain=other.example\r\n\
            Set-Cookie: d=1; Expires=Thu, 01 Jan 1970 00:00:00 GMT\r\n";
        assert_eq!(sent(file, "https://bank.example/"), "a=2");
    }

    #[test]
    fn a_cookie_header_is_sent_as_it_is() {
        for file in [
            "session=Abc=; device=laptop;\n",
            "Cookie: session=Abc=;device=laptop",
            "session=Abc=\r\ndevice=laptop",
        ] {
            assert_eq!(sent(file, "https://bank.example/a"), "session=Abc=; device=laptop");
        }
    }

    #[test]
    fn a_name_that_is_twice_in_one_header_is_sent_twice_and_a_later_line_still_replaces() {
        assert_eq!(sent("Cookie: c=2; d=0; c=1", "https://bank.example/"), "c=2; d=0; c=1");
        assert_eq!(sent("Cookie: c=2; d=0\nCookie: c=1", "https://bank.example/"), "c=1; d=0");
    }

    #[test]
    fn columns_that_are_out_of_place_are_an_error() {
        for line in [
            "a.example\t\tTRUE\t/\tTRUE\t0\tsid\t7",
            "a.example\tTRUE\t/\tTRUE\t\t0\tsid\t7",
            "a.example\t/\tTRUE\t0\tsid\t7",
        ] {
            assert!(CookieJar::parse(line.as_bytes(), 0).is_err(), "{line}");
        }
    }

    #[test]
    fn a_line_that_is_no_cookie_is_an_error_that_does_not_quote_it() {
        let Err(error) = CookieJar::parse(b"# jar\nbank.example TRUE / TRUE 0 sid secret=\n", 0) else {
            panic!("accepted");
        };
        assert!(error.0.starts_with("line 2 ") && !error.0.contains("secret"));
    }
}
