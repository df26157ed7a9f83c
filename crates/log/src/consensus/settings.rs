//! How Raft is set up.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::platform::sized;
use openraft::SnapshotPolicy;

use crate::{raft::types::Types, store::machine::Machine};

pub(crate) type Raft = openraft::Raft<Types, Machine>;

/// For this long after it has heard its leader, a follower votes for no other. A leader takes new batches only while
/// a quorum has answered something that it sent within this time.
pub(crate) const LEASE: Duration = Duration::from_millis(450);

/// The timeouts apply only where `replica::election` leaves an election to openraft.
pub(crate) fn config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        heartbeat_interval: 100,
        election_timeout_min: 250,
        election_timeout_max: LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear goes quiet, so that its followers elect another.
        quorum_loss_probe_interval: Some(1500),
        // Elections wait for recovery, which is also what makes a follower with a shortened log safe.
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
