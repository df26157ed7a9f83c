//! Data folders that earlier releases wrote, and their conversion.

use std::fs;

use blindnotary_log_client::Subject;
use blindnotary_trust::testing::Fleet;
use openraft::{RaftLogReader, storage::RaftStateMachine};

use super::{FIRST, MARKED, SEALED, reopen};
use crate::{
    consensus::lineage::Lineage,
    judge::History,
    raft::types::RaftId,
    store::{
        files,
        folder::{self, Flaw, Folder},
        label::{LABEL, Label},
    },
};

#[tokio::test]
async fn a_folder_of_the_first_release_is_converted() {
    let dir = FIRST.copy();
    let root = FIRST.root();
    let session = "000001a2e31034fe8077a7d424c5457ecbee5a16f82dbf0dc824827d83f329e9".parse().unwrap();
    let refusal = |root, seat| Folder::open(dir.path(), root, seat, false).err().unwrap().to_string();
    assert!(refusal(Fleet::new().root.key(), 0).contains("another fleet"));
    assert!(refusal(root, 1).contains("belongs to seat 0"));
    let old_process = fjall::Database::builder(dir.path().join("ledger")).open().unwrap();
    assert!(refusal(root, 0).contains("another process"));
    drop(old_process);

    let Folder { mut raft_log, ledger, mut machine, .. } = reopen(dir.path(), root).unwrap();
    assert!(refusal(root, 0).contains("another process"));
    let names: Vec<_> = files::names(dir.path()).unwrap().into_iter().collect();
    assert_eq!(names, ["batches", "confirmed", "entries", "lock", "replica.toml"]);
    let (_, members) = machine.applied_state().await.unwrap();
    assert_eq!(members.voter_ids().filter(|id| *id != RaftId::founder(id.seat())).count(), 1);
    assert_eq!(ledger.find(Subject::Attestation(session)).unwrap().unwrap().0, 16);
    assert!(raft_log.read_vote().await.unwrap().is_some());
    drop((raft_log, ledger, machine));
    FIRST.replay(dir.path()).await.unwrap();

    fs::write(dir.path().join("replica.toml"), "version = 5").unwrap();
    assert!(refusal(root, 0).contains("it has version 5"));
    fs::remove_file(dir.path().join("replica.toml")).unwrap();
    assert!(refusal(root, 0).contains("replica.toml is missing"));
}

#[tokio::test]
async fn a_folder_of_each_later_release_opens_whole() {
    for sample in [MARKED, SEALED] {
        let dir = sample.copy();
        let entries = sample.replay(dir.path()).await.unwrap();
        assert_eq!(sample.replay(dir.path()).await.unwrap(), entries);
    }
}

/// Until the label changes, any of the new files may be missing or torn. Afterwards, any of the old ones.
#[tokio::test]
async fn a_conversion_that_is_cut_off_anywhere_is_finished_at_the_next_start() {
    let converted = MARKED.copy();
    MARKED.replay(converted.path()).await.unwrap();
    let old = MARKED.copy();
    for (whole, partial) in [(&old, &converted), (&converted, &old)] {
        let parts = testbed::list_folder(partial.path()).unwrap();
        let parts: Vec<_> = parts.iter().filter(|part| !whole.path().join(part).exists()).collect();
        for count in 1..=parts.len() {
            let dir = tempfile::tempdir().unwrap();
            testbed::copy_folder(whole.path(), dir.path()).unwrap();
            for (number, part) in (1..).zip(&parts[..count]) {
                match fs::read(partial.path().join(part)) {
                    Ok(bytes) => {
                        fs::create_dir_all(dir.path().join(part).parent().unwrap()).unwrap();
                        let kept = if number == count { bytes.len() / 2 } else { bytes.len() };
                        fs::write(dir.path().join(part), &bytes[..kept]).unwrap();
                    }
                    Err(_) => fs::create_dir_all(dir.path().join(part)).unwrap(),
                }
            }
            MARKED.replay(dir.path()).await.unwrap_or_else(|error| panic!("{:?}: {error}", parts[count - 1]));
            assert!(!dir.path().join("raft").exists() && !dir.path().join("ledger").exists());
        }
    }
}

/// The copy of the label is written, then the note, and then each part is moved. The new parts come last.
#[tokio::test]
async fn a_rewind_that_is_cut_off_anywhere_keeps_the_raft_id_and_every_entry() {
    let moves = [LABEL, "confirmed", "batches", "entries", "forked.txt"];
    for steps in 0..moves.len() + 4 {
        let (dir, root) = (SEALED.copy(), SEALED.root());
        let (path, aside) = (dir.path(), dir.path().join("forked"));
        let id = Label::expect(path, root).unwrap().id;
        fs::copy(path.join(LABEL), path.join(folder::REWINDING)).unwrap();
        if let Some(moved) = steps.checked_sub(1) {
            Flaw::Forked.record(path, "rewound").unwrap();
            fs::create_dir(&aside).unwrap();
            moves.iter().take(moved).for_each(|part| fs::rename(path.join(part), aside.join(part)).unwrap());
        }
        if steps >= moves.len() + 2 {
            fs::write(path.join("replica.toml.new"), "").unwrap();
        }
        if steps >= moves.len() + 3 {
            fs::create_dir(path.join("batches")).unwrap();
        }
        let (opened, _) = Folder::open_or_repair(path, root, 0).unwrap();
        assert_eq!((opened.id, opened.ledger.size(), opened.raft_log.last()), (id, 0, None), "{steps}");
        assert!(!path.join(folder::REWINDING).exists());
        fs::remove_file(aside.join("forked.txt")).unwrap();
        SEALED.replay(&aside).await.unwrap();
    }
}

/// A crash just after a new folder's label was written leaves its draft too.
#[test]
fn a_draft_that_a_crash_left_does_not_make_a_used_folder_worthless() {
    let (dir, root) = (SEALED.copy(), SEALED.root());
    fs::write(dir.path().join("replica.toml.new"), "").unwrap();
    Folder::open_or_repair(dir.path(), root, 0).unwrap();
    fs::remove_file(dir.path().join(LABEL)).unwrap();
    assert_eq!(Folder::open_or_repair(dir.path(), root, 0).unwrap().1, Some(Flaw::Damaged));
    assert!(dir.path().join("damaged/entries/segments/000000").exists());
}

#[test]
fn neither_an_old_draft_nor_an_old_label_in_the_labels_place_empties_a_used_folder() {
    let old_label =
        fs::read_to_string(SEALED.copy().path().join(LABEL)).unwrap().replace("version = 2", "version = 1");
    for name in ["replica.toml.new", LABEL] {
        let dir = SEALED.copy();
        fs::remove_file(dir.path().join(LABEL)).unwrap();
        fs::write(dir.path().join(name), &old_label).unwrap();
        Folder::open_or_repair(dir.path(), SEALED.root(), 0).unwrap();
        assert!(dir.path().join("damaged/entries/segments/000000").exists(), "{name}");
    }
}

/// The mark is the last thing to be checked.
#[test]
fn a_conversion_that_fails_leaves_the_old_folder_as_it_was() {
    let dir = MARKED.copy();
    let label = || fs::read(dir.path().join("replica.toml")).unwrap();
    let before = label();
    fs::write(dir.path().join("confirmed"), [1; 40]).unwrap();
    assert!(files::damage(&reopen(dir.path(), MARKED.root()).err().unwrap()).is_some());
    let names: Vec<_> = files::names(dir.path()).unwrap().into_iter().collect();
    assert_eq!(names, ["confirmed", "ledger", "lock", "raft", "replica.toml"]);
    assert_eq!(label(), before);
}

#[tokio::test]
async fn the_labels_of_a_restore_keep_their_form() {
    let restored = Lineage::Restored { copy: 7, tokens: vec![(0, 5), (2, 6)] };
    let lineages = [Lineage::Founded, Lineage::Adopted { copy: 7, token: 5 }, restored];
    let samples = include_str!("../../../tests/fixtures/labels-v3.txt").split("----\n");
    for (lineage, sample) in lineages.into_iter().zip(samples) {
        let dir = SEALED.copy();
        let file = dir.path().join("replica.toml");
        Label::write(dir.path(), SEALED.root(), RaftId::founder(0), lineage.clone(), None).unwrap();
        assert_eq!(fs::read_to_string(file).unwrap(), sample);
        SEALED.replay(dir.path()).await.unwrap();
        assert_eq!(reopen(dir.path(), SEALED.root()).unwrap().lineage, lineage);
    }
}

#[test]
fn the_label_of_an_epoch_keeps_its_form() {
    let (dir, sample) = (tempfile::tempdir().unwrap(), include_str!("../../../tests/fixtures/label-v4.toml"));
    let (file, root) =
        (dir.path().join("replica.toml"), "e8d7fb41e913bb0d427d2261a79eb5d7584e4dfb66a9531d2b304aa850c17530");
    fs::write(&file, sample).unwrap();
    let Label { root, id, lineage, record, .. } = Label::expect(dir.path(), root.parse().unwrap()).unwrap();
    assert!(
        record.as_ref().is_some_and(|record| record.verify(&root).is_ok() && Lineage::of(record) == lineage)
    );
    Label::write(dir.path(), root, id, lineage, record).unwrap();
    assert_eq!(fs::read_to_string(file).unwrap(), sample);
}

#[tokio::test]
async fn a_file_that_keeps_a_folder_from_opening_is_named() {
    let root = Fleet::new().root.key();
    for name in ["lock", "superseded", "replica.toml.new", "entries/keys", "entries/segments", "confirmed"] {
        let dir = tempfile::tempdir().unwrap();
        drop(Folder::open(dir.path(), root, 0, false).unwrap());
        folder::await_closed(dir.path()).await;
        let file = dir.path().join(name);
        files::remove(&file).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
        let refusal = Folder::open(dir.path(), root, 0, false).err().unwrap().to_string();
        assert!(refusal.contains(file.to_str().unwrap()), "{name}: {refusal}");
    }
}
