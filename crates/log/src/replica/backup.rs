//! A replica's part in a backup. It writes nothing, and holds nothing up.

use std::sync::Arc;

use blindnotary_log_client::protocol::message::Obstacle;
use tokio::time::timeout;

use super::core::{Core, PATIENCE};
use crate::{
    protocol::backup::RestorePoint,
    store::machine::{Progress, Saved},
};

/// Its present state, once a quorum has signed all its entries.
pub(super) async fn restore_point(core: &Core) -> Result<RestorePoint, Obstacle> {
    // A backup of it would pass for a copy that lacks nothing up to now.
    if core.rollback.is_noticed() {
        return Err(Obstacle::NoQuorum);
    }
    let Progress { applied, head, .. } = core.progress.borrow().clone();
    let members = core.testimony().await.ok_or(Obstacle::Stopping)?.members;
    if *members.log_id() > applied {
        return Err(Obstacle::Busy);
    }
    let mut latest = core.checkpoints.latest.subscribe();
    let size = head.checkpoint.size;
    let covering = latest.wait_for(|signed| signed.as_ref().is_some_and(|it| it.checkpoint.size >= size));
    let signed = timeout(PATIENCE, covering).await.ok().and_then(|signed| signed.ok()?.clone());
    Ok(RestorePoint {
        lineage: core.peers.lineage.clone(),
        record: core.peers.epochs.known().latest,
        saved: Saved { applied, members, head },
        signed: Arc::unwrap_or_clone(signed.ok_or(Obstacle::NoQuorum)?),
    })
}
