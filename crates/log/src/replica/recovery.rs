//! Every start is a recovery: a replica can't tell by itself that its disk is old.
//!
//! It asks the leader to commit a new entry without it. If no leader can, as after a power cut, it asks the other
//! replicas how far they have come. `consensus::gate` says what follows from the answers.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::{
    RaftLogReader, StorageHelper,
    storage::{RaftLogStorage, RaftStateMachine},
};
use tokio::time::{Instant, sleep, timeout};

use super::{Core, issuer};
use crate::{
    State,
    consensus::{
        self, LogId, Raft, RaftId, Vote,
        gate::witnesses_needed,
        machine::Machine,
        message::{PeerReply, PeerRequest, Testimony},
        network::Network,
        peers::Peer,
    },
    store::raft_log::RaftLog,
};

const PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(1);
/// How long to wait for every seat's testimony before making do with the fewest that the rule allows. With all of
/// them, any number of disks may be old as long as one is not.
const GRACE: Duration = Duration::from_secs(2);
/// How long a floor may go unreached, with nothing committed, before it is asked for again.
const STUCK: Duration = Duration::from_secs(3);
pub(super) const COMPLAIN: Duration = Duration::from_secs(10);

/// How far a replica must be.
enum Finding {
    /// A leader has committed this entry, while the gate was closed under this pass.
    Leader(LogId, u64),
    /// The highest vote and the longest log among enough witnesses.
    Witnesses(Vote, Option<LogId>),
}

pub(super) async fn read_disk(id: RaftId, log: &mut RaftLog, machine: &mut Machine) -> io::Result<Testimony> {
    let vote = log.read_vote().await?.unwrap_or(Vote::new(0, id));
    let last = log.get_log_state().await?.last_log_id.max(machine.applied_state().await?.0);
    let rosters = StorageHelper::new(log, machine).get_membership().await.map_err(io::Error::other)?;
    Ok(Testimony { id, vote, last, roster: rosters.effective().as_ref().clone() })
}

impl Core {
    /// Starts Raft once that is safe, and from then on reopens the gate whenever it has been closed.
    pub(super) async fn recover(self: Arc<Self>, log: RaftLog, machine: Machine) {
        let (start, begun) = (rand::random(), Instant::now());
        let (mut parts, mut found_at, mut complained) = (Some((log, machine)), None::<Instant>, begun);
        loop {
            let gate = self.gate.lock().clone();
            let mut finding = None;
            if !gate.is_open() && self.state() != State::Leader {
                finding = self.ask_leader().await.map(|committed| Finding::Leader(committed, gate.pass()));
            }
            let recovering = self.caught_up.get().is_none();
            let stuck = found_at.is_none_or(|at| at.elapsed() > STUCK) && !self.is_fresh();
            if finding.is_none() && recovering && stuck {
                finding = self.ask_witnesses(start, begun.elapsed() > GRACE).await;
            }
            if let Some(finding) = finding {
                if parts.is_some() && matches!(finding, Finding::Leader(..)) {
                    self.copy_from_followers().await;
                }
                if let Some((log, machine)) = parts.take()
                    && let Err(error) = self.start_raft(log, machine, &finding).await
                {
                    self.fail(error);
                    return;
                }
                match finding {
                    Finding::Leader(committed, pass) => {
                        self.gate.lock().open(pass, leader_of(committed), Some(committed))
                    }
                    Finding::Witnesses(_, last) => self.gate.lock().set_floor(last),
                }
                found_at = Some(Instant::now());
            }
            if recovering && complained.elapsed() > COMPLAIN {
                complained = Instant::now();
                let alive = self.peers.seats().iter().filter(|seat| seat.alive).count();
                match found_at {
                    None => tracing::warn!(
                        alive,
                        empty_disk = self.found.last.is_none(),
                        "waiting for other replicas"
                    ),
                    Some(_) => tracing::info!(alive, entries = self.ledger.size(), "catching up"),
                }
            }
            sleep(if recovering { PAUSE } else { 5 * PAUSE }).await;
        }
    }

    /// Lets the replica campaign once its log has reached the floor, and serve once its ledger has.
    pub(super) async fn await_floor(self: Arc<Self>) {
        while self.caught_up.get().is_none() {
            sleep(Duration::from_millis(10)).await;
            let (Ok(raft), Some(own)) = (self.raft(), self.testimony().await) else { continue };
            let (progress, gate) = (self.progress.borrow().clone(), self.gate.lock().clone());
            let caught_up = progress.at.is_some() && gate.reaches_floor(&progress.applied);
            raft.runtime_config().elect(caught_up || gate.reaches_floor(&own.last));
            if caught_up {
                self.caught_up.set(()).ok();
            }
        }
    }

    /// Takes over the highest vote first, so that no promise made before the start can be broken.
    async fn start_raft(&self, mut log: RaftLog, machine: Machine, finding: &Finding) -> io::Result<()> {
        let vote = match *finding {
            Finding::Leader(committed, _) => leader_of(committed),
            Finding::Witnesses(vote, _) => Vote { committed: false, ..vote },
        };
        if vote > self.found.vote {
            log.save_vote(&vote).await?;
        }
        let network = Network { peers: self.peers.clone(), ledger: self.ledger.clone() };
        let raft =
            Raft::new(self.id, consensus::config(), network, log, machine).await.map_err(io::Error::other)?;
        self.raft.set(raft).ok();
        Ok(())
    }

    /// Sends `request` to all other replicas, and returns the first reply that isn't a refusal.
    pub(super) async fn ask_any(
        &self,
        request: PeerRequest,
        patience: Duration,
    ) -> Result<PeerReply, String> {
        let ask = |peer: Arc<Peer>| {
            let request = request.clone();
            async move {
                peer.call(request, issuer::PATIENCE)
                    .await
                    .map_err(|why| format!("seat {}: {why}", peer.id.seat()))
            }
        };
        let mut replies: FuturesUnordered<_> = self.peers.others().into_iter().map(ask).collect();
        let mut refusals = Vec::new();
        let first = async {
            loop {
                match replies.next().await? {
                    Ok(reply) => return Some(reply),
                    Err(why) => refusals.push(why),
                }
            }
        };
        timeout(patience, first).await.ok().flatten().ok_or_else(|| refusals.join("; "))
    }

    async fn ask_leader(&self) -> Option<LogId> {
        match self.ask_any(PeerRequest::Barrier, 2 * PATIENCE).await {
            Ok(PeerReply::Committed(committed)) => Some(committed),
            _ => None,
        }
    }

    async fn ask_witnesses(&self, start: u64, grace_over: bool) -> Option<Finding> {
        // An empty disk has a new id, which is no voter: it can only wait for a leader.
        self.found.last?;
        let ask = |peer: Arc<Peer>| async move {
            match timeout(PATIENCE, peer.call(PeerRequest::Witness { start }, PATIENCE)).await {
                Ok(Ok(PeerReply::Testimony(testimony))) => Some(testimony),
                _ => None,
            }
        };
        let others: Vec<_> =
            join_all(self.peers.others().into_iter().map(ask)).await.into_iter().flatten().collect();
        let own = self.testimony().await?;
        let all = || others.iter().chain([&own]);
        let longest = all().max_by_key(|testimony| testimony.last)?;
        let vote = all().map(|testimony| testimony.vote).max_by_key(|vote| vote.leader_id)?;

        let seats: BTreeSet<_> = all().map(|testimony| testimony.id.seat()).collect();
        let all_seats = seats.len() == usize::from(self.credentials.certificate().cluster().replicas);
        // A folder that holds only the founding entry might as well be empty.
        let testified = |id: &&RaftId| {
            others.iter().any(|other| other.id == **id && other.last.is_some_and(|last| last.index > 0))
        };
        let enough = |voters: &BTreeSet<RaftId>| {
            voters.iter().filter(testified).count() >= witnesses_needed(voters.len())
        };
        let quorums_covered = longest.roster.get_joint_config().iter().all(enough);
        (all_seats || grace_over && quorums_covered).then_some(Finding::Witnesses(vote, longest.last))
    }

    /// Bears witness for one start of another replica. The fence comes first, so the testimony covers every reply
    /// that has left, and none leaves afterwards for a term that has already begun.
    pub(super) async fn bear_witness(&self, seat: u8, start: u64) -> Result<Testimony, String> {
        if self.is_fresh() {
            return Err("the log has a leader".into());
        }
        {
            let mut witnessed = self.witnessed.lock();
            if witnessed.insert(seat, start) != Some(start) {
                self.gate.lock().fence(rand::random());
            }
        }
        self.testimony().await.ok_or_else(|| "it is stopping".into())
    }

    pub(super) async fn testimony(&self) -> Option<Testimony> {
        let Ok(raft) = self.raft() else { return Some(self.found.clone()) };
        let id = self.id;
        let read = raft.with_raft_state(move |state| Testimony {
            id,
            vote: *state.vote_ref(),
            last: state.log_ids.last().copied(),
            roster: state.membership_state.effective().as_ref().clone(),
        });
        read.await.ok()
    }
}

/// The vote under which an entry was made.
fn leader_of(entry: LogId) -> Vote {
    Vote { leader_id: entry.leader_id, committed: false }
}
