//! A borrower's access link in user space: a rate each way, a round trip, and a bounded queue.
//!
//! All connections on one [`Link`] share its queues, first come first served, so bulk on one delays the
//! others. Opening a connection costs a round trip. Rates count TCP payload; slow start and loss are not modelled.
//! For those, a [`PacketLink`] carries the packets of the kernel's own TCP.

mod alarm;
mod lane;
mod namespace;
mod packets;
mod shape;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::eprintln;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use self::alarm::Alarm;
use self::lane::Lane;
pub use self::packets::{Internet, PacketLink};
pub use self::shape::{Pauses, Shape};

/// What waits between a sender and the link. Loopback stalls with room for fewer than two 64 KiB segments.
const BUFFER: usize = 128 * 1024;

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the side that dials.
    Up,
    /// To the side that dials.
    Down,
}

/// A shaped link. Clones share it. Its methods need a Tokio runtime whose threads are not kept busy.
#[derive(Clone)]
pub struct Link {
    lanes: Arc<[Lane; 2]>,
    round_trip: Duration,
}

impl Link {
    /// An idle link.
    pub fn new(shape: Shape) -> Self {
        Self { lanes: Arc::new(Lane::pair(shape)), round_trip: shape.round_trip }
    }

    /// The way across this link to somewhere that is a further `round_trip` away. It shares the queues.
    pub fn beyond(&self, round_trip: Duration) -> Self {
        Self { lanes: self.lanes.clone(), round_trip: self.round_trip + round_trip }
    }

    /// The round trip when it is idle.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Changes the rate in `direction`, for open connections too.
    pub fn limit(&self, direction: Direction, mbit: f64) {
        self.lane(direction).limit(mbit);
    }

    /// The bytes that have entered the link in `direction`.
    pub fn bytes(&self, direction: Direction) -> u64 {
        self.lane(direction).bytes()
    }

    /// Starts or ends a partition. As with TCP, what was sent meanwhile arrives once it ends.
    pub fn block(&self, direction: Direction, blocked: bool) {
        self.lane(direction).block(blocked);
    }

    /// Opens a connection to `target` across the link.
    pub async fn connect(&self, target: SocketAddr) -> io::Result<DuplexStream> {
        let far = self.dial(target).await?;
        let (ours, near) = tokio::io::duplex(BUFFER);
        let link = self.clone();
        tokio::spawn(async move { link.relay(near, far).await });
        Ok(ours)
    }

    /// Listens on a free loopback port, and carries each connection across the link to `target`.
    pub fn proxy(&self, target: SocketAddr) -> io::Result<Proxy> {
        self.proxy_at(([127, 0, 0, 1], 0).into(), target)
    }

    /// Like [`proxy`](Self::proxy), but listens at `addr`.
    pub fn proxy_at(&self, addr: SocketAddr, target: SocketAddr) -> io::Result<Proxy> {
        let socket = socket(addr)?;
        socket.set_reuseaddr(addr.port() != 0)?;
        socket.bind(addr)?;
        let listener = socket.listen(1024)?;
        let addr = listener.local_addr()?;
        let link = self.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let near = match listener.accept().await {
                    Ok((near, _)) => near,
                    // Ending here would close the port, and part two nodes for good.
                    Err(error) => {
                        eprintln!("the proxy to {target} can't accept a connection: {error}");
                        tokio::time::sleep(Duration::from_millis(10)).await;
                        continue;
                    }
                };
                while connections.try_join_next().is_some() {}
                let link = link.clone();
                connections.spawn(async move { link.carry(near, target).await });
            }
        });
        Ok(Proxy { addr, task })
    }

    /// Carries an accepted connection across the link to `target`.
    pub(crate) async fn carry(&self, near: TcpStream, target: SocketAddr) -> io::Result<()> {
        near.set_nodelay(true)?;
        self.relay(near, self.dial(target).await?).await
    }

    fn lane(&self, direction: Direction) -> &Lane {
        &self.lanes[direction as usize]
    }

    /// SYN and its answer each cross the link, behind whatever is queued.
    async fn dial(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let mut alarm = Alarm::default();
        let mut now = Instant::now();
        for lane in &*self.lanes {
            now = lane.jittered(lane.departure(now, 0)) + self.round_trip / 2;
            lane.wait_for(now, &mut alarm).await?;
        }
        let far = socket(target)?.connect(target).await?;
        far.set_nodelay(true)?;
        Ok(far)
    }

    async fn relay(&self, near: impl AsyncRead + AsyncWrite, far: TcpStream) -> io::Result<()> {
        let (near_in, near_out) = tokio::io::split(near);
        let (far_in, far_out) = far.into_split();
        let up = self.lane(Direction::Up).carry(near_in, far_out, self.round_trip);
        let down = self.lane(Direction::Down).carry(far_in, near_out, self.round_trip);
        let (up, down) = tokio::join!(up, down);
        up.and(down)
    }
}

/// A loopback port that leads across a link. Dropping it cuts its connections.
pub struct Proxy {
    addr: SocketAddr,
    task: JoinHandle<()>,
}

impl Proxy {
    /// The address to dial.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A socket to listen at or dial `addr`. On loopback it hides little from the link: left alone, the kernel would buffer
/// megabytes. Elsewhere the buffer is also TCP's window over a real distance, so the kernel sizes it.
fn socket(addr: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if addr.ip().is_loopback() {
        socket.set_recv_buffer_size(BUFFER as u32)?;
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_gets_a_fixed_window() {
        let window = |addr: &str| socket(addr.parse().unwrap()).unwrap().recv_buffer_size().unwrap();
        let plain = TcpSocket::new_v4().unwrap();
        assert_eq!(window("192.0.2.1:1"), plain.recv_buffer_size().unwrap());
        plain.set_recv_buffer_size(BUFFER as u32).unwrap();
        assert_eq!(window("127.0.0.1:1"), plain.recv_buffer_size().unwrap());
    }
}
