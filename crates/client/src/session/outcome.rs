//! How a session can end.

use blindnotary_decisions::{Error, ending::expectation::Expectation};
use blindnotary_proof::Capture;
use blindnotary_transport::answer::ResponseSummary;

/// A response that points elsewhere.
pub struct Redirect {
    pub status: u16,
    pub location: String,
    pub set_cookies: Vec<Vec<u8>>,
}

/// An attested session.
pub struct Fetched {
    pub capture: Capture,
    /// Its notary's name.
    pub notary: String,
    /// One for each request.
    pub answers: Vec<ResponseSummary>,
    /// How the notary misbehaved, if its attestation had to come from the log for that reason.
    pub caught: Option<Error>,
}

/// The server's whole answer.
pub enum Served {
    Pages(Box<Fetched>),
    Redirect(Redirect),
    /// Nothing that can be proved, unless each request gets a session of its own.
    Apart,
}

/// How a session ended, if no party failed.
pub enum Outcome {
    Served(Served),
    /// It committed during a pause in the response.
    TooEarly(Expectation),
    /// Its requests can't share a session, for this reason.
    Unshared(Error),
    /// It was set up for another mode than the server needs, and ended before the key exchange.
    OtherMode,
}
