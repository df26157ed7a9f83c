//! The replicas that an audit reads.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use blindnotary_log_client::{
    EpochMemory, LogError, Reader,
    protocol::{message::MAX_READ, status::Signed},
};
use blindnotary_trust::{Certificate, Checkpoint, Entry, Epoch, Origin};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{
    AuditError,
    evidence::Log,
    mirror::Fetch,
    reading::Feed,
    replicas::Replicas,
    stance::{Answer, Stance},
};

/// How long a replica that stops answering is waited for, so that its restart doesn't leave it unchecked.
const RESTART: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(250);

/// A replica, as it was when the audit began.
pub(crate) struct Source {
    pub reader: Arc<Reader>,
    certificate: Certificate,
    pub head: Checkpoint,
    /// Its latest checkpoint, which has been verified.
    pub signed: Option<Signed>,
    /// What is wrong with the checkpoint that it gave instead.
    pub forgery: Option<blindnotary_trust::Error>,
    /// Why it has since been left out.
    failed: OnceLock<LogError>,
}

impl Source {
    async fn open(reader: Arc<Reader>, replicas: &Replicas) -> Result<Self, LogError> {
        let ask = async {
            Ok::<_, LogError>((reader.heads().await?, reader.status().await?, reader.certificate().await?))
        };
        let late = || LogError::Unavailable(format!("{}: it is silent, or recovering", reader.address()));
        let ((head, signed), status, certificate) =
            replicas.epochs.within(replicas.patience, ask).await.ok_or_else(late)??;
        replicas.revoked.lock().learn(&status.revocations, status.size);
        let root = replicas.epochs.root();
        let forgery = signed.as_ref().and_then(|it| it.checkpoint.verify(&root, &it.cosignatures).err());
        let signed = signed.filter(|_| forgery.is_none());
        Ok(Self { reader, certificate, head, signed, forgery, failed: OnceLock::new() })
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

pub(crate) struct Sources<'a> {
    /// Each address, with its replica or the reason why that is left out.
    all: Vec<Result<Source, LogError>>,
    replicas: &'a Replicas,
}

impl<'a> Sources<'a> {
    pub async fn open(replicas: &'a Replicas) -> Self {
        let all = join_all(replicas.readers().into_iter().map(|reader| Source::open(reader, replicas))).await;
        let sources = Self { all, replicas };
        let revoked = replicas.revoked.lock();
        for source in sources.answering().filter(|source| revoked.contains(source.certificate.key())) {
            let why = format!("{}: {} is revoked", source.reader.address(), source.certificate.name());
            source.failed.set(LogError::Unavailable(why)).ok();
        }
        sources
    }

    pub fn epochs(&self) -> &EpochMemory {
        &self.replicas.epochs
    }

    /// Asks each replica whether its log begins with `tree`.
    pub async fn stance(&self, tree: Checkpoint) -> Stance {
        let ask = |source: &Source| {
            let (reader, seat, size) = (source.reader.clone(), source.certificate.seat(), source.head.size);
            timeout(self.replicas.patience, async move {
                Some(Answer {
                    root: reader.root(tree.size).await.ok()?,
                    address: reader.address().into(),
                    seat,
                    size,
                })
            })
        };
        let asked = Vec::from_iter(self.answering().map(ask));
        Stance { tree, answers: join_all(asked).await.into_iter().flatten().flatten().collect() }
    }

    fn each(&self) -> impl Iterator<Item = Result<&Source, &LogError>> {
        self.all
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

    /// The latest checkpoint, if the log's present roster signed it and a quorum of unrevoked seats has its tree.
    /// Signatures alone may be by keys that were stolen and revoked since.
    pub async fn vouched(&self) -> Result<&Signed, LogError> {
        let (tree, quorum) = self.quorum()?;
        let is_held = self.stance(tree).await.holders() >= quorum;
        let signed = self.latest_signed().filter(|it| is_held && it.checkpoint == tree);
        signed.filter(|it| self.epochs().signs_now(&tree, &it.cosignatures)).ok_or_else(|| {
            LogError::Unavailable(
                "the latest checkpoint is not one that a quorum of the present seats holds".into(),
            )
        })
    }

    pub fn latest_signed(&self) -> Option<&Signed> {
        self.answering()
            .filter_map(|source| source.signed.as_ref())
            .max_by_key(|signed| signed.checkpoint.size)
    }

    /// Each replica's latest checkpoint, but for those that a former roster or a revoked key has signed. Such keys may
    /// have been stolen since.
    pub fn each_signed(&self) -> Vec<&Signed> {
        let revoked = self.replicas.revoked.lock();
        let counts = |it: &&Signed| {
            self.epochs().signs_now(&it.checkpoint, &it.cosignatures)
                && it.cosignatures.iter().all(|signer| !revoked.contains(signer.replica.key()))
        };
        self.answering().filter_map(|source| source.signed.as_ref()).filter(counts).collect()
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
    async fn agreed(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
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

impl Log for Sources<'_> {
    fn latest_signed(&self) -> Option<&Signed> {
        Sources::latest_signed(self)
    }

    fn each_signed(&self) -> Vec<&Signed> {
        Sources::each_signed(self)
    }

    async fn vouched(&self) -> Result<&Signed, LogError> {
        Sources::vouched(self).await
    }

    async fn stance_on(&self, tree: Checkpoint, _: Option<Origin>) -> Stance {
        self.stance(tree).await
    }

    fn epoch(&self) -> Option<Epoch> {
        self.epochs().latest()
    }
}

impl Fetch for Sources<'_> {
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        self.agreed(from, end).await
    }
}

impl Feed for Sources<'_> {
    const STEP: u64 = MAX_READ;

    /// Any replica's checkpoint is the latest once those with later ones have been left out.
    fn stops(&self) -> BTreeSet<u64> {
        let signed = self.answering().filter_map(|source| Some(source.signed.as_ref()?.checkpoint.size));
        let longest = self.answering().map(|source| source.head.size).max();
        signed.chain(longest.filter(|_| !self.replicas.only_signed)).collect()
    }

    async fn vouches(&self, tree: Checkpoint, is_wanted: bool) -> Result<bool, AuditError> {
        let (cosigned, quorum) = self.quorum()?;
        Ok(tree == cosigned
            || tree.size < cosigned.size && is_wanted && self.stance(tree).await.holders() >= quorum)
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Root, SecretKey};

    use super::*;
    use crate::archive::tests::start_under;

    /// Each log is founded apart under one root, so each has its own history.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn every_replica_that_contradicts_a_tree_is_named_and_no_other() {
        let (dir, root) =
            (tempfile::tempdir().unwrap(), Root::new(SecretKey::generate(), "test", 1).unwrap());
        let mut addresses = Vec::new();
        for name in ["a", "b", "c"] {
            addresses.extend(start_under(&root, &dir.path().join(name), 1, 0).await.1);
        }
        let [a, b, c] = &addresses[..] else { unreachable!() };
        let tree = Reader::new(a, root.key()).heads().await.unwrap().0;
        let among = async |addresses: &[String]| {
            let replicas = Replicas::new(addresses, root.key().into(), Duration::from_secs(60));
            Sources::open(&replicas).await.stance(tree).await.contradiction()
        };
        let rest = "another hash for 1 entries; seats that give the earlier one:";
        assert_eq!(among(&addresses[..1]).await, None);
        assert_eq!(among(&addresses[..2]).await, Some(format!("{b} gives {rest} 1")));
        assert_eq!(among(&addresses[1..]).await, Some(format!("{b}, {c} give {rest} 0")));
    }
}
