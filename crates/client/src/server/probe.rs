//! Tries a server's handshake without a notary.

use std::time::Duration;

use blindnotary_tls::{self as tls, Alone, Details, Version, record::ContentType};

use crate::{
    error::Error,
    platform::{Platform, random, within},
    server::{Target, survey::Surveys},
};

/// How long a server of TLS 1.3 gets to object to an empty certificate.
const OBJECTION: Duration = Duration::from_secs(2);

impl Target<'_> {
    /// Completes the handshake that a notarized session would make, and sends no request. It waits for the
    /// server's last word, since only that shows whether a client certificate was optional.
    pub async fn probe<P: Platform>(&self, platform: &P, time_ms: u64) -> Result<Details, Error> {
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
        let (mut collector, keys) = outcome.ok_or(tls::Error::Closed)?;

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
}
