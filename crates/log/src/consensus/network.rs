//! Raft's outgoing messages.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use blindnotary_log_client::{protocol::message::MAX_READ, rpc::unexpected};
use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesOrdered},
};
use openraft::{
    EntryPayload, RaftLogReader, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::peers::Peers;
use crate::{
    protocol::peer::{PeerReply, PeerRequest, RaftRequest},
    raft::types::{LogId, MAX_BATCH, Member, RaftEntry, RaftId, Types, Vote},
    store::{
        ledger::{Head, Ledger},
        machine::{Saved, Snapshot},
        raft_log::RaftLog,
    },
};

/// Appends under way to a far or slow follower. While they all are, batches gather into the next.
const WINDOW: usize = 64;
/// The same while they are large, as when it catches up. All of them must cross its link within [`PATIENCE`].
const BULK_WINDOW: usize = 16;
const SLOW: Duration = Duration::from_millis(50);
/// How long a reply is waited for. It outlasts several syncs of the slowest disk, which a leader with a quick one can't
/// foresee. Unanswered greetings close a dead connection far sooner. openraft takes a late reply as well, and ends an
/// election by itself, so its `soft_ttl` isn't used.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) struct Network {
    pub peers: Arc<Peers>,
    pub ledger: Arc<Ledger>,
    pub log: RaftLog,
    /// Where each voter's log ended when it last voted, until it has been sent entries.
    pub voters_ends: Arc<Mutex<HashMap<RaftId, LogId>>>,
}

impl Network {
    fn channel(&self, to: RaftId) -> Channel {
        Channel { network: self.clone(), to, slow: AtomicBool::new(false), transfer: Mutex::default() }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Channel;

    async fn new_client(&mut self, to: RaftId, _: &Member) -> Channel {
        self.channel(to)
    }
}

pub(crate) struct Channel {
    network: Network,
    to: RaftId,
    /// Whether the last append with entries took longer than [`SLOW`].
    slow: AtomicBool,
    /// The snapshot that is on its way. openraft gives up a transfer whenever the lease lapses, as it does for moments
    /// between the heartbeats to a far quorum. Its next attempt goes on with this one, or none might ever end.
    transfer: Mutex<Option<Transfer>>,
}

struct Transfer {
    /// The leader, and the last batch that the snapshot covers.
    of: (Vote, Option<LogId>),
    outcome: BoxFuture<'static, io::Result<Vote>>,
}

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

impl Channel {
    fn address(&self, vote: Option<Vote>, message: RaftRequest) -> PeerRequest {
        let pass = vote.and_then(|vote| self.network.peers.pass_for(self.to, &vote));
        PeerRequest::Raft { to: self.to, pass, message: Box::new(message) }
    }

    async fn send(&self, vote: Option<Vote>, message: RaftRequest) -> Result<PeerReply, Unreachable<Types>> {
        let request = self.address(vote, message);
        let peer = self.network.peers.shared(self.to);
        let reply = tokio::select! {
            biased;
            reply = peer.call(request, PATIENCE) => reply,
            () = self.network.peers.await_replaced(&peer) => Err(io::Error::other("its connection was replaced")),
        };
        reply.map_err(unreachable)
    }

    /// How many appends may be under way. To a quick follower, more would only be smaller ones.
    fn window(&self, bulk: bool) -> usize {
        let peers = &self.network.peers;
        let waits = self.slow.load(Relaxed) || peers.shared(self.to).is_far();
        match (waits, bulk) {
            (false, _) => 1,
            (true, false) => WINDOW,
            (true, true) => BULK_WINDOW,
        }
    }

    /// Begins a new leader's first append where the voter's log ended. openraft would learn of the gap only from a
    /// refusal, and a far voter that missed the old leader's last batches would so cost every receipt a round trip.
    async fn close_gap(&self, request: &mut AppendEntriesRequest<Types>) -> Option<()> {
        request.entries.first()?;
        let end = self.network.voters_ends.lock().remove(&self.to)?;
        let prev = request.prev_log_id.filter(|prev| prev.leader_id == end.leader_id && *prev > end)?;
        let gap = end.index + 1..prev.index + 1;
        let missed = self.network.log.clone().limited_get_log_entries(gap.start, gap.end).await.ok()?;
        // One leader makes one batch for an index, so these are the right ones even if this log has changed since.
        let fits =
            missed.iter().map(|entry| entry.log_id).eq(gap.map(|index| LogId::new(end.leader_id, index)));
        fits.then(|| {
            request.prev_log_id = Some(end);
            request.entries.splice(..0, missed);
        })
    }

    async fn append(&self, mut request: AppendEntriesRequest<Types>) -> Appended {
        let prev = request.prev_log_id;
        self.close_gap(&mut request).await;
        let begun = (!request.entries.is_empty()).then(Instant::now);
        let reply = self.send(Some(request.vote), RaftRequest::Append(request)).await?;
        begun.inspect(|begun| self.slow.store(begun.elapsed() > SLOW, Relaxed));
        match reply {
            PeerReply::Appended(last) => Ok(Ok(last)),
            PeerReply::Conflict(log_id, hint) => {
                // A log that lacks an earlier batch lacks the one that openraft asked about too.
                Ok(Err(AppendError::Conflict {
                    log_id: prev.unwrap_or(log_id),
                    hint: hint.map(ConflictHint::new),
                }))
            }
            PeerReply::OwnVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(unreachable(unexpected()).into()),
        }
    }

    async fn canvass(
        &self,
        vote: Option<Vote>,
        message: RaftRequest,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let PeerReply::Voted { response, pass } = self.send(vote, message).await? else {
            return Err(unreachable(unexpected()).into());
        };
        self.network.peers.learn_pass(self.to, pass);
        if vote.is_some() {
            self.network.voters_ends.lock().extend(response.last_log_id.map(|end| (self.to, end)));
        }
        Ok(response)
    }

    /// Sends the entries that the follower lacks, one chunk at a time, and then the snapshot that covers them.
    async fn transfer(&self, vote: Vote, saved: Saved) -> io::Result<Vote> {
        let peer = self.network.peers.separate(self.to);
        let size = saved.head.checkpoint.size;
        let mut chunk = PeerRequest::Stage(0, Vec::new());
        loop {
            let PeerReply::Staged(from) = peer.call(chunk, PATIENCE).await? else {
                return Err(unexpected());
            };
            if from >= size {
                break;
            }
            chunk = PeerRequest::Stage(
                from,
                self.network
                    .ledger
                    .run(move |ledger| ledger.entries(from..size.min(from + MAX_READ)))
                    .await?,
            );
        }
        match peer.call(self.address(Some(vote), RaftRequest::Install(vote, saved)), PATIENCE).await? {
            PeerReply::OwnVote(vote) => Ok(vote),
            _ => Err(unexpected()),
        }
    }
}

fn entry_count(entry: &RaftEntry) -> usize {
    if let EntryPayload::Normal(batch) = &entry.payload { batch.entry_count() } else { 0 }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl RaftNetworkV2<Types> for Channel {
    type SnapshotData = Head;

    async fn append_entries(&mut self, request: AppendEntriesRequest<Types>, _: RPCOption) -> Appended {
        self.append(request).await
    }

    /// Doesn't wait for a far or slow follower's reply before the next append. openraft drops the stream at the first failure.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let channel = &*self;
        let mut under_way = FuturesOrdered::new();
        let mut requests = requests.fuse();
        let mut bulk = false;
        let replies = stream::poll_fn(move |context| {
            while (under_way.is_empty() || under_way.len() < channel.window(bulk))
                && let Poll::Ready(Some(request)) = requests.poll_next_unpin(context)
            {
                bulk = request.entries.iter().map(entry_count).sum::<usize>() > MAX_BATCH;
                under_way.push_back(channel.append(request));
            }
            match under_way.poll_next_unpin(context) {
                Poll::Ready(None) if !requests.is_done() => Poll::Pending,
                reply => reply,
            }
        });
        std::future::ready(Ok(replies.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Some(request.vote), RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(None, RaftRequest::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let of = (vote, snapshot.meta.last_log_id);
        let channel = self.network.channel(self.to);
        let outcome = async move {
            tokio::select! {
                // A machine that loses power closes no connection, and the transfer would wait out its patience.
                () = channel.network.peers.await_new_pass(channel.to) => Err(io::Error::other("it has started again")),
                vote = channel.transfer(vote, snapshot.into()) => vote,
            }
        };
        let kept = self.transfer.get_mut();
        kept.take_if(|earlier| earlier.of != of);
        let transfer = kept.get_or_insert_with(|| Transfer { of, outcome: outcome.boxed() });
        let vote = tokio::select! {
            closed = cancel => return Err(closed.into()),
            vote = &mut transfer.outcome => vote,
        };
        *kept = None;
        Ok(SnapshotResponse::new(vote.map_err(unreachable)?))
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.send(Some(*request.from_leader()), RaftRequest::Transfer(request)).await?;
        Ok(Ok(()))
    }
}
