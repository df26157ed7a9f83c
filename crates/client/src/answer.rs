//! What a response that isn't the page most likely means.

use std::time::Duration;

use blindnotary_proof::{Completeness, completeness};
use blindnotary_tls::Plaintext;

use crate::error::{Advice, Error, Kind, Party};

/// The wait suggested after a server says that it is busy or failing.
const SERVERS_REST: Duration = Duration::from_secs(10);

/// What is known of a whole response before any field is read.
#[derive(Clone, Copy)]
pub struct ResponseSummary {
    pub status: u16,
    pub is_html: bool,
    pub asks_for_password: bool,
    /// Whether the server has been [found](crate::server::filter) to refuse this program, whatever the login.
    pub client_refused: bool,
}

impl ResponseSummary {
    pub fn new(status: u16, content_type: Option<&str>, response: &[u8]) -> Self {
        let is_html = content_type.is_some_and(|media| media.to_ascii_lowercase().contains("html"));
        let fields = [&b"type=password"[..], b"type=\"password\"", b"type='password'"];
        let asks_for_password =
            is_html && fields.iter().any(|field| memchr::memmem::find(response, field).is_some());
        Self { status, is_html, asks_for_password, client_refused: false }
    }

    /// There is none unless the response is whole.
    pub fn of(response: &Plaintext, method: &str) -> Option<Self> {
        match completeness(response, method).ok()? {
            Completeness::Complete { status, content_type, .. } => {
                Some(Self::new(status, content_type.as_deref(), &response.data))
            }
            Completeness::Incomplete { .. } => None,
        }
    }

    /// Whether it looks like the page of a front end that filters clients.
    pub fn may_be_filtered(self) -> bool {
        self.status == 403 && self.is_html && !self.asks_for_password
    }

    /// Puts the likelier cause before an error about the page's fields.
    pub fn explain(self, error: blindnotary_proof::Error, wants_html: bool) -> Error {
        if self.client_refused {
            return client_refused();
        }
        if let Some((advice, remedy)) = remedy(self.status) {
            // An error about a field of the body names the status already.
            let answer = format!("the server answered with status {}", self.status);
            let message = match error.to_string() {
                cause if cause.starts_with(&answer) => format!("{cause}; {remedy}"),
                cause => format!("{answer}: {cause}; {remedy}"),
            };
            // An expired login or a busy server says nothing of the template.
            let mismatch = error.mismatch.filter(|_| advice == Advice::FixInput);
            return Error::new(Kind::Status, Party::Server, message).advising(advice).reporting(mismatch);
        }
        let lacks_field = error.kind == blindnotary_proof::Kind::Selector;
        if lacks_field && (self.asks_for_password || (self.is_html && !wants_html)) {
            let message = format!("{error}; this may be the login page, so log in again");
            return Error::new(Kind::LoginPage, Party::Server, message).advising(Advice::LogInAgain);
        }
        error.into()
    }
}

/// The failure of a server that refuses this program, whatever the login.
pub fn client_refused() -> Error {
    let message = "the server refuses this program, and not a login: it answers even its home page with status 403. \
        It may let in only browsers, which it can tell by User-Agent, HTTP/2, compression or the TLS hello, or it may \
        block this network";
    Error::new(Kind::ClientRefused, Party::Server, message)
}

/// The failure that a status other than 2xx stands for.
pub fn refusal(status: u16) -> Option<Error> {
    let (advice, remedy) = remedy(status)?;
    let message = format!("the server answered with status {status}; {remedy}");
    Some(Error::new(Kind::Status, Party::Server, message).advising(advice))
}

/// What to do about a status that isn't 2xx, for a program and in words.
pub fn remedy(status: u16) -> Option<(Advice, &'static str)> {
    Some(match status {
        200..=299 => return None,
        304 => (Advice::FixInput, "send the request without the If-None-Match and If-Modified-Since headers"),
        300..=399 => {
            (Advice::LogInAgain, "if the login has expired, log in again; otherwise -L follows the redirect")
        }
        401 | 403 | 419 | 440 => {
            (Advice::LogInAgain, "the login may have expired, or the server may want a browser's headers")
        }
        429 | 500.. => (Advice::Retry(SERVERS_REST), "the server is busy or failing"),
        _ => (Advice::FixInput, "check the URL and the request"),
    })
}
