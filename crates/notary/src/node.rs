//! The node: what its tasks share, and its life from start to drain.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindnotary_log::{LogClient, LogError};
use blindnotary_net::{Credentials, FileError, http};
use blindnotary_trust::Role;
use blindnotary_wire::{Load, Reason};
use parking_lot::{Mutex, MutexGuard};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::admission::Admission;
use crate::compute::Compute;
use crate::keys::Keys;
use crate::lobby::Lobby;
use crate::metrics::Metrics;
use crate::report::{self, Others};
use crate::transport::Transport;
use crate::{NotaryConfig, door, fleet, process};

/// The most connections without a session.
const LOBBY: usize = 1024;
/// The most lookups that wait for the log at once.
const LOOKUPS: usize = 64;
/// How long a drained notary waits for its answers to operators to leave.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Why a notary didn't start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials can't be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// A port is taken, or the address isn't this machine's.
    #[error("can't listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The system has no more threads.
    #[error("can't start threads: {0}")]
    Threads(io::Error),
    /// The log won't register its key, most likely because the root has revoked it.
    #[error("the log refuses this notary's signing key: {0}")]
    Refused(LogError),
}

/// What a node's tasks share.
pub(crate) struct Node {
    pub credentials: Credentials,
    pub log: LogClient,
    pub transport: Transport,
    pub compute: Compute,
    pub keys: Keys,
    pub metrics: Metrics,
    pub others: Others,
    pub lobby: Lobby,
    pub lookups: Semaphore,
    admission: Mutex<Admission>,
    /// The sessions that a drain waits for.
    pub running: TaskTracker,
    /// The operators' commands that still need an answer.
    pub commands: TaskTracker,
    /// No more sessions are admitted.
    pub draining: CancellationToken,
    /// The last session has ended, and the key is erased.
    pub drained: CancellationToken,
}

impl Node {
    pub fn name(&self) -> &str {
        self.credentials.certificate().name()
    }

    /// The ledger, up to date.
    pub fn admission(&self) -> MutexGuard<'_, Admission> {
        let queued = self.compute.queued();
        let mut admission = self.admission.lock();
        admission.advance(Instant::now(), queued);
        admission
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled()
    }

    /// Why no session can start now, however much room there is.
    pub fn readiness(&self) -> Result<(), Reason> {
        if self.is_draining() {
            Err(Reason::Draining)
        } else if self.log.is_reachable() && self.keys.current().is_some() {
            Ok(())
        } else {
            Err(Reason::LogUnavailable)
        }
    }

    pub fn load(&self) -> Load {
        self.readiness().map_or(Load::CLOSED, |()| self.admission().load())
    }
}

/// A notary that has its ports and is ready to [`run`](Self::run).
pub struct Notary {
    node: Arc<Node>,
    config: NotaryConfig,
    listener: TcpListener,
    http: Option<TcpListener>,
}

impl Notary {
    /// Reads the credentials and takes the ports, inside a Tokio runtime. The log needn't be up yet.
    pub fn bind(config: NotaryConfig) -> Result<Self, Error> {
        let credentials = Credentials::load(&config.credentials, Role::Notary)?;
        let listen = |addr| blindnotary_net::listen(addr).map_err(|error| Error::Listen(addr, error));
        let (listener, http) = (listen(config.listen)?, config.http.map(listen).transpose()?);

        // Sessions get half of the descriptors and the lobby a quarter, so that neither can starve the log.
        let files = process::open_files();
        let mut capacity = config.capacity();
        capacity.sessions = capacity.sessions.min(files / 2);
        tracing::info!(
            name = credentials.certificate().name(),
            listen = %config.listen,
            threads = capacity.threads,
            memory_mib = capacity.memory >> 20,
            max_sessions = capacity.sessions,
            "starting"
        );
        let node = Node {
            log: LogClient::connect(&config.replicas, &credentials),
            transport: Transport::new(credentials.identity()),
            compute: Compute::start(capacity.threads).map_err(Error::Threads)?,
            credentials,
            keys: Keys::default(),
            metrics: Metrics::new(),
            others: Others::default(),
            lobby: Lobby::new(LOBBY.min(files / 4)),
            lookups: Semaphore::new(LOOKUPS),
            admission: Mutex::new(Admission::new(capacity, Instant::now())),
            running: TaskTracker::new(),
            commands: TaskTracker::new(),
            draining: CancellationToken::new(),
            drained: CancellationToken::new(),
        };
        Ok(Self { node: Arc::new(node), config, listener, http })
    }

    /// A reading of how many sessions it has admitted, which can be taken while it runs.
    pub fn admitted(&self) -> impl Fn() -> u64 + Send + use<> {
        let admitted = self.node.metrics.admitted.clone();
        move || admitted.get()
    }

    /// Serves until `stop` returns or an operator drains the node, and then until its sessions have ended.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let Self { node, config, listener, http } = self;
        let mut tasks = JoinSet::new();
        tasks.spawn(accept(node.clone(), listener));
        tasks.spawn(report::keep(node.clone(), config.advertise.clone()));
        if let Some(listener) = http {
            tasks.spawn(http::serve(listener, routes(&node)));
        }

        let drain = async {
            node.draining.run_until_cancelled(stop).await;
            node.draining.cancel();
            tracing::info!(sessions = node.running.len(), "draining");
            node.running.close();
            node.running.wait().await;
        };
        tokio::select! {
            () = drain => {}
            error = node.keys.keep(&node, config.rotation()) => return Err(error),
        }
        node.keys.stop(&node.log).await;
        // The port is free before anyone is told, so that a successor can take it at once.
        tasks.shutdown().await;
        node.drained.cancel();
        node.commands.close();
        let _ = tokio::time::timeout(LAST_WORDS, node.commands.wait()).await;
        tracing::info!("stopped");
        Ok(())
    }
}

/// Accepts connections. They end when this is dropped, unless they are operators'.
async fn accept(node: Arc<Node>, listener: TcpListener) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((socket, from)) => {
                    let origin = from.ip().into();
                    connections.spawn(door::serve(node.clone(), socket, origin, node.lobby.enter(origin)));
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }
}

fn routes(node: &Arc<Node>) -> axum::Router {
    let probed = node.clone();
    let ready = move || probed.readiness().map_err(Reason::label);
    let name = node.credentials.certificate().cluster().name.clone();
    http::probes(Arc::new(Metrics::registry(node)), ready).merge(fleet::page(
        node.log.clone(),
        name,
        Vec::new(),
    ))
}
