//! Deriving the keys with the notary, checking the notary, and sending the request.

use blindnotary_session::borrower::{self, ClientRandom};
use blindnotary_tls::{self as tls, Collector, record, v12, v13};

use super::{Session, greeting::Greeted};
use crate::{
    Error, Platform,
    fetch::budget::Exposure,
    fleet::notary::Phase,
    server::{Greeting, Server, response::Response},
};

/// A session whose keys exist.
pub struct Keyed<'a, P: Platform> {
    server: Server<'a, P>,
    collector: Collector,
    checking: borrower::Checking,
    finished_record: Vec<u8>,
}

/// The records that the borrower sent under the session's keys.
pub struct SentRecords {
    /// Empty in TLS 1.3, where Finished has other keys.
    pub finished: Vec<u8>,
    pub request: Vec<u8>,
}

impl<'a, P: Platform> Session<'a, P> {
    /// Runs the key exchange. From its first message on, the notary can test a guess.
    pub(super) async fn derive_keys(
        &self,
        Greeted { server, prepared, random, greeting }: Greeted<'a, P>,
        _: &Exposure,
    ) -> Result<Keyed<'a, P>, Error> {
        match greeting {
            Greeting::Tls12(verified) => self.finish_tls12(server, prepared, random, *verified).await,
            Greeting::Tls13(hello) => self.finish_tls13(server, prepared, random, *hello).await,
        }
    }

    /// Checks the notary, and only then lets the request leave.
    pub(super) async fn send_request(
        &self,
        Keyed { mut server, collector, checking, finished_record }: Keyed<'a, P>,
        exposure: &mut Exposure,
    ) -> Result<(Response<'a, P>, borrower::Sent, SentRecords), Error> {
        let notary = &self.admitted.notary;
        let link = &mut notary.link.clone();
        let (request, sent) = notary.step(Phase::HANDSHAKE, checking.seal(link, &self.order.request)).await?;
        exposure.request_leaves();
        server.send(&request).await?;
        let response = Response::new(server, collector, notary.dial_time);
        Ok((response, sent, SentRecords { finished: finished_record, request }))
    }

    async fn finish_tls12(
        &self,
        mut server: Server<'a, P>,
        prepared: borrower::Ready,
        random: ClientRandom,
        verified: v12::Verified,
    ) -> Result<Keyed<'a, P>, Error> {
        let link = &mut self.admitted.notary.link.clone();
        let (exchanged, key_exchange) = verified.exchange(prepared.client_point());
        server.send(&key_exchange).await?;
        let handshake = prepared.handshake(link, random, &exchanged.exchange, self.order.request.len());
        let (finished_record, checking) = self.admitted.notary.step(Phase::HANDSHAKE, handshake).await?;
        server.send(&[&record::CHANGE_CIPHER_SPEC[..], &finished_record].concat()).await?;
        Ok(Keyed { server, collector: Collector::of_tls12(exchanged), checking, finished_record })
    }

    async fn finish_tls13(
        &self,
        mut server: Server<'a, P>,
        prepared: borrower::Ready,
        random: ClientRandom,
        greeted: v13::Greeted,
    ) -> Result<Keyed<'a, P>, Error> {
        let notary = &self.admitted.notary;
        let link = &mut notary.link.clone();
        let secrets = prepared.handshake_secrets(link, random, &greeted.server_point, greeted.hello_hash);
        let (secrets, reading) = notary.step(Phase::HANDSHAKE, secrets).await?;
        let target = self.order.target(self.context);
        let flight = target.finish_tls13(&mut server, greeted.unlock(secrets)?, self.admitted.id.time_ms());
        let verified = match notary.beside(Phase::HANDSHAKE, flight).await? {
            // False secrets would look just like this.
            Err(error @ tls::Error::BadTag(0)) => {
                notary.step(Phase::HANDSHAKE, reading.acquit(link)).await?;
                return Err(error.into());
            }
            said => said?,
        };
        let handshake = reading.handshake(link, verified.exchange.handshake_hash, self.order.request.len());
        let (peek, checking) = notary.step(Phase::HANDSHAKE, handshake).await?;
        Ok(Keyed {
            server,
            collector: Collector::of_tls13(verified, peek)?,
            checking,
            finished_record: Vec::new(),
        })
    }
}
