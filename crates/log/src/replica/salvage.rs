//! Keeps the confirmed entries that this replica holds and the log lacks, as after the word that its seat was gone.
//!
//! If what it knows to be committed is not in the log, its whole folder goes to `forked/`. Its last batches may have
//! been confirmed without its knowledge. So if the log has resumed without this disk's testimony, it copies those before a
//! leader can overwrite them, and once it has caught up keeps in `lost/` what the log lacks of them. It does the same for
//! segments that an unfinished catch-up had copied.
//!
//! Whatever else a leader replaces was not confirmed in that place, and goes to [`overwritten`] without an alarm.

use std::{convert::Infallible, io, path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::protocol::status::State;
use blindnotary_trust::{Checkpoint, Entry};
use futures::TryFutureExt;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader, raft::AppendEntriesRequest};
use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};

use super::{
    core::{Core, Halt},
    issuer::Issuer,
    rollback::catch_up,
};
use crate::{
    protocol::{Reply, Request, peer::RaftRequest},
    raft::types::{LeaderId, LogId, RaftEntry, RaftId, Types},
    store::{
        files::damage,
        folder::Flaw,
        ledger::{Ledger, preview::Preview},
        lost::{self, Unchecked, not_in},
        machine::Progress,
        overwritten,
        raft_log::RaftLog,
        seen::{self, Seen},
        signers::Signers,
    },
};

const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
const FORKED: &str = "it holds confirmed entries that the log lacks";

pub(super) struct Salvage {
    core: Arc<Core>,
    folder: PathBuf,
    log: RaftLog,
    /// The term of the latest outage for which the last batches are safe.
    kept_for: Mutex<u64>,
    /// The leader for which the unconfirmed batches were last kept. Locked while `overwritten/` is changed.
    overwriter: Mutex<Option<LeaderId>>,
    has_kept: Notify,
}

impl Salvage {
    pub fn new(core: Arc<Core>, folder: PathBuf, log: RaftLog) -> Self {
        Self {
            core,
            folder,
            log,
            kept_for: Mutex::default(),
            overwriter: Mutex::default(),
            has_kept: Notify::new(),
        }
    }

    /// Must pass before Raft sees a leader's message. Raft would take a committed batch for the leader's unseen, and
    /// drop any other that the leader lacks.
    pub async fn guard(&self, message: &RaftRequest) -> Result<(), String> {
        let core = &self.core;
        let own @ Seen { applied, .. } = committed(core);
        // Along one log, ids grow with the index. So a batch that breaks that order with a committed one is of another log.
        let is_out_of_order = |id: LogId, last: LogId| id.index.cmp(&last.index) != id.cmp(&last);
        let replaces = |id: LogId| self.log.id_at(id.index).is_some_and(|held| held != id);
        let overrules = |id: LogId| {
            applied.is_some_and(|last| is_out_of_order(id, last) || id.index <= last.index && replaces(id))
        };
        let (leader, differs, overwrites) = match message {
            RaftRequest::Append(request) => {
                let ids = || {
                    request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id))
                };
                let overrules_members = match ids().find(|id| replaces(*id)) {
                    Some(id) => Some(id.index) <= committed_members(core).await,
                    None => false,
                };
                (request.vote, overrules_members || ids().any(overrules), ids().any(replaces))
            }
            RaftRequest::Install(leader, saved) => {
                let differs = saved.applied.is_some_and(overrules)
                    || saved.applied > applied
                        && (saved.head.checkpoint.size < own.size
                            || has_tree(core, leader.leader_id.node_id, own).await == Some(false));
                // A snapshot that doesn't end in this log takes the place of all of it.
                (*leader, differs, saved.applied.is_some_and(|id| self.log.id_at(id.index) != Some(id)))
            }
            _ => return Ok(()),
        };
        // Its heartbeats are refused too, or they could keep it in a place where it can commit nothing.
        let differs = differs || core.waiting.lock().rival == Some(leader.leader_id);
        // A leader that has been replaced is refused by Raft, and its log proves nothing.
        if differs && core.testimony().await.is_some_and(|own| own.vote.leader_id <= leader.leader_id) {
            give_way(core, leader.leader_id, own);
            return Err(FORKED.into());
        }
        core.waiting
            .lock()
            .rival
            .take_if(|rival| rival.node_id.seat() != leader.leader_id.node_id.seat() || core.is_fresh());
        let fail = |error: io::Error| core.fail(error).to_string();
        self.keep_last_batches().await.map_err(fail)?;
        if overwrites {
            self.keep_unconfirmed(leader.leader_id).await.map_err(fail)?;
        }
        Ok(())
    }

    /// Copies the entries that it doesn't know to be committed, once for each leader that is about to replace any.
    async fn keep_unconfirmed(&self, leader: LeaderId) -> io::Result<()> {
        let mut overwriter = self.overwriter.lock().await;
        let confirmed = committed(&self.core).applied;
        if *overwriter != Some(leader) && self.log.last() > confirmed {
            let (batches, signers) = self.unapplied().await?;
            let (folder, ledger) = (self.folder.clone(), self.core.ledger.clone());
            let keep = move || {
                let mut entries = Vec::new();
                for batch in accepted(&ledger, &batches)? {
                    // An attestation needs its key, which the ledger may not show yet.
                    let is_needed = |entry: &Entry| {
                        Some(batch.id) > confirmed || matches!(entry, Entry::KeyRegistered(_))
                    };
                    entries.extend(batch.entries.into_iter().filter(is_needed));
                }
                overwritten::keep(&folder, &ledger, leader.term, &entries, signers.clone())
            };
            self.core.ledger.jobs.run_past_damage(keep).await?;
            self.has_kept.notify_one();
            *overwriter = Some(leader);
        }
        Ok(())
    }

    /// The batches that it hasn't applied, and who may have signed for them.
    async fn unapplied(&self) -> io::Result<(Vec<RaftEntry>, Signers)> {
        let first = self.core.progress.borrow().applied.next_index();
        let mut signers = Signers::after(&self.core.progress.borrow());
        let batches = self.log.clone().try_get_log_entries(first..).await?;
        for entry in &batches {
            if let EntryPayload::Normal(batch) = &entry.payload {
                signers.learn(batch.entries());
            }
        }
        Ok((batches, signers))
    }

    /// How much of what `request` calls committed this log holds. Raft would remember the rest, and if those batches
    /// were then lost, it would take the ones that get their places for committed.
    pub fn held_commit(&self, request: &AppendEntriesRequest<Types>) -> Option<LogId> {
        let is_leaders =
            |last: &LogId| last.leader_id == request.vote.leader_id || Some(*last) == request.prev_log_id;
        request.leader_commit.min(self.log.last().filter(is_leaders))
    }

    /// Copies the batches that it hasn't applied, once for each time that the log has resumed without regard to them.
    pub async fn keep_last_batches(&self) -> io::Result<()> {
        let Some(term) = self.core.peers.register.lock().passed_over_at() else { return Ok(()) };
        let mut kept_for = self.kept_for.lock().await;
        if *kept_for < term && self.log.last().is_some_and(|last| last.leader_id.term <= term) {
            let (batches, signers) = self.unapplied().await?;
            let (folder, ledger) = (self.folder.clone(), self.core.ledger.clone());
            let keep = move || {
                lost::keep_unchecked(
                    &folder,
                    term,
                    &with_keys(&ledger, accepted(&ledger, &batches)?)?,
                    Some(signers.clone()),
                )
            };
            self.core.ledger.jobs.run_past_damage(keep).await?;
            self.has_kept.notify_one();
        }
        *kept_for = term.max(*kept_for);
        Ok(())
    }

    /// Checks the batches that were kept, by this process or an earlier one.
    pub async fn check_kept(self: Arc<Self>, issuer: Issuer) {
        loop {
            if let Err(error) = self.check_all(&issuer).and_then(|()| self.prune_overwritten(&issuer)).await {
                self.core.fail(error);
                return;
            }
            self.has_kept.notified().await;
        }
    }

    async fn prune_overwritten(&self, issuer: &Issuer) -> io::Result<()> {
        let (ledger, folder) = (&self.core.ledger, self.folder.clone());
        if ledger.jobs.run(move || overwritten::lists(&folder)).await?.is_empty() {
            return Ok(());
        }
        apply_all(&self.core, issuer).await;
        let (_none_is_added, folder) = (self.overwriter.lock().await, self.folder.clone());
        ledger.run(move |ledger| overwritten::prune(&folder, ledger)).await
    }

    async fn check_all(&self, issuer: &Issuer) -> io::Result<()> {
        let (jobs, folder) = (&self.core.ledger.jobs, self.folder.clone());
        let list = move || lost::keep_unlisted(&folder).and_then(|()| lost::unchecked_terms(&folder));
        for term in jobs.run(list).await? {
            // From then on the ledger has all that the log kept from before the outage. An epoch that came since, and
            // whose terms may be lower, kept no more.
            let is_current = |progress: &Progress| {
                let is_of_this_epoch = self.core.peers.register.lock().resumed_at() >= Some(term);
                progress.at.is_some()
                    && progress.applied.is_some_and(|id| id.leader_id.term > term || !is_of_this_epoch)
            };
            while self.core.caught_up.get().is_none() || !is_current(&self.core.progress.borrow()) {
                sleep(PAUSE).await;
            }
            // Some of the batches may only have been on their way.
            apply_all(&self.core, issuer).await;
            let folder = self.folder.clone();
            let batches = jobs.run(move || lost::read_unchecked(&folder, term)).await;
            let folder = self.folder.clone();
            if let Some(why) = batches.as_ref().err().and_then(damage) {
                tracing::error!(
                    why,
                    "entries that the log may have lost are damaged; they are kept in lost/"
                );
                jobs.run(move || lost::settle_unread(&folder, term)).await?;
                continue;
            }
            let lacking = self.lacking(batches?).await?;
            let entries = lacking.len();
            jobs.run(move || lost::settle(&folder, term, &lacking)).await?;
            if entries > 0 {
                tracing::error!(
                    term, entries,
                    kept = %self.folder.join("lost").display(),
                    "the log went on without this disk, and lacks entries that it held and that may have been \
                     confirmed; log them again with `blindnotary log recover`"
                );
            }
        }
        Ok(())
    }

    /// The entries of `batches` that the log lacks.
    async fn lacking(&self, batches: Vec<Unchecked>) -> io::Result<Vec<Entry>> {
        let entries: Vec<_> = batches.into_iter().flat_map(|batch| batch.entries).collect();
        let ledger = self.core.ledger.clone();
        self.core.ledger.jobs.run_past_damage(move || not_in(&ledger, &entries)).await
    }
}

/// What `batches` would add to the ledger. No other entry of theirs can have had a receipt.
fn accepted(ledger: &Ledger, batches: &[RaftEntry]) -> io::Result<Vec<Unchecked>> {
    let mut preview = Preview::of(ledger)?;
    let mut accepted = Vec::new();
    for entry in batches {
        if let EntryPayload::Normal(batch) = &entry.payload {
            accepted
                .push(Unchecked { id: entry.log_id, entries: preview.apply(batch.time_ms, batch.cases())? });
        }
    }
    accepted.retain(|batch| !batch.entries.is_empty());
    Ok(accepted)
}

/// Joins `batches` into one, with the keys that their attestations name. The ledger may be set aside before they are checked.
fn with_keys(ledger: &Ledger, batches: Vec<Unchecked>) -> io::Result<Vec<Unchecked>> {
    let Some(id) = batches.last().map(|batch| batch.id) else { return Ok(batches) };
    let entries = Vec::from_iter(batches.into_iter().flat_map(|batch| batch.entries));
    Ok(vec![Unchecked { id, entries: not_in(ledger, &entries)? }])
}

/// Returns once the ledger has all that the log had taken before this call.
async fn apply_all(core: &Core, issuer: &Issuer) {
    while core.caught_up.get().is_none() || catch_up(core, issuer).await.is_none() {
        sleep(PAUSE).await;
    }
}

/// Keeps in `lost/` what the log lacks of the segments that were copied ahead of the ledger's head.
pub(super) async fn check_copied(core: Arc<Core>, issuer: Issuer) {
    let Err(error) = watch_copied(&core, &issuer).await;
    core.fail(error);
}

async fn watch_copied(core: &Core, issuer: &Issuer) -> io::Result<Infallible> {
    let ledger = &core.ledger;
    let mut is_due = ledger.run(lost::has_loose_segments).await?;
    loop {
        sleep(PAUSE).await;
        is_due |= ledger.take_has_dropped();
        if !core.state().is_current() || !std::mem::take(&mut is_due) && !ledger.is_sealed_ahead() {
            continue;
        }
        let copied = ledger.sealed_size();
        apply_all(core, issuer).await;
        ledger.run(move |ledger| ledger.drop_unreached(copied)).await?;
        let settle = |ledger: Arc<Ledger>| move || lost::settle_dropped(&ledger);
        while let Some(lacks_any) = ledger.jobs.run_past_damage(settle(ledger.clone())).await? {
            if lacks_any {
                tracing::error!(
                    "the log lacks confirmed entries that this replica had copied; they are kept in lost/, so log \
                     them again with `blindnotary log recover`"
                );
            }
        }
    }
}

/// Whether `leader`, which has just committed a batch, has all that this folder has seen committed. If it says that it
/// hasn't, the replica halts to set the folder aside.
pub(super) async fn may_follow(core: &Core, leader: RaftId) -> bool {
    let has_all = has_tree(core, leader, committed(core)).await;
    if has_all == Some(false) {
        fork(core);
    }
    has_all == Some(true)
}

/// Keeps the file `seen` up to date.
pub(super) async fn note_commits(core: Arc<Core>, folder: PathBuf) {
    let mut noted = core.seen.map(|seen| seen.root);
    loop {
        sleep(PAUSE).await;
        let (tree, folder) = (committed(&core), folder.clone());
        if core.caught_up.get().is_some()
            && noted.replace(tree.root) != Some(tree.root)
            && let Err(error) = core.ledger.jobs.run(move || seen::write(&folder, tree)).await
        {
            core.fail(error);
            return;
        }
    }
}

/// The most that this folder holds and knows to be committed. After a start the ledger shows only its snapshot, until a
/// leader says more.
fn committed(core: &Core) -> Seen {
    let progress = core.progress.borrow();
    let Checkpoint { size, root } = progress.head.checkpoint;
    let shown = Seen { epoch: core.epoch_number(), size, root, applied: progress.applied };
    let is_held = |seen: &Seen| seen.epoch == shown.epoch && seen.applied <= core.found.last;
    core.seen.filter(|seen| is_held(seen) && seen.size > size).unwrap_or(shown)
}

/// The index of the last change of members that Raft takes for committed. After a start that may be beyond what the ledger
/// shows, since a change is logged only once the one before it is committed.
async fn committed_members(core: &Core) -> Option<u64> {
    core.raft()
        .ok()?
        .with_raft_state(|state| state.membership_state.committed().log_id().index())
        .await
        .ok()?
}

/// Whether the ledger of `replica` begins with `tree`. `None` if it doesn't say.
async fn has_tree(core: &Core, replica: RaftId, tree: Seen) -> Option<bool> {
    if tree.size == 0 {
        return Some(true);
    }
    match core.peers.shared(replica).ask(Request::Root(tree.size), PATIENCE).await {
        Ok(Reply::Root(root)) => Some(root == Some(tree.root)),
        _ => None,
    }
}

/// Sets the folder aside if the log goes on without `own`: by the operator's word, or because `leader` commits without
/// this replica. Otherwise the leader's may be the only disk of its history, and this replica waits.
fn give_way(core: &Core, leader: LeaderId, own: Seen) {
    let word = core.peers.register.lock().latest_word();
    let is_given_up = own.applied.is_some_and(|id| word >= Some(id.leader_id.term));
    if is_given_up || core.peers.health(leader.node_id).is_some_and(|health| health.state == State::Leader) {
        fork(core);
    } else {
        core.waiting.lock().rival = Some(leader);
    }
}

pub(super) fn fork(core: &Core) {
    core.halt(Halt::Flawed(Flaw::Forked, format!("{FORKED}; log them again with `blindnotary log recover`")));
}

#[cfg(test)]
mod tests {
    use std::fs;

    use blindnotary_trust::{LostEntry, testing::Fleet};

    use super::*;
    use crate::{raft::types::Batch, store::folder};
    use blindnotary_log_client::Reader;
    use blindnotary_log_tools::LostSource;

    /// A replica's last batch has a new commitment, a rival of that, and a rival of a sealed one. The log goes on without
    /// any of its entries. Checks what `log recover` then reads in `lost/`.
    async fn keeps_only_the_new_commitment(segment_is_damaged: bool) {
        let fleet = Fleet::new();
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (own, other, root) = (own.path(), other.path(), fleet.root.key());
        for path in [own, other] {
            Ledger::create(&path.join("entries"), 4, &()).unwrap();
        }
        let open = |path: &std::path::Path| {
            Ledger::open::<()>(&path.join("entries"), root, folder::lock(path).unwrap()).unwrap().0
        };
        let commit = |session, byte| Entry::Commitment { session, digest: [byte; 32] };
        let [new, logged @ ..] = [0; 40].map(|time_ms| fleet.session(time_ms));
        let ledger = open(own);
        for session in logged {
            ledger.apply(&commit(session, 1)).unwrap().unwrap();
        }
        ledger.save(&ledger.head(), &()).unwrap();
        drop(ledger);
        let ledger = open(own);
        let batch = Batch::new(0, vec![commit(new, 1), commit(new, 2), commit(logged[0], 2)]);
        let last = RaftEntry {
            log_id: LogId::new(LeaderId { term: 1, node_id: RaftId::founder(0) }, 1),
            payload: EntryPayload::Normal(batch),
        };
        let last = [last];
        if segment_is_damaged {
            let segment = own.join("entries/segments/000000");
            let sound = fs::read(&segment).unwrap();
            fs::write(&segment, vec![0; sound.len()]).unwrap();
            assert!(
                accepted(&ledger, &last).is_err_and(|error| damage(&error).is_some()),
                "it waits for the mend"
            );
            fs::write(&segment, sound).unwrap();
        }
        lost::keep_unchecked(own, 7, &accepted(&ledger, &last).unwrap(), None).unwrap();
        let kept = lost::read_unchecked(own, 7).unwrap().remove(0).entries;
        lost::settle(own, 7, &not_in(&open(other), &kept).unwrap()).unwrap();

        // Only a whole data folder is compared with the log, so this reader is never used.
        let unused = Reader::new("127.0.0.1:0", root);
        let mut source = LostSource::open(&own.join("lost"), root, &unused).await.unwrap();
        let found = source.next().await.unwrap().unwrap().entries;
        let found: Vec<_> = found.iter().map(LostEntry::original).collect();
        assert_eq!(found[0], commit(new, 1));
        assert!(!found.contains(&commit(logged[0], 2)), "the sealed commitment's rival is left out");
        assert_eq!(found.len(), 1);
    }

    #[tokio::test]
    async fn a_kept_attestation_has_its_key_though_the_ledger_was_rebuilt_before_the_check() {
        let fleet = Fleet::new();
        let (dirs, root) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), fleet.root.key());
        let [own, rebuilt] = dirs.each_ref().map(|dir| {
            let path = dir.path().join("entries");
            Ledger::create(&path, 4, &()).unwrap();
            Ledger::open::<()>(&path, root, folder::lock(dir.path()).unwrap()).unwrap().0
        });
        own.apply(&Entry::KeyRegistered(fleet.signing_key.certificate().clone().into())).unwrap().unwrap();
        let (session, digest) = (fleet.session(0), [1; 32]);
        let batch = Unchecked {
            id: LogId::new(LeaderId { term: 1, node_id: RaftId::founder(0) }, 1),
            entries: vec![Entry::Commitment { session, digest }, fleet.signing_key.attest(session, digest)],
        };
        lost::keep_unchecked(dirs[1].path(), 7, &with_keys(&own, vec![batch]).unwrap(), None).unwrap();
        let kept = lost::read_unchecked(dirs[1].path(), 7).unwrap().remove(0).entries;
        lost::settle(dirs[1].path(), 7, &not_in(&rebuilt, &kept).unwrap()).unwrap();
        let mut source = LostSource::open_whole(&dirs[1].path().join("lost"), root).await.unwrap();
        let found = source.next().await.unwrap().unwrap();
        assert_eq!((found.entries.len(), found.keyless), (2, 0));
    }

    #[tokio::test]
    async fn no_refused_commitment_is_kept_for_recovery() {
        keeps_only_the_new_commitment(false).await;
    }

    #[tokio::test]
    async fn a_damaged_ledger_keeps_no_refused_commitment_for_recovery() {
        keeps_only_the_new_commitment(true).await;
    }
}
