//! Decides who may ask what, and answers clients or passes their requests on to the leader.

use std::{path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::{
    Refusal, Subject,
    protocol::{
        load::REPORT_INTERVAL,
        message::{MAX_READ, Obstacle},
        needs::Needs,
        status::{State, Status},
    },
    rpc,
};
use blindnotary_trust::{
    Certificate, Entry, RequestSignature, Requester, Role, RootKey, Scope, SessionId, canonical,
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    backup,
    board::Board,
    core::{Core, PATIENCE},
    cosigning, gossip,
    issuer::Issuer,
    losses,
    peer_requests::PeerDesk,
    polls::Polls,
    rollback, rosters, scrub, word,
};
use crate::{
    consensus::{lineage::Lineage, reach::Reach},
    judge::History,
    protocol::{
        Reply, Request,
        peer::{PeerReply, PeerRequest},
    },
    store::ledger::Ledger,
};

/// Requests on their way to the leader. They leave room on that connection for this replica's own.
const MAX_FORWARDED: usize = rpc::MAX_CALLS / 2;
/// A client that searches for the leader soon asks again.
const STATUS_PATIENCE: Duration = Duration::from_millis(700);
/// An entry that takes longer to reach a follower has been refused, or its receipt comes from the leader.
const AWAIT_PATIENCE: Duration = Duration::from_secs(1);

/// Why a request gets no result.
#[derive(Debug, thiserror::Error)]
pub(super) enum No {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Retry(#[from] Obstacle),
}

pub(super) struct Desk {
    core: Arc<Core>,
    issuer: Issuer,
    board: Arc<Mutex<Board>>,
    peers: PeerDesk,
    polls: Arc<Polls>,
    forwarding: Semaphore,
    /// The data folder.
    folder: PathBuf,
}

impl Desk {
    pub fn new(
        core: Arc<Core>,
        issuer: Issuer,
        board: Arc<Mutex<Board>>,
        peers: PeerDesk,
        polls: Arc<Polls>,
        folder: PathBuf,
    ) -> Self {
        Self { core, issuer, board, peers, polls, forwarding: Semaphore::new(MAX_FORWARDED), folder }
    }

    pub async fn reply(self: Arc<Self>, caller: Option<Arc<Certificate>>, request: Request) -> Reply {
        self.route(caller.as_deref(), request).await.unwrap_or_else(|no| match no {
            No::Refused(refusal) => Reply::Refused(refusal),
            No::Retry(obstacle) => Reply::Retry(obstacle),
        })
    }

    /// Log time, as this replica knows it.
    pub fn time_ms(&self) -> u64 {
        self.core.status().time_ms
    }

    /// The caller, if it has a certificate in good standing.
    fn member<'a>(&self, caller: Option<&'a Certificate>) -> Result<&'a Certificate, Refusal> {
        match caller {
            Some(caller) if self.core.ledger.shuts_out(caller) => Err(Refusal::Revoked),
            Some(caller)
                if caller.seat().is_some() && self.core.peers.shunned.lock().contains(caller.key()) =>
            {
                Err(Refusal::Revoked)
            }
            caller => caller.ok_or(Refusal::NotYours),
        }
    }

    fn in_role<'a>(
        &self,
        caller: Option<&'a Certificate>,
        roles: &[Role],
    ) -> Result<&'a Certificate, Refusal> {
        Some(self.member(caller)?).filter(|member| roles.contains(&member.role())).ok_or(Refusal::NotYours)
    }

    async fn route(&self, caller: Option<&Certificate>, request: Request) -> Result<Reply, No> {
        let unpack = |bytes: &[u8]| canonical::decode::<Request>(bytes).map_err(|_| Refusal::Outdated);
        let (reach, lineage, starts, request) = match request {
            Request::Reseated((reach, lineage, starts, request)) => {
                (reach, lineage, Some(starts), Request::Peer(request))
            }
            Request::Introduced((lineage, starts, request)) => {
                (Reach::default(), lineage, Some(starts), Request::Peer(request))
            }
            request => (Reach::default(), Lineage::Founded, None, request),
        };
        match request {
            _ if self.core.halted.borrow().is_some() => Err(Obstacle::Stopping.into()),
            _ if self.core.is_disk_hung()
                && !matches!(
                    request,
                    Request::Status
                        | Request::StatusUnless(..)
                        | Request::Poll(_)
                        | Request::Peer(PeerRequest::Hello)
                ) =>
            {
                Err(Obstacle::Recovering.into())
            }
            Request::Peer(request) => {
                let replica = self.in_role(caller, &[Role::Replica])?;
                replica.seat().inspect(|&seat| self.core.peers.note_call(seat));
                let reply = Box::pin(self.peers.answer(replica, lineage, starts, reach, request)).await;
                Ok(Reply::Peer(Box::new(reply.unwrap_or_else(PeerReply::Declined))))
            }
            Request::Roster(proof) => {
                self.core.peers.epochs.rosters().note(&proof.checkpoint, &proof.cosignatures);
                Ok(Reply::Noted)
            }
            Request::Epochs(known) => {
                self.core.peers.epochs.learn(&Vec::from_iter(known.records())).await;
                Ok(Reply::Noted)
            }
            Request::Status | Request::StatusUnless(..) | Request::Poll(_) => {
                self.answer(caller, request).await
            }
            _ if self.core.caught_up.get().is_some() && self.core.peers.is_outdated() => {
                Err(Obstacle::Stopping.into())
            }
            Request::Forward(bytes) if self.core.is_elected() => self.answer(caller, unpack(&bytes)?).await,
            Request::Forward(bytes) => Box::pin(self.forward(caller, bytes)).await,
            Request::Forwarded(origin, bytes) => {
                // The caller must not take the follower's own trouble for a refusal of its request.
                self.in_role(caller, &[Role::Replica]).map_err(|_| Obstacle::NotLeader)?;
                if origin.as_ref().is_some_and(|it| it.verify_issuer(&self.core.credentials.root()).is_err())
                {
                    return Err(Refusal::NotYours.into());
                }
                match unpack(&bytes)? {
                    // A follower's word doesn't show that an operator has asked.
                    Request::Append(Entry::TimeReset { .. }) => Err(Refusal::NotYours.into()),
                    request => self.answer(origin.as_deref(), request).await,
                }
            }
            request => self.answer(caller, request).await,
        }
    }

    async fn forward(&self, caller: Option<&Certificate>, bytes: Vec<u8>) -> Result<Reply, No> {
        let core = &self.core;
        let leader = core.leader().ok_or(Obstacle::NotLeader)?;
        let patience = match canonical::decode(&bytes) {
            Ok(Request::Poll(_) | Request::Status) => STATUS_PATIENCE,
            _ => core.tempo.stretch(PATIENCE),
        };
        let request = Request::Forwarded(caller.cloned().map(Box::new), bytes);
        let _place = self.forwarding.try_acquire().map_err(|_| Obstacle::Busy)?;
        core.metrics.forwarded.inc();
        Ok(core.peers.shared(leader).ask(request, patience).await.map_err(|_| Obstacle::NotLeader)?)
    }

    async fn answer(&self, caller: Option<&Certificate>, request: Request) -> Result<Reply, No> {
        let core = &self.core;
        match request {
            Request::Peer(_)
            | Request::Introduced(..)
            | Request::Reseated(..)
            | Request::Roster(_)
            | Request::Epochs(_)
            | Request::Forward(_)
            | Request::Forwarded(..) => Err(Refusal::NotYours.into()),
            Request::Unused17 | Request::Unused21 | Request::Unused22 => Err(Refusal::Outdated.into()),
            Request::Status | Request::StatusUnless(..) => {
                Ok(Reply::Status(self.with_revocations(core.status())))
            }
            Request::Poll(poll) => Ok(self.polls.answer(poll).await),
            Request::Needs => {
                let (shared, folder) = (self.core.clone(), self.folder.clone());
                let kept = core.read(move |_| Ok(scrub::kept(&shared, &folder))).await?;
                Ok(Reply::Needs(Needs { kept, ..word::needs(core) }))
            }
            Request::Confirmed(signed) => {
                // Another replica shows only what it has found to be lost. Any other caller's may be of any age.
                let age_ms = if self.member(caller)?.role() == Role::Replica { 0 } else { u64::MAX };
                Ok(Box::pin(rollback::answer(core, &self.issuer, &self.folder, *signed, age_ms)).await?)
            }
            Request::ConfirmedAgo(signed, age_ms) => {
                self.member(caller)?;
                Ok(Box::pin(rollback::answer(core, &self.issuer, &self.folder, *signed, age_ms)).await?)
            }
            Request::HasErased => Ok(Reply::Count(Box::pin(rosters::has_erased(core)).await.into())),
            Request::Holder => Ok(Reply::Holder(Box::pin(gossip::holder(core)).await.into())),
            // A retirement waits until the log can spare that seat.
            Request::Shun(revocation) if revocation.scope == Scope::Retired || caller.is_none() => {
                Err(Refusal::NotYours.into())
            }
            Request::Shun(revocation) => {
                core.caught_up.get().ok_or(Obstacle::Recovering)?;
                revocation.verify(&core.credentials.root()).or(Err(Refusal::BadSignature))?;
                let key = revocation.key;
                let is_due = !core.ledger.is_revoked(key) && revocation.bars(key, core.ledger.size());
                Ok(Reply::Count((is_due && core.peers.shunned.lock().begin(key)).into()))
            }
            Request::Gone(word) => Ok(Reply::Taken(word::hear(core, *word))),
            // A new leader's snapshot may be all that tells a follower that its own tree differs.
            Request::Root(size)
                if size <= core.ledger.size()
                    && core.is_elected()
                    && self.in_role(caller, &[Role::Replica]).is_ok() =>
            {
                Ok(Reply::Root(Some(core.root_at(size).await?)))
            }
            _ if core.caught_up.get().is_none() => Err(Obstacle::Recovering.into()),
            Request::Leader => Ok(Reply::Leader(core.leader().map(|id| id.seat()))),
            Request::Heads | Request::Read(_) | Request::Attested { .. } | Request::Root(_)
                if core.checkpoints.is_disputed() =>
            {
                Err(Obstacle::Recovering.into())
            }
            Request::Heads => {
                let signed = core.checkpoints.latest();
                Ok(Reply::Heads(core.ledger.head().checkpoint, signed))
            }
            Request::Read(from) => {
                let end = core.ledger.size().min(from.saturating_add(MAX_READ));
                Ok(Reply::Entries(core.read(move |ledger| ledger.entries(from..end)).await?))
            }
            Request::Attested { notary, first, end_ms } => {
                let listing = core.read(move |ledger| ledger.attested(&notary, first, end_ms)).await?;
                Ok(Reply::Attested(listing.ok_or(Refusal::NoSuchNotary)?))
            }
            Request::Root(size) if size > core.ledger.size() => Ok(Reply::Root(None)),
            Request::Root(size) => Ok(Reply::Root(Some(core.root_at(size).await?))),
            Request::RestorePoint => {
                Ok(Reply::RestorePoint(Box::pin(backup::restore_point(core)).await?.into()))
            }
            Request::AwaitReceipt(entry) => self.await_receipt(caller, entry).await,
            _ if !self.serves(&request) => Err(Obstacle::NotLeader.into()),
            Request::Append(entry) => self.count_append(caller, entry, None).await,
            Request::AppendSigned(entry, signature) => {
                self.count_append(caller, entry, Some(*signature)).await
            }
            Request::RegisterAfter(earlier, key, signature) => {
                let (node, id) = (self.in_role(caller, &[Role::Notary])?.node_id(), key.id());
                let is_late = move |ledger: &Ledger| {
                    Ok(ledger.keys_registered(node)? > earlier && ledger.key(id)?.is_none())
                };
                if core.read(is_late).await? {
                    return Err(Refusal::Conflict.into());
                }
                self.count_append(caller, Entry::KeyRegistered(key), Some(*signature)).await
            }
            Request::Lookup(session) => Box::pin(self.look_up(session, false)).await,
            Request::Lost(request) => Ok(Reply::Lost(
                Box::pin(losses::answer(core, &self.issuer, self.member(caller), request)).await?,
            )),
            Request::Reseat(record) => {
                self.in_role(caller, &[Role::Operator])?;
                Ok(Reply::Taken(Box::pin(self.peers.seating.reseat(&self.issuer, *record)).await))
            }
            Request::LookupLatest => {
                let session = core.read(Ledger::latest_attested).await?;
                Box::pin(self.look_up(session, true)).await
            }
            Request::Holders => {
                let mut status = self.with_revocations(Box::pin(gossip::census(core)).await);
                let holders = status.members.iter_mut().map(|seat| seat.holder.take()).collect();
                Ok(Reply::Holders(status, holders))
            }
            Request::UnretiredKeys(end) => {
                self.in_role(caller, &[Role::Operator])?;
                Box::pin(self.unretired_keys(end)).await
            }
            Request::Namesakes(_) if caller.is_none() => Err(Refusal::NotYours.into()),
            Request::Namesakes(name) => Ok(Reply::Namesakes(Box::pin(self.namesakes(name)).await?)),
            Request::KeyDigests => Ok(Reply::Noted),
            Request::ActiveKeys => {
                Ok(Reply::Keys(core.ledger.active_keys(self.in_role(caller, &[Role::Notary])?.key())))
            }
            Request::KeysRegistered => {
                let node = self.in_role(caller, &[Role::Notary])?.node_id();
                Ok(Reply::Count(core.read(move |ledger| ledger.keys_registered(node)).await?))
            }
            Request::Keyholders => {
                self.member(caller)?;
                Ok(Reply::Names(core.ledger.keyholders()))
            }
            Request::Report(load, _, sender) => {
                let node = self.in_role(caller, &[Role::Notary, Role::Relay])?;
                self.board.lock().report(node, load, sender)?;
                Ok(Reply::Notaries(Vec::new()))
            }
            Request::ReportInPool(load, sender, pool) => {
                let node = self.in_role(caller, &[Role::Notary])?;
                Ok(Reply::Sample(self.board.lock().report_in(pool, node, load, sender)?))
            }
            Request::Notaries => {
                self.check_heard_all().await?;
                Ok(Reply::Notaries(self.board.lock().all()))
            }
        }
    }

    /// The revocations are read second, so that none under the status's size is missing.
    fn with_revocations(&self, status: Status) -> Status {
        Status { revocations: self.core.progress.borrow().head.revocations.to_vec(), ..status }
    }

    /// Fails until every live node has had time to report to this leader.
    async fn check_heard_all(&self) -> Result<(), Obstacle> {
        let since =
            self.core.raft()?.with_raft_state(|state| state.vote_last_modified()).await.ok().flatten();
        let new = since.is_none_or(|since| openraft::Instant::elapsed(&since) < REPORT_INTERVAL * 3 / 2);
        // In the first term no node can have reported to anyone else.
        let is_founder = self.core.found.last.is_some_and(|last| last.index == 0);
        let began_at = self.core.peers.register.lock().resumed_at().filter(|_| is_founder);
        if new && self.core.inspect(|raft| raft.current_term) > began_at.map(|term| term + 1) {
            Err(Obstacle::NewLeader)
        } else {
            Ok(())
        }
    }

    /// The unrevoked notaries that ever registered a key as `name`, and the relays and replicas that go by it now.
    async fn namesakes(&self, name: String) -> Result<Vec<Certificate>, Obstacle> {
        let core = &self.core;
        self.check_heard_all().await?;
        let replicas = core.peers.others().into_iter().filter_map(|peer| peer.certificate());
        let mut running = self.board.lock().named(&name);
        running
            .extend(replicas.chain([core.credentials.certificate().clone()]).filter(|it| it.name() == name));
        let mut found = core.read(move |ledger| ledger.notaries_called(&name)).await?;
        found.extend(running);
        Ok(found)
    }

    /// Searches in many small jobs, since a long one would pass for a hung disk.
    async fn unretired_keys(&self, end: u64) -> Result<Reply, No> {
        // Only a leader that can still commit knows every key.
        self.issuer.submit(None).await?;
        let size = self.core.ledger.size().min(end);
        let mut keys = Vec::new();
        for first in 0..=u8::MAX {
            keys.extend(self.core.read(move |ledger| ledger.unretired_keys(size, first)).await?);
            if keys.len() >= MAX_READ as usize {
                break;
            }
        }
        keys.truncate(MAX_READ as usize);
        Ok(Reply::UnretiredKeys(size, keys))
    }

    /// A new leader's ledger may be behind. A session's entry is judged only at its place in the log, so it needn't
    /// wait for that, which would cost a round trip to a quorum.
    fn serves(&self, request: &Request) -> bool {
        let of_session = request.session_entry().is_some();
        // In this order, since the one ends as the other begins.
        of_session && self.core.is_taking_over() || self.core.state() == State::Leader
    }

    async fn count_append(
        &self,
        caller: Option<&Certificate>,
        entry: Entry,
        signature: Option<RequestSignature>,
    ) -> Result<Reply, No> {
        let metrics = &self.core.metrics;
        let begun = Instant::now();
        let reply = self.append(caller, entry, signature).await;
        match &reply {
            Ok(_) => metrics.receipts.observe(begun.elapsed().as_secs_f64()),
            Err(No::Refused(refusal)) => metrics.failures.count(refusal),
            Err(No::Retry(obstacle)) => metrics.failures.count(obstacle),
        }
        reply
    }

    async fn append(
        &self,
        caller: Option<&Certificate>,
        entry: Entry,
        signature: Option<RequestSignature>,
    ) -> Result<Reply, No> {
        let core = &self.core;
        let member = self.member(caller);
        let allowed = match &entry {
            Entry::Commitment { session, .. } | Entry::Attestation { session, .. } => owns(member?, session),
            Entry::KeyRegistered(key) => key.node().is_same_node(member?),
            &Entry::KeyRetired { key_id } => {
                let caller = member?;
                let find = move |ledger: &Ledger| ledger.key(key_id);
                if core.read(find).await?.is_none() {
                    // Only a leader that can still commit can say that there is no such key.
                    self.issuer.submit(None).await?;
                }
                let key = core.read(find).await?.ok_or(Refusal::KeyNotActive)?;
                key.node().is_same_node(caller) || caller.role() == Role::Operator
            }
            // The root's signature is the authority, so even an operator who has just been revoked may bring one.
            Entry::Revocation(_) => caller.is_some(),
            Entry::TimeReset { .. } => {
                member?.role() == Role::Operator
                    && signature.as_ref().is_none_or(|it| it.verify(&entry).is_ok())
            }
            // No caller appends these as ordinary entries.
            Entry::Loss(_) | Entry::Recovered(_) | Entry::Reseat(_) => false,
        };
        // This bounds what a batch holds, since the caller's certificate has been verified.
        let is_callers =
            |it: &RequestSignature| caller.is_some_and(|caller| it.requester == Requester::of(caller));
        if !allowed || !signature.as_ref().is_none_or(is_callers) {
            return Err(Refusal::NotYours.into());
        }
        check_form(&entry, &core.credentials.root())?;
        losses::await_date(core, &entry).await;
        let commits = matches!(entry, Entry::Commitment { .. });
        let (_, verdict) = self.issuer.submit_signed(Some(entry), signature).await?;
        // Its revocation may have been ahead of it, and not yet applied.
        if commits {
            self.member(caller)?;
        }
        Ok(Reply::Receipt(cosigning::receipt(core, verdict.ok_or(Obstacle::NoQuorum)??).await?))
    }

    /// Waits until a quorum has signed a tree of this replica's that holds `entry`. It appends nothing.
    async fn await_receipt(&self, caller: Option<&Certificate>, entry: Entry) -> Result<Reply, No> {
        let core = &self.core;
        let member = self.member(caller)?;
        if !Subject::of(&entry).session_key().is_some_and(|(session, _)| owns(member, &session)) {
            return Err(Refusal::NotYours.into());
        }
        let mut checkpoints = core.checkpoints.latest.subscribe();
        let logged = async {
            loop {
                match core.ledger.recent_index(&entry) {
                    Some(index) => return Some(index),
                    None => checkpoints.changed().await.ok()?,
                }
            }
        };
        let index = timeout(AWAIT_PATIENCE, logged).await.ok().flatten().ok_or(Obstacle::NotLeader)?;
        // Its revocation may have been ahead of it.
        self.member(caller)?;
        Ok(Reply::Receipt(cosigning::receipt(core, index).await?))
    }

    async fn look_up(&self, session: SessionId, with_recovered: bool) -> Result<Reply, No> {
        let core = &self.core;
        let Some((index, entry)) = self.issuer.find(Subject::Attestation(session)).await? else {
            return Ok(Reply::Found(None));
        };
        let key = match entry {
            Entry::Attestation { key_id, .. } => {
                core.read(move |ledger| ledger.key(key_id)).await?.map(|key| *key)
            }
            Entry::Recovered(ref it) if with_recovered => it.lost.signed.clone().map(|signed| signed.key),
            _ => None,
        };
        let Some(key) = key else { return Ok(Reply::Found(None)) };
        Ok(Reply::Found(Some(Box::new((entry, key, cosigning::receipt(core, index).await?)))))
    }
}

/// Every replica must store a batch before it judges the entries. So those of no fixed form need their signatures first,
/// which bounds their size and rules out any value that couldn't be read back.
pub(super) fn check_form(entry: &Entry, root: &RootKey) -> Result<(), Refusal> {
    let signed = match entry {
        Entry::KeyRegistered(key) => key.verify(root),
        Entry::Revocation(revocation) => revocation.verify(root),
        Entry::Recovered(recovered) => recovered.verify(root),
        Entry::Reseat(reseat) => reseat.verify(root),
        Entry::Loss(_)
        | Entry::Commitment { .. }
        | Entry::Attestation { .. }
        | Entry::KeyRetired { .. }
        | Entry::TimeReset { .. } => Ok(()),
    };
    signed.or(Err(Refusal::BadSignature))
}

fn owns(caller: &Certificate, session: &SessionId) -> bool {
    caller.role() == Role::Notary && session.node() == caller.node_id()
}
