//! Damage to a replica's data folder. The replica may stop, or may have lost its last entries as an old disk
//! has, but it must never give other entries.
//!
//! Some damage makes the storage library abort, so each folder is opened by a child process.
#![no_main]

use std::{
    env, fs,
    io::{self, Write},
    path::Path,
    process::{Command, exit},
    sync::LazyLock,
};

use blindnotary_trust::{Entry, canonical};
use walkdir::WalkDir;

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/log/tests/fixtures/replica-v1");
const ROOT: &str = "d1c6b5a9e34f3c6e7b5b2c24628072a57578838cd92ce04d209b835c245584f8";
/// Tells a child which folder to open.
const VARIABLE: &str = "REPLICA_FOLDER";
/// A child's exit code after a panic in the product's own code.
const OUR_PANIC: i32 = 101;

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
    testbed::copy_folder(SAMPLE.as_ref(), dir.path()).unwrap();
    damages.iter().take(4).for_each(|one| damage(dir.path(), one).unwrap());
    let child = Command::new(env::current_exe().unwrap()).env(VARIABLE, dir.path()).output().unwrap();
    assert_ne!(child.status.code(), Some(OUR_PANIC), "{}", child.stderr.escape_ascii());
    child.status.success().then(|| canonical::decode(&child.stdout).unwrap())
}

fn be_child(dir: &Path) -> ! {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        exit(if panic.location().is_some_and(|at| at.file().contains("crates/")) { OUR_PANIC } else { 1 })
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let Ok(entries) = runtime.block_on(blindnotary_log::fuzzing::replay(dir, ROOT.parse().unwrap())) else {
        exit(1)
    };
    io::stdout().write_all(&canonical::encode(&entries)).and_then(|()| io::stdout().flush()).unwrap();
    exit(0)
}

libfuzzer_sys::fuzz_target!(
    init: if let Some(dir) = env::var_os(VARIABLE) {
        be_child(dir.as_ref())
    },
    |bytes: &[u8]| {
        if let Some(entries) = replay(bytes.as_chunks().0) {
            assert!(WHOLE.starts_with(&entries));
        }
    }
);
