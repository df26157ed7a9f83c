//! What the borrower's flow needs from its surroundings.

pub mod dialling;
pub mod meter;
#[cfg(feature = "tokio")]
pub mod native;
pub mod relays;
mod wait;

use std::{io, net::IpAddr, time::Duration};

use blindnotary_proof::HeadStart;
use futures::io::{AsyncRead, AsyncWrite};
use futures_rustls::client::TlsStream;

use self::meter::Metered;
pub use self::wait::{along_with, on_heap, output, race, within};

/// A future that writes a connection's queued bytes, and ends with the connection.
pub type Pump<S> = blindnotary_wire::Pump<TlsStream<Metered<S>>>;

/// The answer of [`Platform::last_from_notaries`].
#[derive(Clone, Copy, Debug)]
pub struct LastMessage {
    /// Its length.
    pub bytes: u64,
    /// When it came, by [`Platform::now`].
    pub at: Duration,
}

/// Sockets, timers and threads. `Tokio` has them for native programs, and the npm package for JavaScript.
///
/// The caller sets the deadlines, and may drop any of these futures. To blame a party of its own
/// choice, a platform wraps an [`Error`](blindnotary_decisions::Error) in the I/O error.
// The flow's futures are `Send` exactly where the platform's are.
#[allow(async_fn_in_trait)]
pub trait Platform: 'static {
    /// A byte stream that sends small writes at once.
    type Stream: AsyncRead + AsyncWrite + Unpin + 'static;
    /// A way to reach a server, such as its addresses.
    type Route;

    /// Whether a proof's arithmetic is slow enough here to be started on while a session waits.
    const WORKS_AHEAD: bool = false;

    /// Has a thread that shares no memory with this one compute [`HeadStart::pieces`] of `seeds`, and passes
    /// each on until `accept` refuses one. Whatever it leaves undone is done in the session's pauses.
    async fn work_elsewhere(&self, _seeds: &[u8; HeadStart::SEEDS_LEN], _accept: impl FnMut(&[u8]) -> bool) {}

    /// Connects to the notary at `HOST:PORT`.
    async fn dial_notary(&self, address: &str) -> io::Result<Self::Stream>;

    /// Connects to a notary at an IP address that is `allowed`, or returns `None` if it has no such address. This
    /// keeps a notary from sending the borrower into its own private network. A platform that can resolve names
    /// should ask about each address that it finds, and dial only those. The default asks about the name alone.
    async fn dial_notary_if(
        &self,
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> io::Result<Option<Self::Stream>> {
        if allowed(None) { self.dial_notary(address).await.map(Some) } else { Ok(None) }
    }

    /// Does whatever can be done towards reaching a server without the server's noticing.
    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route>;

    /// Connects to the server. Closing this stream should end only the half that writes, as TCP's `shutdown` does.
    async fn dial_server(&self, route: Self::Route) -> io::Result<Self::Stream>;

    /// How many messages have come from the relay under this connection, heartbeats included. There is no count
    /// without a relay. The client judges the relay's health by this, so the platform needs no timer of its own.
    fn relay_messages(&self, _server: &Self::Stream) -> Option<u64> {
        None
    }

    /// Whether the first bytes that were written to this connection have left. A relay's heartbeats begin with them.
    fn has_sent(&self, _server: &Self::Stream) -> bool {
        true
    }

    /// The last message from any notary, while one is connected. A relay's heartbeat may be queued behind a notary's
    /// bulk, so with this a slow link isn't taken for a silent relay.
    fn last_from_notaries(&self) -> Option<LastMessage> {
        None
    }

    /// Whether a relay that falls silent could be replaced.
    fn has_other_relay(&self) -> bool {
        true
    }

    /// How long to keep asking relays that are full or not yet serving.
    fn relay_patience(&self) -> Duration {
        blindnotary_decisions::choice::PATIENCE
    }

    /// Gives up the silent relay under this connection, whose reads then fail as [`Relays::lost`](relays::Relays::lost) says.
    fn leave_relay(&self, _server: &Self::Stream) {}

    /// Closes any connection that the platform has opened ahead of need, since the call's last session has ended.
    /// Left until the call ends, that would tell a relay how long the lender's proof took.
    fn close_spares(&self) {}

    /// Waits.
    async fn sleep(&self, duration: Duration);

    /// A monotonic clock, from any origin.
    fn now(&self) -> Duration;

    /// This machine's time, since 1970. It may be hours off.
    fn wall_clock(&self) -> Duration;

    /// Polls `pump` in the background until it ends.
    fn spawn(&self, pump: Pump<Self::Stream>);

    /// Runs long arithmetic, on another thread if there is one.
    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T;
}

/// Bytes from the operating system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system's random generator works");
    bytes
}
