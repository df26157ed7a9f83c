//! The log's only way to sockets and to threads for disk work, so that a simulation can stand in for both.
//!
//! Time needs nothing here, as long as all code uses Tokio's clock, which a simulation pauses.

use std::{io, net::SocketAddr, sync::OnceLock, time::Duration};

use blindnotary_net::{ListenError, congestion::prefer_cubic, connect_to_any};
use futures::{
    StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    task::JoinHandle,
};

use crate::names::NAMES;

/// Long enough for a resolver to give up on one name server, and to ask the next.
const FIRST_LOOKUP: Duration = Duration::from_secs(7);

/// Bytes in both directions, in order.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// One end of a connection. TLS runs over it, in a simulation too.
pub type Socket = Box<dyn Duplex>;
/// The connections that arrive at a port, each with the address that it comes from.
pub type Listener = BoxStream<'static, (Socket, SocketAddr)>;

/// A network and disks on one thread. Each call is about the simulated machine that is running at that moment.
pub trait Simulator: Sync {
    /// Connects to `HOST:PORT`.
    fn dial(&self, address: &str) -> BoxFuture<'static, io::Result<Socket>>;

    /// Opens a port.
    fn listen(&self, address: SocketAddr) -> Listener;

    /// How long the next piece of disk work takes. `syncs` is set for work that is known to wait for a sync.
    fn disk_time(&self, syncs: bool) -> Duration;

    /// Whether the task that greets the other replicas gets no turn now. No fault of the network can do that alone,
    /// since greetings share their connections with Raft.
    fn gossip_stalls(&self) -> bool;
}

static SIMULATOR: OnceLock<&dyn Simulator> = OnceLock::new();

/// Puts every replica and client of this process under `simulator`, for good. Only the first call counts.
pub fn simulate(simulator: &'static dyn Simulator) {
    SIMULATOR.get_or_init(|| simulator);
}

/// Chooses a threshold. A simulation gets the small one, so that a run of a few hundred entries crosses it.
pub fn sized<T>(real: T, small: T) -> T {
    if SIMULATOR.get().is_some() { small } else { real }
}

/// Never true outside a simulation.
pub fn gossip_stalls() -> bool {
    SIMULATOR.get().is_some_and(|simulator| simulator.gossip_stalls())
}

/// Waits for the first lookup of these names, so that a command's own deadlines begin after that.
pub(crate) async fn await_names(addresses: &[String]) {
    let new = addresses.iter().filter(|name| SIMULATOR.get().is_none() && !NAMES.has_tried(name));
    let lookups = Vec::from_iter(new.map(|name| NAMES.addresses(name)));
    if !lookups.is_empty() {
        tokio::time::timeout(FIRST_LOOKUP, futures::future::join_all(lookups)).await.ok();
    }
}

pub(crate) async fn dial(address: &str) -> io::Result<Socket> {
    match SIMULATOR.get() {
        Some(simulator) => simulator.dial(address).await,
        None => {
            let socket = connect_to_any(NAMES.addresses(address).await?).await.inspect(prefer_cubic)?;
            // Otherwise the kernel goes on sending after the caller has gone, and a dead notary's key may be registered
            // minutes later, which its successor takes for a thief's.
            socket.set_zero_linger()?;
            without_delay(socket)
        }
    }
}

/// Opens a port.
pub fn listen(address: SocketAddr) -> Result<Listener, ListenError> {
    if let Some(simulator) = SIMULATOR.get() {
        return Ok(simulator.listen(address));
    }
    let accepted = stream::unfold(blindnotary_net::listen(address)?, async |listener| {
        Some((blindnotary_net::accept(&listener).await, listener))
    });
    Ok(accepted.filter_map(async |(socket, from)| Some((without_delay(socket).ok()?, from))).boxed())
}

fn without_delay(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    Ok(Box::new(socket))
}

/// Runs disk work off the async threads. A simulation has one thread, so `work` must not wait for other such work.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    start(false, work).await.map_err(io::Error::other)?
}

/// Starts disk work that ends with a sync, and that reports its own outcome. The rule of [`blocking`] applies.
pub fn background(work: impl FnOnce() + Send + 'static) {
    start(true, work);
}

fn start<T: Send + 'static>(syncs: bool, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let Some(simulator) = SIMULATOR.get() else { return tokio::task::spawn_blocking(work) };
    let time = simulator.disk_time(syncs);
    tokio::spawn(async move {
        // Even a sleep of no length lasts until the clock's next millisecond.
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
        work()
    })
}
