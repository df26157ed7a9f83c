//! Raft's outgoing messages.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesOrdered},
};
use openraft::{
    EntryPayload, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use tokio::time::Instant;

use super::peers::Peers;
use crate::{
    protocol::{
        message::MAX_READ,
        peer::{PeerReply, PeerRequest, RaftRequest},
    },
    raft::types::{MAX_BATCH, Member, RaftEntry, RaftId, Types, Vote},
    rpc::unexpected,
    store::{
        ledger::{Head, Ledger},
        machine::{Saved, Snapshot},
    },
};

/// Appends under way to a far or slow follower. While they all are, batches gather into the next.
const WINDOW: usize = 64;
/// The same while they are large, as when it catches up. All of them must cross its link within [`PATIENCE`].
const BULK_WINDOW: usize = 16;
const SLOW: Duration = Duration::from_millis(50);
/// Used in place of openraft's `soft_ttl`, which for an append is three quarters of the heartbeat interval and so
/// shorter than the way to another region. openraft takes a late reply as well, and ends an election by itself.
const PATIENCE: Duration = Duration::from_secs(3);
const BULK_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) struct Network {
    pub peers: Arc<Peers>,
    pub ledger: Arc<Ledger>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Channel;

    async fn new_client(&mut self, to: RaftId, _: &Member) -> Channel {
        Channel { network: self.clone(), to, slow: AtomicBool::new(false) }
    }
}

pub(crate) struct Channel {
    network: Network,
    to: RaftId,
    /// Whether the last append with entries took longer than [`SLOW`].
    slow: AtomicBool,
}

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

impl Channel {
    fn address(&self, vote: Option<Vote>, message: RaftRequest) -> PeerRequest {
        let pass = vote.and_then(|vote| self.network.peers.pass_for(self.to, &vote));
        PeerRequest::Raft { to: self.to, pass, message: Box::new(message) }
    }

    async fn send(&self, vote: Option<Vote>, message: RaftRequest) -> Result<PeerReply, Unreachable<Types>> {
        let request = self.address(vote, message);
        self.network.peers.shared(self.to).call(request, PATIENCE).await.map_err(unreachable)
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

    async fn append(&self, request: AppendEntriesRequest<Types>) -> Appended {
        let begun = (!request.entries.is_empty()).then(Instant::now);
        let reply = self.send(Some(request.vote), RaftRequest::Append(request)).await?;
        begun.inspect(|begun| self.slow.store(begun.elapsed() > SLOW, Relaxed));
        match reply {
            PeerReply::Appended(last) => Ok(Ok(last)),
            PeerReply::Conflict(log_id, hint) => {
                Ok(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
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
        Ok(response)
    }

    /// Sends the entries that the follower lacks, one chunk at a time, and then the snapshot that covers them.
    async fn transfer(&self, vote: Vote, saved: Saved) -> io::Result<Vote> {
        let peer = self.network.peers.separate(self.to);
        let size = saved.head.checkpoint.size;
        let mut chunk = PeerRequest::Stage(0, Vec::new());
        loop {
            let PeerReply::Staged(from) = peer.call(chunk, BULK_PATIENCE).await? else {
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
        match peer.call(self.address(Some(vote), RaftRequest::Install(vote, saved)), BULK_PATIENCE).await? {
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
        tokio::select! {
            closed = cancel => Err(closed.into()),
            // A machine that loses power closes no connection, and the transfer would wait out its patience.
            () = self.network.peers.await_new_pass(self.to) => {
                Err(unreachable(io::Error::other("it has started again")).into())
            }
            vote = self.transfer(vote, snapshot.into()) => Ok(SnapshotResponse::new(vote.map_err(unreachable)?)),
        }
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
