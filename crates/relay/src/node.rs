//! A relay as a member of the fleet: it reports to the log, serves metrics, obeys operators and drains.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{EpochMemory, Load, LogClient, REPORT_INTERVAL};
use blindnotary_net::control::{self, Command, ControlReply};
use blindnotary_net::lease::Lessee;
use blindnotary_net::web::Front;
use blindnotary_net::{Credentials, Endpoint, FileError, ListenError, http, listen};
use blindnotary_trust::{Certificate, Role};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::config::RelayConfig;
use crate::limits::Limits;
use crate::port::Relay;
use crate::servers::Servers;
use crate::tickets::Tickets;
use crate::tunnel::Tunnels;

/// The most operators that wait for a drain at once.
const WAITING_OPERATORS: usize = 16;
/// How often the list of servers is read again.
const RELOAD: Duration = Duration::from_secs(2);

/// Why a relay didn't start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials or its certificate can't be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// A port is taken, or the address isn't this machine's.
    #[error(transparent)]
    Listen(#[from] ListenError),
    /// The root has withdrawn its authority.
    #[error("this relay is revoked")]
    Revoked,
}

/// Serves until `stop` returns or an operator drains the relay, and then until its tunnels have ended.
pub async fn run(config: RelayConfig, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let credentials = Credentials::load(&config.credentials, Role::Relay)?;
    run_as(config, credentials, None, stop).await
}

/// Like [`run`], for a relay that has its identity from a registrar.
pub async fn run_leased(
    config: RelayConfig,
    lessee: Lessee,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    run_as(config, lessee.credentials().clone(), Some(lessee), stop).await
}

async fn run_as(
    config: RelayConfig,
    credentials: Credentials,
    lessee: Option<Lessee>,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    let epochs = EpochMemory::open(credentials.root(), EpochMemory::places_of_node(&config.credentials));
    let log = LogClient::connect_with(&config.replicas, &credentials, epochs);
    let tickets = Tickets::Logged(credentials.root(), log.clone());
    let (commands, mut calls) = mpsc::channel(WAITING_OPERATORS);
    let relay = Relay {
        front: Front::new(&config.web)?,
        operators: Some((control::server_config(&credentials).into(), commands)),
        ..Relay::with(Tunnels::new(tickets, servers(&config), limits(&config)))
    };
    let tunnels = relay.tunnels.clone();
    let running = relay.running.clone();
    let mut tasks = JoinSet::new();
    tasks.spawn(relay.serve(listen(config.listen)?));
    if let Some(lessee) = lessee {
        let log = log.clone();
        let watched = log.clone();
        tasks.spawn(lessee.keep(move || log.now_ms(), move || watched.is_reachable()));
    }
    if let Some(addr) = config.http {
        tasks.spawn(http::serve(listen(addr)?, routes(&tunnels, credentials.clone(), log.clone())));
    }
    tracing::info!(name = credentials.certificate().name(), listen = %config.listen, "starting");

    let mut waiting = Vec::new();
    let obey = async {
        while let Some(call) = calls.recv().await {
            if matches!(call.command, Command::Drain) && waiting.len() < WAITING_OPERATORS {
                tunnels.draining.cancel();
                waiting.push(call);
            } else {
                call.answer(&ControlReply::Failed("a relay can only drain".into())).await;
            }
        }
    };
    let drain = async {
        tunnels.draining.run_until_cancelled(stop).await;
        tunnels.draining.cancel();
        tracing::info!(connections = running.len(), "draining");
        running.close();
        running.wait().await;
    };
    tokio::select! {
        () = drain => {}
        () = obey => {}
        () = follow_list(&config, &tunnels) => {}
        () = report(&log, credentials.certificate(), &config.advertise, &tunnels) => return Err(Error::Revoked),
    }
    // The port is free before anyone is told, so that a successor can take it at once.
    tasks.shutdown().await;
    futures::future::join_all(waiting.into_iter().map(|call| call.answer(&ControlReply::Drained))).await;
    tracing::info!("stopped");
    Ok(())
}

fn servers(config: &RelayConfig) -> Servers {
    config.allow.iter().fold(Servers::default(), |servers, text| {
        let (star, address) = text.strip_prefix("*.").map_or(("", text.as_str()), |parent| ("*.", parent));
        let Ok(server) = Endpoint::parse(address) else { return servers };
        let pinned = config.resolve.get(text).cloned().unwrap_or_default();
        servers.allow(&format!("{star}{}", server.host), server.port, pinned)
    })
}

/// Keeps the allow-list as the settings file has it, for ever. Tunnels that are open go on.
async fn follow_list(config: &RelayConfig, tunnels: &Tunnels) {
    let Some(path) = &config.source else { return std::future::pending().await };
    loop {
        sleep(RELOAD).await;
        match RelayConfig::load(path).map(|config| servers(&config)) {
            Ok(listed) if listed == **tunnels.servers.borrow() => {}
            Ok(listed) => {
                tunnels.servers.send_replace(listed.into());
                tracing::info!("the list of servers has changed");
            }
            Err(error) => tracing::warn!(%error, "keeping the list of servers that was read before"),
        }
    }
}

fn limits(config: &RelayConfig) -> Limits {
    let limits = config
        .max_connections
        .map_or_else(Limits::default, |most| Limits::for_connections(most.get() as usize));
    Limits {
        per_tenant: config.max_per_tenant.map_or(limits.per_tenant, |most| most.get() as usize),
        ..limits
    }
}

fn routes(tunnels: &Arc<Tunnels>, credentials: Credentials, log: LogClient) -> axum::Router {
    let mut registry = tunnels.metrics.registry();
    let read = tunnels.clone();
    http::register_gauges(&mut registry, move || {
        let mut gauges = vec![
            ("ready", "Whether browsers are admitted.", u8::from(read.readiness().is_ok()).into()),
            (
                "max_connections",
                "The most connections that have shown a ticket.",
                read.limits.connections as f64,
            ),
        ];
        gauges.extend(credentials.lease_gauge(log.now_ms()));
        gauges
    });
    let probed = tunnels.clone();
    http::probes(Arc::new(registry), move || probed.readiness())
}

/// Tells the log how full the relay is, and never which servers it reaches. Returns if it is revoked.
async fn report(log: &LogClient, own: &Certificate, address: &str, tunnels: &Tunnels) {
    while !log.is_revoked(own) {
        let next = Instant::now() + REPORT_INTERVAL;
        let detail = serde_json::json!({ "release": blindnotary_net::VERSION, "draining": tunnels.draining.is_cancelled() });
        let load = Load {
            address: address.to_owned(),
            sessions: tunnels.metrics.open.get() as u32,
            capacity: tunnels.limits.connections as u32,
            accepting: tunnels.readiness().is_ok(),
            detail: detail.to_string().into_bytes(),
        };
        if let Err(error) = log.report(load, next).await {
            tracing::debug!(%error, "can't report");
        }
        sleep_until(next).await;
    }
}
