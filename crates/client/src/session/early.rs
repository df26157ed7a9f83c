//! The server's connection, opened as soon as a notary is ready to be asked for a session. Its hello needs the notary's
//! point, and can then leave as soon as that comes.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use blindnotary_decisions::Error;
use blindnotary_transport::{
    Platform,
    platform::within,
    server::{Dialled, Target, crowd::Crowd},
};
use futures::lock::Mutex;

/// How long it waits for a session. The server's patience runs meanwhile.
const KEPT: Duration = Duration::from_secs(1);

/// A connection on which nothing has been sent, or why there is none. It is for the first dial that asks.
pub struct Early<P: Platform> {
    dialled: Mutex<Option<Result<Dialled<P>, Error>>>,
    /// Whether that dial has come. It may come before the offer, on a busy device.
    is_taken: AtomicBool,
}

impl<P: Platform> Default for Early<P> {
    fn default() -> Self {
        Self { dialled: Mutex::new(None), is_taken: false.into() }
    }
}

impl<P: Platform> Early<P> {
    /// Dials, and hangs up unless a session soon takes the connection.
    pub async fn offer(&self, platform: &P, target: Target<'_>, crowd: &Crowd) {
        let mut slot = self.dialled.lock().await;
        if self.is_taken.load(Relaxed) {
            return;
        }
        *slot = Some(Box::pin(target.connect(platform, crowd.enter(platform).await.0)).await);
        drop(slot);
        within(platform, KEPT, crowd.is_blocked()).await;
        self.take().await;
    }

    /// The outcome of a dial that is under way, or has just ended.
    pub async fn take(&self) -> Option<Result<Dialled<P>, Error>> {
        self.is_taken.store(true, Relaxed);
        self.dialled.lock().await.take()
    }
}

#[cfg(all(test, feature = "tokio"))]
mod tests {
    use blindnotary_tls::Roots;
    use futures::FutureExt;

    use super::*;
    use crate::Tokio;

    #[tokio::test]
    async fn an_offer_that_comes_after_the_sessions_own_dial_leaves_nothing_for_its_retry() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (name, roots, platform) = ("127.0.0.1".parse().unwrap(), Roots::default(), Tokio::default());
        let target = Target {
            name: &name,
            port: listener.local_addr().unwrap().port(),
            roots: &roots,
            intermediates: &[],
            only_tls13: false,
            named_mode: None,
            hello: Default::default(),
        };
        for is_late in [true, false] {
            let (early, crowd) = (Early::<Tokio>::default(), Crowd::default());
            assert!(!is_late || early.take().await.is_none());
            let (_, taken) = futures::join!(early.offer(&platform, target, &crowd), early.take());
            assert_eq!(taken.is_some(), !is_late);
            assert!(early.take().now_or_never().unwrap().is_none());
        }
    }
}
