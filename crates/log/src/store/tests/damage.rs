//! A data folder that has lost any one part either is found damaged, or holds and judges as it did.

use std::{
    fs,
    path::{Path, PathBuf},
};

use openraft::{RaftSnapshotBuilder, storage::RaftStateMachine};

use super::{FIRST, MARKED, SEALED, Sample};
use crate::{
    consensus::{
        lineage::Lineage,
        starts::{Claim, Starts},
    },
    raft::types::{LeaderId, LogId, RaftId},
    store::{
        archive::Stretch,
        files::{self, damage},
        folder::{self, Flaw, Folder},
        ledger::Head,
        seen::{self, Seen},
        spare::{self, Live},
        starts,
    },
};

/// Something done to one file or folder.
#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    Remove,
    /// Keeps this many eighths.
    Cut(usize),
    /// Flips a bit this many eighths in.
    Flip(usize),
}

pub(super) fn harm(path: &Path, harm: Harm) {
    let Ok(mut bytes) = fs::read(path) else { return fs::remove_dir_all(path).unwrap() };
    let len = bytes.len();
    match harm {
        Harm::Remove => return fs::remove_file(path).unwrap(),
        Harm::Cut(eighths) => bytes.truncate(len * eighths / 8),
        Harm::Flip(eighths) => bytes.iter_mut().skip(len * eighths / 8).take(1).for_each(|byte| *byte ^= 1),
    }
    fs::write(path, bytes).unwrap();
}

/// Harms each file and folder of a sample in turn, and returns how many of those copies were found damaged.
async fn harm_each(sample: &Sample, harms: &[Harm]) -> usize {
    let (sound, copy) = (sample.copy(), tempfile::tempdir().unwrap());
    let sound = sound.path();
    let copy = copy.path();
    let mut found = 0;
    for part in testbed::list_folder(sound).unwrap() {
        for &how in &harms[..if sound.join(&part).is_dir() { 1 } else { harms.len() }] {
            testbed::copy_folder(sound, copy).unwrap();
            harm(&copy.join(&part), how);
            match sample.replay(copy).await {
                Ok(_) => {}
                Err(error) if part == Path::new("replica.toml") => drop(error),
                Err(error) => {
                    found += damage(&error).map(|_| 1).unwrap_or_else(|| panic!("{how:?} {part:?}: {error}"))
                }
            }
        }
    }
    found
}

#[tokio::test]
async fn no_harm_to_any_file_or_folder_changes_an_entry_or_a_verdict() {
    use Harm::{Cut, Flip, Remove};
    let found = harm_each(&SEALED, &[Remove, Cut(0), Cut(4), Cut(7), Flip(0), Flip(3), Flip(7)]).await;
    assert!(found > 140, "only {found} were found damaged");
}

#[tokio::test]
async fn no_loss_from_an_old_folder_changes_an_entry_or_a_verdict_in_its_conversion() {
    let found = harm_each(&MARKED, &[Harm::Remove, Harm::Cut(4)]).await;
    assert!(found > 30, "only {found} were found damaged");
}

/// Some of a new folder's files are empty, and a start needs them all the same.
#[test]
fn the_scrub_misses_no_lost_file_that_the_next_start_would_need() {
    let root = SEALED.root();
    let create = || {
        let dir = tempfile::tempdir().unwrap();
        (Folder::open(dir.path(), root, 0, false).unwrap(), dir)
    };
    for part in testbed::list_folder(create().1.path()).unwrap() {
        let (open, dir) = create();
        harm(&dir.path().join(&part), Harm::Remove);
        let scrubbed = folder::begin_scrub(dir.path(), root, &open.raft_log, &open.ledger).is_ok();
        drop(open);
        assert_eq!(scrubbed, Folder::open(dir.path(), root, 0, false).is_ok(), "{part:?}");
    }
}

/// The old database allocates room for as many parts as a file claims to have, and a failure of that aborts.
#[tokio::test]
async fn a_flipped_bit_in_an_old_folders_manifest_or_table_of_contents_aborts_nothing() {
    for (part, last) in [("raft/keyspaces/0/v3", 382), ("ledger/keyspaces/0/tables/6", 230)] {
        for back in 1..=last {
            let dir = MARKED.copy();
            let mut bytes = fs::read(dir.path().join(part)).unwrap();
            *bytes.iter_mut().nth_back(back - 1).unwrap() ^= 0x80;
            fs::write(dir.path().join(part), bytes).unwrap();
            if let Err(error) = MARKED.replay(dir.path()).await {
                assert!(damage(&error).is_some(), "{part}, {back} from its end: {error}");
            }
        }
    }
}

#[test]
fn a_damaged_length_in_an_old_folders_journal_is_found_before_gigabytes_are_allocated() {
    let dir = MARKED.copy();
    let mut bytes = fs::read(dir.path().join("raft/0.jnl")).unwrap();
    // The highest byte of each of the first item's two lengths.
    [29, 33].into_iter().for_each(|at| bytes[at] ^= 0x80);
    fs::write(dir.path().join("raft/0.jnl"), bytes).unwrap();
    let refusal = super::reopen(dir.path(), MARKED.root()).err().unwrap();
    assert!(damage(&refusal).is_some_and(|why| why.contains("0.jnl")), "{refusal}");
}

/// A start needs the list of active keys at that file's end, before the replica can ask another for anything.
#[test]
fn a_start_mends_the_end_of_the_last_sealed_segment() {
    let dir = SEALED.copy();
    let last = super::reopen(dir.path(), SEALED.root()).unwrap().ledger.size() / 16 - 1;
    let file = dir.path().join(format!("entries/segments/{last:06}"));
    let sound = fs::read(&file).unwrap();
    for how in [Harm::Cut(7), Harm::Flip(7)] {
        harm(&file, how);
        assert_eq!(Folder::open_or_repair(dir.path(), SEALED.root(), 0).unwrap().1, None);
        assert!(fs::read(&file).unwrap() == sound, "{how:?}");
    }
}

/// A label of release 0.3.0 gets its checksum at the first start.
#[test]
fn no_flipped_bit_in_the_label_passes_for_an_operators_mistake() {
    let dir = SEALED.copy();
    let id = super::reopen(dir.path(), SEALED.root()).unwrap().id;
    let file = dir.path().join("replica.toml");
    let sound = fs::read(&file).unwrap();
    for bit in 0..sound.len() * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&file, bytes).unwrap();
        match super::reopen(dir.path(), SEALED.root()) {
            Ok(folder) => assert!(folder.id == id && fs::read(&file).unwrap() == sound, "bit {bit}"),
            Err(error) => assert!(damage(&error).is_some(), "bit {bit}: {error}"),
        }
    }
}

#[test]
fn a_note_of_a_fork_counts_even_if_it_cannot_be_read_and_every_fork_is_kept() {
    let dir = SEALED.copy();
    for kept in ["forked", "forked/again", "forked/again/again"] {
        fs::write(dir.path().join("forked.txt"), [0xff]).unwrap();
        assert_eq!(Folder::open_or_repair(dir.path(), SEALED.root(), 0).unwrap().1, Some(Flaw::Forked));
        assert!(dir.path().join(kept).join("entries/snapshot").exists());
    }
}

/// The empty tree, as seen under a leader of `term`.
fn seen_in(term: u64) -> Seen {
    let applied = Some(LogId::new(LeaderId { term, node_id: RaftId::founder(0) }, 1));
    Seen { epoch: 0, size: 0, root: Head::default().checkpoint.root, applied }
}

/// Damages the folder, which has heard `starts` and followed a leader since, and has that set aside.
fn set_aside(path: &Path, starts: &Starts) {
    seen::write(path, seen_in(9)).unwrap();
    starts::write(path, starts).unwrap();
    fs::remove_file(path.join("confirmed")).unwrap();
    assert_eq!(Folder::open_or_repair(path, SEALED.root(), 0).unwrap().1, Some(Flaw::Damaged));
}

/// Deletes what a replica would whose log is the sample's, and says whether anything is left aside.
fn keeps_any(path: &Path, lineage: Lineage, starts: Starts) -> bool {
    let (whole, root) = (SEALED.copy(), SEALED.root());
    let ledger = &Folder::open(whole.path(), root, 0, false).unwrap().ledger;
    let found = Live { root, seat: 0, lineage, starts, ledger }.find_spare(path).unwrap();
    spare::delete(path, found.as_deref()).unwrap();
    files::names(path).unwrap().iter().any(|name| name.starts_with("damaged"))
}

fn claim(id: RaftId, number: u64) -> Starts {
    Starts([(id, Claim { number, token: 0 })].into())
}

#[test]
fn a_damaged_folder_of_another_history_is_not_deleted() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &Starts::default());
    let restored = Lineage::Restored { copy: 1, tokens: vec![(0, 1)] };
    for (lineage, is_kept) in [(restored, true), (Lineage::Founded, false)] {
        assert_eq!(keeps_any(dir.path(), lineage, Starts::default()), is_kept);
    }
}

#[test]
fn a_damaged_folder_is_not_deleted_if_the_log_has_gone_on_without_its_seat() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &Starts::default());
    assert!(keeps_any(dir.path(), Lineage::Founded, claim(RaftId::given_up(0), 7)));
}

#[test]
fn a_damaged_folder_is_deleted_only_if_its_last_outage_was_the_logs() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &claim(RaftId::RESUMED, 7));
    for (term, is_kept) in [(8, true), (6, true), (7, false)] {
        assert_eq!(keeps_any(dir.path(), Lineage::Founded, claim(RaftId::RESUMED, term)), is_kept, "{term}");
    }
}

#[test]
fn a_damaged_folder_is_deleted_only_if_the_log_has_the_tree_that_it_saw() {
    let dir = SEALED.copy();
    let own = Folder::open(SEALED.copy().path(), SEALED.root(), 0, false).unwrap().ledger.head().checkpoint;
    set_aside(dir.path(), &Starts::default());
    for (size, root, is_kept) in
        [(own.size + 1, own.root, true), (own.size, [7; 32], true), (own.size, own.root, false)]
    {
        seen::write(&dir.path().join("damaged"), Seen { size, root, ..seen_in(9) }).unwrap();
        assert_eq!(keeps_any(dir.path(), Lineage::Founded, Starts::default()), is_kept);
    }
}

#[tokio::test]
async fn a_damaged_folder_stays_if_the_log_lacks_its_snapshot_though_seen_lags() {
    let dir = SEALED.copy();
    let mut folder = Folder::open(dir.path(), SEALED.root(), 0, false).unwrap();
    folder.apply_rest().await.unwrap();
    folder.machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    drop(folder);
    super::reopen(dir.path(), SEALED.root()).unwrap();
    set_aside(dir.path(), &claim(RaftId::RESUMED, 7));
    assert!(keeps_any(dir.path(), Lineage::Founded, claim(RaftId::RESUMED, 7)));
}

/// The log here has the sample's snapshot, and lacks the batches after it.
#[test]
fn a_damaged_folder_stays_if_it_has_heard_of_the_outage_but_followed_no_leader_since() {
    for id in [RaftId::RESUMED, RaftId::given_up(0), RaftId::CONTESTED] {
        let dir = SEALED.copy();
        set_aside(dir.path(), &claim(id, 7));
        for (term, is_kept) in [(7, true), (8, false)] {
            seen::write(&dir.path().join("damaged"), seen_in(term)).unwrap();
            assert_eq!(keeps_any(dir.path(), Lineage::Founded, claim(id, 7)), is_kept, "{id:?} {term}");
        }
    }
}

#[test]
fn ordinary_damage_to_any_one_part_of_the_log_leaves_nothing_aside() {
    for part in ["replica.toml", "confirmed", "batches", "entries", "entries/snapshot", "entries/catalog"] {
        let (used, empty) = (SEALED.copy(), tempfile::tempdir().unwrap());
        for path in [used.path(), empty.path()] {
            Folder::open(path, SEALED.root(), 0, false).unwrap();
            starts::write(path, &claim(RaftId::RESUMED, 0)).unwrap();
            harm(&path.join(part), Harm::Remove);
            assert_eq!(Folder::open_or_repair(path, SEALED.root(), 0).unwrap().1, Some(Flaw::Damaged));
            assert!(!keeps_any(path, Lineage::Founded, claim(RaftId::RESUMED, 0)), "{part}");
        }
    }
}

#[test]
fn a_damaged_folder_without_a_label_is_of_the_epoch_that_it_saw() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &Starts::default());
    fs::remove_file(dir.path().join("damaged/replica.toml")).unwrap();
    let live = Lineage::Epoch { number: 2, id: files::decode(&[0; 64]).unwrap() };
    for (epoch, is_kept) in [(1, true), (2, false)] {
        seen::write(&dir.path().join("damaged"), Seen { epoch, ..seen_in(9) }).unwrap();
        assert_eq!(keeps_any(dir.path(), live.clone(), Starts::default()), is_kept);
    }
}

#[test]
fn contents_that_have_lost_their_note_are_not_overwritten_by_the_next() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &Starts::default());
    fs::remove_file(dir.path().join("damaged/damaged.txt")).unwrap();
    set_aside(dir.path(), &Starts::default());
    assert!(dir.path().join("damaged/entries/segments/000000").exists());
}

#[test]
fn a_recovery_from_a_data_folder_looks_in_its_damaged_contents_too() {
    let dir = SEALED.copy();
    set_aside(dir.path(), &Starts::default());
    assert_eq!(
        blindnotary_log_tools::LostSource::layers(dir.path()),
        [dir.path(), &dir.path().join("damaged")]
    );
}

#[test]
fn damaged_contents_that_missed_an_outage_outlast_those_before_and_after_them() {
    let dir = SEALED.copy();
    let [missed, heard] = [7, 8].map(|term| claim(RaftId::RESUMED, term));
    [&heard, &missed, &heard, &heard].into_iter().for_each(|starts| set_aside(dir.path(), starts));
    assert!(keeps_any(dir.path(), Lineage::Founded, heard));
    assert_eq!(starts::read(&dir.path().join("damaged/again")), missed);
    assert!(!dir.path().join("damaged/again/again").exists());
}

/// Nothing reads some of these pages until the scrub does.
#[test]
fn a_scrub_finds_a_flipped_bit_in_any_file() {
    let parts = testbed::list_folder(SEALED.copy().path()).unwrap();
    for part in
        parts.iter().filter(|part| !["batches", "entries", "lock"].map(Path::new).contains(&part.as_path()))
    {
        let dir = SEALED.copy();
        let Folder { raft_log, ledger, .. } = Folder::open(dir.path(), SEALED.root(), 0, false).unwrap();
        let scrub = || {
            let (_, stretches) = folder::begin_scrub(dir.path(), SEALED.root(), &raft_log, &ledger)?;
            stretches.into_iter().try_for_each(Stretch::verify)
        };
        scrub().unwrap();
        harm(&dir.path().join(part), Harm::Flip(7));
        assert!(scrub().is_err_and(|error| damage(&error).is_some()), "{part:?}");
    }
}

#[test]
fn flawed_contents_are_set_aside_and_the_first_and_the_latest_are_kept() {
    let dir = FIRST.copy();
    let path = |part: &str| -> PathBuf { dir.path().join(part) };
    fs::remove_dir_all(path("ledger")).unwrap();
    for _ in 0..2 {
        let (folder, flaw) = Folder::open_or_repair(dir.path(), FIRST.root(), 0).unwrap();
        assert_eq!((flaw, folder.ledger.size()), (Some(Flaw::Damaged), 0));
        assert!(path("damaged/raft/0.jnl").exists());
        drop(folder);
        if !path("damaged/again").exists() {
            fs::remove_file(path("entries/catalog")).unwrap();
        }
    }
    assert!(path("damaged/again/entries/snapshot").exists());
    assert_eq!(Folder::open_or_repair(dir.path(), FIRST.root(), 0).unwrap().1, None);
}
