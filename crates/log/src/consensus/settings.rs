//! How Raft is set up.

use std::sync::Arc;

use openraft::SnapshotPolicy;

use crate::{platform::sized, raft::types::Types, store::machine::Machine};

pub(crate) type Raft = openraft::Raft<Types, Machine>;

/// A follower campaigns once the leader's lease (the maximum timeout) and its own timeout have passed: 700 to 900 ms.
pub(crate) fn config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        heartbeat_interval: 100,
        election_timeout_min: 250,
        election_timeout_max: 450,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear goes quiet, so that its followers elect another.
        quorum_loss_probe_interval: Some(1500),
        // Recovery turns elections on, and is also what makes a follower with a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms 50ms".into()),
        // The reader of Raft's log also limits the entries in these batches.
        max_payload_entries: 1024,
        // Replicas that sync and purge at different moments leave a quorum free.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(rand::random_range(sized(384..=512, 24..=96))),
        max_in_snapshot_log_to_keep: sized(4096, 48),
        ..Default::default()
    };
    Arc::new(config.validate().expect("the constants above are consistent"))
}
