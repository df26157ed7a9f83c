//! A backup: a data folder that is filled from a running replica.
//!
//! It has a ledger and no batches. New entries are staged as in a catch-up, and count only once the snapshot has been
//! replaced, in one rename. So a crash leaves the last backup, and the next run keeps the segments that were sealed.

use std::{io, path::Path, sync::Arc};

use blindnotary_trust::{Checkpoint, RootKey};

use super::{
    files::damage,
    folder::Folder,
    label::Label,
    leaves::Leaves,
    ledger::{Head, Ledger},
    machine::Applied,
};
use crate::{
    client::reader::Reader,
    consensus::lineage::Lineage,
    error::LogError,
    judge::bars,
    protocol::{backup::RestorePoint, status::Signed},
};

/// The seat in a backup's label. No replica has it, so none starts on a backup without a restore.
pub(super) const NO_SEAT: u8 = u8::MAX;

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
/// A quorum's signatures vouch for the entries. Log time, and Raft's position and members, are that replica's word.
pub async fn back_up(path: &Path, root: RootKey, replica: &Reader) -> Result<Backup, BackupError> {
    let point = replica.restore_point().await?;
    extend_to(point, path, root, replica).await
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
    // The first failure drops what an interrupted run had staged, which the log may have lost since.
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
    use crate::{LogClient, Replica, ReplicaConfig};

    #[tokio::test]
    async fn nothing_is_saved_that_the_signatures_do_not_bear_out() {
        let dir = tempfile::tempdir().unwrap();
        let root = Root::new(SecretKey::generate(), "test", 1).unwrap();
        let own = Credentials::from(root.enroll("replica", Role::Replica, Some(0)).unwrap());
        own.save(dir.path()).unwrap();
        // A socket that is bound and doesn't listen keeps the port for the replica.
        let hold = tokio::net::TcpSocket::new_v4().unwrap();
        hold.set_reuseaddr(true).unwrap();
        hold.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listen = hold.local_addr().unwrap();
        let config =
            ReplicaConfig::new(dir.path().into(), dir.path().join("data"), listen, vec![listen.to_string()]);
        crate::create(&config).unwrap();
        tokio::spawn(Replica::open(&config, Default::default()).await.unwrap().run(std::future::pending()));
        let other = root.enroll("other", Role::Operator, None).unwrap();
        let entry = Entry::Revocation(root.revoke(other.certificate(), Scope::Retired).into());
        let deadline = Instant::now() + Duration::from_secs(90);
        LogClient::connect(&config.replicas, &own).append(&entry, deadline).await.unwrap();

        let (path, reader) = (dir.path().join("backup"), Reader::new(&config.replicas[0], root.key()));
        let honest = reader.restore_point().await.unwrap();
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
