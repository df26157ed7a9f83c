//! Talking to a server without a notary, to try its handshake or a template.

use std::time::Duration;

use blindnotary_proof::{Completeness, completeness};
use blindnotary_tls::{
    self as tls, Alone, Collector, Details, Keys, Plaintext, Version, record::ContentType,
};

use crate::{
    error::Error,
    platform::{Platform, random, within},
    server::{
        Server, Target,
        response::{End, Expectation, Response},
        survey::Surveys,
    },
};

/// How long a server of TLS 1.3 gets to object to an empty certificate.
const OBJECTION: Duration = Duration::from_secs(2);

impl Target<'_> {
    /// Completes the handshake that a notarized session would make, and sends no request. It waits for the
    /// server's last word, since only that shows whether a client certificate was optional.
    pub async fn probe<P: Platform>(&self, platform: &P, time_ms: u64) -> Result<Details, Error> {
        let (mut server, mut collector, keys, version) = self.connect_alone(platform, time_ms).await?;
        let close = keys.client_cipher().seal(ContentType::Alert, version.first_data_seq(), &[1, 0]);
        if version == Version::Tls12 {
            let finish = server.converse(Vec::new(), |bytes, _| {
                collector.read(bytes)?;
                Ok(bytes.is_empty() || collector.finished() || collector.alerted())
            });
            self.in_time(platform, finish).await??;
            server.send(&close).await?;
        } else {
            let farewell =
                server.converse(close, |bytes, _| collector.read(bytes).map(|()| bytes.is_empty()));
            within(platform, OBJECTION, farewell).await.transpose()?.transpose()?;
        }
        collector.open(&keys)?;
        Ok(collector.details().clone())
    }

    /// Sends a request over the handshake that a notarized session would make, and reads the whole response.
    pub(crate) async fn fetch_alone<P: Platform>(
        &self,
        platform: &P,
        method: &str,
        request: &[u8],
    ) -> Result<(Plaintext, Details), Error> {
        let time_ms = platform.wall_clock().as_millis() as u64;
        let (mut server, collector, keys, version) = self.connect_alone(platform, time_ms).await?;
        server
            .send(&keys.client_cipher().seal(ContentType::ApplicationData, version.first_data_seq(), request))
            .await?;
        let mut response = Response::new(server, collector, Duration::ZERO);
        loop {
            let end = response.read(Expectation::EAGER, |_| {}).await?;
            let plaintext = response.collector.open(&keys)?;
            if end == End::Closed
                || !matches!(completeness(&plaintext, method), Ok(Completeness::Incomplete { .. }))
            {
                return Ok((plaintext, response.collector.details().clone()));
            }
        }
    }

    async fn connect_alone<'p, P: Platform>(
        &self,
        platform: &'p P,
        time_ms: u64,
    ) -> Result<(Server<'p, P>, Collector, Keys, Version), Error> {
        let terms = Surveys::default().renew(platform, *self).await?;
        let version = terms.mode.suite.version();
        let mut alone = Alone::new(self.name, terms, self.roots, time_ms, random(), random());
        let route = self.locate(platform).await?;
        let mut server = self.in_time(platform, self.dial(platform, route)).await?;
        let mut outcome = None;
        let handshake = server.converse(alone.outgoing(), |bytes, answer| {
            outcome = if bytes.is_empty() { Err(alone.closed()) } else { alone.read(bytes) }?;
            *answer = alone.outgoing();
            Ok(outcome.is_some())
        });
        self.in_time(platform, handshake).await??;
        let (collector, keys) = outcome.ok_or(tls::Error::Closed)?;
        Ok((server, collector, keys, version))
    }
}
