//! Restoring a log from one copy of a data folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use blindnotary_log::{
    ReplicaConfig, ReplicaError,
    consensus::lineage::Lineage,
    raft::{
        plan::{self, Plan},
        types::{LogId, Member, Members, Membership, RaftEntry, RaftId},
    },
    store::{
        archive::Stretch,
        files,
        folder::{self, COPY_IDS, Flaw, Folder, MARK},
        label::Label,
        mark::Mark,
        nonce,
        seen::SEEN,
        stamp::Stamp,
        starts::STARTS,
        unrefused::UNREFUSED,
        unsigned::SUPERSEDED,
    },
};
use blindnotary_log_client::epochs::Seats;
use blindnotary_net::disk::{self, Existing};
use blindnotary_trust::{
    Certificate, Checkpoint, Epoch, FolderNonce, PledgedEpoch, PublicKey, Restore, RootKey, canonical,
};
use openraft::{EntryPayload, LogIdOptionExt, StorageHelper, storage::RaftLogStorage};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Why a copy without voters can't be restored.
pub(crate) const NO_LOG: &str = "it holds no log: its replica never joined, or its backup never finished";

/// How far a copy of a data folder goes. A restore from it gives up whatever the log confirmed later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    /// The fleet's root key.
    pub root: RootKey,
    /// Names the folder that was described, so that no other can adopt in its place.
    pub folder: FolderNonce,
    /// The newest key of the replica that described it. Descriptions of release 0.4.0 have none.
    pub key: Option<PublicKey>,
    /// That replica's keys in earlier rosters. Descriptions of releases up to 0.5.0 list none.
    #[serde(default)]
    pub earlier_keys: Vec<PublicKey>,
    /// The latest roster that the copy knows to have signed a checkpoint, or 0 if it can't tell.
    #[serde(default)]
    pub begun_roster: u32,
    /// The epoch that the copy is in.
    pub epoch: u32,
    /// The highest epoch that the copy or its host knows the root to have signed.
    pub highest_epoch: u32,
    /// The Raft term at its end. It doesn't tell which of two copies holds more: [`compare`](crate::compare) does.
    pub term: u64,
    /// A hash of where its Raft log ends.
    pub copy: u64,
    /// Log time at its end, in milliseconds since the Unix epoch. If it was rolled back, the time of its latest proof.
    pub ends_ms: u64,
    /// Whether it once went further, or can't tell: it was rolled back, or has lost its newest batches or their mark.
    pub is_cut_short: bool,
    /// Its tree.
    pub checkpoint: Checkpoint,
}

impl Description {
    /// What the root signs at `signed_ms`, to restore the log from this copy.
    pub fn to_restore(&self, signed_ms: u64) -> Restore {
        Restore { checkpoint: self.checkpoint, copy: self.copy, copy_ends_ms: self.ends_ms, signed_ms }
    }

    /// The keys of the replica that described the copy.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.key.iter().chain(&self.earlier_keys).copied()
    }
}

/// Checks every file of a data folder, and says how far it goes. No replica then starts on it until it has adopted an epoch.
///
/// An archive that was copied into the folder is unpacked first.
pub async fn describe(config: &ReplicaConfig) -> Result<Description, ReplicaError> {
    let (keyring, _) = config.load_keys()?;
    let unpacked = crate::archive::unpack_in_place(&config.data_dir, keyring.newest.certificate()).await;
    unpacked.map_err(|error| folder::refusal(&config.data_dir, error))?;
    let copy = Checked::open_own(config, keyring.newest.certificate()).await;
    let copy = copy.and_then(|copy| nonce::fence(&config.data_dir).map(|()| copy));
    let copy = copy.map_err(|error| folder::refusal(&config.data_dir, error))?;
    Ok(Description { earlier_keys: keyring.earlier_keys(), ..copy.description })
}

/// Checks every file of a data folder, and makes it this replica's part in `epoch`, which must name that folder.
///
/// This restores a log that has lost a majority of its disks. The epoch begins once a majority of the seats have adopted
/// it and started. A record works once, since adopting it again would roll its replica back to the epoch's start.
pub async fn adopt(config: &ReplicaConfig, epoch: &Epoch) -> Result<Description, ReplicaError> {
    let (credentials, seat) = config.identify()?;
    let root = credentials.root();
    epoch
        .verify(&root)
        .map_err(|_| ReplicaError::Epoch("this fleet's root didn't sign that epoch".into()))?;
    let own = credentials.certificate().roster();
    if own != epoch.roster {
        return Err(ReplicaError::Epoch(format!(
            "that epoch is for the keys of {}, and this host's newest is of another: {own}",
            epoch.roster
        )));
    }
    let refusal = |error| folder::refusal(&config.data_dir, error);
    let copy = Checked::open_own(config, credentials.certificate()).await.map_err(refusal)?;
    let description = copy.description.clone();
    copy.check_fits(epoch).map_err(ReplicaError::Epoch)?;
    copy.claim(config, seat, epoch).await.map_err(refusal)?;
    Ok(description)
}

/// An open copy whose files are whole.
pub(crate) struct Checked {
    pub folder: Folder,
    pub description: Description,
    /// Whether it keeps a checkpoint that a quorum has signed, and lacks that checkpoint's entries.
    pub is_rolled_back: bool,
    /// What is wrong with the end of its journal, which may hide entries.
    pub bad_end: Option<String>,
    /// The tree of its snapshot, all of which was committed.
    pub saved: Checkpoint,
    /// The number of the roster that signs at its end.
    roster: u32,
    members: Members,
    /// The end of its snapshot.
    applied: Option<LogId>,
    closing: Option<RaftEntry>,
}

impl Checked {
    /// Opens the copy in the data folder, unless lenders may refuse whatever `replica` would sign after it.
    async fn open_own(config: &ReplicaConfig, replica: &Certificate) -> io::Result<Self> {
        let copy = Self::open(&config.data_dir, config, replica).await?;
        if !copy.has_voters() {
            return Err(io::Error::other(NO_LOG));
        }
        let (own, number) = (replica.roster(), copy.roster);
        let mut named = copy.folder.ledger.rosters()?;
        named.extend(
            copy.folder.epoch().filter(|_| copy.folder.lineage.has_begun()).map(|epoch| epoch.roster),
        );
        let has_rival = !named.contains(&own) && named.iter().any(|roster| roster.number == own.number);
        if number > own.number || number == own.number && has_rival {
            return Err(io::Error::other(format!(
                "its log is in roster {number}, and this host's key is of an earlier one, or of another with that \
                 number. If that roster's keys are lost, make the next with `blindnotary log seats COUNT --offline \
                 --after {number}`"
            )));
        }
        Ok(copy)
    }

    pub async fn open(path: &Path, config: &ReplicaConfig, replica: &Certificate) -> io::Result<Self> {
        let root = replica.cluster().root;
        let jobs = folder::lock(path)?;
        let label = Label::read(path, root)?.ok_or_else(|| io::Error::other("it holds no log"))?;
        files::sync_copy(path)?;
        let mut folder = Folder::reopen(path, &label, jobs, |_| Ok(()))?;
        folder.ledger.check_complete()?;
        folder.ledger.begin_scrub()?.1.into_iter().try_for_each(Stretch::verify)?;
        let applied = folder.machine.progress().borrow().applied;
        let last = folder.raft_log.last();
        if last < applied && last.index() > applied.index() {
            // The snapshot overrules these batches. The record that removed them was lost.
            folder.raft_log.truncate_after(applied).await?;
        }
        let last = folder.raft_log.last().max(applied);
        let stored = StorageHelper::new(&mut folder.raft_log, &mut folder.machine).get_membership().await;
        let members = Members::clone(stored.map_err(io::Error::other)?.effective());
        let closing = reseat(&members, Seats::of(replica)).or_else(|| end_swap(&members));
        let plan = Plan::of(&members);
        let roster = plan.seats.roster;
        let members = closing.clone().map_or(members, |closed| Members::new(None, closed));
        let closing = last.zip(closing).map(|(end, membership)| RaftEntry {
            log_id: LogId::new(end.leader_id, end.index + 1),
            payload: EntryPayload::Membership(membership),
        });
        let saved = folder.ledger.head().checkpoint;
        folder.apply_rest().await?;
        let head = folder.ledger.head();
        let lacked =
            folder.lacked.as_ref().filter(|it| it.checkpoint.verify(&root, &it.cosignatures).is_ok());
        let is_rolled_back =
            lacked.map(|it| folder.ledger.begins_with(&it.checkpoint)).transpose()? == Some(false);
        // Log time went on after the rollback, so it lies beyond the entries that are missing.
        let ends_ms = match is_rolled_back {
            true => folder.ledger.latest_attested()?.time_ms().min(head.time_ms),
            false => head.time_ms,
        };

        let end = closing.as_ref().map(|entry| entry.log_id).or(last);
        let end = end.map(|id| (id.leader_id.term, id.leader_id.node_id, id.index));
        let epoch = label.record.as_ref().map_or(0, |record| record.epoch.number);
        let end_check = Mark::open(&path.join(MARK)).and_then(|mark| folder.raft_log.check_end(Some(&mark)));
        let bad_end = end_check.err().map(|error| files::damage(&error).unwrap_or_else(|| error.to_string()));
        let description = Description {
            root,
            folder: nonce::draw(path)?,
            key: Some(replica.key()),
            earlier_keys: Vec::new(),
            // Adopting has put the next roster into the plan of a folder whose restore never began.
            begun_roster: if folder.lineage.has_begun() { plan.begun } else { 0 },
            epoch,
            highest_epoch: config.epoch_memory(root).highest_number().max(epoch),
            term: end.map_or(0, |(term, ..)| term),
            // It has 63 bits, to fit a TOML integer.
            copy: xxh3_64(&canonical::encode(&(end, &head))) >> 1,
            ends_ms,
            is_cut_short: is_rolled_back || bad_end.is_some(),
            checkpoint: head.checkpoint,
        };
        Ok(Self { folder, description, is_rolled_back, bad_end, saved, roster, members, applied, closing })
    }

    pub fn has_voters(&self) -> bool {
        self.members.voter_ids().next().is_some()
    }

    fn check_fits(&self, epoch: &Epoch) -> Result<(), String> {
        let (number, &Description { highest_epoch, checkpoint, .. }) = (epoch.number, &self.description);
        // A run that was cut off may be repeated.
        let is_repeated = self.folder.lineage == Lineage::Pending && self.folder.epoch() == Some(epoch);
        if number < highest_epoch || number == highest_epoch && !is_repeated {
            return Err(format!(
                "this host has seen epoch {highest_epoch} already, so it can't adopt epoch {number}. If the log \
                 serves, start this replica with an empty folder. If not, sign a new epoch for every seat"
            ));
        }
        if epoch.restore().is_none_or(|restore| *restore != self.description.to_restore(restore.signed_ms)) {
            return Err(format!(
                "epoch {number} was signed for another copy than this one, which has {} entries. Every seat needs \
                 the very copy that was described, and no replica may have run on it since",
                checkpoint.size
            ));
        }
        if !epoch.folders().contains(&self.description.folder) {
            return Err(format!(
                "epoch {number} was signed for other folders than this one, and works once in each. If the log \
                 serves, start this replica with an empty folder. If not, describe each seat's folder, and sign \
                 a new epoch"
            ));
        }
        Ok(())
    }

    async fn claim(mut self, config: &ReplicaConfig, seat: u8, epoch: &Epoch) -> io::Result<()> {
        let (path, root) = (&config.data_dir, self.description.root);
        let id = self.members.get_joint_config().last().into_iter().flatten().find(|id| id.seat() == seat);
        let id = *id.ok_or_else(|| io::Error::other("its log has no voter in this seat"))?;
        let record = PledgedEpoch::new(epoch.clone(), Vec::new());
        // The label comes first, so that no crash leaves a shortened log in its old history.
        Label::write(path, root, id, Lineage::Pending, Some(record))?;
        // What the replicas of the earlier history said of each other has no bearing on the new one.
        [SEEN, STARTS, SUPERSEDED].iter().try_for_each(|name| files::remove(&path.join(name)))?;
        config.epoch_memory(root).keep_signed(epoch);
        self.folder.accept_end(path).await?;
        // The new history may use the ids of batches that this copy has lost.
        files::remove(&path.join(UNREFUSED))?;
        if let Some(entry) = self.closing {
            self.folder.raft_log.extend(self.applied, entry).await?;
        }
        Mark::create(&path.join(MARK), self.folder.raft_log.last())?;
        let ids = Vec::from_iter(self.members.nodes().map(|(id, _)| *id));
        disk::write(&path.join(COPY_IDS), &files::record(&ids), 0o644, Existing::Replace)?;
        Stamp::of(config, seat, &Lineage::Pending).renew()?;
        Flaw::forget(path)?;
        nonce::unfence(path)?;
        disk::sync_folder(path)
    }
}

/// The membership of `seats`, if the copy is of another roster or stops in the middle of a change. Every seat makes the same.
fn reseat(members: &Members, seats: Seats) -> Option<Membership> {
    (seats.roster > 0 && (Plan::of(members).seats != seats || plan::is_changing(members))).then_some(())?;
    let (voters, plan) = (members.get_joint_config().last()?, Plan { seats, begun: seats.roster });
    let holder = |seat: u8| {
        let known =
            voters.iter().copied().chain(members.nodes().map(|(id, _)| *id)).find(|id| id.seat() == seat);
        let address = known.and_then(|id| members.get_node(&id)?.address.clone());
        (known.unwrap_or(RaftId::founder(seat)), Member { address, plan })
    };
    let holders = BTreeMap::from_iter((0..seats.count).map(holder));
    Membership::new(vec![BTreeSet::from_iter(holders.keys().copied())], holders).ok()
}

/// The membership that completes a seat's swap, if the copy stops in the middle of one. Every seat makes the same.
///
/// That seat has two Raft ids, and only one gets a holder. The other's set of voters would be a member short.
fn end_swap(members: &Members) -> Option<Membership> {
    let [_, voters] = &members.get_joint_config()[..] else { return None };
    let members =
        members.nodes().filter(|(id, _)| voters.contains(id)).map(|(id, member)| (*id, member.clone()));
    Membership::new(vec![voters.clone()], BTreeMap::from_iter(members)).ok()
}
