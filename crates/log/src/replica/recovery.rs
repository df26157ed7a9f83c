//! Every start is a recovery: a replica can't be sure that its disk isn't old.
//!
//! It asks the leader to commit a new entry without it. If no leader can, as after a power cut, it asks the other
//! replicas how far they have come. `consensus::gate` says what follows from the answers.

use std::{io, sync::Arc, time::Duration};

use blindnotary_log_client::protocol::status::State;
use futures::TryFutureExt;
use openraft::{
    RaftLogReader, StorageHelper,
    raft::VoteRequest,
    storage::{RaftLogStorage, RaftStateMachine},
};
use tokio::time::{Instant, sleep};

use super::{
    copy::copy_from_followers,
    core::{Core, Halt},
    election::end_lease,
    salvage,
    testimonies::{self, Heard},
    twin, word,
};
use crate::{
    consensus::{
        network::Network,
        settings::{self, Raft},
    },
    protocol::peer::{PeerReply, PeerRequest, Testimony},
    raft::types::{LogId, RaftId, Vote},
    store::{
        folder::Folder,
        machine::Machine,
        raft_log::RaftLog,
        stamp::{Provenance, Stamp},
    },
};

const PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(1);
/// How long the other seats get to answer before they are reported missing.
pub(super) const GRACE: Duration = Duration::from_secs(2);
/// How long a floor may go unreached, with nothing committed, before it is asked for again.
const STUCK: Duration = Duration::from_secs(3);
const SLOWEST_COMMIT: Duration = Duration::from_secs(25);
const COMPLAIN: Duration = Duration::from_secs(10);

/// How far a replica must be.
enum Finding {
    /// A leader has committed this entry, while the gate was closed under this pass.
    Leader(LogId, u64),
    /// The highest vote and the longest log among all voters, but for any that are declared gone.
    Witnesses(Vote, Option<LogId>),
}

pub(super) async fn read_disk(folder: &mut Folder) -> io::Result<Testimony> {
    let &mut Folder { id, raft_log: ref mut log, ref mut machine, .. } = folder;
    let mut vote = log.read_vote().await?.unwrap_or(Vote::new(0, id));
    let last = log.get_log_state().await?.last_log_id.max(machine.applied_state().await?.0);
    // A journal that was adopted with its end lost may lack the votes under which the snapshot's batches were made.
    if let Some(last) = last.filter(|last| last.leader_id > vote.leader_id) {
        vote = leader_of(last);
        log.save_vote(&vote).await?;
    }
    let stored = StorageHelper::new(log, machine).get_membership().await.map_err(io::Error::other)?;
    Ok(Testimony { id, vote, last, members: stored.effective().as_ref().clone() })
}

/// Starts Raft once that is safe, and from then on reopens the gate whenever it has been closed.
pub(super) async fn recover(core: Arc<Core>, log: RaftLog, machine: Machine) {
    let begun = Instant::now();
    let mut parts = Some((log, machine));
    let mut found_at: Option<Instant> = None;
    let mut complained = begun;
    loop {
        let gate = core.gate.lock().clone();
        let roster = core.peers.epochs.seats().roster;
        let (mut finding, mut missing) = (None, Vec::new());
        // While it waits for a seat, no replica that it hears has a leader.
        let waits = !core.waiting.lock().missing.is_empty();
        if !gate.is_open() && !waits && core.state() != State::Leader && !core.peers.is_outdated() {
            finding = ask_leader(&core).await.map(|committed| Finding::Leader(committed, gate.pass()));
        }
        let recovering = core.caught_up.get().is_none();
        let stuck = found_at.is_none_or(|at| at.elapsed() > STUCK) && !core.is_fresh();
        if finding.is_none() && recovering && stuck {
            match testimonies::ask(&core).await {
                Heard::Enough(vote, last) if take_vote(&core, vote).await => {
                    finding = Some(Finding::Witnesses(vote, last))
                }
                Heard::Missing(seats) if begun.elapsed() > GRACE => missing = seats,
                _ => {}
            }
        }
        core.metrics.wait_for(&missing, core.credentials.certificate().cluster().replicas);
        core.waiting.lock().missing = missing;
        if core.peers.register.lock().defies_word() {
            return salvage::fork(&core);
        }
        if core.peers.register.lock().is_superseded() {
            if parts.is_none() {
                tracing::warn!("another process has claimed this replica's seat; recovering anew");
                return core.halt(Halt::Superseded);
            }
            core.peers.register.lock().withdraw();
            finding = None;
        }
        let unaided = matches!(finding, Some(Finding::Leader(..))) && *core.gate.lock() == gate;
        if unaided && recovering && core.provenance.is_copy() {
            // The log goes on without this copy. The original may still run, and the two must not both vote.
            tracing::info!("this data folder is a copy, and asks for its seat as a newcomer");
            return core.halt(Halt::Relabel { lineage: core.peers.lineage.clone(), renames: true });
        }
        if let Some(finding) = finding {
            if parts.is_some() && matches!(finding, Finding::Leader(..)) {
                copy_from_followers(&core).await;
            }
            if let Some((log, machine)) = parts.take()
                && let Err(error) = start_raft(&core, log, machine, &finding).await
            {
                core.fail(error);
                return;
            }
            match finding {
                Finding::Leader(committed, pass) => {
                    core.gate.lock().open(pass, leader_of(committed), Some(committed))
                }
                Finding::Witnesses(_, last) => {
                    core.gate.lock().set_floor(last);
                    core.peers.reach.note_testimonies(roster);
                }
            }
            found_at = Some(Instant::now());
        }
        if recovering && complained.elapsed() > COMPLAIN {
            complained = Instant::now();
            let alive = core.seats().iter().filter(|seat| seat.alive).count();
            match (word::needs(&core).waiting_advice(), found_at) {
                (Some(advice), _) => tracing::warn!("{advice}"),
                (None, None) => tracing::warn!(
                    alive,
                    empty_disk = core.found.last.is_none(),
                    folder = ?core.provenance,
                    "waiting for other replicas"
                ),
                (None, Some(_)) => tracing::info!(alive, entries = core.ledger.size(), "catching up"),
            }
        }
        sleep(if recovering { PAUSE } else { 5 * PAUSE }).await;
    }
}

/// Lets the replica serve once its ledger has reached the floor. From then on a copied folder is as good as the original.
pub(super) async fn await_floor(core: Arc<Core>, log: RaftLog, stamp: Stamp) {
    while core.caught_up.get().is_none() {
        sleep(Duration::from_millis(10)).await;
        let progress = core.progress.borrow().clone();
        if progress.at.is_some() && core.gate.lock().reaches_floor(&progress.applied) {
            if core.provenance != Provenance::Original {
                let stamp = stamp.clone();
                let renew = core.ledger.jobs.run(move || stamp.renew());
                if let Err(error) = log.flush().and_then(|()| renew).await {
                    core.fail(error);
                    return;
                }
            }
            core.peers.register.lock().note_caught_up();
            core.caught_up.set(progress.head.checkpoint.size).ok();
        }
    }
}

/// Takes over the highest vote first, so that no promise made before the start can be broken.
async fn start_raft(core: &Core, mut log: RaftLog, machine: Machine, finding: &Finding) -> io::Result<()> {
    let vote = match *finding {
        Finding::Leader(committed, _) => leader_of(committed),
        Finding::Witnesses(vote, _) => Vote { committed: false, ..vote },
    };
    if vote > core.found.vote {
        log.save_vote(&vote).await?;
    }
    let network = Network {
        peers: core.peers.clone(),
        ledger: core.ledger.clone(),
        log: log.clone(),
        voters_ends: Arc::default(),
    };
    let raft =
        Raft::new(core.id, settings::config(), network, log, machine).await.map_err(io::Error::other)?;
    if matches!(finding, Finding::Witnesses(..)) {
        // The witnesses have shut out whichever leader the disk names.
        end_lease(&raft, core.found.vote).await;
    }
    core.peers.reach.raft.set(raft.metrics()).ok();
    core.raft.set(raft).ok();
    Ok(())
}

/// Has a Raft that runs already take the witnesses' vote, and says whether it has. That vote may be a word's, and no
/// leader of an earlier term must be elected with a floor that the word has lowered.
async fn take_vote(core: &Core, vote: Vote) -> bool {
    let (Ok(raft), Some(own)) = (core.raft(), core.testimony().await) else { return core.raft().is_err() };
    if own.vote.leader_id >= vote.leader_id {
        return true;
    }
    // A vote for nobody would outrank a candidate that is still waiting for slow disks. This grants it nothing: its own
    // request must pass the gate and Raft's rules all the same.
    let candidate = Some(vote.leader_id.node_id).filter(|id| *id != core.id);
    let vote = Vote::new(vote.leader_id.term, candidate.unwrap_or(RaftId::NOBODY));
    let request = VoteRequest { vote, last_log_id: own.last, leadership_transfer_from: Some(own.vote) };
    raft.vote(request).await.is_ok_and(|response| response.vote.leader_id >= vote.leader_id)
}

/// Only an entry that is committed after this process's claim counts. An earlier one shows which leader to ask
/// whether another process serves.
async fn ask_leader(core: &Core) -> Option<LogId> {
    let committed = barrier(core).await?;
    if core.raft().is_ok() {
        return Some(committed);
    }
    twin::may_join(core, committed).await.then_some(())?;
    salvage::may_follow(core, committed.leader_id.node_id).await.then_some(())?;
    if core.peers.register.lock().holding().is_some() {
        return Some(committed);
    }
    core.peers.register.lock().claim(None);
    barrier(core).await
}

async fn barrier(core: &Core) -> Option<LogId> {
    // It can't tell how slow the others' disks are, so it waits for as long as one of them says that it commits.
    let leads = |id| core.peers.health(id).is_some_and(|health| health.state == State::Leader);
    let is_hopeless = async {
        sleep(2 * PATIENCE).await;
        while core.peers.others().iter().any(|peer| leads(peer.id)) {
            sleep(PAUSE).await;
        }
    };
    let reply = tokio::select! {
        reply = core.peers.ask_any(PeerRequest::Barrier, SLOWEST_COMMIT) => reply,
        () = is_hopeless => return None,
    };
    if let Ok(PeerReply::Committed(committed)) = reply { Some(committed) } else { None }
}

/// The vote under which an entry was made.
fn leader_of(entry: LogId) -> Vote {
    Vote { leader_id: entry.leader_id, committed: false }
}
