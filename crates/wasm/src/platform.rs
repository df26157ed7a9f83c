//! The borrower's platform, on sockets that JavaScript supplies (`web/package/src/socket.ts`).

use std::{
    io,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, ready},
    time::Duration,
};

use blindnotary_client::{
    Error, Kind, LastMessage, Party, Platform, Pump, Relays,
    choice::{Memory, PATIENCE},
};
use blindnotary_proof::HeadStart;
use futures::{
    FutureExt,
    io::{AsyncRead, AsyncWrite, Cursor},
};
use js_sys::Promise;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};
use zeroize::Zeroizing;

#[wasm_bindgen]
extern "C" {
    /// Opens sockets.
    pub type Transport;
    #[wasm_bindgen(method, catch)]
    fn notary(this: &Transport, address: &str) -> Result<Socket, Failure>;
    #[wasm_bindgen(method, catch)]
    fn server(this: &Transport, host: &str, port: u16, relay: Option<&str>) -> Result<Socket, Failure>;
    #[wasm_bindgen(method, getter)]
    fn relays(this: &Transport) -> Vec<String>;
    #[wasm_bindgen(method, catch)]
    fn helper(this: &Transport, seeds: &[u8]) -> Result<Socket, Failure>;
    #[wasm_bindgen(method, js_name = beforeArithmetic)]
    fn before_arithmetic(this: &Transport) -> Promise;
    #[wasm_bindgen(method, js_name = closeSpares)]
    fn close_spares(this: &Transport);
    #[wasm_bindgen(method, js_name = lastFromNotaries)]
    fn last_from_notaries(this: &Transport) -> Option<Heard>;

    type Heard;
    #[wasm_bindgen(method, getter)]
    fn bytes(this: &Heard) -> u32;
    #[wasm_bindgen(method, getter, js_name = atMs)]
    fn at_ms(this: &Heard) -> f64;

    type Socket;
    #[wasm_bindgen(method)]
    fn located(this: &Socket) -> Promise;
    #[wasm_bindgen(method)]
    fn connect(this: &Socket) -> Promise;
    #[wasm_bindgen(method, catch)]
    fn take(this: &Socket) -> Result<Option<Vec<u8>>, Failure>;
    #[wasm_bindgen(method)]
    fn readable(this: &Socket) -> Promise;
    #[wasm_bindgen(method)]
    fn write(this: &Socket, bytes: &[u8]);
    #[wasm_bindgen(method)]
    fn close(this: &Socket);
    #[wasm_bindgen(method, js_name = hasSent)]
    fn has_sent(this: &Socket) -> bool;
    #[wasm_bindgen(method, js_name = relayMessages)]
    fn relay_messages(this: &Socket) -> Option<u32>;
    #[wasm_bindgen(method, js_name = leaveRelay)]
    fn leave_relay(this: &Socket);

    type Failure;
    #[wasm_bindgen(method, getter)]
    fn message(this: &Failure) -> Option<String>;
    #[wasm_bindgen(method, getter)]
    fn name(this: &Failure) -> Option<String>;

    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn milliseconds() -> f64;
}

impl From<Failure> for io::Error {
    fn from(failure: Failure) -> Self {
        Self::other(failure.message().unwrap_or_default())
    }
}

impl Failure {
    /// What this means on a connection through a relay.
    fn of_relay(self) -> Error {
        let message = self.message().unwrap_or_default();
        let by_relay = |kind: Kind| Error::new(kind, Party::Relay, &message);
        match self.name().as_deref() {
            Some("RelayBusy") => by_relay("busy".into()).transient(),
            Some("RelayRefused") => by_relay("relay_refused".into()),
            Some("RelayVersion") => by_relay(Kind::Version),
            Some("TicketExpired") => by_relay("ticket_expired".into()),
            Some("TicketInvalid") => by_relay("ticket_invalid".into()),
            Some("ServerUnreachable") => Error::new(Kind::Unreachable, Party::Server, message).transient(),
            _ => by_relay(Kind::Unreachable).transient(),
        }
    }
}

async fn await_promise(promise: Promise) -> Result<(), Failure> {
    JsFuture::from(promise).await.map(drop).map_err(JsCast::unchecked_into)
}

/// A socket that is closed on drop.
pub struct Stream {
    socket: Socket,
    unread: Cursor<Vec<u8>>,
    readable: Option<JsFuture>,
    /// The relay that it goes through, and the others.
    relay: Option<(String, Rc<Relays>)>,
    /// Whether it leads to a server, so that closing it ends only the half that writes.
    is_to_server: bool,
}

impl Stream {
    fn new(socket: Socket) -> Self {
        Self { socket, unread: Cursor::default(), readable: None, relay: None, is_to_server: false }
    }

    async fn connected(self) -> io::Result<Self> {
        await_promise(self.socket.connect()).await?;
        Ok(self)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.socket.close();
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Self { socket, unread, readable, relay, .. } = self.get_mut();
        while unread.position() == unread.get_ref().len() as u64 {
            let taken = socket.take().map_err(|failure| match relay {
                Some((url, relays)) => io::Error::other(relays.lost(url, failure.of_relay(), now())),
                None => failure.into(),
            });
            match taken? {
                Some(bytes) if bytes.is_empty() => break,
                Some(bytes) => *unread = Cursor::new(bytes),
                None => {
                    let _ = ready!(readable.get_or_insert_with(|| socket.readable().into()).poll_unpin(cx));
                    *readable = None;
                }
            }
        }
        Pin::new(unread).poll_read(cx, buffer)
    }
}

/// JavaScript's sockets queue without limit, and a session bounds what it sends.
impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.socket.write(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.is_to_server {
            true => self.socket.write(&[]),
            false => self.socket.close(),
        }
        Poll::Ready(Ok(()))
    }
}

pub fn now_ms() -> u64 {
    js_sys::Date::now() as u64
}

fn now() -> Duration {
    Duration::from_secs_f64(milliseconds() / 1000.0)
}

pub struct JavaScript {
    transport: Transport,
    /// None where servers are reached directly.
    relays: Option<Rc<Relays>>,
    pub relay_patience: Duration,
}

impl JavaScript {
    pub fn new(transport: Transport, memory: Memory) -> Self {
        let listed = transport.relays();
        Self {
            transport,
            relays: (!listed.is_empty()).then(|| Relays::new(listed, memory).into()),
            relay_patience: PATIENCE,
        }
    }

    async fn locate(&self, host: &str, port: u16, relay: Option<&str>) -> Result<Stream, Failure> {
        let route = Stream::new(self.transport.server(host, port, relay)?);
        await_promise(route.socket.located()).await?;
        Ok(route)
    }
}

impl Platform for JavaScript {
    type Stream = Stream;
    type Route = Stream;

    // WebAssembly has one thread, and no AES instructions.
    const WORKS_AHEAD: bool = true;

    async fn work_elsewhere(
        &self,
        seeds: &[u8; HeadStart::SEEDS_LEN],
        mut accept: impl FnMut(&[u8]) -> bool,
    ) {
        let Ok(helper) = self.transport.helper(seeds).map(Stream::new) else { return };
        while let Ok(chunk) = helper.socket.take() {
            match chunk.map(Zeroizing::new) {
                Some(piece) if accept(&piece) => {}
                Some(_) => return,
                None => _ = await_promise(helper.socket.readable()).await,
            }
        }
    }

    async fn dial_notary(&self, address: &str) -> io::Result<Stream> {
        Stream::new(self.transport.notary(address)?).connected().await
    }

    async fn locate_server(&self, host: &str, port: u16) -> io::Result<Stream> {
        let Some(relays) = &self.relays else { return Ok(self.locate(host, port, None).await?) };
        let through = |url: String| async move {
            let mut route = self.locate(host, port, Some(&url)).await.map_err(Failure::of_relay)?;
            route.relay = Some((url, relays.clone()));
            Ok(route)
        };
        relays.open(self, through).await.map_err(io::Error::other)
    }

    async fn dial_server(&self, mut route: Stream) -> io::Result<Stream> {
        route.is_to_server = true;
        route.connected().await
    }

    fn has_sent(&self, server: &Stream) -> bool {
        server.socket.has_sent()
    }

    fn last_from_notaries(&self) -> Option<LastMessage> {
        let last = self.transport.last_from_notaries()?;
        Some(LastMessage { bytes: last.bytes().into(), at: Duration::from_secs_f64(last.at_ms() / 1000.0) })
    }

    fn relay_messages(&self, server: &Stream) -> Option<u64> {
        server.socket.relay_messages().map(u64::from)
    }

    fn relay_patience(&self) -> Duration {
        self.relay_patience
    }

    fn has_other_relay(&self) -> bool {
        self.relays.as_ref().is_some_and(|relays| relays.are_several())
    }

    fn leave_relay(&self, server: &Stream) {
        server.socket.leave_relay();
    }

    async fn sleep(&self, duration: Duration) {
        // Rounded up, so that a wait for an instant doesn't end just short of it.
        let milliseconds = duration.as_micros().div_ceil(1000).min(i32::MAX as u128);
        gloo_timers::future::TimeoutFuture::new(milliseconds as u32).await;
    }

    fn now(&self) -> Duration {
        now()
    }

    fn wall_clock(&self) -> Duration {
        Duration::from_millis(now_ms())
    }

    fn spawn(&self, pump: Pump<Stream>) {
        spawn_local(pump);
    }

    fn close_spares(&self) {
        self.transport.close_spares();
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        // There is one thread. Let it send what is queued first, and finish other calls' sessions.
        self.sleep(Duration::ZERO).await;
        _ = await_promise(self.transport.before_arithmetic()).await;
        work()
    }
}
