//! A session's request for its attestation from the log.

use std::time::Duration;

use blindnotary_trust::{Attestation, Digest, SessionId, Trust};
use futures::channel::oneshot;

/// What an attestation must be of.
#[derive(Clone, Copy)]
pub struct Sought {
    pub session: SessionId,
    pub digest: Digest,
    pub key_digest: Option<Digest>,
}

impl Sought {
    pub fn is(self, attestation: &Attestation, trust: &Trust) -> bool {
        attestation.signature.key_digest == self.key_digest
            && attestation
                .verify(trust)
                .is_ok_and(|it| (it.session, it.digest) == (self.session, self.digest))
    }
}

/// An attestation that is late. Either side ends the search by dropping its end of `reply`.
pub struct Wanted {
    pub sought: Sought,
    /// Until when it may still reach the log.
    pub until: Duration,
    pub reply: oneshot::Sender<Attestation>,
}
