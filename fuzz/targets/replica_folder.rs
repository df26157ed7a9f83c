//! Damage to a replica's data folder. The replica may stop, or may have lost its last entries as an old disk
//! has, but it must never give other entries.
#![no_main]

use std::{fs, io, path::Path, sync::LazyLock};

use blindnotary_trust::Entry;
use walkdir::WalkDir;

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/log/tests/fixtures/replica-v2");
const ROOT: &str = "4ae06b8bd7667f6bb7f1779255a6dade8beec48c245064462c75a8f4fdc0c1d7";

/// Which file, how, two bytes for where, and a value.
type Damage = [u8; 5];

static WHOLE: LazyLock<Vec<Entry>> = LazyLock::new(|| replay(&[]).unwrap());

fn damage(dir: &Path, &[file, how, high, low, value]: &Damage) -> io::Result<()> {
    let mut files = WalkDir::new(dir).sort_by_file_name().into_iter().collect::<Result<Vec<_>, _>>()?;
    files.retain(|entry| entry.file_type().is_file());
    let path = files[usize::from(file) % files.len()].path();
    let mut bytes = fs::read(path)?;
    let at = usize::from(u16::from_be_bytes([high, low])) % bytes.len().max(1);
    let stretch = bytes.iter_mut().skip(at);
    match how % 8 {
        0 => return fs::remove_file(path),
        1 => bytes.truncate(at),
        2 => stretch.take(512).for_each(|byte| *byte = value),
        _ => stretch.take(1).for_each(|byte| *byte ^= value),
    }
    fs::write(path, bytes)
}

/// The entries in the sample after these damages, unless it can't be opened.
fn replay(damages: &[Damage]) -> Option<Vec<Entry>> {
    let dir = tempfile::tempdir().unwrap();
    // The fuzzer's timer can interrupt a copy.
    while let Err(error) = testbed::copy_folder(SAMPLE.as_ref(), dir.path()) {
        assert_eq!(error.kind(), io::ErrorKind::Interrupted);
    }
    damages.iter().take(4).for_each(|one| damage(dir.path(), one).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(blindnotary_log::fuzzing::replay(dir.path(), ROOT.parse().unwrap())).ok()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(entries) = replay(bytes.as_chunks().0) {
        assert!(WHOLE.starts_with(&entries));
    }
});
