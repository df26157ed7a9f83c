//! Stand-ins for notaries: real credentials, connections, signatures and receipts, but no sessions behind them.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use blindnotary_log_client::LogClient;
use blindnotary_log_tools::stand_in;
use blindnotary_net::Credentials;
use blindnotary_trust::{Digest, Entry, NodeId, SessionId, SigningKey};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep_until},
};

pub fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

/// How many lookups a round makes, and about how many of its sessions it keeps to be looked up.
const LOOKUPS: u32 = 1000;

/// An attestation of a TLS 1.3 session, which has a key digest.
pub fn attest(key: &SigningKey, session: SessionId, digest: Digest) -> Entry {
    key.attest_with(session, digest, Some(rand::random()))
}

/// When an attestation began, and the time to each of its two verified receipts.
pub type Waits = (Instant, [Duration; 2]);

pub struct Notary {
    node: NodeId,
    key: SigningKey,
    log: LogClient,
    /// The most by which a session's id is older than its commitment.
    session_ms: u64,
}

impl Notary {
    /// Registers a key. For as long as the program runs, it reports its load and has its keys counted.
    pub async fn join(credentials: Credentials, replicas: &[String], session_ms: u64) -> Result<Arc<Self>> {
        let name = credentials.certificate().name().to_owned();
        let log = LogClient::connect(replicas, &credentials);
        let key = SigningKey::generate_strict(credentials.identity());
        log.append(&Entry::KeyRegistered(Box::new(key.certificate().clone())), deadline()).await?;
        tokio::spawn(stand_in::routine(log.clone(), name));
        Ok(Arc::new(Self { node: credentials.certificate().node_id(), key, log, session_ms }))
    }

    /// The first wait counts from `due`, so a generator that falls behind shows in the figures.
    async fn issue(self: Arc<Self>, due: Instant) -> Result<(SessionId, Waits)> {
        let now_ms = self.log.now_ms().context("no log time")?;
        let session =
            SessionId::mint(now_ms.saturating_sub(rand::random_range(0..=self.session_ms)), self.node);
        let digest = rand::random();
        // A real notary asks for the time beside the session's set-up, so no receipt waits for that.
        let asked = Instant::now();
        let time_ms = self.log.fresh_time_ms(deadline()).await?;
        let dating = asked.elapsed();
        stand_in::commit(&self.log, &Entry::Commitment { session, digest }, time_ms, deadline()).await?;
        let committed = Instant::now();
        self.log.append(&attest(&self.key, session, digest), deadline()).await?;
        Ok((session, (due, [committed - due - dating, committed.elapsed()])))
    }
}

/// The notaries, and a sample of what they have logged.
pub struct Traffic {
    /// At least one.
    notaries: Vec<Arc<Notary>>,
    rate: f64,
    logged: Mutex<Vec<SessionId>>,
}

impl Traffic {
    pub fn new(notaries: Vec<Arc<Notary>>, rate: u32) -> Self {
        Self { notaries, rate: rate.into(), logged: Mutex::default() }
    }

    /// Adds sessions to those that are looked up.
    pub fn remember(&self, sessions: Vec<SessionId>) {
        self.logged.lock().extend(sessions);
    }

    pub fn log(&self) -> &LogClient {
        &self.notaries[0].log
    }

    pub fn all_reach_the_log(&self) -> bool {
        self.notaries.iter().all(|notary| notary.log.is_reachable())
    }

    /// Starts attestations on random notaries, whether or not earlier ones have finished. It goes on for `length`, and then
    /// for as long as `busy` holds.
    pub async fn issue(self: Arc<Self>, length: Duration, busy: watch::Receiver<bool>) -> Result<Vec<Waits>> {
        let mut running = JoinSet::new();
        let mut issued = Vec::new();
        let mut due = Instant::now();
        let end = due + length;
        let kept = f64::from(LOOKUPS) / self.rate / length.as_secs_f64();
        let mut record = |(session, waits)| {
            issued.push(waits);
            if rand::random::<f64>() < kept {
                self.logged.lock().push(session);
            }
        };
        while due < end || *busy.borrow() {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            // The timer's own grain is no part of the log's latency.
            let begun = if due.elapsed() < Duration::from_millis(2) { Instant::now() } else { due };
            running
                .spawn(self.notaries.choose(&mut rand::rng()).context("no notaries")?.clone().issue(begun));
            due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / self.rate);
            while let Some(outcome) = running.try_join_next() {
                record(outcome??);
            }
        }
        while let Some(outcome) = running.join_next().await {
            record(outcome??);
        }
        Ok(issued)
    }

    /// Times lookups of sessions from all rounds so far, spread over `length`. Each must be found.
    pub async fn look_up(&self, length: Duration) -> Result<Vec<Duration>> {
        let start = Instant::now();
        let mut times = Vec::new();
        for due in (0..LOOKUPS).map(|number| start + length * number / LOOKUPS) {
            if start.elapsed() > length {
                break;
            }
            sleep_until(due).await;
            let Some(session) = self.logged.lock().choose(&mut rand::rng()).copied() else { continue };
            let begun = Instant::now();
            let found = self.log().attestation(session, deadline()).await?;
            found.with_context(|| format!("session {session} is lost"))?;
            times.push(begun.elapsed());
        }
        Ok(times)
    }
}
