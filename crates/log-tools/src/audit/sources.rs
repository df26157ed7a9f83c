//! The replicas that an audit reads.

use std::{collections::BTreeSet, sync::OnceLock, time::Duration};

use blindnotary_log_client::{
    EpochMemory, LogError, Reader,
    protocol::status::{Signed, Status},
    revoked::Revoked,
};
use blindnotary_trust::{Certificate, Checkpoint, Digest, Entry, Origin};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{AuditError, mirror::Fetch};

/// How long a replica that stops answering is waited for, so that its restart doesn't leave it unchecked.
const RESTART: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(250);

/// A replica, as it was when the audit began.
pub(super) struct Source {
    pub reader: Reader,
    certificate: Certificate,
    status: Status,
    pub head: Checkpoint,
    pub signed: Option<Signed>,
    /// Why it has since been left out.
    failed: OnceLock<LogError>,
}

impl Source {
    async fn open(address: &str, epochs: &EpochMemory) -> Result<Self, LogError> {
        let reader = Reader::new(address, epochs);
        let (head, signed) = reader.heads().await?;
        let (status, certificate) = (reader.status().await?, reader.certificate().await?);
        Ok(Self { reader, certificate, status, head, signed, failed: OnceLock::new() })
    }

    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, LogError> {
        let deadline = Instant::now() + RESTART;
        loop {
            match self.reader.entries(from, end).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    }
}

/// Two addresses may lead to the same seat.
pub(super) fn seat_count<'a>(sources: impl Iterator<Item = &'a Source>) -> usize {
    sources.map(|source| source.certificate.seat()).collect::<BTreeSet<_>>().len()
}

/// Each address, with its replica or the reason why that is left out.
pub(super) struct Sources(Vec<Result<Source, LogError>>);

impl Sources {
    pub async fn open(addresses: &[String], epochs: &EpochMemory) -> Self {
        let sources = Self(join_all(addresses.iter().map(|address| Source::open(address, epochs))).await);
        let mut revoked = Revoked::new(epochs.root());
        for Source { status, .. } in sources.answering() {
            revoked.learn(&status.revocations, status.size);
        }
        for source in sources.answering().filter(|source| revoked.contains(source.certificate.key())) {
            let why = format!("{}: {} is revoked", source.reader.address(), source.certificate.name());
            source.failed.set(LogError::Unavailable(why)).ok();
        }
        sources
    }

    /// Each replica that can give the hash of its first `size` entries, with that hash.
    async fn roots_at(&self, size: u64) -> impl Iterator<Item = (&Source, Digest)> {
        let asked: Vec<_> = self.answering().collect();
        let roots = join_all(asked.iter().map(|source| source.reader.root(size))).await;
        asked.into_iter().zip(roots).filter_map(|(source, root)| Some((source, root.ok()??)))
    }

    /// How many seats say that their log begins with this tree.
    pub async fn seats_holding(&self, tree: Checkpoint) -> usize {
        let holders = self.roots_at(tree.size).await.filter(|(_, root)| *root == tree.root);
        seat_count(holders.map(|(source, _)| source))
    }

    /// The address of a replica that says that its log begins with another tree of this size.
    pub async fn contradicting(&self, tree: Checkpoint) -> Option<&str> {
        let (source, _) = self.roots_at(tree.size).await.find(|(_, root)| *root != tree.root)?;
        Some(source.reader.address())
    }

    fn each(&self) -> impl Iterator<Item = Result<&Source, &LogError>> {
        self.0
            .iter()
            .map(|source| source.as_ref().and_then(|source| source.failed.get().map_or(Ok(source), Err)))
    }

    pub fn answering(&self) -> impl Iterator<Item = &Source> {
        self.each().flatten()
    }

    /// How many entries each replica had, or why it was left out.
    pub fn sizes(&self) -> impl Iterator<Item = Result<u64, LogError>> {
        self.each().map(|source| source.map(|source| source.head.size).map_err(LogError::clone))
    }

    pub fn longest(&self) -> u64 {
        self.answering().map(|source| source.head.size).max().unwrap_or(0)
    }

    fn latest_signed(&self) -> Option<&Signed> {
        self.answering()
            .filter_map(|source| source.signed.as_ref())
            .max_by_key(|signed| signed.checkpoint.size)
    }

    /// Whether the latest checkpoint is of a tree that a loss began.
    pub fn has_noted_loss(&self) -> bool {
        self.latest_signed().is_some_and(|signed| signed.cosignatures.origin != Origin::Founded)
    }

    /// The latest cosigned checkpoint, and how many seats make a quorum. Fails unless that many answer.
    pub fn quorum(&self) -> Result<(Checkpoint, usize), LogError> {
        let seats = seat_count(self.answering());
        let signed = self.latest_signed().map(|signed| (signed.checkpoint, signed.cosignatures.len()));
        signed.filter(|(_, quorum)| seats >= *quorum).ok_or_else(|| {
            let failures = self.each().filter_map(|source| Some(format!("; {}", source.err()?)));
            let failures: String = failures.collect();
            LogError::Unavailable(format!(
                "{seats} replicas answered, too few or with no checkpoint{failures}"
            ))
        })
    }

    /// Some entries from `from` on and before `end`, which every replica that has them gives alike. A replica that
    /// gives none is left out from now on, so there are none only if no replica that is left has any.
    pub async fn agreed(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        let holders: Vec<_> = self.answering().filter(|source| source.head.size > from).collect();
        let end = holders.iter().map(|source| source.head.size).fold(end, u64::min);
        let copies = join_all(holders.iter().map(|source| source.entries(from, end))).await;
        let mut agreed: Option<(&str, Vec<Entry>)> = None;
        for (source, copy) in holders.into_iter().zip(copies) {
            let address = source.reader.address();
            match (copy, &mut agreed) {
                (Err(error), _) => drop(source.failed.set(error)),
                (Ok(copy), None) => agreed = Some((address, copy)),
                (Ok(copy), Some((first, entries))) => {
                    entries.truncate(copy.len());
                    if let Some(offset) = entries.iter().zip(&copy).position(|(one, other)| one != other) {
                        let index = from + offset as u64;
                        let why = format!("entry {index} differs between {first} and {address}");
                        return Err(AuditError::Violation(why));
                    }
                }
            }
        }
        Ok(agreed.map_or(Vec::new(), |(_, entries)| entries))
    }
}

impl Fetch for Sources {
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        let entries = Some(self.agreed(from, end).await?).filter(|entries| !entries.is_empty());
        Ok(entries.ok_or_else(|| LogError::Unavailable(format!("no replica gave entry {from}")))?)
    }
}
