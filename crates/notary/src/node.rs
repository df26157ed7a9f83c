//! The node: its parts put together, and its life from start to drain.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{EpochMemory, LogClient, LogError};
use blindnotary_net::lease::Lessee;
use blindnotary_net::web::Front;
use blindnotary_net::{Credentials, FileError, ListenError, Lobby, Share, http, listen};
use blindnotary_trust::Role;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::clock::Clock;
use crate::compute::Compute;
use crate::config::NotaryConfig;
use crate::control::Controls;
use crate::door::Door;
use crate::keys::Keys;
use crate::life::Life;
use crate::lookups::Lookups;
use crate::metrics::Metrics;
use crate::others::Others;
use crate::places::Places;
use crate::readiness::Readiness;
use crate::report::Reporter;
use crate::room::Room;
use crate::session::Services;
use crate::status::{self, Expected};
use crate::transport::Transport;

/// The most connections without a session.
const LOBBY: usize = 1024;
/// How long a drained notary waits for its answers to operators to leave.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Why a notary didn't start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials or its certificate can't be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// A port is taken, or the address isn't this machine's.
    #[error(transparent)]
    Listen(#[from] ListenError),
    /// The system has no more threads.
    #[error("can't start threads: {0}")]
    Threads(io::Error),
    /// The log won't register its key, because the root has revoked it.
    #[error("the log refuses this notary's signing key: {0}")]
    Refused(LogError),
}

/// A notary that has its ports and is ready to [`run`](Self::run).
pub struct Notary {
    door: Door,
    config: NotaryConfig,
    listener: TcpListener,
    http: Option<TcpListener>,
    lessee: Option<Lessee>,
}

impl Notary {
    /// Reads the credentials and takes the ports, inside a Tokio runtime. The log needn't be up yet.
    pub fn bind(config: NotaryConfig) -> Result<Self, Error> {
        let credentials = Credentials::load(&config.credentials, Role::Notary)?;
        Self::bind_as(config, credentials)
    }

    /// Like [`bind`](Self::bind), for a notary that has its identity from a registrar.
    pub fn bind_leased(config: NotaryConfig, lessee: Lessee) -> Result<Self, Error> {
        let notary = Self::bind_as(config, lessee.credentials().clone())?;
        Ok(Self { lessee: Some(lessee), ..notary })
    }

    fn bind_as(config: NotaryConfig, credentials: Credentials) -> Result<Self, Error> {
        let listener = listen(config.listen)?;
        let http = config.http.map(listen).transpose()?;

        let mut capacity = config.capacity();
        capacity.sessions = Share::Served.cap(capacity.sessions);
        tracing::info!(
            name = credentials.certificate().name(),
            listen = %config.listen,
            threads = capacity.threads,
            memory_mib = capacity.memory >> 20,
            max_sessions = capacity.sessions,
            bandwidth_mbit = config.bandwidth_mbit,
            "starting"
        );
        let epochs = EpochMemory::open(credentials.root(), EpochMemory::places_of_node(&config.credentials));
        let log = LogClient::connect_with(&config.replicas, &credentials, epochs);
        let metrics = Arc::new(Metrics::new());
        let keys = Arc::new(Keys::new(log.clone(), credentials.clone(), metrics.clone()));
        let compute = Arc::new(Compute::start(capacity.threads).map_err(Error::Threads)?);
        let room = Room::new(capacity, compute.clone());
        let draining = CancellationToken::new();
        let door = Door {
            certificate: credentials.certificate().clone(),
            lobby: Lobby::new(Share::Lobby.cap(LOBBY)),
            transport: Transport::new(&credentials, Front::new(&config.web)?),
            readiness: Readiness {
                log: log.clone(),
                clock: Arc::new(Clock::new(log.clone())),
                keys: keys.clone(),
                standing: Arc::default(),
                room: room.clone(),
                draining: draining.clone(),
            },
            others: Arc::new(Others::new(config.region.clone())),
            seen: Arc::default(),
            lookups: Lookups::default(),
            places: Places::new(credentials.clone()),
            running: TaskTracker::new(),
            controls: Controls {
                keys: keys.clone(),
                draining: draining.clone(),
                drained: CancellationToken::new(),
                pending: TaskTracker::new(),
            },
            services: Arc::new(Services {
                life: Life::new(log.clone()),
                log,
                losses: Default::default(),
                lines: Default::default(),
                keys,
                compute,
                room,
                metrics,
                draining,
            }),
        };
        Ok(Self { door, config, listener, http, lessee: None })
    }

    /// A reading of how many sessions it has admitted, which can be taken while it runs.
    pub fn admitted(&self) -> impl Fn() -> u64 + Send + use<> {
        let admitted = self.door.services.metrics.admitted.clone();
        move || admitted.get()
    }

    /// Serves until `stop` returns or an operator drains the node, and then until its sessions have ended.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let Self { door, config, listener, http, lessee } = self;
        let Controls { keys, draining, drained, pending } = door.controls.clone();
        let running = door.running.clone();
        let reporter = Reporter {
            certificate: door.certificate.clone(),
            address: config.advertise.clone(),
            readiness: door.readiness.clone(),
            metrics: door.services.metrics.clone(),
            others: door.others.clone(),
        };
        let mut tasks = JoinSet::new();
        tasks.spawn(reporter.keep());
        tasks.spawn(door.services.losses.clone().keep(door.services.log.clone()));
        tasks.spawn(door.services.life.clone().keep());
        tasks.spawn(door.services.room.clone().keep());
        tasks.spawn(door.services.room.clone().share_demand(door.services.log.clone()));
        tasks.spawn(door.readiness.clock.clone().keep(door.certificate.name().into()));
        let Readiness { log, clock, standing, .. } = door.readiness.clone();
        tasks.spawn(standing.keep(log, clock, keys.clone()));
        if let Some(lessee) = lessee {
            let log = door.services.log.clone();
            let watched = log.clone();
            tasks.spawn(lessee.keep(move || log.now_ms(), move || watched.is_reachable()));
        }
        if let Some(listener) = http {
            tasks.spawn(http::serve(listener, routes(&door)));
        }
        tasks.spawn(door.open(listener));

        let drain = async {
            draining.run_until_cancelled(stop).await;
            draining.cancel();
            tracing::info!(sessions = running.len(), "draining");
            running.close();
            running.wait().await;
        };
        tokio::select! {
            () = drain => {}
            error = keys.keep(config.rotation()) => return Err(Error::Refused(error)),
            // None of them ends but by a panic, and a notary without its door or its reports would only seem to run.
            Some(Err(failed)) = tasks.join_next() => std::panic::resume_unwind(failed.into_panic()),
        }
        keys.stop().await;
        // The port is free before anyone is told, so that a successor can take it at once.
        tasks.shutdown().await;
        drained.cancel();
        pending.close();
        let _ = tokio::time::timeout(LAST_WORDS, pending.wait()).await;
        tracing::info!("stopped");
        Ok(())
    }
}

fn routes(door: &Door) -> axum::Router {
    let readiness = door.readiness.clone();
    let lobby = door.lobby.clone();
    let compute = door.services.compute.clone();
    let mut registry = door.services.metrics.registry();
    http::register_gauges(&mut registry, move || {
        let room = readiness.room.lock();
        let (usage, sessions, waiting, load) = (room.usage(), room.sessions(), room.waiting(), room.load());
        drop(room);
        let key_age = readiness.keys.current().map_or(0.0, |(_, age)| age.as_secs_f64());
        let mut gauges = vec![
            ("ready", "Whether sessions can start.", u8::from(readiness.ready().is_ok()).into()),
            ("sessions", "Sessions open.", sessions as f64),
            ("lobby", "Connections without a session.", lobby.count() as f64),
            ("queued", "Sessions waiting for a compute thread.", compute.runnable().count as f64),
            ("held_back", "Hellos waiting for their turn.", waiting as f64),
            ("load_seconds", "About how long a newcomer would wait for its turn.", f64::from(load.0) / 1e3),
            ("processor_use", "The part of the room in processor time that is taken.", usage.processor),
            ("bandwidth_use", "The part of the room in bandwidth that is taken.", usage.bandwidth),
            ("memory_use", "The part of the room in memory that is taken.", usage.memory),
            ("sessions_use", "The part of the limit on sessions that is taken.", usage.sessions),
            ("key_age_seconds", "The age of the signing key.", key_age),
        ];
        gauges.extend(readiness.keys.credentials.lease_gauge(readiness.log.now_ms()));
        gauges
    });
    let readiness = door.readiness.clone();
    let name = door.certificate.cluster().name.clone();
    let page = status::page(door.services.log.clone(), name, Expected::Seen(door.seen.clone()));
    http::probes(Arc::new(registry), move || readiness.ready()).merge(page)
}
