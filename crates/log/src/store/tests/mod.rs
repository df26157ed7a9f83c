//! The store on a real disk. Most tests use segments of 16 entries, so that a few thousand fill every kind of file.

pub mod damage;
mod fleets;
mod folders;
mod last_copies;
pub mod ledger;
mod losses;
mod mending;
pub mod raft_log;
mod raft_suite;

use std::{io, path::Path};

use blindnotary_trust::{Entry, RootKey};
use tempfile::TempDir;

use super::folder::{self, Folder};

/// A data folder of seat 0 in `tests/fixtures`.
struct Sample {
    name: &'static str,
    root: &'static str,
    /// The size and the hash of its log, once all of Raft's batches are applied.
    size: u64,
    hash: &'static str,
}

/// Written by release 0.1.0. It has a snapshot, batches after it, a replaced voter, and every kind of entry of then.
const FIRST: Sample = Sample {
    name: "replica-v1",
    root: "d1c6b5a9e34f3c6e7b5b2c24628072a57578838cd92ce04d209b835c245584f8",
    size: 50,
    hash: "87b404fce50682befb443516fb1922478a49d54067433630bba1a7be66fca363",
};

/// Written by release 0.2.0, which added the mark and a kind of revocation.
const MARKED: Sample = Sample {
    name: "replica-v1-marked",
    root: "d06c003df5753265a63d5e3fd05e06346a5837f46654e71996d664cf817580c8",
    size: 94,
    hash: "0909523bfff3ff72720862a2c6130df0da3650ce5c397b229525d50677f60920",
};

/// Format 2, with segments of 16 entries, a merged index, a tail, and batches after the snapshot.
const SEALED: Sample = Sample {
    name: "replica-v2",
    root: "4ae06b8bd7667f6bb7f1779255a6dade8beec48c245064462c75a8f4fdc0c1d7",
    size: 296,
    hash: "660b90b888f708d7188f111fba1dbef8700741488db2c6c30f00f0f43bedebf3",
};

impl Sample {
    fn root(&self) -> RootKey {
        self.root.parse().unwrap()
    }

    fn copy(&self) -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(self.name);
        testbed::copy_folder(&fixture, dir.path()).unwrap();
        dir
    }

    /// Opens a copy, applies the rest of Raft's log, and checks that the sample's whole log is there and is recognized.
    async fn replay(&self, path: &Path) -> io::Result<Vec<Entry>> {
        let mut folder = reopen(path, self.root())?;
        folder.apply_rest().await?;
        let ledger = folder.ledger;
        let entries = ledger.entries(0..ledger.size())?;
        for (index, entry) in (0..).zip(&entries) {
            assert_eq!(ledger.apply(entry)?, Ok(index));
        }
        assert_eq!((ledger.size(), &hex::encode(ledger.head().checkpoint.root)[..]), (self.size, self.hash));
        Ok(entries)
    }
}

/// Waits until the last job of a folder's previous user has let go of it.
fn await_closed(path: &Path) {
    while folder::lock(path).is_err() {
        std::thread::yield_now();
    }
}

fn reopen(path: &Path, root: RootKey) -> io::Result<Folder> {
    await_closed(path);
    Folder::open(path, root, 0, true)
}

/// The certificate of each unrevoked notary called `name`.
fn notaries_called(ledger: &super::ledger::Ledger, name: &str) -> Vec<blindnotary_trust::Certificate> {
    let own =
        |node| ledger.certificates_near(name, node).unwrap().into_iter().find(|it| it.node_id() == node);
    ledger.unrevoked_called(name).unwrap().into_iter().filter_map(own).collect()
}
