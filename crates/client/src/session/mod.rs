//! One session, from its set-up to its attestation.
//!
//! [`Session::run_steps`] is the whole order of events. Its steps are in `opening`, `handshake`, `exchange`, `commitment`
//! and `attestation`. `exchange` also has all that a failing relay or server calls for, and `gate` all that must hold
//! before a step that can't be undone.

mod attestation;
mod commitment;
mod early;
mod exchange;
mod gate;
mod gauge;
mod greeting;
mod handshake;
mod inputs;
mod opening;
mod order;
mod outcome;
mod patience;
mod ready;
mod set_up;

use blindnotary_decisions::{Error, login::budget::Permit};
use blindnotary_tls::v13::TicketLengths;
use blindnotary_transport::{
    Platform,
    platform::{along_with, on_heap},
};

use self::{attestation::recording, commitment::Contents, inputs::Sending, opening::Opening};
pub use self::{
    early::Early,
    handshake::Handshake,
    inputs::Session,
    order::Order,
    outcome::{Fetched, Outcome, Redirect, Served},
    set_up::Start,
};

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
        let _awaited = self.order.set_cookies.as_deref().map(|it| it.watch(self.admitted.id, permit.view()));

        // Derive the keys with the notary. From here on, any way out but `exposure.clear` counts against the login.
        let Some(Opening { mut keyed, sealer, sending, mut exposure, waits_long }) =
            on_heap(|| self.shake_hands(start, permit)).await?
        else {
            return Ok(Outcome::OtherMode);
        };
        let has_waited = keyed.holds_back();

        // Check the notary, encrypt the request with it, and collect the encrypted response.
        let (sent, records) = on_heap(|| self.seal(&mut keyed, sealer, &sending)).await?;
        let mut in_flight = None;
        let exchange =
            on_heap(|| self.exchange(keyed, (&sending, &records), tickets, (&mut exposure, &mut in_flight)));
        let (response, ending) = match exchange.await {
            Ok(exchanged) => exchanged,
            Err(breakdown) => {
                return Err(on_heap(|| {
                    self.abandon(breakdown, (sent, has_waited, waits_long), (&sending, &records), exposure)
                })
                .await);
            }
        };

        // Commit to the response, get the keys, and read it.
        let binding = (self.order.binding)();
        let released =
            on_heap(|| self.release(sent, &response.collector, &binding, (&ending, has_waited))).await?;
        let opened = self.open(&response.collector, &released, &sending.pipeline, ending.end());
        let (contents, passed) = match opened {
            Ok(opened) => opened,
            // It gives no proof, but is all that the borrower will ever have of the server's answer.
            Err(error) if !self.order.repeatable && self.is_readable(&response.collector, &released.keys) => {
                self.order.minute.inspect(|(minute, _)| minute.lose_page());
                let recording =
                    recording(&released, binding, records, response.hang_up(), &self.context.roots);
                _ = on_heap(|| self.attest(released, recording, Vec::new())).await;
                return Err(ending.blame(error));
            }
            Err(error) => return Err(ending.blame(error)),
        };

        // Have it attested, if it is the page or can't be had again.
        let (answers, redirect) = match contents {
            Contents::Pages(answers) => (answers, None),
            Contents::Redirect(redirect, _) if self.order.repeatable => {
                exposure.clear(passed);
                return Ok(Outcome::Served(Served::Redirect(redirect)));
            }
            Contents::Redirect(redirect, answers) => (answers, Some(redirect)),
            Contents::Unfinished => {
                exposure.clear(passed);
                return self
                    .read_on(response, &sending.pipeline, &released.keys)
                    .await
                    .map(Outcome::TooEarly);
            }
            Contents::Unshared(why) => {
                exposure.clear(passed);
                self.admitted.notary.leave();
                return Ok(Outcome::Unshared(why));
            }
        };
        let recording = recording(&released, binding, records, response.hang_up(), &self.context.roots);
        let fetched = on_heap(|| self.attest(released, recording, answers)).await?;
        exposure.clear(passed);
        Ok(Outcome::Served(redirect.map_or_else(|| Served::Pages(fetched.into()), Served::Redirect)))
    }

    /// Whether the request may be sent again, should this session end early with its notary cleared.
    fn may_repeat(&self) -> bool {
        self.order.repeatable && self.may_be_excused
    }
}
