//! A relay's port: from an accepted socket to a browser's tunnel or an operator's command.

use std::{net::IpAddr, sync::Arc};

use blindnotary_net::{
    Lobby, Place, Ration, Subject,
    control::{self, Call},
    web::{Carrier, Front, WebSocket},
};
use blindnotary_trust::Trust;
use blindnotary_wire::Tag;
use futures::StreamExt;
use serde::Deserialize;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::{WebSocketStream, tungstenite::Message};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{
    end::End,
    limits::Limits,
    servers::Servers,
    tickets::Tickets,
    tunnel::{Admitted, Tunnels},
};

/// The first byte of a TLS handshake. A WebSocket's is that of "GET".
const TLS: u8 = 22;

type Browser = WebSocketStream<Carrier>;

/// A relay's serving part.
pub struct Relay {
    pub(crate) tunnels: Arc<Tunnels>,
    pub(crate) front: Front,
    /// The tunnels that a drain waits for.
    pub(crate) running: TaskTracker,
    /// How an enrolled relay hears operators, and where it passes their commands.
    pub(crate) operators: Option<(TlsAcceptor, mpsc::Sender<Call>)>,
    pub(crate) lines: Ration,
}

impl Relay {
    /// A relay outside the fleet, which takes the tickets of `trust`'s fleet.
    pub fn new(trust: Trust, servers: Servers, limits: Limits) -> Self {
        Self::with(Tunnels::new(Tickets::Pinned(trust), servers, limits))
    }

    pub(crate) fn with(tunnels: Tunnels) -> Self {
        Self {
            tunnels: Arc::new(tunnels),
            front: Front::default(),
            running: TaskTracker::new(),
            operators: None,
            lines: Ration::default(),
        }
    }

    /// Serves until the future is dropped, which also ends every connection.
    pub async fn serve(self, listener: TcpListener) {
        let lobby = Lobby::new(self.tunnels.limits.anonymous);
        let relay = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            let (socket, peer) = blindnotary_net::accept(&listener).await;
            while connections.try_join_next().is_some() {}
            let (place, lost) = lobby.enter(peer.ip().into());
            let relay = relay.clone();
            connections.spawn(async move {
                let received = tokio::select! {
                    received = timeout(relay.tunnels.limits.step, relay.receive(socket, peer.ip(), place)) => received,
                    () = lost => return,
                };
                if let Ok(Some((mut browser, admitted, tag, _running, place))) = received {
                    drop(place);
                    let end = relay.tunnels.run(&mut browser, &admitted.0).await;
                    relay.log(if end == End::Done { Subject::Close } else { Subject::Failure }, tag, end);
                    relay.tunnels.close(browser, end).await;
                }
            });
        }
    }

    /// All that happens in the lobby. Only an admitted browser comes out, and its place with it.
    async fn receive(
        &self,
        socket: TcpStream,
        peer: IpAddr,
        mut place: Place,
    ) -> Option<(Browser, Admitted, Option<Tag>, TaskTrackerToken, Place)> {
        socket.set_nodelay(true).ok()?;
        let mut first = [0];
        socket.peek(&mut first).await.ok()?;
        let carrier: Carrier = match first {
            [TLS] => Box::new(TlsAcceptor::from(self.front.tls()?).accept(socket).await.ok()?),
            _ => Box::new(socket),
        };
        let (mut browser, origin) = self.front.upgrade(carrier, peer, Tunnels::config()).await.ok()?;
        place.move_to(origin);
        let first = browser.next().await?.ok()?;
        if let (Message::Binary(hello), Some((acceptor, commands))) = (&first, &self.operators) {
            let inner: Carrier = Box::new(WebSocket::new(browser).after(hello.clone()));
            let stream = acceptor.accept(inner).await.ok()?;
            let tickets = &self.tunnels.tickets;
            let is_revoked = |caller, deadline| async move { tickets.check_revoked(&caller, deadline).await };
            let call = Box::pin(control::read_call(stream, is_revoked)).await?;
            commands.send(call).await.ok()?;
            return None;
        }
        // Taken first, so that a drain either waits for this tunnel or is seen by it.
        let running = self.running.token();
        let tag = tag_of(&first);
        match self.tunnels.admit(&first, origin) {
            Ok(admitted) => Some((browser, admitted, tag, running, place)),
            Err(end) => {
                drop(running);
                // Every other refusal comes before a ticket is accepted.
                self.log(if end == End::Busy { Subject::Refusal } else { Subject::Stranger }, tag, end);
                self.tunnels.close(browser, end).await;
                None
            }
        }
    }

    /// The line has no host, address or size, and no tenant, which may be one borrower's and is in a notary's lines too.
    fn log(&self, subject: Subject, tag: Option<Tag>, end: End) {
        if let Some(tag) = tag.filter(|_| self.lines.allows(subject)) {
            tracing::info!(%tag, end = end.describe().0, "a connection ended");
        }
    }
}

/// The tag in a browser's first message, whatever is wrong with the rest.
fn tag_of(first: &Message) -> Option<Tag> {
    #[derive(Deserialize)]
    struct Tagged {
        tag: String,
    }
    serde_json::from_str::<Tagged>(first.to_text().ok()?).ok()?.tag.parse().ok()
}

/// Lets a fuzzer be a browser that says `bytes`, with no server dialled. Gives what a server would be
/// sent, or nothing if the browser isn't admitted.
#[cfg(feature = "fuzzing")]
pub async fn read_browser(relay: &Relay, bytes: &[u8]) -> Option<Vec<u8>> {
    use tokio::io::AsyncReadExt;
    // A browser sends no frame until its upgrade is answered, so the two are read apart.
    let upgrade = bytes.windows(4).position(|end| end == b"\r\n\r\n").map_or(bytes.len(), |at| at + 4);
    let socket = tokio::io::join(bytes[..upgrade].chain(&bytes[upgrade..]), tokio::io::sink());
    let peer = std::net::Ipv4Addr::LOCALHOST.into();
    let (mut browser, origin) = relay.front.upgrade(socket, peer, Tunnels::config()).await.ok()?;
    relay.tunnels.admit(&browser.next().await?.ok()?, origin).ok()?;
    let mut room = relay.tunnels.limits.bytes_up;
    let mut sent = Vec::new();
    while let Ok(bytes) = crate::tunnel::receive(&mut browser, &mut room).await {
        sent.extend_from_slice(&bytes);
    }
    Some(sent)
}
