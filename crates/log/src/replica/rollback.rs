//! Stops a log that lacks entries which a quorum has signed for, as after every holder's disk was rolled back.
//!
//! No disk shows that loss. But a notary that ran on has its receipts, and shows each leader their latest checkpoint.
//! Every replica judges that for itself, and only after a new commit, so one that merely lags raises no alarm.
//! The proof of a change of seats is such a checkpoint too, and outlasts every restart.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use blindnotary_trust::LossCause;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::RwLock,
    time::{sleep, timeout},
};

use super::{
    core::{Core, PATIENCE},
    issuer::Issuer,
    origin,
};
use crate::{
    judge::{History, Subject},
    protocol::{
        level,
        message::Request,
        needs::ROLLED_BACK,
        peer::{PeerReply, PeerRequest},
        status::Signed,
    },
    store::lacked,
};

const RETRY: Duration = Duration::from_millis(20);
/// How often a replica that has stopped confirming tells the others, and looks whether it still must.
const AGAIN: Duration = Duration::from_secs(1);

/// What a replica has made of the checkpoints that it was shown.
#[derive(Default)]
pub(super) struct Rollback {
    /// A checkpoint that a quorum has signed, and that the log lacks.
    lacked: Mutex<Option<Signed>>,
    /// Held for reading while a checkpoint is judged.
    judging: RwLock<()>,
}

impl Rollback {
    pub fn is_noticed(&self) -> bool {
        self.lacked.lock().is_some()
    }

    /// Waits for the verdicts on all checkpoints shown so far. The commit that they need is no later than that of any
    /// append which came after them, so this costs a receipt no round trip.
    pub async fn is_ruled_out(&self) -> bool {
        drop(self.judging.write().await);
        !self.is_noticed()
    }
}

/// Judges a checkpoint that a caller has had a receipt under. `folder` is the data folder.
pub(super) async fn hear(core: &Core, issuer: &Issuer, folder: &Path, shown: Signed) {
    let _judging = core.rollback.judging.read().await;
    judge(core, issuer, folder, shown).await;
}

/// Judges each proof that a roster has begun.
pub(super) async fn check_rosters(core: Arc<Core>, issuer: Issuer, folder: PathBuf) {
    let mut judged = None;
    loop {
        let is_new = |proof: &Arc<Signed>| judged.as_ref().is_none_or(|last| !Arc::ptr_eq(last, proof));
        if let Some(proof) = core.peers.epochs.rosters().proof().filter(is_new) {
            let _judging = core.rollback.judging.read().await;
            // Until that roster's seats have testified, any of them may still bring the entries.
            while core.caught_up.get().is_none() || core.peers.reach.now().falls_short() {
                sleep(RETRY).await;
            }
            // The proof may be years old, and damage to a file of that age must hold up no receipt.
            if lacks(&core, &proof).await == Some(true) {
                judge(&core, &issuer, &folder, Signed::clone(&proof)).await;
            }
            judged = Some(proof);
        }
        sleep(if core.caught_up.get().is_none() { RETRY } else { AGAIN }).await;
    }
}

async fn judge(core: &Core, issuer: &Issuer, folder: &Path, shown: Signed) {
    if core.rollback.is_noticed() || !is_lost(core, issuer, &shown).await {
        return;
    }
    if core.rollback.lacked.lock().replace(shown.clone()).is_none() {
        tracing::error!(signed = shown.checkpoint.size, entries = core.ledger.size(), "{ROLLED_BACK}");
        // After a crash before this write, the caller or another replica shows the checkpoint again.
        save(core, folder, Some(shown)).await;
    }
}

/// Judges the checkpoint that the folder has kept, and shows the other replicas any that the log lacks.
pub(super) async fn watch(core: Arc<Core>, issuer: Issuer, folder: PathBuf, kept: Option<Signed>) {
    if let Some(kept) = kept {
        hear(&core, &issuer, &folder, kept).await;
        if !core.rollback.is_noticed() {
            save(&core, &folder, None).await;
        }
    }
    loop {
        let lacked = core.rollback.lacked.lock().clone();
        if let Some(lacked) = lacked {
            let mut peers = core.peers.others();
            peers.retain(|peer| core.peers.level(peer.id) >= level::CONFIRMED);
            let request = Request::Confirmed(Box::new(lacked.clone()));
            join_all(peers.iter().map(|peer| peer.ask(request.clone(), AGAIN))).await;
            if !is_lost(&core, &issuer, &lacked).await {
                tracing::warn!(
                    "the log has regained the entries that it lacked, or noted a loss; it goes on"
                );
                save(&core, &folder, None).await;
                core.rollback.lacked.lock().take();
            }
        }
        sleep(AGAIN).await;
    }
}

async fn save(core: &Core, folder: &Path, signed: Option<Signed>) {
    let folder = folder.to_owned();
    if let Err(error) = core.ledger.jobs.run(move || lacked::write(&folder, signed.as_ref())).await {
        core.fail(error);
    }
}

/// Whether a quorum has signed `shown`, and the log has gone on without it and noted no loss. It waits until it can tell.
async fn is_lost(core: &Core, issuer: &Issuer, shown: &Signed) -> bool {
    // Every notary is a little ahead of a new leader. This spares it their signatures, in the middle of an election.
    if core.is_taking_over() && shown.checkpoint.size > core.ledger.size() {
        catch_up(core, issuer).await;
    }
    while core.caught_up.get().is_none() {
        sleep(RETRY).await;
    }
    if lacks(core, shown).await == Some(false) || !is_genuine(core, shown) {
        return false;
    }
    loop {
        if catch_up(core, issuer).await.is_some()
            && let Some(lacks) = lacks(core, shown).await
        {
            return lacks && is_genuine(core, shown);
        }
        timeout(AGAIN, election(core)).await.ok();
    }
}

/// Returns once this replica leads. Receipts then wait for its verdicts.
async fn election(core: &Core) {
    sleep(RETRY).await;
    while !core.is_elected() {
        sleep(RETRY).await;
    }
}

/// One signer must still be in good standing, or whoever found enough old keys could halt the log. The others may have been
/// revoked since the rollback, as when their hosts were replaced.
fn is_genuine(core: &Core, Signed { checkpoint, cosignatures }: &Signed) -> bool {
    cosignatures.iter().any(|signer| !core.ledger.is_revoked(signer.replica.key()))
        && cosignatures.roster().number >= core.signing_roster()
        && checkpoint.verify(&core.credentials.root(), cosignatures).is_ok()
}

/// Applies a batch that was begun after this call. The ledger must then hold all that was confirmed before the call.
pub(super) async fn catch_up(core: &Core, issuer: &Issuer) -> Option<()> {
    let patience = core.tempo.stretch(PATIENCE);
    let batch = match issuer.submit(None).await {
        Ok((batch, _)) => batch,
        Err(_) => {
            let leader = core.leader().filter(|leader| *leader != core.id)?;
            let leader = core.peers.shared(leader);
            let reply = tokio::select! {
                reply = leader.call(PeerRequest::Barrier, patience) => reply,
                () = election(core) => return None,
            };
            let Ok(PeerReply::Committed(batch)) = reply else { return None };
            batch
        }
    };
    let mut progress = core.progress.clone();
    timeout(patience, progress.wait_for(|progress| progress.applied >= Some(batch)))
        .await
        .ok()?
        .ok()
        .map(drop)
}

/// Whether the tree that this replica has applied ought to begin with `shown`, and doesn't. `None` if it can't tell.
async fn lacks(core: &Core, Signed { checkpoint: theirs, cosignatures }: &Signed) -> Option<bool> {
    let (size, epoch) = (core.progress.borrow().head.checkpoint.size, core.epoch_number());
    if cosignatures.origin.epoch() != epoch
        || theirs.size <= size && core.root_at(theirs.size).await.ok()? == theirs.root
    {
        return Some(false);
    }
    if origin::of_tree(core, size).await? == cosignatures.origin {
        return Some(true);
    }
    // Once a seat was declared gone, any other tree of the epoch may be one that the operator has given up.
    let restore = Subject::Loss(LossCause::Restore { epoch });
    core.read(move |ledger| Ok(ledger.last_loss(size)? == ledger.find(restore)?.map(|(index, _)| index)))
        .await
        .ok()
}
