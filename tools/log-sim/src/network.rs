//! Connections as TCP gives them: bytes arrive in order, perhaps late, or the connection breaks.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use blindnotary_log_client::platform::{Listener, Socket};
use futures::{FutureExt, StreamExt, channel::mpsc};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use crate::world::{MachineId, OBSERVER, World, wait_ms, world};

#[derive(Default)]
pub struct Network {
    /// The round trip between any two sites.
    pub round_trips_ms: Vec<Vec<u64>>,
    /// The most that is added to each packet's delay.
    pub jitter_ms: u64,
    /// How many packets in 10,000 are lost once, and so come some hundred milliseconds late.
    pub loss: u32,
    /// Until when nothing passes from one machine to another.
    cuts: BTreeMap<(MachineId, MachineId), u64>,
    ports: BTreeMap<SocketAddr, (MachineId, mpsc::UnboundedSender<(Socket, SocketAddr)>)>,
    /// Until when one machine can't connect to another, and the error that it gets, if any.
    walls: BTreeMap<(MachineId, MachineId), (u64, Option<io::ErrorKind>)>,
    /// Each with the machine that dialled, and the one that accepted.
    pipes: Vec<([MachineId; 2], Weak<Mutex<Pipe>>)>,
}

impl Network {
    /// Holds back what `from` sends to `to`. It arrives when the cut ends, if its connection is still open.
    pub fn cut(&mut self, from: MachineId, to: MachineId, until_ms: u64) {
        let until = self.cuts.entry((from, to)).or_default();
        *until = until_ms.max(*until);
    }

    /// Ends a cut early.
    pub fn heal(&mut self, from: MachineId, to: MachineId) {
        self.cuts.remove(&(from, to));
        self.walls.remove(&(from, to));
    }

    /// Ends the connections that `from` has opened to `to`, and fails or ignores new ones, as a firewall does. Those
    /// that `to` opens still work.
    pub fn wall_off(&mut self, from: MachineId, to: MachineId, until_ms: u64, error: Option<io::ErrorKind>) {
        self.walls.insert((from, to), (until_ms, error));
        self.sever(|ends| *ends == [from, to]);
    }

    /// Breaks every connection of `machine`, and drops what is on its way.
    pub fn reset(&mut self, machine: MachineId) {
        self.sever(|ends| ends.contains(&machine));
    }

    fn sever(&mut self, chosen: impl Fn(&[MachineId; 2]) -> bool) {
        self.pipes.retain(|(_, pipe)| pipe.strong_count() > 0);
        for pipe in self.pipes.iter().filter(|(ends, _)| chosen(ends)).filter_map(|(_, pipe)| pipe.upgrade())
        {
            let mut pipe = pipe.lock();
            pipe.packets.clear();
            pipe.send(0, Vec::new());
        }
    }
}

/// When a packet that `from` sends now reaches `to`.
fn arrival_ms(world: &mut World, from: MachineId, to: MachineId) -> u64 {
    let now = world.now_ms();
    if from == OBSERVER || to == OBSERVER {
        return now;
    }
    let World { network, machines, rng, .. } = world;
    let one_way = network.round_trips_ms[machines[from].site][machines[to].site] / 2;
    let lost = rng.random_ratio(network.loss, 10_000);
    now + one_way + rng.random_range(0..=if lost { 400 } else { network.jitter_ms })
}

/// How long to wait before a packet that is due at `arrival_ms` is looked at again. It may pass at zero.
fn delay_ms(from: MachineId, to: MachineId, arrival_ms: u64) -> u64 {
    world(|world| match world.now_ms() {
        now if now < arrival_ms => arrival_ms - now,
        // As with TCP, the sender tries again only after a while.
        now if world.network.cuts.get(&(from, to)) > Some(&now) => world.rng.random_range(1..200),
        _ => 0,
    })
}

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// Each with its time of arrival. An empty one ends the stream.
    packets: VecDeque<(u64, Vec<u8>)>,
    reader: Option<Waker>,
    reader_gone: bool,
}

impl Pipe {
    fn send(&mut self, arrival_ms: u64, bytes: Vec<u8>) {
        self.packets.push_back((arrival_ms, bytes));
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

struct Connection {
    own: MachineId,
    peer: MachineId,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
    /// Runs until the next packet is due.
    timer: Option<Pin<Box<Sleep>>>,
}

pub fn listen(address: SocketAddr) -> Listener {
    let (sender, arrivals) = mpsc::unbounded();
    world(|world| world.network.ports.insert(address, (world.current, sender)));
    arrivals.boxed()
}

pub async fn dial(address: SocketAddr) -> io::Result<Socket> {
    let port = || world(|world| world.network.ports.get(&address).cloned());
    let (peer, _) = port().ok_or(io::ErrorKind::ConnectionRefused)?;
    let own = world(|world| world.current);
    let wall =
        |world: &mut World| world.network.walls.get(&(own, peer)).copied().filter(|it| it.0 > world.now_ms());
    while let Some((_, error)) = world(wall) {
        wait_ms(if error.is_some() { 1 } else { 1000 }).await;
        error.map_or(Ok(()), Err)?;
    }
    for (from, to) in [(own, peer), (peer, own)] {
        let arrival_ms = world(|world| arrival_ms(world, from, to));
        while let delay_ms @ 1.. = delay_ms(from, to, arrival_ms) {
            wait_ms(delay_ms).await;
        }
    }
    while world(|world| world.machines[peer].is_unpowered()) {
        wait_ms(1000).await;
    }
    let [up, down]: [Arc<Mutex<Pipe>>; 2] = Default::default();
    let ends = [&up, &down].map(|pipe| ([own, peer], Arc::downgrade(pipe)));
    world(|world| world.network.pipes.extend(ends));
    let accepted =
        Connection { own: peer, peer: own, incoming: up.clone(), outgoing: down.clone(), timer: None };
    let from = SocketAddr::from(([192, 0, 2, own as u8], 0));
    port()
        .and_then(|(_, port)| port.unbounded_send((Box::new(accepted), from)).ok())
        .ok_or(io::ErrorKind::ConnectionRefused)?;
    Ok(Box::new(Connection { own, peer, incoming: down, outgoing: up, timer: None }))
}

impl AsyncRead for Connection {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { own, peer, incoming, timer, .. } = self.get_mut();
        let pipe = &mut *incoming.lock();
        let Some((arrival_ms, bytes)) = pipe.packets.front_mut() else {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        loop {
            if let Some(timer) = timer {
                ready!(timer.poll_unpin(context));
            }
            let delay = Duration::from_millis(delay_ms(*peer, *own, *arrival_ms));
            *timer = (!delay.is_zero()).then(|| Box::pin(sleep(delay)));
            if timer.is_none() {
                break;
            }
        }
        let len = bytes.len().min(buffer.remaining());
        buffer.put_slice(bytes.drain(..len).as_slice());
        if len > 0 && bytes.is_empty() {
            pipe.packets.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { own, peer, incoming, outgoing, .. } = &*self;
        world(|world| {
            if bytes.is_empty() || !world.machines[*own].is_running() {
                return;
            }
            // The bytes themselves differ between runs: TLS draws its keys by a system call of its own.
            world.record((own, peer, bytes.len()));
            if !outgoing.lock().reader_gone {
                outgoing.lock().send(arrival_ms(world, *own, *peer), bytes.to_vec());
            } else if !world.machines[*peer].is_unpowered() {
                incoming.lock().send(arrival_ms(world, *peer, *own), Vec::new());
            }
        });
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.incoming.lock().reader_gone = true;
        world(|world| {
            if !world.machines[self.own].is_unpowered() {
                self.outgoing.lock().send(arrival_ms(world, self.own, self.peer), Vec::new());
            }
        });
    }
}
