//! Compares this replica's tree with each checkpoint that a quorum has signed, and halts it if they differ.

use std::sync::Arc;

use blindnotary_log_client::protocol::status::Signed;
use tokio::sync::watch;

use super::core::{Core, Halt};
use crate::{
    raft::types::LogId,
    store::{folder::Flaw, machine::Progress},
};

/// Another replica's latest checkpoint.
struct Claim {
    signed: Signed,
    /// Whoever has applied this much has all its entries.
    applied: Option<LogId>,
}

/// The newest claim that has not been compared yet.
#[derive(Clone, Default)]
pub(super) struct Claims(watch::Sender<Option<Claim>>);

impl Claims {
    pub fn offer(&self, signed: Signed, applied: Option<LogId>) {
        self.0.send_if_modified(|claim| {
            let newer =
                claim.as_ref().is_none_or(|last| last.signed.checkpoint.size < signed.checkpoint.size);
            if newer {
                *claim = Some(Claim { signed, applied });
            }
            newer
        });
    }
}

/// Each claim waits until this replica has come that far, so one that always lags is compared too.
pub(super) async fn compare(core: Arc<Core>, claims: Claims) {
    let mut offered = claims.0.subscribe();
    let mut progress = core.progress.clone();
    while offered.wait_for(Option::is_some).await.is_ok() {
        let Some(Claim { signed, applied }) = claims.0.send_replace(None) else { continue };
        let theirs = signed.checkpoint;
        if core.checkpoints.size() >= Some(theirs.size)
            || signed.cosignatures.origin.epoch() != core.epoch_number()
            || theirs.verify(&core.credentials.root(), &signed.cosignatures).is_err()
        {
            continue;
        }
        let reached = |own: &Progress| {
            own.head.checkpoint.size >= theirs.size || applied.is_some() && own.applied >= applied
        };
        let Ok(size) = progress.wait_for(reached).await.map(|own| own.head.checkpoint.size) else { return };
        let agrees = size >= theirs.size
            && match core.root_at(theirs.size).await {
                Ok(root) => root == theirs.root,
                Err(_) => continue,
            };
        // An outage may have come while this claim waited, and the log may have lost its entries.
        if !agrees && predates_outage(&core, applied) {
            continue;
        }
        if !agrees {
            let why = format!("its first {} entries are not the ones that a quorum signed", theirs.size);
            return core.halt(Halt::Flawed(Flaw::Forked, why));
        }
        core.checkpoints.publish(signed);
    }
}

/// Whether the log has resumed after an outage since the batch `applied` was written.
pub(super) fn predates_outage(core: &Core, applied: Option<LogId>) -> bool {
    applied.is_some_and(|id| core.peers.register.lock().resumed_at() >= Some(id.leader_id.term))
}
