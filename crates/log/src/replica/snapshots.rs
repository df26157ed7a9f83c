//! Checks a leader's snapshot. Its entries aren't judged here, so it is a way round every rule of the log.

use std::time::Duration;

use blindnotary_log_client::second_opinion::is_denied;
use blindnotary_trust::Checkpoint;
use tokio::time::sleep;

use super::core::Core;
use crate::{
    protocol::{Reply, Request},
    raft::{
        plan::{self, Plan},
        types::RaftId,
    },
    store::ledger::Head,
};

const PATIENCE: Duration = Duration::from_secs(5);
const LOOK: Duration = Duration::from_millis(20);

/// Fails if `head`, whose entries continue this replica's own, can't be the honest log's.
pub(super) async fn check(core: &Core, sender: RaftId, head: &Head) -> Result<(), &'static str> {
    let own = core.ledger.head();
    if head.checkpoint.size < own.checkpoint.size {
        return Ok(());
    }
    // The tree's hash doesn't cover this list.
    let added =
        head.revocations.strip_prefix(&own.revocations[..]).ok_or("the snapshot drops a revocation")?;
    if added.iter().any(|revocation| revocation.verify(&core.credentials.root()).is_err()) {
        return Err("the snapshot has a revocation that the root didn't sign");
    }
    if head.checkpoint.size > own.checkpoint.size && is_unknown(core, sender, head.checkpoint).await {
        return Err("a majority of seats lack the snapshot's entries");
    }
    Ok(())
}

/// Whether most voters have caught up since their start, and lack `tree`. If it was committed, one of them soon has it.
async fn is_unknown(core: &Core, sender: RaftId, tree: Checkpoint) -> bool {
    // Around a change of seats, a quorum of another roster may have committed it.
    let (members, certificate) = (core.members(), core.credentials.certificate());
    let latest = certificate.roster().number.max(core.peers.epochs.seats().roster);
    if plan::is_changing(&members) || Plan::of(&members).seats.roster != latest {
        return false;
    }
    let ask = |id: RaftId| async move {
        if id == core.id {
            return core.caught_up.get().map(|_| (id.seat(), false));
        }
        let witness = core.peers.separate(id);
        let reply = tokio::select! {
            biased;
            // The log may need this replica in that one's place.
            () = await_silence(core, id) => return None,
            reply = witness.ask(Request::Root(tree.size), PATIENCE) => reply.ok()?,
        };
        let Reply::Root(root) = reply else { return None };
        Some((id.seat(), root == Some(tree.root)))
    };
    let mut witnesses = Vec::from_iter(members.voter_ids());
    witnesses.retain(|id| id.seat() != sender.seat());
    is_denied(certificate.cluster().quorum(), Vec::from_iter(witnesses.into_iter().map(ask))).await
}

async fn await_silence(core: &Core, id: RaftId) {
    while core.peers.is_alive(id) {
        sleep(LOOK).await;
    }
}
