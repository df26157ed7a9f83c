//! Answers other replicas.

use std::{collections::HashMap, sync::Arc};

use blindnotary_log_client::{
    Refusal,
    protocol::{
        counters,
        message::{MAX_READ, Obstacle},
    },
};
use blindnotary_trust::{Certificate, Cosignature};
use openraft::{
    EntryPayload, LogIdOptionExt,
    raft::{AppendEntriesRequest, AppendError, VoteResponse},
};
use parking_lot::Mutex;

use super::{
    core::Core, cosigning::Signer, election, gossip, issuer::Issuer, rosters, salvage::Salvage,
    seats::Seating, snapshots, twin::Keeper,
};
use crate::{
    consensus::{lineage::Lineage, reach::Reach, starts::Starts},
    protocol::peer::{PeerReply, PeerRequest, RaftRequest, Testimony},
    raft::types::{LogId, RaftId, Vote},
    store::leaves::Leaves,
};

pub(super) const HAS_LEADER: &str = "the log has a leader";
const CLOSED: &str = "it is recovering, and this term began too early";

pub(super) struct PeerDesk {
    core: Arc<Core>,
    issuer: Issuer,
    pub seating: Arc<Seating>,
    signer: Signer,
    keeper: Arc<Keeper>,
    salvage: Arc<Salvage>,
    /// The latest start of each seat that this replica has borne witness for.
    witnessed: Mutex<HashMap<u8, u64>>,
}

impl PeerDesk {
    pub fn new(
        core: Arc<Core>,
        issuer: Issuer,
        seating: Arc<Seating>,
        signer: Signer,
        keeper: Arc<Keeper>,
        salvage: Arc<Salvage>,
    ) -> Self {
        Self { core, issuer, seating, signer, keeper, salvage, witnessed: Mutex::default() }
    }

    /// `starts` are the claims that the caller knows. A request that bears on a quorum needs them.
    pub async fn answer(
        &self,
        caller: &Certificate,
        lineage: Lineage,
        starts: Option<Starts>,
        reach: Reach,
        request: PeerRequest,
    ) -> Result<PeerReply, String> {
        let seat = caller.seat().ok_or("the caller is no replica")?;
        let mut counts = starts.iter().map(Starts::highest_number).chain([request.term()]);
        counts.try_for_each(|count| counters::check(count, self.core.clock.now_ms()))?;
        if let PeerRequest::Raft { message, .. } = &request
            && !message.is_plausible_from(seat, self.core.clock.now_ms())
        {
            return Err("no honest holder of that seat sends this".into());
        }
        if let PeerRequest::Join { id, address } = &request {
            self.seating.locate(seat, *id, address)?;
        }
        if !lineage.is_same(&self.core.peers.lineage) {
            return Ok(PeerReply::Outsider(self.core.to_outsiders()));
        }
        if self.core.peers.is_outdated() {
            return Err("a restore has ended its history".into());
        }
        if request.bears_on_quorum() {
            let starts = starts.ok_or_else(|| text(Refusal::Outdated))?;
            let (rosters, own) = (self.core.peers.epochs.rosters(), self.core.peers.reach.now());
            let falls_short = match request {
                PeerRequest::Barrier if own.covered < own.known.max(reach.known) => {
                    return Err("its log is from before a change of seats".into());
                }
                PeerRequest::Barrier => false,
                PeerRequest::Testify { .. } => reach.known < own.known,
                _ => reach.covered < own.known,
            };
            if let Some(proof) = rosters.proof().filter(|_| falls_short) {
                return Ok(PeerReply::Roster(Arc::unwrap_or_clone(proof)));
            }
            // Whoever helps to give the new seats their votes has the proof outside its Raft log too.
            rosters.save().await;
            self.core.peers.register.lock().learn(&starts);
            if let PeerRequest::Testify { start } = request {
                let claim = starts.0.values().find(|claim| claim.token == start);
                let mut waiting = self.core.waiting.lock();
                waiting.others_term = waiting.others_term.max(claim.map(|claim| claim.number));
            }
            if !self.is_heartbeat(&request) {
                self.keeper.keep(&starts).await.map_err(text)?;
            }
            let register = self.core.peers.register.lock();
            if register.is_superseded() {
                return Err("another process has claimed its seat".into());
            }
            if request.needs_all_starts() && !starts.covers(register.known()) {
                return Ok(PeerReply::Behind(register.known().clone()));
            }
        }
        match request {
            PeerRequest::Hello => Ok(PeerReply::Hello(gossip::hello(&self.core))),
            PeerRequest::Raft { to, .. } if to != self.core.id => Ok(PeerReply::Stranger),
            PeerRequest::Raft { pass, message, .. } => self.answer_raft(pass, *message).await,
            // Until Raft starts, it may be copying the same entries from a follower.
            PeerRequest::Stage(..) if self.core.raft().is_err() => Err(text(Obstacle::Recovering)),
            PeerRequest::Stage(from, entries) => self
                .core
                .read(move |ledger| ledger.stage(from, &Leaves::of(&entries)?))
                .await
                .map(PeerReply::Staged)
                .map_err(text),
            PeerRequest::Cosign(_) | PeerRequest::CosignIn(..) if self.core.caught_up.get().is_none() => {
                Err(text(Obstacle::Recovering))
            }
            // It may be a late request from a leader that was declared gone, for a tree that the log has lost.
            PeerRequest::Cosign(_) | PeerRequest::CosignIn(..)
                if self.is_given_up(seat) && self.core.leader().map(RaftId::seat) != Some(seat) =>
            {
                Err("it follows another leader".into())
            }
            PeerRequest::Cosign(checkpoint) => {
                self.signer.cosign(0, checkpoint).await.map(PeerReply::Cosigned)
            }
            PeerRequest::CosignIn(roster, checkpoint) => {
                self.signer.cosign(roster, checkpoint).await.map(PeerReply::Cosigned)
            }
            PeerRequest::Signed(checkpoint, signature) => {
                self.signer.receive(checkpoint, Cosignature { replica: caller.clone(), signature });
                Ok(PeerReply::Done)
            }
            // Otherwise even before it has caught up, which may wait for a segment that it needs in turn.
            PeerRequest::Leaves(_) if self.core.checkpoints.is_disputed() => Err(text(Obstacle::Recovering)),
            PeerRequest::Leaves(from) => {
                let end = self.core.ledger.size().min(from.saturating_add(MAX_READ));
                self.core
                    .read(move |ledger| ledger.sound_leaves(from..end))
                    .await
                    .map(PeerReply::Leaves)
                    .map_err(text)
            }
            PeerRequest::Barrier => {
                self.issuer.submit(None).await.map(|(id, _)| PeerReply::Committed(id)).map_err(text)
            }
            PeerRequest::Unused => Err(text(Refusal::Outdated)),
            PeerRequest::Testify { start } => {
                // Read first, so that the testimony is no older.
                let standing = self.core.standing();
                let testimony = self.bear_witness(seat, start).await?;
                let starts = self.core.peers.register.lock().known().clone();
                Ok(PeerReply::Testified(testimony, standing, Vec::new(), starts))
            }
            PeerRequest::Join { id, address } => {
                self.seating.seat(caller, id, address).await.map(|()| PeerReply::Done)
            }
        }
    }

    /// Whether `request` only keeps up the lease of the leader that this replica follows already.
    ///
    /// Such a request needn't wait until new claims are saved. A start counts on the batches that follow its claim, and
    /// each message that brings one of those does wait.
    fn is_heartbeat(&self, request: &PeerRequest) -> bool {
        let PeerRequest::Raft { message, .. } = request else { return false };
        let RaftRequest::Append(AppendEntriesRequest { vote, prev_log_id, entries, .. }) = &**message else {
            return false;
        };
        // One that names a later batch must stay behind the append that brings it.
        let follows =
            self.core.inspect(|raft| raft.vote == *vote && prev_log_id.index() <= raft.last_log_index);
        entries.is_empty() && follows == Some(true)
    }

    fn is_given_up(&self, seat: u8) -> bool {
        self.core.peers.register.lock().given_up_at(seat).is_some()
    }

    /// Bears witness for one start of another replica. The fence comes first, so the testimony covers every reply
    /// that has left, and none leaves afterwards for a term that has already begun.
    async fn bear_witness(&self, seat: u8, start: u64) -> Result<Testimony, String> {
        if self.core.is_fresh() {
            return Err(HAS_LEADER.into());
        }
        {
            let mut witnessed = self.witnessed.lock();
            if witnessed.insert(seat, start) != Some(start) {
                self.core.gate.lock().fence(rand::random());
            }
        }
        let testimony = self.core.testimony().await.ok_or("it is stopping")?;
        self.core.peers.register.lock().witness(start, testimony.is_voter());
        Ok(testimony)
    }

    /// The gate is asked before Raft sees a message, and again before the reply leaves: a fence may have come between.
    async fn answer_raft(&self, pass: Option<u64>, message: RaftRequest) -> Result<PeerReply, String> {
        rosters::keep_vote(&self.core, &message)?;
        let raft = self.core.raft().map_err(text)?;
        let admit =
            |leader: Vote| self.core.gate.lock().admits_leader(pass, leader).then_some(()).ok_or(CLOSED);
        let voted = |response| Ok(PeerReply::Voted { response, pass: self.core.gate.lock().pass() });
        let refusal = || {
            VoteResponse::new(
                self.core.inspect(|raft| raft.vote).unwrap_or(self.core.found.vote),
                None,
                false,
            )
        };
        if let RaftRequest::Append(AppendEntriesRequest { vote: leader, .. })
        | RaftRequest::Install(leader, _) = &message
        {
            admit(*leader)?;
            self.salvage.guard(&message).await?;
        }
        match message {
            RaftRequest::Append(mut request) => {
                let leader = request.vote;
                request.leader_commit = self.salvage.held_commit(&request);
                for entry in &mut request.entries {
                    if let EntryPayload::Normal(batch) = &mut entry.payload {
                        batch.check(|id| self.core.ledger.recent_key(id));
                    }
                }
                let result = raft.append_entries(request).await.map_err(text)?;
                admit(leader)?;
                Ok(match result {
                    Ok(last) => PeerReply::Appended(last),
                    Err(AppendError::HigherVote(vote)) => PeerReply::OwnVote(vote),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        PeerReply::Conflict(log_id, hint.map(|hint| hint.log_ids))
                    }
                })
            }
            RaftRequest::Install(leader, saved) => {
                let head = saved.head.clone();
                let staged =
                    self.core.read(|ledger| ledger.stage(0, &Leaves::default())).await.map_err(text)?;
                if staged < head.checkpoint.size {
                    return Err("it lacks entries that the snapshot covers".into());
                }
                if !self.core.read(move |ledger| ledger.check_staged(&head)).await.map_err(text)? {
                    return Err("its entries don't give the snapshot's hash".into());
                }
                snapshots::check(&self.core, leader.leader_id.node_id, &saved.head).await?;
                let response = raft.install_full_snapshot(leader, saved.into()).await.map_err(text)?;
                admit(leader)?;
                Ok(PeerReply::OwnVote(response.vote))
            }
            RaftRequest::PreVote(request) => {
                let admitted = self.core.gate.lock().reaches_floor(&request.last_log_id);
                let response =
                    if admitted { Some(raft.pre_vote(request).await.map_err(text)?) } else { None };
                // Asked last, since the request may have waited for the sync of a vote.
                voted(response.filter(|_| !election::is_under_way(&self.core)).unwrap_or_else(refusal))
            }
            RaftRequest::Vote(request) => {
                let last = request.last_log_id;
                let admitted = || self.core.gate.lock().admits_candidate(pass, &last);
                let response = if admitted() { Some(raft.vote(request).await.map_err(text)?) } else { None };
                voted(response.filter(|_| admitted()).unwrap_or_else(refusal))
            }
            RaftRequest::Transfer(request) => {
                // A transfer starts a campaign even while elections are off.
                self.core.caught_up.get().ok_or_else(|| text(Obstacle::Recovering))?;
                admit(*request.from_leader())?;
                raft.handle_transfer_leader(request).await.map_err(text)?.map_err(text)?;
                Ok(PeerReply::Done)
            }
            RaftRequest::Complete(leader, batch) => Box::pin(self.complete(pass, leader, batch)).await,
        }
    }

    /// Commits a batch that lacks only this replica's sync, and signs its tree. The first heartbeat is this replica's
    /// acknowledgement, by all the rules for one, and the second is the news that the leader would send after it.
    async fn complete(&self, pass: Option<u64>, vote: Vote, batch: LogId) -> Result<PeerReply, String> {
        self.core.caught_up.get().ok_or_else(|| text(Obstacle::Recovering))?;
        for leader_commit in [None, Some(batch)] {
            let heartbeat =
                AppendEntriesRequest { vote, prev_log_id: Some(batch), entries: Vec::new(), leader_commit };
            let reply = self.answer_raft(pass, RaftRequest::Append(heartbeat)).await?;
            if !matches!(reply, PeerReply::Appended(last) if last == Some(batch)) {
                return Err("it doesn't hold that batch for that leader".into());
            }
        }
        self.signer.volunteer(batch).await;
        Ok(PeerReply::Done)
    }
}

fn text(why: impl ToString) -> String {
    why.to_string()
}
