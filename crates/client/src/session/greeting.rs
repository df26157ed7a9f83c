//! Dialling the server and checking its hello, beside whatever is left of the set-up.

use std::time::Duration;

use blindnotary_decisions::{Error, Kind, Party};
use blindnotary_session::borrower::NotaryPoint;
use blindnotary_tls as tls;
use blindnotary_transport::{
    Platform,
    platform::on_heap,
    server::{ClientHello, crowd::Place, direct::refuses_terms},
};
use futures::future::OptionFuture;

use super::{
    Early, Start,
    handshake::{Greeted, Handshake},
    set_up::{Answered, Dialling, Sequel},
};
use crate::{fleet::notary::Phase, progress::Progress};

impl<'a, P: Platform> Handshake<'a, '_, P> {
    /// Dials the server and checks its hello, beside whatever is left of the set-up. There is no result if
    /// the server needs another mode than the session's. One that `is_ahead` of its request waits for no relay.
    pub(super) async fn greet_server(
        &self,
        start: Start<'a, P>,
        is_ahead: bool,
    ) -> Result<Option<Greeted<'a, P>>, Error> {
        let Self { context, admitted, target, .. } = *self;
        let platform = &*context.platform;
        admitted.notary.check_time(admitted.id)?;
        let mode = start.plan().mode();
        if target.only_tls13 && mode.suite.version() != tls::Version::Tls13 {
            return Ok(None);
        }
        admitted.check_standing(context)?;
        let dialling = admitted.before_dialling(context, start).await?;

        context.report_in(admitted.id, Progress::Handshake);
        let terms = context.surveys.for_mode(target, mode);
        let point = dialling.notary_point().clone();
        let (sequel, prepared) = match dialling {
            Dialling::AfterSetUp(mut prepared) => {
                // It may be idle, and an eviction that crossed its key exchange would cost the login a session. The answer
                // comes while the server is dialled.
                if prepared.bulk_left() == 0 {
                    admitted.notary.link.ask_to_stay();
                }
                (Sequel::Dial, *prepared)
            }
            Dialling::BesideSetUp(begun) => {
                let greeting = on_heap(|| self.dial(&point, terms, is_ahead));
                admitted.beside_set_up(context, *begun, greeting, self.tries_patience).await?
            }
        };
        let waits_long = matches!(sequel, Sequel::DialPatient);
        let mut said = match sequel {
            Sequel::Greeted(said) => *said,
            Sequel::Dial | Sequel::DialPatient => {
                admitted.notary.beside(Phase::DIAL, on_heap(|| self.dial(&point, terms, is_ahead))).await?
            }
        };
        if said.is_ok() {
            context.surveys.note_answer(target, terms);
        } else if said.as_ref().is_err_and(refuses_terms) {
            let found = admitted
                .notary
                .beside(Phase::DIAL, context.surveys.after_refusal(platform, target, terms))
                .await?;
            if found.mode != mode {
                return Ok(None);
            }
            if found != terms {
                said = admitted
                    .notary
                    .beside(Phase::DIAL, on_heap(|| self.dial(&point, found, is_ahead)))
                    .await?;
            }
        }
        let (server, greeting, client) = said?;
        admitted.check_standing(context)?;
        Ok(Some(Greeted { server, prepared, client, greeting, waits_long }))
    }

    /// Greets the server, on as many connections as that takes. Each has a random and a key share of its own.
    async fn dial(
        &self,
        point: &NotaryPoint,
        terms: tls::Terms,
        is_ahead: bool,
    ) -> Result<Answered<'a, P>, Error> {
        let (platform, crowd) = (&*self.context.platform, self.context.surveys.crowd(self.target));
        let (mut place, mut tries) = crowd.enter(platform).await;
        loop {
            let mut outcome = on_heap(|| self.dial_once(point, terms, place)).await;
            let in_doubt = self.context.surveys.takes_another_suite(self.target, terms);
            if let Some(next) = tries.after(&mut outcome, in_doubt).await {
                place = next;
                continue;
            }
            let wait = outcome.as_ref().err().and_then(|error| self.wait_for_relays(error));
            let Some(wait) = wait.filter(|_| !is_ahead) else { return outcome };
            platform.sleep(wait).await;
            (place, tries) = crowd.enter(platform).await;
        }
    }

    async fn dial_once(
        &self,
        point: &NotaryPoint,
        terms: tls::Terms,
        place: Place,
    ) -> Result<Answered<'a, P>, Error> {
        let (platform, client) = (&*self.context.platform, point.client_values());
        // The certificate is judged at the notary's time, as the lender will judge it.
        let time_ms = self.admitted.id.time_ms();
        let hello = ClientHello { terms, random: client.random(), share: client.point().clone(), time_ms };
        let dialled = match OptionFuture::from(self.early.map(Early::take)).await.flatten() {
            Some(dialled) => {
                drop(place);
                dialled
            }
            None => self.target.connect(platform, place).await,
        };
        let said = self.target.greet(platform, dialled?, hello).await?;
        Ok(said.map(|(server, greeting)| (server, greeting, client)))
    }

    /// How soon to ask again, if `error` says that no relay is up. They are worth waiting for only after a request that
    /// can't be sent again, whose proof may need this session.
    fn wait_for_relays(&self, error: &Error) -> Option<Duration> {
        let platform = &*self.context.platform;
        let end = (*self.context.unrepeatable_left.lock())?.saturating_add(platform.relay_patience());
        let are_down = (error.party(), error.cause()) == (Party::Relay, Kind::Unreachable);
        error.retry_after().filter(|&wait| are_down && platform.now() + wait <= end)
    }
}
