//! One session, from its set-up to its attestation.
//!
//! [`Session::run_steps`] is the whole order of events. Each step is in the module that bears its name.

mod attestation;
mod commitment;
mod gauge;
mod greeting;
mod handshake;
mod inputs;
mod outcome;
mod passed;
mod ready;
mod set_up;

use std::time::Duration;

use blindnotary_proof::Pipeline;
use blindnotary_tls::v13::TicketLengths;
use futures::FutureExt;

use self::{attestation::recording, commitment::Contents, handshake::Sealer, inputs::Sending};
pub use self::{
    handshake::Handshake,
    inputs::Session,
    outcome::{Fetched, Outcome, Redirect, Served},
    passed::Passed,
    set_up::Start,
};
use crate::{
    Error, Kind, Party, Platform,
    fetch::budget::{Exposure, Permit},
    fleet::{notary::Phase, pulse::GLANCE},
    platform::{along_with, on_heap, within},
    server::{
        habits::Habits,
        rehearsal::REHEARSAL,
        response::{End, Response},
    },
};

/// How long a session keeps its server waiting for a rehearsal to end. It downloads nothing meanwhile, so the link
/// drains. Without a rehearsal it sends no marker.
const REHEARSAL_GRACE: Duration = REHEARSAL.saturating_mul(2);
/// More than that grace and the rest after it, and less than the silence at which a notary drops a session.
const SUSPENDED: Duration = Duration::from_secs(12);

impl<'a, P: Platform> Session<'a, P> {
    /// Runs the session.
    pub async fn run(&self, start: Start<'a, P>, permit: Permit) -> Result<Outcome, Error> {
        let target = self.order.target(self.context);
        let tickets = self.context.ticket_lengths(target);
        let learning = on_heap(|| {
            self.context.learn_tickets(target, start.plan().mode(), &tickets, !self.order.repeatable)
        });
        along_with(on_heap(|| self.run_steps(start, permit, tickets.clone())), learning).await
    }

    async fn run_steps(
        &self,
        start: Start<'a, P>,
        permit: Permit,
        tickets: TicketLengths,
    ) -> Result<Outcome, Error> {
        let Self { context, admitted, order, .. } = *self;
        // The lender will go by the notary's date, and this machine's may be behind.
        if let Some(template) = order.template {
            admitted.notary.check_time(admitted.id)?;
            template.check_usable_at(admitted.time_now(context).as_millis() as u64).map_err(Error::usage)?;
        }
        let was_ready = matches!(start, Start::Ready(_));
        // Once there is an exposure, any way out but `clear` counts against the login.
        let capacity = start.plan().request_capacity();
        let (sending, (mut keyed, sealer), mut exposure) = match start {
            Start::Ready(ready) => {
                let sending = self.choose_unless_dropped(capacity).await?;
                admitted.check_standing(context)?;
                (sending, ready.resume(), self.expose(permit))
            }
            start => {
                let handshake =
                    Handshake { context, admitted, target: order.target(context), request_len: None };
                let Some(greeted) = on_heap(|| handshake.greet_server(start, false)).await? else {
                    return Ok(Outcome::OtherMode);
                };
                let sending = self.choose_unless_dropped(capacity).await?;
                let handshake = Handshake { request_len: Some(sending.record.len()), ..handshake };
                let exposure = self.expose(permit);
                let connected = greeted.server.connected;
                let keys = on_heap(|| handshake.derive_keys(greeted, &exposure));
                let (keyed, checking) = admitted.notary.while_server_waits(connected, keys).await?;
                (sending, (keyed, Sealer::Unchecked(checking)), exposure)
            }
        };
        let (sent, records) = on_heap(|| self.seal(&mut keyed, sealer, sending.record)).await?;
        if let Err(error) =
            self.check_relay(&mut keyed.server).await.and_then(|()| keyed.expect_tickets(tickets))
        {
            if error.cause() == Kind::RelayLost && self.may_be_excused {
                exposure.clear(
                    on_heap(|| self.excuse(sent, (&sending, &records), &keyed.collector, &error)).await?,
                );
            }
            return Err(error);
        }
        let mut response = on_heap(|| self.send_request(keyed, &records, &mut exposure)).await?;
        if !order.repeatable {
            *context.unrepeatable_left.lock() = Some(context.platform.now());
        }
        let mut lost_relay = None;
        let mut unanswered = None;
        let end = match on_heap(|| self.receive(&mut response, sending.expectation)).await {
            Err(error) if error.party() == Party::Server && response.collector.data_len() == 0 => {
                unanswered = Some(error);
                End::Closed
            }
            Err(error) if error.cause() == Kind::RelayLost && self.may_repeat() => {
                exposure.clear(
                    on_heap(|| self.excuse(sent, (&sending, &records), &response.collector, &error)).await?,
                );
                return Err(error);
            }
            // The page may have come whole, and its framing will tell, as after any close.
            Err(error) if error.party() == Party::Relay && response.collector.data_len() > 0 => {
                lost_relay = Some(error);
                End::Closed
            }
            end => end?,
        };

        let binding = (self.order.binding)();
        let released = match unanswered {
            None => on_heap(|| self.commit(sent, &response.collector, binding.digest())).await?,
            Some(failure) => on_heap(|| self.find_fault(sent, &response.collector, &binding, failure))
                .await
                .map_err(|error| {
                    let hung_up = was_ready && matches!(error.cause(), Kind::KeysRefused | Kind::Truncated);
                    if hung_up { ready::hung_up() } else { error }
                })?,
        };
        // Another notary can do better only if another session may follow.
        if order.repeatable && !self.is_last {
            admitted.check_times(context, &released.statement)?;
        }
        let opened = self.open(&response.collector, &released, &sending.pipeline, end);
        let (contents, passed) = opened
            .map_err(|error| lost_relay.filter(|_| error.cause() == Kind::Truncated).unwrap_or(error))?;
        let served = match contents {
            Contents::Unfinished => {
                exposure.clear(passed);
                return self
                    .read_on(response, &sending.pipeline, &released.keys)
                    .await
                    .map(Outcome::TooEarly);
            }
            Contents::Unshared(why) => {
                exposure.clear(passed);
                admitted.notary.leave();
                return Ok(Outcome::Unshared(why));
            }
            Contents::Redirect(redirect) => Served::Redirect(redirect),
            Contents::Pages(answers) => {
                let Response { collector, server, .. } = response;
                drop(server);
                let recording = recording(&released, binding, records, collector, &self.context.roots);
                Served::Pages(on_heap(|| self.attest(released, recording, answers)).await?.into())
            }
        };
        exposure.clear(passed);
        Ok(Outcome::Served(served))
    }

    /// Whether the request may be sent again, should this session end early with its notary cleared.
    fn may_repeat(&self) -> bool {
        self.order.repeatable && self.may_be_excused
    }

    /// Fails if this process was suspended meanwhile, and the notary took it for gone. That costs the login nothing yet.
    async fn choose_unless_dropped(&self, capacity: usize) -> Result<Sending<'a>, Error> {
        let (platform, notary) = (&*self.context.platform, &self.admitted.notary);
        let began = platform.now();
        let sending = notary.showing_life(self.choose(capacity)).await;
        if platform.now() - began > SUSPENDED {
            // After a wake, timers fire before the sockets are read.
            notary.beside(Phase::HANDSHAKE, platform.sleep(GLANCE).map(Ok)).await?;
        }
        Ok(sending)
    }

    /// Adds the marker if the server's habits call for it, and a session of this `capacity` has room for it.
    async fn choose(&self, capacity: usize) -> Sending<'a> {
        let Self { context, order, expectation, .. } = *self;
        let marked = order.marked().filter(|marked| marked.len() <= capacity);
        let habits = match marked {
            Some(_) => within(&*context.platform, REHEARSAL_GRACE, order.habits(context)).await,
            None => None,
        };
        if !order.repeatable {
            context.rest_after_rehearsal(order.target(context)).await;
        }
        let answer = habits.and_then(Habits::marker_answer);
        let marked = marked.filter(|_| answer.is_some());
        Sending {
            record: marked.unwrap_or(&order.record),
            pipeline: Pipeline { methods: order.methods.clone(), has_marker: marked.is_some() },
            expectation: expectation.or_marker(answer),
        }
    }

    fn expose(&self, permit: Permit) -> Exposure {
        if self.is_last {
            self.admitted.notary.becomes_irreplaceable();
        }
        permit.expose()
    }
}
