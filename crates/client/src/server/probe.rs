//! Trying a server's handshake without a notary.

use std::time::Duration;

use blindnotary_tls::{Details, Version, record::ContentType};

use crate::{
    error::Error,
    platform::{Platform, within},
    server::{Target, direct::Direct, survey::Surveys},
};

/// How long a server of TLS 1.3 gets to object to an empty certificate.
const OBJECTION: Duration = Duration::from_secs(2);

impl Target<'_> {
    /// Completes the handshake that a notarized session would make, and sends no request. It waits for the
    /// server's last word, since only that shows whether a client certificate was optional.
    pub async fn probe<P: Platform>(&self, platform: &P, time_ms: u64) -> Result<Details, Error> {
        let surveys = Surveys::default();
        surveys.terms(platform, *self).await?;
        let direct = self.connect_directly(platform, &surveys, time_ms).await?;
        let (close, version) = (direct.seal(ContentType::Alert, &[1, 0]), direct.version());
        let Direct { mut server, mut collector, keys, held_back } = direct;
        server.send(&held_back).await?;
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
