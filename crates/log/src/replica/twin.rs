//! Keeps two processes from acting under one Raft id, as a replica and its backup on another host would.
//!
//! Each would vote and sign for the seat, and in a partition both sides could then have a quorum. The leader replicates
//! to only one of them. So a replica that doesn't serve, and hears from the leader that its seat does, is the second.
//! If the first is cut off, the second takes its place by a [claim](crate::consensus::starts).

use std::{path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::protocol::{message::Obstacle, status::State};
use tokio::{sync::Mutex, time::sleep};

use super::{
    core::{Core, Halt},
    salvage::Salvage,
};
use crate::{
    consensus::starts::Starts,
    error::ReplicaError,
    raft::types::{LogId, RaftId},
    store::starts,
};

const PAUSE: Duration = Duration::from_millis(250);
/// Far shorter than the wait before an election.
const LOOK: Duration = Duration::from_millis(25);
const PATIENCE: Duration = Duration::from_secs(2);
/// The leader may still go by what this replica, or its last process, said a moment ago. This many answers outlast that.
const CONFIRMATIONS: u32 = 16;

/// Keeps the claims on the disk, since a process that is cut off may outlast every other.
pub(super) struct Keeper {
    core: Arc<Core>,
    salvage: Arc<Salvage>,
    folder: PathBuf,
    saved: parking_lot::Mutex<Starts>,
    writing: Mutex<()>,
}

impl Keeper {
    pub fn new(core: Arc<Core>, salvage: Arc<Salvage>, folder: PathBuf, saved: Starts) -> Self {
        Self { core, salvage, folder, saved: saved.into(), writing: Mutex::default() }
    }

    /// Returns once the disk has `starts`, and so must come before any answer that counts.
    pub async fn keep(&self, starts: &Starts) -> Result<(), Obstacle> {
        self.save_unless(|saved| saved.covers(starts)).await
    }

    /// Saves the term of each outage, beside the election that follows it.
    pub async fn keep_outages(self: Arc<Self>) {
        loop {
            sleep(LOOK).await;
            let resumed_at = self.core.peers.register.lock().resumed_at();
            if self.save_unless(|saved| saved.resumed_at() >= resumed_at).await.is_err() {
                return;
            }
        }
    }

    async fn save_unless(&self, suffices: impl Fn(&Starts) -> bool) -> Result<(), Obstacle> {
        if suffices(&self.saved.lock()) {
            return Ok(());
        }
        let _one_at_a_time = self.writing.lock().await;
        if !suffices(&self.saved.lock()) {
            let core = &self.core;
            let (folder, known) = (self.folder.clone(), core.peers.register.lock().known().clone());
            // After a crash, nothing else would show that this disk had missed an outage that `known` tells of.
            self.salvage.keep_last_batches().await.map_err(|error| core.fail(error))?;
            let write = core.ledger.jobs.run(move || starts::write(&folder, &known).map(|()| known));
            let known = write.await.map_err(|error| core.fail(error))?;
            *self.saved.lock() = known;
        }
        Ok(())
    }
}

/// Whether a replica that has just started may follow the leader that made `committed`.
pub(super) async fn may_join(core: &Core, committed: LogId) -> bool {
    is_served(core, committed.leader_id.node_id).await == Some(false)
}

/// Ends this process if it is the second.
pub(super) async fn watch(core: Arc<Core>) {
    let mut confirmations = 0;
    while confirmations < CONFIRMATIONS {
        sleep(PAUSE).await;
        confirmations = if is_second(&core).await == Some(true) { confirmations + 1 } else { 0 };
    }
    core.halt(Halt::Exit(ReplicaError::Twin));
}

async fn is_second(core: &Core) -> Option<bool> {
    (!core.state().is_current()).then_some(())?;
    // If its twin leads, it greets no leader, and the followers' word must do.
    let current = |id: &RaftId| core.peers.health(*id).filter(|health| health.state.is_current());
    let others = core.peers.others().into_iter().filter_map(|peer| Some((current(&peer.id)?.state, peer.id)));
    let (_, witness) = others.max_by_key(|(state, _)| *state == State::Leader)?;
    is_served(core, witness).await
}

/// Whether `witness` hears a process that has caught up under this replica's id. `None` if it doesn't say.
async fn is_served(core: &Core, witness: RaftId) -> Option<bool> {
    let status = core.peers.shared(witness).status(PATIENCE).await.ok()?;
    let state = status.members.get(usize::from(core.id.seat())).and_then(|seat| seat.state);
    let holds_seat =
        core.peers.members().voter_ids().any(|id| id == core.id || core.former_id.get() == Some(&id));
    Some(holds_seat && state.is_some_and(State::is_current))
}
