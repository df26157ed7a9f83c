//! Raft's log.

use std::{fs, path::Path};

use blindnotary_trust::{Entry, testing::Fleet};
use openraft::{
    EntryPayload, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage, RaftLogStorageExt},
};

use super::reopen;
use crate::{
    raft::types::{Batch, LogId, RaftEntry, RaftId, Vote},
    store::{files, folder, raft_log::RaftLog},
};

pub(super) fn id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, RaftId::founder(0)).leader_id, index)
}

pub(super) fn blank(log_id: LogId) -> RaftEntry {
    RaftEntry { log_id, payload: EntryPayload::Blank }
}

#[tokio::test]
async fn it_keeps_appends_truncations_purges_and_the_vote() {
    let dir = tempfile::tempdir().unwrap();
    let root = Fleet::new().root.key();
    let vote = Vote::new_committed(2, RaftId::founder(0));
    let mut log = reopen(dir.path(), root).unwrap().raft_log;
    log.blocking_append((0..500).map(|index| blank(id(1, index)))).await.unwrap();
    log.save_vote(&vote).await.unwrap();
    log.truncate_after(Some(id(1, 299))).await.unwrap();
    log.purge(id(1, 99)).await.unwrap();
    // Not waited for: entries must be readable as soon as they are submitted.
    log.append((300..400).map(|index| blank(id(2, index))), IOFlushed::noop()).await.unwrap();
    for _ in 0..2 {
        let ids: Vec<_> =
            log.try_get_log_entries(100..).await.unwrap().iter().map(|entry| entry.log_id).collect();
        assert_eq!(
            ids,
            (100..400).map(|index| id(if index < 300 { 1 } else { 2 }, index)).collect::<Vec<_>>()
        );
        let state = log.get_log_state().await.unwrap();
        assert_eq!((state.last_purged_log_id, state.last_log_id), (Some(id(1, 99)), Some(id(2, 399))));
        assert_eq!(log.read_vote().await.unwrap(), Some(vote));
        drop(log);
        log = open_alone(dir.path());
    }
    assert!(log.try_get_log_entries(..100).await.unwrap().is_empty());
}

/// Without the ledger, whose snapshot these tests' purges outrun.
fn open_alone(path: &Path) -> RaftLog {
    let jobs = std::iter::repeat_with(|| folder::lock(path)).flatten().next().unwrap();
    RaftLog::open(&path.join("batches"), jobs).unwrap()
}

#[tokio::test]
async fn purged_files_go_and_the_vote_outlives_them() {
    let dir = tempfile::tempdir().unwrap();
    let fleet = Fleet::new();
    let vote = Vote::new_committed(1, RaftId::founder(0));
    let entries = vec![Entry::Commitment { session: fleet.session(0), digest: [1; 32] }; 256];
    let full = |index| RaftEntry {
        log_id: id(1, index),
        payload: EntryPayload::Normal(Batch::new(0, entries.clone())),
    };
    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    log.save_vote(&vote).await.unwrap();
    for first in (0..1800).step_by(600) {
        log.blocking_append((first..first + 600).map(full)).await.unwrap();
    }
    assert_eq!(log.limited_get_log_entries(0, 1800).await.unwrap().len(), 16, "one message's worth");
    log.purge(id(1, 700)).await.unwrap();
    drop(log);

    let mut log = open_alone(dir.path());
    let files: Vec<_> = files::names(&dir.path().join("batches")).unwrap().into_iter().collect();
    assert_eq!(files, ["0000000001", "0000000002", "0000000003"]);
    assert_eq!(log.read_vote().await.unwrap(), Some(vote));
    assert_eq!(log.try_get_log_entries(..).await.unwrap().len(), 1099);
    log.check_joins(Some(id(1, 700))).unwrap();
    log.verify().unwrap();
    fs::remove_file(dir.path().join("batches/0000000001")).unwrap();
    assert!(log.verify().is_err());
    drop(log);
    assert!(open_alone(dir.path()).check_joins(Some(id(1, 700))).is_err());
}

/// A power cut may keep a later part of a write and lose an earlier one.
#[tokio::test]
async fn what_lies_beyond_a_torn_record_never_comes_back() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("batches/0000000000");
    let mut log = reopen(dir.path(), Fleet::new().root.key()).unwrap().raft_log;
    log.blocking_append((0..3).map(|index| blank(id(1, index)))).await.unwrap();
    drop(log);
    let mut bytes = fs::read(&file).unwrap();
    let (second, ()) = files::records(&bytes).collect::<Vec<_>>().into_iter().nth_back(1).unwrap();
    bytes[second.start as usize..second.end as usize].fill(0);
    fs::write(&file, bytes).unwrap();

    let mut log = open_alone(dir.path());
    assert_eq!(log.last(), Some(id(1, 0)));
    log.blocking_append([blank(id(2, 1))]).await.unwrap();
    drop(log);
    assert_eq!(open_alone(dir.path()).last(), Some(id(2, 1)));
}

/// After a failed sync the cache holds bytes that the disk lacks. No test can make a sync fail without root, so this
/// checks that a start reads the journal from the disk, wherever a file that is dropped from the cache is read from there.
#[cfg(target_os = "linux")]
#[test]
fn a_start_takes_the_end_of_the_journal_from_the_disk_and_not_from_the_cache() {
    let reads_disk = |work: &dyn Fn()| {
        let counter = || {
            let counters = fs::read_to_string("/proc/thread-self/io").ok()?;
            counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok())
        };
        let before = counter();
        work();
        counter().zip(before).is_some_and(|(after, before)| after - before > 1 << 20)
    };
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("0000000000");
    fs::write(&file, vec![1; 4 << 20]).unwrap();
    let is_on_a_disk = reads_disk(&|| {
        let open = fs::File::open(&file).unwrap();
        open.sync_all().unwrap();
        rustix::fs::fadvise(&open, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        fs::read(&file).unwrap();
    });
    let start = || drop(RaftLog::open(dir.path(), folder::lock(dir.path()).unwrap()).unwrap());
    assert!(reads_disk(&start) || !is_on_a_disk);
}
