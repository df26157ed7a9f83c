//! openraft's own tests of a store.

use blindnotary_trust::testing::Fleet;
use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};
use tempfile::TempDir;

use crate::raft::types::Types;
use crate::store::{folder::Folder, machine::Machine, raft_log::RaftLog};

struct Builder;

impl StoreBuilder<Types, RaftLog, Machine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, RaftLog, Machine), StorageError<Types>> {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path(), Fleet::new().root.key(), 0, false).unwrap();
        Ok((dir, folder.raft_log, folder.machine))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(Builder).await.unwrap();
}
