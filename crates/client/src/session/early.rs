//! The server's connection, opened while the notary is asked for a session. Its hello needs the notary's point, and can
//! then leave as soon as that comes.

use std::time::Duration;

use blindnotary_decisions::Error;
use blindnotary_transport::{Platform, server::Target};
use futures::lock::Mutex;

/// How long it waits for a session. The server's patience runs meanwhile.
const KEPT: Duration = Duration::from_secs(1);

/// A connection on which nothing has been sent, or why there is none.
pub struct Early<P: Platform>(Mutex<Option<Result<P::Stream, Error>>>);

impl<P: Platform> Default for Early<P> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<P: Platform> Early<P> {
    /// Dials, and hangs up unless a session soon takes the connection.
    pub async fn offer(&self, platform: &P, target: Target<'_>) {
        let mut slot = self.0.lock().await;
        *slot = Some(Box::pin(target.connect(platform)).await);
        drop(slot);
        platform.sleep(KEPT).await;
        self.take().await;
    }

    /// The outcome of a dial that is under way, or has just ended.
    pub async fn take(&self) -> Option<Result<P::Stream, Error>> {
        self.0.lock().await.take()
    }
}
