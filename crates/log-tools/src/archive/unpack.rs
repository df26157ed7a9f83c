//! Makes a data folder of an archive.
//!
//! Entries are staged as in a catch-up, and count only once the snapshot has been replaced, in one rename. So a crash
//! leaves a folder without a log, and the next run keeps the segments that were sealed.

use std::{fs, io, path::Path, sync::Arc};

use blindnotary_log::{
    ReplicaConfig,
    protocol::backup::RestorePoint,
    store::{
        files,
        folder::{self, Folder, MARK, NO_SEAT},
        label::{self, Label},
        leaves::Leaves,
        ledger::{Head, Ledger},
        machine::{Applied, Saved},
    },
};
use blindnotary_net::disk;
use blindnotary_trust::{Checkpoint, RootKey};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Archive, ArchiveError,
    history::History,
    layout::{HEIGHT, LABEL, SEGMENTS, TAILS},
    point::check_signatures,
};

/// Takes the objects of an archive that was copied into a data folder, once they have been unpacked.
const UNPACKED: &str = "unpacked";
/// Segments that are fetched and hashed at once.
const READ_AHEAD: usize = 4;

/// The histories in an archive that have a restore point, of which there is at least one.
pub(crate) struct Shelf {
    archive: Archive,
    /// The newest is last.
    histories: Vec<History>,
    /// Damage that may hide later entries than the newest history's.
    pub harm: Option<String>,
    /// Damage that may hide entries of any history.
    pub any_harm: Option<String>,
}

impl Shelf {
    pub async fn open(place: &Path, root: RootKey) -> Result<Self, ArchiveError> {
        let archive = Archive::new(&place.to_string_lossy(), root)?;
        let mut histories = archive.histories().await?;
        let any_harm = histories.iter().find_map(|history| history.harm.clone());
        let unranked = histories.iter().filter(|history| history.point.is_none());
        let harm = histories.last().into_iter().chain(unranked).find_map(|history| history.harm.clone());
        histories.retain(|history| history.point.is_some());
        if histories.is_empty() {
            if harm.is_none() && place.join(label::LABEL).exists() {
                return Err(ArchiveError::Place(
                    "it is a replica's data folder, or a backup by a release up to 0.5.0; copy its contents into the data \
                     folder, and leave out --fetch"
                        .into(),
                ));
            }
            return Err(ArchiveError::Damaged(harm.unwrap_or_else(|| "it holds no log".into())));
        }
        Ok(Self { archive, histories, harm, any_harm })
    }

    /// Each history's tree, the newest last.
    pub fn trees(&self) -> Vec<Checkpoint> {
        self.histories.iter().map(|history| history.prefix.checkpoint()).collect()
    }

    /// The newest history's place among the [trees](Self::trees).
    pub fn newest(&self) -> usize {
        self.histories.len() - 1
    }

    /// Makes `path` a copy of the history that has this place among the [trees](Self::trees).
    pub async fn unpack(&self, number: usize, path: &Path) -> Result<(), ArchiveError> {
        let (history, root) = (&self.histories[number], self.archive.root);
        let mut point = history.point.clone().expect("the others were left out");
        let folder = open_empty(path, root, NO_SEAT)?;
        Label::write(path, root, folder.id, point.lineage.clone(), point.record.clone())?;
        self.stage(history, &folder.ledger).await?;
        // No hash covers the point's own list.
        let size = point.signed.checkpoint.size;
        point.saved.head.revocations =
            folder.ledger.run(move |ledger| ledger.staged_revocations(size)).await?.into();
        check_signatures(&point, &root)
            .map_err(|_| ArchiveError::Damaged("a revoked replica has signed its last entries".into()))?;
        // Whoever reads a folder without this mark says that it may have gone further.
        if number == self.newest() && self.harm.is_some() {
            files::remove(&path.join(MARK))?;
            disk::sync_folder(path)?;
        }
        let RestorePoint { saved, .. } = point;
        folder.ledger.run(move |ledger| ledger.install(&saved.head, &Applied::of(&saved))).await?;
        drop(folder);
        folder::await_closed(path).await;
        Ok(())
    }

    async fn stage(
        &self,
        History { prefix, .. }: &History,
        ledger: &Arc<Ledger>,
    ) -> Result<(), ArchiveError> {
        // The first failure moves aside what an interrupted run had staged of another history.
        for _ in 0..2 {
            let mut staged = ledger.run(|ledger| ledger.stage(0, &Leaves::default())).await?;
            let read = |number: u64| async move {
                Ok((number << HEIGHT, self.archive.leaves(prefix, number).await?))
            };
            let mut parts = stream::iter(staged >> HEIGHT..=prefix.count()).map(read).buffered(READ_AHEAD);
            let mut next: Result<_, ArchiveError> = parts.try_next().await;
            while let Some((start, all)) = next? {
                let mut leaves = Leaves::default();
                leaves.extend(&all, (staged - start).min(all.count())..all.count())?;
                let stored;
                (stored, next) =
                    tokio::join!(ledger.run(move |ledger| ledger.stage(staged, &leaves)), parts.try_next());
                staged = stored?;
            }
            let head = Head { checkpoint: prefix.checkpoint(), ..Default::default() };
            if ledger.run(move |ledger| ledger.check_staged(&head)).await? {
                return Ok(());
            }
        }
        Err(io::Error::other("the entries that were written don't give their hash").into())
    }
}

fn open_empty(path: &Path, root: RootKey, seat: u8) -> io::Result<Folder> {
    let in_use =
        || io::Error::other(format!("{} is in use already; move its contents aside", path.display()));
    if Label::read(path, root)?.is_some_and(|label| label.id.seat() != seat) {
        return Err(in_use());
    }
    let folder = Folder::open(path, root, seat, true)?;
    let is_empty = folder.machine.progress().borrow().applied.is_none() && folder.raft_log.last().is_none();
    is_empty.then_some(folder).ok_or_else(in_use)
}

/// Fills the replica's empty data folder with the newest history in the archive at `place`, so that it can be
/// [described](crate::describe). Gives the damage that hides later entries, if there is any.
pub async fn fetch_for_restore(config: &ReplicaConfig, place: &Path) -> Result<Option<String>, ArchiveError> {
    let (credentials, _) = config.identify().map_err(io::Error::other)?;
    let shelf = Shelf::open(place, credentials.root()).await?;
    shelf.unpack(shelf.newest(), &config.data_dir).await?;
    Ok(shelf.harm)
}

/// Gives the replica's empty data folder the segments in the archive at `place`, and returns how many entries they hold.
/// The replica is still an empty one. It joins the running log, checks them against it, and copies only the rest.
pub async fn fetch_to_join(config: &ReplicaConfig, place: &Path) -> Result<u64, ArchiveError> {
    let (credentials, seat) = config.identify().map_err(io::Error::other)?;
    let shelf = Shelf::open(place, credentials.root()).await?;
    let folder = open_empty(&config.data_dir, credentials.root(), seat)?;
    shelf.stage(&shelf.histories[shelf.newest()], &folder.ledger).await?;
    Ok(folder.ledger.sealed_size())
}

/// Unpacks the archive that was copied into the data folder `path`, if one was. Its label moves last, so after a crash
/// this is done again.
pub(crate) async fn unpack_in_place(path: &Path, root: RootKey) -> io::Result<()> {
    if !Archive::is_at(path) {
        return Ok(());
    }
    let aside = path.join(UNPACKED);
    let is_unpacked = aside.exists()
        && Label::read(path, root)?.is_some_and(|label| label.id.seat() == NO_SEAT)
        && Saved::read(&path.join(folder::ENTRIES)).is_ok_and(|saved| saved.applied.is_some());
    if !is_unpacked {
        disk::create_folder(&aside)?;
        let shelf = Shelf::open(path, root).await?;
        shelf.unpack(shelf.newest(), path).await?;
    }
    for part in [TAILS, SEGMENTS, LABEL].into_iter().filter(|part| path.join(part).exists()) {
        fs::rename(path.join(part), aside.join(part))?;
    }
    disk::sync_folder(&aside)?;
    disk::sync_folder(path)
}
