//! The connection to the server that is being notarized.

pub mod crowd;
pub mod direct;
pub mod filter;
pub mod habits;
mod probe;
pub mod relay;
pub mod response;
pub mod set_cookies;
pub mod survey;
#[cfg(test)]
mod tests;

use std::{io, sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error, Kind, Party,
    pulse::{DOUBT, GLANCE},
};
use blindnotary_tls::{self as tls, Point, Roots, ServerName, Terms, Version, v12, v13};
use futures::{AsyncReadExt, AsyncWriteExt};

use self::{
    crowd::Place,
    relay::{Count, RelayWatch, is_link_clear},
};
use crate::{Platform, platform::within};

/// For the name's lookup, again for the dial, and again for each flight of the server's.
const GREETING: Duration = Duration::from_secs(15);
/// For a write. A whole request fits in a socket's buffer.
const WRITE: Duration = Duration::from_secs(15);

/// A server, and what is needed to judge its certificate.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    /// Its DNS name or IP address.
    pub name: &'a ServerName,
    /// Its port.
    pub port: u16,
    /// The authorities that may vouch for it.
    pub roots: &'a Roots,
    /// Certificates that it may fail to send.
    pub intermediates: &'a [tls::Intermediate],
    /// Whether to use TLS 1.3 even if it has the cheaper TLS 1.2.
    pub only_tls13: bool,
    /// The mode that a template names for it. That stands in for a survey until the server refuses it.
    pub named_mode: Option<tls::Mode>,
    /// The hello that a template names for it. Unless that is plain, it gets only hellos like a browser's.
    pub hello: tls::HelloStyle,
}

/// A connection on which nothing has been sent.
pub struct Dialled<P: Platform>(P::Stream, Place);

/// An open connection to a server.
pub struct Server<'a, P: Platform> {
    /// What it was dialled through.
    pub platform: &'a P,
    stream: P::Stream,
    place: Place,
    is_answered: bool,
    buffer: Vec<u8>,
    /// When the connection was made.
    pub connected: Duration,
    /// An upper bound: at first, how long the server took to begin its answer to the hello.
    pub round_trip: Duration,
    /// Hears of the relay's heartbeats, if the connection has a relay.
    relay: Arc<RelayWatch>,
    /// The relay's messages as of the last read.
    counted: Option<Count>,
}

/// What a server said. Around it stands the error that it said nothing.
pub type Said<T> = Result<T, tls::Error>;

/// A server's answer to a hello.
pub enum Greeting {
    /// Its whole flight, with the certificate checked.
    Tls12(Box<v12::Verified>),
    /// Only its hello, since the rest is encrypted.
    Tls13(Box<v13::Greeted>),
}

/// A hello for a session.
pub struct ClientHello {
    /// What it offers.
    pub terms: Terms,
    /// The client's random value.
    pub random: [u8; 32],
    /// The session's key share, which only a hello of TLS 1.3 needs.
    pub share: Point,
    /// When the chain must be valid, in milliseconds since 1970.
    pub time_ms: u64,
}

impl Target<'_> {
    /// Whether it gets hellos like a browser's.
    pub fn wants_browser(&self) -> bool {
        self.hello != tls::HelloStyle::Plain
    }

    /// What judges its chain.
    fn chain_roots(&self) -> Roots {
        self.roots.with_intermediates(self.intermediates)
    }

    /// The server as a Host header names it.
    pub fn authority(&self) -> String {
        let name = self.name.to_string();
        let host = if name.contains(':') { format!("[{name}]") } else { name };
        if self.port == 443 { host } else { format!("{host}:{}", self.port) }
    }

    /// Once a relay has said that it has no room just now, they are asked again, even if that one then restarts.
    async fn locate<P: Platform>(&self, platform: &P) -> Result<P::Route, Error> {
        let (name, end) = (self.name.to_string(), platform.now().saturating_add(platform.relay_patience()));
        let mut was_refused = false;
        loop {
            let error = match within(platform, GREETING, platform.locate_server(&name, self.port)).await {
                Some(Ok(route)) => return Ok(route),
                Some(Err(error)) => self.unreachable("find", &error),
                None => self.unreachable("find", &io::ErrorKind::TimedOut.into()),
            };
            was_refused |= error.kind() == "busy";
            match error.retry_after().filter(|_| was_refused && error.party() == Party::Relay) {
                Some(wait) if platform.now() + wait <= end => platform.sleep(wait).await,
                _ => return Err(error),
            }
        }
    }

    /// Sends a hello on a new connection, and checks as much of its answer as needs no secret.
    pub async fn greet<'a, P: Platform>(
        &self,
        platform: &'a P,
        dialled: Dialled<P>,
        ClientHello { terms, random, share, time_ms }: ClientHello,
    ) -> Result<Said<(Server<'a, P>, Greeting)>, Error> {
        let mut server = Server::new(platform, dialled);
        self.in_time(platform, async {
            let said = match terms.mode.suite.version() {
                Version::Tls12 => {
                    let (mut hello, bytes) = v12::Hello::new(self.name, terms, random);
                    let read = |bytes: &[u8], _: &mut _| {
                        if bytes.is_empty() { Err(hello.closed()) } else { hello.read(bytes) }
                    };
                    let said = server.converse(bytes, read).await?;
                    said.and_then(|()| hello.verify(&self.chain_roots(), time_ms))
                        .map(|it| Greeting::Tls12(it.into()))
                }
                Version::Tls13 => {
                    let (mut hello, bytes) = v13::Hello::new(self.name, terms, random, share);
                    let read = |bytes: &[u8], answer: &mut _| {
                        if bytes.is_empty() { Err(hello.closed()) } else { hello.read(bytes, answer) }
                    };
                    let said = server.converse(bytes, read).await?;
                    said.and_then(|()| hello.check()).map(|it| Greeting::Tls13(it.into()))
                }
            };
            server.object_to(&said).await?;
            Ok(said.map(|greeting| (server, greeting)))
        })
        .await
    }

    /// Reads and checks the encrypted part of a flight of TLS 1.3. Returns the answer to send, too.
    pub async fn finish_tls13<P: Platform>(
        &self,
        server: &mut Server<'_, P>,
        mut flight: v13::Encrypted,
        time_ms: u64,
    ) -> Result<Said<(v13::Verified, Vec<u8>)>, Error> {
        let said = match flight.read(&[]) {
            Ok(false) => {
                let read = |bytes: &[u8], _: &mut _| {
                    if bytes.is_empty() { Err(tls::Error::Closed) } else { flight.read(bytes) }
                };
                self.in_time(server.platform, server.converse(Vec::new(), read)).await?
            }
            said => said.map(drop),
        };
        let said = said.and_then(|()| flight.verify(&self.chain_roots(), time_ms));
        server.object_to(&said).await?;
        Ok(said)
    }

    /// Fails unless the server does its part within [`GREETING`].
    pub(crate) async fn in_time<T>(
        &self,
        platform: &impl Platform,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let late = || Err(self.unreachable("get a TLS hello from", &io::ErrorKind::TimedOut.into()));
        within(platform, GREETING, work).await.unwrap_or_else(late)
    }

    /// Opens a connection, and sends nothing.
    pub async fn connect<P: Platform>(&self, platform: &P, place: Place) -> Result<Dialled<P>, Error> {
        let dial = platform.dial_server(self.locate(platform).await?);
        let dial = async { dial.await.map_err(|error| self.unreachable("connect to", &error)) };
        Ok(Dialled(self.in_time(platform, dial).await?, place))
    }

    fn unreachable(&self, verb: &str, error: &io::Error) -> Error {
        Error::within(error).unwrap_or_else(|| {
            let message = format!("can't {verb} the server {} (port {}): {error}", self.name, self.port);
            Error::new(Kind::Unreachable, Party::Server, message).transient()
        })
    }
}

impl<'a, P: Platform> Server<'a, P> {
    fn new(platform: &'a P, Dialled(stream, place): Dialled<P>) -> Self {
        Self {
            platform,
            stream,
            place,
            is_answered: false,
            buffer: vec![0; 64 << 10],
            connected: platform.now(),
            round_trip: Duration::MAX,
            relay: Arc::default(),
            counted: None,
        }
    }

    /// Sends `outgoing`, and gives the server's bytes to `read` until that is content. It gets no bytes at the
    /// end of the stream, and may leave more to be sent.
    pub(crate) async fn converse(
        &mut self,
        mut outgoing: Vec<u8>,
        mut read: impl FnMut(&[u8], &mut Vec<u8>) -> Said<bool>,
    ) -> Result<Said<()>, Error> {
        let platform = self.platform;
        let mut hello_left = (!outgoing.is_empty()).then(|| platform.now());
        let mut said = Ok(false);
        loop {
            if !outgoing.is_empty() {
                self.send(&std::mem::take(&mut outgoing)).await?;
            }
            if said != Ok(false) {
                return Ok(said.map(drop));
            }
            said = read(self.receive().await?, &mut outgoing);
            if let Some(left) = hello_left.take() {
                self.round_trip = platform.now() - left;
            }
        }
    }

    /// Lets `watch` hear of the relay from now on, if there is one that another could replace.
    pub fn watch_relay(&mut self, watch: &Arc<RelayWatch>) {
        if !self.platform.has_other_relay() {
            return;
        }
        if let Some((earlier, now)) = self.counted.zip(self.count()) {
            watch.begin(earlier, now);
        }
        self.relay = watch.clone();
    }

    /// Whether the relay, if there is one, has sent its heartbeats since the last read.
    pub fn has_heard_relay(&self) -> bool {
        self.counted.zip(self.count()).is_none_or(|(earlier, now)| now.at - now.heard_since(earlier) < DOUBT)
    }

    /// Waits for the relay's next heartbeat, if there is a relay, and fails if none comes. `may_retry` says whether
    /// another session could follow this one.
    pub async fn hear_relay(&mut self, may_retry: bool) -> Result<(), Error> {
        let Some(mut count) = self.count() else { return Ok(()) };
        if !(self.platform.has_other_relay() && may_retry) {
            self.becomes_irreplaceable();
        }
        // The session's download is over, so the link counts as clear.
        while !self.relay.observe(count, true) {
            self.platform.sleep(GLANCE).await;
            let Some(unchanged) = self.count().filter(|next| next.messages == count.messages) else {
                self.counted = self.count();
                return Ok(());
            };
            count = unchanged;
        }
        // The connection's end tells whether the relay or the server has gone.
        self.platform.leave_relay(&self.stream);
        while !self.receive().await?.is_empty() {}
        Err(Error::new(Kind::HungUp, Party::Server, "the server hung up before the request was sent")
            .transient())
    }

    fn count(&self) -> Option<Count> {
        Some(Count { messages: self.platform.relay_messages(&self.stream)?, at: self.platform.now() })
    }

    /// Tells the watch of this count. A relay owes no heartbeats until it has been sent bytes.
    fn is_relay_gone(&self, count: Count) -> bool {
        let is_link_clear = is_link_clear(self.platform.last_from_notaries(), count.at);
        self.platform.has_sent(&self.stream) && self.relay.observe(count, is_link_clear)
    }

    /// No other session can follow the one on this connection.
    pub fn becomes_irreplaceable(&self) {
        self.relay.becomes_irreplaceable();
    }

    /// Tells the server why the client is leaving, if it is.
    async fn object_to<T>(&mut self, said: &Said<T>) -> Result<(), Error> {
        match said.as_ref().err().and_then(tls::Error::alert_record) {
            Some(alert) => self.send(&alert).await,
            None => Ok(()),
        }
    }

    /// A failed write isn't reported: the server may have said why it left, and the next read finds that.
    pub async fn send(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let write = async {
            self.stream.write_all(bytes).await?;
            self.stream.flush().await
        };
        match within(self.platform, WRITE, write).await {
            Some(_) => Ok(()),
            None => {
                Err(Error::new(Kind::Timeout, Party::Server, "the server stopped taking bytes").transient())
            }
        }
    }

    /// Closes the client's half of the connection. A server that has finished then closes its own.
    pub(crate) async fn half_close(&mut self) {
        // If the connection has broken, the next read finds that.
        _ = within(self.platform, WRITE, self.stream.close()).await;
    }

    /// The next bytes, or none at the end of the stream. A reset is an end like any other, since
    /// TLS and HTTP framing decide whether the page is whole.
    pub async fn receive(&mut self) -> Result<&[u8], Error> {
        let read = loop {
            let Some(count) = self.count() else { break self.stream.read(&mut self.buffer).await };
            if self.is_relay_gone(count) {
                self.platform.leave_relay(&self.stream);
            }
            if let Some(read) = within(self.platform, GLANCE, self.stream.read(&mut self.buffer)).await {
                break read;
            }
        };
        self.counted = self.count();
        // This read may be the last, and must then leave no doubt behind.
        if let Some(count) = self.counted {
            self.is_relay_gone(count);
        }
        if matches!(read, Ok(1..)) && !std::mem::replace(&mut self.is_answered, true) {
            self.place.note_answer();
        }
        match read {
            Ok(length) => Ok(&self.buffer[..length]),
            Err(error) => Error::within(&error).map_or(Ok(&[]), Err),
        }
    }
}
