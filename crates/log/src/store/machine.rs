//! Raft's state machine: applies committed batches to the ledger.
//!
//! A snapshot is a few hundred bytes that name a prefix of the ledger. The entries travel separately, and only
//! those that the receiver lacks.

use std::{io, mem::take, path::Path, sync::Arc};

use blindnotary_log_client::Refusal;
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, alias,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};

use super::{
    files::decode,
    ledger::{Head, Ledger, snapshot},
    unrefused::UnrefusedFile,
};
use crate::{
    raft::{
        format,
        types::{LogId, Members, RaftEntry, Types},
    },
    signatures::Checks,
};

type Meta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Head>;

/// A snapshot, as stored and as sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    #[serde(with = "format")]
    pub applied: Option<LogId>,
    #[serde(with = "format")]
    pub members: Members,
    pub head: Head,
}

impl Saved {
    /// Reads the snapshot in a ledger's folder, and none of its other files.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let stored = snapshot::Snapshot::read(folder)?;
        let Applied { last, members } = decode(&stored.note)?;
        Ok(Self { applied: last, members, head: stored.head })
    }
}

/// The part of a snapshot that the ledger keeps for Raft.
#[derive(Default, Serialize, Deserialize)]
pub struct Applied {
    #[serde(with = "format")]
    last: Option<LogId>,
    #[serde(with = "format")]
    members: Members,
}

impl Applied {
    pub fn of(saved: &Saved) -> Self {
        Self { last: saved.applied, members: saved.members.clone() }
    }
}

impl From<Saved> for Snapshot {
    fn from(saved: Saved) -> Self {
        Self {
            meta: Meta { last_log_id: saved.applied, last_membership: saved.members },
            snapshot: saved.head,
        }
    }
}

impl From<Snapshot> for Saved {
    fn from(Snapshot { meta, snapshot }: Snapshot) -> Self {
        Self { applied: meta.last_log_id, members: meta.last_membership, head: snapshot }
    }
}

/// How far the machine has come.
#[derive(Clone, Debug)]
pub struct Progress {
    pub applied: Option<LogId>,
    /// The last entry that carried a time, if one has been applied since the start.
    pub last_batch: Option<LogId>,
    pub members: Arc<Members>,
    pub head: Head,
    /// When it last applied something, if it has since the start.
    pub at: Option<Instant>,
}

pub struct Machine {
    disk: Arc<Disk>,
    members: Members,
    progress: watch::Sender<Progress>,
}

struct Disk {
    ledger: Arc<Ledger>,
    saved: Mutex<Option<Saved>>,
    saving: Mutex<()>,
    unrefused: Mutex<UnrefusedFile>,
}

impl Disk {
    /// A snapshot being built may be overtaken by one being installed, and must not replace it.
    fn save(&self, saved: Saved, write: fn(&Ledger, &Head, &Applied) -> io::Result<()>) -> io::Result<()> {
        let _one_at_a_time = self.saving.lock();
        if self.saved.lock().as_ref().is_none_or(|last| last.applied < saved.applied) {
            write(&self.ledger, &saved.head, &Applied::of(&saved))?;
            *self.saved.lock() = Some(saved);
        }
        Ok(())
    }
}

impl Machine {
    /// Resumes from the snapshot at which the ledger of the data folder `path` has just been opened.
    pub fn new(path: &Path, ledger: Arc<Ledger>, Applied { last: applied, members }: Applied) -> Self {
        let head = ledger.head();
        let saved = applied.map(|_| Saved { applied, members: members.clone(), head: head.clone() });
        let progress = watch::Sender::new(Progress {
            applied,
            last_batch: None,
            members: members.clone().into(),
            head,
            at: None,
        });
        let unrefused = Mutex::new(UnrefusedFile::new(path, applied.next_index()));
        let disk = Arc::new(Disk { ledger, saved: Mutex::new(saved), saving: Mutex::default(), unrefused });
        Self { disk, members, progress }
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    fn publish(&self, applied: Option<LogId>, last_batch: Option<LogId>) {
        let head = self.disk.ledger.head();
        let at = Some(Instant::now());
        self.progress.send_modify(|last| {
            let is_same = last.members.log_id() == self.members.log_id();
            let members = if is_same { last.members.clone() } else { self.members.clone().into() };
            *last = Progress { applied, last_batch: last_batch.or(last.last_batch), members, head, at }
        });
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Head;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Members)> {
        Ok((self.progress.borrow().applied, self.members.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.try_ready_chunks(4);
        while let Some(chunk) = chunks.next().await {
            let (mut entries, responders): (Vec<_>, Vec<_>) =
                chunk.map_err(|error| error.1)?.into_iter().unzip();
            let mut last_batch = None;
            for entry in &entries {
                match &entry.payload {
                    EntryPayload::Membership(members) => {
                        self.members = Members::new(Some(entry.log_id), members.clone())
                    }
                    EntryPayload::Normal(_) => last_batch = Some(entry.log_id),
                    EntryPayload::Blank => {}
                }
            }
            let last = entries.last().map(|entry| entry.log_id);
            let (disk, mut verdicts) = (self.disk.clone(), Vec::new());
            let apply =
                move || apply_batches(&disk, &mut entries, &mut verdicts).map(|()| take(&mut verdicts));
            let verdicts = self.disk.ledger.jobs.run_past_damage(apply).await?;
            self.publish(last, last_batch);
            for (responder, verdicts) in responders.into_iter().zip(verdicts) {
                if let Some(responder) = responder {
                    responder.send(verdicts);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        let Progress { applied, head, .. } = self.progress.borrow().clone();
        Builder { disk: self.disk.clone(), saved: Saved { applied, members: self.members.clone(), head } }
    }

    async fn install_snapshot(&mut self, meta: &Meta, head: Head) -> io::Result<()> {
        let disk = self.disk.clone();
        let saved = Saved::from(Snapshot { meta: meta.clone(), snapshot: head });
        self.disk.ledger.jobs.run_past_damage(move || disk.save(saved.clone(), Ledger::install)).await?;
        self.members = meta.last_membership.clone();
        self.publish(meta.last_log_id, None);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.disk.saved.lock().clone().map(Snapshot::from))
    }
}

/// Adds a list of verdicts for each Raft entry. After a failure, a second call goes on where those end.
fn apply_batches(
    Disk { ledger, unrefused, .. }: &Disk,
    entries: &mut [RaftEntry],
    verdicts: &mut Vec<Vec<Result<u64, Refusal>>>,
) -> io::Result<()> {
    let begin = |entry: &mut RaftEntry| match &mut entry.payload {
        EntryPayload::Normal(batch) => Some((batch.time_ms, batch.check(|id| ledger.recent_key(id)))),
        _ => None,
    };
    let batches: Vec<Option<(u64, Arc<Checks>)>> = entries.iter_mut().map(begin).collect();
    for (number, batch) in batches.iter().enumerate().skip(verdicts.len().saturating_sub(1)) {
        if number == verdicts.len() {
            verdicts.push(Vec::new());
            batch.iter().for_each(|(time_ms, _)| ledger.advance(*time_ms));
        }
        for case in batch.iter().flat_map(|(_, checks)| checks.cases()).skip(verdicts[number].len()) {
            verdicts[number].push(ledger.apply(case)?);
        }
        if !verdicts[number].is_empty() {
            unrefused.lock().note(entries[number].log_id, verdicts[number].iter().any(Result::is_err));
        }
    }
    Ok(())
}

pub struct Builder {
    disk: Arc<Disk>,
    saved: Saved,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Head;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let disk = self.disk.clone();
        let saved = self.saved.clone();
        self.disk.ledger.jobs.run_past_damage(move || disk.save(saved.clone(), Ledger::save)).await?;
        Ok(self.saved.clone().into())
    }
}
