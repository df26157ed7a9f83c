//! Restoring a log from one copy of a data folder.

use std::{collections::BTreeMap, io};

use blindnotary_net::disk;
use blindnotary_trust::{RootKey, canonical};
use openraft::{EntryPayload, LogIdOptionExt, StorageHelper, storage::RaftLogStorage};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    archive::Stretch,
    files,
    folder::{self, Flaw, Folder, MARK},
    host_note,
    label::Label,
    mark::Mark,
    seen::SEEN,
    stamp::Stamp,
    starts::STARTS,
    superseded::SUPERSEDED,
};
use crate::{
    config::ReplicaConfig,
    consensus::lineage::Lineage,
    error::ReplicaError,
    raft::types::{LogId, Membership, RaftEntry, Roster},
    replica::clock::WallClock,
};

/// How far an adopted copy goes. Whatever the log confirmed after that is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Adopted {
    /// The number of entries.
    pub entries: u64,
    /// Log time at its end, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// Whether it once went further, or can't tell: it has lost its newest batches, or the file that marks them.
    pub is_cut_short: bool,
    /// Whether the restore could be noted in the folder of the credentials. Only then does this host know an earlier
    /// data folder that returns.
    pub is_noted: bool,
}

/// Checks every file of a data folder, and makes it this replica's part in a new history that goes on from it.
///
/// This restores a log that has lost a majority of its disks. That history begins once enough seats have adopted the
/// same copy and started. Entries that the copy lacks stay lost. `clock` tells this restore from earlier ones.
pub async fn adopt(config: &ReplicaConfig, clock: WallClock) -> Result<Adopted, ReplicaError> {
    let (credentials, seat) = config.identify()?;
    claim(config, credentials.root(), seat, clock)
        .await
        .map_err(|error| folder::refusal(&config.data_dir, error))
}

async fn claim(config: &ReplicaConfig, root: RootKey, seat: u8, clock: WallClock) -> io::Result<Adopted> {
    let path = &config.data_dir;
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
    let last = folder.raft_log.last();
    let rosters = StorageHelper::new(&mut folder.raft_log, &mut folder.machine).get_membership().await;
    let roster = rosters.map_err(io::Error::other)?.effective().clone();
    let id = roster.get_joint_config().last().into_iter().flatten().find(|id| id.seat() == seat);
    let id = *id.ok_or_else(|| io::Error::other("its log has no voter in this seat"))?;
    let closing = last.max(applied).and_then(|end| end_swap(&roster, end));
    folder.apply_rest().await?;
    let head = folder.ledger.head();
    let is_cut_short =
        Mark::open(&path.join(MARK), false).map_or(true, |mark| mark.last() > last.max(applied));

    let end = closing.as_ref().map(|entry| entry.log_id).or(last.max(applied));
    let end = end.map(|id| (id.leader_id.term, id.leader_id.node_id, id.index));
    let copy = xxh3_64(&canonical::encode(&(end, &head))) >> 1;
    let heard = folder.superseded.take().filter(|later| later.has_plausible_date(seat));
    let known = [Some(label.lineage), heard, host_note::read(config)];
    let (now_ms, random) = (clock.now_ms(), rand::random());
    let token = known.iter().flatten().map(|known| known.next_token(seat, now_ms, random)).fold(0, u64::max);
    let lineage = Lineage::Adopted { copy, token };
    // The label comes first, so that no crash leaves a shortened log in its old history.
    Label::write(path, root, id, lineage.clone())?;
    // What the replicas of the earlier history said of each other has no bearing on the new one.
    [SEEN, STARTS, SUPERSEDED].iter().try_for_each(|name| files::remove(&path.join(name)))?;
    let is_noted = host_note::write(config, &lineage).is_ok();
    if let Some(entry) = closing {
        folder.raft_log.extend(applied, entry).await?;
    }
    Mark::create(&path.join(MARK), folder.raft_log.last())?;
    Stamp::of(config, seat).renew(&lineage)?;
    Flaw::forget(path)?;
    disk::sync_folder(path)?;
    Ok(Adopted { entries: head.checkpoint.size, time_ms: head.time_ms, is_cut_short, is_noted })
}

/// The entry after `end` that completes a seat's swap, if the copy stops in the middle of one. Every seat makes the same.
///
/// That seat has two Raft ids, and only one gets a holder. The other's set of voters would be a member short.
fn end_swap(roster: &Roster, end: LogId) -> Option<RaftEntry> {
    let [_, voters] = &roster.get_joint_config()[..] else { return None };
    let members =
        roster.nodes().filter(|(id, _)| voters.contains(id)).map(|(id, member)| (*id, member.clone()));
    let membership = Membership::new(vec![voters.clone()], BTreeMap::from_iter(members)).ok()?;
    Some(RaftEntry {
        log_id: LogId::new(end.leader_id, end.index + 1),
        payload: EntryPayload::Membership(membership),
    })
}
