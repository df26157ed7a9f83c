//! When a follower stands for election.
//!
//! openraft's timer draws each follower's wait at random. Between regions, two then often stand within one round trip,
//! and the later one may unseat the winner. So followers that have lost their leader take turns instead, in an order
//! that each works out from the others' greetings. Nothing here bears on safety: a follower that stands first asks
//! whether a quorum would vote for it, and the votes follow Raft's rules. The timer serves in all other cases.
//!
//! An election takes several syncs, and each new term adds more on every replica. So while one that a replica has
//! voted in may still succeed, that replica neither stands nor encourages another to.

use std::{cmp::Reverse, ops::Range, sync::Arc, time::Duration};

use blindnotary_log_client::protocol::status::State;
use futures::FutureExt;
use openraft::{Instant as _, raft::TransferLeaderRequest};
use tokio::time::{Instant, sleep};

use super::core::{Core, FRESH};
use crate::{
    consensus::settings::{LEASE, Raft},
    protocol::peer::Health,
    raft::types::{RaftId, Vote},
    store::raft_log::{Pace, RaftLog},
};

const LOOK: Duration = Duration::from_millis(10);
/// A heartbeat is overdue after this much silence.
const OVERDUE: Duration = Duration::from_millis(150);
/// The silence after which the first in line stands, on one site. Farther away it is shorter by one and a half round
/// trips: one passes before its question is answered, and a far leader's lease lapses sooner, after which it goes quiet.
const SILENCE: Duration = Duration::from_millis(770);
/// The time between two turns, on top of the way to a quorum and the sync of a candidate's own vote.
const TURN: Duration = Duration::from_millis(80);
/// How often a follower asks once its turn has come. The others' leases may end a little after its own.
const AGAIN: Duration = Duration::from_millis(50);
/// A replica that has answered no greeting for this long may be lost with the leader, and isn't waited for.
const PRESENT: Duration = Duration::from_millis(400);
/// Round trips to a quorum are compared in steps of this size, so that noise doesn't change the order.
const STEP_MS: u32 = 25;
/// How many syncs' time an election gets after this replica's vote. It is drawn at random, so that few stand together.
const SYNCS: Range<f32> = 4.0..8.0;

/// Gives each election the time that its syncs need.
struct Patience {
    log: RaftLog,
    /// The vote for which a number of syncs has been drawn, and that number.
    drawn: Option<(Instant, f32)>,
}

impl Patience {
    /// Whether the election that this replica last voted in may still be waiting for disks.
    fn lasts(&mut self) -> bool {
        let pace @ Pace { voted: Some(voted), .. } = self.log.pace() else { return false };
        self.drawn.take_if(|(of, _)| *of != voted);
        let (_, syncs) = *self.drawn.get_or_insert_with(|| (voted, rand::random_range(SYNCS)));
        voted.elapsed() < pace.sync().mul_f32(syncs)
    }
}

/// Whether to tell a replica that asks for a quorum's support not to stand yet. That one may have a quick disk, and can't
/// know that the election waits for this one's.
pub(super) fn is_under_way(core: &Core) -> bool {
    core.tempo.has_voted_within(SYNCS.start)
}

pub(super) async fn run(core: Arc<Core>, log: RaftLog) {
    let mut patience = Patience { log, drawn: None };
    loop {
        sleep(LOOK).await;
        let Ok(raft) = core.raft() else { continue };
        let may_stand = may_stand(&core).await && !core.fitness.lock().abstains();
        let followed = followed(&core).filter(|(_, silence)| may_stand && *silence < FRESH);
        raft.runtime_config().elect(may_stand && followed.is_none() && !patience.lasts());
        match followed {
            Some((_, silence)) if silence < OVERDUE => sleep(OVERDUE - silence).await,
            Some((leader, _)) => succeed(&core, raft, leader, &mut patience).await,
            None => {}
        }
    }
}

/// Whether its log holds all that it may have acknowledged before its start.
async fn may_stand(core: &Core) -> bool {
    if core.peers.reach.now().falls_short() {
        return false;
    }
    core.caught_up.get().is_some()
        || core.testimony().await.is_some_and(|own| core.gate.lock().reaches_floor(&own.last))
}

/// The leader that it follows, and for how long that has been silent.
fn followed(core: &Core) -> Option<(Vote, Duration)> {
    core.inspect(|raft| Some((raft.vote, raft.last_leader_contact?.into_inner().elapsed())))?
}

/// Stands in its turn, until `leader` is heard again or replaced, or the turns have come to nothing.
async fn succeed(core: &Core, raft: &Raft, leader: Vote, patience: &mut Patience) {
    let id = leader.leader_id.node_id;
    let silence = || {
        let (vote, silence) = followed(core)?;
        (vote == leader && (OVERDUE..FRESH).contains(&silence)).then_some(silence)
    };
    let mut has_exited = std::pin::pin!(await_exit(core, id).then(|()| end_lease(raft, leader)));
    let mut exited: Option<Instant> = None;
    while let Some(silence) = silence() {
        let (ahead, round_trip) = place_in_line(core, id);
        let overdue = silence.checked_sub(SILENCE.saturating_sub(round_trip * 3 / 2).max(LEASE));
        let waited = exited.map(|at| at.elapsed()).max(overdue);
        let turn = TURN + round_trip / 2 + patience.log.pace().sync() * 2;
        let stands = waited >= Some(turn * ahead) && may_stand(core).await && !patience.lasts();
        if stands {
            raft.trigger().elect(true).await.ok();
        }
        tokio::select! {
            () = sleep(if stands { AGAIN } else { LOOK }) => {}
            () = &mut has_exited, if exited.is_none() => exited = Some(Instant::now()),
        }
    }
}

/// Returns once the leader's machine refuses connections, so that its process must be gone.
async fn await_exit(core: &Core, leader: RaftId) {
    let peer = core.peers.shared(leader);
    // Other calls may be ahead of this one in dialling, and their outcome counts too.
    let mut greeting = std::pin::pin!(peer.greet(FRESH).fuse());
    while !peer.refuses() {
        tokio::select! {
            _ = &mut greeting => {}
            () = sleep(LOOK) => {}
        }
    }
}

/// Lets this replica vote at once, if it follows `leader`. A hand-over to another does just that, and no read relies on
/// a lease.
pub(super) async fn end_lease(raft: &Raft, leader: Vote) {
    raft.handle_transfer_leader(TransferLeaderRequest::new(leader, RaftId::NOBODY, None)).await.ok();
}

/// How many voters have their turn before this one, and its round trip to a quorum of those that are left.
fn place_in_line(core: &Core, leader: RaftId) -> (u32, Duration) {
    // Of two candidates in one term, Raft prefers the higher id.
    let order = |id: RaftId, health: &Health| {
        let unready = matches!(health.state, State::Recovering | State::Learner) || !health.fit;
        (unready, health.quorum_ms.map_or(u32::MAX, |ms| ms / STEP_MS), Reverse(id))
    };
    let own = order(core.id, &core.health());
    let (mut ahead, mut round_trips_ms) = (0, vec![0]);
    for id in core.other_voters().into_iter().filter(|&id| id != leader) {
        if let Some(health) = core.peers.health_within(id, PRESENT) {
            ahead += u32::from(order(id, &health) < own);
            round_trips_ms.extend(core.peers.shared(id).round_trip_ms());
        }
    }
    round_trips_ms.sort_unstable();
    (ahead, Duration::from_millis(round_trips_ms.get(core.quorum() - 1).map_or(0, |&ms| ms.into())))
}
