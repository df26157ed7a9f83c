//! What one fetch is for.

use blindnotary_proof::{Binding, Credentials, Disclosure};
use blindnotary_tls::ServerName;
use zeroize::Zeroizing;

use crate::{context::Context, server::Target};

/// A request as it will be sent, and what is wanted of its answer.
pub struct Order<'a> {
    pub name: ServerName,
    pub port: u16,
    /// Whether the lender requires TLS 1.3.
    pub only_tls13: bool,
    pub method: String,
    pub request: Zeroizing<Vec<u8>>,
    /// Whether sending it twice is harmless.
    pub repeatable: bool,
    /// Makes each session's binding. They differ, so that notaries can't link them.
    pub binding: Box<dyn Fn() -> Binding + Send + Sync + 'a>,
    /// What to prove of it, if it is a proof's only page.
    pub disclosure: Option<Disclosure>,
    pub follow_redirects: bool,
}

impl Order<'_> {
    /// Whether the request holds a secret that a few lucky guesses could find.
    pub fn has_short_secret(&self) -> bool {
        !Credentials::of_request(&self.request)
            .is_ok_and(|credentials| credentials.guessable().next().is_none())
    }

    /// The server that the request goes to.
    pub fn target<'a, P>(&'a self, context: &'a Context<P>) -> Target<'a> {
        Target { only_tls13: self.only_tls13, ..context.target(&self.name, self.port) }
    }
}
