//! The data folders of one real fleet: restored under release 0.4.0, and later as release 0.5.0 left it.
//!
//! Most of their small files count as absent if they can't be read, so a folder that merely opens shows little.

use std::fs;

use blindnotary_log_client::{EpochMemory, epochs::Seats};
use blindnotary_trust::{Entry, RootKey};

use crate::{
    consensus::lineage::Lineage,
    store::{files, folder::Folder, lost},
};

fn root() -> RootKey {
    "c021a5b066ef2510cc0c71fc2421ad59cea47a57217d0896bbb582014105561f".parse().unwrap()
}

async fn whole_tree(folder: &mut Folder) -> (u64, String) {
    folder.apply_rest().await.unwrap();
    let checkpoint = folder.ledger.head().checkpoint;
    assert_eq!(folder.ledger.entries(0..checkpoint.size).unwrap().len() as u64, checkpoint.size);
    (checkpoint.size, hex::encode(checkpoint.root))
}

#[tokio::test]
async fn a_folder_that_release_0_4_0_restored_opens_whole() {
    let dir = tempfile::tempdir().unwrap();
    testbed::copy_sample("v4-fleet/log1", dir.path()).unwrap();
    let mut folder = Folder::open(&dir.path().join("data"), root(), 1, true).unwrap();
    let hash = "e188c2ae76072cd24a5d8cb9b8302632e0d241cbc1c6609655112d484969bc03";
    assert_eq!(whole_tree(&mut folder).await, (8, hash.into()));
    assert!(matches!(&folder.lineage, Lineage::Restored { tokens, .. } if tokens.len() == 3));
    assert_eq!(folder.starts.0.len(), 3);

    let note = fs::read(dir.path().join("adopted-f8bd8e8ed6477715")).unwrap();
    let (_, noted) = files::records::<Lineage>(&note).next().unwrap();
    assert_eq!(noted.adopted_ms(1).unwrap(), folder.lineage.adopted_ms(1).unwrap());
}

/// Its log was restored, went on without this seat, and grew to five seats. Two of its files come from later trouble.
#[tokio::test]
async fn a_folder_of_release_0_5_0_opens_with_all_that_it_knew() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path();
    testbed::copy_sample("v5-fleet/log2/data", path).unwrap();
    let mut folder = Folder::open(path, root(), 2, true).unwrap();
    let hash = "61b8c1fa3dc2f579f3cc96637d211f7a3232397498350c7cca6661e3d503e569";
    assert_eq!(whole_tree(&mut folder).await, (93, hash.into()));

    let seen = folder.seen.unwrap();
    assert_eq!((seen.epoch, seen.root), (1, folder.ledger.root_at(seen.size).unwrap()));
    assert_eq!(folder.starts.given_up_at(2), Some(322_191_145));
    let lacked = folder.lacked.as_ref().unwrap();
    lacked.checkpoint.verify(&root(), &lacked.cosignatures).unwrap();

    let memory = EpochMemory::open(root(), [path.to_owned()]);
    assert_eq!(Some(&memory.latest().unwrap()), folder.epoch());
    assert_eq!(memory.seats(), Seats::new(1, 5));

    let kept = lost::read_lost(&path.join("lost")).unwrap();
    assert_eq!(Vec::from_iter(kept.iter().map(Entry::kind)), ["commitment", "key_registered", "attestation"]);
    assert_eq!(lost::Lists::unchecked(path).unwrap().entries, kept);
}
