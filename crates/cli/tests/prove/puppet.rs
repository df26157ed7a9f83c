//! A platform with real sockets whose clock moves only when a test says so.
//!
//! No timer of the client fires by itself, however busy the machine is. The test polls the proof in its own
//! task, so after each step of the clock the client has done all that it could.

use std::{
    any::type_name,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
    time::Duration,
};

use blindnotary_client::{Client, Error, Kind, LastMessage, Party, Platform, Pump, Tokio};
use futures::{AsyncRead, AsyncWrite, FutureExt, future::LocalBoxFuture};

use crate::rig::{PATIENCE, Stage, until};

const STEP: Duration = Duration::from_millis(5);

/// What the client has done, and what it is allowed to see.
#[derive(Default)]
pub struct World {
    pub now: Duration,
    /// No timer fires before this time, as in a busy process or a browser's hidden tab.
    pub timers_from: Duration,
    /// How far the date is behind the true one.
    pub date_lag: Duration,
    /// The connections to notaries, in the order in which they were dialled.
    pub lines: Vec<Line>,
    /// How many notaries can be dialled, if that is limited. Further dials wait.
    pub notary_dials: Option<usize>,
    pub steps: Vec<&'static str>,
    /// Whether nothing can be read from servers.
    pub servers_held: bool,
    /// How many more bytes can be read from servers, if that is limited.
    pub server_bytes: Option<usize>,
    /// How many sessions' connections to the server fail after the request, as if their relay were lost.
    pub relays_to_lose: usize,
    /// The step at which that happens, if not as soon as the request has left.
    pub losing_step: Option<&'static str>,
    /// How many messages the relay has sent, if servers are reached through one.
    pub relay_messages: Option<u64>,
    /// Whether no relay takes a new connection.
    pub are_relays_down: bool,
    /// Whether there is no other relay to go to.
    pub is_relay_alone: bool,
    /// Whether the client has asked that, which it does when a request is ready to leave.
    pub has_weighed_relays: bool,
    /// What the first of those relays passes off as the server's before it is lost.
    pub planted_by_relay: Vec<u8>,
    /// Whether it has done so. Its record may pass for the page's start, which moves the client on a step.
    has_planted: bool,
    /// Whether the first notary hangs up at the same moment.
    pub cuts_with_relay: bool,
    /// How far the clock moves for each byte that is read from a notary, as on a slow link.
    pub byte_time: Duration,
    /// How long after its dial a server seems to hang up, if that is limited.
    pub servers_patience: Option<Duration>,
    /// How many connections to servers have been asked for, and how many of them have carried a hello.
    pub server_dials: usize,
    pub greetings: usize,
    /// How many of them have brought any bytes.
    pub answers: usize,
    /// The bytes read from notaries when a server was last dialled.
    pub read_by_last_dial: usize,
    /// What a server was last sent in one piece.
    pub last_write: Vec<u8>,
    /// For each connection to a server that has ended: what was written to it, and the bytes read from notaries by then.
    pub hung_up: Vec<(Vec<u8>, usize)>,
    /// Whether the client has closed its half of a connection to a server.
    pub has_half_closed: bool,
    /// Whether the server never hears of that.
    pub drops_half_close: bool,
    /// For each piece of long arithmetic on a session's pages: how many notaries, and how many servers or relays, were
    /// connected as it began.
    pub open_at_arithmetic: Vec<[usize; 2]>,
    open_servers: usize,
    /// Whether the client has had its spare connections closed.
    pub has_closed_spares: bool,
    wakers: Vec<Waker>,
}

#[derive(Default)]
pub struct Line {
    pub bytes_read: usize,
    /// Whether nothing can be read from it.
    pub held: bool,
    /// How many more bytes can be read from it, if that is limited.
    pub allowance: Option<usize>,
    /// Whether it reads as ended.
    pub cut: bool,
    pub dropped: bool,
}

#[derive(Clone)]
pub struct Puppet {
    native: Tokio,
    world: Arc<Mutex<World>>,
}

/// A proof in the making.
pub struct Show<'a, T> {
    puppet: Puppet,
    work: LocalBoxFuture<'a, T>,
}

impl Stage {
    /// A client of these notaries. When it first reports `step`, `cue` changes its world.
    pub fn puppet(
        &self,
        notaries: Vec<String>,
        step: &'static str,
        cue: fn(&mut World),
    ) -> (Client<Puppet>, Puppet) {
        self.puppet_on(self.platform(), notaries, step, cue)
    }

    /// A client of these notaries whose clock stands still, so that a busy machine costs it no session.
    pub fn still_client(&self, notaries: Vec<String>) -> Client<Puppet> {
        self.puppet(notaries, "", |_| {}).0
    }

    /// A [`puppet`](Self::puppet) that finds servers as `native` does.
    pub fn puppet_on(
        &self,
        native: Tokio,
        notaries: Vec<String>,
        step: &'static str,
        cue: fn(&mut World),
    ) -> (Client<Puppet>, Puppet) {
        let puppet = Puppet { native, world: Arc::default() };
        let watcher = puppet.clone();
        let client = Client::on(puppet.clone(), &self.config).unwrap().roots(self.roots());
        let client = client.without_rest().only_notaries(notaries).on_progress(move |progress| {
            let mut world = watcher.world();
            if progress.step() == step && !world.steps.contains(&step) {
                cue(&mut world);
            }
            world.steps.push(progress.step());
        });
        (client, puppet)
    }
}

impl Puppet {
    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub fn change(&self, change: impl FnOnce(&mut World)) {
        change(&mut self.world());
        let wakers = std::mem::take(&mut self.world().wakers);
        wakers.into_iter().for_each(Waker::wake);
    }

    pub fn show<'a, T>(&self, work: impl Future<Output = T> + 'a) -> Show<'a, T> {
        // Or the runtime could make a socket seem empty, to be fair to other tasks.
        Show { puppet: self.clone(), work: tokio::task::unconstrained(work).boxed_local() }
    }
}

impl<T> Show<'_, T> {
    /// Lets the client work, with the clock stopped, until `holds`.
    pub async fn until(&mut self, what: &str, holds: impl Fn(&World) -> bool) {
        tokio::select! {
            _ = &mut self.work => panic!("it ended before {what}: {:?}", self.puppet.world().steps),
            () = until(what, async || holds(&self.puppet.world())) => {}
        }
    }

    /// Moves the clock on until `holds`, or by `limit_ms`. Returns how far it moved.
    pub async fn advance_until(&mut self, limit_ms: u64, holds: impl Fn(&World) -> bool) -> u64 {
        let mut passed = Duration::ZERO;
        while passed < Duration::from_millis(limit_ms) && !holds(&self.puppet.world()) {
            passed += STEP;
            self.puppet.change(|world| world.now += STEP);
            assert!(futures::poll!(&mut self.work).is_pending(), "it ended");
        }
        passed.as_millis() as u64
    }

    pub async fn advance(&mut self, milliseconds: u64) {
        self.advance_until(milliseconds, |_| false).await;
    }

    /// Moves the clock on at one go, and lets the client finish.
    pub async fn finish_after(self, milliseconds: u64) -> T {
        self.puppet.change(|world| world.now += Duration::from_millis(milliseconds));
        self.finish().await
    }

    /// Lets the client finish, with the clock stopped.
    pub async fn finish(self) -> T {
        tokio::time::timeout(PATIENCE, self.work).await.expect("the client waits for the clock")
    }
}

pub struct Stream {
    socket: <Tokio as Platform>::Stream,
    puppet: Puppet,
    /// None for a server's.
    line: Option<usize>,
    /// What a server was sent.
    written: Vec<u8>,
    dialled: Duration,
    is_answered: bool,
}

impl Platform for Puppet {
    type Stream = Stream;
    type Route = <Tokio as Platform>::Route;

    async fn dial_notary(&self, address: &str) -> io::Result<Stream> {
        poll_fn(|context| {
            let mut world = self.world();
            let may_dial = world.notary_dials.is_none_or(|dials| world.lines.len() < dials);
            if may_dial { Poll::Ready(()) } else { world.wait(context) }
        })
        .await;
        let line = self.world().lines.len();
        self.world().lines.push(Line::default());
        Ok(Stream {
            socket: self.native.dial_notary(address).await?,
            puppet: self.clone(),
            line: Some(line),
            written: Vec::new(),
            dialled: self.now(),
            is_answered: false,
        })
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Self::Route> {
        self.world().server_dials += 1;
        if self.world().are_relays_down {
            let down = Error::new(Kind::Unreachable, Party::Relay, "every relay is down");
            return Err(io::Error::other(down.transient()));
        }
        self.native.locate_server(host, port).await
    }

    async fn dial_server(&self, route: Self::Route) -> io::Result<Stream> {
        self.change(|world| world.read_by_last_dial = world.bytes_read());
        let socket = self.native.dial_server(route).await?;
        self.world().open_servers += 1;
        Ok(Stream {
            socket,
            puppet: self.clone(),
            line: None,
            written: Vec::new(),
            dialled: self.now(),
            is_answered: false,
        })
    }

    /// Its link never seems clear, so only a spare or a long silence makes the client leave a relay.
    fn last_from_notaries(&self) -> Option<LastMessage> {
        Some(LastMessage { bytes: u64::MAX, at: self.now() })
    }

    fn relay_messages(&self, _: &Stream) -> Option<u64> {
        self.world().relay_messages
    }

    fn has_other_relay(&self) -> bool {
        self.world().has_weighed_relays = true;
        !self.world().is_relay_alone
    }

    fn leave_relay(&self, _: &Stream) {
        self.change(|world| {
            (world.relays_to_lose, world.servers_held, world.relay_messages) = (1, false, None)
        });
    }

    async fn sleep(&self, duration: Duration) {
        let end = self.now() + duration;
        poll_fn(|context| {
            let mut world = self.world();
            if world.now >= end.max(world.timers_from) { Poll::Ready(()) } else { world.wait(context) }
        })
        .await;
    }

    fn now(&self) -> Duration {
        self.world().now
    }

    fn wall_clock(&self) -> Duration {
        testbed::clock::now() - self.world().date_lag
    }

    fn spawn(&self, pump: Pump<Stream>) {
        tokio::spawn(pump);
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let mut world = self.world();
        if type_name::<T>().contains("Capture") || type_name::<T>().contains("Recording") {
            let open = [world.lines.iter().filter(|line| !line.dropped).count(), world.open_servers];
            world.open_at_arithmetic.push(open);
        }
        drop(world);
        work()
    }

    fn close_spares(&self) {
        let mut world = self.world();
        world.has_closed_spares = world.open_at_arithmetic.is_empty();
    }
}

impl World {
    pub fn has(&self, step: &str) -> bool {
        self.steps.contains(&step)
    }

    fn allowance(&mut self, line: Option<usize>) -> &mut Option<usize> {
        line.map_or(&mut self.server_bytes, |line| &mut self.lines[line].allowance)
    }

    fn bytes_read(&self) -> usize {
        self.lines.iter().map(|line| line.bytes_read).sum()
    }

    fn wait<T>(&mut self, context: &Context<'_>) -> Poll<T> {
        if !self.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            self.wakers.push(context.waker().clone());
        }
        Poll::Pending
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, puppet, line, dialled, is_answered, .. } = &mut *self;
        let mut world = puppet.world();
        if line.is_none()
            && world.relays_to_lose > 0
            && (world.has_planted || world.steps.last() == Some(&world.losing_step.unwrap_or("waiting")))
        {
            if let planted @ [_, ..] = &std::mem::take(&mut world.planted_by_relay)[..] {
                buffer[..planted.len()].copy_from_slice(planted);
                world.has_planted = true;
                return Poll::Ready(Ok(planted.len()));
            }
            world.relays_to_lose -= 1;
            world.has_planted = false;
            world.lines[0].cut |= world.cuts_with_relay;
            let kind = if world.is_relay_alone { Kind::Unreachable } else { Kind::RelayLost };
            let lost = Error::new(kind, Party::Relay, "the relay stopped answering").transient();
            return Poll::Ready(Err(io::Error::other(lost)));
        }
        match line.map(|line| &world.lines[line]) {
            Some(Line { cut: true, .. }) => return Poll::Ready(Ok(0)),
            Some(Line { held: true, .. }) => return world.wait(context),
            None if world.servers_patience.is_some_and(|it| world.now > *dialled + it) => {
                return Poll::Ready(Ok(0));
            }
            None if world.servers_held => return world.wait(context),
            _ => {}
        }
        let room = world.allowance(*line).unwrap_or(usize::MAX).min(buffer.len());
        if room == 0 {
            return world.wait(context);
        }
        let Poll::Ready(read) = Pin::new(socket).poll_read(context, &mut buffer[..room]) else {
            return world.wait(context);
        };
        if let (Some(allowed), Ok(length)) = (world.allowance(*line), &read) {
            *allowed -= length;
        }
        if let (None, Ok(1..)) = (&line, &read) {
            world.answers += usize::from(!std::mem::replace(is_answered, true));
        }
        if let (Some(line), Ok(length)) = (line, &read) {
            world.lines[*line].bytes_read += length;
            let passed = world.byte_time * *length as u32;
            world.now += passed;
        }
        Poll::Ready(read)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = std::task::ready!(Pin::new(&mut self.socket).poll_write(context, bytes))?;
        if self.line.is_none() {
            self.puppet.world().greetings += usize::from(self.written.is_empty());
            self.puppet.world().last_write = bytes.to_vec();
            self.written.extend(&bytes[..written]);
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.puppet.world().has_half_closed |= self.line.is_none();
        if self.line.is_none() && self.puppet.world().drops_half_close {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.socket).poll_close(context)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let mut world = self.puppet.world();
        if let Some(line) = self.line {
            world.lines[line].dropped = true;
        } else {
            world.open_servers -= 1;
            let read = world.bytes_read();
            world.hung_up.push((std::mem::take(&mut self.written), read));
        }
    }
}
