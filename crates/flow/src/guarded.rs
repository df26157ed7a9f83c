//! Puts a flow's guards around any platform's connections.

use std::{io, net::IpAddr, sync::OnceLock, time::Duration};

use blindnotary_client::{LastMessage, Platform, Pump};
use blindnotary_proof::HeadStart;

use crate::{Flow, gate::Gated};

/// The platform of a client that can run a [`Job`](crate::Job). From its first job on, it dials only the notaries that
/// the job's flow allows, and writes only while that flow does.
pub struct Guarded<P: Platform> {
    inner: P,
    spawn: fn(Pump<Gated<P::Stream>>),
    flow: OnceLock<Flow>,
}

impl<P: Platform> Guarded<P> {
    /// `spawn` does what [`Platform::spawn`] does, which takes only the platform's own kind of stream.
    pub fn new(inner: P, spawn: fn(Pump<Gated<P::Stream>>)) -> Self {
        Self { inner, spawn, flow: OnceLock::new() }
    }

    /// Returns false if it already obeys another flow.
    pub(crate) fn obey(&self, flow: &Flow) -> bool {
        self.flow.get_or_init(|| flow.clone()).is(flow)
    }

    fn guard(&self, stream: P::Stream) -> Gated<P::Stream> {
        self.flow.get().map(Flow::gate).unwrap_or_default().guard(stream)
    }

    fn check_notary(&self, address: &str) -> io::Result<()> {
        let scheme = if address.starts_with("ws://") || address.starts_with("wss://") { "" } else { "ws://" };
        let check = |flow: &Flow| flow.check_dial(&format!("{scheme}{address}")).map_err(io::Error::other);
        self.flow.get().map_or(Ok(()), check)
    }
}

// A method that isn't passed on would silently get the trait's default.
#[deny(clippy::missing_trait_methods)]
impl<P: Platform> Platform for Guarded<P> {
    type Stream = Gated<P::Stream>;
    type Route = P::Route;

    const WORKS_AHEAD: bool = P::WORKS_AHEAD;

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        self.check_notary(address)?;
        Ok(self.guard(self.inner.dial_notary(address).await?))
    }

    async fn dial_notary_if(
        &self,
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> io::Result<Option<Self::Stream>> {
        self.check_notary(address)?;
        Ok(self.inner.dial_notary_if(address, allowed).await?.map(|stream| self.guard(stream)))
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route> {
        self.inner.locate_server(host, port).await
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream> {
        Ok(self.guard(self.inner.dial_server(route).await?))
    }

    async fn work_elsewhere(&self, seeds: &[u8; HeadStart::SEEDS_LEN], accept: impl FnMut(&[u8]) -> bool) {
        self.inner.work_elsewhere(seeds, accept).await;
    }

    fn relay_messages(&self, server: &Self::Stream) -> Option<u64> {
        self.inner.relay_messages(&server.stream)
    }

    fn has_sent(&self, server: &Self::Stream) -> bool {
        self.inner.has_sent(&server.stream)
    }

    fn last_from_notaries(&self) -> Option<LastMessage> {
        self.inner.last_from_notaries()
    }

    fn relay_patience(&self) -> Duration {
        self.inner.relay_patience()
    }

    fn has_other_relay(&self) -> bool {
        self.inner.has_other_relay()
    }

    fn leave_relay(&self, server: &Self::Stream) {
        self.inner.leave_relay(&server.stream);
    }

    fn close_spares(&self) {
        self.inner.close_spares();
    }

    async fn sleep(&self, duration: Duration) {
        self.inner.sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.inner.now()
    }

    fn wall_clock(&self) -> Duration {
        self.inner.wall_clock()
    }

    fn spawn(&self, pump: Pump<Self::Stream>) {
        (self.spawn)(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.inner.compute(work).await
    }
}
