//! The native platform, on the stage's [`clock`], which may be simulated.

use std::{io, net::IpAddr, time::Duration};

use blindnotary_client::{Platform, Pump, Tokio};
use testbed::clock;

pub struct Clocked(pub Tokio);

impl Platform for Clocked {
    type Stream = <Tokio as Platform>::Stream;
    type Route = <Tokio as Platform>::Route;

    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream> {
        self.0.dial_notary(address).await
    }

    async fn dial_notary_if(
        &self,
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> io::Result<Option<Self::Stream>> {
        self.0.dial_notary_if(address, allowed).await
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route> {
        self.0.locate_server(host, port).await
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream> {
        self.0.dial_server(route).await
    }

    async fn sleep(&self, duration: Duration) {
        clock::sleep(duration).await;
    }

    fn now(&self) -> Duration {
        clock::now()
    }

    fn wall_clock(&self) -> Duration {
        clock::now()
    }

    fn spawn(&self, pump: Pump<Self::Stream>) {
        self.0.spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.0.compute(work).await
    }
}
