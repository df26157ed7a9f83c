//! A data folder that has lost any one part either is found damaged, or holds and judges as it did.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::{FIRST, Sample};
use crate::store::{
    files::damage,
    folder::{Flaw, Folder},
};

/// Something done to one file or folder.
#[derive(Clone, Copy, Debug)]
enum Harm {
    Remove,
    /// Keeps this many eighths.
    Cut(usize),
    /// Flips a bit this many eighths in.
    Flip(usize),
}

fn harm(path: &Path, harm: Harm) {
    let Ok(mut bytes) = fs::read(path) else { return fs::remove_dir_all(path).unwrap() };
    let len = bytes.len();
    match harm {
        Harm::Remove => return fs::remove_file(path).unwrap(),
        Harm::Cut(eighths) => bytes.truncate(len * eighths / 8),
        Harm::Flip(eighths) => bytes.iter_mut().skip(len * eighths / 8).take(1).for_each(|byte| *byte ^= 1),
    }
    fs::write(path, bytes).unwrap();
}

/// Harms each file and folder of `sound` in turn, and returns how many of those copies were found damaged.
async fn harm_each(sample: &Sample, sound: &Path) -> usize {
    let copy = tempfile::tempdir().unwrap();
    let copy = copy.path();
    let mut found = 0;
    for part in testbed::list_folder(sound).unwrap() {
        let harms = [
            Harm::Remove,
            Harm::Cut(0),
            Harm::Cut(4),
            Harm::Cut(7),
            Harm::Flip(0),
            Harm::Flip(3),
            Harm::Flip(7),
        ];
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
    let converted = FIRST.copy();
    FIRST.replay(converted.path()).await.unwrap();
    let found = harm_each(&FIRST, converted.path()).await;
    assert!(found > 20, "only {found} were found damaged");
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
