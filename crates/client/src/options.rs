//! What a caller asks of a proof, and what it gets.

use blindnotary_decisions::Error;
use blindnotary_proof::{Capture, Disclosure, Selector, Threshold, Verified};
use blindnotary_transport::answer;

use crate::progress::Stats;

/// What a proof shows, and what it is tied to.
#[derive(Clone, Default)]
pub struct Options {
    /// Text that the proof is bound to, such as a loan application's number.
    pub bind: Option<String>,
    /// What the lender sees. The default is the whole body.
    pub disclosure: Disclosure,
    /// Whether to follow redirects on the same host, each with a new session.
    pub follow_redirects: bool,
}

impl Options {
    pub(crate) fn wants_html(&self) -> bool {
        let bounded = self.disclosure.at_least.iter().map(Threshold::selector);
        self.disclosure.reveal.iter().chain(bounded).any(Selector::is_html)
    }
}

/// A proof that has passed the lender's verifier.
pub struct Proved<C = Capture> {
    /// The file for the lender.
    pub proof: Vec<u8>,
    /// What the lender will see.
    pub verified: Verified,
    /// The source of other proofs of the same page. It holds the session's keys, and so the login.
    pub capture: C,
    /// What it cost.
    pub stats: Stats,
}

impl<C> Proved<C> {
    /// The same, with the capture in another wrapping.
    pub fn map_capture<D>(self, wrap: impl FnOnce(C) -> D) -> Proved<D> {
        Proved { proof: self.proof, verified: self.verified, capture: wrap(self.capture), stats: self.stats }
    }
}

impl Proved {
    /// Fails unless the status is 2xx.
    pub fn check_status(&self) -> Result<(), Error> {
        let refusal = self.stats.client_refused.then(answer::client_refused);
        let refusal = refusal.or_else(|| answer::refusal(self.verified.status(), self.stats.retry_after));
        refusal.map_or(Ok(()), |error| Err(self.stats.effects.advise(error)))
    }

    /// If the status isn't 2xx, says that this proves no page, and what to do.
    pub fn warning(&self) -> Option<String> {
        let status = self.verified.status();
        if self.stats.client_refused {
            return Some(format!(
                "this proves a {status} answer, not the page; {}",
                answer::client_refused()
            ));
        }
        answer::remedy(status)
            .map(|(_, remedy)| format!("this proves a {status} answer, not the page; {remedy}"))
    }
}
