//! Accepts connections, and bounds their number without ever locking a newcomer out.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use blindnotary_net::{Acceptor, Credentials, Lobby, Origin, tls::Clients};
use blindnotary_trust::{Certificate, NodeId, Role};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::requests::Desk;
use crate::{
    platform::{Listener, Socket},
    rpc,
};

/// The largest request from anyone but a replica.
const MAX_REQUEST: usize = 4096;
/// Connections that have not finished their handshake. A whole fleet of notaries may come at once.
const UNFINISHED: usize = 1024;
/// Connections under one certificate, and likewise all those without any.
const PER_CALLER: usize = 64;
/// Calls at once on a connection without a certificate.
const ANONYMOUS_CALLS: usize = 2;

struct Door {
    acceptor: Acceptor,
    desk: Arc<Desk>,
    unfinished: Lobby,
    callers: Mutex<HashMap<Option<NodeId>, Lobby>>,
}

pub(super) async fn accept(mut listener: Listener, credentials: Credentials, desk: Arc<Desk>) {
    let acceptor = credentials.acceptor(Clients::Anyone);
    let door =
        Arc::new(Door { acceptor, desk, unfinished: Lobby::new(UNFINISHED), callers: Mutex::default() });
    let mut connections = JoinSet::new();
    while let Some((socket, from)) = listener.next().await {
        while connections.try_join_next().is_some() {}
        let served = door.clone().serve(socket, from.ip().into());
        connections.spawn(served.map(move |ended| {
            if let Err(error) = ended {
                tracing::debug!(%from, %error, "a connection ended");
            }
        }));
    }
}

fn crowded() -> io::Error {
    io::Error::other("its place went to a newer connection")
}

impl Door {
    async fn serve(self: Arc<Self>, socket: Socket, origin: Origin) -> io::Result<()> {
        let (place, lost) = self.unfinished.enter(origin);
        let (stream, caller) = tokio::select! {
            accepted = timeout(rpc::HANDSHAKE_TIME, self.acceptor.secure(socket)) => accepted??,
            () = lost => return Err(crowded()),
        };
        drop(place);
        let (limit, calls) = match caller.as_ref().map(Certificate::role) {
            Some(Role::Replica) => (rpc::MAX_FRAME, rpc::MAX_CALLS),
            Some(_) => (MAX_REQUEST, rpc::MAX_CALLS),
            None => (MAX_REQUEST, ANONYMOUS_CALLS),
        };
        let node = caller.as_ref().map(Certificate::node_id);
        let lobby = self.callers.lock().entry(node).or_insert_with(|| Lobby::new(PER_CALLER)).clone();
        let caller = caller.map(Arc::new);
        let used = Notify::new();
        let served = rpc::serve(stream, limit, calls, |request| {
            used.notify_one();
            self.desk.clone().reply(caller.clone(), request)
        });
        tokio::select! {
            ended = served => ended,
            () = stay(&lobby, origin, &used) => Err(crowded()),
        }
    }
}

/// Takes a new place whenever the connection is used, so that the longest idle one is the first to be turned out.
async fn stay(lobby: &Lobby, origin: Origin, used: &Notify) {
    loop {
        let (_place, lost) = lobby.enter(origin);
        tokio::select! {
            biased;
            // Not at every request, which would cost more than the request.
            () = sleep(Duration::from_millis(10)).then(|()| used.notified()) => {}
            () = lost => return,
        }
    }
}
