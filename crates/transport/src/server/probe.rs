//! Trying a server's handshake without a notary.

use blindnotary_decisions::{Error, Party};
use blindnotary_tls::{Details, HelloStyle, Version, record::ContentType};

use crate::{
    Platform,
    request::Request,
    server::{Target, direct::Direct, survey::Surveys},
};

impl Target<'_> {
    /// Like [`probe`](Self::probe), with a browser's hello if the server refuses a plain one. With a `request`, the
    /// server must also [let this program in](Self::check_admission).
    pub async fn probe_any_hello<P: Platform>(
        &self,
        platform: &P,
        time_ms: u64,
        request: Option<&Request>,
    ) -> Result<Details, Error> {
        let attempt = async |hello| {
            let target = Target { hello, ..*self };
            let details = target.probe(platform, time_ms).await?;
            if let Some(request) = request {
                target.check_admission(platform, request).await?;
            }
            Ok::<_, Error>(details)
        };
        let refusal = match attempt(HelloStyle::Plain).await {
            Err(error) if error.party() == Party::Server && error.kind() != "certificate" => error,
            outcome => return outcome,
        };
        let details = attempt(HelloStyle::Browser).await.map_err(|_| refusal)?;
        // The first failure may have been a mishap.
        attempt(HelloStyle::Plain).await.or(Ok(details))
    }

    /// Completes the handshake that a notarized session would make, and sends no request. It waits for the
    /// server's last word, since only that shows whether a client certificate was optional.
    pub async fn probe<P: Platform>(&self, platform: &P, time_ms: u64) -> Result<Details, Error> {
        let surveys = Surveys::default();
        surveys.terms(platform, *self).await?;
        let direct = self.connect_directly(platform, &surveys, time_ms).await?;
        let hello = surveys.known(*self).map_or(self.hello, |terms| terms.style);
        let details = Details { hello, ..direct.collector.details().clone() };
        if direct.version() == Version::Tls13 {
            return direct.take_leave(|_| ()).await.map(|_| details);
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
        Ok(details)
    }
}
