//! Damage in one part of a kept folder hides no sound attestation in another.

use std::{fs, ops::Range, path::Path};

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
    store::{ledger::Ledger, lost_source::LostSource, machine::Applied},
};

/// Segments of 128 entries, which fill several pages.
const HEIGHT: u8 = 7;

/// A closed folder with `saved` in its ledger, and then these batches.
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

#[tokio::test]
async fn behind_a_wiped_commitment_an_attestation_comes_back_unless_its_notary_signed_twice() {
    let fleet = Fleet::new();
    let [[first, attested], [second, rival]] = session(&fleet);
    let cases = [
        (vec![attested.clone()], true),
        (vec![second.clone(), attested.clone()], true),
        (vec![second, rival, attested.clone()], false),
    ];
    for (later, comes_back) in cases {
        let dir = folder(&fleet, &[registration(&fleet)], &[std::slice::from_ref(&first), &later]).await;
        let (journal, leaf) = (dir.path().join("batches/0000000000"), first.to_leaf());
        let mut bytes = fs::read(&journal).unwrap();
        let at = bytes.windows(64).position(|window| leaf.ends_with(window)).unwrap();
        bytes[at..at + 64].fill(0);
        fs::write(journal, bytes).unwrap();
        let expected = if comes_back { vec![first.clone(), attested.clone()] } else { Vec::new() };
        assert_eq!(read(&fleet, dir.path(), &[]).await, (expected, false));
    }
}
