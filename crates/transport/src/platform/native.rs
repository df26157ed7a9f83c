//! The platform of native programs.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::{Duration, UNIX_EPOCH},
};

use blindnotary_net::{
    Endpoint,
    web::{self, Carrier},
};
use futures::future::BoxFuture;
use tokio::{
    net::{TcpStream, lookup_host},
    time::Instant,
};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use crate::{Platform, platform::Pump};

/// TCP, timers and threads from the tokio runtime that the flow is polled on.
#[derive(Clone, Debug)]
pub struct Tokio {
    origin: Instant,
    pinned: Vec<(String, u16, Vec<IpAddr>)>,
}

impl Default for Tokio {
    fn default() -> Self {
        Self { origin: Instant::now(), pinned: Vec::new() }
    }
}

impl Tokio {
    /// Dials a server at these addresses in place of its name's, as curl's `--resolve` does.
    /// The host `*` stands for any server.
    pub fn resolve(mut self, host: &str, port: u16, addresses: Vec<IpAddr>) -> Self {
        self.pinned.push((host.to_ascii_lowercase(), port, addresses));
        self
    }
}

impl Platform for Tokio {
    type Stream = Compat<Carrier>;
    type Route = Vec<SocketAddr>;

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        self.dial_notary_if(address, |_| true).await?.ok_or(io::ErrorKind::NotFound.into())
    }

    async fn dial_notary_if(
        &self,
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> io::Result<Option<Self::Stream>> {
        let endpoint = Endpoint::parse(address).map_err(io::Error::other)?;
        let found = lookup_host((endpoint.host, endpoint.port)).await?;
        let found: Vec<_> = found.filter(|socket| allowed(Some(socket.ip()))).collect();
        if found.is_empty() {
            return Ok(None);
        }
        Ok(Some(web::carry(&endpoint, connect(found).await?).await?.compat()))
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route> {
        let pinned = |name| self.pinned.iter().rfind(|pin| pin.0 == name && pin.1 == port);
        Ok(match pinned(host).or(pinned("*")) {
            Some((_, _, addresses)) => addresses.iter().map(|&address| (address, port).into()).collect(),
            None => lookup_host((host, port)).await?.collect(),
        })
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream> {
        Ok((Box::new(connect(route).await?) as Carrier).compat())
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    fn wall_clock(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn spawn(&self, pump: Pump<Self::Stream>) {
        tokio::spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let outcome = tokio::task::spawn_blocking(work).await;
        outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

/// Its type is erased, since it ends the deepest chain of futures in a proof. To check that a caller's future is
/// `Send`, the compiler follows that chain, and by default only so far.
fn connect(addresses: Vec<SocketAddr>) -> BoxFuture<'static, io::Result<TcpStream>> {
    Box::pin(async {
        blindnotary_net::connect_to_any(addresses).await.inspect(blindnotary_net::congestion::prefer_bbr)
    })
}
