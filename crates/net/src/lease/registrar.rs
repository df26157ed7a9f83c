//! The registrar's end. It keeps no state, so any number of processes may serve under one identity.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use blindnotary_trust::{Certificate, MAX_LEASE};
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::{task::JoinSet, time::timeout};

use super::{Answer, Application, EXCHANGE_TIME, own_clock_ms};
use crate::frame::{read_json, write_json};
use crate::{Acceptor, Credentials, FileError, Lobby, Share, disk, http, tls::Clients};

const VERSION: u32 = 1;
const DEFAULT_LEASE: Duration = Duration::from_secs(86_400);
/// A node looks at its lease once a second.
const MIN_LEASE: Duration = Duration::from_secs(10);
/// The most connections at once.
const LOBBY: usize = 1024;

/// The contents of a registrar's `node.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistrarConfig {
    version: u32,
    /// The folder with the registrar's identity.
    pub credentials: PathBuf,
    /// Where notaries and relays connect.
    pub listen: SocketAddr,
    /// The log's replicas, as `HOST:PORT`, which tell of revocations. Settings of release 0.4.0 name none.
    #[serde(default)]
    pub replicas: Vec<String>,
    /// Where to serve metrics, health and readiness. Off if absent.
    pub http: Option<SocketAddr>,
    /// How long a lease runs, in seconds. By default, a day.
    pub lease_s: Option<u32>,
}

impl RegistrarConfig {
    /// Settings with every default.
    pub fn new(listen: SocketAddr, replicas: Vec<String>) -> Self {
        Self { version: VERSION, credentials: ".".into(), listen, replicas, http: None, lease_s: None }
    }

    /// Reads a settings file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let config: Self = disk::read_toml(path, VERSION)?;
        if !(MIN_LEASE..=MAX_LEASE).contains(&config.term()) {
            let (least, most) = (MIN_LEASE.as_secs(), MAX_LEASE.as_secs());
            return Err(FileError::at(path)(format!("lease_s must be from {least} to {most}")));
        }
        if !config.replicas.is_empty() {
            crate::check_replicas(&config.replicas).map_err(FileError::at(path))?;
        }
        Ok(Self { credentials: disk::parent(path).join(&config.credentials), ..config })
    }

    /// The text of a settings file.
    ///
    /// # Panics
    /// If a path isn't Unicode.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("paths are Unicode")
    }

    /// How long a lease runs.
    pub fn term(&self) -> Duration {
        self.lease_s.map_or(DEFAULT_LEASE, |seconds| Duration::from_secs(seconds.into()))
    }
}

/// Where a registrar learns of revocations.
pub trait Revocations: Send + Sync + 'static {
    /// Whether `member` is revoked by now. An error means that it can't tell.
    fn bar(&self, member: &Certificate) -> impl Future<Output = io::Result<bool>> + Send;
}

/// Gives leases to the holders of its workload credentials.
pub struct Registrar<R> {
    revocations: R,
    credentials: Credentials,
    acceptor: Acceptor,
    term: Duration,
    leases: Counter,
    refusals: Counter,
}

impl<R: Revocations> Registrar<R> {
    /// A registrar whose leases run for `term`.
    pub fn new(credentials: Credentials, term: Duration, revocations: R) -> Self {
        let acceptor = credentials.acceptor(Clients::Nodes);
        Self {
            revocations,
            credentials,
            acceptor,
            term,
            leases: Counter::default(),
            refusals: Counter::default(),
        }
    }

    /// Its metrics, health and readiness.
    pub fn routes(
        &self,
        is_log_reachable: impl Fn() -> bool + Clone + Send + Sync + 'static,
    ) -> axum::Router {
        let mut registry = Registry::with_prefix("blindnotary_registrar");
        registry.register("leases", "Leases given, with renewals", self.leases.clone());
        registry.register(
            "refusals",
            "Members of the fleet that were refused a lease",
            self.refusals.clone(),
        );
        http::probes(Arc::new(registry), move || is_log_reachable().then_some(()).ok_or("log_unavailable"))
    }

    /// Serves until the future is dropped.
    pub async fn serve(self, listener: TcpListener) {
        let lobby = Lobby::new(Share::Served.cap(LOBBY));
        let registrar = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            let (socket, from) = crate::accept(&listener).await;
            while connections.try_join_next().is_some() {}
            let (place, lost) = lobby.enter(from.ip().into());
            let registrar = registrar.clone();
            connections.spawn(async move {
                tokio::select! {
                    ended = timeout(EXCHANGE_TIME, registrar.answer(socket, from)) => {
                        tracing::debug!(%from, ?ended, "a connection ended");
                    }
                    () = lost => {}
                }
                drop(place);
            });
        }
    }

    async fn answer(&self, socket: TcpStream, from: SocketAddr) -> io::Result<()> {
        let (mut stream, caller) = self.acceptor.accept(socket).await?;
        let caller = caller.ok_or(io::ErrorKind::PermissionDenied)?;
        let Application::LeaseV1 { name, key } = read_json(&mut stream).await?;
        let workload = caller.name();
        // A caller that gets no answer asks again.
        let lease = if self.revocations.bar(&caller).await?
            || self.revocations.bar(self.credentials.certificate()).await?
        {
            Err(format!("{workload} or its registrar is revoked"))
        } else {
            let identity = self.credentials.identity();
            identity.grant_lease(&caller, &name, key, own_clock_ms(), self.term).map_err(|it| it.to_string())
        };
        let answer = match lease {
            Ok(leased) => {
                self.leases.inc();
                tracing::info!(%from, workload, name = leased.name(), %key, "gave a lease");
                Answer::Granted(leased.to_string())
            }
            Err(error) => {
                self.refusals.inc();
                tracing::warn!(%from, workload, %error, "refused a lease");
                Answer::Refused(error)
            }
        };
        write_json(&mut stream, &answer).await
    }
}
