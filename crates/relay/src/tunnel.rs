//! One browser's connection, from its ticket to the end of the server's stream.

use std::{
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_net::{Origin, connect_to_any, web::Io};
use futures::{SinkExt, Stream, StreamExt};
use serde::Deserialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::watch,
    time::{Instant, MissedTickBehavior, interval_at, sleep, timeout},
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        self, Bytes, Message,
        protocol::{CloseFrame, WebSocketConfig},
    },
};
use tokio_util::sync::CancellationToken;

use crate::{
    end::End,
    limits::Limits,
    metrics::Metrics,
    quota::{Place, Quota},
    servers::Servers,
    tickets::Tickets,
};

const VERSION: u32 = 1;
const ALIVE: &str = "alive";
const HEARTBEAT: Duration = Duration::from_millis(250);
const MAX_MESSAGE: usize = 32 << 10;
/// How often a browser is pinged in each [`Limits::step`].
const PINGS_PER_STEP: u32 = 4;
/// How many of those intervals it may let pass in silence.
const MAX_SILENT: u32 = 6;

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

/// A browser's first message.
#[derive(Deserialize)]
pub(crate) struct Open {
    ticket: String,
    host: String,
    port: u16,
    /// Whether it wants heartbeats. A browser can't see pings, so only these tell a silent relay from a slow server.
    #[serde(default)]
    heartbeat: bool,
}

/// An admitted browser's request, and its places under the limits.
pub(crate) type Admitted = (Open, Place<()>, Place<String>, Place<(String, Origin)>);

/// What every tunnel uses.
pub(crate) struct Tunnels {
    pub tickets: Tickets,
    pub servers: watch::Sender<Arc<Servers>>,
    pub limits: Limits,
    pub metrics: Metrics,
    /// No more browsers are admitted.
    pub draining: CancellationToken,
    all: Quota<()>,
    tenants: Quota<String>,
    addresses: Quota<(String, Origin)>,
}

impl Tunnels {
    pub fn new(tickets: Tickets, servers: Servers, limits: Limits) -> Self {
        Self {
            tickets,
            servers: watch::Sender::new(servers.into()),
            all: Quota::new(),
            tenants: Quota::new(),
            addresses: Quota::new(),
            limits,
            metrics: Metrics::default(),
            draining: CancellationToken::new(),
        }
    }

    pub fn config() -> WebSocketConfig {
        WebSocketConfig::default()
            .read_buffer_size(4096)
            .max_write_buffer_size(256 << 10)
            .max_message_size(Some(MAX_MESSAGE))
            .max_frame_size(Some(MAX_MESSAGE))
    }

    /// Why no browser is admitted now, however much room there is.
    pub fn readiness(&self) -> Result<(), &'static str> {
        if self.draining.is_cancelled() {
            return Err("draining");
        }
        self.tickets.now_ms().map(drop).ok_or("log_unavailable")
    }

    pub fn admit(&self, first: &Message, origin: Origin) -> Result<Admitted, End> {
        let Message::Text(text) = first else { return Err(End::Malformed) };
        if serde_json::from_str::<Versioned>(text).or(Err(End::Malformed))?.version != VERSION {
            return Err(End::Version);
        }
        let open: Open = serde_json::from_str(text).or(Err(End::Malformed))?;
        self.readiness().or(Err(End::NotServing))?;
        let tenant = self.tickets.check(&open.ticket)?;
        let Limits { connections, per_tenant, .. } = self.limits;
        let per_address = self.limits.per_address(self.tenants.held(&tenant));
        let of_address = self.addresses.take((tenant.clone(), origin), per_address).ok_or(End::Busy)?;
        let of_tenant = self.tenants.take(tenant, per_tenant).ok_or(End::Busy)?;
        Ok((open, self.all.take((), connections).ok_or(End::Busy)?, of_tenant, of_address))
    }

    /// Carries an admitted browser's bytes until either side ends.
    pub async fn run(&self, browser: &mut WebSocketStream<impl Io>, open: &Open) -> End {
        self.metrics.open.inc();
        let outcome = timeout(self.limits.lifetime, self.forward(browser, open)).await;
        self.metrics.open.dec();
        outcome.unwrap_or(Err(End::TooLong)).err().unwrap_or(End::Done)
    }

    /// Tells the browser why its connection ends. Closing a socket with unread bytes resets it, which can
    /// destroy what the browser has yet to read, so this reads until the browser closes too.
    /// Megabytes of a page may still be on their way, so it waits for as long as the pings among them are answered.
    pub async fn close(&self, browser: WebSocketStream<impl Io>, end: End) {
        self.metrics.ended(end);
        let frame = CloseFrame { code: (end as u16).into(), reason: end.describe().1.into() };
        let (mut to_browser, mut from_browser) = browser.split();
        let farewell = async {
            _ = to_browser.send(Message::Close(Some(frame))).await;
            pending().await
        };
        let answers =
            async { while let Ok(Some(Ok(_))) = timeout(self.limits.step, from_browser.next()).await {} };
        let limit = if end == End::Done { self.limits.lifetime } else { self.limits.step };
        tokio::select! {
            biased;
            () = farewell => {}
            _ = timeout(limit, answers) => {}
        }
    }

    async fn forward(&self, browser: &mut WebSocketStream<impl Io>, open: &Open) -> Result<(), End> {
        let limits = &self.limits;
        let servers = self.servers.borrow().clone();
        let locate = timeout(limits.step, servers.locate(&open.host, open.port));
        let addresses = locate.await.unwrap_or(Err(End::Unreachable))?;
        browser.send(Message::text(if open.heartbeat { ALIVE } else { "ready" })).await.or(Err(End::Done))?;

        let (mut to_browser, from_browser) = browser.split();
        let silent = AtomicU32::new(0);
        let mut from_browser = from_browser.inspect(|_| silent.store(0, Relaxed));
        let mut room_up = limits.bytes_up;
        // A tunnel may wait minutes for a login. A drain gives it only the time of a set-up.
        let drained = async {
            self.draining.cancelled().await;
            sleep(limits.step).await;
        };
        let beat = limits.step / PINGS_PER_STEP;
        let mut pings = interval_at(Instant::now() + beat, beat);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // It counts sleeps, so a pause of this process isn't held against the browser.
        let gone = async || {
            while silent.fetch_add(1, Relaxed) < MAX_SILENT {
                sleep(beat).await;
            }
        };
        let pinging = async {
            loop {
                pings.tick().await;
                if to_browser.send(Message::Ping(Bytes::new())).await.is_err() {
                    return End::Done;
                }
            }
        };
        let mut bytes = tokio::select! {
            bytes = receive(&mut from_browser, &mut room_up) => bytes?,
            () = drained => return Err(End::NotServing),
            end = pinging => return Err(end),
            () = gone() => return Err(End::TooLong),
        };
        let mut heartbeats = interval_at(Instant::now() + HEARTBEAT, HEARTBEAT);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut dial = pin!(timeout(limits.dial(), connect_to_any(addresses)));
        let dial = loop {
            tokio::select! {
                dialled = &mut dial => break dialled,
                _ = heartbeats.tick(), if open.heartbeat => to_browser.send(Message::text(ALIVE)).await.or(Err(End::Done))?,
            }
        };
        let mut server = dial.ok().and_then(Result::ok).ok_or(End::Unreachable)?;
        let (mut from_server, mut to_server) = server.split();
        let up = async {
            loop {
                self.metrics.sent.inc_by(bytes.len() as u64);
                // A server that has stopped reading may still have answered. Its stream's end ends the tunnel.
                let _ = if bytes.is_empty() {
                    to_server.shutdown().await
                } else {
                    to_server.write_all(&bytes).await
                };
                bytes = receive(&mut from_browser, &mut room_up).await?;
            }
        };
        let down = async {
            let mut room = limits.bytes_down;
            let mut buffer = vec![0; MAX_MESSAGE];
            let mut unpinged = 0;
            loop {
                let message = tokio::select! {
                    _ = pings.tick() => Message::Ping(Bytes::new()),
                    _ = heartbeats.tick(), if open.heartbeat => Message::text(ALIVE),
                    read = from_server.read(&mut buffer) => {
                        // To the browser a reset is a close. TLS and HTTP framing tell it whether the page is whole.
                        let Ok(length @ 1..) = read else { return Ok(()) };
                        room = room.checked_sub(length).ok_or(End::TooMuch)?;
                        self.metrics.received.inc_by(length as u64);
                        unpinged += length;
                        Message::binary(buffer[..length].to_vec())
                    }
                };
                to_browser.send(message).await.or(Err(End::Done))?;
                // On a slow link a ping waits behind the page, so some travel within it.
                if unpinged >= MAX_MESSAGE {
                    unpinged = 0;
                    to_browser.send(Message::Ping(Bytes::new())).await.or(Err(End::Done))?;
                }
            }
        };
        tokio::select! {
            end = up => end,
            end = down => end,
            () = gone() => Err(End::TooLong),
        }
    }
}

/// The browser's next bytes for the server. Every message uses up some of `room`.
pub(crate) async fn receive(
    browser: &mut (impl Stream<Item = tungstenite::Result<Message>> + Unpin),
    room: &mut usize,
) -> Result<Bytes, End> {
    loop {
        let message = browser.next().await.ok_or(End::Done)?.or(Err(End::Malformed))?;
        *room = room.checked_sub(message.len().max(1)).ok_or(End::TooMuch)?;
        match message {
            Message::Binary(bytes) => return Ok(bytes),
            Message::Close(_) => return Err(End::Done),
            Message::Ping(_) | Message::Pong(_) => {}
            Message::Text(_) | Message::Frame(_) => return Err(End::Malformed),
        }
    }
}
