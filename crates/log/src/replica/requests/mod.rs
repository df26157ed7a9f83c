//! Lets a request in, and hands it to the module for its audience or passes it on to the leader.
//!
//! | Module | Answers |
//! |---|---|
//! | `readers` | anyone who reads the log or its status |
//! | `writers` | appends |
//! | `nodes` | a notary's or relay's reports, and its questions about its own keys |
//! | `operator` | questions about the fleet, and what the root has signed for the replicas |
//!
//! Other replicas are answered in `peer_requests`.

mod nodes;
mod operator;
mod readers;
mod writers;

use std::{path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::{Refusal, protocol::message::Obstacle, rpc};
use blindnotary_trust::{Certificate, Entry, Role, canonical};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(super) use self::writers::check_form;
use super::{
    board::Board,
    core::{Core, PATIENCE},
    issuer::Issuer,
    peer_requests::PeerDesk,
    polls::Polls,
};
use crate::{
    consensus::{lineage::Lineage, reach::Reach},
    judge::History,
    protocol::{
        Reply, Request,
        peer::{PeerReply, PeerRequest},
    },
};

/// Requests on their way to the leader. They leave room on that connection for this replica's own.
const MAX_FORWARDED: usize = rpc::MAX_CALLS / 2;
/// A client that searches for the leader soon asks again.
const STATUS_PATIENCE: Duration = Duration::from_millis(700);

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
                        | Request::Page(_)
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
            Request::Status | Request::StatusUnless(..) | Request::Poll(_) | Request::Page(_) => {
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

    /// Hands a client's request to its audience. Each of those decides which state the replica must be in.
    async fn answer(&self, caller: Option<&Certificate>, request: Request) -> Result<Reply, No> {
        match request {
            Request::Status
            | Request::StatusUnless(..)
            | Request::Poll(_)
            | Request::Page(_)
            | Request::Leader
            | Request::Heads
            | Request::Read(_)
            | Request::Attested { .. }
            | Request::Root(_)
            | Request::Path { .. }
            | Request::RestorePoint
            | Request::BareRestorePoint
            | Request::Lookup(_)
            | Request::LookupLatest
            | Request::Lost(_) => self.answer_reader(caller, request).await,
            Request::Append(_)
            | Request::AppendSigned(..)
            | Request::RegisterAfter(..)
            | Request::AwaitReceipt(_) => self.answer_writer(caller, request).await,
            Request::Confirmed(_)
            | Request::ConfirmedAgo(..)
            | Request::ConfirmedSince(_)
            | Request::KeyDigests
            | Request::ActiveKeys
            | Request::KeysRegistered
            | Request::Demand(_)
            | Request::Mark(_)
            | Request::Report(..)
            | Request::ReportInPool(..) => self.answer_node(caller, request).await,
            Request::Needs
            | Request::Gone(_)
            | Request::Shun(_)
            | Request::HasErased
            | Request::Holder
            | Request::Holders
            | Request::PagedHolders
            | Request::Reseat(_)
            | Request::UnretiredKeys(_)
            | Request::Namesakes(_)
            | Request::Keyholders
            | Request::Notaries => self.answer_operator(caller, request).await,
            // These get here only inside a forwarded request.
            Request::Peer(_)
            | Request::Introduced(..)
            | Request::Reseated(..)
            | Request::Roster(_)
            | Request::Epochs(_)
            | Request::Forward(_)
            | Request::Forwarded(..) => Err(Refusal::NotYours.into()),
            Request::Unused17 | Request::Unused21 | Request::Unused22 => Err(Refusal::Outdated.into()),
        }
    }
}
