//! From an accepted socket to an authenticated stream. One port serves borrowers, browsers and operators.

mod socket;

use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindnotary_net::tls::Clients;
use blindnotary_net::web::{Carrier, Front, HTTP_ALPN, WebSocket};
use blindnotary_net::{Credentials, Place, control};
use blindnotary_trust::Standing;
use blindnotary_wire::{Connection, Frame, Greeting, LinkError, Load, Message, Run, Side};
use rustls::ServerConfig;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use self::socket::{Due, Envelope, Frames, Socket};
use crate::compute::Turn;

/// How long a last message may take to leave.
const FAREWELL_TIME: Duration = Duration::from_secs(3);

/// The bytes that a paused link sends in place of a heartbeat. A borrower takes so few for a notary that is busy.
const TRICKLE: usize = 64;

/// The notary's end of a borrower's connection.
pub(crate) type Link = Connection<Compat<Frames>>;

/// A link as a session's steps use it, on the compute threads.
pub(crate) struct Line(pub Link, pub Turn);

/// Makes a step that has slept since the last call read what has come, which may be an abort or nonsense.
pub(crate) fn nudge(link: &Link) {
    if let Some(reader) = link.with_stream(|frames| frames.get_mut().oversleeper()) {
        reader.wake();
    }
}

/// While it `is_paused`, a link sends only a few bytes for each call, which show its borrower that the notary lives.
pub(crate) fn throttle(link: &Link, is_paused: bool) {
    if let Some(writer) = link.with_stream(|frames| frames.get_mut().allow(is_paused.then_some(TRICKLE))) {
        writer.wake();
    }
}

impl blindnotary_wire::Link for Line {
    async fn send(&mut self, frame: Vec<u8>) -> Result<(), LinkError> {
        self.0.send(frame).await
    }

    async fn send_runs(&mut self, runs: Vec<Run>) -> Result<(), LinkError> {
        self.0.send_runs(runs).await?;
        self.pause().await;
        Ok(())
    }

    async fn pause(&mut self) {
        self.1.pause().await
    }

    async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        self.0.recv().await
    }

    fn awaits(&mut self, bytes: usize) {
        self.0.with_stream(|frames| frames.get_mut().awaits(bytes));
    }
}

/// Lets the last message leave. Closing a socket that has unread bytes resets the connection, which
/// can destroy that message, so this reads until the borrower closes too.
pub(crate) async fn farewell(link: &Link) {
    let _ = timeout(FAREWELL_TIME, async {
        link.close().await;
        link.discard().await;
    })
    .await;
}

/// Who has connected.
pub(crate) enum Visitor {
    /// Anonymous, and already greeted. The end of its handshake took one round trip, of this length.
    Borrower(Link, Duration),
    /// The holder of a certificate of this fleet, who wants to give a command.
    Node(Box<TlsStream<Carrier>>),
}

pub(crate) struct Transport {
    borrowers: Arc<ServerConfig>,
    nodes: Arc<ServerConfig>,
    front: Front,
}

impl Transport {
    pub fn new(credentials: &Credentials, front: Front) -> Self {
        let mut borrowers = credentials.server_config(Clients::Anonymous);
        borrowers.send_half_rtt_data = true;
        Self { borrowers: Arc::new(borrowers), nodes: control::server_config(credentials), front }
    }

    /// Runs the handshakes. A borrower's `greeting` leaves with the notary's first TLS flight.
    pub async fn accept(
        &self,
        socket: TcpStream,
        peer: IpAddr,
        place: &mut Place,
        greeting: impl FnOnce() -> (Greeting, Option<Box<Standing>>),
    ) -> io::Result<Visitor> {
        let (start, due) = self.unwrap(socket, peer, place).await?;
        if asks_for(&start, control::ALPN) {
            return Ok(Visitor::Node(Box::new(start.into_stream(self.nodes.clone()).await?)));
        }
        let (greeting, standing) = greeting();
        // A notary that would keep the borrower waiting spares its link.
        let padding = (greeting.load < Load::FULL).then_some(Frame::Padding);
        let mut frames = [Message::Greeting(greeting), Message::Standing(standing)]
            .into_iter()
            .map(Frame::Message)
            .chain(padding);
        let mut greeted = Ok(());
        let handshake = start.into_stream_with(self.borrowers.clone(), |tls| {
            greeted = frames.try_for_each(|frame| tls.writer().write_all(&frame.encode()));
        });
        greeted?;
        let sent = Instant::now();
        let (link, pump) = Connection::new(Frames::new(handshake.await?, due).compat(), Side::Notary);
        tokio::spawn(pump);
        Ok(Visitor::Borrower(link, sent.elapsed()))
    }

    /// Reads through any WebSocket, and any TLS around that, to the hello of the fleet's own TLS.
    async fn unwrap(
        &self,
        socket: TcpStream,
        peer: IpAddr,
        place: &mut Place,
    ) -> io::Result<(StartHandshake<Carrier>, Due)> {
        // A TLS record starts with 22, and a WebSocket with "GET".
        let mut first = [0];
        socket.peek(&mut first).await?;
        let mut socket = Socket::new(socket)?;
        let (inner, origin): (Carrier, _) = if first == *b"G" {
            let (mut messages, origin) =
                Box::pin(self.front.upgrade(socket, peer, WebSocket::config())).await?;
            // The upgrade fails if anything was read past the request.
            messages.get_mut().expect(Envelope::WebSocket);
            (Box::new(WebSocket::new(messages)), origin)
        } else {
            socket.expect(Envelope::Tls);
            let due = socket.due();
            let start = hello(Box::new(socket)).await?;
            // The fleet's own TLS names neither a server nor HTTP.
            if start.client_hello().server_name().is_none() && !asks_for(&start, HTTP_ALPN) {
                return Ok((start, due));
            }
            let outer = start.into_stream(self.front.tls().ok_or(io::ErrorKind::Unsupported)?).await?;
            let (messages, origin) = Box::pin(self.front.upgrade(outer, peer, WebSocket::config())).await?;
            (Box::new(WebSocket::new(messages)), origin)
        };
        place.move_to(origin);
        Ok((hello(inner).await?, Due::default()))
    }
}

async fn hello(carrier: Carrier) -> io::Result<StartHandshake<Carrier>> {
    LazyConfigAcceptor::new(rustls::server::Acceptor::default(), carrier).await
}

fn asks_for(start: &StartHandshake<Carrier>, protocol: &[u8]) -> bool {
    start.client_hello().alpn().into_iter().flatten().any(|asked| asked == protocol)
}
