//! Makes a data folder of an archive.
//!
//! Entries are staged as in a catch-up, and count only once the snapshot has been replaced, in one rename. So a crash
//! leaves a folder without a log, and the next run keeps the segments that were sealed.
//!
//! All of that snapshot follows from what is signed. A piece also has log time, and Raft's position and members, but a
//! store could change those, and a new epoch needs none of them.

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

use blindnotary_log::{
    ReplicaConfig,
    consensus::lineage::Lineage,
    judge::date_ms,
    raft::{
        plan::Plan,
        types::{LogId, Member, Members, Membership, RaftId, Vote},
    },
    store::{
        files,
        folder::{self, Folder, MARK, NO_SEAT},
        label::Label,
        leaves::Leaves,
        ledger::{Head, Ledger},
        machine::{Applied, Saved},
    },
};
use blindnotary_log_client::epochs::Seats;
use blindnotary_net::disk;
use blindnotary_trust::{Certificate, Entry, RootKey};
use futures::{StreamExt, stream};

use super::{
    Archive, ArchiveError, Shelf,
    layout::{HEIGHT, LABEL, SEALS, SEGMENTS, TAILS},
    prefix::Prefix,
    seal::Warrant,
    shelf::Shelved,
};

/// Takes the objects of an archive that was copied into a data folder, once they have been unpacked.
const UNPACKED: &str = "unpacked";
/// Segments that are fetched and hashed at once.
const READ_AHEAD: usize = 4;

/// What a data folder has got of a history.
pub(crate) struct Unpacked {
    pub size: u64,
    /// Why it has no more, if the history is known to go on.
    pub shortfall: Option<String>,
}

impl Shelf {
    /// Makes `path` a copy of the history that has this place among the [trees](Self::trees), up to any damaged segment.
    pub async fn unpack(&self, place: usize, path: &Path) -> Result<Unpacked, ArchiveError> {
        let Shelved { prefix, warrant, .. } = &self.histories[place];
        self.install(prefix, Some(warrant), &warrant.signed.cosignatures[0].replica, None, path).await
    }

    /// Makes `path` the copy to restore the log from, for the replica `own`. If damage has left no history's beginning,
    /// that copy is an empty log, into which the rest can then be recovered.
    pub async fn unpack_chosen(&self, own: &Certificate, path: &Path) -> Result<Unpacked, ArchiveError> {
        let Some(place) = self.choose().await? else {
            let why = self.harm.clone().unwrap_or_else(|| "nothing signed vouches for its segments".into());
            return self.install(&Prefix::default(), None, own, Some(Some(why)), path).await;
        };
        let Shelved { prefix, warrant, shortfall, .. } = &self.histories[place];
        let shortfall = shortfall.clone().or(self.lost_history.clone());
        self.install(prefix, Some(warrant), &warrant.signed.cosignatures[0].replica, Some(shortfall), path)
            .await
    }

    /// The copy has the seats of the roster of `replica`. If it is `to_restore` from, that has any shortfall.
    async fn install(
        &self,
        prefix: &Prefix,
        warrant: Option<&Warrant>,
        replica: &Certificate,
        to_restore: Option<Option<String>>,
        path: &Path,
    ) -> Result<Unpacked, ArchiveError> {
        let root = self.archive.root;
        let folder = open_empty(path, root, NO_SEAT)?;
        let record = warrant.and_then(|it| it.record.clone());
        Label::write(path, root, folder.id, record.as_ref().map_or(Lineage::Founded, Lineage::of), record)?;
        let (prefix, harm) = self.stage(prefix, &folder.ledger).await?;
        let size = prefix.size();
        let revocations = folder.ledger.run(move |ledger| ledger.staged_revocations(size)).await?;
        if warrant.is_some_and(|it| it.check(&root, &revocations).is_err()) {
            return Err(ArchiveError::Damaged("a revoked replica has signed its last entries".into()));
        }
        let time_ms = self.time_at_end(&prefix).await?;
        let head = Head { checkpoint: prefix.checkpoint(), time_ms, revocations: revocations.into() };
        let begun = warrant.map_or(0, |_| replica.roster().number);
        let applied = Applied::of(&first_state(replica, begun, head.clone())?);
        let shortfall = harm.or(to_restore.clone().flatten());
        // Whoever reads a folder without this mark says that it may have gone further.
        if to_restore.is_some() && shortfall.is_some() {
            files::remove(&path.join(MARK))?;
            disk::sync_folder(path)?;
        }
        folder.ledger.run(move |ledger| ledger.install(&head, &applied)).await?;
        drop(folder);
        folder::await_closed(path).await;
        Ok(Unpacked { size, shortfall })
    }

    /// Stages `prefix` up to its first damaged segment. Gives what it has staged, and that damage.
    async fn stage(
        &self,
        whole: &Prefix,
        ledger: &Arc<Ledger>,
    ) -> Result<(Prefix, Option<String>), ArchiveError> {
        // The first failure moves aside what an interrupted run had staged of another history.
        for _ in 0..2 {
            let (mut prefix, mut harm) = (whole.clone(), None);
            let mut staged = ledger.run(|ledger| ledger.stage(0, &Leaves::default())).await?;
            let read = |number: u64| async move { (number, self.archive.leaves(whole, number).await) };
            let mut parts = stream::iter(staged >> HEIGHT..=whole.count()).map(read).buffered(READ_AHEAD);
            let mut next = parts.next().await;
            while let Some((number, read)) = next {
                let all = match read {
                    Err(ArchiveError::Damaged(why)) => {
                        (prefix, harm) = (whole.first_segments(number), Some(why));
                        break;
                    }
                    read => read?,
                };
                let mut leaves = Leaves::default();
                leaves.extend(&all, (staged - (number << HEIGHT)).min(all.count())..all.count())?;
                let stored;
                (stored, next) =
                    tokio::join!(ledger.run(move |ledger| ledger.stage(staged, &leaves)), parts.next());
                staged = stored?;
            }
            let head = Head { checkpoint: prefix.checkpoint(), ..Default::default() };
            if ledger.run(move |ledger| ledger.check_staged(&head)).await? {
                return Ok((prefix, harm));
            }
        }
        Err(io::Error::other("the entries that were written don't give their hash").into())
    }

    /// The time of the last dated entries of `prefix`. Log time had reached that, give or take a few seconds.
    async fn time_at_end(&self, prefix: &Prefix) -> Result<u64, ArchiveError> {
        for number in (0..=prefix.count()).rev() {
            let (leaves, mut time_ms) = (self.archive.leaves(prefix, number).await?, None);
            for position in 0..leaves.count() {
                time_ms = match leaves.entry(position)? {
                    Entry::TimeReset { from_ms, to_ms } => Some(time_ms.unwrap_or(from_ms).min(to_ms)),
                    entry => time_ms.max(date_ms(&entry)),
                };
            }
            if let Some(time_ms) = time_ms {
                return Ok(time_ms);
            }
        }
        Ok(0)
    }
}

/// The state of a log that the seats of the roster of `replica` have just founded, with the entries under `head`.
fn first_state(replica: &Certificate, begun: u32, head: Head) -> io::Result<Saved> {
    let member = Member { address: None, plan: Plan { seats: Seats::of(replica), begun } };
    let seats = (0..replica.cluster().replicas).map(|seat| (RaftId::founder(seat), member.clone()));
    let seats = BTreeMap::from_iter(seats);
    let membership =
        Membership::new(vec![seats.keys().copied().collect()], seats).map_err(io::Error::other)?;
    let applied = Some(LogId::new(Vote::new(1, RaftId::founder(0)).leader_id, 1));
    Ok(Saved { applied, members: Members::new(applied, membership), head })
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
/// [described](crate::describe). Gives the reason why the log went further than that copy, if it is known to have.
pub async fn fetch_for_restore(config: &ReplicaConfig, place: &Path) -> Result<Option<String>, ArchiveError> {
    let (credentials, _) = config.identify().map_err(io::Error::other)?;
    let shelf = Shelf::open(place, credentials.root()).await?;
    Ok(shelf.unpack_chosen(credentials.certificate(), &config.data_dir).await?.shortfall)
}

/// Gives the replica's empty data folder the segments in the archive at `place`, and returns how many entries they hold.
/// The replica is still an empty one. It joins the running log, checks them against it, and copies only the rest.
pub async fn fetch_to_join(config: &ReplicaConfig, place: &Path) -> Result<u64, ArchiveError> {
    let (credentials, seat) = config.identify().map_err(io::Error::other)?;
    let shelf = Shelf::open(place, credentials.root()).await?;
    let nothing = || ArchiveError::Damaged(shelf.harm.clone().unwrap_or_else(|| "it holds no log".into()));
    let chosen = &shelf.histories[shelf.choose().await?.ok_or_else(nothing)?];
    let folder = open_empty(&config.data_dir, credentials.root(), seat)?;
    let (_, harm) = shelf.stage(&chosen.prefix, &folder.ledger).await?;
    harm.map_or(Ok(folder.ledger.sealed_size()), |why| Err(ArchiveError::Damaged(why)))
}

/// Unpacks the archive that was copied into the data folder `path`, if one was. Its label moves last, so after a crash
/// this is done again.
pub(crate) async fn unpack_in_place(path: &Path, own: &Certificate) -> io::Result<()> {
    let root = own.cluster().root;
    if !Archive::is_at(path) {
        return Ok(());
    }
    let aside = path.join(UNPACKED);
    let is_unpacked = aside.exists()
        && Label::read(path, root)?.is_some_and(|label| label.id.seat() == NO_SEAT)
        && Saved::read(&path.join(folder::ENTRIES)).is_ok_and(|saved| saved.applied.is_some());
    if !is_unpacked {
        disk::create_folder(&aside)?;
        Shelf::open(path, root).await?.unpack_chosen(own, path).await?;
    }
    for part in [TAILS, SEALS, SEGMENTS, LABEL].into_iter().filter(|part| path.join(part).exists()) {
        fs::rename(path.join(part), aside.join(part))?;
    }
    disk::sync_folder(&aside)?;
    disk::sync_folder(path)
}
