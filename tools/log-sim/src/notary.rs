//! A notary's use of the log, through the log's real client.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{LogClient, LogError, Refusal};
use blindnotary_log_tools::stand_in;
use blindnotary_net::Credentials;
use blindnotary_trust::{Attestation, Digest, Entry, Receipt, SessionId, SigningKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    fleet::Fleet,
    promises::{EXPIRED, History, Promise, broken},
    world::{chance, draw, now_ms, pick, wait_ms, world},
};

/// How long a session waits for each receipt.
const PATIENCE: Duration = Duration::from_secs(10);

/// When a session began, and when it got its first and its second receipt.
#[derive(Clone, Copy)]
pub struct Session {
    pub begun_ms: u64,
    pub committed_ms: u64,
    pub attested_ms: u64,
}

/// The sessions that a notary finished.
pub type Finished = Arc<Mutex<Vec<Session>>>;

pub struct Notary {
    credentials: Credentials,
    log: LogClient,
    key: Mutex<Arc<SigningKey>>,
    history: Arc<Mutex<History>>,
    finished: Finished,
}

/// What a notary does.
#[derive(Clone, Copy)]
pub struct Work {
    /// The mean time between two sessions.
    pub gap_ms: u64,
    /// Whether it also looks sessions up, changes keys, and sends what the log must refuse.
    pub varied: bool,
}

impl Notary {
    /// Serves for ever, on the machine that runs this.
    pub async fn run(
        fleet: Arc<Fleet>,
        number: usize,
        work: Work,
        history: Arc<Mutex<History>>,
        finished: Finished,
    ) {
        let credentials = fleet.enroll_notary(&format!("notary-{number}"));
        let log = LogClient::connect(&fleet.addresses, &credentials);
        let key = Arc::new(SigningKey::generate_strict(credentials.identity()));
        let notary = Arc::new(Self { credentials, log, key: key.clone().into(), history, finished });
        notary.register(&key).await;
        tokio::spawn(stand_in::routine(notary.log.clone(), format!("notary-{number}")));
        loop {
            wait_ms(draw(0..=2 * work.gap_ms)).await;
            let burst = if work.varied && chance(3) { draw(2..40) } else { 1 };
            for _ in 0..burst {
                tokio::spawn(notary.clone().act(if work.varied { draw(0..100) } else { 99 }));
            }
        }
    }

    async fn act(self: Arc<Self>, roll: u32) {
        match roll {
            0..2 => self.change_key().await,
            2..8 => self.backdate().await,
            8..16 => self.equivocate().await,
            16..28 => self.look_up().await,
            _ => drop(self.attest().await),
        }
    }

    /// `None` if no answer came in time, or a refusal that is `expected`.
    async fn append(&self, entry: &Entry, expected: &[Refusal]) -> Option<Receipt> {
        self.judge(entry, self.log.append(entry, Instant::now() + PATIENCE).await, expected)
    }

    fn judge(
        &self,
        entry: &Entry,
        outcome: Result<Receipt, LogError>,
        expected: &[Refusal],
    ) -> Option<Receipt> {
        match outcome {
            Ok(receipt) => {
                self.history.lock().receipt(entry, &receipt);
                Some(receipt)
            }
            Err(LogError::Unavailable(_)) => None,
            // Log time may lag after a halt, and leaps after an outage. A notary learns of both too late.
            Err(LogError::Refused(Refusal::OutsideWindow)) => None,
            Err(LogError::Refused(refusal)) if expected.contains(&refusal) => None,
            Err(LogError::Refused(Refusal::NoCommitment)) => {
                broken(Promise::Committed, "a commitment is gone")
            }
            Err(error) => broken(Promise::Sound, error),
        }
    }

    fn mint(&self, time_ms: u64) -> SessionId {
        SessionId::mint(time_ms, self.credentials.certificate().node_id())
    }

    async fn attest(&self) -> Option<()> {
        let begun_ms = now_ms();
        let session = self.mint(self.log.now_ms()?);
        let digest: Digest = rand::random();
        let (commitment, deadline) = (Entry::Commitment { session, digest }, Instant::now() + PATIENCE);
        // A real notary asks for the time beside a set-up, which these sessions lack.
        let (_, outcome) = tokio::join!(
            self.log.fresh_time_ms(deadline),
            stand_in::commit(&self.log, &commitment, session.time_ms(), deadline)
        );
        self.judge(&commitment, outcome, &[])?;
        let committed_ms = now_ms();
        let key = self.key.lock().clone();
        // Half of the sessions have a key digest, as those of TLS 1.3 do.
        let key_digest = (digest[0] < 128).then(|| digest.map(|byte| !byte));
        let entry = key.attest_with(session, digest, key_digest);
        // Its key may have been retired meanwhile.
        let receipt = self.append(&entry, &[Refusal::KeyNotActive]).await?;
        let attestation = Attestation::new(&entry, key.certificate().clone(), receipt);
        let attestation = attestation.unwrap_or_else(|error| broken(Promise::Verifies, error));
        self.history.lock().attestation(attestation, self.credentials.root());
        self.finished.lock().push(Session { begun_ms, committed_ms, attested_ms: now_ms() });
        Some(())
    }

    async fn register(&self, key: &SigningKey) {
        let entry = Entry::KeyRegistered(Box::new(key.certificate().clone()));
        while self.append(&entry, &[]).await.is_none() {}
    }

    async fn change_key(&self) {
        let key = Arc::new(SigningKey::generate_strict(self.credentials.identity()));
        self.register(&key).await;
        let key_id = std::mem::replace(&mut *self.key.lock(), key).id();
        self.append(&Entry::KeyRetired { key_id }, &[]).await;
    }

    /// Commits a session that is dated long ago, as the thief of a key would.
    async fn backdate(&self) {
        let session = self.mint(world(|world| world.true_time_ms()) - EXPIRED.as_millis() as u64);
        if self.append(&Entry::Commitment { session, digest: [0; 32] }, &[]).await.is_some() {
            broken(Promise::Time, "an expired session id was logged");
        }
    }

    /// Commits two digests of one session, at once or some seconds apart. [`History`] allows one receipt.
    async fn equivocate(&self) {
        let Some(session) = self.log.now_ms().map(|time_ms| self.mint(time_ms)) else { return };
        let commit = async |digest, after_ms| {
            wait_ms(after_ms).await;
            self.append(&Entry::Commitment { session, digest }, &[Refusal::Conflict]).await
        };
        tokio::join!(commit([1; 32], 0), commit([2; 32], pick(&[0, 500, 3000, 8000])));
    }

    /// Asks for an attestation that some notary was given, most often the latest.
    async fn look_up(&self) {
        let known = {
            let attestations = &self.history.lock().attestations;
            let Some(last) = attestations.len().checked_sub(1) else { return };
            attestations[if chance(50) { last } else { draw(0..=last) }].clone()
        };
        match self.log.attestation(known.session, Instant::now() + PATIENCE).await {
            Ok(Some(found)) if found.receipt.index == known.receipt.index => {
                self.history.lock().receipt(&found.entry(), &found.receipt);
            }
            Ok(_) => broken(Promise::Saved, format_args!("a lookup missed entry {}", known.receipt.index)),
            Err(_) => {}
        }
    }
}
