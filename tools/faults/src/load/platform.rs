//! A borrower's surroundings: its own shaped link, with a tap at the far end of each connection to a notary.

use std::io;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use blindnotary_client::{Platform, Pump, Tokio};
use blindnotary_net::{Connector, tls, web::Carrier};
use blindnotary_trust::Role;
use futures::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};
use tokio_util::io::InspectReader;

use super::trip::Trip;
use super::{
    relayed::{self, Relayed},
    tap,
};
use crate::record::{Kind, Ms};

pub(super) struct Tapped(pub Arc<Trip>);

/// A connection, and its relay if it has one.
pub(super) struct Stream(Compat<Carrier>, Option<Arc<Relayed>>);

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_close(cx)
    }
}

impl Tapped {
    /// Opens a connection on the threads that keep links' time.
    async fn open(
        &self,
        open: impl Future<Output = io::Result<(Carrier, Option<Arc<Relayed>>)>> + Send + 'static,
    ) -> io::Result<Stream> {
        let (stream, relayed) =
            tokio_util::task::AbortOnDropHandle::new(self.0.shared.io.spawn(open)).await??;
        Ok(Stream(stream.compat(), relayed))
    }
}

/// One connection to the bank. The client's progress doesn't tell of every one.
struct Visit {
    trip: Arc<Trip>,
    dialled: Ms,
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut job = self.trip.job.lock();
        let requests = job.calls.iter().filter_map(|call| call.requested_at);
        let relieved = requests.filter(|at| *at >= self.dialled).min().unwrap_or(self.trip.shared.now());
        job.bank_kept = job.bank_kept.max(relieved - self.dialled);
    }
}

impl Platform for Tapped {
    type Stream = Stream;
    /// A connection to a relay, which a browser too opens before the bank is dialled.
    type Route = Option<Stream>;

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        let trip = self.0.clone();
        let job = trip.job.lock().id;
        let distance = trip.shared.distance(job, address);
        let is_far = trip.shared.is_far(job, address);
        let address = trip.shared.route(address);
        self.open(async move {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let stream = trip.link.beyond(distance).connect(listener.local_addr()?).await?;
            let (near, _) = listener.accept().await?;
            let connector = Connector::new(tls::client_config(trip.shared.root(), Role::Notary));
            let (far, certificate) = connector.connect(&address).await?;
            tokio::spawn(tap::run(trip, near, far, certificate.name().to_owned(), is_far));
            Ok((Box::new(stream) as Carrier, None))
        })
        .await
    }

    async fn locate_server(&self, _: &str, _: u16) -> io::Result<Self::Route> {
        let trip = self.0.clone();
        if trip.kind != Kind::Relayed {
            return Ok(None);
        }
        self.open(async move { relayed::dial(&trip).await.map(|(stream, relayed)| (stream, Some(relayed))) })
            .await
            .map(Some)
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream> {
        let trip = self.0.clone();
        self.open(async move {
            let visit = Visit { dialled: trip.shared.now(), trip: trip.clone() };
            let (stream, relayed) = match route {
                Some(Stream(stream, relayed)) => (stream.into_inner(), relayed),
                None => (Box::new(trip.link.connect(trip.bank().addr()).await?) as Carrier, None),
            };
            // The stream owns the visit, which so ends with it.
            Ok((Box::new(InspectReader::new(stream, move |_| _ = &visit)) as Carrier, relayed))
        })
        .await
    }

    fn relay_messages(&self, server: &Stream) -> Option<u64> {
        Some(server.1.as_ref()?.messages.load(Relaxed))
    }

    fn has_other_relay(&self) -> bool {
        self.0.relays.are_several()
    }

    fn leave_relay(&self, server: &Stream) {
        server.1.iter().for_each(|relayed| relayed.left.cancel());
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
