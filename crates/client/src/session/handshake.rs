//! Deriving the keys with the notary, checking the notary, and sending the request.

use blindnotary_decisions::{Error, login::budget::Exposure};
use blindnotary_session::{
    Extent,
    borrower::{self, ClientValues},
};
use blindnotary_tls::{self as tls, Collector, record, request::BLANK_LINE, v12, v13};
use blindnotary_transport::{
    Platform,
    platform::on_heap,
    server::{
        Greeting, Server, Target,
        response::{Response, refusal_or_other},
    },
};
use futures::FutureExt;

use super::{Early, Sending, Session, ready};
use crate::{
    context::Context,
    fleet::{Admitted, notary::Phase},
    progress::Progress,
};

/// The part of a session that needs the server, but of the request at most its length.
pub struct Handshake<'a, 'b, P: Platform> {
    pub context: &'a Context<P>,
    pub admitted: &'b Admitted<P>,
    pub target: Target<'b>,
    pub early: Option<&'b Early<P>>,
    pub extent: Extent,
    /// Whether the server may be kept waiting for longer than some allow, once it has [shown](super::patience) that it waits.
    pub tries_patience: bool,
}

/// A session whose server has answered its hello.
pub struct Greeted<'a, P: Platform> {
    pub server: Server<'a, P>,
    pub prepared: borrower::Prepared,
    pub client: ClientValues,
    pub greeting: Greeting,
    /// Whether the request is further off than some servers allow after a handshake.
    pub waits_long: bool,
}

/// A connection whose keys exist.
pub struct Keyed<'a, P: Platform> {
    pub server: Server<'a, P>,
    pub collector: Collector,
    finished_record: Vec<u8>,
    /// The client's last flight of the handshake, if it waits to go with the request.
    held_back: Vec<u8>,
}

impl<P: Platform> Keyed<'_, P> {
    /// Whether the server is kept waiting long, and so gets the end of the handshake only with the request.
    pub(super) fn holds_back(&self) -> bool {
        !self.held_back.is_empty()
    }

    /// Takes what the server has sent ahead of the request, and fails if it has tired of waiting.
    pub(super) fn check_awaited(&mut self) -> Result<(), Error> {
        while let Some(bytes) = self.server.receive().now_or_never().transpose()? {
            if bytes.is_empty() {
                return Err(ready::hung_up());
            }
            self.collector.read(bytes).map_err(refusal_or_other)?;
        }
        if self.collector.alerted() || self.collector.ends_like_alert() {
            Err(ready::hung_up())
        } else {
            Ok(())
        }
    }
}

/// The notary's side of a session whose keys exist.
pub enum Sealer {
    Unchecked(borrower::Checking),
    Checked(Box<borrower::Ready>),
}

/// The records that the borrower sent under the session's keys.
pub struct SentRecords {
    /// Empty in TLS 1.3, where Finished has other keys.
    pub finished: Vec<u8>,
    pub request: Vec<u8>,
}

impl<'a, P: Platform> Handshake<'a, '_, P> {
    /// Runs the key exchange. From its first message on, the notary can test a guess.
    pub(super) async fn derive_keys(
        &self,
        Greeted { server, prepared, client, greeting, waits_long }: Greeted<'a, P>,
        _: &Exposure,
    ) -> Result<(Keyed<'a, P>, borrower::Checking), Error> {
        let holds_back = waits_long || matches!(self.extent, Extent::Later);
        match greeting {
            Greeting::Tls12(verified) => {
                on_heap(|| self.finish_tls12((server, holds_back), prepared, client, *verified)).await
            }
            Greeting::Tls13(hello) => {
                on_heap(|| self.finish_tls13((server, holds_back), prepared, client, *hello)).await
            }
        }
    }

    async fn finish_tls12(
        &self,
        (mut server, holds_back): (Server<'a, P>, bool),
        prepared: borrower::Prepared,
        client: ClientValues,
        verified: v12::Verified,
    ) -> Result<(Keyed<'a, P>, borrower::Checking), Error> {
        let link = &mut self.admitted.notary.link.clone();
        let (exchanged, key_exchange) = verified.exchange(client.point());
        server.send(&key_exchange).await?;
        let handshake = prepared.handshake(link, client, &exchanged.exchange, self.extent);
        let (finished_record, checking) = self.admitted.notary.step(Phase::HANDSHAKE, handshake).await?;
        let flight = [&record::CHANGE_CIPHER_SPEC[..], &finished_record].concat();
        let held_back = send_last_flight(&mut server, flight, holds_back).await?;
        let collector = Collector::of_tls12(exchanged);
        Ok((Keyed { server, collector, finished_record, held_back }, checking))
    }

    async fn finish_tls13(
        &self,
        (mut server, holds_back): (Server<'a, P>, bool),
        prepared: borrower::Prepared,
        client: ClientValues,
        greeted: v13::Greeted,
    ) -> Result<(Keyed<'a, P>, borrower::Checking), Error> {
        let notary = &self.admitted.notary;
        let link = &mut notary.link.clone();
        let client = client.with_kem_secret(&greeted.kem_secret);
        let secrets = prepared.handshake_secrets(link, client, &greeted.server_point, &greeted.hello_hash);
        let (secrets, reading) = notary.step(Phase::HANDSHAKE, secrets).await?;
        let time_ms = self.admitted.id.time_ms();
        let flight = self.target.finish_tls13(&mut server, greeted.unlock(secrets)?, time_ms);
        let (verified, flight) = match notary.beside(Phase::HANDSHAKE, flight).await? {
            // False secrets would look just like this.
            Err(error @ tls::Error::BadTag(0)) => {
                notary.step(Phase::HANDSHAKE, reading.acquit(link)).await?;
                return Err(error.into());
            }
            said => said?,
        };
        let held_back = send_last_flight(&mut server, flight, holds_back).await?;
        let handshake = reading.handshake(link, &verified.exchange.handshake_hash, self.extent);
        let checking = notary.step(Phase::HANDSHAKE, handshake).await?;
        let collector = Collector::of_tls13(verified, None)?;
        Ok((Keyed { server, collector, finished_record: Vec::new(), held_back }, checking))
    }
}

/// Sends the client's last flight of the handshake, or returns it if the session `holds_back` that until its request.
/// Stock servers wait 50 s or more for that flight, and as little as 10 s for a request after it.
async fn send_last_flight<P: Platform>(
    server: &mut Server<'_, P>,
    flight: Vec<u8>,
    holds_back: bool,
) -> Result<Vec<u8>, Error> {
    if holds_back { Ok(flight) } else { server.send(&flight).await.map(|()| Vec::new()) }
}

impl<'a, P: Platform> Session<'a, P> {
    /// Checks the notary, and encrypts the request with it.
    pub(super) async fn seal(
        &self,
        keyed: &mut Keyed<'a, P>,
        sealer: Sealer,
        sending: &Sending<'_>,
    ) -> Result<(borrower::Sent, SentRecords), Error> {
        let notary = &self.admitted.notary;
        let link = &mut notary.link.clone();
        let seal = async {
            match sealer {
                Sealer::Unchecked(checking) => checking.seal(link, sending.record).await,
                Sealer::Checked(ready) => ready.seal(link, sending.record, sending.extent).await,
            }
        };
        let (connected, finished) = (keyed.server.connected, keyed.finished_record.clone());
        let (request, sent) =
            notary.while_server_waits(connected, Box::pin(notary.step(Phase::HANDSHAKE, seal))).await?;
        Ok((sent, SentRecords { finished, request }))
    }

    /// Lets the request leave.
    pub(super) async fn send_request(
        &self,
        Keyed { mut server, collector, held_back, .. }: Keyed<'a, P>,
        (sending, records): (&Sending<'_>, &SentRecords),
        exposure: &mut Exposure,
    ) -> Result<Response<'a, P>, Error> {
        let notary = &self.admitted.notary;
        exposure.request_leaves();
        self.context.report_in(self.admitted.id, Progress::Waiting);
        if self.is_last || !self.order.repeatable {
            notary.becomes_irreplaceable();
        }
        if self.may_repeat() {
            server.watch_relay(self.relay);
        } else if notary.is_irreplaceable() {
            server.becomes_irreplaceable();
        }
        let version = collector.key_exchange().mode().suite.version();
        let holds_back = matches!(sending.extent, Extent::HoldingBack(_));
        let later = if holds_back { version.record_len(BLANK_LINE) } else { 0 };
        let (now, later) = records.request.split_at(records.request.len() - later);
        if !self.order.repeatable {
            *self.context.unrepeatable_left.lock() = Some(self.context.platform.now());
        }
        server.send(&[&held_back[..], now].concat()).await?;
        let mut response = Response::new(server, collector, notary.dial_time);
        response.held_back = holds_back.then(|| later.to_vec());
        Ok(response)
    }
}
