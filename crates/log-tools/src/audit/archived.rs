//! An archive as the source of an audit's entries, to spare the replicas that reading, or because none is left.

use std::{collections::BTreeSet, path::Path};

use blindnotary_log_client::{LogError, Signed};
use blindnotary_trust::{Checkpoint, Entry, Epoch, Origin, RootKey};

use super::{
    Audit, AuditError, check_no_finding,
    evidence::{Evidence, Log},
    findings::Kind,
    latest::Latest,
    mirror::{Fetch, Mirror},
    reading::{Feed, catch_up},
    sources::Sources,
    stance::{Answer, Stance},
};
use crate::{Archive, ArchiveError};

/// The first entries of an archive.
pub(super) struct Archived<'a> {
    archive: &'a Archive,
    size: u64,
    voucher: Voucher<'a>,
}

/// Who says that the entries so far are a quorum's.
enum Voucher<'a> {
    Replicas(&'a Sources<'a>),
    /// The archive's own checkpoint. It covers every shorter tree too, if all of the entries are from the archive.
    Checkpoint {
        tree: Checkpoint,
        has_all: bool,
    },
}

/// An archive's latest history, which answers in place of the replicas that signed it.
struct Alone<'a> {
    archive: &'a Archive,
    latest: Signed,
    epoch: Option<Epoch>,
}

impl Fetch for Alone<'_> {
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        self.archive.entries(from, end).await.map_err(failed)
    }
}

impl Log for Alone<'_> {
    fn latest_signed(&self) -> Option<&Signed> {
        Some(&self.latest)
    }

    fn each_signed(&self) -> Vec<&Signed> {
        vec![&self.latest]
    }

    async fn vouched(&self) -> Result<&Signed, LogError> {
        Ok(&self.latest)
    }

    /// An archive may lag, so it is silent on a later origin, and on a longer tree of its own.
    async fn stance_on(&self, tree: Checkpoint, origin: Option<Origin>) -> Stance {
        let Signed { checkpoint, cosignatures } = &self.latest;
        let may_answer = origin.is_none_or(|origin| match origin == cosignatures.origin {
            true => tree.size <= checkpoint.size,
            false => self.archive.comes_before(origin, cosignatures.origin),
        });
        let root = self.archive.latest_root_at(tree.size).await.ok().filter(|_| may_answer);
        let answer = |seat, root| Answer { address: "the archive".into(), seat, size: checkpoint.size, root };
        let answers = cosignatures.iter().filter_map(|signer| Some(answer(signer.replica.seat(), root?)));
        Stance { tree, answers: answers.collect() }
    }

    fn epoch(&self) -> Option<Epoch> {
        self.epoch.clone()
    }
}

/// Like [`audit_from`](super::audit_from), for the entries of `archive` alone. It asks no replica.
pub async fn audit_archive(
    state: &Path,
    archive: &Archive,
    root: RootKey,
    mut progress: impl FnMut(u64, u64),
) -> Result<Audit, AuditError> {
    let mut mirror = Mirror::open(state, root).await?;
    let evidence = Evidence::open(state, &mirror).await?;
    check_no_finding(&evidence)?;
    let latest = read_checkpoints(archive).await?;
    let latest = latest.ok_or_else(|| AuditError::State("the archive is empty".into()))?;
    let (tree, origin) = (latest.checkpoint, latest.cosignatures.origin);
    let mut archived = archive.checkpoints();
    archived.retain(|signed| archive.comes_before(signed.cosignatures.origin, origin));
    archived.push(latest.clone());
    let log = Alone { archive, latest, epoch: archive.epoch_of(origin).await };
    let is_in_order = evidence.hold(&log, &archived).await?.is_in_order;
    if is_in_order {
        evidence.follow(&mut mirror, &log.latest, &log).await?;
    }
    check_no_finding(&evidence)?;
    let resumed_at = mirror.size();
    let behind = || {
        let why = format!(
            "the archive has {} entries, and earlier audits checked {resumed_at}, or saw a later checkpoint",
            tree.size
        );
        AuditError::from(LogError::Unavailable(why))
    };
    let feed = Archived {
        archive,
        size: tree.size,
        voucher: Voucher::Checkpoint { tree, has_all: resumed_at == 0 },
    };
    if !is_in_order {
        return Err(behind());
    }
    let read = async {
        catch_up(&mut mirror, &feed, &mut progress).await?;
        let why =
            format!("the archive has another history than earlier audits checked, in {}", state.display());
        let is_same = mirror.root_at(tree.size, &feed).await? == tree.root;
        is_same.then_some(()).ok_or(AuditError::Violation(why))
    };
    match read.await {
        Err(AuditError::Violation(why)) => evidence.findings.report(Kind::Invalid, &why, [&log.latest])?,
        outcome => outcome?,
    }
    check_no_finding(&evidence)?;
    if resumed_at > tree.size {
        return Err(behind());
    }
    mirror.save().await?;
    let archived = Some(check_not_shrunk(state, archive, log.latest).await?);
    Ok(Audit {
        head: tree,
        cosigned: tree.size,
        resumed_at,
        archived,
        kinds: mirror.kinds(),
        replicas: Vec::new(),
    })
}

/// Reads all the archive's checkpoints, and gives its newest. A damaged archive fails, since its sound beginning would
/// pass for all of it.
pub(super) async fn read_checkpoints(archive: &Archive) -> Result<Option<Signed>, AuditError> {
    let (latest, seals) = futures::join!(archive.latest(), archive.read_last_seals());
    let latest = latest.and_then(|latest| seals.map(|()| latest)).map_err(failed)?;
    archive.check_whole().map_err(failed)?;
    Ok(latest)
}

/// Fails if an earlier audit in the folder `state` has found more in the archive than `latest`, whose size it gives.
pub(super) async fn check_not_shrunk(
    state: &Path,
    archive: &Archive,
    latest: Signed,
) -> Result<u64, AuditError> {
    let (file, size) = (state.join(format!("archive-{:016x}", archive.place_id())), latest.checkpoint.size);
    let mut reached = Latest::open(file.clone())?;
    if let Some(earlier) = reached.of(latest.cosignatures.origin).filter(|it| it.checkpoint.size > size) {
        return Err(AuditError::State(format!(
            "the archive has lost its newest entries: it has {size}, and had {} at an earlier audit. Run `blindnotary \
             log backup`. If you have put an older copy in its place, delete {}",
            earlier.checkpoint.size,
            file.display()
        )));
    }
    reached.note(latest).await.map(|()| size)
}

fn failed(error: ArchiveError) -> AuditError {
    match error {
        ArchiveError::Store(_) => LogError::Unavailable(format!("the archive: {error}")).into(),
        _ => AuditError::State(format!("the archive: {error}")),
    }
}

impl<'a> Archived<'a> {
    /// Fails unless the archive holds the history that `sources` have now. It may have been a moment ahead of them.
    pub fn open(
        archive: &'a Archive,
        latest: Option<Signed>,
        sources: &'a Sources<'a>,
    ) -> Result<Self, AuditError> {
        let (cosigned, _) = sources.quorum()?;
        let origin = sources.latest_signed().map(|signed| signed.cosignatures.origin);
        let latest = latest.filter(|it| Some(it.cosignatures.origin) == origin);
        let why = "the archive holds nothing under the log's present origin";
        let size = latest.ok_or_else(|| AuditError::State(why.into()))?.checkpoint.size.min(cosigned.size);
        Ok(Self { archive, size, voucher: Voucher::Replicas(sources) })
    }
}

impl Fetch for Archived<'_> {
    async fn entries(&self, from: u64, end: u64) -> Result<Vec<Entry>, AuditError> {
        self.archive.entries(from, end).await.map_err(failed)
    }
}

impl Feed for Archived<'_> {
    /// One of its segments.
    const STEP: u64 = 1 << 16;

    fn stops(&self) -> BTreeSet<u64> {
        [self.size].into()
    }

    async fn vouches(&self, tree: Checkpoint, is_wanted: bool) -> Result<bool, AuditError> {
        match self.voucher {
            Voucher::Replicas(sources) => sources.vouches(tree, is_wanted).await,
            Voucher::Checkpoint { tree: signed, has_all } => Ok(has_all || tree == signed),
        }
    }
}
