//! `blindnotary log archive`

use std::{convert::Infallible, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::{EpochMemory, Located, Reader};
use blindnotary_log_tools::{ArchiveError, Archiver, Reminder, Share, Source, TURN, Whereabouts};
use blindnotary_net::http;
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    sync::watch,
    time::{Instant, MissedTickBehavior, interval, sleep},
};

use crate::{failure::Failure, operator::archive_failure, service};

/// How often the archive is brought up to date. Each step is three requests to the store.
const STEP: Duration = Duration::from_millis(500);
/// How soon the archive is first read again, and how soon a turn at that is repeated if the store has failed it.
const FIRST_CHECK: Duration = Duration::from_secs(20);
/// How often replaced pieces are deleted. A reader that meets that has to list them again.
const TIDY: Duration = Duration::from_secs(10);
/// How often the archive is searched for other histories than the one that is followed.
const SEARCH: Duration = Duration::from_secs(10);
/// The archiver isn't ready while the archive is older.
const STALE: Duration = Duration::from_secs(5);
/// A failure that lasts is logged this often.
const REMINDER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// A folder or s3://BUCKET/PREFIX, which is new or holds an earlier copy. For S3, set the AWS_* variables
    #[arg(value_name = "ARCHIVE", env = "BLINDNOTARY_ARCHIVE")]
    place: String,
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Serve /metrics, /healthz and /readyz here
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
}

struct Health {
    entries: u64,
    /// When the last step began that succeeded. The archive has all that was confirmed by then.
    level_at: Option<Instant>,
    started: Instant,
    failure: Option<String>,
    sent: Counter,
    failures: Counter,
    damage: Counter,
}

impl Health {
    fn age(&self) -> Duration {
        self.level_at.unwrap_or(self.started).elapsed()
    }

    fn readiness(&self) -> Result<(), String> {
        match self.level_at.is_some() && self.age() < STALE {
            true => Ok(()),
            false => Err(self.failure.clone().unwrap_or_else(|| "the archive is behind the log".into())),
        }
    }
}

pub fn run(args: Args) -> Result<(), Failure> {
    service::harden()?;
    let _logs = service::init_logs()?;
    let (epochs, replicas) = super::locate(&args.config, Vec::new())?;
    crate::block_on(async {
        let stop = service::terminated();
        let archiver = Archiver::new(&args.place, epochs.root())
            .map_err(|it| archive_failure(&args.place, it))?
            .deferring();
        let (sent, failures, damage) = Default::default();
        let health = Health {
            entries: 0,
            level_at: None,
            started: Instant::now(),
            failure: None,
            sent,
            failures,
            damage,
        };
        let health = Arc::new(Mutex::new(health));
        if let Some(address) = args.http {
            let (listener, address) = service::listen(address)?;
            tracing::info!(%address, "serving metrics");
            tokio::spawn(http::serve(listener, routes(&health)));
        }
        let (found, seats) = watch::channel(Vec::new());
        let reminder = Reminder::new(&archiver, &epochs);
        tokio::select! {
            () = stop => Ok(()),
            never = locate(Whereabouts::new(replicas, epochs.clone()), found) => match never {},
            never = search(&reminder) => match never {},
            never = remind(&reminder, &epochs, seats.clone()) => match never {},
            error = follow(&archiver, &epochs, seats, &health) => Err(archive_failure(&args.place, error)),
            never = do_chores(&archiver, &health) => match never {},
            never = check(&archiver, &health) => match never {},
        }
    })
}

/// Returns only if the place can never be used.
async fn follow(
    archiver: &Archiver,
    epochs: &EpochMemory,
    mut seats: watch::Receiver<Vec<String>>,
    health: &Mutex<Health>,
) -> ArchiveError {
    seats.wait_for(|seats| !seats.is_empty()).await.ok();
    let mut sources = Vec::<Source>::new();
    let mut ticks = interval(STEP);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut logged_at = None::<Instant>;
    loop {
        ticks.tick().await;
        let now = seats.borrow().clone();
        if !sources.iter().map(Source::address).eq(&now) {
            sources = now.iter().map(|address| Reader::new(address, epochs).into()).collect();
        }
        let began = Instant::now();
        let outcome = archiver.step(&sources).await;
        let mut health = health.lock();
        match outcome {
            Ok(archived) => {
                if logged_at.take().is_some() || health.level_at.is_none() {
                    tracing::info!(entries = archived.checkpoint.size, "the archive is level with the log");
                }
                (health.entries, health.level_at, health.failure) =
                    (archived.checkpoint.size, Some(began), None);
                health.sent.inc_by(archived.sent);
            }
            Err(error @ ArchiveError::Place(_)) => return error,
            Err(error) => {
                if logged_at.is_none_or(|at| at.elapsed() > REMINDER) {
                    tracing::error!(%error, "can't bring the archive up to date");
                    logged_at = Some(Instant::now());
                }
                health.failure = Some(error.to_string());
                health.failures.inc();
            }
        }
    }
}

/// Keeps `found` at the addresses of the seats whose replicas aren't revoked.
async fn locate(mut whereabouts: Whereabouts, found: watch::Sender<Vec<String>>) -> Infallible {
    loop {
        let Located { mut seats, revoked } = whereabouts.look().await;
        seats.retain(|address| !revoked.contains(address));
        found.send_if_modified(|last| std::mem::replace(last, seats) != *last);
        sleep(Whereabouts::PAUSE).await;
    }
}

/// A store that fails here fails the steps too, which report it.
async fn search(reminder: &Reminder<'_>) -> Infallible {
    loop {
        reminder.read().await.ok();
        sleep(SEARCH).await;
    }
}

async fn remind(
    reminder: &Reminder<'_>,
    epochs: &EpochMemory,
    seats: watch::Receiver<Vec<String>>,
) -> Infallible {
    let mut replicas = Vec::<Reader>::new();
    loop {
        let now = seats.borrow().clone();
        if !replicas.iter().map(Reader::address).eq(&now) {
            replicas = now.iter().map(|address| Reader::new(address, epochs)).collect();
        }
        tokio::join!(reminder.remind(&replicas), sleep(STEP));
    }
}

/// Does what is too slow for a step. The archive has every entry without it, so a failure is no lag.
async fn do_chores(archiver: &Archiver, health: &Mutex<Health>) -> Infallible {
    let mut tidied = Instant::now();
    loop {
        sleep(STEP).await;
        let chores = async {
            let sent = archiver.store_segment().await?;
            health.lock().sent.inc_by(sent);
            if tidied.elapsed() >= TIDY {
                tidied = Instant::now();
                archiver.tidy().await?;
            }
            Ok::<_, ArchiveError>(())
        };
        if let Err(error) = chores.await {
            tracing::warn!(%error, "can't store a segment, or delete the pieces that are replaced");
            health.lock().failures.inc();
            sleep(TIDY).await;
        }
    }
}

async fn check(archiver: &Archiver, health: &Mutex<Health>) -> Infallible {
    sleep(FIRST_CHECK).await;
    let mut ticks = interval(TURN);
    for share in Share::turns() {
        ticks.tick().await;
        while let Err(error) = archiver.check(share).await {
            tracing::error!(%error, "the archive fails its check; what it lacks is stored again");
            if matches!(error, ArchiveError::Damaged(_)) {
                health.lock().damage.inc();
                break;
            }
            health.lock().failures.inc();
            sleep(FIRST_CHECK).await;
        }
    }
    std::future::pending().await
}

fn routes(health: &Arc<Mutex<Health>>) -> axum::Router {
    let mut registry = Registry::with_prefix("blindnotary_archive");
    let (measured, probed, now) = (health.clone(), health.clone(), health.lock());
    registry.register("sent_bytes", "Bytes that successful steps have stored", now.sent.clone());
    registry.register(
        "failures",
        "Steps and checks that the store or the log has failed",
        now.failures.clone(),
    );
    registry.register("damage", "Checks that found an object missing or changed", now.damage.clone());
    http::register_gauges(&mut registry, move || {
        let health = measured.lock();
        vec![
            ("entries", "Entries that the archive is known to hold", health.entries as f64),
            ("age_seconds", "Time since the archive was last level with the log", health.age().as_secs_f64()),
        ]
    });
    http::probes(Arc::new(registry), move || probed.lock().readiness())
}
