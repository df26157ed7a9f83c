//! An archive to which a store has added one object, with a checksum that fits, and from which it may have dropped
//! others. A reader may find fewer entries or none, but never other ones.
#![no_main]

use std::{fs, path::Path, sync::LazyLock};

use blindnotary_fuzz::{ARCHIVE, archived_pieces};
use blindnotary_log_tools::Archive;
use blindnotary_trust::Entry;
use tokio::runtime::Runtime;

const ROOT: &str = "a278103eb9b04bd695b8c03a0ae211423dffa59c617c259fa5836ec62ce8e253";
const FOLDERS: [&str; 4] = ["tails/founded", "tails/epoch-1-0000000000000000", "tails", "segments"];

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap());
static WHOLE: LazyLock<Vec<Entry>> = LazyLock::new(|| RUNTIME.block_on(read(ARCHIVE.as_ref())).unwrap());

/// The entries under the archive's newest checkpoint. Whatever checkpoint it gives, it must have them all.
async fn read(dir: &Path) -> Option<Vec<Entry>> {
    let archive = Archive::new(dir.to_str()?, ROOT.parse().unwrap()).unwrap();
    let size = archive.latest().await.ok()??.checkpoint.size;
    let entries = archive.entries(0, size).await.unwrap();
    assert_eq!(entries.len() as u64, size);
    Some(entries)
}

// The input is a byte of choices, the object's name, a line break, and the object without its length and checksum.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parts: Vec<_> = input.splitn(2, |&byte| byte == b'\n').collect();
    let [[choices, name @ ..], body] = parts[..] else { return };
    let name = String::from_iter(name.iter().map(|&it| char::from(it)).filter(|it| it.is_ascii_graphic()));
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join(FOLDERS[0])).unwrap();
    fs::write(dir.path().join("archive.toml"), format!("version = 1\nroot = \"{ROOT}\"\n")).unwrap();
    for (_, (name, piece)) in archived_pieces().iter().enumerate().filter(|(at, _)| choices >> at & 1 == 0) {
        fs::write(dir.path().join(FOLDERS[0]).join(name), piece).unwrap();
    }
    let folder = dir.path().join(FOLDERS[usize::from(choices >> 6)]);
    let sum = xxhash_rust::xxh3::xxh3_64(body).to_le_bytes();
    let object = [&(body.len() as u32).to_le_bytes()[..], &sum, body].concat();
    fs::create_dir_all(&folder).unwrap();
    if fs::write(folder.join(name.replace('/', "-")), object).is_ok()
        && let Some(entries) = RUNTIME.block_on(read(dir.path()))
    {
        assert!(WHOLE.starts_with(&entries));
    }
});
