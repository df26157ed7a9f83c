//! A session's last round trip, in which the notary checks the borrower and attests.

use std::{pin::pin, time::Duration};

use blindnotary_decisions::{Error, Kind, pulse::LAST_SILENCE};
use blindnotary_proof::{Binding, Capture, Recording, WriteKeys};
use blindnotary_session::borrower;
use blindnotary_tls::Collector;
use blindnotary_transport::{
    Platform,
    answer::ResponseSummary,
    platform::{output, race, within},
};
use blindnotary_trust::Attestation;
use blindnotary_wire::Message;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Either, maybe_done, select},
};

use super::{Fetched, Session, handshake::SentRecords};
use crate::{
    fleet::{
        lookup::{Sought, Wanted},
        notary::Phase,
    },
    progress::Progress,
};

/// How long after the borrower's last message a lost attestation is still expected to reach the log,
/// when a new session would do as well.
const BRIEF_LOOKUP: Duration = Duration::from_millis(300);
/// How much longer the last of those lookups may take.
const LOOKUP_GRACE: Duration = Duration::from_secs(2);
/// The least time for lookups after an irreplaceable session's notary has failed, however late. A notary that went
/// silent needs less, since they ran all through its silence.
const LATE_LOOKUP: Duration = Duration::from_secs(6);

/// How long the last message waits for a keeper that stores in the background. A notary allows 10 s.
const KEEPING: Duration = Duration::from_secs(5);

/// An attestation, and how its notary misbehaved if it did.
type Attested = (Attestation, Option<Error>);

/// All that the borrower keeps of a session, but for its attestation.
pub fn recording(
    released: &borrower::Released,
    binding: Binding,
    sent: SentRecords,
    collector: Collector,
    roots: &blindnotary_tls::Roots,
) -> Recording {
    Recording {
        statement: released.statement.clone(),
        statement_salt: released.statement_salt,
        received_salt: released.received_salt,
        binding,
        handshake: roots.record(collector.transcript()),
        finished_record: sent.finished,
        request_record: sent.request,
        keys: WriteKeys::from(&released.keys),
        records: collector.into_records(),
    }
}

impl<P: Platform> Session<'_, P> {
    /// Gets the attestation. The lender's proof must not be begun meanwhile: see [`Context::conclude`](crate::context::Context::conclude).
    pub(super) async fn attest(
        &self,
        released: borrower::Released,
        recording: Recording,
        answers: Vec<ResponseSummary>,
    ) -> Result<Fetched, Error> {
        self.context.report_in(self.admitted.id, Progress::Proving);
        // A crash from here on leaves the session with the keeper, and its attestation in the log if the last message
        // has left. The notary can time this, so what the page says must make no difference yet.
        if self.order.keep(&recording, None, true) {
            _ = within(&*self.context.platform, KEEPING, (self.context.stored)()).await;
        }
        let (attestation, caught) = self.prove_honesty(released, Sought::of(&recording)).await?;
        self.admitted.notary.link.close().now_or_never();
        self.order.keep(
            &recording,
            Some(&attestation),
            !answers.first().is_some_and(|it| it.refuses_login()),
        );
        let notary = self.admitted.notary.name.clone();
        Ok(Fetched { capture: Capture::new(recording, attestation), notary, answers, caught })
    }

    /// Proves to the notary that the borrower computed honestly, which it answers with the attestation.
    async fn prove_honesty(
        &self,
        mut released: borrower::Released,
        sought: Sought,
    ) -> Result<Attested, Error> {
        let notary = &self.admitted.notary;
        notary.step(Phase::ATTESTATION, released.prove(&mut notary.link.clone())).await?;
        drop(released);
        self.attestation(sought).await
    }

    /// The session's last message or, if that is lost, the same from the log.
    async fn attestation(&self, sought: Sought) -> Result<Attested, Error> {
        let Self { context, fleet, admitted, .. } = *self;
        let sent = context.platform.now();
        let lookup = pin!(async {
            let (reply, found) = oneshot::channel();
            if admitted.notary.is_irreplaceable() {
                self.lookups.unbounded_send(Wanted { sought, until: Duration::MAX, reply }).ok()?;
                return found.await.ok();
            }
            let until = sent + BRIEF_LOOKUP;
            let limit = until.saturating_sub(context.platform.now()) + LOOKUP_GRACE;
            self.lookups.unbounded_send(Wanted { sought, until, reply }).ok()?;
            within(&*context.platform, limit, found).await?.ok()
        });
        let time_left = |failure: &Error| {
            let least = if failure.cause() == Kind::NotarySilent { BRIEF_LOOKUP } else { LATE_LOOKUP };
            (sent + LAST_SILENCE).saturating_sub(context.platform.now()).max(least)
        };
        let phase = Phase::ATTESTATION.for_page(self.order.repeatable);
        let mut reply = pin!(maybe_done(admitted.notary.receive(phase).map(|reply| {
            match reply? {
                Message::Attestation(attestation) if sought.is(&attestation, &fleet.access.trust) => {
                    Ok(*attestation)
                }
                _ => Err(admitted
                    .notary
                    .misbehaved(Phase::ATTESTATION, "it sent no valid attestation of this session")),
            }
        })));
        // The log is asked from the first overdue heartbeat on, while the notary may still answer.
        race(reply.as_mut(), admitted.notary.falters()).await;
        match select(pin!(output(reply)), lookup).await {
            Either::Left((Ok(attestation), _)) | Either::Right((Some(attestation), _)) => {
                Ok((attestation, None))
            }
            Either::Left((Err(failure), lookup)) => {
                match within(&*context.platform, time_left(&failure), lookup).await.flatten() {
                    Some(attestation) => {
                        Ok((attestation, Some(failure).filter(|it| it.cause() == Kind::NotaryMisbehaved)))
                    }
                    None => Err(failure),
                }
            }
            Either::Right((None, reply)) => Ok((reply.await?, None)),
        }
    }
}
