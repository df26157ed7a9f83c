//! Has each new tree signed by a quorum, and makes receipts from that.
//!
//! A replica signs only what it has applied, and so knows to be committed. The leader asks for the signatures. If
//! its quorum is far away, each replica also sends its own to the other followers. A follower then has the signed
//! checkpoint as soon as the leader does, or sooner, and can give a receipt to a notary in its own region. One that has
//! [completed a quorum](super::completion) signs unasked, and sends that to the leader too.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::{
    protocol::{message::Obstacle, status::Signed},
    rpc::FAR_MS,
};
use blindnotary_net::Credentials;
use blindnotary_trust::{Checkpoint, Cosignature, Receipt};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{
    checkpoints::Tree,
    core::{Core, PATIENCE},
    origin,
};
use crate::{
    consensus::peers::Peer,
    protocol::peer::{PeerReply, PeerRequest},
    raft::{plan::Plan, types::LogId},
};

/// Rounds under way at once when the quorum is far. Nearby, one at a time saves signatures and costs little.
const FAR_ROUNDS: usize = 16;
const DIFFERS: &str = "its tree differs";
/// How long a replica waits to have applied what it is to sign.
const APPLYING: Duration = Duration::from_secs(1);
/// The pause before a replica that gave no signature is asked again.
const AGAIN: Duration = Duration::from_millis(100);

/// Who is sent a new signature without having asked for it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Audience {
    Followers,
    All,
}

/// Signs this replica's trees, and collects the others' signatures.
#[derive(Clone)]
pub(super) struct Signer {
    core: Arc<Core>,
    /// What [`share`] is to send.
    outbox: mpsc::Sender<(PeerRequest, Audience)>,
}

impl Signer {
    pub fn new(core: Arc<Core>) -> (Self, mpsc::Receiver<(PeerRequest, Audience)>) {
        let (outbox, to_share) = mpsc::channel(4 * FAR_ROUNDS);
        (Self { core, outbox }, to_share)
    }

    /// While leading, has each new head cosigned. Heads that pass while no round may begin are covered by the next.
    pub async fn gather(self) {
        let core = &self.core;
        let mut progress = core.progress.clone();
        let mut rounds = FuturesUnordered::new();
        let mut asked = 0;
        loop {
            let head = progress.borrow_and_update().head.checkpoint;
            let room = rounds.is_empty()
                || head.size > asked && rounds.len() < FAR_ROUNDS && core.far_quorum().is_some();
            let roster = core.signing_roster();
            if room && !core.checkpoints.cover(roster, head.size) && core.is_elected() {
                asked = head.size;
                rounds.push(self.canvass(roster, head));
            }
            tokio::select! {
                Some(signed) = rounds.next() => if !signed { sleep(Duration::from_millis(20)).await },
                changed = progress.changed() => if changed.is_err() { return },
            }
        }
    }

    /// Asks every other replica to sign `head`. Returns as soon as a quorum has, or `false` once all have answered.
    ///
    /// One that refuses is asked again meanwhile, since it may have caught up long before a slow one answers.
    async fn canvass(&self, roster: u32, head: Checkpoint) -> bool {
        let core = &self.core;
        if !core.rollback.is_ruled_out().await {
            return false;
        }
        let Some(origin) = origin::of_tree(core, head.size).await else { return false };
        let Ok(key) = self.key(roster) else { return false };
        let request =
            || if roster == 0 { PeerRequest::Cosign(head) } else { PeerRequest::CosignIn(roster, head) };
        let ask = |peer: Arc<Peer>, is_repeat: bool| async move {
            if is_repeat {
                sleep(AGAIN).await;
            }
            (peer.call(request(), PATIENCE).await, peer, is_repeat)
        };
        let mut replies: FuturesUnordered<_> =
            core.peers.others().into_iter().map(|peer| ask(peer, false)).collect();
        let mut unheard = replies.len();
        self.sign(&key, (origin, head), core.far_quorum().map(|_| Audience::Followers));
        while !core.checkpoints.cover(roster, head.size) {
            if unheard == 0 {
                return false;
            }
            let Some((reply, peer, is_repeat)) = replies.next().await else { return false };
            unheard -= usize::from(!is_repeat);
            match reply {
                Ok(PeerReply::Cosigned(cosignature)) => self.take((origin, head), cosignature),
                Err(error) if error.to_string() == DIFFERS => core.checkpoints.dispute(head.size),
                _ => replies.push(ask(peer, true)),
            }
        }
        true
    }

    /// Its key in `roster`, unless a later one has begun.
    fn key(&self, roster: u32) -> Result<Credentials, &'static str> {
        let key = self.core.keyring.key(roster).filter(|_| roster >= self.core.peers.epochs.seats().roster);
        key.ok_or("it doesn't sign for that roster")
    }

    /// Signs `checkpoint` for `roster` once this replica has itself applied that many entries, if its own tree agrees.
    pub async fn cosign(&self, roster: u32, checkpoint: Checkpoint) -> Result<Cosignature, String> {
        let core = &self.core;
        if core.rollback.is_noticed() {
            return Err("the log lacks entries that it had confirmed".into());
        }
        let mut progress = core.progress.clone();
        let reached = progress.wait_for(|progress| {
            progress.head.checkpoint.size >= checkpoint.size
                && Plan::of(&progress.members).seats.roster >= roster
        });
        let head = timeout(APPLYING, reached).await.ok().and_then(|at| Some(at.ok()?.head.checkpoint));
        let head = head.ok_or("it doesn't know that much to be committed")?;
        let root = if head.size == checkpoint.size {
            head.root
        } else {
            core.root_at(checkpoint.size).await.map_err(|why| why.to_string())?
        };
        if root != checkpoint.root {
            tracing::error!(size = checkpoint.size, "asked to sign a tree that differs from this replica's");
            core.checkpoints.dispute(checkpoint.size);
            return Err(DIFFERS.into());
        }
        let origin =
            origin::of_tree(core, checkpoint.size).await.ok_or("that tree lacks the note of a loss")?;
        let leader = core.leader().and_then(|id| core.peers.health(id));
        Ok(self.sign(
            &self.key(roster)?,
            (origin, checkpoint),
            leader.filter(|leader| leader.quorum_ms >= Some(FAR_MS)).map(|_| Audience::Followers),
        ))
    }

    /// Signs the tree that ends with `batch`, once that is applied. The leader hasn't asked for any later one.
    pub async fn volunteer(&self, batch: LogId) -> Option<()> {
        let core = &self.core;
        let mut progress = core.progress.clone();
        let (roster, head) = {
            let at = timeout(APPLYING, progress.wait_for(|at| at.applied >= Some(batch))).await.ok()?.ok()?;
            (at.applied == Some(batch)).then(|| (Plan::of(&at.members).seats.roster, at.head.checkpoint))?
        };
        if !core.rollback.is_noticed() && !core.checkpoints.cover(roster, head.size) {
            let origin = origin::of_tree(core, head.size).await?;
            self.sign(&self.key(roster).ok()?, (origin, head), Some(Audience::All));
        }
        Some(())
    }

    /// Takes a signature that another replica has shared, if it is under the origin that this one last used.
    pub fn receive(&self, checkpoint: Checkpoint, cosignature: Cosignature) {
        let origin = self.core.checkpoints.naming.lock().as_ref().map(|naming| naming.origin);
        self.take((origin.unwrap_or_default(), checkpoint), cosignature);
    }

    /// Takes another replica's signature, if it is still of use.
    fn take(&self, tree @ (origin, checkpoint): Tree, cosignature: Cosignature) {
        let Cosignature { replica, signature } = &cosignature;
        let text = checkpoint.text(self.core.credentials.certificate().cluster(), origin);
        // Clients check the certificates. This check keeps one faulty replica from spoiling every receipt.
        if !self.core.checkpoints.cover(replica.roster().number, checkpoint.size)
            && replica.seat() != Some(self.core.id.seat())
            && replica.key().verify("checkpoint", text.as_bytes(), signature).is_ok()
        {
            self.add(tree, cosignature);
        }
    }

    fn sign(
        &self,
        key: &Credentials,
        tree @ (origin, checkpoint): Tree,
        audience: Option<Audience>,
    ) -> Cosignature {
        let cosignature = checkpoint.sign(key.identity(), origin);
        // A replica takes a shared signature for that of the key on the connection.
        let audience = audience.filter(|_| key.certificate() == self.core.credentials.certificate());
        if self.add(tree, cosignature.clone())
            && let Some(audience) = audience
        {
            // A signature that is dropped here only leaves the receipt to the leader.
            self.outbox.try_send((PeerRequest::Signed(checkpoint, cosignature.signature), audience)).ok();
        }
        cosignature
    }

    fn add(&self, tree: Tree, cosignature: Cosignature) -> bool {
        let revocations = self.core.progress.borrow().head.revocations.clone();
        self.core.checkpoints.add(tree, cosignature, self.core.id.seat(), &revocations)
    }
}

/// Sends this replica's signatures to each live replica of their audience.
pub(super) async fn share(core: Arc<Core>, mut signatures: mpsc::Receiver<(PeerRequest, Audience)>) {
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            signature = signatures.recv() => {
                let Some((signature, audience)) = signature else { return };
                let leader = core.leader().filter(|_| audience == Audience::Followers);
                for peer in core.peers.others() {
                    if core.peers.health(peer.id).is_some() && Some(peer.id) != leader {
                        let signature = signature.clone();
                        calls.push(async move { peer.call(signature, PATIENCE).await });
                    }
                }
            }
            Some(_) = calls.next() => {}
        }
    }
}

/// The receipt for the committed entry at `index`, under the first cosigned checkpoint that covers it.
pub(super) async fn receipt(core: &Core, index: u64) -> Result<Receipt, Obstacle> {
    let mut watcher = core.checkpoints.latest.subscribe();
    let covering =
        watcher.wait_for(|signed| signed.as_ref().is_some_and(|signed| signed.checkpoint.size > index));
    let signed =
        timeout(core.tempo.stretch(PATIENCE), covering).await.ok().and_then(|signed| signed.ok()?.clone());
    let Signed { checkpoint, cosignatures } = Arc::unwrap_or_clone(signed.ok_or(Obstacle::NoQuorum)?);
    let path = match core.ledger.recent_path(index, checkpoint.size) {
        Some(path) => path,
        None => core.read(move |ledger| ledger.path(index, checkpoint.size)).await?,
    };
    Ok(Receipt { index, path, checkpoint, cosignatures })
}
