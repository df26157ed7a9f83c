//! The notary's short-lived signing keys.
//!
//! A key exists only in memory. It is registered in the log before it signs, erased once the appends
//! that used it have ended, and then retired. The log takes an attestation only between those two
//! entries, so an append that ended without an answer lands before the retirement or never.

use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError, Refusal};
use blindnotary_net::Credentials;
use blindnotary_session::notary::Passed;
use blindnotary_trust::{Attestation, Entry, KeyId, SigningKey};
use tokio::sync::{Mutex, Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::metrics::Metrics;

/// How long one append of a key event may take.
const APPEND_TIME: Duration = Duration::from_secs(10);
/// How long a stopping notary tries to retire its keys. If it fails, the next start does it.
const LAST_APPEND_TIME: Duration = Duration::from_secs(2);
/// The pause after a rotation that failed.
const RETRY: Duration = Duration::from_secs(1);
/// How often the log is asked whether anyone else has registered a key as this notary.
const RECOUNT: Duration = Duration::from_secs(5);

/// A registered key. Whoever is appending its signature holds it too.
struct Active {
    key: SigningKey,
    since: Instant,
    /// Dropped after the key is wiped.
    _erased: oneshot::Sender<()>,
}

pub(crate) struct Keys {
    log: LogClient,
    pub credentials: Credentials,
    metrics: Arc<Metrics>,
    current: watch::Sender<Option<Arc<Active>>>,
    /// Locked for a whole rotation.
    history: Mutex<History>,
    rejected: Notify,
}

#[derive(Default)]
struct History {
    /// The current key's name, and the sign that it has been erased.
    current: Option<(KeyId, oneshot::Receiver<()>)>,
    /// A key whose registration has no receipt yet. It may land at any time, so it is sent until it has one.
    pending: Option<SigningKey>,
    /// Keys that are out of use, and that the log may still count as active.
    spent: Vec<(KeyId, Option<oneshot::Receiver<()>>)>,
    /// Whether the keys that died with an earlier process have been added to those.
    inherited: bool,
    stopped: bool,
    /// How many keys this identity is known to have registered.
    counted: Option<u64>,
}

impl Keys {
    /// No key signs until the first [`rotate`](Self::rotate).
    pub fn new(log: LogClient, credentials: Credentials, metrics: Arc<Metrics>) -> Self {
        Self {
            log,
            credentials,
            metrics,
            current: watch::Sender::default(),
            history: Mutex::default(),
            rejected: Notify::new(),
        }
    }

    /// The name and age of the key that signs.
    pub fn current(&self) -> Option<(KeyId, Duration)> {
        self.current.borrow().as_ref().map(|active| (active.key.id(), active.since.elapsed()))
    }

    /// Whether there is a key whose certificate doesn't cover a session of this time.
    pub fn has_lapsed(&self, time_ms: u64) -> bool {
        self.current.borrow().as_ref().is_some_and(|active| !active.key.certificate().node().covers(time_ms))
    }

    /// Whether the key carries an earlier lease than the notary has now.
    fn is_under_old_lease(&self) -> bool {
        let latest = self.credentials.latest();
        self.current
            .borrow()
            .as_ref()
            .is_some_and(|active| active.key.certificate().node() != latest.certificate())
    }

    /// Returns once the key that signs is another than `known`.
    pub async fn changed_from(&self, known: Option<KeyId>) {
        let _ = self
            .current
            .subscribe()
            .wait_for(|now| now.as_ref().map(|active| active.key.id()) != known)
            .await;
    }

    /// The log no longer takes the current key, so [`keep`](Self::keep) tries to register another.
    pub fn reject(&self) {
        self.rejected.notify_one();
    }

    /// Signs for a borrower that passed the check, and logs the attestation. Nothing else signs.
    pub async fn attest(&self, passed: Passed, deadline: Instant) -> Result<Attestation, LogError> {
        let unavailable = |why: &dyn std::fmt::Display| LogError::Unavailable(why.to_string());
        loop {
            let active =
                self.current.borrow().clone().ok_or_else(|| unavailable(&"no signing key is registered"))?;
            let entry = active.key.attest_with(passed.session(), passed.digest(), passed.key_digest());
            match self.log.append(&entry, deadline).await {
                // Someone else retired the key. That refusal is certain, so the next key signs the same digest.
                Err(refusal @ LogError::Refused(Refusal::KeyNotActive)) => {
                    let retired = active.key.id();
                    drop(active);
                    if self.current().is_some_and(|(id, _)| id == retired) {
                        self.reject();
                    }
                    timeout_at(deadline, self.changed_from(Some(retired))).await.map_err(|_| refusal)?;
                }
                receipt => {
                    return Attestation::new(&entry, active.key.certificate().clone(), receipt?)
                        .map_err(|error| unavailable(&error));
                }
            }
        }
    }

    /// Replaces the key, and returns the new one's name once every earlier key is retired.
    pub async fn rotate(&self) -> Result<KeyId, LogError> {
        let mut history = self.history.lock().await;
        if history.stopped {
            return Err(LogError::Unavailable("the notary is stopping".into()));
        }
        if !history.inherited {
            let active = self.log.active_keys(Instant::now() + APPEND_TIME).await?;
            history.spent = active.into_iter().map(|id| (id, None)).collect();
            history.inherited = true;
        }
        history.pending.get_or_insert_with(|| SigningKey::generate_strict(&self.credentials.latest()));
        let key = history.register(&self.log, APPEND_TIME).await?.expect("a key was pending");
        let id = key.id();

        let (_erased, erased) = oneshot::channel();
        self.current.send_replace(Some(Arc::new(Active { key, since: Instant::now(), _erased })));
        history.replace(Some((id, erased)));
        self.metrics.rotations.inc();
        tracing::info!(key_id = %id, "signing with a new key");
        history.retire(&self.log, APPEND_TIME).await?;
        Ok(id)
    }

    /// Registers the first key and rotates on schedule. It returns only if the root has revoked this notary.
    pub async fn keep(&self, lifetime: Duration) -> LogError {
        loop {
            match self.rotate().await {
                Ok(_) => {}
                // A refusal is one replica's word, and its key may be stolen.
                Err(error) if self.log.is_revoked(self.credentials.certificate()) => return error,
                Err(error) => {
                    tracing::warn!(%error, "can't rotate the signing key yet");
                    sleep(RETRY).await;
                    continue;
                }
            }
            // An operator's rotation restarts the clock.
            while let Some(left) = self.current().and_then(|(_, age)| lifetime.checked_sub(age)) {
                if self.is_replacement_due().await {
                    break;
                }
                tokio::select! {
                    () = sleep(left.min(RECOUNT)) => {}
                    () = self.credentials.renewal() => break,
                    () = self.rejected.notified() => break,
                }
            }
        }
    }

    /// Compares the log's record with this process's own, and says whether the key must be replaced early.
    async fn is_replacement_due(&self) -> bool {
        let mut history = self.history.lock().await;
        if history.pending.is_some() || self.is_under_old_lease() {
            return true;
        }
        let Ok(active) = self.log.active_keys(Instant::now() + RETRY).await else { return false };
        // The log lists no leased notary's keys. Such an identity is new, so its count tells of a loss.
        let is_leased = self.credentials.certificate().lease().is_some();
        let is_unlisted = !is_leased && history.current.as_ref().is_some_and(|(id, _)| !active.contains(id));
        let Ok(count) = self.log.keys_registered(Instant::now() + RETRY).await else { return is_unlisted };
        let is_lost = is_unlisted || (is_leased && count < history.counted.unwrap_or(1));
        // Whoever else holds the identity must register a key to sign, however briefly, and that shows here.
        let foreign = count.saturating_sub(history.counted.unwrap_or(count));
        if foreign > 0 {
            self.metrics.foreign_keys.inc_by(foreign);
            tracing::error!(foreign, "another process uses this notary's identity, which may be stolen");
        }
        // A log that has lost both the key and its count was restored from a backup, and is counted anew.
        let is_restored = is_lost && history.counted.is_none_or(|counted| count < counted);
        history.counted = history.counted.max(Some(count)).filter(|_| !is_restored);
        is_lost
    }

    /// Erases the key for good, and retires it if the log answers soon.
    pub async fn stop(&self) {
        let mut history = self.history.lock().await;
        history.stopped = true;
        self.current.send_replace(None);
        history.replace(None);
        let retire = async {
            let unused = history.register(&self.log, LAST_APPEND_TIME).await?;
            history.spent.extend(unused.map(|key| (key.id(), None)));
            history.retire(&self.log, LAST_APPEND_TIME).await
        };
        if let Err(error) = retire.await {
            tracing::warn!(%error, "the signing key is erased, and ends at the next start or with its lease");
        }
    }
}

impl History {
    fn replace(&mut self, next: Option<(KeyId, oneshot::Receiver<()>)>) {
        let old = std::mem::replace(&mut self.current, next);
        self.spent.extend(old.map(|(id, erased)| (id, Some(erased))));
    }

    /// Gets a receipt for the pending key, if there is one, and returns that key.
    async fn register(
        &mut self,
        log: &LogClient,
        patience: Duration,
    ) -> Result<Option<SigningKey>, LogError> {
        let Some(key) = &self.pending else { return Ok(None) };
        let deadline = Instant::now() + patience;
        let earlier = match self.counted {
            Some(count) => count,
            None => log.keys_registered(deadline).await?,
        };
        match log.register(key.certificate(), earlier, deadline).await {
            // Another process has registered a key, which the next count will show.
            Err(LogError::Refused(Refusal::Conflict)) => {
                log.register(key.certificate(), log.keys_registered(deadline).await?, deadline).await?
            }
            outcome => outcome?,
        }
        self.counted = self.counted.map(|count| count + 1);
        Ok(self.pending.take())
    }

    async fn retire(&mut self, log: &LogClient, patience: Duration) -> Result<(), LogError> {
        while let Some((key_id, erased)) = self.spent.last_mut() {
            if let Some(erased) = erased.as_mut().filter(|erased| !erased.is_terminated()) {
                let _ = erased.await;
            }
            match log.append(&Entry::KeyRetired { key_id: *key_id }, Instant::now() + patience).await {
                Ok(_) => tracing::info!(%key_id, "retired a key"),
                // The log was restored from a backup that lacks it.
                Err(LogError::Refused(Refusal::KeyNotActive)) => {}
                Err(error @ LogError::Refused(_)) => {
                    tracing::warn!(%key_id, %error, "can't retire an erased key")
                }
                Err(error) => return Err(error),
            }
            self.spent.pop();
        }
        Ok(())
    }
}
