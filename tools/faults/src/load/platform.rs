//! A borrower's surroundings: its own shaped link, with a tap at the far end of each connection to a notary.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_client::{Platform, Pump, Tokio};
use blindnotary_net::{Connector, tls, web::Carrier};
use blindnotary_trust::Role;
use tokio::net::TcpListener;
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};
use tokio_util::io::InspectReader;

use super::trip::Trip;
use super::{relayed, tap};
use crate::record::{Kind, Ms};

pub(super) struct Tapped(pub Arc<Trip>);

impl Tapped {
    /// Opens a connection on the threads that keep links' time.
    async fn open(
        &self,
        open: impl Future<Output = io::Result<Carrier>> + Send + 'static,
    ) -> io::Result<Compat<Carrier>> {
        let task = tokio_util::task::AbortOnDropHandle::new(self.0.shared.io.spawn(open));
        task.await?.map(TokioAsyncReadCompatExt::compat)
    }
}

/// One connection to the bank. The client's progress doesn't tell of every one.
struct Visit {
    trip: Arc<Trip>,
    dialled: Ms,
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut errand = self.trip.errand.lock();
        let requests = errand.calls.iter().filter_map(|call| call.requested_at);
        let relieved = requests.filter(|at| *at >= self.dialled).min().unwrap_or(self.trip.shared.now());
        errand.bank_kept = errand.bank_kept.max(relieved - self.dialled);
    }
}

impl Platform for Tapped {
    type Stream = Compat<Carrier>;
    type Route = ();

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        let trip = self.0.clone();
        let errand = trip.errand.lock().id;
        let distance = trip.shared.distance(errand, address);
        let is_far = trip.shared.is_far(errand, address);
        let address = trip.shared.route(address);
        self.open(async move {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let stream = trip.link.beyond(distance).connect(listener.local_addr()?).await?;
            let (near, _) = listener.accept().await?;
            let connector = Connector::new(tls::client_config(trip.shared.root(), Role::Notary));
            let (far, certificate) = connector.connect(&address).await?;
            tokio::spawn(tap::run(trip, near, far, certificate.name().to_owned(), is_far));
            Ok(Box::new(stream) as Carrier)
        })
        .await
    }

    async fn locate_server(&self, _: &str, _: u16) -> io::Result<()> {
        Ok(())
    }

    async fn dial_server(&self, (): ()) -> io::Result<Self::Stream> {
        let trip = self.0.clone();
        self.open(async move {
            let visit = Visit { dialled: trip.shared.now(), trip: trip.clone() };
            let stream = match trip.kind {
                Kind::Relayed => relayed::dial(&trip).await?,
                _ => Box::new(trip.link.connect(trip.bank().addr()).await?),
            };
            // The stream owns the visit, which so ends with it.
            Ok(Box::new(InspectReader::new(stream, move |_| _ = &visit)) as Carrier)
        })
        .await
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.0.shared.origin.0.elapsed()
    }

    fn wall_clock(&self) -> Duration {
        Tokio::default().wall_clock()
    }

    fn spawn(&self, pump: Pump<Self::Stream>) {
        tokio::spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        Tokio::default().compute(work).await
    }
}
