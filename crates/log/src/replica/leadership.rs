//! The one loop that decides when a leader gives up its place, and how it does so.
//!
//! Raft replaces a leader only when its heartbeats stop. Those need no ledger, no signed tree and no time, and they
//! go on from a leader that is far from everyone.

use std::{sync::Arc, time::Duration};

use blindnotary_log_client::protocol::status::State;
use openraft::{LogIdOptionExt, raft::VoteRequest};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    board::Board,
    core::{Core, FRESH, LEADER_FRESH},
    metrics::Handover,
};
use crate::{
    protocol::peer::Health,
    raft::{
        plan,
        types::{RaftId, Vote},
    },
};

/// The pause between two looks at the symptoms. Distance costs a walk over all notaries, and is looked at less often.
const LOOK: Duration = Duration::from_millis(50);
const LOOKS_AT_DISTANCE: u64 = 10;
/// How long the ledger may leave committed entries unapplied.
const APPLYING: Duration = Duration::from_millis(500);
/// Each replica greets each other one at least this often, even from another region.
const GREETED: Duration = Duration::from_millis(700);
/// How long a replica may go on reaching a quorum that has stopped greeting it.
const ONE_WAY: Duration = Duration::from_millis(300);
/// How long a leader whose heartbeats are answered may commit nothing, and how long it then leaves the others to stand.
const BARREN: Duration = Duration::from_secs(3);
/// The same limit if most of the others are unfit. Their disks may have only just turned slow, and an election takes syncs too.
const LONG_BARREN: Duration = Duration::from_secs(15);
/// With syncs this slow a commit can outlast [`BARREN`].
const SLOW_JOB: Duration = Duration::from_millis(900);
/// How long a hand-over may take, and so the pause between two attempts.
const HANDING_OVER: Duration = Duration::from_secs(1);
/// How long after such a fault a replica is passed over as a successor.
const PROBATION: Duration = Duration::from_secs(60);
/// How much sooner another replica must give a receipt, on top of a twentieth of the time, and for how long.
const GAIN_MS: u32 = 20;
const LASTING: Duration = Duration::from_secs(5);

/// How long something has been so, and unchanged.
struct Wait<T>(Option<(T, Instant)>);

impl<T> Default for Wait<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: PartialEq> Wait<T> {
    fn observe(&mut self, now: Option<T>) -> Duration {
        let last = self.0.take();
        self.0 = now.map(|now| last.filter(|(last, _)| *last == now).unwrap_or((now, Instant::now())));
        self.0.as_ref().map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}

/// What the loop has found, for the replica's state and for the choice of a successor.
#[derive(Default)]
pub(super) struct Fitness {
    /// Whether it leads, and gets no cosignatures.
    pub unsigned: bool,
    /// Whether it reaches a quorum that can't connect to it.
    pub unreached: bool,
    /// When it last showed another fault for which a leader hands over.
    failed: Option<Instant>,
    /// When a job on its disk was last slow.
    slow: Option<Instant>,
    /// When it last stepped down although it was heard.
    barren: Option<Instant>,
}

impl Fitness {
    pub fn is_fit(&self) -> bool {
        !self.unreached
            && self.failed.is_none_or(|at| at.elapsed() > PROBATION)
            && self.slow.is_none_or(|at| at.elapsed() > LONG_BARREN)
    }

    /// Whether it must not stand. Its log is the longest, so it would win again.
    pub fn abstains(&self) -> bool {
        self.barren.is_some_and(|at| at.elapsed() < BARREN)
    }
}

/// For how long each symptom has lasted.
#[derive(Default)]
struct Symptoms {
    leading: Wait<Vote>,
    applying: Wait<u64>,
    signing: Wait<u64>,
    beaten: Wait<()>,
    one_way: Wait<()>,
}

impl Symptoms {
    /// The vote under which it leads, if that has for a while brought neither a commit nor a quorum's answers. A far
    /// follower that the quorum needs may answer for long before it has caught up. So answers alone keep it in its place,
    /// unless the others could go on without it.
    fn unheeded(&mut self, core: &Core) -> Option<Vote> {
        let vote = core.inspect(|raft| raft.state.is_leader().then_some(raft.vote)).flatten();
        let lasted = self.leading.observe(vote);
        let are_fit = voters(core, GREETED).filter(|health| health.fit).count() >= core.quorum();
        let barren = core.tempo.stretch(if are_fit { BARREN } else { LONG_BARREN });
        let is_idle = core.progress.borrow().at.is_none_or(|at| at.elapsed() > barren);
        let has_caught_up = |health: &Health| !matches!(health.state, State::Recovering | State::Learner);
        if lasted > barren && is_idle && voters(core, GREETED).filter(has_caught_up).count() >= core.quorum()
        {
            core.fitness.lock().barren = Some(Instant::now());
            return vote;
        }
        let fresh = core.tempo.stretch(FRESH);
        vote.filter(|_| lasted > fresh && !core.is_fresh() && !core.is_heeded(fresh))
    }

    /// What keeps it from giving receipts. A follower watches its ledger too, so that it isn't chosen as a successor.
    fn fault(&mut self, core: &Core) -> Option<Handover> {
        let committed = core.inspect(|raft| raft.local_committed).flatten();
        let applied = core.progress.borrow().applied;
        let signed = core.checkpoints.size().unwrap_or(0);
        let applying = core.tempo.stretch(APPLYING);
        let stuck = self.applying.observe((committed > applied).then_some(applied.next_index())) > applying;
        // If every disk has turned slow at once, a hand-over would only add syncs.
        let hung =
            core.is_disk_hung() || core.is_disk_stuck() && voters(core, GREETED).any(|health| health.fit);
        // A leader that commits nothing either is cut off, and its successor is for the others to elect.
        let commits = core.progress.borrow().at.is_some_and(|at| at.elapsed() < applying);
        let awaited =
            commits && core.is_elected() && core.ledger.size() > signed && !core.rollback.is_noticed();
        // A roster that has too few seats running to sign needs a leader that stays, and admits them.
        let awaited = awaited && !plan::is_changing(&core.members());
        let unsigned = self.signing.observe(awaited.then_some(signed)) > core.tempo.stretch(LEADER_FRESH);
        let timeless = core.is_elected() && core.batch_time().is_none();
        let fault = (stuck || hung).then_some(Handover::Ledger);
        let fault =
            fault.or(unsigned.then_some(Handover::Cosignatures)).or(timeless.then_some(Handover::Time));
        let mut fitness = core.fitness.lock();
        fitness.unsigned = unsigned;
        fitness.slow = (core.ledger.jobs.longest_wait() > SLOW_JOB).then(Instant::now).or(fitness.slow);
        fitness.failed = fault.map(|_| Instant::now()).or(fitness.failed);
        fault
    }

    /// Whether its port is closed to the others, and one of them could do better. All that Raft needs travels on
    /// connections that the leader has opened, but clients need one to the leader, or to a follower that has one.
    fn unreached(&mut self, core: &Core) -> Option<Handover> {
        let needed = core.quorum() - 1;
        let one_way = core.peers.callers_within(GREETED) < needed && voters(core, GREETED).count() >= needed;
        let unreached = self.one_way.observe(one_way.then_some(())) > ONE_WAY;
        core.fitness.lock().unreached = unreached;
        (unreached && voters(core, GREETED).any(|health| could_lead(&health))).then_some(Handover::Port)
    }

    /// A follower that has for a while been much nearer to the notaries and to a quorum, and by how much.
    fn beaten(&mut self, core: &Core, board: &Board) -> Option<(RaftId, u32)> {
        let nearer = nearer(core, board);
        let lasted = self.beaten.observe(nearer.map(drop));
        nearer.filter(|_| lasted > LASTING).inspect(|_| self.beaten = Wait::default())
    }
}

/// Whether it has no key that signs, and a follower has. As the leader it would pass for a seat that serves.
fn keyless(core: &Core) -> Option<Handover> {
    let is_keyless = core.signing_key().is_none() && !plan::is_changing(&core.members());
    (is_keyless && voters(core, GREETED).any(|health| could_lead(&health))).then_some(Handover::Cosignatures)
}

/// The health of each other voter that has answered less than `age` ago.
fn voters(core: &Core, age: Duration) -> impl Iterator<Item = Health> {
    core.other_voters().into_iter().filter_map(move |id| core.peers.health_within(id, age))
}

fn could_lead(health: &Health) -> bool {
    health.state.serves() && health.quorum_ms.is_some()
}

pub(super) async fn run(core: Arc<Core>, board: Arc<Mutex<Board>>) {
    let mut symptoms = Symptoms::default();
    let mut tried: Option<Instant> = None;
    let mut announced = None;
    for look in 0u64.. {
        sleep(LOOK).await;
        let fault = symptoms
            .fault(&core)
            .or(symptoms.unreached(&core))
            .or_else(|| keyless(&core))
            .filter(|_| core.is_elected());
        if let Some(vote) = symptoms.unheeded(&core) {
            if announced.replace(vote) != Some(vote) {
                tracing::warn!(
                    term = vote.leader_id.term,
                    "this leader has committed nothing lately; stepping down"
                );
                core.metrics.handovers.count(&Handover::Quorum);
            }
            timeout(LOOK, step_down(&core, vote)).await.ok();
        }
        if let Some(reason) = fault.filter(|_| tried.is_none_or(|at| at.elapsed() > HANDING_OVER)) {
            tried = Some(Instant::now());
            tracing::warn!(?reason, "this leader can't give receipts; handing over");
            core.metrics.handovers.count(&reason);
            hand_over(&core).await;
        }
        let beaten = look.is_multiple_of(LOOKS_AT_DISTANCE).then(|| symptoms.beaten(&core, &board.lock()));
        if let Some((successor, gain_ms)) = beaten.flatten() {
            tracing::info!(seat = successor.seat(), gain_ms, "another replica is nearer; handing over");
            core.metrics.handovers.count(&Handover::Distance);
            transfer(&core, successor).await;
        }
    }
}

/// Ends this replica's leadership under `vote`, with no successor. openraft would lead on until it saw a higher vote,
/// but the others may have shut this term out, and may be unable to elect anyone whose log is shorter than this one.
///
/// openraft has no call for this, so it is asked to vote for nobody. Raising one's own vote is always safe, and within
/// the term it can't unseat a later leader. The request names this leader as its sponsor, or openraft would refuse it
/// while a quorum still answers heartbeats.
async fn step_down(core: &Core, vote: Vote) -> Option<()> {
    let nobody = Vote::new(vote.leader_id.term, RaftId::NOBODY);
    let last_log_id = core.testimony().await?.last;
    let request = VoteRequest { vote: nobody, last_log_id, leadership_transfer_from: Some(vote) };
    core.raft().ok()?.vote(request).await.ok().map(drop)
}

/// The follower that would give receipts soonest, and by how much, if that is worth a hand-over.
fn nearer(core: &Core, board: &Board) -> Option<(RaftId, u32)> {
    // A receipt takes a round trip from the notary, one to commit, and one to be cosigned.
    let cost = |id: RaftId, health: &Health| {
        Some(board.round_trip_ms(id.seat())?.saturating_add(health.quorum_ms?.saturating_mul(2)))
    };
    let own = cost(core.id, &Some(core.health()).filter(|own| own.state == State::Leader)?)?;
    let candidates = core.other_voters().into_iter().filter_map(|id| {
        let health = core.peers.health(id).filter(|health| health.fit && health.state == State::Follower)?;
        Some((cost(id, &health)?, id))
    });
    let (best, id) = candidates.min()?;
    (own.saturating_sub(best) > GAIN_MS + own / 20).then(|| (id, own - best))
}

/// If this replica leads, passes that to the live voter that is soundest, and then furthest along.
pub(super) async fn hand_over(core: &Core) {
    hand_over_among(core, |_| true).await;
}

/// Like [`hand_over`], to a voter that `may_lead`.
pub(super) async fn hand_over_among(core: &Core, may_lead: impl Fn(RaftId) -> bool) {
    let Some(matched) = core.inspect(|raft| raft.replication.clone()).flatten() else { return };
    // One that lacks the others' clocks doesn't know who lives either, and can only go by its replication.
    let knows_too_few = core.batch_time().is_none();
    let live = core.other_voters().into_iter().filter(|&id| knows_too_few || core.peers.is_alive(id));
    let rank = |id: &RaftId| {
        let health = core.peers.health(*id);
        let (serves, able, fit) =
            health.map_or((true, true, true), |it| (it.state.serves(), could_lead(&it), it.fit));
        (core.peers.is_alive(*id), serves, able, fit, matched.get(id).copied())
    };
    if let Some(successor) = live.filter(|id| may_lead(*id)).max_by_key(rank) {
        transfer(core, successor).await;
    }
}

async fn transfer(core: &Core, successor: RaftId) {
    let done = async {
        core.raft().ok()?.trigger().transfer_leader(successor).await.ok()?;
        while core.inspect(|raft| raft.current_leader.is_none_or(|leader| leader == core.id))? {
            sleep(Duration::from_millis(10)).await;
        }
        Some(())
    };
    timeout(HANDING_OVER, done).await.ok();
}
