//! Checks the log from outside, trusting only the root key.

mod archived;
pub(crate) mod evidence;
pub(crate) mod findings;
pub(crate) mod latest;
pub(crate) mod mirror;
mod reading;
pub(crate) mod replicas;
pub(crate) mod sources;
mod stance;

use std::{collections::BTreeMap, path::Path, time::Duration};

use blindnotary_log_client::{EpochMemory, LogError, Signed};
use blindnotary_trust::{Checkpoint, RootKey};

pub use self::archived::audit_archive;
use self::{
    archived::{Archived, check_not_shrunk, read_checkpoints},
    evidence::Evidence,
    findings::Kind,
    mirror::Mirror,
    replicas::Replicas,
    sources::{Source, Sources, seat_count},
};
use crate::Archive;

/// More than a reader itself waits for a replica, so only one that trickles its answers meets it.
const PATIENCE: Duration = Duration::from_secs(60);

/// What an audit found to be in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// The longest replica's tree head, recomputed.
    pub head: Checkpoint,
    /// How many entries lie under a checkpoint that a quorum signed.
    pub cosigned: u64,
    /// How many entries earlier audits had checked, and this one didn't read.
    pub resumed_at: u64,
    /// How many entries the archive has, if one was read.
    pub archived: Option<u64>,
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
    /// The audit's own folder, or the archive that it reads, can't be used.
    #[error("{0}")]
    State(String),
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
/// `fleet` is a root key, or the epochs that were seen under it. `progress` is told how many entries are done, and of how many.
/// An audit that is cut off keeps most of its work. One that fails leaves a finding in `state`, and every later one fails
/// until that file is moved away.
pub async fn audit_from(
    state: &Path,
    addresses: &[String],
    fleet: impl Into<EpochMemory>,
    progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    audit_with(state, addresses, fleet, None, progress).await
}

/// Like [`audit_from`], but reads the entries that `archive` has from there. For those, only the replicas' hashes are
/// compared, and not their files.
pub async fn audit_with(
    state: &Path,
    addresses: &[String],
    fleet: impl Into<EpochMemory>,
    archive: Option<&Archive>,
    mut progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    let epochs = fleet.into();
    let mut mirror = Mirror::open(state, epochs.root()).await?;
    let evidence = Evidence::open(state, &mirror).await?;
    // A damaged archive may still show that the log has lost entries, and that is the worse news.
    let archived = futures::future::OptionFuture::from(archive.map(read_checkpoints)).await.transpose();
    let replicas = Replicas::new(addresses, epochs, PATIENCE);
    let sources = Sources::open(&replicas).await;
    let look = evidence.hold(&sources, &archive.map(Archive::checkpoints).unwrap_or_default()).await?;
    if let Ok(live) = &look.vouched {
        evidence.follow(&mut mirror, live, &sources).await?;
    }
    check_no_finding(&evidence)?;
    let (remembered, resumed_at) = (mirror.checkpoint(), mirror.size());
    let archive = archive.zip(archived?);
    let outcome = read_all(&mut mirror, &sources, archive.clone(), &mut progress).await;
    if let Err(AuditError::Violation(mut why)) = outcome.clone() {
        if resumed_at > 0 {
            // Sound entries of another history may seem to break any rule, when they are judged on top of this one.
            let changed = sources.stance(remembered).await.contradiction();
            let cause = changed.map_or(why, |how| format!("history has changed: {how}"));
            why = format!("{cause} (the first {resumed_at} entries are from {})", state.display());
        }
        evidence.findings.report(Kind::Invalid, &why, sources.latest_signed())?;
        check_no_finding(&evidence)?;
    }
    if let Ok(_) | Err(AuditError::Incomplete(_)) = outcome {
        mirror.save().await?;
    }
    let cosigned = outcome?;
    if !look.is_in_order {
        let why = "too few replicas answered to show that the log has every checkpoint that was seen";
        return Err(LogError::Unavailable(why.into()).into());
    }
    let archived = match archive {
        Some((archive, Some(latest))) => Some(check_not_shrunk(state, archive, latest).await?),
        _ => None,
    };
    let replicas = addresses.iter().cloned().zip(sources.sizes()).collect();
    Ok(Audit { head: mirror.checkpoint(), cosigned, resumed_at, archived, kinds: mirror.kinds(), replicas })
}

fn check_no_finding(evidence: &Evidence) -> Result<(), AuditError> {
    let Some((file, why)) = evidence.findings.first() else { return Ok(()) };
    Err(AuditError::Violation(format!("{why}. This finding stands until you move {} away", file.display())))
}

/// Brings the mirror up to the longest replica, and returns the size of the latest cosigned checkpoint. An
/// `archive` comes with its latest checkpoint.
pub(crate) async fn read_all(
    mirror: &mut Mirror,
    sources: &Sources<'_>,
    archive: Option<(&Archive, Option<Signed>)>,
    progress: &mut impl FnMut(u64, u64),
) -> Result<u64, AuditError> {
    let violation = |why| Err(AuditError::Violation(why));
    if let Some((source, error)) = sources.answering().find_map(|it| Some((it, it.forgery.as_ref()?))) {
        return violation(format!("the checkpoint from {}: {error}", source.reader.address()));
    }
    let (_, quorum) = sources.quorum()?;
    // A quorum held what earlier audits confirmed. Any quorum includes one of those seats, so it can't merely lag.
    let shorter = || sources.answering().filter(|source| source.head.size < mirror.confirmed_size());
    if seat_count(shorter()) >= quorum {
        let size = shorter().map(|source| source.head.size).max().unwrap_or(0);
        return violation(format!("the log has shrunk to {size} entries"));
    }
    if let Some((archive, latest)) = archive {
        reading::catch_up(mirror, &Archived::open(archive, latest, sources)?, progress).await?;
    }
    reading::catch_up(mirror, sources, progress).await?;
    let (cosigned, _) = sources.quorum()?;
    if cosigned.size > mirror.size() {
        return violation(format!(
            "{} entries were cosigned, but only {} are held",
            cosigned.size,
            mirror.size()
        ));
    }
    let mut others = Vec::new();
    for Source { reader, head, signed, .. } in sources.answering().collect::<Vec<_>>() {
        for claim in signed.iter().map(|signed| signed.checkpoint).chain([*head]) {
            if claim.size > mirror.size() {
                continue;
            }
            let root = mirror.root_at(claim.size, sources).await;
            // A later failure to read must not hide what has been found.
            if root.is_err() && !others.is_empty() {
                break;
            }
            if root? != claim.root {
                others.push(format!("{} gives another hash for {} entries", reader.address(), claim.size));
                break;
            }
        }
    }
    if others.is_empty() { Ok(cosigned.size) } else { violation(others.join("; ")) }
}
