//! What a response that isn't the page most likely means.

use std::time::Duration;

use blindnotary_decisions::{Advice, Error, Kind, Party, error::SOON};
use blindnotary_proof::{Completeness, completeness};
use blindnotary_tls::Plaintext;

/// The wait suggested after a server says that it is busy or failing.
const SERVERS_REST: Duration = Duration::from_secs(10);

/// The statuses by which a server turns a login away.
const LOGIN_REFUSED: [u16; 4] = [401, 403, 419, 440];

/// What is known of a whole response before any field is read.
#[derive(Clone, Copy)]
pub struct ResponseSummary {
    /// Its HTTP status.
    pub status: u16,
    /// Whether its Content-Type names HTML.
    pub is_html: bool,
    /// Whether it is HTML with a field for a password.
    pub asks_for_password: bool,
    /// The wait that its Retry-After asks for.
    pub retry_after: Option<Duration>,
    /// Whether the server has been [found](crate::server::filter) to refuse this program, whatever the login.
    pub client_refused: bool,
}

impl ResponseSummary {
    /// There is none unless the response was `judged` whole. `data` has it, and any others of its session.
    pub fn new(judged: &Completeness, data: &[u8]) -> Option<Self> {
        let &Completeness::Complete { status, ref content_type, retry_after, .. } = judged else {
            return None;
        };
        let is_html = content_type.as_ref().is_some_and(|media| media.to_ascii_lowercase().contains("html"));
        let fields = [&b"type=password"[..], b"type=\"password\"", b"type='password'"];
        let asks_for_password =
            is_html && fields.iter().any(|field| memchr::memmem::find(data, field).is_some());
        Some(Self { status, is_html, asks_for_password, retry_after, client_refused: false })
    }

    /// There is none unless the response is whole.
    pub fn of(response: &Plaintext, method: &str) -> Option<Self> {
        Self::new(&completeness(response, method).ok()?, &response.data)
    }

    /// Whether the server turned the login away, and so has given nothing that is worth storing that login for.
    pub fn refuses_login(self) -> bool {
        LOGIN_REFUSED.contains(&self.status)
    }

    /// Whether the server says that it is busy or failing.
    pub fn is_busy(self) -> bool {
        matches!(remedy(self.status), Some((Advice::Retry(_), _)))
    }

    /// Whether the server asks for no further request just now.
    pub fn asks_to_wait(self) -> bool {
        self.status == 429 || (self.is_busy() && self.retry_after.is_some())
    }

    /// The failure that it stands for, unless its status is 2xx.
    pub fn refusal(self) -> Option<Error> {
        refusal(self.status, self.retry_after)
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
            return of_status(message, advice, self.retry_after).reporting(mismatch);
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
pub fn refusal(status: u16, retry_after: Option<Duration>) -> Option<Error> {
    let (advice, remedy) = remedy(status)?;
    let message = format!("the server answered with status {status}; {remedy}");
    Some(of_status(message, advice, retry_after))
}

fn of_status(message: String, advice: Advice, retry_after: Option<Duration>) -> Error {
    let error = Error::new(Kind::Status, Party::Server, message);
    match (advice, retry_after) {
        (Advice::Retry(_), Some(wait)) => {
            let error = error.noting(format_args!("it asks for a wait of {} s", wait.as_secs()));
            error.advising(Advice::Retry(wait.max(SOON))).because("retry_after")
        }
        _ => error.advising(advice),
    }
}

/// What to do about a status that isn't 2xx, for a program and in words.
pub fn remedy(status: u16) -> Option<(Advice, &'static str)> {
    Some(match status {
        200..=299 => return None,
        304 => (Advice::FixInput, "send the request without the If-None-Match and If-Modified-Since headers"),
        300..=399 => (
            Advice::LogInAgain,
            "if the login has expired, log in again; otherwise ask for the address that it redirects to, as -L does \
             without a template",
        ),
        status if LOGIN_REFUSED.contains(&status) => {
            (Advice::LogInAgain, "the login may have expired, or the server may want a browser's headers")
        }
        429 | 500.. => (Advice::Retry(SERVERS_REST), "the server is busy or failing"),
        _ => (Advice::FixInput, "check the URL and the request"),
    })
}
