//! The data folder: whose it is, whether it is whole, and how a log begins.
//!
//! ```text
//! replica.toml              format version, the fleet's root key, this replica's Raft id, the log's history
//! stamp                     tells this folder from a copy of it
//! seen                      the largest tree that was lately seen committed
//! starts                    which process stands for each Raft id
//! epochs/                   the epochs that its replica has seen
//! nonce                     lets this very folder adopt an epoch, once
//! described                 with a nonce, keeps replicas off it until it has adopted
//! copy-ids                  the Raft ids of the members in the copy that it adopted
//! superseded, adoption      what release 0.4.0 knew of its restores
//! confirmed                 how far Raft's log has been acknowledged
//! unrefused                 the latest batches of which the log refused no entry
//! batches/                  Raft's log and vote
//! entries/                  the ledger
//! damaged.txt, forked.txt   why the above must not be used again
//! rewinding                 the label to take again, once the above is set aside
//! damaged/, forked/         the above, set aside
//! unchecked/, lost/         entries that the log may have lost when it went on without this seat
//! overwritten/              entries of unconfirmed batches that a later leader replaced
//! torn/                     what crashes left of writes to Raft's log that were never acknowledged
//! lock                      held by the process that uses the folder
//! ```

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc, time::Duration};

use blindnotary_log_client::{EpochMemory, protocol::status::Signed};
use blindnotary_net::disk;
use blindnotary_trust::{Epoch, PledgedEpoch, RootKey, Roster};
use openraft::{EntryPayload, LogIdOptionExt, Membership, RaftLogReader, storage::RaftStateMachine};
use tokio::time::{sleep, timeout};

use super::{
    archive::Stretch,
    files::{damage, damaged, exists, noting_bad_sectors, read_record, remove, replace, sync_links},
    jobs::Jobs,
    label::{LABEL, Label},
    lacked,
    ledger::{Ledger, usual_height},
    machine::{Applied, Machine},
    mark::Mark,
    migrate::{self, OLD_PARTS},
    nonce::NONCE,
    raft_log::{RaftLog, Write},
    seen::{self, SEEN, Seen},
    stamp::{STAMP, Stamp},
    starts::{self, STARTS},
    unrefused::UNREFUSED,
    unsigned::{self, SUPERSEDED},
};
use crate::{
    config::ReplicaConfig,
    consensus::{lineage::Lineage, starts::Starts},
    error::ReplicaError,
    raft::types::{LeaderId, LogId, Member, RaftEntry, RaftId},
};

/// Says that the folder is being prepared, and holds nothing yet.
const DRAFT: &str = "replica.toml.new";
/// The seat in a backup's label. No replica has it, so none starts on a backup without a restore.
pub const NO_SEAT: u8 = u8::MAX;
/// Marks a folder as an archive, which holds no data folder until it is unpacked.
pub const ARCHIVE_LABEL: &str = "archive.toml";
pub(super) const REWINDING: &str = "rewinding";
/// Why [`rewind`] sets contents aside.
pub(crate) const REWOUND: &str =
    "its log went on from before a change of seats; give it to `blindnotary log recover`";
/// Takes later contents, inside those that were set aside for the same flaw.
pub const AGAIN: &str = "again";
pub const MARK: &str = "confirmed";
pub const COPY_IDS: &str = "copy-ids";
pub const BATCHES: &str = "batches";
pub const ENTRIES: &str = "entries";
/// The folders that hold a log, in either format.
pub const PARTS: [&str; 4] = [BATCHES, ENTRIES, OLD_PARTS[0], OLD_PARTS[1]];

/// Why a folder's contents must not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Part of it is lost or unreadable.
    Damaged,
    /// It holds another history than the one that a quorum signed.
    Forked,
}

impl Flaw {
    pub const ALL: [Self; 2] = [Self::Forked, Self::Damaged];

    /// Also the name of the folder that takes the contents.
    pub fn name(self) -> &'static str {
        match self {
            Self::Damaged => "damaged",
            Self::Forked => "forked",
        }
    }

    /// Whether contents with this flaw lie aside in the folder.
    pub fn is_set_aside(self, path: &Path) -> bool {
        path.join(self.name()).exists()
    }

    fn note(self) -> String {
        format!("{}.txt", self.name())
    }

    /// Makes sure that no later start uses the folder as it is.
    pub fn record(self, path: &Path, why: &str) -> io::Result<()> {
        replace(&path.join(self.note()), why.as_bytes())
    }

    /// A note counts even if it can't be read.
    fn recorded(path: &Path) -> Option<(Self, String)> {
        Self::ALL.into_iter().find_map(|flaw| match fs::read_to_string(path.join(flaw.note())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            why => Some((flaw, why.unwrap_or_else(|error| format!("{}: {error}", flaw.note())))),
        })
    }

    /// Removes each note that would have the contents set aside. The caller syncs the folder.
    pub fn forget(path: &Path) -> io::Result<()> {
        remove(&path.join(REWINDING))?;
        Self::ALL.iter().try_for_each(|flaw| remove(&path.join(flaw.note())))
    }
}

/// Damage that may pass, since the disk failed a read.
#[derive(Debug, thiserror::Error)]
#[error(
    "the disk failed a read ({0}). The folder is left as it is, since the log doesn't serve without it. \
     Start the replica again once the disk works, or once the log has resumed"
)]
pub struct Unread(pub String);

/// An open data folder.
pub struct Folder {
    pub id: RaftId,
    pub lineage: Lineage,
    /// The record of the epoch that its log is in. Epoch 0 has none.
    pub record: Option<PledgedEpoch>,
    /// The Raft ids of the members in the copy that it adopted, if it adopted one.
    pub copy_ids: Vec<RaftId>,
    /// Whether it still waits for an epoch that its host's replica has already been in.
    pub missed_beginning: bool,
    /// Whether its replica has heard that a restore by release 0.4.0 has ended its history.
    pub is_superseded: bool,
    pub seen: Option<Seen>,
    /// A checkpoint that the log was found to lack.
    pub lacked: Option<Signed>,
    pub starts: Starts,
    /// Whether damaged contents lie aside in it.
    pub has_set_aside: bool,
    pub raft_log: RaftLog,
    pub ledger: Arc<Ledger>,
    pub machine: Machine,
}

impl Folder {
    pub fn epoch(&self) -> Option<&Epoch> {
        self.record.as_ref().map(|record| &record.epoch)
    }

    /// Tells the host that this folder has entered its epoch, or learns from the host that a later state of it has.
    pub fn compare_with_host(&mut self, host: &EpochMemory) {
        let Some(record) = &self.record else { return };
        if record.has_begun() {
            // An empty folder may only stand in for a volume that isn't mounted yet.
            if !self.copy_ids.is_empty() {
                host.note_entry(&record.epoch, self.id.seat());
            }
        } else {
            self.missed_beginning = host.has_entered(&record.epoch, self.id.seat());
        }
    }

    /// Opens the folder of the replica in `seat`, if it is whole. An empty one gets a new Raft id and no log.
    ///
    /// A replica that isn't `alone` only reports a sealed file that is missing, since it can get that again.
    pub fn open(path: &Path, root: RootKey, seat: u8, alone: bool) -> io::Result<Self> {
        let jobs = lock(path)?;
        if let Some((_, why)) = Flaw::recorded(path) {
            return Err(damaged(why));
        }
        let label = Label::read(path, root)?;
        let is_backup =
            path.join(ARCHIVE_LABEL).exists() || label.as_ref().is_some_and(|it| it.id.seat() == NO_SEAT);
        if is_backup && seat != NO_SEAT {
            return Err(io::Error::other(
                "it is a backup. If the log runs, start with an empty folder; to restore the log, begin with --describe",
            ));
        }
        let Some(label) = label else { return Self::prepare(path, root, RaftId::fresh(seat), None, jobs) };
        if label.id.seat() != seat {
            return Err(io::Error::other(format!(
                "it belongs to seat {}, not {seat}; if it was copied here to restore the log, run once with --adopt",
                label.id.seat()
            )));
        }
        Self::reopen(path, &label, jobs, |folder| {
            match folder.ledger.check_complete() {
                Err(error) if !alone && damage(&error).is_some() => _ = folder.ledger.jobs.report(&error),
                outcome => outcome?,
            }
            if alone {
                // The ledger may have opened without its newest sealed file, which nobody would mend.
                let archive = folder.ledger.archive();
                archive.active_keys(folder.ledger.size() >> archive.height)?;
            }
            folder.raft_log.keep(Mark::open(&path.join(MARK))?)
        })
    }

    /// Like [`open`](Self::open), but flawed contents are set aside, and the folder then opens as an empty one.
    ///
    /// If the disk failed a read, it fails with [`Unread`] instead, unless that flaw has been [recorded](Flaw::record).
    pub fn open_or_repair(path: &Path, root: RootKey, seat: u8) -> io::Result<(Self, Option<Flaw>)> {
        if path.join(REWINDING).exists() {
            finish_rewind(path, root)?;
        }
        let (error, may_pass) = match noting_bad_sectors(|| Self::open(path, root, seat, false)) {
            (Ok(folder), _) => return Ok((folder, None)),
            (Err(error), may_pass) => (error, may_pass),
        };
        let why = damage(&error).ok_or(error)?;
        if may_pass {
            return Err(io::Error::other(Unread(why)));
        }
        let flaw = Flaw::recorded(path).map_or(Flaw::Damaged, |(flaw, _)| flaw);
        set_aside(path, flaw, &why)?;
        let kept = path.join(flaw.name());
        tracing::error!(why, kept = %kept.display(), "the data folder can't be used; copying the log from the other replicas");
        Ok((Self::open(path, root, seat, false)?, Some(flaw)))
    }

    /// Locks a folder of any seat only to read its entries, or gives `None` if it is no data folder.
    ///
    /// That needs no sound label, unless a database of format 1 is there: the other parts may be half a copy of it.
    pub fn lock_kept(path: &Path, root: RootKey) -> io::Result<Option<Arc<Jobs>>> {
        let has = |part| path.join(part).exists();
        match Label::read(path, root) {
            Ok(Some(label)) if label.needs_conversion() => {
                let converted = Self::reopen(path, &label, lock(path)?, |_| Ok(()))?;
                Ok(Some(converted.ledger.jobs.clone()))
            }
            Ok(Some(_)) => lock(path).map(Some),
            Err(error) if damage(&error).is_none() => Err(error),
            label if OLD_PARTS.into_iter().any(has) => {
                label.and(Err(damaged(format_args!("{LABEL} is missing"))))
            }
            label if !has(ENTRIES) && !has(BATCHES) => label.map(|_| None),
            _ => lock(path).map(Some),
        }
    }

    /// Opens a labelled folder, if it passes `check`. One of format 1 is converted, and stays as it was if that fails.
    ///
    /// A crash during a conversion leaves the old label with the old parts, or the new label with the new parts.
    pub fn reopen(
        path: &Path,
        label: &Label,
        jobs: Arc<Jobs>,
        check: impl FnOnce(&Self) -> io::Result<()>,
    ) -> io::Result<Self> {
        let converts = label.needs_conversion();
        // Otherwise an old label, put back from a backup, would have the whole log discarded as an unfinished copy.
        if converts && !OLD_PARTS.iter().all(|part| path.join(part).exists()) {
            return Err(damaged(format_args!(
                "{LABEL} is of format 1, and a database of that format is missing"
            )));
        }
        let open = || {
            if converts {
                migrate::copy(path, label.root, &jobs)?;
            }
            let folder = Self::open_parts(path, label.root, label.id, label.lineage.clone(), jobs.clone())?;
            let folder = Self { record: label.record.clone(), ..folder };
            if converts && !label.marked {
                Mark::create(&path.join(MARK), folder.raft_log.last())?;
            }
            check(&folder).map(|()| folder)
        };
        let folder = open().inspect_err(|_| {
            if converts {
                migrate::discard_copy(path).ok();
            }
        })?;
        if converts || !label.has_checksum() {
            Label::write(path, label.root, label.id, label.lineage.clone(), label.record.clone())?;
        }
        // A killed process may not have synced the label's name, and a power cut would bring the old label back.
        disk::sync_folder(path)?;
        OLD_PARTS.iter().try_for_each(|part| remove(&path.join(part)))?;
        // A crash may have left the draft beside the label. If the label were then lost, the folder would be emptied.
        if exists(&path.join(DRAFT))? {
            end_draft(path)?;
        }
        Ok(folder)
    }

    fn open_parts(
        path: &Path,
        root: RootKey,
        id: RaftId,
        lineage: Lineage,
        jobs: Arc<Jobs>,
    ) -> io::Result<Self> {
        let raft_log = RaftLog::open(&path.join(BATCHES), jobs.clone())?;
        let (ledger, applied) = Ledger::open(&path.join(ENTRIES), root, jobs)?;
        let ledger = Arc::new(ledger);
        let machine = Machine::new(path, ledger.clone(), applied);
        raft_log.check_joins(machine.progress().borrow().applied)?;
        let (seen, has_set_aside) = (seen::read(path), Flaw::Damaged.is_set_aside(path));
        Ok(Self {
            id,
            is_superseded: unsigned::is_superseded(path, &lineage)?,
            lineage,
            record: None,
            copy_ids: read_record(&path.join(COPY_IDS)).unwrap_or_default(),
            missed_beginning: false,
            seen,
            lacked: lacked::read(path),
            starts: starts::read(path),
            has_set_aside,
            raft_log,
            machine,
            ledger,
        })
    }

    /// Applies the batches after the snapshot, committed or not. No replica may serve from the ledger afterwards.
    pub async fn apply_rest(&mut self) -> io::Result<()> {
        let (applied, _) = self.machine.applied_state().await?;
        let rest = self.raft_log.try_get_log_entries(applied.next_index()..).await?;
        self.machine.apply(futures::stream::iter(rest.into_iter().map(|entry| Ok((entry, None))))).await
    }

    /// The draft comes first and the label last, so a crash in between leaves a folder known to be worthless.
    fn prepare(
        path: &Path,
        root: RootKey,
        id: RaftId,
        first: Option<RaftEntry>,
        jobs: Arc<Jobs>,
    ) -> io::Result<Self> {
        let folder = Self::draft(path, root, id, first, jobs)?;
        Label::write(path, root, id, Lineage::Founded, None)?;
        end_draft(path)?;
        folder.raft_log.keep(Mark::open(&path.join(MARK))?)?;
        Ok(folder)
    }

    /// Makes everything but the label.
    fn draft(
        path: &Path,
        root: RootKey,
        id: RaftId,
        first: Option<RaftEntry>,
        jobs: Arc<Jobs>,
    ) -> io::Result<Self> {
        // A draft has no batch but the founders'. Release 0.4.0 could leave its file in a folder that was then used.
        let is_used =
            RaftLog::open(&path.join(BATCHES), jobs.clone()).is_ok_and(|log| log.last().next_index() > 1);
        for part in PARTS.map(|part| path.join(part)).iter().filter(|part| part.exists()) {
            if is_used || !path.join(DRAFT).exists() {
                return Err(damaged(format_args!("{LABEL} is missing")));
            }
            fs::remove_dir_all(part)?;
        }
        replace(&path.join(DRAFT), b"")?;
        disk::sync_folder(&path.join(".."))?;
        let first = first.map(|entry| Ok(Write::Append(vec![entry])));
        RaftLog::create(&path.join(BATCHES), jobs.clone(), first.into_iter())?;
        Ledger::create(&path.join(ENTRIES), usual_height(), &Applied::default())?;
        let folder = Self::open_parts(path, root, id, Lineage::Founded, jobs)?;
        Mark::create(&path.join(MARK), folder.raft_log.last())?;
        Ok(folder)
    }
}

/// Checks the files that aren't sealed. Gives the number of entries in those, and the rest for the caller to check.
pub(crate) fn begin_scrub(
    path: &Path,
    root: RootKey,
    raft_log: &RaftLog,
    ledger: &Ledger,
) -> io::Result<(u64, Vec<Stretch>)> {
    Label::expect(path, root)?;
    raft_log.verify()?;
    ledger.begin_scrub()
}

/// Gives a closed folder this lineage, and with `renames` a Raft id under which nothing has been acknowledged.
pub(crate) fn relabel(
    config: &ReplicaConfig,
    root: RootKey,
    lineage: Lineage,
    renames: bool,
) -> io::Result<()> {
    let path = &config.data_dir;
    let _lock = lock(path)?;
    let Label { id, lineage: former, mut record, .. } = Label::expect(path, root)?;
    if former != lineage {
        record = config.epoch_memory(root).known().latest;
        // A still later epoch may have been heard of meanwhile. The next start decides anew.
        if record.as_ref().is_some_and(|latest| Lineage::of(latest) != lineage) {
            return Ok(());
        }
        if record.is_none() && matches!(lineage, Lineage::Epoch { .. }) {
            return Err(io::Error::other("the record of the log's epoch can't be saved in it"));
        }
        // Only an empty or an adopted folder changes its history, and neither has a use for these.
        [STARTS, SUPERSEDED, NONCE].iter().try_for_each(|name| remove(&path.join(name)))?;
        // No crash may leave the nonce in a folder that has entered its epoch.
        disk::sync_folder(path)?;
    }
    let stamp = Stamp::of(config, id.seat(), &lineage);
    let id = match renames {
        true if former == lineage => id.for_copy(),
        true => RaftId::fresh(id.seat()),
        false => id,
    };
    Label::write(path, root, id, lineage, record)?;
    if renames { stamp.renew() } else { Ok(()) }
}

/// Sets a closed folder's contents aside as forked, and leaves it empty under the same Raft id. It is then a disk that has
/// gone back to before its first batch.
///
/// The label is copied first and that copy renamed last, so after a crash the next start finishes this. Most seats may
/// rewind at one moment, and under new ids they would leave no quorum.
pub(crate) fn rewind(path: &Path, root: RootKey) -> io::Result<()> {
    Label::expect(path, root)?;
    replace(&path.join(REWINDING), &fs::read(path.join(LABEL))?)?;
    finish_rewind(path, root)
}

fn finish_rewind(path: &Path, root: RootKey) -> io::Result<()> {
    if path.join(LABEL).exists() || Flaw::recorded(path).is_some() {
        set_aside(path, Flaw::Forked, REWOUND)?;
    }
    let _folder = Folder::draft(path, root, RaftId::NOBODY, None, lock(path)?)?;
    fs::rename(path.join(REWINDING), path.join(LABEL))?;
    disk::sync_folder(path)?;
    end_draft(path)
}

fn end_draft(path: &Path) -> io::Result<()> {
    remove(&path.join(DRAFT))?;
    disk::sync_folder(path)
}

/// Makes the folder if it isn't there. Fails with `ResourceBusy` while it is open.
pub fn lock(path: &Path) -> io::Result<Arc<Jobs>> {
    disk::create_folder(path)?;
    let jobs = Jobs::lock(path)?;
    sync_links(path).map(|()| jobs)
}

/// Gives the store's last jobs some seconds to let go of the folder.
pub async fn await_closed(path: &Path) {
    let closed = async {
        while lock(path).is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(10), closed).await.ok();
}

/// The note is written first and moved last, so after a crash this is done again.
///
/// Contents that were set aside earlier may be the more complete, and stay. The latest then go into `again/` there,
/// and so on, since any of them may hold entries that no other folder has.
fn set_aside(path: &Path, flaw: Flaw, why: &str) -> io::Result<()> {
    let _lock = lock(path)?;
    flaw.record(path, why)?;
    let note = flaw.note();
    let mut aside = path.join(flaw.name());
    let is_taken =
        |aside: &Path| PARTS.iter().any(|part| path.join(part).exists() && aside.join(part).exists());
    while aside.join(&note).exists() || is_taken(&aside) {
        // Without its note, a second run could put the remaining parts here.
        if !aside.join(&note).exists() {
            flaw.record(&aside, "its note was lost")?;
        }
        aside.push(AGAIN);
    }
    disk::create_folder(&aside)?;
    for part in [LABEL, MARK, COPY_IDS, STAMP, SEEN, STARTS, SUPERSEDED, UNREFUSED]
        .into_iter()
        .chain(PARTS)
        .chain([&note[..]])
        .filter(|part| path.join(part).exists())
    {
        remove(&aside.join(part))?;
        fs::rename(path.join(part), aside.join(part))?;
        disk::sync_folder(&aside)?;
        disk::sync_folder(path)?;
    }
    Ok(())
}

/// Tells damage, whose remedy is a restore, from any other reason why a folder doesn't open.
pub fn refusal(path: &Path, error: io::Error) -> ReplicaError {
    match damage(&error) {
        Some(why) => ReplicaError::Damaged(path.into(), why),
        None => ReplicaError::Folder(path.into(), error),
    }
}

/// Founds a new log in an empty data folder. Do this once on each of the first replicas, and never again.
///
/// No replica does it by itself, so emptied disks can't start a second history under the same keys.
pub fn create(config: &ReplicaConfig) -> Result<(), ReplicaError> {
    let (credentials, seat) = config.identify()?;
    if credentials.certificate().roster() != Roster::FOUNDING {
        return Err(ReplicaError::Config(
            "this log has been founded already; start the replica without --create".into(),
        ));
    }
    let cluster = credentials.certificate().cluster();
    let path = &config.data_dir;
    let found = || {
        let jobs = lock(path)?;
        if Label::read(path, cluster.root)?.is_some() {
            return Err(io::Error::other("it is in use already; --create needs an empty folder"));
        }
        // Every founder writes the same entry, which is why it names no addresses.
        let members: BTreeMap<_, _> =
            (0..cluster.replicas).map(|s| (RaftId::founder(s), Member::default())).collect();
        let membership =
            Membership::new(vec![members.keys().copied().collect()], members).map_err(io::Error::other)?;
        let log_id = LogId::new(LeaderId { term: 0, node_id: RaftId::founder(0) }, 0);
        let first = RaftEntry { log_id, payload: EntryPayload::Membership(membership) };
        let _folder = Folder::prepare(path, cluster.root, RaftId::founder(seat), Some(first), jobs)?;
        Stamp::of(config, seat, &Lineage::Founded).renew()
    };
    found().map_err(|error| refusal(path, error))
}
