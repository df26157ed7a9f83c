//! The HTTP request that a borrower has notarized.

pub mod address;
pub mod cookies;
pub mod error;
mod secrets;
mod values;

use std::fmt;

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_decisions::login::{budget::Budget, secrets::Secrets};
use blindnotary_proof::is_token;
use zeroize::Zeroizing;

use self::{address::Address, cookies::CookieJar};
use crate::request::error::{RequestError, refuse};

/// The User-Agent of a request that names none.
pub const USER_AGENT: &str = concat!("blindnotary/", env!("CARGO_PKG_VERSION"));

/// The longest request, headers and body together. It has to fit in one TLS record.
pub const MAX_REQUEST: usize = blindnotary_session::MAX_REQUEST;

/// A request, built as curl would build it.
///
/// `Connection: close` and `Accept-Encoding: identity` are always sent, in place of any value
/// given: the first marks the end of the response, and the second lets parts of it be hidden.
#[derive(Clone)]
pub struct Request {
    address: Address,
    /// Whether a redirect led here, so that the cookies may have been deleted.
    redirected: bool,
    method: Option<String>,
    /// A header without a value only suppresses the default of that name.
    headers: Vec<(String, Option<Zeroizing<Vec<u8>>>)>,
    body: Option<Zeroizing<Vec<u8>>>,
    jar: Option<CookieJar>,
    credentials: Option<Zeroizing<String>>,
    budget: Option<Budget>,
    secrets: Option<Secrets>,
    only_tls13: bool,
    repeatable: bool,
}

impl Request {
    /// A GET of an `https` URL. The scheme may be left out. The path and query are sent as they are, except
    /// that `.` and `..` are resolved, and spaces and what isn't ASCII are percent-encoded.
    pub fn new(url: &str) -> Result<Self, RequestError> {
        Address::parse(url, false).map(Self::at)
    }

    /// Like [`new`](Self::new), but `.` and `..` stay in the path.
    pub fn with_path_as_is(url: &str) -> Result<Self, RequestError> {
        Address::parse(url, true).map(Self::at)
    }

    fn at(address: Address) -> Self {
        let login = address.login();
        let request = Self {
            address,
            redirected: false,
            method: None,
            headers: Vec::new(),
            body: None,
            jar: None,
            credentials: None,
            budget: None,
            secrets: None,
            only_tls13: false,
            repeatable: false,
        };
        match login {
            Some(login) => request.basic_auth(&login),
            None => request,
        }
    }

    /// Sets the method. The default is GET, or POST if there is a body.
    pub fn method(mut self, method: &str) -> Result<Self, RequestError> {
        if !is_token(method.as_bytes()) {
            return refuse(format!("{method:?} isn't an HTTP method"));
        }
        if method == "CONNECT" {
            return refuse("a CONNECT request can't be notarized");
        }
        self.method = Some(method.to_owned());
        Ok(self)
    }

    /// Adds a header, which replaces a default of the same name.
    pub fn header(mut self, name: &str, value: impl AsRef<[u8]>) -> Result<Self, RequestError> {
        let value = value.as_ref();
        if !is_token(name.as_bytes()) {
            return refuse("a header's name may hold only letters, digits and !#$%&'*+-.^_`|~");
        }
        check_value(name, value)?;
        self.headers.push((name.to_owned(), Some(value.trim_ascii().to_vec().into())));
        Ok(self)
    }

    /// Leaves out a header that is sent by default: `User-Agent`, `Accept` or `Content-Type`.
    pub fn without_header(mut self, name: &str) -> Self {
        self.headers.push((name.to_owned(), None));
        self
    }

    /// Sets the body. `Content-Type` defaults to `application/x-www-form-urlencoded`.
    pub fn body(mut self, body: impl Into<Vec<u8>>) -> Self {
        self.body = Some(body.into().into());
        self
    }

    /// Sends the jar's cookies that match the URL, of which there must be one unless it is empty.
    /// Cookies that a redirect sets join them.
    pub fn cookie_jar(mut self, jar: CookieJar) -> Self {
        self.jar = Some(jar);
        self
    }

    /// Sends `USER:PASSWORD` by basic authentication.
    pub fn basic_auth(mut self, login: &[u8]) -> Self {
        self.credentials = Some(format!("Basic {}", BASE64_STANDARD.encode(login)).into());
        self
    }

    /// Counts failed sessions in this budget, which the caller keeps for as long as the login lasts.
    /// An error may then advise a retry until the budget is spent.
    pub fn budget(mut self, budget: Budget) -> Self {
        self.budget = Some(budget);
        self
    }

    /// Uses TLS 1.3 even if the server has the cheaper TLS 1.2, for a lender who requires it.
    pub fn only_tls13(mut self) -> Self {
        self.only_tls13 = true;
        self
    }

    /// Says that sending this request twice is harmless, as it is for a search or a GraphQL query. It then gets
    /// another session when one fails, as a GET does, and doesn't wait 60 s at a server that stays open after it.
    ///
    /// It is off for methods other than GET and HEAD, because only the caller knows that the request moves no
    /// money. Turn it on for any request that only reads. See `journal/end-of-response.md`.
    pub fn repeatable(mut self) -> Self {
        self.repeatable = true;
        self
    }

    /// Whether it may be sent only in TLS 1.3.
    pub fn is_only_tls13(&self) -> bool {
        self.only_tls13
    }

    /// The count that the caller keeps for its login, if any.
    pub fn own_budget(&self) -> Option<&Budget> {
        self.budget.as_ref()
    }

    /// The server's name, or its IP address without brackets.
    pub fn host(&self) -> String {
        self.address.host()
    }

    /// The server's port.
    pub fn port(&self) -> u16 {
        self.address.port()
    }

    pub(crate) fn path(&self) -> &str {
        self.address.path()
    }

    /// Its HTTP method.
    pub fn method_name(&self) -> &str {
        self.method.as_deref().unwrap_or(if self.body.is_some() { "POST" } else { "GET" })
    }

    /// Where it goes.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Whether sending it twice is harmless.
    pub fn is_repeatable(&self) -> bool {
        self.repeatable || matches!(self.method_name(), "GET" | "HEAD")
    }

    /// The bytes that the server will get.
    pub fn to_bytes(&self) -> Result<Zeroizing<Vec<u8>>, RequestError> {
        let host = self.host_header()?;
        let length = self.body.as_ref().map_or(0, |body| body.len()).to_string();
        if self.values("transfer-encoding").next().is_some() {
            return refuse("a request with Transfer-Encoding can't be notarized; leave that header out");
        }
        if self.values("content-length").any(|value| value != length.as_bytes()) {
            return refuse(format!(
                "Content-Length doesn't match the body's {length} bytes; leave that header out"
            ));
        }

        if let Some(jar) = self.jar.as_ref().filter(|_| !self.redirected) {
            jar.check_applies(&self.address.scope())?;
        }

        // Growing the buffer would leave copies of the login behind.
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_REQUEST));
        let target = self.address.target();
        bytes.extend(format!("{} {target} HTTP/1.1\r\n", self.method_name()).bytes());
        let mut line = |name: &str, value: &[u8]| {
            for part in [name.as_bytes(), b": ", value, b"\r\n"] {
                bytes.extend_from_slice(part);
            }
        };
        line("Host", host.as_bytes());
        for (name, value) in self.chosen_headers() {
            line(name, value);
        }
        let cookies = self.cookies_for(&self.address, self.values("cookie"));
        if !cookies.is_empty() {
            check_value("Cookie", &cookies)?;
            line("Cookie", &cookies);
        }
        if self.body.is_some() || matches!(self.method_name(), "POST" | "PUT" | "PATCH") {
            line("Content-Length", length.as_bytes());
        }
        line("Accept-Encoding", b"identity");
        line("Connection", b"close");
        bytes.extend_from_slice(b"\r\n");
        bytes.extend_from_slice(self.body_bytes());
        if bytes.len() > MAX_REQUEST {
            let length = bytes.len();
            return refuse(format!(
                "the request has {length} bytes, and the limit is {MAX_REQUEST}; leave out cookies and headers that the page doesn't need"
            ));
        }
        Ok(bytes)
    }

    /// The defaults and the caller's headers, without those that the client writes itself.
    fn chosen_headers(&self) -> impl Iterator<Item = (&str, &[u8])> {
        const OURS: [&str; 5] = ["host", "content-length", "connection", "accept-encoding", "cookie"];
        let defaults = [
            ("Authorization", self.credentials.as_ref().map(|value| value.as_bytes())),
            ("User-Agent", Some(USER_AGENT.as_bytes())),
            ("Accept", Some(b"*/*")),
            ("Content-Type", self.body.as_ref().map(|_| &b"application/x-www-form-urlencoded"[..])),
        ];
        let is_given = |name: &str| self.headers.iter().any(|(other, _)| other.eq_ignore_ascii_case(name));
        let given =
            self.headers.iter().map(|(name, value)| (name.as_str(), value.as_ref().map(|value| &value[..])));
        let given = given.filter(|(name, _)| !OURS.iter().any(|ours| name.eq_ignore_ascii_case(ours)));
        let all = defaults.into_iter().filter(move |(name, _)| !is_given(name)).chain(given);
        all.filter_map(|(name, value)| Some((name, value?)))
    }

    /// The jar's cookies for `address`, and then those `given`. Servers read only one Cookie header.
    fn cookies_for<'a>(
        &'a self,
        address: &Address,
        given: impl Iterator<Item = &'a [u8]>,
    ) -> Zeroizing<Vec<u8>> {
        let from_jar = self.jar.iter().flat_map(|jar| jar.matching(&address.scope()));
        from_jar.chain(given).filter(|pair| !pair.is_empty()).collect::<Vec<_>>().join(&b"; "[..]).into()
    }

    /// The chosen headers and the cookies as text, were this request sent to `address`.
    pub fn headers_for(&self, address: &Address) -> Vec<(String, String)> {
        let cookies = self.cookies_for(address, self.values("cookie"));
        let headers = self.chosen_headers().chain([("Cookie", &cookies[..])]);
        headers.map(|(name, value)| (name.to_owned(), String::from_utf8_lossy(value).into_owned())).collect()
    }

    /// The Cookie header for another server's `address`: only those of the jar's cookies that name its domain.
    pub fn jar_for(&self, address: &Address) -> Vec<(String, String)> {
        let jar = self.jar.as_ref().map(CookieJar::with_domains);
        let pairs = Vec::from_iter(jar.iter().flat_map(|jar| jar.matching(&address.scope())));
        vec![("Cookie".to_owned(), String::from_utf8_lossy(&pairs.join(&b"; "[..])).into_owned())]
    }

    /// Its body, which may be empty.
    pub fn body_bytes(&self) -> &[u8] {
        self.body.as_ref().map_or(&[], |body| body)
    }

    /// The request that follows a redirect. The login is never carried to another host or port, and a request that
    /// isn't repeatable is never sent again.
    pub fn redirected<'a>(
        &self,
        status: u16,
        location: &str,
        set_cookies: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Self, RequestError> {
        let mut next = Self { address: self.address.join(location)?, redirected: true, ..self.clone() };
        if let Some(jar) = &mut next.jar {
            set_cookies.for_each(|value| jar.set(value, Some(&self.address.scope())));
        }
        let method = self.method_name();
        if (status == 303 && method != "HEAD") || (matches!(status, 301 | 302) && method == "POST") {
            next.method = None;
            next.body = None;
            next.headers.retain(|(name, _)| !name.to_ascii_lowercase().starts_with("content-"));
        }
        // HTTP says that the server hasn't acted on the first, but only the caller can vouch for that.
        if !next.is_repeatable() {
            return refuse(format!(
                "it would send the {method} a second time; if that is harmless, add --repeatable"
            ));
        }
        Ok(next)
    }

    fn values(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        let named = self.headers.iter().filter(move |(other, _)| other.eq_ignore_ascii_case(name));
        named.filter_map(|(_, value)| Some(value.as_ref()?.as_slice()))
    }

    /// The URL's host and port. A given Host may differ from it only in the port.
    fn host_header(&self) -> Result<String, RequestError> {
        let name = self.address.name();
        let Some(given) = self.values("host").last() else {
            return Ok(self.address.authority());
        };
        let names_the_server = |value: &[u8]| {
            let value = String::from_utf8_lossy(value).to_ascii_lowercase();
            value.strip_prefix(name).is_some_and(|rest| match rest.strip_prefix(':') {
                Some(port) => !port.starts_with('+') && port.parse::<u16>().is_ok(),
                None => rest.is_empty(),
            })
        };
        if !self.values("host").all(names_the_server) {
            return refuse(format!(
                "the Host header must name the URL's server, {name}; to reach another address, use --resolve"
            ));
        }
        Ok(String::from_utf8_lossy(given).to_ascii_lowercase())
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Request({} {})", self.method_name(), self.host())
    }
}

fn check_value(name: &str, value: &[u8]) -> Result<(), RequestError> {
    if value.iter().any(|&byte| byte.is_ascii_control() && byte != b'\t') {
        return refuse(format!("the value of {name} holds a line break or another control character"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(request: &Request) -> String {
        String::from_utf8(request.to_bytes().unwrap().to_vec()).unwrap()
    }

    fn bank() -> Request {
        Request::new("https://Bank.example/a b?q=1#top").unwrap().without_header("User-Agent")
    }

    #[test]
    fn a_browsers_headers_cannot_keep_the_connection_or_compress_the_page() {
        let headers =
            [("connection", "keep-alive"), ("Accept-Encoding", "gzip"), ("cookie", "a=1"), ("Cookie", "b=2")];
        let request =
            headers.iter().fold(bank(), |request, (name, value)| request.header(name, value).unwrap());
        assert_eq!(
            text(&request),
            "GET /a%20b?q=1 HTTP/1.1\r\nHost: bank.example\r\nAccept: */*\r\nCookie: a=1; b=2\r\n\
             Accept-Encoding: identity\r\nConnection: close\r\n\r\n"
        );
    }

    #[test]
    fn a_body_makes_a_post_that_is_not_repeated() {
        let request = bank().body("a=1");
        assert!(text(&request).starts_with("POST ") && text(&request).ends_with("\r\n\r\na=1"));
        assert!(text(&request).contains("\r\nContent-Length: 3\r\n"));
        assert!(!request.is_repeatable() && bank().is_repeatable());
    }

    #[test]
    fn a_login_in_the_url_becomes_a_header() {
        let sent = text(&Request::new("ann:p%40ss@bank.example:8443").unwrap());
        assert!(sent.starts_with(
            "GET / HTTP/1.1\r\nHost: bank.example:8443\r\nAuthorization: Basic YW5uOnBAc3M=\r\n"
        ));
    }

    #[test]
    fn nothing_can_smuggle_a_second_host_or_request() {
        assert!(bank().header("Cookie", "a=1\r\nHost: other.example").is_err());
        assert!(bank().header("X\r\nHost", "other.example").is_err());
        assert!(bank().method("GET / HTTP/1.1\r\nX:").is_err());
        assert!(Request::new("https://bank.example/\r\nHost: other.example").is_err());
        assert!(Request::new("http://bank.example/").is_err());
        for (name, value) in [
            ("Host", "other.example"),
            ("Host", "bank.example.other.example"),
            ("Host", "bank.example:1@other.example"),
            ("Content-Length", "7"),
            ("Transfer-Encoding", "chunked"),
        ] {
            assert!(bank().header(name, value).unwrap().to_bytes().is_err(), "{name}: {value}");
        }
        assert!(
            text(&bank().header("host", "BANK.example:443").unwrap()).contains("Host: bank.example:443\r\n")
        );
    }

    #[test]
    fn the_limit_is_two_records() {
        let padded = |length| bank().header("X", vec![b'x'; length]).unwrap().to_bytes();
        let room = MAX_REQUEST - padded(0).unwrap().len();
        assert_eq!(padded(room).unwrap().len(), MAX_REQUEST);
        assert!(padded(room + 1).unwrap_err().0.contains("32769 bytes"));
    }

    #[test]
    fn redirects_stay_on_the_host_and_follow_the_status() {
        let post = bank().body("a=1").cookie_jar(CookieJar::empty(0));
        let follow =
            |status, location| post.redirected(status, location, [&b"sid=7; Path=/"[..]].into_iter());
        let after_303 = text(&follow(303, "../home").unwrap());
        assert!(after_303.starts_with("GET /home ") && after_303.contains("Cookie: sid=7\r\n"));
        assert!(follow(307, "/again").is_err());
        let again = post.clone().repeatable().redirected(307, "/again", [].into_iter());
        assert!(text(&again.unwrap()).ends_with("a=1"));
        for location in ["//other.example/", "http://bank.example/", "https://bank.example:8443/"] {
            assert!(follow(302, location).is_err(), "{location}");
        }
    }
}
