//! One session, from its set-up to its attestation.
//!
//! [`Session::run`] is the whole order of events. Each step is in the module that bears its name.

mod attestation;
mod commitment;
mod gauge;
mod greeting;
mod handshake;
mod ready;
mod set_up;

use blindnotary_proof::{Capture, Checked};
use blindnotary_tls::Terms;

use self::{attestation::recording, commitment::Contents, handshake::Sealer};
pub use self::{commitment::Passed, handshake::Handshake, set_up::Start};
use crate::{
    Error, Kind, Party, Platform,
    answer::Answer,
    context::Context,
    fetch::{
        Order,
        budget::{Exposure, Permit},
    },
    fleet::{Admitted, Fleet},
    server::response::{Expectation, Response},
};

/// One attempt at an order, with the notary that admitted it.
pub struct Session<'a, P: Platform> {
    pub context: &'a Context<P>,
    pub fleet: &'a Fleet,
    pub admitted: &'a Admitted<P>,
    pub order: &'a Order<'a>,
    pub expectation: Expectation,
    /// Whether no other session may follow, should this one fail once a guess was possible.
    pub is_last: bool,
    /// Whether the request may be sent again, should this session end early with its notary cleared.
    pub may_repeat: bool,
}

/// A response that points elsewhere.
pub struct Redirect {
    pub status: u16,
    pub location: String,
    pub set_cookies: Vec<Vec<u8>>,
}

/// An attested session.
pub struct Fetched {
    pub capture: Capture,
    pub answer: Answer,
    /// The proof of the order's disclosure, if it has one.
    pub checked: Option<Result<Checked, blindnotary_proof::Error>>,
}

/// The server's whole answer.
pub enum Served {
    Page(Box<Fetched>),
    Redirect(Redirect),
}

/// How a session ended, if no party failed.
pub enum Outcome {
    Served(Served),
    /// It committed during a pause in the response.
    TooEarly(Expectation),
    /// It was set up for another mode than the server needs, and ended before the key exchange.
    OtherMode,
}

impl<'a, P: Platform> Session<'a, P> {
    /// Runs the session. `survey` may show early that the server needs another mode, but isn't waited for.
    pub async fn run(
        &self,
        start: Start<'a, P>,
        survey: impl Future<Output = Result<Terms, Error>>,
        permit: Permit,
    ) -> Result<Outcome, Error> {
        let Self { context, admitted, order, .. } = *self;
        let was_ready = matches!(start, Start::Ready(_));
        // Once there is an exposure, any way out but `clear` counts against the login.
        let ((keyed, sealer), mut exposure) = match start {
            Start::Ready(ready) => (ready.resume(), self.expose(permit)),
            start => {
                let request_len = Some(order.request.len());
                let handshake = Handshake { context, admitted, target: order.target(context), request_len };
                let Some(greeted) = handshake.greet_server(start, survey).await? else {
                    return Ok(Outcome::OtherMode);
                };
                let exposure = self.expose(permit);
                let (keyed, checking) = handshake.derive_keys(greeted, &exposure).await?;
                ((keyed, Sealer::Unchecked(checking)), exposure)
            }
        };
        let (mut response, sent, records) = self.send_request(keyed, sealer, &mut exposure).await?;
        let end = match self.receive(&mut response).await {
            Err(error) if error.party() == Party::Server && response.collector.data_len() == 0 => {
                let error = self.find_fault(sent, &response.collector, error).await;
                let hung_up = was_ready && matches!(error.cause(), Kind::KeysRefused | Kind::Truncated);
                return Err(if hung_up { ready::hung_up() } else { error });
            }
            Err(error) if error.cause() == Kind::RelayLost && self.may_repeat => {
                exposure.clear(self.excuse(sent, &records, &response.collector, &error).await?);
                return Err(error);
            }
            end => end?,
        };

        let binding = (self.order.binding)();
        let released = self.commit(sent, &response.collector, &binding).await?;
        let (contents, passed) = self.open(&response.collector, &released, end)?;
        let served = match contents {
            Contents::Unfinished => {
                exposure.clear(passed);
                return self.read_on(response, &released.keys).await.map(Outcome::TooEarly);
            }
            Contents::Redirect(redirect) => Served::Redirect(redirect),
            Contents::Page(answer) => {
                let Response { collector, server, .. } = response;
                drop(server);
                let recording = recording(&released, binding, records, collector);
                Served::Page(self.attest(released, recording, answer).await?.into())
            }
        };
        exposure.clear(passed);
        Ok(Outcome::Served(served))
    }

    fn expose(&self, permit: Permit) -> Exposure {
        if self.is_last {
            self.admitted.notary.becomes_irreplaceable();
        }
        permit.expose()
    }
}
