//! Stops a log that lacks entries which a quorum has signed for, as after every holder's disk was rolled back.
//!
//! No disk shows that loss. But a notary that ran on has its receipts, and shows each leader their latest checkpoint.
//! An archiver shows every replica the archive's.
//! Every replica judges that for itself, and only after a new commit, so one that merely lags raises no alarm.
//! The proof of a change of seats is such a checkpoint too, and outlasts every restart.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use blindnotary_log_client::{
    Subject,
    protocol::{message::Obstacle, needs::ROLLED_BACK, status::Signed},
};
use blindnotary_trust::{Epoch, LossCause, Origin};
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
    judge::History,
    protocol::{
        Reply, Request,
        peer::{PeerReply, PeerRequest},
    },
    store::{lacked, ledger::Ledger},
};

const RETRY: Duration = Duration::from_millis(20);
/// How often a replica that has stopped confirming tells the others, and looks whether it still must.
const AGAIN: Duration = Duration::from_secs(1);
/// The date of a checkpoint that may be from before any declaration.
const LONG_AGO: u64 = 0;
/// The date of one that has been found lost before, and so came after them all.
const LATELY: u64 = u64::MAX;
/// How far log time may be ahead of the replicas' clocks, and still count as right.
const CLOCK_ERROR_MS: u64 = 60_000;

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

/// Acknowledges a checkpoint that a caller had a receipt under `age_ms` ago, unless the log has stopped. `folder` is the
/// data folder.
pub(super) async fn answer(
    core: &Core,
    issuer: &Issuer,
    folder: &Path,
    shown: Signed,
    age_ms: u64,
) -> Result<Reply, Obstacle> {
    let now_ms = core.batch_time().unwrap_or_else(|| core.clock.now_ms()).max(core.ledger.time_ms());
    hear(core, issuer, folder, shown, now_ms.saturating_sub(age_ms)).await;
    if core.rollback.is_noticed() { Err(Obstacle::NoQuorum) } else { Ok(Reply::Noted) }
}

/// Judges a checkpoint that was signed at about the log time `signed_ms`.
async fn hear(core: &Core, issuer: &Issuer, folder: &Path, shown: Signed, signed_ms: u64) {
    let _judging = core.rollback.judging.read().await;
    judge(core, issuer, folder, shown, signed_ms).await;
}

/// Judges a checkpoint of any age from a caller without a certificate, such as an archiver. It can hold up only the
/// first signature after a start, and only with a genuine checkpoint. `since_ms` is the date of an entry under it.
pub(super) async fn hear_stranger(
    core: &Core,
    issuer: &Issuer,
    folder: &Path,
    shown: Signed,
    since_ms: Option<u64>,
) {
    let signed_ms = since_ms.unwrap_or(LONG_AGO);
    let _judging = match core.caught_up.get() {
        Some(_) => None,
        None if is_genuine(core, &shown) => Some(core.rollback.judging.read().await),
        None => return,
    };
    while core.caught_up.get().is_none() {
        sleep(RETRY).await;
    }
    if lacks(core, &shown, signed_ms).await == Some(true) && is_genuine(core, &shown) {
        judge(core, issuer, folder, shown, signed_ms).await;
    }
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
            if lacks(&core, &proof, LONG_AGO).await == Some(true) {
                judge(&core, &issuer, &folder, Signed::clone(&proof), LONG_AGO).await;
            }
            judged = Some(proof);
        }
        sleep(if core.caught_up.get().is_none() { RETRY } else { AGAIN }).await;
    }
}

async fn judge(core: &Core, issuer: &Issuer, folder: &Path, shown: Signed, signed_ms: u64) {
    if core.rollback.is_noticed() || !is_lost(core, issuer, &shown, signed_ms).await {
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
        hear(&core, &issuer, &folder, kept, LATELY).await;
        if !core.rollback.is_noticed() {
            save(&core, &folder, None).await;
        }
    }
    loop {
        let lacked = core.rollback.lacked.lock().clone();
        if let Some(lacked) = lacked {
            let peers = core.peers.others();
            let request = Request::Confirmed(Box::new(lacked.clone()));
            join_all(peers.iter().map(|peer| peer.ask(request.clone(), AGAIN))).await;
            if !is_lost(&core, &issuer, &lacked, LATELY).await {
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
async fn is_lost(core: &Core, issuer: &Issuer, shown: &Signed, signed_ms: u64) -> bool {
    // Every notary is a little ahead of a new leader. This spares it their signatures, in the middle of an election.
    if core.is_taking_over() && shown.checkpoint.size > core.ledger.size() {
        catch_up(core, issuer).await;
    }
    while core.caught_up.get().is_none() {
        sleep(RETRY).await;
    }
    if lacks(core, shown, signed_ms).await == Some(false) || !is_genuine(core, shown) {
        return false;
    }
    loop {
        if catch_up(core, issuer).await.is_some()
            && let Some(lacks) = lacks(core, shown, signed_ms).await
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
async fn lacks(
    core: &Core,
    Signed { checkpoint: theirs, cosignatures }: &Signed,
    signed_ms: u64,
) -> Option<bool> {
    let (size, epoch) = (core.progress.borrow().head.checkpoint.size, core.epoch_number());
    if cosignatures.origin.epoch() != epoch
        || theirs.size <= size && core.root_at(theirs.size).await.ok()? == theirs.root
    {
        return Some(false);
    }
    if origin::of_tree(core, size).await? == cosignatures.origin {
        return Some(true);
    }
    let declared_ms = core.read(|ledger| ledger.floor_ms()).await.ok()?;
    // A declaration that is dated in the future dates nothing. The reset that had put that right may be among what is lost.
    let is_earlier = signed_ms == LONG_AGO
        || signed_ms < declared_ms && !core.are_clocks_before(declared_ms.saturating_sub(CLOCK_ERROR_MS))?;
    let (record, origin, theirs) = (core.epoch.clone(), cosignatures.origin, theirs.size);
    core.read(move |ledger| Ok(!is_given_up(ledger, record.as_ref(), size, (origin, theirs, is_earlier))?))
        .await
        .ok()
}

/// Whether a declaration among the first `size` entries has given up the tree of this epoch with that origin and size.
/// That tree `is_earlier` if its date is before the last loss's.
///
/// An origin that the log never had may be that of a later declaration, which a rollback has undone.
fn is_given_up(
    ledger: &Ledger,
    epoch: Option<&Epoch>,
    size: u64,
    (origin, theirs, is_earlier): (Origin, u64, bool),
) -> io::Result<bool> {
    let restore =
        ledger.find(Subject::Loss(LossCause::Restore { epoch: origin.epoch() }))?.map(|(index, _)| index);
    let Some(mut loss) = ledger.last_loss(size)?.filter(|last| Some(*last) != restore) else {
        return Ok(false);
    };
    // A tree that went on from the last declaration would be later than that, and longer.
    if origin == Origin::Founded || is_earlier || theirs <= loss + 1 {
        return Ok(true);
    }
    while let Some(earlier) = ledger.last_loss(loss)? {
        if Origin::after_loss(epoch, ledger.root_at(earlier + 1)?) == origin {
            return Ok(true);
        }
        loss = earlier;
    }
    Ok(false)
}
