//! The way from one node to another, which can be made longer, or made to lose one kind of message.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use blindnotary_net::{Credentials, read_frame, tls::Clients, write_frame};
use blindnotary_trust::Role;
use tokio::{
    io::{AsyncWriteExt, copy, split},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{JoinHandle, JoinSet},
};

use crate::link::{Link, Proxy, Shape};

/// What one replica asks of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Its clock and its health.
    Hello,
    /// A signature on a checkpoint.
    Cosign,
    /// That it stores batches. A heartbeat brings none.
    Store,
    /// A seat.
    Join,
    /// The hash of its tree.
    Root,
    /// Anything else.
    Other,
}

impl Call {
    /// A request's variants come after its version and its call number.
    fn of(frame: &[u8]) -> Self {
        let number_len = 1 + frame.iter().skip(1).take_while(|byte| **byte >= 0x80).count();
        let request = match frame.get(1 + number_len..) {
            Some([8, request @ ..]) => request,
            Some([19, ..]) => return Self::Root,
            // The sender's claims come first, in a log that was never restored.
            Some([20, 0, rest @ ..]) => postcard::take_from_bytes::<Vec<(u64, u64, u64)>>(rest)
                .map_or(&[][..], |(_, request)| request),
            _ => &[],
        };
        match request {
            [0, ..] => Self::Hello,
            [1, raft @ ..] if brings_batches(raft) => Self::Store,
            [3, ..] => Self::Cosign,
            [6, ..] => Self::Join,
            _ => Self::Other,
        }
    }
}

fn brings_batches(message: &[u8]) -> bool {
    /// The receiver, the pass, the kind of message, the leader, the batch before these, and their number.
    type Append = (u64, Option<u64>, u32, (u64, u64, bool), Option<(u64, u64, u64)>, u64);
    matches!(postcard::from_bytes::<Append>(message), Ok((_, _, 0, _, _, 1..)))
}

/// A loopback port that leads to a node. Changing the route cuts its connections, as does dropping it.
pub struct Route {
    addr: SocketAddr,
    target: SocketAddr,
    way: watch::Sender<Arc<Way>>,
    task: JoinHandle<()>,
}

struct Way {
    link: Link,
    proxy: Proxy,
    guard: Option<Guard>,
}

/// Ends a route's TLS with the two replicas' own keys, and so can tell callers and requests apart.
pub struct Guard {
    /// The replica that dials. Anyone else is turned away, as are clients that a replica has told of this route.
    pub from: Credentials,
    /// The replica that is dialled.
    pub to: Credentials,
    /// Sees each request, and says whether it is lost.
    pub loses: Box<dyn Fn(Call) -> bool + Send + Sync>,
}

impl Route {
    /// A route that adds nothing. Its methods need a Tokio runtime.
    pub fn new(target: SocketAddr) -> io::Result<Self> {
        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into())?;
        let way = watch::Sender::new(Way::new(target, Duration::ZERO, None)?);
        Ok(Self {
            addr: listener.local_addr()?,
            target,
            task: tokio::spawn(serve(listener, target, way.subscribe())),
            way,
        })
    }

    /// The address to dial.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// The link that it takes at present, to block or to count on.
    pub fn link(&self) -> Link {
        self.way.borrow().link.clone()
    }

    /// Takes a new link with this round trip, on which nothing is lost.
    pub fn reroute(&self, round_trip: Duration) -> io::Result<()> {
        self.way.send_replace(Way::new(self.target, round_trip, None)?);
        Ok(())
    }

    /// Takes a new link of the same length, behind `guard`.
    pub fn guard(&self, guard: Guard) -> io::Result<()> {
        self.way.send_replace(Way::new(self.target, self.link().round_trip(), Some(guard))?);
        Ok(())
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn serve(listener: TcpListener, target: SocketAddr, ways: watch::Receiver<Arc<Way>>) {
    let mut connections = JoinSet::new();
    loop {
        let (near, _) = blindnotary_net::accept(&listener).await;
        while connections.try_join_next().is_some() {}
        let mut ways = ways.clone();
        let way = ways.borrow_and_update().clone();
        connections.spawn(async move {
            tokio::select! {
                _ = way.carry(near, target) => {}
                _ = ways.changed() => {}
            }
        });
    }
}

impl Way {
    fn new(target: SocketAddr, round_trip: Duration, guard: Option<Guard>) -> io::Result<Arc<Self>> {
        let link = Link::new(Shape { round_trip, ..Shape::OPEN });
        Ok(Arc::new(Self { proxy: link.proxy(target)?, link, guard }))
    }

    async fn carry(&self, near: TcpStream, target: SocketAddr) -> io::Result<()> {
        let Some(Guard { from, to, loses }) = &self.guard else {
            return self.link.carry(near, target).await;
        };
        let (near, caller) = to.acceptor(Clients::Anyone).accept(near).await?;
        if caller.as_ref() != Some(from.certificate()) {
            return Ok(());
        }
        let (far, _) = from.connector(Role::Replica).connect(&self.proxy.addr().to_string()).await?;
        let (mut near_in, mut near_out) = split(near);
        let (mut far_in, mut far_out) = split(far);
        let requests = async {
            while let Some(frame) = read_frame(&mut near_in, usize::MAX).await? {
                if !loses(Call::of(&frame)) {
                    write_frame(&mut far_out, &frame).await?;
                }
            }
            far_out.shutdown().await
        };
        tokio::select! {
            ended = requests => ended,
            ended = copy(&mut far_in, &mut near_out) => ended.map(drop),
        }
    }
}
