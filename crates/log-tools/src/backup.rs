//! A backup: a data folder that is filled from a running replica.
//!
//! It has a ledger and no batches. New entries are staged as in a catch-up, and count only once the snapshot has been
//! replaced, in one rename. So a crash leaves the last backup, and the next run keeps the segments that were sealed.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use blindnotary_log::{
    consensus::lineage::Lineage,
    judge::bars,
    protocol::{Replicas, backup::RestorePoint},
    store::{
        archive::Stretch,
        files::damage,
        folder::{Folder, NO_SEAT},
        label::Label,
        leaves::Leaves,
        ledger::{Head, Ledger},
        lost,
        machine::Applied,
    },
};
use blindnotary_log_client::{LogError, Reader, protocol::status::Signed};
use blindnotary_trust::{Checkpoint, RootKey};
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::LogIdOptionExt;

/// How far apart two sound replicas that are asked in turn may be.
const MAX_GAP_MS: u64 = 60_000;
const MAX_GAP_BATCHES: u64 = 1 << 24;

/// What a backup holds after a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backup {
    /// Its tree.
    pub checkpoint: Checkpoint,
    /// Log time at its end, in milliseconds since the Unix epoch.
    pub ends_ms: u64,
    /// The number of its epoch.
    pub epoch: u32,
    /// How many entries this run has fetched.
    pub copied: u64,
}

/// Why a backup wasn't brought up to date. It holds what it held before.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The folder can't be read or written, or is no backup of this fleet's.
    #[error("{}", damage(.0).map_or_else(|| .0.to_string(), |why| format!("it is damaged: {why}; back up to a new folder")))]
    Folder(#[from] io::Error),
    /// The replica doesn't answer.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log doesn't go on from the backup.
    #[error(
        "the log has been restored or has lost entries since this backup; keep it for `blindnotary log recover`, and \
         back up to a new folder"
    )]
    OtherHistory,
    /// The replica has only the beginning of the backup.
    #[error(
        "the replica has only {has} of the backup's {held} entries. It may be lagging, so try again or name another. If \
         none has them, keep the backup for `blindnotary log recover`"
    )]
    Behind {
        /// The replica's entries.
        has: u64,
        /// The backup's.
        held: u64,
    },
    /// What the replica has sent is not what a quorum has signed.
    #[error("the replica has sent {0}; audit the log, and back up from another replica")]
    Unsigned(&'static str),
}

/// Makes `path` a backup of the log, or adds to the one there what `replica` has logged since.
///
/// A quorum's signatures vouch for the entries. Log time, and Raft's position and members, aren't signed, so `replica` and
/// enough of the `others` to make a quorum must agree on them. With no others they are that replica's word.
pub async fn back_up(
    path: &Path,
    root: RootKey,
    replica: &Reader,
    others: &[Reader],
) -> Result<Backup, BackupError> {
    // The members may change between two questions.
    for _ in 0..3 {
        let point = replica.restore_point::<Replicas>().await?;
        check_signatures(&point, &root)?;
        if others.is_empty() || is_borne_out(&point, replica, others).await? {
            return extend_to(point, path, root, replica).await;
        }
    }
    let why = format!("too few replicas agree with {} on log time and the log's members", replica.address());
    Err(LogError::Unavailable(why).into())
}

/// Whether a quorum of seats, that of `replica` among them, is about where `point` says that the log is.
async fn is_borne_out(point: &RestorePoint, replica: &Reader, others: &[Reader]) -> Result<bool, LogError> {
    let own = &point.saved;
    let ask = async |other: &Reader| {
        let theirs = other.restore_point::<Replicas>().await.ok()?.saved;
        let term = other.status().await.ok()?.term;
        let witness = other.certificate().await.ok()?;
        let agrees = own.members == theirs.members
            && own.head.time_ms.abs_diff(theirs.head.time_ms) <= MAX_GAP_MS
            && own.applied.next_index().abs_diff(theirs.applied.next_index()) <= MAX_GAP_BATCHES
            && own.applied.is_none_or(|batch| batch.leader_id.term <= term)
            && !bars(&own.head.revocations, witness.key(), own.head.checkpoint.size);
        witness.seat().filter(|_| agrees)
    };
    let mut seats = BTreeSet::from_iter(replica.certificate().await?.seat());
    let mut answers: FuturesUnordered<_> = others.iter().map(ask).collect();
    while seats.len() < point.signed.cosignatures.len() {
        let Some(seat) = answers.next().await else { return Ok(false) };
        seats.extend(seat);
    }
    Ok(true)
}

async fn extend_to(
    point: RestorePoint,
    path: &Path,
    root: RootKey,
    replica: &Reader,
) -> Result<Backup, BackupError> {
    let epoch = check_signatures(&point, &root)?;
    let RestorePoint { lineage, record, saved, signed } = point;
    if Label::read(path, root)?.is_some_and(|label| label.id.seat() != NO_SEAT) {
        return Err(
            io::Error::other("it is a replica's data folder, or a copy of one; name a new folder").into()
        );
    }
    let folder = Folder::open(path, root, NO_SEAT, true)?;
    let (ledger, held) = (&folder.ledger, folder.ledger.head().checkpoint);
    if folder.machine.progress().borrow().applied.is_none() {
        Label::write(path, root, folder.id, lineage, record)?;
    } else if !folder.lineage.is_same(&lineage) {
        return Err(BackupError::OtherHistory);
    } else if let Checkpoint { size: has, root } = saved.head.checkpoint
        && has < held.size
    {
        let lags = ledger.run(move |ledger| ledger.root_at(has)).await? == root;
        return Err(if lags {
            BackupError::Behind { has, held: held.size }
        } else {
            BackupError::OtherHistory
        });
    } else if replica.root(held.size).await? != Some(held.root) {
        return Err(BackupError::OtherHistory);
    }
    // The first failure moves aside what an interrupted run had staged, which the log may have lost since.
    let copied = match stage(ledger, replica, signed.checkpoint).await? {
        None => stage(ledger, replica, signed.checkpoint).await?,
        copied => copied,
    };
    let copied = copied.ok_or(BackupError::Unsigned("other entries than a quorum has signed"))?;
    let Head { checkpoint, time_ms: ends_ms, .. } = saved.head;
    let install = move |ledger: &Ledger| {
        let head = &saved.head;
        let fits =
            ledger.check_staged(head)? && ledger.staged_revocations(checkpoint.size)? == *head.revocations;
        fits.then(|| ledger.install(head, &Applied::of(&saved))).transpose()
    };
    ledger
        .run(install)
        .await?
        .ok_or(BackupError::Unsigned("a state that doesn't follow from its entries"))?;
    while let Some(lacks_any) = ledger.run(lost::settle_dropped).await? {
        if lacks_any {
            tracing::warn!(
                "an interrupted run had copied entries that the log lacks; give this backup's lost/ to `log recover`"
            );
        }
    }
    // This comes last, so that a damaged backup still gets the newest entries.
    ledger.run(|ledger| ledger.begin_scrub()?.1.into_iter().try_for_each(Stretch::verify)).await?;
    Ok(Backup { checkpoint, ends_ms, epoch, copied })
}

/// Checks all that needs no entries, and gives the number of the epoch.
fn check_signatures(point: &RestorePoint, root: &RootKey) -> Result<u32, BackupError> {
    let RestorePoint { lineage, record, saved, signed: Signed { checkpoint, cosignatures } } = point;
    let epoch = match record {
        None if lineage.is_unsigned() => 0,
        Some(record)
            if record.has_begun() && Lineage::of(record) == *lineage && record.verify(root).is_ok() =>
        {
            record.epoch.number
        }
        _ => return Err(BackupError::Unsigned("an epoch that isn't signed")),
    };
    let last = checkpoint.size.saturating_sub(1);
    let counts = checkpoint.size >= saved.head.checkpoint.size
        && cosignatures.origin.epoch() == epoch
        && !cosignatures.iter().any(|signer| bars(&saved.head.revocations, signer.replica.key(), last))
        && checkpoint.verify(root, cosignatures).is_ok();
    counts.then_some(epoch).ok_or(BackupError::Unsigned("no quorum's signatures on its entries"))
}

/// Fetches the entries of `tree` that aren't here, and gives their number. If the hash then differs, it drops all that
/// was staged, and gives `None`.
async fn stage(ledger: &Arc<Ledger>, replica: &Reader, tree: Checkpoint) -> Result<Option<u64>, BackupError> {
    let fetch =
        async |from| if from < tree.size { replica.entries(from, tree.size).await } else { Ok(Vec::new()) };
    let first = ledger.run(|ledger| ledger.stage(0, &Leaves::default())).await?;
    let (mut from, mut entries) = (first, fetch(first).await?);
    while !entries.is_empty() {
        let next = from + entries.len() as u64;
        let store = ledger.run(move |ledger| ledger.stage(from, &Leaves::of(&entries)?));
        let (stored, fetched) = tokio::join!(store, fetch(next));
        (from, entries) = (stored?, fetched?);
    }
    let head = Head { checkpoint: tree, ..Head::default() };
    Ok(ledger.run(move |ledger| ledger.check_staged(&head)).await?.then_some(from - first))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use blindnotary_net::Credentials;
    use blindnotary_trust::{Cosignatures, Entry, Origin, Role, Root, Scope, SecretKey};
    use tokio::time::Instant;

    use super::*;
    use blindnotary_log::{Replica, ReplicaConfig};
    use blindnotary_log_client::LogClient;

    /// A running log of this many seats, which holds one revocation.
    async fn start(dir: &Path, seats: u8) -> (Root, Vec<Credentials>, Vec<Reader>) {
        let root = Root::new(SecretKey::generate(), "test", seats).unwrap();
        // A socket that is bound and doesn't listen keeps the port for the replica.
        let holds = Vec::from_iter((0..seats).map(|_| tokio::net::TcpSocket::new_v4().unwrap()));
        for hold in &holds {
            hold.set_reuseaddr(true).unwrap();
            hold.bind(([127, 0, 0, 1], 0).into()).unwrap();
        }
        let addresses = Vec::from_iter(holds.iter().map(|hold| hold.local_addr().unwrap().to_string()));
        let mut keys = Vec::new();
        for (seat, hold) in (0..).zip(&holds) {
            let own = Credentials::from(root.enroll("replica", Role::Replica, Some(seat)).unwrap());
            let host = dir.join(seat.to_string());
            own.save(&host).unwrap();
            let config = ReplicaConfig::new(
                host.clone(),
                host.join("data"),
                hold.local_addr().unwrap(),
                addresses.clone(),
            );
            blindnotary_log::create(&config).unwrap();
            tokio::spawn(
                Replica::open(&config, Default::default()).await.unwrap().run(std::future::pending()),
            );
            keys.push(own);
        }
        let other = root.enroll("other", Role::Operator, None).unwrap();
        let entry = Entry::Revocation(root.revoke(other.certificate(), Scope::Retired).into());
        let deadline = Instant::now() + Duration::from_secs(90);
        LogClient::connect(&addresses, &keys[0]).append(&entry, deadline).await.unwrap();
        let readers = addresses.iter().map(|address| Reader::new(address, root.key())).collect();
        (root, keys, readers)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_quorum_must_agree_on_what_no_signature_covers() {
        let dir = tempfile::tempdir().unwrap();
        let (_, _, readers) = start(dir.path(), 3).await;
        let agree =
            async |point: &RestorePoint| is_borne_out(point, &readers[0], &readers[1..]).await == Ok(true);
        let deadline = Instant::now() + Duration::from_secs(120);
        let honest = loop {
            match readers[0].restore_point::<Replicas>().await {
                Ok(point) if agree(&point).await => break point,
                _ => assert!(Instant::now() < deadline, "no quorum agrees with a sound replica"),
            }
        };
        let lies: [fn(&mut RestorePoint); 5] = [
            |it| it.saved.head.time_ms += 86_400_000,
            |it| it.saved.head.time_ms = 0,
            |it| it.saved.members = Default::default(),
            |it| it.saved.applied.as_mut().unwrap().leader_id.term = u64::MAX,
            |it| it.saved.applied.as_mut().unwrap().index = u64::MAX / 2,
        ];
        for (number, lie) in lies.into_iter().enumerate() {
            let mut point = honest.clone();
            lie(&mut point);
            assert!(!agree(&point).await, "lie {number} passed");
        }
    }

    #[tokio::test]
    async fn nothing_is_saved_that_the_signatures_do_not_bear_out() {
        let dir = tempfile::tempdir().unwrap();
        let (root, mut keys, mut readers) = start(dir.path(), 1).await;
        let (path, own, reader) = (dir.path().join("backup"), keys.remove(0), readers.remove(0));
        let honest = reader.restore_point::<Replicas>().await.unwrap();
        type Lie<'a> = &'a dyn Fn(&mut RestorePoint);
        let lies: [(&str, Lie<'_>); 6] = [
            ("an epoch", &|it| it.lineage = Lineage::Pending),
            ("no quorum's", &|it| it.signed.checkpoint.root[0] ^= 1),
            ("no quorum's", &|it| it.saved.head.checkpoint.size += 1),
            ("other entries", &|it| {
                it.signed.checkpoint.root[0] ^= 1;
                let signature = it.signed.checkpoint.sign(own.identity(), Origin::Founded);
                it.signed.cosignatures = Cosignatures::new(Origin::Founded, vec![signature]);
            }),
            ("a state", &|it| it.saved.head.checkpoint.root[0] ^= 1),
            ("a state", &|it| it.saved.head.revocations = Arc::default()),
        ];
        for (said, lie) in lies {
            let mut point = honest.clone();
            lie(&mut point);
            let error = extend_to(point, &path, root.key(), &reader).await.unwrap_err();
            assert!(matches!(error, BackupError::Unsigned(what) if what.starts_with(said)), "{error}");
            assert_eq!(Folder::open(&path, root.key(), NO_SEAT, true).unwrap().ledger.size(), 0);
        }
        assert_eq!(extend_to(honest, &path, root.key(), &reader).await.unwrap().checkpoint.size, 1);
    }
}
