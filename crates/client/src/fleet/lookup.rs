//! A session's request for its attestation from the log.

use std::time::Duration;

use blindnotary_decisions::{Error, Party};
use blindnotary_net::Listed;
use blindnotary_proof::Recording;
use blindnotary_transport::Platform;
use blindnotary_trust::{Attestation, Digest, SessionId, Trust};
use blindnotary_wire::Refusal;
use futures::channel::oneshot;

use super::{Fleet, Rebuff};
use crate::context::Context;

/// What an attestation must be of.
#[derive(Clone, Copy)]
pub struct Sought {
    pub session: SessionId,
    pub digest: Digest,
    pub key_digest: Option<Digest>,
}

impl Sought {
    pub fn of(Recording { statement, statement_salt, .. }: &Recording) -> Self {
        Self {
            session: statement.session,
            digest: statement.digest(statement_salt),
            key_digest: statement.key_digest(statement_salt),
        }
    }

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

impl Fleet {
    /// Asks the notaries at these `addresses` in turn, until one has the attestation. There is none once two have said
    /// so, or the only one that answers.
    pub async fn search_log<P: Platform>(
        &self,
        context: &Context<P>,
        addresses: &[String],
        sought: Sought,
    ) -> Result<Option<Attestation>, Error> {
        let (mut is_denied, mut failure) = (false, None);
        for address in addresses {
            let asking = async {
                let address = Listed::split(address).address;
                let (notary, _) =
                    self.dial(context, address, true).await.map_err(|it| Rebuff::Failed(it.error))?;
                let turn = self.turns.take(&notary.name).await;
                self.look_up(context, (&notary, turn), sought).await
            };
            match asking.await {
                Ok(Some(attestation)) => return Ok(Some(*attestation)),
                Ok(None) if is_denied => break,
                Ok(None) => is_denied = true,
                Err(Rebuff::Failed(error)) => failure = Some(error),
                Err(Rebuff::Refused(Refusal { reason, .. })) => {
                    let error = Error::new(
                        reason.label(),
                        Party::Notary,
                        format!("{address} refused the lookup: {reason}"),
                    );
                    failure = Some(if reason.is_temporary() { error.transient() } else { error });
                }
            }
        }
        failure.filter(|_| !is_denied).map_or(Ok(None), Err)
    }
}
