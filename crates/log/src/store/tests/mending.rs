//! Damage in one part of a kept folder hides no sound attestation in another.

use std::{fs, ops::Range, path::Path};

use blindnotary_log_tools::LostSource;
use blindnotary_trust::{Checkpoint, Entry, LostEntry, testing::Fleet};
use openraft::{EntryPayload, storage::RaftLogStorageExt};
use tempfile::TempDir;

use super::{
    await_closed,
    damage::{Harm, harm},
    ledger::{apply_all, commitments, open},
    raft_log::id,
    reopen,
};
use crate::{
    raft::types::{Batch, RaftEntry},
    store::{ledger::Ledger, machine::Applied, unrefused::UNREFUSED},
};

/// Segments of 128 entries, which fill several pages.
const HEIGHT: u8 = 7;

/// A closed folder with `saved` in its ledger, and then these batches, which its replica has applied.
async fn folder(fleet: &Fleet, saved: &[Entry], batches: &[&[Entry]]) -> TempDir {
    let (dir, root) = (tempfile::tempdir().unwrap(), fleet.root.key());
    reopen(dir.path(), root).unwrap();
    fs::remove_dir_all(dir.path().join("entries")).unwrap();
    Ledger::create(&dir.path().join("entries"), HEIGHT, &Applied::default()).unwrap();
    let mut folder = reopen(dir.path(), root).unwrap();
    apply_all(&folder.ledger, saved);
    folder.ledger.save(&folder.ledger.head(), &Applied::default()).unwrap();
    for (index, entries) in (0..).zip(batches) {
        let payload = EntryPayload::Normal(Batch::new(0, entries.to_vec()));
        folder.raft_log.blocking_append([RaftEntry { log_id: id(1, index), payload }]).await.unwrap();
    }
    folder.apply_rest().await.unwrap();
    drop(folder);
    await_closed(dir.path());
    dir
}

/// What `log recover` reads at `path` beside a log of the entries `live`, and whether it succeeds.
async fn read(fleet: &Fleet, path: &Path, live: &[Entry]) -> (Vec<Entry>, bool) {
    let dir = tempfile::tempdir().unwrap();
    let log = open(fleet, dir.path(), HEIGHT);
    apply_all(&log, live);
    let shares = async |tree: Checkpoint| Ok(log.begins_with(&tree)?);
    let fetch = async |range: Range<u64>| Ok(log.entries(range.start..range.end.min(log.size()))?);
    let mut source = LostSource::open_beside(path, fleet.root.key(), shares, fetch).await.unwrap();
    let mut found = Vec::new();
    loop {
        match source.next().await {
            Ok(Some(part)) => found.extend(part.entries.iter().map(LostEntry::original)),
            end => return (found, end.is_ok()),
        }
    }
}

fn registration(fleet: &Fleet) -> Entry {
    Entry::KeyRegistered(fleet.signing_key.certificate().clone().into())
}

/// The commitment and the attestation of each of two digests, for one new session.
fn session(fleet: &Fleet) -> [[Entry; 2]; 2] {
    let session = fleet.session(0);
    [[1; 32], [2; 32]]
        .map(|digest| [Entry::Commitment { session, digest }, fleet.signing_key.attest(session, digest)])
}

fn contents(path: &Path) -> Vec<Option<Vec<u8>>> {
    testbed::list_folder(path).unwrap().iter().map(|part| fs::read(path.join(part)).ok()).collect()
}

#[tokio::test]
async fn a_damaged_file_with_a_keys_registration_hides_none_of_that_keys_attestations() {
    let fleet = Fleet::new();
    let [[sealed, _], [last, _]] = [(); 2].map(|()| session(&fleet));
    let saved =
        [&[registration(&fleet)][..], &commitments(&fleet, 300), &sealed, &commitments(&fleet, 100)].concat();
    let harms = [Harm::Flip(0), Harm::Flip(1), Harm::Flip(7), Harm::Cut(4), Harm::Remove];
    // The live log has all of that segment, only its start, or none of it.
    for (shared, harms) in [(200, &harms[..]), (5, &harms), (0, &harms[1..4])] {
        for &how in harms {
            let dir = folder(&fleet, &saved, &[&last]).await;
            harm(&dir.path().join("entries/segments/000000"), how);
            let before = contents(dir.path());
            let (found, succeeds) = read(&fleet, dir.path(), &saved[..shared]).await;
            assert!(
                sealed.iter().chain(&last).all(|entry| found.contains(entry)),
                "{shared} shared, {how:?}"
            );
            assert!(succeeds || shared < 128, "{how:?} in a file that the log has fails the recovery");
            assert!(
                !succeeds || saved[shared.max(1)..].iter().all(|entry| found.contains(entry)),
                "{shared}, {how:?}"
            );
            assert!(contents(dir.path()) == before, "the folder was changed");
        }
    }
}

#[tokio::test]
async fn a_damaged_segment_lets_no_retired_key_attest() {
    let fleet = Fleet::new();
    let [refused, _] = session(&fleet);
    let retired = Entry::KeyRetired { key_id: fleet.signing_key.certificate().id() };
    let saved = [&[registration(&fleet)][..], &commitments(&fleet, 300), &[retired]].concat();
    let dir = folder(&fleet, &saved, &[&refused]).await;
    harm(&dir.path().join("entries/segments/000001"), Harm::Remove);
    assert!(!read(&fleet, dir.path(), &[]).await.0.contains(&refused[1]));
}

/// Harms the session and the digest of the journal's first `count` entries that have those of `commitment`.
fn spoil(path: &Path, commitment: &Entry, count: usize, how: fn(&mut [u8])) {
    let (journal, leaf) = (path.join("batches/0000000000"), commitment.to_leaf());
    let mut bytes = fs::read(&journal).unwrap();
    for _ in 0..count {
        let at = bytes.windows(64).position(|window| leaf.ends_with(window)).unwrap();
        how(&mut bytes[at..at + 64]);
    }
    fs::write(journal, bytes).unwrap();
}

#[tokio::test]
async fn behind_a_wiped_commitment_its_attestation_comes_back_only_if_the_log_is_known_to_have_taken_it() {
    let fleet = Fleet::new();
    let [[honest, _], [[bare, _], _]] = [(); 2].map(|()| session(&fleet));
    let all = [&honest[..], &[bare]].concat();
    let dir = folder(&fleet, &[registration(&fleet)], &[&all[..1], &all[1..]]).await;
    spoil(dir.path(), &honest[0], 1, |bytes| bytes.fill(0));
    assert_eq!(read(&fleet, dir.path(), &[]).await, (all, false));
    harm(&dir.path().join(UNREFUSED), Harm::Flip(4));
    assert_eq!(read(&fleet, dir.path(), &[]).await, (Vec::new(), false));
}

#[tokio::test]
async fn no_damage_to_a_sessions_entries_lets_their_refused_rivals_through() {
    let fleet = Fleet::new();
    let [first, second] = session(&fleet);
    let Entry::Commitment { session, digest } = first[0] else { panic!("{first:?}") };
    let other_keys = [fleet.signing_key.attest_with(session, digest, Some([3; 32]))];
    let together = [&first[..], &second[..1]].concat();
    let journals: [&[&[Entry]]; 3] = [&[&first, &second], &[&first, &other_keys], &[&together, &second[1..]]];
    let harms: [fn(&mut [u8]); 3] = [|bytes| bytes.fill(0), |bytes| bytes[31] ^= 1, |bytes| bytes[63] ^= 1];
    for (number, batches) in journals.into_iter().enumerate() {
        for how in harms {
            let dir = folder(&fleet, &[registration(&fleet)], batches).await;
            spoil(dir.path(), &first[0], 2, how);
            assert_eq!(read(&fleet, dir.path(), &[]).await, (Vec::new(), false), "journal {number}");
        }
    }
}
