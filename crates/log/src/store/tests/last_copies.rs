//! Folders that hold the last copy of some entries, and are themselves damaged or unfinished.

use std::{fs, path::Path};

use blindnotary_trust::{Entry, LostEntry, RootKey, testing::Fleet};
use openraft::{EntryPayload, storage::RaftLogStorageExt};
use tempfile::TempDir;

use super::{
    MARKED, await_closed,
    damage::{Harm, harm},
    ledger::{apply_all, commitments, open, save, stage},
    raft_log::{blank, id},
    reopen,
};
use crate::{
    raft::types::{Batch, RaftEntry},
    store::{
        folder::{Flaw, Folder, MARK},
        label::LABEL,
        lost_source::{LostSource, LostSourceError},
        mark::Mark,
    },
};

const JOURNAL: &str = "batches/0000000000";
/// Hits the second of three batches.
const MIDDLE: Harm = Harm::Flip(4);

/// A closed folder whose replica has acknowledged three entries, each in a write of its own.
async fn acknowledged(fleet: &Fleet) -> (TempDir, Vec<Entry>) {
    let (dir, entries) = (tempfile::tempdir().unwrap(), commitments(fleet, 3));
    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    for (index, entry) in (0..).zip(&entries) {
        let payload = EntryPayload::Normal(Batch::new(0, vec![entry.clone()]));
        log.blocking_append([RaftEntry { log_id: id(1, index), payload }]).await.unwrap();
    }
    drop(log);
    await_closed(dir.path());
    (dir, entries)
}

/// Has a damaged folder set aside. Gives what `log recover` reads there, and how that ends.
async fn recover(path: &Path, root: RootKey) -> (Vec<Entry>, Result<(), LostSourceError>) {
    assert_eq!(Folder::open_or_repair(path, root, 0).unwrap().1, Some(Flaw::Damaged));
    let mut found = Vec::new();
    let read = async {
        let mut source = LostSource::open_whole(&path.join("damaged"), root).await?;
        while let Some(part) = source.next().await? {
            found.extend(part.entries.iter().map(LostEntry::original));
        }
        Ok(())
    };
    let end = read.await;
    (found, end)
}

/// Whether any file under `path` has the bytes of `entry`'s session id.
fn is_on_disk(path: &Path, entry: &Entry) -> bool {
    let Entry::Commitment { session, .. } = entry else { panic!("{entry:?}") };
    let id = blindnotary_trust::canonical::encode(session);
    let mut files =
        testbed::list_folder(path).unwrap().into_iter().flat_map(|part| fs::read(path.join(part)));
    files.any(|bytes| bytes.windows(id.len()).any(|window| window == id))
}

#[tokio::test]
async fn a_folder_whose_label_or_mark_is_damaged_gives_all_its_entries() {
    let fleet = Fleet::new();
    for part in [LABEL, MARK] {
        for how in [Harm::Remove, Harm::Cut(0), Harm::Flip(4)] {
            let (dir, entries) = acknowledged(&fleet).await;
            harm(&dir.path().join(part), how);
            let (found, end) = recover(dir.path(), fleet.root.key()).await;
            assert!(found == entries && end.is_ok(), "{part} {how:?}: {end:?}");
        }
    }
}

#[tokio::test]
async fn another_fleets_folder_is_not_read_and_nor_is_half_a_conversion_without_its_label() {
    let ((dir, _), old) = (acknowledged(&Fleet::new()).await, MARKED.copy());
    let refusal = LostSource::open_whole(dir.path(), MARKED.root()).await.err().unwrap();
    assert!(refusal.to_string().contains("another fleet"), "{refusal}");
    for part in ["batches", "entries"] {
        fs::rename(dir.path().join(part), old.path().join(part)).unwrap();
    }
    harm(&old.path().join(LABEL), Harm::Cut(0));
    let refusal = LostSource::open_whole(old.path(), MARKED.root()).await.err().unwrap();
    assert!(refusal.to_string().contains(LABEL), "{refusal}");
}

/// The operator would take a success for leave to delete the folder.
#[tokio::test]
async fn a_recovery_takes_what_lies_before_a_damaged_batch_and_then_fails() {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    harm(&dir.path().join(JOURNAL), MIDDLE);
    let (found, end) = recover(dir.path(), fleet.root.key()).await;
    assert_eq!(found, entries[..1]);
    assert!(end.unwrap_err().to_string().contains("confirmed 3 batches of entries, and only 1 are left"));
}

#[tokio::test]
async fn a_torn_write_fails_no_recovery() {
    let fleet = Fleet::new();
    let (dir, _) = acknowledged(&fleet).await;
    harm(&dir.path().join(JOURNAL), Harm::Cut(7));
    Mark::create(&dir.path().join(MARK), Some(id(1, 1))).unwrap();
    let mut source = LostSource::open_whole(dir.path(), fleet.root.key()).await.unwrap();
    assert_eq!(source.next().await.unwrap().unwrap().entries.len(), 2);
    assert!(source.next().await.unwrap().is_none());
}

#[tokio::test]
async fn a_recovery_takes_no_commitment_that_its_batch_holds_and_the_log_refused() {
    let fleet = Fleet::new();
    let (dir, mut entries) = acknowledged(&fleet).await;
    let Entry::Commitment { session, .. } = entries[0] else { panic!("{entries:?}") };
    entries.extend(commitments(&fleet, 1));
    let batch = Batch::new(0, vec![Entry::Commitment { session, digest: [9; 32] }, entries[3].clone()]);
    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    log.blocking_append([RaftEntry { log_id: id(1, 3), payload: EntryPayload::Normal(batch) }])
        .await
        .unwrap();
    drop(log);
    await_closed(dir.path());
    harm(&dir.path().join(MARK), Harm::Remove);
    let (found, end) = recover(dir.path(), fleet.root.key()).await;
    assert!(found == entries && end.is_ok(), "{found:?}: {end:?}");
}

async fn recovers_the_last_batch_despite_damage_to(part: &str) {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    harm(&dir.path().join(part), MIDDLE);
    let (found, end) = recover(dir.path(), fleet.root.key()).await;
    assert!(is_on_disk(dir.path(), &entries[2]) && (end.is_err() || found == entries));
    assert!(found.contains(&entries[2]), "a sound batch is recovered");
}

#[tokio::test]
#[should_panic(expected = "a sound batch is recovered")]
async fn known_issue_a_recovery_reads_no_batch_behind_a_damaged_one() {
    recovers_the_last_batch_despite_damage_to(JOURNAL).await;
}

#[tokio::test]
#[should_panic(expected = "a sound batch is recovered")]
async fn known_issue_a_recovery_reads_no_batch_beside_a_damaged_snapshot() {
    recovers_the_last_batch_despite_damage_to("entries/snapshot").await;
}

/// The mark isn't synced, and one torn write of the last two batches could leave the very same files.
#[tokio::test]
#[should_panic(expected = "the sound batch is kept")]
async fn known_issue_batches_behind_a_damaged_one_are_erased_if_a_power_cut_left_the_mark_before_it() {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    harm(&dir.path().join(JOURNAL), MIDDLE);
    Mark::create(&dir.path().join(MARK), Some(id(1, 0))).unwrap();
    let (mut folder, _) = Folder::open_or_repair(dir.path(), fleet.root.key(), 0).unwrap();
    assert!(is_on_disk(dir.path(), &entries[2]));
    folder.raft_log.blocking_append([blank(id(2, 1))]).await.unwrap();
    assert!(is_on_disk(dir.path(), &entries[2]), "the sound batch is kept");
}

/// A catch-up or a backup copies a segment and is interrupted. The log then loses those entries, and logs others.
fn keeps_a_copied_segment_that_the_log_has_lost(copies_again: bool) {
    let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
    let (lost, later) = (commitments(&fleet, 16), commitments(&fleet, 16));
    let (log, path) = (open(&fleet, &dir.path().join("log"), 4), dir.path().join("copy"));
    apply_all(&log, &later);
    stage(&open(&fleet, &path, 4), 0, &lost);
    let copy = open(&fleet, &path, 4);
    assert!(is_on_disk(&path, &lost[0]));
    if copies_again {
        assert!(!copy.check_staged(&log.head()).unwrap());
        stage(&copy, 0, &later);
        copy.install(&log.head(), &()).unwrap();
    } else {
        apply_all(&copy, &later);
        save(&copy);
    }
    assert!(is_on_disk(&path, &lost[0]), "the copied segment is kept");
}

#[test]
#[should_panic(expected = "the copied segment is kept")]
fn known_issue_the_next_copy_erases_lost_entries_of_an_unfinished_one() {
    keeps_a_copied_segment_that_the_log_has_lost(true);
}

#[test]
#[should_panic(expected = "the copied segment is kept")]
fn known_issue_new_entries_erase_lost_ones_of_an_unfinished_catch_up() {
    keeps_a_copied_segment_that_the_log_has_lost(false);
}
