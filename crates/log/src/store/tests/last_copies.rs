//! Folders that hold the last copy of some entries, and are themselves damaged or unfinished.

use std::{fs, path::Path};

use blindnotary_log_tools::{LostSource, LostSourceError};
use blindnotary_trust::{Entry, LostEntry, RootKey, testing::Fleet};
use openraft::{EntryPayload, storage::RaftLogStorageExt};
use tempfile::TempDir;

use super::{
    MARKED, SEALED, await_closed,
    damage::{Harm, harm},
    ledger::{apply_all, commitments, open, save, stage},
    raft_log::{blank, id},
    reopen,
};
use crate::{
    raft::types::{Batch, RaftEntry},
    store::{
        files,
        folder::{self, Flaw, Folder, MARK},
        label::{LABEL, Label},
        ledger::Ledger,
        lost,
        machine::Applied,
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
    read_all(&path.join("damaged"), root).await
}

/// What `log recover` reads at `path`, and how that ends.
async fn read_all(path: &Path, root: RootKey) -> (Vec<Entry>, Result<(), LostSourceError>) {
    let mut found = Vec::new();
    let read = async {
        let mut source = LostSource::open_whole(path, root).await?;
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

/// Without its mark, a whole journal looks like one that was cut between two records. So that recovery can't succeed.
#[tokio::test]
async fn a_folder_whose_label_or_mark_is_damaged_gives_all_its_entries() {
    let fleet = Fleet::new();
    for part in [LABEL, MARK] {
        for how in [Harm::Remove, Harm::Cut(0), Harm::Flip(4)] {
            let (dir, entries) = acknowledged(&fleet).await;
            harm(&dir.path().join(part), how);
            let (found, end) = recover(dir.path(), fleet.root.key()).await;
            assert!(found == entries && end.is_ok() == (part == LABEL), "{part} {how:?}: {end:?}");
        }
    }
}

#[tokio::test]
async fn a_recovery_fails_if_the_mark_is_lost_together_with_whole_batches() {
    let fleet = Fleet::new();
    for (writes_left, was_applied) in [(0, false), (1, true), (1, false), (2, false)] {
        let (dir, entries) = acknowledged(&fleet).await;
        if was_applied {
            reopen(dir.path(), fleet.root.key()).unwrap().apply_rest().await.unwrap();
            await_closed(dir.path());
        }
        let bytes = fs::read(dir.path().join(JOURNAL)).unwrap();
        // Each write is an opening and a batch.
        let (place, ()) = files::records(&bytes).nth(2 * writes_left).unwrap();
        fs::write(dir.path().join(JOURNAL), &bytes[..place.start as usize]).unwrap();
        harm(&dir.path().join(MARK), Harm::Cut(0));
        let (found, end) = read_all(dir.path(), fleet.root.key()).await;
        assert!(found == entries[..writes_left] && end.is_err(), "{writes_left}: {end:?}");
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
async fn a_recovery_takes_what_lies_around_a_damaged_batch_and_then_fails() {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    harm(&dir.path().join(JOURNAL), MIDDLE);
    let (found, end) = recover(dir.path(), fleet.root.key()).await;
    assert_eq!(found, [entries[0].clone(), entries[2].clone()]);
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
    harm(&dir.path().join(LABEL), Harm::Remove);
    let (found, end) = recover(dir.path(), fleet.root.key()).await;
    assert!(found == entries && end.is_ok(), "{found:?}: {end:?}");
    let aside = dir.path().join("damaged");
    harm(&aside.join(MARK), Harm::Remove);
    assert_eq!(read_all(&aside, fleet.root.key()).await.0, entries);
}

#[tokio::test]
async fn a_recovery_reads_the_last_batch_whichever_other_part_is_damaged() {
    let fleet = Fleet::new();
    let parts = ["entries", "entries/snapshot", "entries/catalog", "entries/tail-000000"];
    let removals = parts.map(|part| (part, Harm::Remove));
    for (part, how) in
        [(JOURNAL, MIDDLE), (JOURNAL, Harm::Flip(0)), (parts[1], MIDDLE)].into_iter().chain(removals)
    {
        let (dir, entries) = acknowledged(&fleet).await;
        harm(&dir.path().join(part), how);
        let (found, end) = recover(dir.path(), fleet.root.key()).await;
        assert!(found.contains(&entries[2]) && end.is_err(), "{part} {how:?}: {end:?}");
    }
}

#[tokio::test]
async fn a_recovery_takes_no_commitment_whose_rival_lies_in_the_damage() {
    leaves_out_the_second_commitment(|first, at| first[at] ^= 1, &[0, 2]).await;
}

#[tokio::test]
async fn a_recovery_takes_no_second_commitment_though_damage_has_wiped_out_the_first() {
    leaves_out_the_second_commitment(|first, _| first.fill(0), &[0]).await;
    leaves_out_the_second_commitment(|first, at| first.fill(at as u8 + 1), &[0]).await;
}

/// `spoil` harms the bytes of a session's first commitment, given each place in turn. Of the three first
/// commitments, those that are `taken` must come back.
async fn leaves_out_the_second_commitment(spoil: fn(&mut [u8], usize), taken: &[usize]) {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    let Entry::Commitment { session, .. } = entries[1] else { panic!("{entries:?}") };
    let payload = EntryPayload::Normal(Batch::new(0, vec![Entry::Commitment { session, digest: [9; 32] }]));
    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    log.blocking_append([RaftEntry { log_id: id(1, 3), payload }]).await.unwrap();
    drop(log);
    let sound = fs::read(dir.path().join(JOURNAL)).unwrap();
    let first = sound.windows(32).position(|window| window == session.to_bytes()).unwrap();
    for at in 0..64 {
        let mut bytes = sound.clone();
        spoil(&mut bytes[first..first + 64], at);
        fs::write(dir.path().join(JOURNAL), bytes).unwrap();
        await_closed(dir.path());
        let (found, _) = read_all(dir.path(), fleet.root.key()).await;
        assert_eq!(
            found,
            Vec::from_iter(taken.iter().map(|it| entries[*it].clone())),
            "the refused commitment is left out"
        );
    }
}

/// The sample has sealed segments, a tail and batches.
#[tokio::test]
async fn whatever_is_harmed_a_recovery_invents_nothing_and_succeeds_only_with_every_entry() {
    let (all, end) = read_all(SEALED.copy().path(), SEALED.root()).await;
    assert!(end.is_ok() && all.len() > 200, "{} entries: {end:?}", all.len());
    for part in testbed::list_folder(SEALED.copy().path()).unwrap() {
        for how in [Harm::Remove, Harm::Cut(4), Harm::Flip(0), Harm::Flip(3), Harm::Flip(7)] {
            let dir = SEALED.copy();
            let is_file = dir.path().join(&part).is_file();
            harm(&dir.path().join(&part), how);
            // The sample's label has no checksum yet, and a flipped bit could make it another fleet's.
            if part == Path::new(LABEL) && matches!(how, Harm::Flip(_)) {
                continue;
            }
            let (found, end) = read_all(dir.path(), SEALED.root()).await;
            assert!(found.iter().all(|entry| all.contains(entry)), "{part:?} {how:?}");
            let missed = all.iter().filter(|entry| !found.contains(entry)).count();
            assert!(missed == 0 || end.is_err(), "{part:?} {how:?} hides {missed} entries");
            assert!(missed < all.len() * 2 / 3 || !is_file, "{part:?} {how:?} costs {missed} entries");
        }
    }
}

#[tokio::test]
async fn no_flipped_bit_in_an_acknowledged_write_passes_for_a_torn_end() {
    let fleet = Fleet::new();
    let (dir, _) = acknowledged(&fleet).await;
    let sound = fs::read(dir.path().join(JOURNAL)).unwrap();
    // Earlier releases didn't sync the mark. Without it, only the last write can't be told from a torn one.
    for (marked, len) in [(Some(id(1, 2)), sound.len()), (None, sound.len() * 2 / 3)] {
        Mark::create(&dir.path().join(MARK), marked).unwrap();
        for at in 0..len {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            fs::write(dir.path().join(JOURNAL), bytes).unwrap();
            let refusal = reopen(dir.path(), fleet.root.key()).err();
            assert!(refusal.as_ref().and_then(files::damage).is_some(), "byte {at}, marked {marked:?}");
        }
    }
}

#[tokio::test]
async fn damage_in_an_earlier_releases_journal_is_noticed_though_its_mark_lags() {
    let dir = SEALED.copy();
    let last = files::names(&dir.path().join("batches")).unwrap().pop_last().unwrap();
    harm(&dir.path().join("batches").join(last), Harm::Flip(7));
    Mark::create(&dir.path().join(MARK), None).unwrap();
    let refusal = reopen(dir.path(), SEALED.root()).err().unwrap();
    assert!(refusal.to_string().contains("has a bad record"), "{refusal}");
}

#[tokio::test]
async fn a_write_that_was_torn_out_of_order_needs_no_operator_and_its_bytes_are_kept() {
    let fleet = Fleet::new();
    let ((dir, _), unacknowledged) = (acknowledged(&fleet).await, commitments(&fleet, 1));
    let start = fs::read(dir.path().join(JOURNAL)).unwrap().len();
    let payload = EntryPayload::Normal(Batch::new(0, unacknowledged.clone()));
    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    log.blocking_append([blank(id(1, 3)), RaftEntry { log_id: id(1, 4), payload }]).await.unwrap();
    drop(log);
    let mut bytes = fs::read(dir.path().join(JOURNAL)).unwrap();
    bytes[start..start + 30].fill(0);
    fs::write(dir.path().join(JOURNAL), bytes).unwrap();
    Mark::create(&dir.path().join(MARK), Some(id(1, 2))).unwrap();

    let mut log = reopen(dir.path(), fleet.root.key()).unwrap().raft_log;
    log.blocking_append([blank(id(2, 3))]).await.unwrap();
    drop(log);
    assert_eq!(reopen(dir.path(), fleet.root.key()).unwrap().raft_log.last(), Some(id(2, 3)));
    assert!(is_on_disk(&dir.path().join("torn"), &unacknowledged[0]));
}

/// Raft acknowledges batches that it finds at a start without writing them again.
#[tokio::test]
async fn a_start_raises_a_mark_that_a_crash_left_behind() {
    let fleet = Fleet::new();
    let (dir, _) = acknowledged(&fleet).await;
    Mark::create(&dir.path().join(MARK), Some(id(1, 1))).unwrap();
    reopen(dir.path(), fleet.root.key()).unwrap();
    harm(&dir.path().join(JOURNAL), Harm::Flip(7));
    assert!(reopen(dir.path(), fleet.root.key()).is_err());
}

#[tokio::test]
async fn a_restore_from_a_damaged_journal_keeps_the_entries_behind_the_damage() {
    let fleet = Fleet::new();
    let (dir, entries) = acknowledged(&fleet).await;
    harm(&dir.path().join(JOURNAL), MIDDLE);
    let label = Label::expect(dir.path(), fleet.root.key()).unwrap();
    let mut copy = Folder::reopen(dir.path(), &label, folder::lock(dir.path()).unwrap(), |_| Ok(())).unwrap();
    copy.apply_rest().await.unwrap();
    copy.accept_end(dir.path()).await.unwrap();
    assert_eq!(lost::read_unchecked(dir.path(), 0).unwrap()[0].entries, entries[2..]);
    copy.raft_log.check_end(None).unwrap();
}

/// What comes after a catch-up or a backup that was interrupted.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    CopiesAgain,
    FillsTheSegment,
    CatchesUpShortOfIt,
}

#[test]
fn a_copied_segment_that_the_log_has_lost_goes_to_lost_and_one_that_it_holds_does_not() {
    let fleet = Fleet::new();
    let [shared, gone, later] = [(); 3].map(|()| commitments(&fleet, 16));
    let all = [&shared[..], &later].concat();
    for sequel in [Sequel::CopiesAgain, Sequel::FillsTheSegment, Sequel::CatchesUpShortOfIt] {
        for is_listed in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let (log, path) = (open(&fleet, &dir.path().join("log"), 4), dir.path().join("copy"));
            apply_all(&log, &all);
            stage(&open(&fleet, &path, 4), 0, &[&shared[..], &gone].concat());
            if !is_listed {
                harm(&path.join("entries/catalog"), Harm::Cut(7));
            }
            let copy = open(&fleet, &path, 4);
            match sequel {
                Sequel::CopiesAgain => {
                    assert!(!copy.check_staged(&log.head()).unwrap());
                    stage(&copy, 0, &all);
                    copy.install(&log.head(), &()).unwrap();
                }
                Sequel::FillsTheSegment => {
                    apply_all(&copy, &all);
                    save(&copy);
                }
                Sequel::CatchesUpShortOfIt => {
                    apply_all(&copy, &all[..20]);
                    copy.drop_unreached(copy.sealed_size()).unwrap();
                }
            }
            assert!(copy.take_has_dropped() && is_on_disk(&path, &gone[0]), "{sequel:?} {is_listed}");
            while lost::settle_dropped(&copy).unwrap().is_some() {}
            assert_eq!(lost::read_lost(&path.join("lost")).unwrap(), gone, "{sequel:?} {is_listed}");
            assert!(!lost::has_loose_segments(&copy).unwrap());
        }
    }
}

#[tokio::test]
async fn a_recovery_reads_the_segments_of_an_unfinished_catch_up() {
    let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
    let (root, entries) = (fleet.root.key(), commitments(&fleet, 32));
    reopen(dir.path(), root).unwrap();
    fs::remove_dir_all(dir.path().join("entries")).unwrap();
    Ledger::create(&dir.path().join("entries"), 4, &Applied::default()).unwrap();
    stage(&reopen(dir.path(), root).unwrap().ledger, 0, &entries);
    for is_dropped in [false, true] {
        if is_dropped {
            reopen(dir.path(), root).unwrap().ledger.drop_unreached(32).unwrap();
        }
        let (found, end) = read_all(dir.path(), root).await;
        assert!(found == entries && end.is_ok(), "{is_dropped}: {end:?}");
    }
}
