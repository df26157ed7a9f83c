//! Accepts connections, and bounds their number without ever locking a newcomer out.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use blindnotary_log_client::{
    ID_LIFETIME,
    epochs::Greeting,
    platform::{Listener, Socket},
    rpc,
};
use blindnotary_net::{Acceptor, Credentials, Lobby, Origin, Share, open_file_limit, tls::Clients};
use blindnotary_trust::{Certificate, NodeId, Role};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::requests::Desk;
use crate::error::ReplicaError;

/// Connections that have not finished their handshake. A whole fleet of notaries may come at once.
const UNFINISHED: usize = 1024;
/// Connections under one certificate, and likewise all those without any.
const PER_CALLER: usize = 64;
/// Calls at once on a connection without a certificate.
const ANONYMOUS_CALLS: usize = 2;
/// The lowest limit on open files under which a replica starts.
const FEWEST_FILES: usize = 1024;
/// The most connections, however high that limit is.
const MOST_SOCKETS: usize = 1 << 16;
/// Room for connections that have been turned out, and are about to close.
const LEAVING: usize = 32;
/// How often a connection that is in use takes a new place. At every request, that would cost more than the request.
const REENTER: Duration = Duration::from_millis(10);
/// The same for a notary or a relay. They are thousands, and no stranger can crowd one out.
const NODES_REENTER: Duration = Duration::from_secs(5);
/// How often an open connection's lease is held against log time.
const LEASE_CHECK: Duration = Duration::from_secs(60);

struct Door {
    acceptor: Acceptor,
    greeting: Greeting,
    desk: Arc<Desk>,
    unfinished: Lobby,
    /// Every connection that has finished its handshake.
    finished: Lobby,
    callers: Mutex<HashMap<Option<NodeId>, Weak<Lobby>>>,
}

pub(super) fn check_file_limit() -> Result<(), ReplicaError> {
    match open_file_limit() {
        FEWEST_FILES.. => Ok(()),
        files => Err(ReplicaError::Config(format!(
            "a replica needs a limit of at least {FEWEST_FILES} open files, and has {files}; raise `ulimit -n`"
        ))),
    }
}

/// Callers get half of the process's descriptors at most. A store that can't open a file stops the replica.
pub(super) async fn accept(
    mut listener: Listener,
    credentials: Credentials,
    greeting: Greeting,
    desk: Arc<Desk>,
) {
    let acceptor = credentials.acceptor(Clients::Anyone);
    let sockets = Share::Served.cap(MOST_SOCKETS);
    let unfinished = UNFINISHED.min(sockets / 4);
    let [unfinished, finished] = [unfinished, sockets - unfinished - LEAVING].map(Lobby::new);
    let door = Arc::new(Door { acceptor, greeting, desk, unfinished, finished, callers: Mutex::default() });
    let sockets = Arc::new(Semaphore::new(sockets));
    let mut connections = JoinSet::new();
    while let Ok(room) = sockets.clone().acquire_owned().await
        && let Some((socket, from)) = listener.next().await
    {
        while connections.try_join_next().is_some() {}
        let served = door.clone().serve(socket, from.ip().into());
        connections.spawn(served.map(move |ended| {
            drop(room);
            if let Err(error) = ended {
                tracing::debug!(%from, %error, "a connection ended");
            }
        }));
    }
}

fn crowded() -> io::Error {
    io::Error::other("its place went to a newer connection")
}

fn lapsed() -> io::Error {
    io::Error::other("its lease has run out")
}

impl Door {
    async fn serve(self: Arc<Self>, socket: Socket, origin: Origin) -> io::Result<()> {
        let (place, lost) = self.unfinished.enter(origin);
        let (mut stream, caller) = tokio::select! {
            accepted = timeout(rpc::HANDSHAKE_TIME, self.acceptor.secure(socket)) => accepted??,
            () = lost => return Err(crowded()),
        };
        if self.time_left(caller.as_ref()) == Some(Duration::ZERO) {
            return Err(lapsed());
        }
        rpc::greet(&mut stream, &self.greeting).await?;
        drop(place);
        let (limit, calls) = match caller.as_ref().map(Certificate::role) {
            Some(Role::Replica) => (rpc::MAX_FRAME, rpc::MAX_CALLS),
            Some(_) => (rpc::MAX_REQUEST, rpc::MAX_CALLS),
            None => (rpc::MAX_REQUEST, ANONYMOUS_CALLS),
        };
        let is_node = caller.as_ref().is_some_and(|it| matches!(it.role(), Role::Notary | Role::Relay));
        let reenter = if is_node { NODES_REENTER } else { REENTER };
        let node = caller.as_ref().map(Certificate::node_id);
        let lobby = self.lobby_of(node);
        let caller = caller.map(Arc::new);
        let used = Notify::new();
        let served = rpc::serve(stream, limit, calls, |request| {
            used.notify_one();
            self.desk.clone().reply(caller.clone(), request)
        });
        tokio::select! {
            ended = served => ended,
            () = stay([&lobby, &self.finished], origin, &used, reenter) => Err(crowded()),
            () = self.lapse(caller.as_deref()) => Err(lapsed()),
        }
    }

    /// One caller's connections. Callers that have none left are forgotten before the table grows.
    fn lobby_of(&self, node: Option<NodeId>) -> Arc<Lobby> {
        let mut callers = self.callers.lock();
        if let Some(lobby) = callers.get(&node).and_then(Weak::upgrade) {
            return lobby;
        }
        if callers.len() == callers.capacity() {
            callers.retain(|_, lobby| lobby.strong_count() > 0);
        }
        let lobby = Arc::new(Lobby::new(PER_CALLER));
        callers.insert(node, Arc::downgrade(&lobby));
        lobby
    }

    /// How long a leased caller is still heard: until the last session that its lease covers can't be logged.
    fn time_left(&self, caller: Option<&Certificate>) -> Option<Duration> {
        let lease = caller?.lease()?;
        Some(lease.left(self.desk.time_ms().saturating_sub(ID_LIFETIME.as_millis() as u64)))
    }

    /// Returns when the caller's time is up. One that has renewed its lease then dials again, and shows the new one.
    async fn lapse(&self, caller: Option<&Certificate>) {
        loop {
            match self.time_left(caller) {
                None => std::future::pending().await,
                Some(Duration::ZERO) => return,
                Some(left) => sleep(left.min(LEASE_CHECK)).await,
            }
        }
    }
}

/// Takes a new place whenever the connection is used, so that the longest idle one is the first to be turned out.
async fn stay(lobbies: [&Lobby; 2], origin: Origin, used: &Notify, reenter: Duration) {
    loop {
        let [(_own, crowded), (_shared, full)] = lobbies.map(|lobby| lobby.enter(origin));
        tokio::select! {
            biased;
            () = sleep(reenter).then(|()| used.notified()) => {}
            () = crowded => return,
            () = full => return,
        }
    }
}
