//! The gate before the two steps that can't be undone: the key exchange, which risks one of a login's few sessions, and
//! sending a request that can't be sent again.
//!
//! A step is held while the session couldn't finish. The [`machine`](crate::machine) meanwhile sets up a spare, and
//! moves to it once it is ready.
//!
//! | It requires that | Before the key exchange | Before the request |
//! |---|---|---|
//! | The notary and the relay have shown life within a heartbeat, and the notary has the log | Yes | Yes |
//! | The notary has promised not to evict a prepared session | Yes | |
//! | The caller isn't stopping, and has time left | Yes | Yes |
//! | The proof has lost no page, and its minute isn't over | Yes | Yes |
//! | The proof's other sessions will fit its minute | Yes | |
//! | The server is known to take this form of request | Yes | |
//! | The count of lost sessions is stored | Yes | |
//! | The server hasn't hung up | | Yes, before any request |
//!
//! A notary ends its set-up only once the log has confirmed the session's id.

use blindnotary_decisions::{
    Error, Kind, Party,
    login::budget::{Exposure, Permit},
};
use blindnotary_session::{Plan, borrower};
use blindnotary_transport::{
    Platform,
    platform::on_heap,
    server::{Server, habits::Habits},
};
use futures::FutureExt;

use super::{Session, commitment::unanswered_marker, handshake::Keyed};
use crate::{
    context::{Context, keeping::InFlight},
    fleet::{Admitted, notary::Phase},
};

impl<P: Platform> Admitted<P> {
    /// Returns once the notary and the `server`'s relay are both fit for a key exchange.
    pub(super) async fn until_fit(&self, server: &mut Server<'_, P>) -> Result<(), Error> {
        loop {
            if !server.has_heard_relay() {
                self.notary.beside(Phase::HANDSHAKE, server.hear_relay(true)).await?;
            }
            if !self.notary.until_fit(Phase::BEFORE_KEYS).await? || server.has_heard_relay() {
                return Ok(());
            }
        }
    }

    /// Counts the session against its login, and returns once the notary may be sent what lets it test a guess.
    pub(super) async fn expose(
        &self,
        context: &Context<P>,
        server: &mut Server<'_, P>,
        permit: Permit,
    ) -> Result<Exposure, Error> {
        self.until_fit(server).await?;
        self.check_standing(context)?;
        context.stopping.unless_wanted().await;
        let exposure = permit.expose();
        let mut storing = (context.stored)();
        match storing.as_mut().now_or_never() {
            Some(stored) => stored?,
            None => {
                self.notary.beside(Phase::HANDSHAKE, storing).await?;
                self.until_fit(server).await?;
            }
        }
        Ok(exposure)
    }
}

impl<'a, P: Platform> Session<'a, P> {
    /// Whether a page that was fetched now would leave the proof's other sessions time for theirs.
    pub(super) fn fits_minute(&self, plan: Plan) -> bool {
        self.order.minute.is_none_or(|(minute, _)| minute.admits(self.context, &self.fleet.download, plan))
    }

    /// Completes this session's set-up, and waits for the others'.
    pub(super) async fn await_set_ups(
        &self,
        prepared: borrower::Prepared,
    ) -> Result<borrower::Prepared, Error> {
        let Self { admitted, fleet, order, .. } = *self;
        let prepared = on_heap(|| admitted.complete(prepared)).await?;
        fleet.download.ends();
        if let Some((minute, _)) = order.minute {
            let admission = minute.admission(&fleet.download, prepared.plan());
            admitted.notary.beside(Phase::RESPONSE, admission.map(Ok)).await?;
        }
        Ok(prepared)
    }

    /// Waits until the server is known to take the request, if that couldn't be sent again in another form.
    pub(super) async fn await_habits(&self) -> Result<(), Error> {
        let Self { context, admitted, order, .. } = *self;
        if !order.needs_sure_habits() {
            return Ok(());
        }
        match admitted.notary.beside(Phase::RESPONSE, order.habits(context).map(Ok)).await? {
            Habits::Unknown => {
                let message = "the server didn't answer `HEAD /` in time, so nothing shows that it would take a \
                               request this long, and none was sent";
                Err(Error::new(Kind::Timeout, Party::Server, message).transient())
            }
            habits if habits.pipelines() => Ok(()),
            _ => Err(unanswered_marker().transient()),
        }
    }

    /// Fails if the request can't be sent again, and its answer would come too late for the caller or for the proof.
    pub(super) fn check_not_in_vain(&self) -> Result<(), Error> {
        let Self { context, order, .. } = *self;
        let now = context.platform.now();
        let is_late = context.responses_due.is_some_and(|due| now >= due);
        let of_proof = || order.minute.and_then(|(minute, request)| minute.hindrance(request, now));
        let why = is_late.then_some("too little time was left to see it through").or_else(of_proof);
        let Some(why) = why.filter(|_| !order.repeatable) else { return Ok(()) };
        let message = format!("a {} wasn't sent, since {why}", order.methods[0]);
        Err(Error::new(Kind::Timeout, Party::Local, message).transient())
    }

    /// Returns once the request may leave.
    pub(super) async fn admit_request(
        &self,
        keyed: &mut Keyed<'a, P>,
    ) -> Result<Option<InFlight<'a>>, Error> {
        let Self { context, admitted, order, .. } = *self;
        if !order.repeatable {
            // A rehearsal counts against a server's limit on requests for a moment.
            if let Some(left) = context.rest_left(order.target(context)) {
                admitted.notary.beside(Phase::HANDSHAKE, context.platform.sleep(left).map(Ok)).await?;
            }
            admitted.notary.while_server_waits(keyed.server.connected, on_heap(|| self.hold(keyed))).await?;
            self.check_not_in_vain()?;
        }
        keyed.check_awaited()?;
        if !order.repeatable {
            order.minute.inspect(|(minute, request)| minute.spend(*request, context.platform.now()));
        }
        Ok(context.stopping.admit(order.repeatable).await)
    }

    /// Sent through a relay or under the keys of a notary that has frozen, the request would be lost for good.
    async fn hold(&self, keyed: &mut Keyed<'a, P>) -> Result<(), Error> {
        let (notary, may_retry) = (&self.admitted.notary, self.may_be_excused || !self.is_last);
        notary.beside(Phase::HANDSHAKE, keyed.server.hear_relay(may_retry)).await?;
        while notary.until_fit(Phase::HANDSHAKE).await? {
            keyed.check_awaited()?;
            notary.beside(Phase::HANDSHAKE, keyed.server.hear_relay(may_retry)).await?;
        }
        Ok(())
    }
}
