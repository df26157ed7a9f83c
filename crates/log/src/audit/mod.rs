//! Checks the log from outside, trusting only the root key.

mod mirror;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use blindnotary_trust::{Checkpoint, Entry, RootKey};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use self::mirror::Mirror;
use crate::{
    client::reader::Reader,
    error::LogError,
    protocol::{message::MAX_READ, status::Signed},
};

/// How long a replica that stops answering is waited for, so that its restart doesn't leave it unchecked.
const RESTART: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(250);

/// What an audit found to be in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// The longest replica's tree head, recomputed.
    pub head: Checkpoint,
    /// How many entries lie under a checkpoint that a quorum signed.
    pub cosigned: u64,
    /// How many entries earlier audits had checked, and this one didn't read.
    pub resumed_at: u64,
    /// The number of entries of each kind.
    pub kinds: BTreeMap<String, u64>,
    /// Each address with the number of entries checked there, or the reason why not all were.
    pub replicas: Vec<(String, Result<u64, LogError>)>,
}

/// Why an audit didn't pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    /// Too little could be read. A retry may help.
    #[error(transparent)]
    Incomplete(#[from] LogError),
    /// The log breaks a rule.
    #[error("{0}")]
    Violation(String),
    /// The audit's own folder can't be read or written.
    #[error("{0}")]
    State(String),
}

/// A replica, as it was when the audit began.
struct Source {
    reader: Reader,
    seat: u8,
    head: Checkpoint,
    signed: Option<Signed>,
}

impl Source {
    async fn open(address: &str, root: RootKey) -> Result<Self, LogError> {
        let reader = Reader::new(address, root);
        let seat = reader.status().await?.seat;
        let (head, signed) = reader.heads().await?;
        Ok(Self { reader, seat, head, signed })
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
fn seat_count<'a>(sources: impl Iterator<Item = &'a Source>) -> usize {
    sources.map(|source| source.seat).collect::<BTreeSet<_>>().len()
}

/// Each address, with its replica or the reason why that is left out.
struct Sources<'a> {
    addresses: &'a [String],
    sources: Vec<Result<Source, LogError>>,
}

impl Sources<'_> {
    fn answering(&self) -> impl Iterator<Item = &Source> {
        self.sources.iter().flatten()
    }

    fn longest(&self) -> u64 {
        self.answering().map(|source| source.head.size).max().unwrap_or(0)
    }

    fn latest_signed(&self) -> Option<&Signed> {
        self.answering()
            .filter_map(|source| source.signed.as_ref())
            .max_by_key(|signed| signed.checkpoint.size)
    }

    /// How many seats answer and hold at least `size` entries.
    fn seats_with(&self, size: u64) -> usize {
        seat_count(self.answering().filter(|source| source.head.size >= size))
    }

    /// The latest cosigned checkpoint, and how many seats make a quorum. Fails unless that many answer.
    fn quorum(&self) -> Result<(Checkpoint, usize), LogError> {
        let seats = self.seats_with(0);
        let signed = self.latest_signed().map(|signed| (signed.checkpoint, signed.cosignatures.len()));
        signed.filter(|(_, quorum)| seats >= *quorum).ok_or_else(|| {
            let failures =
                self.sources.iter().filter_map(|source| Some(format!("; {}", source.as_ref().err()?)));
            let failures: String = failures.collect();
            LogError::Unavailable(format!(
                "{seats} replicas answered, too few or with no checkpoint{failures}"
            ))
        })
    }

    /// Some entries from `from` on and before `end`, which every replica that has them gives alike. A replica that
    /// gives none is left out from now on.
    async fn entries(&mut self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        let holders =
            self.sources.iter().enumerate().filter_map(|(at, source)| Some((at, source.as_ref().ok()?)));
        let holders: Vec<_> = holders.filter(|(_, source)| source.head.size > from).collect();
        let end = holders.iter().map(|(_, source)| source.head.size).fold(end, u64::min);
        let read =
            holders.into_iter().map(|(at, source)| async move { (at, source.entries(from, end).await) });
        let mut agreed: Option<(usize, Vec<Entry>)> = None;
        for (at, copy) in join_all(read).await {
            match (copy, &mut agreed) {
                (Err(error), _) => self.sources[at] = Err(error),
                (Ok(copy), None) => agreed = Some((at, copy)),
                (Ok(copy), Some((first, entries))) => {
                    entries.truncate(copy.len());
                    if let Some(offset) = entries.iter().zip(&copy).position(|(one, other)| one != other) {
                        let (index, a, b) =
                            (from + offset as u64, &self.addresses[*first], &self.addresses[at]);
                        return Err(AuditError::Violation(format!(
                            "entry {index} differs between {a} and {b}"
                        )));
                    }
                }
            }
        }
        Ok(agreed.map_or(Vec::new(), |(_, entries)| entries))
    }
}

/// Audits the whole log, as [`audit_from`] does with an empty folder. It uses a temporary one.
pub async fn audit(
    addresses: &[String],
    root: RootKey,
    progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    let state =
        tempfile::tempdir().map_err(|error| AuditError::State(format!("a temporary folder: {error}")))?;
    audit_from(state.path(), addresses, root, progress).await
}

/// Reads the entries that earlier audits in the folder `state` haven't, from every replica that answers, which must be
/// a quorum. Checks that they all hold one order, that each entry obeys the log's rules, and that every tree head and
/// cosigned checkpoint fits the entries, the earlier ones included.
///
/// `progress` is told how many entries are done, and of how many. An audit that is cut off keeps most of its work.
pub async fn audit_from(
    state: &Path,
    addresses: &[String],
    root: RootKey,
    mut progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    let mut mirror = Mirror::open(state, root).await?;
    let resumed_at = mirror.size();
    let sources = join_all(addresses.iter().map(|address| Source::open(address, root))).await;
    let mut sources = Sources { addresses, sources };
    for Source { reader, signed, .. } in sources.answering() {
        if let Some(Err(error)) =
            signed.as_ref().map(|signed| signed.checkpoint.verify(&root, &signed.cosignatures))
        {
            return Err(AuditError::Violation(format!("the checkpoint from {}: {error}", reader.address())));
        }
    }
    let outcome = read_all(&mut mirror, &mut sources, &mut progress).await;
    let cosigned = match outcome {
        Err(AuditError::Violation(why)) if resumed_at > 0 => {
            let state = state.display();
            return Err(AuditError::Violation(format!(
                "{why} (the first {resumed_at} entries are from {state})"
            )));
        }
        Ok(_) | Err(AuditError::Incomplete(_)) => mirror.save().await.and(outcome)?,
        Err(error) => return Err(error),
    };
    let sizes = sources.sources.into_iter().map(|source| source.map(|source| source.head.size));
    let replicas = addresses.iter().cloned().zip(sizes).collect();
    Ok(Audit { head: mirror.checkpoint(), cosigned, resumed_at, kinds: mirror.kinds(), replicas })
}

/// Brings the mirror up to the longest replica, and returns the size of the latest cosigned checkpoint.
async fn read_all(
    mirror: &mut Mirror,
    sources: &mut Sources<'_>,
    progress: &mut impl FnMut(u64, u64),
) -> Result<u64, AuditError> {
    let violation = |why| Err(AuditError::Violation(why));
    let (mut cosigned, mut quorum) = sources.quorum()?;
    // A quorum held what earlier audits saved. Any quorum includes one of those seats, so it can't merely lag.
    let shorter = || sources.answering().filter(|source| source.head.size < mirror.size());
    if seat_count(shorter()) >= quorum {
        let size = shorter().map(|source| source.head.size).max().unwrap_or(0);
        return violation(format!("the log has shrunk to {size} entries"));
    }
    mirror.check_room(cosigned.size)?;
    while let from = mirror.size()
        && from < sources.longest()
    {
        let end = if from < cosigned.size { cosigned.size.min(from + MAX_READ) } else { from + MAX_READ };
        mirror.add(sources.entries(from, end).await?).await?;
        // A later audit must not rest on what only a minority has said.
        let size = mirror.size();
        if size < cosigned.size && sources.seats_with(size) >= quorum || mirror.checkpoint() == cosigned {
            mirror.confirm().await?;
        }
        progress(size, sources.longest());
        (cosigned, quorum) = sources.quorum()?;
    }
    if cosigned.size > mirror.size() {
        return violation(format!(
            "{} entries were cosigned, but only {} are held",
            cosigned.size,
            mirror.size()
        ));
    }
    for Source { reader, head, signed, .. } in sources.answering() {
        for claim in signed.iter().map(|signed| signed.checkpoint).chain([*head]) {
            if mirror.root_at(claim.size).await? != claim.root {
                return violation(format!(
                    "{} gives another hash for {} entries",
                    reader.address(),
                    claim.size
                ));
            }
        }
    }
    Ok(cosigned.size)
}
