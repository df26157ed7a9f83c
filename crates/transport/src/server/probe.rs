//! Trying a server's handshake without a notary.

use blindnotary_decisions::Error;
use blindnotary_tls::{Details, Version, record::ContentType};

use crate::{
    Platform,
    server::{Target, direct::Direct, survey::Surveys},
};

impl Target<'_> {
    /// Completes the handshake that a notarized session would make, and sends no request. It waits for the
    /// server's last word, since only that shows whether a client certificate was optional.
    pub async fn probe<P: Platform>(&self, platform: &P, time_ms: u64) -> Result<Details, Error> {
        let surveys = Surveys::default();
        surveys.terms(platform, *self).await?;
        let direct = self.connect_directly(platform, &surveys, time_ms).await?;
        if direct.version() == Version::Tls13 {
            return Ok(direct.take_leave(|_| ()).await?.details().clone());
        }
        let close = direct.seal(ContentType::Alert, &[1, 0]);
        let Direct { mut server, mut collector, keys, held_back } = direct;
        server.send(&held_back).await?;
        let finish = server.converse(Vec::new(), |bytes, _| {
            collector.read(bytes)?;
            Ok(bytes.is_empty() || collector.finished() || collector.alerted())
        });
        self.in_time(platform, finish).await??;
        server.send(&close).await?;
        collector.open(&keys)?;
        Ok(collector.details().clone())
    }
}
